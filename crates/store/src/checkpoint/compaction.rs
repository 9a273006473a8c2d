//! The threads that the store lends to its engine for compaction.

use std::ops::ControlFlow;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use abreast_engine::Engine;

use super::NO_SPACE_PAUSE;
use crate::{Error, Shared};

/// One may be busy with a whole partition for minutes, and the others keep up with checkpoints.
pub(crate) const THREADS: usize = 3;
const IDLE_PAUSE: Duration = Duration::from_millis(50);

/// Compacts until the store closes. A disk that is short of room has enough for one compaction at a
/// time, so then only the first thread works.
pub(crate) fn run(store: &Shared, engine: &dyn Engine, thread: usize) -> Result<(), Error> {
    loop {
        let is_short = store.is_short_of_room.load(Relaxed);
        let mut pacer = |_| match store.check_open() {
            Ok(()) => ControlFlow::Continue(()),
            Err(_) => ControlFlow::Break(()),
        };
        let outcome =
            if is_short && thread > 0 { Ok(false) } else { engine.compact(is_short, &mut pacer) };
        let is_full = matches!(outcome, Err(abreast_engine::Error::NoSpace));
        store.compaction_is_out_of_space[thread].store(is_full, Relaxed);
        match outcome {
            Ok(true) => store.check_open()?,
            Ok(false) => store.pause(IDLE_PAUSE)?,
            Err(_) if is_full => store.pause(NO_SPACE_PAUSE)?,
            Err(error) => return Err(error.into()),
        }
    }
}
