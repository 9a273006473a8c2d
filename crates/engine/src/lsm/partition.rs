//! One version of a partition: the runs that it had at some moment. It never changes.

use std::sync::{Arc, OnceLock};

use super::filter::FilterTable;
use super::garbage;
use super::run::Run;

#[derive(Default)]
pub(super) struct Partition {
    /// Newest first.
    pub(super) runs: Vec<Arc<Run>>,
    pub(super) filters: FilterTable,
    garbage: OnceLock<Vec<u64>>,
}

impl Partition {
    pub(super) fn new(runs: impl IntoIterator<Item = Arc<Run>>) -> Arc<Self> {
        let runs = Vec::from_iter(runs);
        Arc::new(Self { filters: FilterTable::new(&runs), runs, garbage: OnceLock::new() })
    }

    /// One whose `runs` are all the outputs of one merge, and so have no garbage.
    pub(super) fn merged(runs: Vec<Arc<Run>>) -> Arc<Self> {
        let garbage = vec![0; runs.len()].into();
        Arc::new(Self { filters: FilterTable::new(&runs), runs, garbage })
    }

    /// See [`garbage::estimate`]. The first call may take milliseconds.
    pub(super) fn garbage(&self) -> &[u64] {
        self.garbage.get_or_init(|| garbage::estimate(&self.runs))
    }

    /// An estimate of what would be left if all its runs were merged.
    pub(super) fn live_bytes(&self) -> u64 {
        let bytes: u64 = self.runs.iter().map(|run| run.about.size).sum();
        bytes.saturating_sub(self.garbage().iter().sum())
    }
}
