//! What a request needs of the clock, and what is kept of the clock from before a reset.

use std::num::NonZeroU64;

use abreast_log::varint;

use crate::{ByName, Interrupted, RESERVED_PREFIX, View};

/// The reserved key whose one member is the [former offset](former_offset_ms). A wipe deletes it,
/// together with every time that depends on it.
pub const FORMER_OFFSET: &[u8] = &[RESERVED_PREFIX, 0x10, 0x30];
const FIELD: &[u8] = b"o";

/// The [clock offset](crate::Time::clock_offset_ms) before the last reset that [noted it](note_former_offset),
/// or else the present one.
pub fn former_offset_ms(view: &mut dyn View) -> Result<u64, Interrupted> {
    let mut offset_ms = view.clock_offset_ms();
    view.peek(FORMER_OFFSET, FIELD, &mut |mut value| {
        offset_ms = varint::take(&mut value).expect("the former offset is a varint");
    })?;
    Ok(offset_ms)
}

/// Writes [`FORMER_OFFSET`], which must have been declared. This must be logged before the clock
/// offset changes.
pub fn note_former_offset(view: &mut dyn View) {
    let mut value = Vec::new();
    varint::put(&mut value, view.clock_offset_ms());
    view.put(FORMER_OFFSET, FIELD, &value);
}

/// How a request has used the clock, besides asking whether deadlines have passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockUse {
    /// It has told, stored or compared the present time, as `TTL` and a stream's deliveries do.
    pub reads_time: bool,
    /// It has set a deadline that was given as a time of day.
    pub sets_time_of_day: bool,
    /// The shortest time to live that it has set.
    pub shortest_ttl_ms: Option<NonZeroU64>,
}

impl ClockUse {
    /// Not at all.
    pub const NONE: Self =
        Self { reads_time: false, sets_time_of_day: false, shortest_ttl_ms: None };

    /// Only [reading the time](Self::reads_time).
    pub const READS_TIME: Self = Self { reads_time: true, ..Self::NONE };

    /// Both uses together.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        Self {
            reads_time: self.reads_time || other.reads_time,
            sets_time_of_day: self.sets_time_of_day || other.sets_time_of_day,
            shortest_ttl_ms: self.shortest_ttl_ms.into_iter().chain(other.shortest_ttl_ms).min(),
        }
    }
}
