//! Runs clients against a cluster that starts empty, and records what they send and get back.

mod ballast;
mod census;
mod client;
mod exchange;
mod large;
mod stopwatch;
mod workload;

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rand::SeedableRng;
use rand::rngs::StdRng;

use self::stopwatch::Stopwatch;
use crate::history::{History, Micros, Operation, Outcome};
use crate::wire::{Connection, Reply, ask};
use client::{Client, Habit};
use workload::Workload;

/// How long a cluster may take to recover. It is long because only "never" is a failure.
const RECOVERY: Duration = Duration::from_secs(60);
const BRIEFLY: Duration = Duration::from_millis(500);

/// How hard clients work.
#[derive(Clone, Debug, clap::Args)]
pub struct Load {
    /// Decides the workload and the faults, though not the timing
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How long to go on
    #[arg(long, default_value_t = 60)]
    pub seconds: u64,
    /// Clients that follow the primary. Each node also gets a writer and three readers
    #[arg(long, default_value_t = 16)]
    pub clients: usize,
    /// A client's rest for each operation. The record takes about 600 bytes an operation
    #[arg(long, default_value_t = 1000)]
    pub think_micros: u64,
    /// MiB a second of bulk writes besides, to force checkpoints, eviction and rebuilds
    #[arg(long, default_value_t = 8.0)]
    pub ballast: f64,
    // Off by default, so that a seed keeps the workload that it was recorded with. Turn it on after
    // a change to layouts or scans, which the plain workload does not reach: one round checked
    // 11,510 scans. Its cost was not measured. See journal/decisions/outside-check.md.
    /// Also use long strings, large sorted sets, long lists and deadlines given as times of day,
    /// and check SCAN and its kin while what they list is deleted
    #[arg(long)]
    pub large: bool,
    // Off by default, so that a seed keeps its workload. Turn it on after a change to leases,
    // freshness or replay. See journal/decisions/current-reads.md.
    /// Have half of the connections ask for current reads, which must be linearizable on any node
    #[arg(long)]
    pub current_reads: bool,
}

struct Shared {
    nodes: Vec<SocketAddr>,
    think: Duration,
    has_current_reads: bool,
    clock: Stopwatch,
    workload: Workload,
    ids: AtomicU64,
    /// The highest position that anyone has been told.
    highest: AtomicU64,
    /// When the latest write to be acknowledged was sent.
    last_saved: AtomicU64,
    stopping: AtomicBool,
}

impl Shared {
    fn now(&self) -> Micros {
        self.clock.now()
    }

    fn next_id(&self) -> u64 {
        self.ids.fetch_add(1, Relaxed)
    }

    fn note(&self, operation: &Operation) {
        self.workload.settle(operation);
        self.highest.fetch_max(operation.position().unwrap_or(0), Relaxed);
        if operation.is_record() {
            self.last_saved.fetch_max(operation.sent, Relaxed);
        }
    }

    fn primary_according_to(&self, node: usize) -> Option<usize> {
        let question = ["SENTINEL", "get-master-addr-by-name", "abreast"];
        let Reply::List(answer) = ask(self.nodes[node], BRIEFLY, &question)? else { return None };
        let [host, port] = answer.as_slice() else { return None };
        let mut addresses = format!("{host}:{port}").to_socket_addrs().ok()?;
        addresses.find_map(|address| self.nodes.iter().position(|&node| node == address))
    }
}

/// Clients at work.
pub(crate) struct Recorder {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<Vec<Operation>>>,
    census: Option<JoinHandle<Result<()>>>,
}

impl Recorder {
    pub(crate) fn start(nodes: Vec<SocketAddr>, load: &Load) -> Self {
        let pinned = |n| [Habit::Probe(n), Habit::Reader(n), Habit::Reader(n), Habit::Reader(n)];
        let habits = (0..nodes.len()).flat_map(pinned).chain(vec![Habit::Follower; load.clients]);
        let shared = Arc::new(Shared {
            nodes,
            think: Duration::from_micros(load.think_micros),
            has_current_reads: load.current_reads,
            clock: Stopwatch::start(),
            workload: Workload::new(load.large),
            ids: AtomicU64::new(1),
            highest: AtomicU64::new(0),
            last_saved: AtomicU64::new(0),
            stopping: AtomicBool::new(false),
        });
        let mut seeds = StdRng::seed_from_u64(load.seed);
        let mut threads = Vec::new();
        for habit in habits {
            let (shared, rng) = (shared.clone(), StdRng::from_rng(&mut seeds));
            threads.push(thread::spawn(move || {
                Client { shared: &shared, habit, rng, record: Vec::new() }.run()
            }));
        }
        let census = load.large.then(|| {
            let (shared, rng) = (shared.clone(), StdRng::from_rng(&mut seeds));
            thread::spawn(move || census::run(&shared, rng))
        });
        if load.ballast > 0.0 {
            let (shared, rate) = (shared.clone(), load.ballast);
            threads.push(thread::spawn(move || {
                ballast::run(&shared, rate, seeds);
                Vec::new()
            }));
        }
        Self { shared, threads, census }
    }

    pub(crate) fn now(&self) -> Micros {
        self.shared.now()
    }

    /// Waits until a write sent from now on is acknowledged.
    pub(crate) fn await_writes(&self) -> Result<()> {
        let since = self.now();
        wait_for("writes to resume", || {
            (self.shared.last_saved.load(Relaxed) > since).then_some(())
        })
    }

