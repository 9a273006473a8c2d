//! A fuzzer of requests. It sends hostile but well-formed requests to a small cluster of real
//! processes, and fails when a node dies, cannot restart or disagrees with the others, when a key
//! cannot be deleted, when [`ordinary`] work is refused, or when a node breaks one of the [`bounds`] on memory, disk and time.
//!
//! A run is a series of *rounds*, each drawn from the seed and its own number alone, so one can be
//! played again by itself. A round builds some data, attacks it in a few *steps* of concurrent
//! bursts, has the nodes checkpoint and compare it, and deletes it. Nodes are killed and started
//! again in between, so that whatever was acknowledged must also be replayed and read from disk.
//!
//! A node may refuse any hostile request. It also fails if it logs an error, sends something that is not
//! RESP, or keeps a connection that was reset. `--short-pipelines` leaves out the huge arguments, the
//! disconnects and the collections that are larger than memory.
//!
//! It leaves out whether replies are right, malformed input, the peer and HTTP ports, TLS, thousands of
//! connections, and data that is much larger than memory.

mod bounds;
mod burst;
mod cold;
mod ordinary;
mod plan;
mod scripts;
mod syntax;
mod watch;
mod words;

use std::fs;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command as Process;
use std::slice;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use crate::stage::{Cluster, Coordinator, Setup};
use crate::wire::Reply;
use bounds::Allowance;
use burst::{Burst, Manner, Tally, password};
use cold::Cold;
use plan::Planner;
use syntax::Command;
use watch::{Peaks, Step, Watch};
use words::{Word, word};

const NODES: usize = 3;
/// A cluster is replaced after this many rounds, by one with other options.
const ROUNDS_A_CLUSTER: u64 = 16;
/// Or once a node's folder is this large, so that a long run needs no more disk than a short one.
const MAX_FOLDER: u64 = 1 << 30;
/// One round in this many does large, ordinary work beside a client that hogs memory.
const ROUNDS_A_HOG: u64 = 4;
/// One in this many ends with clients that hang up, and another with [`cold`] collections.
const ROUNDS_A_SCENE: u64 = 4;
/// Writes of up to this size may be repeated over many checkpoints.
const MAX_REPEATED_SIZE: u64 = 1 << 20;

/// What to fuzz, and for how long.
#[derive(Clone, Debug, clap::Args)]
pub struct Fuzzing {
    /// The program to check
    #[arg(long, default_value = "target/release/abreast")]
    pub binary: PathBuf,
    /// Where to make the clusters' folders. Of one that fails, the logs are kept
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    pub dir: PathBuf,
    /// Fixes the requests of every round, but not their timing
    #[arg(long, default_value_t = rand::random::<u32>().into())]
    pub seed: u64,
    /// The round to begin with
    #[arg(long, default_value_t = 0)]
    pub round: u64,
    /// No further round is begun after this long. With 0, there is just one
    #[arg(long, default_value_t = 60)]
    pub seconds: u64,
    // Off by default, so that a run ends at its first failure. Turn it on for a long run, to
    // collect several; that gain was not measured. See journal/decisions/fuzzer.md.
    /// Go on after a failure, with a new cluster
    #[arg(long)]
    pub keep_going: bool,
    // Off by default, since it leaves out the requests that strain memory most. It saves time,
    // which was not measured. Turn it on where a run must be short, as `make test` does. See
    // journal/decisions/strict-tests.md.
    /// Cut pipelines of large `SETRANGE`s from 4,096 writes to a few dozen, and leave out huge arguments, long waits and cold collections, for a short run
    #[arg(long)]
    pub short_pipelines: bool,
}

