//! Real `abreast` processes for integration tests.
//!
//! ```ignore
//! let cluster = Cluster::start(3);
//! assert_eq!(cluster.connect_primary().ask("SET a 1"), "OK");
//! ```

// Each test program uses a different part of this.
#![allow(dead_code, unreachable_pub, unused_imports)]

mod ports;
pub mod redis;
mod wire;

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

pub use ports::Ports;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
pub use wire::{Connection, Value};

/// How long anything may take. It is long because it only ends a test that has already failed.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// Asks until there is an answer.
#[track_caller]
pub fn eventually<T>(what: &str, mut ask: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(answer) = ask() {
            return answer;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Waits until `holds`.
#[track_caller]
pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    eventually(what, || holds().then_some(()));
}

/// Tells a test's other threads to stop, even if it panics.
pub struct RaiseOnDrop<'a>(pub &'a AtomicBool);

impl Drop for RaiseOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// The program under test.
pub fn abreast() -> Command {
    command_of(env!("CARGO_BIN_EXE_abreast").as_ref())
}

fn command_of(program: &Path) -> Command {
    let mut command = Command::new(program);
    // A node then dies with the thread that started it, even if the test is killed.
    command.env("ABREAST_STARTED_BY", std::process::id().to_string()).stdin(Stdio::null());
    command
}

/// How a program ended, and what it printed on both streams.
#[derive(Debug)]
pub struct Finished {
    pub status: ExitStatus,
    pub stdout: String,
    pub stderr: String,
}

impl Finished {
    /// Its output, given that it succeeded.
    #[track_caller]
    pub fn success(self) -> String {
        assert!(self.status.success(), "{}\n{}\n{}", self.status, self.stdout, self.stderr);
        self.stdout
    }

    /// Its complaint, given that it failed without crashing.
    #[track_caller]
    pub fn failure(self) -> String {
        assert!(self.status.code().is_some_and(|code| code != 0), "{self:?}");
        self.stdout + &self.stderr
    }
}

/// Runs any program to its end.
#[track_caller]
pub fn run(command: &mut Command) -> Finished {
    let output = command.output().unwrap_or_else(|e| panic!("cannot run {command:?}: {e}"));
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
    Finished { status: output.status, stdout, stderr }
}

/// Runs `abreast` to its end.
#[track_caller]
pub fn cli(args: &[&str]) -> Finished {
    run(abreast().args(args))
}

/// Nodes `n0`, `n1`, … in a temporary folder. Dropping it kills them, and in a failing test prints
/// the ends of their logs. A node lives no longer than the thread that started it.
pub struct Cluster {
    /// Given to each node that is started from now on. They override the defaults.
    pub options: Vec<String>,
    /// Likewise.
    pub environment: Vec<(String, String)>,
    /// The build that they run.
    pub program: PathBuf,
    /// The arguments of the `AUTH` that each connection from here starts with.
    pub login: Option<Vec<String>>,
    pub ports: Ports,
    /// Whether the nodes have a port for Redis Cluster's clients, in the place of Sentinel's.
    has_cluster_ports: bool,
    /// None while a node is not running.
    nodes: Vec<Option<Child>>,
    paused: Vec<usize>,
    dir: TempDir,
}

impl Cluster {
    /// Starts `size` nodes, and waits until they serve. The first is the primary.
    pub fn start(size: usize) -> Self {
        Self::start_with(size, &[])
    }

    /// The same, with more options for `abreast node`.
    pub fn start_with(size: usize, options: &[&str]) -> Self {
        let start = |_| {
            let mut cluster = Self::create(size);
            cluster.options = options.iter().map(|&option| option.to_owned()).collect();
            cluster.start_all();
            cluster
        };
        // It loses the first election if one of its syncs is stuck for seconds.
        (0..5).map(start).find(|cluster| cluster.primary() == 0).expect("n0 wins an election")
    }

    /// Starts nodes that serve Redis Cluster's clients, and waits until they know each other.
    pub fn start_with_cluster_ports(size: usize) -> Self {
        let mut cluster = Self::create(size);
        cluster.has_cluster_ports = true;
        cluster.start_all();
        cluster.wait_acquainted();
        cluster
    }

    /// Runs `abreast init`, and starts nothing.
    pub fn create(size: usize) -> Self {
        Self::create_in(&std::env::temp_dir(), size)
    }

