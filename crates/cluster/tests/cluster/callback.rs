//! Connections that their senders cannot open.

use crate::harness::{Cluster, eventually, get, name, small, unsuspecting};

#[test]
fn a_backup_that_cannot_be_called_calls_back_for_the_log() {
    let mut cluster = Cluster::start_with(unsuspecting(), Some(32 << 20));
    let primary = cluster.primary().0;
    let [successor, backup] = [1, 2].map(|step| (primary + step) % 4);
    cluster.set_refuses_calls(backup, true);
    cluster.runtime.block_on(cluster.node(primary).switchover(Some(name(successor)))).unwrap();
    cluster.write(100);
    let service = eventually(|| cluster.node(backup).service());
    eventually(|| get(&service, &99u64.to_be_bytes()));
    cluster.set_refuses_calls(backup, false);
    cluster.check();
}

#[test]
fn a_primary_that_can_call_nobody_hands_over() {
    let cluster = Cluster::start_with(unsuspecting(), Some(32 << 20));
    let primary = cluster.primary().0;
    let successor = (primary + 1) % 4;
    (0..4).for_each(|index| cluster.set_refuses_calls(index, index != successor));
    // It may have handed over again before this returns.
    _ = cluster.runtime.block_on(cluster.node(primary).switchover(Some(name(successor))));
    eventually(|| (cluster.node(successor).status().epoch.0 >= 3).then_some(()));
    (0..4).for_each(|index| cluster.set_refuses_calls(index, false));
    cluster.check();
}

#[test]
fn a_node_that_cannot_be_called_hears_the_others_after_a_restart_and_gets_a_checkpoint() {
    let mut cluster = Cluster::start_with(small(), Some(32 << 20));
    let backup = cluster.backup();
    cluster.set_refuses_calls(backup, true);
    cluster.kill(backup);
    std::fs::remove_dir_all(cluster.dir(backup)).unwrap();
    cluster.write(10_000);
    let is_trimmed = |index| cluster.node(index).status().log_bytes < 3 << 20;
    eventually(|| cluster.running().all(is_trimmed).then_some(()));
    cluster.launch(backup);
    let service = eventually(|| cluster.node(backup).service());
    eventually(|| get(&service, &0u64.to_be_bytes()));
    cluster.settle();
    cluster.set_refuses_calls(backup, false);
    cluster.check();
}
