//! The whole check on one machine: starts a cluster, records clients, and injects faults.

mod cluster;
mod crowd;
mod disk;
mod faults;
mod manifest;
mod marked_values;
mod network;
mod scene;

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::history::{Episode, History, MILLISECOND};
use crate::record::{Load, Recorder};
pub(crate) use cluster::Cluster;
use crowd::Crowd;
pub(crate) use disk::files;
pub use faults::Fault;
use scene::Scene;

/// A fault that misses its moment this often in a row fails the run.
const MAX_ATTEMPTS: usize = 32;

/// Where the cluster keeps its one agreed value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Coordinator {
    /// An `etcd` from the PATH, started for the run
    Etcd,
    /// A folder
    File,
}

/// The cluster to start, and what to do to it.
#[derive(Clone, Debug, clap::Args)]
pub struct Setup {
    /// The program to check
    #[arg(long, default_value = "target/release/abreast")]
    pub binary: PathBuf,
    /// How many nodes. With more than four, backups pass the log on to each other
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(4..))]
    pub nodes: u8,
    // `file` is off by default, since a real cluster uses etcd. Choose it to check what `abreast
    // up` runs on, or where there is no etcd. No gain was measured. journal/measurements/promise-checks.md has
    // runs with both.
    /// Where the cluster keeps its one agreed value
    #[arg(long, value_enum, default_value_t = Coordinator::Etcd)]
    pub coordinator: Coordinator,
    // `serial` and `graph` are off by default, as on a node. Choose one after a change to replay,
    // to check it too. No gain was measured. journal/measurements/promise-checks.md has runs with each.
    /// The nodes' replay strategy
    #[arg(long, default_value = "sharded")]
    pub replay: String,
    /// Each node's memory: small, so that it evicts
    #[arg(long, default_value = "32MiB")]
    pub memory: String,
    /// Each of these is injected at least once, however long that takes [default: any, until the
    /// time is up]
    #[arg(long, value_enum, value_delimiter = ',')]
    pub faults: Vec<Fault>,
    // Off by default, since it takes many cores and its requests are not recorded. Turn it on to
    // meet the faults under heavy load: 24 runs had 91 million of its writes, beside 22 million
    // recorded operations. How many more bugs that finds was not measured. See
    // journal/decisions/outside-check.md.
    /// Also run `abreast bench load` with these options, as "--rate 200000". It checks its answers
    #[arg(long, value_name = "OPTIONS", allow_hyphen_values = true)]
    pub crowd: Option<String>,
    /// More options for every node
    #[arg(last = true)]
    pub node_options: Vec<String>,
}

/// Runs a cluster in `folder`, under load and faults, and prints what is done to it. The nodes'
/// data and logs stay there. An error means that the run could not begin.
pub fn run(setup: &Setup, load: &Load, folder: &Path) -> Result<History> {
    let mut cluster = Cluster::create(setup, folder)?;
    let recorder = Recorder::start(cluster.addresses.clone(), load);
    let unix_time = SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64();
    println!("{:9.3} seed {}, at Unix time {unix_time:.3}", 0.0, load.seed);

    let gather = |options| {
        recorder.await_health().context("at the start")?;
        Crowd::start(&cluster, options, load.seconds, folder)
    };
    let crowd = setup.crowd.as_deref().map(gather).transpose()?;

    let mut episodes = Vec::new();
    let mut results = vec![inject(&mut cluster, &recorder, setup, load, &mut episodes)];
    if results[0].is_err() {
        for address in &cluster.addresses {
            let status = cluster.abreast(&["status", &address.to_string()]);
            println!("{}", status.unwrap_or_else(|error| error.to_string()));
        }
        // The history is worth judging even so, and that takes reading it back.
        results.push(cluster.restore());
    }
    results.extend(crowd.map(Crowd::finish));
    let mut history = History { episodes, ..recorder.finish() };
    results.push(cluster.abreast(&["verify", &cluster.addresses[0].to_string()]).map(drop));
    let failures = results.into_iter().filter_map(Result::err).map(|error| format!("{error:#}"));
    history.failures.splice(..0, failures.chain(cluster.crashes()?));
    Ok(history)
}

/// Deals faults from a shuffled deck, so that even a short run meets many kinds. A fault that
/// misses its moment must be survived too, but it does not count, and is played again.
fn inject(
    cluster: &mut Cluster,
    recorder: &Recorder,
    setup: &Setup,
    load: &Load,
    episodes: &mut Vec<Episode>,
) -> Result<()> {
    let mut rng = StdRng::seed_from_u64(load.seed);
    // Apart from `rng`, so that a miss does not change what a seed deals.
    let mut retries = StdRng::seed_from_u64(!load.seed);
    let mut deck =
        if setup.faults.is_empty() { Fault::value_variants() } else { &setup.faults }.to_vec();
    deck.retain(|&fault| {
        fault != Fault::CoordinatorOutage || setup.coordinator == Coordinator::Etcd
    });
    // A crowd's set-up takes nothing from the time for faults.
    let end = recorder.now() + load.seconds * 1000 * MILLISECOND;
    let mut primary = recorder.await_health().context("at the start")?;
    while !deck.is_empty() {
        deck.shuffle(&mut rng);
        for &fault in &deck {
            if recorder.now() > end && episodes.len() >= setup.faults.len() {
                return Ok(());
            }
            std::thread::sleep(Duration::from_millis(rng.random_range(0..1000)));
            for misses in 0.. {
                ensure!(misses < MAX_ATTEMPTS, "{fault:?} missed its moment {MAX_ATTEMPTS} times");
                let start = recorder.now();
                println!("{:9.3} {fault:?}, with n{primary} as primary", start as f64 / 1e6);
                let rng = StdRng::from_rng(if misses == 0 { &mut rng } else { &mut retries });
                let played = Scene::new(cluster, recorder, primary, rng, misses).play(fault);
                let has_missed = matches!(played, Ok(false));
                let recovered = played.context("with the fault in force").and_then(|_| {
                    println!("{:9.3}   restore", recorder.now() as f64 / 1e6);
                    cluster.restore()?;
                    recorder.await_health()
                });
                if !has_missed {
                    episodes.push(Episode {
                        fault: format!("{fault:?}"),
                        start,
                        end: recorder.now(),
                    });
                }
                primary = recovered
                    .with_context(|| format!("{fault:?} at {:.3} s", start as f64 / 1e6))?;
                if !has_missed {
                    break;
                }
            }
        }
    }
    Ok(())
}