/// Fuzzes, and prints a line for each round, and the requests of each that fails. Returns how many
/// failed. An error means that a cluster could not be made.
pub fn fuzz(options: &Fuzzing) -> Result<u64> {
    let Fuzzing { seed, round: first, short_pipelines, .. } = *options;
    let flags = if short_pipelines { " --short-pipelines" } else { "" };
    println!("seed {seed}. Each round's peaks are given as shares of their bounds.");
    let (started, mut failures, mut tally) = (Instant::now(), 0, Tally::new());
    let mut kept = None;
    for number in first.. {
        let mut target = kept.take().map_or_else(|| Target::start(options, number), Ok)?;
        let (mut transcript, began) = (Vec::new(), Instant::now());
        let outcome = target.play((seed, number), short_pipelines, &mut transcript, &mut tally);
        let Peaks { memory, cpu, disk, starvation } = target.watch.peaks;
        println!(
            "round {number} took {:.1?}: memory {memory:.2}, CPU {cpu:.2}, disk {disk:.2}, \
             starvation {starvation:.2}",
            began.elapsed()
        );
        if let Err(error) = outcome {
            failures += 1;
            println!(
                "{}\nFAILED with --seed {seed} --round {number}{flags}: {error:#}",
                transcript.join("\n")
            );
            target.leave_logs()?;
        } else if (number + 1) % ROUNDS_A_CLUSTER != 0 && target.watch.folder_bytes(0) < MAX_FOLDER
        {
            kept = Some(target);
        }
        let is_late = started.elapsed() >= Duration::from_secs(options.seconds);
        if is_late || failures > 0 && !options.keep_going {
            tally.iter().for_each(|(reply, count)| println!("{count:10} {reply}"));
            println!("seed {seed}: {failures} of {} rounds failed", number + 1 - first);
            break;
        }
    }
    Ok(failures)
}

fn rng(seed: u64, round: u64) -> StdRng {
    StdRng::seed_from_u64(seed.rotate_left(32) ^ round)
}

/// A running cluster. The fields are dropped in this order: its processes, and then its files.
struct Target {
    watch: Watch,
    folder: TempDir,
}

impl Target {
    fn start(options: &Fuzzing, round: u64) -> Result<Self> {
        let prefix = format!("abreast-fuzz-{}-{round}-", options.seed);
        let folder = TempDir::with_prefix_in(prefix, std::path::absolute(&options.dir)?)?;
        let [admin, reader] = ["default", "reader"].map(password);
        let users = folder.path().join("users");
        fs::write(&users, format!("default admin {admin}\nreader read-only {reader}\n"))?;
        fs::write(folder.path().join("password"), admin)?;

        let turn = (options.seed.wrapping_add(round / ROUNDS_A_CLUSTER) % 9) as usize;
        let memory: u64 = [64 << 20, 16 << 20, 256 << 20][turn % 3];
        let mut node_options = vec!["--users-file".into(), users.display().to_string()];
        if has_option(&options.binary, "--max-cpu-ms")? {
            node_options.push(format!("--max-cpu-ms={}", bounds::REQUEST_CPU.as_millis()));
        }
        let setup = Setup {
            binary: options.binary.clone(),
            nodes: NODES as u8,
            coordinator: Coordinator::File,
            replay: ["sharded", "graph", "serial"][turn / 3].into(),
            memory: format!("{}MiB", memory >> 20),
            faults: Vec::new(),
            crowd: None,
            node_options,
        };
        println!("a new cluster, with --memory {} --replay {}", setup.memory, setup.replay);
        Ok(Self { watch: Watch::new(Cluster::create(&setup, folder.path())?, memory), folder })
    }

    fn play(
        &mut self,
        (seed, number): (u64, u64),
        short_pipelines: bool,
        transcript: &mut Vec<String>,
        tally: &mut Tally,
    ) -> Result<()> {
        self.watch.begin_round()?;
        let commands = self.watch.step(Allowance::background(0), true, |step| {
            await_service(step)?;
            Command::all(&step.until(|| step.ask(0, &["COMMAND"]))?)
        })?;
        let mut rng = rng(seed, number);
        let mut round = Round {
            has_endless_script: number % ROUNDS_A_CLUSTER == 0,
            has_hog: number % ROUNDS_A_HOG == ROUNDS_A_HOG - 1,
            has_deserters: !short_pipelines && number % ROUNDS_A_SCENE == 0,
            has_cold: !short_pipelines && number % ROUNDS_A_SCENE == 1,
            huge_command: (!short_pipelines).then_some(number),
            planner: Planner::new(StdRng::from_rng(&mut rng), &commands, short_pipelines),
            password_file: self.folder.path().join("password"),
            watch: &mut self.watch,
            owed: Allowance::default(),
            unfinished: Allowance::default(),
            left_open: Vec::new(),
            rng,
            transcript,
            tally,
        };
        round.play()?;
        let crashes = self.watch.cluster.crashes()?;
        ensure!(crashes.is_empty(), "{}", crashes.join("\n"));
        Ok(())
    }

