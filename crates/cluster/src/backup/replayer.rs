//! Feeds committed batches to replay. It reads them from the log, so however far behind replay is,
//! nothing piles up in memory and no confirmation waits.

use std::sync::Arc;

use abreast_log::{DiskError, Position};
use abreast_replay::{Holdup, NoRoom, Options, Replay};
use abreast_store::Store;
use parking_lot::{Condvar, Mutex};

use crate::runtime::events::Events;
use crate::runtime::worker::{Launcher, Worker};
use crate::wal::tail::Tail;

pub(crate) struct Replayer {
    tail: Arc<Tail>,
    events: Arc<Events>,
    options: Options,
    orders: Mutex<Orders>,
    changed: Condvar,
    worker: Mutex<Option<Worker>>,
    /// The replay that is being fed, for those who ask how it is doing.
    current: Mutex<Option<Arc<Replay>>>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Orders {
    /// Committed and durable here. It stands still while this node serves as primary.
    through: Position,
    roll_back: bool,
    stop: bool,
    /// Replay could not read the log, and has ended.
    has_failed: bool,
}

impl Replayer {
    pub(crate) fn new(tail: Arc<Tail>, events: Arc<Events>, options: Options) -> Arc<Self> {
        let (orders, changed, worker, current) = Default::default();
        Arc::new(Self { tail, events, options, orders, changed, worker, current })
    }

    /// Goes on from where `store` stands.
    pub(crate) fn start(self: &Arc<Self>, launcher: &Launcher, store: &Arc<Store>) {
        *self.orders.lock() = Orders::default();
        let (this, store) = (Arc::clone(self), Arc::clone(store));
        *self.worker.lock() = Some(launcher.spawn("replayer", async move || {
            if let Err(error) = this.run(&store) {
                this.orders.lock().has_failed = true;
                this.events.fail(error.into());
            }
        }));
    }

    pub(crate) fn allow(&self, through: Position) {
        self.order(|orders| orders.through = through);
    }

    /// Drops what a former primary wrote and did not commit, before anything more is replayed.
    pub(crate) fn roll_back(&self) {
        self.order(|orders| orders.roll_back = true);
    }

    /// Closes the store, which frees a replay that waits for its checkpoints, and ends replay.
    pub(crate) fn stop(&self, store: &Store) {
        self.order(|orders| orders.stop = true);
        store.close();
        let worker = self.worker.lock().take();
        worker.into_iter().for_each(Worker::join);
    }

    /// Whether `store` has published all that it has been allowed, or all that could be read.
    pub(crate) fn is_done(&self, store: &Store) -> bool {
        let Orders { through, has_failed, .. } = *self.orders.lock();
        has_failed || store.published() >= through
    }

    pub(crate) fn holdup(&self) -> Option<Holdup> {
        self.current.lock().as_ref()?.holdup()
    }

    fn order(&self, change: impl FnOnce(&mut Orders)) {
        change(&mut self.orders.lock());
        self.changed.notify_one();
    }

    fn next_orders(&self, submitted: Position) -> Orders {
        let mut orders = self.orders.lock();
        self.changed.wait_while(&mut orders, |o| !o.stop && !o.roll_back && o.through <= submitted);
        let taken = *orders;
        orders.roll_back = false;
        taken
    }

    fn run(&self, store: &Arc<Store>) -> Result<(), DiskError> {
        loop {
            let replay = Arc::new(Replay::start(Arc::clone(store), self.options.clone()));
            *self.current.lock() = Some(Arc::clone(&replay));
            let orders = self.feed(&replay, store);
            *self.current.lock() = None;
            replay.finish();
            if orders?.stop {
                return Ok(());
            }
            store.roll_back();
        }
    }

    /// Submits batches until there are other orders.
    fn feed(&self, replay: &Replay, store: &Store) -> Result<Orders, DiskError> {
        let (mut submitted, mut last_bytes) = (store.readable().position, 0);
        loop {
            let orders = self.next_orders(submitted);
            if orders.stop || orders.roll_back {
                return Ok(orders);
            }
            // Reading another huge batch would take its size again, just as the last is being copied.
            if last_bytes >= store.huge_bytes() && self.tail.read_memory(submitted).is_none() {
                store.make_room_to_replay(last_bytes as u64);
            }
            let batches = self.tail.read(submitted)?;
            let committed = batches.first().is_some_and(|b| b.end().position <= orders.through);
            assert!(committed, "the log holds what is committed");
            let mut batches =
                batches.into_iter().take_while(|batch| batch.end().position <= orders.through);
            let outcome = batches.try_for_each(|batch| {
                let taken = (batch.end().position, batch.header().batch_size());
                replay.submit_if_room(batch).map(|()| (submitted, last_bytes) = taken)
            });
            // They are read again, and take no memory meanwhile.
            drop(batches);
            if let Err(NoRoom { bytes }) = outcome {
                store.make_room_to_replay(bytes);
            }
        }
    }
}
