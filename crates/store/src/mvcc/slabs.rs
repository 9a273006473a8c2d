//! A slab allocator for chunks, which gives memory back when the table shrinks.
//!
//! As the engine's indexes grow, the table has to make room for them. The general allocator reuses
//! the places of freed chunks in no particular order, so each of its pages keeps a few chunks, and
//! none is ever free for anything else. This one is *address-ordered first fit*: a new chunk goes in
//! the lowest slab that has room. Eviction frees or moves nearly every chunk in each lap, so the
//! higher slabs empty, and go back to the general allocator whole.

#![expect(unsafe_code, reason = "it hands out parts of its allocations")]

use std::alloc::{Layout, alloc, dealloc, handle_alloc_error};
use std::collections::{BTreeMap, BTreeSet};
use std::ptr::NonNull;

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;

use crate::mvcc::chunks::MAX_CHUNK;

/// Each size has this many pools, so that threads seldom meet at one.
pub(super) const LANES: usize = 8;
/// Nodes with smaller chunks have too little memory to spare for slabs that are partly used.
const MIN_CHUNK: usize = 4 << 10;
const SIZES: usize = (MAX_CHUNK / MIN_CHUNK).ilog2() as usize + 1;
/// The general allocator adds 64 KiB to each.
const SLAB: usize = 2 << 20;

static POOLS: [[CachePadded<Mutex<Pool>>; LANES]; SIZES] =
    [const { [const { CachePadded::new(Mutex::new(Pool::new())) }; LANES] }; SIZES];

/// Gives `bytes` of uninitialized memory, aligned for a `u64`.
pub(super) fn allocate(bytes: usize, lane: usize) -> NonNull<u8> {
    match pool(bytes, lane) {
        Some(pool) => pool.lock().take(bytes),
        None => allocate_alone(bytes),
    }
}

/// # Safety
///
/// `start` must come from [`allocate`] with the same `bytes` and `lane`, and is not to be used again.
pub(super) unsafe fn free(start: NonNull<u8>, bytes: usize, lane: usize) {
    let unused = match pool(bytes, lane) {
        Some(pool) => pool.lock().give_back(start, bytes).map(|slab| (slab, SLAB)),
        None => Some((start, bytes)),
    };
    if let Some((start, bytes @ 1..)) = unused {
        // SAFETY: it came from `allocate_alone` with this size, and no part of it is in use.
        unsafe { dealloc(start.as_ptr(), layout(bytes)) };
    }
}

/// Only the sizes of shared chunks have pools.
fn pool(bytes: usize, lane: usize) -> Option<&'static Mutex<Pool>> {
    let is_usual = bytes.is_power_of_two() && (MIN_CHUNK..=MAX_CHUNK).contains(&bytes);
    is_usual.then(|| &*POOLS[(bytes / MIN_CHUNK).ilog2() as usize][lane])
}

fn layout(bytes: usize) -> Layout {
    Layout::from_size_align(bytes, size_of::<u64>()).expect("a record is far below 4 GiB")
}

fn allocate_alone(bytes: usize) -> NonNull<u8> {
    if bytes == 0 {
        return NonNull::<u64>::dangling().cast();
    }
    // SAFETY: the size is not zero.
    NonNull::new(unsafe { alloc(layout(bytes)) })
        .unwrap_or_else(|| handle_alloc_error(layout(bytes)))
}

/// Slabs for chunks of one size.
struct Pool {
    /// Each slab's free places, by its start.
    slabs: BTreeMap<NonNull<u8>, Vec<u16>>,
    /// Those that have any.
    with_room: BTreeSet<NonNull<u8>>,
}

// SAFETY: it owns its slabs, and never reads or writes them.
unsafe impl Send for Pool {}

impl Pool {
    const fn new() -> Self {
        Self { slabs: BTreeMap::new(), with_room: BTreeSet::new() }
    }

    fn take(&mut self, bytes: usize) -> NonNull<u8> {
        let slab = self.with_room.first().copied().unwrap_or_else(|| {
            let slab = allocate_alone(SLAB);
            self.with_room.insert(slab);
            slab
        });
        let free = self.slabs.entry(slab).or_insert_with(|| (0..(SLAB / bytes) as u16).collect());
        let place = usize::from(free.pop().expect("it has room"));
        if free.is_empty() {
            self.with_room.pop_first();
        }
        // SAFETY: the place is within the slab.
        unsafe { slab.add(place * bytes) }
    }

    /// Returns the chunk's slab, if that is now empty.
    fn give_back(&mut self, chunk: NonNull<u8>, bytes: usize) -> Option<NonNull<u8>> {
        let (&slab, free) = self.slabs.range_mut(..=chunk).next_back().expect("it has a slab");
        free.push(((chunk.addr().get() - slab.addr().get()) / bytes) as u16);
        if free.len() < SLAB / bytes {
            self.with_room.insert(slab);
            return None;
        }
        self.slabs.remove(&slab);
        self.with_room.remove(&slab);
        Some(slab)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn a_table_that_has_halved_takes_half_of_the_slabs_after_one_more_lap() {
        for bytes in [MIN_CHUNK, MAX_CHUNK] {
            let (mut pool, each) = (Pool::new(), SLAB / bytes);
            let give_back = |pool: &mut Pool, chunk| {
                if let Some(slab) = pool.give_back(chunk, bytes) {
                    // SAFETY: as in `free`.
                    unsafe { dealloc(slab.as_ptr(), layout(SLAB)) };
                }
            };
            let mut chunks: VecDeque<_> = (0..100 * each).map(|_| pool.take(bytes)).collect();
            chunks.make_contiguous().shuffle(&mut SmallRng::seed_from_u64(1));
            chunks.drain(..50 * each).for_each(|chunk| give_back(&mut pool, chunk));
            assert_eq!(pool.slabs.len(), 100);
            for _ in 0..chunks.len() {
                give_back(&mut pool, chunks.pop_front().unwrap());
                chunks.push_back(pool.take(bytes));
            }
            assert_eq!(pool.slabs.len(), 50);

            let mut starts: Vec<_> = chunks.iter().map(|chunk| chunk.addr().get()).collect();
            starts.sort_unstable();
            assert!(starts.windows(2).all(|pair| pair[0] + bytes <= pair[1]));
            chunks.into_iter().for_each(|chunk| give_back(&mut pool, chunk));
            assert!(pool.slabs.is_empty() && pool.with_room.is_empty());
        }
    }
}
