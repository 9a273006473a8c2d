//! Misses that were resolved before their requests ran.
//!
//! [Group prefetching](crate::mvcc::prefetch) learns which objects the table lacks while no shard is
//! locked. It has the engine look them up together, and the answers wait here, with the thread that is
//! about to run the requests. A [reader](super::reader) that misses the table looks here first.
//!
//! An answer is what the engine held at one checkpoint, so it is good until the engine takes the next.
//! It is only ever used in place of a lookup, so losing one costs nothing but time.

#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::sync::atomic::{AtomicU64, Ordering};

use abreast_log::Position;
use hashbrown::HashTable;

use crate::Shared;
use crate::key::{Key, are_equal};
use crate::mvcc::rows;

/// A generation is full at either limit. A thread has two, so an answer outlasts several groups.
const GENERATION_ANSWERS: usize = 192;
const GENERATION_BYTES: usize = 48 << 10;

/// Which checkpoint of which store an engine holds.
pub(crate) struct EngineVersion {
    /// Unique in the process.
    store: u64,
    position: AtomicU64,
}

impl EngineVersion {
    pub(crate) fn new(position: Position) -> Self {
        static STORES: AtomicU64 = AtomicU64::new(1);
        Self { store: STORES.fetch_add(1, Ordering::Relaxed), position: position.0.into() }
    }

    /// To be called once the engine holds the checkpoint, and before any shard is told so.
    pub(crate) fn advance(&self, position: Position) {
        self.position.store(position.0, Ordering::SeqCst);
    }

    /// The engine is at least this new, and no shard's `checkpointed` is newer.
    #[inline]
    pub(crate) fn position(&self) -> Position {
        Position(self.position.load(Ordering::SeqCst))
    }

    #[inline]
    fn get(&self) -> (u64, Position) {
        (self.store, self.position())
    }
}

/// Where an object's key, field and value lie, end to end, in its generation's bytes.
struct Entry {
    hash: u64,
    edges: [u32; 4],
    exists: bool,
}

#[derive(Default)]
struct Generation {
    entries: HashTable<Entry>,
    bytes: Vec<u8>,
}

/// Tells an object from others well enough for a hash table.
#[inline]
pub(super) fn object_hash(key_hash: u64, field: &[u8]) -> u64 {
    key_hash ^ rows::head(field).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32)
}

impl Generation {
    #[inline]
    fn get(&self, key: Key<'_>, field: &[u8]) -> Option<Option<&[u8]>> {
        let part = |entry: &Entry, at: usize| {
            &self.bytes[entry.edges[at] as usize..entry.edges[at + 1] as usize]
        };
        let is_it = |it: &Entry| are_equal(part(it, 0), key.bytes) && are_equal(part(it, 1), field);
        let entry = self.entries.find(object_hash(key.hash, field), is_it)?;
        Some(entry.exists.then(|| part(entry, 2)))
    }

    #[inline]
    fn insert(&mut self, key: Key<'_>, field: &[u8], value: Option<&[u8]>) {
        let edges = [&[], key.bytes, field, value.unwrap_or_default()].map(|part| {
            self.bytes.extend_from_slice(part);
            self.bytes.len() as u32
        });
        let entry = Entry { hash: object_hash(key.hash, field), edges, exists: value.is_some() };
        self.entries.insert_unique(entry.hash, entry, |entry| entry.hash);
    }

    fn is_full(&self) -> bool {
        self.entries.len() >= GENERATION_ANSWERS || self.bytes.len() >= GENERATION_BYTES
    }

    fn clear(&mut self) {
        self.entries.clear();
        self.bytes.clear();
    }
}

/// One thread's answers.
#[derive(Default)]
struct Resolved {
    /// What the [`EngineVersion`] was before any of them was looked up.
    version: (u64, Position),
    /// The newer comes first.
    generations: [Generation; 2],
}

thread_local!(static RESOLVED: RefCell<Resolved> = RefCell::default());

impl Resolved {
    #[inline]
    fn get(&self, key: Key<'_>, field: &[u8]) -> Option<Option<&[u8]>> {
        self.generations.iter().find_map(|generation| generation.get(key, field))
    }
}

/// Looks up the `objects` that the engine has at hand, and keeps the answers for this thread.
pub(crate) fn resolve(store: &Shared, objects: &[(abreast_engine::Key<'_>, &[u8])]) {
    let (version, mut count) = (store.engine_version.get(), 0);
    let engine = store.engine.load();
    let Some(engine) = engine.as_ref() else { return };
    RESOLVED.with_borrow_mut(|Resolved { version: last, generations }| {
        if std::mem::replace(last, version) != version {
            generations.iter_mut().for_each(Generation::clear);
        }
        engine.try_read_group(objects, &mut |key, field, value| {
            if generations[0].is_full() {
                generations.swap(0, 1);
                generations[0].clear();
            }
            generations[0].insert(Key { bytes: key.bytes, hash: key.hash }, field, value);
            count += 1;
        });
    });
    store.fills.add(count);
}

/// Shows `read` the engine's value of an object, or that it has none, if this thread has that answer.
/// The caller must have found the object missing from the table before this call.
#[inline]
pub(crate) fn with_answer<T>(
    store: &Shared,
    (key, field): (Key<'_>, &[u8]),
    read: impl FnOnce(Option<&[u8]>) -> T,
) -> Option<T> {
    RESOLVED.with_borrow(|resolved| {
        let is_current = resolved.version == store.engine_version.get();
        is_current.then(|| resolved.get(key, field))?.map(read)
    })
}
