//! A shipper: the thread that sends the log to one node, and takes its confirmations.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use abreast_log::{DiskError, Position};
use abreast_replication::{Input, StreamId};
use tokio::sync::watch;

use crate::backup::relay::routes::Route;
use crate::link::Flow;
use crate::link::{Link, Receiver};
use crate::node::files;
use crate::peers::reverse_dial;
use crate::peers::table::Contact;
use crate::primary::send_stream::{Line, Outflow};
use crate::runtime::shared::Shared;
use crate::runtime::worker::Worker;

/// Starts sending the batches that follow `after`.
pub(crate) fn start(
    shared: &Arc<Shared>,
    to: Contact,
    stream: StreamId,
    after: Position,
    route: watch::Receiver<Route>,
    outflow: Arc<Outflow>,
) -> Worker {
    let generation = shared.tail.generation();
    shared.spawn("shipper", async move |shared| {
        // The receiver checks each batch, and ends the stream at a bad one. So that may be next.
        shared.tail.forget_damaged(after);
        let ship = async {
            let (Link { mut sender, receiver }, _loan) =
                reverse_dial::connect(shared, &to, Flow::Log).await?;
            sender.send(&(stream, after)).await?;
            let line = Line::new(sender, after, generation);
            tokio::select! {
                biased;
                failed = take_confirmations(shared, receiver) => failed,
                failed = send_batches(shared, &outflow, line, route) => failed,
            }
        };
        let Err(error) = ship.await;
        tracing::debug!(peer = %to.name, "shipping ended: {error}");
        shared.handle(Input::StreamFailed(stream));
    })
}

async fn take_confirmations(
    shared: &Arc<Shared>,
    mut receiver: Receiver,
) -> io::Result<Infallible> {
    loop {
        shared.handle(Input::Message(receiver.receive().await?));
        shared.events.holding_news.note();
    }
}

async fn send_batches(
    shared: &Arc<Shared>,
    outflow: &Outflow,
    mut line: Line,
    mut routes: watch::Receiver<Route>,
) -> io::Result<Infallible> {
    loop {
        routes.has_changed().map_err(io::Error::other)?;
        line.follow(*routes.borrow_and_update());
        let read = shared.tail.read(line.after);
        if shared.tail.generation() != line.generation {
            return Err(io::Error::other("the log was cut"));
        }
        let batches = read.map_err(|error| give_up_reading(shared, line.after, error))?;
        outflow.load(&mut line, &batches);
        line.sender.flush().await?;
        if batches.is_empty() || shared.tail.ends_at(line.after) {
            line = outflow.rest(line, routes.changed()).await;
        } else {
            // While catching up there is always more to send, and confirmations must get their turn.
            tokio::task::yield_now().await;
        }
    }
}

/// Ends the stream, and the node too if it needs that part of the log itself.
fn give_up_reading(shared: &Arc<Shared>, after: Position, error: DiskError) -> io::Error {
    let ended = io::Error::other(error.to_string());
    // Asked first, since the checkpoint may come at any moment, and the segment then go.
    let is_passing = awaits_checkpoint(shared, after);
    match error {
        DiskError::NotHeld(_) => {}
        DiskError::Damaged { .. } if shed_log(shared, after) => {
            tracing::error!("{error}; members that need that part will get a checkpoint instead");
        }
        // A mark might never be committed without this very member.
        DiskError::Damaged { .. } if is_passing => {
            files::begin_own_checkpoint(shared, &shared.store())
        }
        _ => shared.fail(error.into()),
    }
    ended
}

/// Whether what follows `after` was [cut short](files) and has been replayed. Only memory
/// has it then until the next checkpoint, so a restart would lose it.
fn awaits_checkpoint(shared: &Shared, after: Position) -> bool {
    after < shared.store().readable().position
        && matches!(shared.tail.log.truncated_through(after), Ok(Some(through)) if through > after)
}

/// Gives up damaged log that only others need, and says whether what follows `after` went with it.
fn shed_log(shared: &Arc<Shared>, after: Position) -> bool {
    let _swapping = shared.swapping.lock();
    let checkpoint = shared.store().checkpointed();
    let is_gone = shared.tail.log.pass_damage(after, checkpoint);
    shared.handle(Input::Trimmed(shared.tail.log.history().start.position));
    is_gone
}
