//! Real commands and sweeps on a store, under a clock that the test moves.

use std::collections::BTreeMap;
use std::ops::Bound::Unbounded;
use std::ops::ControlFlow;
use std::path::Path;

use abreast_log::{Draft, Epoch, Point, Refusal, Sequencer};
use abreast_resp::{Protocol, Reply};
use abreast_store::{Options, Store, Swept, Versioned};
use abreast_view::{ByName, Direction, HEADER, HashedKey, RESERVED_PREFIX, Totals, Writes};
use rand::prelude::*;

use super::*;
use crate::exec::Job;
use crate::exec::jobs::Single;

const SLOT_MS: u64 = 128;
const START_MS: u64 = 10_000 * SLOT_MS;

struct Primary {
    store: Arc<Store>,
    sequencer: Sequencer,
}

impl Primary {
    fn open(dir: &Path) -> Self {
        let store = Store::open(dir, Options::with_public_secret(64 << 20), |_| {}).unwrap();
        Self { sequencer: Sequencer::new(store.readable(), Epoch(1)), store }
    }

    fn begin(&self, line: &str, now_ms: u64, mode: IoMode) -> Result<Transaction<'_>, Interrupted> {
        let args: Vec<_> = line.split(' ').map(str::as_bytes).collect();
        let (job, store) = (Single::of(&args), &self.store);
        let mut transaction = store.begin(&self.sequencer, job.lock_set(store), now_ms, mode)?;
        job.run(
            &mut transaction,
            &mut Reply::new(&mut Vec::new(), Protocol::Resp2),
            &mut Default::default(),
        )?;
        Ok(transaction)
    }

    /// Returns the size of the record.
    fn write(&self, line: &str, now_ms: u64) -> usize {
        let quick = self.begin(line, now_ms, IoMode::NonBlocking);
        let transaction = quick.or_else(|_| self.begin(line, now_ms, IoMode::Blocking)).unwrap();
        let bytes = transaction.record_bytes();
        transaction.commit().unwrap();
        bytes
    }

    /// Gives `k` the deadline 11 s after the start, and an early entry at 10 s.
    fn make_renewed_key(&self) {
        self.write("SET k v PX 10000", START_MS);
        self.write("PEXPIRE k 10000", START_MS + 1000);
    }

    fn publish(&self, point: Point) {
        self.sequencer.append(Draft::tick(0)).unwrap();
        self.sequencer.seal(point).iter().for_each(|batch| self.store.publish(batch.header()));
        while self.store.stats().checkpoints_due > 0 {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    fn sweep_shard(&self, shard: IndexShard, now_ms: u64) -> Swept {
        let mut lock_set = self.store.lock_set();
        lock_set.add(&shard.key());
        let mut transaction =
            self.store.begin(&self.sequencer, lock_set, now_ms, IoMode::Blocking).unwrap();
        let swept = transaction.delete_expired(shard, HOOKS).unwrap();
        transaction.commit().unwrap();
        swept
    }

    /// Sweeps until no shard is due. Returns how many keys it deleted, and how many entries it moved.
    fn sweep(&self, now_ms: u64) -> (usize, usize) {
        self.publish(Point::Plain);
        let (mut keys, mut moved) = (0, 0);
        while let due @ [_, ..] = &self.store.shards_due(now_ms)[..] {
            for &shard in due {
                let swept = self.sweep_shard(shard, now_ms);
                (keys, moved) = (keys + swept.keys, moved + swept.moved);
            }
        }
        self.publish(Point::Plain);
        (keys, moved)
    }

    fn fields(&self, key: &[u8]) -> Vec<Vec<u8>> {
        let (mut snapshot, mut fields) = (self.store.snapshot(IoMode::Blocking), Vec::new());
        let mut note = |field: &[u8], _: &[u8]| {
            fields.push(field.to_vec());
            ControlFlow::Continue(())
        };
        snapshot.scan(key, (Unbounded, Unbounded), Direction::Forward, &mut note).unwrap();
        fields
    }

    /// The key of each entry of the index, sorted.
    fn indexed_keys(&self) -> Vec<String> {
        let shards = (0..4096_u16).map(u16::to_be_bytes);
        let fields = shards.flat_map(|[high, low]| self.fields(&[RESERVED_PREFIX, high, low]));
        let mut keys: Vec<_> =
            fields.map(|it| String::from_utf8(it[8..].into()).unwrap()).collect();
        keys.sort();
        keys
    }

    fn has_objects(&self, key: &str) -> bool {
        let mut snapshot = self.store.snapshot(IoMode::Blocking);
        snapshot.get(key.as_bytes(), HEADER, &mut Vec::new()).unwrap()
            || !self.fields(key.as_bytes()).is_empty()
    }
}

#[test]
fn a_frequent_renewal_logs_only_its_header() {
    let dir = tempfile::tempdir().unwrap();
    let primary = Primary::open(dir.path());
    let plain_bytes = primary.write("SET j v", START_MS);
    primary.make_renewed_key();
    for seconds in 2..10 {
        assert_eq!(primary.write("SET k v PX 10000", START_MS + seconds * 1000), plain_bytes + 12);
    }
    assert_eq!(primary.sweep(START_MS + 18_999), (0, 1));
    assert_eq!(primary.sweep(START_MS + 19_000 + SLOT_MS), (1, 0));
}

#[test]
fn a_rare_renewal_moves_its_entry_at_once() {
    let dir = tempfile::tempdir().unwrap();
    let primary = Primary::open(dir.path());
    primary.write("SET k v PX 10000", START_MS);
    primary.write("PEXPIRE k 10000", START_MS + 5000);
    assert_eq!(primary.sweep(START_MS + 14_999), (0, 0));
}

#[test]
fn moving_an_entry_is_no_change_to_its_key() {
    let dir = tempfile::tempdir().unwrap();
    let primary = Primary::open(dir.path());
    primary.make_renewed_key();
    let written = primary.sequencer.end().position;
    assert_eq!(primary.sweep(START_MS + 10_500), (0, 1));
    assert_eq!(primary.store.snapshot(IoMode::Blocking).changed_since(b"k", written), Ok(false));
}

#[test]
fn members_that_a_key_gains_after_its_entry_has_moved_are_swept_too() {
    let dir = tempfile::tempdir().unwrap();
    let primary = Primary::open(dir.path());
    primary.make_renewed_key();
    assert_eq!(primary.sweep(START_MS + 10_500), (0, 1));
    primary.write("SETRANGE k 200000 x", START_MS + 10_500);
    assert_eq!(primary.sweep(START_MS + 12_000), (1, 0));
    assert!(!primary.has_objects("k"));
}

/// No command does this, so the headers are written behind the index's back.
#[test]
fn an_early_entry_without_a_deadline_is_dropped_and_its_key_is_left_alone() {
    for keeps_key in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let primary = Primary::open(dir.path());
        primary.make_renewed_key();
        let mut damage = primary.begin("SETNX k v", START_MS + 2000, IoMode::Blocking).unwrap();
        let key = HashedKey::new(primary.store.hash_secret(), b"k");
        if keeps_key {
            damage.write(key, HEADER, &[b"v\0"])
        } else {
            damage.erase(key, HEADER)
        }
        damage.commit().unwrap();
        assert_eq!(primary.sweep(START_MS + 20_000), (0, 1));
        assert!(primary.indexed_keys().is_empty());
        assert_eq!(primary.has_objects("k"), keeps_key);
    }
}

