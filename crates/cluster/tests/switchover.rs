//! A switchover leaves no write uncertain, unless something is taken for a failure meanwhile.
//!
//! This is a program of its own. In one process with the other stories' hundred nodes, starting a
//! thread can wait seconds for the lock on the address space.

#[path = "cluster/harness.rs"]
#[expect(dead_code, reason = "nothing fails in these stories")]
mod harness;
#[path = "cluster/slow_link.rs"]
mod slow_link;

use std::thread;
use std::time::Duration;

use abreast_cluster::{Tuning, Unavailable};

use crate::harness::{Cluster, eventually, name, noise, put, small, unsuspecting};

fn switch_over_under_load(tuning: Tuning) {
    let mut cluster = Cluster::start_with(tuning, None);
    for _ in 0..5 {
        cluster.write(100);
        let ((_, service), to) = (cluster.primary(), cluster.backup());
        let (last, switched) = thread::scope(|scope| {
            let writer = scope.spawn(|| {
                let paced = (0..100_000).inspect(|_| thread::sleep(Duration::from_micros(50)));
                paced.map_while(|_| put(&service, b"busy", b"")).last()
            });
            let switched = cluster.runtime.block_on(cluster.node(to).switchover(Some(name(to))));
            (writer.join().unwrap(), switched)
        });
        switched.unwrap();
        assert!(cluster.is_saved(&service, last.unwrap_or_default()));
        assert_eq!(cluster.primary().0, to);
        cluster.settle();
    }
    cluster.check();
    assert!(!cluster.node(0).status().failovers.is_empty());
}

#[test]
fn however_the_machine_stalls() {
    switch_over_under_load(unsuspecting());
}

/// Long timeouts would hide a switchover that is itself slow. No failure is excused here.
#[test]
fn within_the_real_timeouts() {
    switch_over_under_load(small());
}

/// The links hold the write up for two seconds. A round in which it was saved before the handover
/// began must succeed too, but shows nothing, so another follows.
#[test]
fn with_a_write_that_no_backup_has_yet() {
    let cluster = Cluster::start_with(unsuspecting(), Some(1 << 20));
    eventually(|| {
        cluster.settle();
        let ((from, service), to) = (cluster.primary(), cluster.backup());
        let position = put(&service, b"held", &noise(7, 2 << 20))?;
        let closed = |why: &_| matches!(why, Unavailable::ReadOnly | Unavailable::Ended);
        let was_held = thread::scope(|scope| {
            let watcher = scope.spawn(|| {
                eventually(|| service.may_write().err().filter(closed));
                service.progress().borrow().readable < position
            });
            cluster.runtime.block_on(cluster.node(from).switchover(Some(name(to)))).unwrap();
            watcher.join().unwrap()
        });
        assert!(cluster.is_saved(&service, position), "the write was left uncertain");
        assert_eq!(cluster.primary().0, to);
        was_held.then_some(())
    });
    cluster.check();
}
