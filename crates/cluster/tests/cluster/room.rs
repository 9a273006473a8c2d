//! Disks that are nearly full, and rebuilds that could be in vain.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use abreast_cluster::{Options, Service, Storage, Timing, Tuning, Unavailable};
use abreast_engine::{InMemory, Lsm, Operation};
use abreast_store::{ExportedFile, IoMode, Transaction};
use abreast_vfs::Vfs;
use abreast_vfs::sim::SimDisk;
use abreast_view::{ByName, Writes};

use crate::bad_disks::on_watched_disks;
use crate::harness::{Cluster, PLENTY, eventually, get, name, noise, put, unsuspecting};

/// With segments of 256 KiB and little data, a node with this much free is short, but not out.
const SHORT: u64 = 2 << 20;

fn wait_for_trouble(cluster: &Cluster, asked: usize, words: &str) {
    eventually(|| cluster.node(asked).status().troubles.into_iter().find(|t| t.contains(words)));
}

/// Takes the shard of `key`.
fn lock<'a>(service: &'a Service, key: &[u8], pace: IoMode) -> Option<Transaction<'a>> {
    let mut scope = service.store.lock_set();
    scope.add(key);
    service.store.begin(service.sequencer.as_ref().unwrap(), scope, 0, pace).ok()
}

#[test]
fn with_every_disk_nearly_full_reads_go_on_and_writes_wait_for_room() {
    let mut cluster = Cluster::start_with(unsuspecting(), None);
    cluster.write(100);
    let (primary, service) = cluster.primary();
    (0..4).for_each(|index| cluster.set_free_bytes(index, SHORT));
    eventually(|| (service.may_write() == Err(Unavailable::Full)).then_some(()));
    wait_for_trouble(&cluster, (primary + 1) % 4, &format!("the disk of {}", name(primary)));
    for index in 0..4 {
        let service = eventually(|| cluster.node(index).service().filter(|s| s.may_read().is_ok()));
        eventually(|| get(&service, &99_u64.to_be_bytes()));
    }
    (0..4).for_each(|index| cluster.set_free_bytes(index, PLENTY));
    cluster.write(100);
    cluster.check();
}

/// One value under many keys packs well in the log, and not at all in the store.
#[test]
fn the_room_for_a_checkpoint_is_that_of_its_records_before_they_were_packed() {
    let tuning = Tuning { checkpoint_interval: Duration::from_secs(3600), ..unsuspecting() };
    let mut cluster = Cluster::start_with(tuning, None);
    let (service, value) = (cluster.primary().1, noise(1, 4000));
    eventually(|| (service.store.stats().checkpoints_due == 0).then_some(()));
    // No checkpoint gets past the shard that this holds, not even one that the writes bring about.
    let holder = lock(&service, b"held", IoMode::Blocking).unwrap();
    let keys = (0_u32..).map(u32::to_be_bytes);
    let keys = keys.filter(|key| lock(&service, key, IoMode::NonBlocking).is_some()).take(2000);
    let written = keys.filter_map(|key| put(&service, &key, &value)).max();
    assert!(cluster.is_saved(&service, written.unwrap()));
    (0..4).for_each(|index| cluster.set_free_bytes(index, 7 << 20));
    eventually(|| (service.may_write() == Err(Unavailable::Full)).then_some(()));
    drop(holder);
    cluster.write(100);
    // A backup that was behind with its checkpoints was out of room too, and may have asked for a copy.
    let is_calm = |index| {
        let status = cluster.node(index).status();
        status.troubles.is_empty() && status.members.iter().all(|member| !member.rebuilding)
    };
    eventually(|| (0..4).all(is_calm).then_some(()));
    cluster.check();
}

#[test]
fn a_new_primary_on_a_nearly_full_disk_refuses_writes_from_the_start() {
    let mut cluster = Cluster::start_with(unsuspecting(), None);
    let primary = cluster.primary().0;
    // The primary comes last. If it took itself for the only one, it would hand over by itself.
    for index in (1..=4).map(|step| (primary + step) % 4) {
        cluster.set_free_bytes(index, SHORT);
        let trouble = format!("the disk of {}", name(index));
        (0..4).for_each(|asked| wait_for_trouble(&cluster, asked, &trouble));
    }
    let next_primary = |cluster: &Cluster| {
        let services = || (0..4).filter_map(|index| cluster.node(index).service());
        let verdict = || services().map(|service| service.may_write()).find(is_a_primarys);
        assert_eq!(eventually(verdict), Err(Unavailable::Full));
    };
    fn is_a_primarys(verdict: &Result<(), Unavailable>) -> bool {
        matches!(verdict, Ok(()) | Err(Unavailable::Full))
    }
    next_primary(&cluster);
    cluster.runtime.block_on(cluster.node(primary).switchover(None)).unwrap();
    next_primary(&cluster);
    (0..4).for_each(|index| cluster.kill(index));
    (0..4).for_each(|index| cluster.launch(index));
    next_primary(&cluster);
}

