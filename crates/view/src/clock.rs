//! What a request needs of the clock.

use std::num::NonZeroU64;

/// How a request has used the clock, besides asking whether deadlines have passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockUse {
    /// It has told a key's time to live.
    pub tells_ttl: bool,
    /// It has set a deadline that was given as a time of day.
    pub sets_time_of_day: bool,
    /// The shortest time to live that it has set.
    pub shortest_ttl_ms: Option<NonZeroU64>,
}

impl ClockUse {
    /// Not at all.
    pub const NONE: Self =
        Self { tells_ttl: false, sets_time_of_day: false, shortest_ttl_ms: None };

    /// Both uses together.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        Self {
            tells_ttl: self.tells_ttl || other.tells_ttl,
            sets_time_of_day: self.sets_time_of_day || other.sets_time_of_day,
            shortest_ttl_ms: self.shortest_ttl_ms.into_iter().chain(other.shortest_ttl_ms).min(),
        }
    }
}
