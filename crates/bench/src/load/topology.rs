//! Finding the primary and its backups, and noticing when they change.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::{Duration, Instant};

use abreast_security::Credentials;
use anyhow::{Context, Result, anyhow, ensure};

use super::args::{Args, Wait};
use super::control::{Control, Value};

/// Short, since a hung node must not delay noticing a failover.
const ASK_TIMEOUT: Duration = Duration::from_millis(250);
/// A node that has used up that timeout is left alone for this long.
const REST: Duration = Duration::from_secs(1);
/// How long the cluster gets to start, or to catch up after a phase.
const PATIENCE: Duration = Duration::from_secs(60);
const RETRY: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Topology {
    pub(super) primary: SocketAddr,
    /// Those that the primary has in touch, sorted.
    pub(super) backups: Vec<SocketAddr>,
    /// Whether the nodes are Abreast's, and so report positions and refuse stale reads.
    pub(super) abreast: bool,
}

impl Topology {
    pub(super) fn wait(&self, args: &Args) -> Wait {
        args.wait.unwrap_or(if self.abreast { Wait::None } else { Wait::Aof })
    }
}

/// Asks every node that it has heard of who it is.
pub(super) struct Scout {
    credentials: Option<Credentials>,
    nodes: BTreeMap<SocketAddr, Node>,
}

#[derive(Default)]
struct Node {
    control: Option<Control>,
    rests_until: Option<Instant>,
}

/// What a node says of itself and of the others.
struct Claim {
    is_primary: bool,
    /// Only Abreast has epochs.
    epoch: Option<u64>,
    /// A primary's backups, or a backup's primary.
    others: Vec<SocketAddr>,
}

impl Scout {
    pub(super) fn new(args: &Args) -> Result<Self> {
        let mut nodes = BTreeMap::new();
        for node in &args.nodes {
            let address =
                resolve(node.as_str()).with_context(|| format!("no such node: {node}"))?;
            nodes.insert(address, Node::default());
        }
        Ok(Self { credentials: args.credentials.clone(), nodes })
    }

    /// Goes once round the nodes. Of two that claim to be primary, the later epoch's is.
    pub(super) fn look(&mut self) -> Result<Topology> {
        let mut trouble = anyhow!("no node says that it is the primary");
        let mut claims = Vec::new();
        for (&address, node) in &mut self.nodes {
            match node.ask(address, self.credentials.as_ref()) {
                Ok(claim) => claims.extend(claim.map(|claim| (address, claim))),
                Err(error) => trouble = error.context(address),
            }
        }
        for &other in claims.iter().flat_map(|(_, claim)| &claim.others) {
            self.nodes.entry(other).or_default();
        }
        let primaries = claims.into_iter().filter(|(_, claim)| claim.is_primary);
        let (primary, claim) = primaries.max_by_key(|(_, claim)| claim.epoch).ok_or(trouble)?;
        let mut backups = claim.others;
        backups.sort();
        Ok(Topology { primary, backups, abreast: claim.epoch.is_some() })
    }

    /// Waits until the primary takes a write and every backup shows it.
    pub(super) fn wait_until_serving(&mut self, args: &Args) -> Result<Topology> {
        self.retry_when_serving(args, Ok)
    }

    /// The same, and then runs `step`. If that fails, as when the primary changes, it starts again.
    pub(super) fn retry_when_serving<T>(
        &mut self,
        args: &Args,
        step: impl Fn(Topology) -> Result<T>,
    ) -> Result<T> {
        let start = Instant::now();
        let mut told = false;
        loop {
            match self.try_a_write(args, start + PATIENCE).and_then(&step) {
                Ok(done) => return Ok(done),
                Err(error) if start.elapsed() > PATIENCE || is_lasting(&error) => {
                    return Err(error.context("the cluster is not serving"));
                }
                Err(error) if start.elapsed() > PATIENCE / 10 && !told => {
                    eprintln!("waiting for the cluster: {error:#}");
                    told = true;
                }
                Err(_) => std::thread::sleep(RETRY),
            }
        }
    }

