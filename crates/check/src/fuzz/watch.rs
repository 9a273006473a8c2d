//! Watches the nodes from outside while a step runs, and ends the run when one breaks a bound.

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;

use super::NODES;
use super::bounds::{self, Allowance};
use super::burst::password;
use crate::stage::{Cluster, files};
use crate::wire::{Connection, Reply};

/// A node can touch about 20 MiB of new memory in this time.
const POLL: Duration = Duration::from_millis(10);
/// Folders are measured only at every this many polls.
const POLLS_A_WALK: u32 = 20;
/// `/proc` counts CPU time in these, on every architecture.
const TICK: Duration = Duration::from_millis(10);

/// How often a bystander makes a request that needs some of the clients' memory, and how large.
const LARGE_REQUEST_GAP: Duration = Duration::from_millis(250);
const LARGE_REQUEST_BYTES: usize = 2 << 20;

/// What a step's work has to go by.
pub(super) struct Step {
    pub(super) addresses: Vec<SocketAddr>,
    is_over: AtomicBool,
}

impl Step {
    /// Tries `attempt` until it gives something, or the watch ends the step.
    pub(super) fn until<T>(&self, mut attempt: impl FnMut() -> Option<T>) -> Result<T> {
        while !self.is_over.load(Relaxed) {
            if let Some(found) = attempt() {
                return Ok(found);
            }
            thread::sleep(POLL);
        }
        bail!("the step was ended")
    }

    /// One command of an administrator, on a new connection. `None` if the node did not answer.
    pub(super) fn ask(&self, node: usize, words: &[impl AsRef<[u8]>]) -> Option<Reply> {
        let mut connection = Connection::open(self.addresses[node], Duration::MAX).ok()?;
        connection.call(&["AUTH", &password("default")]).ok()?;
        connection.queue(words);
        connection.flush().and_then(|()| connection.receive()).ok()
    }

    /// Whether a node answers a command with anything but an error.
    pub(super) fn serves(&self, node: usize, words: &[impl AsRef<[u8]>]) -> bool {
        self.ask(node, words).is_some_and(|reply| reply.error_code().is_none())
    }

    /// The node that takes a small write now, if any does.
    pub(super) fn primary(&self) -> Option<usize> {
        (0..NODES).find(|&node| self.serves(node, &["SET", &any_key(), "1"]))
    }

    /// Whether a node serves a small read, and a `SCAN`, which needs one of its slow-path threads.
    pub(super) fn reads(&self, node: usize) -> bool {
        self.serves(node, &["GET", &any_key()]) && self.serves(node, &["SCAN", "0", "COUNT", "1"])
    }
}

fn any_key() -> String {
    format!("bystander:{}", rand::random::<u8>())
}

/// The nearest that any node came to each bound, as a fraction of it.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Peaks {
    pub(super) memory: f64,
    pub(super) cpu: f64,
    pub(super) disk: f64,
    pub(super) starvation: f64,
}

/// A cluster under watch.
pub(super) struct Watch {
    pub(super) cluster: Cluster,
    /// The nodes' `--memory`.
    pub(super) memory: u64,
    /// The bound on a node's resident memory, given that.
    pub(super) resident: fn(u64) -> u64,
    /// The size of each node's folder when the round began.
    folders: Vec<u64>,
    /// How much the round's requests so far may add to that.
    pub(super) disk: u64,
    pub(super) peaks: Peaks,
}

impl Watch {
    pub(super) fn new(cluster: Cluster, memory: u64) -> Self {
        let (resident, folders) = (bounds::resident, vec![0; NODES]);
        Self { cluster, memory, resident, folders, disk: 0, peaks: Peaks::default() }
    }

    pub(super) fn begin_round(&mut self) -> Result<()> {
        self.folders = (0..NODES).map(|node| self.folder_bytes(node)).collect();
        (self.disk, self.peaks) = Default::default();
        // This resets the kernel's record of a process's peak memory.
        (0..NODES).try_for_each(|node| Ok(fs::write(self.proc_file(node, "clear_refs")?, "5")?))
    }

    /// Allocated blocks, and not lengths, since the store's pool has holes.
    pub(super) fn folder_bytes(&self, node: usize) -> u64 {
        let files = files(&self.cluster.disk(node));
        files.iter().filter_map(|file| file.metadata().ok()).map(|file| 512 * file.blocks()).sum()
    }

    /// Has the kernel forget what it has cached of the nodes' files.
    pub(super) fn drop_page_cache(&self) {
        let paths = (0..NODES).flat_map(|node| files(&self.cluster.disk(node)));
        for file in paths.flat_map(fs::File::open) {
            _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
        }
    }

