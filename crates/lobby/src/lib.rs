//! Admission control for connections that have not yet authenticated, on every port.
//!
//! Such a connection is a *guest*. Anybody who can reach a port can open one, so their cost must be
//! bounded. But members and users begin as guests too, and a plain limit would let an attacker lock
//! them out. So a [`Lobby`] that is full evicts a guest, and never refuses a newcomer for a guest's sake.
//! Guests are grouped into *crowds*, by their address and by how far they have got.
//!
//! - **Connections and memory** have limits. At either limit, the crowd that holds the most loses a
//!   guest; [`hall`] chooses which. Below the limits nobody is evicted, so an honest burst loses nothing.
//! - **CPU time** comes from the lobby's own threads, which serve the crowds in turn. No handshake runs
//!   on a thread that serves authenticated clients.
//! - **Each guest** has a timeout of a few seconds, and a limit on the bytes that it may send.
//!
//! Two guests from one address that have sent the same bytes cannot be told apart. Among those the
//! oldest is evicted first, and under overload the newest is served first.
//!
//! # The node's three lobbies
//!
//! | port | connections | memory | threads | time |
//! | --- | --- | --- | --- | --- |
//! | client, Sentinel and cluster, together | what authenticated clients leave of `--max-clients` | a sixteenth of `--memory`, from 64 to 128 MiB, or a hundredth if that is more | half of `--threads`, and at least 2; with TLS, one for each 128 MiB of `--memory`, up to half of the cores | 10 s |
//! | peer | a sixteenth of the limit on open files, from 192 to 8,192 | 16 MiB | 1, or 2 with TLS | 2 s, or 10 s if its first bytes are a member's |
//! | HTTP, whose connections never leave it | a twenty-fourth of that limit, from 128 to 4,096 | 16 MiB | 1, or 2 with TLS | 5 s |
//!
//! The memory is an estimate: 64 MiB holds 21,000 guests that have sent nothing, or 5,900 in
//! mid-handshake. With all three lobbies flooded, a small node grew by 120 MiB. An address from
//! which somebody has authenticated before has crowds of its own. Members are told from strangers
//! by their first bytes, whatever their address, and may have 256 connections. A refused client
//! that expects TLS is disconnected without a message, and the log warns of dropped connections
//! once a minute.

mod guest;
mod hall;
mod turns;

use std::future::poll_fn;
use std::io;
use std::net::{SocketAddr, TcpStream};
use std::os::fd::AsFd;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustix::net::{RecvFlags, SendFlags};
use rustix::process::{Resource, getrlimit};
use tokio::runtime::Runtime;
use tokio::sync::oneshot;
use tokio::task::AbortHandle;
use tokio_rustls::TlsAcceptor;

use crate::guest::Metered;
pub use crate::guest::{Admitted, Guest, Session};
use crate::hall::{Hall, Stage};

/// How far into a guest's first bytes the [badge](Limits::badge) may lie.
const FIRST_WORD_BYTES: usize = 1 << 10;
/// A guest that is vouched for gets this many times the usual timeout, since its link may be slow.
const GRACE: u32 = 5;

/// What a port allows.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Connections: guests, and those admitted that still have their [`Pass`].
    pub places: usize,
    /// The memory of all guests together.
    pub bytes: usize,
    /// The memory that the port's own code uses for each guest that has begun to send.
    pub bytes_each: usize,
    /// How long a guest may stay. One that is [vouched for](Guest::vouch) has several times as long.
    pub patience: Duration,
    /// Threads that talk to guests.
    pub threads: usize,
    /// What a caller is told if there is no room for it, unless it expects TLS.
    pub farewell: &'static [u8],
    /// A guest whose first bytes contain these is [vouched for](Guest::vouch), before TLS has cost
    /// anything.
    pub badge: Option<[u8; 16]>,
}

/// One in `parts` of the file descriptors that this process may have.
pub fn share_of_descriptors(parts: usize) -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize) / parts
}

/// The guests of one port, or of several that share their places. Dropping it hangs up on them.
pub struct Lobby {
    shared: Arc<Shared>,
    /// None only while it is dropped.
    runtime: Option<Runtime>,
}

struct Shared {
    limits: Limits,
    tls: Option<TlsAcceptor>,
    opened: Instant,
    hall: Mutex<Hall>,
    /// Fires when a guest that was told to go has gone.
    gone: Condvar,
}

impl Lobby {
    /// With `tls`, every guest begins with its handshake. The threads are called `name`.
    pub fn new(name: &str, limits: Limits, tls: Option<TlsAcceptor>) -> io::Result<Self> {
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        runtime.worker_threads(limits.threads).thread_name(name).enable_all();
        let (hall, opened, gone) = (Hall::new(limits).into(), Instant::now(), Condvar::new());
        let shared = Arc::new(Shared { limits, tls, opened, hall, gone });
        Ok(Self { shared, runtime: Some(runtime.build()?) })
    }

