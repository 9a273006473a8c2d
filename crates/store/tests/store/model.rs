//! The store against a plain map, with so little memory that every cache path runs.
//!
//! Each seed plays a primary: transactions, batches, checkpoints, roll-backs and restarts, with
//! snapshots held across them. A second store installs the same log in a shuffled order.

use std::collections::{BTreeSet, HashSet};
use std::ops::{Bound, ControlFlow};
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};

use abreast_engine::InMemory;
use abreast_log::{Batch, Draft, Epoch, FormatLevel, Point, Sequencer};
use abreast_store::{Backend, Digest, Event, IoMode, Options, Store, audit, default_backend};
use abreast_view::{ByName, Direction, HEADER, HashSecret, MapView, View};
use rand::prelude::*;

const KEYS: u32 = 12;
const FIELDS: u32 = 600;

struct Node {
    store: Arc<Store>,
    digests: Receiver<Digest>,
}

impl Node {
    fn open(dir: &Path, memory: u64) -> Self {
        Self::open_with(&*default_backend(), dir, memory)
    }

    fn open_with(backend: &dyn Backend, dir: &Path, memory: u64) -> Self {
        let (sender, digests) = channel();
        let on_event = move |event| match event {
            Event::Checkpointed { digest, .. } | Event::Verified { digest, .. } => {
                let _ = sender.send(digest);
            }
            Event::Failed(error) => panic!("{error}"),
            Event::CacheDiffers => panic!("the cache differs"),
            Event::Readable(_) | Event::Scrubbed { .. } => {}
        };
        Self {
            store: Store::open_with(backend, dir, Options::with_public_secret(memory), on_event)
                .unwrap(),
            digests,
        }
    }
}

fn key(rng: &mut StdRng) -> Vec<u8> {
    match rng.random_range(0..KEYS) {
        0 => Vec::new(),
        1 => vec![0xff; 3],
        n => format!("key{n}").into_bytes(),
    }
}

fn member(rng: &mut StdRng) -> Vec<u8> {
    rng.random_range(0..FIELDS).to_string().into_bytes()
}

fn bound(rng: &mut StdRng) -> Bound<Vec<u8>> {
    match rng.random_range(0..3) {
        0 => Bound::Included(member(rng)),
        1 => Bound::Excluded(member(rng)),
        _ => Bound::Unbounded,
    }
}

/// One random read, and all that it returned.
fn read(view: &mut dyn View, seed: u64) -> Vec<Vec<u8>> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let (key, mut found) = (key(rng), Vec::new());
    match rng.random_range(0..20) {
        0 => {
            let mut cursor = view.keys(0, 3, &mut found).unwrap();
            while cursor != 0 {
                cursor = view.keys(cursor, 3, &mut found).unwrap();
            }
            found.sort();
        }
        1..8 => {
            let (lower, upper, limit) = (bound(rng), bound(rng), rng.random_range(1..400));
            let range = (lower.as_ref().map(Vec::as_slice), upper.as_ref().map(Vec::as_slice));
            let direction = *[Direction::Forward, Direction::Backward].choose(rng).unwrap();
            let mut visit = |field: &[u8], value: &[u8]| {
                found.extend([field.to_vec(), value.to_vec()]);
                if found.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            };
            view.scan(&key, range, direction, &mut visit).unwrap();
        }
        n => {
            let field = if n < 12 { HEADER.to_vec() } else { member(rng) };
            let mut value = Vec::new();
            if view.get(&key, &field, &mut value).unwrap() {
                found.push(value);
            }
        }
    }
    found
}

fn write(view: &mut dyn View, seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let key = key(rng);
    let value = |rng: &mut StdRng| {
        let most = if rng.random_ratio(1, 100) { 3000 } else { 30 };
        vec![rng.random(); rng.random_range(0..most)]
    };
    match rng.random_range(0..1000) {
        0..2 => view.clear_all(),
        2..20 => view.clear_members(&key),
        20..70 => view.delete(&key, HEADER),
        70..300 => view.put(&key, HEADER, &value(rng)),
        300..500 => (0..rng.random_range(1..60)).for_each(|_| view.delete(&key, &member(rng))),
        _ => (0..rng.random_range(1..30)).for_each(|_| view.put(&key, &member(rng), &value(rng))),
    }
}

fn compare(view: &mut dyn View, model: &mut MapView, reads: usize, rng: &mut StdRng) {
    for seed in rng.random_iter().take(reads) {
        assert_eq!(read(view, seed), read(model, seed));
    }
}

