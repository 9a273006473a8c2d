//! Clients cannot predict hashes, and a cluster neither loses nor shows the secret behind them.

use std::fs;
use std::io::Write;
use std::net::TcpStream;

use serde_json::{Value as Json, json};

use crate::common::{Cluster, Value, cli, run, wait_until};
use crate::losses::{RECOVERED, confirm};
use crate::{after, write};

/// Unkeyed XXH3 gives all these keys one hash.
fn colliding_key(number: u64) -> Vec<u8> {
    [b"user:by-name:000\xde\xd4\x6d\xe9\x83\x90\x97\xdb", &number.to_le_bytes()[..]].concat()
}

/// Writes those keys, and a set that is too large to lie in its header.
fn fill(cluster: &Cluster) {
    let mut primary = cluster.connect_primary();
    let pairs = (0..100).flat_map(|number| [colliding_key(number), b"value".to_vec()]);
    write(&mut primary, &[b"MSET".to_vec()].into_iter().chain(pairs).collect::<Vec<_>>());
    let members = (0..1000).map(|number| number.to_string());
    write(
        &mut primary,
        &["SADD".into(), "set".into()].into_iter().chain(members).collect::<Vec<_>>(),
    );
}

/// The order of the keys and of the members on a node, which is the order of their hashes.
fn orders(cluster: &Cluster, node: usize) -> [Value; 2] {
    let (mut primary, mut node) = (cluster.connect_primary(), cluster.connect(node));
    assert_eq!(primary.ask("SISMEMBER set 777").int(), 1);
    ["KEYS *", "SMEMBERS set"].map(|request| after(&mut primary, &mut node, request))
}

fn label(cluster: &Cluster) -> Json {
    serde_json::from_slice(&fs::read(cluster.node_dir(0).join("node.json")).unwrap()).unwrap()
}

/// Adds a version to the coordinator's folder.
fn edit_coordinator(cluster: &Cluster, edit: impl FnOnce(&mut Json)) {
    let dir = cluster.dir().join("coordinator");
    let names = fs::read_dir(&dir).unwrap().map(|entry| entry.unwrap().file_name());
    let newest: u64 = names.filter_map(|name| name.to_str()?.parse().ok()).max().unwrap();
    let mut value =
        serde_json::from_slice(&fs::read(dir.join(newest.to_string())).unwrap()).unwrap();
    edit(&mut value);
    fs::write(dir.join((newest + 1).to_string()), value.to_string()).unwrap();
}

#[test]
fn each_cluster_hashes_in_its_own_way_and_tells_nobody_how() {
    let clusters = [(); 2].map(|()| Cluster::start_with(2, &["--log", "trace"]));
    clusters.iter().for_each(fill);
    let [ours, theirs] = clusters.each_ref().map(|cluster| orders(cluster, 0));
    assert!(ours[0] != theirs[0] && ours[1] != theirs[1]);
    let cluster = &clusters[0];
    assert_eq!(orders(cluster, 1), ours);

    let mut http = TcpStream::connect(cluster.ports.http(0)).unwrap();
    http.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    let shown = [
        std::io::read_to_string(http).unwrap(),
        cluster.admin("status", &["--json"]).success(),
        cluster.admin("backup", &[cluster.dir().join("archive").to_str().unwrap()]).success(),
        cluster.connect_primary().ask("INFO everything").to_string(),
        cluster.log(0),
        cluster.log(1),
    ];
    for hex in label(cluster)["hash_secret"].as_str().unwrap().split('-') {
        let decimal = u128::from_str_radix(hex, 16).unwrap().to_string();
        assert!(!shown.iter().any(|text| text.contains(hex) || text.contains(&decimal)));
    }
}

/// Makes the value by hand, as release 0.2 had operators do, and at first forgets the secret.
#[test]
fn the_secret_outlives_the_coordinator() {
    let mut cluster = Cluster::start(2);
    fill(&cluster);
    cluster.admin("verify", &[]).success();
    let (before, label) = (orders(&cluster, 0), label(&cluster));
    (0..2).for_each(|node| cluster.kill(node));
    fs::remove_dir_all(cluster.dir().join("coordinator")).unwrap();

    let members = [0, 1].map(|node| cluster.member(node)).join(",");
    cli(&["init", "--coordinator", &cluster.coordinator(), "--members", &members]).success();
    edit_coordinator(&cluster, |value| {
        value["config"]["cluster"] = label["cluster"].clone();
        value["config"]["epoch"] = json!(1_000_000);
        value["config"]["sync_set"] = json!(["n0", "n1"]);
    });
    assert!(run(&mut cluster.node_command(0)).failure().contains("hash_secret is not the one"));

    edit_coordinator(&cluster, |value| value["hash_secret"] = label["hash_secret"].clone());
    (0..2).for_each(|node| cluster.start_node(node));
    confirm(&cluster, 0, RECOVERED);
    cluster.wait_ready();
    assert_eq!([0, 1].map(|node| orders(&cluster, node)), [before.clone(), before]);
}

/// An empty folder has no secret of its own to compare the coordinator's with.
#[test]
fn a_node_that_is_given_another_secret_is_refused_by_its_peers() {
    let mut cluster = Cluster::start(3);
    fill(&cluster);
    let node = cluster.backups()[0];
    cluster.kill(node);
    fs::remove_dir_all(cluster.node_dir(node)).unwrap();
    edit_coordinator(&cluster, |value| value["hash_secret"] = json!("1-2-3"));
    cluster.start_node(node);
    wait_until("it is refused", || cluster.log(node).contains("the hash secrets differ"));
    assert_eq!(cluster.connect(node).ask("SISMEMBER set 777").code(), "LOADING");
}
