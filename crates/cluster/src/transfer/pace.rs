//! How fast a checkpoint may be sent: as fast as clients do not notice.
//!
//! A transfer competes with writes for the primary's link, disk and cores, and nobody can say in advance
//! which is scarce. But a shortage of any of them shows in one measure, the *delay*: how long the log waits to
//! be committed. So the rate rises until the delay is well above its usual value, and then falls, as in
//! delay-based congestion control. A slow disk or link at the receiver delays nobody, and holds the
//! transfer back through TCP.
//!
//! The delay also rises for other reasons, which must not starve the transfer. So after a stall the rate
//! soon returns to just under its recent best. And a delay that stays when the rate is a small part of
//! that becomes the usual one.
//!
//! It has no clock and does no I/O. `journal/decisions/rebuild-rate.md` has the measurements.

use std::time::Duration;

use abreast_replication::Time;

use super::CHUNK_SIZE;

/// The rate changes this often.
const INTERVAL: Duration = Duration::from_millis(25);
/// The transfer may add this much to the delay, or double it if that is more.
const TOLERANCE: Duration = Duration::from_millis(4);
/// The fractions by which the rate changes in one interval.
const LEAST_STEP: f64 = 0.005;
const MOST_STEP: f64 = 0.25;
/// Bytes a second that are taken to delay nobody.
const LEAST_RATE: f64 = (1 << 20) as f64;
/// Above this, compression would be slower than the link.
const MOST_COMPRESSED_RATE: f64 = (128 << 20) as f64;
/// A write may have to wait behind one chunk, so a chunk is what is sent in this time.
const CHUNK_TIME: Duration = Duration::from_millis(2);
const LEAST_CHUNK_SIZE: u64 = 16 << 10;

/// What has been seen since the rate last changed.
#[derive(Debug, Default)]
struct Interval {
    began: Time,
    bytes: u64,
    chunks: u32,
    total_delay: Duration,
}

#[derive(Debug)]
pub(super) struct Pace {
    /// These five are in bytes a second.
    rate: f64,
    most_rate: f64,
    achieved_rate: f64,
    /// The highest that has lately delayed nobody.
    best_rate: f64,
    /// The highest that ever has.
    peak_rate: f64,
    /// The fraction by which the rate rises next. It is small after a delay, and then grows.
    step: f64,
    /// None until the first interval has ended.
    usual_delay: Option<Duration>,
    interval: Interval,
}

impl Pace {
    pub(super) fn new(now: Time, most_rate: u64) -> Self {
        Self {
            rate: LEAST_RATE,
            most_rate: most_rate as f64,
            achieved_rate: 0.0,
            best_rate: 0.0,
            peak_rate: 0.0,
            step: MOST_STEP,
            usual_delay: None,
            interval: Interval { began: now, ..Interval::default() },
        }
    }

    /// Bytes a second.
    pub(super) fn rate(&self) -> u64 {
        self.rate.min(self.most_rate) as u64
    }

    /// An urgent transfer goes faster than it is allowed here.
    fn expected_rate(&self) -> f64 {
        self.achieved_rate.max(self.rate() as f64)
    }

    pub(super) fn chunk_size(&self) -> u64 {
        let bytes = (self.expected_rate() * CHUNK_TIME.as_secs_f64()) as u64;
        bytes.clamp(1, CHUNK_SIZE).next_multiple_of(LEAST_CHUNK_SIZE)
    }

    pub(super) fn is_worth_compressing(&self) -> bool {
        self.expected_rate() < MOST_COMPRESSED_RATE
    }

    /// Notes that a chunk of `bytes` has been sent, and what the `delay` is now.
    pub(super) fn note_chunk(&mut self, now: Time, bytes: u64, delay: Duration) {
        let interval = &mut self.interval;
        interval.bytes += bytes;
        interval.chunks += 1;
        interval.total_delay += delay;
        let length = now - interval.began;
        if length >= INTERVAL {
            self.achieved_rate = interval.bytes as f64 / length.as_secs_f64();
            let delay = interval.total_delay / interval.chunks;
            *interval = Interval { began: now, ..Interval::default() };
            self.adjust(delay);
        }
    }

