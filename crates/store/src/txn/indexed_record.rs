//! The usual form of a transaction's writes: its log record, with an index into it.
//!
//! A write is encoded straight into the record. The index says where each key's newest writes lie, so
//! the transaction's own reads and the install use the record's bytes, and nothing is copied.
//!
//! The log allows a record one write of each object. If a transaction writes an object twice, the
//! first entry stays behind as *garbage*, and the record has to be encoded again from the index.

use abreast_budget::{Charge, OverBudget};
use abreast_log::{Parts, Position, Record, RecordBuilder, Span, Write};
use abreast_view::HEADER;
use hashbrown::HashTable;

use crate::key::{Key, are_equal, shard_of};
use crate::mvcc::install::apply;
use crate::mvcc::pages::Window;
use crate::mvcc::rows::{Context, compare};
use crate::mvcc::shard::Shard;
use crate::txn::lock_set::Locks;

/// Up to this many keys are searched one by one. With more there is a hash table.
const FEW_KEYS: usize = 8;
/// A key's members are a sorted list, so adding one moves half of them. More than this is too slow.
const MOST_MEMBERS: usize = 4 << 10;
/// Replay installs this many members of a key, or more, much faster if the record has them in order.
const BULK_MEMBERS: usize = 32;
/// The memory that a key takes in the hash table.
const KEY_BYTES: usize = 16;
/// The buffers are kept for the next transaction unless they have room for more than these.
const KEEP_KEYS: usize = 32;
const KEEP_MEMBERS: usize = 64;
pub(super) const KEEP_BYTES: usize = 32 << 10;

/// A field, and its value unless it is deleted.
pub(crate) type Member<'a> = (&'a [u8], Option<&'a [u8]>);

/// Where an object's value lies. `None` is a deletion.
type Value = Option<Span>;

/// What was written to one key.
#[derive(Default)]
pub(super) struct KeyWrites {
    hash: u64,
    key: Span,
    header: Option<Value>,
    /// A header has been put, even if it was deleted afterwards.
    was_put: bool,
    /// The members that the key had before the transaction are gone.
    cleared: bool,
    /// Fields and their values, in the order of the fields.
    members: Vec<(Span, Value)>,
}

impl KeyWrites {
    pub(super) fn hash(&self) -> u64 {
        self.hash
    }

    /// If the header has been written, whether there is one.
    pub(super) fn has_header(&self) -> Option<bool> {
        self.header.map(|value| value.is_some())
    }

    /// About how many objects it has written.
    pub(super) fn count(&self) -> usize {
        1 + self.members.len()
    }

    /// Whether the header was put and then deleted.
    pub(super) fn came_and_went(&self) -> bool {
        self.was_put && self.has_header() == Some(false)
    }

    #[inline(always)]
    fn each<'a>(&'a self, record: &'a RecordBuilder, mut visit: impl FnMut(Write<'a>)) {
        let key = &record[self.key];
        if self.cleared {
            visit(Write::ClearMembers { key });
        }
        if let Some(value) = self.header {
            visit(Write::Object { key, field: HEADER, value: value.map(|value| &record[value]) });
        }
        for (field, value) in (WrittenMembers { record, members: &self.members }) {
            visit(Write::Object { key, field, value });
        }
    }

    /// Applies them, as the writes of the `record` at `position`.
    #[inline(never)]
    pub(super) fn install(
        &self,
        record: &RecordBuilder,
        shard: &mut Shard,
        position: Position,
        context: Context<'_>,
    ) {
        let key = Key { bytes: &record[self.key], hash: self.hash };
        if self.has_header() == Some(false) && !self.was_put {
            return shard.delete_installed(key, |shard| {
                self.each(record, |write| apply(shard, key, position, write, context));
            });
        }
        self.each(record, |write| apply(shard, key, position, write, context));
    }

    /// The place of `field` among the members, or the place where it would be.
    #[inline]
    fn search(&self, record: &RecordBuilder, field: &[u8]) -> Result<usize, usize> {
        // A collection that is built whole is written in order.
        if self.members.len() > 4
            && compare(&record[self.members[self.members.len() - 1].0], field).is_lt()
        {
            return Err(self.members.len());
        }
        self.members.binary_search_by(|(other, _)| compare(&record[*other], field))
    }
}

#[derive(Default)]
pub(super) struct IndexedRecord {
    record: RecordBuilder,
    /// In the order of their first writes. The first `key_count` are in use.
    keys: Vec<KeyWrites>,
    key_count: usize,
    /// The place of the key of the record's last entry.
    last_written: usize,
    /// Each key's place in `keys`, if there are more than [`FEW_KEYS`].
    places: HashTable<u32>,
    /// About how many bytes of the record a fresh encoding would spare. Zero only if it would spare none.
    garbage: usize,
    /// Some key has [`BULK_MEMBERS`] that are out of order in the record.
    is_unsorted: bool,
    /// Some key has [`MOST_MEMBERS`].
    is_full: bool,
    charge: Charge,
}

