//! The log has the right of way on the disk.
//!
//! Clients wait for the log's syncs, and nobody waits for a checkpoint or a merge. Many disks have
//! spells of some seconds in which they take far less than usual: a flash drive collects garbage,
//! or a virtual disk's host writes back. So after a slow sync the engine's writers stand aside for
//! a moment, and make up for it later.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// How long the engine stands aside for one slow sync.
const PAUSE: Duration = Duration::from_millis(50);
/// A writer takes a step at least this often, however slow the syncs stay.
const LONGEST_WAIT: Duration = Duration::from_millis(250);

/// Until when the log has claimed the disk.
#[derive(Default)]
pub(crate) struct RightOfWay(Mutex<Option<Instant>>);

impl RightOfWay {
    pub(crate) fn claim(&self) {
        *self.0.lock() = Some(Instant::now() + PAUSE);
    }

    /// Waits while the log wants the disk to itself, but not for long.
    pub(crate) fn stand_aside(&self) {
        let limit = Instant::now() + LONGEST_WAIT;
        let left = || (*self.0.lock())?.min(limit).checked_duration_since(Instant::now());
        while let Some(time) = left() {
            std::thread::sleep(time);
        }
    }
}
