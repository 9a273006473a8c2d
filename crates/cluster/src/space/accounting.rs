//! Admission control by disk space, which keeps enough of it to give space back.
//!
//! A primary that is *short* of room hands over, or else takes only deletions, whose room its store
//! then frees. What that needs is held in the [reserve](crate::space::ballast), so none of this has to be
//! exact: a write that finds the disk full all the same draws on that, and is tried again. All of it
//! ends by itself once there is room.
//!
//! Log that is kept only for lagging members counts as free, since it can be given up. A deletion is
//! refused if it would log over a quarter of the spare space or of the smallest reserve on that disk, or if
//! it would take the next merge's room while over 256 MiB are yet to be merged. The second rule does not
//! apply if that merge cannot fit anyway, and never to `FLUSHALL`.

mod measure;

use abreast_replication::Name;
use abreast_store::{Holdups, MergesDue};
use serde::{Deserialize, Serialize};

use crate::space::ballast::{Plan, SLICE};
use crate::space::room::Room;

/// The most log that is kept for a member that is following, or is being rebuilt.
const MAX_FOLLOWED_BYTES: u64 = 64 << 30;

/// How a node's disk stands, in bytes. One that has not been measured is not short.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DiskSpace {
    /// What is free and not [claimed](crate::runtime::shared::Shared::claimed_bytes), or in this node's own reserve.
    available: u64,
    /// The part of that which is in the reserve, where nothing else can take it.
    held: u64,
    /// What the node may write with no more log coming: its next checkpoints, and a compaction.
    owed: u64,
    /// What a node with no store [keeps free](measure). It stops writes, but not deletions.
    /// None on any other node, and until it has heard how large the primary's store is.
    for_copy: Option<u64>,
    /// The log that is kept only for other members, or to be written over. It is given up as the disk
    /// fills, so it is no reason to refuse writes.
    kept: u64,
    /// The part of that which is to be written over.
    spare_files: u64,
    /// The size of the log's segments, by which the margins are scaled.
    segment: u64,
    /// See [`Vfs::disk_id`](abreast_vfs::Vfs::disk_id).
    disk: Option<u64>,
    /// A quota keeps some of the disk from this node, which its neighbours may be able to use.
    has_quota: bool,
    /// How many other members are running on this disk, and the log that they have `kept`. They give
    /// that up as it fills, too.
    neighbours: u64,
    kept_by_neighbours: u64,
    least_held_by_neighbours: Option<u64>,
    /// Deletions have [outrun the merges](Self::outrun) that give their room back.
    awaits_merges: bool,
    /// Merges are due, or soon will be, and only [their room](Self::for_merges) is left. Or a stuck
    /// checkpoint has as many deletions behind it as memory should hold.
    #[serde(default)]
    spares_merges: bool,
    /// See [`Self::room_for_checkpoints`]. Earlier releases do not say.
    #[serde(default)]
    for_checkpoints: Option<u64>,
    /// The node's [count of log](crate::runtime::shared::Shared::received_bytes) when it began to measure.
    #[serde(skip)]
    received: u64,
}

/// What a store is doing with its disk.
#[derive(Clone, Copy, Debug, Default)]
struct StoreWork {
    holdups: Holdups,
    /// Its backlog lets no more writes in.
    admits_nothing: bool,
    merges: MergesDue,
    /// See their namesakes in [`Store`](abreast_store::Store).
    passing_bytes: u64,
    largest_merge_bytes: u64,
    /// It is sound, and is giving way to a smaller one.
    is_shrinking: bool,
    /// False if the free bytes are only [pretended](crate::Options::free_bytes).
    is_on_this_disk: bool,
}

/// Who may use a disk's room.
struct Shares {
    /// It has the [allowance](DiskSpace::allowance) for writes.
    space: DiskSpace,
    reserve: Plan,
    /// What they may write without taking the room for merges.
    for_checkpoints: u64,
}

