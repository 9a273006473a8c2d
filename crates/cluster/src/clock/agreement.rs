//! The rules of the cluster clock, with no I/O: readings of clocks go in, and a time comes out.
//!
//! **The property.** Whatever one node's clocks say, a deadline given as a time of day follows the
//! majority's clocks, and a time to live lasts that long, within the 5% that clocks may drift.
//! Where that cannot be known, the command is refused.
//!
//! The technique is fault-tolerant clock synchronization. With one wrong clock, the true time lies
//! between the latest time that a majority of wall clocks have reached and the earliest that a
//! majority have not passed. A majority is at least two. Of three clocks that is the median. Of two
//! it is all that lies between them, so [holdover clocks](super::holdover) narrow the range.
//!
//! The primary's cluster clock is the one that the log records, and backups copy it. It runs by the
//! monotonic clock and never goes back. It slews towards the *latest* time of the range, because a
//! clock that lags has to step forward one day, and a step ends every time to live early. It steps
//! only to the *earliest* time, and only if it may lag by over [`MAX_LAG`] or no primary serves.
//! Nothing is lost by a step to a time that has truly come, unless a deadline was set by a clock that
//! lagged. Hence the refusals:
//!
//! - While the latest time is over [`MAX_LAG`] ahead, a step may be due. No deadline may be set.
//! - While it is over [`MAX_SKEW`] ahead, no time to live is told either, and a key whose deadline
//!   lies within that step may not be used.
//! - While the earliest time is over [`MAX_SKEW`] behind, no deadline may be set to a time of day.
//!
//! For example, two nodes start after an outage, and their clocks say 9:00 and 12:00. The cluster
//! clock steps to 9:00 and refuses deadlines. A key that was due at 8:00 is gone, one that is due at
//! 13:00 is served, and one that is due at 10:00 is refused. A third node says 12:00, so the clock
//! steps again. No lock was taken in between, so none ends early, and no expired key was shown.
//!
//! A message can be held for any time, and its reading then makes the sender seem behind. A primary
//! that began from such readings would lag, and its successor would step. But a lease comes with
//! one peer's fresh reading. So a node that takes over stops following its predecessor, and first
//! steps to the time that its own wall clock and any one peer's have both reached. If that is over
//! [`MAX_SKEW`] ahead, it refuses deadlines until a majority agree.
//!
//! Behind a slow link every reading is late. So the latest time also takes in this node's wall clock,
//! as far as the round trip to each peer leaves room for it. The clock then slews there, and no
//! deadline is set while it may lag. It does not step, since that wall clock may be the wrong one.
//!
//! If a wall clock is behind too, the lag shows only when the link clears. The round trips say how
//! much can be *hidden* like that. A primary lets that be no more than [`MAX_DELAY`], and tells its peers
//! of it. No node steps over it, but as far as the clock that set the deadlines has surely come.
//! A peer that has not heard the primary for some time gives no round trip, and can be any amount late.
//!
//! The monotonic clock can jump too, so the log's time keeps to what [peers have borne out](super::witnesses).
//!
//! What is left out:
//!
//! - Clocks within [`MAX_SKEW`] count as agreeing. So with only two nodes up, a time of day can be off
//!   by that much, and an outage of both can count that much too little.
//! - A step can take [`MAX_LAG`] off a time to live. It can take the hidden lag off too, if every node
//!   that knew of that restarts before the clock has caught up.
//! - Slewing is 5% by the primary's monotonic clock, whose own drift can add to it. A jump of that
//!   clock can put the log's time [`MAX_UNPROVEN`] ahead for a moment.
//! - For some seconds after a link has slowed, the log's time may be held back by [`MAX_DELAY`]. A key
//!   that is set then lasts that much longer if it was a jump after all, and one that is due then waits.
//! - A lead that the clock has when all nodes stop is taken off the outage, so keys last longer.

use std::collections::HashMap;

use abreast_replication::Name;
use abreast_view::ClockAccuracy;
use serde::{Deserialize, Serialize};

use super::holdover::Holdover;
use super::witnesses::{MAX_UNPROVEN, Stamp, Witnesses};

