//! One client's connection: reads requests, has the session answer them, and writes replies.
//!
//! Its [worker](super::worker) *visits* it whenever something that it waits for may have happened. A
//! visit has four steps: [`receive`](Connection::receive), [`plan`](Connection::plan),
//! [`run`](Connection::run) and [`finish`](Connection::finish). A visit for no reason does no harm.
//!
//! A client may pipeline as deeply as it likes. What it cannot do is use memory without bound: while
//! its replies pile up, its requests wait. Those are normally left in the socket, so that TCP slows the
//! client down. But a client that sends a whole pipeline before it reads would then deadlock with the
//! node. So while the client takes no replies, the connection *reads ahead*. And once no more requests
//! will be answered, it reads and drops them.
//!
//! Every wait here has an end. docs/limits.md lists them.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use abreast_budget::{EvictionTimer, FREE_BYTES};
use abreast_cluster::Unavailable;
use abreast_log::Position;
use abreast_store::{GroupPrefetch, IoMode};

use crate::client::Client;
use crate::client::input::Input;
use crate::client::memory::KEEP_BYTES;
use crate::client::registry::Entry;
use crate::commands::admin;
use crate::exec::runner::{Pause, time_for_check};
use crate::net::alarm::Alarm;
use crate::net::commit_watch::CommitWatch;
use crate::net::inbox::Inbox;
use crate::net::patience::Patience;
use crate::net::state::State;
use crate::net::stream::Stream;
use crate::net::{closing, handshake};
use crate::session::Session;
use crate::stats::counters::Event;

/// How long an `AT` goes on waiting for a client that has stopped sending, and has probably gone.
const ABANDONED_WAIT: Duration = Duration::from_secs(5);
/// A pop that takes longer than this on an errand has been waiting, and is not for such a client.
const ABANDONED_POP_WAIT: Duration = Duration::from_millis(500);
/// How long a reply is held while nothing commits, if the primary has lost its lease, and at most.
const CUT_OFF_WAIT: Duration = Duration::from_secs(5);
const COMMIT_WAIT: Duration = Duration::from_secs(30);
/// How soon to look again whether there is memory, or room for writes. Nothing announces it.
const MEMORY_POLL: Duration = Duration::from_millis(25);
const OVERLOAD_POLL: Duration = Duration::from_millis(5);
/// How soon a request that waits for a check of the clock looks whether it is to be refused.
const CHECK_POLL: Duration = Duration::from_millis(100);
/// How long after it came a request still waits for that check, if its client has gone.
const ORPHANED_CHECK_WAIT: Duration = Duration::from_secs(1);
/// A write to the socket costs far more than giving way, so a deep pipeline's first replies wait for
/// this many of its turns.
const TURNS_A_SEND: u8 = 4;

type BoxFuture<T> = Pin<Box<dyn Future<Output = T> + Send>>;

/// What a worker tells each connection that it visits.
pub(super) struct Visit<'a> {
    pub(super) watch: &'a CommitWatch,
    /// When the visit began.
    pub(super) now: Instant,
    /// The thread has so many connections that each may keep only small buffers.
    pub(super) is_crowded: bool,
}

/// When a connection wants its next visit.
pub(super) enum Next {
    /// In the next round.
    Round,
    /// When its socket or its waker says so, and at this position or this time at the latest.
    Wait(Option<Position>, Option<Instant>),
    /// Never. It is to be [closed](Connection::close).
    Close,
}

pub(super) struct Connection {
    /// None while `errand` has it.
    state: Option<Box<State>>,
    /// A request's wait for the disk, or its work on another thread. Nothing else goes on meanwhile.
    errand: Option<BoxFuture<Box<State>>>,
    /// That of the errand.
    alarm: Option<Box<Alarm>>,
    link: Link,
}

/// What the next visit does with input.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reading {
    Nothing,
    Requests,
    /// It is dropped, so that the client can get as far as its replies.
    Discard,
}

