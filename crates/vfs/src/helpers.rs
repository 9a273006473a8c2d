//! What is built from the calls of a [`Vfs`], and so runs unchanged on the simulated disk.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::{FileId, Open, Vfs};

/// The extension of a file that is being written.
const DRAFT: &str = "new";

impl dyn Vfs {
    /// Whether there is a file or folder at `path`. A failure of the disk is not taken for a no.
    pub fn exists(&self, path: &Path) -> io::Result<bool> {
        Ok(self.size_if_there(path)?.is_some())
    }

    /// The size of a file, or None if there is none.
    pub fn size_if_there(&self, path: &Path) -> io::Result<Option<u64>> {
        match self.size(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            found => found.map(Some),
        }
    }

    /// Removes a file that is no longer needed, unless somebody else has.
    pub fn discard(&self, path: &Path) -> io::Result<()> {
        match self.remove_file(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }

    /// The whole of a file.
    pub fn read(&self, path: &Path) -> io::Result<Vec<u8>> {
        self.read_whole(path, Open::Read)
    }

    /// The same, as [the disk has it](Open::Uncached).
    pub fn read_uncached(&self, path: &Path) -> io::Result<Vec<u8>> {
        self.read_whole(path, Open::Uncached)
    }

    fn read_whole(&self, path: &Path, how: Open) -> io::Result<Vec<u8>> {
        let file = self.open(path, how)?;
        let mut bytes = vec![0; file.size()? as usize];
        file.read_exact_at(&mut bytes, 0).map(|()| bytes)
    }

    /// Creates or replaces a file, durably and atomically: a crash leaves the old one or the new.
    /// It writes a draft with the extension `new`, so two calls for one path must not overlap.
    pub fn write_atomically(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        self.write_atomically_with(path, |_| bytes)
    }

    /// As `write_atomically`, for a file that records its own id, so that a copy of it can be
    /// recognised.
    pub fn write_atomically_with<B: AsRef<[u8]>>(
        &self,
        path: &Path,
        contents: impl FnOnce(Option<FileId>) -> B,
    ) -> io::Result<()> {
        let draft = draft_of(path);
        let file = self.open(&draft, Open::Write)?;
        file.set_len(0)?;
        file.write_all_at(contents(self.file_id(&draft)).as_ref(), 0)?;
        file.sync()?;
        self.rename(&draft, path)?;
        self.sync_dir(parent(path))
    }

    /// Makes a folder again if it has gone, but none above it.
    pub fn put_back_dir(&self, dir: &Path) -> io::Result<()> {
        self.size(parent(dir))?;
        self.ensure_dir(dir)
    }

    /// Creates `dir` and the folders above it, where they are missing, and makes their names durable.
    pub fn ensure_dir(&self, dir: &Path) -> io::Result<()> {
        if !self.exists(dir)? {
            self.ensure_dir(parent(dir))?;
            match self.create_dir(dir) {
                Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
                _ => {}
            }
        }
        // Also if it was there: the process that created it may have died before this point.
        let Some(above) = self.canonicalize(dir)?.parent().map(Path::to_owned) else {
            return Ok(());
        };
        match self.sync_dir(&above) {
            // A folder that is not ours to read, or a read-only image, holds no name that we made.
            Err(error) if is_out_of_bounds(&error) => Ok(()),
            synced => synced,
        }
    }
}

fn is_out_of_bounds(error: &io::Error) -> bool {
    use ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
    matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem | InvalidInput)
}

pub(crate) fn draft_of(path: &Path) -> PathBuf {
    path.with_extension(DRAFT)
}

pub(crate) fn is_draft(path: &Path) -> bool {
    path.extension().is_some_and(|it| it == DRAFT)
}

pub(crate) fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new("."))
}

/// A folder that is removed, with all that is in it, when this is dropped. A crash leaves it behind.
#[derive(Debug)]
pub struct TempDir {
    vfs: Arc<dyn Vfs>,
    path: PathBuf,
}

impl TempDir {
    /// Creates an empty folder with a random name in `parent`.
    pub fn new_in(vfs: &Arc<dyn Vfs>, parent: &Path) -> io::Result<Self> {
        let path = parent.join(format!(".tmp{:016x}", vfs.nonce()));
        vfs.create_dir(&path)?;
        Ok(Self { vfs: Arc::clone(vfs), path })
    }

    /// Whether `name` is one that it gives, as a crash leaves behind.
    pub fn is_name(name: &str) -> bool {
        let nonce = name.strip_prefix(".tmp").filter(|nonce| nonce.len() == 16);
        nonce.is_some_and(|nonce| nonce.bytes().all(|digit| digit.is_ascii_hexdigit()))
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for TempDir {
    fn drop(&mut self) {
        // It may have been renamed, in order to keep it.
        let _ = self.vfs.remove_dir_all(&self.path);
    }
}
