//! A view that allows a command only what the store would, and counts what it does.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::Included;

use abreast_commands::{Args, Command};
use abreast_view::{
    Borrower, Catalog, Direction, Expiry, FieldRange, FormatLevel, HEADER, HashSecret, HashedKey,
    Interrupted, Keyspace, MapView, Notes, Objects, SpaceTotals, Time, Totals, Visitor, Writes,
};

/// What a command asked of its view.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Cost {
    /// Gets and scans.
    pub(crate) reads: usize,
    /// Rows that scans visited.
    pub(crate) rows: usize,
    pub(crate) puts: usize,
    /// Deletions, of one object or of many at once.
    pub(crate) deletes: usize,
}

/// What a command would cost a store beyond its [`Cost`], if that store never dropped a tombstone.
#[derive(Debug, Default)]
pub(crate) struct Wear {
    /// The deleted members of each key, since it was last cleared.
    tombstones: BTreeMap<Vec<u8>, BTreeSet<Vec<u8>>>,
    /// The tombstones that the last command's scans stepped over.
    pub(crate) tombstones_passed: usize,
    /// Of the fields and values that the last command read, and of those that it wrote.
    pub(crate) bytes_read: usize,
    pub(crate) bytes_written: usize,
}

pub(super) struct StrictView<'a> {
    wear: &'a mut Wear,
    map: &'a mut MapView,
    /// `None` is the whole keyspace.
    declared: Option<Vec<Vec<u8>>>,
    writable: bool,
    max_reads: usize,
    pub(super) cost: Cost,
    pub(super) events: Vec<(u8, Vec<u8>)>,
    pub(super) notes: Notes,
}

impl<'a> StrictView<'a> {
    pub(super) fn new(
        (map, wear): (&'a mut MapView, &'a mut Wear),
        command: &Command,
        args: &Args<'_>,
        writable: bool,
        max_reads: usize,
    ) -> Self {
        let mut keys = Vec::new();
        command.stored_keys(args, |key| keys.push(key.to_vec()));
        let declared = (!command.needs_whole_keyspace()).then_some(keys);
        (wear.tombstones_passed, wear.bytes_read, wear.bytes_written) = (0, 0, 0);
        let (cost, events, notes) = Default::default();
        Self { map, wear, declared, writable, max_reads, cost, events, notes }
    }

    /// Checks that a key, or with `None` the whole keyspace, was declared.
    fn touch(&self, key: Option<&[u8]>) {
        let allowed = |declared: &Vec<_>| key.is_some_and(|key| declared.contains(&key.to_vec()));
        assert!(self.declared.as_ref().is_none_or(allowed), "{key:?} was not declared");
    }

    fn count_read(&mut self, key: Option<&[u8]>) -> Result<(), Interrupted> {
        self.touch(key);
        self.cost.reads += 1;
        if self.cost.reads > self.max_reads { Err(Interrupted::TooMuchWork) } else { Ok(()) }
    }

    fn map_to_write(&mut self, key: Option<&[u8]>) -> &mut MapView {
        assert!(self.writable, "a read wrote");
        self.touch(key);
        self.map
    }
}

impl Objects for StrictView<'_> {
    fn hash_secret(&self) -> &HashSecret {
        &HashSecret::PUBLIC
    }

    fn notes(&mut self) -> Option<&mut Notes> {
        Some(&mut self.notes)
    }

    fn read(
        &mut self,
        key: HashedKey<'_>,
        field: &[u8],
        take: &mut Borrower<'_>,
    ) -> Result<bool, Interrupted> {
        self.count_read(Some(key.bytes()))?;
        self.map.read(key, field, &mut |value| {
            self.wear.bytes_read += field.len() + value.len();
            take(value);
        })
    }

    fn read_members(
        &mut self,
        key: HashedKey<'_>,
        range: FieldRange<'_>,
        direction: Direction,
        visit: &mut Visitor<'_>,
    ) -> Result<(), Interrupted> {
        self.count_read(Some(key.bytes()))?;
        let mut stopped_at = None;
        self.map.read_members(key, range, direction, &mut |field, value| {
            self.cost.rows += 1;
            self.wear.bytes_read += field.len() + value.len();
            let flow = visit(field, value);
            stopped_at = flow.is_break().then(|| field.to_vec());
            flow
        })?;
        let passed = match (&stopped_at, direction) {
            (None, _) => range,
            (Some(field), Direction::Forward) => (range.0, Included(&field[..])),
            (Some(field), Direction::Backward) => (Included(&field[..]), range.1),
        };
        let tombstones = self.wear.tombstones.get(key.bytes());
        self.wear.tombstones_passed +=
            tombstones.map_or(0, |all| all.range::<[u8], _>(passed).count());
        Ok(())
    }

    fn declare(&mut self, key: HashedKey<'_>) -> Result<(), Interrupted> {
        self.declared.iter_mut().for_each(|keys| keys.push(key.bytes().to_vec()));
        Ok(())
    }
}

