//! A checkpoint's way to a node that the log cannot bring up to date, and into its store's place.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::Arc;

use abreast_log::{Mark, Position, sync_dir};
use abreast_replication::{Input, Install, StreamId};
use abreast_store::Store;
use serde::{Deserialize, Serialize};

use crate::link::{Link, Purpose};
use crate::peers::Contact;
use crate::shared::Shared;
use crate::worker::Worker;
use crate::{Error, clock, disk};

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
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        let mut file = File::open(entry.path())?;
        let (name, size) = (entry.file_name().to_string_lossy().into(), file.metadata()?.len());
        link.sender.send(&Part::File { name, size }).await?;
        for offset in (0..size).step_by(CHUNK_SIZE as usize) {
            let chunk = &mut chunk[..CHUNK_SIZE.min(size - offset) as usize];
            file.read_exact(chunk)?;
            link.sender.send_data(&[chunk]).await?;
        }
    }
    link.sender.send(&Part::End(mark)).await?;
    // Until the receiver has taken it, a broken link must still be reported from this end.
    link.receiver.receive().await
}

/// Takes a checkpoint, and installs it if the state machine still wants it.
pub(crate) async fn receive(shared: &Arc<Shared>, mut link: Link) -> io::Result<()> {
    let stream: StreamId = link.receiver.receive().await?;
    let progressed = || shared.handle(Input::CheckpointProgress(stream));
    let download = async {
        let scratch = shared.folder.scratch()?;
        let mark = save_files(&mut link, scratch.path(), progressed).await?;
        io::Result::Ok((scratch, mark))
    };
    match download.await {
        Ok((scratch, mark)) => match install(shared, stream, scratch.path(), mark) {
            Ok(true) => link.sender.send(&()).await?,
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

async fn save_files(link: &mut Link, dir: &Path, progressed: impl Fn()) -> io::Result<Mark> {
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
            let chunk = link.receiver.receive_data().await?;
            file.write_all(&chunk)?;
            progressed();
            written += chunk.len() as u64;
            if written % SYNC_SIZE == 0 {
                file.sync_data()?;
            }
        }
        file.sync_all()?;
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