#[test]
fn a_primary_that_alone_is_full_hands_over_and_takes_no_log_until_it_has_room() {
    let mut cluster = Cluster::start();
    let (full, service) = cluster.primary();
    cluster.set_free_bytes(full, 0);
    eventually(|| service.has_ended().then_some(()));
    cluster.write(2000);
    assert!(cluster.node(full).status().members[full].durable.0 < 1000);
    cluster.set_free_bytes(full, PLENTY);
    cluster.check();
}

#[test]
fn a_member_with_no_room_for_a_copy_says_so_and_waits() {
    let mut cluster = Cluster::start_with(unsuspecting(), None);
    let (primary, backup) = (cluster.primary().0, cluster.backup());
    cluster.kill(backup);
    fs::remove_dir_all(cluster.dir(backup)).unwrap();
    write_noise(&cluster, 4000);
    cluster.set_free_bytes(primary, 8 << 20);
    eventually(|| (cluster.node(primary).status().log_bytes < 3 << 20).then_some(()));
    cluster.set_free_bytes(backup, 3 << 20);
    cluster.launch(backup);
    wait_for_trouble(&cluster, primary, "has no room for");
    assert!(cluster.node(backup).service().is_none());
    cluster.set_free_bytes(backup, PLENTY);
    cluster.write(100);
    cluster.check();
    eventually(|| cluster.node(primary).status().troubles.is_empty().then_some(()));
}

#[test]
fn a_rebuild_ends_under_load_though_the_primary_cannot_keep_the_log_for_so_long() {
    // Off course, a copy goes as fast as it can, so the link has to be the limit.
    let tuning = Tuning { max_log_bytes: 0, ..unsuspecting() };
    let mut cluster = Cluster::start_with(tuning, Some(2 << 20));
    let (primary, backup) = (cluster.primary().0, cluster.backup());
    cluster.kill(backup);
    write_noise(&cluster, 8000);
    // A backup that was far behind as the disks shrank would need a copy too, and have no room for it.
    let written = cluster.primary().1.store.readable().position;
    for index in cluster.running() {
        eventually(|| {
            (cluster.node(index).service()?.store.readable().position >= written).then_some(())
        });
    }
    // One copy takes four seconds, and there is room for about two of log.
    (0..4)
        .filter(|index| *index != backup)
        .for_each(|index| cluster.set_free_bytes(index, 5 << 20));
    fs::remove_dir_all(cluster.dir(backup)).unwrap();
    eventually(|| (cluster.node(primary).status().log_bytes < 1 << 20).then_some(()));
    cluster.launch(backup);
    eventually(|| {
        cluster.write(100);
        std::thread::sleep(Duration::from_millis(50));
        cluster.node(backup).service()
    });
    (0..4).for_each(|index| cluster.set_free_bytes(index, PLENTY));
    cluster.check();
}

#[test]
fn a_rebuild_ends_under_load_though_the_receiver_cannot_keep_the_log_for_so_long() {
    // The primary has room, and so no reason of its own to hurry.
    let timing = Timing { poll: Duration::from_secs(1), ..unsuspecting().timing };
    let tuning = Tuning { timing, rebuild_rate: 96 << 10, ..unsuspecting() };
    let cluster = Cluster::start_with(tuning, None);
    write_noise(&cluster, 1000);
    cluster.check();
    let (primary, backup) = (cluster.primary().0, cluster.backup());
    cluster.set_free_bytes(backup, 24 << 20);
    cluster.runtime.block_on(cluster.node(primary).rebuild(name(backup))).unwrap();
    eventually(|| {
        write_noise(&cluster, 1000);
        std::thread::sleep(Duration::from_millis(50));
        cluster.dir(backup).join("kept").exists().then_some(())
    });
    cluster.set_free_bytes(backup, PLENTY);
    cluster.check();
}

