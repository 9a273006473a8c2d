//! Slow links, slow replay, and damage in the log that is kept for others.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use abreast_cluster::{Timing, Tuning, Unavailable};

use crate::harness::{Cluster, eventually, put, small, unsuspecting};

#[test]
fn a_record_may_take_longer_to_arrive_than_a_stream_may_stand_still() {
    let timing = Timing { patience: Duration::from_secs(1), ..Timing::default() };
    let cluster = Cluster::start_with(Tuning { timing, ..small() }, Some(1 << 20));
    eventually(|| {
        let service = cluster.primary().1;
        cluster.is_saved(&service, put(&service, b"large", &vec![7; 3 << 20])?).then_some(())
    });
    cluster.check();
}

#[test]
fn writes_are_refused_while_no_backup_replays() {
    let mut cluster = Cluster::start_with(unsuspecting(), None);
    let ((primary, service), gate) = (cluster.primary(), Arc::clone(&cluster.replay_gate));
    let closed = gate.write();
    assert!(cluster.is_saved(&service, put(&service, b"held", b"").unwrap()));
    eventually(|| (service.may_write() == Err(Unavailable::Overloaded)).then_some(()));
    assert!(cluster.node(primary).status().throttled.is_some_and(|why| why.contains("replay")));
    eventually(|| service.may_read().ok());
    drop(closed);
    cluster.write(100);
    cluster.check();
}

#[test]
fn damage_in_the_log_behind_the_checkpoint_does_not_stop_the_primary() {
    let mut cluster =
        Cluster::start_with(Tuning { max_log_bytes: u64::MAX, ..unsuspecting() }, None);
    let ((primary, service), backup) = (cluster.primary(), cluster.backup());
    cluster.kill(backup);
    // More than stays in memory.
    cluster.write(6000);
    cluster.check();
    let files = fs::read_dir(cluster.dir(primary).join("log")).unwrap();
    let mut segments: Vec<_> = files.map(|entry| entry.unwrap().path()).collect();
    segments.sort();
    fs::write(&segments[2], vec![7; 1 << 20]).unwrap();

    cluster.launch(backup);
    cluster.check();
    assert!(!service.has_ended() && !segments[2].exists());
}
