//! Writes files again that have lost their names while open, since they would end with the process.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::{FILE, Place, Pool, RunFile};
use crate::lsm::run::Run;
use crate::{Error, Result};

impl Pool {
    /// Whether the file has lost its name, and [`Self::put_back`] has yet to be tried, or now has room.
    pub(in crate::lsm) fn is_put_back_due(&self) -> bool {
        let has_lost_name = self.file().has_lost_name(&self.dir.join(FILE));
        // An operator may have given it back.
        let was_stranded = self.is_stranded.fetch_and(has_lost_name, Relaxed);
        has_lost_name && (!was_stranded || self.has_room_for_copy())
    }

    fn bytes_of_copy(&self) -> u64 {
        let free = self.free();
        (u64::from(free.end) - free.holes.len() as u64) * self.extent_bytes
    }

    fn has_room_for_copy(&self) -> bool {
        self.has_room_for(self.bytes_of_copy())
    }

    fn has_room_for(&self, bytes: u64) -> bool {
        let room = self.dir.ancestors().take(2).find_map(|dir| self.vfs.free_bytes(dir).ok());
        room.is_none_or(|room| room >= bytes)
    }

    /// Copies the file back under its name if it has lost that, and says whether it had. So it does for the
    /// own files of `runs`. Nothing that is written afterwards reaches the pool's copy, so every later call
    /// fails, unless the copy has gone too.
    pub(in crate::lsm) fn put_back(&self, runs: &[Arc<RunFile>]) -> Result<bool> {
        self.home.check()?;
        let path = self.dir.join(FILE);
        let is_there = self.vfs.exists(&path)?;
        if !is_there {
            self.vfs.put_back_dir(&self.dir)?;
        }
        runs.iter().try_for_each(|run| run.put_back())?;
        if is_there && self.is_put_back.load(Relaxed) {
            return Err(Error::MustReopen);
        }
        if is_there && !self.file().has_lost_name(&path) {
            return Ok(false);
        }
        // Checkpoints go on in the open file, so that an archive can still rescue it.
        if !self.has_room_for_copy() {
            if !self.is_stranded.swap(true, Relaxed) {
                tracing::error!(
                    path = %path.display(),
                    bytes = self.bytes_of_copy(),
                    "this file has been deleted, and there is no room to write it again: make room \
                     or an archive, and stop this node only once `verify` passes"
                );
            }
            return Ok(false);
        }
        tracing::error!(path = %path.display(), "this file has been deleted or replaced: writing it again");
        self.vfs.put_back(self.file(), &path)?;
        self.is_put_back.store(true, Relaxed);
        Ok(true)
    }

    /// Puts back the own files of `runs`, and has compaction rewrite those that a start would find too short.
    pub(in crate::lsm) fn look_after<'a>(&self, runs: impl Iterator<Item = &'a Run>) -> Result<()> {
        self.home.check()?;
        let pool_bytes = self.file().size()?;
        for Run { file, about, .. } in runs {
            file.put_back()?;
            let is_short = match &file.place {
                Place::Extents { list, .. } => {
                    let start = |nth| nth as u64 * self.extent_bytes;
                    let used = |nth| about.size.saturating_sub(start(nth)).min(self.extent_bytes);
                    list.iter()
                        .enumerate()
                        .any(|(nth, at)| start(*at as usize) + used(nth) > pool_bytes)
                }
                Place::OwnFile(path, _) => self.vfs.size_if_there(path)? != Some(about.size),
            };
            if is_short && !file.is_damaged() {
                tracing::error!(run = about.file_name(), "a run is missing, or has been cut short");
                file.mark_damaged(true);
            }
        }
        Ok(())
    }
}

impl RunFile {
    /// Copies its own file back under its name, if it has lost that and is still open. With no room for
    /// that, checkpoints must still go on.
    fn put_back(&self) -> Result<()> {
        let Place::OwnFile(path, Some(file)) = &self.place else { return Ok(()) };
        let bytes = file.size()?;
        if self.pool.vfs.size_if_there(path)? == Some(bytes) || !self.pool.has_room_for(bytes) {
            return Ok(());
        }
        match self.pool.vfs.put_back(&**file, path) {
            Err(error) if abreast_vfs::is_no_room(&error) => {}
            Err(error) => return Err(error.into()),
            Ok(()) => {
                tracing::warn!(path = %path.display(), "this file was deleted, and has been written again")
            }
        }
        Ok(())
    }
}
