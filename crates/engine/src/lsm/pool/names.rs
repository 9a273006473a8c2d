//! Writes files again that have lost their names while open, since they would end with the process.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use abreast_vfs::File;

use super::{FILE, Place, Pool, RunFile};
use crate::lsm::manifest;
use crate::lsm::run::Run;
use crate::{Error, Result};

/// What a copy leaves free for the manifest.
const MARGIN_BYTES: u64 = 1 << 20;

impl Pool {
    pub(in crate::lsm) fn has_lost_name(&self) -> bool {
        self.file().has_lost_name(&self.dir.join(FILE))
    }

    /// Whether the file has lost its name, and [`Self::put_back`] has yet to be tried, or now has room.
    pub(in crate::lsm) fn is_put_back_due(&self) -> bool {
        let has_lost_name = self.has_lost_name();
        // An operator may have given it back.
        let was_stranded = self.is_stranded.fetch_and(has_lost_name, Relaxed);
        has_lost_name && (!was_stranded || self.has_room_for_copy())
    }

    fn bytes_of_copy(&self) -> u64 {
        let free = self.free();
        (u64::from(free.end) - free.holes.len() as u64) * self.extent_bytes
            + self.lost_run_bytes.load(Relaxed)
    }

    fn has_room_for_copy(&self) -> bool {
        self.has_room_for(self.bytes_of_copy())
    }

    fn has_room_for(&self, bytes: u64) -> bool {
        let room = self.dir.ancestors().take(2).find_map(|dir| self.vfs.free_bytes(dir).ok());
        room.is_none_or(|room| room >= bytes + MARGIN_BYTES)
    }

    /// Copies the file back under its name if it has lost that, and says whether it had. The own files of
    /// `runs` must fit too, since opening the store again closes them. Save the manifest next, and then call
    /// [`Self::note_put_back`].
    pub(in crate::lsm) fn put_back(&self, runs: &[Arc<RunFile>]) -> Result<bool> {
        self.home.check()?;
        let path = self.dir.join(FILE);
        let is_there = self.vfs.exists(&path)?;
        if is_there && !self.has_lost_name() && !self.is_put_back.load(Relaxed) {
            return Ok(false);
        }
        let lost = self.lost_files(runs.iter().map(|run| &**run))?;
        if self.is_put_back.load(Relaxed)
            && is_there
            && lost.is_empty()
            && self.vfs.exists(&self.dir.join(manifest::FILE))?
        {
            return Err(Error::MustReopen);
        }
        self.is_put_back.store(false, Relaxed);
        self.lost_run_bytes.store(lost.iter().map(|it| it.bytes).sum(), Relaxed);
        self.vfs.put_back_dir(&self.dir)?;
        if self.is_put_off.load(Relaxed) {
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
        lost.iter().try_for_each(|it| self.vfs.put_back(it.file, it.path))?;
        self.vfs.put_back(self.file(), &path)?;
        Ok(true)
    }

    /// Nothing that is written from now on reaches the copy, so [`Self::put_back`] fails while that is whole.
    pub(in crate::lsm) fn note_put_back(&self) {
        self.is_put_back.store(true, Relaxed);
        self.is_stranded.store(false, Relaxed);
    }

    fn lost_files<'a>(&self, runs: impl Iterator<Item = &'a RunFile>) -> Result<Vec<LostFile<'a>>> {
        let mut lost = Vec::new();
        for run in runs {
            let Place::OwnFile(path, Some(file)) = &run.place else { continue };
            let bytes = file.size()?;
            if self.vfs.size_if_there(path)? != Some(bytes) {
                lost.push(LostFile { path, file: &**file, bytes });
            }
        }
        Ok(lost)
    }

    /// Puts back the own files of `runs` if they all fit, and has compaction rewrite those that a start
    /// would find missing or too short.
    pub(in crate::lsm) fn look_after<'a>(
        &self,
        runs: impl Iterator<Item = &'a Run> + Clone,
    ) -> Result<()> {
        self.home.check()?;
        let lost = self.lost_files(runs.clone().map(|run| &*run.file))?;
        if !lost.is_empty() && self.has_room_for(lost.iter().map(|it| it.bytes).sum()) {
            tracing::warn!("files of the store have been deleted: writing them again");
            lost.iter().try_for_each(|it| self.vfs.put_back(it.file, it.path))?;
        }
        let pool_bytes = self.file().size()?;
        for Run { file, about, .. } in runs {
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

/// A run's own file that is still open, and has lost its name.
struct LostFile<'a> {
    path: &'a Path,
    file: &'a dyn File,
    bytes: u64,
}
