//! Takes back a store that was set aside as damaged, if it reads well again and no copy can come.
//!
//! Nodes that share their storage can all fail to read a block for a while, and no node can tell that
//! from a bad sector of its own. Each then sets its store aside and keeps its log, and none can lead.
//! The store and that log are what the node would have had after any restart, so going back is safe,
//! unless the log has since left the store behind, or has been cut and gone another way.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use abreast_log::{History, Mark, Position};
use abreast_replication::{Footing, StoreHealth};

use crate::Error;
use crate::runtime::shared::Shared;

const PAUSE: Duration = Duration::from_secs(3);

/// Ends the node, which then starts again, once it has taken its store back.
pub(crate) async fn keep_looking(shared: &Arc<Shared>) {
    loop {
        tokio::time::sleep(PAUSE).await;
        if !is_stranded(shared) {
            continue;
        }
        // It may take hours, so it has a thread that a stop does not wait for.
        let (looker, (done, outcome)) = (Arc::downgrade(shared), tokio::sync::oneshot::channel());
        let (storage, secret) = (shared.options.storage.clone(), shared.hash_secret);
        let Ok(Some(dir)) = shared.folder.last_damaged_store() else { continue };
        std::thread::spawn(move || {
            if let Ok(found) = abreast_store::inspect(&*storage.engine, &dir, &secret)
                && let Some(shared) = looker.upgrade()
            {
                take_back(&shared, &dir, found.mark).unwrap_or_else(|error| shared.fail(error));
            }
            _ = done.send(());
        });
        _ = outcome.await;
    }
}

/// Whether it has only a log, and knows of no primary that could send it a store.
fn is_stranded(shared: &Shared) -> bool {
    shared.inspect(|driver| {
        matches!(driver.machine.footing(), Footing::LogOnly(_))
            && driver.store.checkpointed().position == Position::ZERO
            && driver.machine.primary().is_none()
    })
}

/// Whether a store that ends at `mark` goes with the `log`. One that has writes of an earlier epoch
/// in the place of the log's does not, and a start would give up the log for it.
fn goes_with(mark: Mark, log: &History) -> bool {
    log.epoch_at(mark.position.min(log.end.position)).is_some_and(|epoch| epoch <= mark.epoch)
}

fn take_back(shared: &Shared, dir: &Path, mark: Mark) -> Result<(), Error> {
    // No copy is installed meanwhile, and no verdict is recorded.
    let _swapping = shared.swapping.lock();
    if shared.is_running()
        && is_stranded(shared)
        && goes_with(mark, &shared.tail.log.history())
        && shared.folder.health()? == StoreHealth::Sound
    {
        shared.folder.take_back_store(dir)?;
        shared.fail(Error::StoreIsBack);
    }
    Ok(())
}
