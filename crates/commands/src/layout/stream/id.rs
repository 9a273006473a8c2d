//! The ID of a stream's entry.

use abreast_log::varint;
use smallvec::SmallVec;

use super::{WELL_FORMED, take_number};

/// A time in milliseconds, and a sequence number within it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Id {
    pub(crate) ms: u64,
    pub(crate) seq: u64,
}

impl Id {
    pub(crate) const MIN: Self = Self { ms: 0, seq: 0 };
    pub(crate) const MAX: Self = Self { ms: u64::MAX, seq: u64::MAX };

    pub(crate) fn next(self) -> Option<Self> {
        let (seq, carry) = self.seq.overflowing_add(1);
        Some(Self { ms: self.ms.checked_add(carry.into())?, seq })
    }

    pub(crate) fn previous(self) -> Option<Self> {
        let (seq, borrow) = self.seq.overflowing_sub(1);
        Some(Self { ms: self.ms.checked_sub(borrow.into())?, seq })
    }

    /// Appends it as two varints, with its time counted from that of `base`, which is no later.
    pub(super) fn put(self, base: Self, out: &mut Vec<u8>) {
        varint::put(out, self.ms - base.ms);
        varint::put(out, self.seq);
    }

    /// Undoes [`put`](Self::put).
    #[inline]
    pub(super) fn take(base: Self, input: &mut &[u8]) -> Self {
        Self { ms: base.ms + take_number(input), seq: take_number(input) }
    }

    /// Bytes that sort as the IDs do.
    pub(super) fn sort_key(self) -> SortKey {
        sort_key(&[], &[self.ms, self.seq])
    }

    /// Undoes [`sort_key`](Self::sort_key).
    pub(super) fn from_sort_key(mut key: &[u8]) -> Self {
        let mut take = || {
            let bytes = varint::take_bytes(&mut key).expect(WELL_FORMED);
            bytes.iter().fold(0, |number, byte| number << 8 | u64::from(*byte))
        };
        Self { ms: take(), seq: take() }
    }
}

pub(super) type SortKey = SmallVec<[u8; 32]>;

/// `prefix`, and then each number as its width and its significant bytes, highest first.
pub(super) fn sort_key(prefix: &[u8], numbers: &[u64]) -> SortKey {
    let mut key = SortKey::from_slice(prefix);
    for number in numbers {
        let bytes = &number.to_be_bytes()[number.leading_zeros() as usize / 8..];
        key.push(bytes.len() as u8);
        key.extend_from_slice(bytes);
    }
    key
}
