//! What a transaction has written so far.

use std::collections::BTreeMap;

use abreast_log::{Position, Write};
use abreast_view::HEADER;
use hashbrown::HashTable;

use smallvec::SmallVec;

use crate::install::apply;
use crate::key::Key;
use crate::memory::ShardGuard;
use crate::pages::Field;
use crate::reader::Locks;
use crate::rows::Context;

/// A final value; `None` is a deletion.
pub(crate) type Value = Option<Vec<u8>>;

/// What was written to one key.
#[derive(Default)]
pub(crate) struct KeyWrites {
    key: Field,
    hash: u64,
    pub(crate) header: Option<Value>,
    /// The members that the key had before the transaction are gone.
    pub(crate) cleared: bool,
    pub(crate) members: BTreeMap<Field, Value>,
}

impl KeyWrites {
    pub(crate) fn key(&self) -> Key<'_> {
        Key { bytes: &self.key, hash: self.hash }
    }

    /// The object's value, if the transaction has settled it.
    pub(crate) fn get(&self, field: &[u8]) -> Option<Option<&[u8]>> {
        if field == HEADER {
            return self.header.as_ref().map(Option::as_deref);
        }
        self.members.get(field).map(Option::as_deref).or(self.cleared.then_some(None))
    }

    pub(crate) fn set(&mut self, field: &[u8], value: Option<&[u8]>) {
        let value = value.map(<[u8]>::to_vec);
        if field == HEADER {
            self.header = Some(value);
        } else {
            self.members.insert(Field::from_slice(field), value);
        }
    }

    /// The writes as the log has them.
    pub(crate) fn iter(&self) -> impl Iterator<Item = Write<'_>> {
        let key = &*self.key;
        let header = self.header.iter().map(|value| (HEADER, value));
        let objects = header.chain(self.members.iter().map(|(field, value)| (&**field, value)));
        let objects = objects.map(move |(field, value)| Write::Object {
            key,
            field,
            value: value.as_deref(),
        });
        self.cleared.then_some(Write::ClearMembers { key }).into_iter().chain(objects)
    }
}

#[derive(Default)]
pub(crate) struct Writes {
    /// Everything that the store had before the transaction is gone.
    pub(crate) wiped: bool,
    pub(crate) keys: HashTable<KeyWrites>,
}

impl Writes {
    pub(crate) fn is_empty(&self) -> bool {
        !self.wiped && self.keys.is_empty()
    }

    /// Applies the writes of the record at `position`, and unlocks each shard as soon as it has
    /// its own. Shards that others are waiting for go first.
    pub(crate) fn install(&self, locks: Locks<'_>, position: Position, context: Context<'_>) {
        let mut keys: SmallVec<[&KeyWrites; 8]> = self.keys.iter().collect();
        keys.sort_unstable_by_key(|writes| writes.hash);
        let finish = |(index, mut shard): (usize, ShardGuard<'_>)| {
            let first = keys.partition_point(|writes| writes.key().shard() < index);
            for writes in keys[first..].iter().take_while(|w| w.key().shard() == index) {
                writes.iter().for_each(|w| apply(&mut shard, writes.key(), position, w, context));
            }
        };
        let mut later = Locks::new();
        for lock in locks {
            if lock.1.is_wanted() { finish(lock) } else { later.push(lock) }
        }
        later.into_iter().for_each(finish);
    }

    pub(crate) fn of(&self, key: Key<'_>) -> Option<&KeyWrites> {
        self.keys.find(key.hash, |writes| *writes.key == *key.bytes)
    }

    pub(crate) fn of_mut(&mut self, key: Key<'_>) -> &mut KeyWrites {
        let entry = self.keys.entry(key.hash, |w| *w.key == *key.bytes, |writes| writes.hash);
        let new = || KeyWrites {
            key: Field::from_slice(key.bytes),
            hash: key.hash,
            ..Default::default()
        };
        entry.or_insert_with(new).into_mut()
    }
}
