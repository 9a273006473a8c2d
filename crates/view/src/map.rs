//! A view too simple to be wrong, for tests to compare with.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};

use abreast_log::{FormatLevel, Record, Write};

use crate::{
    Borrower, ByName, Catalog, Direction, Expiry, FieldRange, HEADER, HashSecret, HashedKey,
    Interrupted, Keyspace, Objects, Space, SpaceTotals, Time, Totals, Visitor, Writes,
};

/// All the data, in one ordered map.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MapView {
    /// Each key's fields and their values. No key is here without any.
    pub objects: BTreeMap<Vec<u8>, BTreeMap<Vec<u8>, Vec<u8>>>,
    /// What [`now_ms`](crate::Time::now_ms) answers.
    pub now_ms: u64,
    /// What [`clock_offset_ms`](crate::Time::clock_offset_ms) answers.
    pub clock_offset_ms: u64,
    /// What [`totals`](crate::Keyspace::totals) answers.
    pub totals: Totals,
    /// What [`record_expiry`](crate::Writes::record_expiry) was last told of each key. Nothing acts on it.
    pub expiries: BTreeMap<Vec<u8>, Expiry>,
    /// What [`catalog`](crate::Keyspace::catalog) answers.
    pub catalog: Catalog,
    /// What [`level`](crate::Writes::level) answers.
    pub level: FormatLevel,
}

impl MapView {
    /// Replays one record.
    pub fn apply(&mut self, record: Record<'_>) {
        for write in record.writes() {
            match write {
                Write::ClearMembers { key } => self.clear_members(key),
                Write::ClearAll => self.clear_all(),
                Write::Object { .. } => {}
            }
        }
        for write in record.writes() {
            match write {
                Write::Object { key, field, value: Some(value) } => self.put(key, field, value),
                Write::Object { key, field, value: None } => self.delete(key, field),
                Write::ClearMembers { .. } | Write::ClearAll => {}
            }
        }
    }

    fn edit(&mut self, key: &[u8], change: impl FnOnce(&mut BTreeMap<Vec<u8>, Vec<u8>>)) {
        let fields = self.objects.entry(key.to_vec()).or_default();
        change(fields);
        if fields.is_empty() {
            self.objects.remove(key);
        }
    }
}

/// A key's bytes. A wrong hash would do no harm here, but a store would lose the key.
fn checked(key: HashedKey<'_>) -> &[u8] {
    assert_eq!(key.hash(), HashSecret::PUBLIC.hash_key(key.bytes()), "a key has another's hash");
    key.bytes()
}

impl Objects for MapView {
    fn hash_secret(&self) -> &HashSecret {
        &HashSecret::PUBLIC
    }

    fn read(
        &mut self,
        key: HashedKey<'_>,
        field: &[u8],
        take: &mut Borrower<'_>,
    ) -> Result<bool, Interrupted> {
        let found = self.objects.get(checked(key)).and_then(|fields| fields.get(field));
        Ok(found.inspect(|found| take(found)).is_some())
    }

    fn read_members(
        &mut self,
        key: HashedKey<'_>,
        range: FieldRange<'_>,
        direction: Direction,
        visit: &mut Visitor<'_>,
    ) -> Result<(), Interrupted> {
        // The standard library panics at a range that is the wrong way round.
        if let (Included(low) | Excluded(low), Included(high) | Excluded(high)) = range
            && (low > high || low == high && range != (Included(low), Included(high)))
        {
            return Ok(());
        }
        let fields = self.objects.get(checked(key)).map(|fields| fields.range::<[u8], _>(range));
        let mut members = fields.unwrap_or_default().filter(|(field, _)| *field != HEADER);
        let _ = match direction {
            Direction::Forward => members.try_for_each(|(field, value)| visit(field, value)),
            Direction::Backward => members.rev().try_for_each(|(field, value)| visit(field, value)),
        };
        Ok(())
    }
}

impl Time for MapView {
    fn now_ms(&self) -> u64 {
        self.now_ms
    }

    fn clock_offset_ms(&self) -> u64 {
        self.clock_offset_ms
    }

    fn has_passed(&mut self, deadline_ms: u64) -> bool {
        deadline_ms <= self.now_ms
    }
}

impl Keyspace for MapView {
    fn keys(
        &mut self,
        cursor: u64,
        count: usize,
        keys: &mut Vec<Vec<u8>>,
    ) -> Result<u64, Interrupted> {
        let top_half = |hash: u64| hash >> u32::BITS << u32::BITS;
        let mut ahead = BTreeMap::<u64, Vec<Vec<u8>>>::new();
        for (key, _) in self.objects.iter().filter(|(_, fields)| fields.contains_key(HEADER)) {
            ahead.entry(top_half(self.hash_secret().hash_key(key))).or_default().push(key.clone());
        }
        let mut ahead = ahead.range(top_half(cursor)..);
        keys.extend(ahead.by_ref().take(count).flat_map(|(_, keys)| keys.clone()));
        Ok(ahead.next().map_or(0, |(next, _)| *next))
    }

    fn totals(&self) -> Totals {
        self.totals
    }

    fn catalog(&mut self) -> Result<&Catalog, Interrupted> {
        Ok(&self.catalog)
    }

    fn space_totals(&mut self) -> Result<SpaceTotals, Interrupted> {
        let mut sums = SpaceTotals::new();
        for (key, _) in self.objects.iter().filter(|(_, fields)| fields.contains_key(HEADER)) {
            let sum = sums.entry(Space::of(self.hash_secret(), key).0).or_default();
            *sum = *sum + Totals { keys: 1, expiring: self.expiries.contains_key(key).into() };
        }
        Ok(sums)
    }
}

impl Writes for MapView {
    fn level(&self) -> FormatLevel {
        self.level
    }

    fn set_catalog(&mut self, catalog: Catalog) -> Result<(), Interrupted> {
        self.catalog = catalog;
        Ok(())
    }

    fn count_key(&mut self, key: HashedKey<'_>, change: Totals) {
        self.catalog.has_prefixed_keys |=
            Space::of(self.hash_secret(), checked(key)).0 != Space::ZERO;
        self.add_to_totals(change);
    }

    fn is_writable(&self) -> bool {
        true
    }

    fn write(&mut self, key: HashedKey<'_>, field: &[u8], parts: &[&[u8]]) {
        self.edit(checked(key), |fields| drop(fields.insert(field.to_vec(), parts.concat())));
    }

    fn erase(&mut self, key: HashedKey<'_>, field: &[u8]) {
        self.edit(checked(key), |fields| drop(fields.remove(field)));
    }

    fn erase_members(&mut self, key: HashedKey<'_>) {
        self.edit(checked(key), |fields| fields.retain(|field, _| field == HEADER));
    }

    fn clear_all(&mut self) {
        self.objects.clear();
        self.expiries.clear();
        self.catalog = self.catalog.emptied();
        self.totals = Totals::default();
    }

    fn add_to_totals(&mut self, change: Totals) {
        self.totals = self.totals + change;
    }

    fn postponement(&mut self, old: Expiry, deadline_ms: u64) -> u32 {
        deadline_ms.saturating_sub(old.indexed_ms()).try_into().unwrap_or(0)
    }

    fn record_expiry(&mut self, key: HashedKey<'_>, old: Option<Expiry>, new: Option<Expiry>) {
        assert_eq!(self.expiries.remove(checked(key)), old, "a change of expiry went unrecorded");
        self.expiries.extend(new.map(|new| (key.bytes().to_vec(), new)));
    }
}
