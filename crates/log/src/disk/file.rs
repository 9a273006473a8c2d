//! Files that are read and written in whole blocks, past the page cache where the system allows.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use bytes::Bytes;
use rustix::fs::OFlags;

/// Offsets, lengths and addresses of all reads and writes are multiples of this.
pub(super) const BLOCK: usize = 4096;

#[derive(Debug)]
pub(super) struct BlockFile(File);

impl BlockFile {
    /// Opens the file, or creates it.
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).truncate(false);
        let file = match options.clone().custom_flags(OFlags::DIRECT.bits() as i32).open(path) {
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => options.open(path),
            opened => opened,
        };
        file.map(Self)
    }

    /// The size of the whole blocks in the file.
    pub(super) fn size(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len() / BLOCK as u64 * BLOCK as u64)
    }

    pub(super) fn read(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        let mut bytes = vec![0; len + BLOCK];
        let skip = bytes.as_ptr().align_offset(BLOCK);
        self.0.read_exact_at(&mut bytes[skip..skip + len], offset)?;
        Ok(Bytes::from(bytes).slice(skip..skip + len))
    }

    /// Writes `blocks`, which come from [`aligned`], and syncs them.
    pub(super) fn write_durably(&self, offset: u64, blocks: &[u8]) -> io::Result<()> {
        self.0.write_all_at(blocks, offset)?;
        self.sync()
    }

    pub(super) fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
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

/// Makes the names in `dir` durable.
pub fn sync_dir(dir: &Path) -> io::Result<()> {
    File::open(dir)?.sync_all()
}
