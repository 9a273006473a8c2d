//! Compression of text by whole words.
//!
//! A *word* is the bytes up to and including the next space, but at most 16, so a longer one is a stem
//! and an ending. The *vocabulary* lists the words that a sample of the data has most often, and a text
//! is stored as their ranks. What is not in it goes to the *literals*, up to the next space, and the
//! caller compresses those with a [table](super::table).
//!
//! ```text
//! text       the │photo │of │Zugspitze │is │lovely
//! ranks       2  │ 310  │ 3 │    1     │ 7 │ 4100
//! literals                   Zugspitze␣
//! ```
//!
//! Rank 1 stands for the next literal. A rank is stored as its binary logarithm, in four bits, and then
//! its bits below the highest. If words follow Zipf's law then every logarithm is equally likely, so
//! that is within a few percent of the best code. A text is read as if it ended with a space.
//!
//! Spaces alone decide where words start, so unlike a symbol's, no word's lookup waits for another's.
//! Rare words miss the processor's cache, so both directions work in stages that let the misses overlap.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::hint::select_unpredictable;

use abreast_view::prefetch::prefetch;
use arrayvec::ArrayVec;

use super::bits::{BitReader, BitWriter};
use super::symbols::{LEAST_USES, most_used_first};

const WORD_BYTES: usize = size_of::<u128>();
const SPACE: u8 = b' ';
const LITERAL: usize = 1;
const FIRST_RANK: usize = 2;
const CLASS_BITS: u32 = 4;
/// Every manifest lists them, so more would cost more than they save.
const MOST_WORDS: usize = (1 << 15) - FIRST_RANK;
/// Training counts only the first so many different words, which bounds its memory.
const MOST_COUNTED: usize = 200_000;
/// Symbols shrink text to about this share, so words have to do better.
const SYMBOLS_PERCENT: usize = 42;
/// Text has a space in every so many bytes, on average.
const MOST_MEAN_WORD_BYTES: usize = 24;
/// How many words go through one stage before the next.
const STAGE_WORDS: usize = 96;

/// Ones in the first so many bytes.
static MASKS: [u128; WORD_BYTES + 1] = {
    let (mut masks, mut len) = ([0; _], 1);
    while len <= WORD_BYTES {
        masks[len] = u128::MAX >> (8 * (WORD_BYTES - len));
        len += 1;
    }
    masks
};

/// Its first byte is the lowest, and those past its end are zero.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Word(u128);

impl Word {
    /// The word at `at` in `text`, which has at least 16 bytes, and its length.
    #[inline(always)]
    fn at(text: &[u8], at: usize) -> (Self, usize) {
        let bytes = match text[at..].first_chunk() {
            Some(bytes) => u128::from_le_bytes(*bytes),
            None => {
                let last = u128::from_le_bytes(*text.last_chunk().expect("a text is that long"));
                let bits = 8 * (text.len() - at) as u32;
                last.unbounded_shr(u128::BITS - bits) | u128::from(SPACE) << bits
            }
        };
        let len = Self(bytes).len();
        (Self(bytes & MASKS[len]), len)
    }

    #[inline(always)]
    fn len(self) -> usize {
        const ONES: u64 = u64::MAX / 0xff;
        let [low, high] = [self.0 as u64, (self.0 >> 64) as u64].map(|half| {
            let half = half ^ (ONES * u64::from(SPACE));
            // The lowest bit that this sets is in the first zero byte.
            half.wrapping_sub(ONES) & !half & ONES << 7
        });
        let (spaces, before) = select_unpredictable(low != 0, (low, 0), (high, 8));
        before + (spaces | 1 << 63).trailing_zeros() as usize / 8 + 1
    }
}

/// Whether a value is worth learning words from.
pub(super) fn is_text(value: &[u8]) -> bool {
    let spaces = memchr::memchr_iter(SPACE, value).count();
    value.len() >= WORD_BYTES && spaces * MOST_MEAN_WORD_BYTES >= value.len()
}

/// The length of the literal that `bytes` start with, without its space.
#[inline]
fn literal_len(bytes: &[u8]) -> usize {
    memchr::memchr(SPACE, bytes).unwrap_or(bytes.len())
}

pub(super) struct Vocabulary {
    /// By rank. Those below the first are no words, since something follows their space.
    words: Vec<Word>,
    /// A hash table of the ranks, with linear probing. An empty slot has [`LITERAL`].
    ranks: Vec<u16>,
    /// For multiply-shift hashing. They are random, since clients choose the words.
    factors: [u64; 2],
}

