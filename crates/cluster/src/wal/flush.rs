//! Writes and syncs all the batches that are queued. On a backup the thread that received them does
//! so, with no hand-off. The log writer's thread does the rest: the primary's batches, and cuts.

use std::sync::Arc;

use abreast_log::{Batch, DiskError};
use abreast_replication::{Envelope, Input, Name};

use crate::clock;
use crate::runtime::shared::Shared;
use crate::wal::GROUP_BYTES;
use crate::wal::queue::Job;

/// Splits batches into the groups that are synced together.
fn groups(batches: &[Batch]) -> impl Iterator<Item = &[Batch]> {
    let mut size = 0;
    batches.split_inclusive(move |batch| {
        size += batch.bytes().len();
        let is_full = size >= GROUP_BYTES;
        size = if is_full { 0 } else { size };
        is_full
    })
}

/// Does every queued job. Messages that this causes for `reply_to` are returned instead of sent.
pub(crate) fn flush(shared: &Arc<Shared>, reply_to: Option<Name>) -> Vec<Envelope> {
    let mut writer = shared.disk.writer.lock();
    let jobs = shared.disk.take_jobs();
    let mut replies = Vec::new();
    let outcome: Result<(), DiskError> = jobs.into_iter().try_for_each(|job| {
        match job {
            Job::Append(batches) => {
                for group in groups(&batches) {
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
