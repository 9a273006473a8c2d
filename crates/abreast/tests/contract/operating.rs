//! `init`, `node`, `status`, `verify`, `switchover` and `member`.

use std::net::TcpListener;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::scope;

use crate::common::{Cluster, Connection, RaiseOnDrop, abreast, cli, run, wait_until};

#[track_caller]
fn assert_says(output: &str, phrase: &str) {
    assert!(output.contains(phrase), "{phrase:?} is not in {output:?}");
}

#[test]
fn init_creates_a_cluster_once() {
    let mut cluster = Cluster::create(2);
    let init =
        |url: &str, members: &str| cli(&["init", "--coordinator", url, "--members", members]);
    assert_says(&init(&cluster.coordinator(), "a=h:1,b=h:2").failure(), "already exists");
    let elsewhere = cluster.coordinator() + "2";
    for members in ["a=h:1", "a=h:1,a=h:2", "a=h:1,b=h:1", "a,b", "a=h:x,b=h:2"] {
        init(&elsewhere, members).failure();
    }
    init("zookeeper://h:1/c", "a=h:1,b=h:2").failure();
    cluster.start_all();
    assert_eq!(cluster.primary(), 0);
}

#[test]
fn a_closed_stdout_changes_no_exit_code() {
    let cluster = Cluster::start(2);
    for command in ["status", "verify"] {
        let (_, no_reader) = std::io::pipe().unwrap();
        run(abreast().arg(command).arg(cluster.address(0)).stdout(no_reader)).success();
    }
}

#[test]
fn a_node_that_cannot_start_says_why_and_harms_nothing() {
    let mut cluster = Cluster::start(3);
    cluster.connect_primary().ask("SET a 1");
    cluster.kill(2);
    let refusal = |options: &[&str]| run(cluster.node_command(2).args(options)).failure();
    let [in_use, own] = [1, 2].map(|node| cluster.node_dir(node).display().to_string());

    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let taken = taken.local_addr().unwrap().to_string();
    assert_says(&refusal(&["--listen", &taken]), &taken);
    assert_says(&refusal(&["--peer-listen", &taken]), &taken);
    assert_says(&refusal(&["--listen", "0.0.0.0:0"]), "--insecure");
    assert_says(&refusal(&["--memory", "1KiB"]), "--memory");
    assert_says(&refusal(&["--dir", &in_use]), "in use");
    assert_says(&refusal(&["--name", "n1", "--dir", &own]), "n2");

    let other = cluster.coordinator() + "2";
    assert_says(&refusal(&["--coordinator", &other, "--dir", &(own + "-new")]), "abreast init");
    let members = format!("{},n3=127.0.0.1:1", cluster.member(2));
    cli(&["init", "--coordinator", &other, "--members", &members]).success();
    assert_says(&refusal(&["--coordinator", &other]), "another cluster");

    cluster.start_all();
    assert_eq!(cluster.connect(2).ask("GET a"), "1");
}

#[test]
fn status_and_verify_speak_for_every_member_from_any_node() {
    let mut cluster = Cluster::start(3);
    cluster.wait_acquainted();
    let position = cluster.connect_primary().ask("AT 0 0 SET a 1").list()[0].int();
    for address in [0, 2].map(|node| cluster.address(node)) {
        let table = cli(&["status", &address]).success();
        (0..3).for_each(|node| assert_says(&table, &cluster.address(node)));
        let json = cli(&["status", "--json", &address]).success();
        let json: serde_json::Value = serde_json::from_str(&json).unwrap();
        assert_eq!(json["primary"], "n0");
        assert_eq!(json["members"].as_array().unwrap().len(), 3);

        let verdict = cli(&["verify", &address]).success();
        let values: Vec<_> = verdict.lines().filter_map(|l| l.split_whitespace().nth(1)).collect();
        assert!(values[0].parse::<i64>().unwrap() >= position, "{verdict}");
        assert!(values[1] == values[2] && values[2] == values[3], "{verdict}");
    }
    cluster.kill(2);
    assert_says(&cluster.admin("verify", &[]).failure(), "n2  no digest");
    wait_until("it shows", || cluster.admin("status", &[]).success().contains("unreachable"));
    assert_says(&cli(&["status", &cluster.address(2)]).failure(), "cannot reach");
}

