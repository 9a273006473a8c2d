//! Giving a damaged log the time to be put together again.
//!
//! The driver looks for the records, and a node that finds some starts again with them, so elections need
//! no rule for logs with holes. They only wait for the search where it could save a write: before one
//! is forced, and before restarted nodes go on from a shorter log than the damaged one was.
//! If it fails, only an operator may go on without it.
//!
//! A torn last write is looked for in the same way, since one that was confirmed and then damaged looks
//! no different. But its node does not count as having lost data.
//!
//! A search may begin a log anew where another node's ends. If that node is then lost, the log is of no
//! use, so its node goes back to its own store and the log that it had. No election is forced before that.
//!
//! A new log that may have confirmed writes is different: without it, its node would count as having lost
//! data, though the others may only be slow to start. It is given up only when an operator accepts a loss.

use super::Node;
use super::custody::Prospects;
use super::elect::Voice;
use super::peers::Peer;
use crate::mutation::Mutation;
use crate::{Footing, Incarnation, LogId, Search};

/// Whether the driver has looked on a peer for what damage has cost the log. It only rises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Searched {
    NotYet,
    Failed,
    Yes,
}

/// The `voices` as they will be by the time that an election is forced.
pub(super) fn once_gone_back(voices: &[Voice]) -> Vec<Voice> {
    let mut voices = voices.to_vec();
    for (_, report) in &mut voices {
        if let Some(end) = report.goes_back_to {
            (report.durable, report.committed) = (end, report.readable);
        }
    }
    voices
}

impl Node {
    /// Where to look for the records that damage has cost the log, if no election can do without.
    pub fn search(&self) -> Option<Search> {
        let is_stuck = || self.is_leaderless() && self.quorum(&self.live_reports()).is_err();
        (self.custody.seeks() && is_stuck()).then(|| {
            let live = || self.sources().filter(|peer| self.live_report(peer).is_some());
            Search {
                peers: live().filter_map(|peer| Some((peer.name, peer.incarnation?))).collect(),
                is_awaited: live().any(|peer| peer.searched == Searched::NotYet),
            }
        })
    }

    /// Whether to start again from the store, since no node that could go on with the log is there.
    pub fn should_go_back(&self) -> bool {
        let is_accepted = || self.live_reports().iter().any(|(_, report)| report.accepts_loss);
        self.is_stranded_in_vain()
            && self.has_waited_for_all()
            && (!self.may_have_confirmed() || is_accepted())
    }

    fn may_have_confirmed(&self) -> bool {
        self.custody.may_have_confirmed() && !self.is_weakened(Mutation::GoBackUnasked)
    }

    fn is_stranded_in_vain(&self) -> bool {
        let Footing::LogOnly(start) = self.footing() else { return false };
        if !(self.custody.way_back().is_some() && self.is_leaderless()) {
            return false;
        }
        let voices = self.live_reports();
        let mut others = voices.iter().filter(|(name, _)| *name != self.name);
        if self.custody.is_trusted() && others.any(|(_, it)| it.durable >= start) {
            return false;
        }
        voices.iter().any(|(name, it)| *name == self.name && it.durable == LogId::default())
            && self.quorum(&voices).is_err()
    }

    /// The peers to search. If a write that looks torn was confirmed, the whole sync set has had it.
    fn sources(&self) -> impl Iterator<Item = &Peer> {
        let is_damaged = !self.custody.had().is_empty();
        self.peers.iter().filter(move |it| is_damaged || self.config.sync_set.contains(&it.name))
    }

    pub(super) fn on_searched(&mut self, process: Incarnation, searched: Searched) {
        let mut peers = self.peers.iter_mut();
        if let Some(peer) = peers.find(|peer| peer.incarnation == Some(process)) {
            peer.searched = peer.searched.max(searched);
        }
    }

    pub(super) fn advance_search(&mut self) {
        let state = |peer: &Peer| match self.is_gone(peer) {
            false => peer.searched,
            // Another node may hear it, and elect its log. No such election can do without it anyway.
            true if self.config.sync_set.contains(&peer.name) => {
                peer.searched.max(Searched::Failed)
            }
            true => Searched::Yes,
        };
        let least = self.sources().map(state).min().unwrap_or(Searched::Yes);
        let unheard = self
            .sources()
            .find(|peer| {
                self.custody.seeks() && self.is_gone(peer) && state(peer) == Searched::Failed
            })
            .and_then(|peer| self.config.member(peer.name)?.incarnation);
        let has_failed = least == Searched::Failed;
        let has_given_up = has_failed && self.is_weakened(Mutation::ElectAfterFailedSearch);
        self.custody.note_search(least != Searched::Yes && !has_given_up, has_failed);
        let Prospects { searching, search_held_up_by, .. } = self.custody.prospects();
        self.custody.note_hold_up(search_held_up_by.or(unheard));
        if search_held_up_by.or(unheard).is_some() && self.search().is_none() {
            self.custody.note_hold_up(None);
        }
        // A node that sees a quorum all the same will not look, and so must not be waited for.
        if searching.is_some() && self.is_leaderless() && self.search().is_none() {
            self.custody.call_off_search();
        }
        self.custody.stay();
        if self.is_stranded_in_vain() && !self.is_weakened(Mutation::ForceBeforeGoingBack) {
            self.custody.note_stranded(self.may_have_confirmed());
        }
    }

    /// Whether some node has yet to try another.
    pub(super) fn is_search_awaited(&self) -> bool {
        self.usable_reports()
            .iter()
            .any(|(_, report)| report.searching.is_some() && !report.search_failed)
            && !self.is_weakened(Mutation::ForceBeforeSearch)
    }
}
