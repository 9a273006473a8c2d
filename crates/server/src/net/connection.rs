//! One client's socket: reads requests, has the session answer them, and writes replies.
//!
//! The three go on side by side, so a client may pipeline as deeply as it likes. What it cannot do
//! is use memory without bound: while its replies pile up, its requests wait, and all that it holds
//! is drawn from the node's [memory budget](abreast_budget).
//!
//! Requests that wait are normally left in the socket, so that TCP slows the client down. But a
//! client that sends a whole pipeline before it reads would then deadlock with the node. So while
//! the client takes no replies, the connection *reads ahead*. And once no more requests will be
//! answered, it reads and drops them.
//!
//! Every wait here has an end. docs/operations.md lists them.

use std::future::{pending, poll_fn};
use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::time::{Duration, Instant};

use abreast_budget::{EvictionTimer, FREE_BYTES, OverBudget, ThreadWait, Verdict};
use abreast_cluster::{Moment, Service, Unavailable};
use abreast_log::Position;
use abreast_store::IoMode;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};

use crate::client::Client;
use crate::client::hangups::HangupDetector;
use crate::client::input::Input;
use crate::client::memory::{CROWDED_KEEP_BYTES, KEEP_BYTES, MANY_CONNECTIONS};
use crate::commands::admin;
use crate::commands::admin::AdminTask;
use crate::exec::misses;
use crate::exec::runner::{Pause, time_for_check, wait_or_refuse};
use crate::net::coalesce::Visitor;
use crate::net::commit_watch::Listener;
use crate::net::worker::Worker;
use crate::session::Session;
use crate::{REQUEST_LIMITS, errors};

/// How long a closing connection waits for its client to take the last replies.
const LINGER: Duration = Duration::from_secs(2);
/// How long an `AT` goes on waiting for a client that has stopped sending, and has probably gone.
const ABANDONED_WAIT: Duration = Duration::from_secs(5);
/// How long a client whose primary has stepped down may take none of its last replies. Meanwhile it
/// keeps that service's store in memory, which the node may have replaced.
const DEPOSED_WAIT: Duration = Duration::from_secs(10);
/// How long a reply is held while nothing commits, if the primary has lost its lease, and at most.
const CUT_OFF_WAIT: Duration = Duration::from_secs(5);
const COMMIT_WAIT: Duration = Duration::from_secs(30);
/// How long a write waits for a thread before slow reads give way, and how long a read does.
const WRITE_THREAD_WAIT: Duration = Duration::from_secs(5);
const READ_THREAD_WAIT: Duration = Duration::from_secs(10);
/// How soon to look again whether there is memory, or room for writes. Nothing announces it.
const MEMORY_POLL: Duration = Duration::from_millis(25);
const OVERLOAD_POLL: Duration = Duration::from_millis(5);
/// How soon a request that waits for a check of the clock looks whether it is to be refused.
const CHECK_POLL: Duration = Duration::from_millis(100);
/// How long after it came a request still waits for that check, if its client has gone.
const ORPHANED_CHECK_WAIT: Duration = Duration::from_secs(1);
/// How long a client takes none of its piled-up replies before the connection reads ahead.
const READ_AHEAD_AFTER: Duration = Duration::from_millis(200);
/// And before the connection fails, if it has read ahead as far as it may.
const DEADLOCKED_AFTER: Duration = Duration::from_secs(10);
/// A write to the socket costs far more than giving way, so a deep pipeline's first replies wait for
/// this many of its turns.
const TURNS_A_SEND: usize = 4;

/// What goes along when a request is taken to a thread of its own.
struct State {
    input: Input,
    session: Session,
}

/// What a connection remembers from one wait to the next.
#[derive(Default)]
struct ConnectionState {
    /// The client has closed its sending side.
    input_ended: bool,
    /// The primary that it was using has stepped down. What it has sent so far is answered.
    is_deposed: bool,
    /// No more requests will be answered.
    closing: bool,
    /// When the client last took a reply, if replies have been piled up since; and if its primary
    /// had stepped down.
    unread_since: Option<Instant>,
    deposed_since: Option<Instant>,
    /// The readable position, and since when a reply has been held with it there.
    held_since: Option<(Position, Instant)>,
    /// The errand that the next reply is waiting for.
    task: Option<AdminTask>,
    /// How the socket failed, while a request was waiting for a check of the clock.
    failure: Option<io::Error>,
    hangups: HangupDetector,
    visitor: Visitor,
}

