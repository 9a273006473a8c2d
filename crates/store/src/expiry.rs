//! The expiry index: every key that has a deadline, in the order of deadlines.
//!
//! It is a *local secondary index*. Each shard has one [reserved key](is_reserved), with no header,
//! whose members are the entries for that shard's keys. A transaction that has locked a key has
//! therefore locked its entry too, and writes both in one record. To the log, replay, checkpoints and
//! the engine, entries are ordinary members, so they survive restarts and failovers, and need not fit
//! in memory. No listing of keys meets the reserved keys, since they have no header.
//!
//! `SET session v PX 1000`, at the time 5000, writes two objects:
//!
//! | key | field | value |
//! | --- | --- | --- |
//! | `session` | the header | `v`, and the deadline 6000 |
//! | `0xff`, the shard's number | slot 46 (5888 to 6015), a byte of the key's hash, `session` | nothing, or 1 if the key has members |
//!
//! An entry names only a *slot* of 128 ms, so a hot key whose deadline is renewed by every request
//! moves eight times a second at most.
//!
//! Invariants:
//!
//! - The index is exact: a key has one entry if it has a deadline, and otherwise none. So expired
//!   keys are deleted *blind*, without reading them, which needs no disk and leaves the cache alone.
//! - On the primary, no entry of a shard comes before that shard's [`LowerBounds`].

use std::ops::Bound::{Included, Unbounded};
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicU64, Ordering};

use abreast_view::prefetch::prefetch;
use abreast_view::{
    Direction, Expiry, HEADER, HashSecret, HashedKey, Interrupted, RESERVED_PREFIX, Totals, View,
    is_reserved,
};

use crate::key::{Key, SHARDS};
use crate::mvcc::pages::Field;
use crate::mvcc::trail::Goal;

/// A slot is two to this power milliseconds.
const SLOT_BITS: u32 = 7;
const HAS_MEMBERS: &[u8] = &[1];
/// The most keys that one transaction deletes. It then holds its shard for tens of microseconds.
const KEYS_A_SWEEP: usize = 64;
/// The most bytes of keys, unless it is one key. Each is logged twice, and a nearly full disk may let
/// in no more than the longest key needs.
const BYTES_A_SWEEP: usize = 32 << 10;

/// One shard's part of the index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IndexShard(pub(crate) usize);

impl IndexShard {
    /// The shard whose entries are the members of `key`, if that is a reserved key. Those
    /// with higher numbers are [system tables](abreast_view::SYSTEM_TABLES).
    #[inline]
    pub(crate) fn of_reserved_key(key: &[u8]) -> Option<Self> {
        let number = is_reserved(key).then(|| usize::from(u16::from_be_bytes([key[1], key[2]])));
        number.filter(|&number| number < SHARDS).map(Self)
    }

    /// The reserved key, which a transaction must have in its scope in order to sweep this shard.
    pub fn key(self) -> [u8; 3] {
        let [high, low] = (self.0 as u16).to_be_bytes();
        [RESERVED_PREFIX, high, low]
    }
}

/// The first eight bytes of an entry's field: its slot, and a byte of its key's hash. That byte lets
/// a sweep resume within a slot, without stepping over all the entries that it has deleted there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Place(u64);

impl Place {
    /// No earlier than any entry.
    pub(crate) const END: Self = Self(u64::MAX);

    pub(crate) fn of_field(field: &[u8]) -> Self {
        Self(u64::from_be_bytes(*field.first_chunk().expect("an entry starts with its place")))
    }

    /// The earliest deadline in its slot.
    fn first_ms(self) -> u64 {
        self.0 >> u8::BITS << SLOT_BITS
    }

    /// Whether every deadline in its slot has passed.
    fn is_due(self, now_ms: u64) -> bool {
        self.first_ms() + (1 << SLOT_BITS) <= now_ms
    }
}

/// What the index holds for one key, besides the key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Entry {
    pub(crate) place: Place,
    has_members: bool,
}

impl Entry {
    pub(crate) fn new(key: Key<'_>, Expiry { deadline_ms, has_members }: Expiry) -> Self {
        // A slot has 56 bits, and the last will never be due.
        let deadline_ms = deadline_ms.min(i64::MAX as u64);
        let place = Place(deadline_ms >> SLOT_BITS << u8::BITS | u64::from(key.hash as u8));
        Self { place, has_members }
    }

    pub(crate) fn field(self, key: Key<'_>) -> Field {
        let mut field = Field::from_slice(&self.place.0.to_be_bytes());
        field.extend_from_slice(key.bytes);
        field
    }

    pub(crate) fn value(self) -> &'static [u8] {
        &HAS_MEMBERS[..self.has_members.into()]
    }
}

/// What to prefetch before `key` gets a new deadline: the page of its old entry, if it has one, and
/// the last page, since keys that have the same time to live are added there.
pub(crate) fn likely_goals(key: Key<'_>, old_ms: Option<u64>) -> impl Iterator<Item = Goal> {
    let old = old_ms.map(|deadline_ms| Entry::new(key, Expiry { deadline_ms, has_members: false }));
    old.map(|old| old.place).into_iter().chain([Place::END]).map(|place| Goal::Insert(place.0))
}