    /// The same, with all its files under `parent`.
    pub fn create_in(parent: &Path, size: usize) -> Self {
        let (options, environment, login, paused) = Default::default();
        let (ports, dir) = (Ports::claim(), TempDir::new_in(parent).unwrap());
        let nodes = (0..size).map(|_| None).collect();
        let program = env!("CARGO_BIN_EXE_abreast").into();
        let cluster = Self {
            program,
            options,
            environment,
            login,
            ports,
            has_cluster_ports: false,
            nodes,
            paused,
            dir,
        };
        let members: Vec<_> = (0..size).map(|node| cluster.member(node)).collect();
        cli(&["init", "--coordinator", &cluster.coordinator(), "--members", &members.join(",")])
            .success();
        cluster
    }

    /// Starts the nodes that are not running, and waits until all serve.
    pub fn start_all(&mut self) {
        for node in 0..self.nodes.len() {
            if self.nodes[node].is_none() {
                self.start_node(node);
            }
        }
        self.wait_ready();
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    pub fn node_dir(&self, node: usize) -> PathBuf {
        self.dir().join(format!("n{node}"))
    }

    /// The disk space that a node's store takes. Its pool has holes, so a length would say little.
    pub fn store_bytes(&self, node: usize) -> u64 {
        let entries = fs::read_dir(self.node_dir(node).join("store")).unwrap().flatten();
        entries.flat_map(|entry| entry.metadata()).map(|file| 512 * file.blocks()).sum()
    }

    pub fn coordinator(&self) -> String {
        format!("file://{}", self.dir().join("coordinator").display())
    }

    /// `NAME=HOST:PORT`, as `init` and `member add` take it.
    pub fn member(&self, node: usize) -> String {
        format!("n{node}={}", self.ports.peer(node))
    }

    /// A node's client address.
    pub fn address(&self, node: usize) -> String {
        self.ports.client(node).to_string()
    }

    /// The command line that runs a node.
    pub fn node_command(&self, node: usize) -> Command {
        let mut command = command_of(&self.program);
        let extra = if self.has_cluster_ports { "--cluster-listen" } else { "--sentinel-listen" };
        command
            .args(["node", "--name", &format!("n{node}"), "--coordinator", &self.coordinator()])
            .args(["--listen", &self.address(node)])
            .args(["--peer-listen", &self.ports.peer(node).to_string()])
            .args([extra, &self.ports.sentinel(node).to_string()])
            .args(["--http-listen", &self.ports.http(node).to_string()])
            .args(["--memory", "256MiB", "--threads", "2", "--replay-threads", "2", "--dir"])
            .arg(self.node_dir(node))
            .args(&self.options)
            .envs(self.environment.iter().cloned());
        command
    }

    /// Starts a node, old or new, and does not wait for it.
    pub fn start_node(&mut self, node: usize) {
        self.nodes.resize_with(self.nodes.len().max(node + 1), || None);
        assert!(self.nodes[node].is_none(), "n{node} is running");
        let log = File::options().create(true).append(true).open(self.log_path(node)).unwrap();
        let mut command = self.node_command(node);
        command.stdout(log.try_clone().unwrap()).stderr(log);
        self.nodes[node] = Some(command.spawn().unwrap());
    }

    pub fn pid(&self, node: usize) -> Pid {
        Pid::from_child(self.nodes[node].as_ref().expect("the node is running"))
    }

    /// The most memory that a node has had resident, in bytes.
    pub fn peak_memory(&self, node: usize) -> u64 {
        let path = format!("/proc/{}/status", self.pid(node).as_raw_nonzero());
        let status = fs::read_to_string(path).unwrap();
        let kib = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1);
        kib.unwrap().parse::<u64>().unwrap() << 10
    }

    /// SIGKILL.
    pub fn kill(&mut self, node: usize) {
        self.end(node, Signal::KILL);
    }

    /// SIGTERM, and how the node exited.
    pub fn terminate(&mut self, node: usize) -> ExitStatus {
        self.end(node, Signal::TERM)
    }

    fn end(&mut self, node: usize, signal: Signal) -> ExitStatus {
        kill_process(self.pid(node), signal).unwrap();
        let child = self.nodes[node].as_mut().unwrap();
        let status = eventually("the node exits", || child.try_wait().unwrap());
        self.nodes[node] = None;
        self.paused.retain(|&paused| paused != node);
        status
    }

