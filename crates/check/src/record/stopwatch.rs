//! The one clock that every promise is judged by.
//!
//! It is monotonic, and it also counts a pause of the whole machine, which shows only as a step
//! forward of the time of day. So keys must expire during such a pause, and no read may be stale
//! for it. A step back changes nothing, and so gives no key more time.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Instant, UNIX_EPOCH};

use crate::history::Micros;

pub(super) struct Stopwatch {
    start: Instant,
    /// The time of day, no earlier than `start`.
    origin: Micros,
    /// The most that the time of day has gained on the monotonic clock.
    missed: AtomicU64,
}

impl Stopwatch {
    pub(super) fn start() -> Self {
        Self { start: Instant::now(), origin: time_of_day(), missed: 0.into() }
    }

    /// The time of day is read first, so that a thread that stops in between sees no gain.
    pub(super) fn now(&self) -> Micros {
        self.reading(time_of_day(), self.start.elapsed().as_micros() as Micros)
    }

    pub(super) fn time_of_day(&self, reading: Micros) -> Micros {
        self.origin + reading
    }

    fn reading(&self, time_of_day: Micros, elapsed: Micros) -> Micros {
        let gain = time_of_day.saturating_sub(self.origin + elapsed);
        elapsed + self.missed.fetch_max(gain, SeqCst).max(gain)
    }
}

pub(super) fn time_of_day() -> Micros {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as Micros
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_forward_counts_as_time_and_a_step_back_does_not() {
        let clock = Stopwatch::start();
        let read = |(wall, elapsed)| clock.reading(clock.origin + wall, elapsed);
        assert_eq!([(10, 10), (520, 20), (30, 30), (0, 40)].map(read), [10, 520, 530, 540]);
    }
}
