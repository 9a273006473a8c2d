//! Names for places in the log.

use std::fmt;
use std::ops::Add;

use serde::{Deserialize, Serialize};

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
pub struct Mark {
    /// The last record.
    pub position: Position,
    /// That record's epoch.
    pub epoch: Epoch,
    /// The log's time, in milliseconds since 1970. It never goes back.
    pub time_ms: u64,
    /// The store's counts after that record.
    pub totals: Totals,
}
