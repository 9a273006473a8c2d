//! What a transaction has written so far. It is charged to the request's memory budget as it grows.
//!
//! The form here is quick, and takes some hundreds of bytes for each key and member. A record can
//! hold ten million, so a transaction that has written very many moves to the [compact](super::compact) one.

use std::cell::Cell;
use std::collections::{BTreeMap, btree_map};

use abreast_budget::{Charge, FREE_BYTES, OverBudget};
use abreast_log::{MAX_RECORD_BYTES, Position, RecordBuilder, Refusal, Write};
use abreast_view::{Direction, HEADER, HashSecret};
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use smallvec::SmallVec;

use crate::key::Key;
use crate::mvcc::install::apply;
use crate::mvcc::pages::{Field, Window};
use crate::mvcc::rows::Context;
use crate::mvcc::shard::Shard;
use crate::txn::compact::Compact;
use crate::txn::events::Events;
use crate::txn::lock_set::Locks;

#[cfg(test)]
mod tests;

/// Buffers are kept for the next transaction unless this one had more keys, or a larger record.
const KEEP_KEYS: usize = 16;
const KEEP_BYTES: usize = 16 << 10;

/// After this many writes it moves to the compact form.
const MOST_LOOSE: usize = 32 << 10;
/// A header's buffer that is larger is not kept for a much smaller value.
const KEEP_HEADER_BYTES: usize = 1 << 10;

/// The memory that a key takes in the table of keys, and then in the order of installing.
const KEY_BYTES: usize = 40;
/// How many members a node of a `BTreeMap` holds.
const NODE_MEMBERS: usize = 11;
/// The memory of the node in which a key's first member is put.
const NODE_BYTES: usize = NODE_MEMBERS * size_of::<(Field, Value)>();

/// A member's final value; `None` is a deletion.
type Value = Option<SmallVec<[u8; 16]>>;

/// A field, and its value unless it is deleted.
pub(crate) type Member<'a> = (&'a [u8], Option<&'a [u8]>);

/// What was written to one key.
#[derive(Default)]
struct KeyWrites {
    key: Vec<u8>,
    hash: u64,
    /// If the header has been written, whether there is one. If so, it is `header_value`.
    has_header: Option<bool>,
    header_value: Vec<u8>,
    /// The part of its capacity that an earlier transaction left, which is not charged.
    spare_bytes: usize,
    /// A header has been put, even if it was deleted afterwards.
    was_put: bool,
    /// The members that the key had before the transaction are gone.
    cleared: bool,
    members: BTreeMap<Field, Value>,
}

impl KeyWrites {
    fn key(&self) -> Key<'_> {
        Key { bytes: &self.key, hash: self.hash }
    }

    /// The object's value, if the transaction has settled it.
    #[inline]
    fn get(&self, field: &[u8]) -> Option<Option<&[u8]>> {
        if field == HEADER {
            return self.has_header.map(|has| has.then_some(&self.header_value[..]));
        }
        self.members.get(field).map(Option::as_deref).or(self.cleared.then_some(None))
    }

    #[inline]
    fn set_header(
        &mut self,
        parts: Option<&[&[u8]]>,
        charge: &mut Charge,
    ) -> Result<(), OverBudget> {
        let len = parts.map_or(0, total_len);
        self.header_value.clear();
        if self.header_value.capacity() > KEEP_HEADER_BYTES + 2 * len {
            let freed = std::mem::take(&mut self.header_value).capacity();
            charge.release(freed.saturating_sub(std::mem::take(&mut self.spare_bytes)));
        }
        charge.reserve(&mut self.header_value, len)?;
        parts.unwrap_or_default().iter().for_each(|part| self.header_value.extend_from_slice(part));
        self.has_header = Some(parts.is_some());
        self.was_put |= parts.is_some();
        Ok(())
    }

    #[inline]
    fn set_member(
        &mut self,
        field: &[u8],
        value: Option<&[u8]>,
        charge: &mut Charge,
    ) -> Result<(), OverBudget> {
        let node_bytes = if self.members.is_empty() { NODE_BYTES } else { 0 };
        charge.add(node_bytes + member_bytes(field, value))?;
        if let Some(old) =
            self.members.insert(Field::from_slice(field), value.map(SmallVec::from_slice))
        {
            charge.release(member_bytes(field, old.as_deref()));
        }
        Ok(())
    }

    /// Shows `visit` the writes as the log has them.
    #[inline]
    fn each(&self, mut visit: impl FnMut(Write<'_>)) {
        let key = &*self.key;
        if self.cleared {
            visit(Write::ClearMembers { key });
        }
        if let Some(value) = self.get(HEADER) {
            visit(Write::Object { key, field: HEADER, value });
        }
        for (field, value) in &self.members {
            visit(Write::Object { key, field, value: value.as_deref() });
        }
    }

    /// The size of the writes in a record, without their tags and lengths.
    fn least_encoded_bytes(&self) -> usize {
        let mut bytes = self.key.len();
        self.each(|write| {
            if let Write::Object { field, value, .. } = write {
                bytes += field.len() + value.map_or(0, <[u8]>::len);
            }
        });
        bytes
    }

    fn reset(&mut self, key: Key<'_>) {
        key.bytes.clone_into(&mut self.key);
        (self.hash, self.has_header, self.cleared) = (key.hash, None, false);
        (self.was_put, self.spare_bytes) = (false, self.header_value.capacity());
        if self.members.len() > NODE_MEMBERS {
            self.members.clear();
        }
        // Unlike `clear`, this keeps the tree's one node.
        while self.members.pop_first().is_some() {}
    }
}

