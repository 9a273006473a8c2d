//! The data folder: who it belongs to, and what lies where. `docs/formats.md` lists its entries.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use abreast_log::sync_dir;
use abreast_replication::{Name, StoreHealth};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Error, clock};

/// Rises with the store's format too, or an older store would be set aside as damaged.
const FORMAT: u32 = 3;
const OWNER: &str = "node.json";
const LOG: &str = "log";
const DAMAGED_LOG: &str = "log.damaged";
const STORE: &str = "store";
/// A whole checkpoint that is taking the store's place.
const NEW_STORE: &str = "store.new";
/// Inside the store, so that one rename replaces both.
const HEALTH: &str = "health.json";
/// Inside the store too. Damage was found in it while it was open.
const CONDEMNED: &str = "condemned";
/// What is of no use after a restart.
const SCRATCH: &str = "scratch";
/// What an operator may want to look into. Only an operator deletes it.
const KEPT: &str = "kept";

/// Every later format must keep these fields, or this version would take its folder for damaged.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Owner {
    format: u32,
    cluster: u64,
    name: Name,
    /// Tells a changed byte from a folder that really is another's.
    checksum: u64,
}

impl Owner {
    fn new(format: u32, cluster: u64, name: Name) -> Self {
        let checksum = xxh3_64(format!("{format} {cluster} {name}").as_bytes());
        Self { format, cluster, name, checksum }
    }

    /// None if the file is missing or damaged.
    fn read(path: &Path) -> Result<Option<Self>, Error> {
        match read_json::<Self>(path) {
            Err(Error::Format(_)) => Ok(None),
            read => Ok(read?.filter(|it| *it == Self::new(it.format, it.cluster, it.name))),
        }
    }
}

/// A data folder that no other process is using.
#[derive(Debug)]
pub(crate) struct Folder {
    dir: PathBuf,
    lock: File,
}

impl Folder {
    pub(crate) fn lock(dir: &Path) -> Result<Self, Error> {
        fs::create_dir_all(dir)?;
        let lock = File::create(dir.join("lock"))?;
        match lock.try_lock() {
            Ok(()) => Ok(Self { dir: dir.canonicalize()?, lock }),
            Err(TryLockError::WouldBlock) => Err(Error::FolderInUse(dir.to_owned())),
            Err(TryLockError::Error(error)) => Err(error.into()),
        }
    }

    pub(crate) fn unlock(&self) -> io::Result<()> {
        self.lock.unlock()
    }

    /// Checks that the folder is new or this member's, and finishes what a crash interrupted.
    pub(crate) fn claim(&self, cluster: u64, name: Name) -> Result<(), Error> {
        let path = self.dir.join(OWNER);
        match Owner::read(&path)? {
            None => {
                self.give_up_everything()?;
                write_json(&path, &Owner::new(FORMAT, cluster, name))?;
            }
            Some(Owner { format, .. }) if format != FORMAT => {
                return Err(Error::Format(path.display().to_string()));
            }
            Some(owner) if owner.cluster != cluster => {
                return Err(Error::WrongCluster(self.dir.clone()));
            }
            Some(owner) if owner.name != name => {
                return Err(Error::WrongMember(self.dir.clone(), owner.name.to_string()));
            }
            Some(_) => {}
        }
        if self.dir.join(SCRATCH).exists() {
            fs::remove_dir_all(self.dir.join(SCRATCH))?;
        }
        fs::create_dir(self.dir.join(SCRATCH))?;
        if self.dir.join(NEW_STORE).exists() {
            self.finish_swap()?;
        }
        fs::create_dir_all(self.log())?;
        fs::create_dir_all(self.store())?;
        Ok(self.dir.ancestors().take(2).try_for_each(sync_dir)?)
    }

    /// Data with no owner may be another cluster's, whose epochs and positions would pass for ours.
    fn give_up_everything(&self) -> io::Result<()> {
        for entry in [NEW_STORE, STORE].into_iter().filter(|entry| self.dir.join(entry).exists()) {
            self.keep(entry)?;
        }
        if self.log().exists() { self.give_up_log() } else { Ok(()) }
    }

    pub(crate) fn log(&self) -> PathBuf {
        self.dir.join(LOG)
    }

