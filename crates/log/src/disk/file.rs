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
pub(super) struct BlockFile(Box<dyn File>);

impl BlockFile {
    /// Opens the file, or creates it.
    pub(super) fn open(vfs: &dyn Vfs, path: &Path) -> io::Result<Self> {
        vfs.open(path, Open::Direct).map(Self)
    }

    /// Opens a file that another thread may be about to remove.
    pub(super) fn open_to_read(vfs: &dyn Vfs, path: &Path) -> io::Result<Self> {
        vfs.open(path, Open::Read).map(Self)
    }

    /// The size of the whole blocks in the file.
    pub(super) fn size(&self) -> io::Result<u64> {
        Ok(self.0.size()? / BLOCK as u64 * BLOCK as u64)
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
        let lost = self.0.read_with_losses(&mut bytes[skip..skip + len], offset)?;
        Ok((Bytes::from(bytes).slice(skip..skip + len), lost))
    }

    /// Writes `blocks`, which come from [`aligned`].
    pub(super) fn write(&self, offset: u64, blocks: &[u8]) -> io::Result<()> {
        self.0.write_all_at(blocks, offset)
    }

    pub(super) fn is_shorter_than(&self, size: u64) -> bool {
        self.0.is_shorter_than(size)
    }

    #[track_caller]
    pub(super) fn sync(&self) -> io::Result<()> {
        self.0.sync()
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
