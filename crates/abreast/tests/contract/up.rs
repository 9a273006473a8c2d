//! `abreast up`.

use std::fs::{self, File};
use std::net::TcpListener;
use std::process::{Child, Command, ExitStatus};
use std::sync::atomic::{AtomicI64, Ordering};
use std::thread::scope;

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::common::{Connection, Ports, abreast, cli, eventually, print_logs, run, wait_until};

/// A folder and ports to run `up` on, again and again.
struct Site {
    dir: TempDir,
    ports: Ports,
    /// For `up` itself.
    options: Vec<&'static str>,
    up: Option<Child>,
}

impl Site {
    fn new() -> Self {
        Self { ports: Ports::claim(), dir: TempDir::new().unwrap(), options: Vec::new(), up: None }
    }

    fn command(&self) -> Command {
        let mut command = abreast();
        command.args(["up", "--port", &self.ports.client(0).port().to_string(), "--dir"]);
        command
            .arg(self.dir.path())
            .args(&self.options)
            .args("-- --memory 32MiB --threads 2 --replay-threads 2".split(' '));
        command
    }

    fn launch(&mut self) {
        let output = File::create(self.dir.path().join("up.log")).unwrap();
        let mut command = self.command();
        self.up = Some(command.stdout(output.try_clone().unwrap()).stderr(output).spawn().unwrap());
    }

    fn start(&mut self) {
        self.launch();
        wait_until("it is up", || self.output().contains("redis-cli"));
    }

    fn output(&self) -> String {
        fs::read_to_string(self.dir.path().join("up.log")).unwrap()
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(self.up.as_ref().unwrap()), signal).unwrap();
    }

    fn exit_status(&mut self) -> ExitStatus {
        eventually("it exits", || self.up.as_mut().unwrap().try_wait().unwrap())
    }

    fn connect(&self, node: usize) -> Connection {
        Connection::open(self.ports.client(node)).unwrap()
    }

    /// Connects to where `up` said that the primary is.
    fn connect_primary(&self) -> Connection {
        let suggests = |node: &usize| {
            self.output().contains(&format!("-p {}", self.ports.client(*node).port()))
        };
        self.connect((0..4).find(suggests).unwrap())
    }

    fn pid(&self, node: usize) -> Pid {
        Pid::from_raw(self.connect(node).ask("INFO").field("process_id").parse().unwrap()).unwrap()
    }

    fn is_silent(&self) -> bool {
        (0..4).all(|node| Connection::open(self.ports.client(node)).is_err())
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        if let Some(up) = &mut self.up {
            let _ = up.kill().and_then(|()| up.wait());
        }
        if std::thread::panicking() {
            print_logs(self.dir.path());
        }
    }
}

#[test]
fn up_runs_four_nodes_until_it_is_stopped_and_finds_its_data_again() {
    let mut site = Site::new();
    for (run_number, signal) in [Signal::TERM, Signal::INT, Signal::KILL].into_iter().enumerate() {
        site.start();
        assert_eq!(site.connect_primary().ask("INCR runs").int(), run_number as i64 + 1);
        (0..4).for_each(|node| assert_eq!(site.connect(node).ask("GET none"), "nil"));
        site.signal(signal);
        if signal != Signal::KILL {
            assert!(site.exit_status().success() && site.is_silent());
        }
    }
    wait_until("the nodes follow it", || site.is_silent());
}

#[test]
fn up_puts_each_node_in_its_zone_and_remembers_them() {
    let mut site = Site::new();
    site.options = vec!["--zones=a,b", "--backups=3"];
    assert!(run(&mut site.command()).failure().contains("--zones must list 4 names"));
    for options in [vec!["--zones=a,b,c"], Vec::new()] {
        site.options = options;
        site.start();
        let status = cli(&["status", "--json", &site.ports.client(0).to_string()]).success();
        let status: serde_json::Value = serde_json::from_str(&status).unwrap();
        let zones = status["members"].as_array().unwrap().iter().map(|member| &member["zone"]);
        assert_eq!(Vec::from_iter(zones), ["a", "b", "c"]);
        site.signal(Signal::TERM);
        assert!(site.exit_status().success());
    }
}

