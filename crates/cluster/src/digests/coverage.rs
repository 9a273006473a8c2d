//! How much of this node's store has been compared with another node's, and found equal.
//!
//! The scrub's cursor does not tell: a node misses the slices that pass while it restarts or is far
//! behind, and so may the node that it is compared with. So each node counts for itself, and its
//! pass ends only when the cursor has come round to every bucket that it missed.

use abreast_log::Slice;
use serde::{Deserialize, Serialize};

const WORD_BITS: u16 = u32::BITS as u16;

/// What the scrub has shown of one member's present store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScrubProgress {
    /// How many of the [`Slice::BUCKETS`] have matched in the pass under way.
    pub matched_buckets: u16,
    /// The last pass in which all of them did.
    pub last_pass: Option<Pass>,
}

/// Every key was compared between these two times, in milliseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    /// When the first slice matched.
    pub began_ms: u64,
    /// When the last did.
    pub finished_ms: u64,
}

impl ScrubProgress {
    /// The share of the pass under way that is done, from 0 to 1.
    pub fn ratio(&self) -> f64 {
        f64::from(self.matched_buckets) / f64::from(Slice::BUCKETS)
    }
}

/// It is saved with the store, and so begins afresh when that is replaced.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Coverage {
    /// A bitmap of the buckets that have matched in the pass under way. Empty between passes.
    matched: Vec<u32>,
    began_ms: u64,
    last_pass: Option<Pass>,
}

impl Coverage {
    pub(crate) fn add(&mut self, slice: Slice, now_ms: u64) {
        if self.matched.is_empty() || slice == Slice::ALL {
            self.began_ms = now_ms;
        }
        self.matched.resize((Slice::BUCKETS / WORD_BITS).into(), 0);
        for bucket in slice.start..slice.end {
            self.matched[usize::from(bucket / WORD_BITS)] |= 1 << (bucket % WORD_BITS);
        }
        if self.progress().matched_buckets == Slice::BUCKETS {
            self.last_pass = Some(Pass { began_ms: self.began_ms, finished_ms: now_ms });
            self.matched.clear();
        }
    }

    pub(crate) fn progress(&self) -> ScrubProgress {
        let matched_buckets = self.matched.iter().map(|word| word.count_ones() as u16).sum();
        ScrubProgress { matched_buckets, last_pass: self.last_pass }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pass_ends_only_when_the_slice_that_was_missed_has_come_round() {
        let quarter = |index: u16| Slice { start: index * 1024, end: (index + 1) * 1024 };
        let mut coverage = Coverage::default();
        for (now_ms, index) in (1..).zip([0, 2, 3, 0]) {
            coverage.add(quarter(index), now_ms);
        }
        assert_eq!((coverage.progress().ratio(), coverage.progress().last_pass), (0.75, None));
        coverage.add(quarter(1), 5);
        let last_pass = Some(Pass { began_ms: 1, finished_ms: 5 });
        assert_eq!(coverage.progress(), ScrubProgress { matched_buckets: 0, last_pass });
    }
}
