//! The clients that need more than their fair share, in the order in which they came.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::task::Waker;
use std::time::{Duration, Instant};

/// A place in the [`Queue`]. Lower ones come first.
pub(crate) type Ticket = NonZeroU64;

/// Tickets below this are for those that return to the queue with some of the reserve in hand.
const FIRST_ORDINARY: Ticket = Ticket::new(1 << 63).unwrap();

pub(crate) fn has_returned(ticket: Ticket) -> bool {
    ticket < FIRST_ORDINARY
}

#[derive(Debug)]
pub(crate) struct Queue {
    waiters: BTreeMap<Ticket, Waiter>,
    next_ticket: Ticket,
    next_return: Ticket,
    /// When one that had been refused last got its turn.
    last_served: Option<Instant>,
}

#[derive(Debug, Default)]
pub(crate) struct Waiter {
    /// When it was first refused what it now needs. Attempts that are refused again do not move this.
    pub(crate) since: Option<Instant>,
    /// The most that it has been refused since then, counting what it held.
    pub(crate) wanted: usize,
    /// Its last attempt was refused, and it has not begun another.
    pub(crate) is_short: bool,
    /// It has drawn on the reserve since it was first refused.
    is_served: bool,
    /// Is woken when it becomes the first.
    pub(crate) waker: Option<Waker>,
}

impl Queue {
    pub(crate) const fn new() -> Self {
        let (next_ticket, next_return) = (FIRST_ORDINARY, Ticket::MIN);
        Self { waiters: BTreeMap::new(), next_ticket, next_return, last_served: None }
    }

    pub(crate) fn join(&mut self, holds_reserve: bool) -> Ticket {
        let returns = holds_reserve && !self.waiters.is_empty();
        let next = if returns { &mut self.next_return } else { &mut self.next_ticket };
        let ticket = std::mem::replace(next, next.saturating_add(1));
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

    /// Whether the holder of `ticket` may draw on the reserve.
    pub(crate) fn has_turn(&self, ticket: Ticket, holds_reserve: bool) -> bool {
        let is_behind = || self.waiters.range(FIRST_ORDINARY..ticket).next().is_some();
        assert!(
            !holds_reserve || has_returned(ticket) || !is_behind(),
            "nobody waits for its turn while it holds any of the reserve"
        );
        holds_reserve || self.is_first(ticket)
    }

    pub(crate) fn note_grant(&mut self, ticket: Ticket) {
        let waiter = self.waiter(ticket);
        if !has_returned(ticket) && waiter.since.is_some() && !waiter.is_served {
            waiter.is_served = true;
            self.last_served = Some(Instant::now());
        }
    }

    /// For how much of a wait that began at `since` the queue has now stood still.
    pub(crate) fn standstill(&self, since: Instant, now: Instant) -> Duration {
        now - self.last_served.map_or(since, |served| served.max(since))
    }

    /// For how long some have waited, and none of them has been served.
    pub(crate) fn stands_for(&self, now: Instant) -> Duration {
        self.short_since().map_or(Duration::ZERO, |since| self.standstill(since, now))
    }

    pub(crate) fn waiter(&mut self, ticket: Ticket) -> &mut Waiter {
        self.waiters.get_mut(&ticket).expect("a ticket is in the queue until it is given up")
    }

    pub(crate) fn note_refusal(&mut self, ticket: Ticket, wanted: usize) {
        let waiter = self.waiter(ticket);
        waiter.since.get_or_insert_with(Instant::now);
        (waiter.wanted, waiter.is_short) = (waiter.wanted.max(wanted), true);
    }

    /// The most that anybody whose turn it is has been refused, and still waits for.
    pub(crate) fn wanted_in_turn(&self) -> usize {
        let first = self.waiters.range(FIRST_ORDINARY..).take(1);
        let in_turn = self.waiters.range(..FIRST_ORDINARY).chain(first).map(|(_, waiter)| waiter);
        in_turn.filter(|waiter| waiter.is_short).map(|waiter| waiter.wanted).max().unwrap_or(0)
    }

    /// When the longest of the present waits began.
    pub(crate) fn short_since(&self) -> Option<Instant> {
        self.waiters.values().filter(|waiter| waiter.is_short).filter_map(|w| w.since).min()
    }
}
