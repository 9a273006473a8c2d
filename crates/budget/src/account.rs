//! Memory that is kept for a client between requests.

use std::sync::atomic::Ordering::Relaxed;

use crate::{Budget, OverBudget, to_draw, tracker};

/// One holder's part of a [`Budget`]. Dropping it gives that back.
#[derive(Debug)]
pub struct Account {
    budget: &'static Budget,
    drawn: usize,
}

impl Account {
    /// An account that holds nothing.
    pub fn new(budget: &'static Budget) -> Self {
        Self { budget, drawn: 0 }
    }

    /// The budget that it draws on.
    #[inline]
    pub fn budget(&self) -> &'static Budget {
        self.budget
    }

    /// What it has drawn, which is nothing for a small holder.
    #[inline]
    pub fn drawn(&self) -> usize {
        self.drawn
    }

    /// Asks to hold `bytes` in all. Call it before allocating.
    #[inline]
    pub fn try_set(&mut self, bytes: usize) -> Result<(), OverBudget> {
        if to_draw(bytes) > self.drawn {
            if bytes > self.budget.request_limit() {
                return Err(OverBudget::Request);
            }
            self.budget.draw(&mut self.drawn, bytes)?;
        }
        self.set(bytes);
        Ok(())
    }

    /// Records that `bytes` are held in all, even if the budget has no room for them.
    #[inline]
    pub fn set(&mut self, bytes: usize) {
        let drawn = to_draw(bytes);
        if drawn != self.drawn {
            self.budget.used.fetch_add(drawn.wrapping_sub(self.drawn), Relaxed);
            self.drawn = drawn;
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
        tracker::begin(self.budget, limit);
        let result = request();
        self.drawn += tracker::end();
        result
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.set(0);
    }
}
