//! Compares the cache with the engine. Digests of the state are of the engine, but reads are
//! answered from memory, where a value may stay for as long as it is read.
//!
//! Memory [claims](crate::mvcc::shard::Shard::saved) to know what the engine holds of every object
//! that has not been written since the checkpoint: its value, or that there is none. One scan holds
//! the engine's objects against those claims, and what else is cached should then have no value.
//! Both sides move meanwhile, so a difference counts only if a lookup of that object confirms it.

use std::ops::{ControlFlow, Range};
use std::sync::atomic::Ordering;

use abreast_engine::{Engine, Found, Lookup, Target};
use abreast_log::Position;
use abreast_view::{Direction, HEADER};

use crate::key::{Key, first_hash, shard_of};
use crate::mvcc::pages::{Field, Window};
use crate::mvcc::shard::Shard;
use crate::{Error, Event, IoMode, Shared};

/// How many of one shard's matches are remembered. Any others are looked up one by one.
const MAX_MATCHED: usize = 1 << 22;

/// Reports [`Event::CacheDiffers`] if it does for a key in `hashes`. It asks `go_on` at each step.
pub(crate) fn compare(
    store: &Shared,
    engine: &dyn Engine,
    hashes: Range<u64>,
    go_on: impl FnMut() -> Result<(), Error>,
) -> Result<(), Error> {
    let mut comparison =
        Comparison { store, engine, go_on, left: hashes, matched: Vec::new(), differs: false };
    while !comparison.left.is_empty() {
        comparison.scan()?;
    }
    Ok(())
}

struct Comparison<'a, F> {
    store: &'a Shared,
    engine: &'a dyn Engine,
    go_on: F,
    /// The hashes that are not finished.
    left: Range<u64>,
    /// The [names](Self::name) of the objects in the first shard of those that were found in both.
    matched: Vec<u64>,
    differs: bool,
}