#[test]
fn every_node_answers_as_a_sentinel() {
    let cluster = Cluster::start(3);
    cluster.wait_acquainted();
    let primary = format!("[{}]", cluster.address(0).replace(':', " "));
    for node in 0..3 {
        let mut sentinel = Connection::open(cluster.ports.sentinel(node)).unwrap();
        assert_eq!(sentinel.ask("ROLE"), "[sentinel [abreast]]");
        assert_eq!(sentinel.ask("GET a").code(), "ERR");
        for mut port in [sentinel, cluster.connect(node)] {
            assert_eq!(port.ask("SENTINEL get-master-addr-by-name abreast"), primary);
            assert_eq!(port.ask("SENTINEL get-master-addr-by-name other"), "nil");
            assert_eq!(port.ask("SENTINEL masters").list().len(), 1);
            assert_eq!(port.ask("SENTINEL replicas abreast").list().len(), 2);
            assert_eq!(port.ask("SENTINEL sentinels abreast").list().len(), 2);
        }
    }
}

/// Counts on whichever node is primary until told to stop. Returns how many were acknowledged.
fn count_until(cluster: &Cluster, stop: &AtomicBool) -> i64 {
    let (mut primary, mut count) = (cluster.connect_primary(), 0);
    while !stop.load(Ordering::Relaxed) {
        match primary.try_ask("INCR n") {
            Ok(reply) if reply.code().is_empty() => {
                count += 1;
                assert_eq!(reply.int(), count);
            }
            Ok(reply) if reply.code() == "UNCERTAIN" => panic!("a switchover left {reply}"),
            _ => primary = cluster.connect_primary(),
        }
    }
    count
}

#[test]
fn a_switchover_loses_nothing_and_leaves_nothing_uncertain() {
    let cluster = Cluster::start(3);
    let stop = AtomicBool::new(false);
    let count = scope(|threads| {
        let counter = threads.spawn(|| count_until(&cluster, &stop));
        let stop = RaiseOnDrop(&stop);
        for to in [2, 1, 0] {
            // The request goes to the new primary, which is still a backup.
            cli(&["switchover", &cluster.address(to), "--to", &format!("n{to}")]).success();
            assert_eq!(cluster.primary(), to);
            cluster.wait_ready();
        }
        cluster.admin("switchover", &["--to", "stranger"]).failure();
        cluster.admin("switchover", &[]).success();
        assert_ne!(cluster.primary(), 0);
        drop(stop);
        counter.join().unwrap()
    });
    assert_eq!(cluster.connect_primary().ask("GET n").int(), count);
}

#[test]
fn a_sound_primary_is_not_rebuilt() {
    let cluster = Cluster::start(3);
    let refusal = cluster.admin("rebuild", &[&format!("n{}", cluster.primary())]).failure();
    assert!(refusal.contains("switch over first"), "{refusal}");
}

#[test]
fn members_come_and_go_while_the_cluster_runs() {
    let mut cluster = Cluster::start(3);
    cluster.connect_primary().ask("SET a 1");
    cluster.admin("member add", &[&cluster.member(1)]).failure();
    cluster.admin("member add", &[&cluster.member(3)]).success();
    cluster.start_node(3);
    cluster.wait_ready();
    assert_eq!(cluster.connect(3).ask("GET a"), "1");
    assert_says(&cluster.admin("verify", &[]).success(), "All 4");

    cluster.admin("member remove", &["stranger"]).failure();
    cluster.admin("member remove", &["n0"]).failure();
    cluster.admin("member remove", &["n1"]).success();
    cluster.kill(1);
    assert_says(&cluster.admin("verify", &[]).success(), "All 3");
    cluster.admin("switchover", &["--to", "n3"]).success();
    assert_eq!(cluster.connect(3).ask("INCR a"), "2");
}

#[test]
fn an_address_that_cannot_be_meant_is_refused() {
    let cluster = Cluster::start(2);
    let add = |member: &str| cli(&["member", "add", &cluster.address(0), member]).failure();
    for member in ["n2=:7100", "n2=http://localhost:7100", "n2=127.0.1:7100", "n2=localhost:0"] {
        assert!(add(member).contains("is not HOST:PORT"));
    }
    assert!(add(&cluster.member(1).replace("n1=", "n2=")).contains("the address of n1"));
    let refusal =
        crate::common::run(cluster.node_command(1).args(["--advertise", "localhost"])).failure();
    assert!(refusal.contains("is not HOST:PORT"));
}
