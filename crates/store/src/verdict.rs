//! What follows from a store's [`Gauges`], for writers, replay and checkpoints. All of it is pure.
//!
//! A store has three backlogs: log that is not yet checkpointed, runs that are not yet merged, and
//! memory that is not yet evicted. Each becomes a level from 0 to 1, and the highest is the store's
//! [`Backpressure`]. The primary admits fewer writes as its own level or its backups' rises.

use crate::checkpoint::queue::{NO_SLACK, PRESSED, SMALL_ROOM, URGENT};
use crate::gauges::MemoryUse;
use crate::{Backpressure, Bottleneck, Gauges};

/// What everybody should do about a store.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Verdict {
    /// A primary should take no writes: its checkpoints or eviction are too far behind, or the process
    /// is at its memory bound. It passes by itself.
    pub is_congested: bool,
    /// How hard writers should be held back short of that.
    pub backpressure: Backpressure,
    /// How many more bytes replay may add, unless the store is keeping up and there is no limit.
    pub room_for_replay: Option<u64>,
    /// It is short of memory that only a checkpoint can free, and none is due.
    pub wants_checkpoint: bool,
    /// Checkpoints should go flat out, since memory is short, or writers will soon have to wait, or
    /// replay or a full digest already does.
    pub is_checkpoint_urgent: bool,
    /// A checkpoint has time to wait for reads of older prefixes.
    pub may_await_readers: bool,
}

impl Verdict {
    /// Whether writers are stopped, or held back at this `level` or more.
    pub fn holds_back(&self, level: f64) -> bool {
        self.is_congested || self.backpressure.level >= level
    }
}

impl Gauges {
    /// What follows from them.
    pub fn verdict(&self) -> Verdict {
        let Self { queue, memory, alarms, disk, .. } = *self;
        let backlog = queue.backlog(self.checkpoint_bytes);
        let slows_replay = alarms.is_replay_waiting || self.was_replay_slowed;
        let is_queue_full = queue.is_full(
            self.checkpoint_bytes,
            self.would_overflow(0),
            disk.is_checkpoint_held_up,
        );
        Verdict {
            is_congested: (is_queue_full || alarms.stop_writes()) && !self.is_closed,
            backpressure: self.backpressure(backlog, slows_replay),
            room_for_replay: self.room_for_replay(),
            wants_checkpoint: memory.is_short && queue.due == 0,
            is_checkpoint_urgent: backlog >= URGENT
                || memory.is_short
                || slows_replay
                || self.is_verify_due,
            may_await_readers: backlog < NO_SLACK && !slows_replay,
        }
    }

    /// Whether `bytes` more would leave the table further over its budget than the node can bear.
    pub(crate) fn would_overflow(&self, bytes: u64) -> bool {
        self.memory.used + bytes >= self.memory.budget + SMALL_ROOM
    }

    /// Whether replay may install a huge batch of `bytes`, which comes all at once.
    ///
    /// Small objects take several times more memory than log, so it must fit both in the table and
    /// beside the log that is not yet saved. It waits only for a checkpoint that is due, since the next
    /// is marked further on in the log, and not on a full disk, since a wipe must get in.
    pub(crate) fn admit_huge_batch(&self, bytes: u64) -> bool {
        let fits = self.queue.unsaved_bytes() + bytes <= self.usual_unsaved_bytes
            && !self.would_overflow(bytes + self.memory.of_engine);
        fits || self.queue.due == 0 || self.disk.any()
    }

