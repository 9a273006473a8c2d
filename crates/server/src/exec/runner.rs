//! Turns an attempt at a job into a reply, or into the reason why the job has to wait.

use std::sync::Arc;
use std::task::Waker;
use std::time::{Duration, Instant};

use abreast_budget::{Account, OverBudget, thread_cpu_time};
use abreast_cluster::{Moment, Service, Unavailable};
use abreast_log::Position;
use abreast_resp::{Protocol, Reply};
use abreast_store::{IoMode, Misses};
use tokio::sync::Semaphore;

use crate::client::memory::{QUICK_LIMIT, must_drain_first};
use crate::client::output::Output;
use crate::commands::admin::AdminTask;
use crate::errors;
use crate::exec::admission::Admission;
use crate::exec::backoff::{self, Backoff};
use crate::exec::{Job, Outcome, execute};
use crate::once::{Once, Ticket};

/// How long a primary holds a client's writes back before it refuses them, for overload and for its
/// clock together. A bulk load retries nothing, so it has to be slowed down instead.
const MAX_HOLD: Duration = Duration::from_secs(3);

/// Pacing holds a write back for less than this.
const USUAL_HOLD: Duration = Duration::from_millis(100);

/// What comes after so long without input was not waiting in the socket.
const PIPELINE_GAP: Duration = Duration::from_millis(500);

/// The CPU time that a request may use on a thread that has other clients.
pub(crate) const QUICK_CPU: Duration = Duration::from_millis(5);

/// A run that may be [repeated](await_own_writes) gets one part in this many of the CPU limit, since it
/// counts against the repeat.
const EARLY_RUN_SHARE: u32 = 32;

/// Why the session stopped working through its input.
pub(crate) enum Pause {
    /// It needs more.
    Input,
    /// Its replies have piled up.
    Output,
    /// The next request writes, and the primary is overloaded. Or the node is waking from a pause.
    Overload,
    /// The next request sets a deadline, and waits for a check of the clock since it came.
    Check(Moment),
    /// The next request needs memory that other clients hold.
    Memory,
    /// The next request needs a key that a slow request has locked, and tries again at this time.
    Lock(Instant),
    /// The next request needs a thread of its own.
    Thread,
    /// The same, for a write. That may wait there for others' keys, so writes cannot have every thread.
    WriteThread,
    /// The next request is parked until these have been read from the disk.
    Disk(Misses),
    /// It has had its thread for long enough.
    Turn,
    /// The next request waits for a position to be readable, for a time at most.
    Position(Position, Option<Instant>),
    /// The next request met the end of the session's service, and runs again on the next.
    NextService,
    /// The next request waits for more backups to have some writes, and counts again at this time.
    Backups(Instant),
    /// The next request is a blocking command, and waits until its mailbox is woken or this time comes.
    Blocked(Option<Instant>),
    /// The next request asks who is primary, which is being decided.
    Election,
    /// The last request's reply is the result of this.
    AdminTask(AdminTask),
    /// There will be no more requests.
    Close,
}

impl Pause {
    fn for_thread(writes: bool) -> Self {
        if writes { Self::WriteThread } else { Self::Thread }
    }

    pub(crate) fn is_for_thread(&self) -> bool {
        matches!(self, Self::Thread | Self::WriteThread)
    }

    /// Whether it may last for as long as the client has asked, or as something outside the node takes.
    pub(crate) fn may_be_long(&self) -> bool {
        matches!(
            self,
            Self::Position(_, Some(_))
                | Self::Backups(_)
                | Self::Blocked(_)
                | Self::Election
                | Self::AdminTask(_)
        )
    }

    /// Whether the request that paused has yet to be answered.
    pub(crate) fn repeats_request(&self) -> bool {
        matches!(
            self,
            Self::Output
                | Self::Overload
                | Self::Check(_)
                | Self::Memory
                | Self::Lock(_)
                | Self::Thread
                | Self::WriteThread
                | Self::Disk(_)
                | Self::Position(..)
                | Self::NextService
                | Self::Backups(_)
                | Self::Blocked(_)
                | Self::Election
        )
    }
}

