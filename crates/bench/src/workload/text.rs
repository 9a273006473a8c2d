//! Made-up prose: words drawn one by one from a vocabulary in which a few are common and most rare.
//!
//! A text follows from its seed, so an answer can be checked without remembering anything. No two
//! texts share more than chance gives them, so a compressor can learn the vocabulary and no more.

use super::dataset::mix;

const SHORTEST: usize = 20;
const LONGEST: usize = 400;
const VOCABULARY: usize = 20_000;
/// A word is drawn by this many random bits, which is enough to reach the rarest.
const DRAW_BITS: u32 = 18;
const HALF_DRAWS: usize = 1 << (DRAW_BITS / 2);
/// Room for the longest word, the space after it, and its length in the last byte.
const SLOT: usize = 10;

/// One comment or caption.
pub struct Text {
    bytes: [u8; LONGEST + 3 * SLOT],
    length: usize,
}

impl std::ops::Deref for Text {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

pub(super) struct Vocabulary {
    words: Vec<[u8; SLOT]>,
    /// The inverse of the words' distribution, which is Zipf's with exponent 1, is an exponential. These
    /// are its factors for the high and the low half of a draw. One whole table would not stay in the cache.
    factors: [[f32; HALF_DRAWS]; 2],
}

impl Vocabulary {
    pub(super) fn new() -> Self {
        let spell = |word: usize| {
            let (mut slot, letters) = ([b' '; SLOT], 2 + word.max(1).ilog2() as usize * 6 / 14);
            let random = mix(word as u64).to_le_bytes().map(|byte| b'a' + byte % 26);
            slot[..letters].copy_from_slice(&random[..letters]);
            slot[SLOT - 1] = letters as u8 + 1;
            slot
        };
        let power =
            |n: usize| (VOCABULARY as f64).powf(n as f64 / f64::from(1 << DRAW_BITS)) as f32;
        Self {
            words: (0..VOCABULARY).map(spell).collect(),
            factors: [HALF_DRAWS, 1].map(|step| std::array::from_fn(|n| power(n * step))),
        }
    }

    /// The number of the word that the low bits of `random` draw.
    #[inline]
    fn draw(&self, random: usize) -> usize {
        let [high, low] = &self.factors;
        usize::from((high[random / HALF_DRAWS % HALF_DRAWS] * low[random % HALF_DRAWS]) as u16)
    }

    /// The text of `seed`, which must be a hash.
    pub(super) fn text(&self, seed: u64) -> Text {
        let length = SHORTEST + (seed >> 32) as usize % (LONGEST - SHORTEST + 1);
        let (mut text, mut end) = (Text { bytes: [0; _], length }, 0);
        let mut step = seed;
        while end < length {
            step = step.wrapping_add(1);
            let random = mix(step);
            for shift in [0, DRAW_BITS, 2 * DRAW_BITS] {
                let word = &self.words[self.draw((random >> shift) as usize)];
                text.bytes[end..end + SLOT].copy_from_slice(word);
                end += usize::from(word[SLOT - 1]);
            }
        }
        text
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn texts_use_the_whole_vocabulary_and_do_not_repeat() {
        let vocabulary = Vocabulary::new();
        let texts: Vec<_> = (0..50_000).map(|seed| vocabulary.text(mix(seed))).collect();
        assert!(texts.iter().all(|text| (SHORTEST..=LONGEST).contains(&text.len())));
        assert!(
            texts.iter().flat_map(|text| &**text).all(|&c| c == b' ' || c.is_ascii_lowercase())
        );
        let draws = (0..1 << DRAW_BITS).map(|random| vocabulary.draw(random));
        assert_eq!(HashSet::<_>::from_iter(draws).len(), VOCABULARY - 1);

        let mut passages = HashSet::new();
        assert!(texts.iter().flat_map(|text| text.windows(60)).all(|it| passages.insert(it)));
    }
}
