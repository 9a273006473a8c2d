//! How long the round trip to each peer takes.
//!
//! A lease runs from when its heartbeat was sent, so two nodes whose messages take too long can have
//! none between them, though neither is ever silent. Every report echoes the receiver's clock, so each
//! node knows this of all its links before it has to lead or to elect.
//!
//! A slow link has two ends, and a busy machine slows them all. So a node is passed over only for
//! another whose link is quick. None of this bears on which writes are safe.

use std::time::Duration;

use super::progress::FORGIVENESS;
use super::reception::faded;
use super::{Peer, View};
use crate::message::Echo;
use crate::{Reach, Time, Timing};

/// A link's distance grows by at most this fraction of the time that passes.
const DISTANCE_RISE: u32 = 25;

/// It is kept with the peer, and so forgotten with it.
#[derive(Debug, Default)]
pub(crate) struct Link {
    /// The latest reading of this node's clock that has come back.
    returned: Option<Time>,
    /// When it did, or else when this node learned of the peer.
    returned_at: Time,
    /// How long that was under way.
    round_trip: Duration,
    /// The least of the recent ones. A busy machine delays some echoes, and distance delays them all.
    distance: Duration,
    /// For how long of late a lease over this link would have been about to lapse: a leaky bucket.
    late: Duration,
    /// The bucket has been full, and is not yet half empty.
    is_slow: bool,
    /// For how long of late no echo came, as of the last one.
    stalls: Duration,
}

/// The size of the bucket.
fn limit(timing: &Timing) -> Duration {
    timing.silence * 2
}

impl Link {
    pub(crate) fn new(now: Time) -> Self {
        Self { returned_at: now, ..Self::default() }
    }

    pub(crate) fn hear(&mut self, now: Time, echo: Echo, timing: &Timing) {
        let is_new = |&(sent, _): &(Time, _)| Some(sent) > self.returned;
        let Some((sent, held)) = echo.yours.filter(is_new) else { return };
        if self.returned.is_some() {
            let at = self.returned_at;
            let late = now.saturating_sub(self.in_time_until(timing).max(at));
            // One stall, however long, does not make a slow link.
            let sum = self.late.saturating_sub((now - at - late) / FORGIVENESS);
            self.late = (sum + late.min(timing.lease)).min(limit(timing));
        }
        self.stalls = self.stalls(now, timing);
        self.is_slow = self.late >= limit(timing) / if self.is_slow { 2 } else { 1 };
        self.round_trip = now.saturating_sub(sent + held);
        let risen = self.returned.map(|_| self.distance + (now - self.returned_at) / DISTANCE_RISE);
        self.distance = risen.map_or(self.round_trip, |risen| risen.min(self.round_trip));
        (self.returned, self.returned_at) = (Some(sent), now);
    }

    /// When the next echo is late. The margin is for a heartbeat's wait to be confirmed.
    fn in_time_until(&self, timing: &Timing) -> Time {
        let allowed = timing.lease.saturating_sub(timing.heartbeat * 3 / 2);
        (self.returned_at + allowed).saturating_sub(self.round_trip)
    }

    pub(crate) fn is_in_time(&self, now: Time, timing: &Timing) -> bool {
        now < self.in_time_until(timing)
    }

    /// For how long of late it has stood still. As for a slow link, one stall counts for little.
    pub(super) fn stalls(&self, now: Time, timing: &Timing) -> Duration {
        let gap = self.returned.map_or(Duration::ZERO, |_| now - self.returned_at);
        faded(self.stalls, gap) + gap.saturating_sub(timing.heartbeat * 3).min(timing.lease)
    }

    /// When an echo last came, if one has.
    pub(crate) fn echoed_at(&self) -> Option<Time> {
        self.returned.map(|_| self.returned_at)
    }

    /// How long that was under way.
    pub(crate) fn round_trip(&self) -> Option<Duration> {
        self.returned.map(|_| self.round_trip)
    }

    /// The same as `delay`, but an echo that is overdue counts too, since the link may just have slowed.
    pub(crate) fn feared_delay(&self, now: Time, timing: &Timing) -> Duration {
        let overdue = now.saturating_sub(self.returned_at + timing.heartbeat * 4);
        self.delay(timing).max(overdue.min(timing.patience / 2))
    }

    /// What a round trip takes beyond the little that timeouts allow for.
    pub(crate) fn delay(&self, timing: &Timing) -> Duration {
        self.round_trip.saturating_sub(timing.heartbeat * 2).min(timing.patience / 2)
    }

    pub(crate) fn is_slow(&self) -> bool {
        self.is_slow
    }

    /// Far from slow, so that of links that share a fault none is ever quick while another is slow.
    pub(crate) fn is_quick(&self, timing: &Timing) -> bool {
        self.returned.is_some() && self.late < limit(timing) / 4
    }
}

/// The links to the peers on which this node could save a write now.
fn backers(view: &impl View) -> impl Iterator<Item = &Link> {
    let could_back = |peer: &Peer| peer.live_report.is_some_and(|it| !it.stalled && !it.rebuilding);
    view.possible_backers().filter(could_back).map(|peer| peer.link)
}

/// See [`Report::distance`](crate::Report::distance).
pub(super) fn distance(view: &impl View) -> Option<Duration> {
    backers(view).filter(|link| link.returned.is_some()).map(|link| link.distance).min()
}

/// See [`Report::reach`](crate::Report::reach).
pub(super) fn reach(view: &impl View) -> Reach {
    let links = || backers(view);
    let quick = || links().filter(|link| link.is_quick(view.timing()));
    if quick().any(|link| link.is_in_time(view.now(), view.timing())) {
        Reach::Near
    } else if quick().next().is_none() && links().any(Link::is_slow) {
        Reach::Far
    } else {
        Reach::Unsure
    }
}
