//! Moves a prefix from memory to the engine, in the background.
//!
//! A checkpoint is a reader like any other: it holds a prefix, and copies out each object that has
//! changed since the last one, as of that position. The copies are sorted into files, which the
//! engine takes in one atomic step together with the position. They are digested on the way, so
//! the digest that nodes compare is of what memory held and what the disk now holds.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use abreast_log::{Mark, Point};
use crossbeam_channel::Receiver;

use crate::changes::{Changes, Span};
use crate::digest::Digest;
use crate::engine::{self, Engine, File};
use crate::key::{SHARDS, first_hash};
use crate::prefix::Prefix;
use crate::schedule::Schedule;
use crate::{Error, Event, Shared};

/// The files in a checkpoint, and so the most threads that can work on it.
pub(crate) const PARTS: usize = 8;
/// How long a read of an older prefix may hold up a checkpoint, before it has to start again.
const READER_GRACE: Duration = Duration::from_secs(5);
const VERIFY_THREADS: u64 = 4;

/// A checkpoint that the log has asked for.
pub(crate) struct Request {
    pub(crate) prefix: Arc<Prefix>,
    pub(crate) point: Point,
    pub(crate) made: Instant,
}

/// Takes checkpoints until the store closes.
pub(crate) fn run(
    store: &Shared,
    engine: &Engine,
    requests: &Receiver<Request>,
) -> Result<(), Error> {
    std::thread::scope(|scope| {
        let mut last_made = Instant::now();
        for Request { prefix, point, made } in requests {
            let mark = prefix.end;
            let records = mark.position.0 - store.checkpointed.lock().position.0;
            let interval = made - std::mem::replace(&mut last_made, made);
            let schedule = Schedule::new(records, interval, point == Point::Verify);
            let digest = take(store, engine, mark, &schedule)?;
            (store.on_event)(Event::Checkpointed { mark, digest });
            if point == Point::Verify {
                let parts = engine.everything(VERIFY_THREADS);
                scope.spawn(move || verify(store, parts, mark));
            }
        }
        Ok(())
    })
}

fn take(store: &Shared, engine: &Engine, mark: Mark, schedule: &Schedule) -> Result<Digest, Error> {
    let (files, digest) = write_files(store, engine, mark, schedule)?;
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
    store.checkpoints_due.fetch_sub(1, Ordering::Relaxed);
    Ok(digest)
}

fn write_files(
    store: &Shared,
    engine: &Engine,
    end: Mark,
    schedule: &Schedule,
) -> Result<(Vec<PathBuf>, Digest), Error> {
    let next = AtomicUsize::new(0);
    let work = || -> Result<Vec<_>, Error> {
        let parts = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        let parts = parts.take_while(|part| *part < PARTS);
        parts.map(|part| write_part(store, engine.file(part)?, part, end, schedule)).collect()
    };
    std::thread::scope(|scope| {
        let mut workers = vec![scope.spawn(work)];
        while next.load(Ordering::Relaxed) < PARTS && !workers.iter().all(|w| w.is_finished()) {
            let wanted = schedule.threads(store.checkpoints_due.load(Ordering::Relaxed));
            workers.extend((workers.len()..wanted).map(|_| scope.spawn(work)));
            std::thread::sleep(Duration::from_millis(2));
        }
        let (mut files, mut total) = (Vec::new(), Digest::default());
        for worker in workers {
            for (file, digest) in worker.join().expect("a checkpoint thread panicked")? {
                files.extend(file);
                total += digest;
            }
        }
        Ok((files, total))
    })
}

fn write_part(
    store: &Shared,
    mut file: File<'_>,
    part: usize,
    end: Mark,
    schedule: &Schedule,
) -> Result<(Option<PathBuf>, Digest), Error> {
    let shards = part * SHARDS / PARTS..(part + 1) * SHARDS / PARTS;
    let mut digest = Digest::default();
    let mut changes = Changes::default();
    for index in shards.clone() {
        store.check_open()?;
        let urgent = store.checkpoints_due.load(Ordering::Relaxed) > 1;
        if !urgent {
            schedule.wait_for_next_shard();
        }
        let to = end.position;
        let (from, wiped) =
            store.memory.take_turn(index, urgent, |s| (s.checkpointed, s.wiped_at(to)));
        // A wipe reaches every shard, so the first speaks for them all.
        if index == shards.start && wiped > from {
            changes.clear(engine::hash_names(first_hash(shards.start)..first_hash(shards.end)));
        }
        changes.copy(store, index, Span { from, to, wiped, urgent });
        changes.drain_into(&mut file, &mut digest)?;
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
    Ok((path, digest))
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
