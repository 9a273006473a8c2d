//! The I/O governor: how fast checkpoints, compactions and transfers may go.
//!
//! Left alone, background work goes flat out and then rests, on every node at the same moment. Those
//! bursts take the disk from the log and cores from clients. Yet it must not fall behind either. So
//! each kind of work states its [`Backlog`]: how much is left, and how much more log may arrive before
//! that should be done. The governor knows how fast the log arrives, and allows the even rate that
//! meets the deadline. Work that falls behind has more left, and so speeds up by itself.
//!
//! For example, with 100 MB of log arriving a second, and 1,000 MB to checkpoint before another 850
//! have come, the checkpoint gets 118 MB a second.
//!
//! It has no clock and does no I/O. Callers pass in the time, and do the sleeping.

use std::time::Duration;

/// The log's rate is averaged over about this long.
const SMOOTHING: Duration = Duration::from_secs(1);
/// Time that work loses is not made up at once, beyond this much.
const MOST_CREDIT: Duration = Duration::from_millis(20);
/// How long background work leaves the disk to the log after one slow sync.
const YIELD: Duration = Duration::from_millis(50);
/// Bytes a second: about 30,000 writes of the photo workload.
const BUSY_LOG_RATE: f64 = 8e6;

/// What one kind of background work has yet to do.
#[derive(Clone, Copy, Debug)]
pub struct Backlog {
    /// What is left, in whatever bytes that work counts its steps in.
    pub bytes: u64,
    /// It should be done before this many more bytes of log have arrived. With none, it is urgent.
    pub slack_bytes: u64,
    /// And within about this long, even if no log arrives.
    pub patience: Duration,
    /// The bytes a second that it may always do.
    pub least_rate: u64,
}

/// A token bucket, which all the threads that do one kind of work share.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bucket {
    next_turn: Duration,
    ignores_slow_syncs: bool,
}

impl Bucket {
    /// For work that sets its least rate by how long the log waits, and so need not pause for it too.
    pub fn ignoring_slow_syncs() -> Self {
        Self { ignores_slow_syncs: true, ..Self::default() }
    }
}

/// What is known of one node's log. Times count from any fixed moment.
#[derive(Debug, Default)]
pub(crate) struct Governor {
    /// Bytes a second.
    log_rate: f64,
    /// When the log's size was last noted, and what it was.
    noted: (Duration, u64),
    yield_until: Duration,
}

impl Governor {
    /// Notes how much log has arrived in all.
    pub(crate) fn note_log(&mut self, now: Duration, total_bytes: u64) {
        let (then, bytes_then) = self.noted;
        if now > then {
            let seconds = (now - then).as_secs_f64();
            let rate = total_bytes.saturating_sub(bytes_then) as f64 / seconds;
            self.log_rate += (rate - self.log_rate) * seconds / (seconds + SMOOTHING.as_secs_f64());
            self.noted = (now, total_bytes);
        }
    }

    /// Whether there is enough background work for it to be in the way of clients.
    pub(crate) fn is_log_busy(&self) -> bool {
        self.log_rate >= BUSY_LOG_RATE
    }

    /// Clients wait for the log's syncs, and nobody waits for background work.
    pub(crate) fn note_slow_sync(&mut self, now: Duration) {
        self.yield_until = now + YIELD;
    }

    /// How long to wait before a step of `bytes` from `backlog`.
    pub(crate) fn delay(
        &self,
        now: Duration,
        bucket: &mut Bucket,
        backlog: Backlog,
        bytes: u64,
    ) -> Duration {
        if backlog.slack_bytes == 0 {
            bucket.next_turn = now;
            return Duration::ZERO;
        }
        // The share of the backlog to do in a second.
        let share = (self.log_rate / backlog.slack_bytes as f64)
            .max(backlog.patience.as_secs_f64().recip());
        let rate = (backlog.bytes as f64 * share).max(backlog.least_rate as f64);
        let yield_until = if bucket.ignores_slow_syncs { Duration::ZERO } else { self.yield_until };
        let turn = bucket.next_turn.max(now.saturating_sub(MOST_CREDIT)).max(yield_until);
        bucket.next_turn = turn + Duration::from_secs_f64(bytes as f64 / rate);
        turn.saturating_sub(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;

    /// The seconds that `bytes` take in steps of a megabyte, while the log arrives at `log_rate`.
    fn seconds(bytes: u64, log_rate: u64, backlog: impl Fn(u64, u64) -> Backlog) -> f64 {
        let (mut governor, mut bucket) = (Governor::default(), Bucket::default());
        let start = Duration::from_secs(1000);
        let log_at = |now: Duration| (now.as_secs_f64() * log_rate as f64) as u64;
        let mut now = start;
        for left in (1..=bytes / MB).rev() {
            governor.note_log(now, log_at(now));
            now += governor.delay(now, &mut bucket, backlog(left * MB, log_at(now - start)), MB);
        }
        (now - start).as_secs_f64()
    }

    /// As a checkpoint of 1,000 MB states it, which begins `late_bytes` of log after it was due.
    fn checkpoint(late_bytes: u64) -> impl Fn(u64, u64) -> Backlog {
        move |left, arrived| Backlog {
            bytes: left + late_bytes + arrived,
            slack_bytes: 850 * MB,
            patience: Duration::from_secs(30),
            least_rate: 16 * MB,
        }
    }

    #[test]
    fn work_keeps_a_little_ahead_of_the_log_and_catches_up_in_proportion() {
        assert_eq!(seconds(1000 * MB, 100 * MB, checkpoint(0)).round(), 9.0);
        assert_eq!(seconds(1000 * MB, 300 * MB, checkpoint(0)).round(), 3.0);
        assert_eq!(seconds(1000 * MB, 100 * MB, checkpoint(1000 * MB)).round(), 5.0);
        assert_eq!(seconds(1000 * MB, 0, checkpoint(0)).round(), 52.0);
    }

    #[test]
    fn a_transfer_keeps_to_its_rate_unless_the_log_would_outgrow_its_room() {
        let transfer = |bytes, arrived| Backlog {
            bytes,
            slack_bytes: (32_000 * MB).saturating_sub(arrived),
            patience: Duration::MAX,
            least_rate: 100 * MB,
        };
        assert_eq!(seconds(100_000 * MB, 10 * MB, transfer).round(), 1000.0);
        assert_eq!(seconds(100_000 * MB, 100 * MB, transfer).round(), 320.0);
    }

    #[test]
    fn only_urgent_work_goes_on_after_a_slow_sync() {
        let (mut governor, now) = (Governor::default(), Duration::from_secs(1));
        governor.note_slow_sync(now);
        let delay = |backlog| governor.delay(now, &mut Bucket::default(), backlog, MB);
        assert_eq!(delay(checkpoint(0)(MB, 0)), YIELD);
        assert_eq!(delay(Backlog { slack_bytes: 0, ..checkpoint(0)(MB, 0) }), Duration::ZERO);
    }
}
