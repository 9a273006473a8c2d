//! Lets a thread with many connections that hardly pipeline take their requests many at a time.
//!
//! Waking a thread costs as much as a small request does, and costs whoever wakes it as much again.
//! So when requests come thick and fast, each from another connection, a thread sleeps out the rest of
//! each round, where they do not wake it. A round is a small part of the time between one connection's
//! requests, so clients that wait for each answer are hardly slowed, and a few are not at all.

use std::time::Duration;

/// The kernel keeps to no shorter sleep, and a longer round would save little more.
const SHORTEST: Duration = Duration::from_micros(100);
const LONGEST: Duration = Duration::from_millis(1);
/// A round takes at most one such part of the time between a connection's requests.
const PARTS: u32 = 8;

/// The least time between the starts of two rounds, after a `period` with so many `reads` from so many
/// `connections`. Waiting is worth it if two requests or more will come meanwhile.
pub(super) fn round_length(period: Duration, reads: u32, connections: u32) -> Option<Duration> {
    let between_reads = period.checked_div(reads)?;
    let length = (between_reads * connections / PARTS).min(LONGEST);
    (length >= SHORTEST.max(2 * between_reads)).then_some(length)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_connections_with_many_requests_between_them_make_a_thread_wait() {
        let choose = |reads, from| round_length(Duration::from_millis(10), reads, from);
        assert_eq!(choose(200, 180), Some(LONGEST));
        assert_eq!(choose(500, 80), Some(Duration::from_micros(200)));
        for (reads, connections) in [(0, 0), (15, 15), (300, 1), (500, 30), (2000, 40)] {
            assert_eq!(choose(reads, connections), None, "{reads} from {connections}");
        }
    }
}
