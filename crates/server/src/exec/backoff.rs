//! Backoff, for a request that finds one of its keys locked by a slow request.
//!
//! It must not wait on its client thread, which has other connections to serve. Nor should it take a
//! blocking thread to wait on. There it would count as a slow holder in its turn, and send the next
//! requests for that key after it: one slow request on a hot key once moved 31,000 others so. Instead
//! its connection sleeps and tries again, at intervals that grow with the wait.
//!
//! Polling could lose for ever to slow requests that follow each other without a gap. So a request
//! that several of them have overtaken does get a thread, and queues for the lock there. Such requests
//! may have half of the threads for writes, so that large writes of other keys go on.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The timer keeps to no shorter pause.
pub(crate) const SHORTEST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(20);
/// A request is starving if it has waited this long, and this many slow requests have ended meanwhile.
const STARVING_AFTER: Duration = Duration::from_millis(10);
const STARVING_BEHIND: u64 = 2;

/// How many attempts to write have ended on blocking threads. A slow read is in nobody's way.
static PATIENT_ATTEMPTS: AtomicU64 = AtomicU64::new(0);

/// Notes that an attempt on a blocking thread has ended, and so released any locks.
pub(crate) fn note_patient_attempt(writes: bool) {
    PATIENT_ATTEMPTS.fetch_add(writes.into(), Relaxed);
}

/// One request's wait.
pub(crate) struct Backoff {
    started: Instant,
    patient_attempts_before: u64,
    /// Its right to wait on a thread.
    seat: Option<OwnedSemaphorePermit>,
}

impl Backoff {
    pub(crate) fn start() -> Self {
        Self {
            started: Instant::now(),
            patient_attempts_before: PATIENT_ATTEMPTS.load(Relaxed),
            seat: None,
        }
    }

    /// When to try again, unless the request is starving, and has one of the `seats`.
    pub(crate) fn next_attempt(&mut self, seats: &Arc<Semaphore>) -> Option<Instant> {
        let now = Instant::now();
        let overtaken_by = PATIENT_ATTEMPTS.load(Relaxed) - self.patient_attempts_before;
        let waited = now - self.started;
        let pause = pause(waited, overtaken_by).or_else(|| {
            self.seat = self.seat.take().or_else(|| Arc::clone(seats).try_acquire_owned().ok());
            self.seat.is_none().then(|| poll_interval(waited))
        });
        pause.map(|pause| now + pause)
    }
}

fn pause(waited: Duration, overtaken_by: u64) -> Option<Duration> {
    let is_starving = waited >= STARVING_AFTER && overtaken_by >= STARVING_BEHIND;
    (!is_starving).then(|| poll_interval(waited))
}

/// How soon to look again for what has not come in the time `waited`.
pub(crate) fn poll_interval(waited: Duration) -> Duration {
    (waited / 4).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_wait_behind_several_slow_requests_earns_a_thread() {
        assert_eq!(pause(Duration::from_secs(30), 1), Some(LONGEST_PAUSE));
        assert_eq!(pause(Duration::ZERO, 1000), Some(SHORTEST_PAUSE));
        assert_eq!(pause(STARVING_AFTER, 2), None);
    }
}
