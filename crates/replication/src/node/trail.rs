//! Whether a log is close behind what is committed.
//!
//! Closeness is a time, since a count of records says nothing of how long they take to arrive.

use std::collections::VecDeque;
use std::time::Duration;

use abreast_log::Position;

use super::Node;
use super::peers::Peer;
use crate::Time;
use crate::mutation::Mutation;

/// A log is close if it has all that was committed this long ago.
const CLOSE: Duration = Duration::from_secs(1);

/// Records that come within this time of each other are timed together.
const GRAIN: Duration = Duration::from_millis(5);
/// More goals than fit in [`CLOSE`].
const MAX_GOALS: usize = 256;

#[derive(Debug, Default)]
pub(super) struct Trail {
    /// What the log has yet to reach, each with the time at which the first record of that stretch came.
    goals: VecDeque<(Position, Time)>,
    /// It has reached a goal. Until then the first may be of any age.
    has_been_level: bool,
}

impl Trail {
    pub(super) fn note(&mut self, now: Time, held: Position, committed: Position) {
        let reached = self.goals.partition_point(|(goal, _)| held >= committed.min(*goal));
        self.goals.drain(..reached);
        self.has_been_level |= reached > 0 || held >= committed;
        let is_full = self.goals.len() == MAX_GOALS;
        match self.goals.back_mut() {
            _ if held >= committed => {}
            Some((goal, since)) if committed <= *goal || now < *since + GRAIN || is_full => {
                *goal = committed.max(*goal);
            }
            _ => self.goals.push_back((committed, now)),
        }
    }

    pub(super) fn is_close(&self, now: Time) -> bool {
        self.has_been_level && !self.is_longer_than(CLOSE, now)
    }

    /// Whether the log lacks a record that came `span` ago.
    pub(super) fn is_longer_than(&self, span: Duration, now: Time) -> bool {
        self.goals.front().is_some_and(|(_, since)| now >= *since + span)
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
