//! Hostile arguments.

use std::sync::Arc;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::bounds::{MAX_KEY, MAX_RECORD};

/// An argument. It is shared, so that repeating a long one costs nothing until it is sent.
pub(super) type Word = Arc<[u8]>;

/// Where this stands before the last eight bytes of a 32-byte name, unseeded XXH3 multiplies those
/// by zero, so all such names have one hash.
const XXH3_ZERO: [u8; 8] = [0xde, 0xd4, 0x6d, 0xe9, 0x83, 0x90, 0x97, 0xdb];

const INTEGERS: &str = "0 1 -1 2 -2 1048576 -1048576 -1048577 60000000 67108863 67108864 536870911 \
    2147483647 2147483648 -2147483649 4294967295 4294967296 9007199254740993 4611686018427387903 \
    -4611686018427387904 9223372036854775 9223372036854775806 9223372036854775807 \
    -9223372036854775807 -9223372036854775808 9223372036854775808 18446744073709551614 \
    18446744073709551615 -0 +1 007";

const FLOATS: &str = "0 -0 0.1 -1.5 inf -inf +inf infinity nan -nan 1e308 -1.7976931348623157e308 \
    1e309 4.9e-324 1e-400 1e4931 -1.18e4932 1e4933 3.6e-4951 1e-5000 1e2147483648 1e-2147483649 \
    0e99999999999999999999 1e-99999999999999999999 0x1p-1074 .5 5. . 1e 18446744073709551616";

pub(super) fn word(text: impl ToString) -> Word {
    text.to_string().into_bytes().into()
}

/// One of the words in `list`.
pub(super) fn one_of(rng: &mut StdRng, list: &str) -> Word {
    let words: Vec<_> = list.split([' ', '|']).collect();
    word(words.choose(rng).expect("a split has at least one part"))
}

/// A number from 1 to `most`, with every order of magnitude as likely as any other.
pub(super) fn magnitude(rng: &mut StdRng, most: usize) -> usize {
    ((most.max(1) as f64).powf(rng.random()).round() as usize).max(1)
}

/// As [`magnitude`], but often `most` or nearly that, since that is where things break.
pub(super) fn extent(rng: &mut StdRng, most: usize) -> usize {
    if rng.random_ratio(1, 4) { (most / magnitude(rng, 4)).max(1) } else { magnitude(rng, most) }
}

/// Bytes that compress either very well or not at all.
fn filler(rng: &mut StdRng, len: usize) -> Vec<u8> {
    let mut bytes = vec![*b"aa\0\xff".choose(rng).expect("it is not empty"); len];
    if rng.random() {
        rng.fill(&mut bytes[..]);
    }
    bytes
}

/// Names for keys or members, which differ only in their last bytes.
pub(super) struct Family {
    prefix: Vec<u8>,
}

impl Family {
    const DIGITS: usize = 8;

    /// The names may have up to `longest` bytes.
    pub(super) fn draw(rng: &mut StdRng, longest: usize) -> Self {
        let len = match rng.random_range(0..8) {
            0 => return Self { prefix: [&filler(rng, 16)[..], &XXH3_ZERO].concat() },
            1 => *[MAX_KEY, MAX_KEY, MAX_KEY + 1, longest].choose(rng).expect("it is not empty"),
            2 | 3 => extent(rng, longest),
            _ => magnitude(rng, 32),
        };
        Self { prefix: filler(rng, len.saturating_sub(Self::DIGITS)) }
    }

    pub(super) fn name(&self, number: usize) -> Word {
        [&self.prefix, format!("{number:08}").as_bytes()].concat().into()
    }

    pub(super) fn name_len(&self) -> usize {
        self.prefix.len() + Self::DIGITS
    }
}

pub(super) fn integer(rng: &mut StdRng) -> Word {
    match rng.random_range(0..4) {
        0 => word(magnitude(rng, 1 << 21)),
        1 => word(-(magnitude(rng, 1 << 21) as i64)),
        2 => one_of(rng, "0 1 -1"),
        _ => one_of(rng, INTEGERS),
    }
}

pub(super) fn float(rng: &mut StdRng) -> Word {
    match rng.random_range(0..8) {
        0 => word(one_of(rng, "9 0.0 1e")[..].escape_ascii().to_string() + &digits(rng)),
        1..4 => integer(rng),
        _ => one_of(rng, FLOATS),
    }
}

fn digits(rng: &mut StdRng) -> String {
    rng.random_range(0..10).to_string().repeat(extent(rng, 6000))
}

/// A value of any size up to a little more than a record holds.
pub(super) fn value(rng: &mut StdRng) -> Word {
    let len = match rng.random_range(0..40) {
        0 => MAX_RECORD as usize + 64 - magnitude(rng, 1 << 20),
        1..4 => extent(rng, 16 << 20),
        4..10 => return float(rng),
        _ => magnitude(rng, 1 << 10) - 1,
    };
    filler(rng, len).into()
}

/// A glob pattern that makes a matcher backtrack, or that is slow even to read.
pub(super) fn pattern(rng: &mut StdRng) -> Word {
    let (start, end) = (one_of(rng, "|*|*|[|*[|*[^"), one_of(rng, "|*|b|]|]b|\\"));
    let unit = one_of(rng, "a a* *? * ? [a] [^b]* \\a a-z");
    let most = if rng.random_ratio(1, 4) { 32 << 20 } else { 1 << 16 };
    [&start[..], &unit.repeat(extent(rng, most / unit.len()) - 1), &end].concat().into()
}