#[test]
fn an_outdated_copy_is_kept_while_the_primarys_next_checkpoint_is_late() {
    let (poll, patience) = (Duration::from_secs(1), Timing::default().patience);
    let timing = Timing { poll, patience, disk: patience * 20, ..unsuspecting().timing };
    let tuning = Tuning { timing, max_log_bytes: 0, ..unsuspecting() };
    let cluster = Cluster::start_with(tuning, None);
    cluster.check();
    let ((primary, service), backup) = (cluster.primary(), cluster.backup());
    // No checkpoint gets past the shard that this holds. The backup's go on, and it trims its log.
    let holder = lock(&service, b"held", IoMode::Blocking).unwrap();
    let is_free = |key: &&[u8; 4]| lock(&service, *key, IoMode::NonBlocking).is_some();
    let key = eventually(|| [b"tick", b"tock"].into_iter().find(is_free));
    let store = Arc::clone(&cluster.node(backup).service().unwrap().store);
    let written = (0..100).filter_map(|seed| put(&service, key, &noise(seed, 64 << 10))).max();
    eventually(|| {
        put(&service, key, b"");
        (Some(store.checkpointed().position) >= written).then_some(())
    });
    cluster.set_free_bytes(backup, 4 << 20);
    eventually(|| (cluster.node(backup).status().log_bytes < 5 << 20).then_some(()));
    drop(store);
    cluster.set_free_bytes(backup, PLENTY);
    cluster.runtime.block_on(cluster.node(primary).rebuild(name(backup))).unwrap();
    let copy = eventually(|| {
        let mut scratches = fs::read_dir(cluster.dir(backup).join("scratch")).unwrap().flatten();
        scratches
            .next()
            .map(|it| it.path())
            .filter(|copy| fs::read_dir(copy).is_ok_and(|files| files.count() > 0))
    });
    std::thread::sleep(patience + poll * 2);
    assert!(copy.exists() && !cluster.dir(backup).join("kept").exists());
    drop(holder);
    eventually(|| cluster.dir(backup).join("kept").exists().then_some(()));
    cluster.check();
}

#[test]
fn backups_that_have_no_room_for_their_copies_go_on_saving_writes() {
    let timing = Timing { poll: Duration::from_secs(1), ..unsuspecting().timing };
    let mut cluster = Cluster::start_with(Tuning { timing, ..unsuspecting() }, None);
    write_noise(&cluster, 16_000);
    put_in_checkpoint(&cluster, b"ballast", b"");
    cluster.check();
    let primary = cluster.primary().0;
    let backups = || (0..4).filter(move |index| *index != primary);
    for backup in backups() {
        cluster.set_free_bytes(backup, 8 << 20);
        cluster.runtime.block_on(cluster.node(primary).rebuild(name(backup))).unwrap();
        wait_for_trouble(&cluster, primary, &format!("{} needs a new copy", name(backup)));
    }
    // This outlasts their next requests for a copy, which then wait for room.
    for _ in 0..40 {
        cluster.write(10);
        assert!(cluster.node(primary).status().members.iter().all(|member| member.in_sync_set));
        std::thread::sleep(Duration::from_millis(100));
    }
    assert!(backups().all(|backup| !cluster.dir(backup).join("kept").exists()));
    backups().for_each(|backup| cluster.set_free_bytes(backup, PLENTY));
    eventually(|| {
        cluster.write(100);
        backups().all(|backup| cluster.dir(backup).join("kept").exists()).then_some(())
    });
    cluster.check();
}

/// Stops `backup`, and leaves it only a log that has been trimmed.
fn lose_store(cluster: &mut Cluster, backup: usize) {
    write_noise(cluster, 16_000);
    put_in_checkpoint(cluster, b"ballast", b"");
    cluster.check();
    eventually(|| (cluster.node(backup).status().log_bytes < 3 << 20).then_some(()));
    cluster.kill(backup);
    fs::remove_dir_all(cluster.dir(backup).join("store")).unwrap();
}

#[test]
fn a_backup_with_no_store_and_no_room_for_one_saves_writes_only_when_no_other_can() {
    let timing = Timing { poll: Duration::from_secs(1), ..unsuspecting().timing };
    let tuning = Tuning { timing, max_log_bytes: 1 << 20, ..unsuspecting() };
    let mut cluster = Cluster::start_with(tuning, None);
    let (primary, backup) = (cluster.primary().0, cluster.backup());
    lose_store(&mut cluster, backup);
    cluster.set_free_bytes(backup, 8 << 20);
    cluster.launch(backup);
    wait_for_trouble(&cluster, primary, "has no room for");
    let durable = |cluster: &Cluster| cluster.node(backup).status().members[backup].durable;
    eventually(|| {
        let before = durable(&cluster);
        cluster.write(10);
        std::thread::sleep(Duration::from_millis(200));
        (durable(&cluster) == before).then_some(())
    });

    let others = || (0..4).filter(move |index| ![primary, backup].contains(index));
    others().for_each(|index| cluster.kill(index));
    cluster.write(100);
    others().for_each(|index| cluster.launch(index));
    cluster.set_free_bytes(backup, PLENTY);
    cluster.check();
}

