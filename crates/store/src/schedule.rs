//! How fast a checkpoint should go.
//!
//! Checkpoints fall at the same position on every node. Done as fast as they could be, they would
//! take the disk from the log and cores from clients in bursts, everywhere at once. So each is
//! spread over most of the time until the next is expected, on no more threads than that takes.
//! If records come faster than they did, it speeds up with them.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use crate::key::{PARTS, SHARDS};

/// About what one thread needs to checkpoint one ordinary record.
const WORK_A_RECORD: Duration = Duration::from_micros(2);
/// Nobody would notice the difference if it went slower than this.
const LONGEST_A_RECORD: Duration = Duration::from_micros(12);
/// How much of the time until the next checkpoint is used. The rest is for catching up.
const SHARE: f64 = 0.8;
/// Shorter waits are put off until they add up.
const SHORTEST_SLEEP: Duration = Duration::from_millis(2);

pub(crate) struct Schedule {
    records: u64,
    began: Instant,
    /// The time from one shard to the next.
    step: Duration,
    visited: AtomicU32,
    threads: usize,
}

impl Schedule {
    /// For `records` that took `interval` to arrive. If somebody is `waiting`, it does not dawdle.
    pub(crate) fn new(records: u64, interval: Duration, waiting: bool) -> Self {
        let time = interval.mul_f64(SHARE).min(LONGEST_A_RECORD.mul_f64(records as f64));
        let step = if waiting { Duration::ZERO } else { time / SHARDS as u32 };
        let threads = WORK_A_RECORD.mul_f64(records as f64).div_duration_f64(time).ceil() as usize;
        Self { records, began: Instant::now(), step, visited: 0.into(), threads }
    }

    /// The threads to have at work while `due` checkpoints, counting this one, are to be done.
    pub(crate) fn threads(&self, due: usize) -> usize {
        let to_catch_up = if due > 2 { PARTS } else { due + 1 };
        self.threads.max(to_catch_up).min(PARTS)
    }

    /// `arrived` is how many records have come since the checkpoint's last.
    pub(crate) fn wait_for_next_shard(&self, arrived: u64) {
        let visited = self.visited.fetch_add(1, Ordering::Relaxed);
        let wait = self.wait(visited, self.began.elapsed(), arrived);
        if wait > SHORTEST_SLEEP {
            std::thread::sleep(wait);
        }
    }

    fn wait(&self, visited: u32, elapsed: Duration, arrived: u64) -> Duration {
        let done = f64::from(visited) / SHARDS as f64;
        if arrived as f64 > done * SHARE * self.records as f64 {
            return Duration::ZERO;
        }
        // It may be far ahead of the clock, and records may come quickly again.
        let longest = (self.step * PARTS as u32).max(2 * SHORTEST_SLEEP);
        (self.step * visited).saturating_sub(elapsed).min(longest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn threads_follow_the_rate_and_the_backlog() {
        let at_rate = |records| Schedule::new(records, SECOND, false);
        assert_eq!(at_rate(400_000).threads(1), 2);
        assert_eq!(at_rate(2_200_000).threads(1), 6);
        assert_eq!(at_rate(10).threads(3), PARTS);
        assert_eq!(Schedule::new(1, Duration::ZERO, false).threads(1), PARTS);
    }

    #[test]
    fn it_keeps_up_with_the_clock_and_with_the_log() {
        let (schedule, half) = (Schedule::new(1_000_000, 10 * SECOND, false), SHARDS as u32 / 2);
        assert!(!schedule.wait(half, 3 * SECOND, 300_000).is_zero());
        assert!(schedule.wait(half, 5 * SECOND, 300_000).is_zero());
        assert!(schedule.wait(half, 3 * SECOND, 500_000).is_zero());
    }
}
