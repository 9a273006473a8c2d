//! A cluster of real processes on this machine, run only through the command line.

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};

use super::network::Network;
use super::{Coordinator, Setup};
use crate::record::wait_for;

struct Process {
    command: Command,
    log: PathBuf,
    running: Option<Child>,
    /// How long its log was when it first had good reason to log an error.
    excused_from: Option<usize>,
}

pub(crate) struct Cluster {
    binary: PathBuf,
    folder: PathBuf,
    pub(super) nodes: usize,
    pub(crate) addresses: Vec<SocketAddr>,
    /// As `init` takes them.
    pub(super) members: Vec<String>,
    pub(super) network: Network,
    /// The nodes, then etcd if it is used.
    processes: Vec<Process>,
    /// Processes that ended without being told to.
    exits: Vec<String>,
}

pub(super) fn name(node: usize) -> String {
    format!("n{node}")
}

/// On a loopback address of its own. A port alone could be taken while its node is down, and then
/// our clients would be talking to somebody else's cluster.
fn free_address() -> Result<SocketAddr> {
    let octet = || rand::random_range(1..255);
    Ok(TcpListener::bind((Ipv4Addr::new(127, octet(), octet(), octet()), 0))?.local_addr()?)
}

impl Cluster {
    pub(crate) fn create(setup: &Setup, folder: &Path) -> Result<Self> {
        let nodes = usize::from(setup.nodes);
        let mut cluster = Self {
            nodes,
            binary: setup.binary.clone(),
            folder: folder.to_owned(),
            addresses: Vec::new(),
            members: Vec::new(),
            network: Network::default(),
            processes: Vec::new(),
            exits: Vec::new(),
        };
        let etcd = free_address()?;
        let url = match setup.coordinator {
            Coordinator::Etcd => format!("etcd://{}/check", cluster.network.proxy(nodes, etcd)?),
            Coordinator::File => format!("file://{}", folder.join("coordinator").display()),
        };
        for node in 0..nodes {
            let (client, peer) = (free_address()?, free_address()?);
            cluster.members.push(format!("{}={}", name(node), cluster.network.proxy(node, peer)?));
            let mut command = Command::new(&setup.binary);
            command.args(["node", "--name", &name(node), "--coordinator", &url]);
            command.args(["--listen", &client.to_string(), "--peer-listen", &peer.to_string()]);
            command.args(["--memory", &setup.memory, "--replay", &setup.replay]);
            command.args(["--threads", "3", "--replay-threads", "3"]);
            command.arg("--dir").arg(cluster.disk(node)).args(&setup.node_options);
            cluster.addresses.push(client);
            cluster.add(command);
        }
        if setup.coordinator == Coordinator::Etcd {
            cluster.add(etcd_command(&cluster.disk(cluster.etcd()), etcd)?);
            cluster.start(cluster.etcd())?;
            wait_for("etcd to serve", || is_healthy(etcd).unwrap_or(false).then_some(()))?;
        }
        cluster.abreast(&[
            "init",
            "--coordinator",
            &url,
            "--members",
            &cluster.members.join(","),
        ])?;
        cluster.restore()?;
        Ok(cluster)
    }

    /// The number after the last node's.
    pub(super) fn etcd(&self) -> usize {
        self.nodes
    }

    /// Never, if the coordinator is a folder.
    pub(super) fn is_cut_off_from_etcd(&self, node: usize) -> bool {
        self.processes.len() > self.nodes && self.network.is_cut(node, self.etcd())
    }

    /// The name of a node, or of etcd.
    pub(super) fn name(&self, process: usize) -> String {
        if process == self.etcd() { "etcd".into() } else { name(process) }
    }

    fn add(&mut self, command: Command) {
        let log = self.folder.join(self.name(self.processes.len()) + ".log");
        self.processes.push(Process { command, log, running: None, excused_from: None });
    }

    pub(crate) fn disk(&self, node: usize) -> PathBuf {
        self.folder.join(self.name(node))
    }

    pub(super) fn start(&mut self, node: usize) -> Result<()> {
        let Process { command, log, running, .. } = &mut self.processes[node];
        if running.is_none() {
            let log = File::options().create(true).append(true).open(log)?;
            command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
            let child = self.network.spawn(node, command);
            *running = Some(child.with_context(|| format!("starting {command:?}"))?);
        }
        Ok(())
    }

    /// Shifts a node's time of day, but not its monotonic clock. The first shift takes effect at its
    /// next start, and later ones at once.
    pub(super) fn skew_clock(&mut self, node: usize, seconds: i64) -> Result<()> {
        let skew = self.folder.join("skew");
        let (source, library) = (skew.with_extension("c"), skew.with_extension("so"));
        if !library.exists() {
            fs::write(&source, include_str!("skew.c"))?;
            let mut compile = Command::new("cc");
            compile.args(["-shared", "-fPIC", "-o"]).args([&library, &source]);
            ensure!(compile.status().context("running cc")?.success(), "cc failed");
        }
        // In place, since the node has it mapped.
        let mut file = File::options().create(true).write(true).truncate(false).open(&skew)?;
        file.write_all(&seconds.to_ne_bytes())?;
        self.processes[node].command.env("LD_PRELOAD", library).env("CLOCK_SKEW_FILE", skew);
        Ok(())
    }

