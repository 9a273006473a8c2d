//! Passwords and TLS on both sides of `abreast import`, and for `abreast export` and `abreast backup`.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};

use crate::common::redis::Redis;
use crate::common::{abreast, run, wait_until};
use crate::guarded;
use crate::tls::Certificates;

#[test]
fn data_goes_in_and_out_with_passwords_and_tls_on_both_sides() {
    let mut cluster = guarded(2);
    let [ours, theirs] =
        ["ours", "theirs"].map(|it| Certificates::new(cluster.dir(), it, "127.0.0.1"));
    cluster.options.extend(ours.options().into_iter().chain(["--tls".into()]));
    (0..2).for_each(|node| cluster.start_node(node));
    let (address, node) = (cluster.ports.client(7), cluster.address(1));
    let Certificates { authority, certificate, key } = &theirs;
    let port = address.port().to_string();
    let tls = [
        "--tls-port",
        &port,
        "--tls-ca-cert-file",
        authority,
        "--tls-cert-file",
        certificate,
        "--tls-key-file",
        key,
    ];
    let redis = Redis::start(&cluster, 8, None, &tls);
    let mut client = redis.connect();
    let users = [
        "ACL SETUSER replica on >p@ss +psync +replconf",
        "ACL SETUSER reader on >p@ss ~* +@all -@admin",
    ];
    assert_eq!(client.pipeline(&[users[0], users[1], "SET a 1"]), "[OK OK OK]");

    let command = |words: &[&str], user: &str| {
        let mut command = abreast();
        command.args(words).args(["--tls", "--tls-ca", &ours.authority, "--user", user]);
        command.env("ABREAST_PASSWORD", format!("sesame-{}", &user[..1]));
        command
    };
    let import = |login: &str, user| {
        let mut command =
            command(&["import", &format!("rediss://{login}{address}"), &node, "--flush"], user);
        command.args(["--source-ca", authority, "--source-cert", certificate, "--source-key", key]);
        command
    };
    let file = cluster.dir().join("export.rdb");
    let export = |user| run(&mut command(&["export", &node, file.to_str().unwrap()], user));
    wait_until("the cluster serves", || export("ann").status.success());
    assert!(export("wes").failure().contains("no permissions"));
    for (mut refused, complaint) in [
        (import("reader:p%40ss@", "wes"), "no permissions"),
        (import("reader:wrong-one@", "ann"), "invalid username-password"),
    ] {
        let said = run(&mut refused).failure();
        assert!(said.contains(complaint) && !said.contains("wrong-one"), "{said}");
    }
    let said =
        run(import("reader:p%40ss@", "ann").args(["--source-ca", &ours.authority])).failure();
    assert!(said.contains("certificate"), "{said}");
    assert!(run(&mut import("reader:p%40ss@", "ann")).success().contains("Imported 1 keys"));

    let mut follow = import("replica@", "ann");
    follow.arg("--follow").env("ABREAST_SOURCE_PASSWORD", "p@ss").stdout(Stdio::piped());
    let mut follower = follow.spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let has_begun = lines.any(|line| line.unwrap().starts_with("following"));
    let replies = client.pipeline(&["INCR a", "WAIT 1 50000"]);
    kill_process(Pid::from_child(&follower), Signal::INT).unwrap();
    assert!(follower.wait().unwrap().success() && has_begun && replies == "[2 1]");
    export("ann").success();
    assert_eq!(Redis::start(&cluster, 6, Some(&file), &[]).connect().ask("GET a"), "2");
}

#[test]
fn only_an_administrator_follows_the_log_and_it_goes_over_tls() {
    let mut cluster = guarded(2);
    let ours = Certificates::new(cluster.dir(), "ours", "127.0.0.1");
    cluster.options.extend(ours.options().into_iter().chain(["--tls".into()]));
    (0..2).for_each(|node| cluster.start_node(node));
    let command = |name: &str, user: &str, password: &str| {
        let mut command = abreast();
        command.args([
            name,
            &cluster.address(1),
            "--tls",
            "--tls-ca",
            &ours.authority,
            "--user",
            user,
        ]);
        if name == "backup" {
            command.arg(cluster.dir().join("backup")).arg("--follow");
        }
        command.env("ABREAST_PASSWORD", password);
        command
    };
    wait_until("the cluster serves", || {
        run(&mut command("verify", "ann", "sesame-a")).status.success()
    });
    assert!(run(&mut command("backup", "wes", "sesame-w")).failure().contains("no permissions"));
    assert!(run(&mut command("backup", "ann", "wrong")).failure().contains("invalid username"));
    let mut follower = command("backup", "ann", "sesame-a").stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let has_begun = lines.any(|line| line.unwrap().starts_with("Following"));
    kill_process(Pid::from_child(&follower), Signal::INT).unwrap();
    assert!(follower.wait().unwrap().success() && has_begun);
}
