//! Waiting for several cache misses at once.
//!
//! Finding an object is a chain of loads, each of which misses the cache and needs the one before:
//! the hash table's control bytes, its slot, and the rows that the slot points to. That waiting
//! was most of what replay and checkpoints cost. Both know many keys in advance, as does a connection that has read a pipeline, so they take a
//! group of them down the chain together, one [`Link`] at a time, before working on any. Nothing
//! here changes a result.

use std::cell::RefCell;
use std::hint::black_box;

use abreast_view::HEADER;

use smallvec::SmallVec;

use crate::key::{Key, Tag, shard_of};
use crate::memory::Memory;
use crate::shard::Shard;

const CACHE_LINE: usize = 64;
/// Beyond this much of one allocation, the processor sees the pattern by itself.
const MOST_BYTES: usize = 1024;

/// One of the loads on the way to an object.
#[derive(Clone, Copy)]
pub(crate) enum Link {
    Control,
    Slot,
    /// A header's rows, or a collection.
    Target,
}

impl Link {
    pub(crate) const ALL: [Self; 3] = [Self::Control, Self::Slot, Self::Target];
}

/// Starts loading `value` into the cache, and does not wait.
#[inline]
pub(crate) fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let skew = start.addr() % CACHE_LINE;
    for offset in (0..skew + size_of_val(value).min(MOST_BYTES)).step_by(CACHE_LINE) {
        prefetch_line(start.wrapping_sub(skew).wrapping_add(offset));
    }
}

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "the standard library has no safe prefetch yet")]
#[inline]
fn prefetch_line(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has SSE, and a prefetch of any address is only a hint.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_: *const u8) {}

/// Keys that are about to be read or written, for [`Store::warm`](crate::Store::warm).
#[derive(Debug, Default)]
pub struct Upcoming(SmallVec<[u64; Self::MOST]>);

impl Upcoming {
    /// About as many misses as a core can have under way.
    const MOST: usize = 32;

    /// Adds a key, if there is room.
    pub fn add(&mut self, key: &[u8]) {
        if !self.is_full() {
            self.0.push(Key::new(key).hash);
        }
    }

    /// Adds a member of a key, or the place where a scan will start. The key is added separately.
    pub fn add_member(&mut self, _key: &[u8], _field: &[u8]) {}

    /// Whether more keys would be ignored.
    pub fn is_full(&self) -> bool {
        self.0.len() == Self::MOST
    }

    /// Whether the keys of one more transaction would probably not fit.
    pub fn is_nearly_full(&self) -> bool {
        self.0.len() >= Self::MOST * 3 / 4
    }

    pub(crate) fn warm(mut self, memory: &Memory) {
        thread_local!(static RECENT: RefCell<[u32; 256]> = const { RefCell::new([0; 256]) });
        // A key that comes up often is in the cache already, and its shard is wanted by others.
        RECENT.with_borrow_mut(|recent| {
            self.0.retain(|hash| {
                let (slot, mark) = (usize::from(*hash as u8), (*hash >> 8) as u32);
                std::mem::replace(&mut recent[slot], mark) != mark
            });
        });
        if self.0.len() < 2 {
            return;
        }
        self.0.iter().for_each(|hash| memory.prefetch(shard_of(*hash)));
        let lock = |hash: &u64| Some((memory.try_read(shard_of(*hash))?, Tag::of(*hash)));
        let shards: SmallVec<[_; Self::MOST]> = self.0.iter().filter_map(lock).collect();
        shards.iter().for_each(|(shard, tag)| shard.on_disk.prefetch(*tag));
        for link in Link::ALL {
            shards.iter().for_each(|(shard, tag)| shard.prefetch_header(*tag, link));
        }
    }
}

impl Shard {
    /// Starts loading `link` for a write of an object. The links before it should have arrived.
    #[inline]
    pub(crate) fn prefetch_write(&self, key: Key<'_>, field: &[u8], link: Link) {
        if field != HEADER {
            return self.prefetch_collection(key.tag(), link);
        }
        self.prefetch_header(key.tag(), link);
        if let Link::Control = link {
            self.on_disk.prefetch(key.tag());
            self.listed_headers.last().inspect(|end| prefetch(*end));
        }
    }

    /// Starts loading what a command on a key reads first, whose slots are probably in the cache.
    #[inline]
    pub(crate) fn prefetch_key(&self, tag: Tag) {
        prefetch(&self.growth);
        self.prefetch_header(tag, Link::Target);
        self.prefetch_collection(tag, Link::Target);
    }

    #[inline]
    pub(crate) fn prefetch_header(&self, tag: Tag, link: Link) {
        // Making the iterator loads the control bytes, and no branch waits for them.
        let mut slots = self.headers.iter_hash(tag.spread());
        match link {
            Link::Control => drop(black_box(slots)),
            Link::Slot => slots.next().into_iter().for_each(prefetch),
            Link::Target => slots.next().into_iter().for_each(|header| header.rows.prefetch()),
        }
    }

    #[inline]
    fn prefetch_collection(&self, tag: Tag, link: Link) {
        let mut slots = self.collections.iter_hash(tag.spread());
        match link {
            Link::Control => drop(black_box(slots)),
            Link::Slot => slots.next().into_iter().for_each(prefetch),
            Link::Target => slots.next().into_iter().for_each(|(_, found)| prefetch(&**found)),
        }
    }
}
