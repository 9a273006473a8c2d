//! When a node may serve a backup's reads.
//!
//! A ping carries this node's clock, and a primary with a lease answers with its committed
//! position. Nothing beyond that had been acknowledged when the ping was sent, so once it is
//! readable the node is fresh as of its own reading. Silence and pauses count as lag, and no two
//! clocks are compared. The first answer after a start also covers all that an earlier process can
//! have shown a client, so positions never go back.

use std::collections::VecDeque;
use std::time::Duration;

use abreast_log::Position;

use super::Node;
use super::log::Work;
use crate::{Output, StoreHealth, Time};

#[derive(Debug, Default)]
pub(super) struct Freshness {
    /// The last time given to the driver.
    as_of: Option<Time>,
    /// Each time, with the position that makes the node fresh as of it. Oldest first.
    expected: VecDeque<(Time, Position)>,
}

impl Freshness {
    /// More heartbeats than fit in the two seconds for which an answer is of use.
    const MAX_EXPECTED: usize = 128;

    pub(super) fn expect(&mut self, as_of: Time, position: Position) {
        if self.expected.len() == Self::MAX_EXPECTED {
            self.expected.pop_front();
        }
        self.expected.push_back((as_of, position));
    }
}

impl Node {
    pub(super) fn advance_freshness(&mut self) {
        let latest = self.freshness.expected.back().map(|(time, _)| *time).or(self.freshness.as_of);
        if self.has_lease() && latest.is_none_or(|at| !self.is_within(self.timing.heartbeat, at)) {
            self.freshness.expect(self.now, self.log.committed);
        }
        let is_installing = matches!(self.log.work, Work::Installing(..));
        if !self.trusted || self.store != StoreHealth::Sound || is_installing {
            return;
        }
        let Freshness { as_of, expected } = &mut self.freshness;
        let reached =
            expected.iter().take_while(|(_, needed)| *needed <= self.log.readable).count();
        let newest = expected.drain(..reached).map(|(time, _)| time).max();
        if let Some(time) = newest.filter(|time| newest > *as_of && *time > self.woke) {
            *as_of = newest;
            self.outbox.push_back(Output::Fresh(time));
        }
    }

    pub(super) fn stop_serving(&mut self) {
        self.freshness = Freshness::default();
        self.outbox.push_back(Output::StopServing);
    }

    pub(super) fn lag(&self) -> Option<Duration> {
        if self.has_lease() { Some(Duration::ZERO) } else { Some(self.now - self.freshness.as_of?) }
    }
}
