//! The manifest: one small file that names the runs of a checkpoint, and is replaced atomically.

use std::path::Path;

use abreast_vfs::Vfs;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::run::Descriptor;
use crate::{Error, Result};

pub(super) const FILE: &str = "manifest";
/// The file starts with this, and then the checksum of the rest. The number is the format's version.
const MAGIC: &[u8; 8] = b"abrlsm-1";

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Manifest {
    pub(super) metadata: Option<Vec<u8>>,
    /// How many checkpoints there have been.
    pub(super) checkpoints: u64,
    /// The one for new runs, and then those that only older runs use.
    pub(super) dictionaries: Vec<Vec<u8>>,
    /// Each partition's runs, newest first, with their garbage.
    pub(super) partitions: [Vec<(Descriptor, u64)>; super::PARTITIONS],
}

impl Manifest {
    pub(super) fn load(vfs: &(dyn Vfs + 'static), dir: &Path) -> Result<Option<Self>> {
        if !vfs.exists(&dir.join(FILE))? {
            return Ok(None);
        }
        let bytes = vfs.read(&dir.join(FILE))?;
        let (_, body) = (bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk))
            .filter(|(checksum, body)| u64::from_le_bytes(**checksum) == xxh3_64(body))
            .ok_or_else(|| Error::corrupt("its manifest fails its checksum"))?;
        postcard::from_bytes(body).map(Some).map_err(Error::corrupt)
    }

    /// The runs that it names must be synced already.
    pub(super) fn save(&self, vfs: &(dyn Vfs + 'static), dir: &Path) -> Result<()> {
        let body = postcard::to_stdvec(self).expect("it is plain data");
        let bytes = [MAGIC, &xxh3_64(&body).to_le_bytes(), &body[..]].concat();
        // Or the manifest might reach the disk before the names of its runs.
        vfs.sync_dir(dir)?;
        Ok(vfs.write_atomically(&dir.join(FILE), &bytes)?)
    }
}
