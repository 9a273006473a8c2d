//! Backoff, for a request that finds one of its keys locked by a slow request.
//!
//! It must not wait on its client thread, which has other connections to serve. Nor should it take a
//! blocking thread to wait on. There it would count as a slow holder in its turn, and send the next
//! requests for that key after it: one slow request on a hot key once moved 31,000 others so. Instead
//! its connection sleeps and tries again, at intervals that grow with the wait.
//!
//! Polling could lose for ever to slow requests that follow each other without a gap. So a request
//! that several of them have overtaken does get a thread, and queues for the lock there.
//!
//! To wait on a thread a request needs a *seat*. There are half as many as threads for writes, so that
//! large writes of other keys go on, and they are given in the order of asking. A slow write that comes to
//! a reserved key and gets no seat gives up its thread. It runs again once it has a seat, or the key is free and
//! it is the oldest that has given up for that key. It then reserves its keys at once, lest it lose them again.

use std::collections::BTreeSet;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use abreast_store::{Obstacle, Store};
use parking_lot::Mutex;
use tokio::sync::{AcquireError, OwnedSemaphorePermit, Semaphore};

use crate::exec::Queueing;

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

/// The writes that have given up their threads, by what for, and then by when their waits began.
static LINES: Mutex<BTreeSet<(Obstacle, Instant)>> = Mutex::new(BTreeSet::new());

/// A place in [`LINES`], until it is dropped. Two that are equal only lose the order between them.
struct Place(Obstacle, Instant);

impl Place {
    /// Takes it if need be, and says whether nobody is ahead.
    fn is_first(&self) -> bool {
        let (mut lines, own) = (LINES.lock(), (self.0, self.1));
        lines.insert(own);
        lines.range(..own).next_back().is_none_or(|(obstacle, _)| *obstacle != self.0)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        LINES.lock().remove(&(self.0, self.1));
    }
}

/// The right to wait on a thread.
enum Seat {
    Unwanted,
    Awaited(Pin<Box<dyn Future<Output = Result<OwnedSemaphorePermit, AcquireError>> + Send>>),
    Taken { _permit: OwnedSemaphorePermit },
}

/// One request's wait.
pub(crate) struct Backoff {
    started: Instant,
    patient_attempts_before: u64,
    seats: Arc<Semaphore>,
    seat: Seat,
    /// What its last slow attempt could not wait for.
    obstacle: Option<Obstacle>,
    place: Option<Place>,
}

impl Backoff {
    pub(crate) fn start(seats: &Arc<Semaphore>) -> Self {
        Self {
            started: Instant::now(),
            patient_attempts_before: PATIENT_ATTEMPTS.load(Relaxed),
            seats: Arc::clone(seats),
            seat: Seat::Unwanted,
            obstacle: None,
            place: None,
        }
    }

    /// When to try again, unless the request is starving, and has a seat.
    pub(crate) fn next_attempt(&mut self) -> Option<Instant> {
        let now = Instant::now();
        let overtaken_by = PATIENT_ATTEMPTS.load(Relaxed) - self.patient_attempts_before;
        let waited = now - self.started;
        let pause = pause(waited, overtaken_by)
            .or_else(|| (!self.ask_for_seat()).then(|| poll_interval(waited)));
        pause.map(|pause| now + pause)
    }

    /// Makes a slow `attempt`, which waits for reservations only with a seat. If it has given up for want
    /// of one, the wait goes on.
    pub(crate) fn attempt<T>(self, attempt: impl FnOnce(Queueing<'_>) -> T) -> (T, Option<Self>) {
        let is_repeat = self.has_given_up();
        let this = Mutex::new(Self { obstacle: None, ..self });
        let may_wait = &|obstacle| {
            let mut this = this.lock();
            this.obstacle = (!this.ask_for_seat()).then_some(obstacle);
            this.obstacle.is_none()
        };
        let result = attempt(Queueing { may_wait, is_repeat });
        (result, Some(this.into_inner()).filter(Self::has_given_up))
    }

    /// Whether its last slow attempt has given up its thread.
    pub(crate) fn has_given_up(&self) -> bool {
        self.obstacle.is_some()
    }

    /// When to look again, unless it is time for another such attempt.
    pub(crate) fn next_look(&mut self, store: &Store) -> Option<Instant> {
        let obstacle = self.obstacle?;
        self.place.take_if(|place| place.0 != obstacle);
        let is_first = self.place.get_or_insert_with(|| Place(obstacle, self.started)).is_first();
        let may_run = is_first && !obstacle.remains_in(store) || self.ask_for_seat();
        let pause = if is_first { SHORTEST_PAUSE } else { poll_interval(self.started.elapsed()) };
        (!may_run).then(|| Instant::now() + pause)
    }

    /// Joins the queue for a seat, and says whether it has one.
    fn ask_for_seat(&mut self) -> bool {
        if let Seat::Unwanted = self.seat {
            self.seat = Seat::Awaited(Box::pin(Arc::clone(&self.seats).acquire_owned()));
        }
        self.gets_seat(Waker::noop()) || matches!(self.seat, Seat::Taken { .. })
    }

    /// Whether the seat that it has asked for has just come. If that is still to come, it will wake `waker`.
    pub(crate) fn gets_seat(&mut self, waker: &Waker) -> bool {
        let Seat::Awaited(turn) = &mut self.seat else { return false };
        let Poll::Ready(permit) = turn.as_mut().poll(&mut Context::from_waker(waker)) else {
            return false;
        };
        self.seat = Seat::Taken { _permit: permit.expect("the seats are never closed") };
        true
    }

    /// Gives up its seat, or its places in the queues for one and for its key.
    pub(crate) fn leave_seat(&mut self) {
        (self.seat, self.place) = (Seat::Unwanted, None);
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
