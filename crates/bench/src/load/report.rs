//! The results, for people and as JSON. In JSON, a time that is infinite because of misses, or
//! unknown for want of samples, is `null`.
//!
//! | JSON field | holds |
//! | --- | --- |
//! | `rate`, `fresh`, `not_fresh_because` | what was asked for, and the verdict |
//! | `writes_per_second`, `reads_per_second`, `objects_per_second` | what was achieved |
//! | `ack_ms`, `lag_ms`, `read_ms` | each has `count`, `missed`, `p50`, `p99`, `p999` and `max` |
//! | `misses`, `wrong_answers`, `wrong_examples` | misses by kind; wrong answers, from warm-ups too |
//! | `refused_reads`, `worst_lag_ms` | by node. Both understate a long stall, since a backup that Sentinel calls down is not read. |
//! | `longest_ack_gap_ms`, `topology_changes` | what a failover cost, with up to 250 ms for the generator to notice it |
//! | `generator_fell_behind`, `generator_delay_ms`, `generator_cpu_us_per_write` | the generator itself |
//! | `core_time` | the shares of the machine that were `idle`, and `stolen` by its host. Quote them with every run. |
//! | `series` | the same for each second |
//! | `fresh_write_rate`, `steps` | with `--search`; the other fields are then the best step's |
//! | `server`, `backups`, `wait`, `workload`, `seed` and others | the setup |
//!
//! | kind of miss | means |
//! | --- | --- |
//! | `TRYAGAIN`, `READONLY` and the like | The server refused, with that word. |
//! | `unanswered` | Its connection owed an answer for 10 s, and was closed. |
//! | `disconnected`, `unreachable` | Its connection broke, or there was none that would take it. |
//! | `backlog` | Its thread already had 250,000 requests unanswered. |
//! | `shed` | A write was not sent, because of `--shed-writes-at`. |
//! | `unsent` | The generator was over a second late for it. |
//! | `wrong` | The answer was wrong. |

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;

use serde::Serialize;

use super::args::{Args, Wait};
use super::clock::{MICROSECOND, Nanos};
use super::machine::CoreTime;
use super::nuisance::Nuisance;
use super::plan::Plan;
use super::stats::{Stats, Times, WrongAnswers};
use super::topology::Topology;
use crate::workload::Shape;

/// The limits on the 99th percentiles that make a run fresh.
const ACK_LIMIT_MS: f64 = 20.0;
const LAG_LIMIT_MS: f64 = 100.0;
const READ_LIMIT_MS: f64 = 100.0;
/// If the generator's own delay is above this at p99, it has used a good part of the first limit.
const SEND_DELAY_LIMIT_MS: f64 = 5.0;

/// What a phase measured.
#[derive(Default)]
pub(super) struct Totals {
    /// Everything after the warm-up, with what ended after the last second.
    pub(super) stats: Stats,
    pub(super) series: Vec<Second>,
    /// Every topology after the first.
    pub(super) changes: usize,
    /// Whether at some time there were fewer backups than at the start.
    pub(super) lost_a_backup: bool,
    pub(super) core_time: Option<CoreTime>,
}

/// What was run, and on what.
#[derive(Serialize)]
pub(super) struct Setup {
    server: &'static str,
    backups: usize,
    wait: Wait,
    workload: Shape,
    seed: u64,
    preload: u64,
    ids_only: bool,
    burst: f64,
    pipeline: u32,
    nuisance: Option<Nuisance>,
    lag_by_at: bool,
    threads: u32,
    connections: usize,
}

impl Setup {
    pub(super) fn new(
        args: &Args,
        topology: &Topology,
        workload: Shape,
        seed: u64,
        threads: u32,
        connections: usize,
    ) -> Self {
        let Args { preload, ids_only, burst, pipeline, nuisance, lag_by_at, .. } = *args;
        Self {
            server: if topology.abreast { "abreast" } else { "redis-protocol" },
            backups: topology.backups.len(),
            wait: topology.wait(args),
            workload,
            seed,
            preload,
            ids_only,
            burst,
            pipeline,
            nuisance,
            lag_by_at,
            threads,
            connections,
        }
    }
}

/// Percentiles count misses as infinitely slow; `max` is of those that were not missed.
#[derive(Clone, Copy, Serialize)]
pub(super) struct Summary {
    pub(super) count: u64,
    pub(super) missed: u64,
    p50: f64,
    pub(super) p99: f64,
    p999: f64,
    max: f64,
}

impl Summary {
    fn new(times: &Times) -> Self {
        let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|share| times.quantile_ms(share));
        Self { count: times.done(), missed: times.missed, p50, p99, p999, max: times.max_ms() }
    }
}

