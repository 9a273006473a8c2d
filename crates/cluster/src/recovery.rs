//! Opens a starting node's store and log, and sets aside whatever is not of this cluster's history.
//!
//! Replication compares logs by epoch and position alone. Another cluster reaches the same numbers,
//! and so does a fork of this one, made from an archive or from a copy of its folders. Their data
//! would be served, and could win an election. So each mark also carries its epoch's random id, and
//! the coordinator has the ids of this history. The check needs no other node, and comes before the
//! node says a word.

use std::sync::Arc;

use abreast_log::{DiskError, Mark, Writer};
use abreast_replication::{Config, LogId};
use abreast_store::Store;
use abreast_view::HashSecret;

use crate::folder::Folder;
use crate::outlets::Outlets;
use crate::{Error, Options};

/// Returns a store, and a log that reaches its checkpoint.
pub(crate) fn open(
    folder: &Folder,
    options: &Options,
    config: &Config,
    hash_secret: HashSecret,
    outlets: &Arc<Outlets>,
) -> Result<(Arc<Store>, Writer), Error> {
    let recovery = Recovery { folder, options, config };
    let mut store = outlets.open_store(folder, options, hash_secret)?;
    let checkpoint = store.checkpointed();
    if !recovery.is_own_checkpoint(checkpoint)? {
        tracing::error!(?checkpoint, "the store is not from this cluster's history");
        store.close();
        folder.give_up_store()?;
        store = outlets.open_store(folder, options, hash_secret)?;
    }
    let writer = recovery.open_log(store.checkpointed())?;
    Ok((store, writer))
}

struct Recovery<'a> {
    folder: &'a Folder,
    options: &'a Options,
    config: &'a Config,
}

impl Recovery<'_> {
    /// If the coordinator has no record of the checkpoint's epoch, the log must vouch for it.
    fn is_own_checkpoint(&self, checkpoint: Mark) -> Result<bool, Error> {
        if let Some(is_own) = self.config.has_written(checkpoint) {
            return Ok(is_own);
        }
        let Some(writer) = self.open_own_log(checkpoint)? else { return Ok(false) };
        match writer.log().mark_at(checkpoint.position) {
            Ok(mark) => Ok(mark == checkpoint),
            Err(DiskError::NotHeld(_) | DiskError::Damaged { .. }) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    /// A log that is damaged, foreign or does not reach `checkpoint` is set aside for an empty one.
    fn open_log(&self, checkpoint: Mark) -> Result<Writer, Error> {
        if let Some(writer) = self.open_own_log(checkpoint)? {
            let history = writer.log().history();
            if history.epoch_at(checkpoint.position) == Some(checkpoint.epoch) {
                return Ok(writer);
            }
            tracing::warn!(?history, ?checkpoint, "the log does not hold the store's checkpoint");
        }
        self.folder.give_up_log()?;
        let mut writer = self.open_writer(checkpoint)?;
        writer.reset(checkpoint)?;
        Ok(writer)
    }

    /// None if the log is damaged or foreign.
    fn open_own_log(&self, checkpoint: Mark) -> Result<Option<Writer>, Error> {
        let writer = match self.open_writer(checkpoint) {
            Err(error @ DiskError::Damaged { .. }) => {
                tracing::error!("{error}");
                return Ok(None);
            }
            opened => opened?,
        };
        // A log that is too old to be checked ends before the floor, so no election needs it. One
        // that is too new shows that the coordinator has gone back, and halts the state machine.
        let end = writer.end();
        let is_own = self.config.has_written(end).unwrap_or(LogId::from(end) >= self.config.floor);
        if !is_own {
            tracing::error!(?end, "the log cannot be shown to be from this cluster's history");
        }
        Ok(is_own.then_some(writer))
    }

    fn open_writer(&self, checkpoint: Mark) -> Result<Writer, DiskError> {
        let segment_bytes = self.options.tuning.segment_bytes;
        Writer::open_after(
            self.folder.vfs(),
            &self.folder.log(),
            segment_bytes,
            checkpoint.position,
        )
    }
}
