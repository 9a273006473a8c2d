//! Keys and numbers, spelled out on the stack. Every copy has a fixed size, and so needs no call.

use super::{Dataset, Shape};

/// One more than the largest number of eight digits.
const EIGHT_DIGITS: u64 = 100_000_000;

/// A key or a number.
#[derive(Clone, Copy)]
pub(super) struct Word {
    /// Has room for the longest prefix, kind, number and part.
    bytes: [u8; Shape::MAX_PREFIX + 40],
    length: usize,
}

impl Word {
    const EMPTY: Self = Self { bytes: [0; _], length: 0 };

    pub(super) fn new(text: &str) -> Self {
        let mut word = Self::EMPTY;
        word.length = word.put(0, text.as_bytes());
        word
    }

    #[inline(always)]
    pub(super) fn number(number: u64) -> Self {
        let mut word = Self::EMPTY;
        word.length = word.put_number(0, number);
        word
    }

    #[inline(always)]
    pub(super) fn key(data: &Dataset, kind: &str, id: u64, part: &str) -> Self {
        let mut word = data.prefix;
        let at = word.put(word.length, kind.as_bytes());
        let at = word.put_number(at, id);
        word.length = word.put(at, part.as_bytes());
        word
    }

    /// Returns where the bytes end.
    #[inline(always)]
    fn put(&mut self, at: usize, bytes: &[u8]) -> usize {
        self.bytes[at..][..bytes.len()].copy_from_slice(bytes);
        at + bytes.len()
    }

    /// Returns where the digits end.
    fn put_number(&mut self, mut at: usize, number: u64) -> usize {
        const ZEROS: u64 = u64::from_le_bytes([b'0'; 8]);
        let (digits, mut left_out) = (digits(number % EIGHT_DIGITS), 0);
        if number >= EIGHT_DIGITS {
            at = self.put_number(at, number / EIGHT_DIGITS);
        } else {
            left_out = (digits.trailing_zeros() as usize / 8).min(7);
        }
        self.put(at, &((digits + ZEROS) >> (8 * left_out)).to_le_bytes()) - left_out
    }
}

/// The eight decimal digits of `number`, one in each byte, with the first in the lowest.
#[inline]
fn digits(number: u64) -> u64 {
    let fours = (number / 10_000) | ((number % 10_000) << 32);
    // These multiply and shift to divide every part at once, by 100 and then by 10.
    let hundreds = ((fours * 10_486) >> 20) & 0x0000_007f_0000_007f;
    let pairs = hundreds | ((fours - hundreds * 100) << 16);
    let tens = ((pairs * 103) >> 10) & 0x000f_000f_000f_000f;
    tens | ((pairs - tens * 10) << 8)
}

impl std::ops::Deref for Word {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::dataset::mix;

    #[test]
    fn numbers_and_keys_are_spelled_as_the_standard_library_does() {
        let prefix = "p".repeat(Shape::MAX_PREFIX);
        let data = Dataset::new(Shape { prefix: prefix.clone(), ..Shape::default() });
        let edges = (0..20).flat_map(|power| [10u64.pow(power) - 1, 10u64.pow(power)]);
        let others = (0..10_000).flat_map(|nth| [nth * 10_001, mix(nth) >> (nth % 64)]);
        for number in edges.chain(others).chain([u64::MAX]) {
            assert_eq!(*Word::number(number), *number.to_string().as_bytes());
            let key = Word::key(&data, "comment:", number, ":pictures");
            assert_eq!(*key, *format!("{prefix}comment:{number}:pictures").as_bytes());
        }
    }
}
