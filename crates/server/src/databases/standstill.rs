//! Finishes a flush whose keys the background finds no room to delete, on a disk that has lost its reserve.
//!
//! The room there comes and goes, since a checkpoint that does not fit takes it for each attempt. So
//! one measurement cannot tell that saved replies have to be given up, and only time can.
//!
//! A flush keeps the numbers and replies of `ONCE`. If those are too large to be written again, it leaves
//! them in place, and the keys go in the background. The flush is finished here as soon as the replies fit.
//! If deletions have been refused for 5 s, or have freed nothing for 30 s, only the short replies of each
//! client's last one to four numbers are written again. The other numbers get `-TOOOLD`, so none runs
//! twice. If even those do not fit, the flush waits until enough clients have been forgotten.

use std::time::{Duration, Instant};

use abreast_cluster::Service;
use abreast_commands::{FullDisk, finish_flush};
use abreast_store::IoMode;
use abreast_view::{Interrupted, View};

use super::{PAUSE, full_disk};
use crate::Server;

/// Deletions have so long to free something, and may be refused for only a part of that.
const PATIENCE: Duration = Duration::from_secs(30);
const PATIENCE_IF_REFUSED: Duration = Duration::from_secs(5);
/// So much more room is worth another try.
const STEP_BYTES: u32 = 1 << 20;

/// A stretch of time in which the store has become no smaller.
pub(super) struct Standstill {
    disk_bytes: u64,
    since: Instant,
    refused_for: Duration,
    /// The most room in which a wipe has not fitted.
    tried_bytes: u32,
}

impl Standstill {
    /// Call it after each [`PAUSE`] while there are flushed keys, with what it last returned.
    pub(super) fn follow(last: Option<Self>, server: &Server, service: &Service) -> Option<Self> {
        let disk = full_disk(server, service).filter(|_| service.has_lost_reserve())?;
        let disk_bytes = service.store.disk_bytes();
        let new = || Self {
            disk_bytes,
            since: Instant::now(),
            refused_for: Duration::ZERO,
            tried_bytes: 0,
        };
        let mut it = last.filter(|it| it.disk_bytes <= disk_bytes).unwrap_or_else(new);
        if disk.room_bytes <= 1 {
            it.refused_for += PAUSE;
        }
        let is_hopeless = it.since.elapsed() >= PATIENCE || it.refused_for >= PATIENCE_IF_REFUSED;
        if is_hopeless || disk.wipe_bytes >= it.tried_bytes + STEP_BYTES {
            it.tried_bytes = disk.wipe_bytes;
            _ = delete_at_once(service, disk, is_hopeless);
        }
        (!is_hopeless).then_some(it)
    }
}

fn delete_at_once(service: &Service, disk: FullDisk, may_forget: bool) -> Result<(), Interrupted> {
    let Service { store, clock, sequencer: Some(sequencer), .. } = service else { return Ok(()) };
    let finish = |view: &mut dyn View| finish_flush(view, disk, may_forget);
    // A dry run, so that it does not lock everything in vain, or wait for the disk meanwhile.
    if service.may_wipe().is_err()
        || !finish(&mut store.dry_run(sequencer, clock.now_ms(), IoMode::Blocking)?)?
    {
        return Ok(());
    }
    let mut lock_set = store.lock_set();
    lock_set.add_everything();
    let mut transaction = store.begin(sequencer, lock_set, clock.now_ms(), IoMode::Blocking)?;
    if finish(&mut transaction)?
        && service.take_room_to_wipe(transaction.record_bytes()) == 0
        && transaction.commit().is_ok()
    {
        tracing::warn!(
            "there was no room to delete the flushed keys one by one: deleted them at once"
        );
    }
    Ok(())
}