/// How a request is to be run.
#[derive(Clone, Copy)]
pub(crate) struct RequestFlags {
    /// [`IoMode::Blocking`] if this thread may block.
    pub(crate) patience: IoMode,
    /// The thread is one of those that slow writes may have.
    pub(crate) may_write_slowly: bool,
    /// All of it had come by then.
    pub(crate) arrival: Moment,
    /// It has just been found too slow for [`IoMode::NonBlocking`], which is not worth trying again.
    pub(crate) slow: bool,
    /// If it misses memory it may be parked, rather than given a thread.
    pub(crate) may_park: bool,
    /// It has probably waited for longer than its client likes, so it is refused.
    pub(crate) late: bool,
    /// Its client may take this backup for the primary, so it is refused.
    pub(crate) misplaced: bool,
    /// If the service ends, the connection goes on with the node's next, rather than close.
    pub(crate) outlasts_service: bool,
    /// Other blocked commands wait for it, so it does not wait for earlier replies to be sent.
    pub(crate) is_turn_in_queue: bool,
}

impl RequestFlags {
    fn has_thread_for(self, writes: bool) -> bool {
        self.patience == IoMode::Blocking && (self.may_write_slowly || !writes)
    }
}

/// When a connection's requests began to be held back, for each reason that still applies.
#[derive(Default)]
pub(crate) struct HeldBack {
    overload: Option<Instant>,
    clock: Option<Instant>,
    /// Those two outlast a refusal, since what was sent behind it has waited too. This is when that ran out.
    idle_since: Option<Instant>,
    lock: Option<Backoff>,
    /// The arrival of the last requests that have had to wait for a check of the clock.
    check: Option<Moment>,
    /// For how long the next request has been held for any of these but a lock, up to `paused_at`.
    spent: Duration,
    paused_at: Option<Instant>,
    /// The CPU time of the next request's slow attempts so far.
    cpu: Duration,
    /// There has been one, even if its time does not count.
    has_run_slowly: bool,
    /// One has found that it writes. Its job is made anew after each pause, and would have to find that again.
    must_write: bool,
    /// It has been held back for overload. A script may end as a read all the same.
    was_write: bool,
}

impl HeldBack {
    /// The session has stopped for `pause`.
    #[inline]
    pub(crate) fn pause(&mut self, pause: &Pause, now: impl Fn() -> Instant) {
        let was_refused = self.overload.is_some() || self.clock.is_some();
        self.idle_since = (was_refused && matches!(pause, Pause::Input)).then(&now);
        self.paused_at = matches!(pause, Pause::Overload | Pause::Check(_)).then(now);
    }

    /// The session goes on.
    #[inline]
    pub(crate) fn resume(&mut self, now: Instant) {
        if let Some(paused_at) = self.paused_at.take() {
            self.spent += now - paused_at;
        }
        if self.idle_since.take().is_some_and(|since| now - since >= PIPELINE_GAP) {
            (self.overload, self.clock) = (None, None);
        }
    }

    /// Has a request that met a lock try again later, or else take a thread.
    #[inline]
    fn back_off<E>(
        &mut self,
        outcome: &mut Outcome<E>,
        seats: &Arc<Semaphore>,
    ) -> Result<(), Pause> {
        match outcome {
            Outcome::Locked => {
                match self.lock.get_or_insert_with(|| Backoff::start(seats)).next_attempt() {
                    Some(time) => return Err(Pause::Lock(time)),
                    None => *outcome = Outcome::TooSlow,
                }
            }
            Outcome::TooSlow => {}
            _ => self.lock = None,
        }
        Ok(())
    }

