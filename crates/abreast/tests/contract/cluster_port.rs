//! What Redis Cluster's clients are told on `--cluster-listen`.

use crate::common::{Cluster, Connection, eventually, wait_until};

fn connect(cluster: &Cluster, node: usize) -> Connection {
    Connection::open(cluster.ports.cluster(node)).unwrap()
}

fn moved(cluster: &Cluster, slot: u16) -> String {
    format!("-MOVED {slot} {}", cluster.ports.cluster(cluster.primary()))
}

#[test]
fn one_shard_owns_every_slot() {
    let cluster = Cluster::start_with_cluster_ports(3);
    let (primary, backup) = (cluster.primary(), cluster.backups()[0]);
    let id = connect(&cluster, primary).ask("CLUSTER MYID").to_string();
    let (mut asked, port) = (connect(&cluster, backup), cluster.ports.cluster(primary).port());
    let slots = eventually("both replicas are listed", || {
        Some(asked.ask("CLUSTER SLOTS")).filter(|slots| slots.list()[0].list().len() == 5)
    });
    assert!(slots.to_string().starts_with(&format!("[[0 16383 [127.0.0.1 {port} {id} []]")));
    let nodes = asked.ask("CLUSTER NODES").to_string();
    assert!(nodes.starts_with(&format!("{id} 127.0.0.1:{port}@{port} master - ")), "{nodes}");
    assert!(nodes.contains(&format!(" myself,slave {id} ")), "{nodes}");
    assert_eq!(asked.ask(&format!("CLUSTER REPLICAS {id}")).list().len(), 2);
    assert!(asked.ask("CLUSTER SHARDS").to_string().starts_with("[[slots [0 16383] nodes [[id "));
    assert!(asked.ask("CLUSTER INFO").to_string().starts_with("cluster_state:ok"));
    assert!(asked.ask("INFO").to_string().contains("cluster_enabled:1"));
    assert_eq!(asked.ask("CLUSTER KEYSLOT foo"), "12182");
    let elsewhere = cluster.connect(backup).ask("CLUSTER SLOTS");
    assert_eq!(elsewhere, "-ERR This instance has cluster support disabled");
}

#[test]
fn a_backup_redirects_all_but_the_reads_of_a_client_that_has_said_readonly() {
    let cluster = Cluster::start_with_cluster_ports(2);
    assert_eq!(connect(&cluster, cluster.primary()).ask("MSET foo 1 bar 2"), "OK");
    let (mut backup, for_foo) = (connect(&cluster, cluster.backups()[0]), moved(&cluster, 12182));
    for request in ["GET foo", "SET foo 2", "AT 0 0 GET foo", "EVAL return 1 foo"] {
        assert_eq!(backup.ask(request), &for_foo[..], "{request}");
    }
    let block = backup.pipeline(&["MULTI", "INCR foo", "EXEC"]).list().to_vec();
    assert!(block[1] == &for_foo[..] && block[2].code() == "EXECABORT", "{block:?}");
    assert_eq!(backup.ask("READONLY"), "OK");
    wait_until("it serves reads", || backup.ask("GET foo") == "1");
    assert_eq!(backup.ask("EVAL redis.call('incr',KEYS[1]) 1 foo"), &for_foo[..]);
    assert_eq!(backup.ask("PUBLISH news hello"), &moved(&cluster, 0)[..]);
    assert_eq!(backup.ask("READWRITE"), "OK");
    assert_eq!(backup.ask("GET foo"), &for_foo[..]);
}

#[test]
fn no_block_runs_after_a_watch_that_was_redirected() {
    let cluster = Cluster::start_with_cluster_ports(2);
    let mut backup = connect(&cluster, cluster.backups()[0]);
    assert_eq!(backup.ask("WATCH foo").code(), "MOVED");
    let replies = backup.pipeline(&["READONLY", "MULTI", "GET foo", "EXEC"]);
    assert_eq!(replies.list()[3].code(), "EXECABORT");
}
