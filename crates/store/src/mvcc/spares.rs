//! Spare buffers for pages, which go from the threads that free them to those that need them.
//!
//! The allocator keeps its list of free blocks in the blocks themselves. So freeing a page that nobody
//! has used for a minute is a cache miss, and so is allocating it again. Here the lists are apart from
//! the blocks, and move between threads a *magazine* at a time, as in Bonwick's slab allocator. A
//! magazine's blocks are prefetched together.
//!
//! A small node keeps no spares. They are scattered, so when its table shrinks each may be all that keeps one of
//! the allocator's pages of 64 KiB. That came to 30 MiB.

use std::cell::RefCell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use abreast_view::prefetch::Intent;
use arrayvec::ArrayVec;
use parking_lot::Mutex;

/// The sizes that a page grows through. Each is one of the allocator's.
pub(crate) const SIZES: [usize; 5] = [64, 192, 384, 640, 896];
const MAGAZINE: usize = 16;
/// For each size. It is what a busy evictor frees between two pauses, and about 2 MB in all.
const MOST_MAGAZINES: usize = 64;
/// From this size on, a node can make up for the pages that they keep by shrinking its cache.
const LEAST_MEMORY: u64 = 512 << 20;

type Magazine = ArrayVec<Vec<u8>, MAGAZINE>;

static ARE_KEPT: AtomicBool = AtomicBool::new(false);
static DEPOT: [Mutex<Vec<Magazine>>; SIZES.len()] = [const { Mutex::new(Vec::new()) }; _];

thread_local!(static OWN: RefCell<[Magazine; SIZES.len()]> = RefCell::default());

/// Has the process keep spares from now on, if a store with so much `memory` can afford them.
pub(crate) fn keep_if_affordable(memory: u64) {
    ARE_KEPT.fetch_or(memory >= LEAST_MEMORY, Relaxed);
}

/// An empty buffer with exactly this `capacity`.
#[inline]
pub(crate) fn take(capacity: usize) -> Vec<u8> {
    let spare = with_magazine(capacity, |own, depot| {
        if own.is_empty() {
            *own = depot.try_lock()?.pop()?;
            own.iter().for_each(|spare| Intent::Write.prefetch_line(spare.as_ptr()));
        }
        own.pop()
    });
    spare.flatten().unwrap_or_else(|| Vec::with_capacity(capacity))
}

/// Keeps `buffer` for [`take`], or else frees it.
#[inline]
pub(crate) fn give(mut buffer: Vec<u8>) {
    buffer.clear();
    with_magazine(buffer.capacity(), |own, depot| {
        if own.is_full() {
            let full = own.take();
            if let Some(mut depot) = depot.try_lock().filter(|it| it.len() < MOST_MAGAZINES) {
                depot.push(full);
            }
        }
        own.push(buffer);
    });
}

/// There is none for other sizes, on a small node, or in a thread that is ending.
#[inline(always)]
fn with_magazine<T>(
    capacity: usize,
    work: impl FnOnce(&mut Magazine, &Mutex<Vec<Magazine>>) -> T,
) -> Option<T> {
    let size =
        SIZES.iter().position(|size| *size == capacity).filter(|_| ARE_KEPT.load(Relaxed))?;
    OWN.try_with(|own| work(&mut own.borrow_mut()[size], &DEPOT[size])).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It needs a process in which no large store is opened, as nextest gives it.
    #[test]
    fn spares_are_empty_and_of_the_right_size_in_any_thread_and_a_small_node_keeps_none() {
        let sizes = || [0, 1, 128, 4096].into_iter().chain(SIZES).cycle().take(20_000);
        let cycle = move || {
            let mut buffers = Vec::from_iter(sizes().map(take));
            for (buffer, size) in buffers.iter_mut().zip(sizes()) {
                assert_eq!((buffer.len(), buffer.capacity()), (0, size));
                buffer.resize(size, 1);
            }
            buffers.into_iter().for_each(give);
        };
        for (memory, magazines) in [(48 << 20, 0..=0), (LEAST_MEMORY, 1..=MOST_MAGAZINES)] {
            keep_if_affordable(memory);
            (0..3).for_each(|_| std::thread::spawn(cycle).join().unwrap());
            assert!(DEPOT.iter().all(|depot| magazines.contains(&depot.lock().len())));
        }
    }
}
