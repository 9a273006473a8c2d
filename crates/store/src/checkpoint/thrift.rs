//! When the store spares its disk operations, at the price of memory and of smoothness.
//!
//! It does once checkpoints have piled up. Taking each as soon as it could, it would then keep a
//! slow disk busy with the syncs of small sets, and leave ever more files to be merged. So it waits
//! for a full set, for a time that goes by the disk: on a quick one nothing piles up, and thrift ends.

use std::time::{Duration, Instant};

use super::queue::WORTHWHILE_BYTES;
use crate::{Error, Shared};

/// How long thrift lasts after checkpoints were last piled up.
const LASTS: Duration = Duration::from_secs(10);
/// The next set may wait this many times as long as the engine took over the last.
const WAIT_RATIO: u32 = 10;
const LONGEST_WAIT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Thrift {
    piled_up_at: Option<Instant>,
    next_set_by: Option<Instant>,
}

impl Thrift {
    pub(crate) fn note_ingestion(&mut self, took: Duration) {
        self.next_set_by = Some(Instant::now() + LONGEST_WAIT.min(took * WAIT_RATIO));
    }

    /// Lets more checkpoints join the one that is due, if it is time for thrift.
    pub(crate) fn wait_for_company(&mut self, store: &Shared) -> Result<(), Error> {
        // Those that pile up during the wait do not count, or thrift would be its own cause.
        self.piled_up_at = store.is_piled_up().then(Instant::now).or(self.piled_up_at);
        if self.piled_up_at.is_none_or(|then| then.elapsed() >= LASTS) {
            return Ok(());
        }
        while self.next_set_by.is_some_and(|limit| Instant::now() < limit)
            && store.unsaved_bytes() < WORTHWHILE_BYTES
            && !store.is_behind()
            && !store.is_verify_due()
        {
            store.pause(Duration::from_millis(5))?;
        }
        Ok(())
    }
}
