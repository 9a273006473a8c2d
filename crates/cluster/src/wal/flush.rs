//! Writes and syncs all the batches that are queued. On a backup the thread that received them does
//! so, with no hand-off. The log writer's thread does the rest: the primary's batches, and cuts.

use std::sync::Arc;
use std::time::Duration;

use abreast_log::{Batch, DiskError};
use abreast_replication::{Envelope, Input, Name};

use crate::clock;
use crate::runtime::shared::Shared;
use crate::wal::GROUP_BYTES;
use crate::wal::queue::Job;

/// A disk whose syncs take this long gives the log and the store one turn each.
const SLOW_SYNC: Duration = Duration::from_millis(100);
/// What the log then takes in its turn, which is less than a checkpoint does.
const SHARING_GROUP_BYTES: usize = 256 << 10;
/// How long it then leaves the disk to a store that lets no more writes in. That is a few turns.
const LONGEST_REST: Duration = Duration::from_millis(400);

/// Takes the first of `batches`, as far as the one that brings them to `bytes`.
fn take_group<'a>(batches: &mut &'a [Batch], bytes: usize) -> &'a [Batch] {
    let mut size = 0;
    let last = batches.iter().position(|batch| {
        size += batch.bytes().len();
        size >= bytes
    });
    batches.split_off(..last.map_or(batches.len(), |last| last + 1)).expect("it is within them")
}

/// Waits for the log's turn at the disk, and says about how many bytes it may sync in that.
///
/// When a disk slows down, the primary may have many seconds of log in its queue. If that went first, the
/// stores would get so far behind that they took no writes for as long again. A backup does not wait: its store
/// gets only what the primary has synced, and if its log lagged it would refuse reads. Nor does a handover.
fn wait_for_turn(shared: &Shared) -> usize {
    let is_slow = || shared.disk.syncs.lock().latency(clock::now()) >= Some(SLOW_SYNC);
    let service = shared.events.services.current.load_full();
    let Some(service) =
        service.filter(|it| !it.is_read_only() && is_slow() && it.store.awaits_slow_disk())
    else {
        return GROUP_BYTES;
    };
    let rest = LONGEST_REST.mul_f64(service.store.pressure());
    drop(service);
    std::thread::sleep(rest);
    SHARING_GROUP_BYTES
}

/// Does every queued job. Messages that this causes for `reply_to` are returned instead of sent.
pub(crate) fn flush(shared: &Arc<Shared>, reply_to: Option<Name>) -> Vec<Envelope> {
    let mut writer = shared.disk.writer.lock();
    let jobs = shared.disk.take_jobs();
    let mut replies = Vec::new();
    let outcome: Result<(), DiskError> = jobs.into_iter().try_for_each(|job| {
        match job {
            Job::Append(batches) => {
                let mut rest = &batches[..];
                while !rest.is_empty() {
                    let group = take_group(&mut rest, wait_for_turn(shared));
                    shared.disk.syncs.lock().begin_here(clock::now());
                    writer.append(group)?;
                    let stands_out = shared.disk.syncs.lock().end(clock::now());
                    let end = writer.end().position;
                    shared.disk.set_synced(end);
                    replies.extend(shared.handle_and_divert(Input::Synced(end), reply_to));
                    shared.tail.synced(end);
                    if stands_out {
                        shared.store().make_way_for_log();
                    }
                }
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
    shared.tail.synced(writer.end().position);
    replies
}

/// The log writer's thread.
pub(crate) async fn run_writer(shared: &Arc<Shared>) {
    while shared.is_running() {
        flush(shared, None);
        if shared.tail.log.ends_in_truncated_segment() {
            let outcome = shared.disk.writer.lock().leave_truncated_segment();
            outcome.unwrap_or_else(|error| shared.fail(error.into()));
        }
        shared.disk.wake_writer.notified().await;
    }
}
