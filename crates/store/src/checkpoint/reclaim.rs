//! Has the engine free the room of what has been deleted, when the disk is short of it.

use abreast_engine::Engine;
use crossbeam_channel::Receiver;

/// How the disk stands, as far as merging for room goes.
#[derive(Clone, Copy, Debug)]
pub struct Headroom {
    /// Whether room is wanted.
    pub is_short: bool,
    /// The bytes that a merge may take while it runs.
    pub spare: u64,
}

/// Goes on until the reports end. Once begun, it visits every partition, or the disk would soon be
/// short again.
pub(crate) fn run(engine: &dyn Engine, reports: &Receiver<Headroom>) {
    while reports.iter().any(|report| report.is_short) {
        for partition in 0..engine.partitions() {
            // Other merges need the same room. A report that comes after they end shows it.
            let is_quiet = |_: &_| engine.compaction_bytes().is_ok_and(|bytes| bytes == 0);
            let (_, Ok(report)) = (reports.iter().find(is_quiet), reports.recv()) else { return };
            engine.reclaim(partition, report.spare);
        }
    }
}
