//! A file system that answers a full disk by releasing some [ballast](Ballast) and trying again.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use abreast_vfs::{File, Open, Vfs, is_no_room};

use super::Ballast;

/// A file system or a file.
#[derive(Debug)]
pub(super) struct Retrying<T> {
    pub(super) ballast: Arc<Ballast>,
    pub(super) may_wait: bool,
    pub(super) inner: T,
}

impl<T> Retrying<T> {
    fn retry<U>(&self, call: impl Fn(&T) -> io::Result<U>) -> io::Result<U> {
        if self.may_wait {
            return self.ballast.retry(is_no_room, || call(&self.inner));
        }
        loop {
            match call(&self.inner) {
                Err(error) if is_no_room(&error) && self.ballast.release_slice() => {}
                outcome => return outcome,
            }
        }
    }
}

impl Vfs for Retrying<Arc<dyn Vfs>> {
    fn open(&self, path: &Path, how: Open) -> io::Result<Box<dyn File>> {
        let inner = self.retry(|vfs| vfs.open(path, how))?;
        Ok(Box::new(Retrying {
            ballast: Arc::clone(&self.ballast),
            may_wait: self.may_wait,
            inner,
        }))
    }

    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        self.retry(|vfs| vfs.create_dir(dir))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.retry(|vfs| vfs.rename(from, to))
    }

    fn hard_link(&self, original: &Path, link: &Path) -> io::Result<()> {
        self.retry(|vfs| vfs.hard_link(original, link))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.retry(|vfs| vfs.remove_file(path))
    }

    fn remove_dir_all(&self, dir: &Path) -> io::Result<()> {
        self.retry(|vfs| vfs.remove_dir_all(dir))
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        self.inner.sync_dir(dir)
    }

    fn size(&self, path: &Path) -> io::Result<u64> {
        self.inner.size(path)
    }

    fn make_private(&self, path: &Path) -> io::Result<bool> {
        self.inner.make_private(path)
    }

    fn has_holes(&self, path: &Path) -> bool {
        self.inner.has_holes(path)
    }

    fn file_id(&self, path: &Path) -> Option<abreast_vfs::FileId> {
        self.inner.file_id(path)
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        self.inner.list(dir)
    }

    fn canonicalize(&self, path: &Path) -> io::Result<PathBuf> {
        self.inner.canonicalize(path)
    }

    fn free_bytes(&self, dir: &Path) -> io::Result<u64> {
        self.inner.free_bytes(dir)
    }

    fn nonce(&self) -> u64 {
        self.inner.nonce()
    }
}

impl File for Retrying<Box<dyn File>> {
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.retry(|file| file.write_all_at(bytes, offset))
    }

    fn set_len(&self, size: u64) -> io::Result<()> {
        self.retry(|file| file.set_len(size))
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        self.retry(|file| file.allocate(size))
    }

    fn punch_hole(&self, offset: u64, len: u64) -> io::Result<()> {
        self.retry(|file| file.punch_hole(offset, len))
    }

    /// Never retried, even for want of space: the failure may have dropped the data.
    fn sync(&self) -> io::Result<()> {
        self.inner.sync()
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.inner.read_exact_at(buffer, offset)
    }

    fn is_uncached(&self, offset: u64, len: u64) -> bool {
        self.inner.is_uncached(offset, len)
    }

    fn try_read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
        self.inner.try_read_exact_at(buffer, offset)
    }

    fn size(&self) -> io::Result<u64> {
        self.inner.size()
    }

    fn is_shorter_than(&self, size: u64) -> bool {
        self.inner.is_shorter_than(size)
    }

    fn has_lost_name(&self, path: &Path) -> bool {
        self.inner.has_lost_name(path)
    }

    fn is_deleted(&self) -> bool {
        self.inner.is_deleted()
    }

    fn try_lock(&self) -> io::Result<bool> {
        self.inner.try_lock()
    }

    fn unlock(&self) -> io::Result<()> {
        self.inner.unlock()
    }
}
