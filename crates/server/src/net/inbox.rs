//! How other threads reach a worker: they give it connections, and wake those that it has.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::{Wake, Waker};

use parking_lot::Mutex;

use crate::net::connection::Connection;

pub(crate) struct Inbox {
    mail: Mutex<Mail>,
    /// Ends the worker's wait for its sockets.
    bell: mio::Waker,
    /// The worker has nothing to do, and is in that wait.
    pub(super) is_asleep: AtomicBool,
    /// It grows with each round of the worker, and with each group that it visits.
    pub(super) steps: AtomicU64,
}

#[derive(Default)]
pub(super) struct Mail {
    /// Bounded by `--max-clients`.
    pub(super) arrivals: Vec<Connection>,
    /// Slots that want a visit. One may have another connection by now, which does no harm.
    pub(super) woken: Vec<usize>,
}

impl Inbox {
    pub(super) fn new(bell: mio::Waker) -> Arc<Self> {
        Arc::new(Self { mail: Mutex::default(), bell, is_asleep: false.into(), steps: 0.into() })
    }

    /// Only the worker calls this.
    pub(super) fn count_step(&self) {
        self.steps.store(self.steps.load(Relaxed) + 1, Relaxed);
    }

    pub(super) fn hand_over(&self, connection: Connection) {
        self.post(|mail| mail.arrivals.push(connection));
    }

    /// What any thread can use to get the connection in `slot` a visit.
    pub(super) fn waker_for(self: &Arc<Self>, slot: usize) -> Waker {
        Arc::new(SlotWaker { inbox: Arc::clone(self), slot }).into()
    }

    /// The worker calls this whenever the bell has rung.
    pub(super) fn take(&self) -> Mail {
        std::mem::take(&mut self.mail.lock())
    }

    fn post(&self, add: impl FnOnce(&mut Mail)) {
        let mut mail = self.mail.lock();
        let was_empty = mail.arrivals.is_empty() && mail.woken.is_empty();
        add(&mut mail);
        drop(mail);
        if was_empty {
            self.ring();
        }
    }

    pub(super) fn ring(&self) {
        self.bell.wake().expect("an eventfd can be written");
    }
}

/// Wakes the worker, and none of its connections.
impl Wake for Inbox {
    fn wake(self: Arc<Self>) {
        self.ring();
    }
}

struct SlotWaker {
    inbox: Arc<Inbox>,
    slot: usize,
}

impl Wake for SlotWaker {
    fn wake(self: Arc<Self>) {
        self.inbox.post(|mail| mail.woken.push(self.slot));
    }
}
