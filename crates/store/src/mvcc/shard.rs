//! The memory layer's share of the keys under one lock: their recent versions, and the cache.

use std::sync::atomic::{AtomicBool, Ordering};

use abreast_log::Position;
use abreast_view::{HEADER, HashSecret};
use smallvec::SmallVec;

use crate::key::{Key, Tag};
use crate::mvcc::chunks::Kind;
use crate::mvcc::collection::{Collection, Collections};
use crate::mvcc::filter::ShardFilter;
use crate::mvcc::headers::Headers;
use crate::mvcc::pages::{Pages, Window};
use crate::mvcc::prefix::Prefix;
use crate::mvcc::rows::{Context, Row};

/// Memory cannot answer: the engine has to be asked.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Miss {
    /// The shard's, at the time.
    pub(crate) checkpointed: Position,
}

/// Its fields are in the order of their use, since each cache line of it is a miss: after the lock,
/// a write of a header uses three lines, and one of a member five.
#[derive(Debug)]
#[repr(C)]
pub(crate) struct Shard {
    pub(crate) headers: Headers,
    /// Where everything was deleted, oldest first. Headers from before a wipe stay until they are
    /// evicted, and readers ignore them.
    pub(crate) wipes: SmallVec<[Position; 2]>,
    /// The size that the store's total was last told of.
    pub(crate) reported_bytes: usize,
    pub(crate) collections: Collections,
    pub(crate) on_disk: ShardFilter,
    /// The engine holds this prefix, or is about to hold the next checkpoint's. Every object
    /// written after it is here, in each version that a reader may want.
    pub(crate) checkpointed: Position,
    /// Nothing that has been evicted was written after this.
    pub(crate) evicted_newest: Position,
    /// No header that has been deleted, or wiped, was written after this.
    deleted_newest: Position,
}

/// Notes a use, without taking the cache line from other readers if it is noted already.
#[inline]
pub(crate) fn touch(used: &AtomicBool) {
    if !used.load(Ordering::Relaxed) {
        used.store(true, Ordering::Relaxed);
    }
}

/// It is scrambled, so as not to fall in step with a client.
#[inline]
fn is_one_in_sixteen(position: Position) -> bool {
    position.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 60 == 0
}

impl Shard {
    pub(crate) fn new(
        checkpointed: Position,
        on_disk: impl Into<ShardFilter>,
        chunk_bytes: usize,
    ) -> Self {
        Self {
            headers: Headers::new(chunk_bytes),
            collections: Collections::default(),
            checkpointed,
            wipes: SmallVec::new(),
            on_disk: on_disk.into(),
            evicted_newest: checkpointed,
            deleted_newest: checkpointed,
            reported_bytes: 0,
        }
    }

    #[inline]
    pub(crate) fn bytes(&self) -> usize {
        self.headers.bytes() + self.collections.bytes()
    }

    /// The last wipe that a reader at `position` sees, or 0.
    #[inline]
    pub(crate) fn wiped_at(&self, position: Position) -> Position {
        self.wipes.iter().rfind(|wipe| **wipe <= position).copied().unwrap_or_default()
    }

    pub(crate) fn miss(&self) -> Miss {
        Miss { checkpointed: self.checkpointed }
    }

    /// Whether a reader at `position` has to ask the engine for something that is not here. Until a
    /// wipe is checkpointed the engine still has what it deleted, and must not be asked.
    #[inline]
    fn engine_may_hold(&self, tag: Tag, position: Position) -> bool {
        self.on_disk.may_hold(tag) && self.wiped_at(position) <= self.checkpointed
    }

    /// An object's value at `position`.
    #[inline(always)]
    pub(crate) fn get(
        &self,
        key: Key<'_>,
        field: &[u8],
        position: Position,
    ) -> Result<Option<&[u8]>, Miss> {
        let (written, value) = if field.is_empty() {
            match self.headers.get(key, position) {
                Some(version) => (version.position(), version.value()),
                None if self.engine_may_hold(key.tag(), position) => return Err(self.miss()),
                None => return Ok(None),
            }
        } else {
            let Some(pages) = self.members(key, position)? else { return Ok(None) };
            let page = pages.page(field);
            page.rows.prefetch();
            touch(&page.used);
            match page.rows.get(field, position) {
                Some(row) => (row.position, row.value),
                None if page.complete => return Ok(None),
                None => return Err(self.miss()),
            }
        };
        Ok(value.filter(|_| written >= self.wiped_at(position)))
    }