/// Each thread reuses one of these. New buffers would be cold, and waiting for them was a tenth
/// of what a transaction cost, all of it with its keys locked.
#[derive(Default)]
pub(crate) struct Writes {
    /// Everything that the store had before the transaction is gone.
    pub(crate) wiped: bool,
    /// The first `places.len()` are in use.
    keys: Vec<KeyWrites>,
    places: HashTable<usize>,
    /// How many writes those have taken.
    count: usize,
    /// If there is one it has all the writes, and no key is in use.
    compact: Option<Box<Compact>>,
    pub(crate) events: Events,
    pub(crate) record: RecordBuilder,
    charge: Charge,
}

thread_local!(static SPARE: Cell<Option<Box<Writes>>> = const { Cell::new(None) });

impl Writes {
    pub(crate) fn take_spare() -> Box<Self> {
        SPARE.take().unwrap_or_default()
    }

    /// Keeps the buffers for this thread's next transaction, unless they have grown large.
    pub(crate) fn give_back(mut self: Box<Self>) {
        let is_small = |key: &KeyWrites| key.key.len() + key.header_value.capacity() <= KEEP_BYTES;
        if self.keys.len() <= KEEP_KEYS
            && self.compact.is_none()
            && self.record.record().size() <= KEEP_BYTES
            && self.loose().iter().all(is_small)
        {
            (self.wiped, self.count) = (false, 0);
            self.charge = Charge::default();
            self.events = Events::default();
            self.places.clear();
            self.record.clear();
            SPARE.set(Some(self));
        }
    }

    fn loose(&self) -> &[KeyWrites] {
        &self.keys[..self.places.len()]
    }

    /// Each key that has been written and, if its header has, whether there is one.
    pub(crate) fn keys(&self) -> impl Iterator<Item = (Key<'_>, Option<bool>)> + Clone {
        let loose = self.loose().iter().map(|writes| (writes.key(), writes.has_header));
        loose.chain(self.compact.iter().flat_map(|compact| compact.keys()))
    }

    pub(crate) fn is_empty(&self) -> bool {
        !self.wiped && self.places.is_empty() && self.compact.is_none() && self.events.is_empty()
    }

    pub(crate) fn is_compact(&self) -> bool {
        self.compact.is_some()
    }

    pub(crate) fn wipe(&mut self) {
        *self = Self { wiped: true, events: std::mem::take(&mut self.events), ..Self::default() };
    }

    pub(crate) fn least_encoded_bytes(&self) -> usize {
        let writes = match &self.compact {
            Some(compact) => compact.encoded_bytes().least,
            None => self.loose().iter().map(KeyWrites::least_encoded_bytes).sum(),
        };
        writes + self.events.encoded_bytes()
    }

    /// The memory that they take. Unlike their encoded size, it is known without counting.
    pub(crate) fn memory_bytes(&self) -> usize {
        self.charge.bytes()
            + self.events.encoded_bytes()
            + self.compact.as_ref().map_or(0, |compact| compact.memory_bytes())
    }

