//! Passes the node's progress on to one thread's connections.
//!
//! If each connection listened for itself, the thread that commits a batch would have to wake
//! thousands of tasks on other threads. This way it wakes one task a thread, and only on threads
//! where somebody is waiting; and that task wakes only those whose position has come.
//!
//! It also wakes them all for each second in which nothing moves. So a connection can give up on a
//! position without setting a timer for every write.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use abreast_cluster::{Progress, Service};
use abreast_log::Position;
use tokio::sync::Notify;
use tokio::time::{Instant, MissedTickBehavior, interval_at};

/// Whoever waits for this position is woken only when the service ends.
const END: Position = Position(u64::MAX);
/// How often to look whether the readable position has moved.
const TICK: Duration = Duration::from_secs(1);

pub(crate) struct Relay {
    pub(crate) service: Arc<Service>,
    /// May be behind the service's. Once it says that the service has ended, it is final.
    progress: Cell<Progress>,
    /// By the position that is waited for, and then the [`Listener`]'s number.
    waiting: RefCell<BTreeMap<(Position, u64), Waker>>,
    listeners_ever: Cell<u64>,
    wanted: Notify,
    /// How many ticks have found the readable position where it was.
    standstills: Cell<u64>,
}

impl Relay {
    /// Relays for `service` until it ends. `changes` fires when the node's service changes.
    pub(crate) fn start(
        service: Arc<Service>,
        mut changes: tokio::sync::watch::Receiver<()>,
    ) -> Rc<Self> {
        let mut source = service.progress();
        let progress = Cell::new(*source.borrow_and_update());
        let (waiting, listeners_ever, wanted, standstills) = Default::default();
        let relay =
            Rc::new(Self { service, progress, waiting, listeners_ever, wanted, standstills });
        let this = relay.clone();
        tokio::task::spawn_local(async move {
            let mut ticks = interval_at(Instant::now() + TICK, TICK);
            ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
            let mut at_last_tick = this.progress().readable;
            while !this.progress().ended {
                if this.service.has_ended() {
                    let _ = source.wait_for(|progress| progress.ended).await;
                } else {
                    tokio::select! {
                        _ = async { this.until_wanted().await; source.changed().await } => {}
                        Ok(()) = changes.changed() => {}
                        _ = ticks.tick() => {
                            let readable = source.borrow().readable;
                            if std::mem::replace(&mut at_last_tick, readable) == readable {
                                this.note_standstill();
                            }
                        }
                    }
                }
                let progress = *source.borrow_and_update();
                this.advance(progress);
            }
        });
        relay
    }

    pub(crate) fn progress(&self) -> Progress {
        self.progress.get()
    }

    fn is_wanted(&self) -> bool {
        self.waiting.borrow().first_key_value().is_some_and(|((position, _), _)| *position < END)
    }

    async fn until_wanted(&self) {
        while !self.is_wanted() {
            self.wanted.notified().await;
        }
    }

    fn note_standstill(&self) {
        self.standstills.update(|count| count + 1);
        self.waiting.borrow().range(..(END, 0)).for_each(|(_, waker)| waker.wake_by_ref());
    }

    fn advance(&self, progress: Progress) {
        self.progress.set(progress);
        let reached = if progress.ended { END } else { progress.readable };
        let mut waiting = self.waiting.borrow_mut();
        while let Some(first) = waiting.first_entry().filter(|first| first.key().0 <= reached) {
            first.remove().wake();
        }
    }
}

/// One connection's place at a [`Relay`]. It stays there between waits, so that waiting again for
/// the same thing costs nothing. It belongs to one task.
pub(crate) struct Listener {
    pub(crate) relay: Rc<Relay>,
    number: u64,
    position: Option<Position>,
    hears_of_end: bool,
}

impl Listener {
    pub(crate) fn new(relay: Rc<Relay>) -> Self {
        let number = relay.listeners_ever.replace(relay.listeners_ever.get() + 1);
        Self { relay, number, position: None, hears_of_end: false }
    }

    /// Waits until `position` is readable, or never will be through this service, or nothing has
    /// moved for a while.
    pub(crate) async fn reach(&mut self, position: Position) {
        let standstills = self.relay.standstills.get();
        poll_fn(|context| {
            let progress = self.relay.progress();
            let stands_still = self.relay.standstills.get() != standstills;
            if progress.readable >= position || progress.ended || stands_still {
                return Poll::Ready(());
            }
            if self.position != Some(position) {
                self.stop_waiting();
                self.position = Some(position);
                if !self.relay.is_wanted() {
                    self.relay.wanted.notify_one();
                }
                self.enlist(position, context.waker());
            }
            Poll::Pending
        })
        .await;
    }

    /// Waits until the service ends.
    pub(crate) async fn end(&mut self) {
        self.stop_waiting();
        poll_fn(|context| {
            if !std::mem::replace(&mut self.hears_of_end, true) {
                self.enlist(END, context.waker());
            }
            if self.relay.progress().ended { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }

    fn enlist(&self, position: Position, waker: &Waker) {
        self.relay.waiting.borrow_mut().insert((position, self.number), waker.clone());
    }

    /// Gives up its place for a position, unless the relay has dropped that already.
    pub(crate) fn stop_waiting(&mut self) {
        if let Some(position) = self.position.take()
            && position > self.relay.progress().readable
        {
            self.relay.waiting.borrow_mut().remove(&(position, self.number));
        }
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.stop_waiting();
        self.relay.waiting.borrow_mut().remove(&(END, self.number));
    }
}