    /// Whether the request has given up a thread, for a reserved key. It waits while it would have to again.
    #[inline]
    fn has_given_up(&mut self, service: Option<&Service>) -> Result<bool, Pause> {
        let Some(backoff) = &mut self.lock else { return Ok(false) };
        match service.filter(|it| !it.has_ended()).and_then(|it| backoff.next_look(&it.store)) {
            Some(time) => Err(Pause::Lock(time)),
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
            && !matches!(pause, Pause::Lock(_) | Pause::Thread | Pause::WriteThread)
        {
            backoff.leave_seat();
        }
    }

    /// Makes an `attempt` on a thread of the request's own.
    fn attempt_slowly<E>(
        &mut self,
        (max_cpu, writes): (Option<Duration>, bool),
        seats: &Arc<Semaphore>,
        attempt: impl FnOnce(IoMode, Option<Duration>) -> Outcome<E>,
    ) -> Result<Outcome<E>, Pause> {
        let backoff = self.lock.take().unwrap_or_else(|| Backoff::start(seats));
        let outcome;
        (outcome, self.lock) = backoff.attempt(|| self.count_cpu(max_cpu, attempt));
        if self.lock.is_some() && matches!(outcome, Outcome::Locked) {
            return Err(Pause::Lock(Instant::now() + backoff::SHORTEST_PAUSE));
        }
        backoff::note_patient_attempt(writes);
        Ok(outcome)
    }

    /// Whether the connection's writes have been held back for longer than is usual.
    pub(crate) fn is_overload_lasting(&self) -> bool {
        self.overload.is_some_and(|since| since.elapsed() >= USUAL_HOLD)
    }

    /// The request has been answered.
    #[inline]
    pub(crate) fn end_request(&mut self) {
        (self.spent, self.lock, self.cpu, self.must_write, self.was_write) = Default::default();
        self.has_run_slowly = false;
    }

    /// Has the next attempt find out again whether the request writes.
    pub(crate) fn stop_writing(&mut self) {
        self.must_write = false;
    }

    /// Whether `job` writes, which it is told if an earlier attempt has found that.
    #[inline]
    fn writes(&self, job: &impl Job) -> bool {
        if self.must_write {
            job.start_writing();
        }
        job.writes()
    }

    /// Makes a slow `attempt`, and counts its CPU time against any further one that repeats its work.
    fn count_cpu<E>(
        &mut self,
        max_cpu: Option<Duration>,
        attempt: impl FnOnce(IoMode, Option<Duration>) -> Outcome<E>,
    ) -> Outcome<E> {
        let (before, left) = (thread_cpu_time(), max_cpu.map(|it| it.saturating_sub(self.cpu)));
        let outcome = attempt(IoMode::Blocking, left);
        self.has_run_slowly = true;
        self.cpu = match outcome {
            // It is run again only on other data, after a blocking wait.
            Outcome::Read(..) | Outcome::Tentative(..) => Duration::ZERO,
            // The node would not have needed this run if it had asked a peer beforehand, or had had a seat.
            Outcome::ClockUnchecked | Outcome::Locked => self.cpu,
            _ => self.cpu + (thread_cpu_time() - before),
        };
        outcome
    }
}

/// Notes that a request is held back, and says whether it may be any longer. What it has `spent` in
/// being held for other reasons counts too.
fn may_wait(since: &mut Option<Instant>, spent: Duration) -> bool {
    since.get_or_insert_with(|| Instant::now() - spent).elapsed() < MAX_HOLD
}

/// How much longer a request may wait for a check of the clock.
pub(crate) fn time_for_check(arrival: Moment) -> Duration {
    MAX_HOLD.saturating_sub(arrival.elapsed())
}

fn may_await_check(arrival: Moment) -> bool {
    !time_for_check(arrival).is_zero()
}

/// Has a request that was refused memory wait for it, or else returns the error to answer with.
pub(crate) fn wait_or_refuse(account: &Account, why: OverBudget) -> Result<&'static str, Pause> {
    if why == OverBudget::Node && account.may_wait() {
        return Err(Pause::Memory);
    }
    Ok(errors::over_budget(why))
}

/// What a job brings with it.
#[derive(Clone, Copy)]
pub(crate) struct Load {
    /// The memory that its arguments take, which counts towards its limit.
    pub(crate) bytes: usize,
    /// It is too much work for a thread that has other clients.
    pub(crate) large: bool,
}

/// The memory and the CPU time that a job may use at `io_mode`.
#[inline]
fn limits(
    io_mode: IoMode,
    account: &Account,
    load: Load,
    max_cpu: Option<Duration>,
) -> (usize, Option<Duration>) {
    match io_mode {
        IoMode::Blocking => (account.budget().request_limit().saturating_sub(load.bytes), max_cpu),
        IoMode::NonBlocking => (QUICK_LIMIT, Some(QUICK_CPU)),
    }
}

