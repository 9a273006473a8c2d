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
//! each header, since nobody reads inside a batch. The album's chain has one link a batch.
//!
//! A batch with a very large record is cut by key into pieces for several workers.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use abreast_log::{Batch, Write};
use abreast_store::Change;

use crate::queue::{Queue, Workers};
use crate::window::Ticket;
use crate::{Hook, Options, Scheduler};

pub(crate) struct Sharded {
    pieces: Queue<Piece>,
    threads: usize,
}

/// A batch, and how many of its pieces are unfinished.
struct Whole {
    ticket: Ticket,
    unfinished: AtomicU64,
}

/// The writes of a batch whose keys' hashes leave `index` when divided by `of`.
struct Piece {
    whole: Arc<Whole>,
    index: u64,
    of: u64,
}

pub(crate) fn start(options: Options, workers: &mut Workers) -> Sharded {
    let threads = options.threads.max(1);
    let replay = move |piece: Piece| piece.replay(options.before_write.as_ref());
    Sharded { pieces: workers.spawn("replay", std::iter::repeat_n(replay, threads)), threads }
}

impl Scheduler for Sharded {
    fn schedule(&self, ticket: Ticket) {
        let of =
            (ticket.batch.header().batch_size() / Batch::FULL_SIZE).clamp(1, self.threads) as u64;
        let whole = Arc::new(Whole { ticket, unfinished: of.into() });
        for index in 0..of {
            self.pieces.push(Piece { whole: whole.clone(), index, of });
        }
    }
}

impl Piece {
    fn replay(self, before_write: Option<&Hook>) {
        let changes = last_writes_by_key(&self.changes());
        if let Some(hook) = before_write {
            changes.iter().for_each(|change| hook(change.position()));
        }
        self.whole.ticket.install(&changes);
        if self.whole.unfinished.fetch_sub(1, Ordering::AcqRel) == 1 {
            self.whole.ticket.finish();
        }
    }

    fn changes(&self) -> Vec<Change<'_>> {
        let batch = &self.whole.ticket.batch;
        let mut changes = Vec::with_capacity(batch.header().records as usize * 5);
        for (position, record) in batch.records() {
            let all = record.writes().map(|write| Change::new(position, write));
            changes.extend(all.filter(|c| self.of == 1 || c.key_hash() % self.of == self.index));
        }
        changes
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
