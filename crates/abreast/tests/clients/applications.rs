//! Job queues run unmodified, each with its own worker program.

use std::path::PathBuf;
use std::process::Command;

use crate::common::{Cluster, Ports, run};
use crate::{LIBRARIES, in_repository, node, python};

fn script(name: &str) -> PathBuf {
    in_repository("crates/abreast/tests/clients/applications").join(name)
}

fn check(program: &mut Command) {
    let cluster = Cluster::start(2);
    let url = format!("redis://{}", cluster.address(cluster.primary()));
    run(program.env("REDIS_URL", url)).success();
}

#[test]
fn celery() {
    check(python().arg(script("with_celery.py")));
}

#[test]
fn rq() {
    check(python().arg(script("with_rq.py")));
}

#[test]
fn dramatiq() {
    check(python().arg(script("with_dramatiq.py")));
}

#[test]
fn huey() {
    check(python().arg(script("with_huey.py")));
}

#[test]
fn bullmq() {
    check(&mut node("applications/bullmq.js"));
}

#[test]
fn sidekiq() {
    check(Command::new("ruby").current_dir(&*LIBRARIES).arg(script("sidekiq.rb")));
}

#[test]
fn the_example_that_kills_the_primary_loses_no_job_and_grants_no_lock_twice() {
    for stall in ["0", "1"] {
        let (mut python, ports) = (python(), Ports::claim());
        python.arg(in_repository("examples/kill_the_primary.py"));
        python.args(["abreast", env!("CARGO_BIN_EXE_abreast"), "--stall", stall, "--port"]);
        run(python.arg(ports.client(0).port().to_string())).success();
    }
}
