//! Keeps the memory layer within its budget, and free of dead versions.
//!
//! Headers that have just been written or fetched are *on trial*, and one hand passes over those,
//! oldest first. What the [`Sieve`] finds worth its room is *kept*, and a slower hand passes over
//! that. A third passes over the collections. Each takes a little from every shard in turn, and
//! drops only what the engine has. Only this thread frees, so no reader or writer pays for it.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use abreast_engine::Engine;
use abreast_log::Position;

use crate::cache::demand::Demand;
use crate::cache::sieve::{Market, Sieve};
use crate::key::SHARDS;
use crate::mvcc::prefetch::prefetch;
use crate::mvcc::rows::Rows;
use crate::mvcc::shard::Shard;
use crate::{Error, Options, Shared};

const POLL: Duration = Duration::from_millis(10);
/// Asking the engine for its memory visits every one of its files, and a large store has thousands.
const MEASURE_EVERY: Duration = Duration::from_millis(250);
const COLLECTING_PAUSE: Duration = Duration::from_micros(400);
/// In this many visits to a shard, as many headers are tried as it holds. Meanwhile the other hands
/// pass half of the kept ones, and each collection.
const VISITS_A_LAP: usize = 32;
const COLLECTIONS_A_TURN: usize = 16;

struct Evictor<'a> {
    store: &'a Shared,
    engine: &'a dyn Engine,
    options: Options,
    /// When the room was last measured.
    measured: Option<Instant>,
    market: Market,
    /// By shard. There are none until memory first fills.
    accounts: Vec<Account>,
    /// The checkpoint after which dead versions were last collected, and the shards still to do.
    collected_at: Position,
    uncollected: std::ops::Range<usize>,
}

/// What the evictor knows of one shard.
struct Account {
    demand: Demand,
    /// The bytes on trial, and the kept ones, that the hands have yet to pass, or have passed too many.
    owed: [isize; 2],
}

