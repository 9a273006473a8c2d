//! A limit on the rate at which clients can make a node write to its log.

use std::time::{Duration, Instant};

const LINES_A_SECOND: u32 = 100;

/// Lets through 100 log lines a second, and counts the others.
#[derive(Debug, Default)]
pub struct LogLimit {
    /// When the current second began, and the lines written since.
    second: Option<(Instant, u32)>,
    dropped: u64,
}

impl LogLimit {
    /// None if a line at `now` must be dropped. Otherwise, how many have been since the last was written.
    pub fn admit(&mut self, now: Instant) -> Option<u64> {
        self.second.take_if(|(since, _)| now - *since > Duration::from_secs(1));
        let (_, lines) = self.second.get_or_insert((now, 0));
        if *lines == LINES_A_SECOND {
            self.dropped += 1;
            return None;
        }
        *lines += 1;
        Some(std::mem::take(&mut self.dropped))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_line_after_a_flood_tells_how_many_were_dropped() {
        let (mut limit, start) = (LogLimit::default(), Instant::now());
        let flood = (0..250).filter_map(|ms| limit.admit(start + Duration::from_millis(ms)));
        assert_eq!(Vec::from_iter(flood), [0; 100]);
        let later = start + Duration::from_millis(1001);
        assert_eq!([limit.admit(later), limit.admit(later)], [Some(150), Some(0)]);
    }
}