#[test]
fn a_log_with_no_store_leaves_its_copy_the_room_that_it_has_been_given() {
    let mut cluster = Cluster::start_with(unsuspecting(), Some(32 << 20));
    let (primary, backup) = (cluster.primary().0, cluster.backup());
    let gate = Arc::clone(&cluster.link_gate);
    lose_store(&mut cluster, backup);
    let stall = gate.write();
    cluster.launch(backup);
    eventually(|| {
        let mut scratches = fs::read_dir(cluster.dir(backup).join("scratch")).ok()?.flatten();
        scratches.find(|it| fs::read_dir(it.path()).is_ok_and(|mut files| files.next().is_some()))
    });
    // That would be ample, but for the rest of the copy.
    cluster.set_free_bytes(backup, 8 << 20);
    wait_for_trouble(&cluster, backup, &format!("the disk of {}", name(backup)));
    cluster.set_free_bytes(backup, PLENTY);
    drop(stall);
    cluster.check();
    eventually(|| cluster.node(primary).status().troubles.is_empty().then_some(()));
}

#[test]
fn a_full_backup_takes_a_copy_once_the_data_has_shrunk() {
    let timing = Timing { poll: Duration::from_secs(1), ..unsuspecting().timing };
    let tuning = Tuning { timing, max_log_bytes: 64 << 20, ..unsuspecting() };
    let cluster = Cluster::start_with(tuning, None);
    write_noise(&cluster, 6000);
    cluster.check();
    let (service, full) = (cluster.primary().1, cluster.backup());
    let store = Arc::clone(&cluster.node(full).service().unwrap().store);
    let written = service.store.readable().position;
    // Each tick takes a block of the log, and is owed until a checkpoint. After 110 to 170 no copy
    // would fit, so there are few while that is written, and none until the disk has been measured.
    eventually(|| {
        put(&service, b"tick", b"");
        std::thread::sleep(Duration::from_millis(100));
        (store.checkpointed().position >= written).then_some(())
    });
    drop(store);
    // It owes 0.7 MiB, so less than its margin is left.
    cluster.set_free_bytes(full, 3 << 19);
    wait_for_trouble(&cluster, full, &format!("the disk of {}", name(full)));
    eventually(|| {
        let position = put(&service, b"tick", b"")?;
        (cluster.node(full).status().members[full].durable.0 + 100 < position.0).then_some(())
    });

    let (sequencer, mut scope) = (service.sequencer.as_ref().unwrap(), service.store.lock_set());
    scope.add_everything();
    let mut wipe = service.store.begin(sequencer, scope, 0, IoMode::Blocking).unwrap();
    wipe.clear_all();
    let wiped = wipe.commit().unwrap();
    eventually(|| {
        put(&service, b"tick", b"");
        (cluster.node(full).status().members[full].durable >= wiped).then_some(())
    });
    cluster.set_free_bytes(full, PLENTY);
    cluster.check();
}

/// Only an operator gives up a store for which there is no replacement yet.
#[test]
fn a_full_backup_keeps_its_store_and_says_what_it_waits_for_and_once_emptied_it_returns() {
    let timing = Timing { poll: Duration::from_secs(1), ..unsuspecting().timing };
    let mut cluster = Cluster::start_with(Tuning { timing, ..unsuspecting() }, None);
    write_noise(&cluster, 6000);
    put_in_checkpoint(&cluster, b"ballast", b"");
    cluster.check();
    let ((primary, service), full) = (cluster.primary(), cluster.backup());
    cluster.set_free_bytes(full, 1 << 19);
    wait_for_trouble(&cluster, primary, &format!("{} takes no log", name(full)));
    write_noise(&cluster, 3000);
    put_in_checkpoint(&cluster, b"ballast", b"");
    assert!(fs::metadata(cluster.dir(full).join("store/pool")).unwrap().len() > 5 << 20);

    cluster.kill(full);
    fs::remove_dir_all(cluster.dir(full)).unwrap();
    // Its copy leaves it short.
    cluster.set_free_bytes(full, service.store.disk_bytes() + (3 << 19));
    cluster.launch(full);
    eventually(|| cluster.node(full).service().filter(|it| it.may_read().is_ok()));
    (0..4).for_each(|index| cluster.set_free_bytes(index, PLENTY));
    cluster.check();
}