    /// Finds a place for a new connection, or hangs up if all are held by those who were admitted.
    /// It blocks while guests that have made room are still closing their sockets.
    pub fn receive(&self, socket: TcpStream, from: SocketAddr) -> Option<Arrival<'_>> {
        socket.set_nonblocking(true).and_then(|()| socket.set_nodelay(true)).ok()?;
        let stage = self.shared.first_word(&socket).unwrap_or(Stage::Silent);
        let most_leaving = (self.shared.limits.places / 64).clamp(8, 256);
        let mut hall = self.shared.hall.lock();
        self.shared.gone.wait_while(&mut hall, |hall| hall.leaving() >= most_leaving);
        let entered = hall.enter(from.ip(), stage, self.shared.opened.elapsed());
        drop(hall);
        let Some((id, evicted)) = entered else {
            self.shared.say_farewell(&socket);
            return None;
        };
        let pass = Pass(Arc::new(Ticket { shared: Arc::clone(&self.shared), id }));
        Some(Arrival { lobby: self, socket, pass, evicted, is_new: true, session: None })
    }

    /// Makes a connection that has logged out a guest again, with all of a guest's limits.
    pub fn take_back(&self, admitted: Admitted, from: SocketAddr) -> Arrival<'_> {
        let (Admitted { socket, session, pass }, mut hall) = (admitted, self.shared.hall.lock());
        let evicted = hall.take_back(pass.0.id, from.ip(), self.shared.opened.elapsed());
        Arrival { lobby: self, socket, pass, evicted, is_new: false, session }
    }

    /// Changes [`Limits::places`] for the callers to come.
    pub fn set_places(&self, places: usize) {
        self.shared.hall.lock().set_places(places);
    }

    /// How many callers it has hung up on for want of room.
    pub fn turned_away(&self) -> u64 {
        self.shared.hall.lock().turned_away()
    }
}

impl Drop for Lobby {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Shared {
    /// Looks at what has come on `socket`, and leaves it there.
    fn first_word(&self, socket: impl AsFd) -> io::Result<Stage> {
        let mut bytes = [0; FIRST_WORD_BYTES];
        let (len, _) = rustix::net::recv(socket, &mut bytes, RecvFlags::PEEK)?;
        let shows = |badge: [u8; 16]| bytes[..len].windows(badge.len()).any(|part| part == badge);
        match len {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            _ if self.limits.badge.is_some_and(shows) => Ok(Stage::Vouched),
            _ => Ok(Stage::Speaking),
        }
    }

    fn say_farewell(&self, socket: impl AsFd) {
        if self.tls.is_none() && !self.limits.farewell.is_empty() {
            // It may have gone already.
            _ = rustix::net::send(socket, self.limits.farewell, SendFlags::NOSIGNAL);
        }
    }
}

/// A connection's place. It is free again once this is dropped.
pub struct Pass(Arc<Ticket>);

struct Ticket {
    shared: Arc<Shared>,
    id: u64,
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.shared.hall.lock().leave(self.id);
        self.shared.gone.notify_all();
    }
}

/// A connection that has a place, and has not been spoken to.
pub struct Arrival<'a> {
    lobby: &'a Lobby,
    socket: TcpStream,
    pass: Pass,
    /// Fails if the guest is to go, and fires if it is admitted.
    evicted: oneshot::Receiver<()>,
    /// Otherwise it has been taken back, with any TLS that it had.
    is_new: bool,
    session: Option<Session>,
}

impl Arrival<'_> {
    /// Its socket.
    pub fn socket(&self) -> &TcpStream {
        &self.socket
    }

    /// Runs `talk` on the lobby's threads, once the guest has spoken and any TLS is set up. Unless it
    /// [admits](Guest::admit) the guest first, it is cancelled when the guest has to go.
    pub fn greet<F>(self, talk: impl FnOnce(Guest) -> F + Send + 'static) -> AbortHandle
    where
        F: Future<Output = io::Result<()>> + Send + 'static,
    {
        let Self { lobby, socket, pass: Pass(ticket), evicted, is_new, session } = self;
        let visit = async move {
            let Ok(socket) = Metered::new(socket, Arc::clone(&ticket)) else { return };
            let work = pin!(async {
                if is_new {
                    socket.first_word().await?;
                }
                // Boxed, so that the silent do not carry room for it.
                in_turns(&ticket, || {
                    Box::pin(async { talk(Guest::open(socket, session).await?).await })
                })
                .await
            });
            let patience = async {
                let Shared { limits, hall, .. } = &*ticket.shared;
                tokio::time::sleep(limits.patience).await;
                if hall.lock().is_vouched_for(ticket.id) {
                    tokio::time::sleep(limits.patience * (GRACE - 1)).await;
                }
            };
            if let Err(error) = until_told_to_go(work, patience, evicted).await {
                tracing::debug!(%error, "a caller was not let in");
            }
        };
        lobby.runtime.as_ref().expect("it is not being dropped").spawn(visit).abort_handle()
    }
}

async fn until_told_to_go(
    mut work: impl Future<Output = io::Result<()>> + Unpin,
    patience: impl Future<Output = ()>,
    evicted: oneshot::Receiver<()>,
) -> io::Result<()> {
    tokio::select! {
        biased;
        verdict = evicted => {
            verdict.map_err(|_| io::Error::other("it had to make room"))?;
            work.await
        }
        () = patience => Err(io::ErrorKind::TimedOut.into()),
        outcome = &mut work => outcome,
    }
}

/// Polls the work only while its crowd has a turn. So however many of one crowd are ready, few of
/// them are in the runtime's queue, and the other crowds' guests wait for only those.
async fn in_turns<F: Future + Unpin>(ticket: &Ticket, begin: impl FnOnce() -> F) -> F::Output {
    let (mut begin, mut work) = (Some(begin), None);
    loop {
        let turns = ticket.shared.hall.lock().turns(ticket.id);
        let mut held = [None, None];
        for (turns, held) in turns.into_iter().flatten().zip(&mut held) {
            *held = Some(turns.take(ticket.id).await);
        }
        // The others that are ready now find the turn taken, and line up for it.
        tokio::task::yield_now().await;
        let work = work.get_or_insert_with(|| begin.take().expect("it begins once")());
        let mut held = Some(held);
        // Polls it once, and then sleeps until it wakes this task.
        let step = poll_fn(|context| match held.take() {
            Some(_turn) => Pin::new(&mut *work).poll(context).map(Some),
            None => Poll::Ready(None),
        });
        if let Some(outcome) = step.await {
            return outcome;
        }
    }
}

#[cfg(test)]
mod tests;
