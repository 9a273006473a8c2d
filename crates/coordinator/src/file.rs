//! The value in a file: its version on the first line, and then its bytes.
//!
//! The file is only ever replaced whole, by a rename. Swaps take turns by locking `PATH.lock`.
//! Reads take no lock, so that a paused process holds up as little as it can.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use tokio::task::spawn_blocking;

use crate::{Failure, Swap, TIMEOUT, Version, Versioned};

#[derive(Clone, Debug)]
pub(crate) struct LockedFile(PathBuf);

impl LockedFile {
    pub(crate) fn new(path: &Path) -> Self {
        Self(path.to_owned())
    }

    pub(crate) async fn read(&self) -> Result<Option<Versioned>, Failure> {
        let file = self.clone();
        Ok(spawn_blocking(move || file.load()).await??)
    }

    pub(crate) async fn swap(&self, expected: Version, value: Vec<u8>) -> Result<Swap, Failure> {
        let file = self.clone();
        Ok(spawn_blocking(move || file.replace(expected, &value)).await??)
    }

    fn load(&self) -> io::Result<Option<Versioned>> {
        let bytes = match fs::read(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            read => read?,
        };
        // The writer may not have synced its rename yet, and nobody may act on what could be undone.
        self.sync_dir()?;
        let parse = || {
            let (line, rest) = bytes.split_at(bytes.iter().position(|byte| *byte == b'\n')?);
            let version = Version(str::from_utf8(line).ok()?.parse().ok()?);
            Some(Versioned { version, value: rest[1..].to_vec() })
        };
        parse().map(Some).ok_or_else(|| io::Error::other("the file does not start with a version"))
    }

    fn replace(&self, expected: Version, value: &[u8]) -> io::Result<Swap> {
        fs::create_dir_all(self.dir())?;
        let _lock = self.lock()?;
        let current = self.load()?;
        if current.as_ref().map_or(Version::ABSENT, |current| current.version) != expected {
            return Ok(Swap::Conflict(current));
        }
        let version = Version(expected.0 + 1);
        let draft = self.sibling(".new");
        let mut file = File::create(&draft)?;
        file.write_all(&[format!("{}\n", version.0).as_bytes(), value].concat())?;
        file.sync_all()?;
        fs::rename(draft, &self.0)?;
        self.sync_dir()?;
        Ok(Swap::Done(version))
    }

    /// Polls, because a thread that is blocked on a lock cannot be timed out.
    fn lock(&self) -> io::Result<File> {
        let file = File::create(self.sibling(".lock"))?;
        let deadline = Instant::now() + TIMEOUT;
        loop {
            match file.try_lock() {
                Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                    std::thread::sleep(Duration::from_millis(1));
                }
                locked => return locked.map(|()| file).map_err(io::Error::from),
            }
        }
    }

    fn sibling(&self, suffix: &str) -> PathBuf {
        let mut path = self.0.clone().into_os_string();
        path.push(suffix);
        path.into()
    }

    fn dir(&self) -> &Path {
        self.0.parent().unwrap_or(Path::new("/"))
    }

    fn sync_dir(&self) -> io::Result<()> {
        File::open(self.dir())?.sync_all()
    }
}