/// Such a disk shows plenty of room to the last.
#[test]
fn a_quota_that_is_used_up_is_a_full_disk() {
    // The reserve for the log is half a segment, and is drawn on by the mebibyte.
    let mut cluster =
        Cluster::start_with(Tuning { segment_bytes: 4 << 20, ..unsuspecting() }, None);
    (0..4).for_each(|index| cluster.kill(index));
    let disks = [0, 1, 2, 3].map(|index| {
        let disk = SimDisk::new(1);
        copy_folder(&cluster.dir(index), &disk.vfs());
        disk.set_quota(QUOTA);
        let storage = Storage { vfs: disk.vfs(), engine: Arc::new(Lsm::new(disk.vfs())) };
        cluster.launch_with(index, Options { storage, free_bytes: None, ..cluster.options(index) });
        disk
    });
    const QUOTA: u64 = 48 << 20;
    cluster.settle();
    let fill = |cluster: &Cluster| {
        let mut seeds = 0..;
        eventually(|| {
            let mut services = (0..4).filter_map(|index| cluster.node(index).service());
            let service = services.find(|service| service.sequencer.is_some())?;
            let seed: u64 = seeds.next()?;
            if service.may_write().is_ok() {
                let position = put(&service, &seed.to_le_bytes(), &noise(seed, 64 << 10))?;
                cluster.is_saved(&service, position);
            }
            let is_full = |index| {
                let trouble = format!("the disk of {} has", name(index));
                cluster.node(index).status().troubles.iter().any(|it| it.contains(&trouble))
            };
            let is_refused = service.may_write() == Err(Unavailable::Full);
            (is_refused && (0..4).filter(|index| is_full(*index)).count() >= 3).then_some(service)
        })
    };
    fill(&cluster);
    let (service, wiped) = eventually(|| {
        let mut services = (0..4).filter_map(|index| cluster.node(index).service());
        let service = services.find(|service| service.may_delete().is_ok())?;
        let mut scope = service.store.lock_set();
        scope.add_everything();
        let sequencer = Arc::clone(service.sequencer.as_ref()?);
        let mut wipe = service.store.begin(&sequencer, scope, 0, IoMode::Blocking).ok()?;
        wipe.clear_all();
        let wiped = wipe.commit().ok()?;
        cluster.is_saved(&service, wiped).then(|| (Arc::clone(&service), wiped))
    });
    eventually(|| (service.store.checkpointed().position >= wiped).then_some(()));
    cluster.write(100);

    fill(&cluster);
    disks.iter().for_each(|disk| disk.set_quota(100 * QUOTA));
    cluster.write(100);
    cluster.settle();
}

fn copy_folder(dir: &Path, to: &Arc<dyn Vfs>) {
    to.ensure_dir(dir).unwrap();
    for path in fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()) {
        match path.is_dir() {
            true => copy_folder(&path, to),
            false => to.write_atomically(&path, &fs::read(&path).unwrap()).unwrap(),
        }
    }
}

#[test]
fn a_backup_whose_checkpoints_are_ahead_of_the_primarys_is_sent_one_copy() {
    // A rebuild is tried again every second poll.
    let timing = Timing { poll: Duration::from_secs(1), ..unsuspecting().timing };
    for is_ahead_at_once in [false, true] {
        let mut cluster = Cluster::start_with(Tuning { timing, ..unsuspecting() }, Some(2 << 20));
        write_noise(&cluster, 3000);
        cluster.check();
        let ((primary, service), backup) = (cluster.primary(), cluster.backup());
        // Checkpoints wait some seconds for these readers.
        let held_up = cluster.node(backup).service().unwrap();
        let reader = service.store.snapshot(IoMode::Blocking);
        let backups_reader = (!is_ahead_at_once).then(|| held_up.store.snapshot(IoMode::Blocking));
        cluster.write(3000);
        std::thread::sleep(Duration::from_secs(1));
        cluster.runtime.block_on(cluster.node(primary).rebuild(name(backup))).unwrap();
        let (mut readers, mut copies) = (Some((reader, backups_reader)), HashSet::new());
        eventually(|| {
            let scratches = fs::read_dir(cluster.dir(backup).join("scratch")).unwrap().flatten();
            let paths = scratches.map(|entry| entry.path());
            copies.extend(
                paths.filter(|path| fs::read_dir(path).is_ok_and(|files| files.count() > 1)),
            );
            readers.take_if(|_| !copies.is_empty());
            cluster.dir(backup).join("kept").exists().then_some(())
        });
        assert_eq!(copies.len(), 1);
        cluster.check();
    }
}

/// Less than half of it fits in the sockets.
const LARGE: usize = 48 << 20;

/// Writes a value, and waits for the primary's checkpoint that has it.
fn put_in_checkpoint(cluster: &Cluster, key: &[u8], value: &[u8]) {
    let service = cluster.primary().1;
    let position = put(&service, key, value).unwrap();
    assert!(cluster.is_saved(&service, position));
    eventually(|| {
        // An idle cluster marks no checkpoints.
        put(&service, b"tick", b"");
        (service.store.checkpointed().position >= position).then_some(())
    });
}

