//! A disk in memory that is as unkind as the [crate's rules](crate) allow, and a driver that
//! crashes a workload on it at every operation.
//!
//! For mutation testing, the disk ignores the sync that is called from the `FILE:LINE` in the
//! environment variable `ABREAST_SKIP_SYNC`. `scripts/mutate-syncs.sh` tries every sync that way.

mod contents;
mod driver;
mod file;
mod names;
mod state;

use std::fmt;
use std::io::{self, ErrorKind};
use std::panic::Location;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use parking_lot::{Mutex, MutexGuard};
use rand::Rng;

pub use self::driver::{Outcome, crash_at_every_operation, crash_during_recovery, for_each_seed};
use self::file::SimFile;
use self::names::Inode;
use self::state::{Access, State};
use crate::{File, Open, Vfs};

/// What can go wrong at an operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The process dies: this operation and all later ones fail and have no effect. It strikes only
    /// at operations that change something, since a crash before a read is no different.
    Crash,
    /// This one operation fails. A write is left half done, and a sync drops some of its data.
    Error,
    /// The disk is full from this change on, until something is removed.
    Full,
}

/// How the next process comes to start.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Restart {
    /// The last one was killed. What it had not synced is still there, and still not durable.
    Kill,
    /// The machine lost power.
    PowerLoss {
        /// The chance, from 0 to 1, that each unsynced block or name has reached the disk.
        survival: f64,
    },
}

/// A simulated disk, as one process sees it. Clones are handles of the same disk.
#[derive(Clone)]
pub struct SimDisk {
    state: Arc<Mutex<State>>,
    observer: Option<Arc<Observer>>,
    max_open_files: u64,
}

type Observer = dyn Fn(&SimDisk) + Send + Sync;

impl SimDisk {
    /// An empty disk with a tebibyte of room. The seed decides all that is left to chance.
    pub fn new(seed: u64) -> Self {
        Self::from_state(State::new(seed))
    }

    fn from_state(state: State) -> Self {
        Self { state: Arc::new(state.into()), observer: None, max_open_files: u64::MAX }
    }

    /// A handle that calls `observer` before each change, on the thread that makes it.
    ///
    /// This is for a workload with threads or sockets, which cannot be run once for each operation.
    /// The observer keeps a [`restart`](Self::restart) of the disk with what has been confirmed so
    /// far, and the test later hands each pair to [`crash_during_recovery`].
    pub fn observed(&self, observer: impl Fn(&Self) + Send + Sync + 'static) -> Self {
        Self { observer: Some(Arc::new(observer)), ..self.clone() }
    }

    /// A handle that gives this as [`Vfs::max_open_files`]. It does not enforce it.
    pub fn with_max_open_files(&self, max_open_files: u64) -> Self {
        Self { max_open_files, ..self.clone() }
    }

    /// The handle for the code under test.
    pub fn vfs(&self) -> Arc<dyn Vfs> {
        Arc::new(self.clone())
    }

    /// Sets how many bytes the files may take together.
    pub fn set_capacity(&self, bytes: u64) {
        self.state.lock().capacity = bytes;
    }

    /// Sets a user's quota: writes fail with `EDQUOT`, and the disk goes on showing room.
    pub fn set_quota(&self, bytes: u64) {
        let mut state = self.state.lock();
        (state.capacity, state.is_quota) = (bytes, true);
    }

    /// Lets so many operations pass, and has `fault` strike the next.
    pub fn inject(&self, fault: Fault, after: u64) {
        self.state.lock().planned = Some((fault, after));
    }

    /// Makes the block at `offset` of a file a [bad sector](crate::is_bad_sector), until it is written.
    pub fn spoil(&self, path: &Path, offset: u64) {
        let mut state = self.state.lock();
        let inode = state.names.find(path).expect("the file exists");
        state.bad_sectors.push((inode, offset as usize / crate::BLOCK));
    }

    /// Flips a bit of a synced byte under the page cache. Only [`Open::Uncached`] shows that, until
    /// the power is lost.
    pub fn rot(&self, path: &Path, offset: u64) {
        let mut state = self.state.lock();
        let inode = state.names.find(path).expect("the file exists");
        state.contents(inode).0.rot(offset as usize);
    }

    /// The operation that the injected fault struck, if it has come to that.
    pub fn struck(&self) -> Option<String> {
        self.state.lock().struck.clone()
    }

    /// What a new process would find after a restart at this moment: a disk of its own, with no
    /// faults, locks or limit on its room. This one goes on unchanged, so one crash can be followed
    /// up in many ways, and no thread of the old process can write to the new one's disk.
    pub fn restart(&self, how: Restart) -> Self {
        Self::from_state(self.state.lock().restart(how))
    }

