//! Group prefetching: fetching what a connection's next requests will need, before they run.
//!
//! First the objects are fetched from the MVCC table, all together. Those that it turns out to lack
//! are then passed to the engine, so that their lookups wait for memory together as well.
//! Headers are fetched without locks, and members under their shards' read locks.

use std::cell::Cell;
use std::ops::Range;

use abreast_log::Position;
use abreast_view::prefetch::Intent;
use abreast_view::{HEADER, HashedKey};
use arrayvec::ArrayVec;
use smallvec::SmallVec;

use crate::Shared;
use crate::expiry::{self, IndexShard};
use crate::key::{Key, Tag, shard_of};
use crate::mvcc::lock_free::LockFree;
use crate::mvcc::trail::{self, Goal};
use crate::mvcc::tree;

/// Enough to keep memory busy, and few enough to stay in the nearest cache until they are used.
const MOST_OBJECTS: usize = 48;
/// Room for that many keys and fields of the usual size.
const NAME_BYTES: usize = 64 * MOST_OBJECTS;

/// One object to fetch.
struct Object {
    hash: u64,
    /// Where in [`GroupPrefetch::names`] its key and its field lie, unless there was no room for them.
    name: Option<[Range<u16>; 2]>,
}

/// What is fetched under a shard's lock.
#[derive(Clone, Copy)]
enum Wanted {
    Member(Goal),
    /// The pages of the expiry index that change when a key is given a deadline.
    IndexPages(DeadlineOf),
}

/// Finds the deadline in the bytes of a header, which only the commands understand.
type DeadlineOf = fn(&[u8]) -> Option<u64>;

type List<T> = ArrayVec<T, MOST_OBJECTS>;
type Missing<'a> = List<(abreast_engine::Key<'a>, &'a [u8])>;

/// Objects that are about to be read or written. Bringing them into the processor's cache all at
/// once changes no result, and makes the commands that follow quicker and their locks shorter.
pub struct GroupPrefetch<'a> {
    store: &'a Shared,
    headers: List<(Object, Intent)>,
    members: List<(Object, Wanted)>,
    /// A key that comes up often is in a cache already, and its shard is wanted by others. Its
    /// members may be anywhere, so they are fetched, but with that shard held for no others.
    of_busy_keys: List<(Object, Wanted)>,
    names: ArrayVec<u8, NAME_BYTES>,
    /// The hash of the key of the last member that was added, and whether that key is busy.
    last_collection: (u64, bool),
    /// Whether the last key that was added will be written.
    last_is_written: bool,
}

impl<'a> GroupPrefetch<'a> {
    #[inline]
    pub(crate) fn new(store: &'a Shared) -> Self {
        Self {
            store,
            headers: List::new(),
            members: List::new(),
            of_busy_keys: List::new(),
            names: ArrayVec::new(),
            last_collection: (0, false),
            last_is_written: false,
        }
    }

    /// Adds a key that will be read and, if `written`, then written.
    pub fn add(&mut self, key: HashedKey<'_>, written: bool) {
        self.add_header(key.into(), written);
    }

    /// Adds a key that will be given a deadline, and the pages of the expiry index that this changes.
    pub fn add_with_expiry(&mut self, key: HashedKey<'_>, deadline_of: DeadlineOf) {
        let key = Key::from(key);
        if self.add_header(key, true) {
            self.store.memory.prefetch_rest(key.shard());
            let object = self.object(key, HEADER);
            self.members.push((object, Wanted::IndexPages(deadline_of)));
        }
    }

    /// Says whether it did, which it does not for a key that has come up lately.
    #[inline(always)]
    fn add_header(&mut self, key: Key<'_>, written: bool) -> bool {
        self.last_is_written = written;
        if is_recent(key.hash) {
            return false;
        }
        // This much arrives while the caller goes on parsing.
        let (memory, shard) = (&self.store.memory, key.shard());
        let intent = if written { Intent::Write } else { Intent::Read };
        memory.directory.prefetch(shard, key.tag(), intent);
        match intent {
            Intent::Write => memory.prefetch_lock(shard),
            Intent::Read => memory.prefetch_for_reader(shard),
        }
        let object = self.object(key, HEADER);
        self.headers.push((object, intent));
        true
    }

    /// Adds a member of a key, or the place where a scan will start. The key is added first.
    pub fn add_member(&mut self, key: HashedKey<'_>, field: &[u8]) {
        let (key, head) = (Key::from(key), tree::head(field));
        if self.last_collection.0 != key.hash {
            self.last_collection = (key.hash, is_recent(!key.hash));
        }
        let is_busy = self.last_collection.1;
        if !is_busy {
            self.store.memory.prefetch_rest(key.shard());
        } else if is_recent(key.hash ^ head.rotate_left(32)) {
            return;
        }
        let goal = if self.last_is_written { Goal::Insert(head) } else { Goal::Member(head) };
        let member = (self.object(key, field), Wanted::Member(goal));
        if is_busy { &mut self.of_busy_keys } else { &mut self.members }.push(member);
    }