/// A time or a duration, in microseconds.
pub(crate) type Micros = i64;

pub(crate) const MILLISECOND: Micros = 1000;
const SECOND: Micros = 1000 * MILLISECOND;

/// The most that the monotonic clock is believed to have advanced between two updates, since it
/// can jump too. A longer pause has ended the lease, and counts once a peer's clock confirms it.
pub(crate) const MAX_STRIDE: Micros = 500 * MILLISECOND;
/// How long a pause waits for that confirmation. After that it takes a majority, like any step.
const CONFIRMATION_WAIT: Micros = 5 * SECOND;
/// A peer that has been silent for this long has no vote.
pub(super) const MAX_SILENCE: Micros = SECOND;
/// Clocks within this of each other count as agreeing. No message to a fresh backup takes longer.
pub(crate) const MAX_SKEW: Micros = 2 * SECOND;
/// The most that the clock may lag when a deadline is set. It allows for clocks that are kept well,
/// and for the delay of the readings that a new primary starts from.
const MAX_LAG: Micros = 100 * MILLISECOND;
/// Peers that seem behind by up to this may only be far away.
pub(super) const MAX_DELAY: Micros = 500 * MILLISECOND;
/// How much the delay of a message usually varies.
pub(super) const JITTER: Micros = 10 * MILLISECOND;
/// A clock that is 5% slow misses one part in this many of what it counts. Slewing is as fast.
pub(super) const DRIFT_DIVISOR: Micros = 19;
/// A greater lead would stretch TTLs for too long, and is left to an operator.
const MAX_SLEW: Micros = 60 * SECOND;
/// Longer than any delay, and still safe to add to a time.
const UNBOUNDED: Micros = Micros::MAX / 8;

/// One node's own clocks, at one moment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LocalClocks {
    pub(crate) monotonic: Micros,
    pub(crate) wall: Micros,
}

/// Where the true time lies, unless two clocks are wrong.
#[derive(Clone, Copy, Debug)]
pub(super) struct TimeRange {
    pub(super) earliest: Micros,
    pub(super) latest: Micros,
}

impl TimeRange {
    /// From the latest time that a majority of `clocks` have reached, to the earliest that a
    /// majority have not passed. One clock alone has none.
    fn of_majority(clocks: impl Iterator<Item = Micros>) -> Option<Self> {
        let mut clocks: Vec<Micros> = clocks.collect();
        clocks.sort_unstable();
        let majority = (clocks.len() / 2 + 1).max(2);
        let earliest = clocks[clocks.len().checked_sub(majority)?];
        Some(Self { earliest, latest: clocks[majority - 1] })
    }

    fn map(self, change: impl Fn(Micros) -> Micros) -> Self {
        Self { earliest: change(self.earliest), latest: change(self.latest) }
    }
}

/// What a node says of its clocks, with each message to a peer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Reading {
    wall: Micros,
    holdover: Holdover,
    /// Its cluster clock, in the log's time.
    cluster: Micros,
    /// The log's time less the time of day. None until its clock has been checked against another.
    offset: Option<Micros>,
    is_primary: bool,
    /// How long ago its cluster clock was last a primary's, or a copy of one.
    age: Option<Micros>,
    /// See [`Agreement::hidden_lag`].
    hidden_lag: Micros,
    /// See [`Agreement::led`].
    led: Option<Micros>,
    /// See [`Agreement::led_from`].
    led_from: Option<Micros>,
}

impl Reading {
    /// The time of day by the cluster clock.
    pub(crate) fn time_of_day(&self) -> Option<Micros> {
        Some(self.cluster - self.offset?)
    }

    /// How far the wall clock is ahead of the cluster clock.
    pub(crate) fn skew(&self) -> Option<Micros> {
        Some(self.wall - self.time_of_day()?)
    }

    fn after(self, elapsed: Micros) -> Self {
        let holdover = self.holdover.after(elapsed, elapsed);
        let age = self.age.map(|age| age + elapsed);
        let (wall, cluster) = (self.wall + elapsed, self.cluster + elapsed);
        let hidden_lag = (self.hidden_lag - elapsed.max(0) / DRIFT_DIVISOR).max(0);
        let led = self.led.map(|time| time + elapsed);
        Self { wall, holdover, cluster, age, hidden_lag, led, ..self }
    }
}

