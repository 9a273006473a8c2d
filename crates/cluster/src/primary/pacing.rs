//! When to seal the next batch. This file does no I/O and reads no clock.
//!
//! Every batch costs a sync and a round trip on each node, so under load the sealer keeps a *pace*:
//! it waits between seals, for longer as the rate grows. But clients that wait for their replies send
//! nothing during that wait, and the pace would then be all that limits them.
//!
//! The sealer cannot see what clients wait for, so it watches the last quarter of each wait. If arrivals
//! keep stalling there, it seals eagerly for a while. Then it keeps the pace once,
//! to see whether that is still right. journal/decisions/sealing.md has the measurements.

use std::time::Duration;

use abreast_log::Position;
use abreast_replication::Time;

/// The longest that a record waits to be sealed.
pub(crate) const MAX_PACE: Duration = Duration::from_millis(4);
/// The rate, in records a second, that earns the whole [`MAX_PACE`]. Lower rates wait in proportion,
/// so a light load waits less than a sync takes anyway.
const FULL_PACE_RATE: f64 = 500_000.0;
/// The rate is measured over this much time.
const RATE_PERIOD: Duration = Duration::from_millis(50);
/// Arrivals have stalled if the last quarter of a wait brought no more than one record in this many.
const STALL_SHARE: u64 = 16;
/// Bursts from clients that wait for nothing can look like a few stalls in a row.
const CHANCE_STALLS: u32 = 3;
/// A wait with no stall cancels this many stalls.
const STALLS_A_MISS: u32 = 2;
/// A look wakes the sealer once more. So while there are no stalls, it watches one wait in this many.
const SEALS_A_LOOK: u64 = 8;
/// Each further stall doubles the eager period, up to this many times. That is 32 paces.
const MAX_DOUBLINGS: u32 = 5;
/// Eager seals are at most this many times as frequent as paced ones, however quick the disk is.
const EAGER_SEALS_A_PACE: u32 = 8;

/// When the next seal is due.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Schedule {
    /// When to count the records for [`Pacer::observe`], unless the seal is eager.
    pub(crate) look_at: Option<Time>,
    pub(crate) seal_at: Time,
}

/// Chooses the times of one epoch's seals.
#[derive(Debug)]
pub(crate) struct Pacer {
    /// When the last seal began, and where it ended.
    sealed: (Time, Position),
    /// The same for the seal that began the current measurement of the rate.
    measured: (Time, Position),
    pace: Duration,
    seals: u64,
    /// How many of the latest waits have ended in a stall, less those that have been cancelled.
    stalls: u32,
    eager_until: Time,
}

impl Pacer {
    pub(crate) fn new(now: Time, end: Position) -> Self {
        let sealed = (now, end);
        Self {
            sealed,
            measured: sealed,
            pace: Duration::ZERO,
            seals: 0,
            stalls: 0,
            eager_until: now,
        }
    }

    pub(crate) fn schedule(&self) -> Schedule {
        let last = self.sealed.0;
        if last < self.eager_until {
            return Schedule { look_at: None, seal_at: last + self.pace / EAGER_SEALS_A_PACE };
        }
        let looks = self.stalls > 0 || self.seals.is_multiple_of(SEALS_A_LOOK);
        Schedule { look_at: looks.then(|| last + self.pace * 3 / 4), seal_at: last + self.pace }
    }

    /// Takes the last assigned position at both times of a [`Schedule`].
    pub(crate) fn observe(&mut self, now: Time, at_look: Position, at_seal: Position) {
        let (late, all) = (at_seal.0 - at_look.0, at_seal.0 - self.sealed.1.0);
        if late * STALL_SHARE > all {
            self.stalls = self.stalls.saturating_sub(STALLS_A_MISS);
            return;
        }
        self.stalls = (self.stalls + 1).min(CHANCE_STALLS + MAX_DOUBLINGS);
        if let doublings @ 1.. = self.stalls.saturating_sub(CHANCE_STALLS) {
            self.eager_until = now + self.pace * (1 << doublings);
        }
    }

    /// Notes a seal that began at `now`, and took the records through `end`.
    pub(crate) fn note_seal(&mut self, now: Time, end: Position) {
        (self.sealed, self.seals) = ((now, end), self.seals + 1);
        let (period, records) = (now - self.measured.0, end.0 - self.measured.1.0);
        if period >= RATE_PERIOD {
            let rate = records as f64 / period.as_secs_f64();
            self.pace = MAX_PACE.mul_f64((rate / FULL_PACE_RATE).min(1.0));
            self.measured = self.sealed;
        }
    }

    /// The end of the last seal.
    pub(crate) fn sealed(&self) -> Position {
        self.sealed.1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Seals for a second, and returns the number of seals and of records. `arrived` says how many
    /// records come between the last seal's time and a later one. The first comes `delay` after that seal.
    fn run(pacer: &mut Pacer, delay: Duration, arrived: impl Fn(Time, Time) -> u64) -> (u64, u64) {
        let ((start, first), mut seals) = (pacer.sealed, 0);
        while pacer.sealed.0 < start + SECOND {
            let ((last, end), Schedule { look_at, seal_at }) = (pacer.sealed, pacer.schedule());
            let (now, assigned) = (seal_at.max(last + delay), |at| end + arrived(last, at));
            if let Some(look_at) = look_at.filter(|at| *at > last + delay) {
                pacer.observe(now, assigned(look_at), assigned(now));
            }
            pacer.note_seal(now, assigned(now));
            seals += 1;
        }
        (seals, pacer.sealed.1.0 - first.0)
    }

    /// 1,600 writes, which are sent again a millisecond after their seal.
    fn closed_loop(pacer: &mut Pacer) -> (u64, u64) {
        run(pacer, Duration::from_millis(1), |_, _| 1600)
    }

    /// 400,000 writes a second, in a burst every 0.5 ms.
    fn open_loop(pacer: &mut Pacer) -> (u64, u64) {
        let bursts = |at: Time| at.as_micros() as u64 / 500;
        run(pacer, Duration::from_micros(500), |from, to| 200 * (bursts(to) - bursts(from)))
    }

    #[test]
    fn clients_that_wait_for_their_replies_are_not_held_to_the_pace() {
        let mut pacer = Pacer::new(Time::ZERO, Position::ZERO);
        let (_, records) = closed_loop(&mut pacer);
        assert!(records > 1_500_000, "{records} of 1,600,000");
    }

    #[test]
    fn the_pace_is_kept_again_once_arrivals_stop_stalling() {
        let mut pacer = Pacer::new(Time::ZERO, Position::ZERO);
        closed_loop(&mut pacer);
        let seals = [(); 2].map(|()| open_loop(&mut pacer).0);
        assert!(seals[0] < 550 && seals[1] < 320, "{seals:?}");
    }
}