/// The writer read the clock before the sweep did, and got the lock after it.
#[test]
fn a_write_that_relies_on_an_entry_which_has_moved_is_refused() {
    for line in ["PEXPIRE k 10000", "PERSIST k", "SET k w"] {
        let dir = tempfile::tempdir().unwrap();
        let primary = Primary::open(dir.path());
        primary.make_renewed_key();
        primary.sweep(START_MS + 1000);
        let [shard] = primary.store.shards_due(START_MS + 10_500)[..] else { panic!("one is due") };
        assert_eq!(primary.sweep_shard(shard, START_MS + 10_500).moved, 1);
        let late = primary.begin(line, START_MS + 9999, IoMode::NonBlocking).unwrap();
        assert_eq!(late.commit(), Err(Refusal::Outdated), "{line}");
    }
}

#[test]
fn a_slow_write_deletes_an_entry_that_moves_while_it_runs() {
    let dir = tempfile::tempdir().unwrap();
    let primary @ Primary { store, sequencer } = &Primary::open(dir.path());
    primary.make_renewed_key();
    primary.publish(Point::Plain);
    let job = Single::of(&[b"PERSIST", b"k"]);
    let mut slow = store.dry_run(sequencer, START_MS + 2000, IoMode::Blocking).unwrap();
    job.run(&mut slow, &mut Reply::new(&mut Vec::new(), Protocol::Resp2), &mut Default::default())
        .unwrap();
    assert_eq!(primary.sweep(START_MS + 10_500), (0, 1));
    assert_eq!(slow.lock_if_unchanged(job.lock_set(store), |visit| job.keys(visit)), Ok(true));
    slow.commit().unwrap();
    assert_eq!(primary.sweep(START_MS + 20_000), (0, 0));
}

