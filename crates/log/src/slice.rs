//! The unit of the scrub, which compares the nodes' whole state a piece at a time.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The keys whose hashes lie in some consecutive *buckets*, which are equal shares of all hashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slice {
    /// The first bucket.
    pub start: u16,
    /// The bucket after the last.
    pub end: u16,
}

impl Slice {
    /// How many buckets there are. Of a tebibyte, each holds 256 MiB.
    pub const BUCKETS: u16 = 4096;
    /// Every key.
    pub const ALL: Self = Self { start: 0, end: Self::BUCKETS };

    /// The slice from `cursor` on that holds about `bytes` of a store of `total_bytes`. It has at
    /// least one bucket, and stops at the last.
    pub fn at(cursor: u16, bytes: u64, total_bytes: u64) -> Self {
        let bucket_bytes = total_bytes.div_ceil(Self::BUCKETS.into()).max(1);
        let buckets = (bytes / bucket_bytes).clamp(1, (Self::BUCKETS - cursor).into());
        Self { start: cursor, end: cursor + buckets as u16 }
    }

    /// Where the next slice begins.
    pub fn next_cursor(self) -> u16 {
        self.end % Self::BUCKETS
    }

    /// Its hashes. No key has the very last.
    pub fn hashes(self) -> Range<u64> {
        let bucket_width = 1 << (u64::BITS - Self::BUCKETS.ilog2());
        let first_hash = |bucket| u64::from(bucket).saturating_mul(bucket_width);
        first_hash(self.start)..first_hash(self.end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_pass_covers_every_hash_once_whatever_the_size_of_the_store() {
        for (total_bytes, slices) in [(0, 1), (1 << 28, 1), (300 << 30, 1366), (u64::MAX, 4096)] {
            let next = |cursor| Slice::at(cursor, 1 << 28, total_bytes);
            let later = |last: &Slice| Some(last.next_cursor()).filter(|at| *at > 0).map(next);
            let pass: Vec<_> = std::iter::successors(Some(next(0)), later).collect();
            let end = pass.iter().fold(0, |end, slice| {
                assert_eq!(slice.hashes().start, end);
                slice.hashes().end
            });
            assert_eq!((pass.len(), end), (slices, u64::MAX));
        }
    }
}
