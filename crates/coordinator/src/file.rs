//! The value in a folder, with one file for each version that it has had, named by its number.
//!
//! A swap writes a draft, and renames it to the next number unless that name is taken. There is no
//! lock, because a node that froze while holding one would stop the election that replaces it.
//! For the same reason old versions stay: the frozen node may still be about to take their names.
//! They are small, and a failover adds only a few.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tokio::task::spawn_blocking;

use crate::{Failure, Swap, Version, Versioned};

#[derive(Clone, Debug)]
pub(crate) struct Folder(PathBuf);

impl Folder {
    pub(crate) fn new(path: &Path) -> Self {
        Self(path.to_owned())
    }

    pub(crate) async fn read(&self) -> Result<Option<Versioned>, Failure> {
        let folder = self.clone();
        Ok(spawn_blocking(move || folder.load()).await??)
    }

    pub(crate) async fn swap(&self, expected: Version, value: Vec<u8>) -> Result<Swap, Failure> {
        let folder = self.clone();
        Ok(spawn_blocking(move || folder.replace(expected, &value)).await??)
    }

    fn load(&self) -> io::Result<Option<Versioned>> {
        let entries = match fs::read_dir(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            entries => entries?,
        };
        let mut newest = None;
        for entry in entries {
            newest = newest.max(entry?.file_name().to_str().and_then(|name| name.parse().ok()));
        }
        let Some(version) = newest.map(Version) else { return Ok(None) };
        // The writer may not have synced its rename yet, and nobody may act on what could be undone.
        sync(&self.0)?;
        Ok(Some(Versioned { version, value: fs::read(self.path_of(version))? }))
    }

    fn replace(&self, expected: Version, value: &[u8]) -> io::Result<Swap> {
        let current = self.load()?;
        if current.as_ref().map_or(Version::ABSENT, |current| current.version) != expected {
            return Ok(Swap::Conflict(current));
        }
        if expected == Version::ABSENT {
            fs::create_dir_all(&self.0)?;
            self.0.parent().map_or(Ok(()), sync)?;
        }
        let as_umask_allows = Permissions::from_mode(0o666);
        let mut draft =
            tempfile::Builder::new().permissions(as_umask_allows).tempfile_in(&self.0)?;
        draft.write_all(value)?;
        draft.as_file().sync_all()?;
        let version = Version(expected.0 + 1);
        match draft.persist_noclobber(self.path_of(version)).map_err(io::Error::from) {
            Ok(_) => sync(&self.0).map(|()| Swap::Done(version)),
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                self.load().map(Swap::Conflict)
            }
            Err(error) => Err(error),
        }
    }

    fn path_of(&self, version: Version) -> PathBuf {
        self.0.join(version.0.to_string())
    }
}

fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}
