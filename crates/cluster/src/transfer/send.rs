//! The sending end.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use abreast_log::Mark;
use abreast_replication::{Input, StreamId};
use abreast_store::{Backlog, Bucket, Export, Store};
use abreast_vfs::Open;

use super::{CHUNK_SIZE, Part, RETRY_PAUSE, Receipt};
use crate::link::{Link, Purpose};
use crate::peers::Contact;
use crate::shared::Shared;
use crate::worker::Worker;

/// One round of a transfer, which must not take the disk and the network that writes need.
struct Round<'a> {
    store: &'a Store,
    mark: Mark,
    unsent_bytes: u64,
    room_for_log: u64,
    bucket: Bucket,
}

impl Round<'_> {
    /// How long to wait before the next `bytes`. If the log behind the checkpoint outgrew its room,
    /// the transfer would need another round. So it should end with half of that room to spare.
    fn delay(&mut self, shared: &Shared, bytes: u64) -> Duration {
        let log_bytes = shared.tail.log.bytes_after(self.mark.position);
        let backlog = Backlog {
            bytes: self.unsent_bytes,
            slack_bytes: (self.room_for_log / 2).saturating_sub(log_bytes),
            patience: Duration::MAX,
            least_rate: shared.options.tuning.rebuild_rate,
        };
        self.unsent_bytes -= bytes;
        self.store.delay(&mut self.bucket, backlog, bytes)
    }
}

/// Starts sending the last checkpoint of `store`.
pub(crate) fn start(
    shared: &Arc<Shared>,
    to: Contact,
    stream: StreamId,
    store: &Arc<Store>,
) -> Worker {
    let store = Arc::clone(store);
    shared.spawn("transfer", async move |shared| {
        tracing::info!(peer = %to.name, "sending a checkpoint");
        if let Err(error) = send(shared, &to, stream, &store).await {
            tracing::warn!(peer = %to.name, "the checkpoint was not delivered: {error}");
            tokio::time::sleep(RETRY_PAUSE).await;
            shared.handle(Input::StreamFailed(stream));
        }
    })
}

async fn send(shared: &Shared, to: &Contact, stream: StreamId, store: &Store) -> io::Result<()> {
    let mut link = to.call(shared, Purpose::Checkpoint).await?;
    link.sender.send(&stream).await?;
    link.receiver.receive::<Receipt>().await?;
    let mut held = BTreeSet::new();
    loop {
        let mark = send_round(shared, &mut link, store, &mut held).await?;
        if let Receipt::Damaged = link.receiver.receive().await? {
            look_for_damage(shared, store)?;
            return Err(io::Error::other("the receiver found it damaged"));
        }
        // The log has to last until the receiver has caught up with it.
        let log = &shared.tail.log;
        let lasts = log.history().start.position <= mark.position
            && log.bytes_after(mark.position) <= shared.room_for_log() / 4 * 3;
        if lasts || store.checkpointed() == mark {
            break;
        }
        tracing::info!(peer = %to.name, "the log is outrunning the copy; sending what is new");
    }
    let lineage = shared.outlets.digests.lock().own.lineage.clone();
    link.sender.send(&Part::Install(lineage)).await?;
    // Until the receiver has taken it, a broken link must still be reported from this end.
    link.receiver.receive::<Receipt>().await.map(drop)
}

/// Turns the files that the receiver has `held` so far into the last checkpoint of `store`.
async fn send_round(
    shared: &Shared,
    link: &mut Link,
    store: &Store,
    held: &mut BTreeSet<String>,
) -> io::Result<Mark> {
    let scratch = shared.folder.scratch()?;
    let dir = scratch.path().join("checkpoint");
    let Export { mark, immutable_files } = store.export(&dir).map_err(io::Error::other)?;
    let vfs = shared.folder.vfs();
    let mut new = BTreeSet::from_iter(vfs.list(&dir)?);
    for name in std::mem::replace(held, new.clone()) {
        match immutable_files.contains(&name) && new.remove(&name) {
            true => vfs.remove_file(&dir.join(name))?,
            false => link.sender.send(&Part::Obsolete(name)).await?,
        }
    }
    let sizes = new.iter().map(|name| vfs.size(&dir.join(name)));
    let total = sizes.sum::<io::Result<u64>>()?;
    link.sender.send(&Part::Begin(mark.position, total)).await?;
    link.receiver.receive::<Receipt>().await?;
    let (room_for_log, bucket) = (shared.room_for_log(), Bucket::default());
    let mut round = Round { store, mark, unsent_bytes: total, room_for_log, bucket };
    for name in new {
        let path = dir.join(&name);
        send_file(shared, link, (&path, name), &mut round).await?;
        // Now it need take no room once the store has compacted it away.
        vfs.remove_file(&path)?;
    }
    link.sender.send(&Part::End(mark)).await?;
    Ok(mark)
}

async fn send_file(
    shared: &Shared,
    link: &mut Link,
    (path, name): (&Path, String),
    round: &mut Round<'_>,
) -> io::Result<()> {
    let file = shared.folder.vfs().open(path, Open::Read)?;
    let size = file.size()?;
    link.sender.send(&Part::File { name, size }).await?;
    let mut chunk = vec![0; CHUNK_SIZE.min(size) as usize];
    for offset in (0..size).step_by(CHUNK_SIZE as usize) {
        let chunk = &mut chunk[..CHUNK_SIZE.min(size - offset) as usize];
        // With no lease there are no writes to spare, and they may be waiting for this.
        if shared.driver.lock().machine.primary() == Some(shared.name) {
            tokio::time::sleep(round.delay(shared, chunk.len() as u64)).await;
        }
        file.read_exact_at(chunk, offset)?;
        link.sender.send_data(chunk).await?;
    }
    Ok(())
}

/// If the damage that the receiver found is here, every further copy would have it too.
fn look_for_damage(shared: &Shared, store: &Store) -> io::Result<()> {
    let scratch = shared.folder.scratch()?;
    let dir = scratch.path().join("checkpoint");
    if let Err(error) = store.export(&dir).and_then(|_| {
        abreast_store::inspect(&*shared.options.storage.engine, &dir, store.hash_secret())
    }) && error.is_damage()
    {
        shared.fail(error.into());
    }
    Ok(())
}
