//! Writes files again that have lost their names while open, since they would end with the process.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use abreast_vfs::Open;

use super::{FILE, Opened, Place, Pool, RunFile};
use crate::Result;
use crate::lsm::run::Run;

/// What a copy leaves free for the manifest.
const MARGIN_BYTES: u64 = 1 << 20;

impl Pool {
    fn has_lost_name(&self) -> bool {
        self.opened().file.has_lost_name(&self.dir.join(FILE))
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
    }

    fn has_room_for_copy(&self) -> bool {
        self.has_room_for(self.bytes_of_copy())
    }

    fn has_room_for(&self, bytes: u64) -> bool {
        self.free_bytes().map_or(true, |room| room >= bytes + MARGIN_BYTES)
    }

    /// What its disk will take, even if its folder has just been deleted.
    pub(in crate::lsm) fn free_bytes(&self) -> io::Result<u64> {
        let outcome = self.vfs.free_bytes(&self.dir);
        match (&outcome, self.dir.parent()) {
            (Err(error), Some(above)) if error.kind() == io::ErrorKind::NotFound => {
                self.vfs.free_bytes(above)
            }
            _ => outcome,
        }
    }

    /// Copies the file back under its name if it has lost that, and goes on in the copy. Any own files of
    /// `runs` that went with it are copied too.
    pub(in crate::lsm) fn put_back(&self, runs: &[Arc<RunFile>]) -> Result<()> {
        self.home.check()?;
        let path = self.dir.join(FILE);
        if self.vfs.exists(&path)? && !self.has_lost_name() {
            return Ok(());
        }
        self.vfs.put_back_dir(&self.dir)?;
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
            return Ok(());
        }
        tracing::error!(path = %path.display(), "this file has been deleted or replaced: writing it again");
        let lost = self.move_to_copy()?;
        self.is_stranded.store(false, Relaxed);
        // Closing it frees its blocks, which is too slow for a reader's thread.
        while Arc::strong_count(&lost) > 1 {
            std::thread::sleep(Duration::from_millis(1));
        }
        drop(lost);
        self.put_back_runs(runs.iter().map(|run| &**run))
    }

    /// Returns the old file, in which reads may still be under way. Nothing changes it any more.
    fn move_to_copy(&self) -> Result<Arc<Opened>> {
        let (_no_changes, path) = (self.changing.write(), self.dir.join(FILE));
        let lost = self.slot().load_full();
        // What the disk has failed to take must not be read back from it.
        self.make_durable()?;
        self.vfs.put_back(&*lost.file, &path)?;
        match Opened::new(&*self.vfs, &path, Open::Write)? {
            Some(copy)
                if copy.file.size()? == lost.file.size()? && !copy.file.has_lost_name(&path) =>
            {
                Ok(self.slot().swap(copy.into()))
            }
            _ => Err(io::Error::new(io::ErrorKind::NotFound, "the pool's copy is gone too").into()),
        }
    }

    /// Copies back the own files of `runs` that have lost their names, if they all fit.
    fn put_back_runs<'a>(&self, runs: impl Iterator<Item = &'a RunFile>) -> Result<()> {
        let (mut lost, mut lost_bytes) = (Vec::new(), 0);
        for run in runs {
            let Place::OwnFile(path, Some(file)) = &run.place else { continue };
            let bytes = file.size()?;
            if self.vfs.size_if_there(path)? != Some(bytes) {
                lost.push((&**file, &**path));
                lost_bytes += bytes;
            }
        }
        if !lost.is_empty() && self.has_room_for(lost_bytes) {
            tracing::warn!("files of the store have been deleted: writing them again");
            self.vfs.put_back_all(&self.dir, &lost)?;
        }
        Ok(())
    }

    /// Puts back the own files of `runs`, and has compaction rewrite those that a start would still find
    /// missing or too short. Says whether it would find them all.
    pub(in crate::lsm) fn look_after<'a>(
        &self,
        runs: impl Iterator<Item = &'a Run> + Clone,
    ) -> Result<bool> {
        self.home.check()?;
        self.put_back_runs(runs.clone().map(|run| &*run.file))?;
        let (pool_bytes, mut is_whole) = (self.opened().file.size()?, !self.has_lost_name());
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
            is_whole &= !is_short;
            if is_short && !file.is_damaged() {
                tracing::error!(run = about.file_name(), "a run is missing, or has been cut short");
                file.mark_damaged(true);
            }
        }
        Ok(is_whole)
    }
}
