//! Opens a starting node's store and log, and sets aside whatever is not of this cluster's history.
//!
//! Replication compares logs by epoch and position alone. Another cluster reaches the same numbers,
//! and so does a fork of this one, made from an archive or from a copy of its folders. Their data
//! would be served, and could win an election. So each mark also carries its epoch's random id, and
//! the coordinator has the ids of this history. The check needs no other node, and comes before the
//! node says a word.

use std::path::Path;

use abreast_log::{DiskError, Mark, Writer};
use abreast_replication::{Config, LogId};

use crate::Error;
use crate::folder::Folder;

/// The start of a node on a folder that it has claimed.
pub(crate) struct Recovery<'a> {
    pub(crate) folder: &'a Folder,
    pub(crate) config: &'a Config,
    pub(crate) segment_bytes: u64,
}

impl Recovery<'_> {
    /// Returns a store, and a log that reaches its checkpoint. A damaged or foreign store is set
    /// aside for an empty one.
    ///
    /// `open_store` gives a store that closes when it is dropped, and its checkpoint. Crash tests
    /// open only the engine there, which is quick enough for many thousands of starts.
    pub(crate) fn run<S>(
        &self,
        open_store: impl Fn(&Path) -> Result<(S, Mark), abreast_store::Error>,
    ) -> Result<(S, Writer), Error> {
        let dir = self.folder.store();
        if !self.folder.is_store_condemned()? {
            match open_store(&dir) {
                Ok((store, checkpoint)) if self.is_own_checkpoint(checkpoint)? => {
                    return Ok((store, self.open_log(checkpoint)?));
                }
                Ok((_, checkpoint)) => {
                    tracing::error!(?checkpoint, "the store is not from this cluster's history");
                }
                Err(error) if error.is_damage() => tracing::error!("{error}"),
                Err(error) => return Err(error.into()),
            }
        }
        self.folder.give_up_store()?;
        let (store, checkpoint) = open_store(&dir)?;
        Ok((store, self.open_log(checkpoint)?))
    }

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
        let (vfs, dir) = (self.folder.vfs(), self.folder.log());
        Writer::open_after(vfs, &dir, self.segment_bytes, checkpoint.position)
    }
}
