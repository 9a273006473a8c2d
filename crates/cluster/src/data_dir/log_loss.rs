//! Setting a damaged log aside, and recording what was lost with it.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use abreast_log::{Batch, Ending, Mark, Outline};
use abreast_vfs::Vfs;
use serde::{Deserialize, Serialize};

use super::json::{checksum_of, read_unless_damaged, write_json};
use super::{DAMAGED_LOG, DataDir, KEPT, LOSS, RESTORED, WAY_BACK, names_in};
use crate::Error;

/// What the log had before damage ended it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Loss {
    pub(crate) outline: Outline,
    pub(crate) extent: Extent,
    /// What the next start is to do.
    pub(crate) due: Option<Restoration>,
}

impl Loss {
    pub(crate) fn is_torn(&self) -> bool {
        self.extent == Extent::Torn
    }
}

/// Whether the outline has all that the disk has lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Extent {
    All,
    /// All but a last group that passes for torn.
    AllButTorn,
    /// The end of the log could not be read. It is among the files that were set aside.
    Unread,
    Unknown,
    /// Nothing is known to be lost. The outline ends before a last group that passes for torn.
    Torn,
}

impl From<Ending> for Extent {
    fn from(ending: Ending) -> Self {
        match ending {
            Ending::Clean => Self::All,
            Ending::Stray => Self::AllButTorn,
            Ending::Unread => Self::Unread,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Restoration {
    /// Append what follows the log.
    Extend,
    /// Begin the log anew here. A record before that is in no log any more, but another node's store
    /// and log reach this one, and can go on with the rest.
    From(Mark),
}

/// How to undo [`Restoration::From`], if the other node is lost before it has sent a copy of its store.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct WayBack {
    /// Of the log before it was begun anew.
    pub(crate) outline: Outline,
    pub(crate) is_due: bool,
}

impl DataDir {
    /// Sets the log aside and leaves an empty one. The folder has a loss on record from now on,
    /// across restarts, until [`Self::forget_loss`].
    pub(crate) fn give_up_log(&self) -> io::Result<()> {
        self.forget_loss()?;
        self.vfs.rename(&self.log(), &self.dir.join(DAMAGED_LOG))?;
        self.vfs.create_dir(&self.log())?;
        self.vfs.sync_dir(&self.dir)
    }

    /// Puts a loss on record in the same way, and gives an empty folder for what the log loses.
    pub(crate) fn note_loss(&self, loss: &Loss) -> io::Result<PathBuf> {
        self.set_loss(loss)?;
        self.keep_damaged_log()?;
        let aside = self.damaged_log();
        self.vfs.create_dir(&aside)?;
        self.vfs.sync_dir(&self.dir)?;
        Ok(aside)
    }

    /// A last write that passes for torn is on record in the same way, but does not count.
    pub(crate) fn has_loss(&self) -> io::Result<bool> {
        Ok((self.has(DAMAGED_LOG)? || self.has(LOSS)?) && !self.has_torn_write()?)
    }

    pub(crate) fn has_torn_write(&self) -> io::Result<bool> {
        Ok(self.has(LOSS)? && self.loss()?.as_ref().is_some_and(Loss::is_torn))
    }

    /// What the loss is of. None if there is none, or that is not known.
    pub(crate) fn loss(&self) -> io::Result<Option<Loss>> {
        let file = read_unless_damaged::<(Loss, u64)>(&self.vfs, &self.dir.join(LOSS))
            .map_err(io::Error::other)?;
        Ok(file.filter(|(loss, checksum)| *checksum == checksum_of(loss)).map(|(loss, _)| loss))
    }

    pub(crate) fn set_loss(&self, loss: &Loss) -> io::Result<()> {
        write_json(&self.vfs, &self.dir.join(LOSS), &(loss, checksum_of(loss)))
    }

    pub(crate) fn forget_loss(&self) -> io::Result<()> {
        // A torn write is nothing to look into.
        if self.has(DAMAGED_LOG)? && self.has_torn_write()? {
            self.vfs.remove_dir_all(&self.damaged_log())?;
            self.vfs.sync_dir(&self.dir)?;
        }
        self.keep_damaged_log()?;
        if self.has(LOSS)? {
            self.vfs.remove_file(&self.dir.join(LOSS))?;
            self.vfs.sync_dir(&self.dir)?;
        }
        Ok(())
    }

    /// Forgets a loss whose known records are all back, but for a write that passes for `torn`. What
    /// was set aside may still have part of a last group, even of one that left no trace, so the
    /// folder counts as restored until [`Self::settle`].
    pub(crate) fn undo_loss(&self, torn: Option<Loss>) -> io::Result<()> {
        write_json(&self.vfs, &self.dir.join(RESTORED), &())?;
        self.keep_damaged_log()?;
        torn.map_or_else(|| self.forget_loss(), |torn| self.set_loss(&torn))
    }

    pub(crate) fn is_restored(&self) -> io::Result<bool> {
        self.has(RESTORED)
    }

    /// For a log that has all that its node ever confirmed.
    pub(crate) fn settle(&self) -> io::Result<()> {
        self.forget_loss()?;
        if self.is_restored()? {
            self.vfs.remove_file(&self.dir.join(RESTORED))?;
        }
        Ok(())
    }

    fn keep_damaged_log(&self) -> io::Result<()> {
        if self.has(DAMAGED_LOG)? { self.keep(DAMAGED_LOG) } else { Ok(()) }
    }

    /// Sets the log aside and leaves an empty one, while the loss on record stays as it is.
    pub(crate) fn keep_log(&self) -> io::Result<()> {
        self.keep_as(&self.log(), DAMAGED_LOG)?;
        self.vfs.ensure_dir(&self.log())
    }

    pub(crate) fn damaged_log(&self) -> PathBuf {
        self.dir.join(DAMAGED_LOG)
    }

    /// Every folder of log that was set aside, newest first. The first may not be there.
    pub(crate) fn old_logs(&self) -> io::Result<Vec<PathBuf>> {
        let kept = self.dir.join(KEPT);
        let names = names_in(&self.vfs, &kept)?.unwrap_or_default();
        let old = names.iter().rev().filter(|name| name.starts_with(DAMAGED_LOG));
        Ok([self.damaged_log()].into_iter().chain(old.map(|name| kept.join(name))).collect())
    }

    /// Adds other nodes' copies to what was set aside, unless the loss has been forgotten. It writes
    /// through `vfs`, since the folder's own waits for room on a full disk.
    pub(crate) fn add_to_damaged_log(
        &self,
        vfs: &Arc<dyn Vfs>,
        batches: &[Batch],
    ) -> io::Result<()> {
        if !self.has(LOSS)? {
            return Ok(());
        }
        vfs.ensure_dir(&self.damaged_log())?;
        abreast_log::save_finds(&**vfs, &self.damaged_log(), batches)
    }

    /// None unless the log has been begun anew beyond the store.
    pub(crate) fn way_back(&self) -> Result<Option<WayBack>, Error> {
        let file = read_unless_damaged::<(WayBack, u64)>(&self.vfs, &self.store().join(WAY_BACK))?;
        Ok(file.filter(|(way, checksum)| *checksum == checksum_of(way)).map(|(way, _)| way))
    }

    /// Whether that was in order to save writes, and not because of damage.
    pub(crate) fn has_begun_log_anew(&self) -> Result<bool, Error> {
        Ok(self.way_back()?.is_some() && !self.is_restored()? && !self.has_loss()?)
    }

    pub(crate) fn set_way_back(&self, way: Option<&WayBack>) -> io::Result<()> {
        write_json(&self.vfs, &self.store().join(WAY_BACK), &way.map(|it| (it, checksum_of(it))))
    }
}
