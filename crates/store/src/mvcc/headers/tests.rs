//! One shard's headers against a plain map, at every position that may be read.

use std::collections::{BTreeMap, BTreeSet};

use abreast_log::Mark;
use rand::prelude::*;

use super::*;
use crate::mvcc::index::MARK_BITS;
use crate::mvcc::prefix::Prefixes;

const KEYS: u32 = 40;

type Value = Option<Vec<u8>>;

struct Model {
    headers: Headers,
    /// Every version that has not been rolled back, by key and position.
    log: BTreeMap<(Vec<u8>, Position), Value>,
    /// The checkpoint, and the end of each batch since.
    ends: Vec<Position>,
    on_disk: OnDisk,
}

/// The filter, with no false positives to hide a version that was lost.
#[derive(Default)]
struct OnDisk {
    keys: BTreeSet<Vec<u8>>,
    evictions: usize,
}

impl Judge for OnDisk {
    fn keeps(&mut self, candidate: &Candidate<'_>) -> Option<Stamp> {
        candidate.was_read.then_some(Stamp(candidate.key.hash as u16))
    }

    fn note_eviction(&mut self, key: Key<'_>, version: Stored<'_>) {
        self.keys.extend(version.value().map(|_| key.bytes.to_vec()));
        self.evictions += 1;
    }
}

/// Pairs of keys that the index cannot tell apart, some of them long.
fn keys() -> Vec<Vec<u8>> {
    let mut seen = BTreeMap::new();
    let pairs = (0_u32..).filter_map(|number| {
        let key = number.to_le_bytes().repeat(if number % 8 == 0 { 50 } else { 1 });
        let twin = seen.insert(Key::public(&key).tag().bits() >> (32 - MARK_BITS), key.clone())?;
        Some([twin, key])
    });
    pairs.flatten().take(KEYS as usize).collect()
}

fn oldest(chunks: &Chunks, position: Position, kept: bool) -> Option<usize> {
    let found = chunks.oldest_first(position).into_iter().find(|(_, it)| it.is_kept() == kept);
    found.map(|(number, _)| number)
}

fn any_value(rng: &mut SmallRng) -> Value {
    let len = match rng.random_range(0..200) {
        0 => 70_000,
        1..30 => return None,
        30..60 => rng.random_range(0..300),
        _ => 8,
    };
    Some(vec![rng.random(); len])
}

impl Model {
    fn new() -> Self {
        let (log, on_disk) = Default::default();
        Self { headers: Headers::new(1024), log, ends: vec![Position::ZERO], on_disk }
    }

    fn checkpointed(&self) -> Position {
        self.ends[0]
    }

    fn expected(&self, key: &[u8], position: Position) -> Value {
        let mut versions =
            self.log.range((key.to_vec(), Position::ZERO)..=(key.to_vec(), position));
        versions.next_back().and_then(|(_, value)| value.clone())
    }

    /// Installs a few batches in any order, with cleaning and reads of older positions in between.
    fn write(&mut self, keys: &[Vec<u8>], rng: &mut SmallRng) {
        let (mut writes, mut ends) = (Vec::new(), Vec::new());
        let mut end = *self.ends.last().unwrap();
        for _ in 0..rng.random_range(1..4) {
            let batch = (end.next(), end + rng.random_range(1..12));
            let among = &keys[..rng.random_range(1..=keys.len())];
            for position in (batch.0.0..=batch.1.0).map(Position) {
                writes.push((among.choose(rng).unwrap(), position, any_value(rng), batch));
            }
            end = batch.1;
            ends.push(end);
        }
        writes.shuffle(rng);
        for (key, position, value, batch) in writes {
            self.headers.insert(Key::public(key), (position, value.as_deref()), batch);
            self.log.insert((key.clone(), position), value);
            match rng.random_range(0..10) {
                0 => self.clean(rng),
                1 => self.read(key),
                _ => {}
            }
        }
        self.ends.extend(ends);
    }

    /// Reads as a reader does, with a fill where memory cannot answer.
    fn read(&mut self, bytes: &[u8]) {
        let (key, checkpointed) = (Key::public(bytes), self.checkpointed());
        for &position in self.ends.iter().rev() {
            if self.headers.get(key, position).is_none() && self.on_disk.keys.contains(bytes) {
                let saved = self.expected(bytes, checkpointed);
                self.headers.insert_base(key, (checkpointed, saved.as_deref()), Kind::Saved);
            }
            let found = self.headers.get(key, position).and_then(|version| version.value());
            assert!(found == self.expected(bytes, position).as_deref(), "{bytes:?} at {position}");
        }
    }

    fn clean(&mut self, rng: &mut SmallRng) {
        let (checkpointed, chunks) = (self.checkpointed(), &self.headers.chunks);
        if rng.random() {
            for number in chunks.wasteful(checkpointed).collect::<Vec<_>>() {
                self.headers.collect(&HashSecret::PUBLIC, &[number], checkpointed);
            }
        } else if let Some(oldest) = oldest(chunks, checkpointed, rng.random()) {
            self.headers.clean(
                &HashSecret::PUBLIC,
                &[oldest],
                checkpointed,
                Some(&mut self.on_disk),
            );
        }
    }

