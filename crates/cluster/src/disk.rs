//! Changes to the log, in the order in which the state machine saw them.
//!
//! They are queued under the driver's lock. The thread that queued batches then writes them itself,
//! with all others that wait: that is group commit, with no hand-off. The sealer does what is left.

use std::sync::Arc;
use std::time::Duration;

use abreast_log::{Batch, DiskError, Position, Writer};
use abreast_replication::{Envelope, Input, Name};
use parking_lot::{Condvar, Mutex};

use crate::clock;
use crate::leadership::IDLE_TICK;
use crate::shared::Shared;

#[derive(Debug)]
enum Job {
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
}

impl Disk {
    pub(crate) fn new(writer: Writer) -> Self {
        Self { writer: writer.into(), jobs: Mutex::default(), wake_sealer: Condvar::new() }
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

    /// A wake-up that it misses costs one [`IDLE_TICK`].
    pub(crate) fn wake_sealer(&self) {
        self.wake_sealer.notify_one();
    }
}

/// Does every queued job. Messages that this causes for `reply_to` are returned instead of sent.
pub(crate) fn flush(shared: &Arc<Shared>, reply_to: Option<Name>) -> Vec<Envelope> {
    let mut writer = shared.disk.writer.lock();
    let jobs = std::mem::take(&mut *shared.disk.jobs.lock());
    let mut replies = Vec::new();
    let outcome: Result<(), DiskError> = jobs.into_iter().try_for_each(|job| {
        match job {
            Job::Append(batches) => {
                writer.append(&batches)?;
                let end = writer.end().position;
                replies.extend(shared.handle_and_divert(Input::Synced(end), reply_to));
                shared.tail.synced(end);
            }
            Job::Cut(position) => {
                writer.cut(position)?;
                shared.drive(|driver| {
                    driver.end = writer.end();
                    driver.machine.handle(clock::now(), Input::CutDone);
                });
            }
        }
        Ok(())
    });
    if let Err(error) = outcome {
        shared.fail(error.into());
    }
    replies
}

/// The sealer's thread.
pub(crate) fn run_sealer(shared: &Arc<Shared>) {
    while shared.is_running() {
        let head = shared.drive(|driver| driver.leadership.as_ref().and_then(|l| l.head()));
        if let Some((sequencer, not_before)) = head {
            if sequencer.wait_for_records(IDLE_TICK) {
                let wait = not_before.saturating_sub(clock::now());
                if wait > Duration::ZERO {
                    std::thread::sleep(wait);
                }
            }
            shared.drive(|driver| driver.seal(shared));
        } else {
            let mut jobs = shared.disk.jobs.lock();
            if jobs.is_empty() {
                shared.disk.wake_sealer.wait_for(&mut jobs, IDLE_TICK);
            }
        }
        if !shared.disk.jobs.lock().is_empty() {
            flush(shared, None);
        }
    }
}
