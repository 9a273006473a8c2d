//! The reserved keys in which `ONCE` keeps its clients' numbers and replies.

use crate::RESERVED_PREFIX;

/// A system table that gets one member when `ONCE` is first used. Until then, nothing has to look
/// at the [`OnceTable`]s.
pub const ONCE_IN_USE: &[u8] = &[RESERVED_PREFIX, 0x10, 0x20];

/// One of the reserved keys that clients are spread over, so that two seldom share a lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OnceTable([u8; 3]);

impl OnceTable {
    const FIRST: u16 = 0x2000;
    const COUNT: u16 = 1024;

    /// The table for these bits of a client's hash.
    #[inline]
    pub fn of(hash: u16) -> Self {
        let [high, low] = (Self::FIRST + hash % Self::COUNT).to_be_bytes();
        Self([RESERVED_PREFIX, high, low])
    }

    /// Every table.
    pub fn all() -> impl Iterator<Item = Self> {
        (0..Self::COUNT).map(Self::of)
    }

    /// Its key.
    #[inline]
    pub fn key(&self) -> &[u8] {
        &self.0
    }
}
