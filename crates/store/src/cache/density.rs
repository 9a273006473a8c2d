//! Which unread objects are worth their memory, by *hit density* as in LHD (Beckmann and others, 2018).
//!
//! In a store that is much larger than memory, most objects are read less than once in a lap of the
//! evictor. That one was not read lately then says little. Its [`Class`] says more: of a million
//! objects with one pattern of key and one history, a steady share is read in each lap. The evictor
//! learns that share from the objects that it kept before. Divided by an object's size, it is the
//! object's hit density.
//!
//! An object stays if its density is above a threshold. Keeping a header means copying it, so the
//! threshold is the one at which recent visits would have copied [`WORK_A_FREED_BYTE`] for each byte
//! that they freed. A small sample of every class stays regardless, so that no estimate goes stale.
//!
//! All this is a guess, and changes no answer. So threads update the estimates without a lock.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::mvcc::history::{Class, Families, Family};

/// More would evict more exactly, for more CPU. See journal/decisions/hit-density.md.
const WORK_A_FREED_BYTE: f32 = 0.6;
/// An estimate is the mean of about this many recent samples.
const MOST_SAMPLES: u32 = 1024;
/// A class starts from its family's estimate, which counts as this many.
const PRIOR_SAMPLES: u32 = 16;
/// An estimate that has all its samples takes one outcome in so many, so that threads seldom write it.
const SAMPLE_ONE_IN: u32 = 8;
/// A class that is being evicted has few outcomes. They count for more, or it would be slow to come back.
const RARE_WEIGHT: u32 = 8;
/// One object in so many stays until it is long idle, whatever its class.
const EXPLORE_ONE_IN: u32 = 256;
/// An object that saves fewer misses in a lap does not repay the CPU that keeping it takes.
const LEAST_HITS: f32 = 0.04;
/// A miss of an object of this size costs twice as much as a miss of a small one.
const MISS_BYTES: f32 = 4096.0;
/// Densities are counted in bins, four to each doubling, up to 1.
const BINS: usize = 128;
/// Objects in one bin are told apart by so many bits of their hashes.
const TIE_BITS: u32 = 8;

/// A running mean of the misses that one object saves in a lap.
#[derive(Default)]
struct Estimate {
    mean_bits: AtomicU32,
    samples: AtomicU32,
}

impl Estimate {
    #[inline]
    fn mean(&self) -> Option<f32> {
        (self.samples.load(Relaxed) > 0).then(|| f32::from_bits(self.mean_bits.load(Relaxed)))
    }

    #[inline]
    fn add(&self, hits: f32, weight: u32, prior: f32) {
        let (mean, samples) = (self.mean().unwrap_or(prior), self.samples.load(Relaxed));
        let samples = samples.clamp(PRIOR_SAMPLES, MOST_SAMPLES - 1) + 1;
        let span = samples.min(MOST_SAMPLES / weight);
        // The floor keeps it from decaying into subnormal numbers, which are slow.
        let mean = (mean + (hits - mean) / span as f32).max(1e-6);
        self.mean_bits.store(mean.to_bits(), Relaxed);
        self.samples.store(samples, Relaxed);
    }
}

/// For the objects of one density: what evicting them frees, and what keeping them costs.
#[derive(Clone, Copy, Default)]
struct Bin {
    bytes: u64,
    work: u64,
}

/// What all the evictor's threads have learnt.
pub(crate) struct Densities {
    classes: Box<[Estimate]>,
    families: Box<[Estimate]>,
    /// The least rank that stays.
    threshold: AtomicU32,
    recent: Mutex<[Bin; BINS]>,
}

impl Densities {
    pub(crate) fn new() -> Self {
        let estimates = |count| (0..count).map(|_| Estimate::default()).collect();
        Self {
            classes: estimates(Class::COUNT),
            families: estimates(Family::COUNT),
            threshold: u32::MAX.into(),
            recent: Mutex::new([Bin::default(); BINS]),
        }
    }

    #[inline]
    fn of_family(&self, class: Class) -> f32 {
        self.families[class.family().index()].mean().unwrap_or(0.0)
    }
}

/// An object that may be evicted.
#[derive(Clone, Copy)]
pub(crate) struct Object {
    pub(crate) class: Class,
    pub(crate) hash: u32,
    pub(crate) bytes: usize,
    /// What keeping it costs, as bytes copied.
    pub(crate) work: usize,
    /// It has shown that it is in use, and stays whatever its class.
    pub(crate) is_proven: bool,
    /// It was long idle at the last visit too, so there is no more to learn from it.
    pub(crate) is_spent: bool,
}

