//! A block cache that holds whole runs, so that a cached block costs no system call.
//!
//! Keys are in the order of their hashes, so all of a run's blocks are read about equally often, and
//! small runs, which are recent, more often than large ones. So the cache takes the smallest runs that
//! fit, and needs no table, no lock and no bookkeeping for each block.

use std::sync::Arc;

use super::partition::Partition;
use super::pool::OnMiss;
use crate::Result;

/// Loads and drops runs until the smallest `bytes` of them are cached.
pub(super) fn refill(partitions: &[Arc<Partition>], mut bytes: u64) -> Result<()> {
    let mut runs: Vec<_> = partitions.iter().flat_map(|partition| &partition.runs).collect();
    runs.sort_by_key(|run| run.about.size);
    let mut take = |size| bytes.checked_sub(size).map(|left| bytes = left).is_some();
    let (wanted, unwanted): (Vec<_>, Vec<_>) = runs.into_iter().partition(|it| take(it.about.size));
    unwanted.into_iter().for_each(|run| run.file.cached.store(None));
    for run in wanted.into_iter().filter(|run| run.file.cached.load().is_none()) {
        let mut copy = vec![0; run.about.size as usize];
        run.file.read(&mut copy, 0, OnMiss::Wait)?;
        run.file.cached.store(Some(Arc::new(copy)));
    }
    Ok(())
}