/// What the end of this node's log says of time, and whether the node serves as primary.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LogState {
    pub(crate) time: Micros,
    pub(crate) offset: Micros,
    pub(crate) is_primary: bool,
}

/// One node's cluster clock.
#[derive(Debug)]
pub(crate) struct Agreement {
    /// As of the last update.
    local: LocalClocks,
    holdover: Holdover,
    time: Micros,
    /// As of the last update at which a peer had a vote.
    accuracy: ClockAccuracy,
    /// How far `time` may be behind the true time, as of the same update. None before the first.
    max_lag: Option<Micros>,
    offset: Option<Micros>,
    log: LogState,
    /// When `time` was last a primary's, or a copy of one, by the monotonic clock.
    copied_at: Option<Micros>,
    /// After a pause: the time less the monotonic clock if the pause was real, and when it ended.
    pause: Option<(Micros, Micros)>,
    /// Each peer's last reading, and when it came. It has been on the network for an unknown time,
    /// so it can only make that peer's clocks seem behind.
    heard: HashMap<Name, (Reading, Micros)>,
    witnesses: Witnesses,
    /// How late the last reading of a primary can have been.
    copy_delay: Micros,
    /// How far the log may have got by time that has since been taken back.
    overshoot: Micros,
    /// It has slewed for this much of that time, and so does not for as long again.
    overslewed: Micros,
    /// How much lag late readings can have hidden from a primary that set deadlines, less what can
    /// have been slewed off since.
    hidden_lag: Micros,
    /// If it was the last to set deadlines, as far as it has heard: their clock, run on since.
    led: Option<Micros>,
    /// When the last node that it knows to have set deadlines began to. It tells them apart.
    led_from: Option<Micros>,
}

impl Agreement {
    /// It starts from the log's time, and takes this node's wall clock for no more than one vote.
    pub(crate) fn new(local: LocalClocks, log: LogState) -> Self {
        Self {
            local,
            holdover: Holdover::new(local.wall),
            time: log.time,
            accuracy: ClockAccuracy::Unknown,
            max_lag: None,
            offset: None,
            log,
            copied_at: None,
            pause: None,
            heard: HashMap::new(),
            witnesses: Witnesses::default(),
            copy_delay: 0,
            overshoot: Micros::MIN,
            overslewed: 0,
            hidden_lag: 0,
            led: None,
            led_from: None,
        }
    }

    /// The log's time, as of the last update.
    pub(crate) fn time(&self) -> Micros {
        self.time
    }

    /// The log may be given no later time until the next update. It is before [`Self::time`] while
    /// the peers have yet to bear that out.
    pub(crate) fn limit(&self) -> Micros {
        self.time + self.witnesses.unproven().map_or(MAX_STRIDE, |it| MAX_UNPROVEN - it)
    }

    /// While [`Self::time`] is past the limit and not past this, it is only a slow link that holds the
    /// log back, for all that can be told. Times to live may then count from that time.
    pub(crate) fn excused_limit(&self) -> Micros {
        self.time + self.witnesses.unexcused().map_or(MAX_STRIDE, |it| MAX_UNPROVEN - it)
    }

    /// Which deadlines can be kept if they are set now.
    pub(crate) fn accuracy(&self) -> ClockAccuracy {
        self.accuracy
    }

    /// The latest that the true time can be, in the log's time. It is never before [`Self::time`].
    pub(crate) fn latest(&self) -> Micros {
        self.max_lag.map_or(Micros::MAX, |lag| self.time + lag)
    }

    /// How far a backup's time may be behind the primary's, of which it is a copy.
    pub(crate) fn copy_delay(&self) -> Micros {
        if self.log.is_primary { 0 } else { self.copy_delay }
    }

    pub(crate) fn reading(&self) -> Reading {
        let (wall, is_primary) = (self.local.wall, self.log.is_primary);
        Reading {
            wall,
            holdover: self.holdover,
            cluster: if is_primary { self.time.min(self.limit()) } else { self.time },
            offset: self.offset,
            is_primary,
            age: self.copied_at.map(|at| self.local.monotonic - at),
            hidden_lag: self.hidden_lag,
            led: self.led,
            led_from: self.led_from,
        }
    }

