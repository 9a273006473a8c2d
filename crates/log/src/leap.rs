//! Where positions go on when the log's end has been lost, as after a restore or an accepted loss.
//!
//! Clients may hold positions of records that no surviving log has, and nothing that survives says
//! how far those went. But every history obeys one clock, and none logs [`POSITIONS_PER_MS`] for long.
//! So the clock names a position that no history has reached, and a later leap names a higher one.
//! `journal/decisions/positions-never-repeat.md` has the alternatives.

use crate::Position;

/// Four million a second, which is several times what a primary can log.
const POSITIONS_PER_MS: u64 = 1 << 12;
/// The start of 2026, in milliseconds since 1970. It stands for position 0.
const ORIGIN_MS: u64 = 1_767_225_600_000;
/// No clock takes positions further, so they stay exact in a double. A right one gets here in 2087.
const MOST_BY_CLOCK: u64 = (1 << 53) - (1 << 50);

impl Position {
    /// The fewest positions that a leap passes over.
    const LEAST_LEAP: u64 = 1 << 20;

    /// A position beyond all that can have been given out by `now_ms`, if this one was the last at
    /// `then_ms`. Both are times since 1970.
    pub fn leap(self, then_ms: u64, now_ms: u64) -> Self {
        let since =
            |ms: u64| now_ms.max(then_ms).saturating_sub(ms).saturating_mul(POSITIONS_PER_MS);
        // The second is the greater only if an earlier leap went by a clock that was ahead.
        let by_clock = since(ORIGIN_MS).max(self.0.saturating_add(since(then_ms)));
        Self(by_clock.min(MOST_BY_CLOCK).max(self.0)) + Self::LEAST_LEAP
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: u64 = 3_600_000;
    const YEAR_MS: u64 = 365 * 24 * HOUR_MS;
    const MONDAY_MS: u64 = ORIGIN_MS + YEAR_MS;
    /// An hour of three million writes a second.
    const BUSY_HOUR: u64 = 3000 * HOUR_MS;

    #[test]
    fn it_passes_every_history_that_went_on_from_any_archive() {
        let hour = |hours: u64| MONDAY_MS + hours * HOUR_MS;
        let archives = [(Position(9), hour(0)), (Position(9) + BUSY_HOUR, hour(1))];
        let mut reached = Position(9) + 2 * BUSY_HOUR;
        for (hours, archive) in (2..).zip([1, 0, 0, 1, 1]) {
            let (end, then_ms) = archives[archive];
            let start = end.leap(then_ms, hour(hours));
            assert!(start > reached, "restore at hour {hours}");
            reached = start + BUSY_HOUR;
        }
    }

    #[test]
    fn it_passes_a_history_that_leapt_by_a_clock_which_was_ahead() {
        let archived = Position(9).leap(MONDAY_MS, MONDAY_MS + YEAR_MS);
        assert!(archived.leap(MONDAY_MS, MONDAY_MS + HOUR_MS) > archived + BUSY_HOUR);
    }

    #[test]
    fn whatever_the_clock_says_it_goes_forward_and_fits_in_a_double() {
        for now_ms in [0, MONDAY_MS - 1, MONDAY_MS + 500 * YEAR_MS, u64::MAX] {
            let once = Position(9).leap(MONDAY_MS, now_ms);
            let twice = once.leap(0, now_ms);
            assert!(Position(9) < once && once < twice && twice.0 + (1 << 49) < 1 << 53);
        }
    }
}