/// The socket, and what is remembered of it from one visit to the next.
struct Link {
    stream: Stream,
    entry: Arc<Entry>,
    waker: Waker,
    reading: Reading,
    /// The client has closed its sending side, and all before that has been read.
    input_ended: bool,
    /// The primary that it was using has stepped down. What it has sent so far is answered.
    is_deposed: bool,
    /// No more requests will be answered.
    closing: bool,
    /// Another thread has just done this visit's work. It may have missed whatever woke the connection
    /// meanwhile, so another visit must follow.
    has_run: bool,
    unsent_turns: u8,
    /// What the paused request waits for. It holds the waker.
    event: Option<BoxFuture<()>>,
    /// How the socket failed, while a request was waiting for a check of the clock.
    failure: Option<io::Error>,
    /// When the client last took a reply, if replies have been piled up since.
    unread_since: Option<Instant>,
    /// Since then, if its primary has stepped down or it has logged out.
    patience: Option<Box<Patience>>,
    /// When the client was first found to have closed its side, during the last errand.
    hung_up_at: Option<Instant>,
    /// How many bytes of input will never be answered.
    dropped: usize,
    /// The readable position, and since when a reply has been held with it there.
    held_since: Option<(Position, Instant)>,
    tenure: EvictionTimer,
}

impl Connection {
    /// `input` is what was read along with the client's password.
    pub(super) fn new(stream: Stream, client: Client, input: Input) -> Self {
        let link = Link {
            stream,
            entry: client.entry.clone(),
            waker: Waker::noop().clone(),
            reading: Reading::Nothing,
            input_ended: false,
            is_deposed: false,
            closing: false,
            has_run: false,
            unsent_turns: 0,
            event: None,
            failure: None,
            unread_since: None,
            patience: None,
            hung_up_at: None,
            dropped: 0,
            held_since: None,
            tenure: EvictionTimer::new(client.server.budget),
        };
        let session = Session::new(client);
        let state = Box::new(State { input, session, pause: Pause::Turn });
        Self { state: Some(state), errand: None, alarm: None, link }
    }

    pub(super) fn stream(&mut self) -> &mut Stream {
        &mut self.link.stream
    }

    /// Gives it the means to ask its new worker for visits. That worker must pay it the first.
    pub(super) fn set_waker(&mut self, waker: Waker) {
        self.link.entry.mailbox.set_waker(waker.clone());
        self.link.waker = waker;
    }

    /// Takes in what has happened since the last visit. Says whether it is busy: it has read input, or
    /// its last turn left some. One that is far behind seldom reads.
    pub(super) fn receive(&mut self, visit: &Visit<'_>) -> io::Result<bool> {
        let link = &mut self.link;
        if link.entry.mailbox.is_closed() {
            return Err(io::Error::other("it was killed"));
        }
        link.has_run = false;
        if let Some(Poll::Ready(mut state)) = self.errand.as_mut().map(|errand| link.poll(errand)) {
            if let Some(alarm) = self.alarm.take() {
                state.session.output.advance_shared(alarm.sent);
                Event::BytesOut.add(alarm.sent);
            }
            link.has_run = !matches!(state.pause, Pause::Turn);
            (self.state, self.errand) = (Some(state), None);
            link.entry.mailbox.has_hung_up.store(false, Relaxed);
        }
        let Some(state) = self.state.as_deref_mut().filter(|_| !link.has_run) else {
            return Ok(false);
        };
        let has_read =
            link.read(state).or_else(|error| link.put_off(error, state).map(|()| false))?;
        link.is_deposed = state.follow(visit.watch);
        link.give_up_if_stuck(&mut state.session, visit);
        if link.takes_no_input() || link.stream.has_seen_end() {
            state.session.wait_at_most(ABANDONED_WAIT);
        }
        Ok(has_read || matches!(state.pause, Pause::Turn) && state.input.backlog() > 0)
    }

    /// Parses its next requests, and adds what they will touch to `prefetch`.
    pub(super) fn plan(&mut self, prefetch: &mut GroupPrefetch<'_>) {
        if let Some(State { input, session, pause: Pause::Input | Pause::Turn }) =
            self.state.as_deref_mut()
            && input.backlog() > 0
            && !self.link.takes_no_input()
        {
            session.plan_ahead(input, prefetch);
        }
    }

    /// Answers requests until something is in the way, or its turn is over.
    pub(super) fn run(&mut self) {
        let Some(State { input, session, pause }) = self.state.as_deref_mut() else { return };
        if !self.link.has_run && !matches!(pause, Pause::AdminTask(_)) {
            session.output.waits.end();
            *pause = match self.link.closing {
                true => Pause::Close,
                false => session.work(input, IoMode::NonBlocking),
            };
            if !pause.is_for_thread() {
                session.output.waits.begin(pause);
            }
        }
        if let Pause::AdminTask(task) = pause
            && let Poll::Ready(answer) = self.link.poll(task)
        {
            admin::reply(answer, &mut session.reply());
            *pause = Pause::Turn;
        }
    }

