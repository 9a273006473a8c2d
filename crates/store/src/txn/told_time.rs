//! The time that a transaction tells, if it has been [postponed](crate::Transaction::postpone).
//!
//! It must tell none before that by which it judges deadlines, and should tell none after that at which
//! it commits. Those are the same, so its clock stands still. But a script that waits for the clock
//! would then never be done in time. Once one is seen to do that, its later runs get a clock that runs on.

use abreast_view::Interrupted;

/// A run that has missed its time is taken to wait for the clock if it has read it so often.
const READINGS_OF_A_WAIT: u32 = 4;

/// One run's clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct ToldTime {
    /// Whether this run or an earlier one was seen to wait for it.
    runs_on: bool,
    /// How far it is ahead of the node's, if it runs on and has been read.
    lead_ms: Option<u64>,
    readings: u32,
    latest_ms: u64,
}

impl ToldTime {
    /// For the next run, which is postponed to `time_ms`.
    pub(crate) fn restarted(self, time_ms: u64) -> Self {
        Self { runs_on: self.runs_on, latest_ms: time_ms, ..Self::default() }
    }

    /// What to tell while the node's clock says `clock_ms`.
    pub(crate) fn tell(&mut self, clock_ms: u64) -> Result<u64, Interrupted> {
        self.readings = self.readings.saturating_add(1);
        if self.runs_on {
            let lead_ms = *self.lead_ms.get_or_insert(self.latest_ms.saturating_sub(clock_ms));
            self.latest_ms = self.latest_ms.max(clock_ms + lead_ms);
        } else if clock_ms > self.latest_ms && self.readings >= READINGS_OF_A_WAIT {
            self.runs_on = true;
            return Err(Interrupted::Retry);
        }
        Ok(self.latest_ms.max(clock_ms))
    }

    /// The run's reply must wait for this time, since it may have been told.
    pub fn latest_ms(self) -> u64 {
        self.latest_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_stands_still_unless_an_earlier_run_has_waited_for_it() {
        let mut first = ToldTime::default().restarted(500);
        assert_eq!([100, 200, 300, 400, 500].map(|ms| first.tell(ms)), [Ok(500); 5]);
        assert_eq!(first.restarted(500).tell(600), Ok(600));
        assert_eq!(first.tell(501), Err(Interrupted::Retry));
        let mut next = first.restarted(1000);
        assert_eq!([600, 700].map(|ms| next.tell(ms)), [Ok(1000), Ok(1100)]);
        assert_eq!(next.latest_ms(), 1100);
    }
}
