//! Lost disks, and a coordinator that has lost its value or gone back to an old one.

use std::fs;
use std::process::Command;

use crate::common::{Cluster, cli, run, wait_until};

/// Waits until `status` on `node` has `words`.
fn wait_for_status(cluster: &Cluster, node: usize, words: &str) {
    wait_until(words, || cli(&["status", &cluster.address(node)]).stdout.contains(words));
}

/// Runs the commands of "etcd has lost its data" in docs/operations.md as they are printed, with an
/// `etcdctl` that works on the coordinator's folder.
fn remake_value(cluster: &Cluster, size: usize) {
    let manual = include_str!("../../../../docs/operations.md");
    let (_, section) = manual.split_once("### etcd has lost its data").unwrap();
    let recipe = section.split("```").nth(1).unwrap().strip_prefix("sh").unwrap();
    let recipe = recipe.replace("/var/lib/abreast", cluster.node_dir(0).to_str().unwrap());
    let tools = r#"
        set -eo pipefail
        abreast() { "$ABREAST" "$@" --coordinator "file://$FOLDER" --members "$MEMBERS"; }
        etcdctl() { case $1 in get) cat "$FOLDER/1";; put) cat > "$FOLDER/2";; esac; }
    "#;
    let folder = cluster.dir().join("coordinator");
    fs::remove_dir_all(&folder).unwrap();
    let members: Vec<_> = (0..size).map(|node| cluster.member(node)).collect();
    let mut shell = Command::new("bash");
    shell.args(["-c", &[tools, &recipe].concat()]).env("FOLDER", folder);
    run(shell.env("ABREAST", env!("CARGO_BIN_EXE_abreast")).env("MEMBERS", members.join(",")))
        .success();
}

#[test]
fn after_the_recipe_for_a_lost_value_two_empty_disks_still_stop_the_cluster() {
    let mut cluster = Cluster::start(3);
    cluster.kill(2);
    assert_eq!(cluster.connect_primary().ask("SET a saved"), "OK");
    (0..2).for_each(|node| cluster.kill(node));
    remake_value(&cluster, 3);

    let disks = [0, 1].map(|node| cluster.dir().join(format!("unmounted{node}")));
    (0..2).for_each(|node| fs::rename(cluster.node_dir(node), &disks[node]).unwrap());
    (0..3).for_each(|node| cluster.start_node(node));
    wait_for_status(&cluster, 2, "lost data");
    for (node, disk) in disks.iter().enumerate() {
        cluster.kill(node);
        fs::remove_dir_all(cluster.node_dir(node)).unwrap();
        fs::rename(disk, cluster.node_dir(node)).unwrap();
    }
    (0..2).for_each(|node| cluster.start_node(node));
    assert_eq!(cluster.connect_primary().ask("GET a"), "saved");
}
