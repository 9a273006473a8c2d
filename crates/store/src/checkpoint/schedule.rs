//! How fast a checkpoint should go.
//!
//! Checkpoints fall at the same position on every node. Done as fast as they could be, they would
//! take the disk from the log and cores from clients in bursts, everywhere at once. So each goes
//! only a little faster than records arrive, on no more threads than that takes. One that has
//! fallen behind catches up gently, since a rush would hurt clients as much as what held it up.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::key::SHARDS;

/// The most threads that write one checkpoint.
pub(crate) const MOST_THREADS: usize = 8;

/// How many times as fast as records arrive a checkpoint goes, while it is on time and while not.
const ON_TIME: f64 = 1.15;
const LATE: f64 = 1.5;
/// About how many ordinary records one thread can checkpoint in a second.
const THREAD_RATE: f64 = 400_000.0;
/// Nobody would notice the difference if it went slower than this.
const SLOWEST_RATE: f64 = 70_000.0;
/// Shorter waits are put off until they add up.
const SHORTEST_SLEEP: Duration = Duration::from_millis(2);
/// Time lost beyond this is not made up at once.
const MOST_CREDIT: Duration = Duration::from_millis(20);

pub(crate) struct Schedule {
    records: f64,
    /// How many of them arrived in a second.
    past_rate: f64,
    /// When the last of them did.
    made: Instant,
    progress: Mutex<Progress>,
}

struct Progress {
    shards: usize,
    next_turn: Instant,
}

impl Schedule {
    /// For `records` that arrived in the `interval` before `made`.
    pub(crate) fn new(records: u64, interval: Duration, made: Instant) -> Self {
        let past_rate = (records as f64 / interval.as_secs_f64()).max(SLOWEST_RATE);
        let progress = Progress { shards: 0, next_turn: made }.into();
        Self { records: records as f64, past_rate, made, progress }
    }

    /// How many threads it takes, now that `arrived` records have come since its last.
    pub(crate) fn threads(&self, arrived: u64) -> usize {
        let wanted = self.rate(arrived, Instant::now()) * LATE / THREAD_RATE;
        // A viral album's shard can keep one for seconds.
        (wanted.ceil() as usize).clamp(2, MOST_THREADS)
    }

    pub(crate) fn wait_for_next_shard(&self, arrived: u64) {
        let wait = self.take_turn(arrived, Instant::now());
        if wait > SHORTEST_SLEEP {
            std::thread::sleep(wait);
        }
    }

    fn take_turn(&self, arrived: u64, now: Instant) -> Duration {
        let (a_shard, mut progress) = (self.records / SHARDS as f64, self.progress.lock());
        let is_late = arrived as f64 > a_shard * progress.shards as f64 / ON_TIME;
        let rate = self.rate(arrived, now) * if is_late { LATE } else { ON_TIME };
        let turn = progress.next_turn.max(now.checked_sub(MOST_CREDIT).unwrap_or(now));
        progress.next_turn = turn + Duration::from_secs_f64(a_shard / rate);
        progress.shards += 1;
        turn - now
    }

    /// Records a second, before the checkpoint or since, whichever is more.
    fn rate(&self, arrived: u64, now: Instant) -> f64 {
        let elapsed = (now - self.made).max(Duration::from_millis(100));
        self.past_rate.max(arrived as f64 / elapsed.as_secs_f64())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds of work in a checkpoint of ten seconds' records, begun `late` while `rate` arrive.
    fn seconds(late: u64, rate: f64) -> f64 {
        let made = Instant::now();
        let schedule = Schedule::new(4_000_000, Duration::from_secs(10), made);
        let began = made + Duration::from_secs(late);
        let turn = |now: Instant, _| {
            now + schedule.take_turn(((now - made).as_secs_f64() * rate) as u64, now)
        };
        ((0..SHARDS).fold(began, turn) - began).as_secs_f64()
    }

    #[test]
    fn it_keeps_a_little_ahead_of_the_log_and_catches_up_gently() {
        let is_about = |seconds: f64, expected: f64| (seconds - expected).abs() < 0.1;
        assert!(is_about(seconds(0, 400_000.0), 10.0 / ON_TIME));
        assert!(is_about(seconds(0, 0.0), 10.0 / ON_TIME));
        assert!(is_about(seconds(0, 800_000.0), 5.0 / ON_TIME));
        assert!(is_about(seconds(9, 400_000.0), 10.0 / LATE));
    }

    #[test]
    fn threads_follow_the_rate() {
        let threads =
            |records, interval| Schedule::new(records, interval, Instant::now()).threads(0);
        assert_eq!(threads(400_000, Duration::from_secs(1)), 2);
        assert_eq!(threads(1_500_000, Duration::from_secs(1)), 6);
        assert_eq!(threads(1, Duration::ZERO), MOST_THREADS);
    }
}
