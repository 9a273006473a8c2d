//! What a request needs of the clock, and what streams' times count from.

use std::num::NonZeroU64;

use abreast_log::varint;

use crate::{ByName, Interrupted, RESERVED_PREFIX, View};

/// The reserved key whose one member keeps the [stream offset](stream_offset_ms) through a reset of
/// the clock. A wipe deletes it, together with every time that depends on it.
pub const STREAM_OFFSET: &[u8] = &[RESERVED_PREFIX, 0x10, 0x30];
const FIELD: &[u8] = b"o";

/// What to add to a time in a stream's group to get the log's time. It is the
/// [clock offset](View::clock_offset_ms), as that was before any [reset](keep_stream_offset).
pub fn stream_offset_ms(view: &mut dyn View) -> Result<u64, Interrupted> {
    let mut offset_ms = view.clock_offset_ms();
    // The clock offset only rises.
    if offset_ms > 0 {
        view.peek(STREAM_OFFSET, FIELD, &mut |mut value| {
            offset_ms = varint::take(&mut value).expect("the stream offset is a varint");
        })?;
    }
    Ok(offset_ms)
}

/// Keeps the stream offset as it is, in [`STREAM_OFFSET`], which must have been declared. This must be
/// logged before the clock offset changes.
pub fn keep_stream_offset(view: &mut dyn View) -> Result<(), Interrupted> {
    let mut value = Vec::new();
    varint::put(&mut value, stream_offset_ms(view)?);
    view.put(STREAM_OFFSET, FIELD, &value);
    Ok(())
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
