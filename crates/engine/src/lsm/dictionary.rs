//! The dictionaries that blocks are compressed with, and their training.
//!
//! A dictionary is two [symbol tables](super::symbols) that were trained on a sample of earlier blocks:
//! one for their entries, and one for their long values, which have little in common with those.
//! It also has a [vocabulary](super::words), for long values that are text.
//! Each run names the dictionary that it was written with, and compaction moves its data to the newest,
//! [unless it would grow](super::outputs).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::codec::{Encoder, Tables};
use super::symbols::{self, Symbol, SymbolTable};
use super::words::{self, Vocabulary};

/// One sampled piece in this many is not trained on, but judges the result.
const HOLD_OUT_EVERY: usize = 5;
/// New tables must make their part this many percent smaller. Merges then have to encode that part
/// again, where they would have copied it, and each table in use takes a share of the processor's cache.
const LEAST_GAIN_PERCENT: usize = 6;
/// With one piece in this many sampled, training costs a small part of what encoding does.
const CHEAP_STRIDE: u64 = 256;
const MOST_STRIDE: u64 = 16 << 10;
/// Most words are rare. So text is sampled this many times as often as the rest, up to so many times the size.
const TEXT_RATE: u64 = 32;
const TEXT_SIZE: usize = 8;

/// The parts of a block, each of which has a table of its own.
#[derive(Clone, Copy)]
pub(super) enum Part {
    Entries,
    LongValues,
}

/// The symbols of each [`Part`].
pub(super) type Symbols = [Vec<Symbol>; 2];

pub(super) struct Dictionary {
    /// The hash of its symbols and its words.
    pub(super) id: u64,
    /// The same, of only what compresses long values. It is not stored.
    pub(super) values_id: u64,
    tables: [Box<SymbolTable>; 2],
    vocabulary: Vocabulary,
}

impl Dictionary {
    pub(super) fn new(symbols: Symbols, vocabulary: Vocabulary) -> Arc<Self> {
        let hash = |symbols: Result<Vec<u8>, _>| {
            xxh3_64(&[symbols.expect("it is plain data"), vocabulary.to_bytes()].concat())
        };
        let id = hash(postcard::to_stdvec(&symbols));
        let values_id = hash(postcard::to_stdvec(&symbols[Part::LongValues as usize]));
        Arc::new(Self { id, values_id, tables: symbols.map(SymbolTable::new), vocabulary })
    }

    pub(super) fn symbols(&self) -> Symbols {
        self.tables.each_ref().map(|table| table.symbols().collect())
    }

    pub(super) fn words(&self) -> Vec<u8> {
        self.vocabulary.to_bytes()
    }
}

/// What `part` is compressed with, which is nothing if there is no dictionary.
#[inline]
pub(super) fn tables(dictionary: Option<&Dictionary>, part: Part) -> Tables<'_> {
    let Some(Dictionary { tables, vocabulary, .. }) = dictionary else { return Tables::default() };
    let has_words = matches!(part, Part::LongValues) && !vocabulary.is_empty();
    Tables { symbols: Some(&tables[part as usize]), words: has_words.then_some(vocabulary) }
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
    /// For each [`Part`]: the entries of some records, or some long values.
    pieces: [Vec<Vec<u8>>; 2],
    bytes: usize,
    /// Other long values, for the vocabulary.
    texts: Vec<Vec<u8>>,
    text_bytes: usize,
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

    /// `random` decides whether the pieces are taken.
    #[inline]
    pub(super) fn offer<'a>(
        &self,
        part: Part,
        pieces: impl Iterator<Item = &'a [u8]>,
        random: u64,
    ) {
        let pieces = pieces.filter(|piece| piece.len() <= symbols::MOST_BYTES);
        match (random % self.stride.load(Relaxed), part) {
            (0, _) => {
                let Sample { pieces: lists, bytes, .. } = &mut *self.sample.lock();
                fill((&mut lists[part as usize], bytes), self.sample_bytes, pieces);
            }
            (1..=TEXT_RATE, Part::LongValues) => {
                let mut pieces = pieces.filter(|piece| words::is_text(piece)).peekable();
                if pieces.peek().is_some() {
                    let Sample { texts, text_bytes, .. } = &mut *self.sample.lock();
                    fill((texts, text_bytes), TEXT_SIZE * self.sample_bytes, pieces);
                }
            }
            _ => {}
        }
    }

    /// The sample, once it is full.
    pub(super) fn take_sample(&self) -> Option<Sample> {
        let mut sample = self.sample.lock();
        (sample.bytes >= self.sample_bytes).then(|| std::mem::take(&mut *sample))
    }
}

/// Adds `pieces` to a `list` for as long as the sample has fewer `bytes` than `most_bytes`.
fn fill<'a>(
    (list, bytes): (&mut Vec<Vec<u8>>, &mut usize),
    most_bytes: usize,
    mut pieces: impl Iterator<Item = &'a [u8]>,
) {
    while *bytes < most_bytes
        && let Some(piece) = pieces.next()
    {
        list.push(piece.to_vec());
        *bytes += piece.len();
    }
}

/// A dictionary for data like `sample`, if that does clearly better than `current` on pieces that it
/// was not trained on. It keeps the tables of a part for which it does not.
pub(super) fn train(sample: &Sample, current: Option<&Dictionary>) -> Option<Arc<Dictionary>> {
    let vocabulary = Vocabulary::train(sample.texts.iter().map(Vec::as_slice));
    let [entries, mut long_values] = sample.pieces.each_ref().map(|pieces| {
        Vec::from_iter(pieces.chunks(HOLD_OUT_EVERY).flat_map(|chunk| &chunk[1..]).cloned())
    });
    // The symbols get only what the words leave.
    let (mut codes, mut literals) = (Vec::new(), Vec::new());
    for value in &mut long_values {
        if vocabulary.encode(value, &mut codes, &mut literals) {
            value.clone_from(&literals);
        }
    }
    let symbols = [entries, long_values].map(|pieces| {
        SymbolTable::train(&Vec::from_iter(pieces.iter().map(Vec::as_slice))).symbols().collect()
    });
    let new = Dictionary::new(symbols, vocabulary);
    let is_better = [Part::Entries, Part::LongValues].map(|part| {
        let [before, after] = [current, Some(&*new)].map(|dictionary| {
            let (mut encoder, mut out) = (Encoder::default(), Vec::new());
            for piece in sample.pieces[part as usize].iter().step_by(HOLD_OUT_EVERY) {
                encoder.compress(piece, tables(dictionary, part), &mut out);
            }
            out.len()
        });
        after * 100 < before * (100 - LEAST_GAIN_PERCENT)
    });
    let [for_entries, for_values] =
        is_better.map(|is_better| current.filter(|_| !is_better).unwrap_or(&new));
    is_better.contains(&true).then(|| {
        let ([entries, _], [_, long_values]) = (for_entries.symbols(), for_values.symbols());
        Dictionary::new([entries, long_values], for_values.vocabulary.clone())
    })
}
