//! A quick request's place in the queue.
//!
//! It reserves nothing, and holds back no other quick request. But no younger slow write gets a key
//! that it has had to give way for until it has had its turn, so it cannot starve.

use std::sync::Arc;
use std::task::Waker;
use std::time::{Duration, Instant};

use super::queue::{Signal, Waiting};
use super::{Obstacle, Reservations};
use crate::{LockSet, Store};

/// A request that has waited this long for locks goes ahead of a slow write that is about to take them.
const STARVING_AFTER: Duration = Duration::from_millis(5);
/// That waits no longer than this, since the request may be waiting for a third.
const GIVE_WAY_FOR: Duration = Duration::from_millis(50);

/// Lasts until it is dropped, which must be as soon as its request ends or waits for anything else.
pub struct Waiter {
    all: Arc<Reservations>,
    age: u64,
    signal: Arc<Signal>,
}

impl Waiter {
    /// Notes a reserved key that its request has had to give way for.
    pub fn note_key(&self, obstacle: Obstacle) {
        self.edit(|waiting| {
            waiting.locks = None;
            if !waiting.obstacles.contains(&obstacle) {
                waiting.obstacles.push(obstacle);
            }
        });
    }

    /// Notes that its request has found one of these shards locked. Nothing announces the end of that.
    pub fn note_locks(&self, lock_set: LockSet) {
        self.edit(|waiting| waiting.locks = Some(lock_set));
    }

    fn edit(&self, change: impl FnOnce(&mut Waiting)) {
        change(self.all.queue.lock().waiters.get_mut(&self.age).expect("it is queued"));
        self.all.changed.notify_all();
    }

    /// Whether one of its keys is still reserved. If so, it is [told](Self::poll) when that ends.
    pub fn is_blocked(&self) -> bool {
        if self.signal.is_following() {
            return true;
        }
        let mut queue = self.all.queue.lock();
        let (granted, keys) = (self.all.granted.load(), &queue.waiters[&self.age].obstacles);
        let holder = granted.iter().find(|claim| keys.iter().any(|key| claim.is_in_way(*key)));
        holder.map(|claim| queue.follow(claim.age, &self.signal)).is_some()
    }

    /// Whether it is time to try again. If not, `waker` is woken when it is.
    pub fn poll(&self, waker: &Waker) -> bool {
        self.signal.poll(waker)
    }

    /// Whether it waits in this store.
    pub fn is_in(&self, store: &Store) -> bool {
        Arc::ptr_eq(&self.all, &store.shared.reservations)
    }
}

impl Drop for Waiter {
    fn drop(&mut self) {
        self.all.let_go(self.age, |queue| drop(queue.waiters.remove(&self.age)));
    }
}

impl Store {
    /// Joins the queue for keys, as a quick request.
    pub fn join_waiters(&self) -> Waiter {
        let (all, signal) = (Arc::clone(&self.shared.reservations), Arc::<Signal>::default());
        let mut queue = self.shared.reservations.queue.lock();
        let (age, since) = (queue.take_age(), Instant::now());
        let waiting = Waiting { obstacles: Vec::new(), locks: None, since, signal: signal.clone() };
        queue.waiters.insert(age, waiting);
        Waiter { all, age, signal }
    }
}

impl Reservations {
    /// For a slow write that is about to lock `lock_set`: lets the requests go first that others of its kind
    /// have kept from those shards for long.
    pub(crate) fn let_starving_pass(&self, lock_set: &LockSet) {
        let (mut queue, now) = (self.queue.lock(), Instant::now());
        let wants_locks = |it: &Waiting| it.locks.is_some() && !it.signal.is_following();
        let old = queue.waiters.iter().take_while(|(_, it)| it.since + STARVING_AFTER <= now);
        let mut old = old.filter(|(_, it)| wants_locks(it)).peekable();
        if old.peek().is_none() {
            return;
        }
        let overlaps = lock_set.overlap();
        let starving = old.filter(|(_, it)| it.locks.as_ref().is_some_and(&overlaps));
        let ages = Vec::from_iter(starving.inspect(|(_, it)| it.signal.raise()).map(|it| *it.0));
        for age in ages {
            while queue.waiters.get(&age).is_some_and(wants_locks) {
                if self.changed.wait_until(&mut queue, now + GIVE_WAY_FOR).timed_out() {
                    return;
                }
            }
        }
    }
}