/// Evicts until the store closes.
pub(crate) fn run(store: &Shared, engine: &dyn Engine, options: Options) -> Result<(), Error> {
    let (measured, market, accounts, collected_at, uncollected) = Default::default();
    let mut evictor =
        Evictor { store, engine, options, measured, market, accounts, collected_at, uncollected };
    evictor.measure_room();
    let mut effective = true;
    loop {
        let before = store.evictions.load(Ordering::Relaxed);
        for visit in 0..VISITS_A_LAP {
            evictor.measure_room();
            for shard in 0..SHARDS {
                evictor.wait_until_full()?;
                // Writers wait only for what eviction can mend, or they might wait for ever.
                let limit = evictor.room() + evictor.room() / 8 + options.slack();
                store.set_overfull(effective && store.memory.bytes() > limit);
                evictor.prepare(shard);
                let [on_trial, kept] = evictor.evict_headers(shard);
                let kept_pages = evictor.evict_collections(shard, visit) * VISITS_A_LAP;
                evictor.market.note_shard(on_trial, kept + kept_pages);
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
    fn room(&self) -> u64 {
        self.store.room.load(Ordering::Relaxed)
    }

    /// With hardly any cache nothing would get done, so past about twenty times `--memory` in data,
    /// the bound gives way instead.
    fn measure_room(&mut self) {
        if self.measured.is_some_and(|at| at.elapsed() < MEASURE_EVERY) {
            return;
        }
        self.measured = Some(Instant::now());
        let budget = self.store.budget;
        let room = budget.saturating_sub(self.engine.stats().memory_bytes).max(budget / 4);
        self.store.room.store(room, Ordering::Relaxed);
    }

    /// Collects dead versions meanwhile, and from at least one shard if any has them.
    fn wait_until_full(&mut self) -> Result<(), Error> {
        loop {
            self.store.check_open()?;
            let collected = self.collect_next();
            if self.store.memory.bytes() > self.room() {
                return Ok(());
            }
            self.store.set_overfull(false);
            if collected {
                // All at once, the copying would take a core from clients on every node together.
                self.store.pause(COLLECTING_PAUSE)?;
            } else {
                self.store.pause(POLL)?;
                self.measure_room();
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
            memory.take_turn(index, true, |s| {
                s.headers.clean(&memory.secret, number, s.checkpointed, None)
            });
        }
        true
    }

    /// Makes what a shard needs only once it is evicted from. They come here in order.
    fn prepare(&mut self, index: usize) {
        if index < self.accounts.len() {
            return;
        }
        let demand = Demand::new(self.options.demand_bytes() as usize / SHARDS);
        self.accounts.push(Account { demand, owed: [0; 2] });
        let memory = &self.store.memory;
        if let Some(words) = memory.take_turn(index, true, |shard| shard.on_disk.words_wanted()) {
            // Written one by one, so that the memory is touched now.
            let words = (0..words).map(|_| std::hint::black_box(0)).collect();
            memory.write(index).on_disk.provide(words);
        }
    }

    /// Returns the bytes that were on trial, and kept.
    fn evict_headers(&mut self, index: usize) -> [usize; 2] {
        let [on_trial, kept] = self.store.memory.take_turn(index, true, |shard| {
            [false, true].map(|kept| shard.headers.chunks.settled_bytes(shard.checkpointed, kept))
        });
        self.pass_headers(index, false, (on_trial + kept).div_ceil(VISITS_A_LAP));
        self.pass_headers(index, true, kept.div_ceil(2 * VISITS_A_LAP));
        [on_trial, kept]
    }

    /// Moves the hand for `kept` headers, or for the others, over `bytes` on average.
    fn pass_headers(&mut self, index: usize, kept: bool, bytes: usize) {
        let (Account { demand, owed }, price) = (&mut self.accounts[index], self.market.price());
        let owed = &mut owed[usize::from(kept)];
        *owed += bytes as isize;
        while *owed > 0 {
            let (evicted, _garbage) = self.store.memory.take_turn(index, true, |shard| {
                let Shard { headers, on_disk, evicted_newest, checkpointed, .. } = shard;
                let Some(oldest) = headers.chunks.oldest(*checkpointed, kept) else {
                    *owed = 0;
                    return (0, None);
                };
                *owed -= headers.chunks.get(oldest).capacity() as isize;
                let mut sieve =
                    Sieve { demand, price, on_disk, evicted_newest, evicted: 0, kept_bytes: 0 };
                let secret = &self.store.memory.secret;
                let garbage = headers.clean(secret, oldest, *checkpointed, Some(&mut sieve));
                (sieve.evicted, garbage)
            });
            self.store.evictions.fetch_add(evicted, Ordering::Relaxed);
        }
    }

    /// Returns the size of the pages that it met and kept for their worth.
    fn evict_collections(&mut self, index: usize, visit: usize) -> usize {
        let (demand, price) = (&mut self.accounts[index].demand, self.market.price());
        // Each shard starts elsewhere, since most have few collections if any has.
        let first = ((visit + index) % VISITS_A_LAP) as u32;
        let mut hand = Hand { number: first, from: Vec::new(), garbage: Vec::new(), kept_bytes: 0 };
        let mut goes_on = true;
        while goes_on {
            goes_on = self.store.memory.take_turn(index, true, |s| hand.advance(s, demand, price));
            if !hand.garbage.is_empty() {
                self.store.evictions.fetch_add(hand.garbage.len() as u64, Ordering::Relaxed);
                hand.garbage.clear();
            }
        }
        hand.kept_bytes
    }
}

/// How far one visit has come through its share of a shard's collections.
struct Hand {
    number: u32,
    from: Vec<u8>,
    /// To be freed once the lock is released.
    garbage: Vec<Rows>,
    kept_bytes: usize,
}

impl Hand {
    /// Goes on for one turn, and says whether there is more.
    fn advance(&mut self, shard: &mut Shard, demand: &mut Demand, price: f64) -> bool {
        let Shard { collections, on_disk, evicted_newest, checkpointed, .. } = shard;
        let mut sieve = Sieve { demand, price, on_disk, evicted_newest, evicted: 0, kept_bytes: 0 };
        let end = collections.numbers().end;
        let group = (self.number..end).step_by(VISITS_A_LAP).take(COLLECTIONS_A_TURN);
        group.clone().for_each(|number| prefetch(collections.slot(number)));
        for number in group {
            let from = std::mem::take(&mut self.from);
            let next = collections.edit(number, |collection| {
                sieve.sift_pages(collection, (&from, *checkpointed), &mut self.garbage)
            });
            self.kept_bytes += std::mem::take(&mut sieve.kept_bytes);
            if let Some(next) = next.flatten() {
                self.from = next;
                return true;
            }
            let is_empty = collections.slot(number).as_ref().is_some_and(|c| {
                !c.listed && c.newest <= *checkpointed && c.at(c.newest).pages.know_nothing()
            });
            if is_empty {
                let gone = collections.remove(number);
                sieve.on_disk.add(gone.tag.for_members());
                sieve.note_gone(gone.newest);
            }
            self.number += VISITS_A_LAP as u32;
        }
        self.number < end
    }
}