/// An attempt that only lacked a thread of its own is too slow, whatever stopped it.
#[inline]
fn or_too_slow<E>(outcome: Outcome<E>, io_mode: IoMode, how: RequestFlags) -> Outcome<E> {
    match outcome {
        Outcome::OverBudget(OverBudget::Request | OverBudget::Cpu)
            if io_mode == IoMode::NonBlocking =>
        {
            Outcome::TooSlow
        }
        Outcome::WouldBlock(_) if !how.may_park => Outcome::TooSlow,
        outcome => outcome,
    }
}

/// Limits the CPU time of the request that has just begun.
#[inline]
pub(crate) fn limit_work(max_cpu: Option<Duration>, io_mode: IoMode, writes: bool) {
    abreast_budget::limit_cpu(max_cpu);
    if io_mode == IoMode::Blocking && !writes {
        abreast_budget::give_way_if_slow();
    }
}

/// What `AT` asks for.
#[derive(Clone, Copy)]
pub(crate) struct Minimum {
    pub(crate) position: Position,
    /// When it stops waiting for that.
    pub(crate) deadline: Instant,
}

impl Minimum {
    /// Whether a job has yet to wait for it. One that is sure to be refused does not.
    fn is_awaited(self, service: &Service, writes: bool) -> bool {
        let is_refused = service.has_ended() || writes && service.sequencer.is_none();
        !is_refused && service.store.readable().position < self.position
    }
}

/// What stands in front of the request that is being run.
#[derive(Default)]
pub(crate) struct Prefixes {
    /// That of its `AT`. Its reply then goes out with its position.
    pub(crate) minimum: Option<Minimum>,
    /// That of its `ONCE`.
    pub(crate) ticket: Option<Ticket>,
}

/// What a request has really done. Its words cannot tell: a script may or may not write, and `ONCE`
/// makes a write of a read, but only for some users. So whatever depends on that goes by this.
#[derive(Clone, Copy)]
pub(crate) struct Done {
    pub(crate) position: Position,
    /// It ran as a write. It may have changed nothing, or have been a repeat.
    pub(crate) writes: bool,
}

impl Done {
    /// The error that replaces its reply if its position never commits.
    pub(crate) fn error_if_lost(self) -> &'static str {
        if self.writes { errors::UNCERTAIN } else { errors::ROLE_CHANGED }
    }
}

/// The parts of a session that running a job needs.
pub(crate) struct Runner<'a> {
    pub(crate) service: Option<&'a Service>,
    pub(crate) output: &'a mut Output,
    pub(crate) protocol: Protocol,
    pub(crate) account: &'a mut Account,
    pub(crate) held_back: &'a mut HeldBack,
    pub(crate) admission: &'a mut Admission,
    /// The CPU time that a job may use on a thread of its own.
    pub(crate) max_cpu: Option<Duration>,
    pub(crate) prefixes: &'a Prefixes,
    pub(crate) waiting_seats: &'a Arc<Semaphore>,
}

