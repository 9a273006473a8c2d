//! Keys that a slow write has asked others not to change, so that its next run on a snapshot can be
//! [committed](crate::Transaction::lock_if_unchanged). Unlike a lock, that keeps no reader, checkpoint
//! or other key waiting. It is only a courtesy: a write that slips past is found when the slow one is
//! validated.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::RwLock;

/// Lasts until it is dropped.
pub struct Reservation<'a> {
    all: &'a Reservations,
    hashes: Arc<Vec<u64>>,
}

#[derive(Default)]
pub(crate) struct Reservations {
    /// Whether `held` has any. It is all that most writes read.
    any: AtomicBool,
    /// The hashes of each one's keys, in order. No two have one in common.
    held: RwLock<Vec<Arc<Vec<u64>>>>,
}

impl Reservations {
    /// Reserves all of `hashes`, or none if another has one of them.
    pub(crate) fn try_reserve(&self, mut hashes: Vec<u64>) -> Option<Reservation<'_>> {
        hashes.sort_unstable();
        let (hashes, mut held) = (Arc::new(hashes), self.held.write());
        if overlaps(&held, hashes.iter().copied()) {
            return None;
        }
        held.push(Arc::clone(&hashes));
        self.any.store(true, Relaxed);
        Some(Reservation { all: self, hashes })
    }

    #[inline]
    pub(crate) fn has_any_of(&self, hashes: impl Iterator<Item = u64> + Clone) -> bool {
        self.any.load(Relaxed) && overlaps(&self.held.read(), hashes)
    }
}

fn overlaps(held: &[Arc<Vec<u64>>], hashes: impl Iterator<Item = u64> + Clone) -> bool {
    held.iter().any(|theirs| hashes.clone().any(|hash| theirs.binary_search(&hash).is_ok()))
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        let mut held = self.all.held.write();
        held.retain(|it| !Arc::ptr_eq(it, &self.hashes));
        self.all.any.store(!held.is_empty(), Relaxed);
    }
}
