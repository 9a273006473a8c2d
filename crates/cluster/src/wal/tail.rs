//! The newest batches in memory, in front of the log on disk. Shippers and replay all read here,
//! each at its own pace, and one that falls behind costs the others nothing.
//!
//! Another program may [truncate](crate::node::files) the log at any moment. Memory then still has every
//! record, either in the store or here, because a batch stays until it is readable. Only a backup whose
//! replay lags far behind leaves some to its disk alone, and the primary has those.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use abreast_log::{Batch, DiskError, Log, Position};
use parking_lot::Mutex;
use tokio::sync::watch;

/// A read takes no more batches once it has this many bytes.
const READ_SIZE: usize = 1 << 20;

#[derive(Debug)]
pub(crate) struct Tail {
    pub(crate) log: Arc<Log>,
    pub(crate) cursors: Cursors,
    /// Exceeded only by batches that are not yet readable, which overload bounds on a leader.
    max_bytes: usize,
    /// On a backup, exceeded only by batches that are not yet synced.
    max_unreplayed_bytes: usize,
    state: Mutex<State>,
    changes: watch::Sender<()>,
    /// The size of the largest batch that has passed through.
    largest_bytes: AtomicUsize,
}

#[derive(Debug, Default)]
struct State {
    /// Consecutive. Whatever the log has before the first is on disk.
    batches: VecDeque<Batch>,
    bytes: usize,
    generation: u64,
    /// The store has all up to here.
    readable: Position,
    is_leading: bool,
}

/// The positions of a node's [cursors](crate::LogCursor).
#[derive(Debug, Default)]
pub(crate) struct Cursors(Mutex<Vec<Weak<AtomicU64>>>);

impl Cursors {
    pub(crate) fn add(&self, after: &Arc<AtomicU64>) {
        self.0.lock().push(Arc::downgrade(after));
    }

    /// Some cursor has yet to read what follows this.
    pub(crate) fn needed_after(&self) -> Position {
        let mut cursors = self.0.lock();
        cursors.retain(|cursor| cursor.strong_count() > 0);
        let positions = cursors.iter().filter_map(Weak::upgrade).map(|after| after.load(Relaxed));
        positions.min().map_or(Position::MAX, Position)
    }
}

/// What a batch costs in memory, roughly. A packed one counts in full: on the primary it came from
/// a block that a plain neighbour may still hold.
fn weight(batch: &Batch) -> usize {
    batch.header().batch_size() + 2 * size_of::<Batch>()
}

impl Tail {
    /// Takes a small share of the node's `memory`.
    pub(crate) fn new(log: Arc<Log>, memory: u64) -> Self {
        let [max_bytes, max_unreplayed_bytes] =
            [32, 8].map(|share| (memory / share).min(64 << 20) as usize);
        let (cursors, state, changes, largest_bytes) = Default::default();
        Self { log, cursors, max_bytes, max_unreplayed_bytes, state, changes, largest_bytes }
    }

    pub(crate) fn largest_bytes(&self) -> usize {
        self.largest_bytes.load(Relaxed)
    }

    fn note_size(&self, batch: &Batch) {
        self.largest_bytes.fetch_max(batch.header().batch_size(), Relaxed);
    }

    pub(crate) fn push(&self, batch: Batch) {
        self.note_size(&batch);
        let mut state = self.state.lock();
        state.bytes += weight(&batch);
        state.batches.push_back(batch);
        drop(state);
        self.changes.send_replace(());
    }

    /// Notes how far the store has come, and says whether that lets [`Self::synced`] make room.
    pub(crate) fn note_readable(&self, position: Position, is_leading: bool) -> bool {
        let mut state = self.state.lock();
        (state.readable, state.is_leading) = (position, is_leading);
        self.can_spare_oldest(&state, position)
    }

    /// Makes room, now that the disk has everything through `position`.
    pub(crate) fn synced(&self, position: Position) {
        let mut state = self.state.lock();
        while self.can_spare_oldest(&state, position) {
            let oldest = state.batches.pop_front().expect("bytes belong to batches");
            state.bytes -= weight(&oldest);
        }
    }

    fn can_spare_oldest(&self, state: &State, synced: Position) -> bool {
        let Some(end) = state.batches.front().map(|it| it.end().position) else { return false };
        let is_too_much = match end <= state.readable {
            true => state.bytes > self.max_bytes,
            false => state.bytes > self.max_unreplayed_bytes && !state.is_leading,
        };
        is_too_much && end <= synced
    }

