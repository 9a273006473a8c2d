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

use crate::Shared;
use crate::key::{Key, are_equal};
use crate::mvcc::rows;

/// A generation is full at either limit. A thread has two, so an answer outlasts several groups.
const GENERATION_ANSWERS: usize = 192;
const GENERATION_BYTES: usize = 48 << 10;
const SLOTS: usize = 512;

const _: () = assert!(GENERATION_ANSWERS < SLOTS && GENERATION_BYTES <= u16::MAX as usize);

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

/// Answers end to end, under a hash table with linear probing. Each is the lengths of its key, its field
/// and its value, and whether it exists, in two bytes each, and then those three.
struct Generation {
    /// Where an answer starts, below 16 bits of its hash that are not all zero. Or zero.
    slots: [u32; SLOTS],
    bytes: Vec<u8>,
    count: usize,
}

/// Tells an object from others well enough for a hash table.
#[inline]
pub(super) fn object_hash(key_hash: u64, field: &[u8]) -> u64 {
    key_hash ^ rows::head(field).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32)
}

/// An object's first slot, and the upper half of what it has there.
#[inline]
fn home(key: Key<'_>, field: &[u8]) -> (usize, u32) {
    let hash = object_hash(key.hash, field) as u32;
    (hash as usize % SLOTS, (hash >> 16).max(1))
}

impl Default for Generation {
    fn default() -> Self {
        Self { slots: [0; _], bytes: Vec::new(), count: 0 }
    }
}

impl Generation {
    #[inline]
    fn get(&self, key: Key<'_>, field: &[u8]) -> Option<Option<&[u8]>> {
        let (mut at, mark) = home(key, field);
        while let slot @ 1.. = self.slots[at] {
            if slot >> 16 == mark {
                let (front, rest) = self.bytes[usize::from(slot as u16)..].split_first_chunk()?;
                let number =
                    |at: u32| usize::from((u64::from_le_bytes(*front) >> (16 * at)) as u16);
                let (its_key, rest) = rest.split_at(number(0));
                let (its_field, rest) = rest.split_at(number(1));
                if are_equal(its_key, key.bytes) && are_equal(its_field, field) {
                    return Some((number(3) == 1).then(|| &rest[..number(2)]));
                }
            }
            at = (at + 1) % SLOTS;
        }
        None
    }

    /// It must not be full.
    #[inline]
    fn insert(&mut self, key: Key<'_>, field: &[u8], value: Option<&[u8]>) {
        let (exists, value) = (usize::from(value.is_some()), value.unwrap_or_default());
        if key.bytes.len() | field.len() | value.len() > u16::MAX.into() {
            return;
        }
        let (mut at, mark) = home(key, field);
        while self.slots[at] != 0 {
            at = (at + 1) % SLOTS;
        }
        (self.slots[at], self.count) = (mark << 16 | self.bytes.len() as u32, self.count + 1);
        let front = key.bytes.len() | field.len() << 16 | value.len() << 32 | exists << 48;
        self.bytes.extend_from_slice(&(front as u64).to_le_bytes());
        for part in [key.bytes, field, value].into_iter().filter(|part| !part.is_empty()) {
            self.bytes.extend_from_slice(part);
        }
    }

    #[inline]
    fn is_full(&self) -> bool {
        self.count >= GENERATION_ANSWERS || self.bytes.len() >= GENERATION_BYTES
    }

    fn clear(&mut self) {
        (self.slots, self.count) = ([0; _], 0);
        self.bytes.clear();
    }
}

/// One thread's answers.
#[derive(Default)]
struct Resolved {
    /// What the [`EngineVersion`] was before any of them was looked up.
    version: (u64, Position),
    /// The newer comes first.
    generations: [Box<Generation>; 2],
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
            generations.iter_mut().for_each(|generation| generation.clear());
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
