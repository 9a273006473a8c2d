//! All the memory that a node holds for one client.

use std::task::{Context, Poll};
use std::time::Duration;

use crate::queue::{Ticket, Waiter};
use crate::{Budget, Holding, OverBudget, to_draw, tracker};

/// A client that has waited this long for memory is refused. The queue ahead of it may be long, or
/// the reserve be held by clients that are themselves in the queue, and nobody may wait for ever.
const MAX_WAIT: Duration = Duration::from_secs(30);

/// One client's part of a [`Budget`]. Dropping it gives that back.
///
/// Its owner adds up all that the client holds between requests, such as buffers, a queued block or
/// subscriptions, and passes the sum to [`try_set`](Self::try_set) or [`set`](Self::set). After a
/// refusal with [`OverBudget::Node`] it waits for [`poll_room`](Self::poll_room) and tries again,
/// for as long as [`may_wait`](Self::may_wait) allows. It then calls [`end_wait`](Self::end_wait) or,
/// once its request is over, [`leave_queue`](Self::leave_queue). While it waits for anything, it consults a [`Tenure`](crate::Tenure).
#[derive(Debug)]
pub struct Account {
    budget: &'static Budget,
    holding: Holding,
}

impl Account {
    /// An account that holds nothing.
    pub fn new(budget: &'static Budget) -> Self {
        Self { budget, holding: Holding::NOTHING }
    }

    /// The budget that it draws on.
    #[inline]
    pub fn budget(&self) -> &'static Budget {
        self.budget
    }

    /// What it has drawn, which is nothing for a small holder.
    #[inline]
    pub fn drawn(&self) -> usize {
        self.holding.total()
    }

    /// Asks to hold `bytes` in all. Call it before allocating.
    #[inline]
    pub fn try_set(&mut self, bytes: usize) -> Result<(), OverBudget> {
        let more = to_draw(bytes).saturating_sub(self.drawn());
        if more > 0 {
            self.budget.draw(&mut self.holding, more)?;
        }
        self.set(bytes);
        Ok(())
    }

    /// Records that `bytes` are held in all, even if the budget has no room for them.
    #[inline]
    pub fn set(&mut self, bytes: usize) {
        if to_draw(bytes) != self.drawn() {
            self.budget.resize(&mut self.holding, to_draw(bytes));
        }
    }

    /// Runs a request on this thread, and lets it use up to `limit` bytes besides what the account
    /// holds. What the request drew stays with the account until that is next [`set`](Self::set),
    /// so its reply is counted throughout.
    ///
    /// # Panics
    ///
    /// If this thread is already tracking a request.
    #[inline]
    pub fn track<T>(&mut self, limit: usize, request: impl FnOnce() -> T) -> T {
        tracker::begin(self.budget, self.holding, limit);
        let result = request();
        self.holding = tracker::end();
        result
    }

    /// Whether it has drawn on the reserve.
    #[inline]
    pub fn holds_reserve(&self) -> bool {
        self.holding.reserved > 0
    }

    /// Whether it has a place in the queue.
    #[inline]
    pub fn is_queued(&self) -> bool {
        self.holding.ticket.is_some()
    }

    /// Whether it is waiting for memory, and holds none of the reserve that those ahead of it need.
    pub fn waits_outside_reserve(&self) -> bool {
        let is_short = |ticket| self.budget.queue.lock().waiter(ticket).is_short;
        self.holding.reserved == 0 && self.holding.ticket.is_some_and(is_short)
    }

    /// Whether what was refused may be tried again later, rather than fail.
    pub fn may_wait(&self) -> bool {
        let mut queue = self.budget.queue.lock();
        self.holding.ticket.is_some_and(|ticket| !has_timed_out(queue.waiter(ticket)))
    }

    /// Whether another attempt at what was refused would only be refused again. If not, the caller
    /// is taken to be making that attempt.
    #[inline]
    pub fn must_wait(&self) -> bool {
        self.holding.ticket.is_some_and(|ticket| {
            self.with_waiter(ticket, |waiter, has_room| {
                waiter.is_short &= !has_room && !has_timed_out(waiter);
                waiter.is_short
            })
        })
    }

    /// Is ready when there is room for what was refused. The task is woken when the account becomes
    /// first in the queue, but not when memory is freed, so it has to poll now and then as well.
    pub fn poll_room(&self, context: &Context<'_>) -> Poll<()> {
        let Some(ticket) = self.holding.ticket else { return Poll::Pending };
        self.with_waiter(ticket, |waiter, has_room| {
            waiter.waker = Some(context.waker().clone());
            if waiter.is_short && has_room { Poll::Ready(()) } else { Poll::Pending }
        })
    }

    /// Notes that it has what it waited for. If it holds some of the reserve it keeps its turn, for
    /// the rest of its request or block.
    #[inline]
    pub fn end_wait(&mut self) {
        match self.holding.ticket {
            None => {}
            Some(_) if !self.holds_reserve() => self.leave_queue(),
            Some(ticket) => self.with_waiter(ticket, |waiter, _| *waiter = Waiter::default()),
        }
    }

    /// Gives up its place in the queue, if it has one. It keeps what it has drawn.
    #[inline]
    pub fn leave_queue(&mut self) {
        if let Some(ticket) = self.holding.ticket.take() {
            self.budget.queue.lock().leave(ticket);
        }
    }

    /// Whether it holds some of the reserve, or the turn at it.
    pub(crate) fn occupies_reserve(&self) -> bool {
        let is_first = |ticket| self.budget.queue.lock().is_first(ticket);
        self.holds_reserve() || self.holding.ticket.is_some_and(is_first)
    }

    /// Shows `take` its entry in the queue, and whether there is room for what that wants.
    #[cold]
    fn with_waiter<T>(&self, ticket: Ticket, take: impl FnOnce(&mut Waiter, bool) -> T) -> T {
        let mut queue = self.budget.queue.lock();
        let is_first = queue.is_first(ticket);
        let waiter = queue.waiter(ticket);
        let has_room = self.budget.has_room(&self.holding, waiter.wanted, is_first);
        take(waiter, has_room)
    }
}

fn has_timed_out(waiter: &Waiter) -> bool {
    waiter.since.is_some_and(|since| since.elapsed() >= MAX_WAIT)
}

impl Drop for Account {
    fn drop(&mut self) {
        self.set(0);
        self.leave_queue();
    }
}
