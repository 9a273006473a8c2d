//! A copy for a full backup that has no room for one beside its store.
//!
//! Such a backup takes no log, so it never hears of the deletions that would give it room. The primary
//! sends it every object instead of every file, and it [writes only what differs](Store::take_difference).

use std::io;
use std::sync::{Arc, mpsc as blocking};
use std::time::Duration;

use abreast_log::Mark;
use abreast_replication::{Input, StreamId, Time};
use abreast_store::{Piece, Store, Summary};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use super::receive::{is_sound, keep_alive};
use super::send::{Round, report};
use crate::clock;
use crate::link::Link;
use crate::runtime::shared::Shared;

/// How often a thread that waits for the link looks whether its store is being closed, and a sender
/// that has found nothing to send says so.
const POLL: Duration = Duration::from_millis(20);
const LEAST_PAUSE: Duration = Duration::from_secs(4);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

/// What comes among the frames of objects.
#[derive(Debug, Serialize, Deserialize)]
enum Note {
    /// The sender is passing over deleted data.
    Wait,
    End(Summary),
}

/// Only an attempt shows whether a difference fits, and each reads the primary's disk. So they get rarer,
/// until the data has shrunk further.
#[derive(Debug, Default)]
pub(crate) struct Attempts {
    pause: Duration,
    next: Time,
    /// The size of the primary's data when the last began.
    live_bytes: u64,
    /// The last was installed.
    follow_success: bool,
}

impl Attempts {
    fn has_shrunk_to(&self, live_bytes: u64) -> bool {
        live_bytes < self.live_bytes - self.live_bytes / 16
    }

    fn note_failure(&mut self, live_bytes: u64) {
        let pause = if self.has_shrunk_to(live_bytes) { Duration::ZERO } else { self.pause * 2 };
        let pause = pause.clamp(LEAST_PAUSE, LONGEST_PAUSE);
        *self = Self { pause, next: clock::now() + pause, live_bytes, follow_success: false };
    }

    /// The pause lets the store plan its merges.
    pub(super) fn note_success(&mut self) {
        *self = Self { next: clock::now() + LEAST_PAUSE, follow_success: true, ..Self::default() };
    }
}

/// None from a primary that cannot send its objects.
fn primarys_live_bytes(shared: &Shared) -> Option<u64> {
    shared.inspect(|driver| driver.peers.gossip(driver.machine.primary()?).live_bytes)
}

/// Whether this node would have room again if it had only the primary's data.
pub(crate) fn is_worth_trying(shared: &Shared) -> bool {
    let Some(new) = primarys_live_bytes(shared) else { return false };
    let (room, old) = (*shared.room.lock(), shared.store().live_bytes());
    let is_due = |attempts: &Attempts| clock::now() >= attempts.next || attempts.has_shrunk_to(new);
    // The merges that follow a difference have yet to show what it has freed.
    let is_merging =
        || shared.store().merges_due().unread_bytes > 0 && !shared.store().is_out_of_space();
    let is_settling = || shared.failed_copies.lock().differences.follow_success;
    room.is_out()
        && !(is_settling() && is_merging())
        && room.could_shrink(old, new)
        && is_sound(shared)
        && is_due(&shared.failed_copies.lock().differences)
}

/// Sends all objects of the last checkpoint of `store`.
pub(super) async fn send(shared: &Shared, link: &mut Link, store: &Arc<Store>) -> io::Result<()> {
    let (source, (queue, mut pieces)) = (Arc::clone(store), mpsc::channel(2));
    let lister = tokio::task::spawn_blocking(move || {
        source.list_checkpoint(|piece| {
            // Closing the store waits for this thread, and must not wait for the link.
            while queue.capacity() == 0 && !queue.is_closed() && !source.is_closed() {
                std::thread::sleep(Duration::from_millis(1));
            }
            queue.try_send(piece).is_ok()
        })
    });
    let mut round = Round::new(shared, store, store.checkpointed(), store.disk_bytes(), true);
    loop {
        match tokio::time::timeout(POLL, pieces.recv()).await {
            Err(_) => link.sender.send(&Note::Wait).await?,
            Ok(Some(Piece::Objects(bytes))) => round.send(shared, link, &bytes).await?,
            Ok(Some(Piece::End(summary))) => link.sender.send(&Note::End(summary)).await?,
            Ok(None) => return lister.await?.map_err(|error| report(shared, error)),
        }
    }
}