impl DiskSpace {
    /// Takes account of those `others` that are on the same disk.
    fn among(mut self, others: impl Iterator<Item = Self>) -> Self {
        for other in others {
            if self.is_beside(other) {
                self.neighbours += 1;
                self.kept_by_neighbours += other.kept;
                let least = self.least_held_by_neighbours.get_or_insert(other.held);
                *least = other.held.min(*least);
            }
        }
        self
    }

    fn is_beside(self, other: Self) -> bool {
        other.disk.is_some() && other.disk == self.disk
    }

    /// Whether `other` has room that this node lacks. On the same disk it can only seem to, until it
    /// measures again.
    pub(crate) fn is_tighter_than(self, other: Self) -> bool {
        self.is_short() && other.is_ample() && (self.has_quota || !self.is_beside(other))
    }

    /// What is available, or would be given up.
    fn usable(self) -> u64 {
        self.available + self.kept + self.kept_by_neighbours
    }

    /// What the next checkpoints may take, with their log and their part of the reserve, before the node is
    /// short. It does not depend on their size, since it counts the `unsaved_log` and all the reserve but that
    /// for a `compaction`. The nodes on one disk share what is free.
    fn room_for_checkpoints(self, unsaved_log: u64, compaction: u64) -> u64 {
        let own = self.held + unsaved_log;
        let all = self.usable().saturating_sub(self.held) / (self.neighbours + 1) + own;
        all.saturating_sub(compaction + 2 * self.margin() / (self.neighbours + 1))
    }

    /// The least that this node or any of the `others` has for checkpoints. One that takes no log does not count.
    fn least_for_checkpoints(self, others: impl Iterator<Item = Self>) -> u64 {
        let in_use = others.filter(|other| !other.is_out()).chain([self]);
        in_use.filter_map(|it| it.for_checkpoints).min().unwrap_or(u64::MAX)
    }

    /// What the log may grow by before a refusal takes effect, and then some.
    fn margin(self) -> u64 {
        4 * self.segment
    }

    /// The part of the reserve that is for the log of deletions.
    fn for_deletions(self) -> u64 {
        self.segment / 2
    }

    /// The reserve pays out to a store that `is_at_work` a margin at a time. More would look to the
    /// other nodes on this disk like room for writes. One that `is_wiping` may have the log's
    /// share too, but for what elections need, since it is about to free everything.
    fn plan(self, is_at_work: bool, is_wiping: bool) -> Plan {
        Plan {
            target: self.owed + self.for_deletions(),
            step: self.for_deletions() / 4,
            margin: self.margin(),
            wanted_free: if is_at_work { self.margin().min(self.owed + SLICE) } else { 0 },
            floor: self.for_deletions() / if is_wiping { 32 } else { 2 },
        }
    }

    /// While a checkpoint `is_held_up` for room, further deletions can free nothing. So it may have
    /// their share, down to where the [allowance](Self::allowance) stops them anyway.
    fn lend(self, plan: Plan, is_held_up: bool) -> Plan {
        let floor = if is_held_up { self.for_deletions() / 4 } else { u64::MAX };
        Plan { floor: plan.floor.min(floor), ..plan }
    }

    /// The very last room is for merges, since only they give any back. While they `need_it`, they may
    /// have all but what a wipe needs.
    fn lend_to_merges(self, plan: Plan, need_it: bool) -> Plan {
        let floor = self.available.saturating_sub(self.for_merges() / 2).max(self.for_merges() / 2);
        Plan { floor: if need_it { plan.floor.min(floor) } else { plan.floor }, ..plan }
    }

    /// What large checkpoints and all but the smallest deletions leave available.
    fn for_merges(self) -> u64 {
        self.for_deletions() * 3 / 8
    }

    /// For a disk that is short, where `bytes` of the compaction that is owed have been written. If
    /// they counted twice, making room would stop deletions. It stays short meanwhile.
    fn compacting(self, bytes: u64) -> Self {
        let still_short = (self.usable() + 1).saturating_sub(2 * self.margin());
        Self { owed: self.owed.saturating_sub(bytes).max(still_short), ..self }
    }

