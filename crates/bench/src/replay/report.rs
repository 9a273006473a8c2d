//! The results, for people and for programs.

use std::fmt;
use std::time::{Duration, Instant};

use abreast_store::{Digest, Stats};
use serde::Serialize;

use super::args::{Cost, Upset};
use super::cpu::Cpu;
use crate::workload::Skew;

/// A backup counts as fresh while its lag is below this.
const FRESH: Duration = Duration::from_millis(100);

#[derive(Debug, Serialize)]
pub(super) struct Report {
    pub(super) workload: Skew,
    pub(super) replay: String,
    pub(super) replay_threads: u16,
    pub(super) seed: u64,
    pub(super) checkpoints: bool,
    /// The figures are the total of this many.
    pub(super) stores: u16,
    /// If either of these is set, the figures are not those of the real store.
    pub(super) emulated: Option<Cost>,
    pub(super) classic_snapshots_ms: Option<u32>,
    pub(super) upset: Option<Upset>,
    pub(super) writes_per_record: f64,
    pub(super) bytes_per_record: u64,
    #[serde(flatten)]
    pub(super) figures: Figures,
    pub(super) digest: Digest,
    /// Unknown if the log was repeated.
    pub(super) digest_matches: Option<bool>,
}

/// What was measured while the clock ran.
#[derive(Debug, Serialize)]
pub(super) struct Figures {
    pub(super) records: u64,
    /// Until the last record was readable and, with checkpoints, on disk.
    pub(super) seconds: f64,
    pub(super) records_per_second: u64,
    /// Counting only until the last record was readable.
    pub(super) readable_per_second: u64,
    pub(super) reads_per_second: u64,
    /// With readers in turns: how much of its rate replay keeps while they read each store.
    pub(super) percent_kept: Vec<u64>,
    pub(super) cpu_ns_per_record: Cpu,
    #[serde(flatten)]
    pub(super) delays: Delays,
    pub(super) series: Vec<Sample>,
}

/// The state of things at one time. There is one a second.
#[derive(Debug, Serialize)]
pub(super) struct Sample {
    pub(super) records: u64,
    memory_bytes: u64,
    disk_bytes: u64,
    compaction_debt_bytes: u64,
    checkpoints_due: usize,
}

impl Sample {
    pub(super) fn new(records: u64, stats: &Stats) -> Self {
        let Stats { memory_bytes, disk_bytes, compaction_debt_bytes, checkpoints_due, .. } = *stats;
        Self { records, memory_bytes, disk_bytes, compaction_debt_bytes, checkpoints_due }
    }
}

#[derive(Debug, Serialize)]
pub(super) struct Delays {
    /// The longest that the readable position stood still while a batch was due.
    longest_stall_ms: f64,
    /// From when a batch was due until it was readable. Without a set rate, this is queueing.
    lag_p99_ms: f64,
    lag_max_ms: f64,
    /// For how long the oldest batch that was not readable had been due for over 100 ms.
    stale_ms: f64,
}

impl Delays {
    /// Takes the times at which each batch was due, and at which it became readable.
    pub(super) fn new(due: &[Instant], readable: &[Instant]) -> Self {
        assert_eq!(due.len(), readable.len());
        let (mut stall, mut stale, mut lags) = (Duration::ZERO, Duration::ZERO, Vec::new());
        let mut moved = due[0];
        for (&due, &readable) in due.iter().zip(readable) {
            stall = stall.max(readable - moved.max(due));
            stale += readable - moved.max(due + FRESH);
            lags.push(readable - due);
            moved = readable;
        }
        lags.sort_unstable();
        let ms = |time: Duration| (time.as_micros() / 100) as f64 / 10.0;
        Self {
            longest_stall_ms: ms(stall),
            lag_p99_ms: ms(lags[lags.len() * 99 / 100]),
            lag_max_ms: ms(lags[lags.len() - 1]),
            stale_ms: ms(stale),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { replay, replay_threads, figures, .. } = self;
        let Figures { records, seconds, records_per_second, readable_per_second, .. } = figures;
        let Cpu { submit, analyse, replay: workers, store } = figures.cpu_ns_per_record;
        let Delays { longest_stall_ms, lag_p99_ms, lag_max_ms, .. } = figures.delays;
        let checkpoints = if self.checkpoints { "with" } else { "without" };
        let is_emulated = self.emulated.is_some() || self.classic_snapshots_ms.is_some();
        let emulated = if is_emulated { ", at an EMULATED cost" } else { "" };
        writeln!(
            f,
            "replay   {replay} on {replay_threads} threads, {checkpoints} checkpoints{emulated}"
        )?;
        let (writes, bytes) = (self.writes_per_record, self.bytes_per_record);
        writeln!(
            f,
            "log      {records} records of {writes} writes and {bytes} bytes, in {seconds:.2} s"
        )?;
        writeln!(
            f,
            "rate     {records_per_second} records/s; {readable_per_second} until readable"
        )?;
        if self.stores > 1 {
            writeln!(f, "control  these are the totals of {} separate stores", self.stores)?;
        }
        if figures.reads_per_second > 0 {
            writeln!(f, "reads    {} a second", figures.reads_per_second)?;
        }
        if !figures.percent_kept.is_empty() {
            writeln!(f, "kept     {:?}% of the rate, as each store is read", figures.percent_kept)?;
        }
        writeln!(
            f,
            "CPU      ns a record: submit {submit}, analyse {analyse}, workers {workers}, store {store}"
        )?;
        writeln!(
            f,
            "delay    ms: longest stall {longest_stall_ms}, lag p99 {lag_p99_ms}, most {lag_max_ms}"
        )?;
        let verdict = match self.digest_matches {
            Some(true) => "as the model's",
            Some(false) => "WRONG",
            None => "not checked",
        };
        write!(f, "digest   {}, {verdict}", self.digest)
    }
}