/// Gives the primary a large run. Returns its name and its bytes, and keeps no hold on it.
fn write_large_run(cluster: &Cluster) -> (String, Vec<u8>) {
    put_in_checkpoint(cluster, b"large", &noise(7, LARGE));
    cluster.check();
    let run = cluster.largest_run(cluster.primary().0);
    assert!(run.size >= LARGE as u64);
    (run.name.clone(), run.read(0, run.size).unwrap())
}

/// Has the primary compact that run away, and then write as much again, which takes any free space.
fn replace_large_run(cluster: &Cluster, run: &str) {
    let primary = cluster.primary().0;
    put_in_checkpoint(cluster, b"large", b"");
    eventually(|| cluster.export(primary).iter().all(|file| file.name != run).then_some(()));
    // After this, the manifest on the disk does not name the run either.
    put_in_checkpoint(cluster, b"small", b"");
    put_in_checkpoint(cluster, b"large", &noise(8, LARGE));
}

#[test]
fn a_run_that_is_compacted_away_while_it_is_sent_arrives_right() {
    let cluster = Cluster::start_with(unsuspecting(), Some(32 << 20));
    let (primary, backup) = (cluster.primary().0, cluster.backup());
    let (run, bytes) = write_large_run(&cluster);
    let stall = cluster.link_gate.write();
    cluster.runtime.block_on(cluster.node(primary).rebuild(name(backup))).unwrap();
    // This very copy must be right, and not one that is sent after it has failed.
    let mut copy = eventually(|| {
        let mut scratches = fs::read_dir(cluster.dir(backup).join("scratch")).unwrap().flatten();
        File::open(scratches.next()?.path().join(&run)).ok()
    });
    replace_large_run(&cluster, &run);
    assert!(copy.metadata().unwrap().len() <= 1 << 20, "the transfer was not held up");
    drop(stall);

    let mut arrived = Vec::new();
    eventually(|| {
        copy.read_to_end(&mut arrived).unwrap();
        (arrived.len() >= bytes.len()).then_some(())
    });
    assert!(arrived == bytes);
    cluster.check();
}

#[test]
fn damage_that_a_later_round_brings_is_not_installed() {
    let tuning = Tuning { scrub_interval: Duration::from_secs(3600), ..unsuspecting() };
    let cluster = Cluster::start_with(tuning, Some(32 << 20));
    let ((primary, service), backup) = (cluster.primary(), cluster.backup());
    let (run, _) = write_large_run(&cluster);
    let stall = cluster.link_gate.write();
    cluster.runtime.block_on(cluster.node(primary).rebuild(name(backup))).unwrap();
    eventually(|| {
        let mut scratches = fs::read_dir(cluster.dir(backup).join("scratch")).unwrap().flatten();
        scratches.next()?.path().join(&run).exists().then_some(())
    });
    let late = noise(9, 4 << 20);
    put_in_checkpoint(&cluster, b"late", &late);
    // The log that follows the first round cannot be kept, so there is another. Nobody can take over.
    for index in (0..4).filter(|index| ![backup, primary].contains(index)) {
        cluster.set_free_bytes(index, SHORT);
        wait_for_trouble(&cluster, primary, &format!("the disk of {}", name(index)));
    }
    cluster.set_free_bytes(primary, SHORT);
    wait_for_trouble(&cluster, primary, &format!("the disk of {}", name(primary)));
    let find = |bytes: &[u8], part: &[u8]| bytes.windows(part.len()).position(|it| it == part);
    let pool = cluster.dir(primary).join("store/pool");
    let offset = find(&fs::read(&pool).unwrap(), &late[1000..1032]).unwrap() as u64;
    let rot = b"these are not the bytes that were saved";
    File::options().write(true).open(pool).unwrap().write_all_at(rot, offset).unwrap();
    drop(stall);

    eventually(|| (service.has_ended() || cluster.dir(backup).join("kept").exists()).then_some(()));
    for file in fs::read_dir(cluster.dir(backup).join("store")).into_iter().flatten().flatten() {
        assert_eq!(find(&fs::read(file.path()).unwrap_or_default(), rot), None);
    }
}

/// Gives a collection 16 MiB of members, or deletes every other one. A checkpoint then has that.
fn change_members(cluster: &Cluster, deletes: bool) {
    let service = cluster.primary().1;
    let mut transaction = lock(&service, b"members", IoMode::Blocking).unwrap();
    for number in 0..4096_u64 {
        match deletes {
            false => transaction.put(b"members", &number.to_be_bytes(), &noise(number, 4096)),
            true if number % 2 == 0 => transaction.delete(b"members", &number.to_be_bytes()),
            true => {}
        }
    }
    transaction.commit().unwrap();
    put_in_checkpoint(cluster, b"late", &noise(deletes.into(), 256 << 10));
}

