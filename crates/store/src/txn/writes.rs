//! What a transaction has written so far. It is charged to the request's memory budget as it grows.

use std::cell::Cell;
use std::collections::BTreeMap;

use abreast_budget::{Charge, FREE_BYTES, OverBudget};
use abreast_log::{MAX_RECORD_BYTES, Position, RecordBuilder, Refusal, Write};
use abreast_view::HEADER;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use smallvec::SmallVec;

use crate::key::Key;
use crate::mvcc::install::apply;
use crate::mvcc::pages::Field;
use crate::mvcc::rows::Context;
use crate::mvcc::shard::Shard;
use crate::txn::scope::Locks;

/// Buffers are kept for the next transaction unless this one had more keys, or a larger record.
const KEEP_KEYS: usize = 16;
const KEEP_BYTES: usize = 16 << 10;

/// The memory that a key takes in the table of keys, and then in the order of installing.
const KEY_BYTES: usize = 40;
/// How many members a node of a `BTreeMap` holds.
const NODE_MEMBERS: usize = 11;
/// The memory of the node in which a key's first member is put.
const NODE_BYTES: usize = NODE_MEMBERS * size_of::<(Field, Value)>();

/// A member's final value; `None` is a deletion.
pub(crate) type Value = Option<SmallVec<[u8; 16]>>;

/// What was written to one key.
#[derive(Default)]
pub(crate) struct KeyWrites {
    key: Vec<u8>,
    hash: u64,
    /// If the header has been written, whether there is one. If so, it is `header_value`.
    pub(crate) has_header: Option<bool>,
    header_value: Vec<u8>,
    /// A header has been put, even if it was deleted afterwards.
    was_put: bool,
    /// The members that the key had before the transaction are gone.
    pub(crate) cleared: bool,
    pub(crate) members: BTreeMap<Field, Value>,
}

impl KeyWrites {
    pub(crate) fn key(&self) -> Key<'_> {
        Key { bytes: &self.key, hash: self.hash }
    }

    /// The object's value, if the transaction has settled it.
    #[inline]
    pub(crate) fn get(&self, field: &[u8]) -> Option<Option<&[u8]>> {
        if field == HEADER {
            return self.has_header.map(|has| has.then_some(&self.header_value[..]));
        }
        self.members.get(field).map(Option::as_deref).or(self.cleared.then_some(None))
    }

    #[inline]
    fn set_header(&mut self, value: Option<&[u8]>, charge: &mut Charge) -> Result<(), OverBudget> {
        self.header_value.clear();
        charge.reserve(&mut self.header_value, value.map_or(0, <[u8]>::len))?;
        self.header_value.extend_from_slice(value.unwrap_or_default());
        self.has_header = Some(value.is_some());
        self.was_put |= value.is_some();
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
        self.was_put = false;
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
            && self.record.record().size() <= KEEP_BYTES
            && self.keys().iter().all(is_small)
        {
            self.wiped = false;
            self.charge = Charge::default();
            self.places.clear();
            self.record.clear();
            SPARE.set(Some(self));
        }
    }

    pub(crate) fn keys(&self) -> &[KeyWrites] {
        &self.keys[..self.places.len()]
    }

    pub(crate) fn is_empty(&self) -> bool {
        !self.wiped && self.places.is_empty()
    }

    pub(crate) fn wipe(&mut self) {
        *self = Self { wiped: true, ..Self::default() };
    }

    pub(crate) fn least_encoded_bytes(&self) -> usize {
        self.keys().iter().map(KeyWrites::least_encoded_bytes).sum()
    }

    /// The memory that they take. Unlike their encoded size, it is known without counting.
    pub(crate) fn memory_bytes(&self) -> usize {
        self.charge.bytes()
    }

    /// Fills in `record`.
    pub(crate) fn encode(&mut self) -> Result<(), Refusal> {
        if self.charge.bytes() > FREE_BYTES {
            let least = self.least_encoded_bytes();
            if least > MAX_RECORD_BYTES || abreast_budget::admit(least).is_err() {
                return Err(Refusal::TooLarge);
            }
        }
        if self.wiped {
            self.record.push(Write::ClearAll);
        }
        for key in &self.keys[..self.places.len()] {
            key.each(|write| self.record.push(write));
        }
        Ok(())
    }

    /// Applies the writes of the record at `position`, and unlocks every shard.
    pub(crate) fn install(&self, locks: &mut Locks<'_>, position: Position, context: Context<'_>) {
        let mut keys = SmallVec::<[_; 8]>::new();
        self.keys().iter().for_each(|writes| keys.push((writes.key().shard(), writes)));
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

    #[inline]
    pub(crate) fn of(&self, key: Key<'_>) -> Option<&KeyWrites> {
        let place = self.places.find(key.hash, |place| self.keys[*place].key == key.bytes)?;
        Some(&self.keys[*place])
    }

    /// Sets an object, or with `None` deletes it.
    #[inline]
    pub(crate) fn set(
        &mut self,
        key: Key<'_>,
        field: &[u8],
        value: Option<&[u8]>,
    ) -> Result<(), OverBudget> {
        let (writes, charge) = self.of_mut(key)?;
        if field == HEADER {
            writes.set_header(value, charge)
        } else {
            writes.set_member(field, value, charge)
        }
    }

    pub(crate) fn clear_members(&mut self, key: Key<'_>) -> Result<(), OverBudget> {
        let (writes, charge) = self.of_mut(key)?;
        writes.cleared = true;
        for (field, value) in std::mem::take(&mut writes.members) {
            charge.release(member_bytes(&field, value.as_deref()));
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

/// The memory that a member's write takes. The tree's nodes may be little more than half full.
#[inline]
fn member_bytes(field: &[u8], value: Option<&[u8]>) -> usize {
    size_of::<(Field, Value)>() * 7 / 4 + field.len() + value.map_or(0, <[u8]>::len)
}
