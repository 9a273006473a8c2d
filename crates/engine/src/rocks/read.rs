//! Lookups and scans.

use std::ops::{ControlFlow, Range};
use std::sync::{Arc, LazyLock};
use std::time::Instant;

use abreast_view::Direction;
use crossbeam_channel::Sender;
use parking_lot::Mutex;
use rocksdb::{DB, DBRawIterator, ReadOptions, SnapshotWithThreadMode};

use super::names::{hash_names, member_names, name, parse_name};
use super::{PARTITIONS, Rocks};
use crate::{
    Bytes, Completion, Found, Key, KeyVisitor, Lookup, Members, ObjectVisitor, Result, Snapshot,
    Target, partition_of,
};

/// A seek reads a block of every file, and costs about as much as stepping over this many objects.
const STEPS_A_SEEK: usize = 256;
/// How many lookups can be waiting for the disk at once, in the whole process.
const READ_THREADS: usize = 32;
/// A thread waits for one read after another, so it is given no more lookups than this.
const LOOKUPS_A_JOB: usize = 8;

/// Answers, each with its lookup's index.
type Answers = Result<Vec<(usize, Found)>>;

/// Lookups that several threads answer.
struct Batch {
    lookups: Vec<Lookup>,
    /// The answers so far, and who is to have them.
    state: Mutex<(Answers, Completion)>,
}

impl Batch {
    /// Adds one job's answers. The last job to do so completes the batch.
    fn add(self: Arc<Self>, answers: Answers) {
        match (&mut self.state.lock().0, answers) {
            (Ok(all), Ok(answers)) => all.extend(answers),
            (all, Err(error)) => *all = Err(error),
            (Err(_), Ok(_)) => {}
        }
        if let Some(Self { lookups, state }) = Arc::into_inner(self) {
            let (all, done) = state.into_inner();
            let in_order = |mut all: Vec<(usize, Found)>| {
                all.sort_unstable_by_key(|(at, _)| *at);
                all.into_iter().map(|(_, found)| found).collect()
            };
            done(lookups, all.map(in_order));
        }
    }
}

impl Rocks {
    pub(super) fn answer(&self, lookup: &Lookup) -> Result<Found> {
        let (key, started) = (lookup.key(), Instant::now());
        let found = match &lookup.target {
            Target::Object(field) => Found::Object(self.get(key, field)?),
            Target::Members { from, direction, limit } => {
                Found::Members(self.members(key, from.as_ref(), *direction, *limit)?)
            }
        };
        self.disk_speed.note(started.elapsed(), 1);
        Ok(found)
    }

    /// Answers the lookups at the indexes in `job`. Neighbouring objects of one partition are read
    /// by one `MultiGet`, which overlaps their cache misses in each run's filter.
    fn answer_job(&self, lookups: &[Lookup], job: &[usize]) -> Answers {
        let object = |at: &usize| match &lookups[*at].target {
            Target::Object(field) => Some((lookups[*at].key(), field)),
            Target::Members { .. } => None,
        };
        let partition = |at: &usize| object(at).map(|(key, _)| partition_of(key.hash, PARTITIONS));
        let mut answers = Vec::with_capacity(job.len());
        for group in job.chunk_by(|a, b| partition(a).is_some() && partition(a) == partition(b)) {
            let (Some(partition), 2..) = (partition(&group[0]), group.len()) else {
                answers.push((group[0], self.answer(&lookups[group[0]])?));
                continue;
            };
            let names: Vec<_> =
                group.iter().filter_map(object).map(|(key, field)| name(key, field)).collect();
            let (family, started) = (self.family(partition), Instant::now());
            let values = self.db.batched_multi_get_cf_opt(family, &names, false, &self.point_read);
            self.disk_speed.note(started.elapsed(), group.len() as u32);
            for (&at, value) in group.iter().zip(values) {
                answers.push((at, Found::Object(value?.map(|value| value.to_vec()))));
            }
        }
        Ok(answers)
    }

    /// RocksDB's reads block, so they are given to a pool of threads.
    pub(super) fn answer_later(self: Arc<Self>, lookups: Vec<Lookup>, done: Completion) {
        type Job = Box<dyn FnOnce() + Send>;
        static POOL: LazyLock<Sender<Job>> = LazyLock::new(|| {
            let (sender, jobs) = crossbeam_channel::unbounded::<Job>();
            for jobs in std::iter::repeat_n(jobs, READ_THREADS) {
                let thread = std::thread::Builder::new().name("read".into());
                thread.spawn(move || jobs.iter().for_each(|job| job())).expect("a thread starts");
            }
            sender
        });
        if lookups.is_empty() {
            return done(lookups, Ok(Vec::new()));
        }
        let mut order = Vec::from_iter(0..lookups.len());
        order.sort_unstable_by_key(|&at| lookups[at].key().hash);
        let jobs = order.chunks(LOOKUPS_A_JOB).map(<[usize]>::to_vec);
        let state = Mutex::new((Ok(Vec::with_capacity(lookups.len())), done));
        // This keeps no share of the batch, or it might be the last.
        let shares = std::iter::repeat_n((self, Arc::new(Batch { lookups, state })), jobs.len());
        for (job, (engine, batch)) in jobs.zip(shares) {
            let job = move || {
                let answers = engine.answer_job(&batch.lookups, &job);
                drop(engine);
                batch.add(answers);
            };
            POOL.send(Box::new(job)).expect("the pool's threads never end");
        }
    }

