//! A checkpoint's way to a node that the log cannot bring up to date, and into its store's place.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use abreast_log::{Mark, Position, sync_dir};
use abreast_replication::{Input, Install, StreamId};
use abreast_store::Store;
use serde::{Deserialize, Serialize};

use crate::link::{Link, Purpose};
use crate::peers::Contact;
use crate::shared::Shared;
use crate::worker::Worker;
use crate::{Error, chores, clock, disk, shipping};

const CHUNK_SIZE: u64 = 1 << 20;
/// The receiver syncs this often, so that the log's syncs never queue behind a mountain of it.
const SYNC_SIZE: u64 = 8 * CHUNK_SIZE;

#[derive(Debug, Serialize, Deserialize)]
enum Part {
    /// Frames of data follow, until there are `size` bytes.
    File {
        name: String,
        size: u64,
    },
    End(Mark),
}

/// The receiver's answer. If it no longer wants the checkpoint, it hangs up instead.
#[derive(Debug, Serialize, Deserialize)]
enum Receipt {
    Installed,
    Damaged,
}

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
    /// If that log outgrew its room, the transfer would be in vain, and so would the next. So it
    /// goes at full speed whenever it would not otherwise end with half of the room to spare.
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
            shared.handle(Input::StreamFailed(stream));
        }
    })
}

async fn send(shared: &Shared, to: &Contact, stream: StreamId, store: &Store) -> io::Result<()> {
    let mut link = to.call(shared, Purpose::Checkpoint).await?;
    link.sender.send(&stream).await?;
    let scratch = shared.folder.scratch()?;
    let dir = scratch.path().join("checkpoint");
    let mark = store.export(&dir).map_err(io::Error::other)?;
    let mut chunk = vec![0; CHUNK_SIZE as usize];
    let entries = fs::read_dir(&dir)?.collect::<io::Result<Vec<_>>>()?;
    let sizes = entries.iter().map(|entry| Ok(entry.metadata()?.len()));
    let mut pace = Pace {
        rate: shared.options.tuning.rebuild_rate,
        total: sizes.sum::<io::Result<u64>>()?,
        sent: 0,
        room_for_log: chores::room_for_log(shared)?,
    };
    for entry in entries {
        let mut file = File::open(entry.path())?;
        let (name, size) = (entry.file_name().to_string_lossy().into(), file.metadata()?.len());
        link.sender.send(&Part::File { name, size }).await?;
        for offset in (0..size).step_by(CHUNK_SIZE as usize) {
            let chunk = &mut chunk[..CHUNK_SIZE.min(size - offset) as usize];
            let began = clock::now();
            file.read_exact(chunk)?;
            link.sender.send_data(chunk).await?;
            let log_bytes = shared.tail.log.bytes_after(mark.position);
            let allotted = pace.allot(chunk.len() as u64, log_bytes);
            // With no lease there are no writes to spare, and they may be waiting for this.
            if shared.driver.lock().machine.primary() == Some(shared.name) {
                tokio::time::sleep(allotted.saturating_sub(clock::now() - began)).await;
            }
        }
    }
    link.sender.send(&Part::End(mark)).await?;
    // Until the receiver has taken it, a broken link must still be reported from this end.
    match link.receiver.receive().await? {
        Receipt::Installed => Ok(()),
        Receipt::Damaged => {
            // If the damage is here, every further copy would have it too.
            if let Err(error) = abreast_store::inspect(&dir)
                && error.is_damage()
            {
                shared.fail(error.into());
            }
            Err(io::Error::other("the receiver found it damaged"))
        }
    }
}