/// What ended within one second.
#[derive(Serialize)]
pub(super) struct Second {
    pub(super) writes: u64,
    reads: u64,
    objects: u64,
    missed: u64,
    /// Writes that were missed, or acknowledged later than the limit for a fresh run.
    slow_writes: u64,
    ack_p50_ms: f64,
    ack_p99_ms: f64,
    ack_max_ms: f64,
    read_p99_ms: f64,
    max_lag_ms: BTreeMap<SocketAddr, f64>,
    generator_delay_p99_ms: f64,
}

impl Second {
    /// The heading over [`timeline_row`](Self::timeline_row)s.
    pub(super) const TIMELINE_HEADING: &str = "second    writes      slow    missed   ack p50   \
        ack p99   ack max  read p99   lag max  late p99";

    pub(super) fn new(stats: &Stats) -> Self {
        Self {
            writes: stats.acks.done(),
            reads: stats.reads.done(),
            objects: stats.objects,
            missed: stats.acks.missed + stats.reads.missed,
            slow_writes: stats.acks.over(ACK_LIMIT_MS),
            ack_p50_ms: stats.acks.quantile_ms(0.5),
            ack_p99_ms: stats.acks.quantile_ms(0.99),
            ack_max_ms: stats.acks.max_ms(),
            read_p99_ms: stats.reads.quantile_ms(0.99),
            max_lag_ms: worst_lags_ms(stats),
            generator_delay_p99_ms: stats.send_delay.quantile_ms(0.99),
        }
    }

    /// Its line in the timeline, as the `number`th second. Those of the warm-up are negative.
    pub(super) fn timeline_row(&self, number: i64) -> String {
        let counts =
            [self.writes, self.slow_writes, self.missed].map(|count| format!(" {count:9}"));
        let acks = [self.ack_p50_ms, self.ack_p99_ms, self.ack_max_ms];
        let others = [self.read_p99_ms, self.worst_lag_ms(), self.generator_delay_p99_ms];
        let times: String = acks.iter().chain(&others).map(|ms| format!(" {ms:9.1}")).collect();
        format!("{number:6}{}{times}", counts.concat())
    }

    fn worst_lag_ms(&self) -> f64 {
        self.max_lag_ms.values().copied().fold(0.0, f64::max)
    }
}

impl fmt::Display for Second {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { writes, reads, missed, ack_p99_ms, read_p99_ms, .. } = self;
        let lag = self.worst_lag_ms();
        write!(f, "{writes} writes/s (p99 {ack_p99_ms:.1} ms), ")?;
        write!(f, "{reads} reads/s (p99 {read_p99_ms:.1} ms), lag {lag:.1} ms, {missed} missed")
    }
}

#[derive(Serialize)]
pub(super) struct Report {
    /// Writes a second asked for. A closed loop has none.
    rate: Option<u64>,
    pub(super) fresh: bool,
    not_fresh_because: Vec<&'static str>,
    pub(super) writes_per_second: u64,
    reads_per_second: u64,
    objects_per_second: u64,
    pub(super) ack_ms: Summary,
    pub(super) lag_ms: Summary,
    pub(super) read_ms: Summary,
    longest_ack_gap_ms: f64,
    misses: BTreeMap<&'static str, u64>,
    /// With `--once`, how often a write had an unknown outcome.
    uncertain_writes: u64,
    pub(super) refused_reads: BTreeMap<SocketAddr, u64>,
    worst_lag_ms: BTreeMap<SocketAddr, f64>,
    /// Since the program started.
    pub(super) wrong_answers: u64,
    wrong_examples: Vec<String>,
    pub(super) topology_changes: usize,
    /// If so, the figures are the generator's as much as the server's.
    pub(super) generator_fell_behind: bool,
    generator_delay_ms: Summary,
    generator_cpu_us_per_write: f64,
    /// Of the generator's machine.
    core_time: Option<CoreTime>,
    seconds: usize,
    reads_per_write: f64,
    #[serde(flatten)]
    setup: Setup,
    pub(super) series: Vec<Second>,
}

