//! What the round trips to the peers add to timeouts, and which peers hear this node.

use std::time::Duration;

use super::Node;
use super::elect::Voice;
use super::peers::Peer;
use crate::Name;
use crate::fitness::Link;
use crate::mutation::Mutation;

impl Node {
    /// The live reports, but for those of peers that have not lately echoed one of this node's.
    pub(super) fn mutual_reports(&self) -> Vec<Voice> {
        let hears = |Peer { link, .. }: &Peer| {
            link.echoed_at().is_some_and(|at| self.is_within(self.timing.silence, at))
        };
        let mut voices = self.live_reports();
        voices.retain(|(name, _)| self.peer(*name).is_none_or(hears));
        voices
    }

    /// The last round trip to `name`, if there has been one.
    pub fn round_trip(&self, name: Name) -> Option<Duration> {
        self.peer(name)?.link.round_trip()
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
        let delays = self.live_links().map(|(_, link)| link.feared_delay(self.now, &self.timing));
        delays.min().unwrap_or_default()
    }

    fn live_links(&self) -> impl Iterator<Item = (Name, &Link)> {
        let counts = |peer: &&Peer| {
            self.live_report(peer).is_some() && !self.is_weakened(Mutation::IgnoreDelays)
        };
        self.peers.iter().filter(counts).map(|peer| (peer.name, &peer.link))
    }
}
