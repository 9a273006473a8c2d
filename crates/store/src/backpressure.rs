//! How the store's [verdict](crate::Verdict) slows writers and replay.
//!
//! Replay is the second line of defence, for a backup that is catching up or that the primary does
//! not wait for. A backup that stops replaying soon refuses reads, so it goes on for as long as it
//! has memory. Once checkpoints have piled up or eviction lags, it fills the memory that is left no
//! faster than would take [`HORIZON`]. So its rate falls in proportion to that memory.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Store;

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
        self.shared.verdict().backpressure
    }

    /// The [level](Backpressure::level) of its backpressure.
    pub fn pressure(&self) -> f64 {
        self.backpressure().level
    }

    /// Waits until a batch of `bytes` may be replayed, or the store is closed.
    pub fn pace_replay(&self, bytes: u64) {
        let shared = &self.shared;
        while let Some(room) = shared.verdict().room_for_replay {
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