impl Time for StrictView<'_> {
    fn now_ms(&self) -> u64 {
        self.map.now_ms
    }

    fn clock_offset_ms(&self) -> u64 {
        self.map.clock_offset_ms
    }

    fn has_passed(&mut self, deadline_ms: u64) -> bool {
        self.map.has_passed(deadline_ms)
    }
}

impl Keyspace for StrictView<'_> {
    fn keys(
        &mut self,
        cursor: u64,
        count: usize,
        keys: &mut Vec<Vec<u8>>,
    ) -> Result<u64, Interrupted> {
        self.count_read(None)?;
        self.map.keys(cursor, count, keys)
    }

    fn totals(&self) -> Totals {
        self.touch(None);
        self.map.totals
    }

    fn catalog(&mut self) -> Result<&Catalog, Interrupted> {
        self.map.catalog()
    }

    fn space_totals(&mut self) -> Result<SpaceTotals, Interrupted> {
        self.touch(None);
        self.map.space_totals()
    }
}

impl Writes for StrictView<'_> {
    fn level(&self) -> FormatLevel {
        FormatLevel::NEWEST
    }

    fn set_catalog(&mut self, catalog: Catalog) -> Result<(), Interrupted> {
        self.map_to_write(None).set_catalog(catalog)
    }

    fn log_event(&mut self, kind: u8, parts: &[&[u8]]) {
        self.events.push((kind, parts.concat()));
    }

    fn count_key(&mut self, key: HashedKey<'_>, change: Totals) {
        self.map_to_write(Some(key.bytes())).count_key(key, change);
    }

    fn is_writable(&self) -> bool {
        self.writable
    }

    fn write(&mut self, key: HashedKey<'_>, field: &[u8], parts: &[&[u8]]) {
        self.cost.puts += 1;
        self.wear.bytes_written += field.len() + parts.concat().len();
        self.wear.tombstones.get_mut(key.bytes()).map(|tombstones| tombstones.remove(field));
        self.map_to_write(Some(key.bytes())).write(key, field, parts);
    }

    fn erase(&mut self, key: HashedKey<'_>, field: &[u8]) {
        self.cost.deletes += 1;
        self.wear.bytes_written += field.len();
        if field != HEADER {
            self.wear.tombstones.entry(key.bytes().to_vec()).or_default().insert(field.to_vec());
        }
        self.map_to_write(Some(key.bytes())).erase(key, field);
    }

    fn erase_members(&mut self, key: HashedKey<'_>) {
        self.cost.deletes += 1;
        self.wear.tombstones.remove(key.bytes());
        self.map_to_write(Some(key.bytes())).erase_members(key);
    }

    fn clear_all(&mut self) {
        self.cost.deletes += 1;
        self.wear.tombstones.clear();
        self.map_to_write(None).clear_all();
    }

    fn add_to_totals(&mut self, change: Totals) {
        assert!(self.writable, "a read wrote");
        self.map.add_to_totals(change);
    }

    fn postponement(&mut self, old: Expiry, deadline_ms: u64) -> u32 {
        self.map.postponement(old, deadline_ms)
    }

    fn record_expiry(&mut self, key: HashedKey<'_>, old: Option<Expiry>, new: Option<Expiry>) {
        self.map_to_write(Some(key.bytes())).record_expiry(key, old, new);
    }
}
