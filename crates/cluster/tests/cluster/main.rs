//! Short stories of a whole cluster. Each ends by checking that nothing acknowledged is missing.

mod bad_disks;
mod callback;
mod foreign;
mod harness;
mod lost_files;
mod room;
mod scrub;
mod slow_link;
mod strain;

use std::fs;
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use abreast_cluster::{
    DigestCheck, Error, Node, Options, StoreHealth, Timing, Tuning, Unavailable, Url,
};
use abreast_coordinator::{Coordinator, Swap};
use abreast_log::{Batch, Draft, Mark, Point, Position, RecordBuilder, Totals, Write};
use abreast_store::IoMode;
use harness::{Cluster, eventually, get, name, noise, put, small, unsuspecting};

#[test]
fn writes_reach_every_backup_and_the_log_is_trimmed() {
    let mut cluster = Cluster::start();
    cluster.write(10_000);
    cluster.check();
    let backup = cluster.node(cluster.backup());
    assert_eq!(backup.service().unwrap().may_write(), Err(Unavailable::ReadOnly));
    for index in 0..4 {
        eventually(|| (cluster.node(index).status().log_bytes < 1 << 20).then_some(()));
        let member = eventually(|| {
            let member = backup.status().members.swap_remove(index);
            matches!(member.digests, DigestCheck::Agrees(_)).then_some(member)
        });
        assert_eq!(member.sentinel_address, cluster.options(index).sentinel_address);
    }
}

#[test]
fn a_record_larger_than_every_buffer_gets_through() {
    let cluster = Cluster::start();
    let value = noise(7, 60 << 20);
    eventually(|| {
        let service = cluster.primary().1;
        cluster.is_saved(&service, put(&service, b"large", &value)?).then_some(())
    });
    cluster.check();
    assert!(get(&cluster.node(cluster.backup()).service().unwrap(), b"large") == Some(value));
}

#[test]
fn the_whole_cluster_restarts() {
    let mut cluster = Cluster::start();
    for _ in 0..3 {
        cluster.write(1500);
        (0..4).for_each(|index| cluster.kill(index));
        (0..4).for_each(|index| cluster.launch(index));
        cluster.check();
    }
}

#[test]
fn primaries_fail_one_after_another_and_come_back() {
    let mut cluster = Cluster::start();
    let mut dead = Vec::new();
    for _ in 0..2 {
        cluster.write(500);
        let (primary, service) = cluster.primary();
        cluster.kill(primary);
        dead.push(primary);
        assert_eq!(service.may_read(), Err(Unavailable::Ended));
        cluster.write(500);
        cluster.check();
    }
    dead.into_iter().for_each(|index| cluster.launch(index));
    cluster.check();
}

#[test]
fn a_primary_with_no_backup_saves_nothing_and_its_tail_is_cut() {
    let mut cluster = Cluster::start();
    cluster.write(100);
    let (primary, service) = cluster.primary();
    let backups: Vec<_> = cluster.running().filter(|index| *index != primary).collect();
    backups.iter().for_each(|index| cluster.kill(*index));
    let position = put(&service, b"unsaved", b"").unwrap_or(Position::MAX);
    eventually(|| service.may_write().err());
    eventually(|| cluster.node(primary).status().primary.is_none().then_some(()));
    assert!(service.progress().borrow().readable < position);
    cluster.kill(primary);

    // All have restarted, so none can vouch for the others, until an operator says to go on.
    backups.iter().for_each(|index| cluster.launch(*index));
    let node = cluster.node(backups[0]);
    eventually(|| cluster.runtime.block_on(node.accept_loss(Position::ZERO, None)).ok());
    cluster.write(100);
    cluster.launch(primary);
    cluster.check();
    assert_eq!(get(&cluster.node(primary).service().unwrap(), b"unsaved"), None);
}

