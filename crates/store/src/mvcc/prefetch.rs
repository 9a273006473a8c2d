//! Group prefetching: fetching what a connection's next requests will need, before they run.
//!
//! First the objects are fetched from the MVCC table, all together. Those that it turns out to lack
//! are then looked up in the engine, together as well, and the answers are [kept](resolved) for the requests.
//! Headers are found without locks, and members under their shards' read locks.

use std::cell::Cell;
use std::ops::Range;

use abreast_view::prefetch::Intent;
use abreast_view::{Expiry, HEADER, HashedKey};
use arrayvec::ArrayVec;

use crate::cache::resolved;
use crate::key::{IndexShard, Key, Tag, shard_of};
use crate::mvcc::burst::Burst;
use crate::mvcc::lock::ReadGuard;
use crate::mvcc::lock_free::LockFree;
use crate::mvcc::rows;
use crate::mvcc::shard::Shard;
use crate::mvcc::trail::{Goal, Trails};
use crate::mvcc::versions::Stored;
use crate::{Shared, expiry};

/// Enough to keep memory busy, and few enough to stay in the nearest cache until they are used.
const MOST_OBJECTS: usize = 64;
/// About the size of a new key and its value.
const USUAL_PAYLOAD: usize = 96;
/// Room for that many keys and fields of the usual size.
const NAME_BYTES: usize = 64 * MOST_OBJECTS;
/// A request that misses more than this is too much work for a client's thread anyway.
const MOST_LOOKUPS: usize = 2 * MOST_OBJECTS;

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
    IndexPages(ExpiryOf),
}

/// Finds the expiry in the bytes of a header, which only the commands understand.
type ExpiryOf = fn(&[u8]) -> Option<Expiry>;

type List<T> = ArrayVec<T, MOST_OBJECTS>;
type Locked<'a> = (ReadGuard<'a, Shard>, &'a [(Object, Wanted)]);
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
    /// Those of `headers` that will be given deadlines. Their old ones can be read only once their headers have come.
    expiring: List<(Object, Wanted)>,
    names: ArrayVec<u8, NAME_BYTES>,
    /// The hash of the key of the last member that was added, and whether that key is busy.
    last_collection: (u64, bool),
    /// Whether the last key that was added will be written.
    last_is_written: bool,
    /// How many objects the engine has been asked for.
    lookups: Cell<usize>,
}

impl<'a> GroupPrefetch<'a> {
    #[inline]
    pub(crate) fn new(store: &'a Shared) -> Self {
        Self {
            store,
            headers: List::new(),
            members: List::new(),
            of_busy_keys: List::new(),
            expiring: List::new(),
            names: ArrayVec::new(),
            last_collection: (0, false),
            last_is_written: false,
            lookups: 0.into(),
        }
    }

    /// Adds a key that will be read and, if `written`, then written.
    pub fn add(&mut self, key: HashedKey<'_>, written: bool) {
        self.add_header(key.into(), written);
    }

    /// Adds a key that will be given a deadline, and the pages of the expiry index that this changes.
    pub fn add_with_expiry(&mut self, key: HashedKey<'_>, expiry_of: ExpiryOf) {
        let key = Key::from(key);
        if self.add_header(key, true) {
            self.store.expiry_bounds.prefetch(IndexShard(key.shard()));
            let object = Object { hash: key.hash, name: None };
            self.expiring.push((object, Wanted::IndexPages(expiry_of)));
        }
    }

    /// Says whether it is fetched for writing. One that has come up lately is not, since that would take
    /// its lock's cache line from a thread that may hold it.
    #[inline(always)]
    fn add_header(&mut self, key: Key<'_>, written: bool) -> bool {
        self.last_is_written = written;
        let memory = &self.store.memory;
        // These few pages are mostly in the TLB, and their lines arrive while the caller goes on parsing.
        memory.directory.prefetch_entry(key.shard());
        let intent = if written && !is_recent(key.hash) { Intent::Write } else { Intent::Read };
        Intent::Read.prefetch_line(&memory.filters[key.shard()]);
        let object = self.object(key, HEADER);
        self.headers.push((object, intent));
        intent == Intent::Write
    }

