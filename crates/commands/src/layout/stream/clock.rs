//! The times in a stream's groups: when each entry was delivered, and when each consumer was seen.
//!
//! A delivery is a lease, so it is dated as a time to live is: it counts from the later of two clocks,
//! ages by the earlier, and needs them to agree. Commands work in the log's time, which never goes back.
//!
//! What is stored is a time of day, as release 0.3 reads it. The clock offset that this goes with is
//! stored where that release ignores it, so that a reset of the clock does not move it.

use abreast_view::{ClockUse, Interrupted, View, former_offset_ms};

/// No stamp is further ahead of a view's time, unless the clock has been reset since.
const MOST_AHEAD_MS: u64 = 5000;

/// The present, in the log's time.
#[derive(Clone, Copy)]
pub(crate) struct Now {
    earliest_ms: u64,
    /// What to date a delivery or a consumer with.
    pub(crate) stamp_ms: u64,
}

impl Now {
    pub(crate) fn read(view: &mut dyn View) -> Self {
        view.require_clock(ClockUse::READS_TIME);
        Self { earliest_ms: view.now_ms(), stamp_ms: view.count_from_ms() }
    }

    /// What to make an entry's ID of. IDs never come back, so no jump of a clock may take them far.
    pub(crate) fn id_ms(self) -> u64 {
        self.stamp_ms.min(self.earliest_ms + MOST_AHEAD_MS)
    }

    /// How long ago a time was.
    pub(crate) fn idle_ms(self, time_ms: u64) -> u64 {
        self.earliest_ms.saturating_sub(time_ms)
    }
}

/// How far the log's time is ahead of the time of day. It is zero unless the clock has been reset.
#[derive(Clone, Copy)]
pub(crate) struct Lead(pub(super) u64);

impl Lead {
    pub(crate) fn read(view: &dyn View) -> Self {
        Self(view.clock_offset_ms())
    }

    /// That of a time of day which was stored without one. Of those that it can have had, this is the
    /// greatest, so nothing seems older than it is.
    pub(super) fn of(view: &mut dyn View, time_of_day_ms: u64) -> Result<Self, Interrupted> {
        let lead = Self::read(view);
        match lead.0 > 0 && lead.log_time_ms(time_of_day_ms) > view.count_from_ms() + MOST_AHEAD_MS
        {
            true => former_offset_ms(view).map(Self),
            false => Ok(lead),
        }
    }

    pub(crate) fn time_of_day_ms(self, log_time_ms: u64) -> u64 {
        log_time_ms.saturating_sub(self.0)
    }

    pub(crate) fn log_time_ms(self, time_of_day_ms: u64) -> u64 {
        time_of_day_ms.saturating_add(self.0)
    }
}
