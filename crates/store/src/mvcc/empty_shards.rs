//! The shards that are known to have no keys, which a listing passes over without locking them.
//!
//! A listing marks a shard while it holds that shard's lock, and whoever next locks the shard for
//! writing removes the mark before unlocking it. See journal/decisions/every-family.md.

use std::sync::atomic::{AtomicU64, Ordering};

use abreast_log::Position;

use crate::key::SHARDS;

pub(crate) struct EmptyShards {
    /// A bit for each shard. Writers read only these few cache lines.
    marks: Box<[AtomicU64]>,
    /// For each marked shard, a position from which on it has had no keys.
    since: Box<[AtomicU64]>,
}

impl EmptyShards {
    pub(super) fn new() -> Self {
        let zeros = |count| (0..count).map(|_| AtomicU64::new(0)).collect();
        Self { marks: zeros(SHARDS / 64), since: zeros(SHARDS) }
    }

    #[inline]
    fn word_and_bit(&self, shard: usize) -> (&AtomicU64, u64) {
        (&self.marks[shard / 64], 1 << (shard % 64))
    }

    /// The caller must have locked the shard, which had no keys at `since` and has no later header.
    pub(crate) fn mark(&self, shard: usize, since: Position) {
        let (word, bit) = self.word_and_bit(shard);
        self.since[shard].store(since.0, Ordering::Relaxed);
        word.fetch_or(bit, Ordering::Release);
    }

    /// The caller must have locked the shard for writing.
    #[inline]
    pub(super) fn unmark(&self, shard: usize) {
        let (word, bit) = self.word_and_bit(shard);
        if word.load(Ordering::Relaxed) & bit != 0 {
            word.fetch_and(!bit, Ordering::Release);
        }
    }

    /// Whether the shard has no keys at `position`, leaving aside the writes of whoever has it locked.
    #[inline]
    pub(super) fn contains(&self, shard: usize, position: Position) -> bool {
        let (word, bit) = self.word_and_bit(shard);
        word.load(Ordering::Acquire) & bit != 0
            && self.since[shard].load(Ordering::Relaxed) <= position.0
    }
}