    /// Fills in `record`, unless that has been done.
    pub(crate) fn encode(&mut self) -> Result<(), Refusal> {
        if self.record.record().size() > 0 {
            return Ok(());
        }
        if let Some(compact) = &self.compact {
            let bytes = compact.encoded_bytes().exact
                + usize::from(self.wiped)
                + self.events.encoded_bytes();
            if bytes > MAX_RECORD_BYTES || abreast_budget::admit(bytes).is_err() {
                return Err(Refusal::TooLarge);
            }
            self.record = RecordBuilder::with_capacity(bytes);
        } else if self.memory_bytes() > FREE_BYTES {
            let least = self.least_encoded_bytes();
            if least > MAX_RECORD_BYTES || abreast_budget::admit(least).is_err() {
                return Err(Refusal::TooLarge);
            }
        }
        self.events.iter().for_each(|event| self.record.push_event(event));
        if self.wiped {
            self.record.push(Write::ClearAll);
        }
        for key in &self.keys[..self.places.len()] {
            key.each(|write| self.record.push(write));
        }
        if let Some(compact) = &self.compact {
            compact.each(|write| self.record.push(write));
        }
        Ok(())
    }

    /// Applies the writes of the record at `position`, and unlocks every shard.
    pub(crate) fn install(&self, locks: &mut Locks<'_>, position: Position, context: Context<'_>) {
        if let Some(compact) = &self.compact {
            return compact.install(locks, position, context);
        }
        let mut keys = SmallVec::<[_; 8]>::new();
        self.loose().iter().for_each(|writes| keys.push((writes.key().shard(), writes)));
        keys.sort_unstable_by_key(|(shard, _)| *shard);
        assert!(keys.iter().all(|(index, _)| locks.holds(*index)));
        locks.release(|index, shard| {
            let from = keys.partition_point(|(other, _)| *other < index);
            for (_, writes) in keys[from..].iter().take_while(|(other, _)| *other == index) {
                let install = |shard: &mut Shard| {
                    writes.each(|write| apply(shard, writes.key(), position, write, context));
                };
                if writes.has_header == Some(false) && !writes.was_put {
                    shard.delete_installed(writes.key(), install);
                } else {
                    install(shard);
                }
            }
        });
    }

    /// The object's value, if the transaction has settled it.
    #[inline]
    pub(crate) fn get(&self, key: Key<'_>, field: &[u8]) -> Option<Option<&[u8]>> {
        match &self.compact {
            Some(compact) => compact.get(key, field),
            None => self.of(key)?.get(field),
        }
    }

