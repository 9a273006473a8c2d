//! The receiving end of a stream of the log: a backup saves batches, and confirms them.
//!
//! It syncs again as soon as it can. On a slow disk that would take half of the operations or more,
//! and starve the checkpoints. So while those pile up and no write waits for it, it syncs less often.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use abreast_log::Batch;
use abreast_replication::{Input, Name, StreamId, Time};

use crate::driver::Driver;
use crate::link::{Link, Sender};
use crate::relay::inlet::Inlet;
use crate::shared::Shared;
use crate::sync_times::NOTICEABLE;
use crate::{clock, writing};

/// A backup syncs once it has this many bytes.
const GROUP_SIZE: usize = 8 << 20;
/// A rest is this many times as long as the sync before it, but leaves the backup well within 2 s.
const REST_RATIO: u32 = 6;
const LONGEST_REST: Duration = Duration::from_millis(250);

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
    let mut rested_at = Time::ZERO;
    loop {
        while should_leave_log_to_others(shared) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        let batches = next_group(&mut inlet, async || rest(shared, rested_at).await).await?;
        let wanted = batches.into_iter().all(|batch| accept(shared, stream, batch));
        let began = clock::now();
        let confirmations = writing::flush(shared, Some(from));
        rested_at = end_of_rest(began, clock::now());
        for confirmation in confirmations {
            sender.send(&confirmation).await?;
        }
        if !wanted {
            return Err(io::Error::other("the stream is no longer wanted"));
        }
    }
}

/// A backup that is out of room keeps its reserve while two others can go on taking writes. If they
/// cannot, only deletions come, and it needs those.
fn should_leave_log_to_others(shared: &Shared) -> bool {
    let is_out = shared.room.lock().is_out();
    is_out && shared.driver.lock().others_rooms().filter(|room| !room.is_short()).count() >= 2
}

/// Until when the log may rest after a sync.
fn end_of_rest(began: Time, ended: Time) -> Time {
    let took = ended - began;
    if took < NOTICEABLE { ended } else { ended + LONGEST_REST.min(took * REST_RATIO) }
}

/// Leaves the disk to the store `until` then, if it needs it. The furthest backup never rests.
async fn rest(shared: &Shared, until: Time) {
    // Yielding lets the runtime look at the socket once more.
    tokio::task::yield_now().await;
    let is_wanted = |driver: &Driver| driver.store.is_piled_up() && driver.machine.is_outrun();
    let left = until.saturating_sub(clock::now());
    if !left.is_zero() && is_wanted(&shared.driver.lock()) {
        tokio::time::sleep(left).await;
    }
}

/// Waits for one batch, and takes all that come before a `pause` has passed. What one read returns
/// is not enough: a backup that synced so little at a time could fall behind for good.
async fn next_group(inlet: &mut Inlet<'_>, pause: impl AsyncFn()) -> io::Result<Vec<Batch>> {
    let (mut batches, mut size) = (Vec::new(), 0);
    while size < GROUP_SIZE {
        let batch = tokio::select! {
            biased;
            batch = inlet.next() => batch?,
            () = pause(), if !batches.is_empty() => break,
        };
        size += batch.bytes().len();
        batches.push(batch);
    }
    Ok(batches)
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