    pub(crate) fn reading_of(&self, peer: Name) -> Option<Reading> {
        self.heard.get(&peer).map(|(reading, _)| *reading)
    }

    pub(crate) fn hear(&mut self, local: LocalClocks, from: Name, reading: Reading) {
        self.heard.insert(from, (reading, local.monotonic));
        self.update(local);
    }

    pub(crate) fn stamp(&self, to: Name) -> Stamp {
        self.witnesses.stamp(self.local, to)
    }

    /// Takes in the stamp that came with the reading that it has just heard.
    pub(crate) fn witness(&mut self, from: Name, stamp: Stamp) {
        let excess = self.witnesses.hear(self.local.monotonic, from, stamp);
        if self.reading_of(from).is_some_and(|reading| reading.is_primary) {
            self.copy_delay = self.witnesses.round_trip(from).min(MAX_SKEW);
        }
        if excess == 0 {
            return;
        }
        // The holdover clock keeps it: if the only peer is the wrong one, deadlines must be refused.
        self.overshoot = self.overshoot.max(self.time);
        (self.time, self.overslewed) = (self.time - excess, self.overslewed + excess);
        self.pause.iter_mut().for_each(|(origin, _)| *origin -= excess);
        self.led = self.led.map(|time| time - excess);
        // The others' readings may have been aged by the jump, and would bring it back.
        for (_, (reading, _)) in self.heard.iter_mut().filter(|(name, _)| **name != from) {
            *reading = reading.after(-excess);
        }
        self.update(self.local);
    }

    pub(crate) fn note_log(&mut self, local: LocalClocks, log: LogState) {
        if log.is_primary && !self.log.is_primary {
            // The lease came with a fresh reading, and from now on a step could end a lock early.
            // So this is the last update that may make one of less than `MAX_LAG`.
            self.pause = None;
            self.heard.values_mut().for_each(|(reading, _)| reading.is_primary = false);
            self.note_log(local, LogState { is_primary: false, ..log });
        }
        self.log = log;
        self.update(local);
    }

    pub(crate) fn update(&mut self, local: LocalClocks) {
        let elapsed = self.advance(local);
        let skipped = self.overslewed.min(elapsed);
        self.overslewed -= skipped;
        let range = self.agree().map(|range| range.map(|time| time + self.log.offset));
        let range = range.and_then(|range| self.discount_late_readings(range));
        let range = range.map(|range| self.allow_for_slow_links(range));
        let utmost = range.map_or(self.time, |range| self.utmost(range));
        let range = range.map(|it| TimeRange { latest: it.latest.max(utmost - MAX_DELAY), ..it });
        let primary = self.peers().filter(|peer| peer.is_primary).max_by_key(|peer| peer.cluster);
        if self.log.is_primary || primary.is_some() {
            self.copied_at = Some(local.monotonic);
        } else {
            self.drop_drift();
        }
        if let Some(primary) = primary.filter(|_| !self.log.is_primary) {
            (self.offset, self.hidden_lag) = (primary.offset, primary.hidden_lag);
            if primary.led.is_some() {
                (self.led, self.led_from) = (None, primary.led_from);
            }
            // It waits out a small lead. Nothing was logged by it, so it may drop a greater one.
            self.time = (self.time - elapsed).clamp(primary.cluster, primary.cluster + JITTER);
        } else if let Some(range) = range {
            self.offset = Some(self.log.offset);
            self.steer(range, (elapsed - skipped) / DRIFT_DIVISOR);
        }
        if self.log.time > self.overshoot {
            self.time = self.time.max(self.log.time);
        }
        // A node that hears nobody has no lease, and so takes no writes.
        let Some(range) = range else { return };
        self.max_lag = Some((range.latest - self.time).max(0));
        self.accuracy = if range.latest > self.time + MAX_SKEW {
            ClockAccuracy::Unknown
        } else if range.latest > self.time + MAX_LAG {
            ClockAccuracy::Lagging
        } else if range.earliest < self.time - MAX_SKEW {
            ClockAccuracy::Durations
        } else {
            ClockAccuracy::TimeOfDay
        };
        // A jump lengthens round trips too, from when it is counted until well after it is taken back.
        let has_jumped = self.time > self.excused_limit() || self.overslewed > 0;
        if self.log.is_primary && self.accuracy >= ClockAccuracy::Durations && !has_jumped {
            self.hidden_lag = self.hidden_lag.max((utmost - self.time).min(self.slowest()));
            if self.led.replace(self.time).is_none() {
                self.led_from = Some(self.time);
            }
        }
    }