    /// Gives a node the right time of day from its next start on.
    pub(super) fn mend_clock(&mut self, node: usize) {
        self.processes[node].command.env_remove("LD_PRELOAD");
    }

    pub(super) fn signal(&self, node: usize, signal: Signal) -> Result<()> {
        if let Some(child) = &self.processes[node].running {
            kill_process(Pid::from_child(child), signal)?;
        }
        Ok(())
    }

    /// Kills these nodes at the same moment, as nearly as can be.
    pub(crate) fn kill(&mut self, nodes: &[usize]) -> Result<()> {
        self.note_exits();
        nodes.iter().try_for_each(|&node| self.signal(node, Signal::KILL))?;
        for &node in nodes {
            self.processes[node].running.take().map(|mut child| child.wait()).transpose()?;
        }
        Ok(())
    }

    /// Asks a node to stop, and requires that it does so cleanly.
    pub(super) fn terminate(&mut self, node: usize) -> Result<()> {
        self.signal(node, Signal::TERM)?;
        let running = &mut self.processes[node].running;
        let status = wait_for("a node to stop", || running.as_mut()?.try_wait().ok()?)?;
        *running = None;
        ensure!(status.success(), "{} stopped with {status}", self.name(node));
        Ok(())
    }

    /// Heals the network, wakes what is frozen and starts what is down.
    pub(crate) fn restore(&mut self) -> Result<()> {
        self.note_exits();
        self.network.heal();
        for node in (0..self.processes.len()).rev() {
            self.signal(node, Signal::CONT)?;
            self.start(node)?;
        }
        Ok(())
    }

    fn note_exits(&mut self) {
        for node in 0..self.processes.len() {
            let running = &mut self.processes[node].running;
            if let Some(status) = running.as_mut().and_then(|child| child.try_wait().ok()?) {
                *running = None;
                self.exits.push(format!("{} ended by itself ({status})", self.name(node)));
            }
        }
    }

    /// Every process that has ended by itself.
    pub(crate) fn exits(&mut self) -> &[String] {
        self.note_exits();
        &self.exits
    }

    pub(crate) fn process_id(&self, node: usize) -> Option<u32> {
        self.processes[node].running.as_ref().map(Child::id)
    }

    /// Allows a node to log errors from now on. It may meet damage long after that was done.
    pub(super) fn excuse_errors(&mut self, node: usize) -> Result<()> {
        let Process { log, excused_from, .. } = &mut self.processes[node];
        excused_from.get_or_insert(fs::metadata(log)?.len() as usize);
        Ok(())
    }

    /// Every process that ended by itself, and each node's first panic or needless error. A node
    /// repairs itself when its data is wrong, which would otherwise hide that it ever was.
    pub(crate) fn crashes(&mut self) -> Result<Vec<String>> {
        let mut crashes = self.exits().to_vec();
        for process in &self.processes[..self.nodes] {
            let log = String::from_utf8_lossy(&fs::read(&process.log)?).into_owned();
            let errors = [" ERROR ", "data differs"].into_iter().filter_map(|sign| log.find(sign));
            let error =
                errors.min().filter(|&at| process.excused_from.is_none_or(|from| at < from));
            if let Some(start) = log.find("panicked at").or(error) {
                crashes.push(format!("{}: {:.400}", process.log.display(), &log[start..]));
            }
        }
        Ok(crashes)
    }

    pub(crate) fn command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(&self.binary);
        command.args(arguments).stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    /// Runs the command line, and returns what it printed.
    pub(super) fn abreast(&self, arguments: &[&str]) -> Result<String> {
        let output = self.command(arguments).output();
        let output = output.with_context(|| format!("running {}", self.binary.display()))?;
        let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        ensure!(output.status.success(), "abreast {} failed: {text}", arguments.join(" "));
        Ok(text)
    }
}

/// etcd listens some time before it has elected itself, and so before it answers.
fn is_healthy(etcd: SocketAddr) -> io::Result<bool> {
    let mut socket = TcpStream::connect(etcd)?;
    socket.set_read_timeout(Some(Duration::from_secs(5)))?;
    socket.write_all(b"GET /health HTTP/1.0\r\n\r\n")?;
    Ok(io::read_to_string(socket)?.contains(r#""health":"true""#))
}

fn etcd_command(folder: &Path, client: SocketAddr) -> Result<Command> {
    let (client, peer) = (format!("http://{client}"), format!("http://{}", free_address()?));
    let mut command = Command::new("etcd");
    command.arg("--data-dir").arg(folder);
    command.args(["--listen-client-urls", &client, "--advertise-client-urls", &client]);
    command.args(["--listen-peer-urls", &peer, "--initial-advertise-peer-urls", &peer]);
    command.args(["--initial-cluster", &format!("default={peer}")]);
    Ok(command)
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for child in self.processes.iter_mut().filter_map(|process| process.running.as_mut()) {
            // It fails only if the process is gone already.
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}
