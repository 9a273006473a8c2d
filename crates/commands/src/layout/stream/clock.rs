//! The times in a stream's groups: when each entry was delivered, and when each consumer was seen.
//!
//! A delivery is a lease, so it is dated as a time to live is: it counts from the later of two clocks,
//! ages by the earlier, and needs them to agree. Stored times run with the log's time, which never goes
//! back, and are converted only where a time of day comes in or goes out.

use abreast_view::{ClockUse, Interrupted, View, stream_offset_ms};

/// The present, as stored times.
#[derive(Clone, Copy)]
pub(crate) struct Now {
    earliest_ms: u64,
    /// What to date a delivery or a consumer with.
    pub(crate) stamp_ms: u64,
}

impl Now {
    pub(crate) fn read(view: &mut dyn View) -> Result<Self, Interrupted> {
        view.require_clock(ClockUse::READS_TIME);
        let offset_ms = stream_offset_ms(view)?;
        let [earliest_ms, stamp_ms] =
            [view.now_ms(), view.count_from_ms()].map(|ms| ms.saturating_sub(offset_ms));
        Ok(Self { earliest_ms, stamp_ms })
    }

    /// How long ago a stored time was.
    pub(crate) fn idle_ms(self, stored_ms: u64) -> u64 {
        self.earliest_ms.saturating_sub(stored_ms)
    }
}

/// How far stored times are ahead of times of day. It is zero unless the clock has been reset.
#[derive(Clone, Copy)]
pub(crate) struct Lead(u64);

impl Lead {
    pub(crate) fn read(view: &mut dyn View) -> Result<Self, Interrupted> {
        Ok(Self(view.clock_offset_ms().saturating_sub(stream_offset_ms(view)?)))
    }

    pub(crate) fn time_of_day_ms(self, stored_ms: u64) -> u64 {
        stored_ms.saturating_sub(self.0)
    }

    pub(crate) fn stored_ms(self, time_of_day_ms: u64) -> u64 {
        time_of_day_ms.saturating_add(self.0)
    }
}
