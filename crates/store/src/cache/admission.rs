//! Which of the engine's answers enter the MVCC table.
//!
//! An object takes three times the room in the table that it takes in the engine's blocks, and most
//! of what is missed is not read again soon. So the first miss of an object is only noted, in a
//! *doorkeeper* as in TinyLFU, and the object enters the table if it is missed again before that
//! note is overwritten. A pass over cold data therefore pushes nothing out.
//!
//! What a writer misses it mostly goes on to replace, and caching that would be wasted. But it may also
//! read a hot key that it never writes. So a [sample](is_writers_turn) of the misses that were
//! [resolved](super::resolved) for writers go by the same rule, and the others are not noted.

use std::cell::Cell;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use abreast_view::prefetch::Intent;

use crate::key::Tag;
use crate::mvcc::burst::Burst;
use crate::mvcc::rows;

/// With fewer slots, a tiny node would forget nearly every miss before the next.
const MIN_BYTES: usize = 4 << 10;

/// How much an answer is wanted in the table, which says how far beyond its room it may take that.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Need {
    /// It may be read again.
    Slight,
    /// A request is about to read it, or it is an empty range, which takes next to no room and may
    /// have cost the engine many tombstones.
    Pressing,
}

/// True for one call in 16, in no pattern that a client's requests could fall in step with.
#[inline]
pub(super) fn is_writers_turn() -> bool {
    thread_local!(static PHASE: Cell<u32> = const { Cell::new(0) });
    PHASE.set(PHASE.get().wrapping_add(0x9e37_79b9));
    PHASE.get() >> 28 == 0
}

/// A direct-mapped table with one byte of each missed object's hash. It takes no lock, since a race
/// or a collision only admits an object one miss sooner or later.
pub(crate) struct Doorkeeper(Box<[AtomicU8]>);

impl Doorkeeper {
    pub(crate) fn new(bytes: usize) -> Self {
        Self((0..bytes.max(MIN_BYTES)).map(|_| AtomicU8::new(0)).collect())
    }

    /// An object's slot, and the mark that it leaves there, which is never zero.
    #[inline]
    fn locate(&self, tag: Tag, field: &[u8]) -> (&AtomicU8, u8) {
        let hash = tag.spread() ^ rows::head(field);
        let hash = (hash ^ (hash >> 29)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let slot = (u128::from(hash) * self.0.len() as u128) >> u64::BITS;
        (&self.0[slot as usize], ((hash >> 24) as u8).max(1))
    }

    #[inline]
    pub(crate) fn prefetch(&self, tag: Tag, field: &[u8], burst: &mut Burst) {
        burst.add(self.locate(tag, field).0, Intent::Write);
    }

    /// Whether the object's next miss will admit it.
    #[inline]
    pub(crate) fn knows(&self, tag: Tag, field: &[u8]) -> bool {
        let (slot, mark) = self.locate(tag, field);
        slot.load(Relaxed) == mark
    }

    /// Notes that an object was wanted, and says whether it has been noted before, of late.
    #[inline]
    pub(crate) fn note(&self, tag: Tag, field: &[u8]) -> bool {
        let (slot, mark) = self.locate(tag, field);
        let is_repeated = slot.load(Relaxed) == mark;
        slot.store(mark, Relaxed);
        is_repeated
    }
}