impl Report {
    pub(super) fn new(setup: Setup, plan: &Plan, totals: Totals, wrong: &WrongAnswers) -> Self {
        let Totals { stats, series, changes, lost_a_backup, core_time } = totals;
        let [ack_ms, lag_ms, read_ms, generator_delay_ms] =
            [&stats.acks, &stats.lag, &stats.reads, &stats.send_delay].map(Summary::new);
        let rate = plan.rate();
        let faults = [
            (rate.is_none(), "a closed loop hides queueing"),
            (ack_ms.count == 0, "no write was acknowledged"),
            (ack_ms.p99 > ACK_LIMIT_MS, "over 1% of writes were not acknowledged within 20 ms"),
            (lag_ms.p99 > LAG_LIMIT_MS, "over 1% of writes were not on every backup in 100 ms"),
            (read_ms.p99 > READ_LIMIT_MS, "over 1% of reads were not answered within 100 ms"),
            (lag_ms.p99.is_nan(), "no lag was measured"),
            (lost_a_backup, "a backup dropped out"),
            (wrong.count > 0, "answers were wrong"),
        ];
        let not_fresh_because: Vec<_> =
            faults.into_iter().filter_map(|(is, fault)| is.then_some(fault)).collect();
        let per_second = |count: fn(&Second) -> u64| {
            series.iter().map(count).sum::<u64>() / series.len().max(1) as u64
        };
        Self {
            rate,
            fresh: not_fresh_because.is_empty(),
            not_fresh_because,
            writes_per_second: per_second(|second| second.writes),
            reads_per_second: per_second(|second| second.reads),
            objects_per_second: per_second(|second| second.objects),
            ack_ms,
            lag_ms,
            read_ms,
            longest_ack_gap_ms: ms(stats.longest_gap),
            worst_lag_ms: worst_lags_ms(&stats),
            misses: stats.misses,
            uncertain_writes: stats.resent,
            refused_reads: stats.refused_reads,
            wrong_answers: wrong.count,
            wrong_examples: wrong.examples.clone(),
            topology_changes: changes,
            generator_fell_behind: generator_delay_ms.p99 > SEND_DELAY_LIMIT_MS,
            generator_delay_ms,
            generator_cpu_us_per_write: (stats.cpu / ack_ms.count.max(1)) as f64 / 1e3,
            core_time,
            seconds: series.len(),
            reads_per_write: plan.reads_per_write,
            setup,
            series,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Setup { server, backups, seed, connections, threads, ref workload, .. } = self.setup;
        let skew = format!("{:?}", workload.skew).to_lowercase();
        let churn = workload.churn.map_or(String::new(), |churn| format!(" with churn {churn}"));
        write!(f, "{skew}{churn} for {} s on {server} with {backups} backups: ", self.seconds)?;
        writeln!(f, "{connections} connections, {threads} threads, seed {seed}")?;
        write!(f, "a second: {} writes, ", self.writes_per_second)?;
        writeln!(f, "{} reads, {} objects", self.reads_per_second, self.objects_per_second)?;
        writeln!(f, "ms            p50       p99     p99.9       max      count    missed")?;
        for (name, times) in [("acks", self.ack_ms), ("lag", self.lag_ms), ("reads", self.read_ms)]
        {
            let Summary { count, missed, p50, p99, p999, max } = times;
            let percentiles = format!("{p50:9.2} {p99:9.2} {p999:9.2} {max:9.2}");
            writeln!(f, "{name:7} {percentiles} {count:10} {missed:9}")?;
        }
        for (kind, count) in &self.misses {
            writeln!(f, "missed, {kind}: {count}")?;
        }
        if self.uncertain_writes > 0 {
            writeln!(f, "uncertain writes, to be sent again: {}", self.uncertain_writes)?;
        }
        for (backup, lag) in &self.worst_lag_ms {
            let refused = self.refused_reads.get(backup).unwrap_or(&0);
            writeln!(f, "backup {backup}: worst lag {lag:.0} ms, {refused} reads refused")?;
        }
        writeln!(f, "reads refused by all nodes: {}", self.refused_reads.values().sum::<u64>())?;
        write!(f, "longest gap between acks: {:.1} ms; ", self.longest_ack_gap_ms)?;
        writeln!(f, "changes of topology: {}", self.topology_changes)?;
        write!(f, "generator: {:.1} µs of CPU a write, ", self.generator_cpu_us_per_write)?;
        writeln!(f, "{:.2} ms late at p99", self.generator_delay_ms.p99)?;
        if let Some(CoreTime { idle, stolen }) = self.core_time {
            let [idle, stolen] = [idle, stolen].map(|share| 100.0 * share);
            writeln!(f, "this machine's cores: {idle:.0}% idle, {stolen:.1}% stolen by its host")?;
        }
        if self.generator_fell_behind {
            writeln!(f, "THE GENERATOR FELL BEHIND: it needs more --threads, or idle cores")?;
        }
        writeln!(f, "wrong answers: {}", self.wrong_answers)?;
        for example in &self.wrong_examples {
            writeln!(f, "  {example}")?;
        }
        if self.fresh {
            write!(f, "fresh")
        } else {
            write!(f, "not fresh: {}", self.not_fresh_because.join("; "))
        }
    }
}

fn worst_lags_ms(stats: &Stats) -> BTreeMap<SocketAddr, f64> {
    stats.worst_lag.iter().map(|(&node, &lag)| (node, ms(lag))).collect()
}

fn ms(time: Nanos) -> f64 {
    (time / MICROSECOND) as f64 / 1e3
}
