//! How fast a checkpoint should go.
//!
//! Checkpoints fall at the same position on every node. Done as fast as they could be, they would
//! take cores from clients in bursts, everywhere at once. So each is spread over most of the time
//! until the next is expected, on no more threads than that takes.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use crate::checkpoint::PARTS;
use crate::key::SHARDS;

/// About what one thread needs to checkpoint one ordinary record.
const WORK_A_RECORD: Duration = Duration::from_micros(2);
/// Shorter waits are put off until they add up.
const SHORTEST_SLEEP: Duration = Duration::from_millis(2);

pub(crate) struct Schedule {
    began: Instant,
    /// The time from one shard to the next.
    step: Duration,
    visited: AtomicU32,
    threads: usize,
}

impl Schedule {
    /// For `records` that took `interval` to arrive. If somebody is `waiting`, it does not dawdle.
    pub(crate) fn new(records: u64, interval: Duration, waiting: bool) -> Self {
        let (work, time) = (WORK_A_RECORD.mul_f64(records as f64), interval.mul_f64(0.85));
        let step = if waiting { Duration::ZERO } else { time.min(work) / SHARDS as u32 };
        let threads = work.div_duration_f64(time).ceil() as usize;
        Self { began: Instant::now(), step, visited: 0.into(), threads }
    }

    /// The threads to have at work while `due` checkpoints, counting this one, are to be done.
    pub(crate) fn threads(&self, due: usize) -> usize {
        let to_catch_up = if due > 2 { PARTS } else { due + 1 };
        self.threads.max(to_catch_up).min(PARTS)
    }

    pub(crate) fn wait_for_next_shard(&self) {
        let turn = self.began + self.step * self.visited.fetch_add(1, Ordering::Relaxed);
        let early = turn - Instant::now();
        if early > SHORTEST_SLEEP {
            std::thread::sleep(early);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_follow_the_rate_and_the_backlog() {
        let at_rate = |records| Schedule::new(records, Duration::from_secs(1), false);
        assert_eq!(at_rate(400_000).threads(1), 2);
        assert_eq!(at_rate(2_500_000).threads(1), 6);
        assert_eq!(at_rate(10).threads(3), PARTS);
        assert_eq!(Schedule::new(1, Duration::ZERO, false).threads(1), PARTS);
    }
}
