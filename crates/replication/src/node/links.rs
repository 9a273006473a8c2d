//! How long the round trip to each peer takes.
//!
//! A lease runs from when its heartbeat was sent, so two nodes whose messages take too long can have
//! none between them, though neither is ever silent. Every report echoes the receiver's clock, so each
//! node knows this of all its links before it has to lead or to elect.
//!
//! A slow link has two ends, and a busy machine slows them all. So a node is passed over only for
//! another whose link is quick. None of this bears on which writes are safe.

use std::time::Duration;

use super::Node;
use super::elect::Voice;
use super::peers::Peer;
use super::progress::FORGIVENESS;
use super::reception::faded;
use crate::message::Echo;
use crate::mutation::Mutation;
use crate::{Name, Reach, Time, Timing};

#[derive(Debug, Default)]
pub(super) struct Link {
    /// The peer's clock in its last report, and when that came.
    received: Option<(Time, Time)>,
    /// The latest reading of this node's clock that has come back.
    returned: Option<Time>,
    /// When it did, or else when this node learned of the peer.
    returned_at: Time,
    /// How long that was under way.
    round_trip: Duration,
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
    pub(super) fn new(now: Time) -> Self {
        Self { returned_at: now, ..Self::default() }
    }

    pub(super) fn echo(&self, now: Time) -> Echo {
        Echo { clock: now, yours: self.received.map(|(clock, at)| (clock, now - at)) }
    }

    pub(super) fn hear(&mut self, now: Time, echo: Echo, timing: &Timing) {
        self.received = Some((echo.clock, now));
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
        (self.returned, self.returned_at) = (Some(sent), now);
    }

    /// When the next echo is late. The margin is for a heartbeat's wait to be confirmed.
    fn in_time_until(&self, timing: &Timing) -> Time {
        let allowed = timing.lease.saturating_sub(timing.heartbeat * 3 / 2);
        (self.returned_at + allowed).saturating_sub(self.round_trip)
    }

    pub(super) fn is_in_time(&self, now: Time, timing: &Timing) -> bool {
        now < self.in_time_until(timing)
    }

    /// For how long of late it has stood still. As for a slow link, one stall counts for little.
    pub(super) fn stalls(&self, now: Time, timing: &Timing) -> Duration {
        let gap = self.returned.map_or(Duration::ZERO, |_| now - self.returned_at);
        faded(self.stalls, gap) + gap.saturating_sub(timing.heartbeat * 3).min(timing.lease)
    }

    fn delay(&self, timing: &Timing) -> Duration {
        self.round_trip.saturating_sub(timing.heartbeat * 2).min(timing.patience / 2)
    }

    pub(super) fn is_slow(&self) -> bool {
        self.is_slow
    }

    /// Far from slow, so that of links that share a fault none is ever quick while another is slow.
    pub(super) fn is_quick(&self, timing: &Timing) -> bool {
        self.returned.is_some() && self.late < limit(timing) / 4
    }
}

impl Node {
    pub(super) fn reach(&self) -> Reach {
        let could_back =
            |peer: &&Peer| self.live_report(peer).is_some_and(|it| !it.stalled && !it.rebuilding);
        let links = || self.possible_backers().filter(could_back).map(|peer| &peer.link);
        let quick = || links().filter(|link| link.is_quick(&self.timing));
        if quick().any(|link| link.is_in_time(self.now, &self.timing)) {
            Reach::Near
        } else if quick().next().is_none() && links().any(Link::is_slow) {
            Reach::Far
        } else {
            Reach::Unsure
        }
    }

    /// The live reports, but for those of peers that have not lately echoed one of this node's.
    pub(super) fn mutual_reports(&self) -> Vec<Voice> {
        let hears = |Peer { link, .. }: &Peer| {
            link.returned.is_some() && self.is_within(self.timing.silence, link.returned_at)
        };
        let mut voices = self.live_reports();
        voices.retain(|(name, _)| self.peer(*name).is_none_or(hears));
        voices
    }

    /// The last round trip to `name`, if there has been one.
    pub fn round_trip(&self, name: Name) -> Option<Duration> {
        let link = &self.peer(name)?.link;
        link.returned.map(|_| link.round_trip)
    }

    /// The least of those among the peers that are heard, and on which a write could be saved.
    pub fn quickest_round_trip(&self) -> Duration {
        let heard = self.possible_backers().filter(|peer| self.live_report(peer).is_some());
        heard.filter_map(|peer| self.round_trip(peer.name)).min().unwrap_or_default()
    }

    /// What a round trip to `name` takes beyond the little that timeouts allow for, if it is heard.
    pub fn delay(&self, name: Name) -> Duration {
        let link = self.live_links().find(|(peer, _)| *peer == name);
        link.map_or(Duration::ZERO, |(_, link)| link.delay(&self.timing))
    }

    /// The longest of those.
    pub(super) fn longest_delay(&self) -> Duration {
        self.live_links().map(|(_, link)| link.delay(&self.timing)).max().unwrap_or_default()
    }

    /// The shortest, where an echo that is overdue counts too, since a link may just have slowed.
    pub(super) fn shortest_delay(&self) -> Duration {
        let delay = |link: &Link| {
            let overdue = self.now.saturating_sub(link.returned_at + self.timing.heartbeat * 4);
            link.delay(&self.timing).max(overdue.min(self.timing.patience / 2))
        };
        self.live_links().map(|(_, link)| delay(link)).min().unwrap_or_default()
    }

    fn live_links(&self) -> impl Iterator<Item = (Name, &Link)> {
        let counts = |peer: &&Peer| {
            self.live_report(peer).is_some() && !self.is_weakened(Mutation::IgnoreDelays)
        };
        self.peers.iter().filter(counts).map(|peer| (peer.name, &peer.link))
    }
}
