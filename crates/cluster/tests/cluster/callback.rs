//! Streams of the log that their senders cannot open.

use crate::harness::{Cluster, eventually, get, name, unsuspecting};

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