impl Vocabulary {
    fn new(words: impl Iterator<Item = Word>) -> Self {
        let words =
            Vec::from_iter([Word(0x100 | SPACE as u128); FIRST_RANK].into_iter().chain(words));
        let ranks = vec![LITERAL as u16; (2 * words.len()).next_power_of_two()];
        let factors = [0, 1].map(|number| RandomState::new().hash_one(number) | 1);
        let mut this = Self { words, ranks, factors };
        for rank in FIRST_RANK..this.words.len() {
            let word = this.words[rank];
            let slot = this.probe(word);
            this.ranks[slot] = rank as u16;
        }
        this
    }

    #[inline(always)]
    fn first_slot(&self, Word(word): Word) -> usize {
        let [low, high] = [word as u64, (word >> 64) as u64];
        let hash =
            low.wrapping_mul(self.factors[0]).wrapping_add(high.wrapping_mul(self.factors[1]));
        (hash >> (u64::BITS - u16::BITS)) as usize & (self.ranks.len() - 1)
    }

    /// The slot that has `word`, or else the empty one that would.
    #[inline(always)]
    fn probe(&self, word: Word) -> usize {
        let mut slot = self.first_slot(word);
        loop {
            let rank = usize::from(self.ranks[slot]);
            if self.words[rank] == word || rank == LITERAL {
                return slot;
            }
            slot = (slot + 1) & (self.ranks.len() - 1);
        }
    }

