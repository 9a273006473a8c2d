//! The control connections.
//!
//! Each node calls every other, and sends its messages on the connection that it made. So there are
//! two between each pair, and no question of which to keep. Only if its call fails does it have the
//! other node [call back](crate::peers::reverse_dial).

pub(crate) mod reverse_dial;

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use abreast_log::Position;
use abreast_replay::Holdup;
use abreast_replication::{Config, Envelope, Input, Name, Time};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use crate::clock::{self, Moment, Stamp};
use crate::digests::DigestReport;
use crate::link::{Link, Purpose, is_incompatible, was_put_off};
use crate::peers::reverse_dial::{Callbacks, Flow};
use crate::runtime::shared::Shared;
use crate::runtime::worker::Worker;
use crate::space::accounting::DiskSpace;
use crate::transfer::RebuildBlocker;

/// Messages that may wait for one peer. Later ones are dropped, as a network might.
const OUTBOX_SIZE: usize = 1024;
const REDIAL_PAUSE: Duration = Duration::from_millis(50);

/// What travels on a control connection. Leases and freshness are granted by notes, so a node that
/// gets either has just checked its cluster clock against another node's.
pub(crate) type Stamped = (Stamp, Note);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Note {
    Protocol(Envelope),
    DigestReport {
        #[serde(with = "abreast_replication::named")]
        gossip: Box<Gossip>,
        digests: DigestReport,
    },
    /// The first on a connection. It may keep the peer from serving, so no lease or freshness
    /// must come before it.
    Digests(DigestReport),
    /// The sender has a stream for this node, and cannot call it.
    CallBack(Flow),
    /// A request waits for the sender's clock to be [checked](crate::ClusterClock::check).
    Question,
    /// It is sent only for the stamp that goes with it.
    Answer,
}

/// What a node tells the others that no rule of replication depends on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Gossip {
    /// The version of its program.
    pub(crate) version: Option<String>,
    pub(crate) sentinel_address: Option<String>,
    pub(crate) holdup: Option<Holdup>,
    pub(crate) congested: bool,
    /// See [`crate::Options::memory`].
    pub(crate) memory: Option<u64>,
    pub(crate) backpressure: abreast_store::Backpressure,
    pub(crate) sync_latency: Option<Duration>,
    /// The means of [`abreast_store::Store::write_times`].
    pub(crate) store_times: [Option<Duration>; 3],
    pub(crate) room: DiskSpace,
    /// See [`crate::backup::log_receiver::should_leave_log_to_others`].
    pub(crate) leaves_log: bool,
    pub(crate) snag: Option<RebuildBlocker>,
    /// See [`abreast_store::Store::disk_bytes`].
    pub(crate) store_bytes: Option<u64>,
    /// See [`abreast_store::Store::digests_underway`].
    pub(crate) digests_underway: BTreeMap<Position, u64>,
}

/// A member, and where to call it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Contact {
    pub(crate) name: Name,
    /// Empty, and so never reached, for a name that is not a member's.
    address: String,
}

impl Note {
    fn stamped(self, shared: &Shared, to: Name) -> Stamped {
        (shared.clock.stamp(to), self)
    }
}

impl Contact {
    pub(crate) async fn call(&self, shared: &Shared, purpose: Purpose) -> io::Result<Link> {
        let began = clock::now();
        let delay = shared.driver.lock().machine.delay(self.name);
        let outcome = shared.identity.call(self.name, &self.address, purpose, delay).await;
        let peers = &mut shared.driver.lock().peers.0;
        if outcome.is_ok() {
            // If calls fail after this one, the others' may have begun to fail too.
            peers.values_mut().for_each(|peer| peer.called = None);
        }
        // Only these are made again if they fail.
        if matches!(purpose, Purpose::Control | Purpose::Log)
            && let Some(peer) = peers.get_mut(&self.name)
        {
            peer.failing_since = outcome.is_err().then(|| peer.failing_since.unwrap_or(began));
            peer.is_incompatible = outcome.as_ref().is_err_and(is_incompatible);
        }
        outcome
    }
}