    /// For a disk that is short, whose `merges` fit so far. Once deletions have taken the room that is
    /// owed to them, more would take the room of those merges, and then none would ever come back. A few
    /// merges end before that matters.
    ///
    /// Where even the room for the largest is gone, there is nothing to keep for it, and a deletion may
    /// be what makes it fit.
    fn outrun(self, merges: MergesDue) -> Self {
        let is_used_up =
            self.usable() + merges.deletion_bytes < self.owed + self.for_deletions() / 2;
        let fits = merges.unwritten_bytes <= self.usable();
        Self { awaits_merges: is_used_up && fits && merges.unread_bytes > self.margin(), ..self }
    }

    /// Shares out what has been measured between deletions, the reserve and the store's `work`.
    fn share_out(mut self, work: StoreWork) -> Shares {
        let StoreWork { holdups, merges, passing_bytes, .. } = work;
        let mut is_at_work = holdups.any();
        // What merges have written is room for one, since it comes back whether they end or fail.
        let merged = passing_bytes.min(work.largest_merge_bytes);
        let unmerged = Self { owed: self.owed.saturating_sub(merged), ..self };
        if unmerged.is_short() {
            is_at_work |= passing_bytes > 0 || work.is_shrinking;
            self = self.compacting(merged);
        } else {
            self = unmerged;
        }
        if work.is_on_this_disk && self.is_short() && !holdups.any() {
            self = self.outrun(merges);
        }
        let plan = self.plan(is_at_work, holdups.is_wipe_held_up);
        let plan = self.lend(plan, holdups.is_checkpoint_held_up);
        let will_merge =
            self.is_short() && (holdups.is_checkpoint_stuck || merges.unread_bytes > 0);
        // What a merge has written comes back, whether it ends or fails.
        let at_rest = Self { available: self.available + passing_bytes, ..self };
        let spare = at_rest.available.saturating_sub(self.for_merges());
        self.spares_merges = spare == 0 && (will_merge || holdups.is_checkpoint_held_up)
            || holdups.is_checkpoint_stuck && work.admits_nothing;
        Shares {
            space: self,
            reserve: at_rest.lend_to_merges(plan, will_merge),
            for_checkpoints: if work.is_on_this_disk { spare } else { u64::MAX },
        }
    }

    /// What must be freed before `bytes` more could be written without making the node short.
    pub(crate) fn lacks(self, bytes: u64) -> u64 {
        (self.owed + 2 * self.margin() + bytes).saturating_sub(self.usable())
    }

    /// As [`Self::lacks`], for a copy of a checkpoint. The log grows while that travels, and takes
    /// its spare files back.
    pub(crate) fn lacks_for_copy(self, bytes: u64) -> u64 {
        self.lacks(bytes + self.spare_files)
    }

    /// Whether a store of `new` bytes fits beside the reserve, and the node would not be short once
    /// one of `old` bytes was gone. What a flush leaves may have the reserve, but for the log's share.
    pub(crate) fn could_swap(self, old: u64, new: u64) -> bool {
        let is_tiny = new <= self.for_deletions() / 4;
        let kept =
            if is_tiny { self.for_deletions() / 2 } else { self.owed + self.for_deletions() };
        kept + new <= self.available && self.lacks(new) <= old
    }

    /// Whether a node that has no store could take one of `new` bytes, and then the log. It may be short
    /// afterwards, as the others may be on disks like its own, unless that would stop their writes.
    pub(crate) fn could_fill(self, new: u64) -> bool {
        self.neighbours == 0 && self.lacks(new) <= self.margin()
    }

    /// What a copy of this node's store of `store_bytes` may come to, once all that is owed is written.
    pub(crate) fn copy_bytes(self, store_bytes: u64) -> u64 {
        store_bytes + self.owed
    }

    /// For a node with no store. Until it has said what it keeps for its copy, that is `bytes`.
    pub(crate) fn awaiting_copy(self, bytes: u64) -> Self {
        Self { for_copy: self.for_copy.or(Some(bytes)), ..self }
    }

    /// What must be freed before `bytes` more could be written, beside what is kept for a copy.
    fn lacks_in_all(self, bytes: u64) -> u64 {
        self.lacks(self.for_copy.unwrap_or(0) + bytes)
    }

