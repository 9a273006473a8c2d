//! Cache misses that need the disk: gathered from quick views, and read as one asynchronous batch.

use abreast_engine::{Found, Lookup, Target};
use abreast_log::Position;

use crate::Shared;
use crate::cache::reader::{Pace, QUICK_BYTES, Reader};

/// The most lookups in a batch. That is deep enough for a disk, and their answers are held together.
const MAX_LOOKUPS: usize = 128;

/// The lookups for which views would have blocked. See [`Store::submit`](crate::Store::submit).
#[derive(Debug, Default)]
pub struct Misses {
    /// All different. Each has its shard's `checkpointed` from before the read, which guards the fill.
    lookups: Vec<(Lookup, Position)>,
    /// The work that those views did, as a quick view counts it.
    bytes_read: usize,
}

impl Misses {
    pub(super) fn new(lookups: Vec<(Lookup, Position)>, bytes_read: usize) -> Self {
        let mut misses = Self::default();
        misses.merge(Self { lookups, bytes_read });
        misses
    }

    /// Adds those of `other` that it lacks, as far as a batch has room.
    pub fn merge(&mut self, other: Self) {
        self.bytes_read += other.bytes_read;
        for miss in other.lookups {
            if self.lookups.len() < MAX_LOOKUPS && !self.lookups.contains(&miss) {
                self.lookups.push(miss);
            }
        }
    }

    /// Whether to stop gathering: the batch is full, or finding it has used a quick view's share
    /// of its thread.
    pub fn is_full(&self) -> bool {
        self.lookups.len() == MAX_LOOKUPS || self.bytes_read >= QUICK_BYTES
    }

    /// Whether any is for one member of a collection, rather than for a header or a range.
    pub fn has_member(&self) -> bool {
        let is_member = |target: &_| matches!(target, Target::Object(field) if !field.is_empty());
        self.lookups.iter().any(|(lookup, _)| is_member(&lookup.target))
    }

    pub(crate) fn submit(self, store: &Shared, done: impl FnOnce(Answers) + Send + 'static) {
        let Some(engine) = store.engine.load().as_deref().cloned() else { return };
        let (lookups, checkpointed) = self.lookups.into_iter().unzip();
        let done = move |lookups, found| done(Answers { lookups, checkpointed, found });
        engine.submit(lookups, Box::new(done));
    }
}

/// What the engine found for some [`Misses`]. See [`Store::fill`](crate::Store::fill).
#[derive(Debug)]
pub struct Answers {
    lookups: Vec<Lookup>,
    checkpointed: Vec<Position>,
    found: abreast_engine::Result<Vec<Found>>,
}

impl Answers {
    pub(crate) fn fill(self, store: &Shared) {
        let found = match self.found {
            Ok(found) => found,
            Err(error) => return store.report(error.into()),
        };
        // Made after the read, so the engine that answered was not newer than this reader.
        let mut reader = Reader::new(store, None, Pace::Quick);
        for ((lookup, checkpointed), found) in self.lookups.iter().zip(self.checkpointed).zip(found)
        {
            // An answer that was left out, or cannot be cached now, is only missed again.
            _ = reader.take_in(lookup, checkpointed, found);
        }
    }
}