fn transact(store: &Store, sequencer: &Sequencer, model: &mut MapView, rng: &mut StdRng) {
    let mut scope = store.lock_set();
    scope.add_everything();
    let mut transaction = store.begin(sequencer, scope, 0, IoMode::Blocking).unwrap();
    for _ in 0..rng.random_range(1..4) {
        let seed = rng.random();
        write(&mut transaction, seed);
        write(model, seed);
        compare(&mut transaction, model, rng.random_range(0..2), rng);
    }
    transaction.commit().unwrap();
}

/// Installs every write of `batches` in a random order, and then publishes them.
fn replay_shuffled(store: &Store, batches: &[Batch], rng: &mut StdRng) {
    let mut changes = Vec::new();
    for batch in batches {
        for (position, record) in batch.records() {
            changes.extend(record.writes().map(|w| (batch.header(), store.change(position, w))));
        }
    }
    changes.shuffle(rng);
    changes.into_iter().for_each(|(header, change)| store.install(header, &[change]));
    batches.iter().for_each(|batch| store.publish(batch.header()));
}

/// Runs one epoch's worth of batches between two checkpoints, and returns them.
fn lead(store: &Store, model: &mut MapView, point: Point, rng: &mut StdRng) -> Vec<Batch> {
    let sequencer = Sequencer::new(store.readable(), Epoch(1));
    let (mut batches, mut held) = (Vec::new(), Vec::new());
    for _ in 0..rng.random_range(1..8) {
        // Most seeds come to it between two checkpoints.
        if sequencer.end().position.0 >= 150 {
            sequencer.raise_level(FormatLevel::NEWEST);
        }
        let mut before = model.clone();
        (0..rng.random_range(1..8)).for_each(|_| transact(store, &sequencer, model, rng));
        compare(&mut store.snapshot(IoMode::Blocking), &mut before, 3, rng);
        for batch in sequencer.seal(Point::Plain) {
            store.publish(batch.header());
            batches.push(batch);
        }
        if rng.random_ratio(1, 3) {
            held.push((store.snapshot(IoMode::Blocking), model.clone()));
        }
    }
    sequencer.append(Draft::tick(0)).unwrap();
    let last = sequencer.seal(point).remove(0);
    // These are never committed, and the checkpoint runs beneath them.
    let mut doomed = model.clone();
    (0..rng.random_range(0..5)).for_each(|_| transact(store, &sequencer, &mut doomed, rng));
    store.publish(last.header());
    batches.push(last);
    for (mut snapshot, mut then) in held {
        compare(&mut snapshot, &mut then, 10, rng);
    }
    sequencer.close();
    store.roll_back();
    batches
}

fn audit_of(batches: &[Batch], memory: u64) -> Digest {
    let span = batches[0].header().first()..=batches[batches.len() - 1].end().position;
    let next = |after| batches.iter().find(|batch| batch.end().position > after).cloned();
    audit(&HashSecret::PUBLIC, span, memory, |after| Some(vec![next(after)?])).unwrap()
}

fn run(backend: &dyn Backend, seed: u64) -> u64 {
    let rng = &mut StdRng::seed_from_u64(seed);
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let memory = |rng: &mut StdRng| *[0, 0, 1 << 18, 1 << 30].choose(rng).unwrap();
    let mut nodes = dirs.each_ref().map(|dir| Node::open_with(backend, dir.path(), memory(rng)));
    let (mut model, mut fills) = (MapView::default(), 0);
    for _ in 0..25 {
        let [primary, backup] = &nodes;
        let batches = lead(&primary.store, &mut model, Point::Verify, rng);
        replay_shuffled(&backup.store, &batches, rng);
        for node in &nodes {
            compare(&mut node.store.snapshot(IoMode::Blocking), &mut model, 20, rng);
        }
        let [rolling, _] = ["rolling", "full"].map(|which| {
            let digests = nodes.each_ref().map(|node| node.digests.recv().unwrap());
            assert_eq!(digests[0], digests[1], "the {which} digests of seed {seed}");
            digests[0]
        });
        // With room for every object, and for only a few at a time.
        for memory in [1 << 30, 1 << 14] {
            assert_eq!(audit_of(&batches, memory), rolling, "the audit of seed {seed}");
        }
        if rng.random_ratio(1, 5) {
            let index = rng.random_range(0..2);
            fills += nodes[index].store.stats().fills;
            nodes[index].store.close();
            nodes[index] = Node::open_with(backend, dirs[index].path(), memory(rng));
        }
        if rng.random_ratio(1, 4) {
            // Time for the evictor to go round twice.
            std::thread::sleep(std::time::Duration::from_millis(220));
        }
    }
    fills
}