    /// SIGSTOP. It returns once every thread has stopped.
    pub fn pause(&mut self, node: usize) {
        kill_process(self.pid(node), Signal::STOP).unwrap();
        rustix::process::waitpid(Some(self.pid(node)), rustix::process::WaitOptions::UNTRACED)
            .unwrap();
        self.paused.push(node);
    }

    /// SIGCONT.
    pub fn resume(&mut self, node: usize) {
        kill_process(self.pid(node), Signal::CONT).unwrap();
        self.paused.retain(|&paused| paused != node);
    }

    /// The nodes that have been started, and are neither killed nor paused.
    pub fn running(&self) -> Vec<usize> {
        let runs = |node: &usize| self.nodes[*node].is_some() && !self.paused.contains(node);
        (0..self.nodes.len()).filter(runs).collect()
    }

    /// Waits until there is a primary and every running node serves reads.
    pub fn wait_ready(&self) {
        self.primary();
        for node in self.running() {
            wait_until(&format!("n{node} serves"), || self.serves(node, "EXISTS probe"));
        }
    }

    /// Waits until each node knows that all the others serve, which it hears a moment after they do.
    pub fn wait_acquainted(&self) {
        let others = self.nodes.len() - 1;
        for node in self.running() {
            let mut sentinel = Connection::open(self.ports.sentinel(node)).unwrap();
            let name = sentinel.ask("SENTINEL masters").list()[0].list()[1].to_string();
            for kind in ["replicas", "sentinels"] {
                wait_until(&format!("n{node} knows the {kind}"), || {
                    let known = sentinel.ask(&format!("SENTINEL {kind} {name}"));
                    known.list().len() == others && !known.to_string().contains("s_down")
                });
            }
        }
    }

    /// Waits until a running node takes writes, and says which.
    pub fn primary(&self) -> usize {
        // Deleting what is not there is a write that adds nothing to the log.
        let takes_writes = |&node: &usize| self.serves(node, "DEL probe");
        eventually("there is a primary", || self.running().into_iter().find(takes_writes))
    }

    /// The running nodes other than the primary.
    pub fn backups(&self) -> Vec<usize> {
        let primary = self.primary();
        self.running().into_iter().filter(|&node| node != primary).collect()
    }

    fn serves(&self, node: usize, request: &str) -> bool {
        let reply = self.try_connect(node).and_then(|mut connection| connection.try_ask(request));
        matches!(reply, Ok(Value::Int(_)))
    }

    fn try_connect(&self, node: usize) -> std::io::Result<Connection> {
        let mut connection = Connection::open(self.ports.client(node))?;
        if let Some(login) = &self.login {
            connection.try_ask(&format!("AUTH {}", login.join(" ")))?;
        }
        Ok(connection)
    }

    /// Connects to a node, waiting until it listens.
    pub fn connect(&self, node: usize) -> Connection {
        eventually("the node listens", || self.try_connect(node).ok())
    }

    pub fn connect_primary(&self) -> Connection {
        self.connect(self.primary())
    }

    pub fn connect_backup(&self) -> Connection {
        self.connect(self.backups()[0])
    }

    /// Runs `abreast COMMAND… ADDRESS MORE…` against the primary.
    pub fn admin(&self, command: &str, more: &[&str]) -> Finished {
        let address = self.address(self.primary());
        let mut program = abreast();
        program.args(command.split(' ')).arg(address).args(more);
        run(program.envs(self.environment.iter().cloned()))
    }

    fn log_path(&self, node: usize) -> PathBuf {
        self.dir().join(format!("n{node}.log"))
    }

    /// All that a node has printed, over all its runs.
    pub fn log(&self, node: usize) -> String {
        fs::read_to_string(self.log_path(node)).unwrap_or_default()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for child in self.nodes.iter_mut().flatten() {
            if let Ok(Some(status)) = child.try_wait() {
                eprintln!("a node had ended by itself: {status}");
            }
            let _ = child.kill().and_then(|()| child.wait());
        }
        if std::thread::panicking() {
            print_logs(self.dir());
        }
    }
}

/// Prints the end of each `.log` file in `dir`.
pub fn print_logs(dir: &Path) {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    for path in paths.filter(|path| path.extension().is_some_and(|end| end == "log")) {
        let log = fs::read_to_string(&path).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        eprintln!("--- {}\n{}", path.display(), lines[lines.len().saturating_sub(40)..].join("\n"));
    }
}
