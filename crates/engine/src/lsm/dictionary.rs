//! The dictionaries that blocks are compressed with, and their training.
//!
//! A dictionary is two [symbol tables](super::symbols) that were trained on a sample of earlier blocks:
//! one for their entries, and one for their long values, which have little in common with those.
//! Each run names the dictionary that it was written with, and compaction moves its data to the newest,
//! [unless it would grow](super::outputs).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::codec::Encoder;
use super::symbols::{self, Symbol, SymbolTable};

/// One sampled piece in this many is not trained on, but judges the result.
const HOLD_OUT_EVERY: usize = 5;
/// A new dictionary must make blocks this many percent smaller. Each one in use takes a share of the
/// processor's cache.
const LEAST_GAIN_PERCENT: usize = 3;
/// With one piece in this many sampled, training costs a small part of what encoding does.
const CHEAP_STRIDE: u64 = 256;
const MOST_STRIDE: u64 = 16 << 10;

/// The parts of a block, each of which has a table of its own.
#[derive(Clone, Copy)]
pub(super) enum Part {
    Entries,
    LongValues,
}

/// The symbols of each [`Part`].
pub(super) type Symbols = [Vec<Symbol>; 2];

pub(super) struct Dictionary {
    /// The hash of its symbols.
    pub(super) id: u64,
    tables: [Box<SymbolTable>; 2],
}

impl Dictionary {
    pub(super) fn new(symbols: Symbols) -> Arc<Self> {
        let id = xxh3_64(&postcard::to_stdvec(&symbols).expect("it is plain data"));
        Arc::new(Self { id, tables: symbols.map(SymbolTable::new) })
    }

    pub(super) fn symbols(&self) -> Symbols {
        self.tables.each_ref().map(|table| table.symbols().collect())
    }
}

/// The table for `part`, if there is a dictionary.
#[inline]
pub(super) fn table(dictionary: Option<&Dictionary>, part: Part) -> Option<&SymbolTable> {
    dictionary.map(|dictionary| &*dictionary.tables[part as usize])
}

/// Samples what checkpoints compress, and makes a dictionary whenever it has enough.
pub(super) struct Trainer {
    sample_bytes: usize,
    /// One piece in this many is sampled.
    stride: AtomicU64,
    sample: Mutex<Sample>,
}

#[derive(Default)]
pub(super) struct Sample {
    /// For each [`Part`]: the entries of some blocks, or some long values.
    pieces: [Vec<Vec<u8>>; 2],
    bytes: usize,
}

impl Trainer {
    pub(super) fn new(sample_bytes: usize, disk_bytes: u64) -> Self {
        let trainer = Self { sample_bytes, stride: 1.into(), sample: Mutex::default() };
        trainer.restart(disk_bytes);
        trainer
    }

    /// Drops the sample. The next is full when the store's `disk_bytes` have been written a few times
    /// over. So a new store has a dictionary soon, and any store follows a change in its data.
    pub(super) fn restart(&self, disk_bytes: u64) {
        self.restart_with_at_least(2, disk_bytes);
    }

    /// The same after a training, with exponential backoff. A store that is small beside its
    /// checkpoints, as any is during its first, would otherwise train without a pause.
    pub(super) fn back_off(&self, disk_bytes: u64) {
        self.restart_with_at_least((4 * self.stride.load(Relaxed)).min(CHEAP_STRIDE), disk_bytes);
    }

    fn restart_with_at_least(&self, least_stride: u64, disk_bytes: u64) {
        let stride = 4 * disk_bytes / self.sample_bytes as u64;
        self.stride.store(stride.clamp(least_stride, MOST_STRIDE), Relaxed);
        *self.sample.lock() = Sample::default();
    }

    /// `random` decides whether the piece is taken.
    pub(super) fn offer(&self, part: Part, piece: &[u8], random: u64) {
        if random.is_multiple_of(self.stride.load(Relaxed)) && piece.len() <= symbols::MOST_BYTES {
            let mut sample = self.sample.lock();
            if sample.bytes < self.sample_bytes {
                sample.pieces[part as usize].push(piece.to_vec());
                sample.bytes += piece.len();
            }
        }
    }

    /// The sample, once it is full.
    pub(super) fn take_sample(&self) -> Option<Sample> {
        let mut sample = self.sample.lock();
        (sample.bytes >= self.sample_bytes).then(|| std::mem::take(&mut *sample))
    }
}

/// A dictionary for data like `sample`, if that does clearly better than `current` on pieces that it
/// was not trained on.
pub(super) fn train(sample: &Sample, current: Option<&Dictionary>) -> Option<Arc<Dictionary>> {
    let new = Dictionary::new(sample.pieces.each_ref().map(|pieces| {
        let training = pieces.chunks(HOLD_OUT_EVERY).flat_map(|chunk| &chunk[1..]);
        SymbolTable::train(&Vec::from_iter(training.map(Vec::as_slice))).symbols().collect()
    }));
    let size_with = |dictionary| {
        let (mut encoder, mut out) = (Encoder::default(), Vec::new());
        for part in [Part::Entries, Part::LongValues] {
            for piece in sample.pieces[part as usize].iter().step_by(HOLD_OUT_EVERY) {
                encoder.compress(piece, table(dictionary, part), &mut out);
            }
        }
        out.len()
    };
    let is_better = size_with(Some(&new)) * 100 < size_with(current) * (100 - LEAST_GAIN_PERCENT);
    is_better.then_some(new)
}
