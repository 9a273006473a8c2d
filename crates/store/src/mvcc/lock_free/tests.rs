//! Readers without locks against a model, while other threads install, roll back, move and evict.
//! In tests a buffer is overwritten as it is freed, so a reader that used one would get a wrong answer.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use rand::prelude::*;

use super::*;
use crate::mvcc::filter::Filter;
use crate::mvcc::headers::{Candidate, Judge};
use crate::mvcc::history::Stamp;
use crate::mvcc::prefix::Prefixes;
use crate::mvcc::rows::Context;
use crate::{IoMode, Options};

/// Each has two positions.
const BATCHES: u64 = 2000;
/// However the threads are scheduled, writing goes on until readers have found this many values.
const LEAST_HITS: u64 = 200_000;

fn new_memory() -> Memory {
    Memory::new(Position::ZERO, Options::with_public_secret(128 << 20))
}

/// They share shard 0.
fn keys() -> Vec<[u8; 4]> {
    (0_u32..).map(u32::to_le_bytes).filter(|key| Key::public(key).shard() == 0).take(300).collect()
}

/// Most keys are written only in bursts, so that the index grows and shrinks.
fn is_written(key: usize, batch: u64) -> bool {
    (key < 4 || batch % 64 < 4) && !(key as u64 + batch).is_multiple_of(3)
}

fn value(key: usize, batch: u64) -> Option<Vec<u8>> {
    let number = batch * 1000 + key as u64;
    (!number.is_multiple_of(7)).then(|| number.to_le_bytes().repeat(number as usize % 41))
}

fn expected(key: usize, batch: u64) -> Option<Vec<u8>> {
    value(key, (1..=batch).rev().find(|batch| is_written(key, *batch))?)
}

struct KeepsSome<'a>(&'a Filter);

impl Judge for KeepsSome<'_> {
    fn keeps(&mut self, candidate: &Candidate<'_>) -> Option<Stamp> {
        (candidate.was_read && !candidate.is_kept).then_some(Stamp(candidate.key.hash as u16))
    }

    fn note_eviction(&mut self, key: Key<'_>, version: Stored<'_>) {
        version.value().inspect(|_| self.0.add(key.tag()));
    }
}

struct Scene {
    memory: Memory,
    keys: Vec<[u8; 4]>,
    /// The last batch that is published, and the last that is checkpointed.
    readable: AtomicU64,
    checkpointed: AtomicU64,
    hits: AtomicU64,
}

impl Scene {
    fn is_over(&self) -> bool {
        self.readable.load(SeqCst) >= BATCHES && self.hits.load(SeqCst) >= LEAST_HITS
    }

    /// Every value is first written wrongly twice: once to be rolled back, and once to be overwritten.
    fn write_batch(&self, rng: &mut SmallRng) {
        let batch = self.readable.load(SeqCst) + 1;
        let (first, last) = (Position(2 * batch - 1), Position(2 * batch));
        let write = |position, is_right: bool| {
            for (number, key) in self.keys.iter().enumerate().filter(|it| is_written(it.0, batch)) {
                let mut value = value(number, batch);
                value.iter_mut().filter(|_| !is_right).for_each(|value| value.fill(0xee));
                let version = (position, value.as_deref());
                self.memory.write(0).headers.insert(Key::public(key), version, (first, last));
            }
        };
        if rng.random_ratio(1, 4) {
            write(last, false);
            self.memory.write(0).roll_back(&self.memory.secret, Position(2 * batch - 2));
        }
        write(first, false);
        write(last, true);
        self.readable.store(batch, SeqCst);
    }

    fn checkpoint_and_clean(&self, rng: &mut SmallRng) {
        let batch = self.readable.load(SeqCst);
        self.checkpointed.store(batch, SeqCst);
        let numbers = self.memory.write(0).headers.chunks().numbers();
        for number in numbers {
            let judge = &mut KeepsSome(&self.memory.filters[0]) as &mut dyn Judge;
            let (secret, judge) = (&self.memory.secret, rng.random_bool(0.5).then_some(judge));
            self.memory.write(0).headers.clean(secret, &[number], Position(2 * batch), judge);
        }
    }

