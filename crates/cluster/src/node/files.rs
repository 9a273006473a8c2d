//! Keeps the data folder fit for the next start, while other programs delete, rename or truncate its files.
//!
//! | what | is made good by |
//! | --- | --- |
//! | the lock | locking a new file |
//! | small files | writing them again from [memory](crate::data_dir::Keeper) |
//! | a segment of the log, or a file of the store | copying the open file. The store looks after its own. |
//! | a truncated segment | going on in a new one, and a checkpoint past the old |
//! | the folder itself | nothing. The node stops, and a folder that was moved has all its data. |

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use abreast_log::Position;
use abreast_store::Store;

use crate::admin::archive;
use crate::runtime::shared::Shared;
use crate::{Error, clock};

const INTERVAL: Duration = Duration::from_millis(100);
/// How long a node that is about to end goes on trying, since whatever deletes its files may still be at work.
const LAST_TRIES: Duration = Duration::from_secs(3);

/// Puts back all but the store's own files. False if it has to be tried again. The caller holds `swapping`.
/// It waits for no room, since its thread also makes that.
pub(crate) fn put_back(shared: &Shared) -> Result<bool, Error> {
    match try_to_put_back(shared) {
        Err(Error::DataDir(error))
            if abreast_vfs::is_no_room(&error) || error.kind() == ErrorKind::NotFound =>
        {
            Ok(false)
        }
        outcome => outcome,
    }
}

fn try_to_put_back(shared: &Shared) -> Result<bool, Error> {
    let (vfs, checkpoint) = (shared.ballast.drawing_vfs(), shared.store().checkpointed().position);
    shared.folder.check_in_place()?;
    shared.folder.put_back_lock(&*vfs)?;
    let small_files = shared.keeper.put_back().inspect_err(|error| {
        shared.ballast.ask_for_slice();
        tracing::debug!(
            "a deleted file could not be written again, and will be tried again: {error}"
        );
    });
    if !matches!(small_files, Ok(false)) {
        // A `seen.json` that has been put back would make the folder pass for a copy.
        shared.evidence.seen.send_modify(|_| {});
    }
    if shared.tail.log.has_deleted_segment(checkpoint) {
        tracing::warn!("files of the log have been deleted: writing them again");
        shared.disk.writer.lock().put_back_segments(&vfs, checkpoint)?;
    }
    if truncated_through(shared)?.is_some() {
        shared.disk.wake_writer.notify_one();
        shared.disk.has_hole.notify_one();
    }
    Ok(small_files.is_ok())
}

fn truncated_through(shared: &Shared) -> std::io::Result<Option<Position>> {
    shared.tail.log.truncated_through(shared.store().checkpointed().position)
}

/// Has the primary mark a checkpoint whenever a start would need a truncated segment.
pub(crate) async fn keep_passing_holes(shared: &Arc<Shared>) {
    let mut passed = Position::ZERO;
    loop {
        shared.disk.has_hole.notified().await;
        let Ok(Some(through)) = truncated_through(shared) else { continue };
        if through > std::mem::replace(&mut passed, through) {
            tracing::error!(%through, "a file of the log has been cut short: taking a checkpoint past it");
        }
        // The checkpoint is of use only if replay has got past the hole, from memory.
        if shared.store().readable().position >= through
            && shared.store().checkpointed().position < through
        {
            _ = archive::fresh_checkpoint(shared).await;
        }
    }
}

/// Begins such a checkpoint without a mark, unless one is under way, or replay is.
pub(crate) fn begin_own_checkpoint(shared: &Shared, store: &Store) {
    store.request_unmarked_checkpoint(|| {
        shared.replayer.is_done(store)
            && store.checkpoint_progress().is_none()
            && store.checkpointed().position < store.readable().position
    });
}

/// Waits a little for that checkpoint, before a clean stop.
pub(crate) fn wait_for_whole_log(shared: &Shared) {
    keep_trying(|| !shared.is_running() || !has_hole(shared));
}

fn has_hole(shared: &Shared) -> bool {
    matches!(truncated_through(shared), Ok(Some(_)))
}

/// Saves what would end with the process, at a clean stop.
#[derive(Default)]
pub(crate) struct Rescue {
    /// The store's count for a checkpoint past a hole.
    checkpoint_progress: AtomicU64,
}

impl Rescue {
    /// Changes whenever it gets further, and never if no file was lost.
    pub(crate) fn progress(&self) -> [u64; 2] {
        [self.checkpoint_progress.load(Relaxed), abreast_vfs::bytes_put_back()]
    }

    /// The driver and the node's workers must have stopped, but not replay or the store.
    pub(crate) fn run(&self, shared: &Shared) -> Result<(), Error> {
        let mut is_whole = put_back_at_last(shared);
        if has_hole(shared) {
            self.pass_hole(shared);
            is_whole = put_back_at_last(shared) && !has_hole(shared);
        }
        is_whole.then_some(()).ok_or(Error::FilesAreLost)
    }

    /// Finishes the checkpoint past a hole, or takes one if no primary has marked it.
    fn pass_hole(&self, shared: &Shared) {
        tracing::warn!("a file of the log has been cut short: the stop waits for a checkpoint");
        let store = shared.store();
        store.hurry_checkpoints_until(|| {
            let is_replayed = shared.replayer.is_done(&store);
            if is_replayed {
                begin_own_checkpoint(shared, &store);
            }
            let Some(progress) = store.checkpoint_progress() else {
                return is_replayed || shared.has_failed();
            };
            self.checkpoint_progress.store(progress + 1, Relaxed);
            shared.has_failed() || store.is_checkpoint_stuck()
        });
        if shared.tail.log.ends_in_truncated_segment() {
            // If this fails, the hole remains.
            _ = shared.disk.writer.lock().leave_truncated_segment();
        }
    }
}

/// Puts everything back, before the open files end with the process. False if that has failed.
pub(crate) fn put_back_at_last(shared: &Shared) -> bool {
    let mut is_store_whole = true;
    let is_done = keep_trying(|| {
        let Some(_swapping) = shared.swapping.try_lock_for(INTERVAL) else { return false };
        if shared.folder.check_in_place().is_err() {
            return true;
        }
        let is_done = put_back(shared).unwrap_or(false);
        is_store_whole = match shared.store().put_back_files() {
            Err(error) if error.is_missing_file() => return false,
            // After any other failure, trying again is of no use.
            outcome => {
                outcome.unwrap_or_else(|error| matches!(error, abreast_store::Error::Closed))
            }
        };
        is_done
    });
    is_done && is_store_whole
}

fn keep_trying(mut is_done: impl FnMut() -> bool) -> bool {
    let deadline = clock::now() + LAST_TRIES;
    while !is_done() {
        if clock::now() >= deadline {
            return false;
        }
        std::thread::sleep(INTERVAL / 10);
    }
    true
}
