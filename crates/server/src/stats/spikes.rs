//! Latency spikes, for `LATENCY LATEST` and `LATENCY HISTORY`: the worst of each second in which
//! something took at least `latency-monitor-threshold`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

/// As in Redis.
const SPIKES_KEPT: usize = 160;

/// `latency-monitor-threshold`. At 0 nothing is recorded.
pub(crate) static THRESHOLD_MS: AtomicI64 = AtomicI64::new(100);
/// By the name of what was slow.
pub(crate) static HISTORIES: Mutex<BTreeMap<&str, History>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Default)]
pub(crate) struct History {
    /// Seconds since 1970, each with its worst milliseconds. Oldest first, and never empty.
    pub(crate) spikes: VecDeque<(u64, u64)>,
    /// Also of those that are no longer kept.
    pub(crate) worst_ms: u64,
}

/// Notes that `event` took so long, if that is a spike.
#[inline]
pub(crate) fn note(event: &'static str, took: Duration) {
    let ms = took.as_millis() as u64;
    if ms > 0 && (1..=ms).contains(&(THRESHOLD_MS.load(Relaxed) as u64)) {
        record(event, ms);
    }
}

#[cold]
fn record(event: &'static str, ms: u64) {
    HISTORIES.lock().entry(event).or_default().add(abreast_cluster::wall_ms() / 1000, ms);
}

impl History {
    fn add(&mut self, second: u64, ms: u64) {
        self.worst_ms = self.worst_ms.max(ms);
        match self.spikes.back_mut() {
            Some((last, worst)) if *last == second => *worst = ms.max(*worst),
            _ => self.spikes.push_back((second, ms)),
        }
        if self.spikes.len() > SPIKES_KEPT {
            self.spikes.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_history_keeps_the_worst_of_each_recent_second() {
        let mut history = History::default();
        history.add(0, 900);
        for second in 1..=200 {
            [100, 300, 200].into_iter().for_each(|ms| history.add(second, ms));
        }
        assert!(history.spikes.iter().copied().eq((41..=200).map(|second| (second, 300))));
        assert_eq!(history.worst_ms, 900);
    }
}