    /// Whether the members that `key` had before are gone, and the writes to those in `window`, which
    /// must not be empty.
    #[inline]
    pub(crate) fn members<'a>(
        &'a self,
        key: Key<'_>,
        window: &'a Window,
        direction: Direction,
    ) -> (bool, Members<'a>) {
        if let Some(compact) = &self.compact {
            let (cleared, members) = compact.members(key, window, direction);
            return (cleared, Members::Compact(members));
        }
        let writes = self.of(key);
        let range = writes.map(|it| it.members.range::<[u8], _>(window.bounds()));
        (writes.is_some_and(|it| it.cleared), Members::Loose(range.unwrap_or_default(), direction))
    }

    #[inline]
    fn of(&self, key: Key<'_>) -> Option<&KeyWrites> {
        let place = self.places.find(key.hash, |place| self.keys[*place].key == key.bytes)?;
        Some(&self.keys[*place])
    }

    /// Sets an object, or with `None` deletes it.
    #[inline]
    pub(crate) fn set(
        &mut self,
        secret: &HashSecret,
        key: Key<'_>,
        field: &[u8],
        value: Option<&[u8]>,
    ) -> Result<(), OverBudget> {
        self.count += 1;
        if self.count == MOST_LOOSE {
            self.make_compact(secret)?;
        }
        if let Some(compact) = &mut self.compact {
            return compact.set(key, field, value);
        }
        let (writes, charge) = self.of_mut(key)?;
        if field == HEADER {
            writes.set_header(value.as_ref().map(std::slice::from_ref), charge)
        } else {
            writes.set_member(field, value, charge)
        }
    }

    /// Sets an object to `parts`, laid end to end. A header's are joined where it is kept.
    #[inline]
    pub(crate) fn set_parts(
        &mut self,
        secret: &HashSecret,
        key: Key<'_>,
        field: &[u8],
        parts: &[&[u8]],
    ) -> Result<(), OverBudget> {
        if let [value] = parts {
            return self.set(secret, key, field, Some(value));
        }
        if field == HEADER && self.count + 1 < MOST_LOOSE {
            self.count += 1;
            let (writes, charge) = self.of_mut(key)?;
            return writes.set_header(Some(parts), charge);
        }
        let (len, mut charge) = (total_len(parts), Charge::default());
        charge.add(len)?;
        let mut value = SmallVec::<[u8; 128]>::with_capacity(len);
        parts.iter().for_each(|part| value.extend_from_slice(part));
        self.set(secret, key, field, Some(&value))
    }

    pub(crate) fn clear_members(&mut self, key: Key<'_>) -> Result<(), OverBudget> {
        if let Some(compact) = &mut self.compact {
            return compact.clear_members(key);
        }
        let (writes, charge) = self.of_mut(key)?;
        writes.cleared = true;
        for (field, value) in std::mem::take(&mut writes.members) {
            charge.release(member_bytes(&field, value.as_deref()));
        }
        Ok(())
    }

    /// Each part is given back as soon as it has been moved, since some may be very large.
    #[cold]
    fn make_compact(&mut self, secret: &HashSecret) -> Result<(), OverBudget> {
        let in_use = std::mem::take(&mut self.places).len();
        let mut charge = std::mem::take(&mut self.charge);
        let compact = self.compact.insert(Box::new(Compact::new(*secret)));
        for mut writes in std::mem::take(&mut self.keys).into_iter().take(in_use) {
            let members = std::mem::take(&mut writes.members);
            let key = writes.key();
            if writes.cleared {
                compact.clear_members(key)?;
            }
            for (field, value) in members {
                compact.set(key, &field, value.as_deref())?;
                charge.release(member_bytes(&field, value.as_deref()));
            }
            if writes.was_put {
                compact.set(key, HEADER, Some(&[]))?;
            }
            if let Some(value) = writes.get(HEADER) {
                compact.set(key, HEADER, value)?;
            }
            charge.release(writes.header_value.capacity().saturating_sub(writes.spare_bytes));
        }
        Ok(())
    }

    #[inline]
    fn of_mut(&mut self, key: Key<'_>) -> Result<(&mut KeyWrites, &mut Charge), OverBudget> {
        let Self { keys, places, charge, .. } = self;
        let next = places.len();
        let entry = places.entry(key.hash, |at| keys[*at].key == key.bytes, |at| keys[*at].hash);
        if let Entry::Vacant(_) = entry {
            charge.add(KEY_BYTES + key.bytes.len())?;
            if next == keys.len() {
                charge.reserve(keys, 1)?;
                keys.push(KeyWrites::default());
            }
            keys[next].reset(key);
        }
        Ok((&mut keys[*entry.or_insert(next).get()], charge))
    }
}

/// A transaction's writes to some of a key's members, in the order of a scan.
pub(crate) enum Members<'a> {
    Loose(btree_map::Range<'a, Field, Value>, Direction),
    Compact(Box<dyn Iterator<Item = Member<'a>> + 'a>),
}

impl<'a> Iterator for Members<'a> {
    type Item = Member<'a>;

    #[inline]
    fn next(&mut self) -> Option<Member<'a>> {
        let (field, value) = match self {
            Self::Loose(range, Direction::Forward) => range.next()?,
            Self::Loose(range, Direction::Backward) => range.next_back()?,
            Self::Compact(members) => return members.next(),
        };
        Some((field, value.as_deref()))
    }
}

#[inline]
fn total_len(parts: &[&[u8]]) -> usize {
    parts.iter().map(|part| part.len()).sum()
}

/// The memory that a member's write takes. The tree's nodes may be little more than half full.
#[inline]
fn member_bytes(field: &[u8], value: Option<&[u8]>) -> usize {
    size_of::<(Field, Value)>() * 7 / 4 + field.len() + value.map_or(0, <[u8]>::len)
}