#[test]
fn a_deposed_primary_acknowledges_nothing_more_and_goes_back_to_replaying() {
    let mut cluster = Cluster::start();
    cluster.write(100);
    let (primary, service) = cluster.primary();
    let backups: Vec<_> = cluster.running().filter(|index| *index != primary).collect();
    backups.iter().for_each(|index| cluster.kill(*index));
    let position = put(&service, b"uncertain", b"").unwrap();

    // Somebody has raised the epoch, and got no further.
    let coordinator = Coordinator::new(cluster.options(0).coordinator);
    eventually(|| {
        let found = cluster.runtime.block_on(coordinator.read()).ok()??;
        let mut value: serde_json::Value = serde_json::from_slice(&found.value).unwrap();
        for counter in ["epoch", "version"] {
            value["config"][counter] = (value["config"][counter].as_u64().unwrap() + 1).into();
        }
        value["config"]["leader"].take();
        let swap = coordinator.swap(found.version, value.to_string().into_bytes());
        matches!(cluster.runtime.block_on(swap), Ok(Swap::Done(_))).then_some(())
    });
    assert!(!cluster.is_saved(&service, position));
    assert_eq!(get(&service, b"uncertain"), None);

    // Its log is the best, so the write does commit in the end, by way of replay.
    backups.iter().for_each(|index| cluster.launch(*index));
    cluster.write(100);
    cluster.check();
    assert!(get(&cluster.node(primary).service().unwrap(), b"uncertain").is_some());
    assert!(service.progress().borrow().readable < position);
}

#[test]
fn a_stopping_primary_hands_over() {
    let mut cluster = Cluster::start();
    cluster.write(100);
    let primary = cluster.primary().0;
    cluster.node(primary).stop().unwrap();
    cluster.kill(primary);
    cluster.write(100);
    cluster.launch(primary);
    cluster.check();
}

#[test]
fn a_primary_whose_log_fails_stops_and_gives_way() {
    let mut cluster = Cluster::start();
    let (primary, service) = cluster.primary();
    // Its next segment cannot be made. It would put back a folder that was merely gone.
    let log = cluster.dir(primary).join("log");
    eventually(|| fs::remove_dir_all(&log).and_then(|()| fs::write(&log, "")).ok());
    cluster.write(2000);
    let error = cluster.failure(primary);
    assert!(matches!(error, Error::Log(_) | Error::DataDir(_)), "{error}");
    assert!(service.has_ended());
    cluster.kill(primary);
    cluster.check();
}

#[test]
fn writes_go_on_without_the_coordinator() {
    let mut cluster = Cluster::start();
    let Url::File(path) = cluster.options(0).coordinator else { unreachable!() };
    fs::rename(&path, path.with_extension("away")).unwrap();
    eventually(|| {
        cluster.node(0).status().troubles.into_iter().find(|t| t.contains("coordinator"))
    });
    cluster.write(1000);
    fs::rename(path.with_extension("away"), &path).unwrap();
    cluster.check();
}

#[test]
fn no_node_starts_from_a_coordinator_that_has_gone_back() {
    let mut cluster = Cluster::start();
    let coordinator = Coordinator::new(cluster.options(0).coordinator);
    let read =
        |cluster: &Cluster| eventually(|| cluster.runtime.block_on(coordinator.read()).ok()?);
    let old = read(&cluster).value;
    cluster.kill(cluster.primary().0);
    cluster.write(100);
    let primary = cluster.primary().0;
    (0..4).for_each(|index| cluster.kill(index));
    eventually(|| {
        let found = read(&cluster);
        drop(cluster.runtime.block_on(coordinator.swap(found.version, old.clone())));
        (read(&cluster).value == old).then_some(())
    });
    cluster.launch(primary);
    assert!(cluster.failure(primary).to_string().contains("an older state"));
}

#[test]
fn the_log_is_kept_for_a_member_that_is_away() {
    let mut cluster = Cluster::start();
    let backup = cluster.backup();
    cluster.kill(backup);
    // By now the state machine has stopped expecting it.
    std::thread::sleep(cluster.options(0).tuning.timing.patience);
    cluster.write(2000);
    cluster.check();
    // A checkpoint from another node would replace the folder, and this with it.
    let witness = cluster.dir(backup).join("store/witness");
    fs::write(&witness, "").unwrap();
    cluster.launch(backup);
    cluster.check();
    assert!(witness.exists());
}

#[test]
fn a_backup_that_the_log_no_longer_reaches_is_rebuilt_under_load() {
    let mut cluster = Cluster::start();
    for wipe in [false, true] {
        let backup = cluster.backup();
        cluster.kill(backup);
        cluster.write(10_000);
        eventually(|| {
            (cluster.node(cluster.primary().0).status().log_bytes < 3 << 20).then_some(())
        });
        if wipe {
            fs::remove_dir_all(cluster.dir(backup)).unwrap();
        }
        cluster.launch(backup);
        eventually(|| {
            cluster.write(20);
            cluster.node(backup).service()
        });
        cluster.check();
    }
}

