//! Saves deletions ahead of their checkpoint, when that has stopped fitting on the disk.
//!
//! Merges free only what the engine knows to be deleted, so a checkpoint may be waiting for the very room
//! that it would make. The engine then gets a few of the published deletions at a time, and keeps its position.
//! It is *incomplete*: it holds the last checkpoint, less some objects that the log has deleted since.
//!
//! Memory has all that has changed since the checkpoint, so reads past those deletions cannot tell. Older
//! reads are interrupted, and nothing may take the engine for a whole state until a checkpoint has passed
//! them. The metadata says how far that is, so this holds after a restart, and for a copy.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use abreast_engine::{Engine, Found, Ingest, Key, Lookup, Target, Writer};
use abreast_log::Mark;
use abreast_view::Direction;

use super::changes::{self, Changes, Span};
use super::metadata::Metadata;
use super::output::Output;
use crate::key::shards_of;
use crate::{Error, Shared};

/// The names that one step saves take about this much, and so do those of bulky data.
pub(super) const STEP_BYTES: usize = 1 << 20;
/// A value is bulky from this size on, and so is a whole collection.
const BULKY_BYTES: usize = 16 << 10;

/// Takes one step. False if the engine has all the deletions, and no merge is making progress.
pub(super) fn save_deletions(
    store: &Shared,
    engine: &dyn Engine,
    metadata: &mut Metadata,
) -> Result<bool, Error> {
    let (prefix, saved) = (Arc::clone(&store.prefixes.current()), metadata.mark.position);
    let to = prefix.end.position;
    let wiped = store.memory.take_turn(0, true, |shard| shard.wiped_at(to));
    if wiped > saved {
        // What a wipe writes again may be all that there is room for, once.
        if engine.stats().disk_bytes == 0 {
            return Ok(false);
        }
        let ingest = engine.begin(metadata.encode())?;
        (0..engine.partitions()).try_for_each(|at| ingest.writer(at, true)?.finish())?;
        return commit(store, &*ingest, metadata, prefix.end).map(|()| true);
    }
    // More small deletions would take the room of the merges that the last have made due.
    let is_merging = engine.stats().compaction_debt_bytes > 0
        && !store.compaction_is_out_of_space[0].load(Ordering::Relaxed);
    let quotas = [if is_merging { 0 } else { STEP_BYTES }, STEP_BYTES];
    let (ingest, mut left) = (engine.begin(metadata.encode())?, quotas);
    let mut changes = Changes::new(store.memory.secret);
    let written = (0..engine.partitions()).try_for_each(|partition| {
        let mut sieve = Sieve { engine, writer: ingest.writer(partition, false)?, left };
        for shard in shards_of(partition, engine.partitions()) {
            store.check_open()?;
            changes.copy(store, shard, Span { saved, from: saved, to, wiped, urgent: true });
            let mut output = Output::new(&mut sieve, 1);
            changes.drain_into(&mut output, None, &store.queue)?;
            store.queue.note_other_work();
        }
        left = sieve.left;
        Ok::<_, Error>(sieve.writer.finish()?)
    });
    changes::mark_dirty_again(store, saved);
    if written.is_err() || left == quotas {
        return written.map(|()| is_merging);
    }
    commit(store, &*ingest, metadata, prefix.end).map(|()| true)
}

/// Has the engine take deletions from the log up to `end`.
fn commit(
    store: &Shared,
    ingest: &dyn Ingest,
    metadata: &mut Metadata,
    end: Mark,
) -> Result<(), Error> {
    let to = end.position;
    // After a restart, replay may have yet to reach the deletions of an earlier step.
    metadata.deleted_through = metadata.deleted_through.max(Some((end.epoch, to)));
    ingest.set_metadata(metadata.encode());
    let _exports = store.ingesting.lock();
    store.deleted_through.fetch_max(to.0, Ordering::SeqCst);
    store.oldest_readable.fetch_max(to.0, Ordering::SeqCst);
    super::retry_if_full(store, || Ok(ingest.commit()?))
}

/// Lets through only deletions of what the engine still has.
struct Sieve<'a> {
    engine: &'a dyn Engine,
    writer: Box<dyn Writer + 'a>,
    /// How many more bytes of names it takes, for small data and for bulky.
    left: [usize; 2],
}

impl Sieve<'_> {
    fn admits(
        &mut self,
        key: Key<'_>,
        target: Target,
        bytes: usize,
    ) -> abreast_engine::Result<bool> {
        let is_bulky = match self.engine.read(&Lookup::new(key, target).at_most(BULKY_BYTES))? {
            Found::Object(None) => return Ok(false),
            Found::Members(it) if it.iter().next().is_none() && it.range.end.is_none() => {
                return Ok(false);
            }
            found => !matches!(found, Found::Object(_)),
        };
        let left = &mut self.left[usize::from(is_bulky)];
        Ok(std::mem::replace(left, left.saturating_sub(bytes + 1)) > 0)
    }
}

impl Writer for Sieve<'_> {
    fn clear_members(&mut self, key: Key<'_>) -> abreast_engine::Result<()> {
        let first = Target::Members { from: None, direction: Direction::Forward, limit: 1 };
        match self.admits(key, first, key.bytes.len())? {
            true => self.writer.clear_members(key),
            false => Ok(()),
        }
    }

    fn put(
        &mut self,
        key: Key<'_>,
        field: &[u8],
        value: Option<&[u8]>,
    ) -> abreast_engine::Result<()> {
        let bytes = key.bytes.len() + field.len();
        match value.is_none() && self.admits(key, Target::Object(field.into()), bytes)? {
            true => self.writer.put(key, field, None),
            false => Ok(()),
        }
    }

    fn finish(self: Box<Self>) -> abreast_engine::Result<()> {
        self.writer.finish()
    }
}
