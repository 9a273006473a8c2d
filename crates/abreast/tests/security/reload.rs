//! Users and certificates are replaced on running nodes.

use std::fs;

use rustix::process::{Signal, kill_process};

use crate::common::{Cluster, Connection, wait_until};
use crate::tls::Certificates;
use crate::{start_guarded, stranger, write};

fn status(cluster: &Cluster) -> String {
    cluster.admin("status", &[]).stdout
}

/// Waits until the primary's status has `text` for every member.
fn wait_for_trouble(cluster: &Cluster, text: &str) {
    wait_until(text, || status(cluster).matches(text).count() == cluster.running().len());
}

#[test]
fn users_are_reloaded_and_a_bad_file_changes_nothing() {
    let cluster = start_guarded(2, &[]);
    for signal in [Signal::HUP, Signal::USR1, Signal::USR2] {
        (0..2).for_each(|node| kill_process(cluster.pid(node), signal).unwrap());
    }
    let sign_in = |login: &str| {
        let mut client = stranger(&cluster);
        (client.ask(&format!("AUTH {login}")) == "OK").then_some(client)
    };
    let metrics_for_rae = || {
        let mut http = Connection::open(cluster.ports.http(0)).unwrap();
        let request = "GET /metrics HTTP/1.0\r\nAuthorization: Basic cmFlOnNlc2FtZS1y\r\n\r\n";
        http.queue_raw(request).read_to_end().unwrap()
    };
    let [mut demoted, mut kept, mut removed] =
        ["ann sesame-a", "wes sesame-w", "rae sesame-r"].map(|login| sign_in(login).unwrap());

    for (text, error) in [("", "it is empty"), ("zoe admin sesame-z\nann sesame-a", "line 2")] {
        write(cluster.dir(), "users", text);
        wait_for_trouble(&cluster, error);
        assert!(sign_in("ann sesame-a").is_some() && sign_in("zoe sesame-z").is_none());
        assert_eq!(stranger(&cluster).ask("GET a").code(), "NOAUTH");
        assert_eq!(removed.ask("PING"), "PONG");
    }
    wait_until("the metrics show it", || metrics_for_rae().contains("abreast_reload_failed 1"));

    let new = "\u{feff}zoe admin sesame-z\r\nann read-only sesame-a\r\nwes read-write sesame-w\r\n";
    write(cluster.dir(), "users", new);
    wait_until("the new user gets in", || sign_in("zoe sesame-z").is_some());
    assert!(sign_in("rae sesame-r").is_none());
    for client in [&mut demoted, &mut removed] {
        wait_until("its connection is closed", || client.try_ask("PING").is_err());
    }
    assert_eq!(kept.ask("PING"), "PONG");
    wait_until("HTTP refuses the removed user", || metrics_for_rae().contains(" 401 "));
    wait_until("the trouble is over", || !status(&cluster).contains("stay in use"));
    assert!(!cluster.log(0).contains("sesame"));
}

fn install(new: &Certificates, used: &Certificates) {
    fs::copy(&new.authority, &used.authority).unwrap();
    fs::copy(&new.certificate, &used.certificate).unwrap();
    fs::copy(&new.key, &used.key).unwrap();
}

fn cluster_with_certificates_until(year: i32, tls: &str) -> (Cluster, Certificates) {
    let mut cluster = Cluster::create(3);
    let used = Certificates::dated(cluster.dir(), "used", "127.0.0.1", 2000..year);
    cluster.options.extend(used.options().into_iter().chain([tls.into()]));
    (cluster, used)
}

#[test]
fn bad_certificates_are_refused_and_new_ones_carry_a_failover() {
    let (mut cluster, used) = cluster_with_certificates_until(4000, "--tls=peers,http");
    cluster.start_all();
    let issue = |name, host, years| Certificates::dated(cluster.dir(), name, host, years);
    let [old, new, other] = ["old", "new", "other"].map(|it| issue(it, "127.0.0.1", 2000..4000));
    install(&used, &old);
    let shows = |expected: &Certificates| {
        let ask =
            |node| expected.exchange(cluster.ports.http(node), "GET /health HTTP/1.0\r\n\r\n");
        (0..3).all(|node| ask(node).is_ok())
    };
    for (bad, error) in [
        (issue("past", "127.0.0.1", 2000..2001), "has expired"),
        (issue("future", "127.0.0.1", 3000..4000), "is not valid yet"),
        (issue("misnamed", "elsewhere.example", 2000..4000), "not valid for name"),
        (Certificates { key: other.key, ..new.clone() }, "is not the key of"),
        (Certificates { authority: other.authority, ..new.clone() }, "UnknownIssuer"),
    ] {
        install(&bad, &used);
        wait_for_trouble(&cluster, error);
        assert!(shows(&old));
    }
    install(&new, &used);
    wait_until("all show the new certificate", || shows(&new));
    cluster.wait_ready();
    cluster.kill(cluster.primary());
    wait_until("writes resume", || cluster.connect_primary().ask("SET a 1") == "OK");
}

#[test]
fn expired_certificates_are_refused_and_reported_until_they_are_renewed() {
    let (mut cluster, used) = cluster_with_certificates_until(2001, "--tls=peers");
    (0..3).for_each(|node| cluster.start_node(node));
    wait_until("peers refuse them", || cluster.log(0).contains("certificate expired"));
    let status = || crate::common::cli(&["status", &cluster.address(0)]).stdout;
    wait_until("the status says so", || status().contains("used.pem has expired"));
    let has_metric = |line: &str| {
        let scrape = Connection::open(cluster.ports.http(0))
            .and_then(|mut http| http.queue_raw("GET /metrics HTTP/1.0\r\n\r\n").read_to_end());
        scrape.is_ok_and(|text| text.lines().any(|it| it == line))
    };
    wait_until("the metrics say so", || has_metric("abreast_certificate_expiring 1"));
    assert!(has_metric("abreast_certificate_expiry_seconds 978307200"));

    install(&Certificates::new(cluster.dir(), "new", "127.0.0.1"), &used);
    wait_until("writes begin", || cluster.connect_primary().ask("SET a 1") == "OK");
    wait_until("the warning ends", || has_metric("abreast_certificate_expiring 0"));
}