#[derive(Debug)]
struct Peer {
    contact: Contact,
    gossip: Gossip,
    /// When those came.
    heard: Time,
    /// Since when calls to it have failed.
    failing_since: Option<Time>,
    /// Whether the last of them found it [so](is_incompatible).
    is_incompatible: bool,
    /// When it last called, if this node has made no call since.
    called: Option<Time>,
    callbacks: Callbacks,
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
                let (gossip, heard, failing_since, called, callbacks) = Default::default();
                Peer {
                    contact,
                    gossip,
                    heard,
                    failing_since,
                    is_incompatible: false,
                    called,
                    callbacks,
                    outbox,
                    worker,
                }
            });
        }
    }

    pub(crate) fn contact(&self, name: Name) -> Contact {
        let unknown = || Contact { name, address: String::new() };
        self.0.get(&name).map_or_else(unknown, |peer| peer.contact.clone())
    }

    pub(crate) fn contacts(&self) -> Vec<Contact> {
        self.0.values().map(|peer| peer.contact.clone()).collect()
    }

    pub(crate) fn gossip(&self, name: Name) -> Gossip {
        self.0.get(&name).map(|peer| peer.gossip.clone()).unwrap_or_default()
    }

    /// The members at whose addresses a node runs with another protocol, secret or TLS setup.
    pub(crate) fn incompatible(&self) -> Vec<Name> {
        let peers = self.0.iter().filter(|(_, peer)| peer.is_incompatible);
        let mut names = Vec::from_iter(peers.map(|(name, _)| *name));
        names.sort();
        names
    }

    /// One that is away counts too, since it will have to replay what is logged meanwhile.
    pub(crate) fn least_memory(&self) -> Option<u64> {
        self.0.values().filter_map(|peer| peer.gossip.memory).min()
    }

    pub(crate) fn callbacks(&mut self, name: Name) -> Option<&mut Callbacks> {
        self.0.get_mut(&name).map(|peer| &mut peer.callbacks)
    }

    pub(crate) fn note_call_from(&mut self, name: Name) {
        if let Some(peer) = self.0.get_mut(&name) {
            peer.called = Some(clock::now());
        }
    }

    /// Whether several peers that this node cannot call can call it, so that the fault may be its own.
    /// An old connection does not show that: if no node can call, a successor could never take office.
    pub(crate) fn are_calls_failing(&self, silence: Duration) -> bool {
        let is_one_way = |peer: &&Peer| {
            peer.failing_since.is_some_and(|since| peer.called >= Some(since))
                && clock::now() < peer.heard + silence
        };
        self.0.values().filter(is_one_way).count() >= 2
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
        self.0
            .drain()
            .flat_map(|(_, peer)| peer.callbacks.intakes.into_values().chain([peer.worker]))
    }
}

async fn keep_sending(shared: &Arc<Shared>, to: Contact, mut notes: mpsc::Receiver<Note>) {
    let (mut last_error, mut call_back) = (None, None::<mpsc::Receiver<_>>);
    loop {
        let connected = tokio::select! {
            biased;
            Some(called) = async { call_back.as_mut()?.recv().await } => Ok(called),
            called = to.call(shared, Purpose::Control) => called.map(|link| (link, None)),
        };
        let error = match connected {
            Ok((link, _loan)) => {
                (last_error, call_back) = (None, None);
                send_notes(shared, to.name, link, &mut notes).await
            }
            Err(error) => {
                call_back
                    .get_or_insert_with(|| reverse_dial::expect(shared, to.name, Flow::Control));
                error
            }
        };
        if last_error.replace(error.kind()) != Some(error.kind()) && shared.is_running() {
            tracing::info!(peer = %to.name, "no connection: {error}");
        }
        let is_running = was_put_off(&error) || is_incompatible(&error);
        let input = if is_running { Input::Opening } else { Input::Unreachable };
        shared.handle(input(to.name));
        tokio::time::sleep(REDIAL_PAUSE).await;
        while notes.try_recv().is_ok() {}
    }
}

async fn send_notes(
    shared: &Arc<Shared>,
    to: Name,
    mut link: Link,
    notes: &mut mpsc::Receiver<Note>,
) -> io::Error {
    let first = Note::Digests(shared.events.digests.lock().announcement());
    let mut asked = Moment::now();
    if let Err(error) = link.sender.send(&first.stamped(shared, to)).await {
        return error;
    }
    loop {
        let outcome = tokio::select! {
            Some(note) = notes.recv() => link.sender.send(&note.stamped(shared, to)).await,
            () = shared.clock.question_due(to, asked) => {
                asked = Moment::now();
                link.sender.send(&Note::Question.stamped(shared, to)).await
            }
            // Only a plea to call back comes this way. Listening shows at once that the peer has died.
            plea = link.receiver.receive() => plea.map(|flow| reverse_dial::call(shared, to, flow)),
        };
        if let Err(error) = outcome {
            return error;
        }
    }
}

pub(crate) async fn receive_notes(
    shared: &Arc<Shared>,
    from: Name,
    mut link: Link,
) -> io::Result<()> {
    // If the peer has only just started, this node's next call will get through.
    let mut ask_at = clock::now() + 4 * REDIAL_PAUSE;
    loop {
        let (stamp, note): Stamped = link.receiver.receive_note().await?;
        shared.clock.hear(from, stamp);
        match note {
            Note::Question => shared.driver.lock().peers.send(from, Note::Answer),
            Note::Answer => {}
            Note::Protocol(envelope) => shared.handle(Input::Message(envelope)),
            Note::CallBack(flow) => reverse_dial::call(shared, from, flow),
            Note::DigestReport { gossip, digests } => {
                let mut driver = shared.driver.lock();
                if let Some(peer) = driver.peers.0.get_mut(&from) {
                    (peer.gossip, peer.heard) = (*gossip, clock::now());
                    shared.events.digests.lock().heard(from, digests, shared.name);
                    driver.heed_digests(shared);
                }
            }
            Note::Digests(digests) => {
                // A node that has just started does not know the members yet.
                let peers = &shared.driver.lock().peers.0;
                if peers.is_empty() || peers.contains_key(&from) {
                    shared.events.digests.lock().heard(from, digests, shared.name);
                }
            }
        }
        if clock::now() >= ask_at {
            ask_at = clock::now() + REDIAL_PAUSE;
            if reverse_dial::is_expected(shared, from, Flow::Control) {
                link.sender.send(&Flow::Control).await?;
                ask_at = clock::now() + reverse_dial::PATIENCE;
            }
        }
    }
}