/// For each shard, a [`Place`] that none of its entries comes before. They tell the primary which
/// shards have work without reading any, and let a sweep start beyond the entries that are deleted.
///
/// A writer lowers a bound and a sweep raises it, each with the shard locked. Replay does neither,
/// so a node that becomes primary starts again from zero.
pub(crate) struct LowerBounds(Box<[LowerBound]>);

struct LowerBound {
    place: AtomicU64,
    /// That of the shard's reserved key. A writer needs both, so they share a cache line.
    key_hash: u64,
}

impl LowerBounds {
    pub(crate) fn new(secret: &HashSecret) -> Self {
        let hashes = (0..SHARDS).map(|shard| Key::new(secret, &IndexShard(shard).key()).hash);
        Self(hashes.map(|key_hash| LowerBound { place: 0.into(), key_hash }).collect())
    }

    /// The hash of [`IndexShard::key`].
    #[inline]
    pub(crate) fn key_hash(&self, shard: IndexShard) -> u64 {
        self.0[shard.0].key_hash
    }

    #[inline]
    pub(crate) fn prefetch(&self, shard: IndexShard) {
        prefetch(&self.0[shard.0]);
    }

    pub(crate) fn reset(&self) {
        self.0.iter().for_each(|bound| bound.place.store(0, Ordering::Relaxed));
    }

    pub(crate) fn get(&self, shard: IndexShard) -> Place {
        Place(self.0[shard.0].place.load(Ordering::Relaxed))
    }

    pub(crate) fn set(&self, shard: IndexShard, place: Place) {
        self.0[shard.0].place.store(place.0, Ordering::Relaxed);
    }

    /// Most new entries come after the bound, and then its cache line is only read.
    pub(crate) fn lower(&self, shard: IndexShard, place: Place) {
        if place.0 < self.get(shard).0 {
            self.0[shard.0].place.fetch_min(place.0, Ordering::Relaxed);
        }
    }

    pub(crate) fn earliest_ms(&self) -> u64 {
        let bounds = self.0.iter().map(|bound| bound.place.load(Ordering::Relaxed));
        Place(bounds.fold(u64::MAX, u64::min)).first_ms()
    }

    pub(crate) fn due(&self, now_ms: u64) -> impl Iterator<Item = IndexShard> {
        (0..SHARDS).map(IndexShard).filter(move |shard| self.get(*shard).is_due(now_ms))
    }
}

/// What one sweep of a shard did.
#[derive(Clone, Copy, Debug)]
pub struct Swept {
    /// How many keys it deleted.
    pub keys: usize,
    /// Whether it left keys that are due.
    pub has_more: bool,
    /// The first entry that it met, whether or not it deleted that entry.
    pub(crate) first: Place,
}

/// Is shown each expired key just before it is deleted.
pub(crate) type Announce = fn(&mut dyn View, HashedKey<'_>) -> Result<(), Interrupted>;

/// Deletes the keys of the first entries from `start` on, as far as they are due.
pub(crate) fn sweep(
    view: &mut dyn View,
    shard: IndexShard,
    start: Place,
    announce: Announce,
) -> Result<Swept, Interrupted> {
    let (index, now_ms) = (shard.key(), view.now_ms());
    let index = HashedKey::new(view.hash_secret(), &index);
    let (mut due, mut first, mut has_more, mut bytes) = (Vec::new(), None, false, 0);
    let range = (Included(&start.0.to_be_bytes()[..]), Unbounded);
    view.read_members(index, range, Direction::Forward, &mut |field, value| {
        let place = Place::of_field(field);
        first.get_or_insert(place);
        bytes += field.len();
        let is_enough = due.len() == KEYS_A_SWEEP || bytes > BYTES_A_SWEEP && !due.is_empty();
        has_more = place.is_due(now_ms) && is_enough;
        if has_more || !place.is_due(now_ms) {
            return ControlFlow::Break(());
        }
        due.push((Field::from_slice(field), value == HAS_MEMBERS));
        ControlFlow::Continue(())
    })?;
    let (mut keys, mut announced_bytes) = (0, 0);
    for (field, has_members) in &due {
        // An announcement has the key's name, which may be far longer than its entry.
        if announced_bytes > BYTES_A_SWEEP {
            has_more = true;
            break;
        }
        let key = HashedKey::new(view.hash_secret(), &field[size_of::<Place>()..]);
        let before = view.written_bytes();
        announce(view, key)?;
        (keys, announced_bytes) = (keys + 1, announced_bytes + view.written_bytes() - before);
        if *has_members {
            view.erase_members(key);
        }
        view.erase(key, HEADER);
        view.erase(index, field);
        view.count_key(key, Totals { keys: -1, expiring: -1 });
    }
    Ok(Swept { keys, has_more, first: first.unwrap_or(Place::END) })
}
