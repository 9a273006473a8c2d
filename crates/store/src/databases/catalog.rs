//! The catalog's recent versions, decoded.
//!
//! The catalog is an ordinary object to the log, replay and the engine. But every command needs it,
//! and reading it from its shard would have every request wait for that shard. So the store keeps a
//! copy of each version here. Until one is written, asking for it costs one atomic load.
//!
//! A transaction holds those versions' lock, shared, from checking that it has read the newest until it has
//! its position. So one that moves a database need not lock every shard.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use abreast_engine::{Engine, Found, Lookup, Target};
use abreast_log::{Position, Refusal, Slot, Write};
use abreast_view::{Catalog, Database, HashSecret, Interrupted};
use crossbeam_utils::sync::{ShardedLock, ShardedLockWriteGuard};

use crate::key::Key;
use crate::mvcc::pages::Field;
use crate::{Error, Shared, Store};

/// How many readable versions are kept. A view asks as its first command starts, so few are needed.
const READABLE_VERSIONS: usize = 1024;
/// Finding the oldest to keep takes as many steps, so it is not done for each new one.
const VERSIONS_A_TRIM: usize = 64;
const NO_PANIC: &str = "a panic stops the process";

type Versions = BTreeMap<Position, Catalog>;

/// A store's versions of the catalog, by the position from which each holds.
pub(crate) struct Catalogs {
    /// False while all of them are [`Catalog::INITIAL`].
    is_written: AtomicBool,
    /// Whether all transactions have ended that saw `is_written` false, and so did not lock `versions`.
    orders_commits: AtomicBool,
    versions: ShardedLock<Versions>,
}

impl Catalogs {
    /// Starts with the version of the engine's checkpoint.
    pub(crate) fn load(engine: &dyn Engine, secret: &HashSecret) -> Result<Self, Error> {
        let target = Target::Object(Field::from_slice(Catalog::FIELD));
        let found = engine.read(&Lookup::new(Key::new(secret, Catalog::KEY).into(), target))?;
        let Found::Object(bytes) = found else { unreachable!("it asked for an object") };
        Ok(Self::new(bytes.as_deref().map(Catalog::decode)))
    }

    pub(crate) fn new(written: Option<Catalog>) -> Self {
        let is_written = written.is_some().into();
        Self {
            is_written,
            orders_commits: false.into(),
            versions: ShardedLock::new([(Position::ZERO, written.unwrap_or_default())].into()),
        }
    }

    #[inline]
    pub(crate) fn is_written(&self) -> bool {
        self.is_written.load(Ordering::SeqCst)
    }

    /// Whether a database can be moved without locking every shard. The first move makes that so.
    pub(crate) fn orders_commits(&self) -> bool {
        self.orders_commits.load(Ordering::SeqCst)
    }

    /// Calls `look` while no transaction is in the midst of its [commit](KnownCatalog::commit).
    pub(crate) fn between_commits<T>(&self, look: impl FnOnce() -> T) -> T {
        let _versions = self.versions.write().expect(NO_PANIC);
        look()
    }

    fn at(&self, position: Position) -> Result<Catalog, Interrupted> {
        let versions = self.versions.read().expect(NO_PANIC);
        let found = versions.range(..=position).next_back();
        found.map(|(_, catalog)| catalog.clone()).ok_or(Interrupted::SnapshotTooOld)
    }

    /// As [`Versioned::first_move_after`](crate::Versioned::first_move_after).
    pub(crate) fn first_move_after(
        &self,
        position: Position,
        (database, moves): (Database, u32),
    ) -> Option<Position> {
        let versions = self.versions.read().expect(NO_PANIC);
        let has_moved = |catalog: &Catalog| catalog.moves(database) != moves;
        // The first version of a store that has been opened since stands for all before it.
        versions.range(..=position).next_back().filter(|(_, then)| !has_moved(then))?;
        versions.range(position..).find(|(_, later)| has_moved(later)).map(|(at, _)| *at)
    }

    /// Locks the versions in order to add one, and drops those that nobody needs.
    fn edit(&self, readable: Position) -> ShardedLockWriteGuard<'_, Versions> {
        let mut versions = self.versions.write().expect(NO_PANIC);
        self.is_written.store(true, Ordering::SeqCst);
        if versions.len() > 2 * READABLE_VERSIONS
            && versions.len().is_multiple_of(VERSIONS_A_TRIM)
            && let Some((&oldest, _)) = versions.range(..=readable).nth_back(READABLE_VERSIONS)
        {
            *versions = versions.split_off(&oldest);
        }
        versions
    }

    /// Drops the versions after `position`.
    pub(crate) fn roll_back(&self, position: Position) {
        self.versions.write().expect(NO_PANIC).split_off(&position.next());
    }
}

