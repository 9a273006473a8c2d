//! Keeps the sync set to the healthy backups, so that one failure after another is survived.
//!
//! An election may use the old set or the new one, depending on whether a swap lands, and the
//! primary may not know for a long time. So every committed record, and the lease, must rest on a
//! backup that is in both. One that leaves stops counting first; then the primary waits until one
//! that stays backs everything; then it swaps. One that joins counts once the swap is seen.

use std::collections::BTreeSet;

use abreast_log::Position;

use super::Node;
use super::peers::Peer;
use crate::mutation::Mutation;
use crate::{Name, Report, Time};

/// How a backup keeps up with those whose links are not quick.
#[derive(Debug, Default)]
pub(super) struct Pace {
    /// What one of those had confirmed and this one has not, and when that was.
    goal: Option<(Position, Time)>,
    /// It has been a second behind too lately to be preferred before this.
    trails_until: Time,
}

impl Node {
    /// A quick link is of no use if the log only trickles over it, or onto the disk behind it.
    pub(super) fn judge_paces(&mut self) {
        let distant = self.peers.iter().filter(|peer| !peer.link.is_quick(&self.timing));
        let ahead = distant.map(Peer::confirmed).max().unwrap_or_default();
        for index in 0..self.peers.len() {
            let peer = &self.peers[index];
            let is_behind = |(goal, _): &_| peer.confirmed() < *goal && self.is_sound(peer);
            let goal = peer.pace.goal.into_iter().chain([(ahead, self.now)]).find(is_behind);
            if goal.is_some_and(|(_, since)| !self.is_within(self.timing.disk / 2, since)) {
                self.peers[index].pace.trails_until = self.now + self.timing.patience;
            }
            self.peers[index].pace.goal = goal;
        }
    }

    /// Whether the peer belongs in the sync set. One behind a slow link backs no lease and would
    /// hold up an election. But if no other's is quick, the fault may be this node's own.
    pub(super) fn is_healthy(&self, peer: &Peer) -> bool {
        self.is_sound(peer) && !(peer.link.is_slow() && self.is_outrun(peer))
    }

    /// Whether a peer that is outside the sync set belongs in it. A link that has only just slowed
    /// does not count as slow yet, so one late echo is enough to keep it out.
    fn is_welcome(&self, peer: &Peer) -> bool {
        self.is_healthy(peer)
            && (peer.link.is_in_time(self.now, &self.timing) || !self.is_outrun(peer))
    }

    /// Whether another sound backup has a quick link, and saves the log no later.
    fn is_outrun(&self, peer: &Peer) -> bool {
        let keeps_pace = |other: &Peer| {
            self.now >= other.pace.trails_until || self.is_weakened(Mutation::PreferTrailing)
        };
        let is_fed = |other: &Peer| {
            other.report.is_some_and(|it| !it.starved) && keeps_pace(other)
                || self.is_weakened(Mutation::PreferStarved)
        };
        let does_better = |other: &Peer| {
            other.name != peer.name
                && other.link.is_quick(&self.timing)
                && self.is_sound(other)
                && is_fed(other)
        };
        self.peers.iter().any(does_better) && !self.is_weakened(Mutation::KeepSlowBackup)
    }

    /// Whether the peer could be relied on in an election, and is following.
    pub(super) fn is_sound(&self, peer: &Peer) -> bool {
        let is_well = |report: &Report| report.trusted && !report.stalled && !report.rebuilding;
        self.live_report(peer).is_some_and(is_well)
            && self.is_within(self.timing.silence, peer.pinged)
            && !self.is_removing(peer.name)
    }

    /// Whether the peer is in the sync set, however any swap in doubt has ended.
    fn is_surely_in(&self, peer: &Peer) -> bool {
        self.config.sync_set.contains(&peer.name)
            && self.leader().is_some_and(|leader| !leader.doubted.contains(&peer.name))
    }

    fn is_staying(&self, peer: &Peer) -> bool {
        self.is_surely_in(peer) && self.is_healthy(peer)
    }

    pub(super) fn decide_who_counts(&mut self) {
        // With no healthy backup, nobody can leave, and an unhealthy one is better than none.
        let any_stays = self.peers.iter().any(|peer| self.is_staying(peer));
        for index in 0..self.peers.len() {
            let peer = &self.peers[index];
            let in_set = self.config.sync_set.contains(&peer.name);
            self.peers[index].counts = self.is_staying(peer)
                || (self.is_surely_in(peer) && !any_stays)
                || (in_set && self.is_weakened(Mutation::CountLeaving))
                || (!in_set && self.is_weakened(Mutation::CountOutsiders));
        }
    }

    pub(super) fn advance_sync_set(&mut self) {
        let Some(leader) = self.leader() else { return };
        let needed = self.log.committed.max(leader.first.position);
        let backs_everything = |peer: &Peer| {
            (peer.confirmed() >= needed || self.is_weakened(Mutation::ShrinkEarly))
                && (peer.backs_lease_until() >= leader.lease || !self.has_lease())
        };
        let may_drop =
            self.peers.iter().any(|peer| self.is_staying(peer) && backs_everything(peer));
        let is_in = |peer: &Peer| self.config.sync_set.contains(&peer.name);
        let belongs = |peer: &Peer| {
            if is_in(peer) {
                self.is_healthy(peer) || !may_drop
            } else {
                self.is_welcome(peer)
                    && peer.has_caught_up()
                    && peer.confirmed() >= leader.first.position
            }
        };
        // A swap that changes nothing still settles a doubt.
        if leader.doubted.is_empty() && self.peers.iter().all(|peer| belongs(peer) == is_in(peer)) {
            return;
        }
        let backups = self.peers.iter().filter(|peer| belongs(peer)).map(|peer| peer.name);
        let next: BTreeSet<Name> = backups.chain([self.name]).collect();
        let leaving = &self.config.sync_set - &next;
        if self.swap(|config| config.sync_set = next) {
            self.leader_mut().doubted.extend(leaving);
        }
    }
}
