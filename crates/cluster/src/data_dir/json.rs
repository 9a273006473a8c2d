//! The folder's small JSON files, each of which is replaced atomically.

use std::io;
use std::path::Path;
use std::sync::Arc;

use abreast_vfs::Vfs;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::Error;

pub(crate) fn checksum_of(value: &impl Serialize) -> u64 {
    xxh3_64(&serde_json::to_vec(value).expect("plain data"))
}

/// None if the file is missing, and [`Error::Format`] if it is damaged.
pub(super) fn read_json<T: DeserializeOwned>(
    vfs: &Arc<dyn Vfs>,
    path: &Path,
) -> Result<Option<T>, Error> {
    let parse = |json: Vec<u8>| serde_json::from_slice(&json).map_err(|_| damaged(path));
    read_bytes(vfs, path)?.map_or(Ok(None), parse)
}

/// None if the file is missing, and [`Error::Format`] if it has a bad sector.
pub(super) fn read_bytes(vfs: &Arc<dyn Vfs>, path: &Path) -> Result<Option<Vec<u8>>, Error> {
    match vfs.read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) if abreast_vfs::is_bad_sector(&error) => Err(damaged(path)),
        read => Ok(Some(read?)),
    }
}

fn damaged(path: &Path) -> Error {
    Error::Format(path.display().to_string())
}

/// None if the file is missing or damaged.
pub(super) fn read_unless_damaged<T: DeserializeOwned>(
    vfs: &Arc<dyn Vfs>,
    path: &Path,
) -> Result<Option<T>, Error> {
    match read_json(vfs, path) {
        Err(Error::Format(_)) => Ok(None),
        read => read,
    }
}

/// Replaces the file in one durable step.
pub(crate) fn write_json(
    vfs: &Arc<dyn Vfs>,
    path: &Path,
    value: &impl Serialize,
) -> io::Result<()> {
    vfs.write_atomically(path, &serde_json::to_vec(value)?)
}
