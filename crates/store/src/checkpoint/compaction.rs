//! The threads that the store lends to its engine for compaction.

use std::ops::ControlFlow;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use abreast_engine::{Engine, Stats};

use super::{LEAST_RATE, NO_SPACE_PAUSE, PATIENCE};
use crate::{Backlog, Backpressure, Bottleneck, Error, Shared};

/// One may be busy with a whole partition for minutes, and the others keep up with checkpoints.
const LEAST_THREADS: usize = 3;
/// Compaction is up to about one part in this many of a node's work.
const CORES_A_THREAD: usize = 4;
/// A merge has a buffer for each input, which a small node can afford only a few times.
const MEMORY_A_THREAD: u64 = 256 << 20;
const IDLE_PAUSE: Duration = Duration::from_millis(50);
/// The compactions that are due should be done before this many more checkpoints have come, or
/// sooner if the engine says so.
const SLACK_CHECKPOINTS: u64 = 4;
/// Beyond this level fewer writes are admitted than of late. A steady overload swings around it, so merges go on.
const YIELDING_LEVEL: f64 = 0.5;
/// Asking the engine for its debt visits every run.
const MEASURE_EVERY: Duration = Duration::from_millis(100);

/// How many threads should [`run`] on a node with so much `memory`.
pub(crate) fn threads(memory: u64) -> usize {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    (cores / CORES_A_THREAD).min((memory / MEMORY_A_THREAD) as usize).max(LEAST_THREADS)
}

/// Whether compaction needs one more thread. Each merge under way takes room on the disk for its
/// output, so more of them begin only while the governor does not hold back those that have.
#[derive(Default)]
pub(crate) struct Demand {
    /// What has been merged since a merge was last held back, or a further thread was called.
    unhindered_bytes: AtomicU64,
}

impl Demand {
    /// At this, the governor would have made merges wait if they went faster than it wants.
    const ENOUGH_BYTES: u64 = 8 << 20;

    fn note_step(&self, bytes: u64, was_held_back: bool) {
        match was_held_back {
            true => self.unhindered_bytes.store(0, Relaxed),
            false => _ = self.unhindered_bytes.fetch_add(bytes, Relaxed),
        }
    }

    /// Says yes to one caller at a time.
    fn take(&self) -> bool {
        let take = |bytes| (bytes >= Self::ENOUGH_BYTES).then_some(0);
        self.unhindered_bytes.fetch_update(Relaxed, Relaxed, take).is_ok()
    }
}

/// Keeps what others need to know of the engine, and must not ask it for.
pub(crate) fn note_stats(store: &Shared, stats: &Stats) {
    store.disk_bytes.store(stats.disk_bytes, Relaxed);
    store.crowding_percent.store((stats.crowding * 100.0) as u8, Relaxed);
}

/// Compacts until the store closes. A disk that is short of room has enough for one compaction at a
/// time, so then only the first thread works. Threads beyond the least number work on [`Demand`].
pub(crate) fn run(store: &Shared, engine: &dyn Engine, thread: usize) -> Result<(), Error> {
    loop {
        let is_short = store.is_short_of_room.load(Relaxed);
        let mut debt = None;
        let mut pacer = |bytes| match wait_for_turn(store, engine, &mut debt, bytes) {
            Ok(was_held_back) => {
                store.compaction_demand.note_step(bytes, was_held_back);
                store.underway.note_writing();
                if store.awaits_compaction.load(Relaxed) {
                    store.queue.note_other_work();
                }
                ControlFlow::Continue(())
            }
            Err(_) => ControlFlow::Break(()),
        };
        let may_work = match thread {
            0 => true,
            1..LEAST_THREADS => !is_short,
            _ => !is_short && store.compaction_demand.take(),
        };
        let outcome = if may_work { engine.compact(is_short, &mut pacer) } else { Ok(false) };
        let is_full = matches!(outcome, Err(abreast_engine::Error::NoSpace));
        store.compaction_is_out_of_space[thread].store(is_full, Relaxed);
        store.was_refused.fetch_or(is_full, Relaxed);
        if thread == 0 || matches!(outcome, Ok(true)) {
            let stats = engine.stats();
            note_stats(store, &stats);
            store.live_bytes.store(stats.live_bytes, Relaxed);
        }
        match outcome {
            Ok(true) => store.check_open()?,
            Ok(false) => store.pause(IDLE_PAUSE)?,
            Err(_) if is_full => store.pause(NO_SPACE_PAUSE)?,
            Err(error) => return Err(error.into()),
        }
    }
}

/// Waits until merges may read `bytes` more, and says whether the governor held them back.
fn wait_for_turn(
    store: &Shared,
    engine: &dyn Engine,
    measured: &mut Option<(Stats, Instant)>,
    bytes: u64,
) -> Result<bool, Error> {
    loop {
        let backlog = backlog(store, engine, measured);
        if !(should_yield(backlog, store.verdict().backpressure) && store.awaits_slow_disk()) {
            return store.pace(&store.compaction_bucket, backlog, bytes);
        }
        store.pause(IDLE_PAUSE)?;
    }
}

/// Whether merges with this `backlog` should leave a slow disk to checkpoints.
fn should_yield(backlog: Backlog, Backpressure { level, bottleneck, .. }: Backpressure) -> bool {
    backlog.slack_bytes > 0
        && bottleneck == Some(Bottleneck::Checkpoints)
        && level >= YIELDING_LEVEL
}

/// `measured` has what the engine last said, and when.
fn backlog(
    store: &Shared,
    engine: &dyn Engine,
    measured: &mut Option<(Stats, Instant)>,
) -> Backlog {
    measured.take_if(|(_, at)| at.elapsed() > MEASURE_EVERY);
    let (stats, _) = measured.get_or_insert_with(|| {
        let stats = engine.stats();
        note_stats(store, &stats);
        (stats, Instant::now())
    });
    backlog_of(stats, store.checkpoint_bytes(), store.is_short_of_room.load(Relaxed))
}

/// What compaction tells the governor.
fn backlog_of(stats: &Stats, checkpoint_bytes: u64, is_short_of_room: bool) -> Backlog {
    // On a disk that is short, writers are waiting, or soon will be.
    let slack = if is_short_of_room { 0 } else { stats.slack_checkpoints.min(SLACK_CHECKPOINTS) };
    Backlog {
        bytes: stats.compaction_debt_bytes,
        slack_bytes: slack * checkpoint_bytes,
        patience: PATIENCE,
        least_rate: LEAST_RATE,
    }
}

#[cfg(test)]
mod tests;