/// B255
#[test]
fn up_says_why_a_copy_of_a_killed_cluster_waits() {
    let mut site = Site::new();
    site.start();
    assert_eq!(site.connect_primary().ask("SET a 1"), "OK");
    site.signal(Signal::KILL);
    site.exit_status();
    wait_until("the nodes follow it", || site.is_silent());
    let original = std::mem::replace(&mut site.dir, TempDir::new().unwrap());
    run(Command::new("cp").arg("-a").arg(original.path().join(".")).arg(site.dir.path())).success();

    site.launch();
    wait_until("it says why", || site.output().contains("copies of their folders"));
    cli(&["accept-loss", &site.ports.client(0).to_string(), "--yes"]).success();
    wait_until("it is up", || site.output().contains("redis-cli"));
    assert_eq!(site.connect_primary().ask("GET a"), "1");
}

#[test]
fn up_reports_a_dead_node_and_leaves_it_dead() {
    let mut site = Site::new();
    site.start();
    assert!(run(&mut site.command()).failure().contains("in use"));
    kill_process(site.pid(3), Signal::KILL).unwrap();
    wait_until("it says so", || site.output().contains("n3 has stopped"));
    assert_eq!(site.connect_primary().ask("SET a 1"), "OK");
    assert!(Connection::open(site.ports.client(3)).is_err());
}

#[test]
fn up_leaves_out_a_removed_member_and_keeps_the_ports_of_the_others() {
    let mut site = Site::new();
    site.start();
    assert_eq!(site.connect_primary().ask("SET a 1"), "OK");
    cli(&["member", "remove", &site.ports.client(0).to_string(), "n1"]).success();
    site.signal(Signal::TERM);
    site.exit_status();

    site.start();
    assert_eq!(site.connect_primary().ask("GET a"), "1");
    assert!(Connection::open(site.ports.client(1)).is_err());
    assert_eq!(site.connect(3).ask("SENTINEL myid"), "n3");
}

#[test]
fn up_says_which_port_is_in_use_and_leaves_nothing_running() {
    let site = Site::new();
    // It stays open, since a child that another test is forking would keep it so for a moment anyway.
    let _taken = TcpListener::bind(site.ports.client(2)).unwrap();
    let complaint = run(&mut site.command()).failure();
    assert!(complaint.contains(&site.ports.client(2).to_string()), "{complaint}");
    assert!([0, 1, 3].iter().all(|node| Connection::open(site.ports.client(*node)).is_err()));
}

/// Appends to a list and counts, in one block, until the node dies.
fn append(mut primary: Connection, writer: usize, acknowledged: &AtomicI64) {
    let push = format!("RPUSH list:{writer} {}", "x".repeat(1000));
    loop {
        for _ in 0..50 {
            primary
                .queue("MULTI")
                .queue(&push)
                .queue(&format!("INCR count:{writer}"))
                .queue("EXEC");
        }
        for _ in 0..50 {
            let Ok(reply) = (0..3)
                .try_for_each(|_| primary.try_receive().map(drop))
                .and_then(|()| primary.try_receive())
            else {
                return;
            };
            if reply.code().is_empty() {
                acknowledged.store(reply.list()[1].int(), Ordering::Relaxed);
            }
        }
    }
}

#[test]
fn killing_every_node_under_load_loses_no_acknowledged_write() {
    let mut site = Site::new();
    let acknowledged = [0; 4].map(AtomicI64::new);
    site.start();
    // The longer rounds reach past several checkpoints.
    for goal in [100, 3000, 6000] {
        let pids = [0, 1, 2, 3].map(|node| site.pid(node));
        scope(|threads| {
            for (writer, count) in acknowledged.iter().enumerate() {
                let primary = site.connect_primary();
                threads.spawn(move || append(primary, writer, count));
            }
            let reached = || acknowledged.iter().all(|count| count.load(Ordering::Relaxed) > goal);
            let waited = threads.spawn(move || wait_until("they have written", reached)).join();
            pids.into_iter().for_each(|pid| kill_process(pid, Signal::KILL).unwrap());
            waited.unwrap();
        });
        assert!(!site.exit_status().success());

        site.start();
        let mut primary = site.connect_primary();
        for (writer, count) in acknowledged.iter().enumerate() {
            let found = primary.ask(&format!("GET count:{writer}")).int();
            assert!(found >= count.load(Ordering::Relaxed), "{found} of {count:?}");
            assert_eq!(primary.ask(&format!("LLEN list:{writer}")).int(), found);
        }
    }
    cli(&["verify", &site.ports.client(0).to_string()]).success();
}
