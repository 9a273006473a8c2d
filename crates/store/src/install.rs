//! Writing on a backup.
//!
//! The log holds final values, and memory keeps versions by position, so *installs commute*: any
//! thread may install any write at any time, and the result is the same. Installing never reads
//! the engine, either. All that replay must get right is to publish a position only once
//! everything up to it is installed.

use abreast_log::{BatchHeader, Position, Write};
use smallvec::SmallVec;

use crate::key::{Key, SHARDS, Tag};
use crate::memory::Memory;
use crate::rows::{Context, Row};
use crate::shard::Shard;
use crate::trail::{self, Goal};
use crate::{Pace, Shared, tree};

/// How many writes are installed in one shard before its readers get a turn.
const WRITES_A_TURN: usize = 64;
/// How many are fetched before any is installed. Their pages have to fit in a core's cache.
const FETCHED_AHEAD: usize = 256;
/// How many shards a worker holds at once, to follow their [`trail`]s together.
const GROUP: usize = 32;
/// This many writes to one shard in one batch are hardly chance: they are to a busy key.
const BUSY_WRITES: usize = 6;

/// One write of the log, ready to be installed.
#[derive(Clone, Copy, Debug)]
pub struct Change<'a> {
    hash: u64,
    position: Position,
    write: Write<'a>,
}

impl<'a> Change<'a> {
    /// Hashes the key of a write of the record at `position`.
    #[inline(always)]
    pub fn new(position: Position, write: Write<'a>) -> Self {
        Self { hash: Key::new(write.key().unwrap_or_default()).hash, position, write }
    }

    /// The hash of its key. Changes that are sorted by this are grouped by shard.
    #[inline]
    pub fn key_hash(&self) -> u64 {
        self.hash
    }

    /// The position of its record.
    #[inline]
    pub fn position(&self) -> Position {
        self.position
    }

    /// The write.
    #[inline]
    pub fn write(&self) -> Write<'a> {
        self.write
    }

    #[inline]
    fn key(&self) -> Option<Key<'a>> {
        self.write.key().map(|bytes| Key { bytes, hash: self.hash })
    }

    #[inline]
    fn goal(&self) -> Goal {
        match self.write {
            Write::Object { key, field: [], value } => {
                Goal::Replace(key.len() + value.map_or(0, <[u8]>::len))
            }
            Write::Object { field, .. } => Goal::Insert(tree::head(field)),
            Write::ClearMembers { .. } | Write::ClearAll => Goal::Insert(0),
        }
    }
}

/// Neighbouring changes in one shard, and its index.
type Run<'a> = (usize, &'a [Change<'a>]);

pub(crate) fn install(store: &Shared, batch: &BatchHeader, changes: &[Change<'_>]) {
    let (memory, prefix) = (&store.memory, store.prefixes.current());
    let context = Context { batch: (batch.first(), batch.end.position), prefix: &prefix };
    let (mut quiet, mut busy) = (SmallVec::<[Run<'_>; GROUP]>::new(), Vec::new());
    let shard_of = |change: &Change<'_>| change.key().map(Key::shard);
    for run in changes.chunk_by(|a, b| shard_of(a) == shard_of(b)) {
        match shard_of(&run[0]) {
            Some(index) if run.len() < BUSY_WRITES => quiet.push((index, run)),
            Some(index) => busy.extend(run.chunks(FETCHED_AHEAD).map(|run| (index, run))),
            None => run.iter().for_each(|wipe| {
                (0..SHARDS).for_each(|index| memory.write(index).wipe(wipe.position, &prefix));
            }),
        }
    }
    let put_off = install_free(memory, &quiet, context);
    // By now most of these are free.
    for run in install_free(memory, &put_off, context).into_iter().chain(busy) {
        install_contended(memory, run, context);
    }
}

/// Installs the runs whose shards are free, and returns the others. It holds several shards at a
/// time, but never waits for one, so it cannot deadlock.
fn install_free<'a>(memory: &Memory, runs: &[Run<'a>], context: Context<'_>) -> Vec<Run<'a>> {
    let mut put_off = Vec::new();
    let mut group = SmallVec::<[_; GROUP]>::new();
    runs.iter().take(GROUP).for_each(|(index, _)| memory.prefetch(*index));
    for (at, &(index, run)) in runs.iter().enumerate() {
        runs.get(at + GROUP).inspect(|(later, _)| memory.prefetch(*later));
        match memory.try_write(index) {
            Some(shard) => group.push((shard, run)),
            None => put_off.push((index, run)),
        }
        if group.len() == GROUP || at + 1 == runs.len() {
            trail::follow(group.iter().flat_map(|(shard, run)| goals(shard, run)), |_| {});
            group.iter_mut().for_each(|(shard, run)| apply_all(shard, run, context));
            group.clear();
        }
    }
    put_off
}

/// Installs a run in a shard that others want. Most of a write is waiting for memory, and that is
/// done as a reader, beside other workers and clients. Only the rest is done one worker at a time.
fn install_contended(memory: &Memory, (index, run): Run<'_>, context: Context<'_>) {
    if let Some(shard) = memory.read_at(index, Pace::Patient) {
        run.chunks(WRITES_A_TURN).for_each(|turn| trail::follow(goals(&shard, turn), |_| {}));
    }
    for turn in run.chunks(WRITES_A_TURN) {
        apply_all(&mut memory.write_first(index), turn, context);
    }
}

#[inline]
fn goals<'a>(shard: &'a Shard, run: &[Change<'_>]) -> impl Iterator<Item = (&'a Shard, Tag, Goal)> {
    run.iter().map(move |change| (shard, Tag::of(change.hash), change.goal()))
}

fn apply_all(shard: &mut Shard, run: &[Change<'_>], context: Context<'_>) {
    for change in run {
        let key = change.key().expect("a wipe is in no shard's run");
        apply(shard, key, change.position, change.write, context);
    }
}

/// Applies a write of `key`, which is in `shard`.
#[inline]
pub(crate) fn apply(
    shard: &mut Shard,
    key: Key<'_>,
    position: Position,
    write: Write<'_>,
    context: Context<'_>,
) {
    match write {
        Write::Object { field, value, .. } => {
            shard.insert(key, Row { field, position, value }, context);
        }
        Write::ClearMembers { .. } => shard.clear_members(key, position, context.prefix),
        Write::ClearAll => unreachable!("a wipe has no key"),
    }
}
