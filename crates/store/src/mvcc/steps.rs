//! A count of work, by which tests bound the costs that could grow with a backlog. A clock would
//! also count what else the machine is doing.
//!
//! A *step* is a visit to one version, one generation or one node of a tree, or a copy of a kilobyte.

use std::cell::Cell;

thread_local!(static STEPS: Cell<u64> = const { Cell::new(0) });

#[inline]
pub(crate) fn take(steps: usize) {
    STEPS.set(STEPS.get() + steps as u64);
}

/// How many this thread has taken.
#[inline]
pub(crate) fn so_far() -> u64 {
    STEPS.get()
}
