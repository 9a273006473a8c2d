//! Keeps the memory layer within its budget, and free of dead versions.
//!
//! This is the clock algorithm: what has been used since the hand last passed gets another lap,
//! and what has not is dropped, provided that the engine has it. The hand takes a little from each
//! shard in turn: its oldest chunks of headers, and some of its collections. Only this thread
//! frees, so no reader or writer pays for it.

use std::ops::ControlFlow;
use std::sync::atomic::Ordering;
use std::time::Duration;

use abreast_log::Position;

use crate::chunks::Version;
use crate::engine::Engine;
use crate::key::{Key, SHARDS, Tag, first_hash};
use crate::prefetch::prefetch;
use crate::rows::Rows;
use crate::shard::Shard;
use crate::tree::Page;
use crate::{Error, Shared};

/// However small the budget, it may be overrun by this much before writers have to wait.
const SLACK: u64 = 64 << 20;
const POLL: Duration = Duration::from_millis(10);
const COLLECTING_PAUSE: Duration = Duration::from_micros(400);
/// In this many visits to a shard, the hand passes each collection once and each header twice.
/// A page costs more to read again than a header does, and holds more.
const VISITS_A_LAP: usize = 64;
const COLLECTIONS_A_TURN: usize = 16;

struct Evictor<'a> {
    store: &'a Shared,
    engine: &'a Engine,
    budget: u64,
    /// For each shard, the bytes of headers that the hand has yet to pass, or has passed too many.
    owed: Vec<isize>,
    /// The checkpoint after which dead versions were last collected, and the shards still to do.
    collected_at: Position,
    uncollected: std::ops::Range<usize>,
}

/// Evicts until the store closes.
pub(crate) fn run(store: &Shared, engine: &Engine) -> Result<(), Error> {
    let (budget, owed) = (room(store, engine), vec![0; SHARDS]);
    let mut evictor =
        Evictor { store, engine, budget, owed, collected_at: Position::ZERO, uncollected: 0..0 };
    let mut effective = true;
    loop {
        let before = store.evictions.load(Ordering::Relaxed);
        for visit in 0..VISITS_A_LAP {
            evictor.budget = room(store, engine);
            for shard in 0..SHARDS {
                evictor.wait_until_full()?;
                // Writers wait only for what eviction can mend, or they might wait for ever.
                let limit = evictor.budget + evictor.budget / 8 + SLACK;
                store.set_overfull(effective && store.memory.bytes() > limit);
                evictor.evict_headers(shard);
                evictor.evict_collections(shard, visit);
            }
        }
        effective = store.evictions.load(Ordering::Relaxed) - before >= SHARDS as u64;
        if !effective {
            // What is left is in use or waits for a checkpoint, and spinning would not help.
            store.set_overfull(false);
            store.pause(POLL * 10)?;
        }
    }
}

impl Evictor<'_> {
    /// Collects dead versions meanwhile, and from at least one shard if any has them.
    fn wait_until_full(&mut self) -> Result<(), Error> {
        loop {
            self.store.check_open()?;
            let collected = self.collect_next();
            if self.store.memory.bytes() > self.budget {
                return Ok(());
            }
            self.store.set_overfull(false);
            if collected {
                // All at once, the copying would take a core from clients on every node together.
                self.store.pause(COLLECTING_PAUSE)?;
            } else {
                self.store.pause(POLL)?;
                if self.store.memory.bytes() > self.store.budget / 4 {
                    self.budget = room(self.store, self.engine);
                }
            }
        }
    }

    /// Frees the next shard's dead versions of headers, and says whether there was a shard to do.
    fn collect_next(&mut self) -> bool {
        let memory = &self.store.memory;
        let Some(index) = self.uncollected.next() else {
            // Checkpoints reach the shards in order.
            let checkpointed = memory.try_read(SHARDS - 1).map(|last| last.checkpointed);
            if let Some(at) = checkpointed.filter(|at| *at > self.collected_at) {
                (self.collected_at, self.uncollected) = (at, 0..SHARDS);
            }
            return !self.uncollected.is_empty();
        };
        let wasteful: Vec<_> = memory.take_turn(index, true, |shard| {
            shard.headers.chunks.wasteful(shard.checkpointed).collect()
        });
        for number in wasteful {
            memory.take_turn(index, true, |s| s.headers.clean(number, s.checkpointed, None));
        }
        true
    }

    fn evict_headers(&mut self, index: usize) {
        let (memory, owed) = (&self.store.memory, &mut self.owed[index]);
        let (bytes, words) = memory.take_turn(index, true, |shard| {
            (shard.headers.chunks.bytes(), shard.on_disk.words_wanted())
        });
        if let Some(words) = words.filter(|_| bytes > 0) {
            // Written one by one, so that the memory is touched now.
            let words = (0..words).map(|_| std::hint::black_box(0)).collect();
            memory.write(index).on_disk.provide(words);
        }
        *owed += bytes.div_ceil(VISITS_A_LAP / 2) as isize;
        while *owed > 0 {
            let mut evicted = Vec::new();
            memory.take_turn(index, true, |shard| {
                let Shard { headers, on_disk, evicted_newest, checkpointed, .. } = shard;
                let Some(oldest) = headers.chunks.oldest(*checkpointed) else {
                    *owed = 0;
                    return None;
                };
                *owed -= headers.chunks.get(oldest).capacity() as isize;
                let mut evict = |key: Key<'_>, version: Version<'_>| {
                    on_disk.prefetch(key.tag());
                    *evicted_newest = version.links.position.max(*evicted_newest);
                    // Where the newest version is a deletion, the engine has nothing.
                    evicted.push(version.value.map(|_| key.tag()));
                };
                let garbage = headers.clean(oldest, *checkpointed, Some(&mut evict));
                evicted.iter().flatten().for_each(|tag| on_disk.add(*tag));
                garbage
            });
            self.store.evictions.fetch_add(evicted.len() as u64, Ordering::Relaxed);
        }
    }

    fn evict_collections(&self, index: usize, visit: usize) {
        // Each shard starts elsewhere, since most have few collections if any has.
        let first = ((visit + index) % VISITS_A_LAP) as u32;
        let mut hand = Hand { number: first, from: Vec::new(), garbage: Vec::new() };
        let mut goes_on = true;
        while goes_on {
            goes_on = self.store.memory.take_turn(index, true, |shard| hand.advance(shard));
            if !hand.garbage.is_empty() {
                self.store.evictions.fetch_add(hand.garbage.len() as u64, Ordering::Relaxed);
                hand.garbage.clear();
            }
        }
    }
}