    pub(crate) fn store(&self) -> PathBuf {
        self.dir.join(STORE)
    }

    pub(crate) fn free_bytes(&self) -> io::Result<u64> {
        let disk = rustix::fs::statvfs(&self.dir)?;
        Ok(disk.f_bavail * disk.f_frsize)
    }

    /// An empty folder on the same disk, which is deleted when dropped, or at the next start.
    pub(crate) fn scratch(&self) -> io::Result<TempDir> {
        TempDir::new_in(self.dir.join(SCRATCH))
    }

    pub(crate) fn health(&self) -> Result<StoreHealth, Error> {
        match read_json(&self.store().join(HEALTH)) {
            // The verdict is lost, and a rebuild is right whatever it was.
            Err(Error::Format(_)) => Ok(StoreHealth::Wrong),
            read => Ok(read?.unwrap_or_default()),
        }
    }

    pub(crate) fn set_health(&self, health: StoreHealth) -> io::Result<()> {
        write_json(&self.store().join(HEALTH), &health)
    }

    /// Puts a synced checkpoint in the place of the store, which must be closed. After the first
    /// rename there is no way back. Returns what is left to delete.
    pub(crate) fn swap_store(&self, checkpoint: &Path) -> Result<TempDir, Error> {
        fs::rename(checkpoint, self.dir.join(NEW_STORE))?;
        sync_dir(&self.dir)?;
        self.finish_swap()
    }

    fn finish_swap(&self) -> Result<TempDir, Error> {
        let waste = self.scratch()?;
        if self.health()? != StoreHealth::Sound {
            self.keep(STORE)?;
        } else if self.store().exists() {
            fs::rename(self.store(), waste.path().join(STORE))?;
        }
        fs::rename(self.dir.join(NEW_STORE), self.store())?;
        sync_dir(&self.dir)?;
        Ok(waste)
    }

    /// Has the next start set the store aside.
    pub(crate) fn condemn_store(&self) -> io::Result<()> {
        write_json(&self.store().join(CONDEMNED), &())
    }

    pub(crate) fn is_store_condemned(&self) -> bool {
        self.store().join(CONDEMNED).exists()
    }

    /// Sets the store aside and leaves an empty folder.
    pub(crate) fn give_up_store(&self) -> io::Result<()> {
        self.keep(STORE)?;
        fs::create_dir(self.store())?;
        sync_dir(&self.dir)
    }

    /// Sets the log aside and leaves an empty one. The folder has a loss on record from now on,
    /// across restarts, until [`Self::forget_loss`].
    pub(crate) fn give_up_log(&self) -> io::Result<()> {
        self.forget_loss()?;
        fs::rename(self.log(), self.dir.join(DAMAGED_LOG))?;
        fs::create_dir(self.log())?;
        sync_dir(&self.dir)
    }

    pub(crate) fn has_loss(&self) -> bool {
        self.dir.join(DAMAGED_LOG).exists()
    }

    pub(crate) fn forget_loss(&self) -> io::Result<()> {
        if self.has_loss() { self.keep(DAMAGED_LOG) } else { Ok(()) }
    }

    /// Whether a store was set aside before, and is still there.
    pub(crate) fn has_kept_store(&self) -> bool {
        let mut entries = fs::read_dir(self.dir.join(KEPT)).into_iter().flatten().flatten();
        entries.any(|entry| entry.file_name().to_string_lossy().starts_with(STORE))
    }

    fn keep(&self, entry: &str) -> io::Result<()> {
        let kept = self.dir.join(KEPT);
        fs::create_dir_all(&kept)?;
        let path = kept.join(format!("{entry}-{}", clock::wall_ms()));
        tracing::warn!(path = %path.display(), "keeping old data for inspection");
        fs::rename(self.dir.join(entry), path)?;
        sync_dir(&kept).and_then(|()| sync_dir(&self.dir))
    }
}

pub(crate) fn read_json<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, Error> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        read => {
            serde_json::from_slice(&read?).map_err(|_| Error::Format(path.display().to_string()))
        }
    }
}

/// Replaces the file in one durable step.
pub(crate) fn write_json(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(&serde_json::to_vec(value)?)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    sync_dir(path.parent().expect("the file is in a folder"))
}
