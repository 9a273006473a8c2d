//! Validates what transactions have [peeked](abreast_view::Objects::peek) at.
//!
//! Some objects, such as a function's code, are read by very many transactions and are seldom written.
//! Locking them would make all those run in turn. So a reader *pins* the object before it peeks, and a
//! writer says which objects it *unpins*. Both take their positions under one lock, which the readers
//! share. A reader is outdated if what it has pinned has been unpinned since.
//!
//! A writer installs its writes after that, but still has their shard locked, and a peek waits for it.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use abreast_log::Refusal;
use crossbeam_utils::sync::ShardedLock;
use smallvec::SmallVec;

/// A table's objects share so many slots, so now and then a reader runs again for nothing.
const SLOTS: u64 = 256;
const NO_PANIC: &str = "a panic stops the process";

/// Some of a table's objects or, with no number, the table as a whole.
type Slot = (&'static [u8], Option<u64>);
/// How often each slot has been unpinned.
type Counts = BTreeMap<Slot, u64>;

#[derive(Default)]
pub(crate) struct PinCounts(ShardedLock<Counts>);

fn slot_of(table: &'static [u8], field: Option<&[u8]>) -> Slot {
    (table, field.map(|it| BuildHasherDefault::<DefaultHasher>::new().hash_one(it) % SLOTS))
}

fn count(counts: &Counts, slot: Slot) -> u64 {
    counts.get(&slot).copied().unwrap_or(0)
}

/// What one transaction has pinned and unpinned. Most do neither.
#[derive(Default)]
pub(crate) struct Pins(Option<Box<Slots>>);

#[derive(Default)]
struct Slots {
    /// Each with its count from before the peek.
    pinned: SmallVec<[(Slot, u64); 4]>,
    unpinned: BTreeSet<Slot>,
}

impl Slots {
    fn outdated(&self, counts: &Counts) -> Option<&'static [u8]> {
        let mut outdated = self.pinned.iter().filter(|(slot, then)| count(counts, *slot) != *then);
        outdated.next().map(|((table, _), _)| *table)
    }

    fn validate(&self, counts: &Counts) -> Result<(), Refusal> {
        self.outdated(counts).map_or(Ok(()), |_| Err(Refusal::Outdated))
    }
}

impl Pins {
    pub(crate) fn pin(&mut self, counts: &PinCounts, table: &'static [u8], field: Option<&[u8]>) {
        let pinned = &mut self.0.get_or_insert_default().pinned;
        let counts = counts.0.read().expect(NO_PANIC);
        for slot in [None, field].map(|field| slot_of(table, field)) {
            if !pinned.iter().any(|pin| pin.0 == slot) {
                pinned.push((slot, count(&counts, slot)));
            }
        }
    }

    pub(crate) fn unpin(&mut self, table: &'static [u8], field: Option<&[u8]>) {
        self.0.get_or_insert_default().unpinned.insert(slot_of(table, field));
    }

    /// A table in which something that it has pinned has been unpinned since.
    pub(crate) fn outdated(&self, counts: &PinCounts) -> Option<&'static [u8]> {
        self.0.as_ref()?.outdated(&counts.0.read().expect(NO_PANIC))
    }

    /// Calls `take_position`, unless the transaction is outdated.
    #[inline]
    pub(crate) fn commit<T>(
        &self,
        counts: &PinCounts,
        take_position: impl FnOnce() -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        let (mut _shared, mut _exclusive) = (None, None);
        match self.0.as_deref() {
            None => {}
            Some(slots) if slots.unpinned.is_empty() => {
                slots.validate(_shared.insert(counts.0.read().expect(NO_PANIC)))?;
            }
            Some(slots) => {
                let counts = _exclusive.insert(counts.0.write().expect(NO_PANIC));
                slots.validate(counts)?;
                slots.unpinned.iter().for_each(|&slot| *counts.entry(slot).or_default() += 1);
            }
        }
        take_position()
    }
}
