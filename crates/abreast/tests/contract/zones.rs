//! `--zone`: a whole zone is lost, disks and all.

use std::fs;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};

use serde_json::Value as Json;

use crate::common::{Cluster, Connection, RaiseOnDrop, Value, cli, run, wait_until};

const WRITERS: usize = 4;

/// Each letter is the zone of a node.
fn start(zones: &str) -> Cluster {
    let mut cluster = Cluster::create(zones.len());
    (0..zones.len()).for_each(|node| start_in(&mut cluster, node, &zones[node..=node]));
    wait_until_whole(&cluster);
    cluster
}

fn start_in(cluster: &mut Cluster, node: usize, zone: &str) {
    cluster.options = vec![format!("--zone={zone}")];
    cluster.start_node(node);
    cluster.options.clear();
}

fn status(cluster: &Cluster, node: usize) -> String {
    cli(&["status", &cluster.address(node)]).success()
}

fn wait_until_whole(cluster: &Cluster) {
    cluster.wait_ready();
    wait_until("all are in the sync set", || {
        let status = status(cluster, cluster.primary());
        !status.contains("outside the sync set") && !status.contains("not yet saved")
    });
}

/// Adds 0, 1, … to a set, each on node after node until one acknowledges it.
fn keep_adding(nodes: &[SocketAddr], writer: usize, saved: &AtomicI64, done: &AtomicBool) {
    for node in nodes.iter().cycle().take_while(|_| !done.load(Relaxed)) {
        let Ok(mut connection) = Connection::open(*node) else { continue };
        let add = || format!("SADD numbers:{writer} {}", saved.load(Relaxed));
        while !done.load(Relaxed) && matches!(connection.try_ask(&add()), Ok(Value::Int(_))) {
            saved.fetch_add(1, Relaxed);
        }
        std::thread::sleep(std::time::Duration::from_millis(5));
    }
}

/// Under load, each zone in turn is killed, and comes back with empty disks.
fn lose_every_zone(mut cluster: Cluster, zones: &str) {
    let nodes = Vec::from_iter((0..zones.len()).map(|node| cluster.ports.client(node)));
    let (done, saved) = (AtomicBool::new(false), [const { AtomicI64::new(0) }; WRITERS]);
    let let_load_run = || {
        let goal = saved[0].load(Relaxed) + 100;
        wait_until("writes go on", || saved[0].load(Relaxed) >= goal);
    };
    std::thread::scope(|scope| {
        let (nodes, done, _stop) = (&nodes, &done, RaiseOnDrop(&done));
        for (writer, saved) in saved.iter().enumerate() {
            scope.spawn(move || keep_adding(nodes, writer, saved, done));
        }
        for zone in ["a", "b", "c"] {
            let lost = Vec::from_iter(zones.match_indices(zone).map(|(node, _)| node));
            let_load_run();
            lost.iter().for_each(|node| cluster.pause(*node));
            for &node in &lost {
                cluster.kill(node);
                fs::remove_dir_all(cluster.node_dir(node)).unwrap();
            }
            let_load_run();
            lost.iter().for_each(|node| start_in(&mut cluster, *node, zone));
            wait_until_whole(&cluster);
        }
    });
    cluster.admin("verify", &[]).success();
    let mut primary = cluster.connect_primary();
    for (writer, saved) in saved.into_iter().map(AtomicI64::into_inner).enumerate() {
        // The write after the last acknowledged one may have been saved too.
        primary.ask(&format!("SREM numbers:{writer} {saved}"));
        assert_eq!(primary.ask(&format!("SCARD numbers:{writer}")).int(), saved);
    }
}

#[test]
fn four_nodes_survive_the_loss_of_any_zone() {
    lose_every_zone(start("aabc"), "aabc");
}

#[test]
fn five_nodes_survive_the_loss_of_any_zone() {
    lose_every_zone(start("aaabc"), "aaabc");
}

#[test]
fn six_nodes_survive_the_loss_of_any_zone() {
    lose_every_zone(start("aabbcc"), "aabbcc");
}

#[test]
fn a_running_cluster_is_given_zones_and_status_says_when_it_would_survive_one() {
    let mut cluster = Cluster::start(4);
    wait_until_whole(&cluster);
    assert!(!status(&cluster, 0).to_lowercase().contains("zone"));
    let steps = [
        (3, "c", "Zones: no member names a zone other than c"),
        (2, "b", "Zones: [n0, n1] have no --zone"),
        (1, "a", "Zones: [n0] have no --zone"),
        (0, "a", "ZONE"),
    ];
    for (node, zone, said) in steps {
        assert!(cluster.terminate(node).success());
        start_in(&mut cluster, node, zone);
        wait_until_whole(&cluster);
        wait_until(said, || status(&cluster, node).contains(said));
    }
    wait_until("no risk is left", || !status(&cluster, 1).contains("Zones:"));
    let json: Json = serde_json::from_str(&cluster.admin("status", &["--json"]).success()).unwrap();
    assert_eq!((&json["members"][2]["zone"], &json["zone_risk"]), (&"b".into(), &Json::Null));
    lose_every_zone(cluster, "aabc");
}

#[test]
fn no_write_is_acknowledged_in_one_zone_until_the_operator_gives_the_other_up() {
    let mut cluster = start("aab");
    cluster.admin("switchover", &["--to", "n0"]).success();
    assert!(status(&cluster, 0).contains("cannot survive the loss of any of the zones [a, b]"));
    wait_until("the metrics say so too", || {
        let mut http = Connection::open(cluster.ports.http(0)).unwrap();
        http.queue_raw("GET /metrics HTTP/1.0\r\n\r\n").flush().unwrap();
        let text = http.read_to_end().unwrap();
        text.contains("abreast_zones 2") && text.contains("abreast_zone_risk 1")
    });
    let mut primary = cluster.connect(0);
    cluster.pause(2);
    let reply = primary.try_ask("INCR count");
    assert!(!matches!(reply, Ok(Value::Int(_))), "{reply:?}");
    wait_until("status says why", || status(&cluster, 0).contains("no backup in another zone"));

    assert!(cluster.terminate(1).success());
    cluster.start_all();
    cluster.admin("member remove", &["n2"]).success();
    assert_eq!(cluster.connect_primary().ask("SET a 1"), "OK");
}

#[test]
fn a_zone_may_come_from_the_file_and_must_be_a_name() {
    let mut cluster = Cluster::create(2);
    for bad in ["", "us east", &"z".repeat(64)] {
        let refusal = run(cluster.node_command(0).args(["--zone", bad])).failure();
        assert!(refusal.contains("--zone") && refusal.contains("1 to 63 letters"), "{refusal}");
    }
    let file = cluster.dir().join("abreast.toml");
    fs::write(&file, "zone = \"us-east-1a\"\r\n").unwrap();
    cluster.options = vec![format!("--config={}", file.display())];
    cluster.start_all();
    assert!(status(&cluster, 0).contains("other than us-east-1a"));
}