/// What a connection waits for, besides its client's taking replies.
struct Waits {
    pause: Pause,
    /// The input has room for more.
    has_room: bool,
    wanted: Option<Position>,
    deadline: Option<Instant>,
}

/// Serves one client until either side closes. Its socket `is_plain` if there is no TLS.
pub(crate) async fn serve(
    worker: &Worker,
    client: Client,
    input: Input,
    is_plain: bool,
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    let mut tenure = EvictionTimer::new(client.server.budget);
    let mut state = Box::new(State { input, session: Session::new(client, is_plain) });
    let (mut listener, mut course, mut unsent_turns) = (None, ConnectionState::default(), 0);
    loop {
        course.is_deposed = follow(worker, &mut listener, &mut state.session);
        course.give_up_if_stuck(listener.as_ref(), &mut state.session);
        if course.takes_no_input() || course.hangups.has_seen_end() {
            state.session.wait_at_most(ABANDONED_WAIT);
        }
        let mut pause = Pause::Close;
        if let Some(task) = course.task.take() {
            pause = Pause::AdminTask(task);
        } else if !course.closing {
            state.session.output.waits.end();
            pause = state.session.work(&mut state.input, IoMode::NonBlocking);
            if matches!(pause, Pause::Thread) {
                send_at_once(&mut writer, &mut state.session).await?;
                if review(&mut tenure, &mut state, &mut pause)? != Verdict::Evicted {
                    (state, pause) = work_patiently(state).await;
                }
            }
        }
        let State { input, session } = &mut *state;
        let blocked = matches!(pause, Pause::Position(..) | Pause::Backups(_) | Pause::Blocked(_));
        session.publish_activity(input.backlog(), blocked);
        session.output.waits.begin(&pause);
        session.output.set_aside();
        let unread_for = course.time_unread(&pause, session);
        let has_room = account_for_input(input, session, &mut pause, unread_for);
        session.pass_turn(input);
        let (mut wanted, mut deadline) = (None, None);
        let verdict = review(&mut tenure, &mut state, &mut pause)?;
        let State { input, session } = &mut *state;
        match pause {
            Pause::Turn => {
                unsent_turns += 1;
                if unsent_turns == TURNS_A_SEND || session.output.ready().len() >= KEEP_BYTES {
                    unsent_turns = 0;
                    send_at_once(&mut writer, session).await?;
                }
                tokio::task::yield_now().await;
                continue;
            }
            Pause::Disk(lookups) => {
                send_at_once(&mut writer, session).await?;
                let service = session.service.as_ref().expect("the request has just run on it");
                if !misses::read(&service.store, lookups, session.account.budget()).await {
                    session.park_no_more();
                }
                continue;
            }
            Pause::Input => course.closing = course.takes_no_input() || session.has_lost_primary(),
            Pause::Close => course.closing = true,
            Pause::Output | Pause::Memory => deadline = Some(Instant::now() + MEMORY_POLL),
            Pause::Overload => deadline = Some(Instant::now() + OVERLOAD_POLL),
            Pause::Check(arrival) => deadline = Some(next_look(arrival)),
            Pause::Lock(until) | Pause::Backups(until) => deadline = Some(until),
            Pause::Blocked(until) => deadline = until,
            Pause::NextService | Pause::AdminTask(_) | Pause::Election => {}
            Pause::Position(position, until) => (wanted, deadline) = (Some(position), until),
            Pause::Thread => unreachable!("it has just had one"),
        }
        if course.closing && session.output.backlog() == 0 {
            // The client counts towards `--max-clients` for as long as it has a descriptor.
            let will_reconnect = course.is_deposed || session.has_lost_primary();
            let client = free_buffers(state, tenure);
            if will_reconnect {
                // This lets go of the old service's store too.
                drop(listener);
                client.server.primary_watch.superseded().await;
            }
            return close(reader, writer).await;
        }
        trim_if_crowded(worker, input, session);
        unsent_turns = 0;
        let wanted = wanted.into_iter().chain(session.output.waiting_for()).min();
        let deadline = deadline.into_iter().chain(next_review(verdict)).min();
        // A client that hangs up without reading resets the connection at its first reply. What it
        // has sent would have run before that, but for the check, so the failure is put off.
        let check = match pause {
            Pause::Check(arrival) if arrival.elapsed() < ORPHANED_CHECK_WAIT => Some(arrival),
            _ => None,
        };
        if check.is_some() && course.failure.is_some() {
            tokio::select! {
                () = check_clock(session.service.as_deref(), check) => {}
                () = sleep_until(deadline) => {}
            }
            continue;
        }
        if let Some(failure) = course.failure.take() {
            return Err(failure);
        }
        let waits = Waits { pause, has_room, wanted, deadline };
        match course.wait(waits, &mut state, (&mut reader, &mut writer), &mut listener).await {
            Err(failure) if check.is_some() => course.failure = Some(failure),
            traffic => tenure.note_traffic(traffic?),
        }
    }
}

