//! One client's socket: reads requests, has the session answer them, and writes replies.
//!
//! The three go on side by side, so a client may pipeline as deeply as it likes. What it cannot do
//! is use memory without bound: while its replies pile up, its requests are not read, and all that
//! it holds is drawn from the node's [memory budget](crate::memory).

use std::future::pending;
use std::io;
use std::time::{Duration, Instant};

use abreast_budget::{Account, FREE_BYTES};
use abreast_log::Position;
use abreast_store::Pace;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};

use crate::client::Client;
use crate::input::Input;
use crate::memory::{CROWDED_KEEP_BYTES, KEEP_BYTES, MANY_CONNECTIONS, Stall};
use crate::misses;
use crate::naps::Visitor;
use crate::relay::Listener;
use crate::runner::Pause;
use crate::session::Session;
use crate::worker::Worker;
use crate::{REQUEST_LIMITS, admin, errors};

/// How long a closing connection waits for its client to take the last replies.
const LINGER: Duration = Duration::from_secs(2);
/// How long an `AT` goes on waiting for a client that has stopped sending, and has probably gone.
const ABANDONED_WAIT: Duration = Duration::from_secs(5);
/// How soon to look again whether there is memory, or room for writes. Nothing announces it.
const MEMORY_POLL: Duration = Duration::from_millis(100);
const OVERLOAD_POLL: Duration = Duration::from_millis(5);
/// A write to the socket costs far more than giving way, so a deep pipeline's first replies wait for
/// this many of its turns.
const TURNS_A_SEND: usize = 4;

/// What goes along when a request is taken to a thread of its own.
struct State {
    input: Input,
    session: Session,
}

/// Serves one client until either side closes.
pub(crate) async fn serve(
    worker: &Worker,
    client: Client,
    input: Input,
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    let budget = client.server.budget;
    let (mut input_account, mut stall) = (Account::new(budget), Stall::default());
    let mut announcements = client.server.primary_watch.subscribe();
    let mut state = Box::new(State { input, session: Session::new(client) });
    let mut listener = None;
    // No more requests will be read, or none answered.
    let (mut input_ended, mut closing) = (false, false);
    let (mut unsent_turns, mut visitor) = (0, Visitor::default());
    loop {
        input_ended |= follow(worker, &mut listener, &mut state.session);
        if input_ended {
            state.session.wait_at_most(ABANDONED_WAIT);
        }
        let mut pause = Pause::Close;
        if !closing {
            state.session.output.waits.end();
            pause = state.session.work(&mut state.input, Pace::Quick);
            if matches!(pause, Pause::Thread) {
                send_at_once(&mut writer, &mut state.session).await?;
                (state, pause) = work_patiently(state).await;
            }
        }
        let State { input, session } = &mut *state;
        session.publish_activity(input.backlog(), matches!(pause, Pause::Position(..)));
        session.output.waits.begin(&pause);
        session.output.set_aside();
        let pause = account_for_input(input, &mut input_account, pause, session);
        session.settle();
        let (mut wanted, mut deadline) = (None, None);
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
                misses::read(&service.store, lookups, budget).await;
                continue;
            }
            Pause::Errand(errand) => {
                send_at_once(&mut writer, session).await?;
                admin::reply(errand.await, &mut session.reply());
                continue;
            }
            Pause::Election => {
                send_at_once(&mut writer, session).await?;
                session.client.server.primary_watch.settled().await;
                continue;
            }
            Pause::Input => closing = input_ended || session.has_lost_primary(),
            Pause::Close => closing = true,
            Pause::Output | Pause::Memory => deadline = Some(Instant::now() + MEMORY_POLL),
            Pause::Overload => deadline = Some(Instant::now() + OVERLOAD_POLL),
            Pause::Lock(until) => deadline = Some(until),
            Pause::Position(position, until) => (wanted, deadline) = (Some(position), until),
            Pause::Thread => unreachable!("it has just had one"),
        }
        if closing && session.output.backlog() == 0 {
            // The client counts towards `--max-clients` for as long as it has a descriptor.
            let _client = free_buffers(state, input_account);
            return close(reader, writer).await;
        }

        trim_if_crowded(worker, input, session);
        unsent_turns = 0;
        let wanted = wanted.into_iter().chain(session.output.waiting_for()).min();
        // A request that waits still listens a little, so as to notice when the client goes.
        let listening = matches!(pause, Pause::Input) || input.backlog() < FREE_BYTES;
        let ready = session.output.ready();
        let (held, mut moved) = (input_account.drawn() + session.account.drawn(), 0);
        if held > 0 && waits_for_client(&pause, session) {
            deadline = deadline.into_iter().chain([stall.begin_wait(budget)]).min();
        }
        tokio::select! {
            biased;
            sent = send(&mut writer, ready) => {
                moved = sent?;
                session.output.advance(moved);
            }
            () = wake(listener.as_mut(), wanted, session.used_primary && !input_ended) => {}
            read = input.read_from(&mut reader), if listening && !input_ended && !closing => {
                moved = read?;
                input_ended = moved == 0;
                visitor.note_read();
                if input.grow_if_full() {
                    // There is more where that came from, and other clients are waiting.
                    tokio::task::yield_now().await;
                }
            }
            () = sleep_until(deadline) => {}
            Ok(message) = announcements.recv(), if session.client.is_subscribed() => {
                let reply = &mut session.output.reply(session.client.protocol);
                session.client.subscriptions.deliver(&message, reply);
            }
        }
        stall.end_wait(budget, held, moved)?;
    }
}

/// Brings the input's account up to date. If more input is needed and there is no memory for it,
/// the connection has to close, since the rest of the request could not be told from the next.
#[inline]
fn account_for_input(
    input: &mut Input,
    account: &mut Account,
    pause: Pause,
    session: &mut Session,
) -> Pause {
    if !matches!(pause, Pause::Input) {
        account.set(input.footprint());
    } else if let Err(why) = input.make_room(account) {
        session.reply().error(errors::over_budget(why));
        *input = Input::new(REQUEST_LIMITS);
        account.set(0);
        return Pause::Close;
    }
    pause
}

/// On a thread with many connections, a connection that is about to wait keeps only small buffers.
fn trim_if_crowded(worker: &Worker, input: &mut Input, session: &mut Session) {
    if worker.connections() > MANY_CONNECTIONS {
        input.trim(CROWDED_KEEP_BYTES);
        session.trim(CROWDED_KEEP_BYTES);
    }
}

/// Whether it is the client that keeps the connection from going on, and not the node.
fn waits_for_client(pause: &Pause, session: &Session) -> bool {
    let waits_for_node = matches!(pause, Pause::Overload | Pause::Memory | Pause::Lock(_))
        || session.output.waiting_for().is_some();
    !waits_for_node || !session.output.ready().is_empty()
}

/// Gives back all that a connection holds but its client.
fn free_buffers(state: Box<State>, _input_account: Account) -> Client {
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
    let work = tokio::task::spawn_blocking(move || {
        let pause = state.session.work(&mut state.input, Pace::Patient);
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
