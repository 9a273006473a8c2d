//! A primary whose disk is slow, and not stuck, hands over. So does one whose disk is nearly full.
//!
//! Every write waits for the primary's sync, but only for the quickest backup's. So the same disk
//! that slows the whole cluster under its primary costs nothing under a backup. The remedy is an
//! ordinary switchover, so a wrong guess here loses no write.

use std::sync::Arc;
use std::time::Duration;

use abreast_replication::{Command, Name, StoreHealth, Time};

use crate::clock;
use crate::driver::Driver;
use crate::requests::{self, Request};
use crate::shared::Shared;

const INTERVAL: Duration = Duration::from_millis(250);
/// Quicker syncs than this are not worth a switchover, however quick the others are.
const SLOW: Duration = Duration::from_millis(20);
/// How many times as long as a backup's a sync must take. Disks that share a load are all slow.
const RATIO: u32 = 10;
/// How long that must last without a break.
const PERSISTENCE: Duration = Duration::from_secs(10);
/// The least time since the last change of primary, or attempt at one. It may be the primary's
/// own work that slows its disk, and then the role would go round and round.
const HOLD_OFF: Duration = Duration::from_secs(600);

/// On a primary, the backups that could take over and have the room, best replayed first.
fn successors(driver: &Driver) -> Option<impl Iterator<Item = Name>> {
    let status = driver.leadership.as_ref().map(|_| driver.machine.status())?;
    let mut members = status.members;
    members.retain(|member| {
        let is_sound = member.report.is_some_and(|report| report.store == StoreHealth::Sound);
        let has_room = driver.peers.remarks(member.name).room.is_ample();
        is_sound && has_room && member.reachable && member.in_sync_set && member.name != status.name
    });
    members.sort_by_key(|member| std::cmp::Reverse(member.report.map(|r| r.readable)));
    Some(members.into_iter().map(|member| member.name))
}

/// If this primary is short of room, a backup that has some. It needs another, to save writes on.
fn roomier_primary(shared: &Shared) -> Option<Name> {
    if !shared.room.lock().is_short() {
        return None;
    }
    let roomy: Vec<_> = successors(&shared.driver.lock())?.collect();
    (roomy.len() >= 2).then(|| roomy[0])
}

/// The usual time of a sync, here and on each backup that could take over, best replayed first.
#[derive(Debug)]
struct Syncs {
    own: Duration,
    backups: Vec<(Name, Duration)>,
}

impl Syncs {
    /// None unless this node is a primary that has been writing.
    fn gather(shared: &Shared) -> Option<Self> {
        let own = shared.disk.syncs.lock().recent(clock::now())?;
        let driver = shared.driver.lock();
        let timed = |name| Some((name, driver.peers.remarks(name).usual_sync?));
        Some(Self { own, backups: successors(&driver)?.filter_map(timed).collect() })
    }

    /// A backup under which writes would be far quicker. It needs a quick backup of its own.
    fn better_primary(&self) -> Option<Name> {
        let mut quick = self.backups.iter().filter(|(_, sync)| *sync * RATIO <= self.own);
        let (best, _) = quick.next()?;
        (self.own >= SLOW && quick.next().is_some()).then_some(*best)
    }
}

#[derive(Debug, Default)]
struct Watch {
    slow_since: Option<Time>,
    not_before: Time,
}

impl Watch {
    fn hold_off(&mut self, from: Time) {
        self.not_before = self.not_before.max(from + HOLD_OFF);
    }

    /// Takes one look, and says whom to hand over to.
    fn judge(&mut self, now: Time, syncs: Option<&Syncs>) -> Option<Name> {
        let better = syncs.and_then(Syncs::better_primary);
        self.slow_since = better.map(|_| self.slow_since.unwrap_or(now));
        if now < self.not_before.max(self.slow_since? + PERSISTENCE) {
            return None;
        }
        self.hold_off(now);
        better
    }
}

pub(crate) async fn keep_watch(shared: &Arc<Shared>) {
    let mut watch = Watch::default();
    loop {
        tokio::time::sleep(INTERVAL).await;
        let changed_at = shared.driver.lock().failovers.last_at;
        changed_at.into_iter().for_each(|time| watch.hold_off(time));
        if let Some(to) = roomier_primary(shared) {
            tracing::warn!(%to, "this disk is nearly full; handing over");
            hand_over(shared, to).await;
            tokio::time::sleep(PERSISTENCE).await;
        }
        let syncs = Syncs::gather(shared);
        let Some(to) = watch.judge(clock::now(), syncs.as_ref()) else { continue };
        tracing::warn!(%to, ?syncs, "this disk is far slower than the backups'; handing over");
        hand_over(shared, to).await;
    }
}

async fn hand_over(shared: &Arc<Shared>, to: Name) {
    let request = Request::Command(Command::Switchover { to: Some(to) });
    if let Err(error) = requests::ask(shared, shared.name, request).await {
        tracing::warn!("could not hand over: {error}");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn syncs(own_ms: u64, backups_ms: &[u64]) -> Syncs {
        let names = ["b", "c", "d"].map(|name| name.parse().unwrap());
        let backups = names.into_iter().zip(backups_ms.iter().copied().map(Duration::from_millis));
        Syncs { own: Duration::from_millis(own_ms), backups: backups.collect() }
    }

    /// The seconds, of the first thousand, at which the primary would hand over.
    fn handovers(syncs_at: impl Fn(u64) -> Syncs) -> Vec<u64> {
        let mut watch = Watch::default();
        let mut judge = |second| watch.judge(Duration::from_secs(second), Some(&syncs_at(second)));
        (0..1000).filter(|second| judge(*second).is_some()).collect()
    }

    #[test]
    fn it_takes_a_slow_disk_and_two_that_are_far_quicker() {
        assert_eq!(syncs(50, &[40, 1, 2]).better_primary(), Some("c".parse().unwrap()));
        for no_gain in [syncs(50, &[40, 1, 40]), syncs(50, &[1]), syncs(15, &[1, 1, 1])] {
            assert_eq!(no_gain.better_primary(), None);
        }
    }

    #[test]
    fn only_lasting_slowness_counts_and_then_rarely() {
        let fitful = |second| syncs(if second % 10 == 0 { 1 } else { 50 }, &[1, 1]);
        assert!(handovers(fitful).is_empty());
        assert_eq!(handovers(|_| syncs(50, &[1, 1])), [10, 610]);
    }
}
