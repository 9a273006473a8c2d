//! Moves a prefix from memory to the engine, in the background.
//!
//! A checkpoint is a reader like any other: it holds a prefix, and copies out each object that has
//! changed since the last one, as of that position. The copies are sorted into files, which the
//! engine takes in one atomic step together with the position. They are digested on the way, so
//! the digest that nodes compare is of what memory held and what the disk now holds.
//!
//! A set of files costs some forty syncs, however small. So small checkpoints that have piled up
//! share one set. Each is still copied and digested by itself, as it is on every other node.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use abreast_log::{Mark, Point, Position};
use crossbeam_channel::Receiver;

use crate::changes::{Changes, Span};
use crate::digest::Digest;
use crate::engine::{self, Engine, File};
use crate::key::{PARTS, SHARDS, hashes_of, shards_of};
use crate::output::Output;
use crate::prefix::Prefix;
use crate::schedule::Schedule;
use crate::{Error, Event, Shared};

/// With this many bytes of log in it, a set of files is worth its syncs even on a slow disk.
pub(crate) const WORTHWHILE_BYTES: u64 = 16 << 20;
/// How long a read of an older prefix may hold up a checkpoint, before it has to start again.
const READER_GRACE: Duration = Duration::from_secs(5);
/// With this many checkpoints due, they no longer make way for clients.
const URGENT_AT: usize = 3;
const VERIFY_THREADS: u64 = 4;

/// A checkpoint that the log has asked for.
pub(crate) struct Request {
    pub(crate) prefix: Arc<Prefix>,
    pub(crate) point: Point,
    pub(crate) made: Instant,
    /// The size of all that the store had published by then.
    pub(crate) published_bytes: u64,
}

/// Takes checkpoints until the store closes.
pub(crate) fn run(
    store: &Shared,
    engine: &Engine,
    requests: &Receiver<Request>,
) -> Result<(), Error> {
    std::thread::scope(|scope| {
        let mut last_made = Instant::now();
        for first in requests {
            let group = gather(store, first, requests);
            let marks: Vec<_> = group.iter().map(|request| request.prefix.end).collect();
            let Request { ref prefix, point, made, .. } = group[group.len() - 1];
            let mark = prefix.end;
            let records = mark.position.0 - store.checkpointed.lock().position.0;
            let interval = made - std::mem::replace(&mut last_made, made);
            let schedule = Schedule::new(records, interval, made);
            let (files, digests) = write_files(store, engine, &marks, &schedule)?;
            engine.pace_merges(&files, interval)?;
            take(store, engine, files, group)?;
            for (mark, digest) in marks.into_iter().zip(digests) {
                (store.on_event)(Event::Checkpointed { mark, digest });
            }
            if point == Point::Verify {
                let parts = engine.everything(VERIFY_THREADS);
                scope.spawn(move || verify(store, parts, mark));
            }
        }
        Ok(())
    })
}

/// The requests that go into one set of files. The engine must come to hold exactly a state that is
/// to be verified, so nothing follows that one. The newest is left, since memory is rid of a set's
/// deletions only by the next.
fn gather(store: &Shared, first: Request, waiting: &Receiver<Request>) -> Vec<Request> {
    let enough = store.saved_bytes.load(Ordering::Relaxed) + WORTHWHILE_BYTES;
    let has_room = |last: &Request| last.point != Point::Verify && last.published_bytes < enough;
    let next =
        |last: &Request| (has_room(last) && waiting.len() > 1).then(|| waiting.try_recv().ok())?;
    std::iter::successors(Some(first), next).collect()
}

/// Has the engine take the files that were written for `group`.
fn take(
    store: &Shared,
    engine: &Engine,
    files: Vec<PathBuf>,
    group: Vec<Request>,
) -> Result<(), Error> {
    // The earlier prefixes are let go, or they would count as readers to wait for.
    let (count, last) = (group.len(), group.into_iter().next_back().expect("it has a request"));
    let mark = last.prefix.end;
    while engine.is_overloaded()? {
        store.pause(Duration::from_millis(20))?;
    }
    let started = Instant::now();
    while store.prefixes.any_before(mark.position) && started.elapsed() < READER_GRACE {
        store.pause(Duration::from_millis(1))?;
    }
    store.oldest_readable.store(mark.position.0, Ordering::SeqCst);
    {
        let _exports = store.ingesting.lock();
        engine.ingest(files)?;
        *store.checkpointed.lock() = mark;
    }
    for index in 0..SHARDS {
        let mut shard = store.memory.write(index);
        shard.checkpointed = mark.position;
        let last_wipe = shard.wiped_at(mark.position);
        shard.wipes.retain(|wipe| *wipe >= last_wipe);
    }
    store.saved_bytes.store(last.published_bytes, Ordering::Relaxed);
    store.checkpoints_due.fetch_sub(count, Ordering::Relaxed);
    Ok(())
}