/// Each stored key's deadline, if it has one.
type Model = BTreeMap<String, Option<u64>>;

/// Draws a write of `key`, and applies it to the `model`.
fn draw_write(rng: &mut StdRng, model: &mut Model, [key, other]: [&str; 2], now_ms: u64) -> String {
    let old = model.remove(key).filter(|deadline| deadline.is_none_or(|it| it > now_ms));
    let ttl = if rng.random_ratio(5, 6) { 4000 } else { rng.random_range(1..8000) };
    let (line, new) = match rng.random_range(0..24) {
        0 => (format!("DEL {key}"), None),
        1 => (format!("PERSIST {key}"), old.map(|_| None)),
        2 => (format!("SET {key} v"), Some(None)),
        3 => (format!("SET {key} v KEEPTTL"), Some(old.flatten())),
        // This gives the key members.
        4 | 5 => (format!("SETRANGE {key} 200000 x"), Some(old.flatten())),
        6 if old.is_some() => {
            model.insert(other.into(), old.flatten());
            (format!("RENAME {key} {other}"), None)
        }
        7..14 => (format!("SET {key} v PX {ttl}"), Some(Some(now_ms + ttl))),
        _ => (format!("PEXPIRE {key} {ttl}"), old.map(|_| Some(now_ms + ttl))),
    };
    model.extend(new.map(|deadline| (key.into(), deadline)));
    line
}

#[test]
fn renewed_keys_have_one_entry_and_go_when_they_are_due_through_restarts() {
    let (dir, rng) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(1));
    let (mut primary, mut model, mut moved) = (Primary::open(dir.path()), Model::new(), 0);
    let keys: Vec<_> = (0..500).map(|number| format!("k{number}")).collect();
    for now_ms in (0..100).map(|round| START_MS + round * 190) {
        for _ in 0..250 {
            let pair = [(); 2].map(|()| keys.choose(rng).unwrap().as_str());
            primary.write(&draw_write(rng, &mut model, pair, now_ms), now_ms);
        }
        match rng.random_range(0..15) {
            0 => {
                primary.publish(Point::Checkpoint);
                drop(primary);
                primary = Primary::open(dir.path());
            }
            // Writers then meet entries that are due and have not been moved.
            1..8 => continue,
            _ => {}
        }
        moved += primary.sweep(now_ms).1;
        model.retain(|_, deadline| deadline.is_none_or(|it| it / SLOT_MS >= now_ms / SLOT_MS));
        for key in &keys {
            assert_eq!(primary.has_objects(key), model.contains_key(key), "{key} at {now_ms}");
        }
        let expiring = model.iter().filter_map(|(key, deadline)| deadline.map(|_| key.clone()));
        let expiring = Vec::from_iter(expiring);
        assert_eq!(primary.indexed_keys(), expiring);
        let totals = Totals { keys: model.len() as i64, expiring: expiring.len() as i64 };
        assert_eq!(primary.store.readable().totals, totals);
    }
    assert!(moved > 100, "only {moved} entries were moved");
}