    /// Begins an operation, unless a fault stops it.
    fn begin(&self, access: Access, verb: &str, path: &Path) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.enter(access);
        state.admit(access, verb, path).map(|()| state)
    }

    fn enter(&self, access: Access) -> MutexGuard<'_, State> {
        if let (Access::Change, Some(observer)) = (access, &self.observer) {
            observer(self);
        }
        self.state.lock()
    }

    fn remove(&self, path: &Path, is_dir: bool) -> io::Result<()> {
        let mut state = self.begin(Access::Change, "remove", path)?;
        state.check_replaceable(state.names.find(path)?, is_dir)?;
        let slot = state.names.slot(path)?;
        state.names.change(Some(slot), None);
        Ok(())
    }
}

impl Vfs for SimDisk {
    fn open(&self, path: &Path, how: Open) -> io::Result<Box<dyn File>> {
        let creates = |state: &State| {
            how == Open::CreateNew || (how.writes() && state.names.find(path).is_err())
        };
        let access = if creates(&self.state.lock()) { Access::Change } else { Access::Read };
        let mut state = self.begin(access, "open", path)?;
        let inode = match creates(&state) {
            true => state.create(path, Inode::File)?,
            false => state.names.find(path)?,
        };
        match inode {
            Inode::Dir(_) => Err(ErrorKind::IsADirectory.into()),
            inode => Ok(Box::new(SimFile::new(self.clone(), inode, path, how))),
        }
    }

    fn size(&self, path: &Path) -> io::Result<u64> {
        let state = self.begin(Access::Read, "size", path)?;
        Ok(state.size(state.names.find(path)?))
    }

    fn has_holes(&self, path: &Path) -> bool {
        let state = self.enter(Access::Read);
        state.names.find(path).is_ok_and(|inode| state.has_holes(inode))
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        let names = &self.begin(Access::Read, "list", dir)?.names;
        Ok(names.entries(names.find_dir(dir)?).map(|(name, _)| name.clone()).collect())
    }

    fn canonicalize(&self, path: &Path) -> io::Result<PathBuf> {
        self.begin(Access::Read, "canonicalize", path)?.names.find(path)?;
        Ok(Path::new("/").join(names::parts(path).collect::<PathBuf>()))
    }

    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        self.begin(Access::Change, "create", dir)?.create(dir, Inode::Dir).map(drop)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let mut state = self.begin(Access::Change, "rename to", to)?;
        let inode = state.names.find(from)?;
        let (from, to) = (state.names.slot(from)?, state.names.slot(to)?);
        match state.names.get(&to) {
            Some(replaced) if replaced == inode => return Ok(()),
            Some(replaced) => state.check_replaceable(replaced, matches!(inode, Inode::Dir(_)))?,
            None => {}
        }
        state.names.change(Some(from), Some((to, inode)));
        Ok(())
    }

    fn hard_link(&self, original: &Path, link: &Path) -> io::Result<()> {
        let mut state = self.begin(Access::Change, "link", link)?;
        match state.names.find(original)? {
            Inode::Dir(_) => Err(ErrorKind::PermissionDenied.into()),
            file => state.add_name(link, file),
        }
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.remove(path, false)
    }

    fn remove_dir_all(&self, dir: &Path) -> io::Result<()> {
        for path in self.list(dir)?.iter().map(|name| dir.join(name)) {
            let is_dir = self.state.lock().names.find_dir(&path).is_ok();
            if is_dir { self.remove_dir_all(&path)? } else { self.remove_file(&path)? }
        }
        self.remove(dir, true)
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        if !is_skipped(Location::caller()) {
            let names = &mut self.begin(Access::Change, "sync", dir)?.names;
            names.sync(names.find_dir(dir)?);
        }
        Ok(())
    }

    fn free_bytes(&self, dir: &Path) -> io::Result<u64> {
        Ok(self.begin(Access::Read, "measure", dir)?.shown_bytes())
    }

    fn max_open_files(&self) -> u64 {
        self.max_open_files
    }

    fn nonce(&self) -> u64 {
        self.state.lock().rng.random()
    }
}

impl fmt::Debug for SimDisk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("SimDisk").finish_non_exhaustive()
    }
}

/// Whether mutation testing has taken out the sync that is called from `caller`.
fn is_skipped(caller: &Location<'_>) -> bool {
    // Off by default, since it takes a sync out, and the crash tests should then fail. It saves a
    // build for each sync, which was not measured. Only scripts/mutate-syncs.sh should set it. See
    // journal/decisions/crash-tests.md.
    static SKIPPED: LazyLock<Option<String>> =
        LazyLock::new(|| std::env::var("ABREAST_SKIP_SYNC").ok());
    SKIPPED.as_ref().is_some_and(|site| *site == format!("{}:{}", caller.file(), caller.line()))
}