    pub(crate) fn is_short(self) -> bool {
        self.lacks_in_all(0) > 0
    }

    /// Whether it is short, or would be but for the log that is kept.
    fn is_tight(self) -> bool {
        self.is_short() || self.available < self.owed + 2 * self.margin()
    }

    /// Whether the log has many spare files, and so little is free that they would soon all have to go at once.
    fn has_too_many_spare_files(self) -> bool {
        self.spare_files > self.margin() && self.available < self.held + 4 * self.margin()
    }

    /// How it stands once the node has `received` so much log in all, which the store will take again.
    /// A backup that is catching up can take more than its margin between two measurements.
    pub(crate) fn having_received(self, received: u64) -> Self {
        let bytes =
            self.measured_free_bytes().map_or(0, |_| received.saturating_sub(self.received));
        let available = self.available.saturating_sub(bytes);
        Self { available, owed: self.owed + bytes, received, ..self }
    }

    /// Disks that are alike become short together, and nothing is gained by moving between them.
    pub(crate) fn is_ample(self) -> bool {
        self.lacks_in_all(self.margin()) == 0
    }

    /// Whether more log would soon come out of the reserve.
    pub(crate) fn is_out(self) -> bool {
        self.lacks(0) > self.margin()
    }

    /// Whether `bytes` of log, and as much again in the store, leave the room for the deletions that are
    /// to follow. A backlog no larger than that room may be those deletions.
    pub(crate) fn could_catch_up(self, bytes: u64) -> bool {
        bytes <= self.for_deletions() || 2 * bytes + self.for_deletions() <= self.usable()
    }

    /// Whether the node would take the log again, with room to spare, if its `old` bytes of data were `new`.
    pub(crate) fn could_shrink(self, old: u64, new: u64) -> bool {
        self.lacks(new) <= old + self.margin() / 2
    }

    /// What may be logged until the next measurement.
    ///
    /// A deletion takes room before it gives any, and one that trims a long list takes much. So
    /// they get a share of what is spare, which they cannot use up. Where nothing is, small ones
    /// still go on, down to that of the longest key with a deadline. Then only `FLUSHALL` does, which counts
    /// as no bytes, and so it is while they wait for merges. The very last is for elections.
    ///
    /// Whatever filled the disk may have taken its free bytes by the time that a deletion is logged.
    /// So the share is no larger than that of the smallest reserve there.
    pub(crate) fn allowance(self) -> Room {
        let reserved = self.for_deletions();
        let held = self.least_held_by_neighbours.map_or(self.held, |least| least.min(self.held));
        match self.available {
            _ if !self.is_short() => Room::Ample,
            left if left < reserved / 16 => Room::Elections,
            left if left < reserved / 4 || self.awaits_merges => Room::Wipes,
            _ if self.spares_merges => Room::TRICKLE,
            left => {
                let share = left.saturating_sub(self.owed + reserved / 2).min(held) / 4;
                Room::below(share.max(reserved / 240))
            }
        }
    }

    /// How many bytes a wipe may log. It frees the store before its checkpoint needs any, so that is all but
    /// the room for elections, and for the log's own checks.
    pub(crate) fn for_wipe(self) -> u64 {
        let left = self.available.saturating_sub(self.for_deletions() / 32);
        (left - left / 8).min(self.for_deletions() / 2)
    }

    pub(crate) fn trouble(self, name: Name) -> Option<String> {
        let remedy = "delete data, make room on it, or move the node to a larger one";
        let (free, lacks) = (self.available >> 20, self.lacks_in_all(0).div_ceil(1 << 20));
        self.is_short().then(|| {
            format!("the disk of {name} has {free} MiB left, which is {lacks} too few: {remedy}")
        })
    }

    /// What a backup waits for that has left the log to others. Its store takes `old` bytes, and the
    /// primary's `new`.
    pub(crate) fn wait(self, name: Name, old: u64, new: u64) -> String {
        let more = self.lacks(0).saturating_sub(self.margin()).div_ceil(1 << 20);
        let most = (old + self.margin() / 2).saturating_sub(self.lacks(0)) >> 20;
        let (free, new) = (self.available.saturating_sub(self.held) >> 20, new >> 20);
        format!(
            "{name} takes no log, so deletions do not reach it. It waits for {more} MiB more on its \
             disk, or for the primary's data to shrink from {new} MiB to {most}, of which at most \
             {free} may be newer than its own. Or else, if two other members agree in `abreast \
             verify`, stop it and empty its data folder"
        )
    }