    /// Sends the replies that are ready, settles its memory, and arranges for its next visit.
    pub(super) fn finish(&mut self, visit: &Visit<'_>) -> io::Result<Next> {
        let link = &mut self.link;
        let Some(state) = self.state.as_deref_mut() else {
            let ring = |alarm: &mut Box<Alarm>| {
                alarm.ring(&mut link.stream, &link.entry.mailbox, visit.now)
            };
            let next = self.alarm.as_mut().map_or(Ok(None), ring)?;
            return Ok(Next::Wait(None, earlier(next, link.note_hang_up(visit.now))));
        };
        // Whoever has seen a reply must find its command in `CLIENT LIST`.
        let blocked =
            matches!(state.pause, Pause::Position(..) | Pause::Backups(_) | Pause::Blocked(_));
        state.session.publish_activity(state.input.backlog(), blocked);
        let sent = link.send(state).or_else(|error| link.put_off(error, state).map(|()| 0))?;
        (link.reading, link.event) = (Reading::Nothing, None);
        if sent > 0 && matches!(state.pause, Pause::Output) {
            state.pause = Pause::Turn;
        } else if state.pause.is_for_thread() {
            state.review(&mut link.tenure)?;
        }
        if state.pause.is_for_thread() {
            return Ok(self.begin_errand(State::work_patiently));
        }
        if sent > 0 {
            state.session.publish_activity(state.input.backlog(), blocked);
        }
        state.session.output.set_aside();
        let has_room = state.account_for_input(link.time_unread(state, visit.now));
        state.session.pass_turn(&mut state.input);
        let review = state.review(&mut link.tenure)?;
        match std::mem::replace(&mut state.pause, Pause::Turn) {
            Pause::Turn => Ok(Next::Round),
            Pause::Disk(lookups) => Ok(self.begin_errand(|state| state.read_misses(lookups))),
            pause => {
                state.pause = pause;
                link.begin_wait(state, visit, has_room, review)
            }
        }
    }

    fn begin_errand<F>(&mut self, errand: impl FnOnce(Box<State>) -> F) -> Next
    where
        F: Future<Output = Box<State>> + Send + 'static,
    {
        let mut state = self.state.take().expect("it is on no other errand");
        self.alarm = Alarm::of(&mut state.session);
        self.link.hung_up_at = None;
        let errand = self.errand.insert(Box::pin(errand(state)));
        let Poll::Ready(state) = self.link.poll(errand) else {
            return Next::Wait(None, self.alarm.as_ref().map(|alarm| alarm.due));
        };
        *errand = Box::pin(std::future::ready(state));
        Next::Round
    }

    /// Ends it in good order, after [`Next::Close`]. If it has only logged out, it may come back to `worker`.
    pub(super) fn close(self, worker: &Arc<Inbox>) {
        let Self { state: Some(state), link, .. } = self else { return };
        if !link.closing {
            let State { input, session: Session { mut client, met_primary, .. }, .. } = *state;
            client.may_seek_primary |= met_primary;
            return handshake::send_back(
                link.stream,
                client,
                input.unanswered(),
                Arc::clone(worker),
            );
        }
        let will_reconnect = link.is_deposed || state.session.has_lost_primary();
        if will_reconnect || !link.input_ended || !link.stream.is_plain() {
            closing::spawn(link.stream, state.session.client, will_reconnect);
        }
    }
}

impl Link {
    fn poll<T>(&self, future: &mut BoxFuture<T>) -> Poll<T> {
        future.as_mut().poll(&mut Context::from_waker(&self.waker))
    }

    /// Whether no more requests will be read.
    fn takes_no_input(&self) -> bool {
        self.input_ended || self.is_deposed || self.closing
    }

    /// Tells the session on its errand once the client has long closed its side. Says when that will be.
    fn note_hang_up(&mut self, now: Instant) -> Option<Instant> {
        let since = self.stream.has_seen_end().then(|| *self.hung_up_at.get_or_insert(now))?;
        let due = since + ABANDONED_POP_WAIT;
        self.entry.mailbox.has_hung_up.store(now >= due, Relaxed);
        (now < due).then_some(due)
    }

