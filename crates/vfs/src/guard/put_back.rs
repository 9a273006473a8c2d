//! Finds the files that are lost, and writes them again.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::Guard;
use super::handle::{Entry, Slot, close};
use super::held::Held;
use crate::helpers::{draft_of, parent};
use crate::{BLOCK, File, Open, Vfs};

/// The draft of a remembered file, in the guard's home. Its owner may be writing the usual one.
const DRAFT: &str = ".put-back";

static BYTES_PUT_BACK: AtomicU64 = AtomicU64::new(0);

/// How much this process has copied of files that had lost their names. It should not end while this grows.
pub fn bytes_put_back() -> u64 {
    BYTES_PUT_BACK.load(Relaxed)
}

/// A file that a start would not find.
#[derive(Debug)]
pub struct Lost {
    /// Where it belongs.
    pub path: PathBuf,
    entry: Arc<Entry>,
}

impl Lost {
    /// Its size, which is the most room that its copy takes.
    pub fn size(&self) -> io::Result<u64> {
        let remembered = self.entry.bytes.as_ref().map_or(0, |bytes| bytes.len() as u64);
        self.entry.slots().first().map_or(Ok(remembered), |slot| slot.file.load().size())
    }

    /// Closes a deleted file and keeps its first `size` bytes, which must be whole blocks, in memory. On a full
    /// disk that frees just the room which its copy needs. It risks nothing, since the file would end with the
    /// process too. Changes fail until it is put back. False if the file has some other name, and stays open.
    pub fn move_to_memory(&self, size: u64) -> io::Result<bool> {
        let (no_changes, slots) = (self.entry.name.write(), self.entry.slots());
        let Some(slot) = slots.first().filter(|slot| slot.file.load().is_deleted()) else {
            return Ok(false);
        };
        let mut room = vec![0; size as usize + BLOCK];
        // It may have direct I/O.
        let start = room.as_ptr().align_offset(BLOCK);
        room.truncate(start + size as usize);
        slot.file.load().read_with_losses(&mut room[start..], 0)?;
        let held = Held { room: room.into(), start };
        let old = Vec::from_iter(slots.iter().map(|slot| slot.replace(Box::new(held.clone()))));
        drop(no_changes);
        old.into_iter().for_each(close);
        Ok(true)
    }

    fn is_read_only(&self) -> bool {
        self.entry.slots().first().is_some_and(|slot| !slot.how.writes())
    }
}

impl Guard {
    /// The files that are lost, of those whose paths it `wants`.
    pub fn lost(&self, wants: impl Fn(&Path) -> bool) -> Vec<Lost> {
        let mut entries = self.entries.lock();
        // One that somebody else holds may be about to get a handle.
        entries.retain(|_, entry| entry.has_contents() || Arc::strong_count(entry) > 1);
        let wanted = entries.iter().filter(|(path, _)| wants(path));
        let mut lost = Vec::from_iter(
            wanted.map(|(path, entry)| Lost { path: path.clone(), entry: Arc::clone(entry) }),
        );
        drop(entries);
        lost.retain(|Lost { path, entry }| entry.is_lost(&*self.inner, path));
        lost
    }

    /// Writes them again, durably, and makes their folders again if need be. Changes to each wait for its copy.
    pub fn put_back(&self, lost: &[Lost]) -> io::Result<()> {
        self.put_back_through(&self.inner, lost)
    }

    /// The same, with the writing done through `vfs`, which may have another answer to a full disk.
    pub fn put_back_through(&self, vfs: &Arc<dyn Vfs>, lost: &[Lost]) -> io::Result<()> {
        let are_alike = |a: &Lost, b: &Lost| {
            a.is_read_only() && b.is_read_only() && a.path.parent() == b.path.parent()
        };
        for group in lost.chunk_by(are_alike) {
            let mut old = Vec::new();
            let outcome = self.put_back_group(&**vfs, group, &mut old);
            old.into_iter().for_each(close);
            outcome?;
        }
        Ok(())
    }

