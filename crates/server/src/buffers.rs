//! The memory that all connections' buffers take together.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::output::KEEP_BYTES;

/// How many bytes of replies a client may leave unread before its requests wait. Clients that send
/// a whole pipeline before they read need this to be generous.
const BACKLOG_BYTES: usize = 256 << 20;

pub(crate) struct Buffers {
    /// Counts only connections that hold more than [`Share::LARGE`].
    used: AtomicUsize,
    limit: usize,
}

impl Buffers {
    pub(crate) fn new(limit: usize) -> Self {
        Self { used: AtomicUsize::new(0), limit }
    }

    pub(crate) fn has_room(&self) -> bool {
        self.used.load(Ordering::Relaxed) <= self.limit
    }

    /// The backlog of replies at which a connection stops taking requests. Replies get half of the
    /// memory, so that clients who do not read cannot have everyone's large requests refused.
    pub(crate) fn allowance(&self) -> usize {
        let half = self.limit / 2;
        if self.used.load(Ordering::Relaxed) < half {
            BACKLOG_BYTES.min(half)
        } else {
            Share::LARGE
        }
    }
}

/// One connection's part of the total.
pub(crate) struct Share {
    buffers: Arc<Buffers>,
    bytes: usize,
}

impl Share {
    /// Up to here a connection is not counted, so ordinary ones never write to the total.
    pub(crate) const LARGE: usize = 4 * KEEP_BYTES;

    pub(crate) fn new(buffers: Arc<Buffers>) -> Self {
        Self { buffers, bytes: 0 }
    }

    /// Says whether there is room for this much.
    pub(crate) fn set(&mut self, bytes: usize) -> bool {
        let counted = if bytes > Self::LARGE { bytes } else { 0 };
        if counted != self.bytes {
            self.buffers.used.fetch_add(counted.wrapping_sub(self.bytes), Ordering::Relaxed);
            self.bytes = counted;
        }
        counted == 0 || self.buffers.has_room()
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.set(0);
    }
}
