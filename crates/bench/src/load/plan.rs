//! What one phase is to do.

use super::args::Args;
use super::clock::{Nanos, SECOND};

#[derive(Clone, Copy)]
pub(super) enum Pace {
    /// Writes a second, however the server does.
    Open(u64),
    /// A new request for each that is answered.
    Closed,
}

pub(super) struct Plan {
    pub(super) pace: Pace,
    pub(super) reads_per_write: f64,
    pub(super) warmup: u32,
    pub(super) seconds: u32,
    /// It ends early after this many writes.
    pub(super) writes: u64,
    /// Each second is printed as it ends.
    pub(super) timeline: bool,
}

impl Plan {
    pub(super) fn measure(args: &Args, pace: Pace) -> Self {
        let Args { reads_per_write, warmup, seconds, timeline, .. } = *args;
        Self { pace, reads_per_write, warmup, seconds, writes: u64::MAX, timeline }
    }

    pub(super) fn preload(writes: u64) -> Self {
        Self {
            pace: Pace::Closed,
            reads_per_write: 0.0,
            warmup: 0,
            seconds: u32::MAX,
            writes,
            timeline: false,
        }
    }

    pub(super) fn rate(&self) -> Option<u64> {
        if let Pace::Open(rate) = self.pace { Some(rate) } else { None }
    }

    pub(super) fn end(&self) -> Nanos {
        (u64::from(self.warmup) + u64::from(self.seconds)) * SECOND
    }
}
