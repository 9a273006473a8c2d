//! Measures what a primary needs to know to decide on a handover. The state machine decides.

use std::sync::Arc;
use std::time::Duration;

use abreast_replication::{BackupReadings, DiskTimes, Input, Name, Probe, Readings, Time};

use crate::admin::requests::{self, Request};
use crate::clock;
use crate::link::Purpose;
use crate::runtime::shared::Shared;

const INTERVAL: Duration = Duration::from_millis(100);
/// A store's pressure falls after each checkpoint, so it counts for this long.
const PRESSED_LATELY: Duration = Duration::from_secs(2);
/// A peer that has said nothing for this long may simply be gone.
const HEARD_LATELY: Duration = Duration::from_secs(1);

pub(crate) async fn keep_reading(shared: &Arc<Shared>) {
    let mut pressed_until = Time::ZERO;
    loop {
        tokio::time::sleep(INTERVAL).await;
        if shared.inspect(|driver| driver.leadership.is_some()) {
            if shared.store().pressure() > 0.0 {
                pressed_until = clock::now() + PRESSED_LATELY;
            }
            shared.handle(Input::Readings(read(shared, clock::now() < pressed_until)));
        }
    }
}

fn read(shared: &Shared, is_store_pressed: bool) -> Readings {
    let room = *shared.room.lock();
    let sync = shared.disk.syncs.lock().latency(clock::now());
    shared.inspect(|driver| {
        let of_backup = |name: Name| {
            let gossip = driver.peers.gossip(name);
            BackupReadings {
                times: DiskTimes { sync: gossip.sync_latency, store: gossip.store_times },
                is_congested: gossip.congested,
                leaves_log: gossip.leaves_log,
                has_room: gossip.room.is_ample(),
                has_more_room: room.is_tighter_than(gossip.room),
            }
        };
        let names = driver.machine.config().members.iter().map(|member| member.name);
        let store = driver.store.write_times().map(|times| Some(times?.median));
        Readings {
            times: DiskTimes { sync, store },
            is_store_pressed,
            are_calls_failing: driver.peers.are_calls_failing(HEARD_LATELY),
            backups: names.filter(|it| *it != shared.name).map(|it| (it, of_backup(it))).collect(),
        }
    })
}

pub(crate) async fn keep_probing(shared: &Arc<Shared>) {
    loop {
        tokio::time::sleep(INTERVAL).await;
        let Some(probe) = shared.drive(|driver| driver.probe.take()) else { continue };
        let has_passed = match probe {
            Probe::Disk(name, limit) => {
                requests::ask(shared, name, Request::ProbeDisk(limit)).await.is_ok()
            }
            Probe::Calls => !can_call_anybody(shared).await,
        };
        shared.handle(Input::Probed(probe, has_passed));
    }
}

async fn can_call_anybody(shared: &Shared) -> bool {
    let contacts = shared.with_peers(|it| it.contacts());
    for contact in contacts {
        if contact.call(shared, Purpose::Request).await.is_ok() {
            return true;
        }
    }
    false
}
