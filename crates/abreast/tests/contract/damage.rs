//! A node with a damaged disk repairs itself, with nobody to start it again.

use std::fs;

use crate::common::{Cluster, Connection, Value, wait_until};
use crate::{EXTENT, after, noise, write};

/// A stopped backup whose store has a checkpoint of some size.
fn cluster_with_a_stopped_backup() -> (Cluster, usize) {
    let mut cluster = Cluster::start(3);
    let mut primary = cluster.connect_primary();
    for key in 0..200 {
        write(&mut primary, &[b"SET".to_vec(), key.to_string().into(), noise(key, 10_000)]);
    }
    write(&mut primary, &["SET", "last", "saved"]);
    cluster.admin("verify", &[]).success();
    let backup = cluster.backups()[0];
    cluster.kill(backup);
    (cluster, backup)
}

fn assert_repairs_itself(cluster: Cluster, node: usize) {
    assert_repairs_itself_under(cluster, node, |_| {});
}

/// Repeats `requests` until the node has found the damage.
fn assert_repairs_itself_under(mut cluster: Cluster, node: usize, requests: impl Fn(&Cluster)) {
    cluster.start_node(node);
    wait_until("it sets data aside", || {
        requests(&cluster);
        cluster.node_dir(node).join("kept").exists()
    });
    cluster.wait_ready();
    let mut primary = cluster.connect_primary();
    primary.ask("GET last");
    assert_eq!(after(&mut primary, &mut cluster.connect(node), "GET last"), "saved");
    cluster.admin("verify", &[]).success();
}

#[test]
fn damage_that_is_met_only_after_the_start() {
    let (cluster, backup) = cluster_with_a_stopped_backup();
    let path = cluster.node_dir(backup).join("store/pool");
    let mut pool = fs::read(&path).unwrap();
    // The pool is new, so an extent has zeros behind its run. A start reads only a run's end.
    let extents = pool.chunks_mut(EXTENT);
    let long_runs: Vec<_> =
        extents.filter(|extent| extent.iter().skip(50_000).any(|byte| *byte != 0)).collect();
    assert!(!long_runs.is_empty());
    long_runs.into_iter().for_each(|run| run[100] ^= 1);
    fs::write(path, pool).unwrap();
    // With no reads it is the scrub that meets it, a minute later.
    assert_repairs_itself_under(cluster, backup, |cluster| {
        let address = cluster.address(backup).parse().unwrap();
        let Ok(mut connection) = Connection::open(address) else { return };
        for key in 0..200 {
            match connection.try_ask(&format!("GET {key}")) {
                Ok(Value::Error(_)) | Err(_) => return,
                Ok(value) => assert!(value.bytes() == noise(key, 10_000), "{key} is wrong"),
            }
        }
    });
}

#[test]
fn a_changed_byte_that_makes_the_folder_look_like_another_members() {
    let (cluster, backup) = cluster_with_a_stopped_backup();
    let path = cluster.node_dir(backup).join("node.json");
    let owner = fs::read_to_string(&path).unwrap();
    fs::write(path, owner.replace(&format!("\"n{backup}\""), "\"n7\"")).unwrap();
    assert_repairs_itself(cluster, backup);
}

#[test]
fn a_changed_byte_in_the_folders_copy_of_the_hash_secret() {
    let (cluster, backup) = cluster_with_a_stopped_backup();
    let path = cluster.node_dir(backup).join("node.json");
    let mut label = fs::read(&path).unwrap();
    let digit = label.iter().position(|byte| *byte == b'-').unwrap() + 1;
    label[digit] = if label[digit] == b'0' { b'1' } else { b'0' };
    fs::write(path, label).unwrap();
    assert_repairs_itself(cluster, backup);
}