/// Writes what changed up to the last of `ends`, and digests what changed before each.
fn write_files(
    store: &Shared,
    engine: &Engine,
    ends: &[Mark],
    schedule: &Schedule,
) -> Result<(Vec<PathBuf>, Vec<Digest>), Error> {
    let (end, saved) = (ends[ends.len() - 1], store.checkpointed.lock().position);
    let next = AtomicUsize::new(0);
    let work = || -> Result<Vec<_>, Error> {
        let parts = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        let parts = parts.take_while(|part| *part < PARTS);
        parts.map(|part| write_part(store, engine.file(part)?, part, ends, schedule)).collect()
    };
    std::thread::scope(|scope| {
        let mut workers = vec![scope.spawn(work)];
        while next.load(Ordering::Relaxed) < PARTS && !workers.iter().all(|w| w.is_finished()) {
            let unhurried = schedule.threads(arrived_since(store, end));
            let wanted = if is_urgent(store, saved) { PARTS } else { unhurried };
            workers.extend((workers.len()..wanted).map(|_| scope.spawn(work)));
            std::thread::sleep(Duration::from_millis(2));
        }
        let (mut files, mut totals) = (Vec::new(), vec![Digest::default(); ends.len()]);
        for worker in workers {
            for (file, digests) in worker.join().expect("a checkpoint thread panicked")? {
                files.extend(file);
                totals.iter_mut().zip(digests).for_each(|(total, digest)| *total += digest);
            }
        }
        Ok((files, totals))
    })
}

/// Whether the checkpoint after `saved` should go flat out, since writers will soon have to wait
/// for it or a full digest already does.
fn is_urgent(store: &Shared, saved: Position) -> bool {
    store.checkpoints_due.load(Ordering::Relaxed) >= URGENT_AT
        || store.last_to_verify.load(Ordering::Relaxed) > saved.0
}

fn arrived_since(store: &Shared, end: Mark) -> u64 {
    store.prefixes.current().end.position.0 - end.position.0
}

fn write_part(
    store: &Shared,
    mut file: File<'_>,
    part: usize,
    ends: &[Mark],
    schedule: &Schedule,
) -> Result<(Option<PathBuf>, Vec<Digest>), Error> {
    let shards = shards_of(part);
    let (end, saved) = (ends[ends.len() - 1], store.checkpointed.lock().position);
    let mut digests = vec![Digest::default(); ends.len()];
    let mut changes = Changes::default();
    for index in shards.clone() {
        store.check_open()?;
        let urgent = is_urgent(store, saved);
        if !urgent {
            file.share_disk()?;
            schedule.wait_for_next_shard(arrived_since(store, end));
        }
        let (mut output, mut from) = (Output::new(&mut file), saved);
        for (&Mark { position: to, .. }, digest) in ends.iter().zip(&mut digests) {
            let wiped = store.memory.take_turn(index, urgent, |shard| shard.wiped_at(to));
            // A wipe reaches every shard, so the first speaks for them all.
            if index == shards.start && wiped > from {
                changes.clear(engine::hash_names(hashes_of(part)));
            }
            changes.copy(store, index, Span { saved, from, to, wiped, urgent });
            output.begin(wiped > from, to == end.position);
            changes.drain_into(&mut output, digest)?;
            from = to;
        }
        output.finish()?;
    }
    if part == PARTS - 1 {
        file.add_mark(&end)?;
    }
    let path = file.finish()?;
    // A scan of any collection in the file will want it, once memory no longer holds everything.
    // Until then, reading it would only hold up the log's syncs.
    if let Some(path) = path.as_ref().filter(|_| store.evictions.load(Ordering::Relaxed) > 0) {
        engine::read_back(path)?;
    }
    Ok((path, digests))
}

/// Digests the whole state from the engine, so that it pins no memory however long it takes.
fn verify(store: &Shared, parts: Vec<engine::Part<'_>>, mark: Mark) {
    match digest_all(parts, &|| store.check_open()) {
        Ok(digest) => (store.on_event)(Event::Verified { mark, digest }),
        Err(error) => store.report(error),
    }
}

/// Reads all of the [exported](crate::Store::export) checkpoint in `dir`, and changes nothing.
/// Returns its end, and the digest that [`Event::Verified`] would give there.
pub fn inspect(dir: &Path) -> Result<(Mark, Digest), Error> {
    let engine = Engine::open_read_only(dir)?;
    Ok((engine.mark()?, digest_all(engine.everything(VERIFY_THREADS), &|| Ok(()))?))
}

/// The end of the exported checkpoint in `dir`. It opens every table, but reads none through.
pub fn end_of(dir: &Path) -> Result<Mark, Error> {
    Engine::open_read_only(dir)?.mark()
}

fn digest_all(
    parts: Vec<engine::Part<'_>>,
    go_on: &(impl Fn() -> Result<(), Error> + Sync),
) -> Result<Digest, Error> {
    std::thread::scope(|scope| {
        let spawn = |part| scope.spawn(move || engine::Part::digest(part, go_on));
        let workers: Vec<_> = parts.into_iter().map(spawn).collect();
        workers.into_iter().map(|worker| worker.join().expect("a digest thread panicked")).sum()
    })
}