impl IndexedRecord {
    #[inline]
    pub(super) fn size(&self) -> usize {
        self.record.record().size()
    }

    #[inline]
    pub(super) fn garbage(&self) -> usize {
        self.garbage
    }

    /// Whether it should take no more members.
    #[inline]
    pub(super) fn is_full(&self) -> bool {
        self.is_full
    }

    /// The memory that it takes, which is no less than its size.
    #[inline]
    pub(super) fn memory_bytes(&self) -> usize {
        self.charge.bytes().max(self.size())
    }

    /// The record, unless it has to be encoded again.
    #[inline]
    pub(super) fn record(&self) -> Option<Record<'_>> {
        (self.garbage == 0 && !self.is_unsorted).then(|| self.record.record())
    }

    /// Empties it, and keeps the buffers unless they have grown large.
    #[inline]
    pub(super) fn clear(&mut self) {
        // Only what has grown is charged.
        if self.charge.bytes() > 0 {
            if self.record.capacity() > KEEP_BYTES
                || self.keys.len() > KEEP_KEYS
                || self.keys.iter().any(|key| key.members.capacity() > KEEP_MEMBERS)
            {
                *self = Self::default();
            }
            self.charge = Charge::default();
            self.places.clear();
        }
        self.record.clear();
        (self.key_count, self.garbage, self.is_unsorted, self.is_full) = Default::default();
    }

    #[inline]
    pub(super) fn keys(&self) -> &[KeyWrites] {
        &self.keys[..self.key_count]
    }

    #[inline]
    pub(super) fn key(&self, writes: &KeyWrites) -> Key<'_> {
        Key { bytes: &self.record[writes.key], hash: writes.hash }
    }

    #[inline(always)]
    fn find(&self, key: Key<'_>) -> Option<usize> {
        let is_it =
            |it: &KeyWrites| it.hash == key.hash && are_equal(&self.record[it.key], key.bytes);
        if self.key_count <= FEW_KEYS {
            return self.keys().iter().rposition(is_it);
        }
        self.places.find(key.hash, |at| is_it(&self.keys[*at as usize])).map(|at| *at as usize)
    }

    /// The object's value, if the transaction has settled it.
    #[inline]
    pub(super) fn get(&self, key: Key<'_>, field: &[u8]) -> Option<Option<&[u8]>> {
        let writes = &self.keys[self.find(key)?];
        let value = match field {
            [] => writes.header?,
            _ => match writes.search(&self.record, field) {
                Ok(place) => writes.members[place].1,
                Err(_) => writes.cleared.then_some(None)?,
            },
        };
        Some(value.map(|value| &self.record[value]))
    }

    /// Whether the members that `key` had before are gone, and the writes to those in `window`.
    #[inline]
    pub(super) fn members(&self, key: Key<'_>, window: &Window) -> (bool, WrittenMembers<'_>) {
        let record = &self.record;
        let Some(writes) = self.find(key).map(|place| &self.keys[place]) else {
            return (false, WrittenMembers { record, members: &[] });
        };
        let place_of = |field: &[u8]| writes.search(record, field).unwrap_or_else(|place| place);
        let places =
            place_of(&window.start)..window.end.as_deref().map_or(writes.members.len(), place_of);
        (writes.cleared, WrittenMembers { record, members: &writes.members[places] })
    }

    /// Sets an object to `parts`, laid end to end, or with `None` deletes it.
    #[inline(always)]
    pub(super) fn set(
        &mut self,
        key: Key<'_>,
        field: &[u8],
        parts: Option<Parts<'_>>,
    ) -> Result<(), OverBudget> {
        let len = key.bytes.len() + field.len() + parts.map_or(0, Parts::size);
        let place = self.prepare_entry(key, len)?;
        let Self { record, keys, charge, .. } = self;
        let writes = &mut keys[place];
        let entry = record.push_object(key.bytes, field, parts);
        writes.key = entry.key;
        let old = if field.is_empty() {
            writes.was_put |= parts.is_some();
            writes.header.replace(entry.value)
        } else {
            match writes.search(record, field) {
                Ok(place) => Some(std::mem::replace(&mut writes.members[place].1, entry.value)),
                Err(place) => {
                    let count = writes.members.len();
                    charge.reserve(&mut writes.members, 1)?;
                    writes.members.insert(place, (entry.field, entry.value));
                    self.is_unsorted |= count >= BULK_MEMBERS && place < count;
                    self.is_full |= count >= MOST_MEMBERS;
                    None
                }
            }
        };
        if let Some(old) = old {
            self.garbage += 2 + field.len() + old.map_or(0, |old| self.record[old].len());
        }
        Ok(())
    }

    pub(super) fn clear_members(&mut self, key: Key<'_>) -> Result<(), OverBudget> {
        let place = self.prepare_entry(key, key.bytes.len())?;
        let Self { record, keys, garbage, .. } = self;
        let writes = &mut keys[place];
        writes.key = record.push_clear_members(key.bytes);
        *garbage += usize::from(std::mem::replace(&mut writes.cleared, true));
        for (field, value) in writes.members.drain(..) {
            *garbage += 2 + record[field].len() + value.map_or(0, |value| record[value].len());
        }
        Ok(())
    }

    /// Makes room for an entry of `key` that holds `len` bytes, and returns the key's place.
    #[inline(always)]
    fn prepare_entry(&mut self, key: Key<'_>, len: usize) -> Result<usize, OverBudget> {
        self.record.reserve_entry(len, |bytes, more| self.charge.reserve(bytes, more))?;
        if let Some(place) = self.find(key) {
            // The record repeats a key whose writes are not all together.
            if std::mem::replace(&mut self.last_written, place) != place {
                self.garbage += 1 + key.bytes.len();
            }
            return Ok(place);
        }
        let place = self.key_count;
        if place >= self.keys.len().min(FEW_KEYS) {
            self.make_room_for_key(key.hash)?;
        }
        let writes = &mut self.keys[place];
        (writes.hash, writes.header, writes.was_put, writes.cleared) =
            (key.hash, None, false, false);
        writes.members.clear();
        (self.key_count, self.last_written) = (place + 1, place);
        Ok(place)
    }

    #[inline(never)]
    fn make_room_for_key(&mut self, hash: u64) -> Result<(), OverBudget> {
        let Self { keys, key_count, places, charge, .. } = self;
        charge.add(KEY_BYTES)?;
        if *key_count == keys.len() {
            charge.reserve(keys, 1)?;
            keys.push(KeyWrites::default());
        }
        keys[*key_count].hash = hash;
        if *key_count >= FEW_KEYS {
            for place in places.len()..=*key_count {
                places.insert_unique(keys[place].hash, place as u32, |at| keys[*at as usize].hash);
            }
        }
        Ok(())
    }

    /// Shows `visit` one key's writes: its clear, its header, and then its members in order.
    #[inline(always)]
    pub(super) fn each_of<'a>(&'a self, writes: &'a KeyWrites, visit: impl FnMut(Write<'a>)) {
        writes.each(&self.record, visit);
    }

    /// Lets `work` have the writes for a while, in a form that other threads can read.
    pub(super) fn lend(&mut self, work: impl FnOnce(Lent) -> Lent) {
        let (record, keys) = (std::mem::take(&mut self.record), std::mem::take(&mut self.keys));
        Lent { record: self.record, keys: self.keys } = work(Lent { record, keys });
    }

    /// Applies the writes of the record at `position`. It unlocks only the shards that others want:
    /// unlocking waits for all that has been written to reach the cache, so the rest are best done together.
    pub(super) fn install(&self, locks: &mut Locks<'_>, position: Position, context: Context<'_>) {
        locks.release_wanted(&mut |index, shard| {
            for writes in self.keys().iter().filter(|writes| shard_of(writes.hash) == index) {
                writes.install(&self.record, shard, position, context);
            }
        });
        for writes in self.keys() {
            if let Some(shard) = locks.get_if_held(shard_of(writes.hash)) {
                writes.install(&self.record, shard, position, context);
            }
        }
    }
}

/// An [`IndexedRecord`]'s writes. Only so many of the `keys` as it had in use mean anything.
pub(super) struct Lent {
    pub(super) record: RecordBuilder,
    pub(super) keys: Vec<KeyWrites>,
}

/// Some of a key's written members, in order.
pub(crate) struct WrittenMembers<'a> {
    record: &'a RecordBuilder,
    members: &'a [(Span, Value)],
}

impl<'a> WrittenMembers<'a> {
    #[inline]
    fn member(&self, (field, value): (Span, Value)) -> Member<'a> {
        let record = self.record;
        (&record[field], value.map(|value| &record[value]))
    }
}

impl<'a> Iterator for WrittenMembers<'a> {
    type Item = Member<'a>;

    #[inline]
    fn next(&mut self) -> Option<Member<'a>> {
        self.members.split_off_first().map(|spans| self.member(*spans))
    }
}

impl DoubleEndedIterator for WrittenMembers<'_> {
    #[inline]
    fn next_back(&mut self) -> Option<Self::Item> {
        self.members.split_off_last().map(|spans| self.member(*spans))
    }
}