    /// For one file, or many that are only read. Files that are no longer in use are added to `old`.
    fn put_back_group(
        &self,
        vfs: &(dyn Vfs + 'static),
        group: &[Lost],
        old: &mut Vec<Arc<Box<dyn File>>>,
    ) -> io::Result<()> {
        let names = Vec::from_iter(group.iter().map(|lost| lost.entry.name.write()));
        let (dir, mut open) = (parent(&group[0].path), Vec::new());
        self.check_home()?;
        for (Lost { path, entry }, name) in group.iter().zip(&names) {
            // Its owner may have removed or replaced it meanwhile.
            if name.as_ref() != Some(path) || !entry.is_lost(&*self.inner, path) {
                continue;
            }
            match (&entry.bytes, entry.slots()) {
                (Some(bytes), _) => self.write_remembered(vfs, bytes, path)?,
                (None, slots) if slots.is_empty() => {}
                (None, slots) => open.push(Original { path, entry, slots }),
            }
        }
        match &open[..] {
            [] => return Ok(()),
            [one] if one.slots[0].how.writes() => one.copy_atomically(vfs, dir)?,
            many => copy_quickly(vfs, dir, many)?,
        }
        open.iter().try_for_each(|original| original.move_handles(&*self.inner, old))
    }

    fn write_remembered(
        &self,
        vfs: &(dyn Vfs + 'static),
        bytes: &[u8],
        path: &Path,
    ) -> io::Result<()> {
        let draft = self.scope.get().expect("it has begun").home.path().join(DRAFT);
        vfs.put_back_dir(parent(path))?;
        vfs.write_atomically(&draft, bytes)?;
        vfs.rename(&draft, path)?;
        vfs.sync_dir(parent(path))
    }
}

/// An open file that has lost its name, and that nothing is changing.
struct Original<'a> {
    path: &'a Path,
    entry: &'a Entry,
    /// At least one.
    slots: Vec<Arc<Slot>>,
}

impl Original<'_> {
    /// The copy is synced before it gets the name.
    fn copy_atomically(&self, vfs: &(dyn Vfs + 'static), dir: &Path) -> io::Result<()> {
        // What the disk has failed to take must not be read back from it.
        if self.slots.iter().any(|slot| matches!(slot.how, Open::Write | Open::CreateNew)) {
            let mut has_failed = self.entry.has_sync_failed.lock();
            *has_failed |= self.slots[0].file.load().sync().is_err();
            if *has_failed {
                return Err(io::Error::other("a file that has lost its name could not be synced"));
            }
        }
        vfs.put_back_dir(dir)?;
        self.copy(vfs, |copy| copy.sync())?;
        vfs.sync_dir(dir)
    }

    /// Copies it to a draft, calls `finish` with that, and gives it the name. Zeros are left as holes.
    /// After a failure it takes no room.
    fn copy<T>(
        &self,
        vfs: &dyn Vfs,
        finish: impl FnOnce(Box<dyn File>) -> io::Result<T>,
    ) -> io::Result<T> {
        const STEP_BYTES: usize = 128 << 10;
        /// No sync of a long copy is to take so long that it passes for a hung disk.
        const SYNC_BYTES: u64 = 256 << 20;
        let (file, draft) = (self.slots[0].file.load_full(), draft_of(self.path));
        let mut room = vec![0; STEP_BYTES + BLOCK];
        // It may have direct I/O.
        let skip = room.as_ptr().align_offset(BLOCK);
        let write_draft = || {
            let (copy, size) = (vfs.open(&draft, Open::Write)?, file.size()?);
            copy.set_len(0)?;
            for offset in (0..size).step_by(STEP_BYTES) {
                let bytes = &mut room[skip..][..STEP_BYTES.min((size - offset) as usize)];
                file.read_exact_at(bytes, offset)?;
                if bytes.iter().any(|byte| *byte != 0) {
                    copy.write_all_at(bytes, offset)?;
                }
                if (offset + STEP_BYTES as u64).is_multiple_of(SYNC_BYTES) {
                    copy.sync()?;
                }
                BYTES_PUT_BACK.fetch_add(bytes.len() as u64, Relaxed);
            }
            copy.set_len(size)?;
            finish(copy)
        };
        let finished = write_draft().inspect_err(|_| _ = vfs.remove_file(&draft))?;
        vfs.rename(&draft, self.path).map(|()| finished)
    }

    /// Has all its handles go on in the copy, or none. Their files are added to `old`.
    fn move_handles(&self, vfs: &dyn Vfs, old: &mut Vec<Arc<Box<dyn File>>>) -> io::Result<()> {
        let reopen = |slot: &Arc<Slot>| {
            let how = if slot.how == Open::CreateNew { Open::Write } else { slot.how };
            vfs.open(self.path, how)
        };
        let copies = self.slots.iter().map(reopen).collect::<io::Result<Vec<_>>>()?;
        let size = self.slots[0].file.load().size()?;
        for copy in &copies {
            if copy.size()? != size || copy.has_lost_name(self.path) {
                return Err(io::Error::new(ErrorKind::NotFound, "a file's copy is gone too"));
            }
        }
        old.extend(self.slots.iter().zip(copies).map(|(slot, copy)| slot.replace(copy)));
        Ok(())
    }
}

/// For files in `dir` that are only read. They all get their names before the first sync, so however slow the
/// disk is, they soon survive the process. A power cut may tear them, so they must have checksums.
fn copy_quickly(vfs: &(dyn Vfs + 'static), dir: &Path, files: &[Original<'_>]) -> io::Result<()> {
    vfs.put_back_dir(dir)?;
    let mut copies = Vec::new();
    let mut outcome = files
        .iter()
        .try_for_each(|file| file.copy(vfs, Ok).map(|copy| copies.push((copy, file.path))));
    for (copy, path) in copies {
        outcome = copy.sync().inspect_err(|_| _ = vfs.remove_file(path)).and(outcome);
    }
    vfs.sync_dir(dir).and(outcome)
}
