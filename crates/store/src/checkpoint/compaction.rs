//! The threads that the store lends to its engine for compaction.

use std::ops::ControlFlow;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use abreast_engine::{Engine, Stats};

use super::{LEAST_RATE, NO_SPACE_PAUSE, PATIENCE};
use crate::{Backlog, Error, Shared};

/// One may be busy with a whole partition for minutes, and the others keep up with checkpoints.
pub(crate) const THREADS: usize = 3;
const IDLE_PAUSE: Duration = Duration::from_millis(50);
/// The compactions that are due should be done before this many more checkpoints have come.
const SLACK_CHECKPOINTS: u64 = 4;
/// Asking the engine for its debt visits every run.
const MEASURE_EVERY: Duration = Duration::from_millis(100);

/// Compacts until the store closes. A disk that is short of room has enough for one compaction at a
/// time, so then only the first thread works.
pub(crate) fn run(store: &Shared, engine: &dyn Engine, thread: usize) -> Result<(), Error> {
    loop {
        let is_short = store.is_short_of_room.load(Relaxed);
        let mut debt = None;
        let mut pacer = |bytes| match store.pace(
            &store.compaction_bucket,
            backlog(store, engine, &mut debt),
            bytes,
        ) {
            Ok(()) => {
                store.underway.note_writing();
                ControlFlow::Continue(())
            }
            Err(_) => ControlFlow::Break(()),
        };
        let outcome =
            if is_short && thread > 0 { Ok(false) } else { engine.compact(is_short, &mut pacer) };
        let is_full = matches!(outcome, Err(abreast_engine::Error::NoSpace));
        store.compaction_is_out_of_space[thread].store(is_full, Relaxed);
        store.was_refused.fetch_or(is_full, Relaxed);
        match outcome {
            Ok(true) => {
                store.disk_bytes.store(engine.stats().disk_bytes, Relaxed);
                store.check_open()?;
            }
            Ok(false) => store.pause(IDLE_PAUSE)?,
            Err(_) if is_full => store.pause(NO_SPACE_PAUSE)?,
            Err(error) => return Err(error.into()),
        }
    }
}

/// `measured` has what the engine last said, and when.
fn backlog(
    store: &Shared,
    engine: &dyn Engine,
    measured: &mut Option<(Stats, Instant)>,
) -> Backlog {
    measured.take_if(|(_, at)| at.elapsed() > MEASURE_EVERY);
    let (stats, _) = measured.get_or_insert_with(|| (engine.stats(), Instant::now()));
    // In both cases writers are waiting, or soon will be.
    let is_urgent = stats.is_stalled || store.is_short_of_room.load(Relaxed);
    Backlog {
        bytes: stats.compaction_debt_bytes,
        slack_bytes: if is_urgent { 0 } else { SLACK_CHECKPOINTS * store.checkpoint_bytes() },
        patience: PATIENCE,
        least_rate: LEAST_RATE,
    }
}
