//! How far behind the store is, and how that slows writers and replay.
//!
//! A store has three backlogs: log that is not yet checkpointed, runs that are not yet merged, and
//! memory that is not yet evicted. Each becomes a level from 0 to 1, and the highest is the store's
//! [`Backpressure`]. The primary admits fewer writes as its own level or its backups' rises.
//!
//! Replay is the second line of defence, for a backup that is catching up or that the primary does
//! not wait for. A backup that stops replaying soon refuses reads, so it goes on for as long as it
//! has memory. Once checkpoints have piled up or eviction lags, it fills the memory that is left no
//! faster than would take [`HORIZON`]. So its rate falls in proportion to that memory.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::checkpoint::queue::{PRESSED, SMALL_ROOM};
use crate::{Shared, Store};

/// See the module's comment.
const HORIZON: Duration = Duration::from_millis(250);
/// Replay that waits looks again this often.
const POLL: Duration = Duration::from_millis(1);
/// Replay counts as slowed for this long after it has last waited.
const LATELY: Duration = Duration::from_millis(250);

/// What a store is behind with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Bottleneck {
    /// Checkpoints are written more slowly than the log arrives.
    #[default]
    Checkpoints,
    /// Checkpoints add runs faster than they are merged.
    Compaction,
    /// Memory fills faster than it is evicted, or the process is at its bound.
    Memory,
    /// A checkpoint has found the disk full.
    DiskFull,
}

impl std::fmt::Display for Bottleneck {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(match self {
            Self::Checkpoints => "checkpoints",
            Self::Compaction => "compaction",
            Self::Memory => "memory",
            Self::DiskFull => "full disk",
        })
    }
}

/// A snapshot of a store's backlog.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Backpressure {
    /// How hard writers should be held back, from 0 while the store keeps up to 1. With no writes it
    /// falls to 0, unless the disk is full.
    pub level: f64,
    /// The reason, if `level` is above 0 or replay is slowed.
    pub bottleneck: Option<Bottleneck>,
    /// Whether the store has just made replay wait.
    pub slows_replay: bool,
}

impl Store {
    /// How far behind the store is, and with what. It takes no lock.
    pub fn backpressure(&self) -> Backpressure {
        let shared = &self.shared;
        let beyond_pressed = |share: f64| ((share - PRESSED) / (1.0 - PRESSED)).clamp(0.0, 1.0);
        let share = |percent: u8| f64::from(percent) / 100.0;
        let checkpoints = beyond_pressed(shared.backlog());
        let compaction = share(shared.crowding_percent.load(Relaxed));
        let memory = beyond_pressed(share(shared.excess_percent.load(Relaxed)));
        let level = checkpoints.max(compaction).max(memory);
        let bottleneck = if shared.is_out_of_space.load(Relaxed) {
            Bottleneck::DiskFull
        } else if memory > checkpoints.max(compaction)
            || shared.is_memory_full.load(Relaxed)
            || level == 0.0 && shared.queue.due() == 0
        {
            Bottleneck::Memory
        } else if compaction > checkpoints || shared.awaits_compaction.load(Relaxed) {
            Bottleneck::Compaction
        } else {
            Bottleneck::Checkpoints
        };
        let slows_replay = shared.slows_replay();
        let bottleneck = (level > 0.0 || slows_replay).then_some(bottleneck);
        Backpressure { level, bottleneck, slows_replay }
    }

    /// The [level](Backpressure::level) of its backpressure.
    pub fn pressure(&self) -> f64 {
        self.backpressure().level
    }

    /// Waits until a batch of `bytes` may be replayed, or the store is closed.
    pub fn pace_replay(&self, bytes: u64) {
        let shared = &self.shared;
        while let Some(room) = shared.room_for_replay() {
            let now = shared.opened.elapsed();
            let last = Duration::from_nanos(shared.replay_paced_at_ns.load(Relaxed));
            let wait = last.saturating_add(time_to_replay(bytes, room)).saturating_sub(now);
            if wait.is_zero() {
                return shared.replay_paced_at_ns.store(now.as_nanos() as u64, Relaxed);
            }
            shared.replay_slowed_until_ns.store((now + LATELY).as_nanos() as u64, Relaxed);
            if shared.pause(wait.min(POLL)).is_err() {
                return;
            }
        }
    }
}

/// The least time between the last batch and one of `bytes`, with `room` left.
fn time_to_replay(bytes: u64, room: u64) -> Duration {
    match room {
        0 => Duration::MAX,
        _ => HORIZON.mul_f64(bytes.min(room) as f64 / room as f64),
    }
}

impl Shared {
    /// Whether replay is waiting for this store, or has just been.
    pub(crate) fn slows_replay(&self) -> bool {
        self.is_replay_waiting.load(Relaxed)
            || self.opened.elapsed().as_nanos() < self.replay_slowed_until_ns.load(Relaxed).into()
    }

    /// How many more bytes replay may add, unless the store is keeping up and there is no limit.
    fn room_for_replay(&self) -> Option<u64> {
        let is_stuck = self.is_out_of_space.load(Relaxed);
        if self.is_memory_full.load(Relaxed) || self.queue.has_too_many() && !is_stuck {
            return Some(0);
        }
        // The table is also the cache, so it grows past its room only when nothing is left to evict.
        let (room, used) = (self.room.load(Relaxed), self.memory.bytes());
        let unsaved = self.queue.unsaved_bytes();
        // One checkpoint of a larger primary can be as much as several of this node's.
        let is_overlong = unsaved > self.options.usual_unsaved_bytes() && self.queue.due() > 0;
        let for_checkpoints = (self.queue.has_piled_up() || is_overlong && !is_stuck).then(|| {
            let in_log = self.options.most_unsaved_bytes().saturating_sub(unsaved);
            // On a full disk a wipe must get in, so the table may take back what it has given up.
            let least = if is_stuck { self.budget } else { room } + SMALL_ROOM;
            in_log.min((room + self.most_excess()).max(least).saturating_sub(used))
        });
        // It does not go by the evictor's last report, which is stale just after a checkpoint.
        let lags = used > room + (self.most_excess() as f64 * PRESSED) as u64;
        let can_evict = self.nothing_to_evict_at.load(Relaxed) != self.queue.saved();
        let for_eviction =
            (lags && can_evict).then(|| (room + self.most_excess()).saturating_sub(used));
        for_checkpoints.into_iter().chain(for_eviction).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Batches of 256 KiB are always on offer, and each takes three times its size of 1 GiB.
    #[test]
    fn replay_slows_by_small_steps_until_no_memory_is_left() {
        const BATCH: u64 = 256 << 10;
        let rooms = (1..=(1 << 30) / (3 * BATCH)).rev().map(|batches| batches * 3 * BATCH);
        let times = Vec::from_iter(rooms.map(|room| time_to_replay(BATCH, room)));
        assert!(times[0] < Duration::from_micros(100), "{:?}", times[0]);
        assert!(times.windows(2).all(|pair| (pair[0]..=pair[0] * 201 / 100).contains(&pair[1])));
        assert!(times[times.len() - 1] < HORIZON);
        assert_eq!(time_to_replay(BATCH, 0), Duration::MAX);
    }
}