    /// Says whether there was any input.
    fn read(&mut self, State { input, session, pause }: &mut State) -> io::Result<bool> {
        let read = match self.reading {
            _ if !self.stream.is_readable() => None,
            Reading::Nothing => None,
            Reading::Discard => {
                self.stream.read(&mut Vec::with_capacity(KEEP_BYTES), KEEP_BYTES)?
            }
            Reading::Requests => {
                let sparing = session.account.holds_reserve() && matches!(pause, Pause::Input);
                input.read_from(|buffer, limit| self.stream.read(buffer, limit), sparing)?
            }
        };
        let Some(len) = read else { return Ok(false) };
        self.input_ended = len == 0;
        if self.input_ended {
            session.client.give_up_tracking();
        }
        session.overruns = self.reading == Reading::Discard && len > 0;
        self.dropped += usize::from(session.overruns) * len;
        self.tenure.note_traffic(len);
        Event::BytesIn.add(len);
        Ok(len > 0)
    }

    /// Returns how many bytes were sent.
    fn send(&mut self, State { session, pause, .. }: &mut State) -> io::Result<usize> {
        let ready = session.output.ready();
        let may_wait = matches!(pause, Pause::Turn) && ready.len() < KEEP_BYTES;
        self.unsent_turns = if may_wait { (self.unsent_turns + 1) % TURNS_A_SEND } else { 0 };
        if self.unsent_turns > 0 || self.failure.is_some() {
            return Ok(0);
        }
        let sent = self.stream.write(ready)?;
        if sent > 0 {
            session.output.advance(sent);
            session.wait_to_read(false);
            (self.unread_since, self.patience) = (None, None);
            self.tenure.note_traffic(sent);
            Event::BytesOut.add(sent);
        }
        Ok(sent)
    }

    /// Fails with `error`, unless a request waits for a check of the clock. A client that hangs up
    /// without reading resets the connection at its first reply, and what it has sent would have run
    /// before that, but for the check.
    #[cold]
    fn put_off(&mut self, error: io::Error, state: &State) -> io::Result<()> {
        if !matches!(state.pause, Pause::Check(came) if came.elapsed() < ORPHANED_CHECK_WAIT) {
            return Err(error);
        }
        (self.failure, self.reading) = (Some(error), Reading::Nothing);
        Ok(())
    }

    /// Works out all that the connection waits for. Its input `has_room` for more, and it must be
    /// judged for eviction again by `review`.
    fn begin_wait(
        &mut self,
        state: &mut State,
        visit: &Visit<'_>,
        has_room: bool,
        review: Option<Instant>,
    ) -> io::Result<Next> {
        let Next::Wait(position, deadline) = self.await_pause(state, visit.now) else {
            return Ok(Next::Round);
        };
        let has_logged_out = state.session.client.has_logged_out();
        // The lobby may hang up at any time, so it goes there only once its client has all its replies.
        let is_for_lobby = has_logged_out && matches!(state.pause, Pause::Input);
        let is_done =
            self.closing || is_for_lobby && closing::undelivered_bytes(self.entry.fd) == 0;
        if is_done && state.session.output.backlog() == 0 {
            return Ok(Next::Close);
        }
        if visit.is_crowded {
            state.trim();
        }
        self.reading = match self.takes_no_input() {
            false if has_logged_out => Reading::Nothing,
            // A request that waits still listens a little, so as to notice when the client goes.
            false if has_room || state.input.backlog() < FREE_BYTES => Reading::Requests,
            true if !self.input_ended => Reading::Discard,
            _ => Reading::Nothing,
        };
        let is_gone = self.reading == Reading::Nothing && self.stream.is_reset();
        let reset = is_gone.then(|| io::ErrorKind::ConnectionReset.into());
        if let Some(error) = self.failure.take().or(reset) {
            self.put_off(error, state)?;
        }
        if self.reading == Reading::Requests && !self.stream.is_readable() {
            state.input.note_idle();
        }
        let is_leaving = self.is_deposed || has_logged_out;
        let leave_by =
            is_leaving.then(|| self.time_to_leave(has_logged_out, visit.now)).transpose()?;
        let leave_by = earlier(leave_by, is_for_lobby.then(|| visit.now + closing::DELIVERY_POLL));
        let position = earlier(position, state.session.output.waiting_for());
        let position = earlier(position, state.session.push_awaits.take());
        if self.has_more_to_do(state, visit, position) {
            return Ok(Next::Round);
        }
        Ok(Next::Wait(position, earlier(deadline, earlier(review, leave_by))))
    }