    /// Runs `work`, with bystanders beside it unless the nodes are `starting`. If a node breaks a
    /// bound, all of them are killed at once, which spares the machine and unblocks the clients.
    pub(super) fn step<T: Send>(
        &mut self,
        allowance: Allowance,
        starting: bool,
        work: impl FnOnce(&Step) -> Result<T> + Send,
    ) -> Result<T> {
        self.disk += allowance.disk;
        let step = &Step { addresses: self.cluster.addresses.clone(), is_over: false.into() };
        // When each node last served a bystander's read, and then when the primary took a write.
        let bystanders = if starting { 0 } else { NODES + 1 };
        let served: Vec<_> = (0..bystanders).map(|_| Mutex::new(Instant::now())).collect();
        thread::scope(|scope| {
            let work = scope.spawn(|| work(step));
            let threads: Vec<_> = (served.iter().enumerate())
                .map(|(node, served)| scope.spawn(move || stand_by(step, node, served)))
                .collect();
            // A bystander that is still waiting when the work is done goes on being watched.
            let verdict = self.poll(allowance, &served, || {
                step.is_over.store(work.is_finished(), Relaxed);
                work.is_finished() && threads.iter().all(|thread| thread.is_finished())
            });
            if verdict.is_err() {
                step.is_over.store(true, Relaxed);
                self.cluster.kill(&Vec::from_iter(0..NODES))?;
            }
            verdict.and(work.join().expect("a step does not panic"))
        })
    }

    fn poll(
        &mut self,
        allowance: Allowance,
        served: &[Mutex<Instant>],
        is_done: impl Fn() -> bool,
    ) -> Result<()> {
        let started = Instant::now();
        let cpu_before: Vec<_> = (0..NODES).map(|node| self.cpu(node)).collect::<Result<_>>()?;
        for polls in 1.. {
            let is_done = is_done();
            if let Some(exit) = self.cluster.exits().first() {
                bail!("{exit}");
            }
            for (node, before) in cpu_before.iter().enumerate() {
                let cpu = (self.cpu(node)? - *before, allowance.cpu_after(started.elapsed()));
                self.judge(node, cpu, is_done || polls % POLLS_A_WALK == 0)?;
            }
            for (node, served) in served.iter().enumerate() {
                let (waited, most) = (served.lock().elapsed(), allowance.starvation());
                let what = if node < NODES { format!("read on n{node}") } else { "write".into() };
                let is_within = note(&mut self.peaks.starvation, waited.div_duration_f64(most));
                ensure!(is_within, "a bystander could not {what} for {most:?}");
            }
            if is_done {
                break;
            }
            ensure!(
                started.elapsed() < allowance.deadline(),
                "no end after {:.0?}",
                started.elapsed()
            );
            thread::sleep(POLL);
        }
        Ok(())
    }

    fn judge(&mut self, node: usize, cpu: (Duration, Duration), disk_too: bool) -> Result<()> {
        let is_within = note(&mut self.peaks.cpu, cpu.0.div_duration_f64(cpu.1));
        ensure!(is_within, "n{node} used more than its {:.1?} of CPU time", cpu.1);

        let (peak, most) = (self.peak_resident(node)?, (self.resident)(self.memory));
        let is_within = note(&mut self.peaks.memory, peak as f64 / most as f64);
        ensure!(is_within, "n{node} took {} MiB of memory; {} are allowed", peak >> 20, most >> 20);

        if disk_too {
            let most = Allowance { disk: self.disk, ..Allowance::default() };
            let (size, most) = (self.folder_bytes(node), most.folder(self.folders[node]));
            let is_within = note(&mut self.peaks.disk, size as f64 / most as f64);
            ensure!(
                is_within,
                "n{node} took {} MiB of disk; {} are allowed",
                size >> 20,
                most >> 20
            );
        }
        Ok(())
    }

    /// A process that has just ended can still be read, since it has not been waited for.
    fn proc_file(&self, node: usize, name: &str) -> Result<String> {
        let id =
            self.cluster.process_id(node).with_context(|| format!("n{node} is not running"))?;
        Ok(format!("/proc/{id}/{name}"))
    }

    fn cpu(&self, node: usize) -> Result<Duration> {
        let stat = fs::read_to_string(self.proc_file(node, "stat")?)?;
        let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
        let user_and_system = fields.skip(11).take(2).map(str::parse::<u32>);
        Ok(TICK * user_and_system.sum::<Result<_, _>>()?)
    }

    /// The kernel keeps the peak, so none falls between two polls.
    fn peak_resident(&self, node: usize) -> Result<u64> {
        let status = fs::read_to_string(self.proc_file(node, "status")?)?;
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or("0");
        Ok(line.trim_end_matches("kB").trim().parse::<u64>()? << 10)
    }
}

/// Keeps the largest fraction of a bound, and says whether this one is within it.
fn note(peak: &mut f64, fraction: f64) -> bool {
    *peak = peak.max(fraction);
    fraction <= 1.0
}

/// Reads from `node` or, after the last node, writes. Each request is on a new connection, so it
/// meets every one of the node's client threads in turn. Now and then a reader needs memory too.
fn stand_by(step: &Step, node: usize, served: &Mutex<Instant>) {
    let (large, mut large_due) = (["ECHO".into(), "x".repeat(LARGE_REQUEST_BYTES)], Instant::now());
    _ = step.until(|| {
        if node < NODES && Instant::now() >= large_due {
            step.serves(node, &large).then_some(())?;
            large_due = Instant::now() + LARGE_REQUEST_GAP;
        }
        if if node < NODES { step.reads(node) } else { step.primary().is_some() } {
            *served.lock() = Instant::now();
        }
        None::<()>
    });
}