    /// Leaves it to the disk to give a batch of the next [read](Self::read) that has gone bad in memory.
    pub(crate) fn forget_damaged(&self, after: Position) {
        let generation = self.generation();
        let mut batches = self.read_memory(after).into_iter().flatten();
        let damaged = batches.find(|batch| Batch::decode(batch.bytes().clone()).is_err());
        let Some(end) = damaged.map(|batch| batch.end().position) else { return };
        tracing::error!(position = %end, "a batch is damaged in memory");
        let through = end.min(self.log.history().end.position);
        let mut state = self.state.lock();
        if state.generation == generation {
            state.batches.retain(|batch| batch.end().position > through);
            state.bytes = state.batches.iter().map(weight).sum();
        }
    }

    /// Begins a new generation, because the log is about to lose what follows `position`.
    pub(crate) fn cut(&self, position: Position) {
        let mut state = self.state.lock();
        state.batches.retain(|batch| batch.end().position <= position);
        state.bytes = state.batches.iter().map(weight).sum();
        state.generation += 1;
        self.changes.send_replace(());
    }

    /// Within one generation, a position always names the same record.
    pub(crate) fn generation(&self) -> u64 {
        self.state.lock().generation
    }

    /// Whether the newest batch in memory ends at `position`.
    pub(crate) fn ends_at(&self, position: Position) -> bool {
        self.state.lock().batches.back().is_some_and(|last| last.end().position == position)
    }

    /// Fires after each push or cut.
    pub(crate) fn changes(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    /// Some of the batches after `after`, or none if that is the end. It may wait for the disk.
    pub(crate) fn read(&self, after: Position) -> Result<Vec<Batch>, DiskError> {
        let note_sizes = |batches: &Vec<_>| batches.iter().for_each(|batch| self.note_size(batch));
        self.read_memory(after).map_or_else(|| self.log.read(after).inspect(note_sizes), Ok)
    }

    /// As [`Self::read`], unless memory does not reach back that far.
    pub(crate) fn read_memory(&self, after: Position) -> Option<Vec<Batch>> {
        let state = self.state.lock();
        state.batches.front().filter(|oldest| oldest.header().first() <= after.next())?;
        let skip = state.batches.partition_point(|batch| batch.end().position <= after);
        let mut size = 0;
        let wanted = state.batches.range(skip..).take_while(|batch| {
            let has_room = size < READ_SIZE;
            size += batch.bytes().len();
            has_room
        });
        Some(wanted.cloned().collect())
    }
}

#[cfg(test)]
mod tests {
    use abreast_log::{Mark, Point, Record, Writer};
    use abreast_vfs::sim::SimDisk;

    use super::*;

    /// Has ten synced batches, and room for two that are readable or eight that are not.
    fn full_tail(is_leading: bool) -> Tail {
        let batch = |position| {
            let end = Mark { position: Position(position), ..Mark::default() };
            Batch::new([Record::default()], end, Point::Plain)
        };
        let vfs = SimDisk::new(1).vfs();
        let writer = Writer::open_after(&vfs, "/log".as_ref(), 1 << 20, Position::ZERO).unwrap();
        let tail = Tail::new(Arc::clone(writer.log()), 64 * weight(&batch(1)) as u64);
        tail.note_readable(Position::ZERO, is_leading);
        (1..=10).for_each(|position| tail.push(batch(position)));
        tail.synced(Position(10));
        tail
    }

    fn first(tail: &Tail) -> u64 {
        (1..=10).find(|first| tail.read_memory(Position(first - 1)).is_some()).unwrap()
    }

    #[test]
    fn a_batch_stays_until_the_store_has_it_unless_a_backup_has_too_many() {
        for (is_leading, at_first) in [(true, 1), (false, 3)] {
            let tail = full_tail(is_leading);
            assert_eq!(first(&tail), at_first);
            for (readable, expected) in [(4, 5), (10, 9)] {
                assert!(tail.note_readable(Position(readable), is_leading));
                tail.synced(Position(10));
                assert_eq!(first(&tail), expected);
                assert!(!tail.note_readable(Position(readable), is_leading));
            }
        }
    }
}
