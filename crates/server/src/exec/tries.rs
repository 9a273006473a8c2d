//! What a request's earlier tries mean for its next.

use std::sync::Arc;
use std::task::Waker;
use std::time::{Duration, Instant};

use abreast_budget::thread_cpu_time;
use abreast_cluster::Service;
use tokio::sync::Semaphore;

use crate::exec::backoff::{self, Backoff};
use crate::exec::{Job, Lack, Outcome, Queueing};
use crate::pause::{Pause, Reason};

#[derive(Default)]
pub(crate) struct Tries {
    lock: Option<Backoff>,
    /// For how long it has been [held](Reason::is_hold), up to `held_at`.
    pub(super) held_for: Duration,
    held_at: Option<Instant>,
    /// The CPU time of its slow attempts that counts against another. None before the first.
    slow_cpu: Option<Duration>,
    /// One has found that it writes. Its job is made anew after each pause, and would have to find that again.
    pub(crate) must_write: bool,
    /// It has been held back for overload. A script may end as a read all the same.
    pub(super) was_write: bool,
}

impl Tries {
    /// The session has stopped for `pause`.
    #[inline]
    pub(crate) fn pause(&mut self, pause: &Pause, now: impl Fn() -> Instant) {
        self.held_at = pause.reason().is_some_and(Reason::is_hold).then(now);
    }

    /// The session goes on.
    #[inline]
    pub(crate) fn resume(&mut self, now: Instant) {
        if let Some(held_at) = self.held_at.take() {
            self.held_for += now - held_at;
        }
    }

    /// Whether `job` writes, which it is told if an earlier attempt has found that.
    #[inline]
    pub(super) fn writes(&self, job: &impl Job) -> bool {
        if self.must_write {
            job.start_writing();
        }
        job.writes()
    }

    pub(super) fn has_run_slowly(&self) -> bool {
        self.slow_cpu.is_some()
    }

    /// Has a request that met a lock try again later, or else take a thread.
    #[inline]
    pub(super) fn back_off<E>(
        &mut self,
        outcome: &mut Outcome<E>,
        seats: &Arc<Semaphore>,
    ) -> Result<(), Pause> {
        match outcome {
            Outcome::Lacks(Lack::Lock) => {
                match self.lock.get_or_insert_with(|| Backoff::start(seats)).next_attempt() {
                    Some(time) => return Err(Pause::for_lock(time)),
                    None => *outcome = Outcome::Lacks(Lack::Thread),
                }
            }
            Outcome::Lacks(Lack::Thread) => {}
            _ => self.lock = None,
        }
        Ok(())
    }

    /// Whether the request has given up a thread, for a reserved key. It waits while it would have to again.
    #[inline]
    pub(super) fn has_given_up(&mut self, service: Option<&Service>) -> Result<bool, Pause> {
        let Some(backoff) = &mut self.lock else { return Ok(false) };
        match service.filter(|it| !it.has_ended()).and_then(|it| backoff.next_look(&it.store)) {
            Some(time) => Err(Pause::for_lock(time)),
            None => Ok(backoff.has_given_up()),
        }
    }

    /// As [`Backoff::gets_seat`].
    pub(crate) fn gets_seat(&mut self, waker: &Waker) -> bool {
        self.lock.as_mut().is_some_and(|backoff| backoff.gets_seat(waker))
    }

    /// A request keeps its seat only while it waits for its key or its thread.
    #[inline]
    pub(crate) fn leave_seat_during(&mut self, pause: &Pause) {
        if let Some(backoff) = &mut self.lock
            && !(pause.is_for(Reason::Lock) || pause.is_for_thread())
        {
            backoff.leave_seat();
        }
    }

    /// Makes an `attempt` on a thread of the request's own, with what is left of `max_cpu`.
    pub(super) fn attempt_slowly<E>(
        &mut self,
        (max_cpu, writes): (Option<Duration>, bool),
        seats: &Arc<Semaphore>,
        attempt: impl FnOnce(Option<Duration>, Queueing<'_>) -> Outcome<E>,
    ) -> Result<Outcome<E>, Pause> {
        let backoff = self.lock.take().unwrap_or_else(|| Backoff::start(seats));
        let (before, used) = (thread_cpu_time(), self.slow_cpu.unwrap_or_default());
        let outcome;
        (outcome, self.lock) = backoff
            .attempt(|queueing| attempt(max_cpu.map(|it| it.saturating_sub(used)), queueing));
        self.slow_cpu = Some(match outcome {
            // It is run again only on other data, after a blocking wait.
            Outcome::Read(..) | Outcome::Tentative(..) => Duration::ZERO,
            // The node would not have needed this run if it had asked a peer beforehand, or had had a seat.
            Outcome::Lacks(Lack::ClockCheck | Lack::Lock) => used,
            _ => used + (thread_cpu_time() - before),
        });
        if self.lock.is_some() && matches!(outcome, Outcome::Lacks(Lack::Lock)) {
            return Err(Pause::for_lock(Instant::now() + backoff::SHORTEST_PAUSE));
        }
        backoff::note_patient_attempt(writes);
        Ok(outcome)
    }
}