    /// The value that memory takes the engine to have for an object, or that it has none. None if
    /// a reader would ask the engine, or the object is stamped later than the checkpoint `at`. It is no use of
    /// the object, so it keeps nothing from being evicted.
    pub(crate) fn saved(&self, key: Key<'_>, field: &[u8], at: Position) -> Option<Option<&[u8]>> {
        let (absent, wiped) = ((Position::ZERO, None), self.wiped_at(Position::MAX));
        let (written, value) = if field == HEADER {
            match self.headers.newest(key) {
                Some(version) => (version.position(), version.value()),
                None => (!self.on_disk.may_hold(key.tag())).then_some(absent)?,
            }
        } else if let Some((_, collection)) = self.collections.find(key) {
            let generation = collection.at(Position::MAX);
            let page = generation.pages.page(field);
            let row = page.rows.get(field, Position::MAX).map(|row| (row.position, row.value));
            row.or(page.complete.then_some(absent)).filter(|_| generation.since <= at)?
        } else {
            (!self.on_disk.may_hold(key.tag().for_members())).then_some(absent)?
        };
        (written.max(wiped) <= at).then_some(value.filter(|_| written >= wiped))
    }

    /// The pages that hold a key's members at `position`, unless it is known to have none.
    #[inline]
    pub(crate) fn members(&self, key: Key<'_>, position: Position) -> Result<Option<&Pages>, Miss> {
        match self.collections.find(key) {
            Some((_, collection)) => Ok(Some(&collection.at(position).pages)),
            None if self.engine_may_hold(key.tag().for_members(), position) => Err(self.miss()),
            None => Ok(None),
        }
    }

    /// A guess, which leaves no trace, at whether [`get`](Self::get) will miss a member.
    #[inline]
    pub(crate) fn is_likely_to_miss(&self, key: Key<'_>, field: &[u8]) -> bool {
        let Ok(pages) = self.members(key, Position::MAX) else { return true };
        let page = pages.map(|pages| pages.page(field));
        page.is_some_and(|page| !page.complete && page.rows.get(field, Position::MAX).is_none())
    }

    /// Whether `key` may have been written after `position`. It errs only if that is old enough
    /// to be checkpointed, and then only if some of this key is not in memory, or was not.
    pub(crate) fn changed_since(&self, key: Key<'_>, position: Position) -> bool {
        let has_forgotten = self.evicted_newest > position;
        // A version that came back from the engine is stamped no earlier than it was written.
        let header = self.headers.get(key, Position::MAX);
        header.map_or(has_forgotten, |version| version.position() > position)
            || self.collections.find(key).is_some_and(|(_, found)| found.newest > position)
            || has_forgotten && self.on_disk.may_have_evicted(key.tag().for_members())
    }

    /// When `key` was last written, as far as memory shows.
    pub(crate) fn last_written(&self, key: Key<'_>) -> Option<Position> {
        let members = self.collections.find(key).map(|(_, collection)| collection.newest);
        let header = self.headers.newest(key).map(|version| version.position());
        header.max(members).filter(|written| *written > self.checkpointed)
    }

    /// Whether some header may have been written after `position`, and then deleted.
    pub(crate) fn deleted_newer_than(&self, position: Position) -> bool {
        self.deleted_newest > position
    }

    /// Runs `delete`, which is known to delete only the newest version of `key` that is installed.
    /// Any other deletion may hide a write that its record, or its batch, made first.
    pub(crate) fn delete_installed(&mut self, key: Key<'_>, delete: impl FnOnce(&mut Self)) {
        let header = self.headers.get(key, Position::MAX);
        let written = header.map_or(self.evicted_newest, |version| version.position());
        let deleted_newest = self.deleted_newest.max(written);
        delete(self);
        self.deleted_newest = deleted_newest;
    }

    /// Adds a version of an object.
    #[inline]
    pub(crate) fn insert(&mut self, key: Key<'_>, row: Row<'_>, context: Context<'_>) {
        if row.field == HEADER {
            if row.value.is_none() {
                self.deleted_newest = self.deleted_newest.max(row.position);
            }
            self.headers.insert(key, (row.position, row.value), context.batch);
            if context.prefix.has_slow_reader && is_one_in_sixteen(row.position) {
                self.headers.unlink_unread(key, self.checkpointed, context.prefix);
            }
        } else {
            let number = self.collection_for(key, context.prefix);
            self.collections.write_measured(number, |collection| collection.insert(row, context));
        }
    }

