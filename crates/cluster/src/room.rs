//! Keeps a disk from filling up, since a node whose write fails has to exit.
//!
//! A primary that is *short* of room hands over, or else takes only deletions, whose room its store
//! then frees. It stops those too well before any node is *out* of room, so that the cluster can
//! still elect a primary and serve reads. A backup that is out takes no more of the log. All of this
//! ends by itself once there is room again.

use abreast_replication::Name;
use abreast_store::Headroom;
use serde::{Deserialize, Serialize};

/// What the log may grow by before a refusal takes effect, and then some.
const MARGIN_SEGMENTS: u64 = 4;
/// The most log that is kept for a member that is following, or is being rebuilt.
const MAX_FOLLOWED_BYTES: u64 = 64 << 30;

/// What a disk has room for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum RoomFor {
    Nothing,
    Deletions,
    Writes,
}

/// How a node's disk stands, in bytes. One that has not been measured is not short.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Room {
    free: u64,
    /// What the node may write with no more log coming: its next checkpoints, and a merge.
    owed: u64,
    margin: u64,
    /// The log that is kept only for other members. It is given up as the disk fills, so it is no
    /// reason to refuse writes.
    kept: u64,
}

impl Room {
    pub(crate) fn new(free: u64, owed: u64, segment_bytes: u64) -> Self {
        Self { free, owed, margin: MARGIN_SEGMENTS * segment_bytes, kept: 0 }
    }

    pub(crate) fn keeping(self, kept: u64) -> Self {
        Self { kept, ..self }
    }

    /// For a disk that is short, where `bytes` of the merge that is owed have been written. If they
    /// counted twice, making room would stop deletions and the log. It stays short meanwhile.
    pub(crate) fn merging(self, bytes: u64) -> Self {
        let still_short = (self.free + self.kept + 1).saturating_sub(2 * self.margin);
        Self { owed: self.owed.saturating_sub(bytes).max(still_short), ..self }
    }

    /// What must be freed before `bytes` more could be written without making the node short.
    pub(crate) fn lacks(self, bytes: u64) -> u64 {
        (self.owed + 2 * self.margin + bytes).saturating_sub(self.free + self.kept)
    }

    pub(crate) fn is_short(self) -> bool {
        self.lacks(0) > 0
    }

    /// Disks that are alike become short together, and nothing is gained by moving between them.
    pub(crate) fn is_ample(self) -> bool {
        self.lacks(self.margin) == 0
    }

    pub(crate) fn is_out(self) -> bool {
        self.free < self.owed + self.margin
    }

    /// A deletion takes room before it gives any, so deletions get half of a margin.
    pub(crate) fn allows(self) -> RoomFor {
        match self.lacks(0) {
            0 => RoomFor::Writes,
            lacking if lacking <= self.margin / 2 => RoomFor::Deletions,
            _ => RoomFor::Nothing,
        }
    }

    /// A merge for room may take the `merge_bytes` that are owed, and more unless the node would be out.
    pub(crate) fn headroom(self, merge_bytes: u64) -> Headroom {
        let spare = (self.free + merge_bytes).saturating_sub(self.owed + self.margin);
        Headroom { is_short: self.is_short(), spare }
    }

    pub(crate) fn trouble(self, name: Name) -> Option<String> {
        let remedy = "delete data, make room on it, or move the node to a larger one";
        let (free, lacks) = (self.free >> 20, self.lacks(0).div_ceil(1 << 20));
        self.is_short().then(|| {
            format!("the disk of {name} has {free} MiB free, which is {lacks} too few: {remedy}")
        })
    }

    /// The most log to keep, of `log_bytes` so far: half of the room that is not owed. If the
    /// other half would be less than a margin it keeps none, since the node would then be out.
    pub(crate) fn for_log(self, log_bytes: u64) -> u64 {
        let spare = (log_bytes + self.free).saturating_sub(self.owed);
        if spare < 2 * self.margin { 0 } else { MAX_FOLLOWED_BYTES.min(spare / 2) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It owes 1000 for checkpoints and 5000 for a merge, and its margin is 400.
    fn room(free: u64) -> Room {
        Room::new(free, 6000, 100)
    }

    #[test]
    fn writes_stop_first_then_deletions_and_then_the_log() {
        assert_eq!(room(6800).allows(), RoomFor::Writes);
        assert_eq!([6799, 6600].map(|free| room(free).allows()), [RoomFor::Deletions; 2]);
        assert_eq!(room(6599).allows(), RoomFor::Nothing);
        assert!(!room(6400).is_out() && room(6399).is_out());
        assert_eq!(room(6400).headroom(5000).spare, 5000, "a node that is not out can merge");
    }

    /// A backup that is out takes no log, not even the deletions that would make room.
    #[test]
    fn log_kept_for_others_never_leaves_a_node_out_of_room() {
        for free_without_log in 6400..8000 {
            let kept = room(free_without_log).for_log(0);
            assert!(!room(free_without_log - kept).is_out(), "{kept} of {free_without_log}");
        }
    }

    #[test]
    fn a_merge_is_not_counted_twice_and_lets_no_writes_in() {
        assert_eq!(room(1700).merging(5000).allows(), RoomFor::Deletions);
        assert_eq!(room(6700).merging(4000).allows(), RoomFor::Deletions);
        assert!(room(1300).merging(5000).is_out());
    }
}
