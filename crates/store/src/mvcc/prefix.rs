//! The readable position, and the older positions that are still being read.
//!
//! A snapshot is a number: a reader takes the current [`Prefix`] and ignores newer versions.
//! Holding the prefix is all that it does to protect its versions. Each time a new prefix is
//! published, it lists the older ones that somebody still holds, and writers keep exactly the
//! versions that those positions see. So a slow reader pins one version of a hot object, not
//! every version since.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use abreast_log::{Mark, Position};
use arc_swap::{ArcSwap, Guard};
use parking_lot::Mutex;
use smallvec::SmallVec;

/// A reader is slow once this many prefixes have been published since its own.
const SLOW_AFTER: u64 = 16;

/// A complete, committed prefix of the log.
#[derive(Debug, Default)]
pub(crate) struct Prefix {
    pub(crate) end: Mark,
    /// Every position before `end` that anybody reads at, now or later, in order.
    older: SmallVec<[Position; 8]>,
    /// Whether one of those has a slow reader, who has many versions to step over.
    pub(crate) has_slow_reader: bool,
    /// A checkpoint holds it. That is no reader, since it follows no links between versions.
    pub(crate) is_held_by_checkpoint: AtomicBool,
    /// How many were published before it.
    number: u64,
}

impl Prefix {
    /// One with no older readers.
    pub(crate) fn alone(end: Mark) -> Self {
        Self { end, ..Self::default() }
    }

    /// Whether anybody may still read a version that holds from `from` until `replaced`. An
    /// out-of-date prefix errs on the side of yes.
    #[inline]
    pub(crate) fn may_read(&self, from: Position, replaced: Option<Position>) -> bool {
        replaced.is_none_or(|until| {
            let first_reader = || self.older.get(self.older.partition_point(|at| *at < from));
            until > self.end.position || first_reader().is_some_and(|at| *at < until)
        })
    }
}

/// The current prefix, and those before it that are still held.
#[derive(Debug)]
pub(crate) struct Prefixes {
    current: ArcSwap<Prefix>,
    /// Oldest first. The last is the current one.
    held: Mutex<Vec<(Position, Weak<Prefix>)>>,
}

impl Prefixes {
    pub(crate) fn new(end: Mark) -> Self {
        let first = Arc::new(Prefix::alone(end));
        let held = Mutex::new(vec![(end.position, Arc::downgrade(&first))]);
        Self { current: ArcSwap::new(first), held }
    }

    /// Takes no lock, and writes to no memory that other threads use.
    #[inline]
    pub(crate) fn current(&self) -> Guard<Arc<Prefix>> {
        self.current.load()
    }

    /// Makes `end` the readable position.
    pub(crate) fn publish(&self, end: Mark) -> Arc<Prefix> {
        let mut held = self.held.lock();
        // Replacing a prefix turns each guard on it into a strong reference, so the counts of all
        // but the current one are exact, and that one is kept in any case.
        held.retain(|(_, prefix)| prefix.strong_count() > 0);
        let number = self.current.load().number + 1;
        let old = held.iter().filter_map(|(_, prefix)| prefix.upgrade());
        let has_slow_reader = old.take_while(|it| it.number + SLOW_AFTER <= number).any(|it| {
            Arc::strong_count(&it) > 1 + usize::from(it.is_held_by_checkpoint.load(Relaxed))
        });
        let older = held.iter().map(|(at, _)| *at).collect();
        let prefix = Arc::new(Prefix { end, older, has_slow_reader, number, ..Prefix::default() });
        held.push((end.position, Arc::downgrade(&prefix)));
        self.current.store(prefix.clone());
        prefix
    }

    /// Whether anybody still holds a prefix shorter than `position`.
    pub(crate) fn any_before(&self, position: Position) -> bool {
        self.held.lock().iter().any(|(at, prefix)| *at < position && prefix.strong_count() > 0)
    }
}
