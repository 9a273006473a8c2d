//! The scripts that have lately tried to write, and were not in the cache then.
//!
//! A request that is refused caches nothing. But it may have been refused only because its script ran twice, first
//! as a read, and the next call must be spared that.

use std::collections::VecDeque;

use abreast_script::Sha;
use parking_lot::Mutex;

const MOST_WRITERS: usize = 256;

/// Oldest first.
#[derive(Default)]
pub(super) struct NewWriters(Mutex<VecDeque<Sha>>);

impl NewWriters {
    pub(super) fn contains(&self, sha: Sha) -> bool {
        self.0.lock().contains(&sha)
    }

    pub(super) fn add(&self, sha: Sha) {
        let mut writers = self.0.lock();
        if !writers.contains(&sha) {
            writers.push_back(sha);
        }
        if writers.len() > MOST_WRITERS {
            writers.pop_front();
        }
    }
}