impl ConnectionState {
    /// Whether no more requests will be read.
    fn takes_no_input(&self) -> bool {
        self.input_ended || self.is_deposed || self.closing
    }

    /// Serves the socket until anything happens. Returns how many bytes were sent or received.
    async fn wait(
        &mut self,
        Waits { mut pause, has_room, wanted, deadline }: Waits,
        State { input, session }: &mut State,
        (reader, writer): (&mut (impl AsyncRead + Unpin), &mut (impl AsyncWrite + Unpin)),
        listener: &mut Option<Listener>,
    ) -> io::Result<usize> {
        // A request that waits still listens a little, so as to notice when the client goes.
        let listening = !self.takes_no_input() && (has_room || input.backlog() < FREE_BYTES);
        let skipping = self.takes_no_input() && !self.input_ended;
        let look_at = self.hangups.keep_watch(&session.client.entry, listening || skipping)?;
        let leave_by = self.is_deposed.then(|| time_to_leave(&mut self.deposed_since));
        let deadline = [deadline, look_at, leave_by.transpose()?].into_iter().flatten().min();
        // Even an idle connection has to let go of a service that has ended, and of its store.
        let on_end = !self.is_deposed || matches!(pause, Pause::NextService);
        let sparing = session.account.holds_reserve() && matches!(pause, Pause::Input);
        let (is_short, is_electing) =
            (matches!(pause, Pause::Memory), matches!(pause, Pause::Election));
        let arrival = if let Pause::Check(arrival) = pause { Some(arrival) } else { None };
        let receive = async {
            if skipping { skip(reader).await } else { input.read_from(reader, sparing).await }
        };
        let mut traffic = 0;
        tokio::select! {
            biased;
            sent = send(writer, session.output.ready()) => {
                traffic = sent?;
                session.output.advance(traffic);
                session.wait_to_read(false);
                (self.unread_since, self.deposed_since) = (None, None);
            }
            () = wake(listener.as_mut(), wanted, on_end) => {}
            answer = finish_errand(&mut pause) => {
                admin::reply(answer, &mut session.reply());
                return Ok(0);
            }
            read = receive, if listening || skipping => {
                traffic = read.or_else(end_beneath_tls)?;
                self.input_ended = traffic == 0;
                session.overruns = skipping && !self.input_ended;
                self.visitor.note_read();
                if !skipping && input.grow_if_full() {
                    // There is more where that came from, and other clients are waiting.
                    tokio::task::yield_now().await;
                }
            }
            () = poll_fn(|context| session.account.poll_room(context)), if is_short => {}
            () = session.client.server.primary_watch.settled(), if is_electing => {}
            () = check_clock(session.service.as_deref(), arrival) => {}
            () = sleep_until(deadline) => {}
            () = session.client.entry.mailbox.woken() => {}
        }
        if let Pause::AdminTask(task) = pause {
            self.task = Some(task);
        }
        Ok(traffic)
    }

    /// Gives up on the held replies if nothing has committed for too long. Their records stay in the
    /// log and may yet commit, so the connection closes, as it does when its primary steps down.
    #[inline]
    fn give_up_if_stuck(&mut self, listener: Option<&Listener>, session: &mut Session) {
        let Some(listener) = listener.filter(|_| session.output.waiting_for().is_some()) else {
            self.held_since = None;
            return;
        };
        let (readable, now) = (listener.relay.progress().readable, Instant::now());
        self.held_since.take_if(|(position, _)| *position != readable);
        let waited = now - self.held_since.get_or_insert((readable, now)).1;
        let is_cut_off = || listener.relay.service.may_read() == Err(Unavailable::Stale);
        if waited >= COMMIT_WAIT || waited >= CUT_OFF_WAIT && is_cut_off() {
            session.output.give_up();
            self.closing = true;
        }
    }

