//! What nodes tell each other about their clocks, and the bounds that follow from it.

use serde::{Deserialize, Serialize};

use super::{DRIFT_DIVISOR, Micros, SECOND, UNBOUNDED};

/// No lease or freshness lasts longer from the message that asked for it.
pub(super) const MAX_ROUND_TRIP: Micros = 2 * SECOND;

/// The sender's clocks. It goes with every control message.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Stamp {
    /// Tells the sender's process from its earlier ones, whose monotonic clock may have been another.
    pub(super) run: i64,
    pub(super) monotonic: Micros,
    /// Since 1970.
    pub(super) wall: Micros,
    /// In the log's time.
    pub(super) steady: Micros,
    /// The log's time less the time since 1970, as far as the sender's log knows.
    pub(super) offset: Micros,
    /// If it is the primary: the latest time that it may have logged.
    pub(super) primary_time: Option<Micros>,
    pub(super) echo: Option<Echo>,
}

/// Refers to the last stamp that came the other way, so that the receiver can time the round trip.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Echo {
    run: i64,
    monotonic: Micros,
    /// How long ago that stamp came.
    held: Micros,
    /// See [`Peer::correction`].
    pub(super) correction: Option<Micros>,
}

/// The least and the most that a clock can read now.
#[derive(Clone, Copy, Debug)]
pub(super) struct Bounds {
    pub(super) least: Micros,
    pub(super) most: Micros,
}

impl Bounds {
    pub(super) fn exactly(time: Micros) -> Self {
        Self { least: time, most: time }
    }

    /// How far `time` surely is from that clock.
    pub(super) fn gap(self, time: Micros) -> Micros {
        (time - self.nearest(time)).abs()
    }

    pub(super) fn nearest(self, time: Micros) -> Micros {
        time.clamp(self.least, self.most)
    }
}

/// The last stamp from one peer. Moments are by this node's monotonic clock.
#[derive(Debug)]
pub(super) struct Peer {
    pub(super) stamp: Stamp,
    pub(super) heard_at: Micros,
    /// The stamp was made after this moment. None if the peer had not heard from this process.
    pub(super) asked_at: Option<Micros>,
    /// The longest that the stamp can have been on its way.
    pub(super) delay: Micros,
    /// How far its steady clock was behind this node's, as the stamp came.
    pub(super) lag: Option<Micros>,
    /// Its steady clock less its wall clock, when its steady clock last agreed with this node's.
    /// The peer gets this back, so that it does not forget at a restart that its wall clock is wrong.
    pub(super) correction: Option<Micros>,
}

impl Peer {
    /// For a `stamp` that has come `now`, to the process `run`.
    pub(super) fn new(stamp: Stamp, run: i64, now: Micros) -> Self {
        let echo = stamp.echo.filter(|echo| echo.run == run && echo.monotonic <= now);
        let delay = echo
            .map_or(UNBOUNDED, |echo| (at_most(now - echo.monotonic) - at_least(echo.held)).max(0));
        let asked_at = echo.map(|echo| echo.monotonic);
        Self { stamp, heard_at: now, asked_at, delay, lag: None, correction: None }
    }

    pub(super) fn echo(&self, now: Micros) -> Echo {
        let Stamp { run, monotonic, .. } = self.stamp;
        Echo { run, monotonic, held: now - self.heard_at, correction: self.correction }
    }

    /// Its wall clock, in the time of a log with that `offset`.
    pub(super) fn wall(&self, now: Micros, offset: Micros) -> Bounds {
        self.bounds(self.stamp.wall + offset, now)
    }

    pub(super) fn steady(&self, now: Micros) -> Bounds {
        self.bounds(self.stamp.steady, now)
    }

    fn bounds(&self, reading: Micros, now: Micros) -> Bounds {
        let age = now - self.heard_at;
        // A round trip is timed too short if this node's clocks miss a pause during it. So an old
        // one must stop counting, or it would go on bearing those clocks out.
        let is_recent = self.asked_at.is_some_and(|asked_at| now - asked_at < MAX_ROUND_TRIP);
        let delay = if is_recent { self.delay } else { UNBOUNDED };
        Bounds { least: reading + at_least(age), most: reading + delay + at_most(age) }
    }
}

/// The least time that can have passed while a monotonic clock has `counted` this much.
#[inline]
pub(super) fn at_least(counted: Micros) -> Micros {
    counted - counted / DRIFT_DIVISOR
}

/// The most.
fn at_most(counted: Micros) -> Micros {
    counted + counted / DRIFT_DIVISOR
}
