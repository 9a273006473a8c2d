//! One node's own estimate of the time of day, for when wall clocks have no majority.
//!
//! Of two wall clocks that disagree, neither can outvote the other. But if one of them has stepped,
//! its node's monotonic clock has not. So each node keeps a *holdover clock*, which runs by the
//! monotonic clock alone and is moved only as far as it must be to stay among the wall clocks.
//!
//! Invariant: the holdover clock of a node whose own clocks are right is right, whatever one other
//! node says, give or take a few delays of a message.

use serde::{Deserialize, Serialize};

use super::agreement::{DRIFT_DIVISOR, JITTER, MAX_SKEW, Micros, TimeRange};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Holdover {
    pub(super) time: Micros,
    /// How wrong `time` can be. None until another node has agreed with it.
    max_error: Option<Micros>,
}

impl Holdover {
    pub(super) fn new(wall: Micros) -> Self {
        Self { time: wall, max_error: None }
    }

    /// Runs on by `stride` of the monotonic clock, of which `believed` has passed for certain.
    pub(super) fn after(self, stride: Micros, believed: Micros) -> Self {
        let doubt = (stride - believed).abs() + believed / DRIFT_DIVISOR;
        Self { time: self.time + stride, max_error: self.max_error.map(|error| error + doubt) }
    }

    /// Follows a step that a majority of the wall clocks have made, if this node's has too.
    pub(super) fn stay_among(&mut self, walls: TimeRange, own_wall: Micros) {
        self.time = self.time.clamp(walls.earliest.min(own_wall), walls.latest.max(own_wall));
    }

    /// A node that has just started takes a peer's time if drift cannot explain the difference,
    /// which shows that its own wall clock is the wrong one. The peer's bound is doubled, since
    /// the delay of messages may have made it too small. A reading that can be late by a longer
    /// `delay` is given that instead, but only on the side where it makes the peer seem behind.
    pub(super) fn adopt_if_refuted(&mut self, peer: Self, delay: Micros) {
        let (None, Some(error)) = (self.max_error, peer.max_error) else { return };
        let explained = -2 * error - JITTER..=error + error.max(delay) + JITTER;
        if !explained.contains(&(self.time - peer.time)) {
            *self = Self { time: peer.time, max_error: Some(error + delay) };
        }
    }

    /// Notes that the true time of day lies in `range`, by readings that are up to `age` old.
    pub(super) fn confirm(&mut self, range: TimeRange, age: Micros) {
        let error =
            (self.time - range.earliest).max(range.latest - self.time) + age / DRIFT_DIVISOR;
        if error <= MAX_SKEW {
            self.max_error = Some(self.max_error.map_or(error, |old| old.min(error)));
        }
    }
}
