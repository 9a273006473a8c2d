//! A stream of the log between two nodes of which only the receiver can open connections.
//!
//! The sender normally calls. But it may have the only copy of saved writes, so that no primary can
//! be elected without its stream. If its call fails, it asks to be called back, on the control
//! connection that it may still have. The stream then runs as usual, so no rule of replication
//! depends on who called.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use abreast_replication::Name;
use tokio::sync::oneshot;

use crate::intake;
use crate::link::{Link, Purpose};
use crate::peers::{Contact, Note};
use crate::shared::Shared;
use crate::worker::Worker;

/// How long a sender waits to be called back.
const PATIENCE: Duration = Duration::from_secs(1);

/// The thread that took the call must drive its socket until this is dropped.
pub(crate) type Loan = oneshot::Sender<Infallible>;

/// This node's part in calls back to and from one peer.
#[derive(Default)]
pub(crate) struct Callbacks {
    awaited: Option<oneshot::Sender<(Link, Loan)>>,
    /// The stream that this node has called back for.
    pub(crate) intake: Option<Worker>,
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

/// A connection on which to send the log, whichever end makes it.
pub(crate) async fn connect(shared: &Shared, to: &Contact) -> io::Result<(Link, Option<Loan>)> {
    let error = match to.call(shared, Purpose::Log).await {
        Ok(link) => return Ok((link, None)),
        Err(error) => error,
    };
    let (awaited, call) = oneshot::channel();
    with_callbacks(shared, to.name, |it| it.awaited = Some(awaited));
    shared.driver.lock().peers.send(to.name, Note::CallBack);
    let Ok(Ok((link, loan))) = tokio::time::timeout(PATIENCE, call).await else {
        return Err(error);
    };
    tracing::warn!(peer = %to.name, "it had to call back for the log: {error}");
    Ok((link, Some(loan)))
}

/// Calls a peer that has asked for that, and takes its stream.
pub(crate) fn call(shared: &Arc<Shared>, peer: Name) {
    let contact = shared.driver.lock().peers.contact(peer);
    with_callbacks(shared, peer, |callbacks| {
        callbacks.intake = Some(shared.spawn("callback", async move |shared| {
            let take = async {
                let link = contact.call(shared, Purpose::Callback).await?;
                intake::receive(shared, peer, link).await
            };
            if let Err(error) = take.await {
                tracing::debug!(%peer, "a call back ended: {error}");
            }
        }));
    });
}

/// Lends a call back to the shipper that waits for it.
pub(crate) async fn answer(shared: &Shared, from: Name, link: Link) -> io::Result<()> {
    let (loan, returned) = oneshot::channel();
    if let Some(shipper) = with_callbacks(shared, from, |it| it.awaited.take()).flatten()
        && shipper.send((link, loan)).is_ok()
    {
        _ = returned.await;
    }
    Ok(())
}
