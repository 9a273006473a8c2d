//! Changes to the log, in the order in which the state machine saw them. They are queued under the
//! driver's lock, and done in `writing`.

use std::time::Duration;

use abreast_log::{Batch, Position, Writer};
use parking_lot::{Condvar, Mutex};

use crate::wal::sync_times::SyncTimes;

#[derive(Debug)]
pub(crate) enum Job {
    Append(Vec<Batch>),
    Cut(Position),
}

#[derive(Debug)]
pub(crate) struct Disk {
    /// Held from taking jobs until the state machine has heard of them, which keeps that in order.
    pub(crate) writer: Mutex<Writer>,
    /// Bounded on the primary by overload, and on a backup by not reading while it writes.
    jobs: Mutex<Vec<Job>>,
    wake_sealer: Condvar,
    pub(crate) syncs: Mutex<SyncTimes>,
}

impl Disk {
    pub(crate) fn new(writer: Writer) -> Self {
        let (jobs, wake_sealer, syncs) = Default::default();
        Self { writer: writer.into(), jobs, wake_sealer, syncs }
    }

    pub(crate) fn queue_batch(&self, batch: Batch) {
        let mut jobs = self.jobs.lock();
        match jobs.last_mut() {
            Some(Job::Append(batches)) => batches.push(batch),
            _ => jobs.push(Job::Append(vec![batch])),
        }
    }

    pub(crate) fn queue_cut(&self, position: Position) {
        self.jobs.lock().push(Job::Cut(position));
        self.wake_sealer();
    }

    /// The caller holds `writer`.
    pub(crate) fn take_jobs(&self) -> Vec<Job> {
        std::mem::take(&mut self.jobs.lock())
    }

    pub(crate) fn has_jobs(&self) -> bool {
        !self.jobs.lock().is_empty()
    }

    /// Rests the sealer, unless there are jobs.
    pub(crate) fn wait_for_jobs(&self, timeout: Duration) {
        let mut jobs = self.jobs.lock();
        if jobs.is_empty() {
            self.wake_sealer.wait_for(&mut jobs, timeout);
        }
    }

    /// A wake-up that it misses costs one timeout.
    pub(crate) fn wake_sealer(&self) {
        self.wake_sealer.notify_one();
    }
}
