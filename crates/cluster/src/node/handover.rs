//! A primary whose disk is slow, and not stuck, hands over. So does one whose disk is nearly full,
//! and one whose time of day keeps jumping, since each jump voids its lease, and one that cannot open
//! connections, since it can reach only nodes that call it back.
//!
//! Every write waits for the primary's sync, but only for the quickest backup's. So the same disk
//! that slows the whole cluster under its primary costs nothing under a backup. The remedy is an
//! ordinary switchover, so a wrong guess here loses no write.
//!
//! The log's syncs only raise a suspicion. A slow primary sends few batches, and a backup's disk
//! that is just as short of operations syncs those quickly. So the successor must pass a probe.
//!
//! The store may be slow while the log is not. That it holds back writes shows nothing, since a
//! healthy one does so under the heaviest load. But every node writes the same checkpoints, so the
//! times of their stores' writes can be compared. Those of reads cannot: each node has its own.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use abreast_replication::{Command, Name, StoreHealth, Time};
use abreast_vfs::{BLOCK, Open};

use crate::admin::requests::{self, Request};
use crate::clock;
use crate::driver::Driver;
use crate::link::Purpose;
use crate::runtime::shared::Shared;
use crate::wal::sync_times::SyncTimes;

const INTERVAL: Duration = Duration::from_millis(250);
/// Quicker syncs than this are not worth a switchover, however quick the others are.
const SLOW: Duration = Duration::from_millis(20);
/// The same for a store's writes, which are far larger.
const SLOW_STORE: Duration = Duration::from_millis(50);
/// A store's pressure falls after each checkpoint, so it counts for this long.
const PRESSED_LATELY: Duration = Duration::from_secs(2);
/// How many times as long as a backup's a sync must take. Disks that share a load are all slow.
const RATIO: u32 = 10;
/// How long that must last without a break. One stall shows for a second, and is not enough.
const PERSISTENCE: Duration = Duration::from_secs(3);
/// The least time between two handovers by one node, at first and at most. It may be the primary's
/// own work that slows its disk, and then the role would go round and round.
const FIRST_BACKOFF: Duration = Duration::from_secs(60);
const LONGEST_BACKOFF: Duration = Duration::from_secs(3600);
/// Long enough to use up the burst that a throttled disk allows.
const PROBE_TIME: Duration = Duration::from_millis(300);
/// A peer that has said nothing for this long may simply be gone.
const HEARD_LATELY: Duration = Duration::from_secs(1);
/// The pause after any attempt to hand over.
const PAUSE: Duration = Duration::from_secs(5);

/// On a primary, the backups that could take over and have the room. Those that reach the coordinator
/// come first, and of those the best replayed.
fn successors(driver: &Driver) -> Option<impl Iterator<Item = Name>> {
    let status = driver.leadership.as_ref().map(|_| driver.machine.status())?;
    let mut members = status.members;
    members.retain(|member| {
        let is_sound = member.report.is_some_and(|report| report.store == StoreHealth::Sound);
        let has_room = driver.peers.gossip(member.name).room.is_ample();
        is_sound && has_room && member.reachable && member.in_sync_set && member.name != status.name
    });
    members.sort_by_key(|member| {
        std::cmp::Reverse(member.report.map(|r| (r.coordinated, r.readable)))
    });
    Some(members.into_iter().map(|member| member.name))
}

fn any_successor(shared: &Shared) -> Option<Name> {
    shared.inspect(|driver| successors(driver)?.next())
}

/// If this primary is short of room, a backup that has some. It needs another, to save writes on.
fn roomier_primary(shared: &Shared) -> Option<Name> {
    let own = *shared.room.lock();
    shared.inspect(|driver| {
        let is_roomier = |name: &Name| own.is_tighter_than(driver.peers.gossip(*name).room);
        let roomy: Vec<_> = successors(driver)?.filter(is_roomier).collect();
        (roomy.len() >= 2).then(|| roomy[0])
    })
}

/// The latency of syncs, here and on each backup that could take over, best replayed first.
#[derive(Debug)]
struct Syncs {
    own: Duration,
    backups: Vec<(Name, Duration)>,
}

impl Syncs {
    /// None unless this node is a primary that has been writing.
    fn gather(shared: &Shared) -> Option<Self> {
        let own = shared.disk.syncs.lock().latency(clock::now())?;
        shared.inspect(|driver| {
            let timed = |name| Some((name, driver.peers.gossip(name).sync_latency?));
            Some(Self { own, backups: successors(driver)?.filter_map(timed).collect() })
        })
    }

