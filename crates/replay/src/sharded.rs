//! Replay with no analyser, no graph and no barrier.
//!
//! Dependency-graph replay orders the writes that touch the same object. Here the store does that
//! itself: it keeps each object's versions sorted by position, so a write that is installed late
//! goes in behind the newer ones. The edges of the graph are still there, as the order of
//! versions, but nobody has to wait on one. So any worker takes the oldest batch that is free, and
//! decodes, analyses and installs it alone.
//!
//! A viral album is what is left to deal with. The worker sorts its batch by key, which gathers
//! the album's writes under one taking of its shard's lock, and installs only the last write of
//! each header, since nobody reads inside a batch. The album's chain has one link a batch. If
//! another worker is at the album, its writes are left to that one, in the key's [`Claims`].
//!
//! A batch with a very large record is cut by key into pieces for several workers.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use abreast_log::{Batch, Position, RecordBuilder, Write};
use abreast_store::Change;

use crate::claims::Claims;
use crate::queue::{Queue, Workers};
use crate::window::Ticket;
use crate::{Hook, Options, Scheduler};

/// With this many writes to one key in a batch, the key is worth a [claim](crate::claims).
const BUSY_WRITES: usize = 16;

/// Each unfinished batch holds it too, so the workers end when the last has finished.
pub(crate) struct Sharded {
    jobs: Queue<Job>,
    claims: Claims<Run>,
    threads: usize,
}

enum Job {
    Piece(Piece),
    /// A claim that is taken, and the first of the runs that were left in it.
    Claim(Run),
}

/// A batch, and how many of its pieces and runs are unfinished.
struct Whole {
    ticket: Ticket,
    unfinished: AtomicU64,
    sharded: Arc<Sharded>,
}

/// The writes of a batch whose keys' hashes leave `index` when divided by `of`.
struct Piece {
    whole: Arc<Whole>,
    index: u64,
    of: u64,
}

/// A batch's writes to one busy key, copied out for the worker that has its claim.
struct Run {
    whole: Arc<Whole>,
    key_hash: u64,
    writes: RecordBuilder,
    positions: Vec<Position>,
}

pub(crate) fn start(options: Options, workers: &mut Workers) -> Arc<Sharded> {
    let threads = options.threads.max(1);
    let work = move |job| match job {
        Job::Piece(piece) => piece.replay(options.before_write.as_ref()),
        Job::Claim(first) => first.replay_claim(),
    };
    let jobs = workers.spawn("replay", std::iter::repeat_n(work, threads));
    Arc::new(Sharded { jobs, claims: Claims::new(), threads })
}

impl Scheduler for Arc<Sharded> {
    fn schedule(&self, ticket: Ticket) {
        let size = ticket.batch.header().batch_size();
        let of = (size / Batch::FULL_SIZE).clamp(1, self.threads) as u64;
        let whole = Arc::new(Whole { ticket, unfinished: of.into(), sharded: self.clone() });
        for index in 0..of {
            self.jobs.push(Job::Piece(Piece { whole: whole.clone(), index, of }));
        }
    }
}

impl Whole {
    fn finish_part(&self) {
        if self.unfinished.fetch_sub(1, Ordering::AcqRel) == 1 {
            self.ticket.finish();
        }
    }
}

impl Piece {
    fn replay(self, before_write: Option<&Hook>) {
        let changes = last_writes_by_key(&self.changes());
        if self.index == 0 {
            self.whole.ticket.sample();
        }
        if let Some(hook) = before_write {
            changes.iter().for_each(|change| hook(change.position()));
        }
        let (mut start, mut end) = (0, 0);
        for run in changes.chunk_by(|a, b| a.key_hash() == b.key_hash()) {
            end += run.len();
            if run.len() >= BUSY_WRITES {
                self.whole.ticket.install(&changes[start..end - run.len()]);
                self.install_or_leave(run);
                start = end;
            }
        }
        self.whole.ticket.install(&changes[start..]);
        self.whole.finish_part();
    }

    fn changes(&self) -> Vec<Change<'_>> {
        let batch = &self.whole.ticket.batch;
        let mut changes = Vec::with_capacity(batch.header().records as usize * 5);
        for (position, record) in batch.records() {
            let all = record.writes().map(|write| self.whole.ticket.change(position, write));
            changes.extend(all.filter(|c| self.of == 1 || c.key_hash() % self.of == self.index));
        }
        changes
    }

    fn install_or_leave(&self, run: &[Change<'_>]) {
        let Whole { ticket, unfinished, sharded } = &*self.whole;
        let key_hash = run[0].key_hash();
        unfinished.fetch_add(1, Ordering::Relaxed);
        if sharded.claims.take_or_leave(key_hash, || Run::copy(&self.whole, run)) {
            ticket.install(run);
            self.whole.finish_part();
            // What others have left meanwhile may never end, and this piece has to.
            if let Some(left) = sharded.claims.next(key_hash) {
                sharded.jobs.push_front(Job::Claim(left));
            }
        }
    }
}

impl Run {
    fn copy(whole: &Arc<Whole>, changes: &[Change<'_>]) -> Self {
        let mut writes = RecordBuilder::with_capacity(changes.len() * 32);
        changes.iter().for_each(|change| writes.push(change.write()));
        let positions = changes.iter().map(Change::position).collect();
        Self { whole: whole.clone(), key_hash: changes[0].key_hash(), writes, positions }
    }

    /// Installs this and the runs behind it, until the claim is empty.
    fn replay_claim(self) {
        let mut next = Some(self);
        while let Some(Self { whole, key_hash, writes, positions }) = next {
            let writes = positions.into_iter().zip(writes.record().writes());
            let changes: Vec<_> =
                writes.map(|(at, write)| whole.ticket.change(at, write)).collect();
            whole.ticket.install(&changes);
            whole.finish_part();
            next = whole.sharded.claims.next(key_hash);
        }
    }
}

/// Sorts `changes` by their keys' hashes, and leaves out each header's writes but the last.
fn last_writes_by_key<'a>(changes: &[Change<'a>]) -> Vec<Change<'a>> {
    // Plain numbers sort fastest: the top of the hash, and then the change's place in the log.
    const PLACE: u64 = u32::MAX as u64;
    let number = |(place, change): (usize, &Change<'_>)| change.key_hash() & !PLACE | place as u64;
    let mut order: Vec<u64> = changes.iter().enumerate().map(number).collect();
    order.sort_unstable();

    let mut kept: Vec<Change<'a>> = Vec::with_capacity(changes.len());
    let mut last_header: Option<usize> = None;
    for change in order.into_iter().map(|number| changes[(number & PLACE) as usize]) {
        let is_header = matches!(change.write(), Write::Object { field: [], .. });
        let same_key = |earlier: &Change<'_>| {
            earlier.key_hash() == change.key_hash() && earlier.write().key() == change.write().key()
        };
        match last_header {
            Some(earlier) if is_header && same_key(&kept[earlier]) => kept[earlier] = change,
            _ => {
                last_header = if is_header { Some(kept.len()) } else { last_header };
                kept.push(change);
            }
        }
    }
    kept
}