    fn backpressure(&self, backlog: f64, slows_replay: bool) -> Backpressure {
        let beyond_pressed = |share: f64| ((share - PRESSED) / (1.0 - PRESSED)).clamp(0.0, 1.0);
        let share = |percent: u8| f64::from(percent) / 100.0;
        let checkpoints = beyond_pressed(backlog);
        let compaction = share(self.crowding_percent);
        let memory = beyond_pressed(share(self.alarms.excess_percent));
        let level = checkpoints.max(compaction).max(memory);
        let bottleneck = if self.disk.is_checkpoint_held_up {
            Bottleneck::DiskFull
        } else if memory > checkpoints.max(compaction)
            || self.alarms.is_memory_full
            || level == 0.0 && self.queue.due == 0
        {
            Bottleneck::Memory
        } else if compaction > checkpoints || self.awaits_compaction {
            Bottleneck::Compaction
        } else {
            Bottleneck::Checkpoints
        };
        let bottleneck = (level > 0.0 || slows_replay).then_some(bottleneck);
        Backpressure { level, bottleneck, slows_replay }
    }

    fn room_for_replay(&self) -> Option<u64> {
        let (queue, is_held_up) = (self.queue, self.disk.is_checkpoint_held_up);
        if self.alarms.is_memory_full || queue.has_too_many() && !is_held_up {
            return Some(0);
        }
        // The table is also the cache, so it grows past its room only when nothing is left to evict.
        let MemoryUse { used, budget, room, most_excess, is_eviction_futile, .. } = self.memory;
        let unsaved = queue.unsaved_bytes();
        // One checkpoint of a larger primary can be as much as several of this node's.
        let is_overlong = unsaved > self.usual_unsaved_bytes && queue.due > 0;
        let for_checkpoints = (queue.has_piled_up() || is_overlong && !is_held_up).then(|| {
            let in_log = self.most_unsaved_bytes.saturating_sub(unsaved);
            // On a full disk a wipe must get in, so the table may take back what it has given up.
            let least = if is_held_up { budget } else { room } + SMALL_ROOM;
            in_log.min((room + most_excess).max(least).saturating_sub(used))
        });
        // It does not go by the evictor's last report, which is stale just after a checkpoint.
        let lags = used > room + (most_excess as f64 * PRESSED) as u64;
        let for_eviction =
            (lags && !is_eviction_futile).then(|| (room + most_excess).saturating_sub(used));
        for_checkpoints.into_iter().chain(for_eviction).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::checkpoint::queue::{FULL_AT, Places};

    const MIB: u64 = 1 << 20;
    const CHECKPOINT: u64 = 100 * MIB;

    /// A store of 1,600 MiB that has yet to begin `due` checkpoints of `bytes` each.
    fn behind(due: usize, bytes: u64) -> Gauges {
        let end = due as u64 * bytes;
        let (room, most_excess) = (1200 * MIB, 300 * MIB);
        Gauges {
            queue: Places { due, published: end, requested: end, ..Places::default() },
            memory: MemoryUse { used: room, budget: room, room, most_excess, ..Default::default() },
            checkpoint_bytes: CHECKPOINT,
            usual_unsaved_bytes: 450 * MIB,
            most_unsaved_bytes: 1600 * MIB,
            ..Gauges::default()
        }
    }

    fn with(mut gauges: Gauges, change: impl FnOnce(&mut Gauges)) -> Verdict {
        change(&mut gauges);
        gauges.verdict()
    }

    #[test]
    fn as_checkpoints_fall_behind_readers_give_way_then_they_hurry_and_only_then_writers_wait() {
        let first = |holds: fn(Verdict) -> bool| {
            let grown = |mib: &u64| {
                let mut gauges = behind(1, mib * MIB);
                gauges.queue.due = mib.div_ceil(100) as usize;
                gauges
            };
            (0..1000).step_by(10).find(|mib| holds(grown(mib).verdict()))
        };
        let steps = [
            first(|it| !it.may_await_readers),
            first(|it| it.is_checkpoint_urgent),
            first(|it| it.backpressure.level > 0.0),
            first(|it| it.backpressure.level == 1.0),
            first(|it| it.room_for_replay.is_some()),
            first(|it| it.is_congested),
        ];
        assert_eq!(steps, [140, 180, 210, 300, 310, 400].map(Some));
    }

    #[test]
    fn many_tiny_checkpoints_stop_everything_unless_a_wipe_must_get_in() {
        let verdict = behind(16, 100).verdict();
        assert!(verdict.is_congested && verdict.room_for_replay == Some(0));
        let verdict = with(behind(16, 100), |it| it.disk.is_checkpoint_held_up = true);
        assert!(!verdict.is_congested && verdict.room_for_replay == Some(300 * MIB));
    }

    #[test]
    fn replay_waits_for_eviction_only_if_that_can_help() {
        let room = |over, is_futile| {
            let verdict = with(behind(0, 0), |it| {
                (it.memory.used, it.memory.is_eviction_futile) = (it.memory.room + over, is_futile)
            });
            verdict.room_for_replay
        };
        let rooms = [room(190 * MIB, false), room(250 * MIB, false), room(250 * MIB, true)];
        assert_eq!(rooms, [None, Some(50 * MIB), None]);
    }

    #[test]
    fn the_bottleneck_is_the_highest_level_or_what_that_waits_for() {
        let of = |due, change: fn(&mut Gauges)| {
            with(behind(due, CHECKPOINT), change).backpressure.bottleneck
        };
        assert_eq!(of(1, |_| {}), None);
        assert_eq!(of(3, |it| it.crowding_percent = 50), Some(Bottleneck::Checkpoints));
        assert_eq!(of(1, |it| it.crowding_percent = 50), Some(Bottleneck::Compaction));
        assert_eq!(of(3, |it| it.awaits_compaction = true), Some(Bottleneck::Compaction));
        assert_eq!(of(1, |it| it.alarms.excess_percent = 90), Some(Bottleneck::Memory));
        assert_eq!(of(0, |it| it.was_replay_slowed = true), Some(Bottleneck::Memory));
        assert_eq!(of(3, |it| it.disk.is_checkpoint_held_up = true), Some(Bottleneck::DiskFull));
    }

    #[test]
    fn short_memory_hurries_a_checkpoint_or_asks_for_one() {
        for due in [0, 1] {
            let verdict = with(behind(due, CHECKPOINT), |it| it.memory.is_short = true);
            assert!(verdict.is_checkpoint_urgent && verdict.may_await_readers);
            assert_eq!(verdict.wants_checkpoint, due == 0);
        }
    }

    #[test]
    fn a_huge_batch_waits_only_for_a_checkpoint_that_is_due_and_has_room() {
        let mut gauges = behind(4, CHECKPOINT);
        assert!(gauges.admit_huge_batch(50 * MIB) && !gauges.admit_huge_batch(51 * MIB));
        gauges.disk.is_compaction_held_up = true;
        assert!(gauges.admit_huge_batch(500 * MIB) && behind(0, 0).admit_huge_batch(500 * MIB));
    }

    #[test]
    fn a_huge_batch_does_not_count_on_the_memory_that_the_engines_caches_hold() {
        let mut gauges = behind(1, CHECKPOINT);
        gauges.memory.used = 400 * MIB;
        assert!(gauges.admit_huge_batch(300 * MIB));
        gauges.memory.of_engine = 800 * MIB;
        assert!(gauges.admit_huge_batch(50 * MIB) && !gauges.admit_huge_batch(300 * MIB));
    }

    /// [`Shared::may_be_congested`](crate::Shared::may_be_congested) relies on it.
    #[test]
    fn only_an_alarm_or_a_pile_of_checkpoints_congests_and_never_a_closed_store() {
        let mut worst = behind(FULL_AT - 1, 100 * CHECKPOINT);
        (worst.memory.used, worst.memory.is_short) = (100 * worst.memory.room, true);
        (worst.crowding_percent, worst.alarms.excess_percent) = (100, 99);
        assert!(!worst.verdict().is_congested);
        let changes: [fn(&mut Gauges); 4] = [
            |it| it.queue.due += 1,
            |it| it.alarms.excess_percent = 100,
            |it| it.alarms.is_memory_full = true,
            |it| it.alarms.is_replay_waiting = true,
        ];
        for change in changes {
            assert!(with(worst, change).is_congested);
            assert!(!with(Gauges { is_closed: true, ..worst }, change).is_congested);
        }
    }
}