/// Takes a checkpoint, and installs it if the state machine still wants it.
pub(crate) async fn receive(shared: &Arc<Shared>, mut link: Link) -> io::Result<()> {
    let stream: StreamId = link.receiver.receive().await?;
    let download = async {
        let scratch = shared.folder.scratch()?;
        let mark = save_files(shared, stream, &mut link, scratch.path()).await?;
        if !is_whole(shared, stream, scratch.path(), mark).await? {
            link.sender.send(&Receipt::Damaged).await?;
            return Err(io::Error::other("its files are damaged"));
        }
        Ok((scratch, mark))
    };
    match download.await {
        Ok((scratch, mark)) => match install(shared, stream, scratch.path(), mark) {
            Ok(true) => link.sender.send(&Receipt::Installed).await?,
            Ok(false) => {}
            Err(error) => shared.fail(error),
        },
        Err(error) => {
            tracing::warn!("a checkpoint did not arrive whole: {error}");
            shared.handle(Input::StreamFailed(stream));
        }
    }
    Ok(())
}

async fn save_files(
    shared: &Arc<Shared>,
    stream: StreamId,
    link: &mut Link,
    dir: &Path,
) -> io::Result<Mark> {
    loop {
        let (name, size) = match link.receiver.receive().await? {
            Part::File { name, size } => (name, size),
            Part::End(mark) => return sync_dir(dir).map(|()| mark),
        };
        if Path::new(&name).file_name() != Some(name.as_ref()) {
            return Err(io::Error::other(format!("{name:?} is not a plain file name")));
        }
        let mut file = File::create_new(dir.join(name))?;
        let mut written = 0;
        while written < size {
            let chunk =
                shipping::receive_frame(shared, stream, &mut link.receiver).await?.data()?;
            file.write_all(&chunk)?;
            shared.handle(Input::StreamProgress(stream));
            written += chunk.len() as u64;
            if written % SYNC_SIZE == 0 {
                file.sync_data()?;
            }
        }
        file.sync_all()?;
    }
}

/// Reads every block. The sender only copies its files, and may not know that they have rotted.
async fn is_whole(
    shared: &Arc<Shared>,
    stream: StreamId,
    dir: &Path,
    mark: Mark,
) -> io::Result<bool> {
    let dir = dir.to_owned();
    let mut inspection = tokio::task::spawn_blocking(move || abreast_store::inspect(&dir));
    let interval = shared.options.tuning.timing.patience / 10;
    loop {
        shared.handle(Input::StreamProgress(stream));
        let Ok(outcome) = tokio::time::timeout(interval, &mut inspection).await else { continue };
        return match outcome? {
            Ok((found, _)) => Ok(found == mark),
            Err(error) if error.is_damage() => Ok(false),
            Err(error) => Err(io::Error::other(error)),
        };
    }
}

/// The store goes first and the log second. After a crash between them, the log does not reach the
/// checkpoint, and the next start empties it. False if the checkpoint is not wanted.
fn install(shared: &Arc<Shared>, stream: StreamId, dir: &Path, mark: Mark) -> Result<bool, Error> {
    let swapping = shared.swapping.lock();
    let (plan, old) = shared.drive(|driver| {
        let plan = driver.machine.accept_checkpoint(clock::now(), stream, mark.into());
        (plan, Arc::clone(&driver.store))
    });
    let Some(plan) = plan.filter(|_| shared.is_running()) else { return Ok(false) };
    tracing::info!(position = %mark.position, "installing a checkpoint");
    shared.replayer.stop(&old);
    let waste = shared.folder.swap_store(dir)?;
    shared.outlets.digests.lock().forget_own();
    let store = shared.outlets.open_store(&shared.folder, &shared.options)?;
    assert_eq!(store.checkpointed(), mark, "a checkpoint is what its sender said");

    disk::flush(shared, None);
    let mut writer = shared.disk.writer.lock();
    if plan == Install::ResetLog {
        shared.tail.cut(Position::ZERO);
        writer.reset(mark)?;
    }
    shared.drive(|driver| {
        shared.replayer.start(shared, &store);
        (driver.store, driver.end) = (store, writer.end());
        driver.machine.handle(clock::now(), Input::Installed);
    });
    drop((writer, swapping));
    // Deleting the old store can take a while, and holds up nothing now.
    drop(waste);
    Ok(true)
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
