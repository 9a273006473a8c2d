//! The dictionaries that blocks are compressed with, and their training.
//!
//! A dictionary is a [symbol table](super::symbols) that was trained on a sample of earlier blocks.
//! Each run names the one that it was written with, and compaction moves its data to the newest.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::codec::Encoder;
use super::symbols::{self, Symbol, SymbolTable};

/// One sampled block in this many is not trained on, but judges the result.
const HOLD_OUT_EVERY: usize = 5;
/// A new dictionary must make blocks this many percent smaller. Each one in use takes a share of the
/// processor's cache.
const LEAST_GAIN_PERCENT: usize = 3;

pub(super) struct Dictionary {
    /// The hash of its symbols.
    pub(super) id: u64,
    pub(super) table: Box<SymbolTable>,
}

impl Dictionary {
    pub(super) fn new(symbols: Vec<Symbol>) -> Arc<Self> {
        let id = xxh3_64(&postcard::to_stdvec(&symbols).expect("it is plain data"));
        Arc::new(Self { id, table: SymbolTable::new(symbols) })
    }

    pub(super) fn symbols(&self) -> Vec<Symbol> {
        self.table.symbols().collect()
    }
}

/// Samples the blocks that checkpoints write, and makes a dictionary whenever it has enough.
pub(super) struct Trainer {
    sample_bytes: usize,
    /// One block in this many is sampled.
    stride: AtomicU64,
    sample: Mutex<Sample>,
}

#[derive(Default)]
struct Sample {
    blocks: Vec<Vec<u8>>,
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
        self.stride.store((4 * disk_bytes / self.sample_bytes as u64).clamp(2, 16 << 10), Relaxed);
        *self.sample.lock() = Sample::default();
    }

    /// `random` decides whether the block is taken.
    pub(super) fn offer(&self, block: &[u8], random: u64) {
        if random.is_multiple_of(self.stride.load(Relaxed)) && block.len() <= symbols::MOST_BYTES {
            let mut sample = self.sample.lock();
            if sample.bytes < self.sample_bytes {
                sample.blocks.push(block.to_vec());
                sample.bytes += block.len();
            }
        }
    }

    /// The sample, once it is full.
    pub(super) fn take_sample(&self) -> Option<Vec<Vec<u8>>> {
        let mut sample = self.sample.lock();
        (sample.bytes >= self.sample_bytes).then(|| std::mem::take(&mut *sample).blocks)
    }
}

/// A dictionary for data like `sample`, if that does clearly better than `current` on blocks that it
/// was not trained on.
pub(super) fn train(sample: &[Vec<u8>], current: Option<&Dictionary>) -> Option<Arc<Dictionary>> {
    let training = sample.chunks(HOLD_OUT_EVERY).flat_map(|chunk| &chunk[1..]).map(Vec::as_slice);
    let new = Dictionary::new(SymbolTable::train(&Vec::from_iter(training)).symbols().collect());
    let size_with = |dictionary| {
        let (mut encoder, mut out) = (Encoder::default(), Vec::new());
        for block in sample.iter().step_by(HOLD_OUT_EVERY) {
            encoder.encode(block, dictionary, 0, &mut out);
        }
        out.len()
    };
    let is_better = size_with(Some(&new)) * 100 < size_with(current) * (100 - LEAST_GAIN_PERCENT);
    is_better.then_some(new)
}
