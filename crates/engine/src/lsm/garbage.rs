//! How much a compaction would free, worked out in memory from a sample of each run.
//!
//! A writer picks about two hundred bytes of its run at random, and notes the entry that each belongs
//! to. So an entry is sampled in proportion to the disk that it takes, and a huge value is never
//! overlooked among small ones. The other runs' filters then tell what a merge does to each:
//!
//! ```text
//!          sampled entry      its fate
//! run 0    a, deleted         only run 1 has an older a, so merging runs 0 to 1 drops it
//! run 1    a = 5              run 0 hides it, so merging runs 0 to 1 drops it
//! run 1    b = 7              nothing hides it, so it stays
//! ```
//!
//! The estimate is a function of the present runs alone. So checkpoints keep no count of what they
//! overwrite, and no error builds up over merges and restarts. It is right to a few percent of each
//! run, and exact once all of a run is deleted.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::filter::Item;
use super::run::{Run, candidates};
use super::sample::Probe;

impl Probe {
    /// Whether one of the `newer` runs probably overwrites or deletes the entry.
    fn is_hidden_by(self, newer: &[Arc<Run>]) -> bool {
        let holds = |item| candidates(newer, item).next().is_some();
        let clears = |key_hash| {
            candidates(newer, Item::clear(key_hash)).any(|at| newer[at].about.has_clears)
        };
        match self {
            Self::Object { item, is_member, .. } => {
                holds(item) || is_member && clears(item.key_hash)
            }
            Self::Clear { key_hash } => clears(key_hash),
        }
    }

    /// If the entry is a deletion: what older runs would have to hold for it to be needed.
    fn victim(self) -> Option<Item> {
        match self {
            Self::Object { item, is_tombstone, .. } => is_tombstone.then_some(item),
            Self::Clear { key_hash } => Some(Item::members(key_hash)),
        }
    }

    /// For an entry of `runs[at]`: how far back a merge must reach to drop it, if any merge can.
    fn dropped_at(self, runs: &[Arc<Run>], at: usize, siblings: &Range<usize>) -> Option<usize> {
        if self.is_hidden_by(&runs[..siblings.start]) {
            return Some(at);
        }
        let oldest_victim = candidates(&runs[siblings.end..], self.victim()?).last();
        Some(oldest_victim.map_or(at, |older| siblings.end + older))
    }
}

/// The places of `runs[at]` and of the other outputs of its merge. They share no object, so whatever
/// their filters say of each other is an error, which merging them again would not end.
fn siblings(runs: &[Arc<Run>], at: usize) -> Range<usize> {
    let merge = runs[at].merge.load(Relaxed);
    let is_sibling = |run: &&Arc<Run>| merge != 0 && run.merge.load(Relaxed) == merge;
    let newer = runs[..at].iter().rev().take_while(is_sibling).count();
    at - newer..at + 1 + runs[at + 1..].iter().take_while(is_sibling).count()
}

/// For each of a partition's `runs`: the bytes that go if it is merged with all the newer ones, and
/// that would not go without it.
pub(super) fn estimate(runs: &[Arc<Run>]) -> Vec<u64> {
    let mut garbage = vec![0; runs.len()];
    for (at, run) in runs.iter().enumerate() {
        let weight = run.about.size.div_ceil(run.sample.len() as u64);
        let siblings = siblings(runs, at);
        for depth in run.sample.iter().filter_map(|probe| probe.dropped_at(runs, at, &siblings)) {
            garbage[depth] += weight;
        }
    }
    garbage
}

/// The bytes of `runs[at]` that newer runs overwrite or delete.
pub(super) fn hidden(runs: &[Arc<Run>], at: usize) -> u64 {
    let (run, newer) = (&runs[at], &runs[..siblings(runs, at).start]);
    let count = run.sample.iter().filter(|probe| probe.is_hidden_by(newer)).count();
    run.about.index_offset * count as u64 / run.sample.len() as u64
}
