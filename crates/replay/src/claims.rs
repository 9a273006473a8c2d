//! Busy keys, each written by one worker at a time while the others go on.
//!
//! One collection takes one write at a time. Workers that queued at its lock would spin, and each
//! would find the collection's pages in another core's cache. So a worker that finds a key's *claim*
//! taken leaves its writes there and goes on. Under a light load no claim is ever found taken. Under
//! a viral album's, one worker comes to do nothing else, without anybody deciding so.

use std::collections::VecDeque;
use std::collections::hash_map::{Entry, HashMap};

use parking_lot::Mutex;

/// The claims that are taken, by their keys' hashes, each with what has been left in it.
pub(crate) struct Claims<T>(Mutex<HashMap<u64, VecDeque<T>>>);

impl<T> Claims<T> {
    pub(crate) fn new() -> Self {
        Self(Mutex::default())
    }

    /// Takes a key's claim and returns true, or leaves `work` in it if it is taken.
    pub(crate) fn take_or_leave(&self, key: u64, work: impl FnOnce() -> T) -> bool {
        if self.take_or(key, |_| ()) {
            return true;
        }
        // Made with no lock held. If the claim has come free meanwhile, it was for nothing.
        let work = work();
        self.take_or(key, |left| left.push_back(work))
    }

    fn take_or(&self, key: u64, otherwise: impl FnOnce(&mut VecDeque<T>)) -> bool {
        match self.0.lock().entry(key) {
            Entry::Vacant(free) => free.insert(VecDeque::new()).is_empty(),
            Entry::Occupied(taken) => {
                otherwise(taken.into_mut());
                false
            }
        }
    }

    /// For whoever has a key's claim: the oldest work that was left in it. If there is none, the
    /// claim is given up.
    pub(crate) fn next(&self, key: u64) -> Option<T> {
        let mut claims = self.0.lock();
        let work = claims.get_mut(&key).expect("the claim is taken").pop_front();
        if work.is_none() {
            claims.remove(&key);
        }
        work
    }
}