    fn read(&self, rng: &mut SmallRng) {
        let (batch, table) = (self.readable.load(SeqCst), LockFree::new(&self.memory));
        let answers = [4, self.keys.len()].repeat(50).into_iter().filter_map(|among| {
            let key = rng.random_range(0..among);
            let found = table.get(Key::public(&self.keys[key]), Position(2 * batch))?;
            (self.checkpointed.load(SeqCst) <= batch).then_some((key, found))
        });
        let answers: Vec<_> = answers.collect();
        // The values must outlast whatever happens now.
        std::thread::yield_now();
        for (key, found) in answers {
            assert_eq!(found, expected(key, batch).as_deref(), "key {key} after batch {batch}");
            self.hits.fetch_add(found.is_some().into(), SeqCst);
        }
    }
}

#[test]
fn readers_get_the_models_answers_while_the_table_changes_under_them() {
    let (readable, checkpointed, hits) = Default::default();
    let scene = Scene { memory: new_memory(), keys: keys(), readable, checkpointed, hits };
    let scene = std::sync::Arc::new(scene);
    let readers = [1, 2, 3].map(|seed| {
        let (scene, mut rng) = (scene.clone(), SmallRng::seed_from_u64(seed));
        std::thread::spawn(move || {
            while !scene.is_over() {
                scene.read(&mut rng);
            }
        })
    });
    let rng = &mut SmallRng::seed_from_u64(0);
    while !readers.iter().any(|reader| reader.is_finished()) {
        scene.checkpoint_and_clean(rng);
        (0..rng.random_range(1..8)).for_each(|_| scene.write_batch(rng));
    }
    readers
        .into_iter()
        .filter(|it| it.is_finished() || scene.is_over())
        .for_each(|it| it.join().unwrap());
}

/// The test above does not meet this race, so it is staged.
#[test]
fn a_key_that_is_being_evicted_never_looks_absent() {
    struct ReadsMeanwhile<'a>(&'a Memory);

    impl Judge for ReadsMeanwhile<'_> {
        fn keeps(&mut self, _: &Candidate<'_>) -> Option<Stamp> {
            None
        }

        fn note_eviction(&mut self, key: Key<'_>, _: Stored<'_>) {
            assert_ne!(LockFree::new(self.0).get(key, Position(1)), Some(None));
            self.0.filters[key.shard()].add(key.tag());
        }
    }

    let (memory, key, at) = (new_memory(), Key::public(b"key"), Position(1));
    memory.write(key.shard()).headers.insert(key, (at, Some(b"value")), (at, at));
    assert_eq!(LockFree::new(&memory).get(key, at), Some(Some(&b"value"[..])));
    let mut shard = memory.write(key.shard());
    let numbers = Vec::from_iter(shard.headers.chunks().numbers());
    shard.headers.clean(&memory.secret, &numbers, at, Some(&mut ReadsMeanwhile(&memory)));
    assert_eq!(LockFree::new(&memory).get(key, at), None);
}

#[test]
fn a_transaction_or_a_wipe_sends_readers_to_the_lock() {
    let (memory, key, at) = (new_memory(), Key::public(b"key"), Position(1));
    let table = LockFree::new(&memory);
    memory.write(key.shard()).headers.insert(key, (at, Some(b"value")), (at, at));
    let replay = memory.write(key.shard());
    assert_eq!(table.get(key, Position(2)), Some(Some(&b"value"[..])));
    drop(replay);

    let transaction = memory.write_at(key.shard(), IoMode::Blocking);
    assert_eq!(table.get(key, Position(2)), None);
    drop(transaction);
    assert!(table.get(key, Position(2)).is_some());

    let (wipe, prefix) = (Position(3), Prefixes::new(Default::default()).current());
    memory.write(key.shard()).wipe(wipe, Context { batch: (wipe, wipe), prefix: &prefix });
    assert_eq!(table.get(key, wipe), None);
}
