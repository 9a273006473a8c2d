//! `abreast bench replay`: how fast a backup replays, with no network and no log on disk.
//!
//! The log is [generated](generate) before the clock starts. Its encoded batches then go the way
//! that they do on a node: checksum, unpacking, the strategy's workers, a real store, the readable position.
//! The clock stops when the last of them is in a checkpoint, which is written flat out, so no work is
//! left owing but compaction.
//! Last, the store digests its whole state, and that must equal the generator's.

mod args;
mod backup;
mod cpu;
mod feed;
mod generate;
mod hooks;
mod log;
mod model;
mod readers;
mod report;

use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use abreast_log::{Batch, Point, Position};
use abreast_replay::Hook;
use anstream::println;

pub use args::Args;

use self::args::Upset;
use self::backup::Backup;
use self::generate::Script;
use self::log::Placer;
use self::report::Report;
use crate::workload::{Dataset, Shape};

/// Runs the benchmark and prints its results.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let report = measure(&args)?;
    if args.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        println!("{report}");
    }
    Ok(if report.digest_matches == Some(false) { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

fn measure(args: &Args) -> anyhow::Result<Report> {
    let viral_share = f64::from(args.hot_share) / 100.0;
    let Args { workload: skew, users, albums, .. } = *args;
    let shape = Shape { skew, viral_share, users, albums, ..Shape::default() };
    let data = Arc::new(Dataset::new(shape));
    let Script { mut batches, mut digest } = generate::script(args, &data);
    let (writes_per_record, bytes_per_record) = record_size(&batches);
    let upset_at = batches.len() / 4;
    if let Some(extra) = args.upset.map(Upset::script) {
        batches.splice(upset_at..upset_at, extra.batches);
        digest += extra.digest;
    }

    let backup = Backup::start(args, hook(args, &batches[..upset_at], writes_per_record))?;
    let spacing = if args.no_checkpoints { u64::MAX } else { backup.store.checkpoint_bytes() };
    let mut placer = Placer::new(backup.store.readable(), spacing);
    if let Some(upset) = args.upset {
        for bytes in placer.place(upset.preparation().map(|batch| (batch, Point::Plain))) {
            backup.receive(bytes)?;
        }
        backup.receive(placer.tick(Point::Checkpoint))?;
        backup.wait_for_checkpoint(placer.end.position)?;
        backup.finish();
    }

    let digest_at = (args.upset == Some(Upset::FullDigest)).then_some(upset_at);
    let log = feed::Log { batches, digest_at, placer: &mut placer };
    let controls: Vec<_> =
        (1..args.stores).map(|_| Backup::start(args, None)).collect::<Result<_, _>>()?;
    let figures = feed::time(args, (&backup, &controls), &data, log)?;
    backup.receive(placer.tick(Point::Verify))?;
    let found = backup.wait_for_digest(placer.end.position)?;
    Ok(Report {
        workload: args.workload,
        replay: args.replay.to_string(),
        replay_threads: args.replay_threads,
        seed: args.seed,
        checkpoints: !args.no_checkpoints,
        stores: args.stores,
        emulated: args.emulate,
        classic_snapshots_ms: args.classic_snapshots,
        upset: args.upset,
        writes_per_record,
        bytes_per_record,
        figures,
        digest: found,
        digest_matches: args.seconds.is_none().then_some(found == digest),
    })
}

/// The mean number of writes and of bytes, from a sample.
fn record_size(batches: &[Batch]) -> (f64, u64) {
    let (mut records, mut writes, mut bytes) = (0, 0, 0);
    for (_, record) in batches.iter().step_by(16).flat_map(Batch::records) {
        records += 1;
        writes += record.writes().count();
        bytes += record.size();
    }
    ((writes * 100 / records) as f64 / 100.0, (bytes / records) as u64)
}

fn hook(args: &Args, before_upset: &[Batch], writes_per_record: f64) -> Option<Hook> {
    let records = before_upset.iter().map(|batch| u64::from(batch.header().records)).sum();
    let held = args.upset == Some(Upset::HeldWorker);
    // The preparation's one record comes first.
    let hold = held.then(|| hooks::hold(Position(records) + 2));
    let writes_a_second = f64::from(args.emulated_rate) * writes_per_record.max(1.0);
    let time = Duration::from_secs(1).div_f64(writes_a_second);
    hold.or(args.emulate.map(|cost| hooks::emulate(cost, time)))
}
