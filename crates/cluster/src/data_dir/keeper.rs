//! Remembers the folder's small files, so that one which is deleted, renamed or cut short can be written again.
//!
//! Each gets its contents by a rename, and loses them by a removal, of itself or of the store's folder.
//! So a file system that follows those calls knows what the node has left under every name, whoever in
//! the node wrote it.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use abreast_vfs::{File, FileId, Open, Vfs};
use parking_lot::Mutex;

use super::{CONDEMNED, STORE};

/// The draft of a file that is put back. Its owner may be writing the usual one.
const DRAFT: &str = ".put-back";

/// A file system that remembers them.
#[derive(Debug)]
pub(crate) struct Keeper {
    inner: Arc<dyn Vfs>,
    dir: OnceLock<PathBuf>,
    /// Held while any of their names changes.
    files: Mutex<BTreeMap<PathBuf, Vec<u8>>>,
}

fn is_small_file(path: &Path) -> bool {
    path.extension().is_some_and(|it| it == "json") || path.ends_with(CONDEMNED)
}

impl Keeper {
    /// Puts one in front of `vfs`.
    pub(crate) fn interpose(vfs: &mut Arc<dyn Vfs>) -> Arc<Self> {
        let (dir, files) = Default::default();
        let keeper = Arc::new(Self { inner: Arc::clone(vfs), dir, files });
        *vfs = keeper.clone();
        keeper
    }

    /// Begins with the files of these `names` in the data folder `dir`, and with those of its store.
    pub(super) fn begin(&self, dir: &Path, names: &[&str]) {
        let mut files = self.files.lock();
        self.dir.get_or_init(|| dir.to_owned());
        for path in names.iter().chain([&STORE]).map(|name| dir.join(name)) {
            files.extend(self.read(&path, &path));
        }
    }

    /// Whether `path` is such a file, or the store's folder.
    fn follows(&self, path: &Path) -> bool {
        let Some(rest) = self.dir.get().and_then(|dir| path.strip_prefix(dir).ok()) else {
            return false;
        };
        let rest = rest.strip_prefix(STORE).unwrap_or(rest);
        path.ends_with(STORE) && rest == Path::new("")
            || is_small_file(rest) && rest.iter().count() == 1
    }

    /// The file at `from`, or those in that folder, under the names that they would have at `to`.
    /// One that cannot be read is left out.
    fn read(&self, from: &Path, to: &Path) -> Vec<(PathBuf, Vec<u8>)> {
        if is_small_file(to) {
            return Vec::from_iter(self.inner.read(from).map(|bytes| (to.to_owned(), bytes)));
        }
        let names = self.inner.list(from).unwrap_or_default().into_iter();
        let notes = names
            .filter(|name| is_small_file(name.as_ref()) && super::recognize::is_store_file(name));
        notes.flat_map(|name| self.read(&from.join(&name), &to.join(&name))).collect()
    }

    fn remove(&self, path: &Path, remove: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let mut files = self.follows(path).then(|| self.files.lock());
        files.iter_mut().for_each(|files| files.retain(|file, _| !file.starts_with(path)));
        remove()
    }

    /// Writes again each one that is missing or too short, and says whether there was any.
    pub(crate) fn put_back(&self) -> io::Result<bool> {
        let (files, mut has_put_back) = (self.files.lock(), false);
        let Some(draft) = self.dir.get().map(|dir| dir.join(DRAFT)) else { return Ok(false) };
        for (path, bytes) in files.iter() {
            if self.inner.size_if_there(path)? >= Some(bytes.len() as u64) {
                continue;
            }
            let folder = path.parent().expect("it is in the data folder");
            self.inner.put_back_dir(folder)?;
            self.inner.write_atomically(&draft, bytes)?;
            self.inner.rename(&draft, path)?;
            self.inner.sync_dir(folder)?;
            tracing::warn!(path = %path.display(), "this file was deleted or cut short, and has been written again");
            has_put_back = true;
        }
        Ok(has_put_back)
    }
}

impl Vfs for Keeper {
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        if !self.follows(from) && !self.follows(to) {
            return self.inner.rename(from, to);
        }
        let mut files = self.files.lock();
        let arriving = if self.follows(to) { self.read(from, to) } else { Vec::new() };
        // After a failure it is not known what either name has.
        files.retain(|file, _| !file.starts_with(from) && !file.starts_with(to));
        self.inner.rename(from, to).map(|()| files.extend(arriving))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.remove(path, || self.inner.remove_file(path))
    }

    fn remove_dir_all(&self, dir: &Path) -> io::Result<()> {
        self.remove(dir, || self.inner.remove_dir_all(dir))
    }

    fn open(&self, path: &Path, how: Open) -> io::Result<Box<dyn File>> {
        self.inner.open(path, how)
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

    fn file_id(&self, path: &Path) -> Option<FileId> {
        self.inner.file_id(path)
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        self.inner.list(dir)
    }

    fn canonicalize(&self, path: &Path) -> io::Result<PathBuf> {
        self.inner.canonicalize(path)
    }

    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        self.inner.create_dir(dir)
    }

    fn hard_link(&self, original: &Path, link: &Path) -> io::Result<()> {
        self.inner.hard_link(original, link)
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        self.inner.sync_dir(dir)
    }

    fn free_bytes(&self, dir: &Path) -> io::Result<u64> {
        self.inner.free_bytes(dir)
    }

    fn disk_id(&self, dir: &Path) -> Option<u64> {
        self.inner.disk_id(dir)
    }

    fn max_open_files(&self) -> u64 {
        self.inner.max_open_files()
    }

    fn nonce(&self) -> u64 {
        self.inner.nonce()
    }
}
