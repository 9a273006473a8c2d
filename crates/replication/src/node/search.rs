//! Giving a damaged log the time to be put together again.
//!
//! The driver looks for the records, and a node that finds some starts again with them, so elections need
//! no rule for logs with holes. They only wait for the search where it could save a write: before one
//! is forced, and before restarted nodes go on from a shorter log than the damaged one was.

use super::Node;
use crate::weakening::Weakening;
use crate::{Incarnation, Search};

impl Node {
    /// Where to look for the records that damage has cost the log, if no election can do without.
    pub fn search(&self) -> Option<Search> {
        let is_stuck = || self.is_leaderless() && self.quorum(&self.live_reports()).is_err();
        (self.had.is_some() && self.lost && is_stuck()).then(|| {
            let live = || self.peers.iter().filter(|peer| self.live_report(peer).is_some());
            Search {
                peers: live().filter_map(|peer| Some((peer.name, peer.incarnation?))).collect(),
                is_awaited: live().any(|peer| !peer.is_searched),
            }
        })
    }

    pub(super) fn on_searched(&mut self, process: Incarnation) {
        let mut peers = self.peers.iter_mut();
        if let Some(peer) = peers.find(|peer| peer.incarnation == Some(process)) {
            peer.is_searched = true;
        }
    }

    pub(super) fn advance_search(&mut self) {
        let may_find = self.peers.iter().any(|peer| !peer.is_searched && !self.is_gone(peer));
        self.searching = self.had.filter(|_| self.lost && may_find);
        // A node that sees a quorum all the same will not look, and so must not be waited for.
        if self.searching.is_some() && self.is_leaderless() && self.search().is_none() {
            self.searching = None;
        }
    }

    /// Whether some node has yet to look on another.
    pub(super) fn is_search_awaited(&self) -> bool {
        self.usable_reports().iter().any(|(_, report)| report.searching.is_some())
            && !self.is_weakened(Weakening::ForceBeforeSearch)
    }
}
