//! The catalog: where each database's keys are, and the settings that every request needs.
//!
//! A database's keys lie in a *space*, which is a prefix of stored keys. Space 0 has no prefix.
//! `SWAPDB` exchanges two databases' spaces, and `FLUSHDB` gives its database an empty one, so both
//! write one small object however many keys there are.
//!
//! The catalog is one of the *system tables*, which are the store's own keys: `0xff` and a big-endian
//! number of two bytes. They have members and no header, and are replicated like any key. `FLUSHALL` keeps
//! them, by writing them again in its own record, unless this table says otherwise.
//!
//! | number | holds | see |
//! | --- | --- | --- |
//! | below 4,096 | a shard's expiry index, and then its counts of keys; flushed | `store/src/expiry.rs` |
//! | 4,096 | libraries of functions | `server/src/scripting/libraries.rs` |
//! | 4,097 | loaded scripts | `server/src/scripting/loaded.rs` |
//! | 4,098 | the catalog, and imports' claims | here, and `claims.rs` |
//! | 4,099 | the vocabularies of coded texts; flushed | `engine/src/lsm/text_coder.rs` |
//! | 4,112 | imports' holds on expired keys | `commands/src/handlers/import/holds.rs` |
//! | 4,113 | the libraries that imports have loaded | `commands/src/handlers/import/libraries.rs` |
//! | 4,128 | the field `u`, once `ONCE` has been used | `once.rs` |
//! | 4,144 | the clock offset before the last `reset-clock`; flushed | `clock.rs` |
//! | 4,352 to 4,361 | imports' progress marks and notes; flushed | `commands/src/handlers/import/mod.rs` |
//! | 4,362 to 4,370 | the keys that imports have lost, and keys' owners; may be flushed | `commands/src/handlers/import/owners.rs` |
//! | 8,192 to 9,215 | the numbers and replies of `ONCE` | `server/src/once/history.rs` |

use std::collections::BTreeMap;
use std::sync::Arc;

use abreast_log::{Totals, varint};

use crate::{Claims, HashSecret, RESERVED_PREFIX};

/// The first byte of a space's prefix. UTF-8 never uses it.
pub const SPACE_MARKER: u8 = 0xfe;

/// One of the numbered keyspaces that `SELECT` chooses from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Database(u8);

impl Database {
    /// How many there are.
    pub const COUNT: usize = 16;
    /// The one that a connection starts in.
    pub const ZERO: Self = Self(0);

    /// The database with this number, if there is one.
    pub fn new(number: i64) -> Option<Self> {
        Self::all().find(|database| i64::from(database.0) == number)
    }

    /// Every database, in order.
    pub fn all() -> impl Iterator<Item = Self> {
        (0..Self::COUNT as u8).map(Self)
    }

    /// Its number.
    #[inline]
    pub fn number(self) -> u8 {
        self.0
    }

    /// What stands for it in a set of databases.
    pub fn bit(self) -> u16 {
        1 << self.0
    }

    /// The space that it has in a new cluster, and after `FLUSHALL`.
    pub fn home(self) -> Space {
        Space(self.0.into())
    }
}

/// A set of stored keys that share a prefix: [`SPACE_MARKER`], the cluster's
/// [tag](HashSecret::database_tag), and the space's number as a varint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Space(pub u32);

impl Space {
    /// The keys that have no prefix.
    pub const ZERO: Self = Self(0);

    /// How many [marks](Self::mark) there are.
    pub const MARKS: u32 = 256;
    /// A flush takes no space that shares one of so many first marks with another. They include the homes'.
    pub const UNSHARED_MARKS: u32 = 32;

    /// What a cursor of `SCAN` has room to say of its space. No two databases' spaces share one.
    pub fn mark(self) -> u32 {
        self.0 % Self::MARKS
    }

    /// The space of a stored key, and what follows the key's prefix.
    #[inline]
    pub fn of<'k>(secret: &HashSecret, key: &'k [u8]) -> (Self, &'k [u8]) {
        let split = || {
            let mut rest = Self::strip_tag(secret, key)?;
            Some((Self(varint::take(&mut rest)?.try_into().ok()?), rest))
        };
        split().unwrap_or((Self::ZERO, key))
    }

    /// What follows the part that all prefixes share, if `key` starts with that.
    #[inline]
    pub fn strip_tag<'k>(secret: &HashSecret, key: &'k [u8]) -> Option<&'k [u8]> {
        key.strip_prefix(&[SPACE_MARKER])?.strip_prefix(&secret.database_tag())
    }

    /// Appends its prefix.
    pub fn put_prefix(self, secret: &HashSecret, key: &mut Vec<u8>) {
        if self != Self::ZERO {
            key.push(SPACE_MARKER);
            key.extend(secret.database_tag());
            varint::put(key, self.0.into());
        }
    }
}

/// The counts of each space that has keys.
pub type SpaceTotals = BTreeMap<Space, Totals>;

