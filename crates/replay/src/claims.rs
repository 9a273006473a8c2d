//! Busy keys, each written by one worker at a time while the others go on.
//!
//! One collection takes one write at a time. Workers that queued at its lock would spin, and each
//! would find the collection's pages in another core's cache. So a worker that finds a key's *claim*
//! taken leaves its writes there and goes on. Under a light load no claim is ever found taken. Under
//! a viral album's, one worker comes to do nothing else, without anybody deciding so.
//!
//! What is left in a claim is served in the log's order, whenever it came. Nothing is published
//! while the oldest batch waits, and each later one that passes it adds versions for it to go over.

use std::collections::VecDeque;
use std::collections::hash_map::{Entry, HashMap};

use abreast_log::Position;
use parking_lot::Mutex;

/// Work that has been left in a claim, in order of position.
type Left<T> = VecDeque<(Position, T)>;

/// The claims that are taken, by their keys' hashes, each with what has been left in it.
pub(crate) struct Claims<T>(Mutex<HashMap<u64, Left<T>>>);

impl<T> Claims<T> {
    pub(crate) fn new() -> Self {
        Self(Mutex::default())
    }

    /// Takes a key's claim and returns true, or if it is taken, leaves in it the `work` that is `at`
    /// a position in the log.
    pub(crate) fn take_or_leave(&self, key: u64, at: Position, work: impl FnOnce() -> T) -> bool {
        if self.take_or(key, |_| ()) {
            return true;
        }
        // Made with no lock held. If the claim has come free meanwhile, it was for nothing.
        let work = work();
        self.take_or(key, |left| {
            left.insert(left.partition_point(|(other, _)| *other <= at), (at, work));
        })
    }

    fn take_or(&self, key: u64, otherwise: impl FnOnce(&mut Left<T>)) -> bool {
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
        work.map(|(_, work)| work)
    }
}
