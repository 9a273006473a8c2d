//! Keeps the data folder fit for the next start, while other programs delete, rename or truncate its files.
//!
//! | what | is made good by |
//! | --- | --- |
//! | the lock | locking a new file |
//! | any other file that has lost its name, or a small one that is cut short | a [guard](abreast_vfs::Guard). The store calls on its own. |
//! | a truncated segment | going on in a new one, and a checkpoint past the old |
//! | the folder itself | nothing. The node stops, and a folder that was moved has all its data. |
//!
//! A segment that is copied back may draw on the reserve. Checkpoints and merges wait while the pool is
//! copied back. Behind a truncated segment the node serves from memory, and a crash before the next
//! checkpoint leaves a damaged log. A backup whose replay lags beyond the log in memory saves what it has
//! replayed, restarts, and gets the rest from another node.

use std::io::ErrorKind;
use std::sync::Arc;

use abreast_log::Position;
use abreast_store::Store;

use crate::Error;
use crate::admin::archive;
use crate::runtime::shared::Shared;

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
    let lost = shared.guard.lost(|_| true);
    let small_files = shared.guard.put_back(&lost);
    match &small_files {
        Ok(()) => lost.iter().for_each(|file| {
            tracing::warn!(path = %file.path.display(), "this file was deleted or cut short, and has been written again");
        }),
        Err(error) => {
            shared.ballast.ask_for_slice();
            tracing::debug!("a deleted file could not be written again, and will be tried again: {error}");
        }
    }
    if !lost.is_empty() {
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

pub(super) fn truncated_through(shared: &Shared) -> std::io::Result<Option<Position>> {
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

/// Whether a start would need a segment that has been truncated.
pub(crate) fn has_hole(shared: &Shared) -> bool {
    matches!(truncated_through(shared), Ok(Some(_)))
}