    /// For how long the session has been paused by replies that its client does not take, if it
    /// could read ahead.
    #[inline]
    fn time_unread(&mut self, pause: &Pause, session: &Session) -> Duration {
        if !matches!(pause, Pause::Output)
            || session.output.ready().is_empty()
            || self.takes_no_input()
        {
            self.unread_since = None;
            return Duration::ZERO;
        }
        self.unread_since.get_or_insert_with(Instant::now).elapsed()
    }
}

fn next_look(arrival: Moment) -> Instant {
    Instant::now() + time_for_check(arrival).min(CHECK_POLL)
}

async fn check_clock(service: Option<&Service>, arrival: Option<Moment>) {
    match service.zip(arrival) {
        Some((service, arrival)) => service.clock.check(arrival).await,
        None => pending().await,
    }
}

async fn finish_errand(pause: &mut Pause) -> admin::Answer {
    if let Pause::AdminTask(task) = pause { task.await } else { pending().await }
}

/// Some clients close their sending side without saying so in TLS. That is the end of the input like
/// any other, since a request that it cuts short is never run.
#[cold]
fn end_beneath_tls(error: io::Error) -> io::Result<usize> {
    if error.kind() == io::ErrorKind::UnexpectedEof { Ok(0) } else { Err(error) }
}

