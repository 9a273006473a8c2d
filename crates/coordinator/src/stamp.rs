//! Shows that a coordinator was restored from a snapshot after a value was written.
//!
//! etcd's snapshot keeps every key and revision, but a restore begins a new Raft log. In one life of
//! etcd each revision takes a Raft entry, so between any two moments the log grows by at least as
//! much as the revision. A value carries the log's index from just before it was written. If the log
//! has grown by less than the revision since, it is not the same log.
//!
//! Restarts, elections, compactions and changes of etcd's members only add entries, and
//! defragmentation adds none. A coordinator that is rolled back below its file system, log and all,
//! shows nothing.

use abreast_vfs::FileId;
use serde::{Deserialize, Serialize};

use crate::Version;

/// A restored log starts with about ten entries, and gains one that takes no revision with each
/// restart, election, login or lease. Once it has as many of those as the old log had entries, the
/// restore no longer shows. So a swap pads a log that is shorter than this.
pub(crate) const MIN_LOG_LENGTH: u64 = 256;

/// Which life of the coordinator a value was written in. Keep it in the value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Stamp {
    /// Of an etcd.
    Etcd {
        /// It changes if a restore names other members or another token.
        cluster_id: u64,
        /// The committed index of the member that answered.
        raft_index: u64,
    },
    /// Of a folder: the file of its first version.
    Folder(FileId),
}

/// What [`Coordinator::inspect`](crate::Coordinator::inspect) found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Inspection {
    /// For the next value. None if this coordinator does not tell.
    pub stamp: Option<Stamp>,
    /// The value that was asked about comes from a snapshot or a copy, and may not be the latest.
    pub is_restored: bool,
}

impl Stamp {
    /// Whether this stamp, taken at `revision` or later, cannot be from the same life as that of a
    /// value which was `written` with that version.
    pub(crate) fn contradicts(self, revision: Version, written: (Self, Version)) -> bool {
        match (self, written) {
            (Self::Folder(now), (Self::Folder(then), _)) => now.is_copy_of(then),
            (
                Self::Etcd { cluster_id, raft_index },
                (Self::Etcd { cluster_id: id_then, raft_index: index_then }, version),
            ) => {
                // A member that has yet to apply the value proves nothing.
                let revisions = revision.0.checked_sub(version.0);
                cluster_id != id_then || revisions.is_some_and(|it| raft_index < index_then + it)
            }
            _ => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_log_that_has_grown_less_than_the_revision_is_another() {
        let etcd = |cluster_id, raft_index| Stamp::Etcd { cluster_id, raft_index };
        let written = (etcd(7, 54), Version(50));
        let is_restored = |now: Stamp, revision| now.contradicts(Version(revision), written);
        assert!(!is_restored(etcd(7, 55), 50) && !is_restored(etcd(7, 1055), 1050));
        assert!(!is_restored(etcd(7, 20), 16), "a lagging member");
        assert!(is_restored(etcd(7, 4), 50) && is_restored(etcd(8, 55), 50));
        assert!(is_restored(etcd(7, 1004), 1050), "other users' writes do not hide it");
    }
}
