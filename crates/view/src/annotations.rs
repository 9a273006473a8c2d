//! What a record says about its own writes, so that a reader of the log needs nothing else in order
//! to tell which keys of which database it changed.
//!
//! A write has only a stored key. Its prefix names a [`Space`] and not a database, and a long name is
//! replaced by a digest. The reader cannot ask the store, which may be hours further on. So a record
//! gets an [`Event`] for whatever could not be told from its writes. Most records need none.

use abreast_log::{Event, Record, varint};

use crate::{Catalog, Database, HashedKey, Space};

/// The kind of event whose payload is the name of a key that is stored under an alias.
pub const LONG_NAME_EVENT: u8 = 5;
/// The kind of event whose payload is a [`DatabaseMap`].
pub const DATABASE_MAP_EVENT: u8 = 6;

/// Something that a command knows and its writes do not show.
#[derive(Clone, Copy, Debug)]
pub enum Annotation<'a> {
    /// The client's name for a key that is stored under an alias, and that may be written.
    LongName(HashedKey<'a>, &'a [u8]),
    /// A database that is flushed or swapped. Deleting everything changes no other.
    Replaced(Database),
}

/// Where the databases are after a record, and which of them it has flushed or swapped.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DatabaseMap {
    spaces: [Space; Database::COUNT],
    /// A bit for each database.
    replaced: u16,
}

impl DatabaseMap {
    /// The map of a record that leaves `catalog`, and has `replaced` all keys of some databases.
    pub fn new(catalog: &Catalog, replaced: impl Iterator<Item = Database>) -> Self {
        let mut spaces = [Space::ZERO; Database::COUNT];
        Database::all().for_each(|it| spaces[usize::from(it.number())] = catalog.space(it));
        Self { spaces, replaced: replaced.fold(0, |bits, it| bits | 1 << it.number()) }
    }

    /// The map that goes without saying: each database is at home, and a wipe flushes them all.
    pub fn implied(is_wipe: bool) -> Self {
        Self::new(&Catalog::INITIAL, Database::all().filter(|_| is_wipe))
    }

    /// The map that `record` states, unless it is the [implied](Self::implied) one.
    #[inline]
    pub fn of(record: Record<'_>) -> Option<Self> {
        let Event { payload, .. } = record.events().find(|it| it.kind == DATABASE_MAP_EVENT)?;
        let (replaced, mut rest) = payload.split_first_chunk()?;
        let mut map = Self { replaced: u16::from_le_bytes(*replaced), ..Self::implied(false) };
        while let Some(&database) = rest.split_off_first() {
            map.spaces[usize::from(database)] = Space(varint::take(&mut rest)? as u32);
        }
        Some(map)
    }

    /// Two bytes for the replaced databases. Then, for each database that is not at home, a byte for
    /// its number and a varint for its space.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = self.replaced.to_le_bytes().to_vec();
        for database in Database::all().filter(|it| self.space(*it) != it.home()) {
            bytes.push(database.number());
            varint::put(&mut bytes, self.space(database).0.into());
        }
        bytes
    }

    /// Where the keys of `database` are.
    pub fn space(&self, database: Database) -> Space {
        self.spaces[usize::from(database.number())]
    }

    /// Whether the record has flushed or swapped `database`.
    pub fn is_replaced(&self, database: Database) -> bool {
        self.replaced & 1 << database.number() != 0
    }
}
