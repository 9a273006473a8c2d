//! Lists keys in the order of their hashes, for `SCAN`, `KEYS` and `RANDOMKEY`.
//!
//! A shard's keys are a *base*, which is usually the engine, overlaid with the headers that the MVCC
//! table has had written since. No key is looked up, so a listing leaves the cache alone.
//!
//! After a mass deletion, both layers are mostly tombstones, until a checkpoint and a compaction have
//! dropped them. A step therefore counts only live keys, and it *memoizes* each shard that it finds to
//! have few. Such a [`Memo`] is the base of later steps, so the tombstones before it are not met again.
//! A shard whose memo is empty and up to date is marked as empty, and is passed over until it is written.
//!
//! Invariant: a base is no older than its shard's `checkpointed`, so that the table has every later
//! write, and no newer than the reader.

use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use abreast_budget::Charge;
use abreast_engine::{Bytes, RESERVED_HASH};
use abreast_log::Position;
use abreast_view::Interrupted;
use parking_lot::Mutex;

use super::{IoMode, Reader};
use crate::key::{Cursor, SHARDS, first_hash, shard_of};

/// A step that has not found its keys by now returns what it has, so that it holds up no checkpoint.
const STEP_TIME: Duration = Duration::from_millis(100);
/// A group of shards ends once this many of their headers have been copied out of the table.
const GROUP_HEADERS: usize = 4096;
/// The largest memo. Those of all shards then take 8 MiB at most, and only in a store that is listed.
const MEMO_BYTES: usize = 2 << 10;
/// A step reads this many more keys than it returns, so as to finish a shard that would fit a memo.
const MEMO_KEYS: usize = MEMO_BYTES / size_of::<Listed>();

/// A key's hash and its bytes.
type Listed = (u64, Bytes);

fn size(key: &Listed) -> usize {
    size_of::<Listed>() + if key.1.spilled() { key.1.len() } else { 0 }
}

/// All of a shard's keys at one committed position, in order. At position 0 there are none.
#[derive(Default)]
struct Memo {
    position: Position,
    keys: Box<[Listed]>,
}

/// The last memo of each shard. Nobody takes a shard's lock while holding one of these.
pub(crate) struct Memos(Box<[Mutex<Memo>]>);

impl Memos {
    pub(crate) fn new() -> Self {
        Self((0..SHARDS).map(|_| Mutex::default()).collect())
    }

    pub(crate) fn forget(&self, shard: usize) {
        *self.0[shard].lock() = Memo::default();
    }
}

/// One shard's keys, while they are being gathered.
#[derive(Default)]
struct ShardKeys {
    index: usize,
    live: Vec<Listed>,
    /// The keys that have been written or deleted since the base, in order.
    overlaid: Vec<Listed>,
    is_based_on_engine: bool,
}

impl ShardKeys {
    /// Takes a key of the base unless it has been overlaid, and says whether it did.
    fn add_from_base(&mut self, hash: u64, key: &[u8]) -> bool {
        let is_current =
            self.overlaid.binary_search_by(|it| (it.0, &*it.1).cmp(&(hash, key))).is_err();
        self.live.extend(is_current.then(|| (hash, Bytes::from_slice(key))));
        is_current
    }
}

