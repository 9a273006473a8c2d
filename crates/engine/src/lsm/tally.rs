//! Notices a read that hangs, with no lock and no clock on the readers' side.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use crossbeam_utils::CachePadded;

/// Each thread counts in one of these, so that readers seldom share a cache line.
const STRIPES: usize = 32;

/// The calls under way, by the *round* in which they began. A round ends only once all calls of the
/// one before have, so a single call that hangs stops the rounds, however many others end.
#[derive(Default)]
pub(super) struct Tally {
    round: AtomicU64,
    /// Of even and of odd rounds.
    under_way: [CachePadded<[AtomicU64; 2]>; STRIPES],
}

impl Tally {
    fn has_calls_of(&self, round: u64) -> bool {
        self.under_way.iter().any(|stripe| stripe[round as usize % 2].load(Relaxed) > 0)
    }

    #[inline]
    pub(super) fn count<T>(&self, call: impl FnOnce() -> T) -> T {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static STRIPE: usize = THREADS.fetch_add(1, Relaxed) % STRIPES);
        let stripe = &self.under_way[STRIPE.with(|stripe| *stripe)];
        let under_way = &stripe[self.round.load(Relaxed) as usize % 2];
        under_way.fetch_add(1, Relaxed);
        let outcome = call();
        under_way.fetch_sub(1, Relaxed);
        outcome
    }

    /// Begins the next round if it can. While any call is under way, returns the present one.
    pub(super) fn progress(&self) -> Option<u64> {
        let mut round = self.round.load(Relaxed);
        if !self.has_calls_of(round + 1) {
            round += 1;
            self.round.fetch_max(round, Relaxed);
        }
        self.has_calls_of(round + 1).then_some(round)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_call_that_hangs_shows_among_any_that_end() {
        let tally = Tally::default();
        let during_calls = || [(); 3].map(|()| tally.count(|| tally.progress().unwrap()));
        assert!(during_calls().is_sorted_by(|a, b| a < b));
        let [first, others @ ..] = tally.count(during_calls);
        assert_eq!(others, [first; 2]);
        assert_eq!(tally.progress(), None);
    }
}