    /// What is available, once that has been measured.
    pub(crate) fn measured_free_bytes(self) -> Option<u64> {
        (self.segment > 0).then_some(self.available)
    }

    /// The most log to keep, of `log_bytes` so far: half of the room that is not owed, which the nodes
    /// on one disk share. A little is always kept, or a backup that paused for a moment would need a
    /// copy that has no room.
    pub(crate) fn for_log(self, log_bytes: u64) -> u64 {
        let spare =
            (log_bytes + self.kept_by_neighbours + self.available).saturating_sub(self.owed);
        MAX_FOLLOWED_BYTES.min(spare / 2 / (self.neighbours + 1)).max(self.for_deletions() / 4)
    }
}

#[cfg(test)]
mod endless_deletions;

#[cfg(test)]
mod tests {
    use std::path::Path;

    use abreast_vfs::sim::SimDisk;

    use super::Room::{Ample, Deletions, Elections, Wipes};
    use super::*;
    use crate::space::ballast::Ballast;

    /// It owes 10,000 for checkpoints and 50,000 for a compaction. Its margin is 4096, and 512 are
    /// reserved for deletions. Its reserve holds what it should, if there is so much.
    fn room(available: u64) -> DiskSpace {
        let held = available.min(60_512);
        DiskSpace { available, held, owed: 60_000, segment: 1024, ..DiskSpace::default() }
    }

    fn merges(unread_bytes: u64, unwritten_bytes: u64) -> MergesDue {
        MergesDue { unread_bytes, deletion_bytes: 10_000, unwritten_bytes }
    }

    #[test]
    fn deletions_only_trickle_while_merges_have_the_last_room_or_a_stuck_store_is_full() {
        let idle = StoreWork { is_on_this_disk: true, ..StoreWork::default() };
        let merging = StoreWork { merges: merges(1, 0), ..idle };
        let holdups =
            Holdups { is_checkpoint_held_up: true, is_checkpoint_stuck: true, ..idle.holdups };
        let stuck = StoreWork { holdups, ..idle };
        let shares = |left, work| {
            let Shares { space, for_checkpoints, .. } = room(left).share_out(work);
            (space.allowance(), for_checkpoints)
        };
        assert_eq!(shares(192, idle), (Deletions(2), 0));
        assert_eq!(shares(192, merging), (Room::TRICKLE, 0));
        assert_eq!(shares(193, merging), (Deletions(2), 1));
        assert_eq!(shares(192, StoreWork { passing_bytes: 8, ..merging }), (Deletions(2), 8));
        assert_eq!(shares(1000, stuck), (Deletions(2), 808));
        assert_eq!(shares(1000, StoreWork { admits_nothing: true, ..stuck }), (Room::TRICKLE, 808));
    }

    #[test]
    fn writes_stop_first_then_large_deletions_then_small_ones_and_then_flushing() {
        let allowances = [68_192, 68_191, 60_512, 1000, 100, 31].map(|left| room(left).allowance());
        assert_eq!(
            allowances,
            [Ample, Deletions(1983), Deletions(64), Deletions(2), Wipes, Elections]
        );
        assert!(!room(64_096).is_out() && room(64_095).is_out());
    }

    #[test]
    fn log_that_came_after_the_measurement_counts_twice() {
        let room = DiskSpace { received: 5000, ..room(66_096) };
        let is_out = [5000, 6000, 6001].map(|bytes| room.having_received(bytes).is_out());
        assert_eq!(is_out, [false, false, true]);
    }

    #[test]
    fn deletions_wait_only_for_many_merges_whose_room_they_are_about_to_take() {
        let cases = [(50_256, 4097), (50_255, 4096), (50_255, 4097), (31, 4097)];
        let allowances = cases.map(|(left, due)| room(left).outrun(merges(due, 0)).allowance());
        assert_eq!(allowances, [Deletions(2), Deletions(2), Wipes, Elections]);
    }