    /// Waits until writes go on, every node serves them, and all name one primary, which agrees.
    pub(crate) fn await_health(&self) -> Result<usize> {
        self.await_writes()?;
        let nodes = &self.shared.nodes;
        let least = self.shared.highest.load(Relaxed).to_string();
        for (node, &address) in nodes.iter().enumerate() {
            let read = || ask(address, BRIEFLY, &["AT", &least, "200", "GET", "nothing"]);
            let served = || read().filter(|reply| matches!(reply, Reply::List(_)));
            wait_for(&format!("node {node} to serve reads"), served)
                .with_context(|| format!("node {node} answers {:?}", read()))?;
        }
        wait_for("every node's Sentinel answer to name the primary", || {
            let primary = self.shared.primary_according_to(0)?;
            let agreed =
                (1..nodes.len()).all(|n| self.shared.primary_according_to(n) == Some(primary));
            (agreed && self.is_primary(primary)).then_some(primary)
        })
    }

    /// Whether a node is up, and yet serves no reads.
    pub(crate) fn refuses_reads(&self, node: usize) -> bool {
        let reply = ask(self.shared.nodes[node], BRIEFLY, &["GET", "nothing"]);
        reply.is_some_and(|reply| reply.error_code().is_some())
    }

    /// Whether a node answers a write with `NOREPLICAS`, and then serves a read, of a key that no
    /// client uses. It is an error if it acknowledges the write.
    pub(crate) fn refuses_only_writes(&self, node: usize) -> Result<bool> {
        let ask = |words| ask(self.shared.nodes[node], BRIEFLY, words);
        let Some(reply) = ask(&["SET", "probe", "1"]) else { return Ok(false) };
        let code = reply.error_code().with_context(|| format!("node {node} saved a write"))?;
        Ok(code == "NOREPLICAS" && matches!(ask(&["GET", "nothing"]), Some(Reply::Nil)))
    }

    pub(crate) fn is_primary(&self, node: usize) -> bool {
        let info = ask(self.shared.nodes[node], BRIEFLY, &["INFO", "replication"]);
        info.is_some_and(|info| info.info_field("role") == Some("master"))
    }

    /// Stops the clients, and reads everything back from every node.
    pub(crate) fn finish(self) -> History {
        self.shared.stopping.store(true, Relaxed);
        let mut history = History::default();
        for client in self.threads {
            history.operations.extend(client.join().expect("a client panicked"));
        }
        let shared = &*self.shared;
        thread::scope(|scope| {
            let start = |node| scope.spawn(move || read_back(shared, node));
            for reader in (0..shared.nodes.len()).map(start).collect::<Vec<_>>() {
                match reader.join().expect("a reader panicked") {
                    Ok(reads) => history.operations.extend(reads),
                    Err(error) => history.failures.push(format!("{error:#}")),
                }
            }
        });
        if let Some(census) = self.census {
            let listed = census.join().expect("the census panicked");
            let results = [listed, census::check_count(shared)];
            let errors = results.into_iter().filter_map(Result::err);
            history.failures.extend(errors.map(|error| format!("{error:#}")));
        }
        history
    }
}

fn read_back(shared: &Shared, node: usize) -> Result<Vec<Operation>> {
    let at = Some(shared.highest.load(Relaxed));
    let mut reads = Vec::new();
    let mut link = None;
    for album in 0..shared.workload.albums() {
        reads.push(wait_for(&format!("node {node} to read album {album} back"), || {
            let open =
                || Some((Connection::open(shared.nodes[node], RECOVERY).ok()?, shared.next_id()));
            let (mut connection, id) = link.take().or_else(open)?;
            let read = workload::read_back(shared.next_id(), album);
            let mut read = [Operation { node, connection: id, at, ..read }];
            exchange::exchange(&mut connection, &mut read, false, &shared.clock).ok()?;
            link = Some((connection, id));
            let [read] = read;
            (!matches!(read.outcome, Outcome::Refused(_))).then_some(read)
        })?);
    }
    Ok(reads)
}

/// Tries `attempt` until it gives something, for as long as a recovery may take.
pub(crate) fn wait_for<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> Result<T> {
    let start = Instant::now();
    while start.elapsed() < RECOVERY {
        if let Some(found) = attempt() {
            return Ok(found);
        }
        thread::sleep(Duration::from_millis(20));
    }
    bail!("waited {RECOVERY:?} for {what}")
}

/// Records clients of a running cluster, while someone else injects faults. Those must have ended
/// within a minute after `load.seconds`.
pub fn record(nodes: &[String], load: &Load) -> Result<History> {
    let resolve = |node: &String| node.to_socket_addrs()?.next().context("no such host");
    let nodes = nodes.iter().map(resolve).collect::<Result<Vec<_>>>()?;
    let served = || {
        ask(nodes[0], BRIEFLY, &["EXISTS", "album:0:Trail"]).filter(|r| r.error_code().is_none())
    };
    ensure!(wait_for("the first node", served)? == Reply::Int(0), "the cluster must start empty");
    let recorder = Recorder::start(nodes, load);
    thread::sleep(Duration::from_secs(load.seconds));
    let health = recorder.await_health();
    let mut history = recorder.finish();
    history.failures.extend(health.err().map(|error| format!("{error:#}")));
    Ok(history)
}
