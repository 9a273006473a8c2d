//! The command line of `abreast bench replay`.

use std::path::PathBuf;

use abreast_replay::Strategy;
use clap::value_parser;
use serde::Serialize;

use crate::workload::{Shape, Skew};

const MAX_COUNT: i64 = Shape::MAX_COUNT as i64;

/// Replays one generated log into a real store, and checks the final state's digest against a
/// model. Exits with 1 if it differs.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    // `serial` and `graph` are off by default, as on a node. `Strategy` has the figures, and says
    // when to choose them. See journal/decisions/replay-analyser.md.
    /// How the work is shared out: serial, graph or sharded
    #[arg(long, default_value_t, value_name = "STRATEGY")]
    pub(super) replay: Strategy,
    /// How many workers replay
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u16).range(1..))]
    pub(super) replay_threads: u16,
    // Off by default, since people read the usual output. Turn it on for a script. It has no gain
    // to measure. See journal/decisions/switches.md.
    /// Print the results as one line of JSON
    #[arg(long)]
    pub(super) json: bool,

    /// How albums are drawn
    #[arg(long, default_value = "viral", help_heading = "Log")]
    pub(super) workload: Skew,
    /// How many users there are. With fewer, a short log has the collections of a long one
    #[arg(long, default_value_t = Shape::default().users, help_heading = "Log")]
    #[arg(value_parser = value_parser!(u32).range(Shape::MIN_USERS.into()..=MAX_COUNT))]
    pub(super) users: u32,
    /// How many albums there are
    #[arg(long, default_value_t = Shape::default().albums, help_heading = "Log")]
    #[arg(value_parser = value_parser!(u32).range(1..=MAX_COUNT))]
    pub(super) albums: u32,
    /// The same seed gives the same digest, whatever the strategy and the machine
    #[arg(long, default_value_t = 1, help_heading = "Log")]
    pub(super) seed: u64,
    /// How many records to generate. Each takes about 1 KB of memory
    #[arg(long, default_value_t = 1_500_000, value_parser = value_parser!(u32).range(1..))]
    #[arg(help_heading = "Log")]
    pub(super) records: u32,
    /// Records in a batch, unless it is full first. A primary at 400,000 writes/s seals about 400
    #[arg(long, default_value_t = 400, value_parser = value_parser!(u16).range(1..))]
    #[arg(help_heading = "Log")]
    pub(super) batch: u16,
    /// The share of writes that the viral album takes, in percent
    #[arg(long, default_value_t = 20, value_parser = value_parser!(u8).range(..=100))]
    #[arg(help_heading = "Log")]
    pub(super) hot_share: u8,
    // Off by default, since the photo workload has none. Turn it on to see whether shared keys make
    // replay serial. It gains nothing: with four, `sharded` did 5.49 million records a second and
    // `graph` 0.35. See journal/decisions/replay-viral.md.
    /// Make every record also add to this many counters, the same for all records
    #[arg(long, default_value_t = 0, help_heading = "Log")]
    pub(super) hot_counters: u8,
    // Off by default, since the digest is then not checked. Turn it on to see whether a rate lasts
    // once merges begin: in 60 s, 1.34 million records a second did not. It has no gain to measure.
    // See journal/decisions/replay-analyser.md.
    /// Go on for this long, by repeating the log under new keys. The digest is then not checked
    #[arg(long, conflicts_with_all = ["upset", "empty"], help_heading = "Log")]
    pub(super) seconds: Option<u32>,
    // Off by default, since it is no real log. Turn it on to find the rate that no number of
    // workers can pass. It is a probe, with no gain to measure. See journal/decisions/replay-analyser.md for
    // those stages.
    /// Replay records with no writes, which leaves only the stages that all workers share
    #[arg(long, conflicts_with = "upset", help_heading = "Log")]
    pub(super) empty: bool,

    /// Where to make the store's temporary folder
    #[arg(long, default_value_os_t = std::env::temp_dir(), help_heading = "Store")]
    pub(super) dir: PathBuf,
    /// The node's memory, in MiB. Checkpoints are further apart with more
    #[arg(long, default_value_t = 1024, value_parser = value_parser!(u32).range(1..))]
    #[arg(help_heading = "Store")]
    pub(super) memory_mib: u32,
    // Off by default, since a real backup takes checkpoints. Turn it on to compare ways to replay
    // without the disk's noise, if the log fits in memory. The gain was not recorded side by side.
    // See journal/decisions/replay-analyser.md.
    /// Keep everything in memory while the clock runs, to show replay's own limit
    #[arg(long, conflicts_with_all = ["seconds", "memory_mib"], help_heading = "Store")]
    pub(super) no_checkpoints: bool,
    // Off by default, since a node has one store. Turn it on to tell the machine's limit from
    // replay's: sixteen stores did 8.8 million records a second, and one shared store 7.6. See
    // journal/decisions/replay-analyser.md.
    /// A control: replay the log into this many stores at once, each with workers of its own. They
    /// share only the machine, so their total rate is what it can give to that many workers
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    #[arg(requires = "no_checkpoints", conflicts_with = "upset", help_heading = "Store")]
    pub(super) stores: u16,

    // Off by default, since the usual question is the highest rate. Turn it on to learn the lag and
    // the CPU at a primary's pace. It has no gain to measure. journal/decisions/replay-analyser.md has paced
    // runs.
    /// Submit this many records a second, not as many as possible, and report the lag
    #[arg(long, value_parser = value_parser!(u32).range(1..), help_heading = "Conditions")]
    pub(super) rate: Option<u32>,
    // Off by default, since it disturbs the rate. Turn it on to time a stall: deleting ten million
    // members gave 6 ms. It has no gain to measure. See journal/decisions/replay-viral.md.
    /// What happens a quarter of the way through
    #[arg(long, help_heading = "Conditions")]
    pub(super) upset: Option<Upset>,
    // Off by default, so that replay is timed alone. Turn it on to see what reads cost it. It has
    // no gain to measure. See journal/decisions/replay-snapshots.md.
    /// Threads that run the workload's reads flat out, each on a new snapshot
    #[arg(long, default_value_t = 0, help_heading = "Conditions")]
    pub(super) readers: u16,
    // Off by default, since the readers rest for part of the run. Turn it on to learn what readers
    // cost: separate runs differed by more than the effect, and turns gave 94 to 97% of the rate
    // kept. See journal/decisions/replay-snapshots.md.
    /// Have the readers rest, and read each of the stores, in turns of 10 ms. Reports how much of its
    /// rate the first store's replay keeps in each turn
    #[arg(long, requires = "readers", help_heading = "Conditions")]
    pub(super) in_turns: bool,
    // Off by default, since no node works so. It gains nothing: at 0 it replayed 0.66 million
    // records a second, against 6.9 (docs/design/replay.md). Turn it on only for that comparison. See
    // journal/decisions/replay-snapshots.md.
    /// EMULATE the classic design, which keeps one version of each object: drain replay for a
    /// snapshot this often, and pause it while a full digest is read. At 0 reads are as fresh as ours
    #[arg(long, value_name = "MS", conflicts_with = "seconds", help_heading = "Conditions")]
    pub(super) classic_snapshots: Option<u32>,
    // Off by default, since the figures are then not the real store's. Turn it on to compare the
    // strategies on a slow engine, where `graph` stays at 0.19 million records a second with any
    // number of workers. It has no gain to measure. See journal/decisions/replay-viral.md.
    /// Give each write an EMULATED cost, as of a slower engine
    #[arg(long, conflicts_with = "upset", help_heading = "Conditions")]
    pub(super) emulate: Option<Cost>,
    /// The records a second that the emulated cost alone would allow one thread
    #[arg(long, default_value_t = 60_000, value_parser = value_parser!(u32).range(1..))]
    #[arg(requires = "emulate", help_heading = "Conditions")]
    pub(super) emulated_rate: u32,
}

/// Something that might hold back the readable position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Upset {
    /// One record writes 100,000 keys
    ManyKeys,
    /// One record adds 100,000 members to one set
    ManyMembers,
    /// An album with ten million likes is deleted, and liked again at once
    DeleteAlbum,
    /// One worker stops for a second
    HeldWorker,
    /// A digest of the whole state starts, as for `abreast verify`
    FullDigest,
}

/// What a worker does for the emulated cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Cost {
    /// It spins, as if the engine took more CPU
    Busy,
    /// It sleeps, as if the engine read a disk
    Waiting,
}
