//! Gives the primary's records their positions, and gathers them into batches.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Duration;

use crossbeam_utils::CachePadded;

use crate::batch::OpenBatch;
use crate::{Batch, Blocks, Epoch, MAX_RECORD_BYTES, Mark, Point, Position, Record, Totals};

/// Some tens of microseconds' worth.
const SPINS: usize = 200;
const POISONED: &str = "a thread panicked while appending to the log";

/// A finished transaction that asks for a position.
#[derive(Clone, Copy, Debug)]
pub struct Draft<'a> {
    /// What it wrote.
    pub record: Record<'a>,
    /// What that does to the store's counts.
    pub change: Totals,
    /// The time by which it judged expiry.
    pub time_ms: u64,
    /// The earliest deadline that it took to lie in the future.
    pub valid_before_ms: u64,
}

impl Draft<'_> {
    /// A record with no writes, which only moves the log's time on.
    pub fn tick(time_ms: u64) -> Self {
        let (record, change) = Default::default();
        Self { record, change, time_ms, valid_before_ms: u64::MAX }
    }
}

/// Where a record lies in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slot {
    /// Its position.
    pub position: Position,
    /// The first position of its batch. Nobody reads the store in the middle of a batch.
    pub batch_first: Position,
}

/// Why a record was given no position. Nothing was written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// This node has stopped being primary.
    #[error("this node is no longer the primary")]
    Closed,
    /// The record is over [`MAX_RECORD_BYTES`].
    #[error("a transaction may write at most 64 MiB")]
    TooLarge,
    /// A key that the transaction saw alive has expired by the log's time. Run it again.
    #[error("a key expired while the transaction ran")]
    Outdated,
}

/// The head of the log during one primary's epoch. Many threads append; one seals.
///
/// This is the write path's only serial stage that costs per record, so all that it does under
/// its lock is to copy the record.
#[derive(Debug)]
pub struct Sequencer {
    /// Not a fair lock, which on a busy machine would be handed to threads that have no core.
    state: CachePadded<Mutex<State>>,
    has_records: Condvar,
    /// Set only under the lock. Every transaction reads it, so it is kept away from what they write.
    closed: CachePadded<AtomicBool>,
}

#[derive(Debug)]
struct State {
    end: Mark,
    /// Batches that filled up before the sealer came for them, and their ends, oldest first.
    full: Vec<(OpenBatch, Mark)>,
    open: OpenBatch,
    blocks: Blocks,
    /// Waking it takes a system call, which is spared while it is busy anyway.
    sealer_waits: bool,
}

impl Sequencer {
    /// Continues, in `epoch`, the log that ends at `end`.
    pub fn new(end: Mark, epoch: Epoch) -> Self {
        let end = Mark { epoch, ..end };
        let (full, open, blocks) = Default::default();
        let state = State { end, full, open, blocks, sealer_waits: false };
        Self {
            state: Mutex::new(state).into(),
            has_records: Condvar::new(),
            closed: CachePadded::default(),
        }
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        // Appenders hold their keys' locks, so one that slept here would stop a hot key.
        for _ in 0..SPINS {
            if let Ok(state) = self.state.try_lock() {
                return state;
            }
            (0..12).for_each(|_| std::hint::spin_loop());
        }
        self.state.lock().expect(POISONED)
    }

    /// Gives `draft` the next position.
    pub fn append(&self, draft: Draft<'_>) -> Result<Slot, Refusal> {
        if draft.record.size() > MAX_RECORD_BYTES {
            return Err(Refusal::TooLarge);
        }
        let mut state = self.lock();
        let State { end, full, open, blocks, sealer_waits } = &mut *state;
        if self.is_closed() {
            return Err(Refusal::Closed);
        }
        if end.time_ms >= draft.valid_before_ms {
            return Err(Refusal::Outdated);
        }
        if open.size() >= Batch::FULL_SIZE {
            full.push((open.take(), *end));
        }
        end.position = end.position.next();
        end.time_ms = end.time_ms.max(draft.time_ms);
        end.totals = end.totals + draft.change;
        let earlier = u64::from(open.records());
        let slot = Slot { position: end.position, batch_first: Position(end.position.0 - earlier) };
        open.make_room(draft.record, blocks);
        open.push(draft.record);
        let wake_sealer = std::mem::take(sealer_waits);
        drop(state);
        if wake_sealer {
            self.has_records.notify_one();
        }
        Ok(slot)
    }

    /// The position that a transaction which wrote nothing has read at.
    pub fn observe(&self, valid_before_ms: u64) -> Result<Position, Refusal> {
        let end = self.end();
        if end.time_ms < valid_before_ms { Ok(end.position) } else { Err(Refusal::Outdated) }
    }

    /// The last position given out, whether or not it is sealed.
    pub fn assigned(&self) -> Position {
        self.end().position
    }

    /// The state of the log after the last position given out.
    pub fn end(&self) -> Mark {
        self.lock().end
    }

    /// Waits up to `timeout` until there is something to seal, and says whether there is.
    pub fn wait_for_records(&self, timeout: Duration) -> bool {
        let mut state = self.lock();
        let idle = |state: &mut State| {
            state.sealer_waits = state.open.records() == 0 && !self.is_closed();
            state.sealer_waits
        };
        (state, _) = self.has_records.wait_timeout_while(state, timeout, idle).expect(POISONED);
        state.open.records() > 0
    }

    /// Takes every record appended so far, in batches, the last of which ends in `point`.
    pub fn seal(&self, point: Point) -> Vec<Batch> {
        let mut state = self.lock();
        if state.open.records() == 0 {
            return Vec::new();
        }
        let full = std::mem::take(&mut state.full);
        let (last, end) = (state.open.take(), state.end);
        drop(state);
        let full = full.into_iter().map(|(batch, end)| batch.seal(end, Point::Plain));
        full.chain([last.seal(end, point)]).collect()
    }

    /// Refuses all further records. Those already appended can still be sealed.
    pub fn close(&self) {
        let _state = self.lock();
        self.closed.store(true, Ordering::SeqCst);
        self.has_records.notify_all();
    }

    /// Whether it has been closed.
    pub fn is_closed(&self) -> bool {
        self.closed.load(Ordering::SeqCst)
    }
}
