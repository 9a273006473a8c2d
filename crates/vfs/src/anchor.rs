//! Notices that a whole folder has been moved while it was in use.
//!
//! Its files have then all lost their names, but must not be put back under those. The path may lead to
//! somebody else's folder by now, and the one that was moved would miss all later writes.

use std::io;
use std::path::{Path, PathBuf};

use crate::{File, Open, Vfs};

/// A folder, and the path that led to it.
#[derive(Debug)]
pub struct Anchor {
    path: PathBuf,
    /// None where a folder cannot be opened.
    folder: Option<Box<dyn File>>,
}

impl Anchor {
    /// For the folder that `path` leads to now.
    pub fn new(vfs: &dyn Vfs, path: &Path) -> Self {
        Self { path: path.to_owned(), folder: vfs.open(path, Open::Read).ok() }
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    /// Fails if the path is known to lead to another folder, or to none.
    pub fn check(&self) -> io::Result<()> {
        if self.folder.as_ref().is_some_and(|folder| folder.has_lost_name(&self.path)) {
            let why = format!("{} has been moved or deleted while in use", self.path.display());
            return Err(io::Error::other(why));
        }
        Ok(())
    }
}
