//! Connections between two nodes of which only one can open any.
//!
//! Whoever has something to send normally calls. But a node that cannot may have the only copy of
//! saved writes, so that no primary can be elected without its reports, its log or its checkpoint. If
//! its call fails, it asks to be called back: for a stream on its control connection, and for that
//! connection on the other node's. Each is then used as usual, so no rule of replication depends on
//! who called.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use abreast_replication::Name;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use crate::backup::log_receiver;
use crate::link::{Link, Purpose};
use crate::peers::{self, Contact, Note};
use crate::recovery::log_repair;
use crate::runtime::shared::Shared;
use crate::runtime::worker::Worker;
use crate::transfer;

/// How long a call back is waited for, before the stream is given up or it is asked for again.
pub(crate) const PATIENCE: Duration = Duration::from_secs(1);
/// A search that is given up may cost writes, and nothing is served meanwhile anyway.
const SEARCH_PATIENCE: Duration = Duration::from_secs(5);

/// The thread that took the call must drive its socket until this is dropped.
pub(crate) type Loan = oneshot::Sender<Infallible>;

/// A connection to send on, with its loan if it is a call back.
pub(crate) type Outgoing = (Link, Option<Loan>);

/// What can be called back for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Flow {
    Control,
    Log,
    Checkpoint,
    Search,
}

impl Flow {
    /// That of the call which failed.
    pub(crate) fn purpose(self) -> Purpose {
        match self {
            Self::Control => Purpose::Control,
            Self::Log => Purpose::Log,
            Self::Checkpoint => Purpose::Checkpoint,
            Self::Search => Purpose::Search,
        }
    }
}

/// This node's part in calls back to and from one peer.
#[derive(Default)]
pub(crate) struct Callbacks {
    awaited: HashMap<Flow, mpsc::Sender<Outgoing>>,
    /// The threads that take what this node has called back for.
    pub(crate) intakes: HashMap<Flow, Worker>,
}

impl fmt::Debug for Callbacks {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.debug_struct("Callbacks").finish_non_exhaustive()
    }
}

fn with_callbacks<T>(
    shared: &Shared,
    peer: Name,
    act: impl FnOnce(&mut Callbacks) -> T,
) -> Option<T> {
    shared.driver.lock().peers.callbacks(peer).map(act)
}

/// Where the next call back from `peer` will come. It is awaited until this is dropped.
pub(crate) fn expect(shared: &Shared, peer: Name, flow: Flow) -> mpsc::Receiver<Outgoing> {
    let (awaited, call) = mpsc::channel(1);
    with_callbacks(shared, peer, |it| it.awaited.insert(flow, awaited));
    call
}

pub(crate) fn is_expected(shared: &Shared, peer: Name, flow: Flow) -> bool {
    let is_open = |it: &mut Callbacks| it.awaited.get(&flow).is_some_and(|it| !it.is_closed());
    with_callbacks(shared, peer, is_open) == Some(true)
}

/// A connection on which to send the log or a checkpoint, or to search, whichever end makes it.
pub(crate) async fn connect(shared: &Shared, to: &Contact, flow: Flow) -> io::Result<Outgoing> {
    let error = match to.call(shared, flow.purpose()).await {
        Ok(link) => return Ok((link, None)),
        Err(error) => error,
    };
    let mut call = expect(shared, to.name, flow);
    shared.driver.lock().peers.send(to.name, Note::CallBack(flow));
    let patience = if flow == Flow::Search { SEARCH_PATIENCE } else { PATIENCE };
    tokio::time::timeout(patience, call.recv()).await.ok().flatten().ok_or(error)
}

/// Calls a peer that has asked for that, and takes what it has to send.
pub(crate) fn call(shared: &Arc<Shared>, peer: Name, flow: Flow) {
    let contact = shared.driver.lock().peers.contact(peer);
    let take = async move |shared: &Arc<Shared>| {
        let link = contact.call(shared, Purpose::Callback(flow)).await?;
        match flow {
            Flow::Control => peers::receive_notes(shared, peer, link).await,
            Flow::Log => log_receiver::receive(shared, peer, link).await,
            Flow::Checkpoint => transfer::receive::take(shared, link).await,
            Flow::Search => log_repair::answer(shared, link).await,
        }
    };
    with_callbacks(shared, peer, |callbacks| {
        let worker = shared.spawn("callback", async move |shared| {
            if let Err(error) = take(shared).await {
                tracing::debug!(%peer, ?flow, "a call back ended: {error}");
            }
        });
        callbacks.intakes.insert(flow, worker);
    });
}

/// Lends a call back to the thread that waits for it.
pub(crate) async fn answer(shared: &Shared, from: Name, flow: Flow, link: Link) -> io::Result<()> {
    let (loan, returned) = oneshot::channel();
    let awaited = with_callbacks(shared, from, |it| it.awaited.remove(&flow)).flatten();
    if awaited.is_some_and(|it| it.try_send((link, Some(loan))).is_ok()) {
        tracing::warn!(peer = %from, ?flow, "it had to call back, since a call to it failed");
        _ = returned.await;
    }
    Ok(())
}
