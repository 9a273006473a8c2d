//! What a transaction has written so far.

use std::collections::BTreeMap;

use abreast_log::Write;
use abreast_view::HEADER;
use hashbrown::HashTable;

use crate::key::Key;
use crate::pages::Field;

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
