//! A hash table from tags to small numbers, in which a lookup costs one cache miss.
//!
//! The usual table keeps its control bytes apart from its slots, so a lookup waits for memory
//! twice, and only the first address can be prefetched. Here a slot is one word, and where it lies
//! follows from the tag alone. The caller compares the keys, since several may share a tag.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use abreast_view::prefetch::Intent;

use crate::key::Tag;

/// A slot is 24 bits of the tag, which are never all zero, one bit for "used", and the value.
pub(crate) const VALUE_BITS: u32 = 39;
const VALUE: u64 = (1 << VALUE_BITS) - 1;
const USED: u64 = 1 << VALUE_BITS;
const MARK_SHIFT: u32 = VALUE_BITS + 1;
const EMPTY: u64 = 0;
const MIN_SLOTS: usize = 8;

/// Where an entry lies, until the next insertion or removal.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Place(usize);

/// Open addressing with linear probing, at most three quarters full.
#[derive(Debug, Default)]
pub(crate) struct Index {
    /// Atomic only so that readers can note a use.
    slots: Box<[AtomicU64]>,
    len: usize,
}

fn mark_of(tag: Tag) -> u64 {
    u64::from(tag.bits() >> 8).max(1)
}

impl Index {
    pub(crate) fn bytes(&self) -> usize {
        size_of_val(&*self.slots)
    }

    /// Marks keep their order, so resizing reads and writes in order too.
    #[inline]
    fn home(&self, mark: u64) -> usize {
        ((mark * self.slots.len() as u64) >> (u64::BITS - MARK_SHIFT)) as usize
    }

    #[inline]
    fn after(&self, at: usize) -> usize {
        if at + 1 == self.slots.len() { 0 } else { at + 1 }
    }

    #[inline]
    pub(crate) fn prefetch(&self, tag: Tag, intent: Intent) {
        let home = self.home(mark_of(tag));
        intent.prefetch(&self.slots[home..self.slots.len().min(home + 4)]);
    }

    /// The entries that may have `tag`.
    #[inline]
    pub(crate) fn candidates(&self, tag: Tag) -> impl Iterator<Item = (Place, u64)> {
        let mark = mark_of(tag);
        let mut at = self.home(mark);
        std::iter::from_fn(move || {
            loop {
                let (place, slot) = (Place(at), self.slots.get(at)?.load(Relaxed));
                if slot == EMPTY {
                    return None;
                }
                at = self.after(at);
                if slot >> MARK_SHIFT == mark {
                    return Some((place, slot & VALUE));
                }
            }
        })
    }

    /// The place of an entry that is known to be here.
    pub(crate) fn place_of(&self, tag: Tag, value: u64) -> Place {
        self.candidates(tag).find(|(_, found)| *found == value).expect("it is indexed").0
    }

    #[inline]
    pub(crate) fn insert(&mut self, tag: Tag, value: u64) {
        self.len += 1;
        if self.len * 4 > self.slots.len() * 3 {
            self.resize();
        }
        self.put(mark_of(tag) << MARK_SHIFT | value);
    }

    #[inline]
    fn put(&mut self, slot: u64) {
        let mut at = self.home(slot >> MARK_SHIFT);
        while *self.slots[at].get_mut() != EMPTY {
            at = self.after(at);
        }
        *self.slots[at].get_mut() = slot;
    }

    #[cold]
    fn resize(&mut self) {
        let slots = (0..(self.len * 2).max(MIN_SLOTS)).map(|_| AtomicU64::new(EMPTY));
        for slot in std::mem::replace(&mut self.slots, slots.collect()) {
            match slot.into_inner() {
                EMPTY => {}
                slot => self.put(slot),
            }
        }
    }

    #[inline]
    pub(crate) fn set(&mut self, place: Place, value: u64) {
        let slot = self.slots[place.0].get_mut();
        *slot = *slot & !VALUE | value;
    }

    /// Closes the gap with the entries behind it, so that there are no tombstones.
    pub(crate) fn remove(&mut self, Place(mut gap): Place) {
        let mut at = self.after(gap);
        while let slot @ 1.. = *self.slots[at].get_mut() {
            let distance_from =
                |from| if from <= at { at - from } else { at + self.slots.len() - from };
            if distance_from(self.home(slot >> MARK_SHIFT)) >= distance_from(gap) {
                *self.slots[gap].get_mut() = slot;
                gap = at;
            }
            at = self.after(at);
        }
        *self.slots[gap].get_mut() = EMPTY;
        self.len -= 1;
        if self.len * 8 < self.slots.len() && self.slots.len() > MIN_SLOTS {
            self.resize();
        }
    }

    /// Notes a use, without taking the cache line from other readers if it is noted already.
    #[inline]
    pub(crate) fn touch(&self, place: Place) {
        let slot = self.slots[place.0].load(Relaxed);
        if slot & USED == 0 {
            self.slots[place.0].store(slot | USED, Relaxed);
        }
    }

    /// Whether the entry has been touched since this was last asked.
    pub(crate) fn take_used(&mut self, place: Place) -> bool {
        let slot = self.slots[place.0].get_mut();
        std::mem::replace(slot, *slot & !USED) & USED != 0
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Few tags, at both ends of the table, so that runs are long and wrap around.
        #[test]
        fn finds_exactly_what_is_in_it(values in prop::collection::vec(0..60_u64, 0..400)) {
            let tag = |value: u64| Tag::of((value % 20).wrapping_sub(10) << 25);
            let (mut index, mut present) = (Index::default(), [false; 60]);
            for value in values {
                if present[value as usize] {
                    index.remove(index.place_of(tag(value), value));
                } else {
                    index.insert(tag(value), value);
                }
                present[value as usize] ^= true;
                for value in 0..60 {
                    let found = index.candidates(tag(value)).filter(|entry| entry.1 == value);
                    prop_assert_eq!(found.count(), usize::from(present[value as usize]));
                }
            }
        }
    }
}