    /// What the paused request waits for.
    fn await_pause(&mut self, State { session, pause, .. }: &State, now: Instant) -> Next {
        let mut deadline = None;
        match *pause {
            Pause::Input => self.closing = self.takes_no_input() || session.has_lost_primary(),
            Pause::Close => self.closing = true,
            Pause::Memory
                if session.account.poll_room(&Context::from_waker(&self.waker)).is_ready() =>
            {
                return Next::Round;
            }
            Pause::Output | Pause::Memory => deadline = Some(now + MEMORY_POLL),
            Pause::Overload => deadline = Some(now + OVERLOAD_POLL),
            Pause::Lock(until) | Pause::Backups(until) => deadline = Some(until),
            Pause::Blocked(until) => deadline = until,
            Pause::Position(position, until) => return Next::Wait(Some(position), until),
            Pause::Check(arrival) => {
                deadline = Some(now + time_for_check(arrival).min(CHECK_POLL));
                let server = session.client.server.clone();
                self.event = Some(Box::pin(async move { server.node.check_clock(arrival).await }));
            }
            Pause::Election => {
                let server = session.client.server.clone();
                self.event = Some(Box::pin(async move { server.primary_watch.settled().await }));
            }
            Pause::NextService | Pause::AdminTask(_) => {}
            Pause::Turn | Pause::Thread | Pause::WriteThread | Pause::Disk(_) => {
                unreachable!("these are no waits")
            }
        }
        let context = &mut Context::from_waker(&self.waker);
        match self.event.as_mut().map(|event| event.as_mut().poll(context)) {
            Some(Poll::Ready(())) => Next::Round,
            _ => Next::Wait(None, deadline),
        }
    }

    /// Whether something has happened that nobody will announce again.
    fn has_more_to_do(&self, state: &State, visit: &Visit<'_>, wanted: Option<Position>) -> bool {
        let State { session, pause, .. } = state;
        let progress = session.service.as_ref().map(|service| visit.watch.progress_of(service));
        let has_come = progress.is_some_and(|progress| match wanted {
            Some(wanted) => progress.ended || wanted <= progress.readable,
            None => progress.ended && (!self.is_deposed || matches!(pause, Pause::NextService)),
        });
        let can_send = self.stream.is_writable() && self.failure.is_none();
        has_come
            || self.has_run
            || can_send && !session.output.ready().is_empty()
            || self.reading != Reading::Nothing && self.stream.is_readable()
    }

    /// Gives up on the held replies if nothing has committed for too long. Their records stay in the
    /// log and may yet commit, so the connection closes, as it does when its primary steps down.
    #[inline]
    fn give_up_if_stuck(&mut self, session: &mut Session, visit: &Visit<'_>) {
        let is_held = session.output.waiting_for().is_some();
        let Some(service) = session.service.as_ref().filter(|_| is_held) else {
            self.held_since = None;
            return;
        };
        let readable = visit.watch.progress_of(service).readable;
        self.held_since.take_if(|(position, _)| *position != readable);
        let waited = visit.now - self.held_since.get_or_insert((readable, visit.now)).1;
        let is_cut_off = || service.may_read() == Err(Unavailable::Stale);
        if waited >= COMMIT_WAIT || waited >= CUT_OFF_WAIT && is_cut_off() {
            session.output.give_up();
            self.closing = true;
        }
    }

    /// For how long the session has been paused by replies that its client does not take, if it
    /// could read ahead.
    #[inline]
    fn time_unread(&mut self, state: &State, now: Instant) -> Duration {
        if !matches!(state.pause, Pause::Output)
            || state.session.output.ready().is_empty()
            || self.takes_no_input()
        {
            self.unread_since = None;
            return Duration::ZERO;
        }
        now - *self.unread_since.get_or_insert(now)
    }

    /// When a connection whose primary has stepped down, or that has logged out, fails, unless its client takes a reply first.
    /// Meanwhile it keeps that service's store in memory, which the node may have replaced.
    #[cold]
    fn time_to_leave(&mut self, has_logged_out: bool, now: Instant) -> io::Result<Instant> {
        // The socket takes no more until a third of its megabytes have gone.
        let undelivered = closing::undelivered_bytes(self.entry.fd);
        let patience = self.patience.get_or_insert_with(|| Patience::new(now).into());
        let until = patience.ends(undelivered, if has_logged_out { 0 } else { self.dropped }, now);
        if now < until { Ok(until) } else { Err(io::ErrorKind::TimedOut.into()) }
    }
}

fn earlier<T: Ord>(a: Option<T>, b: Option<T>) -> Option<T> {
    a.into_iter().chain(b).min()
}
