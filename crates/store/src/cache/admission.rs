//! Which of the engine's answers enter the MVCC table.
//!
//! An object takes three times the room in the table that it takes in the engine's blocks, and most
//! of what is missed is not read again soon. So the first miss of an object is only noted, in a
//! *doorkeeper* as in TinyLFU, and the object enters the table if it is missed again before that
//! note is overwritten. A pass over cold data therefore pushes nothing out. While the runs are in memory,
//! a miss costs little more than an entry does, and the table has little room. Notes are then kept less long.
//!
//! What a writer misses it mostly goes on to replace, and caching that would be wasted. But it may also
//! read a hot key that it never writes. So a [sample](is_writers_turn) of the misses that were
//! [resolved](super::resolved) for writers go by the same rule, and the others are not noted.

use std::cell::Cell;
use std::sync::atomic::{AtomicU8, AtomicUsize, Ordering::Relaxed};

use abreast_view::prefetch::Intent;

use crate::key::Tag;
use crate::mvcc::burst::Burst;
use crate::mvcc::rows;

/// With fewer slots, a tiny node would forget nearly every miss before the next.
const MIN_BYTES: usize = 4 << 10;
/// While misses are cheap, it uses one slot in so many. See journal/decisions/late-split.md.
const NARROWING: usize = 4;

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
pub(crate) struct Doorkeeper {
    slots: Box<[AtomicU8]>,
    /// How many of them are in use.
    width: AtomicUsize,
}

impl Doorkeeper {
    pub(crate) fn new(bytes: usize) -> Self {
        let width = bytes.max(MIN_BYTES);
        Self { slots: (0..width).map(|_| AtomicU8::new(0)).collect(), width: width.into() }
    }

    /// Suits the length of its memory to the cost of a miss. A change makes it forget.
    pub(crate) fn adapt(&self, are_misses_dear: bool) {
        let all = self.slots.len();
        let width = if are_misses_dear { all } else { (all / NARROWING).max(MIN_BYTES) };
        if self.width.load(Relaxed) != width {
            self.width.store(width, Relaxed);
        }
    }

    /// An object's slot, and the mark that it leaves there, which is never zero.
    #[inline]
    fn locate(&self, tag: Tag, field: &[u8]) -> (&AtomicU8, u8) {
        let hash = tag.spread() ^ rows::head(field);
        let hash = (hash ^ (hash >> 29)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let slot = (u128::from(hash) * self.width.load(Relaxed) as u128) >> u64::BITS;
        (&self.slots[slot as usize], ((hash >> 24) as u8).max(1))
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::key::Key;

    #[test]
    fn it_forgets_sooner_while_misses_are_cheap() {
        let percent_known = [true, false].map(|are_misses_dear| {
            let doorkeeper = Doorkeeper::new(100_000);
            doorkeeper.adapt(are_misses_dear);
            let tags = (0..51_000_u32).map(|number| Key::public(&number.to_le_bytes()).tag());
            tags.clone().for_each(|tag| _ = doorkeeper.note(tag, b""));
            tags.take(1000).filter(|tag| doorkeeper.knows(*tag, b"")).count() / 10
        });
        assert!(matches!(percent_known, [55..=66, 9..=18]), "{percent_known:?}");
    }
}
