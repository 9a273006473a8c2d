//! The bound on a partition's runs, and how the tree keeps away from it.
//!
//! A lookup tests each run's filter, and a scan reads a block of each, so their number has a bound.
//! Every checkpoint adds one. These measures come in one after another, so that none is a cliff:
//!
//! | runs in the fullest partition | what happens |
//! | --- | --- |
//! | any | that partition is merged first |
//! | from 33 | its [tiers get smaller](most_fanout), and from 38 its [merges narrower](most_inputs) |
//! | from 42 | compaction has [fewer checkpoints](slack) to finish in, and from 48 goes flat out |
//! | over [`CROWDED_RUNS`] | the [level] that holds writers back rises, and checkpoints pay a [`Toll`] |
//! | [`MOST_RUNS`] | checkpoints wait for a merge of its four newest runs |

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// No checkpoint adds to a partition with this many runs, unless its last merge found the disk full.
/// The checkpoint may have the deletions that would let that fit.
pub(super) const MOST_RUNS: usize = 64;
/// Compaction that keeps up stays within this many.
pub(super) const CROWDED_RUNS: usize = 48;
/// Merges are planned as if this were the bound, so that the narrowest still leave some places.
const PLANNED_RUNS: usize = 56;
/// Here the [level] reaches 1, a few checkpoints before any has to wait for a place.
const FULL_LEVEL_RUNS: usize = 60;

fn places_left(runs: usize) -> usize {
    PLANNED_RUNS.saturating_sub(runs)
}

/// The most runs of one size that may gather in a partition of so many `runs`. With fanouts that
/// shrink so, each few places that are left multiply the checkpoints that can be absorbed.
pub(super) fn most_fanout(runs: usize) -> f64 {
    places_left(runs) as f64 * 2.0 / 3.0
}

/// The most of them that one merge may take. A merge ties its inputs up, and more make it longer.
pub(super) fn most_inputs(runs: usize) -> usize {
    (2 * places_left(runs)).max(4)
}

/// See [`Stats::slack_checkpoints`](crate::Stats::slack_checkpoints).
pub(super) fn slack(runs: usize) -> u64 {
    (CROWDED_RUNS.saturating_sub(runs) as u64).div_ceil(2)
}

/// See [`Stats::crowding`](crate::Stats::crowding).
pub(super) fn level(runs: usize) -> f64 {
    (runs.saturating_sub(CROWDED_RUNS) as f64 / (FULL_LEVEL_RUNS - CROWDED_RUNS) as f64).min(1.0)
}

/// What compaction has to read before the next checkpoint, while a partition is crowded: the size of
/// the last checkpoint, once for each run too many. Any merge pays, and none has to end.
///
/// It gears checkpoints to compaction, as in bLSM, for when nobody holds writers back. Without it they
/// would take each place as it came free, and leave time only for narrow merges of the same data.
#[derive(Default)]
pub(super) struct Toll(AtomicU64);

impl Toll {
    /// After a checkpoint of `bytes`, which has left so many `runs` in the fullest partition.
    pub(super) fn charge(&self, bytes: u64, runs: usize) {
        self.0.store(bytes * runs.min(MOST_RUNS).saturating_sub(CROWDED_RUNS) as u64, Relaxed);
    }

    pub(super) fn pay(&self, bytes: u64) {
        _ = self
            .0
            .fetch_update(Relaxed, Relaxed, |owed| (owed > 0).then(|| owed.saturating_sub(bytes)));
    }

    /// See [`Stats::is_stalled`](crate::Stats::is_stalled).
    pub(super) fn stalls(&self, runs: usize) -> bool {
        runs >= MOST_RUNS || runs > CROWDED_RUNS && self.0.load(Relaxed) > 0
    }
}