    #[test]
    fn deletions_wait_only_for_a_merge_that_fits() {
        let allowance = |left| room(left).outrun(merges(50_000, 40_000)).allowance();
        assert_eq!([40_000, 39_999, 1000].map(allowance), [Wipes, Deletions(2), Deletions(2)]);
    }

    #[test]
    fn the_longest_key_can_expire_while_small_deletions_go_on() {
        let room = DiskSpace { available: 8 << 20, segment: 64 << 20, ..DiskSpace::default() };
        assert_eq!(room.allowance().limit().unwrap() >> 10, 136);
    }

    #[test]
    fn deletions_that_are_let_in_fit_every_reserve_if_the_free_bytes_are_taken() {
        for (held, owed) in [(128, 0), (256, 0), (512, 0), (256, 1000), (1512, 1000)] {
            for free in 0..=4096 {
                let room = DiskSpace { held, owed, ..room(held + free) };
                assert!(
                    (Deletions(2)..=Deletions(held / 4)).contains(&room.allowance()),
                    "{room:?}"
                );
            }
        }
        let with = |held| DiskSpace { held, disk: Some(1), ..room(68_000) };
        assert_eq!(
            with(60_512).among([with(256), with(1000)].into_iter()).allowance(),
            Deletions(64)
        );
    }

    #[test]
    fn room_kept_for_a_copy_stops_writes_but_neither_deletions_nor_the_copy() {
        let room = |available| DiskSpace { for_copy: Some(30_000), ..room(available) };
        assert_eq!([98_192, 98_191].map(|left| room(left).allowance()), [Ample, Deletions(9483)]);
        assert!(room(98_191).lacks_for_copy(29_999) == 0 && !room(70_000).is_out());
    }

    #[test]
    fn a_node_with_no_store_keeps_room_for_its_copy_before_it_has_said_so() {
        let is_short = |room: DiskSpace| room.awaiting_copy(30_000).allowance() != Ample;
        assert!(
            is_short(DiskSpace::default()) && is_short(room(98_191)) && !is_short(room(98_192))
        );
        assert!(!is_short(DiskSpace { for_copy: Some(0), ..room(98_191) }));
    }

    #[test]
    fn log_kept_for_others_never_leaves_a_node_out_of_room() {
        for free_without_log in 64_096..80_000 {
            let kept = room(free_without_log).for_log(0);
            let room = DiskSpace { kept, ..room(free_without_log - kept) };
            let context = format!("{kept} of {free_without_log}");
            assert!(room.available >= room.owed + room.margin() / 2, "{context}");
            assert!(room.allowance() > Wipes, "{context}");
        }
    }

    #[test]
    fn log_kept_by_several_nodes_on_one_disk_refuses_no_write_and_leaves_half_of_the_room() {
        for (nodes, free_without_log) in [(2, 68_192), (3, 68_192), (3, 80_000), (7, 70_000)] {
            let mut kept = vec![0; nodes];
            for turn in (0..nodes).cycle().take(1000) {
                let available = free_without_log - kept.iter().sum::<u64>();
                let of =
                    |node: usize| DiskSpace { kept: kept[node], disk: Some(1), ..room(available) };
                let room = of(turn).among((0..nodes).filter(|node| *node != turn).map(of));
                assert!(!room.is_short() && available >= 60_000 + room.margin(), "{kept:?}");
                kept[turn] = room.for_log(kept[turn]).min(kept[turn] + 100);
            }
            assert!(kept.iter().all(|bytes| *bytes > 500), "{kept:?}");
        }
    }

    #[test]
    fn a_member_on_the_same_disk_is_no_way_out_of_a_shortage_but_for_a_quota() {
        let on = |disk, available| DiskSpace { disk: Some(disk), ..room(available) };
        assert!(on(1, 1000).is_tighter_than(on(2, 100_000)));
        assert!(!on(1, 1000).is_tighter_than(on(1, 100_000)));
        assert!(DiskSpace { has_quota: true, ..on(1, 1000) }.is_tighter_than(on(1, 100_000)));
    }

