//! Another program deletes or truncates the files of a running node.

use std::fs;
use std::time::Duration;

use abreast_cluster::{Error, Tuning};

use crate::harness::{Cluster, eventually, noise, put, unsuspecting};

#[test]
fn a_backup_whose_replay_meets_a_hole_saves_what_it_has_replayed_before_it_ends() {
    let tuning = Tuning { timing: unsuspecting().timing, ..Tuning::default() };
    let tuning = Tuning { checkpoint_interval: Duration::from_secs(3600), ..tuning };
    let mut cluster = Cluster::start_with(tuning, None);
    let (backup, primary) = (cluster.backup(), cluster.primary().1);
    let store = eventually(|| cluster.node(backup).service()).store.clone();
    cluster.write(10);

    let gate = cluster.replay_gate.write();
    // Far more than the backup keeps in memory.
    for seed in 0..300 {
        let position = put(&primary, b"large", &noise(seed, 70_000)).unwrap();
        assert!(cluster.is_saved(&primary, position));
    }
    for segment in fs::read_dir(cluster.dir(backup).join("log")).unwrap() {
        fs::File::create(segment.unwrap().path()).unwrap();
    }
    drop(gate);
    assert!(matches!(cluster.failure(backup), Error::Log(_)));
    assert!(store.readable().position < primary.store.readable().position);
    assert_eq!(store.checkpointed(), store.readable());

    cluster.kill(backup);
    cluster.launch(backup);
    cluster.check();
}

#[test]
fn a_stop_fails_if_the_folder_has_just_been_deleted() {
    let mut cluster = Cluster::start();
    cluster.write(10);
    let (backup, aside) = (cluster.backup(), cluster.dir(4));
    // At one moment, since the node would put single files back.
    fs::rename(cluster.dir(backup), &aside).unwrap();
    fs::remove_dir_all(&aside).unwrap();
    let error = cluster.node(backup).stop().unwrap_err();
    assert!(error.to_string().contains("moved or deleted"), "{error}");
    assert!(!cluster.dir(backup).exists());
}

#[test]
fn a_node_whose_folder_is_deleted_does_not_go_on() {
    let mut cluster = Cluster::start();
    cluster.write(10);
    let (primary, service) = cluster.primary();
    eventually(|| fs::remove_dir_all(cluster.dir(primary)).ok());
    let error = cluster.failure(primary);
    assert!(error.to_string().contains("moved or deleted"), "{error}");
    eventually(|| service.has_ended().then_some(()));
}
