//! Says when the files that its [guard](abreast_vfs::Guard) has found deleted or renamed have room to be put back.

use std::io;
use std::sync::atomic::Ordering::Relaxed;

use super::{FILE, Place, Pool};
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

    /// Copies the file back under its name if it has lost that, and goes on in the copy. Any runs' own
    /// files that went with it are copied too.
    pub(in crate::lsm) fn put_back(&self) -> Result<()> {
        self.guard.check_home()?;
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
        let no_changes = self.changing.write();
        // After a failed sync the file may lack what was written.
        self.make_durable()?;
        self.guard.put_back(&self.guard.lost(|it| it == path))?;
        drop(no_changes);
        self.is_stranded.store(false, Relaxed);
        self.put_back_others()
    }

    /// Copies back all the other files that have lost their names, if they fit.
    fn put_back_others(&self) -> Result<()> {
        let lost = self.guard.lost(|path| !path.ends_with(FILE));
        let bytes = lost.iter().map(|file| file.size()).sum::<io::Result<u64>>()?;
        if !lost.is_empty() && self.has_room_for(bytes) {
            tracing::warn!("files of the store have been deleted: writing them again");
            self.guard.put_back(&lost)?;
        }
        Ok(())
    }

    /// Puts back the own files of `runs`, and has compaction rewrite those that a start would still find
    /// missing or too short. Says whether it would find them all.
    pub(in crate::lsm) fn look_after<'a>(
        &self,
        runs: impl Iterator<Item = &'a Run>,
    ) -> Result<bool> {
        self.guard.check_home()?;
        self.put_back_others()?;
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
