//! Files that are read and written in whole blocks, past the page cache where the system allows.

use std::io;
use std::path::Path;

use abreast_vfs::{File, Open, Vfs};
use bytes::Bytes;

/// Offsets, lengths and addresses of all reads and writes are multiples of this. It is part of the
/// format, so it does not follow the disk's.
pub(super) const BLOCK: usize = 4096;
const _: () = assert!(BLOCK == abreast_vfs::BLOCK);

#[derive(Debug)]
pub(super) enum BlockFile {
    OnDisk(Box<dyn File>),
    /// What a [deleted](super::deleted) file had, until its copy is on the disk. It takes no writes.
    InMemory(Bytes),
}

impl BlockFile {
    /// Opens the file, or creates it.
    pub(super) fn open(vfs: &dyn Vfs, path: &Path) -> io::Result<Self> {
        vfs.open(path, Open::Direct).map(Self::OnDisk)
    }

    /// Opens a file that another thread may be about to remove.
    pub(super) fn open_to_read(vfs: &dyn Vfs, path: &Path) -> io::Result<Self> {
        vfs.open(path, Open::Read).map(Self::OnDisk)
    }

    /// The size of the whole blocks in the file.
    pub(super) fn size(&self) -> io::Result<u64> {
        match self {
            Self::OnDisk(file) => Ok(file.size()? / BLOCK as u64 * BLOCK as u64),
            Self::InMemory(bytes) => Ok(bytes.len() as u64),
        }
    }

    /// A bad sector reads as zeros, and so fails its checksum as any other damage does. So does a
    /// block that has been cut off the file.
    pub(super) fn read(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        self.read_with_losses(offset, len).map(|(bytes, _)| bytes)
    }

    /// As [`Self::read`], with the offsets of the bad sectors.
    pub(super) fn read_with_losses(
        &self,
        offset: u64,
        len: usize,
    ) -> io::Result<(Bytes, Vec<u64>)> {
        let mut bytes = vec![0; len + BLOCK];
        let skip = bytes.as_ptr().align_offset(BLOCK);
        let lost = match self {
            Self::OnDisk(file) => file.read_with_losses(&mut bytes[skip..skip + len], offset)?,
            Self::InMemory(held) => {
                let rest = held.get(offset as usize..).unwrap_or_default();
                let len = len.min(rest.len());
                bytes[skip..skip + len].copy_from_slice(&rest[..len]);
                Vec::new()
            }
        };
        Ok((Bytes::from(bytes).slice(skip..skip + len), lost))
    }

    /// Writes `blocks`, which come from [`aligned`].
    pub(super) fn write(&self, offset: u64, blocks: &[u8]) -> io::Result<()> {
        self.on_disk()?.write_all_at(blocks, offset)
    }

    fn on_disk(&self) -> io::Result<&dyn File> {
        match self {
            Self::OnDisk(file) => Ok(&**file),
            Self::InMemory(_) => Err(io::ErrorKind::NotFound.into()),
        }
    }

    pub(super) fn is_in_memory(&self) -> bool {
        matches!(self, Self::InMemory(_))
    }

    pub(super) fn is_shorter_than(&self, size: u64) -> bool {
        match self {
            Self::OnDisk(file) => file.is_shorter_than(size),
            Self::InMemory(bytes) => (bytes.len() as u64) < size,
        }
    }

    pub(super) fn has_lost_name(&self, path: &Path) -> bool {
        self.on_disk().map_or(true, |file| file.has_lost_name(path))
    }

    /// Whether closing it frees its room.
    pub(super) fn is_deleted(&self) -> bool {
        self.on_disk().is_ok_and(|file| file.is_deleted())
    }

    /// Gives `path` a copy of it.
    pub(super) fn put_back(&self, vfs: &(dyn Vfs + 'static), path: &Path) -> io::Result<()> {
        match self {
            Self::OnDisk(file) => vfs.put_back(&**file, path),
            Self::InMemory(bytes) => vfs.put_back_bytes(bytes, path),
        }
    }

    #[track_caller]
    pub(super) fn sync(&self) -> io::Result<()> {
        self.on_disk()?.sync()
    }
}

/// `len` bytes of `buffer` that start on a block boundary, holding anything.
pub(super) fn aligned(buffer: &mut Vec<u8>, len: usize) -> &mut [u8] {
    if buffer.len() < len + BLOCK {
        buffer.resize(len + BLOCK, 0);
    }
    let skip = buffer.as_ptr().align_offset(BLOCK);
    &mut buffer[skip..skip + len]
}
