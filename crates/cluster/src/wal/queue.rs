//! Changes to the log, in the order in which the state machine saw them. They are queued under the
//! driver's lock, and done in `flush`.

use std::time::Duration;

use abreast_log::{Batch, Position, Writer};
use parking_lot::{Condvar, Mutex};
use tokio::sync::Notify;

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
    pub(crate) wake_writer: Notify,
    /// Fires while a start would need a segment that has been [truncated](crate::node::files).
    pub(crate) has_hole: Notify,
    /// Where the last sync ended. It only times the primary's seals.
    synced: Mutex<Position>,
    has_synced: Condvar,
    pub(crate) syncs: Mutex<SyncTimes>,
}

impl Disk {
    pub(crate) fn new(writer: Writer) -> Self {
        let (jobs, wake_writer, has_hole, synced, has_synced, syncs) = Default::default();
        Self { writer: writer.into(), jobs, wake_writer, has_hole, synced, has_synced, syncs }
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
        self.wake_writer.notify_one();
    }

    /// The caller holds `writer`.
    pub(crate) fn take_jobs(&self) -> Vec<Job> {
        std::mem::take(&mut self.jobs.lock())
    }

    pub(crate) fn set_synced(&self, position: Position) {
        *self.synced.lock() = position;
        self.has_synced.notify_one();
    }

    /// Waits up to `timeout` until the log is synced through `position`.
    pub(crate) fn wait_for_sync(&self, position: Position, timeout: Duration) {
        let is_behind = |synced: &mut Position| *synced < position;
        self.has_synced.wait_while_for(&mut self.synced.lock(), is_behind, timeout);
    }
}
