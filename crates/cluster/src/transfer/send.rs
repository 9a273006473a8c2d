//! The sending end, and its pace.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use abreast_log::Mark;
use abreast_replication::{Input, StreamId};
use abreast_store::{Export, Store};
use abreast_vfs::Open;

use super::{CHUNK_SIZE, Part, RETRY_PAUSE, Receipt};
use crate::clock;
use crate::link::{Link, Purpose};
use crate::peers::Contact;
use crate::shared::Shared;
use crate::worker::Worker;

/// Keeps a transfer from taking the disk and the network that the primary's writes need.
#[derive(Debug)]
struct Pace {
    /// In bytes a second.
    rate: u64,
    total: u64,
    sent: u64,
    room_for_log: u64,
}

impl Pace {
    /// How long the next `bytes` should take, with `log_bytes` of log behind the checkpoint so far.
    ///
    /// If that log outgrew its room, the transfer would need another round. So it goes at
    /// full speed whenever it would not otherwise end with half of the room to spare.
    fn allot(&mut self, bytes: u64, log_bytes: u64) -> Duration {
        self.sent += bytes;
        let done = self.sent as f64 / self.total as f64;
        let used = log_bytes as f64 / self.room_for_log as f64;
        // The first tenth is for the log that was already there.
        let is_on_course = used < 0.1 + 0.4 * done;
        Duration::from_secs_f64(if is_on_course { bytes as f64 / self.rate as f64 } else { 0.0 })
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
    let (rate, total) = (shared.options.tuning.rebuild_rate, sizes.sum::<io::Result<u64>>()?);
    link.sender.send(&Part::Begin(mark.position, total)).await?;
    link.receiver.receive::<Receipt>().await?;
    let mut pace = Pace { rate, total, sent: 0, room_for_log: shared.room_for_log() };
    for name in new {
        let path = dir.join(&name);
        send_file(shared, link, (&path, name), mark, &mut pace).await?;
        // Now it need take no room once the store has merged it away. No sooner: the store cuts
        // pieces off such a file, even an open one, unless it has another name.
        vfs.remove_file(&path)?;
    }
    link.sender.send(&Part::End(mark)).await?;
    Ok(mark)
}

async fn send_file(
    shared: &Shared,
    link: &mut Link,
    (path, name): (&Path, String),
    mark: Mark,
    pace: &mut Pace,
) -> io::Result<()> {
    let file = shared.folder.vfs().open(path, Open::Read)?;
    let size = file.size()?;
    link.sender.send(&Part::File { name, size }).await?;
    let mut chunk = vec![0; CHUNK_SIZE.min(size) as usize];
    for offset in (0..size).step_by(CHUNK_SIZE as usize) {
        let chunk = &mut chunk[..CHUNK_SIZE.min(size - offset) as usize];
        let began = clock::now();
        file.read_exact_at(chunk, offset)?;
        link.sender.send_data(chunk).await?;
        let allotted = pace.allot(chunk.len() as u64, shared.tail.log.bytes_after(mark.position));
        // With no lease there are no writes to spare, and they may be waiting for this.
        if shared.driver.lock().machine.primary() == Some(shared.name) {
            tokio::time::sleep(allotted.saturating_sub(clock::now() - began)).await;
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Seconds that 100 GB take at 100 MB/s, on a link ten times as fast, with 64 GB for the log.
    fn seconds_taken(log_rate: f64) -> f64 {
        let (rate, total) = (100_000_000, 100_000_000_000);
        let mut pace = Pace { rate, total, sent: 0, room_for_log: 64_000_000_000 };
        (0..100_000).fold(0.0, |seconds, _| {
            seconds + pace.allot(1_000_000, (seconds * log_rate) as u64).as_secs_f64().max(0.001)
        })
    }

    #[test]
    fn a_transfer_keeps_to_its_rate_unless_the_log_would_outgrow_its_room() {
        assert_eq!(seconds_taken(10e6).round(), 1000.0);
        assert_eq!((seconds_taken(100e6) * 100e6 / 1e9).round(), 32.0);
    }
}
