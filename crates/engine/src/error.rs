//! Failures, sorted by what the caller can do about them.

use std::io;

/// What an engine's operation comes to.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why an engine could not do what it was asked.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The files are damaged or are from another version, so a copy from another node would help.
    #[error("the store's data is damaged, or is from another version: {0}")]
    Corrupt(String),
    /// The disk is full, so trying again may help.
    #[error("the store's disk is full")]
    NoSpace,
    /// Anything else.
    #[error("the storage engine failed: {0}")]
    Io(io::Error),
}

impl Error {
    /// Whether a file or folder was deleted just as it was needed.
    pub fn is_missing_file(&self) -> bool {
        matches!(self, Self::Io(error) if error.kind() == io::ErrorKind::NotFound)
    }

    pub(crate) fn corrupt(what: impl ToString) -> Self {
        Self::Corrupt(what.to_string())
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::NoSpace,
            _ if abreast_vfs::is_bad_sector(&error) => Self::corrupt(error),
            _ => Self::Io(error),
        }
    }
}
