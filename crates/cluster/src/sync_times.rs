//! How long the log's syncs take on this disk.

use std::collections::VecDeque;
use std::time::Duration;

use abreast_replication::Time;

/// A client would not notice a quicker sync than this.
pub(crate) const NOTICEABLE: Duration = Duration::from_millis(3);
/// A sync stands out if it is noticeable, and takes this many times as long as usual.
const RATIO: u32 = 4;
/// Each sync moves the usual time by this fraction, so that under load it takes a minute to double.
const DRIFT: u32 = 1 << 14;
/// A disk is compared with others by this many of its last syncs, as far as they are recent.
const KEPT: usize = 15;
const RECENT: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(crate) struct SyncTimes {
    /// When each of the last syncs ended, and how long it took.
    last: VecDeque<(Time, Duration)>,
    /// It steps towards each sync's time, and so settles at their median.
    usual: Duration,
}

impl SyncTimes {
    /// Says whether the sync stands out as slow for this disk.
    pub(crate) fn note(&mut self, took: Duration, ended: Time) -> bool {
        if self.last.len() == KEPT {
            self.last.pop_front();
        }
        self.last.push_back((ended, took));
        let usual = self.usual.max(NOTICEABLE / RATIO);
        self.usual = if took > usual { usual + usual / DRIFT } else { usual - usual / DRIFT };
        took > usual * RATIO
    }

    /// The median time of the recent syncs, if there were any.
    pub(crate) fn recent(&self, now: Time) -> Option<Duration> {
        let recent = self.last.iter().filter(|(ended, _)| now < *ended + RECENT);
        let mut times: Vec<_> = recent.map(|(_, time)| *time).collect();
        times.sort();
        times.get(times.len() / 2).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_sync_that_is_slow_for_this_disk_stands_out() {
        let mut times = SyncTimes::default();
        let mut stands_out = |ms| times.note(Duration::from_millis(ms), Time::ZERO);
        assert!(!stands_out(2) && stands_out(10));
        (0..4 * DRIFT).for_each(|_| _ = stands_out(10));
        assert!(!stands_out(30) && stands_out(50));
    }
}
