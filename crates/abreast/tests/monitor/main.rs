//! What an operator sees: `status`, the HTTP port, and the dashboard in a real browser.

mod browser;
#[path = "../common/mod.rs"]
mod common;

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use browser::Browser;
use common::{Cluster, cli, eventually, run, wait_until};

/// The status code and the body.
fn request(cluster: &Cluster, node: usize, line: &str) -> (u16, String) {
    let mut socket = TcpStream::connect(cluster.ports.http(node)).unwrap();
    socket.write_all(format!("{line} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head.split(' ').nth(1).unwrap().parse().unwrap(), body.to_owned())
}

/// The checks that a node passes.
fn passed(cluster: &Cluster, node: usize) -> Vec<&'static str> {
    let passes = |path: &&str| request(cluster, node, &format!("GET /{path}")).0 == 200;
    ["health", "ready", "primary", "backup"].into_iter().filter(passes).collect()
}

fn metric(cluster: &Cluster, node: usize, name: &str) -> Option<f64> {
    let (_, text) = request(cluster, node, "GET /metrics");
    text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
}

#[test]
fn the_checks_follow_a_failover_and_fail_on_a_node_that_is_left_alone() {
    let mut cluster = Cluster::start(3);
    let old = cluster.primary();
    assert_eq!(passed(&cluster, old), ["health", "ready", "primary"]);
    assert_eq!(passed(&cluster, cluster.backups()[0]), ["health", "ready", "backup"]);
    assert_eq!(request(&cluster, old, "POST /primary").0, 405);

    cluster.kill(old);
    let (new, backup) = (cluster.primary(), cluster.backups()[0]);
    assert_eq!(passed(&cluster, new), ["health", "ready", "primary"]);
    cluster.kill(new);
    wait_until("the last node is not ready", || passed(&cluster, backup) == ["health"]);
    assert!(request(&cluster, backup, "GET /ready").1.contains("up to date"));
}

#[test]
fn status_and_metrics_show_the_last_write() {
    let cluster = Cluster::start(2);
    let (primary, backup) = (cluster.primary(), cluster.backups()[0]);
    let (mut writer, mut reader) = (cluster.connect(primary), cluster.connect(backup));
    let writes_counted = || {
        let name = |cause| format!("abreast_write_{cause}_wait_seconds_count");
        let count = |cause| metric(&cluster, primary, &name(cause)).unwrap();
        ["lock", "disk", "admission", "commit"].map(count)
    };
    let (counted_before, mut position) = (writes_counted(), 0);
    for _ in 0..10 {
        position = writer.pipeline(&["INCR n", "POSITION"]).list()[1].int();
        reader.ask(&format!("AT {position} 60000 GET n")).list();
        let status = cli(&["status", "--json", &cluster.address(backup)]).success();
        let status: serde_json::Value = serde_json::from_str(&status).unwrap();
        for node in [primary, backup] {
            assert!(status["members"][node]["readable"].as_i64() >= Some(position), "{status}");
        }
    }
    for (node, is_primary) in [(primary, 1.0), (backup, 0.0)] {
        let readable = || metric(&cluster, node, "abreast_readable_position");
        wait_until("the metrics catch up", || readable() >= Some(position as f64));
        assert_eq!(metric(&cluster, node, "abreast_primary"), Some(is_primary));
        assert_eq!(metric(&cluster, node, "abreast_client_memory_bytes"), Some(0.0));
        for name in [
            "abreast_throttled_by{cause=\"backup_store\"}",
            "abreast_store_bottleneck{cause=\"compaction\"}",
            "abreast_replay_slowed",
        ] {
            assert_eq!(metric(&cluster, node, name), Some(0.0), "{name}");
        }
    }
    assert_eq!(writes_counted(), counted_before.map(|count| count + 10.0));
    assert!(metric(&cluster, primary, "abreast_write_commit_wait_seconds_sum") > Some(0.0));
}

#[test]
fn the_dashboard_shows_a_failover_and_says_when_its_node_has_gone() {
    let mut cluster = Cluster::start(3);
    let (old, watched) = (cluster.primary(), cluster.backups()[1]);
    let mut page = Browser::open(&format!("http://{}", cluster.ports.http(watched)));
    let mut shows = |id: &str, text: &str| {
        wait_until(&format!("#{id} shows {text}"), || page.text(id).contains(text));
    };
    shows("primary", &format!("n{old}"));
    // Were this taken for HTML, its tags would not be shown.
    cluster.connect(old).pipeline(&vec!["INCR <b>hot</b>"; 5000]);
    shows("hot", "<b>hot</b>");
    cluster.admin("verify", &[]).success();
    shows("digest", "Identical");

    cluster.kill(old);
    shows("failovers", &format!("n{} took over from n{old}", cluster.primary()));
    shows("nodes", "Unreachable");
    cluster.kill(watched);
    shows("lost", &format!("n{watched} has not answered"));
    cluster.start_all();
    wait_until("the page recovers", || page.text("lost").is_empty());

    for chart in ["rate-chart", "lag-chart"] {
        let pen = format!("document.getElementById('{chart}').getContext('2d')");
        let inked = format!("{pen}.getImageData(0, 0, 300, 150).data.some((byte) => byte)");
        assert!(eventually("the chart is read", || page.evaluate(&inked).as_bool()));
    }
}

#[test]
fn the_metrics_and_info_show_the_same_counts() {
    let cluster = Cluster::start(2);
    let (primary, mut client) = (cluster.primary(), cluster.connect_primary());
    client.pipeline(&["SET a 1", "STRLEN a", "STRLEN b", "SADD a x"]);
    let info = client.ask("INFO");
    for (field, name) in [
        ("read_requests", "abreast_read_duration_seconds_count"),
        ("write_requests", "abreast_write_duration_seconds_bucket{le=\"+Inf\"}"),
        ("keyspace_hits", "abreast_keyspace_hits_total"),
        ("keyspace_misses", "abreast_keyspace_misses_total"),
    ] {
        assert_ne!(info.field(field), "0");
        assert_eq!(metric(&cluster, primary, name), info.field(field).parse().ok(), "{name}");
    }
    let metric = |name| metric(&cluster, primary, name);
    assert_eq!(metric("abreast_commands_total{command=\"strlen\"}"), Some(2.0));
    assert_eq!(metric("abreast_errors_total{code=\"WRONGTYPE\"}"), Some(1.0));
    assert_eq!(metric("abreast_errors_total{code=\"UNCERTAIN\"}"), Some(0.0));
    wait_until("the disk has been measured", || metric("abreast_disk_free_bytes") > Some(0.0));
}

#[test]
fn redis_cli_finds_the_largest_key_and_the_hottest() {
    let cluster = Cluster::start(2);
    let (port, mut client) =
        (cluster.ports.client(cluster.primary()).port(), cluster.connect_primary());
    client.pipeline(&["MSET hot 1 cold 1", "SETRANGE large 100000 x"]);
    client.pipeline(&vec!["GET hot"; 5000]);
    let summary = |option: &str, start: &str| {
        let printed = run(Command::new("redis-cli").args(["-p", &port.to_string(), option]));
        printed.success().lines().find(|line| line.starts_with(start)).unwrap().to_owned()
    };
    assert!(summary("--memkeys", "Biggest string found").contains("large"));
    assert!(summary("--hotkeys", "hot key found").replace('"', "").ends_with("keyname: hot"));
}

#[test]
fn the_dashboard_shows_traffic_with_a_password_in_its_url() {
    let mut cluster = Cluster::create(2);
    cluster.environment.push(("ABREAST_PASSWORD".into(), "sesame".into()));
    cluster.environment.push(("ABREAST_PEER_SECRET".into(), "sesame-for-the-peers".into()));
    cluster.login = Some(vec!["sesame".to_owned()]);
    cluster.start_all();
    let (primary, mut client) = (cluster.primary(), cluster.connect_primary());
    let mut page = Browser::open(&format!("http://default:sesame@{}", cluster.ports.http(primary)));
    for (id, text) in [("commands", "strlen"), ("errors", "WRONGTYPE"), ("disk", "iB")] {
        wait_until(&format!("#{id} shows {text}"), || {
            client.pipeline(&["SET a 1", "STRLEN a", "LLEN a"]);
            page.text(id).contains(text)
        });
    }
    assert_ne!(page.text("reads"), "0");
}

#[test]
fn an_old_primary_serves_no_reads_while_a_balancer_may_take_it_for_the_primary() {
    let cluster = Cluster::start(3);
    cluster.wait_acquainted();
    let began = std::time::Instant::now();
    assert_eq!(request(&cluster, 0, "GET /primary").0, 200);
    cluster.admin("switchover", &[]).success();
    wait_until("it is a backup to the balancer too", || {
        let is_backup = request(&cluster, 0, "GET /backup").0 == 200;
        let is_served = cluster.connect(0).ask("GET a") == "nil";
        assert!(began.elapsed().as_millis() >= 1500 || !is_backup && !is_served);
        is_backup && is_served
    });
}

#[test]
fn a_primary_that_is_stopped_cannot_be_restarted_while_a_balancer_may_take_it_for_the_primary() {
    let mut cluster = Cluster::start(3);
    let (primary, began) = (cluster.primary(), std::time::Instant::now());
    assert_eq!(request(&cluster, primary, "GET /primary").0, 200);
    assert!(cluster.terminate(primary).success());
    assert!(began.elapsed().as_millis() >= 1500);
}

#[test]
fn a_primary_that_was_killed_opens_no_port_while_a_balancer_may_take_it_for_the_primary() {
    let mut cluster = Cluster::start(3);
    let (primary, began) = (cluster.primary(), std::time::Instant::now());
    assert_eq!(request(&cluster, primary, "GET /primary").0, 200);
    cluster.kill(primary);
    cluster.start_node(primary);
    wait_until("it listens", || TcpStream::connect(cluster.ports.client(primary)).is_ok());
    assert!(began.elapsed().as_millis() >= 1500);
    cluster.wait_ready();
    assert!(!cluster.node_dir(primary).join("balanced").exists());
}

#[test]
fn a_primary_that_has_lost_its_folder_waits_for_balancers_too() {
    let mut cluster = Cluster::start(3);
    let (primary, began) = (cluster.primary(), std::time::Instant::now());
    assert_eq!(request(&cluster, primary, "GET /primary").0, 200);
    cluster.kill(primary);
    std::fs::remove_dir_all(cluster.node_dir(primary)).unwrap();
    cluster.start_node(primary);
    wait_until("it listens", || TcpStream::connect(cluster.ports.client(primary)).is_ok());
    assert!(began.elapsed().as_millis() >= 1500);
}