#[test]
fn a_damaged_log_or_store_is_set_aside_and_repaired() {
    let mut cluster = Cluster::start();
    for (round, part) in ["log", "store"].into_iter().enumerate() {
        cluster.write(2000);
        cluster.check();
        let backup = cluster.backup();
        cluster.kill(backup);
        for entry in fs::read_dir(cluster.dir(backup).join(part)).unwrap() {
            fs::write(entry.unwrap().path(), [7; 8192]).unwrap();
        }
        cluster.launch(backup);
        cluster.check();
        let kept = |index| fs::read_dir(cluster.dir(index).join("kept")).map_or(0, Iterator::count);
        eventually(|| ((0..4).map(kept).sum::<usize>() > round).then_some(()));
    }
}

/// Puts an object that the log does not have into a node's store, as a bug in replay might.
fn plant(cluster: &Cluster, index: usize) {
    let store = &cluster.node(index).service().unwrap().store;
    let mut record = RecordBuilder::default();
    record.push(Write::Object { key: b"planted", field: b"", value: Some(b"") });
    let end = Mark { position: store.readable().position + 50, ..store.readable() };
    let batch = Batch::new([record.record()], end, Point::Plain);
    let changes: Vec<_> = record.record().writes().map(|w| store.change(end.position, w)).collect();
    store.install(batch.header(), &changes);
}

fn health(cluster: &Cluster, index: usize) -> Option<StoreHealth> {
    Some(cluster.node(index).status().member(&name(index))?.store)
}

#[test]
fn a_backup_that_alone_differs_is_rebuilt_once_and_then_waits_for_an_operator() {
    let mut cluster = Cluster::start();
    let backup = cluster.backup();
    plant(&cluster, backup);
    cluster.write(100);
    eventually(|| cluster.dir(backup).join("kept").exists().then_some(()));
    cluster.check();

    plant(&cluster, backup);
    cluster.write(100);
    eventually(|| (health(&cluster, backup) == Some(StoreHealth::Suspect)).then_some(()));
    assert!(cluster.node(backup).service().is_none());
    cluster.kill(backup);
    cluster.launch(backup);
    assert_eq!(eventually(|| health(&cluster, backup)), StoreHealth::Suspect);
    let primary = cluster.node(cluster.primary().0);
    eventually(|| cluster.runtime.block_on(primary.rebuild(name(backup))).ok());
    cluster.check();
}

/// Logs enough records to bring what was planted into a checkpoint. They change nothing.
fn pass_planted(cluster: &Cluster) -> Position {
    let service = cluster.primary().1;
    let tick = |_| service.sequencer.as_ref().unwrap().append(Draft::tick(0)).unwrap().position;
    let end = (0..100).map(tick).max().unwrap();
    assert!(cluster.is_saved(&service, end));
    end
}

/// Waits until the node `wrong` has been rebuilt, which no other may have been.
fn await_repair(cluster: &Cluster, wrong: usize) {
    let was_replaced = |index: &usize| cluster.dir(*index).join("kept").exists();
    eventually(|| was_replaced(&wrong).then_some(()));
    cluster.check();
    assert!(cluster.running().filter(was_replaced).eq([wrong]));
    assert_eq!(get(&cluster.node(wrong).service().unwrap(), b"planted"), None);
}

/// Checkpoints come only with elections and `verify`.
fn start_with_few_checkpoints() -> Cluster {
    let mut tuning = Tuning { checkpoint_interval: Duration::from_secs(3600), ..unsuspecting() };
    // It also spaces a node's rebuilds.
    tuning.timing.poll = Timing::default().poll;
    Cluster::start_with(tuning, None)
}

#[test]
fn a_primary_that_goes_wrong_is_found_out_by_the_log() {
    let cluster = start_with_few_checkpoints();
    let primary = cluster.primary().0;
    plant(&cluster, primary);
    pass_planted(&cluster);
    assert!(!cluster.runtime.block_on(cluster.node(primary).verify()).unwrap().passed());
    await_repair(&cluster, primary);
}

#[test]
fn a_wrong_backup_that_is_elected_is_found_out_by_the_log() {
    let cluster = start_with_few_checkpoints();
    let backup = cluster.backup();
    plant(&cluster, backup);
    pass_planted(&cluster);
    // It may be deposed again before this ends.
    _ = cluster.runtime.block_on(cluster.node(backup).switchover(Some(name(backup))));
    await_repair(&cluster, backup);
}