#[test]
fn a_run_that_is_cut_between_rounds_is_sent_again_under_its_name() {
    let timing = Timing { poll: Duration::from_secs(1), ..unsuspecting().timing };
    let tuning = Tuning { timing, scrub_interval: Duration::from_secs(3600), ..unsuspecting() };
    let (cluster, disks) = on_watched_disks(Cluster::start_with(tuning, Some(32 << 20)));
    let (primary, backup) = (cluster.primary().0, cluster.backup());
    change_members(&cluster, false);
    // While this is held, cutting frees nothing, so no merge comes to replace the stump.
    let run = cluster.largest_run(primary);
    let stall = cluster.link_gate.write();
    cluster.runtime.block_on(cluster.node(primary).rebuild(name(backup))).unwrap();
    let copy = eventually(|| {
        let mut scratches = fs::read_dir(cluster.dir(backup).join("scratch")).unwrap().flatten();
        let copy = scratches.next()?.path();
        copy.join(&run.name).exists().then(|| File::open(copy).unwrap())
    });
    change_members(&cluster, true);

    let pool_bytes = fs::metadata(cluster.dir(primary).join("store/pool")).unwrap().len();
    disks[primary].set_pool_end(Some(pool_bytes + (3 << 20)));
    // The log that follows the first round cannot be kept, so there is another. Nobody can take over.
    for index in (0..4).filter(|index| ![backup, primary].contains(index)).chain([primary]) {
        cluster.set_free_bytes(index, SHORT);
        // Log that a node could give up counts as room, so one that still has the members' may seem roomy.
        let has_trimmed = || cluster.node(index).status().log_bytes < 4 << 20;
        eventually(|| (index == primary || has_trimmed()).then_some(()));
        wait_for_trouble(&cluster, primary, &format!("the disk of {}", name(index)));
    }
    let is_stump = |file: &ExportedFile| file.name == run.name && file.size < run.size;
    eventually(|| cluster.export(primary).iter().any(is_stump).then_some(()));
    // The receiver cannot merge the stump away either.
    disks[backup].set_pool_end(Some(0));
    // Even this disk could keep a last segment that has just begun. No checkpoint gets past the shard
    // that this holds, so the next write stays in the log.
    let service = cluster.node(primary).service().unwrap();
    let holder = lock(&service, b"held", IoMode::Blocking).unwrap();
    let is_free = |key: &&[u8; 4]| lock(&service, *key, IoMode::NonBlocking).is_some();
    let key = eventually(|| [b"tick", b"tock"].into_iter().find(is_free));
    assert!(cluster.is_saved(&service, put(&service, key, &noise(3, 64 << 10)).unwrap()));
    drop(stall);

    let store = cluster.dir(backup).join("store");
    let stump = eventually(|| fs::metadata(store.join(&run.name)).ok());
    drop(holder);
    assert!(stump.len() < run.size, "there was no second round");
    let [first, installed] = [copy.metadata(), fs::metadata(store)].map(|it| it.unwrap().ino());
    assert_eq!(first, installed, "the first copy was given up");
    for (index, disk) in disks.iter().enumerate() {
        disk.set_pool_end(None);
        cluster.set_free_bytes(index, PLENTY);
    }
    cluster.check();
}

#[test]
fn half_a_copy_is_deleted_once_its_sender_is_replaced() {
    let mut tuning = unsuspecting();
    // A node asks for its next copy after two of these.
    tuning.timing.poll = Duration::from_secs(2);
    let mut cluster = Cluster::start_with(tuning, Some(32 << 20));
    let (primary, backup) = (cluster.primary().0, cluster.backup());
    let (run, _) = write_large_run(&cluster);
    let gate = Arc::clone(&cluster.link_gate);
    let stall = gate.write();
    cluster.runtime.block_on(cluster.node(primary).rebuild(name(backup))).unwrap();
    let copy = eventually(|| {
        let mut scratches = fs::read_dir(cluster.dir(backup).join("scratch")).unwrap().flatten();
        scratches.next().map(|scratch| scratch.path()).filter(|copy| copy.join(&run).exists())
    });
    // The link is held up, so the receiver does not see it close.
    cluster.kill(primary);
    eventually(|| (!copy.exists()).then_some(()));
    drop(stall);
    cluster.check();
}

