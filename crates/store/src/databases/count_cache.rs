//! A copy of each shard's [counts](super::counts), so that a snapshot reads only those that have changed.
//!
//! Invariant: before a record that changes a shard's counts can be read, that shard's `changed_at` is at
//! least the record's position. It may be too high, which only has the shard read again.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use abreast_log::{Position, Refusal, Sequencer, Slot, Write};
use abreast_view::{Interrupted, RESERVED_PREFIX, Space, SpaceTotals, Totals, View};
use parking_lot::Mutex;

use super::counts::{add, has_counts, read_shard, with_space_zero};
use crate::IoMode;
use crate::key::{IndexShard, SHARDS};

/// The most shards that a client's thread reads for one sum.
const MOST_QUICK_READS: usize = 64;

pub(crate) struct CountCache {
    changed_at: Box<[AtomicU64]>,
    counts: Mutex<Counts>,
}

/// The counts of all spaces but 0 at one published position.
#[derive(Default)]
struct Counts {
    position: Position,
    by_shard: BTreeMap<usize, Vec<(Space, Totals)>>,
    sums: SpaceTotals,
}

impl CountCache {
    /// The first sum reads every shard.
    pub(crate) fn new() -> Self {
        Self { changed_at: (0..SHARDS).map(|_| 1.into()).collect(), counts: Mutex::default() }
    }

    /// Replay must show this every write, before its batch is published.
    #[inline(always)]
    pub(crate) fn replay(&self, position: Position, write: &Write<'_>) {
        match *write {
            Write::Object { key: key @ [RESERVED_PREFIX, _, _], field: [0xff, ..], .. } => {
                self.raise(IndexShard::of_reserved_key(key).map(|shard| shard.0), position);
            }
            Write::ClearAll => self.raise(0..SHARDS, position),
            _ => {}
        }
    }

    #[cold]
    fn raise(&self, shards: impl IntoIterator<Item = usize>, position: Position) {
        for shard in shards {
            self.changed_at[shard].fetch_max(position.0, Ordering::Release);
        }
    }

    /// Calls `append` to log a record that changes the counts of `shards`, which the caller has locked.
    #[inline]
    pub(crate) fn commit(
        &self,
        shards: &[usize],
        sequencer: &Sequencer,
        append: impl FnOnce() -> Result<Slot, Refusal>,
    ) -> Result<Slot, Refusal> {
        let set =
            |to| shards.iter().for_each(|&it| self.changed_at[it].store(to, Ordering::Release));
        // The record may be readable before its position is known here.
        set(u64::MAX);
        let outcome = append();
        if !shards.is_empty() {
            set(outcome.as_ref().map_or_else(|_| sequencer.end().position, |slot| slot.position).0);
        }
        outcome
    }

    /// As [`space_totals`](abreast_view::Keyspace::space_totals), for a snapshot at `position`.
    pub(crate) fn sum(
        &self,
        snapshot: &mut dyn View,
        position: Position,
        io_mode: IoMode,
    ) -> Result<SpaceTotals, Interrupted> {
        if !has_counts(snapshot)? {
            return Ok(with_space_zero(SpaceTotals::new(), snapshot.totals()));
        }
        let (mut sums, changed) = self.unchanged_at(position);
        if io_mode == IoMode::NonBlocking && changed.len() > MOST_QUICK_READS {
            return Err(Interrupted::TooMuchWork);
        }
        let mut fresh: Vec<_> = changed.into_iter().map(|shard| (shard, Vec::new())).collect();
        for (shard, counts) in &mut fresh {
            read_shard(snapshot, *shard, |space, count| {
                add(&mut sums, space, count);
                counts.push((space, count));
            })?;
        }
        // Another snapshot may have brought the copy nearer. It then differs in no other shards.
        let mut counts = self.counts.lock();
        if counts.position < position {
            counts.position = position;
            counts.by_shard.extend(fresh);
            counts.sums.clone_from(&sums);
        }
        Ok(with_space_zero(sums, snapshot.totals()))
    }

    /// The sum over the shards whose copies hold at `position`, and a list of the other shards.
    fn unchanged_at(&self, position: Position) -> (SpaceTotals, Vec<usize>) {
        let counts = self.counts.lock();
        let earlier = position.min(counts.position).0;
        let shards = self.changed_at.iter().enumerate();
        let changed = shards.filter(|(_, at)| at.load(Ordering::Acquire) > earlier);
        let changed: Vec<_> = changed.map(|(shard, _)| shard).collect();
        let mut sums = counts.sums.clone();
        for (space, old) in changed.iter().filter_map(|it| counts.by_shard.get(it)).flatten() {
            add(&mut sums, *space, Totals { keys: -old.keys, expiring: -old.expiring });
        }
        (sums, changed)
    }
}

#[cfg(test)]
mod tests {
    use abreast_log::{Epoch, Point};
    use abreast_view::{Expiry, HashedKey, Keyspace, SPACE_MARKER, Writes};

    use super::*;
    use crate::{Options, Store};

    fn sum(store: &Store, io_mode: IoMode) -> Result<SpaceTotals, Interrupted> {
        store.snapshot(io_mode).space_totals()
    }

    #[test]
    fn sums_follow_commits_and_replay_without_reading_every_shard() {
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let options = || Options::with_public_secret(64 << 20);
        let [primary, backup] =
            dirs.each_ref().map(|dir| Store::open(dir.path(), options(), |_| {}).unwrap());
        let sequencer = Sequencer::new(primary.readable(), Epoch(1));
        let (secret, mut expected, mut live) =
            (primary.hash_secret(), SpaceTotals::new(), [false; 7]);
        for step in 0..60_usize {
            let (number, wipes) = (step % 7, step % 25 == 24);
            let (mut older, before) = (backup.snapshot(IoMode::Blocking), expected.clone());
            let mut lock_set = primary.lock_set();
            lock_set.add_everything();
            let mut transaction = primary.begin(&sequencer, lock_set, 0, IoMode::Blocking).unwrap();
            if wipes {
                transaction.clear_all();
                (expected, live) = Default::default();
            }
            let space = 1 + number as u8 % 3;
            let key =
                [&[SPACE_MARKER], &secret.database_tag()[..], &[space, number as u8]].concat();
            live[number] ^= true;
            let change = Totals { keys: if live[number] { 1 } else { -1 }, expiring: 0 };
            // The count then follows another write of its reserved key, which replay does not hash again.
            let expiry = Some(Expiry::new(1000, false));
            transaction.record_expiry(HashedKey::new(secret, &key), None, expiry);
            transaction.count_key(HashedKey::new(secret, &key), change);
            transaction.save_counts().unwrap();
            transaction.commit().unwrap();
            add(&mut expected, Space(space.into()), change);
            for batch in sequencer.seal(Point::Plain) {
                for (position, record) in batch.records() {
                    let changes = backup.changes(position, record);
                    backup.install(batch.header(), &Vec::from_iter(changes));
                }
                primary.publish(batch.header());
                backup.publish(batch.header());
            }
            let io_mode = if step == 0 || wipes { IoMode::Blocking } else { IoMode::NonBlocking };
            for store in [&primary, &backup] {
                assert_eq!(sum(store, io_mode).as_ref(), Ok(&expected), "step {step}");
            }
            assert_eq!(older.space_totals(), Ok(before), "step {step}");
        }
    }
}
