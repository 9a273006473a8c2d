//! Passes the node's progress on to one thread's connections.
//!
//! If each connection listened for itself, the thread that commits a batch would have to wake
//! thousands of tasks on other threads. This way it wakes one task a thread, and only on threads
//! where somebody is waiting.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use abreast_cluster::{Progress, Service};
use abreast_log::Position;
use tokio::sync::Notify;

pub(crate) struct Relay {
    pub(crate) service: Arc<Service>,
    /// May be behind the service's. Once it says that the service has ended, it is final.
    progress: Cell<Progress>,
    wanted: Notify,
    moved: Notify,
    ended: Notify,
}

impl Relay {
    /// Relays for `service` until it ends. `changes` fires when the node's service changes.
    pub(crate) fn start(
        service: Arc<Service>,
        mut changes: tokio::sync::watch::Receiver<()>,
    ) -> Rc<Self> {
        let mut source = service.progress();
        let progress = Cell::new(*source.borrow_and_update());
        let [wanted, moved, ended] = Default::default();
        let relay = Rc::new(Self { service, progress, wanted, moved, ended });
        let this = relay.clone();
        tokio::task::spawn_local(async move {
            while !this.progress().ended {
                if this.service.has_ended() {
                    let _ = source.wait_for(|progress| progress.ended).await;
                } else {
                    tokio::select! {
                        _ = async { this.wanted.notified().await; source.changed().await } => {}
                        Ok(()) = changes.changed() => {}
                    }
                }
                this.progress.set(*source.borrow_and_update());
                this.moved.notify_waiters();
            }
            this.ended.notify_waiters();
        });
        relay
    }

    pub(crate) fn progress(&self) -> Progress {
        self.progress.get()
    }

    /// Waits until `position` is readable, or never will be through this service.
    pub(crate) async fn reach(&self, position: Position) {
        while self.progress().readable < position && !self.progress().ended {
            self.wanted.notify_one();
            self.moved.notified().await;
        }
    }

    /// Waits until the service has ended.
    pub(crate) async fn end(&self) {
        if !self.progress().ended {
            self.ended.notified().await;
        }
    }
}
