//! A checkpoint as files that can be copied elsewhere, for a transfer or an archive.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use crate::Result;

type Reader = dyn Fn(&mut [u8], u64) -> Result<()> + Send + Sync;

/// One file of an [export](crate::Engine::export). It need not exist on the disk as a file. The
/// engine keeps its bytes until it is dropped, even if the engine is closed first. But if its folder
/// is then opened again they may be written over, and a copy fails its checksums.
pub struct ExportedFile {
    /// What a copy must be called. It is a plain name, with no folder.
    pub name: String,
    /// In bytes.
    pub size: u64,
    /// Whether a file of this name and size has the same bytes in every later export from this engine.
    pub is_immutable: bool,
    read: Box<Reader>,
    copies: Arc<CopyCount>,
    is_damaged: Arc<AtomicBool>,
}

/// How many [`CopyGuard`]s a file has.
pub(crate) type CopyCount = AtomicUsize;

/// Tells the engine that a copy of a file exists, which is to be brought up to a later export. While
/// the guard lives, the engine avoids rewriting the file, since the result would have to be copied too.
/// It is only a hint, and keeps no bytes on the disk.
#[derive(Debug)]
pub struct CopyGuard(Arc<CopyCount>);

impl Drop for CopyGuard {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl ExportedFile {
    pub(crate) fn immutable(
        name: String,
        size: u64,
        copies: Arc<CopyCount>,
        is_damaged: Arc<AtomicBool>,
        read: impl Fn(&mut [u8], u64) -> Result<()> + Send + Sync + 'static,
    ) -> Self {
        Self { name, size, is_immutable: true, read: Box::new(read), copies, is_damaged }
    }

    pub(crate) fn mutable(name: &str, bytes: Vec<u8>) -> Self {
        let size = bytes.len() as u64;
        let read = move |buffer: &mut [u8], offset: u64| {
            buffer.copy_from_slice(&bytes[offset as usize..][..buffer.len()]);
            Ok(())
        };
        Self {
            name: name.to_owned(),
            size,
            is_immutable: false,
            read: Box::new(read),
            copies: Arc::default(),
            is_damaged: Arc::default(),
        }
    }

    /// Whether a [check](crate::Snapshot::check) has found damage in it, before the export or since.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Relaxed)
    }

    /// See [`CopyGuard`]. The guard may outlive this file.
    pub fn guard_copy(&self) -> CopyGuard {
        self.copies.fetch_add(1, Relaxed);
        CopyGuard(Arc::clone(&self.copies))
    }

    /// Up to `most_bytes` from `offset` on, and none at the end. It waits for the disk.
    pub fn read(&self, offset: u64, most_bytes: u64) -> Result<Vec<u8>> {
        let mut bytes = vec![0; self.size.saturating_sub(offset).min(most_bytes) as usize];
        (self.read)(&mut bytes, offset.min(self.size)).map(|()| bytes)
    }
}

impl fmt::Debug for ExportedFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("ExportedFile").field("name", &self.name).finish_non_exhaustive()
    }
}
