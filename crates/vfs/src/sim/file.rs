//! An open file on a simulated disk.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::panic::Location;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::contents::Edit;
use super::names::Inode;
use super::state::{Access, State};
use super::{SimDisk, is_skipped};
use crate::sector::bad_sector;
use crate::{BLOCK, File, Open};

#[derive(Debug)]
pub(super) struct SimFile {
    disk: SimDisk,
    inode: Inode,
    /// What it was opened as, for reports.
    path: PathBuf,
    how: Open,
    /// A lock refers to this, and so ends with the handle.
    identity: Arc<()>,
}

impl SimFile {
    pub(super) fn new(disk: SimDisk, inode: Inode, path: &Path, how: Open) -> Self {
        Self { disk, inode, path: path.to_owned(), how, identity: Arc::default() }
    }

    fn assert_aligned(&self, buffer: &[u8], offset: u64) {
        let numbers = [offset as usize, buffer.len(), buffer.as_ptr().addr()];
        let is_aligned = numbers.iter().all(|number| number.is_multiple_of(BLOCK));
        assert!(self.how != Open::Direct || is_aligned, "direct I/O must be aligned");
    }

    fn touches(&self, bytes: &Range<usize>, (inode, block): (Inode, usize)) -> bool {
        inode == self.inode && (bytes.start / BLOCK..bytes.end.div_ceil(BLOCK)).contains(&block)
    }

    fn edit(&self, state: &mut State, edit: Edit) {
        assert!(self.how.writes(), "{} is open for reading only", self.path.display());
        state.contents(self.inode).0.edit(edit);
    }

    fn resize(&self, new_size: impl FnOnce(u64) -> u64) -> io::Result<()> {
        let mut state = self.disk.begin(Access::Change, "resize", &self.path)?;
        let size = new_size(state.size(self.inode));
        if size > state.size(self.inode) + state.free_bytes() {
            return Err(state.no_room());
        }
        self.edit(&mut state, Edit::Resize(size as usize));
        Ok(())
    }
}

impl File for SimFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.assert_aligned(buffer, offset);
        let mut state = self.disk.begin(Access::Read, "read", &self.path)?;
        let range = offset as usize..offset as usize + buffer.len();
        if state.bad_sectors.iter().any(|sector| self.touches(&range, *sector)) {
            return Err(bad_sector());
        }
        let bytes = state.contents(self.inode).0.visible().get(range);
        buffer.copy_from_slice(bytes.ok_or(ErrorKind::UnexpectedEof)?);
        if self.how == Open::Uncached {
            state.contents(self.inode).0.show_rot(buffer, offset as usize);
        }
        Ok(())
    }

    fn try_read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
        let is_cached = !self.is_uncached(offset, buffer.len() as u64);
        if is_cached { self.read_exact_at(buffer, offset).map(|()| true) } else { Ok(false) }
    }

    /// Half of all places are never cached, so that callers have to take both paths.
    fn is_uncached(&self, offset: u64, _len: u64) -> bool {
        !offset.count_ones().is_multiple_of(2)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.assert_aligned(bytes, offset);
        let mut state = self.disk.enter(Access::Change);
        let admitted = state.admit(Access::Change, "write", &self.path);
        let attempted = match admitted {
            Ok(()) => bytes.len(),
            Err(_) if state.has_crashed => 0,
            Err(_) => bytes.len() / 2,
        };
        let (range, free) = (offset as usize..offset as usize + attempted, state.free_bytes());
        let written = state.contents(self.inode).0.writable(range, free as usize);
        if written > 0 {
            let edit = Edit::Write { offset: offset as usize, bytes: bytes[..written].into() };
            self.edit(&mut state, edit);
            let range = offset as usize..offset as usize + written;
            state.bad_sectors.retain(|sector| !self.touches(&range, *sector));
        }
        admitted?;
        if written < bytes.len() { Err(state.no_room()) } else { Ok(()) }
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.disk.begin(Access::Read, "size", &self.path)?.size(self.inode))
    }

    fn has_lost_name(&self, path: &Path) -> bool {
        self.disk.enter(Access::Read).names.find(path).ok() != Some(self.inode)
    }

    fn set_len(&self, size: u64) -> io::Result<()> {
        self.resize(|_| size)
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        self.resize(|present| present.max(size))
    }

    fn punch_hole(&self, offset: u64, len: u64) -> io::Result<()> {
        let mut state = self.disk.begin(Access::Change, "punch", &self.path)?;
        state.contents(self.inode).0.punch_hole(offset as usize..(offset + len) as usize);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        if is_skipped(Location::caller()) {
            return Ok(());
        }
        let mut state = self.disk.enter(Access::Change);
        let admitted = state.admit(Access::Change, "sync", &self.path);
        if !state.has_crashed {
            let (contents, rng) = state.contents(self.inode);
            match admitted {
                Ok(()) => contents.sync(),
                Err(_) => contents.drop_unsynced(0.5, rng),
            }
        }
        admitted
    }

    fn try_lock(&self) -> io::Result<bool> {
        let mut state = self.disk.begin(Access::Read, "lock", &self.path)?;
        let holder = state.locks.entry(self.inode).or_default();
        if holder.strong_count() == 0 {
            *holder = Arc::downgrade(&self.identity);
        }
        Ok(holder.as_ptr() == Arc::as_ptr(&self.identity))
    }

    fn unlock(&self) -> io::Result<()> {
        let mut state = self.disk.begin(Access::Read, "unlock", &self.path)?;
        state.locks.retain(|_, holder| holder.as_ptr() != Arc::as_ptr(&self.identity));
        Ok(())
    }
}
