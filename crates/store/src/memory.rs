//! The shards, and the count of the memory that they use.

use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicIsize, Ordering};
use std::time::Duration;

use abreast_log::Position;
use crossbeam_utils::CachePadded;
use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};

use crate::filter::Filter;
use crate::key::SHARDS;
use crate::shard::Shard;

/// A shard tells the total of its growth in steps of this size, so that writers seldom meet there.
const REPORT_BYTES: isize = 1024;

pub(crate) struct Memory {
    shards: Box<[CachePadded<RwLock<Shard>>]>,
    bytes: CachePadded<AtomicIsize>,
}

impl Memory {
    pub(crate) fn new(checkpointed: Position, filter_bytes: usize) -> Self {
        let filter = || Filter::new(filter_bytes / SHARDS, checkpointed == Position::ZERO);
        let shards = (0..SHARDS).map(|_| RwLock::new(Shard::new(checkpointed, filter())).into());
        Self { shards: shards.collect(), bytes: CachePadded::default() }
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.bytes.load(Ordering::Relaxed).max(0) as u64
    }

    pub(crate) fn read(&self, shard: usize) -> RwLockReadGuard<'_, Shard> {
        self.shards[shard].read()
    }

    pub(crate) fn read_within(
        &self,
        shard: usize,
        limit: Duration,
    ) -> Option<RwLockReadGuard<'_, Shard>> {
        self.shards[shard].try_read_for(limit)
    }

    pub(crate) fn write(&self, shard: usize) -> ShardGuard<'_> {
        self.guard(self.shards[shard].write())
    }

    pub(crate) fn try_write(&self, shard: usize) -> Option<ShardGuard<'_>> {
        self.shards[shard].try_write().map(|shard| self.guard(shard))
    }

    pub(crate) fn write_within(&self, shard: usize, limit: Duration) -> Option<ShardGuard<'_>> {
        self.shards[shard].try_write_for(limit).map(|shard| self.guard(shard))
    }

    fn guard<'a>(&'a self, shard: RwLockWriteGuard<'a, Shard>) -> ShardGuard<'a> {
        ShardGuard { shard, total: &self.bytes }
    }
}

/// A shard locked for writing. Dropping it reports the shard's growth.
pub(crate) struct ShardGuard<'a> {
    shard: RwLockWriteGuard<'a, Shard>,
    total: &'a AtomicIsize,
}

impl ShardGuard<'_> {
    /// Lets whoever is waiting for the shard go first.
    pub(crate) fn give_way(&mut self) {
        RwLockWriteGuard::bump(&mut self.shard);
    }
}

impl Deref for ShardGuard<'_> {
    type Target = Shard;

    fn deref(&self) -> &Shard {
        &self.shard
    }
}

impl DerefMut for ShardGuard<'_> {
    fn deref_mut(&mut self) -> &mut Shard {
        &mut self.shard
    }
}

impl Drop for ShardGuard<'_> {
    fn drop(&mut self) {
        if self.shard.growth.abs() >= REPORT_BYTES {
            self.total.fetch_add(std::mem::take(&mut self.shard.growth), Ordering::Relaxed);
        }
    }
}
