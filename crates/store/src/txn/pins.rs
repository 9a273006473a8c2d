//! Validates what transactions have [peeked](abreast_view::View::peek) at.
//!
//! Some objects, such as a function's code, are read by very many transactions and are seldom written.
//! Locking them would make all those run in turn. So a reader *pins* the object before it peeks, and a
//! writer says which objects it *unpins*. Both take their positions under one lock, which the readers
//! share. A reader is outdated if what it has pinned has been unpinned since.
//!
//! A writer installs its writes after that, but still has their shard locked, and a peek waits for it.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use abreast_log::Refusal;
use crossbeam_utils::sync::ShardedLock;
use smallvec::SmallVec;

/// Objects share slots, so now and then a reader runs again for nothing.
const SLOTS: usize = 256;
const NO_PANIC: &str = "a panic stops the process";

/// How often each slot has been unpinned.
pub(crate) struct PinCounts(ShardedLock<[u64; SLOTS]>);

impl Default for PinCounts {
    fn default() -> Self {
        Self(ShardedLock::new([0; SLOTS]))
    }
}

/// The slot of one object, or with no field, of all a table's objects.
fn slot_of(table: &[u8], field: Option<&[u8]>) -> usize {
    BuildHasherDefault::<DefaultHasher>::new().hash_one((table, field)) as usize % SLOTS
}

struct Pin {
    table: &'static [u8],
    slot: usize,
    /// The slot's count from before the peek.
    count: u64,
}

/// What one transaction has pinned and unpinned. Most do neither.
#[derive(Default)]
pub(crate) struct Pins(Option<Box<Slots>>);

#[derive(Default)]
struct Slots {
    pinned: SmallVec<[Pin; 4]>,
    unpinned: Vec<usize>,
}

impl Slots {
    fn outdated(&self, counts: &[u64; SLOTS]) -> Option<&'static [u8]> {
        self.pinned.iter().find(|pin| counts[pin.slot] != pin.count).map(|pin| pin.table)
    }

    fn validate(&self, counts: &[u64; SLOTS]) -> Result<(), Refusal> {
        self.outdated(counts).map_or(Ok(()), |_| Err(Refusal::Outdated))
    }
}

impl Pins {
    pub(crate) fn pin(&mut self, counts: &PinCounts, table: &'static [u8], field: &[u8]) {
        let pinned = &mut self.0.get_or_insert_default().pinned;
        let counts = counts.0.read().expect(NO_PANIC);
        for slot in [None, Some(field)].map(|field| slot_of(table, field)) {
            if !pinned.iter().any(|pin| pin.slot == slot && pin.table == table) {
                pinned.push(Pin { table, slot, count: counts[slot] });
            }
        }
    }

    pub(crate) fn unpin(&mut self, table: &[u8], field: Option<&[u8]>) {
        let (unpinned, slot) =
            (&mut self.0.get_or_insert_default().unpinned, slot_of(table, field));
        if !unpinned.contains(&slot) {
            unpinned.push(slot);
        }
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
                slots.unpinned.iter().for_each(|&slot| counts[slot] += 1);
            }
        }
        take_position()
    }
}
