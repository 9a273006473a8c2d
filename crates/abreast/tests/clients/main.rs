//! Real client libraries follow the primary from node to node, and so does our Python package.

mod applications;
#[path = "../common/mod.rs"]
mod common;
mod photos;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::{scope, sleep};
use std::time::Duration;

use common::{Cluster, run, wait_until};
use redis::sentinel::{SentinelClient, SentinelServerType};

#[derive(Clone, Copy, Debug)]
enum Fault {
    Switchover,
    Kill,
    /// Only a client with timeouts, or one that listens for news, gets away from this.
    Freeze,
}

const FAULTS: [Fault; 3] = [Fault::Switchover, Fault::Kill, Fault::Freeze];

/// Where the client libraries are, once installed.
static LIBRARIES: LazyLock<PathBuf> = LazyLock::new(|| {
    run(&mut Command::new(in_repository("scripts/install-test-clients.sh"))).success();
    in_repository("target/test-clients")
});

fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

fn python() -> Command {
    let mut python = Command::new(LIBRARIES.join("venv/bin/python"));
    python.env("PYTHONPATH", in_repository("clients/python")).env("PYTHONDONTWRITEBYTECODE", "1");
    python
}

/// Runs a script of this folder.
fn node(script: &str) -> Command {
    let mut node = Command::new("node");
    node.env("NODE_PATH", LIBRARIES.join("node_modules"));
    node.arg(in_repository("crates/abreast/tests/clients").join(script));
    node
}

/// Takes the role from one primary after another, and sees each time that `saved` goes on growing.
fn endure(cluster: &mut Cluster, faults: &[Fault], mut saved: impl FnMut() -> usize) {
    let mut see_progress = |when: &str| {
        let before = saved();
        wait_until(&format!("the client writes {when}"), || saved() > before + 20);
    };
    see_progress("at first");
    for fault in faults {
        let old = cluster.primary();
        match fault {
            Fault::Switchover => drop(cluster.admin("switchover", &[]).success()),
            Fault::Kill => cluster.kill(old),
            Fault::Freeze => cluster.pause(old),
        }
        assert_ne!(cluster.primary(), old);
        see_progress(&format!("after a {fault:?}"));
        if matches!(fault, Fault::Freeze) {
            cluster.resume(old);
        }
        cluster.start_all();
    }
}

/// Dropping it kills it.
struct Program(Child);

impl Drop for Program {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// A client that must not end, and the file that it prints to.
struct Running(Program, PathBuf);

impl Running {
    fn start(program: &mut Command, cluster: &Cluster) -> Self {
        let [output, errors] = ["output", "client.log"].map(|name| cluster.dir().join(name));
        program.stdout(File::create(&output).unwrap()).stderr(File::create(errors).unwrap());
        Self(Program(program.spawn().unwrap()), output)
    }

    /// The whole lines that it has printed so far.
    fn lines(&mut self) -> Vec<String> {
        let Self(Program(child), output) = self;
        assert_eq!(child.try_wait().unwrap(), None, "the client has ended");
        let text = fs::read_to_string(output).unwrap();
        text.split_inclusive('\n').filter_map(|l| Some(l.strip_suffix('\n')?.to_owned())).collect()
    }
}

/// Runs a program that takes the nodes' addresses, and prints a line for each member that it has
/// added to what `count` counts. Returns those lines.
fn follows(program: &mut Command, faults: &[Fault], count: &str) -> Vec<String> {
    let cluster = Cluster::start(3);
    follows_in(program.args([0, 1, 2].map(|node| cluster.address(node))), cluster, faults, count)
}

/// The same for a client of Redis Cluster.
fn follows_by_cluster_ports(program: &mut Command) {
    let cluster = Cluster::start_with_cluster_ports(3);
    program.args([0, 1, 2].map(|node| cluster.ports.cluster(node).to_string()));
    follows_in(program, cluster, &[Fault::Switchover, Fault::Kill], "SCARD numbers");
}

fn follows_in(
    program: &mut Command,
    mut cluster: Cluster,
    faults: &[Fault],
    count: &str,
) -> Vec<String> {
    let mut program = Running::start(program, &cluster);
    endure(&mut cluster, faults, || program.lines().len());
    let saved = program.lines();
    assert!(cluster.connect_primary().ask(count).int() >= saved.len() as i64);
    saved
}

fn redis_py_follows(protocol: &str) {
    let script = in_repository("crates/abreast/tests/clients/follow.py");
    follows(python().arg(script).arg(protocol), &FAULTS, "SCARD numbers");
}

#[test]
fn redis_py_follows_on_resp2() {
    redis_py_follows("2");
}

#[test]
fn redis_py_follows_on_resp3() {
    redis_py_follows("3");
}

#[test]
fn redis_pys_cluster_client_follows() {
    for protocol in ["2", "3"] {
        let script = in_repository("crates/abreast/tests/clients/follow_cluster.py");
        follows_by_cluster_ports(python().arg(script).arg(protocol));
    }
}

#[test]
fn the_cluster_client_of_ioredis_follows() {
    for package in ["ioredis5", "ioredis6"] {
        follows_by_cluster_ports(node("follow.js").args([package, "cluster"]));
    }
}

fn ioredis_follows(package: &str, options: &str, faults: &[Fault]) {
    follows(node("follow.js").args([package, options]), faults, "SCARD numbers");
}

#[test]
fn ioredis_5_follows_with_its_defaults() {
    ioredis_follows("ioredis5", "{}", &[Fault::Switchover, Fault::Kill]);
}

#[test]
fn ioredis_5_follows_with_the_documented_settings() {
    let options = r#"{"socketTimeout": 3000, "sentinelCommandTimeout": 1000,
        "autoResendUnfulfilledCommands": false, "commandTimeout": 5000}"#;
    ioredis_follows("ioredis5", options, &FAULTS);
}