    fn leave_logs(mut self) -> Result<()> {
        self.watch.cluster.kill(&Vec::from_iter(0..NODES))?;
        self.watch.cluster.crashes()?.iter().for_each(|crash| println!("{crash}"));
        (0..NODES).try_for_each(|node| fs::remove_dir_all(self.watch.cluster.disk(node)))?;
        println!("the nodes' logs are in {}", self.folder.keep().display());
        Ok(())
    }
}

/// Older builds, which the fuzzer should be able to fail, lack some options.
fn has_option(binary: &Path, option: &str) -> Result<bool> {
    let help = Process::new(binary).args(["node", "--help"]).output();
    let help = help.with_context(|| format!("running {}", binary.display()))?;
    Ok(String::from_utf8_lossy(&help.stdout).contains(option))
}

/// Waits until the primary takes writes and every node serves reads.
fn await_service(step: &Step) -> Result<usize> {
    step.until(|| step.primary().filter(|_| (0..NODES).all(|node| step.reads(node))))
}

/// A round in progress.
struct Round<'a> {
    planner: Planner<'a>,
    watch: &'a mut Watch,
    password_file: PathBuf,
    has_endless_script: bool,
    has_hog: bool,
    has_deserters: bool,
    has_cold: bool,
    /// Which command is sent huge arguments. Successive rounds go through them all.
    huge_command: Option<u64>,
    /// What the requests since the last checkpoint were allowed. A start replays their writes.
    owed: Allowance,
    /// What the requests whose end nobody waited for were allowed. They may still be running.
    unfinished: Allowance,
    left_open: Vec<TcpStream>,
    rng: StdRng,
    transcript: &'a mut Vec<String>,
    tally: &'a mut Tally,
}