    /// Learns the words of values that are [text](is_text).
    pub(super) fn train<'a>(texts: impl IntoIterator<Item = &'a [u8]>) -> Self {
        let mut uses = HashMap::<Word, usize>::new();
        for text in texts {
            let mut at = 0;
            while at < text.len() {
                let (word, len) = Word::at(text, at);
                if uses.len() < MOST_COUNTED || uses.contains_key(&word) {
                    *uses.entry(word).or_default() += 1;
                }
                at += len;
            }
        }
        let common = uses.into_iter().filter(|(_, uses)| *uses >= LEAST_USES);
        Self::new(most_used_first(common).take(MOST_WORDS))
    }

    /// Its words in order, end to end. That order is all that decoding depends on.
    pub(super) fn to_bytes(&self) -> Vec<u8> {
        self.words[FIRST_RANK..]
            .iter()
            .flat_map(|word| word.0.to_le_bytes().into_iter().take(word.len()))
            .collect()
    }

    /// The inverse of [`Self::to_bytes`].
    pub(super) fn from_bytes(list: &[u8]) -> Self {
        let (padded, mut at) = ([list, &[0; WORD_BYTES]].concat(), 0);
        let next = || {
            let (word, len) = (at < list.len()).then(|| Word::at(&padded, at))?;
            at += len;
            Some(word)
        };
        Self::new(std::iter::from_fn(next))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.words.len() == FIRST_RANK
    }

    /// Replaces `codes` and `literals` with those of `text`. Returns false instead if it has too few
    /// known words to gain by them.
    pub(super) fn encode(&self, text: &[u8], codes: &mut Vec<u8>, literals: &mut Vec<u8>) -> bool {
        if text.len() < WORD_BYTES || literal_len(text) == text.len() {
            return false;
        }
        codes.clear();
        literals.clear();
        let mut bits = BitWriter::new(codes, 3 * (text.len() + 1));
        let (mut next, mut encoded) = (0, 0);
        while next <= text.len() {
            // Each word with its slot, which becomes its likely rank, and its end.
            let mut found = ArrayVec::<(Word, usize, usize), STAGE_WORDS>::new();
            while next <= text.len() && !found.is_full() {
                let (word, len) = Word::at(text, next);
                next += len;
                found.push((word, self.first_slot(word), next));
            }
            // Misses overlap only in a loop that is short enough for many turns to be in flight.
            for (_, slot, _) in &mut found {
                *slot = self.ranks[*slot].into();
            }
            for (word, rank, _) in &mut found {
                *rank = select_unpredictable(self.words[*rank] == *word, *rank, LITERAL);
            }
            for &(word, mut rank, end) in &found {
                // A literal may have taken several.
                if end <= encoded {
                    continue;
                }
                let start = std::mem::replace(&mut encoded, end);
                if rank == LITERAL {
                    rank = self.ranks[self.probe(word)].into();
                }
                if rank == LITERAL {
                    encoded = start + literal_len(&text[start..]) + 1;
                    literals.extend_from_slice(&text[start..text.len().min(encoded)]);
                }
                let class = (rank | 1).ilog2();
                let low_bits = (rank ^ 1 << class) as u64;
                bits.put(low_bits << CLASS_BITS | u64::from(class), CLASS_BITS + class);
            }
        }
        // These are the start of a longer code than fits in the padding, so no length is stored.
        bits.finish(0x7f);
        codes.len() * 100 <= (text.len() - literals.len()) * SYMBOLS_PERCENT
    }

    /// Appends the text to `out`, unless the codes are not this vocabulary's.
    pub(super) fn decode(
        &self,
        codes: &[u8],
        mut literals: &[u8],
        out: &mut Vec<u8>,
    ) -> Option<()> {
        out.reserve(6 * codes.len() + literals.len() + WORD_BYTES);
        let mut bits = BitReader::new(codes);
        while bits.left() > 0 {
            let mut ranks = ArrayVec::<u16, STAGE_WORDS>::new();
            while bits.left() > 0 && !ranks.is_full() {
                let code = bits.peek();
                let class = code as u32 % (1 << CLASS_BITS);
                bits.skip(CLASS_BITS + class);
                if bits.left() >= 0 {
                    let rank = 1 << class | (code >> CLASS_BITS) as usize & ((1 << class) - 1);
                    prefetch(self.words.get(rank)?);
                    ranks.push(rank as u16);
                }
            }
            for rank in ranks.iter().map(|rank| usize::from(*rank)) {
                if rank == LITERAL {
                    out.extend_from_slice(literals.split_off(..literal_len(literals))?);
                    out.push(SPACE);
                    literals.split_off_first();
                } else {
                    let (word, end) = (self.words[rank], out.len());
                    out.extend_from_slice(&word.0.to_le_bytes());
                    out.truncate(end + word.len());
                }
            }
        }
        out.pop().map(drop)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    /// If this changes, so does the format.
    #[test]
    fn ranks_are_places_in_the_list() {
        let vocabulary = Vocabulary::from_bytes(b"the of incomprehensibility photo ");
        // Ranks 2, 4, 5, 3, 1 and 6.
        let mut codes = Vec::new();
        let mut bits = BitWriter::new(&mut codes, 8);
        for (class, low_bits) in [(1, 0), (2, 0), (2, 1), (1, 1), (0, 0), (2, 2)] {
            bits.put(low_bits << 4 | u64::from(class), 4 + class);
        }
        bits.finish(0x7f);
        assert_eq!(codes, [0x41, 0x90, 0x22, 0x88]);
        let mut text = Vec::new();
        vocabulary.decode(&codes, b"this ", &mut text).unwrap();
        assert_eq!(text, b"the incomprehensibility of this photo");
    }

    #[test]
    fn any_bytes_come_back_also_with_a_saved_vocabulary() {
        let rng = &mut SmallRng::seed_from_u64(1);
        let any_word = |rng: &mut SmallRng| -> Vec<u8> {
            let len = *[0, 1, 3, 6, 14, 15, 16, 17, 31, 32, 40].choose(rng).unwrap();
            let letters = *[&[0][..], b"ab", &[0, 0x1f, 0x21, 0xa0, 0xff]].choose(rng).unwrap();
            (0..len).map(|_| *letters.choose(rng).unwrap()).collect()
        };
        let common: Vec<_> = (0..3000).map(|_| any_word(rng)).collect();
        let any_text = |rng: &mut SmallRng| {
            let word = |rng: &mut SmallRng| match rng.random_bool(0.9) {
                true => common.choose(rng).unwrap().clone(),
                false => any_word(rng),
            };
            Vec::from_iter((0..rng.random_range(0..40)).map(|_| word(rng))).join(&SPACE)
        };
        let sample: Vec<_> = (0..2000).map(|_| any_text(rng)).filter(|it| is_text(it)).collect();
        let vocabulary = Vocabulary::train(sample.iter().map(Vec::as_slice));
        let saved = Vocabulary::from_bytes(&vocabulary.to_bytes());
        let (mut codes, mut literals, mut encoded) = (Vec::new(), Vec::new(), 0);
        for _ in 0..20_000 {
            let (text, mut back) = (any_text(rng), Vec::new());
            if vocabulary.encode(&text, &mut codes, &mut literals) {
                saved.decode(&codes, &literals, &mut back).unwrap();
                assert_eq!(back, text);
                encoded += 1;
            }
        }
        assert!(encoded > 15_000, "{encoded}");
    }

    #[test]
    fn a_word_that_few_values_have_is_not_learnt() {
        let texts: [&[u8]; 4] =
            [b"my secret is abc", b"my secret is abc", b"my secret is abc", b"my secret is xyz"];
        assert_eq!(Vocabulary::train(texts).to_bytes(), b"is my secret ");
    }
}
