//! Reading headers without their shards' locks.
//!
//! A lock costs a reader two atomic operations and a cache line that other cores keep taking. Most
//! reads need only a key's newest version, and the index points straight at that. So they go through
//! the index alone, and fall back to the lock when that is not enough.
//!
//! **The answer is right.** A reader takes its position first. Every write up to there is then in the
//! index, unless a transaction is still installing it, and [`LockFree::get`] checks for that. If the
//! newest version is no later than the position, it is the one to read. A key that the index lacks
//! has no header unless it was evicted, and the evictor adds it to the filter before it removes it.
//!
//! **The memory stays.** Chunks and bucket arrays are freed by *epoch-based reclamation*. A writer
//! first makes them unreachable, and they are freed once every reader from before has unpinned.

use abreast_log::Position;

use crate::key::{Key, Tag, are_equal};
use crate::mvcc::index::{Buckets, Place};
use crate::mvcc::memory::Memory;
use crate::mvcc::versions::Stored;

#[cfg(test)]
mod tests;

/// A pinned view of the headers. No memory of theirs is freed while it lasts, so it must be brief.
pub(crate) struct LockFree<'a> {
    memory: &'a Memory,
    _pin: crossbeam_epoch::Guard,
}

#[expect(unsafe_code, reason = "the epoch, and not a borrow, keeps this memory")]
impl<'a> LockFree<'a> {
    #[inline]
    pub(crate) fn new(memory: &'a Memory) -> Self {
        Self { memory, _pin: crossbeam_epoch::pin() }
    }

    #[inline(always)]
    fn buckets(&self, shard: usize) -> Buckets<'_> {
        // SAFETY: they were current after the pin was taken, so they are not freed before it ends.
        // All their words are atomic.
        Buckets(unsafe { &*self.memory.directory.buckets(shard) })
    }

    /// The first newest version with `tag` that `accept` does.
    #[inline(always)]
    fn search(
        &self,
        (shard, tag): (usize, Tag),
        accept: impl Fn(Stored<'_>) -> bool,
    ) -> Option<(Buckets<'_>, Place, Stored<'_>)> {
        // SAFETY: a chunk is retired only when the current buckets no longer point into it. These were
        // current after the pin was taken, so its chunk was not retired before that.
        let version = |bits| unsafe { Stored::from_bits(bits) };
        let buckets = self.buckets(shard);
        let (place, found) = buckets.find(tag, |bits| version(bits).filter(|it| accept(*it)))?;
        Some((buckets, place, found))
    }

    /// A guess at the newest version of a key with `tag`, to be prefetched.
    #[inline(always)]
    pub(crate) fn likely(&self, shard: usize, tag: Tag) -> Option<Stored<'_>> {
        self.search((shard, tag), |_| true).map(|(.., version)| version)
    }

    /// Whether the table is known to have no version of a key's header.
    #[inline]
    pub(crate) fn lacks(&self, key: Key<'_>) -> bool {
        !self.memory.is_in_transaction(key.shard()) && self.likely(key.shard(), key.tag()).is_none()
    }

    /// A key's header at a published `position`, unless it takes the lock to tell. The caller must
    /// check afterwards that no checkpoint has passed that position.
    #[inline(always)]
    pub(crate) fn get(&self, key: Key<'_>, position: Position) -> Option<Option<&[u8]>> {
        if self.memory.is_in_transaction(key.shard()) {
            None
        } else {
            self.get_spared(key, position)
        }
    }

    /// The same, for a key that the transaction which has its shard is known not to write.
    #[inline(always)]
    pub(crate) fn get_spared(&self, key: Key<'_>, position: Position) -> Option<Option<&[u8]>> {
        let (memory, shard) = (self.memory, key.shard());
        let is_it = |version: Stored<'_>| are_equal(version.key(), key.bytes);
        let Some((buckets, place, version)) = self.search((shard, key.tag()), is_it) else {
            return (!memory.filters[shard].may_hold(key.tag())).then_some(None);
        };
        buckets.touch(place);
        (memory.last_wipe()..=position).contains(&version.position()).then(|| version.value())
    }
}
