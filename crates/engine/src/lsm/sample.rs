//! A sample of a run's entries, weighted by their bytes, from which its [garbage](super::garbage) is estimated.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::filter::Item;

/// A sample is halved when it reaches this size.
const MOST_SAMPLES: usize = 256;
/// Until then it has one entry for this many stored bytes.
const FIRST_STRIDE: u64 = 512;

/// What the filters have to be asked about one entry of a run.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Probe {
    Object { item: Item, is_member: bool, is_tombstone: bool },
    Clear { key_hash: u64 },
}

/// Stratified sampling of a stream whose length is not known: it takes the entry at one random byte
/// of each *stride*, and doubles the stride whenever it has too many.
pub(super) struct Sampler {
    seed: u64,
    stride: u64,
    sample: Vec<Probe>,
    /// The stored bytes of the blocks so far.
    bytes: u64,
    /// The entries of the block that is being filled, each with where it ends in the block.
    entries: Vec<(usize, Probe)>,
}

impl Sampler {
    pub(super) fn new(seed: u64) -> Self {
        Self { seed, stride: FIRST_STRIDE, sample: Vec::new(), bytes: 0, entries: Vec::new() }
    }

    #[inline]
    pub(super) fn add_entry(&mut self, end: usize, probe: Probe) {
        self.entries.push((end, probe));
    }

    /// The entries since the last call have become a block that takes `stored_bytes`.
    pub(super) fn end_block(&mut self, stored_bytes: u64) {
        let plain_bytes = self.entries.last().expect("a block has an entry").0 as u64;
        while let Some(offset) =
            Some(self.next_offset() - self.bytes).filter(|offset| *offset < stored_bytes)
        {
            let place = (offset * plain_bytes / stored_bytes) as usize;
            self.sample.push(self.entries[self.entries.partition_point(|it| it.0 <= place)].1);
            if self.sample.len() == MOST_SAMPLES {
                let one_of_pair = |pair| self.sample[2 * pair + self.random(pair) as usize % 2];
                self.sample = (0..MOST_SAMPLES / 2).map(one_of_pair).collect();
                self.stride *= 2;
            }
        }
        self.bytes += stored_bytes;
        self.entries.clear();
    }

    /// The first is the run's first byte, so that no sample is empty.
    fn next_offset(&self) -> u64 {
        match self.sample.len() {
            0 => 0,
            count => count as u64 * self.stride + self.random(count) % self.stride,
        }
    }

    fn random(&self, number: usize) -> u64 {
        xxh3_64_with_seed(&number.to_le_bytes(), self.seed ^ self.stride)
    }

    pub(super) fn finish(mut self) -> Vec<Probe> {
        self.sample.shrink_to_fit();
        self.sample
    }
}