#[test]
fn a_run_that_is_compacted_away_while_an_archive_holds_it_is_read_right() {
    let cluster = Cluster::start_with(unsuspecting(), None);
    let (run, bytes) = write_large_run(&cluster);
    let archive = cluster.runtime.block_on(cluster.node(cluster.primary().0).backup()).unwrap();
    replace_large_run(&cluster, &run);
    let mut read = Vec::new();
    while let chunk @ [_, ..] = &archive.read(&run, read.len() as u64).unwrap()[..] {
        read.extend_from_slice(chunk);
    }
    assert!(read == bytes);
    cluster.check();
}

#[test]
fn a_node_that_is_being_rebuilt_gives_a_backup_from_its_new_store() {
    let cluster = Cluster::start_with(unsuspecting(), Some(2 << 20));
    write_noise(&cluster, 3000);
    cluster.check();
    let (primary, backup) = (cluster.primary().0, cluster.backup());
    cluster.runtime.block_on(cluster.node(primary).rebuild(name(backup))).unwrap();
    eventually(|| {
        let mut scratches = fs::read_dir(cluster.dir(backup).join("scratch")).unwrap();
        fs::read_dir(scratches.next()?.ok()?.path()).ok()?.next()
    })
    .unwrap();
    cluster.runtime.block_on(cluster.node(backup).backup()).unwrap();
}

#[test]
fn a_backup_is_given_though_the_nodes_new_store_begins_at_its_very_point() {
    let timing = Timing { poll: Duration::from_secs(1), ..unsuspecting().timing };
    let checkpoint_interval = Duration::from_secs(3600);
    let cluster =
        Cluster::start_with(Tuning { timing, checkpoint_interval, ..unsuspecting() }, None);
    write_noise(&cluster, 100);
    cluster.check();
    let ((primary, service), backup) = (cluster.primary(), cluster.backup());
    // The copy waits for room, and the backup for the copy.
    cluster.set_free_bytes(backup, SHORT);
    cluster.runtime.block_on(cluster.node(primary).rebuild(name(backup))).unwrap();
    wait_for_trouble(&cluster, primary, "needs a new copy");
    // By now it has asked again, and that request waits.
    std::thread::sleep(timing.poll * 3);
    let written = put(&service, b"tick", b"").unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            eventually(|| (service.store.checkpointed().position > written).then_some(()));
            cluster.set_free_bytes(backup, PLENTY);
        });
        cluster.runtime.block_on(cluster.node(backup).backup()).unwrap();
    });
}

/// A rebuild closes the old store, which may come just as that is to be exported.
#[test]
fn a_backup_is_given_though_its_export_fails_on_a_store_that_is_being_replaced() {
    let storage = |engine| Storage { engine: Arc::new(engine), ..Storage::default() };
    let [others, engine] = [(); 2].map(|()| InMemory::new(abreast_vfs::real()));
    let mut cluster = Cluster::start_on(storage(others), unsuspecting(), None);
    let backup = cluster.backup();
    cluster.kill(backup);
    let options = Options { storage: storage(engine.clone()), ..cluster.options(backup) };
    cluster.launch_with(backup, options);
    cluster.settle();
    write_noise(&cluster, 100);
    cluster.check();

    let ((began, has_begun), (fail, may_fail)) = (mpsc::channel(), mpsc::channel::<()>());
    let mut began = Some(began);
    engine.fail_with(move |operation| {
        let Some(began) = began.take_if(|_| operation == Operation::Export) else { return Ok(()) };
        began.send(()).unwrap();
        may_fail.recv().unwrap_err();
        Err(abreast_engine::Error::Io(io::Error::other("the store is closing")))
    });
    let (cluster, primary) = (&cluster, cluster.primary().0);
    std::thread::scope(|scope| {
        let taking = scope.spawn(|| cluster.runtime.block_on(cluster.node(backup).backup()));
        eventually(|| has_begun.try_recv().ok());
        // The copy waits for room, so the rebuild is under way when the export fails.
        cluster.set_free_bytes(backup, SHORT);
        cluster.runtime.block_on(cluster.node(primary).rebuild(name(backup))).unwrap();
        wait_for_trouble(cluster, primary, "needs a new copy");
        drop(fail);
        cluster.set_free_bytes(backup, PLENTY);
        taking.join().unwrap().unwrap();
    });
}

/// Writes so many kibibytes that do not compress.
fn write_noise(cluster: &Cluster, count: u32) {
    for first in (0..count).step_by(100) {
        let service = cluster.primary().1;
        let write =
            |key| put(&service, format!("noise {key}").as_bytes(), &rand::random::<[u8; 1024]>());
        let last = (first..first + 100).filter_map(write).max();
        assert!(cluster.is_saved(&service, last.unwrap()));
    }
}