impl Store {
    /// The catalog's newest version, committed or not.
    pub fn newest_catalog(&self) -> Catalog {
        self.shared.catalogs.at(Position::MAX).expect("the newest is kept")
    }

    /// Whether a database may have moved to another space between two positions.
    pub fn moves_databases(&self, from: Position, to: Position) -> bool {
        let catalogs = &self.shared.catalogs;
        let stays = || catalogs.at(from).and_then(|old| Ok(catalogs.at(to)?.has_spaces_of(&old)));
        catalogs.is_written() && stays() != Ok(true)
    }
}

impl Shared {
    /// Replay must show this every write, before its batch is published.
    #[inline(always)]
    pub(crate) fn replay_catalog(&self, position: Position, write: &Write<'_>) {
        if let Write::Object { key: Catalog::KEY, value: Some(bytes), .. } = write {
            self.add_catalog(position, bytes);
        }
    }

    #[cold]
    fn add_catalog(&self, position: Position, bytes: &[u8]) {
        let readable = self.prefixes.current().end.position;
        self.catalogs.edit(readable).insert(position, Catalog::decode(bytes));
    }
}

/// What one view knows of the catalog.
#[derive(Default)]
pub(crate) enum KnownCatalog {
    #[default]
    Unread,
    /// It had never been written when the view read it.
    Initial,
    Read(Box<Catalog>),
    /// What the view has read, and what it has written.
    Replaced(Box<[Catalog; 2]>),
}

impl KnownCatalog {
    /// The catalog at `position`, or the view's own. It does not change by others' writes.
    #[inline]
    pub(crate) fn get(
        &mut self,
        store: &Shared,
        position: Position,
    ) -> Result<&Catalog, Interrupted> {
        if let Self::Unread = self {
            *self = match store.catalogs.is_written() {
                false => Self::Initial,
                true => Self::Read(store.catalogs.at(position)?.into()),
            };
        }
        Ok(match self {
            Self::Unread | Self::Initial => &Catalog::INITIAL,
            Self::Read(catalog) => catalog,
            Self::Replaced(both) => &both[1],
        })
    }

    fn as_read(&self) -> &Catalog {
        match self {
            Self::Unread => unreachable!("the catalog is read before it is written"),
            Self::Initial => &Catalog::INITIAL,
            Self::Read(catalog) => catalog,
            Self::Replaced(both) => &both[0],
        }
    }

    pub(crate) fn replace(&mut self, new: Catalog) {
        *self = Self::Replaced(Box::new([self.as_read().clone(), new]));
    }

    pub(crate) fn moves_databases(&self) -> bool {
        matches!(self, Self::Replaced(both) if !both[1].has_spaces_of(&both[0]))
    }

    /// What a transaction that deletes everything must write again. Replay would miss a mere deletion.
    pub(crate) fn after_wipe(&mut self, store: &Shared) -> Option<Catalog> {
        let own = self.get(store, Position::MAX).expect("the newest is kept").clone();
        let mut emptied = own.emptied();
        // Otherwise a swap that has brought a database home would pass for the wipe's own move.
        let has_come_home =
            |it: &Database| own.space(*it) == it.home() && self.as_read().space(*it) != it.home();
        Database::all().filter(has_come_home).for_each(|database| emptied.count_move(database));
        (!matches!(self, Self::Initial)).then_some(emptied)
    }

    /// Refuses a transaction that has read an older version than the newest. Otherwise it calls
    /// `take_position`, before any other version can be added.
    #[inline]
    pub(crate) fn while_newest<T>(
        &self,
        store: &Shared,
        take_position: impl FnOnce() -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        let is_needed = store.catalogs.is_written() && !matches!(self, Self::Unread);
        let versions = is_needed.then(|| store.catalogs.versions.read().expect(NO_PANIC));
        versions.iter().try_for_each(|versions| self.validate(versions))?;
        take_position()
    }

    fn validate(&self, versions: &Versions) -> Result<(), Refusal> {
        let is_newest = versions.last_key_value().is_some_and(|(_, it)| it == self.as_read());
        if is_newest { Ok(()) } else { Err(Refusal::Outdated) }
    }

    /// The same for `append`, which logs the transaction's record. It also adds the version that the
    /// transaction has written, if any.
    #[inline]
    pub(crate) fn commit(
        &self,
        store: &Shared,
        has_all_locks: bool,
        append: impl FnOnce() -> Result<Slot, Refusal>,
    ) -> Result<Slot, Refusal> {
        let Self::Replaced(both) = self else { return self.while_newest(store, append) };
        // The record may be readable as soon as it is logged, so readers wait from before that.
        let mut versions = store.catalogs.edit(store.prefixes.current().end.position);
        self.validate(&versions)?;
        let slot = append()?;
        versions.insert(slot.position, both[1].clone());
        store.catalogs.orders_commits.fetch_or(has_all_locks, Ordering::SeqCst);
        Ok(slot)
    }
}
