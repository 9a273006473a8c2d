//! The clients that need more than their fair share, in the order in which they came.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::task::Waker;
use std::time::Instant;

/// A place in the [`Queue`]. Lower ones come first.
pub(crate) type Ticket = NonZeroU64;

#[derive(Debug)]
pub(crate) struct Queue {
    waiters: BTreeMap<Ticket, Waiter>,
    next_ticket: Ticket,
}

#[derive(Debug, Default)]
pub(crate) struct Waiter {
    /// When it was first refused what it now needs. Attempts that are refused again do not move this.
    pub(crate) since: Option<Instant>,
    /// The most that it has been refused since then, counting what it held.
    pub(crate) wanted: usize,
    /// Its last attempt was refused, and it has not begun another.
    pub(crate) is_short: bool,
    /// Is woken when it becomes the first.
    pub(crate) waker: Option<Waker>,
}

impl Queue {
    pub(crate) const fn new() -> Self {
        Self { waiters: BTreeMap::new(), next_ticket: Ticket::MIN }
    }

    pub(crate) fn join(&mut self) -> Ticket {
        let ticket = self.next_ticket;
        self.next_ticket = ticket.saturating_add(1);
        self.waiters.insert(ticket, Waiter::default());
        ticket
    }

    pub(crate) fn leave(&mut self, ticket: Ticket) {
        let was_first = self.is_first(ticket);
        self.waiters.remove(&ticket).expect("a ticket is given up once");
        if was_first && let Some(waker) = self.first_waker() {
            waker.wake();
        }
    }

    fn first_waker(&mut self) -> Option<Waker> {
        self.waiters.first_entry()?.get_mut().waker.take()
    }

    pub(crate) fn is_first(&self, ticket: Ticket) -> bool {
        self.waiters.keys().next() == Some(&ticket)
    }

    pub(crate) fn waiter(&mut self, ticket: Ticket) -> &mut Waiter {
        self.waiters.get_mut(&ticket).expect("a ticket is in the queue until it is given up")
    }

    pub(crate) fn note_refusal(&mut self, ticket: Ticket, wanted: usize) {
        let waiter = self.waiter(ticket);
        waiter.since.get_or_insert_with(Instant::now);
        (waiter.wanted, waiter.is_short) = (waiter.wanted.max(wanted), true);
    }

    /// When the longest of the present waits began.
    pub(crate) fn short_since(&self) -> Option<Instant> {
        self.waiters.values().filter(|waiter| waiter.is_short).filter_map(|w| w.since).min()
    }
}