/// The backup's first checkpoint waits for a reader, as it might for a slow disk, and more pile up.
fn fall_behind(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [primary, backup] = dirs.each_ref().map(|dir| Node::open(dir.path(), seed % 2 * (1 << 30)));
    let mut model = MapView::default();
    for _ in 0..4 {
        let (mut batches, mut expected) = (Vec::new(), Vec::new());
        for number in 0..12 {
            let point = if number % 6 == 5 { Point::Verify } else { Point::Checkpoint };
            batches.extend(lead(&primary.store, &mut model, point, rng));
            expected.extend(primary.digests.iter().take(if point == Point::Verify {
                2
            } else {
                1
            }));
        }
        let reader = backup.store.snapshot(IoMode::Blocking);
        replay_shuffled(&backup.store, &batches, rng);
        assert!(!backup.store.is_congested(), "replay would wait for twelve small checkpoints");
        drop(reader);
        let mut reached = BTreeSet::new();
        while backup.store.stats().checkpoints_due > 0 {
            reached.insert(backup.store.checkpointed().position);
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        // One by one there would be thirteen.
        assert!(reached.len() <= 6, "seed {seed} took them one by one: {reached:?}");
        // A whole state's digest comes when it is ready.
        let found: HashSet<_> = backup.digests.iter().take(expected.len()).collect();
        assert_eq!(found, HashSet::from_iter(expected), "the digests of seed {seed}");
        compare(&mut backup.store.snapshot(IoMode::Blocking), &mut model, 50, rng);
    }
}

#[test]
fn small_checkpoints_that_pile_up_are_taken_together_and_keep_their_digests() {
    // Off by default, to keep the test short. Set it for a longer search after a change here. That
    // gain was not measured. See journal/decisions/switches.md.
    let seeds = std::env::var("SEEDS").map_or(16, |seeds| seeds.parse().unwrap());
    std::thread::scope(|scope| {
        for first in 0..8 {
            scope.spawn(move || (first..seeds).step_by(8).for_each(fall_behind));
        }
    });
}

/// Such a transaction moves its writes to a compact form, which it reads, logs and installs by other code.
#[test]
fn transactions_of_very_many_writes_match_a_plain_map_and_their_replay() {
    let rng = &mut StdRng::seed_from_u64(75);
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let nodes = dirs.each_ref().map(|dir| Node::open(dir.path(), 1 << 18));
    let ([primary, backup], mut model) = (&nodes, MapView::default());
    for _ in 0..20 {
        let sequencer = Sequencer::new(primary.store.readable(), Epoch(1));
        let mut scope = primary.store.lock_set();
        scope.add_everything();
        let mut transaction = primary.store.begin(&sequencer, scope, 0, IoMode::Blocking).unwrap();
        let padded_at = rng.random_range(0..100);
        for step in 0..200 {
            let seed = rng.random();
            for view in [&mut transaction as &mut dyn View, &mut model] {
                if step == padded_at {
                    (0..40_000).for_each(|_| view.put(b"padding", HEADER, b""));
                }
                write(view, seed);
            }
            compare(&mut transaction, &mut model, 2, rng);
        }
        transaction.commit().unwrap();
        let batches = sequencer.seal(Point::Verify);
        batches.iter().for_each(|batch| primary.store.publish(batch.header()));
        replay_shuffled(&backup.store, &batches, rng);
        for node in &nodes {
            compare(&mut node.store.snapshot(IoMode::Blocking), &mut model, 100, rng);
        }
        for which in ["rolling", "full"] {
            let [a, b] = nodes.each_ref().map(|node| node.digests.recv().unwrap());
            assert_eq!(a, b, "the {which} digests");
        }
    }
}

#[test]
fn matches_a_plain_map() {
    compare_seeds(&*default_backend());
}

#[test]
fn matches_a_plain_map_when_the_engine_answers_scans_in_small_parts() {
    compare_seeds(&InMemory::new(abreast_vfs::real()).with_short_scans());
}

fn compare_seeds(backend: &dyn Backend) {
    // Off by default, to keep the test short. Set it for a longer search after a change here. That
    // gain was not measured. See journal/decisions/switches.md.
    let seeds = std::env::var("SEEDS").map_or(16, |seeds| seeds.parse().unwrap());
    let fills: u64 = std::thread::scope(|scope| {
        let share =
            |first| move || (first..seeds).step_by(8).map(|seed| run(backend, seed)).sum::<u64>();
        let threads: Vec<_> = (0..8).map(|first| scope.spawn(share(first))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).sum()
    });
    assert!(fills > 100, "the engine was hardly read, so the test shows little");
}