    /// Checks that a checkpoint would find each key that has changed, once.
    fn checkpoint(&mut self, index: usize) {
        let (from, to, chunks) = (self.checkpointed(), self.ends[index], &self.headers.chunks);
        let is_in_span = |position| position > from && position <= to;
        let versions = chunks.newer_than(from).flat_map(|number| chunks.get(number).versions());
        let mut saved: Vec<_> = versions
            .filter(|version| is_in_span(version.position()) && version.links().replaced > to)
            .map(|version| (version.key().to_vec(), version.value().map(<[u8]>::to_vec)))
            .collect();
        saved.sort();
        let changed = self.log.iter().filter(|((_, position), _)| is_in_span(*position));
        let changed: BTreeMap<_, _> =
            changed.map(|((key, _), value)| (key.clone(), value.clone())).collect();
        assert!(saved == Vec::from_iter(changed), "the checkpoint from {from} to {to}");
        self.ends.drain(..index);
    }

    /// Has the readers at some positions leave, and unlinks what only they could see.
    fn unlink_unread(&mut self, keys: &[Vec<u8>], rng: &mut SmallRng) {
        let stay = [self.checkpointed(), *self.ends.last().unwrap()];
        self.ends.retain(|end| stay.contains(end) || rng.random());
        let prefixes = Prefixes::new(Mark::default());
        let publish = |&position| prefixes.publish(Mark { position, ..Mark::default() });
        let held: Vec<_> = self.ends.iter().map(publish).collect();
        for key in keys {
            self.headers.unlink_unread(Key::public(key), stay[0], held.last().unwrap());
        }
    }

    fn roll_back(&mut self, index: usize) {
        self.ends.truncate(index + 1);
        self.headers.roll_back(&HashSecret::PUBLIC, self.ends[index]);
        self.log.retain(|(_, position), _| *position <= self.ends[index]);
    }

    /// Evicts all that can be.
    fn evict_all(&mut self) {
        for kept in [false, true] {
            while let Some(oldest) = oldest(&self.headers.chunks, self.checkpointed(), kept) {
                self.headers.clean(
                    &HashSecret::PUBLIC,
                    &[oldest],
                    self.checkpointed(),
                    Some(&mut self.on_disk),
                );
            }
        }
    }
}

#[test]
fn they_match_a_plain_map_while_unread_versions_are_unlinked() {
    let keys = keys();
    for seed in 0..100 {
        let (rng, mut model) = (&mut SmallRng::seed_from_u64(seed), Model::new());
        for _ in 0..300 {
            match rng.random_range(0..20) {
                0..7 => model.write(&keys, rng),
                7..10 => model.unlink_unread(&keys, rng),
                10..12 => model.checkpoint(rng.random_range(0..model.ends.len())),
                12 => model.roll_back(rng.random_range(0..model.ends.len())),
                13..16 => keys.iter().for_each(|key| model.read(key)),
                _ => (0..5).for_each(|_| model.clean(rng)),
            }
        }
        model.ends = vec![Position(1 << 40)];
        model.evict_all();
        assert_eq!(model.headers.chunks.bytes(), 0, "seed {seed}");
    }
}

#[test]
fn they_match_a_plain_map() {
    let keys = keys();
    for seed in 0..100 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut model = Model::new();
        for _ in 0..500 {
            match rng.random_range(0..20) {
                0..4 => model.write(&keys, rng),
                4..7 => model.checkpoint(rng.random_range(0..model.ends.len())),
                7 => model.roll_back(rng.random_range(0..model.ends.len())),
                8..12 => keys.iter().filter(|_| rng.random_ratio(1, 8)).for_each(|k| model.read(k)),
                _ => (0..5).for_each(|_| model.clean(rng)),
            }
        }
        keys.iter().for_each(|key| model.read(key));
        assert!(model.on_disk.evictions > 50, "seed {seed} shows little");

        // A chunk with versions that were rolled back waits for their positions to be passed.
        model.ends = vec![Position(1 << 40)];
        model.evict_all();
        assert_eq!(model.headers.chunks.bytes(), 0, "seed {seed}");
        assert!(
            keys.iter().all(|key| model.headers.get(Key::public(key), Position::MAX).is_none())
        );
    }
}

/// The next checkpoint may be a minute off, and reads are never held back.
#[test]
fn a_trickle_of_writes_does_not_pin_what_is_read() {
    let mut model = Model::new();
    for number in 1..=20_000_u64 {
        let (key, position) = (number.to_le_bytes(), Position(number));
        if number % 100 == 0 {
            model.headers.insert(Key::public(&key), (position, None), (position, position));
        } else {
            model.headers.insert_base(
                Key::public(&key),
                (Position::ZERO, Some(&[0; 100])),
                Kind::Saved,
            );
        }
    }
    let before = model.headers.bytes();
    model.evict_all();
    assert!(model.headers.bytes() < before / 10, "{} of {before} are left", model.headers.bytes());
}

/// Each such chunk once held its whole size for one version, until they were most of the memory.
#[test]
fn a_chunk_that_is_nearly_empty_is_not_kept_whole() {
    let mut model = Model::new();
    for number in 0..100_u8 {
        model.headers.insert_base(
            Key::public(&[number]),
            (Position::ZERO, Some(b"value")),
            Kind::Saved,
        );
        model.headers.get(Key::public(&[number]), Position::ZERO);
        let on_trial = oldest(&model.headers.chunks, Position::ZERO, false).unwrap();
        model.headers.clean(
            &HashSecret::PUBLIC,
            &[on_trial],
            Position::ZERO,
            Some(&mut model.on_disk),
        );
    }
    assert_eq!(model.on_disk.evictions, 0);
    assert!(model.headers.chunks.bytes() < 100 * 60, "{}", model.headers.chunks.bytes());
}
