//! Short runs of the whole check. They need `cargo build --release` first, and `etcd` on the PATH.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use abreast_check::Fault::*;
use abreast_check::{Coordinator, Fault, Load, Setup, judge, run};
use parking_lot::Mutex;

/// One cluster is enough for a small machine.
static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());

fn survives(seed: u64, coordinator: Coordinator, replay: &str, faults: &[Fault]) {
    survives_with(4, seed, coordinator, replay, faults);
}

fn setup(nodes: u8, coordinator: Coordinator, replay: &str, faults: &[Fault]) -> Setup {
    Setup {
        binary: Path::new(env!("CARGO_BIN_EXE_abreast-check")).with_file_name("abreast"),
        nodes,
        coordinator,
        replay: replay.into(),
        memory: "32MiB".into(),
        faults: faults.to_vec(),
        crowd: None,
        node_options: Vec::new(),
    }
}

fn load(seed: u64) -> Load {
    Load {
        seed,
        seconds: 0,
        clients: 6,
        think_micros: 5000,
        ballast: 3.0,
        large: false,
        current_reads: false,
    }
}

fn survives_with(nodes: u8, seed: u64, coordinator: Coordinator, replay: &str, faults: &[Fault]) {
    passes(&setup(nodes, coordinator, replay, faults), &load(seed));
}

fn passes(setup: &Setup, load: &Load) {
    let _turn = ONE_AT_A_TIME.lock();
    let folder = tempfile::tempdir().unwrap();
    let history = run(setup, load, folder.path()).unwrap();
    let report = judge(&history);
    if !report.passed() {
        history.save(&folder.path().join("history.jsonl")).unwrap();
        panic!("{report}\nthe history, logs and data are in {}", folder.keep().display());
    }
    assert!(report.failovers() > 0, "the faults did not bite:\n{report}");
    assert!(
        !load.current_reads || report.current_reads() > 1000,
        "too few were current:\n{report}"
    );
}

const CRASHES: [Fault; 6] =
    [KillPrimary, KillAll, FreezePrimary, FreezeBackup, DuringElection, Cascade];
const PARTITIONS: [Fault; 6] =
    [IsolatePrimary, IsolateBackup, OneWay, Split, CoordinatorOutage, Switchover];

#[test]
fn crashes_and_freezes() {
    survives(1, Coordinator::File, "graph", &CRASHES);
}

#[test]
fn crashes_and_freezes_with_the_default_replay() {
    survives(1, Coordinator::File, "sharded", &CRASHES);
}

#[test]
fn partitions_and_a_coordinator_outage() {
    survives(2, Coordinator::Etcd, "serial", &PARTITIONS);
}

#[test]
fn partitions_and_a_coordinator_outage_with_the_default_replay() {
    survives(2, Coordinator::Etcd, "sharded", &PARTITIONS);
}

#[test]
fn lost_disks() {
    let faults = [KillPrimary, OldDisk, EmptyDisk, DamagedDisk, LoseACopy, DuringRebuild];
    survives(3, Coordinator::Etcd, "sharded", &faults);
}

/// Three of the six backups get the log from the other three.
#[test]
fn backups_that_pass_the_log_on() {
    let faults = [KillPrimary, KillBackups, FreezeBackup, RandomCuts, LoseACopy, Switchover];
    survives_with(7, 4, Coordinator::Etcd, "sharded", &faults);
}

#[test]
fn current_reads_are_linearizable() {
    let faults = [
        KillPrimary,
        FreezePrimary,
        FreezeBackup,
        IsolatePrimary,
        IsolateBackup,
        Split,
        Switchover,
    ];
    passes(
        &setup(4, Coordinator::Etcd, "sharded", &faults),
        &Load { current_reads: true, ..load(7) },
    );
}

#[test]
fn large_keys_and_scans() {
    let faults = [KillPrimary, KillAll, EmptyDisk, Switchover];
    passes(&setup(4, Coordinator::File, "sharded", &faults), &Load { large: true, ..load(6) });
}

#[test]
fn a_fault_that_never_takes_effect_fails_the_run() {
    let _turn = ONE_AT_A_TIME.lock();
    let (real, folder) =
        (setup(4, Coordinator::File, "sharded", &[Switchover]), tempfile::tempdir().unwrap());
    let binary = folder.path().join("refuses-switchovers");
    let script = format!("#!/bin/sh\n[ $1 != switchover ] && exec {:?} \"$@\"\n", real.binary);
    fs::write(&binary, script).unwrap();
    fs::set_permissions(&binary, Permissions::from_mode(0o755)).unwrap();
    let report = judge(&run(&Setup { binary, ..real }, &load(5), folder.path()).unwrap());
    assert!(!report.passed() && report.to_string().contains("missed its moment"), "{report}");
}
