//! Has the engine free the room of what has been deleted, when the disk is short of it.

use abreast_engine::Engine;
use crossbeam_channel::Receiver;

/// Each report says whether the disk is short, and this goes on until they end. After the last that
/// says so it visits every partition once more, or `FLUSHALL` would free only the first.
pub(crate) fn run(engine: &dyn Engine, reports: &Receiver<bool>) {
    let (mut partition, mut visits_left) = (0, 0);
    for is_short in reports {
        if is_short {
            visits_left = engine.partitions();
        }
        // Other compactions need the same room.
        if visits_left > 0 && engine.compaction_bytes().is_ok_and(|bytes| bytes == 0) {
            engine.reclaim(partition);
            (partition, visits_left) = ((partition + 1) % engine.partitions(), visits_left - 1);
        }
    }
}