    /// How far this clock is ahead of a majority of the wall clocks, if that is worth reporting.
    pub(crate) fn excess(&self) -> Option<Micros> {
        let excess = self.time - self.log.offset - self.walls()?.latest;
        (excess > MAX_SKEW).then_some(excess)
    }

    /// Runs on by the monotonic clock, and returns the time that has passed for certain.
    fn advance(&mut self, local: LocalClocks) -> Micros {
        let stride = local.monotonic - self.local.monotonic;
        if stride > MAX_STRIDE {
            self.pause = Some((self.time - self.local.monotonic, local.monotonic));
            // Earlier readings would be aged by this very stride, and so confirm it.
            self.heard.retain(|_, (_, at)| *at == local.monotonic);
        }
        let elapsed = if (0..=MAX_STRIDE).contains(&stride) { stride } else { 0 };
        (self.local, self.time) = (local, self.time + elapsed);
        self.led = self.led.map(|time| time + elapsed);
        self.holdover = self.holdover.after(stride, elapsed);
        self.witnesses.count(elapsed);
        self.heard.retain(|_, (_, at)| (0..MAX_SILENCE).contains(&(local.monotonic - *at)));
        self.pause.take_if(|(_, ended)| local.monotonic - *ended > CONFIRMATION_WAIT);
        // One peer must do, since one is enough for a lease. The others' readings may be old ones
        // that waited in a socket.
        let witnessed = self.peers().map(|peer| peer.holdover.time + self.log.offset).max();
        if let Some(((origin, _), witnessed)) = self.pause.zip(witnessed) {
            self.time = self.time.max(witnessed.min(local.monotonic + origin));
        }
        elapsed
    }

    /// A node that has been cut off may have run fast all that time, while the primary set deadlines.
    /// So it goes back to the clock of a peer that followed the primary for longer.
    fn drop_drift(&mut self) {
        let newest = self.peers().filter_map(|peer| Some((peer.age?, peer.cluster))).min();
        let Some(((age, time), own)) = newest.zip(self.copied_at) else { return };
        let copied_at = self.local.monotonic - age;
        if copied_at > own + MAX_SILENCE {
            (self.time, self.copied_at) = (self.time.min(time), Some(copied_at));
            self.led = None;
        }
    }

    /// Brings the holdover clock up to date, and says where the true time of day lies.
    fn agree(&mut self) -> Option<TimeRange> {
        let (walls, mut holdover) = (self.walls()?, self.holdover);
        self.peers().for_each(|peer| holdover.adopt_if_refuted(peer.holdover));
        holdover.stay_among(walls, self.local.wall);
        let holdovers = self.peers().map(|peer| peer.holdover.time).chain([holdover.time]);
        let range = TimeRange::of_majority(holdovers)?;
        let range = range.map(|time| time.clamp(walls.earliest, walls.latest));
        let oldest = self.heard.values().map(|(_, at)| *at).min()?;
        holdover.confirm(range, self.local.monotonic - oldest);
        self.holdover = holdover;
        Some(range)
    }

    /// Raises `range` to the time that this node's wall clock and any one peer's have both reached,
    /// since the other peers' readings may be late. A step over [`MAX_SKEW`] still takes a majority.
    fn discount_late_readings(&self, range: TimeRange) -> Option<TimeRange> {
        let latest_peer = self.peers().map(|peer| peer.wall).max()?;
        let reached = latest_peer.min(self.local.wall) + self.log.offset;
        let raised = range.map(|time| time.max(reached));
        let is_near = reached <= self.time.max(range.earliest) + MAX_SKEW;
        Some(if is_near { raised } else { TimeRange { earliest: range.earliest, ..raised } })
    }

