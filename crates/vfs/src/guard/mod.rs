//! Guards a folder against other programs that delete or rename its files, as jobs that clean up do.
//!
//! An open file that has lost its name goes on taking writes and syncs, and all of it ends with the process.
//! A [`Guard`] is a file system in front of another. It follows its owner's calls, so it knows what should
//! lie under each name, whatever the format:
//!
//! | a file that | is lost if | and is put back |
//! | --- | --- | --- |
//! | is open | its name leads to another file, or to none | as a copy, in which all its handles go on |
//! | was closed and then renamed into place, and is small | it is missing or too short | from memory |
//!
//! The owner only says when to look, and which files are worth their room. The bytes that are cut off an
//! open file are gone, so only its owner can make those good.

mod handle;
mod held;
mod put_back;

use std::collections::BTreeMap;
use std::fmt;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;

use self::handle::Entry;
pub use self::put_back::{Lost, bytes_put_back};
use crate::helpers::is_draft;
use crate::{Anchor, File, FileId, Open, Vfs};

/// The largest closed file that is remembered.
const MOST_REMEMBERED_BYTES: u64 = 64 << 20;

/// A file system that can put back what other programs take from it.
pub struct Guard {
    inner: Arc<dyn Vfs>,
    scope: OnceLock<Scope>,
    /// Not held across I/O.
    entries: Mutex<BTreeMap<PathBuf, Arc<Entry>>>,
}

struct Scope {
    home: Anchor,
    covers: Box<dyn Fn(&Path) -> bool + Send + Sync>,
}

impl Guard {
    /// Puts one in front of `vfs`. It only passes calls on, until it [begins](Self::begin).
    pub fn interpose(vfs: &mut Arc<dyn Vfs>) -> Arc<Self> {
        let (scope, entries) = Default::default();
        let guard = Arc::new(Self { inner: Arc::clone(vfs), scope, entries });
        *vfs = guard.clone();
        guard
    }

    /// Guards all that is done through it in `dir`. That folder is made again if it goes, but not the one above.
    pub fn of_folder(inner: &Arc<dyn Vfs>, dir: &Path) -> Arc<Self> {
        let (guard, own) = (Self::interpose(&mut Arc::clone(inner)), dir.to_owned());
        guard.begin(dir.parent().unwrap_or(dir), move |path| path.starts_with(&own));
        guard
    }

    /// Guards the paths that it `covers` from now on, for as long as the folder `home` stays in place.
    pub fn begin(&self, home: &Path, covers: impl Fn(&Path) -> bool + Send + Sync + 'static) {
        let home = Anchor::new(&*self.inner, home);
        assert!(self.scope.set(Scope { home, covers: Box::new(covers) }).is_ok(), "it begins once");
    }

    /// Fails if its home has been moved or deleted. Nothing may be written under that path then.
    pub fn check_home(&self) -> io::Result<()> {
        self.scope.get().map_or(Ok(()), |scope| scope.home.check())
    }

    /// Remembers a closed file that is already there, or those in a folder.
    pub fn remember(&self, path: &Path) {
        let found = self.read_closed(path, path);
        self.entries.lock().extend(found);
    }

    fn covers(&self, path: &Path) -> bool {
        !is_draft(path) && self.scope.get().is_some_and(|scope| (scope.covers)(path))
    }

    /// The file at `from`, or those in that folder, under the names that they would have at `to`.
    /// One that cannot be read is left out.
    fn read_closed(&self, from: &Path, to: &Path) -> Vec<(PathBuf, Arc<Entry>)> {
        if !self.covers(to) {
            return Vec::new();
        }
        if let Ok(names) = self.inner.list(from) {
            let inside = |name: &String| self.read_closed(&from.join(name), &to.join(name));
            return names.iter().flat_map(inside).collect();
        }
        let is_small = self.inner.size(from).is_ok_and(|size| size <= MOST_REMEMBERED_BYTES);
        let bytes = is_small.then(|| self.inner.read(from).ok()).flatten();
        Vec::from_iter(bytes.map(|bytes| (to.to_owned(), Entry::new(to, Some(bytes)))))
    }

    /// Stops guarding `path` and all below it, once no copy of any is under way. Returns what was at `path`.
    fn forget(&self, path: &Path) -> Option<Arc<Entry>> {
        let mut entries = self.entries.lock();
        let below = entries.range(path.to_owned()..).map(|(name, _)| name.clone());
        let names = Vec::from_iter(below.take_while(|name| name.starts_with(path)));
        let gone = Vec::from_iter(names.iter().filter_map(|name| entries.remove_entry(name)));
        drop(entries);
        gone.iter().for_each(|(_, entry)| *entry.name.write() = None);
        gone.into_iter().next().filter(|(name, _)| name == path).map(|(_, entry)| entry)
    }
}

impl Vfs for Guard {
    fn open(&self, path: &Path, how: Open) -> io::Result<Box<dyn File>> {
        // Whatever vouches for a file must see what the name leads to.
        if how == Open::Uncached || !self.covers(path) {
            return self.inner.open(path, how);
        }
        let known = self.entries.lock().get(path).cloned();
        if let Some(entry) = known {
            let name = entry.name.read();
            if name.is_some() && entry.is_open() && !entry.is_lost(&*self.inner, path) {
                return Ok(entry.add_handle(self.inner.open(path, how)?, how));
            }
            // A reader changes nothing, so what the name should have stays the same.
            if name.is_some() && entry.has_contents() && !how.writes() {
                return self.inner.open(path, how);
            }
        }
        let entry = Entry::new(path, None);
        let handle = entry.add_handle(self.inner.open(path, how)?, how);
        let replaced = self.entries.lock().insert(path.to_owned(), entry);
        replaced.iter().for_each(|entry| *entry.name.write() = None);
        Ok(handle)
    }

    /// After a failure it is not known what either name has, so neither is guarded.
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.forget(to);
        let open = self.forget(from).filter(|entry| entry.is_open() && self.covers(to));
        let closed = if open.is_none() { self.read_closed(from, to) } else { Vec::new() };
        self.inner.rename(from, to)?;
        open.iter().for_each(|entry| *entry.name.write() = Some(to.to_owned()));
        self.entries.lock().extend(open.map(|it| (to.to_owned(), it)).into_iter().chain(closed));
        Ok(())
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.forget(path);
        self.inner.remove_file(path)
    }

    fn remove_dir_all(&self, dir: &Path) -> io::Result<()> {
        self.forget(dir);
        self.inner.remove_dir_all(dir)
    }

    fn size(&self, path: &Path) -> io::Result<u64> {
        self.inner.size(path)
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

    fn make_private(&self, path: &Path) -> io::Result<bool> {
        self.inner.make_private(path)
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

impl fmt::Debug for Guard {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Guard").field("inner", &self.inner).finish_non_exhaustive()
    }
}
