//! The peer port, and the control connections.
//!
//! Each node calls every other, and sends its messages on the connection that it made. So there are
//! two between each pair, and no question of which to keep.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use abreast_replication::{Config, Envelope, Input, Name};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};

use crate::digests::Bulletin;
use crate::link::{Link, Purpose};
use crate::shared::Shared;
use crate::status::Remarks;
use crate::worker::Worker;
use crate::{relay, requests, shipping, transfer};

/// Messages that may wait for one peer. Later ones are dropped, as a network might.
const OUTBOX_SIZE: usize = 1024;
const REDIAL_PAUSE: Duration = Duration::from_millis(50);
/// Each has a thread. Members need four apiece at most, and strangers are soon hung up on.
const MAX_CALLERS: usize = 256;

/// What travels on a control connection.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Note {
    Protocol(Envelope),
    Bulletin { remarks: Remarks, digests: Bulletin },
}

/// A member, and where to call it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Contact {
    pub(crate) name: Name,
    /// Empty, and so never reached, for a name that is not a member's.
    address: String,
}

impl Contact {
    pub(crate) async fn call(&self, shared: &Shared, purpose: Purpose) -> io::Result<Link> {
        shared.identity.call(self.name, &self.address, purpose).await
    }
}

#[derive(Debug)]
struct Peer {
    contact: Contact,
    remarks: Remarks,
    outbox: mpsc::Sender<Note>,
    worker: Worker,
}

/// The other members.
#[derive(Debug, Default)]
pub(crate) struct Peers(HashMap<Name, Peer>);

impl Peers {
    pub(crate) fn configure(&mut self, shared: &Arc<Shared>, config: &Config) {
        self.0.retain(|name, peer| {
            config.member(*name).is_some_and(|member| member.peer_address == peer.contact.address)
        });
        for member in config.members.iter().filter(|member| member.name != shared.name) {
            self.0.entry(member.name).or_insert_with(|| {
                let contact = Contact { name: member.name, address: member.peer_address.clone() };
                let (outbox, notes) = mpsc::channel(OUTBOX_SIZE);
                let to = contact.clone();
                let worker =
                    shared.spawn("control-out", async |s| keep_sending(s, to, notes).await);
                Peer { contact, remarks: Remarks::default(), outbox, worker }
            });
        }
    }

    pub(crate) fn contact(&self, name: Name) -> Contact {
        let unknown = || Contact { name, address: String::new() };
        self.0.get(&name).map_or_else(unknown, |peer| peer.contact.clone())
    }

    pub(crate) fn remarks(&self, name: Name) -> Remarks {
        self.0.get(&name).map(|peer| peer.remarks.clone()).unwrap_or_default()
    }

    pub(crate) fn send(&self, to: Name, note: Note) {
        if let Some(peer) = self.0.get(&to) {
            drop(peer.outbox.try_send(note));
        }
    }

    pub(crate) fn broadcast(&self, note: impl Fn() -> Note) {
        self.0.keys().for_each(|name| self.send(*name, note()));
    }

    pub(crate) fn disconnect(&mut self) -> impl Iterator<Item = Worker> {
        self.0.drain().map(|(_, peer)| peer.worker)
    }
}

async fn keep_sending(shared: &Arc<Shared>, to: Contact, mut notes: mpsc::Receiver<Note>) {
    let mut last_error = None;
    loop {
        let error = match to.call(shared, Purpose::Control).await {
            Ok(link) => {
                last_error = None;
                send_notes(link, &mut notes).await
            }
            Err(error) => error,
        };
        if last_error.replace(error.kind()) != Some(error.kind()) && shared.is_running() {
            tracing::info!(peer = %to.name, "no connection: {error}");
        }
        shared.handle(Input::Unreachable(to.name));
        tokio::time::sleep(REDIAL_PAUSE).await;
        while notes.try_recv().is_ok() {}
    }
}

