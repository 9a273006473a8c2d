//! The receiving end, which checks the files and puts them in the store's place.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use abreast_log::{Mark, Position, sync_dir};
use abreast_replication::{Input, Install, StreamId};

use super::{CHUNK_SIZE, Part, Receipt};
use crate::link::Link;
use crate::shared::Shared;
use crate::{Error, clock, writing};

/// The receiver syncs this often, so that the log's syncs never queue behind a mountain of it.
const SYNC_SIZE: u64 = 8 * CHUNK_SIZE;

/// Takes a checkpoint, and installs it if the state machine still wants it.
pub(crate) async fn take(shared: &Arc<Shared>, mut link: Link) -> io::Result<()> {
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
            let chunk = shared.receive_frame(stream, &mut link.receiver).await?.data()?;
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

    writing::flush(shared, None);
    let mut writer = shared.disk.writer.lock();
    if plan == Install::ResetLog {
        shared.tail.cut(Position::ZERO);
        writer.reset(mark)?;
    }
    shared.drive(|driver| {
        shared.replayer.start(&shared.launcher, &store);
        (driver.store, driver.end) = (store, writer.end());
        driver.machine.handle(clock::now(), Input::Installed);
    });
    drop((writer, swapping));
    // Deleting the old store can take a while, and holds up nothing now.
    drop(waste);
    Ok(true)
}
