//! Group prefetching: fetching what a connection's next requests will need, before they run.
//!
//! First the objects are fetched from the MVCC table, all together. Those that it turns out to lack
//! are then passed to the engine, so that their lookups wait for memory together as well.

use std::cell::Cell;
use std::ops::Range;

use abreast_log::Position;
use abreast_view::{HEADER, HashedKey};
use arrayvec::ArrayVec;

use crate::Shared;
use crate::expiry::{self, IndexShard};
use crate::key::{Key, Tag, shard_of};
use crate::mvcc::trail::{self, Goal};
use crate::mvcc::tree;

/// Enough to keep memory busy. All their shards are locked at once, so not many more.
const MOST_GOALS: usize = 48;
/// Room for that many keys and fields of the usual size.
const NAME_BYTES: usize = 64 * MOST_GOALS;

/// One object to fetch.
struct Object {
    hash: u64,
    goal: Goal,
    /// Where in [`GroupPrefetch::names`] its key and its field lie, unless there was no room for them.
    name: Option<[Range<u16>; 2]>,
    /// If it is a header whose deadline is about to be set, how to find the old one.
    deadline_of: Option<DeadlineOf>,
}

/// Finds the deadline in the bytes of a header, which only the commands understand.
type DeadlineOf = fn(&[u8]) -> Option<u64>;

type Objects = ArrayVec<Object, MOST_GOALS>;
type Missing<'a> = ArrayVec<(abreast_engine::Key<'a>, &'a [u8]), MOST_GOALS>;

/// Objects that are about to be read or written. Bringing them into the processor's cache all at
/// once changes no result, and makes the commands that follow quicker and their locks shorter.
pub struct GroupPrefetch<'a> {
    store: &'a Shared,
    objects: Objects,
    /// A key that comes up often is in a cache already, and its shard is wanted by others. Its
    /// members may be anywhere, so they are fetched, but with that shard held for no others.
    of_busy_keys: Objects,
    names: ArrayVec<u8, NAME_BYTES>,
    /// The hash of the key of the last member that was added, and whether that key is busy.
    last_collection: (u64, bool),
}

impl<'a> GroupPrefetch<'a> {
    #[inline]
    pub(crate) fn new(store: &'a Shared) -> Self {
        let (objects, of_busy_keys, names) = (Objects::new(), Objects::new(), ArrayVec::new());
        Self { store, objects, of_busy_keys, names, last_collection: (0, false) }
    }

    /// Adds a key that will be read and, if `written`, then written.
    pub fn add(&mut self, key: HashedKey<'_>, written: bool) {
        self.add_header(key, if written { Goal::Update } else { Goal::Read }, None);
    }

    /// Adds a key that will be given a deadline, and the pages of the expiry index that this changes.
    pub fn add_with_expiry(&mut self, key: HashedKey<'_>, deadline_of: DeadlineOf) {
        self.add_header(key, Goal::Update, Some(deadline_of));
    }

    #[inline]
    fn add_header(&mut self, key: HashedKey<'_>, goal: Goal, deadline_of: Option<DeadlineOf>) {
        let key = Key::from(key);
        if !is_recent(key.hash) {
            // This much needs no lock, so it arrives while the caller goes on parsing.
            self.store.memory.prefetch(key.shard(), goal.intent());
            let object = self.object(key, HEADER, goal);
            self.objects.push(Object { deadline_of, ..object });
        }
    }

    /// Adds a member of a key, or the place where a scan will start. The key is added first.
    pub fn add_member(&mut self, key: HashedKey<'_>, field: &[u8]) {
        let (key, head) = (Key::from(key), tree::head(field));
        if self.last_collection.0 != key.hash {
            self.last_collection = (key.hash, is_recent(!key.hash));
        }
        let is_busy = self.last_collection.1;
        if !is_busy || !is_recent(key.hash ^ head.rotate_left(32)) {
            let object = self.object(key, field, Goal::Member(head));
            if is_busy { &mut self.of_busy_keys } else { &mut self.objects }.push(object);
        }
    }

    /// Makes room for one more object, and copies its name.
    #[inline]
    fn object(&mut self, key: Key<'_>, field: &[u8], goal: Goal) -> Object {
        if self.len() == MOST_GOALS {
            self.fetch();
        }
        let mut copy = |bytes| {
            let start = self.names.len() as u16;
            self.names.try_extend_from_slice(bytes).ok().map(|()| start..self.names.len() as u16)
        };
        let name = copy(key.bytes).zip(copy(field)).map(Into::into);
        Object { hash: key.hash, goal, name, deadline_of: None }
    }

    fn len(&self) -> usize {
        self.objects.len() + self.of_busy_keys.len()
    }

    /// Whether the keys of one more transaction would probably not be fetched with these.
    pub fn is_nearly_full(&self) -> bool {
        self.len() >= MOST_GOALS * 3 / 4
    }

    /// Fetches what is left.
    pub fn fetch(&mut self) {
        let mut missing = Missing::new();
        for objects in [&self.objects, &self.of_busy_keys] {
            if !objects.is_empty() {
                self.fetch_from_table(objects, &mut missing);
            }
        }
        if !missing.is_empty() {
            self.store.engine.load().iter().for_each(|engine| engine.prefetch(&missing));
        }
        drop(missing);
        self.objects.clear();
        self.of_busy_keys.clear();
        self.names.clear();
    }

    /// Adds to `missing` the objects that will probably have to be looked up in the engine.
    fn fetch_from_table<'s>(&'s self, objects: &[Object], missing: &mut Missing<'s>) {
        let mut locked = ArrayVec::<_, MOST_GOALS>::new();
        for of_one_key in objects.chunk_by(|a, b| a.hash == b.hash) {
            if let Some(shard) = self.store.memory.try_read(shard_of(of_one_key[0].hash)) {
                locked.push((shard, of_one_key));
            }
        }
        let located = || {
            locked
                .iter()
                .flat_map(|(shard, objects)| objects.iter().map(|object| (&***shard, object)))
        };
        trail::follow(located().map(|(shard, object)| (shard, Tag::of(object.hash), object.goal)));
        let mut index_pages = ArrayVec::<_, { 2 * MOST_GOALS }>::new();
        for (shard, Object { hash, name, deadline_of, .. }) in located() {
            let Some(name) = name.clone() else { continue };
            let [bytes, field] = name.map(|at| &self.names[at.start.into()..at.end.into()]);
            let key = Key { bytes, hash: *hash };
            if shard.is_likely_to_miss(key, field) {
                self.store.doorkeeper.prefetch(key.tag(), field);
                missing.push((key.into(), field));
            }
            if let Some(deadline_of) = deadline_of {
                let header = shard.get(key, HEADER, Position::MAX).ok().flatten();
                let index = self.store.memory.key(&IndexShard(key.shard()).key()).tag();
                let goals = expiry::likely_goals(key, header.and_then(deadline_of));
                index_pages.extend(goals.map(|goal| (shard, index, goal)));
            }
        }
        if !index_pages.is_empty() {
            trail::follow(index_pages.into_iter());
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
