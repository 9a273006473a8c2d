//! How much log a node keeps for its *consumers*: `CHANGES` and `abreast backup --follow`.
//!
//! Unless the operator has chosen a size, a cluster keeps nothing until it has had its first consumer.
//! The consumer may go on to any node, so the nodes gossip that fact, and each notes it in its folder.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use abreast_vfs::{Open, Vfs};

/// An empty file in the data folder, which says that the cluster has had a consumer.
pub(crate) const FILE: &str = "keep-log";
const DEFAULT_BYTES: u64 = 1 << 30;

pub(crate) struct Retention {
    chosen_bytes: Option<u64>,
    has_consumers: AtomicBool,
    vfs: Arc<dyn Vfs>,
    dir: PathBuf,
}

impl Retention {
    pub(crate) fn load(
        vfs: &Arc<dyn Vfs>,
        dir: &Path,
        chosen_bytes: Option<u64>,
    ) -> io::Result<Self> {
        let has_consumers = vfs.exists(&dir.join(FILE))?.into();
        Ok(Self { chosen_bytes, has_consumers, vfs: Arc::clone(vfs), dir: dir.to_owned() })
    }

    pub(crate) fn note_consumer(&self) {
        self.has_consumers.store(true, Relaxed);
    }

    pub(crate) fn has_consumers(&self) -> bool {
        self.has_consumers.load(Relaxed)
    }

    /// The least log to keep, while the disk has room.
    pub(crate) fn bytes(&self) -> u64 {
        self.chosen_bytes.unwrap_or(if self.has_consumers() { DEFAULT_BYTES } else { 0 })
    }

    /// Creates the file, if that is due. It may wait for the disk.
    pub(crate) fn save(&self) -> io::Result<()> {
        if self.has_consumers() && !self.vfs.exists(&self.dir.join(FILE))? {
            self.vfs.open(&self.dir.join(FILE), Open::Write)?;
            self.vfs.sync_dir(&self.dir)?;
        }
        Ok(())
    }
}
