//! What all of a node's threads share.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use abreast_log::Position;
use abreast_replication::{Envelope, Input, Name, StreamId};
use abreast_view::HashSecret;
use parking_lot::{Mutex, MutexGuard};

use crate::backup::replayer::Replayer;
use crate::coordinator::watermark::Evidence;
use crate::data_dir::DataDir;
use crate::driver::Driver;
use crate::link::{Frame, Identity, Receiver};
use crate::primary::group_commit::Sealing;
use crate::runtime::events::Events;
use crate::runtime::worker::{Launcher, Worker};
use crate::space::accounting::DiskSpace;
use crate::space::ballast::Ballast;
use crate::transfer::RebuildBlocker;
use crate::wal::queue::Disk;
use crate::wal::tail::Tail;
use crate::{ClusterClock, Error, Options, clock};

pub(crate) struct Shared {
    pub(crate) name: Name,
    pub(crate) options: Options,
    pub(crate) identity: Identity,
    pub(crate) hash_secret: HashSecret,
    pub(crate) folder: DataDir,
    pub(crate) clock: Arc<ClusterClock>,
    pub(crate) events: Arc<Events>,
    pub(crate) launcher: Launcher,
    pub(crate) disk: Disk,
    pub(crate) tail: Arc<Tail>,
    pub(crate) replayer: Arc<Replayer>,
    pub(crate) driver: Mutex<Driver>,
    pub(crate) sealing: Sealing,
    /// Held while the store is replaced, and by whatever must not meet that halfway.
    pub(crate) swapping: Mutex<()>,
    pub(crate) reserve: Arc<Ballast>,
    /// As it was last measured.
    pub(crate) room: Mutex<DiskSpace>,
    /// What has yet to arrive of a copy whose room the log must not take. It counts as used.
    pub(crate) claimed_bytes: AtomicU64,
    /// That, and what has arrived of the same copy.
    pub(crate) copy_bytes: AtomicU64,
    pub(crate) snag: Mutex<Option<RebuildBlocker>>,
    pub(crate) evidence: Evidence,
    pub(crate) stopping: AtomicBool,
}

impl Shared {
    /// Lets `work` use the driver, and then carries out the state machine's outputs.
    pub(crate) fn drive<T>(self: &Arc<Self>, work: impl FnOnce(&mut Driver) -> T) -> T {
        let mut driver = self.lock_driver();
        let outcome = work(&mut driver);
        self.carry_out(driver, None);
        outcome
    }

    pub(crate) fn handle(self: &Arc<Self>, input: Input) {
        self.handle_and_divert(input, None);
    }

    /// The same, but messages for `peer` are returned, for a caller who has a quicker way there.
    pub(crate) fn handle_and_divert(
        self: &Arc<Self>,
        input: Input,
        peer: Option<Name>,
    ) -> Vec<Envelope> {
        let mut driver = self.lock_driver();
        driver.machine.handle(clock::now(), input);
        self.carry_out(driver, peer)
    }

    /// The state machine must hear of a pause before anything that arrived during it.
    fn lock_driver(&self) -> MutexGuard<'_, Driver> {
        let mut driver = self.driver.lock();
        self.clock.watch_for_pauses(|| driver.wake(self));
        driver
    }

    fn carry_out(
        self: &Arc<Self>,
        mut driver: MutexGuard<'_, Driver>,
        divert: Option<Name>,
    ) -> Vec<Envelope> {
        let diverted = driver.dispatch(self, divert);
        let outflows = driver.take_news();
        drop(driver);
        outflows.iter().for_each(|outflow| outflow.push(&self.tail));
        diverted
    }

    /// Records a fatal error. The next tick makes the state machine step down and halt.
    pub(crate) fn fail(&self, error: Error) {
        self.events.fail(error);
    }

    pub(crate) fn has_failed(&self) -> bool {
        self.events.failure.borrow().is_some()
    }

    pub(crate) fn is_running(&self) -> bool {
        !self.stopping.load(Ordering::SeqCst) && !self.has_failed()
    }

    pub(crate) fn spawn(
        self: &Arc<Self>,
        name: &'static str,
        work: impl AsyncFnOnce(&Arc<Self>) + Send + 'static,
    ) -> Worker {
        let shared = Arc::clone(self);
        self.launcher.spawn(name, async move || work(&shared).await)
    }

    /// The stream's next frame. On a slow link a large one can take longer than the state machine
    /// waits for a stream that stands still, so that is told meanwhile that this one moves.
    pub(crate) async fn receive_frame(
        self: &Arc<Self>,
        stream: StreamId,
        receiver: &mut Receiver,
    ) -> io::Result<Frame> {
        let interval = self.options.tuning.timing.patience / 10;
        loop {
            let before = receiver.buffered_bytes();
            if let Ok(frame) = tokio::time::timeout(interval, receiver.receive_frame()).await {
                return frame;
            }
            if receiver.buffered_bytes() > before {
                self.handle(Input::StreamProgress(stream));
            }
        }
    }

    /// The most log that is kept for any member.
    pub(crate) fn room_for_log(&self) -> u64 {
        let log_bytes = self.tail.log.bytes_after(Position::ZERO);
        self.room.lock().for_log(log_bytes)
    }
}
