//! A file that only memory has, until its copy is on the disk.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use crate::File;

/// It takes no writes, since they would count as saved.
#[derive(Clone, Debug)]
pub(super) struct Held {
    pub(super) room: Arc<Vec<u8>>,
    /// Where the contents begin in that.
    pub(super) start: usize,
}

impl Held {
    fn bytes(&self) -> &[u8] {
        &self.room[self.start..]
    }
}

fn refuse<T>() -> io::Result<T> {
    Err(ErrorKind::NotFound.into())
}

impl File for Held {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let found = self.bytes().get(offset as usize..offset as usize + buffer.len());
        buffer.copy_from_slice(found.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn try_read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
        Ok(self.read_exact_at(buffer, offset).is_ok())
    }

    fn is_uncached(&self, _: u64, _: u64) -> bool {
        false
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.bytes().len() as u64)
    }

    fn is_shorter_than(&self, size: u64) -> bool {
        (self.bytes().len() as u64) < size
    }

    fn has_lost_name(&self, _: &Path) -> bool {
        true
    }

    fn write_all_at(&self, _: &[u8], _: u64) -> io::Result<()> {
        refuse()
    }

    fn set_len(&self, _: u64) -> io::Result<()> {
        refuse()
    }

    fn allocate(&self, _: u64) -> io::Result<()> {
        refuse()
    }

    fn punch_hole(&self, _: u64, _: u64) -> io::Result<()> {
        refuse()
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn try_lock(&self) -> io::Result<bool> {
        refuse()
    }

    fn unlock(&self) -> io::Result<()> {
        Ok(())
    }
}
