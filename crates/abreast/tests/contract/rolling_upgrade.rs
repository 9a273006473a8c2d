//! Two builds in one cluster: this one, and the stand-in that `scripts/build-next-release.py` makes.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use crate::common::{Cluster, Connection, RaiseOnDrop, Value, cli, run, wait_until};

const NODES: usize = 3;
const WRITERS: usize = 8;
const LONGEST_GAP: Duration = Duration::from_secs(1);

fn builds() -> (PathBuf, PathBuf) {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/build-next-release.py");
    (env!("CARGO_BIN_EXE_abreast").into(), run(&mut Command::new(script)).success().trim().into())
}

/// The steps of docs/upgrading.md, for one node.
fn restart_as(cluster: &mut Cluster, node: usize, program: &Path) {
    assert!(cluster.terminate(node).success());
    cluster.program = program.to_owned();
    cluster.start_all();
    wait_until("all are in the sync set", || {
        let status = cluster.admin("status", &[]).success();
        !status.contains("outside the sync set") && !status.contains("Trouble")
    });
}

/// Sends request 0, 1, … until `done`, each to node after node until one answers it with no error.
/// Returns the answers and the longest time between two.
fn keep_asking(
    nodes: &[std::net::SocketAddr],
    (done, answered): (&AtomicBool, &AtomicUsize),
    request: impl Fn(usize) -> String,
) -> (Vec<Value>, Duration) {
    let (mut answers, mut gap, mut last) = (Vec::new(), Duration::ZERO, Instant::now());
    for mut connection in nodes.iter().cycle().map(|node| Connection::open(*node)) {
        while let Ok(connection) = &mut connection
            && !done.load(Ordering::Relaxed)
            && let Ok(answer) = connection.try_ask(&request(answers.len()))
            && answer.code().is_empty()
        {
            answers.push(answer);
            answered.fetch_add(1, Ordering::Relaxed);
            gap = gap.max(std::mem::replace(&mut last, Instant::now()).elapsed());
        }
        if done.load(Ordering::Relaxed) {
            break;
        }
        std::thread::sleep(Duration::from_millis(5));
    }
    (answers, gap.max(last.elapsed()))
}

/// Upgrades two nodes, takes one back, and then upgrades them all. Each build leads the other.
fn upgrade(cluster: &mut Cluster, (old, new): (&Path, &Path), let_load_run: impl Fn()) {
    for (node, program) in [(2, new), (0, new), (2, old), (1, new)] {
        restart_as(cluster, node, program);
        let_load_run();
        cluster.admin("switchover", &["--to", &format!("n{node}")]).success();
        let_load_run();
        let refusal = cluster.admin("finish-upgrade", &[]).failure();
        assert!(refusal.contains("last started with an earlier version"), "{refusal}");
    }
    assert!(cluster.admin("status", &[]).success().contains("still on the earlier version: n2."));
    restart_as(cluster, 2, new);
    wait_until("status offers to finish", || {
        cluster.admin("status", &[]).success().contains("Run `abreast finish-upgrade`")
    });
    cluster.admin("finish-upgrade", &[]).success();
    assert!(!cluster.admin("status", &[]).success().contains("Upgrade:"));
    let_load_run();
}

#[test]
fn an_upgrade_under_load_loses_no_write_and_stops_nobody_for_a_second() {
    let (old, new) = builds();
    // In memory, so that the gaps are the upgrade's and not a busy disk's.
    let mut cluster = Cluster::create_in("/dev/shm".as_ref(), NODES);
    cluster.start_all();
    let nodes = Vec::from_iter((0..NODES).map(|node| cluster.ports.client(node)));
    let (done, writes, reads) = (AtomicBool::new(false), AtomicUsize::new(0), AtomicUsize::new(0));
    let (written, (_, read_gap)) = std::thread::scope(|scope| {
        let (nodes, done, writes, stop) = (&nodes, &done, &writes, RaiseOnDrop(&done));
        let writers = Vec::from_iter((0..WRITERS).map(|writer| {
            let add = move |number| format!("SADD numbers:{writer} {number}");
            scope.spawn(move || keep_asking(nodes, (done, writes), add))
        }));
        let reader = scope.spawn(|| keep_asking(nodes, (done, &reads), |_| "DBSIZE".into()));
        upgrade(&mut cluster, (&old, &new), || {
            let goal = writes.load(Ordering::Relaxed) + 2000;
            wait_until("writes go on", || writes.load(Ordering::Relaxed) >= goal);
        });
        drop(stop);
        (Vec::from_iter(writers.into_iter().map(|it| it.join().unwrap())), reader.join().unwrap())
    });

    cluster.admin("verify", &[]).success();
    let mut primary = cluster.connect_primary();
    for (writer, (answers, gap)) in written.iter().enumerate() {
        // The write after the last acknowledged one may have been saved too.
        primary.ask(&format!("SREM numbers:{writer} {}", answers.len()));
        assert_eq!(primary.ask(&format!("SCARD numbers:{writer}")).int(), answers.len() as i64);
        println!("writer {writer}: {} writes, at most {gap:?} apart", answers.len());
        assert!(*gap < LONGEST_GAP);
    }
    println!("{reads:?} reads, at most {read_gap:?} apart");
    assert!(read_gap < LONGEST_GAP);
}

#[test]
fn the_old_build_reads_everything_until_the_upgrade_is_finished_and_is_refused_afterwards() {
    let (old, new) = builds();
    let mut cluster = Cluster::start(NODES);
    assert_eq!(cluster.connect_primary().ask("SET a 1"), "OK");
    (0..NODES).for_each(|node| restart_as(&mut cluster, node, &new));
    let archive_and_check_with_old_build = |cluster: &Cluster, name: &str| {
        let folder = cluster.dir().join(name);
        run(Command::new(&new).args(["backup", &cluster.address(1)]).arg(&folder)).success();
        cli(&["check-backup", folder.to_str().unwrap()])
    };
    archive_and_check_with_old_build(&cluster, "before").success();
    cluster.admin("finish-upgrade", &[]).success();
    let refusal = archive_and_check_with_old_build(&cluster, "after").failure();
    assert!(refusal.contains("a later version of Abreast wrote it"), "{refusal}");

    // The coordinator refuses it at first, and once the node has started again its folder does too.
    for reason in ["too new for this version", "a later version of Abreast wrote it"] {
        cluster.terminate(2);
        cluster.program = old.clone();
        let refusal = run(&mut cluster.node_command(2)).failure();
        assert!(refusal.contains(reason), "{refusal}");
        cluster.program = new.clone();
        cluster.start_all();
        assert_eq!(cluster.connect(2).ask("GET a"), "1");
    }
}
