//! The log's way from one node to another, and the confirmations' way back.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use abreast_log::{Batch, DiskError, Position};
use abreast_replication::{Input, Name, StreamId};
use tokio::sync::watch;

use crate::link::{Frame, Link, Purpose, Receiver, Sender};
use crate::outflow::{Line, Outflow};
use crate::peers::Contact;
use crate::relay::Inlet;
use crate::relay::routes::Route;
use crate::shared::Shared;
use crate::worker::Worker;
use crate::{chores, clock, disk};

/// A backup syncs once it has this many bytes. A few on the wire can stand for very many.
const GROUP_SIZE: usize = 8 << 20;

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
        let ship = async {
            let Link { mut sender, receiver } = to.call(shared, Purpose::Log).await?;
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
        outflow.load(&mut line, &batches, &shared.packer);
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
    match error {
        DiskError::NotHeld(_) => {}
        DiskError::Damaged { .. } if chores::shed_log(shared, after).is_ok_and(|gone| gone) => {
            tracing::error!("{error}; members that need that part will get a checkpoint instead");
        }
        _ => shared.fail(error.into()),
    }
    ended
}

/// The stream's next frame. On a slow link a large one can take longer than the state machine
/// waits for a stream that stands still, so that is told meanwhile that this one moves.
pub(crate) async fn receive_frame(
    shared: &Arc<Shared>,
    stream: StreamId,
    receiver: &mut Receiver,
) -> io::Result<Frame> {
    let interval = shared.options.tuning.timing.patience / 10;
    loop {
        let before = receiver.buffered_bytes();
        if let Ok(frame) = tokio::time::timeout(interval, receiver.receive_frame()).await {
            return frame;
        }
        if receiver.buffered_bytes() > before {
            shared.handle(Input::StreamProgress(stream));
        }
    }
}

/// Takes a stream of batches for as long as the state machine wants it.
pub(crate) async fn receive(shared: &Arc<Shared>, from: Name, mut link: Link) -> io::Result<()> {
    let (stream, after) = link.receiver.receive().await?;
    let inlet = Inlet::new(shared, stream, after, link.receiver);
    let Err(error) = save_batches(shared, from, stream, inlet, link.sender).await;
    shared.handle(Input::StreamFailed(stream));
    Err(error)
}

/// What arrives during one sync waits in the socket, and shares the next.
async fn save_batches(
    shared: &Arc<Shared>,
    from: Name,
    stream: StreamId,
    mut inlet: Inlet<'_>,
    mut sender: Sender,
) -> io::Result<Infallible> {
    loop {
        let (mut batches, mut size) = (Vec::new(), 0);
        let mut next = Some(inlet.next().await?);
        while let Some(batch) = next {
            size += batch.bytes().len();
            batches.push(batch);
            next = if size < GROUP_SIZE { inlet.next_buffered()? } else { None };
        }
        let wanted = batches.into_iter().all(|batch| accept(shared, stream, batch));
        for confirmation in disk::flush(shared, Some(from)) {
            sender.send(&confirmation).await?;
        }
        if !wanted {
            return Err(io::Error::other("the stream is no longer wanted"));
        }
    }
}

fn accept(shared: &Arc<Shared>, stream: StreamId, batch: Batch) -> bool {
    shared.drive(|driver| {
        let (first, end) = (batch.header().first(), batch.end().into());
        let wanted =
            shared.is_running() && driver.machine.accept_batch(clock::now(), stream, first, end);
        if wanted {
            driver.append(shared, batch);
        }
        wanted
    })
}
