//! How fast a merge should go.
//!
//! Left alone, RocksDB merges flat out and then rests, at the same moments on every node. Those
//! bursts take the disk from the log and cores from clients. Here each merge goes about as fast as
//! checkpoints arrive in all the parts together. Whatever its size, it then takes an eighth of the
//! time that its files took to gather, and merges of any size can run side by side.
//!
//! RocksDB's rate limiter is one budget for all merges, and the bindings cannot change it later. So
//! the pace is kept by a compaction filter, which sees every object and keeps them all.

use std::ffi::CStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use rocksdb::compaction_filter::{CompactionFilter, Decision};
use rocksdb::compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory};

/// Bytes a second. No disk minds this, and it lets a store that has gone quiet finish.
const SLOWEST: u64 = 16 << 20;
/// A merge looks at the clock after this many bytes.
const STEP: usize = 128 << 10;

/// Bytes a second, shared by the engine and its merges. A file's bytes are compressed and those
/// that a merge counts are not, but nor does it count the objects that it drops.
#[derive(Clone, Default)]
pub(super) struct MergePace(Arc<AtomicU64>);

impl MergePace {
    /// With no `interval` there is no limit.
    pub(super) fn set(&self, bytes: u64, interval: Duration) {
        self.0.store((bytes as f64 / interval.as_secs_f64()) as u64, Ordering::Relaxed);
    }

    fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.0.load(Ordering::Relaxed).max(SLOWEST) as f64)
    }
}

impl CompactionFilterFactory for MergePace {
    type Filter = PacedMerge;

    fn create(&mut self, _: CompactionFilterContext) -> PacedMerge {
        PacedMerge { pace: self.clone(), step_began: Instant::now(), bytes: 0 }
    }

    fn name(&self) -> &CStr {
        c"pace"
    }
}

pub(super) struct PacedMerge {
    pace: MergePace,
    step_began: Instant,
    bytes: usize,
}

impl CompactionFilter for PacedMerge {
    fn filter(&mut self, _level: u32, name: &[u8], value: &[u8]) -> Decision {
        self.bytes += name.len() + value.len();
        if self.bytes >= STEP {
            // Time lost to a slow disk is not made up, since that would slow it again.
            let time = self.pace.time_for(std::mem::take(&mut self.bytes));
            std::thread::sleep(time.saturating_sub(self.step_began.elapsed()));
            self.step_began = Instant::now();
        }
        Decision::Keep
    }

    fn name(&self) -> &CStr {
        c"pace"
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merges_follow_the_checkpoints_but_never_crawl() {
        let (pace, second) = (MergePace::default(), Duration::from_secs(1));
        assert_eq!(pace.time_for(SLOWEST as usize), second);
        pace.set(1 << 30, 8 * second);
        assert_eq!(pace.time_for(128 << 20), second);
        pace.set(1, Duration::ZERO);
        assert!(pace.time_for(1 << 30) < Duration::from_micros(1));
    }
}