    /// The backups whose disks seem far quicker. If there is only one, writes will still wait for a
    /// slow sync on its backups, but neither checkpoints nor reads will wait for this disk.
    fn quicker(&self) -> impl Iterator<Item = Name> {
        let is_quicker = |sync: Duration| self.own >= SLOW && sync * RATIO <= self.own;
        self.backups.iter().filter(move |(_, sync)| is_quicker(*sync)).map(|(name, _)| *name)
    }
}

/// Whether a backup's store, by the means of its calls, is far quicker at something that is slow by
/// this one's medians, and clearly so in all. Stalls thus count against a handover, wherever they are.
fn is_quicker_store(own: [Option<Duration>; 3], other: [Option<Duration>; 3]) -> bool {
    let pairs = || own.into_iter().zip(other);
    let slow =
        || pairs().filter_map(|(own, other)| Some((own.filter(|it| *it >= SLOW_STORE)?, other)));
    let total = |times: [Option<Duration>; 3]| times.into_iter().flatten().sum::<Duration>();
    slow().any(|(own, other)| other.is_some_and(|other| other * RATIO <= own))
        && total(other) * 2 <= total(own)
}

/// The backups that could take over, keep up, and have far quicker stores than this primary.
/// There are none unless half of the backups would be quick afterwards, since they set the pace too.
fn quicker_stores(shared: &Shared) -> Vec<Name> {
    shared.inspect(|driver| {
        let own = driver.store.write_times().map(|times| Some(times?.median));
        let is_quicker = |name: &Name| {
            let gossip = driver.peers.gossip(*name);
            !gossip.congested && is_quicker_store(own, gossip.store_times)
        };
        let backups: Vec<_> = successors(driver).into_iter().flatten().collect();
        let quicker: Vec<_> = backups.iter().copied().filter(is_quicker).collect();
        if quicker.len() > backups.len().div_ceil(2) { quicker } else { Vec::new() }
    })
}

/// The latency of syncs that follow each other without a break, as a busy primary's do.
pub(crate) fn probe(shared: &Shared) -> io::Result<Duration> {
    let scratch = shared.folder.scratch()?;
    let file = shared.options.storage.vfs.open(&scratch.path().join("probe"), Open::CreateNew)?;
    // Not crash-tested: it only measures the disk.
    let sync = || file.write_all_at(&[0; BLOCK], 0).and_then(|()| file.sync());
    // The first also saves the new file, as the log's syncs need not.
    sync()?;
    let (mut times, deadline) = (SyncTimes::default(), clock::now() + PROBE_TIME);
    loop {
        times.begin(clock::now());
        sync()?;
        let now = clock::now();
        times.end(now);
        if now >= deadline {
            return Ok(times.latency(now).unwrap_or_default());
        }
    }
}

#[derive(Debug, Default)]
struct Watch {
    slow_since: Option<Time>,
    not_before: Time,
    /// Exponential backoff. It starts afresh once this node has long had no cause to hand over.
    backoff: Duration,
}

impl Watch {
    /// Takes one look, and says whether it is time to hand over.
    fn judge(&mut self, now: Time, syncs: Option<&Syncs>) -> bool {
        self.persists(now, syncs.is_some_and(|syncs| syncs.quicker().next().is_some()))
    }

    fn persists(&mut self, now: Time, is_slow: bool) -> bool {
        self.slow_since = is_slow.then(|| self.slow_since.unwrap_or(now));
        self.slow_since.take_if(|since| now >= self.not_before.max(*since + PERSISTENCE)).is_some()
    }

    fn note_handover(&mut self, now: Time) {
        let is_fresh_start = now >= self.not_before + LONGEST_BACKOFF;
        let doubled = if is_fresh_start { Duration::ZERO } else { self.backoff * 2 };
        self.backoff = doubled.clamp(FIRST_BACKOFF, LONGEST_BACKOFF);
        self.not_before = now + self.backoff;
    }
}

