//! When a read that is running gives way to clients that wait for its memory or its thread.
//!
//! A read has no effect, so it can be ended at any step. Reads that are quick are never ended,
//! however many there are. But once a client has waited for long, a read gets only a short time,
//! and each one that overruns halves the time of the next. So a queue of slow reads is soon gone.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use crate::Budget;

/// How long a client waits for memory before slow reads give way.
const PATIENCE: Duration = Duration::from_secs(5);
/// The CPU time that a read then has, at first and in the end.
const FIRST_ALLOWANCE: Duration = Duration::from_millis(500);
pub(crate) const LEAST_ALLOWANCE: Duration = Duration::from_millis(25);

#[derive(Debug)]
pub(crate) struct Crowding {
    /// When each request that waits for a thread has waited enough, and a number that tells equals apart.
    thread_waits: BTreeSet<(Instant, u64)>,
    last_number: u64,
    /// When a read last gave way, and what the next is allowed.
    last_ending: Option<(Instant, Duration)>,
}

impl Crowding {
    pub(crate) const fn new() -> Self {
        Self { thread_waits: BTreeSet::new(), last_number: 0, last_ending: None }
    }
}

/// A request's wait for a thread. Drop it when the request has one.
#[derive(Debug)]
pub struct ThreadWait {
    budget: &'static Budget,
    entry: (Instant, u64),
}

impl ThreadWait {
    /// Begins a wait, to which slow reads give way once it has lasted for `patience`.
    pub fn begin(budget: &'static Budget, patience: Duration) -> Self {
        let mut crowding = budget.crowding.lock();
        crowding.last_number += 1;
        let entry = (Instant::now() + patience, crowding.last_number);
        crowding.thread_waits.insert(entry);
        Self { budget, entry }
    }
}

impl Drop for ThreadWait {
    fn drop(&mut self) {
        self.budget.crowding.lock().thread_waits.remove(&self.entry);
    }
}

impl Budget {
    /// Whether a read that has `used` this much CPU time is to be ended.
    pub(crate) fn must_give_way(&self, used: Duration, holds_memory: bool, now: Instant) -> bool {
        let short_since = holds_memory.then(|| self.queue.lock().short_since()).flatten();
        let mut crowding = self.crowding.lock();
        let for_thread = crowding.thread_waits.first().map(|(due, _)| *due);
        let Some(due) =
            short_since.map(|since| since + PATIENCE).into_iter().chain(for_thread).min()
        else {
            return false;
        };
        let allowance = match crowding.last_ending {
            Some((last, allowance)) if now < last + PATIENCE => allowance,
            _ if now >= due => FIRST_ALLOWANCE,
            _ => return false,
        };
        if used > allowance {
            crowding.last_ending = Some((now, LEAST_ALLOWANCE.max(allowance / 2)));
        }
        used > allowance
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Account;

    #[test]
    fn only_slow_reads_give_way_and_each_sooner_than_the_last() {
        static BUDGET: Budget = Budget::new(64 << 20);
        let mut accounts = [(); 2].map(|()| Account::new(&BUDGET));
        let before = Instant::now();
        accounts.iter_mut().for_each(|account| _ = account.try_set(40 << 20));
        let late = Instant::now() + PATIENCE;
        let ends = |ms, holds, now| BUDGET.must_give_way(Duration::from_millis(ms), holds, now);
        assert!(!ends(9000, true, before), "nobody has waited for long");
        assert!(!ends(9000, false, late), "it has nothing that is waited for");
        assert!(!ends(400, true, late));
        assert!([501, 251, 126, 63, 32, 26, 26].into_iter().all(|ms| ends(ms, true, late)));
        assert!(!ends(20, true, late) && !ends(400, true, late + PATIENCE));
        drop(accounts);
        assert!(!ends(9000, true, late));
    }
}
