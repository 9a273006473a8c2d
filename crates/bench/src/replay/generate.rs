//! Makes the records that a primary would log for the photo workload.
//!
//! The workload's commands are run by the real command code, so the records have the real objects
//! and sizes. One thread would take longer over that than replay does, and a real primary's threads
//! would give a different order each time. So the *keys* are shared out: every thread goes through
//! all the transactions in order, and runs only the commands on its own keys. Putting the threads'
//! parts of each record together then gives the same writes however many threads there were.

use std::sync::Arc;

use abreast_log::{Batch, Mark, Point, Position, Record, RecordBuilder};
use abreast_store::Digest;
use xxhash_rust::xxh3::xxh3_64;

use super::Args;
use super::model::Model;
use crate::workload::{Dataset, Workload, Write};

/// Beyond this, going through the others' commands outweighs running one's own.
const MOST_THREADS: usize = 16;
/// The time that the log starts at, and its pace. Times are scores, so they are part of the state.
const START_MS: u64 = 1_800_000_000_000;
const RECORDS_A_MS: u64 = 400;

/// Records in batches that have no place in a log yet.
pub(super) struct Script {
    pub(super) batches: Vec<Batch>,
    /// Of the state that they leave.
    pub(super) digest: Digest,
}

/// Packs records as a batch that is yet to be given its positions.
pub(super) fn unplaced<'a>(records: impl ExactSizeIterator<Item = Record<'a>>) -> Batch {
    let end = Mark { position: Position(records.len() as u64), ..Mark::default() };
    Batch::new(records, end, Point::Plain)
}

pub(super) fn script(args: &Args, data: &Arc<Dataset>) -> Script {
    if args.empty {
        let batch = unplaced(std::iter::repeat_n(Record::default(), args.batch.into()));
        let count = args.records.div_ceil(args.batch.into()) as usize;
        return Script { batches: vec![batch; count], digest: Digest::default() };
    }
    let mut workload = Workload::new(data.clone(), args.seed, 0, 1);
    let mut next = |index| {
        let now_ms = START_MS + u64::from(index) / RECORDS_A_MS;
        let write = workload.next_write(now_ms);
        workload.confirm(&write);
        (now_ms, write)
    };
    let writes: Vec<_> = (0..args.records).map(&mut next).collect();
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS);
    let parts = on_threads(threads, |part| run_part(args, data, &writes, (part, threads)));

    let count = parts[0].batches.len();
    let joined = on_threads(threads, |thread| {
        let share = count * thread / threads..count * (thread + 1) / threads;
        share.flat_map(|index| join(&parts, index)).collect::<Vec<_>>()
    });
    Script { batches: joined.concat(), digest: parts.iter().map(|part| part.digest).sum() }
}

fn on_threads<T: Send>(count: usize, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
    std::thread::scope(|scope| {
        let work = &work;
        let threads: Vec<_> = (0..count).map(|index| scope.spawn(move || work(index))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a generator panicked")).collect()
    })
}

/// Runs the commands on one part of the keys.
fn run_part(
    args: &Args,
    data: &Dataset,
    writes: &[(u64, Write)],
    (part, parts): (usize, usize),
) -> Script {
    let counters: Vec<_> = (0..args.hot_counters).map(|n| format!("counter:{n}")).collect();
    let mut model = Model::default();
    let mut records: Vec<_> = (0..args.batch).map(|_| RecordBuilder::default()).collect();
    let mut batches = Vec::new();
    for writes in writes.chunks(records.len()) {
        for ((now_ms, write), record) in writes.iter().zip(&mut records) {
            record.clear();
            let mut run = |command: &[&[u8]]| {
                if xxh3_64(command[1]) as usize % parts == part {
                    model.run(command, record);
                }
            };
            write.commands(data, *now_ms, &mut run);
            counters.iter().for_each(|counter| run(&[b"INCR", counter.as_bytes()]));
        }
        batches.push(unplaced(records[..writes.len()].iter().map(RecordBuilder::record)));
    }
    Script { batches, digest: model.digest() }
}

/// Puts the parts of one batch together. Like the sequencer, it cuts a batch that is full.
fn join(parts: &[Script], index: usize) -> Vec<Batch> {
    let mut records = Vec::new();
    records.resize_with(parts[0].batches[index].header().records as usize, || {
        RecordBuilder::with_capacity(1024)
    });
    for part in parts {
        for ((_, piece), record) in part.batches[index].records().zip(&mut records) {
            piece.writes().for_each(|write| record.push(write));
        }
    }
    let mut size = 0;
    let batches = records.split_inclusive(|record| {
        size = if size >= Batch::FULL_SIZE { 0 } else { size } + record.record().size();
        size >= Batch::FULL_SIZE
    });
    batches.map(|records| unplaced(records.iter().map(RecordBuilder::record))).collect()
}
