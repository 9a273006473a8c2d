//! The part of the benchmark that is timed.

use std::sync::Arc;
use std::sync::mpsc::sync_channel;
use std::thread::{Builder, Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use abreast_log::{Batch, Point};
use bytes::Bytes;

use super::Args;
use super::backup::Backup;
use super::cpu::{Cpu, UNCOUNTED};
use super::hooks::ClassicSnapshots;
use super::log::{Placer, renamed};
use super::readers::Readers;
use super::report::{Delays, Figures, Sample};
use crate::workload::{Dataset, Workload};

/// How many batches of a repeated log are made ahead.
const MADE_AHEAD: usize = 1024;
/// Enough of them to keep the packer's threads busy.
const PACKED_TOGETHER: usize = 32;

/// What is to be replayed.
pub(super) struct Log<'a> {
    pub(super) batches: Vec<Batch>,
    /// The index of a batch that asks for a full digest.
    pub(super) digest_at: Option<usize>,
    pub(super) placer: &'a mut Placer,
}

impl Log<'_> {
    /// Encodes each batch once, and then `last` if there is one.
    fn encode(self, last: Option<Point>) -> Vec<Bytes> {
        let Self { batches, digest_at, placer } = self;
        let point = |index| if digest_at == Some(index) { Point::Verify } else { Point::Plain };
        let mut encoded = placer.place(batches.into_iter().zip((0..).map(point)));
        encoded.extend(last.map(|point| placer.tick(point)));
        encoded
    }

    /// Encodes the batches again and again for `time`, and then a checkpoint.
    fn repeat(self, time: Duration, mut send: impl FnMut(Bytes) -> bool) {
        let (started, mut records) = (Instant::now(), Vec::new());
        let groups = |lap| self.batches.chunks(PACKED_TOGETHER).map(move |group| (lap, group));
        for (lap, group) in (0..).flat_map(groups) {
            let group = group.iter().map(|old| (renamed(old, lap, &mut records), Point::Plain));
            if !self.placer.place(group).into_iter().all(&mut send) || started.elapsed() > time {
                break;
            }
        }
        send(self.placer.tick(Point::Checkpoint));
    }
}

/// Replays `log` into `backup` and any `controls`, with readers beside it if they are asked for.
pub(super) fn time(
    args: &Args,
    (backup, controls): (&Backup, &[Backup]),
    data: &Arc<Dataset>,
    log: Log<'_>,
) -> anyhow::Result<Figures> {
    let stores = std::iter::once(backup).chain(controls).map(|backup| Some(&*backup.store));
    let readers = &Readers::new(match args.in_turns {
        true => std::iter::once(None).chain(stores).collect(),
        false => stores.take(1).collect(),
    });
    std::thread::scope(|scope| {
        let batches: Box<dyn Iterator<Item = Bytes>> = if let Some(seconds) = args.seconds {
            let (sender, batches) = sync_channel(MADE_AHEAD);
            spawn(scope, move || {
                log.repeat(Duration::from_secs(seconds.into()), |b| sender.send(b).is_ok());
                drop(sender);
                // A thread that had ended could not be told from the store's.
                while !readers.is_stopped() {
                    std::thread::sleep(Duration::from_millis(10));
                }
            });
            Box::new(batches.into_iter())
        } else {
            Box::new(log.encode((!args.no_checkpoints).then_some(Point::Checkpoint)).into_iter())
        };
        let reader = |index| {
            let workload = Workload::new(data.clone(), args.seed ^ u64::from(index), 0, 1);
            spawn(scope, move || readers.read(workload))
        };
        let threads: Vec<_> = (0..args.readers).map(reader).collect();
        let figures = submit_all(args, (backup, controls), readers, batches);
        readers.stop();
        let reads: u64 = threads.into_iter().map(|r| r.join().expect("a reader panicked")).sum();
        figures.map(|f| Figures { reads_per_second: (reads as f64 / f.seconds) as u64, ..f })
    })
}

fn spawn<'scope, T: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    work: impl FnOnce() -> T + Send + 'scope,
) -> ScopedJoinHandle<'scope, T> {
    Builder::new().name(UNCOUNTED.into()).spawn_scoped(scope, work).expect("a thread can start")
}

fn submit_all(
    args: &Args,
    (backup, controls): (&Backup, &[Backup]),
    readers: &Readers<'_>,
    batches: impl Iterator<Item = Bytes>,
) -> anyhow::Result<Figures> {
    let (mut records, mut due, mut series) = (0, Vec::new(), Vec::new());
    let (cpu, started) = (Cpu::now(), Instant::now());
    let mut classic = args.classic_snapshots.map(ClassicSnapshots::every_ms);
    for bytes in batches {
        let now = Instant::now();
        let at = args.rate.map_or(now, |rate| started + Duration::from_secs(records) / rate);
        std::thread::sleep(at - now);
        due.push(at);
        let header = backup.receive(bytes.clone())?;
        controls.iter().try_for_each(|control| control.receive(bytes.clone()).map(drop))?;
        records += u64::from(header.records) * u64::from(args.stores);
        classic.as_mut().map_or(Ok(()), |classic| classic.pause_after(&header, backup))?;
        while series.len() < (now - started).as_secs() as usize {
            series.push(Sample::new(records, &backup.store.stats()));
        }
    }
    controls.iter().for_each(|control| control.replay.finish());
    let readable = backup.finish();
    let readable_seconds = started.elapsed().as_secs_f64();
    if !args.no_checkpoints {
        backup.wait_for_checkpoint(backup.store.readable().position)?;
    }
    let seconds = started.elapsed().as_secs_f64();
    Ok(Figures {
        records,
        seconds,
        records_per_second: (records as f64 / seconds) as u64,
        readable_per_second: (records as f64 / readable_seconds) as u64,
        reads_per_second: 0,
        percent_kept: readers.rates_kept(&readable),
        cpu_ns_per_record: Cpu::now().per_record(cpu, records),
        delays: Delays::new(&due, &readable),
        series,
    })
}
