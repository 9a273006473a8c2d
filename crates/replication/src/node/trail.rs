//! Whether a log is close behind what is committed.
//!
//! Closeness is a time, since a count of records says nothing of how long they take to arrive.

use std::time::Duration;

use abreast_log::Position;

use super::Node;
use super::peers::Peer;
use crate::Time;
use crate::mutation::Mutation;

/// A log is close if it has all that was committed this long ago.
const CLOSE: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Trail {
    /// What the log has yet to reach, and when that was all that was committed.
    goal: Option<(Position, Time)>,
    /// The latest time as of which the log is known to have all that was committed.
    level: Option<Time>,
}

impl Trail {
    pub(super) fn note(&mut self, now: Time, held: Position, committed: Position) {
        if held >= committed {
            (self.goal, self.level) = (None, Some(now));
        } else {
            let reached = self.goal.take_if(|(goal, _)| held >= *goal);
            self.level = reached.map(|(_, as_of)| as_of).or(self.level);
            self.goal.get_or_insert((committed, now));
        }
    }

    pub(super) fn is_close(&self, now: Time) -> bool {
        self.level.is_some() && !self.is_longer_than(CLOSE, now)
    }

    /// Whether the log is behind, and is not known to have been level within `span`.
    pub(super) fn is_longer_than(&self, span: Duration, now: Time) -> bool {
        self.goal.is_some() && self.level.is_none_or(|level| now >= level + span)
    }
}

impl Node {
    /// A primary goes by what its backups have confirmed. They need its `first` record at least.
    pub(super) fn judge_backups_trails(&mut self, first: Position) {
        for peer in &mut self.peers {
            let confirmed = peer.confirmed();
            peer.trail.note(self.now, confirmed, self.log.committed.max(first));
        }
    }

    /// See [`Report::trails`](crate::Report::trails).
    pub(super) fn judge_own_trail(&mut self) {
        let reports = self.peers.iter().filter_map(|peer| self.live_report(peer));
        if let Some(committed) = reports.map(|report| report.committed).max() {
            self.trail.note(self.now, self.log.durable, committed.max(self.saved().position));
        }
    }

    /// Whether writes would hardly wait if this backup were the only one that counts.
    pub(super) fn is_close(&self, peer: &Peer) -> bool {
        peer.trail.is_close(self.now) || self.is_weakened(Mutation::RelyOnLaggard)
    }
}