/// One thread's use of the [`Densities`].
pub(crate) struct Appraiser<'a> {
    densities: &'a Densities,
    pub(crate) families: Families,
    /// What it has seen since it last adjusted the threshold.
    seen: [Bin; BINS],
    seen_bytes: u64,
    outcomes: u32,
    /// Counts its adjustments, and what that was at each class's last outcome.
    period: u8,
    last_seen: Box<[u8]>,
}

impl<'a> Appraiser<'a> {
    pub(crate) fn new(densities: &'a Densities) -> Self {
        let (seen, last_seen) = ([Bin::default(); BINS], vec![0; Class::COUNT].into());
        Self {
            densities,
            families: Families::new(),
            seen,
            seen_bytes: 0,
            outcomes: 0,
            period: 0,
            last_seen,
        }
    }

    #[inline]
    fn takes_sample(&mut self) -> bool {
        self.outcomes = self.outcomes.wrapping_add(0x9e37_79b9);
        self.outcomes < u32::MAX / SAMPLE_ONE_IN
    }

    /// Notes how many misses an object has saved since it was kept in `class`, scaled to one lap.
    #[inline]
    pub(crate) fn learn(&mut self, class: Class, hits: f32) {
        let estimate = &self.densities.classes[class.index()];
        let is_rare =
            std::mem::replace(&mut self.last_seen[class.index()], self.period) != self.period;
        if is_rare || self.takes_sample() || estimate.samples.load(Relaxed) < MOST_SAMPLES {
            estimate.add(
                hits,
                if is_rare { RARE_WEIGHT } else { 1 },
                self.densities.of_family(class),
            );
        }
    }

    /// The same for an object's first visit. Its family's classes start from that.
    #[inline]
    pub(crate) fn learn_of_family(&mut self, family: Family, hits: f32) {
        if self.takes_sample() {
            self.densities.families[family.index()].add(hits, 1, 0.0);
        }
    }

    #[inline]
    fn count(&mut self, bin: usize, bytes: usize, work: usize) {
        self.seen[bin].bytes += bytes as u64;
        self.seen[bin].work += work as u64;
        self.seen_bytes += bytes as u64;
    }

    /// Notes memory that is freed at no loss.
    #[inline]
    pub(crate) fn note_garbage(&mut self, bytes: usize) {
        self.count(0, bytes, 0);
    }

    #[inline]
    pub(crate) fn is_worth_keeping(&mut self, object: Object) -> bool {
        let Object { class, hash, bytes, work, is_proven, is_spent } = object;
        if is_proven || !is_spent && (hash >> TIE_BITS).is_multiple_of(EXPLORE_ONE_IN) {
            self.count(BINS - 1, 0, work);
            return true;
        }
        let hits = self.densities.classes[class.index()].mean();
        let hits = hits.unwrap_or_else(|| self.densities.of_family(class));
        if hits < LEAST_HITS {
            self.note_garbage(bytes);
            return false;
        }
        let bin = bin_of(hits / bytes as f32 + hits / MISS_BYTES);
        self.count(bin, bytes, work);
        (bin as u32) << TIE_BITS | (hash % (1 << TIE_BITS))
            >= self.densities.threshold.load(Relaxed)
    }

    /// Now and then, sets the threshold from about the last `room` bytes that all threads have seen.
    pub(crate) fn adjust(&mut self, room: u64) {
        if self.seen_bytes <= room / 256 {
            return;
        }
        self.period = self.period.wrapping_add(1);
        let fade = room as f64 / (room + std::mem::take(&mut self.seen_bytes)) as f64;
        let mut recent = self.densities.recent.lock();
        for (recent, seen) in recent.iter_mut().zip(&mut self.seen) {
            let Bin { bytes, work } = std::mem::take(seen);
            recent.bytes = (recent.bytes as f64 * fade) as u64 + bytes;
            recent.work = (recent.work as f64 * fade) as u64 + work;
        }
        self.densities.threshold.store(threshold(&recent), Relaxed);
    }
}

/// A float's bits are about its logarithm. The first bin is for garbage, and the last for what must stay.
#[inline]
fn bin_of(density: f32) -> usize {
    let quarter_doublings = |number: f32| (number.to_bits() >> (f32::MANTISSA_DIGITS - 3)) as usize;
    (quarter_doublings(density) + BINS - 1)
        .saturating_sub(quarter_doublings(1.0))
        .clamp(1, BINS - 2)
}

/// The least rank at which what is freed pays for what is kept.
fn threshold(bins: &[Bin; BINS]) -> u32 {
    let mut unpaid = bins.iter().map(|bin| bin.work).sum::<u64>() as f32;
    for (index, bin) in bins.iter().enumerate() {
        let paid = bin.work as f32 + bin.bytes as f32 * WORK_A_FREED_BYTE;
        if paid > unpaid {
            return ((index as f32 + unpaid / paid) * (1 << TIE_BITS) as f32) as u32;
        }
        unpaid -= paid;
    }
    u32::MAX
}