    /// Raises the end of `range` to the latest time that every wall clock may have reached.
    fn allow_for_slow_links(&self, range: TimeRange) -> TimeRange {
        let bounds = self.heard.iter().map(|(name, (reading, at))| {
            let age = self.local.monotonic - at;
            reading.wall + age + self.witnesses.round_trip(*name).min(MAX_DELAY)
        });
        let possible = bounds.fold(self.local.wall, Micros::min) + self.log.offset;
        TimeRange { latest: range.latest.max(possible), ..range }
    }

    /// Where `range` could end, if each reading is as late as its round trip allows.
    fn utmost(&self, range: TimeRange) -> Micros {
        let peers = self.heard.iter().map(|(name, (reading, at))| {
            let wall = reading.wall + self.local.monotonic - at;
            (wall + self.max_delay(*name), wall)
        });
        let mut walls: Vec<_> = peers.chain([(self.local.wall, self.local.wall)]).collect();
        walls.sort_unstable();
        let [(first, _), (second, _), ..] = walls[..] else { return range.latest };
        // One of any two is right. So is the first, if some other is surely the wrong one.
        let is_one_ahead = walls.iter().any(|(_, least)| *least > second + MAX_LAG);
        let bound = if is_one_ahead { first } else { second } + self.log.offset;
        bound.clamp(range.latest, range.latest + self.slowest())
    }

    /// How late the reading of `peer` can be. Only a primary sets deadlines, and so fears the worst.
    fn max_delay(&self, peer: Name) -> Micros {
        let is_unbounded = self.log.is_primary && self.witnesses.is_deaf(peer);
        if is_unbounded { UNBOUNDED } else { self.witnesses.round_trip(peer) }
    }

    /// The most of that, among the peers that have a vote.
    fn slowest(&self) -> Micros {
        self.heard.keys().map(|name| self.max_delay(*name)).fold(0, Micros::max)
    }

    /// The clock of the peer that last set deadlines, unless nodes differ on which that is.
    /// One that was cut off has not heard of its successor.
    fn peer_led(&self) -> Option<Micros> {
        let leader = self.peers().find(|peer| peer.led.is_some())?;
        let mut known = self.peers().filter_map(|peer| peer.led_from).chain(self.led_from);
        leader.led.filter(|_| self.led.is_none() && known.all(|it| Some(it) == leader.led_from))
    }

    /// Steps to the start of `range`, or slews by at most `slew` towards its end.
    fn steer(&mut self, range: TimeRange, slew: Micros) {
        if !self.log.is_primary {
            let told = self.peers().map(|peer| peer.hidden_lag);
            self.hidden_lag = told.fold(self.hidden_lag, Micros::max);
        }
        let led = self.peer_led();
        let hidden =
            led.map_or(self.hidden_lag, |it| (range.earliest - it).clamp(0, self.hidden_lag));
        if !self.log.is_primary || range.latest > self.time + MAX_LAG + hidden {
            self.time = self.time.max(range.earliest - hidden);
        }
        self.hidden_lag = (self.hidden_lag - slew).max(0);
        // A slow network makes every peer seem behind, so a small lead may be no lead at all.
        let own = self.holdover.time + self.log.offset;
        let is_near = (0..MAX_DELAY).contains(&(own - range.latest));
        let ceiling = if is_near { own } else { range.latest };
        let lead = self.time - self.time.clamp(range.latest, ceiling);
        if (-MAX_SKEW..MAX_SLEW).contains(&lead) {
            self.time -= lead.clamp(-slew, slew);
        }
    }

    fn walls(&self) -> Option<TimeRange> {
        TimeRange::of_majority(self.peers().map(|peer| peer.wall).chain([self.local.wall]))
    }

    /// What the peers' clocks read now.
    fn peers(&self) -> impl Iterator<Item = Reading> {
        self.heard.values().map(|(reading, at)| reading.after(self.local.monotonic - at))
    }
}

#[cfg(test)]
mod tests;