impl Runner<'_> {
    /// As [`Self::run`], but if the request's ticket has been used it gives the saved reply instead.
    #[inline]
    pub(crate) fn run_unless_repeat<J: Job<Effect: Default>>(
        self,
        job: &J,
        load: Load,
        how: RequestFlags,
    ) -> Result<Option<(Done, J::Effect)>, Pause> {
        match &self.prefixes.ticket {
            None => self.run(job, load, how),
            Some(ticket) => self.run(&Once::new(job, ticket), load, how),
        }
    }

    /// Runs `job` and replies. Returns what it did and its effect, unless it was refused.
    pub(crate) fn run<J: Job>(
        self,
        job: &J,
        load: Load,
        how: RequestFlags,
    ) -> Result<Option<(Done, J::Effect)>, Pause> {
        let (offset, drawn) = (self.output.end(), self.account.drawn());
        let (writes, own_writes) = (self.held_back.writes(job), self.output.last_held());
        let must_drain = must_drain_first(self.account, self.output) && !how.is_turn_in_queue;
        if let Some(error) = self.refusal(writes, how)? {
            self.output.reply(self.protocol).error(error);
            return Ok(None);
        }
        let mut reply = self.output.reply(self.protocol);
        let awaits_check =
            self.held_back.check == Some(how.arrival) && may_await_check(how.arrival);
        if awaits_check && lacks_check(self.service, how.arrival) {
            return Err(Pause::Check(how.arrival));
        }
        let mut attempt = |io_mode, cpu_left| {
            let Some(service) = self.service else { return Outcome::Refused(errors::LOADING) };
            let (limit, max_cpu) = limits(io_mode, self.account, load, cpu_left);
            let run = || {
                limit_work(max_cpu, io_mode, writes);
                let admission = (&mut *self.admission, how.arrival);
                execute(job, service, admission, own_writes.is_some(), io_mode, &mut reply)
            };
            or_too_slow(self.account.track(limit, run), io_mode, how)
        };
        let is_slow = self.held_back.has_given_up(self.service)? || load.large || how.slow;
        let mut outcome =
            if is_slow { Outcome::TooSlow } else { attempt(IoMode::NonBlocking, None) };
        self.held_back.back_off(&mut outcome, self.waiting_seats)?;
        if must_drain && matches!(outcome, Outcome::TooSlow) {
            return Err(Pause::Output);
        }
        // A slow read should take a snapshot and no locks, so it lets the writes before it commit.
        let first_wait_for = own_writes.filter(|_| !writes);
        if matches!(outcome, Outcome::TooSlow)
            && first_wait_for.is_none()
            && how.has_thread_for(writes)
        {
            let parts = if own_writes.is_some() { EARLY_RUN_SHARE } else { 1 };
            outcome = self.held_back.attempt_slowly(
                (self.max_cpu.map(|limit| limit / parts), writes),
                self.waiting_seats,
                attempt,
            )?;
            await_own_writes(&outcome, own_writes)?;
        }
        let HeldBack { overload, clock, check, spent, was_write, .. } = self.held_back;
        clock.take_if(|_| outcome.is_answer());
        let (done, effect, tentative) = match (outcome, first_wait_for) {
            (Outcome::Read(position, effect), _) => (Done { position, writes }, effect, false),
            (Outcome::Tentative(position, effect), _) => (Done { position, writes }, effect, true),
            (Outcome::Refused(_), None)
                if how.outlasts_service && self.service.is_some_and(Service::has_ended) =>
            {
                return Err(Pause::NextService);
            }
            // Its reply cannot leave before theirs. By then the lease is back, or the role has gone.
            (Outcome::Refused(errors::STALE), Some(last)) => {
                return Err(Pause::Position(last, None));
            }
            // There was a lease when it came. A write that was logged then would outlast this lapse.
            (Outcome::Refused(errors::NO_REPLICAS), _) if awaits_check => {
                return Err(Pause::Overload);
            }
            // By way of a pause, in which it gives back the memory of this attempt.
            (outcome, _) if outcome.is_too_large() && job.economize() => {
                return Err(Pause::Lock(Instant::now()));
            }
            (Outcome::Refused(error), _) => {
                reply.error(error);
                return Ok(None);
            }
            (Outcome::Overloaded, _) => {
                *was_write = true;
                return hold_back(overload, *spent, errors::OVERLOADED, &mut reply);
            }
            (Outcome::ClockHeld, _) => {
                return hold_back(clock, *spent, why_time_is_held(self.service), &mut reply);
            }
            (Outcome::ClockUnchecked, _) => {
                return await_check(check, self.service, how.arrival, &mut reply);
            }
            (Outcome::MustWrite, _) => {
                self.held_back.must_write = true;
                return self.run(job, load, how);
            }
            (Outcome::Waking, _) => return Err(Pause::Overload),
            (Outcome::OverBudget(why), _) => {
                reply.error(wait_or_refuse(self.account, why)?);
                return Ok(None);
            }
            (Outcome::WouldBlock(misses), _) => return Err(Pause::Disk(misses)),
            (Outcome::TooSlow | Outcome::Locked, Some(last)) => {
                return Err(Pause::Position(last, None));
            }
            (Outcome::TooSlow | Outcome::Locked, None) => return Err(Pause::for_thread(writes)),
        };
        self.finish(offset, done, drawn, tentative);
        Ok(Some((done, effect)))
    }

    /// Why the job is not to be tried at all, unless it first has to wait for its minimum or for memory.
    #[inline]
    fn refusal(&self, writes: bool, how: RequestFlags) -> Result<Option<&'static str>, Pause> {
        if let Some(minimum) = self.prefixes.minimum
            && self.service.is_some_and(|service| minimum.is_awaited(service, writes))
        {
            return match Instant::now() < minimum.deadline {
                true => Err(Pause::Position(minimum.position, Some(minimum.deadline))),
                false => Ok(Some(errors::NOT_REACHED)),
            };
        }
        let ended = || errors::unavailable(Unavailable::Ended, writes);
        // One that has had a slow run was begun in time.
        let is_late = how.late && !self.held_back.has_run_slowly;
        match how.misplaced.then(ended).or(is_late.then_some(errors::LATE)) {
            None if self.account.must_wait() => Err(Pause::Memory),
            refusal => Ok(refusal),
        }
    }

    /// Deals with the reply at `offset`, of a job that began with `drawn` bytes in the account.
    #[inline]
    fn finish(self, offset: usize, done: Done, drawn: usize, tentative: bool) {
        let Done { position, writes } = done;
        self.output.waits.add_lock_waits();
        crate::stats::attempt::keep(writes);
        if writes || self.held_back.was_write {
            self.held_back.overload = None;
        }
        if self.prefixes.minimum.is_some() {
            self.output.wrap(offset, position);
        }
        if tentative {
            self.output.hold(offset, position, done.error_if_lost());
            if writes {
                self.output.count_write(self.account.drawn() - drawn);
            }
        }
    }
}

