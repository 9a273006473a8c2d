//! What has to be done now and then, and may wait for a disk.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use abreast_replication::{Input, Name, Report, Status, StoreHealth};

use crate::peers::Note;
use crate::shared::Shared;

const INTERVAL: Duration = Duration::from_millis(100);
/// While a member is rebuilt, the log may grow to this many times its usual bound. If the log
/// after its checkpoint were trimmed, it would have to start again.
const REBUILD_ALLOWANCE: u64 = 16;

pub(crate) async fn run(shared: &Arc<Shared>) {
    while shared.is_running() {
        do_all(shared).unwrap_or_else(|error| shared.fail(error.into()));
        tokio::time::sleep(INTERVAL).await;
    }
}

fn do_all(shared: &Arc<Shared>) -> io::Result<()> {
    let _swapping = shared.swapping.lock();
    let status = shared.driver.lock().machine.status();
    announce(shared);
    compare_digests(shared, &status)?;
    if report_of(&status, shared.name).is_some_and(|own| own.trusted) {
        shared.folder.forget_loss()?;
    }
    trim(shared, &status)
}

fn report_of(status: &Status, name: Name) -> Option<Report> {
    status.members.iter().find(|member| member.name == name)?.report
}

fn announce(shared: &Shared) {
    let digests = shared.outlets.digests.lock().own.clone();
    shared.driver.lock().peers.broadcast(|| Note::Bulletin {
        sentinel_address: shared.options.sentinel_address.clone(),
        digests: digests.clone(),
    });
}

fn compare_digests(shared: &Arc<Shared>, status: &Status) -> io::Result<()> {
    let health = |name| report_of(status, name).map(|report| report.store);
    let is_sound = |primary: &Name| health(*primary) == Some(StoreHealth::Sound);
    let Some(primary) = status.primary.filter(is_sound) else { return Ok(()) };
    let verdict = shared.outlets.digests.lock().judge(primary);
    let verdict = match verdict {
        // A node that keeps going wrong would be rebuilt for ever, and fill its disk.
        StoreHealth::Wrong if shared.folder.has_kept_store() => StoreHealth::Suspect,
        verdict => verdict,
    };
    match (health(shared.name), verdict) {
        (Some(StoreHealth::Sound), StoreHealth::Suspect | StoreHealth::Wrong)
        | (Some(StoreHealth::Suspect), StoreHealth::Wrong) => {
            tracing::error!(?verdict, "this node's data differs from the primary's");
            set_health(shared, verdict)
        }
        _ => Ok(()),
    }
}

/// The caller holds `swapping`, so that the verdict stays with the store that it is about.
pub(crate) fn set_health(shared: &Arc<Shared>, health: StoreHealth) -> io::Result<()> {
    shared.handle(Input::Store(health));
    shared.folder.set_health(health)
}

fn trim(shared: &Arc<Shared>, status: &Status) -> io::Result<()> {
    let (needed_after, checkpointed) = {
        let driver = shared.driver.lock();
        (driver.machine.trim_limit(), driver.store.checkpointed().position)
    };
    // A member that has no lag to report is being rebuilt, or catching up afterwards.
    let mut present = status.members.iter().filter(|m| m.reachable).filter_map(|m| m.report);
    let recovering = present.any(|report| report.rebuilding || report.lag.is_none());
    let allowance = if recovering { REBUILD_ALLOWANCE } else { 1 };
    let log = &shared.tail.log;
    let before = log.history().start;
    log.trim(needed_after, checkpointed, shared.options.tuning.max_log_bytes * allowance)?;
    let start = log.history().start;
    if start != before {
        shared.handle(Input::Trimmed(start.position));
    }
    Ok(())
}
