//! Moves a prefix from memory to the engine, in the background.
//!
//! A checkpoint is a reader like any other: it holds a prefix, and copies out each object that has
//! changed since the last one, as of that position. The copies are sorted into files, which the
//! engine takes in one atomic step together with the position. They are digested on the way, so
//! the digest that nodes compare is of what memory held and what the disk now holds.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use abreast_log::{Mark, Point, Position};
use abreast_view::HEADER;
use crossbeam_channel::Receiver;

use crate::digest::Digest;
use crate::engine::{self, Engine, File};
use crate::key::{Key, SHARDS, first_hash};
use crate::memory::ShardGuard;
use crate::pages::{Field, Page};
use crate::prefix::Prefix;
use crate::schedule::Schedule;
use crate::{Error, Event, Shared};

/// The files in a checkpoint, and so the most threads that can work on it.
pub(crate) const PARTS: usize = 8;
/// How long a read of an older prefix may hold up a checkpoint, before it has to start again.
const READER_GRACE: Duration = Duration::from_secs(5);
/// How many headers are copied before others get a turn at the shard.
const HEADERS_A_TURN: usize = 128;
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
        shard.saving = Vec::new();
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
        let shard = store.memory.write(index);
        let (from, to) = (shard.checkpointed, end.position);
        let span = Span { from, to, wiped: shard.wiped_at(to), urgent };
        // A wipe reaches every shard, so the first speaks for them all.
        if index == shards.start && span.wiped > from {
            let hashes = first_hash(shards.start)..first_hash(shards.end);
            changes.clears.push(engine::hash_names(hashes));
        }
        changes.copy(shard, span, &store.prefixes.current());
        changes.drain_into(&mut file, &mut digest)?;
    }
    if part == PARTS - 1 {
        file.add_mark(&end)?;
    }
    Ok((file.finish()?, digest))
}

/// The part of the log that a checkpoint covers.
#[derive(Clone, Copy)]
struct Span {
    /// The last checkpoint.
    from: Position,
    /// This one.
    to: Position,
    /// The last wipe up to `to`, or 0.
    wiped: Position,
    /// The next checkpoint is waiting already.
    urgent: bool,
}

/// One shard's changes, copied out so that they are sorted and written without its lock.
#[derive(Default)]
struct Changes {
    bytes: Vec<u8>,
    objects: Vec<Object>,
    clears: Vec<Range<Vec<u8>>>,
}

/// Where in [`Changes::bytes`] an object's name and value lie.
struct Object {
    hash: u64,
    name: Range<usize>,
    value: Option<Range<usize>>,
}

impl Changes {
    /// Copies what changed in `span`, and on the way drops versions that nobody can read.
    fn copy(&mut self, mut shard: ShardGuard<'_>, span: Span, prefix: &Prefix) {
        self.copy_headers(&mut shard, span, prefix);
        let mut unread = Vec::new();
        for key in take_listed_collections(&mut shard) {
            let key = Key::new(&key);
            let (mut next, mut untidy) = (Some(Field::new()), false);
            while let Some(from) = next {
                next = shard
                    .with_collection(key, |collection| {
                        collection.at_mut(span.to).pages.sweep(&from, |page| {
                            self.copy_page(key, page, span, prefix);
                            untidy |= page.untidy;
                        })
                    })
                    .flatten();
                shard.give_way(span.urgent);
            }
            let listed = shard.with_collection(key, |collection| {
                if collection.at(span.to).since > span.from.max(span.wiped) {
                    self.clears.push(engine::member_names(key));
                }
                unread.extend(collection.take_unread(prefix));
                collection.listed =
                    untidy || collection.newest > span.to || collection.generations.len() > 1;
                collection.listed
            });
            if listed == Some(true) {
                shard.listed_collections.push(key.tag());
            }
        }
        // Freeing a large collection takes a while, and nobody should wait for it.
        drop(shard);
        drop(unread);
    }

