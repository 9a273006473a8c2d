//! Whether a connection's client is still there. Only its link finds that out, and any thread may ask.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

/// The client's side of a connection. It only moves down this list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Side {
    Open,
    /// No more requests will come, since the client has closed its sending side or the node takes none.
    /// Those that have come still run, and their waits are cut short.
    Shut,
    /// A request has been held up since. A client that has gone looks the same as one that still reads,
    /// so nothing is popped for it.
    Deserted,
}

#[derive(Debug)]
pub(crate) struct SharedSide(AtomicU8);

impl Default for SharedSide {
    fn default() -> Self {
        Self(AtomicU8::new(Side::Open as u8))
    }
}

impl SharedSide {
    pub(crate) fn advance_to(&self, side: Side) {
        self.0.fetch_max(side as u8, Relaxed);
    }

    #[inline]
    pub(crate) fn has_reached(&self, side: Side) -> bool {
        self.0.load(Relaxed) >= side as u8
    }
}
