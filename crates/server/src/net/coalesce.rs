//! Lets a thread with many connections that hardly pipeline take their requests several at a time.
//!
//! Waking a thread costs as much as a small request does, and costs whoever wakes it as much again.
//! So when requests come thick and fast, each from another connection, a thread that has run out of
//! work naps where they do not wake it. The nap is a small part of the time between one connection's
//! requests, so clients that wait for each answer are hardly slowed, and a few are not at all.

use std::cell::RefCell;
use std::time::{Duration, Instant};

/// How long traffic is watched before the nap is chosen again.
const PERIOD: Duration = Duration::from_millis(10);
/// The kernel keeps to no shorter one, and a longer one would save little more.
const SHORTEST: Duration = Duration::from_micros(50);
const LONGEST: Duration = Duration::from_micros(250);
/// A nap takes at most one such part of the time between a connection's requests.
const PARTS: u32 = 16;

thread_local!(static PRESENT: RefCell<Period> = RefCell::new(Period::new(1, None)));

struct Period {
    number: u64,
    began: Instant,
    reads: u32,
    connections: u32,
    nap: Option<Duration>,
}

impl Period {
    fn new(number: u64, nap: Option<Duration>) -> Self {
        Self { number, began: Instant::now(), reads: 0, connections: 0, nap }
    }
}

/// One connection's part in the count: the number of the period in which it was last read.
#[derive(Default)]
pub(crate) struct Visitor(u64);

impl Visitor {
    pub(crate) fn note_read(&mut self) {
        PRESENT.with_borrow_mut(|period| {
            period.reads = period.reads.saturating_add(1);
            period.connections += u32::from(self.0 != period.number);
            self.0 = period.number;
        });
    }
}

/// For a thread that is about to wait for its sockets.
pub(crate) fn nap_if_crowded() {
    let nap = PRESENT.with_borrow_mut(|period| {
        let length = period.began.elapsed();
        if length >= PERIOD {
            let nap = choose(length, period.reads, period.connections);
            *period = Period::new(period.number + 1, nap);
        }
        period.nap
    });
    nap.into_iter().for_each(std::thread::sleep);
}

/// A nap is worth taking if two requests or more will come during it.
fn choose(period: Duration, reads: u32, connections: u32) -> Option<Duration> {
    let between_reads = period.checked_div(reads)?;
    let nap = (between_reads * connections / PARTS).min(LONGEST);
    (nap >= SHORTEST.max(2 * between_reads)).then_some(nap)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_connections_with_many_requests_between_them_bring_a_nap() {
        assert_eq!(choose(PERIOD, 200, 125), Some(LONGEST));
        assert_eq!(choose(PERIOD, 500, 80), Some(Duration::from_micros(100)));
        for (reads, connections) in [(0, 0), (50, 50), (300, 1), (300, 30), (2000, 40)] {
            assert_eq!(choose(PERIOD, reads, connections), None, "{reads} from {connections}");
        }
    }
}
