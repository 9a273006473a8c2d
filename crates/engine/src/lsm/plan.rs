//! Which of a partition's runs are due to be merged.
//!
//! Compaction is size-tiered, and has two purposes. Merging runs of about one size keeps their number
//! logarithmic, since a scan reads a block of each. Merging runs that are a third
//! [garbage](super::garbage) gives that space back. Data that is only added to is therefore rewritten
//! about once for each elevenfold growth of the store.
//!
//! Partitions are all alike, so each has slightly other thresholds. Otherwise they would all want
//! the processor and the disk's spare room at the same moment.
//!
//! A partition can hold only [so many runs](super::crowding), and a merge removes none until it ends.
//! So the fewer places a partition has left, the smaller its tiers are, and the fewer runs one merge
//! may take. A long merge thus always leaves places in which short ones can absorb the checkpoints
//! that come meanwhile.
//!
//! A transfer sends each run once, and so would send again whatever a merge rewrites. Runs that it
//! [has copied](crate::CopyGuard) are therefore left alone until it ends, and newer runs are merged
//! among themselves. The exceptions are runs that are nearly all garbage, a disk that is short of
//! room, and a crowded partition.
//!
//! As a disk fills, [less garbage](patience) makes a merge due, so that garbage does not take the last room.
//!
//! On a disk that is short of room, deletions take some before a merge gives any back. So a partition
//! is merged whole as soon as they have taken a small part of the [room for them](room_for_deletions).
//!
//! A run that is [known to be damaged](super::check) is merged with all the newer ones, since those
//! say which of its blocks need not be read.

use std::sync::atomic::Ordering::Relaxed;

use super::PARTITIONS;
use super::crowding::{CROWDED_RUNS, most_fanout, most_inputs};
use super::partition::Partition;

/// The partitions' fanouts lie between this and twice as much.
const LEAST_FANOUT: f64 = 8.0;
/// A merge that makes a transfer send data again must free this many times as much.
const FREED_PER_RESENT: u64 = 8;
/// On a disk that is short of room, a partition is merged once one part in this many is garbage.
const SHORT_GARBAGE_RATIO: u64 = 32;
/// It is merged sooner if newer runs, which have the deletions, have added this share to it.
const SHORT_DELETIONS_RATIO: u64 = 256;

/// A disk is filling up once it has room for less than one part in this many of the store.
const FILLING_RATIO: u64 = 12;

/// How much of the usual garbage a store of `disk_bytes` may keep, if the disk has `room` for so many more.
/// Half as much takes nearly three times the merging.
pub(super) fn patience(disk_bytes: u64, room: u64) -> f64 {
    0.5 + 0.5 * (room as f64 / (disk_bytes / FILLING_RATIO + 1) as f64).min(1.0)
}

/// What deletions may add to a store of `disk_bytes` before their room comes back. It is four times
/// what makes merges due, since more come while the partitions take their turns.
pub(super) fn room_for_deletions(disk_bytes: u64) -> u64 {
    4 * disk_bytes / SHORT_DELETIONS_RATIO
}

/// A compaction that is due.
#[derive(Clone, Copy)]
pub(super) struct Plan {
    pub(super) partition: usize,
    /// How many of the partition's newest runs it merges.
    pub(super) count: usize,
    /// Their size, and how much of that it is expected to free.
    pub(super) bytes: u64,
    pub(super) freed_bytes: u64,
    /// Whether any of them is damaged.
    pub(super) mends: bool,
    /// Whether it is due only for the number of the runs, which it therefore has to lower.
    pub(super) must_join: bool,
}

impl Plan {
    /// The largest that is due in a partition and `is_allowed`. When the disk `is_short`
    /// of room, it is worth merging all the runs for much less garbage.
    pub(super) fn of(
        number: usize,
        partition: &Partition,
        extent_bytes: u64,
        (is_short, patience): (bool, f64),
        is_allowed: impl Fn(Self) -> bool,
    ) -> Option<Self> {
        let runs = &partition.runs;
        let stagger = number as f64 / PARTITIONS as f64;
        let fanout = (LEAST_FANOUT * stagger.exp2()).min(most_fanout(runs.len()));
        let garbage_share = patience * (0.28 + 0.12 * (stagger * 5.0).fract());
        let total: u64 = runs.iter().map(|run| run.about.size).sum();
        let idle = runs.iter().take_while(|run| !run.is_compacting.load(Relaxed)).count();
        // Whatever the runs' sizes, or checkpoints would wait for ever.
        let is_crowded = runs.len() > CROWDED_RUNS && idle == runs.len();
        let (mut bytes, mut freed_bytes, mut weight, mut plan) = (0, 0, 0, None);
        let (mut resent_bytes, mut mends, mut prefixes) = (0, false, Vec::new());
        for (count, (run, garbage)) in (1..=idle).zip(runs.iter().zip(partition.garbage())) {
            // A run is padded by half an extent on average, so none counts as smaller than that.
            let own_weight = run.about.size.max(extent_bytes / 2);
            (bytes, weight) = (bytes + run.about.size, weight + own_weight);
            freed_bytes += garbage;
            if run.copies.load(Relaxed) > 0 {
                resent_bytes += run.about.size.saturating_sub(*garbage);
            }
            let spares_transfers = is_short || resent_bytes * FREED_PER_RESENT <= freed_bytes;
            // Garbage that is small beside the partition can wait, unless it is very cheap to remove.
            let share = if freed_bytes > total / 10 { garbage_share } else { 2.0 * garbage_share };
            let is_wasteful = freed_bytes as f64 > share * bytes as f64;
            let is_wide = count > 3 || count > 1 && fanout < 4.0;
            let fills_a_tier = weight as f64 >= fanout * own_weight as f64 && is_wide;
            let has_garbage = freed_bytes > total / SHORT_GARBAGE_RATIO
                || freed_bytes.min(bytes - run.about.size) > total / SHORT_DELETIONS_RATIO;
            let frees_room = is_short && count == runs.len() && has_garbage;
            let is_worthwhile = (is_wasteful || fills_a_tier) && spares_transfers;
            let is_damaged = run.file.is_damaged();
            mends |= is_damaged;
            let must_join = !(is_wasteful || frees_room || mends);
            let this = Self { partition: number, count, bytes, freed_bytes, mends, must_join };
            prefixes.push(this);
            let due = if frees_room || is_damaged {
                this
            } else if is_worthwhile || is_crowded && (2..=most_inputs(runs.len())).contains(&count)
            {
                // One that is too wide waits until its newer half has been merged.
                let mut halves = std::iter::successors(Some(count), |count| Some(count / 2));
                let narrow = halves.find(|count| *count <= most_inputs(runs.len()));
                let first_step = prefixes[narrow.expect("halves get small") - 1];
                Self { must_join: must_join || first_step.count < count, ..first_step }
            } else {
                continue;
            };
            if is_allowed(due) && plan.is_none_or(|plan: Self| plan.count < due.count) {
                plan = Some(due);
            }
        }
        plan
    }

    pub(super) fn output_bytes(self) -> u64 {
        self.bytes.saturating_sub(self.freed_bytes)
    }

    /// The runs that it removes, for its size. When the disk `is_short` of room, the bytes.
    pub(super) fn worth(self, is_short: bool) -> f64 {
        (if is_short { self.freed_bytes } else { self.count as u64 }) as f64 / self.bytes as f64
    }
}