#[test]
fn a_digest_that_nobody_could_compare_yet_outlasts_a_restart() {
    let mut tuning = Tuning { scrub_bytes: 0, ..unsuspecting() };
    // It also spaces requests for a copy, and the primary refuses one that comes during its audit.
    tuning.timing.poll = Timing::default().poll;
    let mut cluster = Cluster::start_with(tuning, None);
    let ((primary, service), backup) = (cluster.primary(), cluster.backup());
    (0..4).filter(|index| ![primary, backup].contains(index)).for_each(|it| cluster.kill(it));
    // None of the primary's checkpoints gets past the shard that this holds.
    let (sequencer, mut scope) = (service.sequencer.as_ref().unwrap(), service.store.lock_set());
    scope.add(b"held");
    let holder = service.store.begin(sequencer, scope, 0, IoMode::Blocking).unwrap();
    plant(&cluster, backup);
    let end = pass_planted(&cluster);
    eventually(|| {
        (cluster.node(backup).service()?.store.checkpointed().position >= end).then_some(())
    });
    cluster.kill(backup);
    cluster.launch(backup);
    drop(holder);
    await_repair(&cluster, backup);
}

#[test]
fn the_log_gets_round_a_lost_hub_and_a_lost_primary() {
    let mut cluster = Cluster::start_with(Tuning { hubs: NonZeroUsize::MIN, ..small() }, None);
    // Each node is lost in turn, so hubs and primaries are among them.
    for index in 0..4 {
        // Longer than the detour with which each stream begins.
        let until = Instant::now() + Duration::from_millis(1500);
        while Instant::now() < until {
            cluster.write(10);
            std::thread::sleep(Duration::from_millis(5));
        }
        cluster.kill(index);
        cluster.write(500);
        cluster.check();
        cluster.launch(index);
        cluster.settle();
    }
}

#[test]
fn members_come_and_go() {
    let mut cluster = Cluster::start();
    cluster.write(2000);
    let leaving = cluster.backup();
    let added = cluster.node(leaving).add_member(name(4), cluster.addresses[4].clone());
    cluster.runtime.block_on(added).unwrap();
    cluster.launch(4);
    cluster.check();
    cluster.runtime.block_on(cluster.node(4).remove_member(name(leaving))).unwrap();
    assert!(matches!(cluster.failure(leaving), Error::Halted(_)));
    cluster.kill(leaving);
    cluster.write(100);
    cluster.check();
}

#[test]
fn time_moves_on_while_a_key_has_a_deadline() {
    let cluster = Cluster::start();
    let draft = Draft { change: Totals { keys: 1, expiring: 1 }, ..Draft::tick(0) };
    let slot = cluster.primary().1.sequencer.as_ref().unwrap().append(draft).unwrap();
    let store = &cluster.node(cluster.backup()).service().unwrap().store;
    let before = store.readable().time_ms;
    eventually(|| (store.readable().position > slot.position + 20).then_some(()));
    assert!(store.readable().time_ms > before);
}

#[test]
fn a_start_that_makes_no_sense_is_refused() {
    let mut cluster = Cluster::start();
    let refusal = |options| Node::start(options).unwrap_err();
    assert!(matches!(refusal(cluster.options(0)), Error::FolderInUse(_)));
    assert!(matches!(
        refusal(Options { dir: cluster.dir(4), ..cluster.options(0) }),
        Error::Listen(..)
    ));
    assert!(matches!(refusal(cluster.options(4)), Error::Halted(_)));
    cluster.kill(0);
    assert!(matches!(
        refusal(Options { name: name(1), ..cluster.options(0) }),
        Error::WrongMember(..)
    ));

    let other = Url::File(cluster.dir(4).join("coordinator"));
    let elsewhere = Options { coordinator: other.clone(), ..cluster.options(0) };
    assert!(matches!(refusal(elsewhere.clone()), Error::NoCluster(_)));
    let members: Vec<_> = (0..2).map(|index| (name(index), format!("host:{index}"))).collect();
    abreast_cluster::init(other.clone(), members.clone()).unwrap();
    assert!(matches!(abreast_cluster::init(other, members), Err(Error::AlreadyExists)));
    assert!(matches!(refusal(elsewhere), Error::WrongCluster(_)));
}
