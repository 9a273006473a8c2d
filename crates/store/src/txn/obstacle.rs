//! Lets the owner of a thread decide whether it may sleep for another's [reservation](super::reservations).

use std::cell::RefCell;

use abreast_view::Interrupted;

use crate::Store;

/// A key that another has reserved, or has asked for earlier. With no hash, it is any key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Obstacle(pub(super) Option<u64>);

type MayWait = Box<dyn FnMut(Obstacle) -> bool>;

thread_local! {
    static MAY_WAIT: RefCell<Option<MayWait>> = RefCell::default();
}

impl Obstacle {
    /// Does `work`, and asks `may_wait` before each of its waits for a reservation. If that says no, the work
    /// is [interrupted](Interrupted::Locked), and must drop its own reservation.
    pub fn asking<T>(may_wait: impl FnMut(Self) -> bool + 'static, work: impl FnOnce() -> T) -> T {
        let outer = MAY_WAIT.replace(Some(Box::new(may_wait)));
        let result = work();
        MAY_WAIT.set(outer);
        result
    }

    pub(super) fn ask_to_wait(self) -> Result<(), Interrupted> {
        let may_wait = MAY_WAIT.with_borrow_mut(|ask| ask.as_mut().is_none_or(|ask| ask(self)));
        if may_wait { Ok(()) } else { Err(Interrupted::Locked) }
    }

    /// Whether a new reservation would still have to wait for it.
    pub fn remains_in(self, store: &Store) -> bool {
        store.shared.reservations.is_in_the_way(self)
    }
}