    fn try_a_write(&mut self, args: &Args, deadline: Instant) -> Result<Topology> {
        let topology = self.look()?;
        let found = topology.backups.len();
        ensure!(found >= args.backups, "{found} of {} backups are up", args.backups);
        let key = format!("bench:ready:{:x}", rand::random::<u64>());
        let open = |node| Control::open(node, self.credentials.as_ref(), PATIENCE / 6);
        let mut primary = open(topology.primary)?;
        primary.call(&[b"SET", key.as_bytes(), b"yes"])?;
        if let Some(wait) = topology.wait(args).command() {
            primary.call(wait).context("the write was not confirmed (see --wait)")?;
        }
        for &address in &topology.backups {
            let mut backup = open(address).context(address)?;
            while backup.call(&[b"GET", key.as_bytes()]).context(address)?.text().is_empty() {
                ensure!(Instant::now() < deadline, "{address} does not catch up");
                std::thread::sleep(RETRY);
            }
        }
        primary.call(&[b"DEL", key.as_bytes()])?;
        Ok(topology)
    }
}

/// Whether waiting cannot help: a wrong password, say, or a command that the server lacks.
fn is_lasting(error: &anyhow::Error) -> bool {
    let cause = error.root_cause().to_string();
    ["AUTH: ", ": NOAUTH", "WAITAOF: ERR"].iter().any(|kind| cause.contains(kind))
}

impl Node {
    /// Returns nothing while it rests.
    fn ask(
        &mut self,
        address: SocketAddr,
        credentials: Option<&Credentials>,
    ) -> Result<Option<Claim>> {
        let start = Instant::now();
        if self.rests_until.is_some_and(|until| start < until) {
            return Ok(None);
        }
        let control = self.control.take();
        let control = control.map_or_else(|| Control::open(address, credentials, ASK_TIMEOUT), Ok);
        let claim = control.and_then(|mut control| {
            let claim = Claim::ask(&mut control)?;
            self.control = Some(control);
            Ok(Some(claim))
        });
        if claim.is_err() && start.elapsed() >= ASK_TIMEOUT {
            self.rests_until = Some(start + REST);
        }
        claim
    }
}

impl Claim {
    fn ask(control: &mut Control) -> Result<Self> {
        let info = control.call(&[b"INFO", b"replication"])?;
        let field = |name| info.text().lines().find_map(|line| line.strip_prefix(name));
        let is_primary = field("role:") == Some("master");
        let epoch = field("epoch:").and_then(|epoch| epoch.parse().ok());
        let others = match (epoch, is_primary) {
            (Some(_), true) => {
                let replicas = control.call(&[b"SENTINEL", b"replicas", b"abreast"])?;
                (replicas.list().iter())
                    .filter(|replica| !replica.field("flags").split(',').any(is_away))
                    .filter_map(|replica| address(replica.field("ip"), replica.field("port")))
                    .collect()
            }
            // Not by `SENTINEL`, which waits out an election: the node would seem to hang, and be
            // left alone just as it became the primary.
            (Some(_), false) => (field("master_host:").zip(field("master_port:")))
                .filter(|(host, _)| *host != "?")
                .and_then(|(host, port)| address(host, port))
                .into_iter()
                .collect(),
            (None, _) => match control.call(&[b"ROLE"])?.list() {
                [_, _, replicas] => {
                    replicas.list().iter().filter_map(|one| host_and_port(one.list())).collect()
                }
                [_, primary @ ..] => host_and_port(primary).into_iter().collect(),
                [] => Vec::new(),
            },
        };
        Ok(Self { is_primary, epoch, others })
    }
}

fn is_away(flag: &str) -> bool {
    matches!(flag, "s_down" | "o_down" | "disconnected")
}

fn host_and_port(values: &[Value]) -> Option<SocketAddr> {
    address(values.first()?.text(), values.get(1)?.text())
}

fn address(host: &str, port: &str) -> Option<SocketAddr> {
    resolve((host, port.parse::<u16>().ok()?))
}

/// Prefers IPv4, since `localhost` has both and servers often listen on one.
fn resolve(name: impl ToSocketAddrs) -> Option<SocketAddr> {
    name.to_socket_addrs().ok()?.min_by_key(SocketAddr::is_ipv6)
}
