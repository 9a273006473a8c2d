//! Who seals, and when. A seal waits for clients' threads and copies their records, which may be
//! huge, so it must hold up no heartbeat: it runs neither under the driver's lock nor on the ticker.
//!
//! The sealer does nearly all of it. But it also writes the log, so it has a deputy for the seals that
//! cannot wait for a disk.

use std::sync::Arc;

use abreast_log::Batch;
use parking_lot::MutexGuard;

use crate::clock;
use crate::primary::leadership::Leadership;
use crate::runtime::shared::Shared;

/// The right to seal, which keeps batches in order and each point on the batch that it was meant for.
/// It is taken before the driver's lock.
pub(crate) struct Turn<'a> {
    shared: &'a Arc<Shared>,
    _guard: MutexGuard<'a, ()>,
}

impl<'a> Turn<'a> {
    pub(crate) fn take(shared: &'a Arc<Shared>) -> Self {
        Self { shared, _guard: shared.sealing.turn.lock() }
    }

    /// Makes batches of all records so far, and returns every batch that is not yet in the log.
    /// There are none if this node has not led throughout.
    pub(crate) fn seal(&self) -> Vec<Batch> {
        let seal = self.shared.drive(|it| Some(it.leadership.as_mut()?.begin_seal(clock::now())));
        let Some(sealed) = seal.map(|seal| seal.run()) else { return Vec::new() };
        let unlogged = self.shared.drive(|driver| {
            let leadership = driver.leadership.as_mut()?;
            leadership.end_seal(&sealed).then(|| leadership.unlogged())
        });
        unlogged.unwrap_or_default()
    }

    /// Adds `batches` to the log without waiting for them to be packed.
    pub(crate) fn log(&self, batches: Vec<Batch>) {
        self.shared.drive(|driver| {
            driver.log(self.shared, batches);
            driver.update_clock(self.shared);
        });
        self.shared.disk.wake_sealer();
    }
}

/// The deputy's thread.
pub(crate) async fn run_deputy(shared: &Arc<Shared>) {
    loop {
        shared.sealing.wake_deputy.notified().await;
        let turn = Turn::take(shared);
        let batches = turn.seal();
        if shared.inspect(|it| it.leadership.as_ref().is_some_and(Leadership::is_closing)) {
            turn.log(batches);
        }
    }
}
