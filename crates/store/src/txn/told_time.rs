//! The time that a transaction tells, if it has been [postponed](crate::Transaction::postpone).
//!
//! It must tell none before that by which it judges deadlines, and none after that at which it commits.
//! Those are the same, so its clock stands still. A script that waits for the clock would then never be
//! done in time, so it is interrupted, and must be run in another way.

use abreast_view::Interrupted;

/// A run that has missed its time is taken to wait for the clock if it has read it so often.
const READINGS_OF_A_WAIT: u32 = 4;

/// One run's clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ToldTime {
    time_ms: u64,
    readings: u32,
    pub(crate) is_awaited: bool,
}

impl ToldTime {
    pub(crate) fn at(time_ms: u64) -> Self {
        Self { time_ms, readings: 0, is_awaited: false }
    }

    /// What to tell while the node's clock says `clock_ms`.
    pub(crate) fn tell(&mut self, clock_ms: u64) -> Result<u64, Interrupted> {
        self.readings = self.readings.saturating_add(1);
        self.is_awaited |= clock_ms > self.time_ms && self.readings >= READINGS_OF_A_WAIT;
        if self.is_awaited { Err(Interrupted::Retry) } else { Ok(self.time_ms.max(clock_ms)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_stands_still_and_interrupts_a_run_that_waits_for_it() {
        let mut told = ToldTime::at(500);
        assert_eq!([100, 200, 300, 400, 500].map(|ms| told.tell(ms)), [Ok(500); 5]);
        assert_eq!(ToldTime::at(500).tell(600), Ok(600));
        assert_eq!(told.tell(501), Err(Interrupted::Retry));
    }
}