pub(crate) async fn keep_watch(shared: &Arc<Shared>) {
    let [mut watch, mut jumps, mut calls, mut stores]: [Watch; 4] = Default::default();
    let mut pressed_until = Time::ZERO;
    loop {
        tokio::time::sleep(INTERVAL).await;
        if jumps.persists(clock::now(), shared.take_wake())
            && let Some(to) = any_successor(shared)
        {
            tracing::warn!(%to, "this node's time of day keeps jumping; handing over");
            if hand_over(shared, to).await {
                jumps.note_handover(clock::now());
            }
        }
        let are_calls_failing = shared.with_peers(|it| it.are_calls_failing(HEARD_LATELY));
        if calls.persists(clock::now(), are_calls_failing)
            && any_successor(shared).is_some()
            && !can_call_anybody(shared).await
            && let Some(to) = any_successor(shared)
        {
            tracing::warn!(%to, "this node cannot open connections; handing over");
            if hand_over(shared, to).await {
                calls.note_handover(clock::now());
            }
        }
        if let Some(to) = roomier_primary(shared) {
            tracing::warn!(%to, "this disk is nearly full; handing over");
            hand_over(shared, to).await;
            tokio::time::sleep(PAUSE).await;
        }
        let syncs = Syncs::gather(shared);
        if watch.judge(clock::now(), syncs.as_ref())
            && let Some(syncs) = syncs
        {
            if hand_over_to_quicker(shared, &syncs).await {
                watch.note_handover(clock::now());
            }
            tokio::time::sleep(PAUSE).await;
        }
        if shared.store().pressure() > 0.0 {
            pressed_until = clock::now() + PRESSED_LATELY;
        }
        let quicker =
            if clock::now() < pressed_until { quicker_stores(shared) } else { Vec::new() };
        if stores.persists(clock::now(), !quicker.is_empty()) {
            if hand_over_to_quicker_store(shared, quicker).await {
                stores.note_handover(clock::now());
            }
            tokio::time::sleep(PAUSE).await;
        }
    }
}

/// The successor's log must not be much slower than this one.
async fn hand_over_to_quicker_store(shared: &Arc<Shared>, quicker: Vec<Name>) -> bool {
    let own_sync = shared.disk.syncs.lock().latency(clock::now()).unwrap_or_default();
    for to in quicker {
        if requests::ask(shared, to, Request::ProbeDisk(SLOW.max(own_sync * 2))).await.is_ok() {
            tracing::warn!(%to, "this store is far slower than a backup's; handing over");
            return hand_over(shared, to).await;
        }
    }
    false
}

async fn hand_over_to_quicker(shared: &Arc<Shared>, syncs: &Syncs) -> bool {
    for to in syncs.quicker() {
        if requests::ask(shared, to, Request::ProbeDisk(syncs.own / RATIO)).await.is_ok() {
            tracing::warn!(%to, ?syncs, "this disk is far slower than a backup's; handing over");
            return hand_over(shared, to).await;
        }
    }
    false
}

/// If it can, the fault is with those that it cannot call, and a successor would do no better.
async fn can_call_anybody(shared: &Shared) -> bool {
    let contacts = shared.with_peers(|it| it.contacts());
    for contact in contacts {
        if contact.call(shared, Purpose::Request).await.is_ok() {
            return true;
        }
    }
    false
}

/// Says whether it succeeded.
async fn hand_over(shared: &Arc<Shared>, to: Name) -> bool {
    let request = Request::Command(Command::Switchover { to: Some(to) });
    let outcome = requests::ask(shared, shared.name, request).await;
    outcome.inspect_err(|error| tracing::warn!("could not hand over: {error}")).is_ok()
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
        let hands_over = |second: &u64| {
            let now = Duration::from_secs(*second);
            watch.judge(now, Some(&syncs_at(*second))).then(|| watch.note_handover(now)).is_some()
        };
        (0..1000).filter(hands_over).collect()
    }

    #[test]
    fn it_takes_a_slow_disk_and_one_that_is_far_quicker() {
        assert_eq!(syncs(50, &[40, 1, 40]).quicker().next(), Some("c".parse().unwrap()));
        for no_gain in [syncs(50, &[40, 6, 40]), syncs(50, &[]), syncs(15, &[1, 1, 1])] {
            assert_eq!(no_gain.quicker().next(), None);
        }
    }

    #[test]
    fn it_takes_a_slow_store_and_one_that_is_far_quicker_and_not_slow_in_another_way() {
        let times = |ms: [u64; 3]| ms.map(|ms| (ms > 0).then(|| Duration::from_millis(ms)));
        let is_quicker = |own, other| is_quicker_store(times(own), times(other));
        assert!(is_quicker([300, 1, 1], [30, 5, 0]) && is_quicker([1, 1, 300], [1, 1, 30]));
        for no_gain in [[31, 1, 1], [0, 1, 1], [1, 1, 300]] {
            assert!(!is_quicker([300, 1, 1], no_gain));
        }
        assert!(!is_quicker([40, 40, 40], [1, 1, 1]));
    }

    #[test]
    fn only_lasting_slowness_counts_and_then_ever_more_rarely() {
        let fitful = |second| syncs(if second % 3 == 0 { 1 } else { 50 }, &[1, 1]);
        assert!(handovers(fitful).is_empty());
        assert_eq!(handovers(|_| syncs(50, &[1, 1])), [3, 63, 183, 423, 903]);
    }
}