type Outcome = Result<(), abreast_store::Error>;

/// A difference that is on the disk. Dropping it frees its room.
pub(super) struct Written(blocking::Sender<blocking::Sender<Outcome>>);

impl Written {
    /// Closes the store, and makes its files those of the new checkpoint.
    pub(super) fn commit(self) -> Outcome {
        let (done, outcome) = blocking::channel();
        _ = self.0.send(done);
        outcome.recv().unwrap_or(Err(abreast_store::Error::Closed))
    }
}

/// Takes the objects, and returns the end of their checkpoint.
pub(super) async fn take(
    shared: &Arc<Shared>,
    stream: StreamId,
    link: &mut Link,
) -> io::Result<(Written, Mark)> {
    tracing::info!("no copy fits beside the store: writing only what differs from the primary's");
    let live_bytes = primarys_live_bytes(shared).unwrap_or_default();
    let ((queue, pieces), (ready, written)) = (blocking::sync_channel(2), oneshot::channel());
    let writer = Arc::clone(shared);
    let writer = tokio::task::spawn_blocking(move || write(&writer, &pieces, ready));
    feed(shared, stream, link, queue).await?;
    if let Ok(written) = keep_alive(shared, stream, written).await {
        return Ok(written);
    }
    shared.failed_copies.lock().differences.note_failure(live_bytes);
    Err(report(shared, writer.await?.expect_err("it would have been ready")))
}

/// Passes pieces on until the last, or until the writer has given up.
async fn feed(
    shared: &Arc<Shared>,
    stream: StreamId,
    link: &mut Link,
    queue: blocking::SyncSender<Piece>,
) -> io::Result<()> {
    loop {
        let frame = shared.receive_frame(stream, &mut link.receiver).await?;
        shared.handle(Input::StreamProgress(stream));
        let (piece, is_last) = match frame.message()? {
            None => (Piece::Objects(frame.data()?.into()), false),
            Some(Note::End(summary)) => (Piece::End(summary), true),
            Some(Note::Wait) => continue,
        };
        let mut outcome = queue.try_send(piece);
        while let Err(blocking::TrySendError::Full(piece)) = outcome {
            tokio::time::sleep(Duration::from_millis(1)).await;
            shared.handle(Input::StreamProgress(stream));
            outcome = queue.try_send(piece);
        }
        if is_last || outcome.is_err() {
            return Ok(());
        }
    }
}

/// It has a thread of its own, since the store cannot be closed until it returns.
fn write(
    shared: &Shared,
    pieces: &blocking::Receiver<Piece>,
    ready: oneshot::Sender<(Written, Mark)>,
) -> Outcome {
    let store = shared.store();
    store.take_difference(
        || receive_while_open(&store, pieces),
        |mark, commit| {
            let (order, orders) = blocking::channel();
            _ = ready.send((Written(order), mark));
            if let Some(done) = receive_while_open(&store, &orders) {
                _ = done.send(shared.ballast.retry(abreast_store::Error::is_no_space, commit));
            }
        },
    )
}

fn receive_while_open<T>(store: &Store, queue: &blocking::Receiver<T>) -> Option<T> {
    loop {
        match queue.recv_timeout(POLL) {
            Err(blocking::RecvTimeoutError::Timeout) if !store.is_closed() => {}
            outcome => return outcome.ok().filter(|_| !store.is_closed()),
        }
    }
}
