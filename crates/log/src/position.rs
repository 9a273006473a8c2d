//! Names for places in the log.

use std::fmt;
use std::ops::Add;

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};

use crate::{FormatLevel, Slice};

/// Counts records from 1. Position 0 is the empty log.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position(pub u64);

impl Position {
    /// Before the first record.
    pub const ZERO: Self = Self(0);
    /// After every record that there will ever be.
    pub const MAX: Self = Self(u64::MAX);

    /// The position after this one.
    pub fn next(self) -> Self {
        self + 1
    }
}

impl Add<u64> for Position {
    type Output = Self;

    fn add(self, records: u64) -> Self {
        Self(self.0 + records)
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A primary's term of office. At most one process ever writes records of a given epoch.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Epoch(pub u64);

impl Epoch {
    /// The epoch after this one.
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A random number that the coordinator records with each epoch, as Redis's replication ID is for a
/// primary. Epochs and positions are counters, which another cluster or a fork of this one reaches
/// too. With this beside them, a [`Mark`] names one history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochId(pub u64);

/// Counts over the whole store, or a change to them.
///
/// The log carries them because replay overwrites blindly: a backup does not know whether a key
/// that it writes is new.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// Keys, with those that have expired and are not yet deleted.
    pub keys: i64,
    /// Keys that have a deadline.
    pub expiring: i64,
}

impl Add for Totals {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { keys: self.keys + other.keys, expiring: self.expiring + other.expiring }
    }
}

/// The end of a batch: a place where the store can be read, checkpointed or resumed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredMark", into = "StoredMark")]
// The fields that every record changes come first, to share a cache line with the sequencer's lock.
#[repr(C)]
pub struct Mark {
    /// The last record.
    pub position: Position,
    /// The log's time, in milliseconds, which deadlines are stored in. It never goes back.
    pub time_ms: u64,
    /// The store's counts after that record.
    pub totals: Totals,
    /// That record's epoch.
    pub epoch: Epoch,
    /// Which history that epoch belongs to.
    pub epoch_id: EpochId,
    /// The log's time less the time since 1970. It is 0 unless an operator has had to take the time
    /// of day back, which cannot be done to the log's time without reviving expired keys.
    pub clock_offset_ms: u64,
    /// Where the next [`Slice`](crate::Slice) of the scrub begins. Being in the log and in every
    /// checkpoint, the scrub keeps its place across elections and restarts.
    pub scrub_cursor: u16,
    /// No record up to here has a form of a later level. It never goes back.
    pub level: FormatLevel,
}

/// A mark as it is stored and sent. A batch's header and a peer's message have no room for another
/// field, so the level shares the cursor's, and a mark of the first level is as it always was.
#[derive(Serialize, Deserialize)]
struct StoredMark {
    position: Position,
    time_ms: u64,
    totals: Totals,
    epoch: Epoch,
    epoch_id: EpochId,
    clock_offset_ms: u64,
    /// The cursor, plus [`Slice::BUCKETS`] for each level after the first.
    #[serde(rename = "scrub_cursor")]
    cursor_and_level: u16,
}

const _: () =
    assert!(FormatLevel::NEWEST.0 - FormatLevel::FIRST.0 <= (u16::MAX / Slice::BUCKETS) as u32);

impl From<Mark> for StoredMark {
    fn from(mark: Mark) -> Self {
        let Mark { position, time_ms, totals, epoch, epoch_id, clock_offset_ms, .. } = mark;
        let raises = (mark.level.0 - FormatLevel::FIRST.0) as u16;
        let cursor_and_level = mark.scrub_cursor + raises * Slice::BUCKETS;
        Self { position, time_ms, totals, epoch, epoch_id, clock_offset_ms, cursor_and_level }
    }
}

impl From<StoredMark> for Mark {
    fn from(mark: StoredMark) -> Self {
        let StoredMark { position, time_ms, totals, epoch, epoch_id, clock_offset_ms, .. } = mark;
        let scrub_cursor = mark.cursor_and_level % Slice::BUCKETS;
        let level =
            FormatLevel(FormatLevel::FIRST.0 + u32::from(mark.cursor_and_level / Slice::BUCKETS));
        Self { position, time_ms, totals, epoch, epoch_id, clock_offset_ms, scrub_cursor, level }
    }
}

impl Mark {
    /// Whether `other` is a later record of the same epoch.
    pub(crate) fn falls_short_of(self, other: Self) -> bool {
        (self.epoch, self.epoch_id) == (other.epoch, other.epoch_id)
            && self.position < other.position
    }

    /// Writes it as the headers of batches and segments hold it.
    pub(crate) fn encode(&self, out: &mut impl BufMut) {
        out.put_u64_le(self.position.0);
        out.put_u64_le(self.time_ms);
        out.put_i64_le(self.totals.keys);
        out.put_i64_le(self.totals.expiring);
        out.put_u64_le(self.epoch.0);
        out.put_u64_le(self.epoch_id.0);
        out.put_u64_le(self.clock_offset_ms);
        out.put_u16_le(StoredMark::from(*self).cursor_and_level);
    }

    pub(crate) fn decode(bytes: &mut impl Buf) -> Self {
        Self::from(StoredMark {
            position: Position(bytes.get_u64_le()),
            time_ms: bytes.get_u64_le(),
            totals: Totals { keys: bytes.get_i64_le(), expiring: bytes.get_i64_le() },
            epoch: Epoch(bytes.get_u64_le()),
            epoch_id: EpochId(bytes.get_u64_le()),
            clock_offset_ms: bytes.get_u64_le(),
            cursor_and_level: bytes.get_u16_le(),
        })
    }
}
