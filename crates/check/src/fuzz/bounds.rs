//! What a request may cost: every number that the fuzzer judges by.
//!
//! Costs are stated in proportion to *size*: the bytes of a request's arguments, and [`ARGUMENT`]
//! more for each. The size of the data is that of all the writes sent so far in the round.
//!
//! Work is measured in CPU time, which a crowded machine does not inflate much. The bounds are
//! several times what a sound node needs: they are to catch a wrong order of growth, not slowness.

use std::time::Duration;

const MIB: u64 = 1 << 20;

/// What an argument adds to a size besides its bytes, since every member has a fixed cost.
pub(super) const ARGUMENT: u64 = 128;
/// The contract's largest record.
pub(super) const MAX_RECORD: u64 = 64 * MIB;
/// The contract's longest key.
pub(super) const MAX_KEY: usize = 64 << 10;

/// The nodes' `--max-cpu-ms`. It is scaled down with their memory, so that rounds are short.
pub(super) const REQUEST_CPU: Duration = Duration::from_secs(2);
/// A write that stays within [`REQUEST_CPU`] is run twice: once as a dry run, and once with locks.
const LONGEST_REQUEST: Duration = REQUEST_CPU.saturating_mul(2);

/// What some requests may cost each node, from parsing them to the checkpoint that saves them.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Allowance {
    pub(super) cpu: Duration,
    /// Growth of the data folder, in bytes.
    pub(super) disk: u64,
    pub(super) connections: u32,
}

impl Allowance {
    /// For one connection's requests, of `size` in all. Each of the `requests` may go over all the
    /// `data` once, and each of the `writes` may write it again. A block counts as one request.
    pub(super) fn of(size: u64, (requests, writes): (u64, u64), data: u64) -> Self {
        Self {
            cpu: LONGEST_REQUEST + Duration::from_nanos(100 * (size + requests * data)),
            // The log, the checkpoint and a compaction's copy, for a sorted set's two orders.
            disk: 6 * (size + writes * data.min(MAX_RECORD)),
            connections: 1,
        }
    }

    /// For what a node does by itself with this much `data`: checkpoints, replay and compaction.
    pub(super) fn background(data: u64) -> Self {
        Self { connections: 0, ..Self::of(0, (1, 0), data) }
    }

    /// A node's CPU time in a step that has lasted this long. Heartbeats and bystanders cost some.
    pub(super) fn cpu_after(&self, elapsed: Duration) -> Duration {
        self.cpu + elapsed / 4
    }

    /// The size of a data folder that had `before` at the start of the round. The log grows by
    /// whole segments, and compaction copies what earlier rounds left before it deletes that.
    pub(super) fn folder(&self, before: u64) -> u64 {
        2 * before + 256 * MIB + self.disk
    }

    /// How long a bystander may go unserved: its turn comes after one request of each connection.
    pub(super) fn starvation(&self) -> Duration {
        Duration::from_secs(10) + LONGEST_REQUEST * self.connections
    }

    /// How long a step may last. It catches deadlocks, which use no CPU.
    pub(super) fn deadline(&self) -> Duration {
        Duration::from_secs(60) + self.cpu
    }
}

impl std::ops::Add for Allowance {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            cpu: self.cpu + other.cpu,
            disk: self.disk + other.disk,
            connections: self.connections + other.connections,
        }
    }
}

/// The peak resident memory of a node with this `--memory`, whatever it is sent. Even the smallest
/// node must take the largest record, which is copied several times on its way to the disk.
pub(super) fn resident(memory: u64) -> u64 {
    2 * memory + 16 * MAX_RECORD
}

/// The same, for a node that has had only small requests since it started: what operators are told
/// to allow it, and the part of the clients' budget that is shared.
pub(super) fn resident_with_small_requests(memory: u64) -> u64 {
    memory + memory / 10 + 200 * MIB + 96 * MIB
}
