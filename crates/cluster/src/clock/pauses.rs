//! Notices time that the monotonic clock has missed.
//!
//! A virtual machine that is paused does not count the pause on `CLOCK_BOOTTIME`, but its time of
//! day steps forward as it goes on. Such a step cannot be told from a clock that is being set, so
//! every one voids the lease and the freshness, which one round of heartbeats brings back.

use std::sync::atomic::{AtomicI64, Ordering::SeqCst};

use super::{DRIFT_DIVISOR, JITTER, MILLISECOND, Micros};

/// Watches how far the wall clock has gained on the monotonic clock, beyond the 5% by which leases
/// and freshness allow that one to be slow. So short pauses add up, and drift does not.
///
/// A thread can stop between its readings of the two clocks. They are read in the order that makes
/// this no alarm: a gain is measured with the wall clock first, and its limit with it last.
#[derive(Debug)]
pub(super) struct PauseWatch {
    /// Just above the least gain since the last pause.
    limit: AtomicI64,
}

/// The machine's clocks, or a test's.
pub(super) trait Clocks {
    fn monotonic(&self) -> Micros;
    fn wall(&self) -> Micros;
}

impl PauseWatch {
    pub(super) fn new() -> Self {
        Self { limit: Micros::MAX.into() }
    }

    /// Whether there has been a pause that [`Self::update`] has yet to deal with. If not, what that
    /// did about earlier ones can be seen from here on.
    #[inline]
    pub(super) fn is_pending(&self, clocks: &impl Clocks) -> bool {
        let (limit, wall) = (self.limit.load(SeqCst), clocks.wall());
        gain(wall, clocks.monotonic()) > limit
    }

    /// Calls `void` if there has been a pause. Only one thread at a time may call this.
    pub(super) fn update(&self, clocks: &impl Clocks, void: impl FnOnce()) {
        let (before, wall, after) = (clocks.monotonic(), clocks.wall(), clocks.monotonic());
        let (old, new) = (self.limit.load(SeqCst), gain(wall, before) + JITTER);
        let has_paused = gain(wall, after) > old;
        if has_paused {
            void();
        }
        // Every request reads it, so it is seldom written.
        if has_paused || new + MILLISECOND < old {
            self.limit.store(new, SeqCst);
        }
    }
}

#[inline]
fn gain(wall: Micros, monotonic: Micros) -> Micros {
    wall - monotonic - monotonic / DRIFT_DIVISOR
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[derive(Default)]
    struct Machine {
        monotonic: Cell<Micros>,
        wall: Cell<Micros>,
        /// How long the thread is stopped after each of its next readings.
        stops: Cell<Vec<Micros>>,
    }

    impl Machine {
        fn pass(&self, monotonic_ms: Micros, wall_ms: Micros) {
            self.monotonic.set(self.monotonic.get() + monotonic_ms * MILLISECOND);
            self.wall.set(self.wall.get() + wall_ms * MILLISECOND);
        }

        fn read(&self, clock: &Cell<Micros>) -> Micros {
            let (time, mut stops) = (clock.get(), self.stops.take());
            stops.pop().into_iter().for_each(|ms| self.pass(ms, ms));
            self.stops.set(stops);
            time
        }

        /// Whether a pause is noticed, which a request and an update must agree on.
        fn notices(&self, watch: &PauseWatch) -> bool {
            let (is_pending, mut is_void) = (watch.is_pending(self), false);
            watch.update(self, || is_void = watch.is_pending(self));
            assert_eq!((is_pending, watch.is_pending(self)), (is_void, false));
            is_void
        }
    }

    impl Clocks for Machine {
        fn monotonic(&self) -> Micros {
            self.read(&self.monotonic)
        }

        fn wall(&self) -> Micros {
            self.read(&self.wall)
        }
    }

    #[test]
    fn a_pause_is_noticed_after_any_drift_or_step_back_and_short_ones_add_up() {
        for (monotonic, wall) in [(1000, 1000), (1000, 1049), (1000, 950), (10, -3_600_000)] {
            let (machine, watch) = (Machine::default(), PauseWatch::new());
            for _ in 0..1000 {
                machine.pass(monotonic, wall);
                assert!(!machine.notices(&watch));
            }
            machine.pass(10, 30);
            assert!(machine.notices(&watch));
            let short = [(); 3].map(|()| {
                machine.pass(10, 15);
                machine.notices(&watch)
            });
            assert_eq!(short, [false, false, true]);
        }
    }

    #[test]
    fn a_thread_that_stops_between_two_readings_raises_no_alarm() {
        let (machine, watch) = (Machine::default(), PauseWatch::new());
        for reading in 0..8 {
            machine.stops.set([vec![5000], vec![0; reading]].concat());
            assert!(!machine.notices(&watch) && !machine.notices(&watch));
        }
    }
}
