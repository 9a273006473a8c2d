//! Writing on a backup.
//!
//! The log holds final values, and memory keeps versions by position, so *installs commute*: any
//! thread may install any write at any time, and the result is the same. Installing never reads
//! the engine, either. All that replay must get right is to publish a position only once
//! everything up to it is installed.

use abreast_log::{BatchHeader, Position, Write};

use crate::Shared;
use crate::key::{Key, SHARDS};
use crate::rows::{Context, Row};
use crate::shard::Shard;

/// How many writes are installed in one shard before its readers get a turn.
const WRITES_A_TURN: usize = 128;

/// One write of the log, ready to be installed.
#[derive(Clone, Copy, Debug)]
pub struct Change<'a> {
    hash: u64,
    position: Position,
    write: Write<'a>,
}

impl<'a> Change<'a> {
    /// Hashes the key of a write of the record at `position`.
    #[inline]
    pub fn new(position: Position, write: Write<'a>) -> Self {
        Self { hash: Key::new(write.key().unwrap_or_default()).hash, position, write }
    }

    /// The hash of its key. Changes that are sorted by this are grouped by shard.
    pub fn key_hash(&self) -> u64 {
        self.hash
    }

    /// The position of its record.
    pub fn position(&self) -> Position {
        self.position
    }

    /// The write.
    pub fn write(&self) -> Write<'a> {
        self.write
    }

    fn key(&self) -> Option<Key<'a>> {
        self.write.key().map(|bytes| Key { bytes, hash: self.hash })
    }
}

pub(crate) fn install(store: &Shared, batch: &BatchHeader, changes: &[Change<'_>]) {
    let prefix = store.prefixes.current();
    let context = Context { batch: (batch.first(), batch.end.position), prefix: &prefix };
    let apply_all = |shard: &mut Shard, changes: &[Change<'_>]| {
        for change in changes {
            let key = change.key().expect("a wipe is in no shard's run");
            apply(shard, key, change.position, change.write, context);
        }
    };
    // A busy shard is put off until the rest is done. By then it is probably free.
    let mut put_off = Vec::new();
    let shard_of = |change: &Change<'_>| change.key().map(Key::shard);
    for run in changes.chunk_by(|a, b| shard_of(a) == shard_of(b)) {
        let Some(index) = shard_of(&run[0]) else {
            for (wipe, index) in run.iter().flat_map(|wipe| (0..SHARDS).map(move |i| (wipe, i))) {
                store.memory.write(index).wipe(wipe.position, &prefix);
            }
            continue;
        };
        for turn in run.chunks(WRITES_A_TURN) {
            match store.memory.try_write(index) {
                Some(mut shard) => apply_all(&mut shard, turn),
                None => put_off.push((index, turn)),
            }
        }
    }
    for (index, turn) in put_off {
        apply_all(&mut store.memory.write(index), turn);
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
