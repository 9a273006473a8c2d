//! Where the process's CPU time goes.

use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;

/// CPU time by stage, in nanoseconds.
#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct Cpu {
    /// The one thread that checks batches' checksums and submits them.
    pub(super) submit: u64,
    /// The one thread that builds the graph, in that strategy.
    pub(super) analyse: u64,
    /// The workers.
    pub(super) replay: u64,
    /// Checkpoints, compaction and eviction.
    pub(super) store: u64,
}

/// The name of the benchmark's own threads, whose time is not counted.
pub(super) const UNCOUNTED: &str = "bench";

impl Cpu {
    /// What has been used so far. Must be called by the thread that submits.
    pub(super) fn now() -> Self {
        let clock = |id| {
            let time = clock_gettime(id);
            time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
        };
        let [analyse, replay] = ["analyse", "replay"].map(used_by);
        let uncounted = used_by(UNCOUNTED) + used_by("packer");
        let submit = clock(ClockId::ThreadCPUTime);
        let named = submit + analyse + replay + uncounted;
        Self {
            submit,
            analyse,
            replay,
            store: clock(ClockId::ProcessCPUTime).saturating_sub(named),
        }
    }

    /// What was used for each of `records` since `earlier`.
    pub(super) fn per_record(self, earlier: Self, records: u64) -> Self {
        let each = |now: u64, then| now.saturating_sub(then) / records;
        Self {
            submit: each(self.submit, earlier.submit),
            analyse: each(self.analyse, earlier.analyse),
            replay: each(self.replay, earlier.replay),
            store: each(self.store, earlier.store),
        }
    }
}

/// The time used by the living threads with this name, or 0 where the system does not say.
fn used_by(name: &str) -> u64 {
    let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let used = threads.filter_map(|thread| {
        let read = |file| std::fs::read_to_string(thread.path().join(file)).ok();
        read("comm").filter(|comm| comm.trim_end() == name)?;
        read("schedstat")?.split(' ').next()?.parse::<u64>().ok()
    });
    used.sum()
}
