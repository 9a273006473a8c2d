//! The checkpoints that are due, and how far behind the store is with them.
//!
//! What is not checkpointed cannot be evicted, so the queue has a bound, at which a primary's writers
//! stop: a *write stall*. Replay is only [slowed](crate::backpressure) there.
//!
//! The store tries never to get there. Its *backlog* is the log that it has yet
//! to copy, as a share of the most that it should let pile up. That falls with each shard that is
//! copied, and not in a step when a checkpoint ends, so whatever it steers moves smoothly too.
//!
//! | backlog | what happens |
//! | --- | --- |
//! | 1/3 | nothing: one checkpoint is written while the next arrives |
//! | [`NO_SLACK`] | a checkpoint no longer waits for slow readers |
//! | [`URGENT`] | checkpoints go flat out |
//! | [`PRESSED`] | the primary begins to admit fewer writes |
//! | 1 | it admits none, and a write stall is one checkpoint away |

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

/// With this many bytes of log in it, a set of files is worth its syncs even on a slow disk.
pub(crate) const WORTHWHILE_BYTES: u64 = 32 << 20;
/// Only smaller checkpoints than this share one. A set frees nothing until it ends, and writers may be waiting.
pub(crate) const SMALL_BYTES: u64 = WORTHWHILE_BYTES / 4;
/// Small checkpoints may pile up until one such set has arrived while another is written.
pub(crate) const SMALL_ROOM: u64 = 2 * WORTHWHILE_BYTES;
/// With this many checkpoints due, the queue is full.
pub(crate) const FULL_AT: usize = 4;
/// Even the smallest pile up no further than this many, and one more for each mebibyte in them.
const TINY_FULL_AT: usize = 16;

pub(crate) const NO_SLACK: f64 = 0.45;
pub(crate) const URGENT: f64 = 0.6;
pub(crate) const PRESSED: f64 = 2.0 / 3.0;

/// Places in the log count its bytes since the store was opened. They only grow, but for `copied`
/// when a checkpoint starts again, and `saved <= copied <= requested <= published`.
#[derive(Default)]
pub(crate) struct Queue {
    /// Checkpoints that are under way or waiting.
    due: AtomicUsize,
    /// What is readable.
    published: AtomicU64,
    /// The end of the last checkpoint that the log has asked for.
    requested: AtomicU64,
    /// What the engine has, and the share of the set under way that has been copied.
    copied: AtomicU64,
    /// What the engine has.
    saved: AtomicU64,
    /// The size of the last checkpoint that the log has asked for.
    last_bytes: AtomicU64,
    /// The size, before they were compressed, of the objects that the set under way has on the disk.
    written: AtomicU64,
    /// Counts progress that `copied` does not show: within one shard, or of a merge that is awaited.
    other_work: AtomicU64,
}

impl Queue {
    /// Adds a batch of `bytes`, and returns the place of its end.
    pub(crate) fn publish(&self, bytes: u64) -> u64 {
        self.published.fetch_add(bytes, Relaxed) + bytes
    }

    /// Adds a checkpoint that ends at `place`.
    pub(crate) fn request(&self, place: u64) {
        self.due.fetch_add(1, Relaxed);
        self.last_bytes.store(place.saturating_sub(self.requested.swap(place, Relaxed)), Relaxed);
    }

    /// Notes that the set under way begins, or begins again.
    pub(crate) fn begin_copying(&self) {
        self.copied.store(self.saved(), Relaxed);
    }

    pub(crate) fn note_copied(&self, bytes: u64) {
        self.copied.fetch_add(bytes, Relaxed);
    }

    pub(crate) fn note_written(&self, bytes: u64) {
        self.written.fetch_add(bytes, Relaxed);
    }

    /// Notes that the files of the set under way are gone, or have become the engine's.
    pub(crate) fn forget_written(&self) {
        self.written.store(0, Relaxed);
    }

    pub(crate) fn unwritten_bytes(&self) -> u64 {
        self.places().unsaved_bytes().saturating_sub(self.written.load(Relaxed))
    }

    pub(crate) fn last_bytes(&self) -> u64 {
        self.last_bytes.load(Relaxed)
    }

    pub(crate) fn note_other_work(&self) {
        self.other_work.fetch_add(1, Relaxed);
    }

    /// Removes `count` checkpoints, the last of which ends at `place`.
    pub(crate) fn note_saved(&self, count: usize, place: u64) {
        self.forget_written();
        self.copied.store(place, Relaxed);
        self.saved.store(place, Relaxed);
        self.due.fetch_sub(count, Relaxed);
    }