/// How far one visit has come through its share of a shard's collections.
struct Hand {
    number: u32,
    from: Vec<u8>,
    /// To be freed once the lock is released.
    garbage: Vec<Rows>,
}

impl Hand {
    /// Goes on for one turn, and says whether there is more.
    fn advance(&mut self, shard: &mut Shard) -> bool {
        let Shard { collections, on_disk, evicted_newest, checkpointed, .. } = shard;
        let end = collections.numbers().end;
        let group = (self.number..end).step_by(VISITS_A_LAP).take(COLLECTIONS_A_TURN);
        group.clone().for_each(|number| prefetch(collections.slot(number)));
        for number in group {
            let from = std::mem::take(&mut self.from);
            let evict = |page: &mut Page| self.garbage.extend(evict_page(page, *checkpointed));
            let next =
                collections.edit(number, |c| c.at_mut(*checkpointed).pages.sweep(&from, evict));
            if let Some(next) = next.flatten() {
                self.from = next;
                return true;
            }
            let is_empty = collections.slot(number).as_ref().is_some_and(|c| {
                !c.listed && c.newest <= *checkpointed && c.at(c.newest).pages.know_nothing()
            });
            if is_empty {
                let gone = collections.remove(number);
                on_disk.add(Key::new(&gone.key).tag().for_members());
                *evicted_newest = gone.newest.max(*evicted_newest);
            }
            self.number += VISITS_A_LAP as u32;
        }
        self.number < end
    }
}

/// What the engine leaves for the memory layer. With hardly any cache nothing would get done, so
/// past about fifty times `--memory` in data, the bound gives way instead.
fn room(store: &Shared, engine: &Engine) -> u64 {
    store.budget.saturating_sub(engine.memory_bytes()).max(store.budget / 4)
}

fn evict_page(page: &mut Page, checkpointed: Position) -> Option<Rows> {
    let holds_something = page.complete || !page.rows.is_empty();
    if std::mem::take(page.used.get_mut()) || page.newest > checkpointed || !holds_something {
        return None;
    }
    (page.complete, page.untidy) = (false, false);
    let empty = Rows::new(page.rows.start());
    Some(std::mem::replace(&mut page.rows, empty))
}

/// Tells each shard which keys the engine held at the start. Until then it has to ask the engine
/// about every key that it does not have, so a start need not wait for this.
pub(crate) fn survey(store: &Shared, engine: &Engine) -> Result<(), Error> {
    for index in 0..SHARDS {
        store.check_open()?;
        let mut tags: Vec<Tag> = Vec::new();
        engine.keys(first_hash(index)..first_hash(index + 1), |key, has_members| {
            tags.push(key.tag());
            tags.extend(has_members.then_some(key.tag().for_members()));
            ControlFlow::Continue(())
        })?;
        store.memory.write(index).on_disk.finish_survey(&tags);
    }
    Ok(())
}