    /// Makes room for one more object, and copies its name.
    #[inline(always)]
    fn object(&mut self, key: Key<'_>, field: &[u8]) -> Object {
        if self.len() == MOST_OBJECTS {
            self.fetch();
        }
        let mut copy = |bytes| {
            let start = self.names.len() as u16;
            self.names.try_extend_from_slice(bytes).ok().map(|()| start..self.names.len() as u16)
        };
        Object { hash: key.hash, name: copy(key.bytes).zip(copy(field)).map(Into::into) }
    }

    #[inline]
    fn len(&self) -> usize {
        self.headers.len() + self.members.len() + self.of_busy_keys.len()
    }

    /// Whether the keys of one more transaction would probably not be fetched with these.
    #[inline]
    pub fn is_nearly_full(&self) -> bool {
        self.len() >= MOST_OBJECTS * 3 / 4
    }

    /// Fetches what is left.
    pub fn fetch(&mut self) {
        if self.len() > 0 {
            self.fetch_all();
        }
        self.headers.clear();
        self.members.clear();
        self.of_busy_keys.clear();
        self.names.clear();
    }

    fn fetch_all(&self) {
        let (memory, mut missing) = (&self.store.memory, Missing::new());
        let (table, mut versions) = (LockFree::new(memory), List::new());
        for &(Object { hash, .. }, intent) in &self.headers {
            let version = table.likely(shard_of(hash), Tag::of(hash));
            match version {
                Some(version) => version.prefetch_front(intent),
                None => memory.filters[shard_of(hash)].prefetch(Tag::of(hash)),
            }
            if version.is_none() && intent == Intent::Write {
                memory.prefetch_rest(shard_of(hash));
            }
            versions.push(version);
        }
        // The versions arrive meanwhile.
        self.fetch_members(&self.members, &mut missing);
        for ((object, _), version) in self.headers.iter().zip(versions) {
            match version {
                Some(version) => version.prefetch_value(),
                None if memory.filters[shard_of(object.hash)].may_hold(Tag::of(object.hash)) => {
                    memory.prefetch_rest(shard_of(object.hash));
                    self.name_of(object).into_iter().for_each(|it| self.miss(it, &mut missing));
                }
                None => {}
            }
        }
        self.fetch_members(&self.of_busy_keys, &mut missing);
        if !missing.is_empty() {
            self.store.engine.load().iter().for_each(|engine| engine.prefetch(&missing));
        }
    }

    fn name_of(&self, object: &Object) -> Option<(Key<'_>, &[u8])> {
        let [bytes, field] =
            object.name.clone()?.map(|at| &self.names[at.start.into()..at.end.into()]);
        Some((Key { bytes, hash: object.hash }, field))
    }

    /// Notes an object that will probably have to be looked up in the engine.
    fn miss<'s>(&self, (key, field): (Key<'s>, &'s [u8]), missing: &mut Missing<'s>) {
        self.store.doorkeeper.prefetch(key.tag(), field);
        missing.push((key.into(), field));
    }

    fn fetch_members<'s>(&'s self, members: &[(Object, Wanted)], missing: &mut Missing<'s>) {
        if members.is_empty() {
            return;
        }
        let (memory, mut locked) = (&self.store.memory, List::new());
        for of_one_key in members.chunk_by(|a, b| a.0.hash == b.0.hash) {
            if let Some(shard) = memory.try_read(shard_of(of_one_key[0].0.hash)) {
                locked.push((shard, of_one_key));
            }
        }
        let mut goals = SmallVec::<[_; MOST_OBJECTS]>::new();
        for (shard, members) in &locked {
            for (object, wanted) in *members {
                match *wanted {
                    Wanted::Member(goal) => goals.push((&**shard, Tag::of(object.hash), goal)),
                    Wanted::IndexPages(deadline_of) => {
                        let Some((key, _)) = self.name_of(object) else { continue };
                        let header = shard.get(key, HEADER, Position::MAX).ok().flatten();
                        let index = memory.key(&IndexShard(key.shard()).key()).tag();
                        let pages = expiry::likely_goals(key, header.and_then(deadline_of));
                        goals.extend(pages.map(|goal| (&**shard, index, goal)));
                    }
                }
            }
        }
        trail::follow(goals.iter().copied());
        for (shard, members) in &locked {
            let names = members.iter().filter_map(|(object, _)| self.name_of(object));
            for (key, field) in names.filter(|(_, field)| *field != HEADER) {
                if shard.is_likely_to_miss(key, field) {
                    self.miss((key, field), missing);
                }
            }
        }
    }
}

/// Notes a hash, and says whether it is among some that this thread has noted lately.
#[inline]
fn is_recent(hash: u64) -> bool {
    thread_local!(static RECENT: [Cell<u32>; 512] = const { [const { Cell::new(0) }; 512] });
    let mark = (hash >> 32) as u32;
    RECENT.with(|recent| recent[hash as usize % recent.len()].replace(mark) == mark)
}