/// A slow write first runs on a snapshot, which lacks the connection's `own_writes` that have yet to
/// commit. If it went over a limit, it runs again after them, since they may have made it smaller.
fn await_own_writes<E>(outcome: &Outcome<E>, own_writes: Option<Position>) -> Result<(), Pause> {
    match (outcome, own_writes) {
        (Outcome::OverBudget(OverBudget::Request | OverBudget::Cpu), Some(last)) => {
            Err(Pause::Position(last, None))
        }
        _ => Ok(()),
    }
}

fn why_time_is_held(service: Option<&Service>) -> &'static str {
    let is_stopped = service.is_some_and(|it| it.clock.is_log_stopped());
    if is_stopped { errors::TIME_STOPPED } else { errors::CLOCKS_DISAGREE }
}

/// Whether the node leads, and no peer has checked its clock since `arrival`.
fn lacks_check(service: Option<&Service>, arrival: Moment) -> bool {
    service.is_some_and(|it| {
        it.sequencer.is_some() && !it.has_ended() && !it.clock.is_checked_since(arrival)
    })
}

/// Has the request wait for a check of the clock, or refuses it if it has waited long enough.
fn await_check<T>(
    waiting: &mut Option<Moment>,
    service: Option<&Service>,
    arrival: Moment,
    reply: &mut Reply<'_>,
) -> Result<Option<T>, Pause> {
    // A slow attempt may have outlasted the wait, and the check have come meanwhile.
    let is_overdue = |arrival| !may_await_check(arrival) && lacks_check(service, arrival);
    // What was sent behind a request that waited in vain has been held with it.
    if !is_overdue(arrival) && !waiting.is_some_and(is_overdue) {
        *waiting = Some(arrival);
        return Err(Pause::Check(arrival));
    }
    reply.error(errors::CLOCKS_DISAGREE);
    Ok(None)
}

/// Has the request wait, or refuses it with `error` if it has waited long enough.
fn hold_back<T>(
    since: &mut Option<Instant>,
    spent: Duration,
    error: &str,
    reply: &mut Reply<'_>,
) -> Result<Option<T>, Pause> {
    if may_wait(since, spent) {
        return Err(Pause::Overload);
    }
    reply.error(error);
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a request that has been through these pauses, of 1.5 s each, may be held again.
    fn may_wait_after(held_back: &mut HeldBack, pauses: &[Pause]) -> bool {
        for pause in pauses {
            let now = Instant::now();
            held_back.pause(pause, || now);
            held_back.resume(now + MAX_HOLD / 2);
        }
        may_wait(&mut None, held_back.spent)
    }

    #[test]
    fn a_write_is_held_for_three_seconds_in_all() {
        let held_back = &mut HeldBack::default();
        assert!(!may_wait_after(held_back, &[Pause::Check(Moment::now()), Pause::Overload]));
        held_back.end_request();
        assert!(may_wait_after(held_back, &[Pause::Input, Pause::Memory, Pause::Thread]));
    }
}
