//! What all of a node's threads share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use abreast_replication::{Envelope, Input, Name};
use abreast_store::{Event, Store};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;

use crate::digests::Digests;
use crate::disk::Disk;
use crate::driver::Driver;
use crate::folder::Folder;
use crate::link::{Identity, Packer};
use crate::replayer::Replayer;
use crate::service::Services;
use crate::tail::Tail;
use crate::worker::{Launcher, Worker};
use crate::{Error, Options, clock};

pub(crate) struct Shared {
    pub(crate) name: Name,
    pub(crate) options: Options,
    pub(crate) identity: Identity,
    pub(crate) folder: Folder,
    pub(crate) outlets: Arc<Outlets>,
    pub(crate) launcher: Launcher,
    pub(crate) disk: Disk,
    pub(crate) tail: Tail,
    pub(crate) packer: Packer,
    pub(crate) replayer: Replayer,
    pub(crate) driver: Mutex<Driver>,
    /// Held while the store is replaced, and by whatever must not meet that halfway.
    pub(crate) swapping: Mutex<()>,
    pub(crate) stopping: AtomicBool,
}

/// Where a store's events go. They can come while the driver's lock is held, so none needs it.
#[derive(Debug, Default)]
pub(crate) struct Outlets {
    pub(crate) services: Services,
    pub(crate) digests: Mutex<Digests>,
    /// The first fatal error.
    pub(crate) failure: watch::Sender<Option<Error>>,
}

impl Outlets {
    /// Opens the folder's store. A damaged one is set aside, and the node starts from nothing.
    pub(crate) fn open_store(
        self: &Arc<Self>,
        folder: &Folder,
        options: &Options,
    ) -> Result<Arc<Store>, Error> {
        let open = || {
            // The service holds the store, which must not hold the service.
            let outlets = Arc::downgrade(self);
            let on_event = move |event| {
                if let Some(outlets) = outlets.upgrade() {
                    outlets.take(event);
                }
            };
            Store::open(
                &folder.store(),
                abreast_store::Options { memory: options.memory },
                on_event,
            )
        };
        if !folder.is_store_condemned() {
            match open() {
                Err(error) if error.is_damage() => tracing::error!("{error}"),
                opened => return Ok(opened?),
            }
        }
        folder.give_up_store()?;
        Ok(open()?)
    }

    fn take(&self, event: Event) {
        match event {
            Event::Readable(mark) => self.services.advance(mark.position),
            Event::Checkpointed { mark, digest } => {
                self.digests.lock().checkpointed(mark.into(), digest)
            }
            Event::Verified { mark, digest } => self.digests.lock().verified(mark.into(), digest),
            Event::Failed(error) => self.fail(error.into()),
        }
    }

    fn fail(&self, error: Error) {
        self.failure.send_if_modified(|failure| {
            let is_first = failure.is_none();
            if is_first {
                tracing::error!("this node must stop: {error}");
                *failure = Some(error);
            }
            is_first
        });
    }
}

impl Shared {
    /// Lets `work` use the driver, and then carries out the state machine's outputs.
    pub(crate) fn drive<T>(self: &Arc<Self>, work: impl FnOnce(&mut Driver) -> T) -> T {
        let mut driver = self.driver.lock();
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
        let mut driver = self.driver.lock();
        driver.machine.handle(clock::now(), input);
        self.carry_out(driver, peer)
    }

    fn carry_out(
        self: &Arc<Self>,
        mut driver: MutexGuard<'_, Driver>,
        divert: Option<Name>,
    ) -> Vec<Envelope> {
        let diverted = driver.dispatch(self, divert);
        let outflows = driver.take_news();
        drop(driver);
        outflows.iter().for_each(|outflow| outflow.push(&self.tail, &self.packer));
        diverted
    }

    /// Records a fatal error. The next tick makes the state machine step down and halt.
    pub(crate) fn fail(&self, error: Error) {
        self.outlets.fail(error);
    }

    pub(crate) fn has_failed(&self) -> bool {
        self.outlets.failure.borrow().is_some()
    }

    pub(crate) fn is_running(&self) -> bool {
        !self.stopping.load(Ordering::SeqCst) && !self.has_failed()
    }

    /// Starts a thread whose panic is fatal: a node with a thread missing would look alive.
    pub(crate) fn spawn(
        self: &Arc<Self>,
        name: &'static str,
        work: impl AsyncFnOnce(&Arc<Self>) + Send + 'static,
    ) -> Worker {
        struct Guard(Arc<Shared>, &'static str);
        impl Drop for Guard {
            fn drop(&mut self) {
                if std::thread::panicking() {
                    self.0.fail(Error::Panicked(self.1.to_owned()));
                }
            }
        }
        let guard = Guard(Arc::clone(self), name);
        self.launcher.spawn(name, async move || {
            let guard = guard;
            work(&guard.0).await;
        })
    }
}