    /// One object. The filters mostly show that it does not exist without reading any file.
    pub(super) fn get(&self, key: Key<'_>, field: &[u8]) -> Result<Option<Vec<u8>>> {
        let family = self.family(partition_of(key.hash, PARTITIONS));
        let value = self.db.get_pinned_cf_opt(family, name(key, field), &self.point_read)?;
        Ok(value.map(|value| value.to_vec()))
    }

    fn members(
        &self,
        key: Key<'_>,
        from: Option<&Bytes>,
        direction: Direction,
        limit: usize,
    ) -> Result<Members> {
        let (mut names, mut members) = (member_names(key), Members::starting(from, direction));
        let field_at = names.start.len() - 1;
        match (direction, from) {
            (Direction::Forward, Some(start)) if !start.is_empty() => {
                names.start = name(key, start)
            }
            (Direction::Backward, Some(end)) if **end <= [0][..] => return Ok(members),
            (Direction::Backward, Some(end)) => names.end = name(key, end),
            _ => {}
        }
        let mut options = ReadOptions::default();
        options.set_prefix_same_as_start(true);
        options.set_iterate_range(names.clone());
        let family = self.family(partition_of(key.hash, PARTITIONS));
        let mut cursor = self.db.raw_iterator_cf_opt(family, options);
        match direction {
            Direction::Forward => cursor.seek(&names.start),
            Direction::Backward => cursor.seek_for_prev(&names.end),
        }
        while let Some((name, value)) = cursor.item()
            && members.offer((&name[field_at..], value), direction, limit)
        {
            match direction {
                Direction::Forward => cursor.next(),
                Direction::Backward => cursor.prev(),
            }
        }
        cursor.status()?;
        Ok(members)
    }
}

pub(super) struct RocksSnapshot<'a> {
    pub(super) engine: &'a Rocks,
    pub(super) snapshot: SnapshotWithThreadMode<'a, DB>,
}

impl RocksSnapshot<'_> {
    /// Gives `walk` a cursor at the start of `hashes` in each partition, until it breaks.
    fn each_partition(
        &self,
        hashes: Range<u64>,
        mut walk: impl FnMut(&mut DBRawIterator<'_>) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        for partition in
            partition_of(hashes.start, PARTITIONS)..=partition_of(hashes.end, PARTITIONS)
        {
            let mut options = ReadOptions::default();
            options.set_total_order_seek(true);
            options.set_iterate_range(hash_names(hashes.clone()));
            let mut cursor =
                self.snapshot.raw_iterator_cf_opt(self.engine.family(partition), options);
            cursor.seek_to_first();
            let flow = walk(&mut cursor)?;
            cursor.status()?;
            if flow.is_break() {
                break;
            }
        }
        Ok(())
    }
}

impl Snapshot for RocksSnapshot<'_> {
    fn scan(&self, hashes: Range<u64>, visit: &mut ObjectVisitor<'_>) -> Result<()> {
        self.each_partition(hashes, |cursor| {
            while let Some((name, value)) = cursor.item() {
                let (key, field) = parse_name(name)?;
                if visit(key, field, value).is_break() {
                    return Ok(ControlFlow::Break(()));
                }
                cursor.next();
            }
            Ok(ControlFlow::Continue(()))
        })
    }

    fn keys(&self, hashes: Range<u64>, visit: &mut KeyVisitor<'_>) -> Result<()> {
        self.each_partition(hashes, |cursor| visit_keys(cursor, visit))
    }
}

fn visit_keys(
    cursor: &mut DBRawIterator<'_>,
    visit: &mut KeyVisitor<'_>,
) -> Result<ControlFlow<()>> {
    let mut current = Vec::new();
    while let Some(name) = cursor.key() {
        current.clear();
        current.extend_from_slice(name);
        let (key, field) = parse_name(&current)?;
        let header = &current[..current.len() - field.len()];
        let at_member =
            |cursor: &DBRawIterator<'_>| cursor.key().is_some_and(|name| name.starts_with(header));
        cursor.next();
        let has_members = at_member(cursor) || !field.is_empty();
        let mut steps = 0..STEPS_A_SEEK;
        while at_member(cursor) && steps.next().is_some() {
            cursor.next();
        }
        if at_member(cursor) {
            cursor.seek(member_names(key).end);
        }
        if visit(key, has_members).is_break() {
            return Ok(ControlFlow::Break(()));
        }
    }
    Ok(ControlFlow::Continue(()))
}