/// Reads some input and drops it, so that the client can get as far as its replies.
async fn skip(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<usize> {
    poll_fn(|context| {
        let mut bytes = [MaybeUninit::uninit(); KEEP_BYTES];
        let mut bytes = ReadBuf::uninit(&mut bytes);
        Pin::new(&mut *reader).poll_read(context, &mut bytes).map_ok(|()| bytes.filled().len())
    })
    .await
}

fn next_review(verdict: Verdict) -> Option<Instant> {
    match verdict {
        Verdict::StayUntil(review) | Verdict::LosesTurn(review) => Some(review),
        Verdict::Small | Verdict::Evicted => None,
    }
}

/// When a connection whose primary has stepped down fails, unless its client takes a reply first.
#[cold]
fn time_to_leave(since: &mut Option<Instant>) -> io::Result<Instant> {
    let until = *since.get_or_insert_with(Instant::now) + DEPOSED_WAIT;
    if Instant::now() < until { Ok(until) } else { Err(io::ErrorKind::TimedOut.into()) }
}

/// Brings the account up to date, and makes room for more input if that is wanted. Says whether it
/// has. If there will never be room, the connection has to close, since the rest of the request
/// could not be told from the next.
#[inline]
fn account_for_input(
    input: &mut Input,
    session: &mut Session,
    pause: &mut Pause,
    unread_for: Duration,
) -> bool {
    let reads_ahead = unread_for >= READ_AHEAD_AFTER;
    if !reads_ahead && !matches!(pause, Pause::Input) {
        session.wait_to_read(false);
        if matches!(pause, Pause::Close) {
            *input = Input::new(REQUEST_LIMITS);
            session.account.leave_queue();
        } else if pause.may_be_long() {
            session.account.end_wait();
        }
        input.shrink();
        session.set_input(input.footprint());
        if matches!(pause, Pause::Output) && input.footprint() <= KEEP_BYTES {
            session.give_way();
        }
        return false;
    }
    // Reading ahead leaves half of the reserve for the requests to run in.
    let most = if reads_ahead { session.account.budget().request_limit() / 2 } else { usize::MAX };
    let made = input.make_room(|footprint| {
        if reads_ahead && footprint <= KEEP_BYTES {
            // Any connection has a buffer of this size, so it takes no turn at the reserve.
            session.set_input(footprint);
            session.give_way();
            return Ok(());
        }
        if footprint > most { Err(OverBudget::Request) } else { session.try_set_input(footprint) }
    });
    session.wait_to_read(reads_ahead && made == Err(OverBudget::Node));
    let Err(why) = made else { return true };
    match wait_or_refuse(&session.account, why) {
        _ if reads_ahead && unread_for < DEADLOCKED_AFTER => session.settle(),
        Err(_) if reads_ahead => {}
        Err(wait) => *pause = wait,
        Ok(error) => abandon(input, session, pause, error),
    }
    false
}

/// Evicts the client if it must give way. It is told so, unless that would have to wait behind
/// replies that it could read and does not: then the connection fails.
#[inline]
fn review(tenure: &mut EvictionTimer, state: &mut State, pause: &mut Pause) -> io::Result<Verdict> {
    let State { input, session } = state;
    let kept = session.kept(pause, input);
    let verdict = tenure.review(&session.account, kept, Instant::now);
    if let Verdict::LosesTurn(_) = verdict {
        session.account.leave_queue();
    } else if verdict == Verdict::Evicted {
        let address = session.client.entry.address;
        tracing::warn!(%address, kept, "evicting a client, whose memory others are waiting for");
        // An errand's reply is still owed, and the error would be taken for it.
        let is_deaf = session.output.backlog() > FREE_BYTES && input.backlog() < FREE_BYTES;
        if is_deaf || matches!(pause, Pause::Close | Pause::AdminTask(_)) {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        abandon(input, session, pause, errors::EVICTED);
    }
    Ok(verdict)
}

/// Drops the requests that have not been answered, and closes after sending `error`.
#[cold]
fn abandon(input: &mut Input, session: &mut Session, pause: &mut Pause, error: &str) {
    *input = Input::new(REQUEST_LIMITS);
    session.abandon(error);
    *pause = Pause::Close;
}

/// On a thread with many connections, a connection that is about to wait keeps only small buffers.
fn trim_if_crowded(worker: &Worker, input: &mut Input, session: &mut Session) {
    if worker.connections() > MANY_CONNECTIONS {
        input.trim(CROWDED_KEEP_BYTES);
        session.trim(CROWDED_KEEP_BYTES);
    }
}

/// Gives back all that a connection holds but its client.
fn free_buffers(state: Box<State>, _tenure: EvictionTimer) -> Client {
    state.session.client
}

/// Releases the replies that have committed, and keeps the session on the node's current service.
/// Says whether the connection should close, since the primary that it was using has stepped down
/// and some clients look for the new one only when they reconnect.
fn follow(worker: &Worker, listener: &mut Option<Listener>, session: &mut Session) -> bool {
    if let Some(listener) = listener {
        let progress = listener.relay.progress();
        session.output.release(progress.readable);
        if !progress.ended {
            return false;
        }
        session.output.give_up();
        if session.used_primary {
            session.client.position.take_if(|position| *position > progress.readable);
            return true;
        }
    }
    *listener = worker.relay().map(Listener::new);
    session.service = listener.as_ref().map(|listener| listener.relay.service.clone());
    session.met_primary |= session.is_on_primary();
    false
}

async fn work_patiently(mut state: Box<State>) -> (Box<State>, Pause) {
    let writes = state.session.may_write(&state.input);
    let patience = if writes { WRITE_THREAD_WAIT } else { READ_THREAD_WAIT };
    let wait = ThreadWait::begin(state.session.account.budget(), patience);
    let work = tokio::task::spawn_blocking(move || {
        drop(wait);
        let pause = state.session.work(&mut state.input, IoMode::Blocking);
        (state, pause)
    });
    work.await.expect("a request does not panic")
}

/// Sends some of `ready`. With nothing to send, it flushes and then waits for ever.
async fn send(writer: &mut (impl AsyncWrite + Unpin), ready: &[u8]) -> io::Result<usize> {
    if ready.is_empty() {
        writer.flush().await?;
        return pending().await;
    }
    match writer.write(ready).await? {
        0 => Err(io::ErrorKind::WriteZero.into()),
        sent => Ok(sent),
    }
}

/// Sends what it can without waiting, so that finished replies do not sit behind a slow request.
async fn send_at_once(
    writer: &mut (impl AsyncWrite + Unpin),
    session: &mut Session,
) -> io::Result<()> {
    tokio::select! {
        biased;
        sent = send(writer, session.output.ready()) => session.output.advance(sent?),
        () = std::future::ready(()) => {}
    }
    Ok(())
}

/// Waits for `position` or, with none and if `on_end`, for the service to end.
async fn wake(listener: Option<&mut Listener>, position: Option<Position>, on_end: bool) {
    match (listener, position) {
        (Some(listener), Some(position)) => return listener.reach(position).await,
        (Some(listener), None) if on_end => return listener.end().await,
        (Some(listener), None) => listener.stop_waiting(),
        (None, _) => {}
    }
    pending().await
}

async fn sleep_until(deadline: Option<Instant>) {
    match deadline {
        Some(deadline) => tokio::time::sleep_until(deadline.into()).await,
        None => pending().await,
    }
}

/// Closing with requests unread would reset the connection, and could destroy the last replies.
pub(crate) async fn close(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    let linger = async {
        writer.shutdown().await?;
        tokio::io::copy(&mut reader, &mut tokio::io::sink()).await
    };
    tokio::time::timeout(LINGER, linger).await?.map(drop)
}
