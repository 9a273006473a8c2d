//! `seen.json`: what the node has seen of its cluster, and what shows a folder to be a copy.
//!
//! The file is replaced about once a second while the log grows, and each version records its own
//! [`FileId`]. A copy has another. So has the file of an older copy that is written over the
//! present one in place. A file that never changed would do for neither `cp` nor `rsync`.

use std::io;
use std::path::Path;
use std::sync::Arc;

use abreast_replication::{Config, Name, Seen};
use abreast_vfs::{FileId, Vfs};
use serde::{Deserialize, Serialize};

use super::json::{checksum_of, read_json};
use super::{DataDir, SEEN};

/// A changed digit would keep the node from starting, so it has a checksum.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SeenFile {
    pub(super) seen: Seen,
    /// It covers the cluster's id too.
    checksum: u64,
    /// The checksum of the folder's label, which shows whose the data is if that is lost.
    pub(super) label: Option<u64>,
    /// The file that this was written to.
    file: Option<FileId>,
}

impl SeenFile {
    pub(super) fn read(vfs: &Arc<dyn Vfs>, dir: &Path, cluster: u64) -> Option<Self> {
        let file = read_json::<Self>(vfs, &dir.join(SEEN)).unwrap_or_else(|error| {
            tracing::warn!("what this node has seen could not be read: {error}");
            None
        });
        file.filter(|file| file.checksum == checksum_of(&(cluster, &file.seen)))
    }
}

impl DataDir {
    /// The default, if the file is missing, unreadable, damaged or another cluster's.
    pub(crate) fn seen(&self, cluster: u64) -> Seen {
        SeenFile::read(&self.vfs, &self.dir, cluster).map(|file| file.seen).unwrap_or_default()
    }

    /// As [`Self::seen`], at a start. If the folder is a copy, this records what that means.
    pub(crate) fn seen_at_start(&self, config: &Config, name: Name) -> io::Result<Seen> {
        let Some(SeenFile { mut seen, file: written, .. }) =
            SeenFile::read(&self.vfs, &self.dir, config.cluster)
        else {
            return Ok(Seen::default());
        };
        let found = self.vfs.file_id(&self.dir.join(SEEN));
        if found.zip(written).is_some_and(|(found, written)| found.is_copy_of(written)) {
            seen.note_copy(config, name);
            self.set_seen(&self.vfs, config.cluster, seen.clone())?;
        }
        if seen.may_be_old {
            tracing::warn!(
                "this data folder is a copy, and was not made after its node's last clean stop. It \
                 may lack saved writes, so it counts as having lost data until the node has caught \
                 up. If that leaves no primary, `abreast status` says what to do"
            );
        }
        Ok(seen)
    }

    /// It writes through `vfs`, since the folder's own waits for room on a full disk.
    pub(crate) fn set_seen(&self, vfs: &Arc<dyn Vfs>, cluster: u64, seen: Seen) -> io::Result<()> {
        let (checksum, label) = (checksum_of(&(cluster, &seen)), self.label.get().copied());
        vfs.write_atomically_with(&self.dir.join(SEEN), |file| {
            serde_json::to_vec(&SeenFile { seen, checksum, label, file }).expect("plain data")
        })
    }
}
