//! How long the last few calls of one kind took, so that nodes can compare their stores' disks.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::CallTimes;

/// Calls are kept by their number and not by their age, since a quick store is idle most of the time.
const KEPT: usize = 9;

#[derive(Default)]
pub(super) struct Timer {
    last: Mutex<VecDeque<Duration>>,
}

impl Timer {
    pub(super) fn time<T>(&self, call: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let outcome = call();
        self.note(began.elapsed());
        outcome
    }

    fn note(&self, took: Duration) {
        let mut last = self.last.lock();
        last.truncate(KEPT - 1);
        last.push_front(took);
    }

    /// None until there have been enough calls.
    pub(super) fn times(&self) -> Option<CallTimes> {
        let mut last = Vec::from(self.last.lock().clone());
        last.sort_unstable();
        let mean = last.iter().sum::<Duration>() / KEPT as u32;
        (last.len() == KEPT).then(|| CallTimes { median: last[KEPT / 2], mean })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_stalls_move_only_the_mean_and_are_forgotten() {
        let timer = Timer::default();
        let after = |count, ms| {
            (0..count).for_each(|_| timer.note(Duration::from_millis(ms)));
            timer.times().map(|times| (times.median.as_millis(), times.mean.as_millis()))
        };
        assert_eq!(after(8, 1), None);
        assert_eq!(after(4, 901), Some((1, 401)));
        assert_eq!(after(1, 901), Some((901, 501)));
        assert_eq!(after(9, 1), Some((1, 1)));
    }
}
