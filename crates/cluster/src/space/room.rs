//! What the disks still have room for, and which writes that lets in.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use abreast_store::Holdups;

use crate::Unavailable;

/// The bytes of deletions that are let in while others wait for room to be made. It is enough to delete
/// a whole key, which may make it.
pub(crate) const TRICKLE_BYTES: u64 = 1 << 10;

/// What may be logged until the next measurement, from the least to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Room {
    /// Only what elections write.
    Elections,
    /// `FLUSHALL` too, which counts as no bytes.
    Wipes,
    /// Deletions too, of fewer than so many bytes in all. It is at least 2.
    Deletions(u64),
    /// Every write.
    Ample,
}

/// What a write does, as far as room goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Effect {
    Adds,
    Deletes,
    Wipes,
}

impl Room {
    pub(crate) const TRICKLE: Self = Self::Deletions(TRICKLE_BYTES);

    /// For deletions of fewer than `bytes`.
    pub(crate) fn below(bytes: u64) -> Self {
        match bytes {
            0 => Self::Elections,
            1 => Self::Wipes,
            _ => Self::Deletions(bytes),
        }
    }

    /// What it is [below](Self::below), unless it is ample.
    #[inline]
    pub(crate) fn limit(self) -> Option<u64> {
        match self {
            Self::Elections => Some(0),
            Self::Wipes => Some(1),
            Self::Deletions(bytes) => Some(bytes),
            Self::Ample => None,
        }
    }

    /// Whether it takes some deletions, but no more than a trickle.
    pub(crate) fn is_trickle(self) -> bool {
        Self::Wipes < self && self <= Self::TRICKLE
    }

    /// What a deletion of `bytes` leaves, if it fits.
    pub(crate) fn after(self, bytes: u64) -> Option<Self> {
        match self.limit() {
            None => Some(self),
            Some(limit) => (bytes < limit).then(|| Self::below(limit - bytes)),
        }
    }

    /// With `bytes` given back. A later measurement may have ended deletions, and that stands.
    pub(crate) fn refunded(self, bytes: u64) -> Self {
        if let Self::Deletions(left) = self { Self::Deletions(left + bytes) } else { self }
    }

    /// Whether a primary with a lease takes a write.
    ///
    /// An overload may be waiting for the very room that a trickle of deletions will free, or a wipe.
    /// So those pass it, until one wipe has.
    #[inline]
    pub(crate) fn admit(
        self,
        effect: Effect,
        is_overloaded: bool,
        store: impl FnOnce() -> Holdups,
    ) -> Result<(), Unavailable> {
        let passes = |store: Holdups| {
            let frees_room =
                effect == Effect::Wipes || store.is_checkpoint_stuck && self <= Self::TRICKLE;
            frees_room && !store.is_wipe_held_up
        };
        if self < if effect == Effect::Adds { Self::Ample } else { Self::Wipes } {
            Err(Unavailable::Full)
        } else if is_overloaded && (effect == Effect::Adds || !passes(store())) {
            Err(Unavailable::Overloaded)
        } else {
            Ok(())
        }
    }
}

/// A [`Room`] that every write reads, and deletions draw on.
#[derive(Debug)]
pub(crate) struct SharedRoom(AtomicU64);

impl SharedRoom {
    pub(crate) fn new(room: Room) -> Self {
        Self(Self::pack(room).into())
    }

    #[inline]
    pub(crate) fn get(&self) -> Room {
        Self::unpack(self.0.load(SeqCst))
    }

    pub(crate) fn set(&self, room: Room) {
        self.0.store(Self::pack(room), SeqCst);
    }

    /// Says whether `change` gave one.
    pub(crate) fn update(&self, change: impl Fn(Room) -> Option<Room>) -> bool {
        self.0.fetch_update(SeqCst, SeqCst, |it| change(Self::unpack(it)).map(Self::pack)).is_ok()
    }

    fn pack(room: Room) -> u64 {
        room.limit().unwrap_or(u64::MAX)
    }

    #[inline]
    fn unpack(word: u64) -> Room {
        if word == u64::MAX { Room::Ample } else { Room::below(word) }
    }
}

#[cfg(test)]
mod tests {
    use super::Unavailable::{Full, Overloaded};
    use super::*;

    const ROOMS: [Room; 5] =
        [Room::Elections, Room::Wipes, Room::TRICKLE, Room::Deletions(1 << 20), Room::Ample];

    /// Why a write, a deletion and a wipe are refused.
    fn refusals(room: Room, is_overloaded: bool, store: Holdups) -> [Option<Unavailable>; 3] {
        let effects = [Effect::Adds, Effect::Deletes, Effect::Wipes];
        effects.map(|effect| room.admit(effect, is_overloaded, || store).err())
    }

    #[test]
    fn writes_stop_first_and_wipes_last() {
        let [none, some, all] = [[Some(Full); 3], [Some(Full), None, None], [None; 3]];
        let found = ROOMS.map(|room| refusals(room, false, Holdups::default()));
        assert_eq!(found, [none, some, some, some, all]);
        let fitting = |bytes| ROOMS.map(|room| room.after(bytes).is_some());
        assert_eq!(fitting(0), [false, true, true, true, true]);
        assert_eq!(fitting(TRICKLE_BYTES - 1), [false, false, true, true, true]);
        assert_eq!(fitting(TRICKLE_BYTES), [false, false, false, true, true]);
    }

    #[test]
    fn only_what_may_free_a_stuck_checkpoint_passes_an_overload() {
        let moving = Holdups::default();
        let stuck = Holdups { is_checkpoint_stuck: true, ..moving };
        let wiping = Holdups { is_wipe_held_up: true, ..stuck };
        let (full, overloaded) = (Some(Full), Some(Overloaded));
        assert_eq!(refusals(Room::Ample, true, stuck), [overloaded, overloaded, None]);
        assert_eq!(refusals(ROOMS[3], true, stuck), [full, overloaded, None]);
        assert_eq!(refusals(Room::TRICKLE, true, moving), [full, overloaded, None]);
        assert_eq!(refusals(Room::TRICKLE, true, stuck), [full, None, None]);
        assert_eq!(refusals(Room::TRICKLE, true, wiping), [full, overloaded, overloaded]);
        assert_eq!(refusals(Room::Elections, true, stuck), [full; 3]);
    }

    #[test]
    fn every_room_can_be_shared() {
        assert!(ROOMS.is_sorted());
        assert_eq!(ROOMS.map(|room| SharedRoom::new(room).get()), ROOMS);
    }
}