/// One replicated object, which the store always has in memory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Catalog {
    /// Each database's space. They all differ.
    spaces: [Space; Database::COUNT],
    /// How often each database has changed its space, so that `WATCH` knows if it has had others in between.
    moves: [u32; Database::COUNT],
    /// Whether any key may lie outside space 0. If not, the log's totals are those of space 0.
    pub has_prefixed_keys: bool,
    // Off by default, as in Redis, since every event is added to the log whether or not anybody
    // listens. Turn on the classes that an application subscribes to, such as `Ex` for a session
    // store, which then need not poll. See journal/decisions/keyspace-notifications.md.
    /// The bits of `notify-keyspace-events`.
    pub notifications: u32,
    /// Whose the keys are, while imports need to know.
    pub claims: Option<Arc<Claims>>,
}

impl Default for Catalog {
    fn default() -> Self {
        Self::INITIAL
    }
}

impl Catalog {
    /// The reserved key that it is a member of.
    pub const KEY: &[u8] = &[RESERVED_PREFIX, 0x10, 2];
    /// That member's field.
    pub const FIELD: &[u8] = b"c";

    /// The catalog of a store in which it has never been written.
    pub const INITIAL: Self = {
        let (mut spaces, mut number) = ([Space::ZERO; Database::COUNT], 0);
        while number < Database::COUNT {
            spaces[number] = Space(number as u32);
            number += 1;
        }
        let moves = [0; Database::COUNT];
        Self { spaces, moves, has_prefixed_keys: false, notifications: 0, claims: None }
    };

    /// Where the keys of `database` are.
    #[inline]
    pub fn space(&self, database: Database) -> Space {
        self.spaces[usize::from(database.0)]
    }

    /// Whose keys are in `space`. None if they have been flushed.
    pub fn database_of(&self, space: Space) -> Option<Database> {
        Database::all().find(|database| self.space(*database) == space)
    }

    /// A number that changes whenever `database` changes its space.
    pub fn moves(&self, database: Database) -> u32 {
        self.moves[usize::from(database.0)]
    }

    /// Whether every database has the space that it has in `other`, and has moved as often.
    pub fn has_spaces_of(&self, other: &Self) -> bool {
        self.spaces == other.spaces && self.moves == other.moves
    }

    /// A space for `database` to move to, which has no keys and no database. Its home comes first.
    pub fn spare_space(&self, database: Database, has_keys: impl Fn(Space) -> bool) -> Space {
        // The spaces that were flushed last lie just below the highest in use, and may be thousands.
        let first = Database::COUNT as u32;
        let highest = self.spaces.iter().fold(first, |highest, space| highest.max(space.0));
        let others = (highest..=u32::MAX).chain(first..highest);
        // Those that their marks tell apart come first.
        let others = others.filter(|number| Space(*number).mark() >= Space::UNSHARED_MARKS);
        let others = (first..Space::MARKS).chain(others).map(Space);
        let is_spare = |space: &Space| {
            self.spaces.iter().all(|used| used.mark() != space.mark()) && !has_keys(*space)
        };
        let spare = [database.home()].into_iter().chain(others).find(is_spare);
        spare.expect("there are more spaces than have keys")
    }

    /// Gives `database` a space that no other has.
    pub fn assign(&mut self, database: Database, space: Space) {
        assert_eq!(self.database_of(space), None, "two databases never share a space");
        self.move_to(database, space);
    }

    fn move_to(&mut self, database: Database, space: Space) {
        if std::mem::replace(&mut self.spaces[usize::from(database.0)], space) != space {
            self.count_move(database);
        }
    }

    /// Adds one to the [`moves`](Self::moves) of `database`.
    pub fn count_move(&mut self, database: Database) {
        self.moves[usize::from(database.0)] = self.moves(database).wrapping_add(1);
    }

    /// Exchanges two databases' spaces.
    pub fn swap(&mut self, [a, b]: [Database; 2]) {
        let space_of_a = self.space(a);
        self.move_to(a, self.space(b));
        self.move_to(b, space_of_a);
    }

    /// What it becomes when every key is deleted.
    #[must_use]
    pub fn emptied(&self) -> Self {
        let mut emptied = Self { has_prefixed_keys: false, ..self.clone() };
        Database::all().for_each(|database| emptied.move_to(database, database.home()));
        emptied
    }

    /// Its stored form: varints for the flag, the notifications, the spaces, the moves and any claims.
    pub fn encode(&self) -> Vec<u8> {
        let (mut bytes, settings) =
            (Vec::new(), [self.has_prefixed_keys.into(), self.notifications]);
        let numbers =
            settings.into_iter().chain(self.spaces.map(|space| space.0)).chain(self.moves);
        numbers.for_each(|number| varint::put(&mut bytes, number.into()));
        self.claims.iter().for_each(|claims| claims.encode(&mut bytes));
        bytes
    }

    /// The opposite of [`Self::encode`].
    ///
    /// # Panics
    /// If `bytes` did not come from there.
    pub fn decode(mut bytes: &[u8]) -> Self {
        let mut next = || varint::take(&mut bytes).expect("a stored catalog is whole") as u32;
        let (has_prefixed_keys, notifications) = (next() != 0, next());
        let spaces = std::array::from_fn(|_| Space(next()));
        let moves = std::array::from_fn(|_| next());
        let claims = Claims::decode(bytes).map(Arc::new);
        Self { spaces, moves, has_prefixed_keys, notifications, claims }
    }
}
