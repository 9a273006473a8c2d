//! Counts commands' lookups of keys: hits and misses for `INFO`, and each key's recent uses for
//! `OBJECT FREQ`. Nothing but those reports depends on them.
//!
//! A key has no counter of its own, since a read would then be a write. Instead a random sample of
//! the lookups goes into a count-min sketch, which all threads share.

use std::cell::Cell;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// One lookup in this many is sampled, on average. A sample costs two misses of the CPU's cache.
const SAMPLE_EVERY: u32 = 128;

/// Two rows, each indexed by 16 bits of a key's hash. A race may lose a sample.
static SKETCH: [[AtomicU32; 1 << 16]; 2] = [const { [const { AtomicU32::new(0) }; 1 << 16] }; 2];

thread_local! {
    static OWN: Tally = const {
        Tally {
            counting: Cell::new(Counting::Nothing),
            lookups: Cell::new(Lookups::NONE),
            until_sample: Cell::new(SAMPLE_EVERY),
        }
    };
}

/// What the running command's lookups count towards.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Counting {
    Nothing,
    Uses,
    UsesAndHits,
}

struct Tally {
    counting: Cell<Counting>,
    lookups: Cell<Lookups>,
    until_sample: Cell<u32>,
}

/// What the commands on one thread have found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lookups {
    /// Keys that were found by commands which only read.
    pub hits: u64,
    /// Keys that those did not find.
    pub misses: u64,
    /// Keys that had expired, and were deleted.
    pub expired: u64,
}

impl Lookups {
    const NONE: Self = Self { hits: 0, misses: 0, expired: 0 };
}

/// This thread's lookups since the last call.
#[inline]
pub fn take_lookups() -> Lookups {
    count(Counting::Nothing);
    OWN.with(|own| own.lookups.replace(Lookups::NONE))
}

/// Halves every key's count, so that old uses fade.
pub fn halve_frequencies() {
    for counter in SKETCH.as_flattened() {
        if let count @ 1.. = counter.load(Relaxed) {
            counter.store(count / 2, Relaxed);
        }
    }
}

/// Holds for this thread's lookups from now on. Returns what held before.
#[inline]
pub(crate) fn count(counting: Counting) -> Counting {
    OWN.with(|own| own.counting.replace(counting))
}

#[inline(always)]
pub(crate) fn note_lookup(hash: u64, is_found: bool) {
    OWN.with(|own| {
        if own.counting.get() == Counting::Nothing {
            return;
        }
        if own.counting.get() == Counting::UsesAndHits {
            let mut lookups = own.lookups.get();
            lookups.hits += u64::from(is_found);
            lookups.misses += u64::from(!is_found);
            own.lookups.set(lookups);
        }
        match own.until_sample.get() {
            1 => own.sample(hash),
            left => own.until_sample.set(left - 1),
        }
    });
}

/// [`Lookups::expired`] so far.
pub(crate) fn expired() -> u64 {
    OWN.with(|own| own.lookups.get().expired)
}

pub(crate) fn note_expired() {
    OWN.with(|own| own.lookups.update(|old| Lookups { expired: old.expired + 1, ..old }));
}

/// An estimate of how often the key with this hash has been used of late.
pub(crate) fn frequency(hash: u64) -> u64 {
    let [first, second] = counters(hash).map(|counter| counter.load(Relaxed));
    u64::from(first.min(second)) * u64::from(SAMPLE_EVERY)
}

fn counters(hash: u64) -> [&'static AtomicU32; 2] {
    [&SKETCH[0][usize::from(hash as u16)], &SKETCH[1][usize::from((hash >> 16) as u16)]]
}

impl Tally {
    #[cold]
    fn sample(&self, hash: u64) {
        // A fixed gap could fall in step with a client's pattern, and always meet the same key.
        self.until_sample.set(rand::random_range(1..2 * SAMPLE_EVERY));
        for counter in counters(hash) {
            counter.store(counter.load(Relaxed).saturating_add(1), Relaxed);
        }
    }
}