    #[test]
    fn log_kept_on_another_disk_makes_no_room() {
        for (own, other) in [(None, None), (Some(1), None), (Some(1), Some(2))] {
            let other = DiskSpace { kept: 5000, disk: other, ..room(0) };
            assert!(DiskSpace { disk: own, ..room(68_191) }.among([other].into_iter()).is_short());
        }
    }

    #[test]
    fn a_smaller_store_must_fit_beside_the_old_one_and_end_the_shortage() {
        assert!(room(64_000).could_swap(100_000, 3488) && !room(64_000).could_swap(100_000, 3489));
        assert!(room(64_000).could_swap(5192, 1000) && !room(64_000).could_swap(5191, 1000));
    }

    #[test]
    fn only_a_wipe_gets_the_logs_share_of_the_reserve_and_it_leaves_some() {
        let disk = SimDisk::new(1);
        let (vfs, dir) = (disk.vfs(), Path::new("/node"));
        vfs.ensure_dir(dir).unwrap();
        let (reserve, room) = (Ballast::new(&vfs, dir), DiskSpace { segment: 8 << 20, ..room(0) });
        reserve.follow(room.plan(false, false)).unwrap();
        // Another program takes whatever is released.
        disk.set_capacity(0);
        let held = [false, true].map(|is_wiping| {
            (0..10).for_each(|_| reserve.follow(room.plan(true, is_wiping)).unwrap());
            reserve.available().unwrap()
        });
        assert_eq!(held, [2 << 20, 128 << 10]);
    }

    #[test]
    fn a_checkpoint_that_is_held_up_gets_only_the_room_that_deletions_could_have_used_up() {
        let floor =
            |is_wiping, is_held_up| room(0).lend(room(0).plan(true, is_wiping), is_held_up).floor;
        assert_eq!([floor(false, false), floor(false, true), floor(true, true)], [256, 128, 16]);
        assert_eq!([128, 127].map(|left| room(left).allowance()), [Deletions(2), Wipes]);
    }

    #[test]
    fn a_merge_that_is_under_way_neither_stops_writes_nor_lets_them_in() {
        let allowance = |left: u64, passing_bytes| {
            let work =
                StoreWork { passing_bytes, largest_merge_bytes: 50_000, ..Default::default() };
            room(left - passing_bytes).share_out(work).space.allowance()
        };
        for written in [0, 1, 30_000, 50_000] {
            assert!(allowance(68_192, written) == Ample && allowance(68_191, written) != Ample);
        }
        assert_ne!(allowance(68_192, 50_001), Ample);
    }

    #[test]
    fn the_room_for_checkpoints_is_what_they_could_take_on_every_node_of_a_disk() {
        // Each of four nodes has so much unsaved log, and keeps twice that for it in its reserve.
        let of_disk = |log: u64| {
            let (owed, free) = (50_000 + 2 * log, 128_192 - 4 * 3 * log);
            DiskSpace { held: owed, owed, neighbours: 3, ..room(free + owed) }
        };
        for log in [0, 4000, 10_000] {
            assert_eq!(of_disk(log).room_for_checkpoints(log, 50_000), 30_000);
        }
        assert!(!of_disk(10_000).is_short() && of_disk(10_001).is_short());
    }

    #[test]
    fn checkpoints_suit_the_fullest_member_that_takes_the_log() {
        let with = |left, for_checkpoints| DiskSpace { for_checkpoints, ..room(left) };
        let others = [with(70_000, Some(500)), with(70_000, None), with(1000, Some(0))];
        assert_eq!(with(70_000, Some(900)).least_for_checkpoints(others.into_iter()), 500);
    }

    #[test]
    fn a_compaction_is_not_counted_twice_and_lets_no_writes_in() {
        assert_eq!(room(18_191).compacting(50_000).allowance(), Deletions(1983));
        assert!(room(67_000).compacting(40_000).is_short());
        assert!(room(14_000).compacting(50_000).is_out());
    }
}
