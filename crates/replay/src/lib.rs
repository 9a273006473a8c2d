//! Parallel replay of the log into a store: committed batches in, the readable position out.
//!
//! A backup replays only committed batches, so it never has to undo one. Workers may finish batches in
//! any order. The [`window`] publishes the longest finished prefix, and readers ignore everything after it.
//!
//! A [`Strategy`] decides how the workers share the work. The default gives each worker a whole batch.
//! The others, one thread and a dependency graph, are the baselines that `docs/design/replay.md` compares it with.

mod claims;
mod coalesce;
mod graph;
mod queue;
mod serial;
mod sharded;
mod window;

use std::str::FromStr;
use std::sync::Arc;

use abreast_log::{Batch, Position};
use abreast_store::Store;

pub use window::Holdup;

use crate::queue::{Queue, Workers};
use crate::window::{Ticket, Window};

/// A batch was not taken, since the store first has to [make room](Store::make_room_to_replay).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NoRoom {
    /// The size of the batch.
    pub bytes: u64,
}

/// How the work is shared out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Strategy {
    // Off by default, since it cannot keep up: at 730,000 writes a second it fell 0.37 s further
    // behind each second, and `Sharded` did not (docs/design/replay.md). It gains only simplicity. Choose
    // it to rule out parallel replay as the cause of a fault. journal/decisions/replay-analyser.md compares
    // the parallel ones; no entry covers this one.
    /// One thread, one write after another: the reference for every test.
    Serial,
    // Off by default, since it gains nothing: on 16 workers it replayed 0.91 million records a
    // second with a fifth of the writes on one album, where `Sharded` did 4.80. Choose it only to
    // compare with the classic design. See journal/decisions/replay-viral.md and journal/decisions/replay-analyser.md.
    /// One analyser links each record to the last writers of its keys, and workers run whole
    /// records once those have finished. The classic design, kept for comparison.
    Graph,
    /// Each worker takes a batch of its own, and groups its writes by shard.
    #[default]
    Sharded,
}

impl FromStr for Strategy {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        match name {
            "serial" => Ok(Self::Serial),
            "graph" => Ok(Self::Graph),
            "sharded" => Ok(Self::Sharded),
            _ => Err(format!("'{name}' is not serial, graph or sharded")),
        }
    }
}

impl std::fmt::Display for Strategy {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(match self {
            Self::Serial => "serial",
            Self::Graph => "graph",
            Self::Sharded => "sharded",
        })
    }
}

/// Is called before each write is installed, with its record's position. Tests use it to hold a
/// worker up, and the benchmark to emulate a slower engine.
pub type Hook = Arc<dyn Fn(Position) + Send + Sync>;

/// How to replay.
#[derive(Clone)]
pub struct Options {
    /// How the work is shared out.
    pub strategy: Strategy,
    /// How many workers there are, unless the strategy is serial.
    pub threads: usize,
    /// None on a real node.
    pub before_write: Option<Hook>,
}

impl Default for Options {
    fn default() -> Self {
        Self { strategy: Strategy::default(), threads: 4, before_write: None }
    }
}

impl std::fmt::Debug for Options {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} on {} threads", self.strategy, self.threads)
    }
}

/// What the strategies have in common. Dropping one finishes what it was given.
trait Scheduler: Send + Sync {
    /// Sees to it that the batch is installed, and its ticket then finished.
    fn schedule(&self, ticket: Ticket);
}

/// One thread takes every batch, in the log's order.
impl Scheduler for Queue<Ticket> {
    fn schedule(&self, ticket: Ticket) {
        self.push(ticket);
    }
}

/// Replays one log into one store. Dropping it waits for what has been submitted.
pub struct Replay {
    store: Arc<Store>,
    window: Arc<Window>,
    // Dropped before the workers, which end when it has gone.
    scheduler: Box<dyn Scheduler>,
    _workers: Workers,
}

impl Replay {
    /// Starts the workers. The first batch must follow the store's readable position.
    pub fn start(store: Arc<Store>, options: Options) -> Self {
        let window = Arc::new(Window::new(Arc::clone(&store), options.threads));
        let mut workers = Workers::default();
        let scheduler: Box<dyn Scheduler> = match options.strategy {
            Strategy::Serial => Box::new(serial::start(options, &mut workers)),
            Strategy::Graph => Box::new(graph::start(options, &mut workers)),
            Strategy::Sharded => Box::new(sharded::start(options, &mut workers)),
        };
        Self { store, window, scheduler, _workers: workers }
    }

    /// Takes the next batch, which must be committed and durable on this node. Blocks while replay
    /// is too far ahead of the readable position, or of the checkpoints.
    pub fn submit(&self, batch: Batch) {
        self.scheduler.schedule(self.window.admit(batch));
    }

    /// The same, within the node's memory however large the batches are. A [huge](Store::huge_bytes)
    /// one is replayed alone, and before this returns, so that the caller holds no other meanwhile.
    pub fn submit_if_room(&self, batch: Batch) -> Result<(), NoRoom> {
        let bytes = batch.header().batch_size() as u64;
        let is_huge = bytes >= self.store.huge_bytes() as u64;
        if is_huge {
            // A checkpoint is not due until the batch that asks for it is readable.
            self.finish();
        }
        if !self.store.has_room_to_replay(bytes) {
            return Err(NoRoom { bytes });
        }
        if is_huge && self.store.would_outgrow_table(&batch) && self.store.replay_directly(&batch) {
            return Ok(());
        }
        if let Some(position) = self.store.keep_up_with_larger_nodes(bytes) {
            tracing::warn!(
                %position,
                "the log was written for nodes with more memory: this one took an extra checkpoint, \
                 and only the scrub or `abreast verify` will compare the writes around it"
            );
        }
        if is_huge {
            self.store.wait_for_eviction();
        }
        self.submit(batch);
        if is_huge {
            self.finish();
        }
        Ok(())
    }

    /// Waits until everything submitted is readable.
    pub fn finish(&self) {
        self.window.wait_until_empty();
    }

    /// What the readable position is waiting for, if anything.
    pub fn holdup(&self) -> Option<Holdup> {
        self.window.holdup()
    }
}