impl Reader<'_> {
    /// As [`keys`](abreast_view::Keyspace::keys).
    pub(crate) fn keys(
        &mut self,
        cursor: Cursor,
        count: usize,
        out: &mut Vec<Vec<u8>>,
    ) -> Result<u64, Interrupted> {
        if self.io_mode != IoMode::Blocking {
            return Err(Interrupted::TooMuchWork);
        }
        let (began, count) = (Instant::now(), count.max(1));
        let (mut found, mut charge) = (Vec::new(), Charge::default());
        // A seek in the engine costs as much as many keys, so each group has twice the shards of the last.
        let (mut next, mut width) = (cursor.hashes().start, 1);
        loop {
            let before = found.len();
            next = self.list_group(next, width, count - before, &mut found)?;
            charge.add(found[before..].iter().map(size).sum())?;
            width = SHARDS.min(2 * width);
            if next == RESERVED_HASH || found.len() >= count || began.elapsed() > STEP_TIME {
                break;
            }
        }
        if found.len() > count {
            // A cursor cannot point between two keys that share one, so they go together.
            next = next.min(Cursor::of(found[count - 1].0).hashes().end);
        }
        let page = found.into_iter().take_while(|(hash, _)| *hash < next);
        out.extend(page.map(|(_, key)| key.into_vec()));
        Ok(if next == RESERVED_HASH { 0 } else { next })
    }

    /// Adds to `found`, in order, the keys from the hash `start` on, in up to `width` shards. It may
    /// stop once it has `count`. Returns the hash at which it stopped.
    fn list_group(
        &mut self,
        start: u64,
        width: usize,
        count: usize,
        found: &mut Vec<Listed>,
    ) -> Result<u64, Interrupted> {
        // The table comes first, since a checkpoint may move keys from there to the engine.
        let (first, mut group, mut headers) = (shard_of(start), Vec::new(), 0);
        let (mut last, is_snapshot) = (first, self.is_snapshot_of_table());
        for index in (first..SHARDS).take(width) {
            last = index;
            if is_snapshot && self.store.memory.is_known_empty(index, self.position) {
                continue;
            }
            let shard = self.keys_in_memory(index, start)?;
            headers += shard.overlaid.len() + shard.live.len();
            group.push(shard);
            if headers >= GROUP_HEADERS {
                break;
            }
        }
        let stopped_at =
            self.add_keys_in_engine(&mut group, start, count.saturating_add(MEMO_KEYS))?;
        let end = stopped_at.unwrap_or(first_hash(last + 1));
        self.spend(0)?;
        for ShardKeys { index, mut live, .. } in group {
            live.retain(|(hash, _)| (start..end).contains(hash));
            live.sort_unstable();
            if start <= first_hash(index) && first_hash(index + 1) <= end {
                self.memoize(index, &live);
            }
            found.append(&mut live);
        }
        Ok(end)
    }

    /// Whether it reads the table at a published position, unlike a transaction or a pinned checkpoint.
    fn is_snapshot_of_table(&self) -> bool {
        self.position != Position::MAX && self.checkpoint.is_none()
    }

    /// What the table and a memo know of a shard's keys from the hash `start` on.
    fn keys_in_memory(&mut self, index: usize, start: u64) -> Result<ShardKeys, Interrupted> {
        let keys = self.with_shard(index, |shard| {
            let (memo, mut keys) =
                (self.store.key_memos.0[index].lock(), ShardKeys { index, ..ShardKeys::default() });
            let has_memo = (shard.checkpointed..=self.position).contains(&memo.position);
            let base = if has_memo { memo.position } else { shard.checkpointed };
            if has_memo
                && memo.keys.is_empty()
                && self.is_snapshot_of_table()
                && shard.headers.written_between(base, Position::MAX).next().is_none()
            {
                self.store.memory.empty_shards.mark(index, base);
            }
            let wiped = shard.wiped_at(self.position);
            for version in shard.headers.written_between(base, self.position) {
                let hash = self.key(version.key()).hash;
                if hash >= start && version.position() >= wiped {
                    let key = (hash, Bytes::from_slice(version.key()));
                    keys.live.extend(version.value().map(|_| key.clone()));
                    keys.overlaid.push(key);
                }
            }
            keys.overlaid.sort_unstable();
            if wiped <= base && has_memo {
                memo.keys.iter().for_each(|(hash, key)| _ = keys.add_from_base(*hash, key));
            }
            keys.is_based_on_engine = wiped <= base && !has_memo;
            keys
        })?;
        self.spend(keys.overlaid.iter().map(size).sum())?;
        Ok(keys)
    }

    /// Completes the `group` of shards that begins at the hash `start`, unless that takes more than
    /// `limit` of the engine's keys. It then returns the hash up to which the group is complete.
    fn add_keys_in_engine(
        &mut self,
        group: &mut [ShardKeys],
        start: u64,
        limit: usize,
    ) -> Result<Option<u64>, Interrupted> {
        let mut stopped_at = None;
        let (mut added, mut last, mut charge) = (0, None, Charge::default());
        let go_together = |a: &ShardKeys, b: &ShardKeys| {
            a.index + 1 == b.index && a.is_based_on_engine == b.is_based_on_engine
        };
        for run in group.chunk_by_mut(go_together) {
            let first = run[0].index;
            let (hashes, mut bytes) =
                (first_hash(first).max(start)..first_hash(first + run.len()), 0);
            if run[0].is_based_on_engine {
                self.with_engine(|engine| {
                    let mut current = None;
                    let files = match self.checkpoint {
                        Some(checkpoint) => checkpoint.files,
                        None => &**current.insert(engine.snapshot()),
                    };
                    files.keys(hashes, &mut |key| {
                        let place = Cursor::of(key.hash);
                        if added >= limit && last != Some(place) {
                            stopped_at = Some(place.hashes().start);
                            return ControlFlow::Break(());
                        }
                        let size = size_of::<Listed>() + key.bytes.len();
                        (last, bytes) = (Some(place), bytes + size);
                        if !run[shard_of(key.hash) - first].add_from_base(key.hash, key.bytes) {
                            return ControlFlow::Continue(());
                        }
                        added += 1;
                        // If this is refused, so is the spending below.
                        charge.add(size).map_or(ControlFlow::Break(()), ControlFlow::Continue)
                    })
                })?;
                self.spend(bytes)?;
                self.check_not_overtaken()?;
            }
            if stopped_at.is_some() {
                break;
            }
        }
        Ok(stopped_at)
    }

    /// Remembers all the `keys` of a shard, if they are few. A transaction's might yet be rolled back.
    fn memoize(&self, index: usize, keys: &[Listed]) {
        if self.position != Position::MAX && keys.iter().map(size).sum::<usize>() <= MEMO_BYTES {
            let mut memo = self.store.key_memos.0[index].lock();
            if memo.position < self.position {
                *memo = Memo { position: self.position, keys: keys.into() };
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use abreast_log::{Batch, Mark, Point, Record, Write};
    use abreast_view::HEADER;

    use super::*;
    use crate::{Options, Store};

    fn write(store: &Store, keys: Range<u32>, value: Option<&[u8]>, point: Point) {
        let end = Mark { position: store.readable().position.next(), ..Mark::default() };
        let batch = Batch::new([Record::default()], end, point);
        for key in keys.map(u32::to_be_bytes) {
            let write = Write::Object { key: &key, field: HEADER, value };
            store.install(batch.header(), &[store.change(end.position, write)]);
        }
        store.publish(batch.header());
        while store.stats().checkpoints_due > 0 {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// Returns the keys that a whole scan finds, sorted, its steps, and the bytes that it reads.
    fn scan(store: &Store, count: usize) -> (Vec<u32>, usize, usize) {
        let mut reader = Reader::new(&store.shared, None, IoMode::Blocking);
        let (mut keys, mut cursor, mut steps) = (Vec::new(), 0, 0);
        while steps == 0 || cursor != 0 {
            cursor = reader.keys(Cursor::of(cursor), count, &mut keys).unwrap();
            steps += 1;
        }
        let number = |key: Vec<u8>| u32::from_be_bytes(key.try_into().unwrap());
        let mut keys: Vec<_> = keys.into_iter().map(number).collect();
        keys.sort_unstable();
        (keys, steps, reader.bytes_read)
    }

    /// About half of these shards have too many keys for a memo.
    #[test]
    fn a_scan_of_every_kind_of_base_finds_each_key_once() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Options::with_public_secret(1 << 30), |_| {}).unwrap();
        let all = (SHARDS * MEMO_KEYS) as u32;
        write(&store, 0..all, Some(b""), Point::Checkpoint);
        for (round, count) in (1..).zip([1000, 7, 100]) {
            let gone = round * 10_000;
            write(&store, 0..gone, None, Point::Plain);
            write(&store, all - 10_000..all + gone, Some(b""), Point::Plain);
            assert!(scan(&store, count).0.into_iter().eq(gone..all + gone));
        }
    }

    #[test]
    fn empty_shards_are_passed_over_until_they_are_written() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Options::with_public_secret(1 << 30), |_| {}).unwrap();
        for (round, point) in (1..).zip([Point::Plain, Point::Checkpoint, Point::Plain]) {
            let keys = round * 100..round * 100 + 100;
            write(&store, 0..keys.start, None, Point::Plain);
            write(&store, keys.clone(), Some(b""), point);
            for count in [1000, 7, 1, 1000] {
                assert!(scan(&store, count).0.into_iter().eq(keys.clone()));
            }
            let (memory, position) = (&store.shared.memory, store.readable().position);
            assert!((0..SHARDS).any(|shard| memory.is_known_empty(shard, position)));
        }
        let (mut older, mut keys) =
            (Reader::new(&store.shared, None, IoMode::Blocking), Vec::new());
        write(&store, 0..400, None, Point::Plain);
        (0..3).for_each(|_| assert!(scan(&store, 10).0.is_empty()));
        let mut cursor = 0;
        while let next @ 1.. = older.keys(Cursor::of(cursor), 10, &mut keys).unwrap() {
            cursor = next;
        }
        assert_eq!(keys.len(), 100);
    }

    #[test]
    fn deleted_keys_add_no_steps_and_are_met_by_one_scan_only() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Options::with_public_secret(1 << 30), |_| {}).unwrap();
        write(&store, 0..3, Some(b""), Point::Plain);
        let (_, _, bytes_before) = scan(&store, 10);
        write(&store, 3..50_000, Some(b""), Point::Checkpoint);
        assert_eq!(scan(&store, 10).0.len(), 50_000);
        for point in [Point::Plain, Point::Checkpoint] {
            write(&store, 3..50_000, None, point);
            let (keys, steps, _) = scan(&store, 10);
            assert!(keys == [0, 1, 2] && steps < 50, "{keys:?} in {steps} steps");
            write(&store, 0..1, Some(b""), Point::Plain);
            let (keys, _, bytes) = scan(&store, 10);
            assert!(keys == [0, 1, 2] && bytes <= bytes_before, "{keys:?} in {bytes} bytes");
        }
        assert_eq!(store.stats().fills, 0);
    }
}
