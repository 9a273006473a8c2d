//! Lets a thread with many connections take their requests many at a time.
//!
//! Waking a thread costs as much as a small request does, and costs whoever wakes it as much again.
//! So when requests come thick and fast, each from another connection, a thread sleeps out the rest of
//! each round, where they do not wake it. A round is a small part of the time between one connection's
//! requests, so clients that wait for each answer are hardly slowed, and a few are not at all.
//!
//! While cores are scarce it is a larger part for connections that send seldom, since the work that this
//! saves is then what others wait for. journal/decisions/rounds.md has the measurements.

use std::time::Duration;

/// The kernel keeps to no shorter sleep.
const SHORTEST: Duration = Duration::from_micros(100);
/// A write meets two sleeps, one before it runs and one before its reply. Any other request meets one.
const MOST_DELAY: Duration = Duration::from_millis(2);
/// A round takes at most one such part of the time between a connection's requests.
const PARTS: u32 = 8;
const PARTS_WHILE_SCARCE: u32 = 3;
/// Connections that send more often than this probably wait for each answer, and would lose that part of their rate.
const SELDOM: Duration = Duration::from_millis(4);
/// Cores are scarce if the thread waits for one for this share of the time that it works.
const SCARCE: f32 = 0.08;
/// Each period's share of the averages of those two times.
const WEIGHT: f32 = 1.0 / 32.0;

/// What a thread did in one period.
#[derive(Clone, Copy, Debug)]
pub(super) struct Traffic {
    pub(super) period: Duration,
    pub(super) busy: Duration,
    /// How long it has waited for a core since it began.
    pub(super) queued_in_all: Duration,
    pub(super) reads: u32,
    /// How many connections those reads were from.
    pub(super) connections: u32,
    pub(super) has_writes: bool,
}

/// Chooses the lengths of one thread's rounds.
#[derive(Debug, Default)]
pub(super) struct Coalescer {
    queued_in_all: Duration,
    /// Averages of the seconds in a period.
    queued: f32,
    busy: f32,
}

impl Coalescer {
    /// The least time between the starts of two rounds, in the period after `last`. Waiting is worth
    /// it if two requests or more will come meanwhile.
    pub(super) fn round_length(&mut self, last: Traffic) -> Option<Duration> {
        let before = std::mem::replace(&mut self.queued_in_all, last.queued_in_all);
        let queued = last.queued_in_all.saturating_sub(before);
        self.queued += WEIGHT * (queued.as_secs_f32() - self.queued);
        self.busy += WEIGHT * (last.busy.as_secs_f32() - self.busy);
        let longest = MOST_DELAY / (1 + u32::from(last.has_writes));
        let between_reads = last.period.checked_div(last.reads)?;
        let between_requests = between_reads * last.connections;
        let is_stretched = self.queued > SCARCE * self.busy && between_requests >= SELDOM;
        let parts = if is_stretched { PARTS_WHILE_SCARCE } else { PARTS };
        let length = (between_requests / parts).min(longest);
        (length >= SHORTEST.max(2 * between_reads)).then_some(length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The microseconds of a round, after a second of half-busy periods of 10 ms in each of which the
    /// thread waited `queued_us` for a core.
    fn settle(reads: u32, connections: u32, has_writes: bool, queued_us: u64) -> Option<u128> {
        let (period, mut coalescer) = (Duration::from_millis(10), Coalescer::default());
        let mut length = None;
        for number in 0..100 {
            let (busy, queued_in_all) = (period / 2, Duration::from_micros(number * queued_us));
            let last = Traffic { period, busy, queued_in_all, reads, connections, has_writes };
            length = coalescer.round_length(last);
        }
        length.map(|length| length.as_micros())
    }

    #[test]
    fn only_many_connections_with_many_requests_between_them_make_a_thread_wait() {
        assert_eq!(settle(200, 180, true, 0), Some(1000));
        assert_eq!(settle(500, 80, true, 0), Some(200));
        for (reads, connections) in [(0, 0), (15, 15), (300, 1), (500, 30), (2000, 40)] {
            assert_eq!(settle(reads, connections, true, 0), None, "{reads} from {connections}");
        }
    }

    #[test]
    fn rounds_are_longer_while_cores_are_scarce_but_not_for_a_few_clients() {
        assert_eq!([100, 1000].map(|us| settle(40, 32, false, us)), [Some(1000), Some(2000)]);
        assert_eq!(settle(40, 32, true, 1000), Some(1000));
        for (reads, connections) in [(1, 1), (300, 1), (40, 5)] {
            assert_eq!(settle(reads, connections, false, 5000), None, "{reads} from {connections}");
        }
    }

    #[test]
    fn clients_that_send_often_get_no_longer_rounds_while_cores_are_scarce() {
        for has_writes in [false, true] {
            assert_eq!([0, 5000].map(|us| settle(400, 64, has_writes, us)), [Some(200); 2]);
        }
    }
}