#[test]
fn ioredis_6_follows_with_the_documented_settings() {
    let options = r#"{"failoverDetector": true, "sentinelCommandTimeout": 1000,
        "autoResendUnfulfilledCommands": false, "commandTimeout": 5000, "socketTimeout": 5000}"#;
    ioredis_follows("ioredis6", options, &FAULTS);
}

/// With no `socketTimeout`, only the announcement of a new primary gets it past a freeze.
#[test]
fn ioredis_6_leaves_a_frozen_primary_on_the_news() {
    let options = r#"{"failoverDetector": true, "sentinelCommandTimeout": 1000,
        "autoResendUnfulfilledCommands": false, "commandTimeout": 5000}"#;
    ioredis_follows("ioredis6", options, &FAULTS);
}

#[test]
fn node_redis_follows_with_its_defaults() {
    follows(&mut node("follow-node-redis.js"), &[Fault::Switchover, Fault::Kill], "SCARD numbers");
}

/// Its blocking Sentinel client has no timeouts, so it is not frozen.
#[test]
fn redis_rs_follows() {
    let mut cluster = Cluster::start(3);
    let sentinels =
        (0..3).map(|node| format!("redis://{}", cluster.ports.sentinel(node))).collect();
    let mut client =
        SentinelClient::build(sentinels, "abreast".into(), None, SentinelServerType::Master)
            .unwrap();
    let (saved, stop) = (AtomicUsize::new(0), AtomicBool::new(false));
    let mut add_numbers = || -> redis::RedisResult<()> {
        let mut primary = client.get_connection()?;
        while !stop.load(Ordering::Relaxed) {
            let number = saved.load(Ordering::Relaxed) + 1;
            redis::pipe().atomic().sadd("numbers", number).exec(&mut primary)?;
            saved.store(number, Ordering::Relaxed);
        }
        Ok(())
    };
    scope(|threads| {
        threads.spawn(|| {
            while add_numbers().is_err() && !stop.load(Ordering::Relaxed) {
                sleep(Duration::from_millis(50));
            }
        });
        let _stop = common::RaiseOnDrop(&stop);
        endure(&mut cluster, &[Fault::Switchover, Fault::Kill], || saved.load(Ordering::Relaxed));
    });
    assert!(cluster.connect_primary().ask("SCARD numbers").int() >= saved.into_inner() as i64);
}

#[test]
fn the_album_example_always_sees_its_newest_picture() {
    let example = in_repository("clients/python/examples/album.py");
    let pages = follows(python().arg(example), &FAULTS, "ZCARD album:holiday:pictures");
    for (page, count) in pages.iter().zip(1..) {
        let is_right =
            page.starts_with(&format!("{count} ")) && page.ends_with(&format!(" {count}"));
        assert!(is_right, "page {count}: {page}");
    }
}

#[test]
fn the_python_package_passes_its_own_tests() {
    let mut python = python();
    let cluster = Cluster::start(3);
    cluster.wait_acquainted();
    python.env("ABREAST_NODES", [0, 1, 2].map(|node| cluster.address(node)).join(","));
    run(python.args(["-m", "unittest", "discover"]).arg(in_repository("clients/python/tests")))
        .success();
}

fn scripted(check: &str) {
    let (mut python, cluster) = (python(), Cluster::start(2));
    python.arg(in_repository("crates/abreast/tests/clients/scripted.py"));
    run(python.args([check, &cluster.address(cluster.primary())])).success();
}

#[test]
fn redis_pys_lock_is_held_by_one_at_a_time() {
    scripted("lock");
}

#[test]
fn redis_pys_client_side_cache_is_invalidated_on_the_primary_and_on_a_backup() {
    let (mut python, cluster) = (python(), Cluster::start(2));
    python.arg(in_repository("crates/abreast/tests/clients/cached.py"));
    run(python.args([cluster.address(0), cluster.address(1)])).success();
}

#[test]
fn django_redis_loses_no_increment() {
    scripted("django_incr");
}

#[test]
fn flask_limiter_lets_exactly_its_limit_through() {
    scripted("limiter");
}
