//! All that shows how the store is keeping up, read at one moment.
//!
//! Several threads each set some of the numbers. Whoever decides anything by them takes [`Gauges`], and
//! asks for their [`Verdict`](crate::Verdict).

use std::sync::atomic::Ordering::Relaxed;

use crate::checkpoint::queue::{FULL_AT, Places};
use crate::{Shared, Store};

/// How a store stood at one moment. Sizes are in bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Gauges {
    /// What a full disk is holding up.
    pub disk: Holdups,
    pub(crate) alarms: Alarms,
    pub(crate) queue: Places,
    pub(crate) memory: MemoryUse,
    /// See [`Store::checkpoint_bytes`].
    pub(crate) checkpoint_bytes: u64,
    /// See their namesakes in [`Options`](crate::Options).
    pub(crate) usual_unsaved_bytes: u64,
    pub(crate) most_unsaved_bytes: u64,
    /// How far compaction is behind.
    pub(crate) crowding_percent: u8,
    /// The checkpoint under way is written, and waits for compaction.
    pub(crate) awaits_compaction: bool,
    /// Replay has just had to wait for its turn.
    pub(crate) was_replay_slowed: bool,
    /// Somebody waits for the engine to hold a state that it does not yet.
    pub(crate) is_verify_due: bool,
    pub(crate) is_closed: bool,
}

/// What has found the disk full, and is trying again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Holdups {
    /// The checkpoint under way has.
    pub is_checkpoint_held_up: bool,
    /// That has lasted so long that deletions are being saved ahead of it, to make its room.
    pub is_checkpoint_stuck: bool,
    /// It waits for a little room in order to save a wipe, which will free all that the store has.
    pub is_wipe_held_up: bool,
    /// A compaction has.
    pub is_compaction_held_up: bool,
}

impl Holdups {
    /// Whether a checkpoint or a compaction has.
    pub fn any(self) -> bool {
        self.is_checkpoint_held_up || self.is_compaction_held_up
    }
}

/// The gauges that every write reads. They seldom change, so that costs no cache miss.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Alarms {
    /// How far eviction lags, as a share of what it may. It is 0 until that matters.
    pub(crate) excess_percent: u8,
    /// The process may take no more memory.
    pub(crate) is_memory_full: bool,
    /// Replay waits for a checkpoint.
    pub(crate) is_replay_waiting: bool,
}

impl Alarms {
    #[inline]
    pub(crate) fn stop_writes(self) -> bool {
        self.is_memory_full || self.is_replay_waiting || self.excess_percent >= 100
    }
}

/// The memory layer.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct MemoryUse {
    pub(crate) used: u64,
    /// What it and the engine's indexes may hold together.
    pub(crate) budget: u64,
    /// What the engine's caches have of that. They give it back only by and by.
    pub(crate) of_engine: u64,
    /// What is left for the memory layer.
    pub(crate) room: u64,
    /// How far eviction may lag before writers have to wait.
    pub(crate) most_excess: u64,
    /// It is further over than readers can take it, and eviction has not mended that.
    pub(crate) is_short: bool,
    /// Eviction frees little, until checkpoints have saved more.
    pub(crate) is_eviction_futile: bool,
}

impl Store {
    /// It takes no lock.
    pub fn gauges(&self) -> Gauges {
        self.shared.gauges()
    }
}

impl Shared {
    pub(crate) fn gauges(&self) -> Gauges {
        let queue = self.queue.places();
        Gauges {
            disk: self.holdups(),
            alarms: self.alarms(),
            queue,
            memory: MemoryUse {
                used: self.memory.bytes(),
                budget: self.budget,
                of_engine: self.run_cache_bytes.load(Relaxed),
                room: self.room.load(Relaxed),
                most_excess: self.most_excess(),
                is_short: self.is_short_of_memory(),
                is_eviction_futile: self.nothing_to_evict_at.load(Relaxed) == queue.saved,
            },
            checkpoint_bytes: self.checkpoint_bytes(),
            usual_unsaved_bytes: self.options.usual_unsaved_bytes(),
            most_unsaved_bytes: self.options.most_unsaved_bytes(),
            crowding_percent: self.crowding_percent.load(Relaxed),
            awaits_compaction: self.awaits_compaction.load(Relaxed),
            was_replay_slowed: self.opened.elapsed().as_nanos()
                < self.replay_slowed_until_ns.load(Relaxed).into(),
            is_verify_due: self.is_verify_due(),
            is_closed: self.check_open().is_err(),
        }
    }

    pub(crate) fn holdups(&self) -> Holdups {
        Holdups {
            is_checkpoint_held_up: self.is_out_of_space.load(Relaxed),
            is_checkpoint_stuck: self.is_stuck.load(Relaxed),
            is_wipe_held_up: self.is_wipe_held_up.load(Relaxed),
            is_compaction_held_up: self
                .compaction_is_out_of_space
                .iter()
                .any(|it| it.load(Relaxed)),
        }
    }

    #[inline]
    fn alarms(&self) -> Alarms {
        Alarms {
            excess_percent: self.excess_percent.load(Relaxed),
            is_memory_full: self.is_memory_full.load(Relaxed),
            is_replay_waiting: self.is_replay_waiting.load(Relaxed),
        }
    }

    /// False if its gauges would not show it congested. It spares a write the reading of them all.
    #[inline]
    pub(crate) fn may_be_congested(&self) -> bool {
        self.queue.due() >= FULL_AT || self.alarms().stop_writes()
    }
}
