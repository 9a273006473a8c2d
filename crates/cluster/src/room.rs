//! Keeps a disk from filling up, since a node whose write fails has to exit.
//!
//! A primary that is *short* of room hands over, or else refuses writes. That is well before any
//! node is *out* of room, so that the cluster can still elect a primary and serve reads. A backup
//! that is out takes no more of the log. All of this ends by itself once there is room again.

use abreast_replication::Name;
use serde::{Deserialize, Serialize};

/// What the log may grow by before a refusal takes effect, and then some.
const MARGIN_SEGMENTS: u64 = 4;
/// The most log that is kept for a member that is following, or is being rebuilt.
const MAX_FOLLOWED_BYTES: u64 = 64 << 30;

/// How a node's disk stands, in bytes. One that has not been measured is not short.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Room {
    free: u64,
    /// What the node may write with no more log coming: its next checkpoints, and a merge.
    owed: u64,
    margin: u64,
}

impl Room {
    pub(crate) fn new(free: u64, owed: u64, segment_bytes: u64) -> Self {
        Self { free, owed, margin: MARGIN_SEGMENTS * segment_bytes }
    }

    /// What must be freed before `bytes` more could be written without making the node short.
    pub(crate) fn lacks(self, bytes: u64) -> u64 {
        (self.owed + 2 * self.margin + bytes).saturating_sub(self.free)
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

    pub(crate) fn trouble(self, name: Name) -> Option<String> {
        let remedy = "make room on it, or move the node to a larger one";
        let (free, lacks) = (self.free >> 20, self.lacks(0).div_ceil(1 << 20));
        self.is_short().then(|| {
            format!("the disk of {name} has {free} MiB free, which is {lacks} too few: {remedy}")
        })
    }

    /// The most log to keep, of `log_bytes` so far. No other's need is worth filling this disk.
    pub(crate) fn for_log(self, log_bytes: u64) -> u64 {
        let spare = (log_bytes + self.free).saturating_sub(self.owed + 2 * self.margin);
        MAX_FOLLOWED_BYTES.min(spare / 2)
    }
}
