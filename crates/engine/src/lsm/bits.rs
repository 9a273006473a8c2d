//! Streams of bits, lowest first, for the codes of [symbols](super::symbols) and [words](super::words).
//!
//! Streams are a few dozen bytes long, so neither end has a slow path for the last bytes.

const WORD: usize = size_of::<u64>();

#[inline(always)]
pub(super) fn word_at(bytes: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(*bytes[at..at + WORD].first_chunk().expect("that is its length"))
}

pub(super) struct BitReader<'a> {
    bytes: &'a [u8],
    /// The last eight bytes, or all if they are fewer.
    tail: u64,
    /// In bits.
    at: usize,
}

impl<'a> BitReader<'a> {
    #[inline(always)]
    pub(super) fn new(bytes: &'a [u8]) -> Self {
        let tail = match bytes.last_chunk() {
            Some(last) => u64::from_le_bytes(*last),
            None => bytes.iter().rfold(0, |word, byte| word << 8 | u64::from(*byte)),
        };
        Self { bytes, tail, at: 0 }
    }

    /// How many bits are left, which is negative once it has skipped past the end.
    #[inline(always)]
    pub(super) fn left(&self) -> isize {
        (8 * self.bytes.len()) as isize - self.at as isize
    }

    /// At least the next 57 bits, with zeros past the end. Some must be left.
    #[inline(always)]
    pub(super) fn peek(&self) -> u64 {
        let Some(last) = self.bytes.len().checked_sub(WORD) else { return self.tail >> self.at };
        let start = last.min(self.at / 8);
        word_at(self.bytes, start) >> (self.at - 8 * start)
    }

    #[inline(always)]
    pub(super) fn skip(&mut self, width: u32) {
        self.at += width as usize;
    }
}

pub(super) struct BitWriter<'a> {
    out: &'a mut Vec<u8>,
    end: usize,
    /// The bits that do not yet fill a byte, and how many they are.
    bits: u64,
    count: u32,
}

impl<'a> BitWriter<'a> {
    /// Appends up to `most_bytes` to `out`.
    #[inline(always)]
    pub(super) fn new(out: &'a mut Vec<u8>, most_bytes: usize) -> Self {
        let end = out.len();
        out.resize(end + most_bytes + WORD, 0);
        Self { out, end, bits: 0, count: 0 }
    }

    /// `width` is at most 56.
    #[inline(always)]
    pub(super) fn put(&mut self, value: u64, width: u32) {
        let (bits, count) = (self.bits | value << self.count, self.count + width);
        self.out[self.end..self.end + WORD].copy_from_slice(&bits.to_le_bytes());
        self.end += count as usize / 8;
        (self.bits, self.count) = (bits >> (count / 8 * 8), count % 8);
    }

    /// Fills the last byte with the lowest bits of `padding`.
    #[inline(always)]
    pub(super) fn finish(mut self, padding: u8) {
        self.put(padding.into(), 7);
        self.out.truncate(self.end);
    }
}