async fn send_notes(mut link: Link, notes: &mut mpsc::Receiver<Note>) -> io::Error {
    loop {
        let outcome = tokio::select! {
            Some(note) = notes.recv() => link.sender.send(&note).await,
            // Nothing comes back. Listening shows at once that the peer has died.
            closed = link.receiver.receive::<()>() => closed,
        };
        if let Err(error) = outcome {
            return error;
        }
    }
}

async fn receive_notes(shared: &Arc<Shared>, from: Name, mut link: Link) -> io::Result<()> {
    loop {
        match link.receiver.receive().await? {
            Note::Protocol(envelope) => shared.handle(Input::Message(envelope)),
            Note::Bulletin { remarks, digests } => {
                if let Some(peer) = shared.driver.lock().peers.0.get_mut(&from) {
                    peer.remarks = remarks;
                    shared.outlets.digests.lock().heard(from, digests);
                }
            }
        }
    }
}

/// The threads of incoming connections. Dropping it ends them, and waits for that.
#[derive(Default)]
struct Callers(Vec<Caller>);

struct Caller {
    worker: Worker,
    /// Set once it has shown the secret.
    proven: Arc<AtomicBool>,
}

impl Callers {
    /// Says whether there is room for one more, hanging up on the oldest stranger if need be.
    /// Otherwise anyone could keep the members out, by calling and saying nothing.
    fn make_room(&mut self) -> bool {
        self.0.retain(|caller| !caller.worker.is_finished());
        let is_stranger = |caller: &Caller| !caller.proven.load(Ordering::Relaxed);
        if self.0.len() == MAX_CALLERS
            && let Some(oldest) = self.0.iter().position(is_stranger)
        {
            self.0.remove(oldest).worker.join();
        }
        self.0.len() < MAX_CALLERS
    }
}

impl Drop for Callers {
    fn drop(&mut self) {
        self.0.drain(..).for_each(|caller| caller.worker.join());
    }
}

/// Dropping an entry ends that connection. A peer that calls again has given up on its last call.
type Latest = Mutex<HashMap<(Name, Purpose), oneshot::Sender<()>>>;

pub(crate) async fn listen(shared: &Arc<Shared>, listener: std::net::TcpListener) {
    let listener = TcpListener::from_std(listener).expect("a runtime takes a listener");
    let (mut callers, latest) = (Callers::default(), Arc::<Latest>::default());
    loop {
        let accepted = listener.accept().await.and_then(|(stream, _)| stream.into_std());
        match accepted {
            Ok(stream) if callers.make_room() => {
                let (latest, proven) = (Arc::clone(&latest), Arc::<AtomicBool>::default());
                let proof = Arc::clone(&proven);
                let worker = shared.spawn("peer-in", async move |shared| {
                    if let Err(error) = answer(shared, stream, &latest, &proof).await {
                        tracing::debug!("a peer's connection ended: {error}");
                    }
                });
                callers.0.push(Caller { worker, proven });
            }
            Ok(_) => {}
            Err(error) => {
                tracing::warn!("cannot accept a peer: {error}");
                tokio::time::sleep(REDIAL_PAUSE).await;
            }
        }
    }
}

async fn answer(
    shared: &Arc<Shared>,
    stream: std::net::TcpStream,
    latest: &Latest,
    proven: &AtomicBool,
) -> io::Result<()> {
    let (from, purpose, link) = shared.identity.answer(TcpStream::from_std(stream)?).await?;
    proven.store(true, Ordering::Relaxed);
    let (supersede, superseded) = oneshot::channel();
    if purpose != Purpose::Request {
        let mut latest = latest.lock();
        latest.retain(|_, call| !call.is_closed());
        latest.insert((from, purpose), supersede);
    }
    let work = async {
        match purpose {
            Purpose::Control => receive_notes(shared, from, link).await,
            Purpose::Log => shipping::receive(shared, from, link).await,
            Purpose::Checkpoint => transfer::receive(shared, link).await,
            Purpose::Relay => relay::serve(shared, link).await,
            Purpose::Request => requests::answer(shared, link).await,
        }
    };
    tokio::select! {
        outcome = work => outcome,
        _ = superseded => Ok(()),
    }
}