impl Round<'_> {
    fn play(&mut self) -> Result<()> {
        if self.has_endless_script {
            self.without_writes(|round| round.send(&[scripts::endless()]).map(drop))?;
        }
        if let Some(pipeline) = self.planner.long_pipeline() {
            self.send(&[pipeline])?;
        }
        let build = self.planner.build();
        if self.planner.data <= ordinary::MAX_DATA {
            self.send_ordinary(slice::from_ref(&build))?;
            let reads = ordinary::read_back(self.planner.keys());
            self.without_writes(|round| round.send_ordinary(&[reads]))?;
        } else {
            self.send(slice::from_ref(&build))?;
        }
        // Some costs add up over checkpoints, as each leaves files that a compaction must merge.
        if build.size() < MAX_REPEATED_SIZE && self.rng.random_ratio(1, 8) {
            for _ in 0..words::extent(&mut self.rng, 24) {
                self.verify()?;
                self.planner.data += build.data();
                self.send(slice::from_ref(&build))?;
            }
        }
        for _ in 0..self.rng.random_range(2..8) {
            match self.rng.random_range(0..12) {
                0 => self.restart()?,
                1 | 2 => self.verify()?,
                _ => {}
            }
            let count = words::magnitude(&mut self.rng, 4);
            let bursts: Vec<_> = (0..count).map(|_| self.planner.attack()).collect();
            self.send(&bursts)?;
        }
        let scripts = [(); 2].map(|()| scripts::burst(&mut self.rng, self.planner.keys()));
        self.send(&scripts)?;
        for work in self.has_hog.then(ordinary::large_work).into_iter().flatten() {
            self.without_writes(|round| {
                round.send(&[ordinary::hog()])?;
                round.send_ordinary(&[work])
            })?;
        }
        self.hang_up()?;
        if let Some(nth) = self.huge_command {
            self.planner.huge_arguments(nth).try_for_each(|burst| self.send(&[burst]).map(drop))?;
        }
        if self.has_deserters {
            self.desert()?;
        }
        if self.rng.random_ratio(1, 6) {
            self.restart()?;
        }
        self.verify()?;
        self.delete()?;
        self.verify()?;
        if self.has_cold { self.read_cold() } else { Ok(()) }
    }

    /// Has clients go while their requests wait, and then while they run.
    fn desert(&mut self) -> Result<()> {
        self.without_writes(|round| {
            let waiters = round.planner.waiters(Manner::NeverReads);
            let large = Burst { node: waiters.node, ..ordinary::large_request() };
            round.send(&[waiters])?;
            round.send_ordinary(&[large])?;
            round.hang_up()?;
            let waiters = round.planner.waiters(Manner::HalfCloses);
            round.send_ordinary(&[waiters])
        })?;
        for _ in 0..4 {
            let runners = Burst { manner: Manner::NeverReads, ..self.planner.attack() };
            self.send(&[runners])?;
            std::thread::sleep(Duration::from_millis(words::magnitude(&mut self.rng, 500) as u64));
            self.hang_up()?;
        }
        Ok(())
    }

    /// Plays [`cold`] on nodes that are otherwise empty, and that must keep to a tighter bound.
    fn read_cold(&mut self) -> Result<()> {
        let bytes = bounds::resident_with_small_requests(self.watch.memory) * 3 / 2;
        let cold = Cold::draw(&mut self.rng, bytes);
        // A request may go over a few members, and only the nodes' own work over all of them.
        self.planner.data = 4 * cold.member_bytes as u64;
        self.unfinished = Allowance::background(bytes);
        cold.build().try_for_each(|burst| self.send(&[burst]).map(drop))?;
        self.verify()?;
        self.restart_nodes(&Vec::from_iter(0..NODES))?;
        if cold.is_uncached {
            self.transcript.push("drop the page cache".into());
            self.watch.drop_page_cache();
        }
        self.watch.resident = bounds::resident_with_small_requests;
        self.send_ordinary(&[cold.touch()])?;
        self.send_ordinary(&cold.reads())?;
        self.watch.resident = bounds::resident;
        self.verify()?;
        self.delete()?;
        self.verify()
    }

    /// What any step may cost, besides its own requests.
    fn background(&self) -> Allowance {
        Allowance { disk: 0, ..Allowance::background(self.planner.data) + self.unfinished }
    }

    /// The same, for a step that waits for every node to replay or to save the latest writes.
    fn backlog(&self) -> Allowance {
        self.background() + Allowance { cpu: self.owed.cpu, ..Allowance::default() }
    }

    /// Plays steps that leave nothing to replay or to save, so that later steps are allowed no more.
    fn without_writes(&mut self, steps: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let before = (self.owed, self.watch.disk);
        steps(self)?;
        (self.owed, self.watch.disk) = before;
        Ok(())
    }

    /// Sends bursts that have to be answered in full.
    fn send_ordinary(&mut self, bursts: &[Burst]) -> Result<()> {
        ordinary::judge(bursts, &self.send(bursts)?)
    }

    /// Sends these bursts at the same time, and returns the tally of their replies.
    fn send(&mut self, bursts: &[Burst]) -> Result<Tally> {
        let mut allowance = self.background();
        self.transcript.push("send:".into());
        for burst in bursts {
            self.transcript.push(format!("  {burst}"));
            for each in (0..burst.connections).map(|_| burst.allowance(self.planner.data)) {
                (allowance, self.owed) = (allowance + each, self.owed + each);
                if !burst.manner.reads() {
                    self.unfinished = self.unfinished + each;
                }
            }
        }
        let encoded: Vec<_> = bursts.iter().map(Burst::encode).collect();
        let outcomes = self.watch.step(allowance, false, |step| {
            let primary = step.until(|| step.primary())?;
            std::thread::scope(|scope| {
                let mut clients = Vec::new();
                for (burst, bytes) in bursts.iter().zip(&encoded) {
                    let send =
                        move || burst.send(step.addresses[(primary + burst.node) % NODES], bytes);
                    clients.extend((0..burst.connections).map(|_| scope.spawn(send)));
                }
                let outcomes =
                    clients.into_iter().map(|client| client.join().expect("it does not panic"));
                outcomes.collect::<Result<Vec<_>>>()
            })
        })?;
        let mut replies = Tally::new();
        for (tally, stream) in outcomes {
            self.left_open.extend(stream);
            for (reply, count) in tally {
                *replies.entry(reply.clone()).or_default() += count;
                *self.tally.entry(reply).or_default() += count;
            }
        }
        Ok(replies)
    }

    /// Resets the connections that were left open. The nodes must let go of them, and of their memory.
    fn hang_up(&mut self) -> Result<()> {
        self.transcript.push("hang up, and wait until no node has a client".into());
        self.left_open.clear();
        let is_alone = |step: &Step, node| {
            let info = step.ask(node, &["INFO", "clients", "memory"])?;
            let has_memory_back = info.info_field("mem_clients_normal").is_none_or(|it| it == "0");
            (info.info_field("connected_clients") == Some("1") && has_memory_back).then_some(())
        };
        // Bystanders would be clients too.
        self.watch.step(self.background(), true, |step| {
            (0..NODES).try_for_each(|node| step.until(|| is_alone(step, node)))
        })?;
        self.unfinished = Allowance::default();
        Ok(())
    }

    /// Kills one node or all, and waits until all serve again.
    fn restart(&mut self) -> Result<()> {
        let node = self.rng.random_range(0..2 * NODES);
        let nodes = if node < NODES { vec![node] } else { (0..NODES).collect() };
        self.restart_nodes(&nodes)
    }

    fn restart_nodes(&mut self, nodes: &[usize]) -> Result<()> {
        self.transcript.push(format!("kill and start nodes {nodes:?}"));
        self.watch.cluster.kill(nodes)?;
        self.watch.cluster.restore()?;
        self.watch.step(self.backlog(), true, await_service).map(drop)
    }

    /// `abreast verify` has every node take a checkpoint, and compares digests of all their data.
    fn verify(&mut self) -> Result<()> {
        self.transcript.push("checkpoint and verify".into());
        let address = self.watch.cluster.addresses[0].to_string();
        let mut verify = self.watch.cluster.command(&["verify", &address, "--password-file"]);
        verify.arg(&self.password_file);
        let verdict = self.watch.step(self.backlog(), false, |step| {
            // It also fails if a node is away for a moment, as during an election.
            step.until(|| {
                let output = verify.output().ok()?;
                let text = String::from_utf8_lossy(&output.stdout).into_owned();
                let is_final = output.status.success() || text.contains("nodes differ");
                is_final.then_some((output.status.success(), text))
            })
        })?;
        ensure!(verdict.0, "{}", verdict.1);
        self.owed = Allowance::default();
        Ok(())
    }

    /// Deletes, overwrites or expires each of the round's keys, and then flushes the rest.
    fn delete(&mut self) -> Result<()> {
        let way = ["DEL", "UNLINK", "SET", "PEXPIRE"][self.rng.random_range(0..4)];
        self.transcript.push(format!("{way} each key, DEL it, and FLUSHALL"));
        let mut requests = Vec::new();
        for key in self.planner.keys().filter(|key| key.len() <= bounds::MAX_KEY) {
            let argument = matches!(way, "SET" | "PEXPIRE").then(|| word(1));
            requests.push([word(way), key.clone()].into_iter().chain(argument).collect());
            requests.push(vec![word("DEL"), key]);
        }
        requests.push(vec![word("FLUSHALL")]);
        let count = requests.len() as u64;
        self.owed = Allowance::of(0, (1, count), self.planner.data);
        self.watch.step(self.background() + self.owed, false, |step| {
            requests.iter().try_for_each(|request| insist(step, request))
        })
    }
}

/// Sends a write until the primary has run it. Only `PEXPIRE` may fail, since it rewrites a string.
fn insist(step: &Step, request: &[Word]) -> Result<()> {
    let is_final = |reply: &Reply| matches!(reply.error_code(), None | Some("ERR"));
    match step.until(|| step.ask(step.primary()?, request).filter(is_final))? {
        Reply::Error(error) if *request[0] != *b"PEXPIRE" => {
            bail!("{} was refused: {error}", request[0].escape_ascii())
        }
        _ => Ok(()),
    }
}