    /// Adds a member of a key, or the place where a scan will start. The key is added first.
    pub fn add_member(&mut self, key: HashedKey<'_>, field: &[u8]) {
        let (key, head) = (Key::from(key), rows::head(field));
        if self.last_collection.0 != key.hash {
            self.last_collection = (key.hash, is_recent(!key.hash));
        }
        let is_busy = self.last_collection.1;
        if !is_busy {
            self.store.memory.prefetch_whole(key.shard());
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
        self.expiring.clear();
        self.names.clear();
    }

    fn fetch_all(&self) {
        let (memory, mut missing, mut locked) = (&self.store.memory, Missing::new(), List::new());
        let mut trails = Trails::new();
        self.ask_for_shards(&mut trails.burst);
        self.lock(&self.members, &mut locked);
        self.begin_trails(&locked, &mut trails);

        let (table, mut versions) = (LockFree::new(memory), List::new());
        for &(Object { hash, .. }, intent) in &self.headers {
            let (shard, tag) = (shard_of(hash), Tag::of(hash));
            let version = table.likely(shard, tag);
            match version {
                Some(version) => version.prefetch_front(intent, &mut trails.burst),
                None => memory.filters[shard].prefetch(tag, &mut trails.burst),
            }
            if version.is_none() && intent == Intent::Write {
                memory.prefetch_rest(shard, &mut trails.burst);
            }
            versions.push(version);
        }
        trails.advance();

        for ((object, intent), version) in self.headers.iter().zip(&versions) {
            let (shard, burst) = (shard_of(object.hash), &mut trails.burst);
            if let Some(version) = version {
                version.prefetch_value();
            } else if memory.filters[shard].may_hold(Tag::of(object.hash)) {
                // A block's commands often name a key more than once.
                let is_new = missing.iter().rev().take(4).all(|(it, _)| it.hash != object.hash);
                let name = self.name_of(object).filter(|_| is_new);
                missing.extend(name.map(|(key, field)| (key.into(), field)));
            }
            if *intent == Intent::Write
                && let Some(shard) = memory.try_read(shard)
            {
                let chunks = shard.headers.chunks();
                chunks.prefetch_end(version.map_or(USUAL_PAYLOAD, Stored::size), burst);
                version.inspect(|version| chunks.prefetch_chunk_of(*version, burst));
            }
        }
        trails.advance();
        trails.finish();
        if trails.met_incomplete_page {
            self.note_missing(&locked, &mut missing);
        }
        drop(trails);
        drop(locked);
        for members in [&self.of_busy_keys, &self.expiring] {
            if !members.is_empty() {
                self.fetch_apart(members, &mut missing);
            }
        }
        if !missing.is_empty() && self.lookups.get() < MOST_LOOKUPS {
            self.ask_engine(&missing);
        }
    }

    /// The headers' first step, whose addresses follow from the hashes alone.
    fn ask_for_shards(&self, burst: &mut Burst) {
        let memory = &self.store.memory;
        for &(Object { hash, .. }, intent) in &self.headers {
            memory.directory.prefetch(shard_of(hash), Tag::of(hash), intent, burst);
            match intent {
                Intent::Write => memory.prefetch_for_writer(shard_of(hash), burst),
                Intent::Read => memory.prefetch_for_reader(shard_of(hash), burst),
            }
        }
    }

    #[inline(never)]
    fn fetch_apart<'s>(&'s self, members: &'s [(Object, Wanted)], missing: &mut Missing<'s>) {
        let mut locked = List::new();
        self.lock(members, &mut locked);
        let mut trails = Trails::new();
        self.begin_trails(&locked, &mut trails);
        trails.finish();
        if trails.met_incomplete_page {
            self.note_missing(&locked, missing);
        }
    }

    #[inline(never)]
    fn ask_engine(&self, missing: &Missing<'_>) {
        let (doorkeeper, mut burst) = (&self.store.doorkeeper, Burst::new());
        missing
            .iter()
            .for_each(|(key, field)| doorkeeper.prefetch(Tag::of(key.hash), field, &mut burst));
        burst.issue();
        self.lookups.update(|count| count + missing.len());
        resolved::resolve(self.store, missing);
        self.prefetch_for_fills(missing, &mut burst);
    }

    /// Fetches the places of the headers that readers are about to put into the table.
    fn prefetch_for_fills(&self, missing: &Missing<'_>, burst: &mut Burst) {
        let Shared { memory, doorkeeper, .. } = self.store;
        let is_only_read = |hash| {
            self.headers.iter().any(|(it, intent)| it.hash == hash && *intent == Intent::Read)
        };
        let admitted = missing.iter().filter(|(key, field)| {
            field.is_empty() && doorkeeper.knows(Tag::of(key.hash), field) && is_only_read(key.hash)
        });
        let shards: List<_> = admitted.map(|(key, _)| shard_of(key.hash)).collect();
        for &shard in &shards {
            memory.prefetch_for_writer(shard, burst);
            memory.prefetch_rest(shard, burst);
        }
        burst.issue();
        let shards: List<_> = shards.iter().filter_map(|shard| memory.try_read(*shard)).collect();
        shards.iter().for_each(|shard| shard.headers.chunks().prefetch_kept(burst));
        burst.issue();
        for shard in shards {
            shard.headers.chunks().prefetch_end_of_kept(2 * USUAL_PAYLOAD, burst);
        }
        burst.issue();
    }

    fn name_of(&self, object: &Object) -> Option<(Key<'_>, &[u8])> {
        let [bytes, field] =
            object.name.clone()?.map(|at| &self.names[at.start.into()..at.end.into()]);
        Some((Key { bytes, hash: object.hash }, field))
    }

    /// Leaves out the members whose shards are taken.
    fn lock<'s>(&'s self, members: &'s [(Object, Wanted)], locked: &mut List<Locked<'s>>) {
        for of_one_key in members.chunk_by(|a, b| a.0.hash == b.0.hash) {
            if let Some(shard) = self.store.memory.try_read(shard_of(of_one_key[0].0.hash)) {
                locked.push((shard, of_one_key));
            }
        }
    }

    fn begin_trails<'l>(&self, locked: &'l [Locked<'_>], trails: &mut Trails<'l>) {
        for (shard, members) in locked {
            for (object, wanted) in *members {
                match *wanted {
                    Wanted::Member(goal) => trails.add(shard, Tag::of(object.hash), goal),
                    Wanted::IndexPages(expiry_of) => {
                        let header = shard.headers.likely(Tag::of(object.hash));
                        let old = header.and_then(|it| expiry_of(it.value()?));
                        let index = IndexShard(shard_of(object.hash));
                        let index = Tag::of(self.store.expiry_bounds.key_hash(index));
                        let pages = expiry::likely_goals(object.hash, old);
                        pages.for_each(|goal| trails.add(shard, index, goal));
                    }
                }
            }
        }
        trails.burst.issue();
    }

    /// Adds the members that will probably have to be looked up in the engine.
    fn note_missing<'s>(&'s self, locked: &[Locked<'_>], missing: &mut Missing<'s>) {
        for (shard, members) in locked {
            let names = members.iter().filter_map(|(object, _)| self.name_of(object));
            for (key, field) in names.filter(|(_, field)| *field != HEADER) {
                if shard.is_likely_to_miss(key, field) {
                    missing.push((key.into(), field));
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