    pub(crate) fn due(&self) -> usize {
        self.due.load(Relaxed)
    }

    pub(crate) fn progress(&self) -> Option<u64> {
        (self.due() > 0)
            .then(|| self.copied.load(Relaxed) + self.saved() + self.other_work.load(Relaxed))
    }

    pub(crate) fn published(&self) -> u64 {
        self.published.load(Relaxed)
    }

    pub(crate) fn saved(&self) -> u64 {
        self.saved.load(Relaxed)
    }

    #[inline]
    pub(crate) fn places(&self) -> Places {
        Places {
            due: self.due(),
            published: self.published(),
            requested: self.requested.load(Relaxed),
            copied: self.copied.load(Relaxed),
            saved: self.saved(),
        }
    }
}

/// How a [`Queue`] stood at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Places {
    pub(crate) due: usize,
    pub(crate) published: u64,
    pub(crate) requested: u64,
    pub(crate) copied: u64,
    pub(crate) saved: u64,
}

impl Places {
    /// The log that no checkpoint covers, not even one that is due.
    pub(crate) fn unrequested_bytes(self) -> u64 {
        self.published.saturating_sub(self.requested)
    }

    pub(crate) fn unsaved_bytes(self) -> u64 {
        self.published.saturating_sub(self.saved)
    }

    pub(crate) fn uncopied_bytes(self) -> u64 {
        self.published.saturating_sub(self.copied)
    }

    /// The backlog of a store that would put `usual_bytes` between checkpoints. The primary may put
    /// more, and that is no backlog: stopping its writes would not make it go away.
    pub(crate) fn backlog(self, usual_bytes: u64) -> f64 {
        let mean_bytes = self.requested.saturating_sub(self.saved) / self.due.max(1) as u64;
        let limit = (FULL_AT as u64 - 1) * usual_bytes.max(mean_bytes);
        let not_yet_due = self.unrequested_bytes().min(usual_bytes);
        let uncopied = self.requested.saturating_sub(self.copied) + not_yet_due;
        uncopied as f64 / limit.max(WORTHWHILE_BYTES) as f64
    }

    /// Whether to stall. Small objects take more memory than log, so that counts too.
    /// While checkpoints are held up by a full disk their number is no reason, since a wipe must get in.
    pub(crate) fn is_full(
        self,
        usual_bytes: u64,
        is_out_of_memory: bool,
        is_held_up: bool,
    ) -> bool {
        self.has_piled_up()
            && (self.has_too_many() && !is_held_up
                || self.unsaved_bytes() >= SMALL_ROOM.max(FULL_AT as u64 * usual_bytes)
                || is_out_of_memory)
    }

    /// Whether more are due than ever are while checkpoints keep up.
    pub(crate) fn has_piled_up(self) -> bool {
        self.due >= FULL_AT
    }

    /// Each costs a pass over all shards, and a version of each hot object, however small it is.
    pub(crate) fn has_too_many(self) -> bool {
        self.due >= TINY_FULL_AT + (self.unsaved_bytes() >> 20) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const USUAL: u64 = 300 << 20;

    #[test]
    fn the_backlog_is_level_while_checkpoints_keep_pace() {
        let queue = Queue::default();
        let mut end = queue.publish(USUAL);
        for _ in 0..3 {
            queue.request(end);
            queue.begin_copying();
            for _ in 0..10 {
                assert_eq!(queue.places().backlog(USUAL), 1.0 / 3.0);
                queue.note_copied(USUAL / 10);
                queue.publish(USUAL / 10);
            }
            queue.note_saved(1, end);
            end = queue.published();
        }
    }

    #[test]
    fn the_backlog_reaches_its_limit_before_the_queue_is_full() {
        for (checkpoint_bytes, usual_bytes) in
            [(USUAL, USUAL), (1 << 20, 1 << 20), (USUAL, 1 << 20)]
        {
            let queue = Queue::default();
            while queue.places().backlog(usual_bytes) < 1.0 {
                queue.request(queue.publish(checkpoint_bytes));
            }
            assert!(!queue.places().is_full(usual_bytes, false, false));
        }
    }

    #[test]
    fn log_that_no_checkpoint_covers_yet_holds_nobody_back() {
        let queue = Queue::default();
        queue.publish(10 * USUAL);
        assert!(queue.places().backlog(USUAL) < NO_SLACK);
    }
}