    fn copy_headers(&mut self, shard: &mut ShardGuard<'_>, span: Span, prefix: &Prefix) {
        let mut tags = std::mem::take(&mut shard.listed_headers);
        tags.sort_unstable();
        tags.dedup();
        shard.saving.clone_from(&tags);
        let mut again = Vec::new();
        for tags in tags.chunks(HEADERS_A_TURN) {
            shard.with_headers(tags, |header| {
                if let Some(row) = header.rows.get(HEADER, span.to)
                    && row.position > span.from
                    && row.position >= span.wiped
                {
                    self.push(Key::new(header.rows.label()), HEADER, row.value);
                }
                header.rows.retain(|row, replaced| prefix.may_read(row.position, replaced));
                header.listed = header.newest() > span.to || header.rows.has_old_versions();
                again.extend(header.listed.then_some(header.tag));
            });
            shard.listed_headers.append(&mut again);
            shard.give_way(span.urgent);
        }
    }

    fn copy_page(&mut self, key: Key<'_>, page: &mut Page, span: Span, prefix: &Prefix) {
        if !page.untidy {
            return;
        }
        page.rows.prefetch();
        // Mostly a page has only gained members, and one pass over it shows that.
        let mut plain = true;
        for (row, replaced) in page.rows.iter().with_successors() {
            plain &= replaced.is_none() && row.value.is_some();
            let seen = row.position <= span.to && replaced.is_none_or(|at| at > span.to);
            if seen && row.position > span.from {
                self.push(key, row.field, row.value);
            }
        }
        if plain {
            page.untidy = page.newest > span.to;
            return;
        }
        // Once the engine has a deletion, no reader is older than it, and memory can forget it.
        page.rows.retain(|row, replaced| {
            let saved_deletion = row.value.is_none() && row.position <= span.from;
            let unreadable = replaced.is_some_and(|at| at <= span.from);
            !saved_deletion && !unreadable && prefix.may_read(row.position, replaced)
        });
        page.untidy = page.newest > span.to
            || page.rows.has_old_versions()
            || page.rows.iter().any(|row| row.value.is_none());
    }

    fn push(&mut self, key: Key<'_>, field: &[u8], value: Option<&[u8]>) {
        let start = self.bytes.len();
        engine::put_name(&mut self.bytes, key, field);
        let name = start..self.bytes.len();
        self.bytes.extend_from_slice(value.unwrap_or_default());
        let value = value.map(|_| name.end..self.bytes.len());
        self.objects.push(Object { hash: key.hash, name, value });
    }

    fn drain_into(&mut self, file: &mut File<'_>, digest: &mut Digest) -> Result<(), Error> {
        for names in self.clears.drain(..) {
            digest.add_clear(&names.start);
            file.delete_range(&names)?;
        }
        let name = |object: &Object| &self.bytes[object.name.clone()];
        self.objects
            .sort_unstable_by(|a, b| a.hash.cmp(&b.hash).then_with(|| name(a).cmp(name(b))));
        // A page that was divided or joined between two turns may have been copied twice.
        self.objects.dedup_by(|a, b| a.hash == b.hash && name(a) == name(b));
        for object in self.objects.drain(..) {
            let value = object.value.clone().map(|value| &self.bytes[value]);
            digest.add_object(name(&object), value);
            file.add(name(&object), value)?;
        }
        self.bytes.clear();
        Ok(())
    }
}

/// Empties the shard's list of collections, and returns their keys. They stay marked as listed,
/// so that writers do not list them again before they have been visited.
fn take_listed_collections(shard: &mut ShardGuard<'_>) -> Vec<Field> {
    let mut tags = std::mem::take(&mut shard.listed_collections);
    tags.sort_unstable();
    tags.dedup();
    let found = tags.iter().flat_map(|tag| {
        shard.collections.iter_hash(tag.spread()).filter(move |(t, c)| t == tag && c.listed)
    });
    found.map(|(_, collection)| collection.key.clone()).collect()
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
