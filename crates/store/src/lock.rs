//! A shard's lock: the standard one, and a way of waiting for it that survives a busy machine.
//!
//! A viral album's shard is locked a hundred thousand times a second, for a microsecond or two.
//! A lock that is ever *handed* to a sleeping thread, as a fair one is, then stays taken until that
//! thread gets a core; on a full machine that is milliseconds, everybody else goes to sleep behind
//! it, and the queue never clears. So waiters spin for longer than a usual hold, and whoever is
//! running when the lock comes free takes it.

use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::time::{Duration, Instant};

use crate::Pace;

/// Longer than a sleep and a wake-up would cost.
const SPIN: Duration = Duration::from_micros(100);
/// How long a quick view waits for a holder that may be slow, since most turn out not to be.
const WAIT_FOR_SLOW: Duration = Duration::from_micros(200);
const POISONED: &str = "a thread panicked while changing a shard";

#[derive(Debug)]
pub(crate) struct Lock<T> {
    value: RwLock<T>,
    waiting: AtomicU32,
    /// The holder has no bound on its work.
    held_slowly: AtomicBool,
}

impl<T> Lock<T> {
    pub(crate) fn new(value: T) -> Self {
        Self { value: RwLock::new(value), waiting: 0.into(), held_slowly: false.into() }
    }

    /// Only a quick caller is ever refused: it does not wait long for a slow holder.
    #[inline]
    pub(crate) fn read(&self, pace: Pace) -> Option<RwLockReadGuard<'_, T>> {
        let block = || self.value.read().expect(POISONED);
        self.try_read().or_else(|| self.wait(pace, || self.try_read(), block))
    }

    /// As [`read`](Self::read).
    #[inline]
    pub(crate) fn write(&self, pace: Pace) -> Option<WriteGuard<'_, T>> {
        let block = || self.guard(self.value.write().expect(POISONED));
        self.try_write().or_else(|| self.wait(pace, || self.try_write(), block))
    }

    #[inline]
    pub(crate) fn try_read(&self) -> Option<RwLockReadGuard<'_, T>> {
        self.value.try_read().ok()
    }

    #[inline]
    pub(crate) fn try_write(&self) -> Option<WriteGuard<'_, T>> {
        self.value.try_write().ok().map(|value| self.guard(value))
    }

    fn guard<'a>(&'a self, value: RwLockWriteGuard<'a, T>) -> WriteGuard<'a, T> {
        WriteGuard { lock: self, value: Some(value), slow: false }
    }

    #[cold]
    fn wait<G>(
        &self,
        pace: Pace,
        attempt: impl Fn() -> Option<G>,
        block: impl FnOnce() -> G,
    ) -> Option<G> {
        self.waiting.fetch_add(1, Relaxed);
        let started = Instant::now();
        let guard = loop {
            if let Some(guard) = attempt() {
                break Some(guard);
            }
            match (started.elapsed(), pace == Pace::Quick && self.held_slowly.load(Relaxed)) {
                (waited, true) if waited > WAIT_FOR_SLOW => break None,
                (waited, false) if waited > SPIN => break Some(block()),
                _ => (0..4).for_each(|_| std::hint::spin_loop()),
            }
        };
        self.waiting.fetch_sub(1, Relaxed);
        guard
    }
}

pub(crate) struct WriteGuard<'a, T> {
    lock: &'a Lock<T>,
    /// None only inside [`give_way`](Self::give_way).
    value: Option<RwLockWriteGuard<'a, T>>,
    slow: bool,
}

impl<T> WriteGuard<'_, T> {
    /// Warns quick views not to wait for this holder.
    pub(crate) fn warn_of_slowness(&mut self) {
        self.slow = true;
        self.lock.held_slowly.store(true, Relaxed);
    }

    /// Lets whoever is waiting go first.
    pub(crate) fn give_way(&mut self) {
        if self.lock.waiting.load(Relaxed) > 0 {
            self.value = None;
            std::thread::sleep(Duration::from_micros(1));
            self.value = self.lock.write(Pace::Patient).and_then(|mut guard| guard.value.take());
        }
    }
}

impl<T> Deref for WriteGuard<'_, T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        self.value.as_ref().expect("the lock is held")
    }
}

impl<T> DerefMut for WriteGuard<'_, T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut T {
        self.value.as_mut().expect("the lock is held")
    }
}

impl<T> Drop for WriteGuard<'_, T> {
    fn drop(&mut self) {
        if self.slow {
            self.lock.held_slowly.store(false, Relaxed);
        }
    }
}
