//! Which of a shard's keys may be in the engine and not in memory.
//!
//! About a third of writes make a new key, and each must first learn that it is new. In a store that
//! started empty, whatever is not in memory has been evicted, so a filter of the evictions tells
//! that with one cache miss. A store that started with data would have to read all its keys first,
//! so it asks the engine instead. Its filter is small, and only tells `WATCH` which collections
//! have been evicted.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use abreast_view::prefetch::Intent;

use crate::key::Tag;
use crate::mvcc::burst::Burst;

/// A Bloom filter that keeps each key's bits in one word. When overfull it says "maybe" too often,
/// which costs time and nothing else. Keys are added under the shard's lock, and looked up without it.
#[derive(Debug)]
pub(crate) struct Filter {
    /// There are none until the first key is added.
    words: OnceLock<Box<[AtomicU64]>>,
    size: u32,
    /// The engine was empty at the start, so this covers every key that memory lacks.
    is_complete: bool,
}

impl Filter {
    pub(crate) fn new(bytes: usize, engine_is_empty: bool) -> Self {
        Self {
            words: OnceLock::new(),
            size: (bytes / 8).max(1) as u32,
            is_complete: engine_is_empty,
        }
    }

    #[inline]
    fn locate(&self, tag: Tag) -> (usize, u64) {
        let hash = tag.spread();
        let word = ((hash >> 32) * self.size as u64) >> 32;
        let hash = (hash ^ (hash >> 29)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        (word as usize, (0..4).fold(0, |bits, i| bits | 1 << ((hash >> (40 + 6 * i)) & 63)))
    }

    /// Makes its words now, which spares [`add`](Self::add) making them under the shard's lock.
    #[inline]
    pub(crate) fn allocate(&self) -> &[AtomicU64] {
        // Written one by one, so that the memory is touched now too.
        self.words.get_or_init(|| (0..self.size).map(|_| std::hint::black_box(0).into()).collect())
    }

    #[inline]
    pub(crate) fn add(&self, tag: Tag) {
        let (word, bits) = self.locate(tag);
        let word = &self.allocate()[word];
        word.store(word.load(Relaxed) | bits, Relaxed);
    }

    /// Adds an evicted header, unless [`may_hold`](Self::may_hold) says yes to everything anyway.
    pub(crate) fn add_header(&self, tag: Tag) {
        if self.is_complete {
            self.add(tag);
        }
    }

    #[inline]
    pub(crate) fn prefetch(&self, tag: Tag, burst: &mut Burst) {
        if let Some(words) = self.words.get().filter(|_| self.is_complete) {
            burst.add(&words[self.locate(tag).0], Intent::Read);
        }
    }

    /// Whether the engine has to be asked for something that memory lacks.
    #[inline]
    pub(crate) fn may_hold(&self, tag: Tag) -> bool {
        !self.is_complete || self.may_have_evicted(tag)
    }

    /// Whether `tag` may have been [added](Self::add) since the start.
    #[inline]
    pub(crate) fn may_have_evicted(&self, tag: Tag) -> bool {
        self.words.get().is_some_and(|words| {
            let (word, bits) = self.locate(tag);
            words[word].load(Relaxed) & bits == bits
        })
    }

    /// Adds every key that there could be.
    pub(crate) fn add_all(&self) {
        self.allocate().iter().for_each(|word| word.store(u64::MAX, Relaxed));
    }
}

/// One shard's filter. They all lie together, where readers find them without going to the shards.
#[derive(Debug)]
pub(crate) struct ShardFilter {
    pub(crate) all: Arc<[Filter]>,
    pub(crate) shard: usize,
}

impl std::ops::Deref for ShardFilter {
    type Target = Filter;

    #[inline]
    fn deref(&self) -> &Filter {
        &self.all[self.shard]
    }
}

impl From<Filter> for ShardFilter {
    fn from(filter: Filter) -> Self {
        Self { all: Arc::new([filter]), shard: 0 }
    }
}
