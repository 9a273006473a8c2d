//! The receiving end of a stream of the log: a backup saves batches, and confirms them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use abreast_log::Batch;
use abreast_replication::{
    Footing, Input, MemberStatus, Name, Report, Role, StoreHealth, StreamId,
};

use crate::backup::relay::inlet::Inlet;
use crate::clock;
use crate::link::{Link, Sender};
use crate::runtime::shared::Shared;
use crate::transfer::RebuildBlocker;
use crate::wal::{GROUP_BYTES, flush};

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
    // An earlier stream's thread may be stuck on the disk. Here this one holds no log, and can be cancelled.
    while shared.disk.writer.is_locked() {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    loop {
        while should_leave_log_to_others(shared) || should_let_copy_catch_up(shared) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        let batches = next_group(&mut inlet).await?;
        let wanted = batches.into_iter().all(|batch| accept(shared, stream, batch));
        let confirmations = flush::flush(shared, Some(from));
        for confirmation in confirmations {
            sender.send(&confirmation).await?;
        }
        if !wanted {
            return Err(io::Error::other("the stream is no longer wanted"));
        }
    }
}

/// A backup that is out of room keeps its reserve while two others can go on taking writes. If they
/// cannot, only deletions come, and it needs those. But first comes all that it has missed, and if that
/// does not fit, taking it would use up the reserve for nothing.
pub(crate) fn should_leave_log_to_others(shared: &Shared) -> bool {
    let room = shared.room.lock().having_received(shared.received_bytes.load(Relaxed));
    room.is_out()
        && shared.inspect(|driver| {
            let leader = driver
                .machine
                .config()
                .leader
                .map(|it| driver.peers.gossip(it))
                .unwrap_or_default();
            leader.backlogs.get(&shared.name).is_some_and(|bytes| !room.could_catch_up(*bytes))
                || driver.can_others_save_writes(|_| true)
        })
}

/// On a leader: how many bytes of its log each member lacks that is short of room, and so may be out by now.
pub(crate) fn backlogs(shared: &Shared) -> BTreeMap<Name, u64> {
    let ends: Vec<_> = shared.inspect(|driver| {
        let members = driver.leadership.iter().flat_map(|_| driver.machine.status().members);
        let full = members.filter(|member| driver.peers.gossip(member.name).room.is_short());
        full.filter_map(|member| Some((member.name, member.report?.durable.position))).collect()
    });
    ends.into_iter().map(|(name, end)| (name, shared.tail.log.backlog_after(end))).collect()
}

/// A copy is in vain if the log that follows it has been trimmed here. If that keeps happening, the
/// log waits for the copy, while two others that need no copy can go on taking writes. So does a log
/// that has no store, since it cannot be trimmed, unless there is room for the copy twice over.
fn should_let_copy_catch_up(shared: &Shared) -> bool {
    let is_outrun = matches!(*shared.rebuild_blocker.lock(), Some(RebuildBlocker::Outrun(_)));
    let room = *shared.room.lock();
    shared.inspect(|driver| {
        let is_outrun = is_outrun && driver.machine.is_being_rebuilt();
        if !is_outrun && !matches!(driver.machine.footing(), Footing::LogOnly(_)) {
            return false;
        }
        let members = driver.machine.status().members;
        let has_too_much = |member: &MemberStatus| {
            let copy_bytes = driver.peers.gossip(member.name).store_bytes;
            member.report.is_some_and(|it| it.role == Role::Primary)
                && copy_bytes.is_some_and(|bytes| room.lacks_for_copy(2 * bytes) > 0)
        };
        let is_well = |it: Report| {
            it.store != StoreHealth::Wrong && !(it.copying || it.rebuilding || it.stalled)
        };
        (is_outrun || members.iter().any(has_too_much))
            && driver.can_others_save_writes(|it| it.reachable && it.report.is_some_and(is_well))
    })
}

/// Waits for one batch, and takes all others that have arrived. What one read returns
/// is not enough: a backup that synced so little at a time could fall behind for good.
async fn next_group(inlet: &mut Inlet<'_>) -> io::Result<Vec<Batch>> {
    let (mut batches, mut size) = (Vec::new(), 0);
    while size < GROUP_BYTES {
        let batch = tokio::select! {
            biased;
            batch = inlet.next() => batch?,
            // Yielding lets the runtime look at the socket once more.
            () = tokio::task::yield_now(), if !batches.is_empty() => break,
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
            shared.received_bytes.fetch_add(batch.bytes().len() as u64, Relaxed);
            driver.append(shared, batch);
        }
        wanted
    })
}
