//! Data from another history, whose epochs and positions would pass for this cluster's.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use abreast_cluster::{Tuning, Url};
use abreast_coordinator::Coordinator;
use abreast_log::Position;

use crate::harness::{Cluster, eventually, get, name, put, small};

/// No idle records, so that a test knows which of two logs is the longer.
fn start() -> Cluster {
    Cluster::start_with(
        Tuning { checkpoint_interval: Tuning::default().checkpoint_interval, ..small() },
        None,
    )
}

/// Stands for a block-level snapshot: hard links keep the identity of the files that show a copy.
fn replace(to: &Path, from: &Path) {
    drop(fs::remove_dir_all(to));
    assert!(Command::new("cp").arg("-r").args([from, to]).status().unwrap().success());
    let inner = fs::read_dir(to).unwrap().map(|entry| entry.unwrap().file_name().into());
    for folder in inner.chain([PathBuf::new()]) {
        for file in ["seen.json", "1"].map(|name| folder.join(name)) {
            if fs::remove_file(to.join(&file)).is_ok() {
                fs::hard_link(from.join(&file), to.join(&file)).unwrap();
            }
        }
    }
}

/// Sets the balance, has it reach every store, and stops every node.
fn finish_with_balance(cluster: &mut Cluster, balance: &[u8], times: usize) {
    for _ in 0..times {
        eventually(|| {
            let service = cluster.primary().1;
            cluster.is_saved(&service, put(&service, b"balance", balance)?).then_some(())
        });
    }
    cluster.check();
    (0..4).for_each(|index| cluster.kill(index));
}

/// Starts every node. From its first answer on, each must show the right balance.
fn restart_and_check(cluster: &mut Cluster) {
    (0..4).for_each(|index| cluster.launch(index));
    for index in 0..4 {
        let service = eventually(|| cluster.node(index).service());
        assert_eq!(get(&service, b"balance").as_deref(), Some(&b"right"[..]), "node {index}");
    }
    cluster.check();
}

#[test]
fn the_store_of_another_cluster_is_set_aside() {
    let (mut cluster, mut other) = (start(), start());
    finish_with_balance(&mut cluster, b"right", 1);
    finish_with_balance(&mut other, b"wrong", 1);
    replace(&cluster.dir(1).join("store"), &other.dir(1).join("store"));
    restart_and_check(&mut cluster);
    assert!(cluster.dir(1).join("kept").exists());
}

/// The fork has the cluster's id, its early epochs and the longer log, so it would win the election.
#[test]
fn the_whole_folder_of_a_fork_is_set_aside() {
    let mut cluster = start();
    finish_with_balance(&mut cluster, b"shared", 1);
    let [at_fork, of_fork] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let root = cluster.coordinator_dir().parent().unwrap().to_owned();
    replace(at_fork.path(), &root);

    (0..4).for_each(|index| cluster.launch(index));
    finish_with_balance(&mut cluster, b"wrong", 50);
    replace(of_fork.path(), &cluster.dir(1));
    let epoch = |cluster: &Cluster| cluster.stored()["config"]["epoch"].as_u64().unwrap();
    let fork_epoch = epoch(&cluster);

    replace(&root, at_fork.path());
    // A busy machine may have cost the fork more than one election.
    while epoch(&cluster) < fork_epoch {
        (0..4).for_each(|index| cluster.launch(index));
        finish_with_balance(&mut cluster, b"right", 1);
    }
    replace(&cluster.dir(1), of_fork.path());
    restart_and_check(&mut cluster);
    assert!(cluster.dir(1).join("kept").exists());
}

/// Node 3 is away while the others move on, and the coordinator forgets the epochs that it knows.
fn forget_node_3(cluster: &mut Cluster) {
    finish_with_balance(cluster, b"right", 1);
    (0..4).for_each(|index| cluster.launch(index));
    cluster.check();
    cluster.kill(3);
    let epoch = |cluster: &Cluster| cluster.stored()["config"]["floor"]["epoch"].as_u64().unwrap();
    let known = cluster.stored()["config"]["epoch"].as_u64().unwrap();
    eventually(|| {
        drop(cluster.runtime.block_on(cluster.node(cluster.primary().0).switchover(None)));
        (epoch(cluster) > known).then_some(())
    });
    cluster.check();
    (0..3).for_each(|index| cluster.kill(index));
    let coordinator = Coordinator::new(Url::File(cluster.coordinator_dir()));
    eventually(|| {
        let found = cluster.runtime.block_on(coordinator.read()).ok()??;
        let mut value: serde_json::Value = serde_json::from_slice(&found.value).unwrap();
        let ids = value["config"]["epoch_ids"].as_object_mut().unwrap();
        ids.retain(|epoch, _| epoch.parse::<u64>().unwrap() > known);
        drop(cluster.runtime.block_on(coordinator.swap(found.version, value.to_string().into())));
        (cluster.stored() == value).then_some(())
    });
    cluster.launch(3);
    let is_told = |trouble: &String| trouble.contains("too old to be told");
    eventually(|| cluster.node(3).status().troubles.iter().any(is_told).then_some(()));
    assert!(!cluster.dir(3).join("kept").exists());
    assert!(cluster.runtime.block_on(cluster.node(3).trust(name(3))).is_err());
}

#[test]
fn data_that_is_too_old_to_be_checked_is_kept_when_a_copy_replaces_it() {
    let mut cluster = start();
    forget_node_3(&mut cluster);
    (0..3).for_each(|index| cluster.launch(index));
    cluster.check();
    assert!(cluster.dir(3).join("kept").exists());
}

#[test]
fn an_operator_can_go_on_with_such_data_if_it_is_the_last() {
    let mut cluster = start();
    forget_node_3(&mut cluster);
    for index in 0..3 {
        fs::remove_dir_all(cluster.dir(index)).unwrap();
        cluster.launch(index);
    }
    eventually(|| {
        drop(cluster.runtime.block_on(cluster.node(0).accept_loss(Position::ZERO, Some(name(3)))));
        cluster.node(0).status().primary
    });
    cluster.check();
    (0..4).for_each(|index| cluster.kill(index));
    restart_and_check(&mut cluster);
}
