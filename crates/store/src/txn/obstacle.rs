//! Lets the owner of a thread decide whether it may sleep for another's [reservation](super::reservations).

use abreast_view::Interrupted;

use crate::Store;

/// A key that another has reserved, or has asked for earlier. With no hash, it is any key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Obstacle(pub(super) Option<u64>);

/// Is asked before each wait for a reservation. If it says no, the work is [interrupted](Interrupted::Locked),
/// and must drop its own reservation.
pub type MayWait<'a> = &'a (dyn Fn(Obstacle) -> bool + Sync);

impl Obstacle {
    pub(super) fn ask_to_wait(self, may_wait: MayWait<'_>) -> Result<(), Interrupted> {
        if may_wait(self) { Ok(()) } else { Err(Interrupted::Locked) }
    }

    /// Whether a new reservation would still have to wait for it.
    pub fn remains_in(self, store: &Store) -> bool {
        store.shared.reservations.is_in_the_way(self)
    }
}