impl<F: FnMut() -> Result<(), Error>> Comparison<'_, F> {
    /// Goes on to the end, or to the next shard once a checkpoint has outdated its snapshot.
    fn scan(&mut self) -> Result<(), Error> {
        let (began, mut goes_on) = (self.store.oldest_readable.load(Ordering::Relaxed), Ok(true));
        let snapshot = self.engine.snapshot_of(self.left.clone());
        snapshot.scan(self.left.clone(), &mut |key, field, value| {
            goes_on = self.visit(began, Key { bytes: key.bytes, hash: key.hash }, field, value);
            match goes_on {
                Ok(true) => ControlFlow::Continue(()),
                _ => ControlFlow::Break(()),
            }
        })?;
        if goes_on? { self.finish_before(self.left.end) } else { Ok(()) }
    }

    /// Says whether the scan that `began` at that checkpoint should go on.
    fn visit(
        &mut self,
        began: u64,
        key: Key<'_>,
        field: &[u8],
        value: &[u8],
    ) -> Result<bool, Error> {
        if key.shard() != shard_of(self.left.start) {
            self.finish_before(first_hash(key.shard()))?;
            if self.store.oldest_readable.load(Ordering::Relaxed) != began {
                return Ok(false);
            }
        }
        match self.read(key.shard(), |shard| Some(shard.saved(key, field)? == Some(value))) {
            Some(true) if self.matched.len() < MAX_MATCHED => {
                self.matched.push(self.name(key, field));
            }
            Some(false) => self.look_up(key, field)?,
            Some(true) | None => {}
        }
        (self.go_on)().map(|()| true)
    }

    /// Looks up the cached values that the scan has passed without meeting, up to the hash `end`.
    fn finish_before(&mut self, end: u64) -> Result<(), Error> {
        self.matched.sort_unstable();
        let hashes = self.left.start..end;
        for index in shard_of(hashes.start)..=shard_of(end - 1) {
            // These are cheaper to make again than to compare.
            self.store.key_memos.forget(index);
            self.finish_headers(index, &hashes)?;
            for number in self.read(index, |shard| shard.collections.numbers()) {
                self.finish_members(index, number, &hashes)?;
            }
        }
        self.left.start = end;
        self.matched.clear();
        Ok(())
    }

    fn finish_headers(&mut self, index: usize, hashes: &Range<u64>) -> Result<(), Error> {
        for number in self.read(index, |shard| shard.headers.chunks().numbers()) {
            let unmatched: Vec<_> = self.read(index, |shard| {
                let chunks = shard.headers.chunks();
                let chunk = chunks.numbers().contains(&number).then(|| chunks.get(number));
                (chunk.into_iter().flat_map(|chunk| chunk.versions()))
                    .filter(|it| it.value().is_some() && !it.links().is_replaced())
                    .filter(|it| it.position() <= shard.checkpointed)
                    .map(|version| self.store.memory.key(version.key()))
                    .filter(|key| hashes.contains(&key.hash) && !self.has_matched(*key, HEADER))
                    .map(|key| Field::from_slice(key.bytes))
                    .collect()
            });
            for key in unmatched {
                self.look_up(self.store.memory.key(&key), HEADER)?;
            }
            (self.go_on)()?;
        }
        Ok(())
    }

    fn finish_members(
        &mut self,
        index: usize,
        number: u32,
        hashes: &Range<u64>,
    ) -> Result<(), Error> {
        let key = self.read(index, |it| Some(it.collections.slot(number).as_ref()?.key.clone()));
        let key = key.as_ref().map(|key| self.store.memory.key(key));
        let Some(key) = key.filter(|key| hashes.contains(&key.hash)) else { return Ok(()) };
        let mut remaining = Some(Window::default());
        while let Some(window) = remaining {
            let mut unmatched = Vec::new();
            remaining = self.read(index, |shard| {
                let pages = &shard.collections.find(key)?.1.at(Position::MAX).pages;
                let (page, rest) = pages.leading(&window, Direction::Forward);
                let rows = (page.rows.at(Position::MAX))
                    .filter(|row| row.value.is_some() && row.position <= shard.checkpointed)
                    .filter(|row| !self.has_matched(key, row.field));
                unmatched.extend(rows.map(|row| Field::from_slice(row.field)));
                rest()
            });
            for field in unmatched {
                self.look_up(key, &field)?;
            }
            (self.go_on)()?;
        }
        Ok(())
    }

    /// While a shard's checkpoint stays, the engine is at that one or the next, and those differ
    /// only in objects of which memory claims nothing.
    fn look_up(&mut self, key: Key<'_>, field: &[u8]) -> Result<(), Error> {
        let lookup = Lookup::new(key.into(), Target::Object(Field::from_slice(field)));
        let claim = |shard: &Shard| shard.saved(key, field).map(|_| shard.checkpointed);
        while let Some(checkpointed) = self.read(key.shard(), claim).filter(|_| !self.differs) {
            let Found::Object(stored) = self.engine.read(&lookup)? else {
                unreachable!("it asked for an object, of any size")
            };
            let differs = self.read(key.shard(), |shard| {
                let differs = shard.saved(key, field).is_some_and(|it| it != stored.as_deref());
                (shard.checkpointed == checkpointed).then_some(differs)
            });
            match differs {
                Some(false) => break,
                Some(true) => {
                    self.differs = true;
                    (self.store.on_event)(Event::CacheDiffers);
                }
                None => {}
            }
        }
        (self.go_on)()
    }

    fn read<T>(&self, index: usize, read: impl FnOnce(&Shard) -> T) -> T {
        read(&self.store.memory.read_at(index, IoMode::Blocking).expect("a patient caller waits"))
    }

    /// Tells an object from the others.
    fn name(&self, key: Key<'_>, field: &[u8]) -> u64 {
        key.hash.rotate_left(1) ^ self.store.memory.secret.hash_key(field)
    }

    fn has_matched(&self, key: Key<'_>, field: &[u8]) -> bool {
        self.matched.binary_search(&self.name(key, field)).is_ok()
    }
}