    fn adjust(&mut self, delay: Duration) {
        let usual = self.usual_delay.unwrap_or(delay);
        let limit = usual + usual.max(TOLERANCE);
        tracing::trace!(self.rate, self.achieved_rate, ?delay, ?usual, "pacing a copy");
        let is_blameless = self.rate <= (self.peak_rate / 16.0).max(LEAST_RATE);
        self.usual_delay = Some(match is_blameless {
            true => delay.clamp(usual, limit),
            // It was learned at a worse time.
            false if delay < usual / 4 => usual - usual / 64,
            false => usual,
        });
        // It halves in 0.4 s of delay, and otherwise in 9 s.
        self.best_rate *= if delay > limit && !is_blameless { 0.96 } else { 0.998 };
        if delay <= (usual + limit) / 2 {
            self.best_rate = self.best_rate.max(self.achieved_rate.min(self.rate));
            self.peak_rate = self.peak_rate.max(self.best_rate);
        }

        if delay > limit {
            (self.rate, self.step) = ((self.rate * (1.0 - MOST_STEP)).max(LEAST_RATE), LEAST_STEP);
        // A rate far above what is achieved would take long to come down to where it has any effect.
        } else if self.rate < self.most_rate.min(2.0 * self.achieved_rate) {
            let returning = (self.rate * 2.0).min(self.best_rate * 0.8);
            self.rate = returning.max(self.rate * (1.0 + self.step));
            self.step = (self.step * 1.15).min(MOST_STEP);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: f64 = 1e6;

    /// A transfer through a bottleneck with an endless queue, in which writes wait too.
    struct Model {
        pace: Pace,
        now: Time,
        queued_bytes: f64,
    }

    impl Model {
        fn new(most_rate: u64) -> Self {
            Self { pace: Pace::new(Time::ZERO, most_rate), now: Time::ZERO, queued_bytes: 0.0 }
        }

        /// Runs for 30 s. Returns the share of `capacity` that was used, and the 99th percentile of the
        /// wait in the queue, in ms. `other_ms` gives the rest of the delay.
        fn run(&mut self, capacity: f64, other_ms: impl Fn(Time) -> u64) -> (f64, f64) {
            let (end, mut sent, mut waits) = (self.now + Duration::from_secs(30), 0.0, Vec::new());
            while self.now < end {
                let bytes = self.pace.chunk_size();
                let seconds = bytes as f64 / self.pace.rate() as f64;
                self.queued_bytes =
                    (self.queued_bytes + bytes as f64 - capacity * seconds).max(0.0);
                self.now += Duration::from_secs_f64(seconds);
                let wait = Duration::from_secs_f64(self.queued_bytes / capacity);
                let delay = wait + Duration::from_millis(other_ms(self.now));
                self.pace.note_chunk(self.now, bytes, delay);
                waits.extend(std::iter::repeat_n(wait, (seconds * 1e4) as usize));
                sent += bytes as f64;
            }
            waits.sort_unstable();
            (sent / 30.0 / capacity, waits[waits.len() * 99 / 100].as_secs_f64() * 1e3)
        }
    }

    #[test]
    fn it_takes_most_of_any_link_and_keeps_the_queue_short() {
        for capacity in [5.0 * MB, 100.0 * MB, 1000.0 * MB] {
            for other_ms in [0, 2] {
                let (share, wait_ms) = Model::new(u64::MAX).run(capacity, |_| other_ms);
                assert!(share > 0.75 && wait_ms < 15.0, "{capacity}: {share}, {wait_ms} ms");
            }
        }
    }

    #[test]
    fn it_follows_a_link_whose_spare_capacity_changes() {
        let mut model = Model::new(u64::MAX);
        for capacity in [400.0 * MB, 200.0 * MB, 800.0 * MB] {
            let (share, wait_ms) = model.run(capacity, |_| 1);
            assert!(share > 0.7 && wait_ms < 15.0, "{capacity}: {share}, {wait_ms} ms");
        }
    }

    #[test]
    fn a_delay_that_it_does_not_cause_does_not_stop_it() {
        let mut model = Model::new(u64::MAX);
        model.run(100.0 * MB, |_| 1);
        let uneven = |now: Time| [8, 30, 12, 20, 9, 15, 40][now.as_millis() as usize / 30 % 7];
        let (share, _) = model.run(100.0 * MB, uneven);
        assert!(share > 0.6, "{share}");
        // Once that has passed, it is no excuse for a long queue.
        model.run(100.0 * MB, |_| 1);
        let (_, wait_ms) = model.run(100.0 * MB, |_| 1);
        assert!(wait_ms < 20.0, "{wait_ms} ms");
    }

    #[test]
    fn frequent_stalls_do_not_starve_it() {
        let slot = |now: Time| (now.as_millis() / 30).to_le_bytes();
        let stalls = |now| if xxhash_rust::xxh3::xxh3_64(&slot(now)) % 100 < 8 { 20 } else { 1 };
        let (share, _) = Model::new(u64::MAX).run(400.0 * MB, stalls);
        assert!(share > 0.4, "{share}");
    }

    #[test]
    fn it_keeps_to_the_operators_limit() {
        for limit in [0.1 * MB, 64.0 * MB] {
            let (share, _) = Model::new(limit as u64).run(10.0 * limit, |_| 1);
            assert!((0.095..0.101).contains(&share), "{limit}: {share}");
        }
    }
}
