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

use super::right_of_way::RightOfWay;

/// Bytes a second. No disk minds this, and it lets a store that has gone quiet finish.
const SLOWEST: u64 = 16 << 20;
/// A merge looks at the clock after this many bytes.
const STEP: usize = 128 << 10;

/// Shared by the engine and its merges.
#[derive(Clone, Default)]
pub(super) struct MergePace {
    /// Bytes a second. A file's bytes are compressed and those that a merge counts are not, but nor
    /// does it count the objects that it drops.
    rate: Arc<AtomicU64>,
    right_of_way: Arc<RightOfWay>,
}

impl MergePace {
    pub(super) fn new(right_of_way: &Arc<RightOfWay>) -> Self {
        Self { rate: Arc::default(), right_of_way: Arc::clone(right_of_way) }
    }

    /// With no `interval` there is no limit, and merges do not even stand aside for the log.
    pub(super) fn set(&self, bytes: u64, interval: Duration) {
        self.rate.store((bytes as f64 / interval.as_secs_f64()) as u64, Ordering::Relaxed);
    }

    /// How long merging `bytes` should take, if there is a limit.
    fn time_for(&self, bytes: usize) -> Option<Duration> {
        let rate = self.rate.load(Ordering::Relaxed).max(SLOWEST);
        (rate < u64::MAX).then(|| Duration::from_secs_f64(bytes as f64 / rate as f64))
    }
}

impl CompactionFilterFactory for MergePace {
    type Filter = PacedMerge;

    fn create(&mut self, context: CompactionFilterContext) -> PacedMerge {
        // A merge is asked for only to free the disk, one at a time, and writers may be waiting for it.
        let unlimited = || Self { rate: Arc::new(u64::MAX.into()), ..self.clone() };
        let pace = if context.is_manual_compaction { unlimited() } else { self.clone() };
        PacedMerge { pace, step_began: Instant::now(), bytes: 0 }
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
            if let Some(time) = self.pace.time_for(self.bytes) {
                std::thread::sleep(time.saturating_sub(self.step_began.elapsed()));
                self.pace.right_of_way.stand_aside();
            }
            (self.step_began, self.bytes) = (Instant::now(), 0);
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
        assert_eq!(pace.time_for(SLOWEST as usize), Some(second));
        pace.set(1 << 30, 8 * second);
        assert_eq!(pace.time_for(128 << 20), Some(second));
        pace.set(1, Duration::ZERO);
        assert_eq!(pace.time_for(1 << 30), None);
    }
}
