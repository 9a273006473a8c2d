//! Data folders that are copied, put back or moved.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::common::{Cluster, cli, run, wait_until};
use crate::losses::{RECOVERED, confirm, copy, copy_files, save, wait_for_status};

fn beside(cluster: &Cluster, node: usize) -> PathBuf {
    cluster.dir().join(format!("copy{node}"))
}

fn power_cut(cluster: &mut Cluster) {
    let running = cluster.running();
    running.iter().for_each(|node| cluster.pause(*node));
    running.iter().for_each(|node| cluster.kill(*node));
}

/// The files stay and are overwritten, so their inodes stay too.
fn copy_over(from: &Path, to: &Path) {
    run(Command::new("cp").arg("-a").args([&from.join("."), to])).success();
}

#[test]
fn two_folders_that_are_put_back_stop_the_cluster_though_the_coordinator_went_back_too() {
    for put_back in [copy_files, copy_over] {
        let mut cluster = Cluster::start(2);
        save(&cluster, "old");
        let files = [0, 1].map(|node| cluster.node_dir(node).join("seen.json"));
        let seen = |node: usize| fs::read(&files[node]).unwrap_or_default();
        wait_until("both have a record", || (0..2).all(|node| !seen(node).is_empty()));
        let (coordinator, old) = (cluster.dir().join("coordinator"), cluster.dir().join("old"));
        (0..2).for_each(|node| cluster.pause(node));
        copy(&coordinator, &old);
        (0..2).for_each(|node| copy_files(&cluster.node_dir(node), &beside(&cluster, node)));
        let copied = [0, 1].map(seen);
        (0..2).for_each(|node| cluster.resume(node));
        save(&cluster, "new");
        wait_until("both have written on", || (0..2).all(|node| seen(node) != copied[node]));
        power_cut(&mut cluster);
        copy(&old, &coordinator);
        (0..2).for_each(|node| put_back(&beside(&cluster, node), &cluster.node_dir(node)));

        // A second start has not forgotten.
        for _ in 0..2 {
            power_cut(&mut cluster);
            (0..2).for_each(|node| cluster.start_node(node));
            wait_for_status(&cluster, 0, "not on copies of their folders");
        }
        wait_until("the loss is accepted", || {
            !cli(&["accept-loss", &cluster.address(0), "--yes"]).stdout.contains("lost data")
        });
        assert_eq!(cluster.connect_primary().ask("GET a"), "old");
    }
}

#[test]
fn a_cluster_that_was_stopped_cleanly_starts_from_copies() {
    let mut cluster = Cluster::start(3);
    save(&cluster, "saved");
    for _ in 0..2 {
        (0..3).for_each(|node| _ = cluster.terminate(node));
        let nodes = (0..3).map(|node| cluster.node_dir(node));
        for folder in nodes.chain([cluster.dir().join("coordinator")]) {
            copy_files(&folder, &beside(&cluster, 0));
            copy_files(&beside(&cluster, 0), &folder);
        }
        (0..3).for_each(|node| cluster.start_node(node));
        // The copy of the coordinator counts as a restore.
        confirm(&cluster, 0, RECOVERED);
        cluster.wait_ready();
        assert_eq!(cluster.connect_primary().ask("GET a"), "saved");
    }
}

#[test]
fn folders_that_were_moved_and_touched_after_a_power_cut_are_no_copies() {
    let mut cluster = Cluster::start(2);
    save(&cluster, "saved");
    power_cut(&mut cluster);
    for node in 0..2 {
        let (folder, moved) = (cluster.node_dir(node), beside(&cluster, node));
        fs::rename(&folder, &moved).unwrap();
        std::os::unix::fs::symlink(&moved, &folder).unwrap();
        run(Command::new("chmod").args(["-R", "g+w"]).arg(&moved)).success();
        run(Command::new("find").arg(&moved).args(["-exec", "touch", "{}", "+"])).success();
    }
    cluster.start_all();
    assert_eq!(cluster.connect_primary().ask("GET a"), "saved");
}