    /// Adds as many of the members that the record at `position` writes as go in one page, and
    /// returns how many that was.
    pub(crate) fn insert_some<'a>(
        &mut self,
        key: Key<'_>,
        position: Position,
        members: impl ExactSizeIterator<Item = (&'a [u8], Option<&'a [u8]>)>,
        context: Context<'_>,
    ) -> usize {
        let rows = members.map(|(field, value)| Row { field, position, value });
        let (number, mut count) = (self.collection_for(key, context.prefix), 0);
        self.collections.write_measured(number, |collection| {
            collection.insert_with(position, |pages| count = pages.insert_some(rows, context))
        });
        count
    }

    pub(crate) fn clear_members(&mut self, key: Key<'_>, position: Position, context: Context<'_>) {
        let number = self.collection_for(key, context.prefix);
        self.collections.write(number, |collection| collection.clear(position, context));
    }

    /// Deletes everything written before `position`.
    pub(crate) fn wipe(&mut self, position: Position, context: Context<'_>) {
        self.wipe_unless(position, context, |_| false);
    }

    /// The same, when no earlier write is still to come. A collection that is known to have no
    /// members then needs no new generation. They would pile up for as long as commits are slow.
    pub(crate) fn wipe_in_order(&mut self, position: Position, context: Context<'_>) {
        self.wipe_unless(position, context, |it| it.at(position).pages.are_known_empty());
    }

    fn wipe_unless(
        &mut self,
        position: Position,
        context: Context<'_>,
        is_spared: impl Fn(&Collection) -> bool,
    ) {
        let prefix = context.prefix;
        // A wipe is a few bytes of log and an entry in every shard, so those that no reader can
        // tell from the next are dropped now. Very many might come before a checkpoint does.
        let published = self.wipes.partition_point(|wipe| *wipe <= prefix.end.position);
        for index in (1..published).rev() {
            if !prefix.may_read(self.wipes[index - 1], Some(self.wipes[index])) {
                self.wipes.remove(index - 1);
            }
        }
        self.deleted_newest = self.deleted_newest.max(position);
        self.wipes.insert(self.wipes.partition_point(|wipe| *wipe < position), position);
        for number in self.collections.numbers() {
            if !self.collections.slot(number).as_ref().is_some_and(&is_spared) {
                self.collections.write(number, |collection| collection.clear(position, context));
            }
        }
    }

    /// Caches the engine's header of `key`, or that it has none.
    pub(crate) fn fill_header(&mut self, key: Key<'_>, value: Option<&[u8]>, kind: Kind) {
        self.headers.insert_base(key, (self.checkpointed, value), kind);
    }

    /// Caches one of the engine's members, or that it has none such, for readers at `position`.
    pub(crate) fn fill_member(
        &mut self,
        key: Key<'_>,
        (position, prefix): (Position, &Prefix),
        field: &[u8],
        value: Option<&[u8]>,
    ) {
        let row = Row { field, position: self.checkpointed, value };
        let number = self.collection_for(key, prefix);
        self.collections.edit(number, |c| c.at_mut(position).pages.insert_base(row));
    }

    /// Caches all the members that the engine has in `window`, for readers at `position`.
    pub(crate) fn fill_members<'a>(
        &mut self,
        key: Key<'_>,
        (position, prefix): (Position, &Prefix),
        window: &Window,
        members: impl Iterator<Item = (&'a [u8], &'a [u8])>,
    ) {
        let (checkpointed, number) = (self.checkpointed, self.collection_for(key, prefix));
        let rows =
            members.map(|(field, value)| Row { field, position: checkpointed, value: Some(value) });
        self.collections.edit(number, |c| c.at_mut(position).pages.fill(window, rows));
    }

    /// The number of the collection of `key`, which is made if there is none.
    #[inline]
    fn collection_for(&mut self, key: Key<'_>, prefix: &Prefix) -> u32 {
        if let Some((number, _)) = self.collections.find(key) {
            return number;
        }
        let complete = !self.on_disk.may_hold(key.tag().for_members());
        let number = self.collections.insert(Collection::new(key, complete));
        // The engine still has what these wipes deleted.
        for &wipe in self.wipes.iter().filter(|wipe| **wipe > self.checkpointed) {
            let context = Context { batch: (wipe, wipe), prefix };
            self.collections.write(number, |collection| collection.clear(wipe, context));
        }
        number
    }

    /// Empties it, once the engine has gone on to `checkpointed` with writes that never came here.
    pub(crate) fn forget_all(&mut self, secret: &HashSecret, checkpointed: Position) {
        self.on_disk.add_all();
        self.headers.forget_all(secret, checkpointed);
        self.collections = Collections::default();
        (self.checkpointed, self.evicted_newest, self.deleted_newest) =
            (checkpointed, checkpointed, checkpointed);
    }

    /// Undoes everything after `position`.
    pub(crate) fn roll_back(&mut self, secret: &HashSecret, position: Position) {
        self.wipes.retain(|wipe| *wipe <= position);
        self.headers.roll_back(secret, position);
        for number in self.collections.numbers() {
            self.collections.edit(number, |collection| {
                if collection.newest > position {
                    collection.roll_back(position);
                }
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use abreast_log::Mark;

    use super::*;
    use crate::mvcc::filter::Filter;
    use crate::mvcc::prefix::Prefixes;
    use crate::mvcc::steps;

    #[test]
    fn wipes_and_clears_that_nobody_can_read_do_not_pile_up() {
        let mut shard = Shard::new(Position::ZERO, Filter::new(1024, true), 1024);
        let (key, prefixes, mut reader) = (Key::public(b"k"), Prefixes::new(Mark::default()), None);
        for position in (1..=1000).map(Position) {
            let prefix = &prefixes.current();
            shard.wipe(position, Context { batch: (position, position), prefix });
            let row = Row { field: b"f", position, value: Some(&position.0.to_le_bytes()) };
            shard.insert(key, row, Context { batch: (position, position), prefix });
            let published = prefixes.publish(Mark { position, ..Mark::default() });
            reader = reader.or((position == Position(500)).then_some(published));
        }
        assert!(shard.wipes.len() < 10);
        assert!(shard.collections.find(key).unwrap().1.generations.len() < 10);
        for position in [500, 1000] {
            assert_eq!(shard.wiped_at(Position(position)), Position(position));
            let value = shard.get(key, b"f", Position(position)).unwrap();
            assert_eq!(value, Some(&position.to_le_bytes()[..]));
        }
    }

    #[test]
    fn one_batch_leaves_one_generation_in_whatever_order_its_clears_come() {
        let (key, prefixes) = (Key::public(b"k"), Prefixes::new(Mark::default()));
        let prefix = &prefixes.current();
        for stride in [1, 37, 99] {
            let mut shard = Shard::new(Position::ZERO, Filter::new(1024, true), 1024);
            for position in (0..200).map(|n| Position(n / 100 * 100 + n * stride % 100 + 1)) {
                let first = Position((position.0 - 1) / 100 * 100 + 1);
                let context = Context { batch: (first, first + 99), prefix };
                let field = position.0.to_be_bytes();
                shard.insert(key, Row { field: &field, position, value: Some(b"") }, context);
                shard.clear_members(key, position, context);
                assert!(shard.collections.find(key).unwrap().1.generations.len() <= 3);
            }
            for end in [0, 100, 200] {
                let is_member =
                    |n: &u64| shard.get(key, &n.to_be_bytes(), Position(end)).unwrap().is_some();
                assert!((1..=200).filter(is_member).eq((end > 0).then_some(end)));
            }
        }
    }

    #[test]
    fn a_write_does_not_copy_the_versions_that_slow_readers_keep() {
        let mut shard = Shard::new(Position::ZERO, Filter::new(1024, true), 1024);
        let (key, prefixes) = (Key::public(b"k"), Prefixes::new(Mark::default()));
        let mut readers = Vec::new();
        for position in (1..=100).map(Position) {
            let (prefix, before) = (&prefixes.current(), steps::so_far());
            let row = Row { field: b"f", position, value: Some(&[0; 64 << 10]) };
            shard.insert(key, row, Context { batch: (position, position), prefix });
            assert!(steps::so_far() - before < 300);
            readers.push(prefixes.publish(Mark { position, ..Mark::default() }));
        }
    }

    #[test]
    fn a_slow_reader_does_not_go_through_every_version_of_a_header_since() {
        let mut shard = Shard::new(Position::ZERO, Filter::new(1024, true), 1024);
        let (key, prefixes, mut reader) = (Key::public(b"k"), Prefixes::new(Mark::default()), None);
        for position in (1..=10_000).map(Position) {
            let row = Row { field: HEADER, position, value: Some(&position.0.to_le_bytes()) };
            shard.insert(
                key,
                row,
                Context { batch: (position, position), prefix: &prefixes.current() },
            );
            let published = prefixes.publish(Mark { position, ..Mark::default() });
            reader = reader.or((position == Position(50)).then_some(published));
        }
        let before = steps::so_far();
        assert_eq!(shard.get(key, HEADER, Position(50)).unwrap(), Some(&50_u64.to_le_bytes()[..]));
        assert!(steps::so_far() - before < 50);
    }

    #[test]
    fn an_eviction_counts_as_a_change_only_to_keys_that_it_may_have_taken() {
        for started_empty in [true, false] {
            let mut shard = Shard::new(Position(3), Filter::new(1024, started_empty), 1024);
            let [kept, spilled, absent] = [b"a", b"b", b"c"].map(|key| Key::public(key));
            shard.fill_header(kept, Some(b"value"), Kind::Saved);
            shard.fill_header(spilled, Some(b"count"), Kind::Saved);
            shard.on_disk.add(spilled.tag().for_members());
            shard.evicted_newest = Position(10);
            let changed =
                |since| [kept, spilled, absent].map(|key| shard.changed_since(key, since));
            assert_eq!(changed(Position(2)), [true, true, true]);
            assert_eq!(changed(Position(5)), [false, true, true]);
            assert_eq!(changed(Position(10)), [false, false, false]);
        }
    }
}
