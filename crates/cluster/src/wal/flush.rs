//! Who writes the log: the thread that queued batches, along with all others that wait. That is
//! group commit, with no hand-off. The sealer does what is left.

use std::sync::Arc;
use std::time::Duration;

use abreast_log::{Batch, DiskError, Packer};
use abreast_replication::{Envelope, Input, Name};

use crate::clock;
use crate::primary::group_commit::Turn;
use crate::primary::leadership::IDLE_TICK;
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
                    shared.disk.syncs.lock().begin(clock::now());
                    writer.append(group)?;
                    let stands_out = shared.disk.syncs.lock().end(clock::now());
                    let end = writer.end().position;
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
    replies
}

/// The sealer's thread.
pub(crate) fn run_sealer(shared: &Arc<Shared>) {
    let mut packer = Packer::start();
    while shared.is_running() {
        let head = shared.drive(|driver| driver.leadership.as_ref().and_then(|l| l.head()));
        if let Some((sequencer, not_before)) = head {
            if !shared.disk.has_jobs() && sequencer.wait_for_records(IDLE_TICK) {
                let wait = not_before.saturating_sub(clock::now());
                if wait > Duration::ZERO {
                    std::thread::sleep(wait);
                }
            }
            let batches = Turn::take(shared).seal();
            let batches = packer.pack(batches);
            shared.drive(|driver| driver.log(shared, batches));
        } else {
            shared.disk.wait_for_jobs(IDLE_TICK);
        }
        if shared.disk.has_jobs() {
            flush(shared, None);
        }
    }
}
