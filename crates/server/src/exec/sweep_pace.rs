//! Has a long sweep give way to clients, and still end.
//!
//! Nobody can see the keys that a sweep deletes, so it rests between its steps for as long as the
//! [gate](abreast_cluster::Gate::sweep_share) asks. But it does not rest while clients add keys faster than
//! it deletes them, nor on a full disk. So neither the keys that are waiting nor their space can grow for ever.

use std::time::Duration;

use abreast_budget::thread_cpu_time;
use abreast_cluster::Service;
use parking_lot::Mutex;

/// This much work is never paced. So ordinary expiry is on time, however busy the node is.
const FREE_WORK: Duration = Duration::from_millis(50);
/// Shorter rests are added up.
const LEAST_REST: Duration = Duration::from_millis(1);
/// It may be the only work of its thread that is in no hurry.
const LONGEST_REST: Duration = Duration::from_millis(100);

/// The pace of one sweep, which several threads may share.
#[derive(Default)]
pub(crate) struct SweepPace(Mutex<Account>);

#[derive(Default)]
struct Account {
    worked: Duration,
    owed: Duration,
    /// How many keys there were when its free work ended.
    keys: Option<u64>,
}

impl SweepPace {
    /// Takes one `step`, which must leave nothing locked, and rests if that is due.
    pub(crate) fn step<T>(&self, service: &Service, step: impl FnOnce() -> T) -> T {
        let began = thread_cpu_time();
        let outcome = step();
        let share = if service.is_full() { 1.0 } else { service.gate.sweep_share() };
        let keys = || service.store.readable().totals.keys as u64;
        // It is held during the rest, so that threads rest in turn.
        let mut account = self.0.lock();
        std::thread::sleep(account.rest_after(thread_cpu_time() - began, share, keys));
        outcome
    }
}

impl Account {
    /// How long to rest after `work`, so as to work for a `share` of the time.
    fn rest_after(&mut self, work: Duration, share: f64, keys: impl Fn() -> u64) -> Duration {
        self.worked += work;
        if self.worked < FREE_WORK || keys() > *self.keys.get_or_insert_with(&keys) {
            return Duration::ZERO;
        }
        self.owed += work.mul_f64(share.recip() - 1.0);
        if self.owed < LEAST_REST {
            return Duration::ZERO;
        }
        std::mem::take(&mut self.owed).min(LONGEST_REST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_micros(100);

    /// For how long a sweep rests in one second of work, if the store has `keys` at each step.
    fn rests(share: f64, keys: impl Fn(u64) -> u64) -> Duration {
        let mut account = Account::default();
        (0..10_000).map(|step| account.rest_after(STEP, share, || keys(step))).sum()
    }

    #[test]
    fn a_long_sweep_works_for_its_share_of_the_time() {
        let shrinking = |step| 1_000_000 - step;
        assert_eq!(rests(1.0, shrinking), Duration::ZERO);
        assert!((2840..2860).contains(&rests(0.25, shrinking).as_millis()));
    }

    #[test]
    fn a_sweep_does_not_rest_while_the_keys_grow() {
        assert_eq!(rests(0.25, |step| step), Duration::ZERO);
    }
}
