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
//! Behind a slow link every reading is late, and the clock lags. That shows only when the link clears.
//! So each reading and its round trip bound that node's wall clock, and one of any two clocks is right.
//! That gives the *utmost* that the time can be, and **a time to live counts from no more than
//! [`MAX_LAG`] before the utmost**. The allowance is then part of the deadline, so whichever node steps
//! later need know nothing of it. A primary that is too far behind the utmost to make up for it with
//! [`MAX_DELAY`] sets no deadline. **The clock never moves towards the utmost**: it may be past every
//! right clock, and keys that have a deadline already would end early.
//!
//! A reading with no echo has no round trip, and can be any amount late. Two other bounds still hold.
//! Each node tells the utmost by its own links. And while a link has only just begun or changed, the
//! utmost from before runs on.
//!
//! The monotonic clock can jump too, so the log's time keeps to what [peers have borne out](super::witnesses).
//!
//! Both of the primary's clocks can miss a pause, which shows only in what peers send after it. So a
//! deadline is set only once the clock has been *checked* since the request came: a peer has answered
//! a later message, and its time shows no lag. That is enough, since one of the two nodes is right.
//! If every answer shows a lag, all that have a vote must answer, and the rules above then decide.
//!
//! What is left out:
//!
//! - Clocks within [`MAX_SKEW`] count as agreeing. So with only two nodes up, a time of day can be off
//!   by that much, and an outage of both can count that much too little.
//! - A step can take [`MAX_LAG`] off a time to live. If the way out to every peer is slow, it looks
//!   like a hidden lag, and a time to live lasts longer by that delay less [`MAX_LAG`].
//! - If a peer hears nobody, or hears late, and one of the other two wall clocks is ahead, that clock
//!   cannot be outvoted, and deadlines are refused.
//! - Of two nodes on a slow link, one that restarts keeps a wrong clock that the delay could explain.
//!   The cluster clock can then lead by the delay of the slower way.
//! - A primary whose clocks run fast can lead by as much as what one backup receives is late.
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
use super::witnesses::{MAX_UNPROVEN, SLOW, Stamp, Witnesses};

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
    /// The latest that the time of day can be, by the wall clocks that it hears and its own.
    utmost: Micros,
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
        Self { wall, holdover, cluster, age, utmost: self.utmost + elapsed, ..self }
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
    /// The latest that the time of day can be, as of the last update at which a peer had a vote.
    utmost: Micros,
    /// The same as of the last stamp, run on as fast as any clock may.
    earlier_utmost: Micros,
    /// How far ahead of `time` times to live count from. It is at most [`MAX_DELAY`].
    allowance: Micros,
    /// The latest question whose [answer](Self::hear_answer) showed no lag, by the monotonic clock.
    checked: Micros,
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
            utmost: UNBOUNDED,
            earlier_utmost: UNBOUNDED,
            allowance: 0,
            checked: Micros::MIN,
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

    /// What a time to live must count from, if a slow link may hide that [`Self::time`] lags.
    pub(crate) fn count_from(&self) -> Option<Micros> {
        (self.allowance > 0).then_some(self.time + self.allowance)
    }

    /// Which deadlines can be kept if they are set now.
    pub(crate) fn accuracy(&self) -> ClockAccuracy {
        self.accuracy
    }

    /// The latest that the true time can be, in the log's time. It is never before [`Self::time`].
    pub(crate) fn latest(&self) -> Micros {
        self.max_lag.map_or(Micros::MAX, |lag| self.time + lag)
    }

    /// The clock has been checked for requests that came before this, by the monotonic clock.
    pub(crate) fn checked_until(&self) -> Micros {
        let answers = self.heard.iter().map(|(name, (reading, at))| {
            (self.answered(*name), self.lag_by(reading.after(self.local.monotonic - at)))
        });
        let by_all = answers.clone().map(|(asked, _)| asked).min();
        let by_one = answers.filter(|(_, lag)| *lag <= MAX_LAG + self.allowance);
        by_one.map(|(asked, _)| asked).chain(by_all).fold(self.checked, Micros::max)
    }

    /// See [`Witnesses::answered`].
    pub(crate) fn answered(&self, peer: Name) -> Micros {
        self.witnesses.answered(peer)
    }

    /// Takes a `reading` that a peer made on being `asked`, which spares the wait for heartbeats.
    /// There may be thousands a second, so they have no part in setting the clock.
    pub(crate) fn hear_answer(&mut self, asked: Micros, reading: Reading) {
        if self.lag_by(reading) <= MAX_LAG {
            self.checked = self.checked.max(asked);
        }
    }

    /// The most that the clock is behind the moment of `reading`, if that peer's clocks are right.
    fn lag_by(&self, reading: Reading) -> Micros {
        reading.wall.min(reading.utmost) + self.log.offset - self.time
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
            utmost: self.wall_bounds().get(1).map_or(UNBOUNDED, |(most, _)| *most),
        }
    }

    pub(crate) fn reading_of(&self, peer: Name) -> Option<Reading> {
        self.heard.get(&peer).map(|(reading, _)| *reading)
    }

    pub(crate) fn stamp(&self, to: Name) -> Stamp {
        self.witnesses.stamp(self.local, to)
    }

    /// What goes with a question or an answer. It takes no update, and must cause none.
    pub(crate) fn glance(&self, local: LocalClocks, to: Name) -> (Reading, Stamp) {
        let reading = self.reading().after(local.monotonic - self.local.monotonic);
        (reading, self.witnesses.stamp(local, to))
    }

    /// Nothing is concluded from a `reading` before its `stamp` has said how late it can be.
    pub(crate) fn hear_stamped(
        &mut self,
        local: LocalClocks,
        from: Name,
        reading: Reading,
        stamp: Stamp,
    ) {
        self.heard.insert(from, (reading, local.monotonic));
        let elapsed = self.advance(local);
        let excess = self.witnesses.hear(local.monotonic, from, stamp);
        if reading.is_primary {
            self.copy_delay = self.witnesses.round_trip(from).min(MAX_SKEW);
        }
        if excess != 0 {
            self.take_back(excess, from);
        }
        self.settle(elapsed);
        self.earlier_utmost = self.utmost;
    }

    /// The same for a link whose delay is taken to be nothing.
    #[cfg(test)]
    fn hear(&mut self, local: LocalClocks, from: Name, reading: Reading) {
        self.heard.insert(from, (reading, local.monotonic));
        self.update(local);
    }

    /// Undoes a jump of the monotonic clock, which the last message `from` a peer has shown up.
    fn take_back(&mut self, excess: Micros, from: Name) {
        // The holdover clock keeps it: if the only peer is the wrong one, deadlines must be refused.
        self.overshoot = self.overshoot.max(self.time);
        (self.time, self.overslewed) = (self.time - excess, self.overslewed + excess);
        self.pause.iter_mut().for_each(|(origin, _)| *origin -= excess);
        // The others' readings may have been aged by the jump, and would bring it back.
        for (_, (reading, _)) in self.heard.iter_mut().filter(|(name, _)| **name != from) {
            *reading = reading.after(-excess);
        }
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
        self.settle(elapsed);
    }

    /// Sets the clock by what it has heard, with the slewing that `elapsed` allows.
    fn settle(&mut self, elapsed: Micros) {
        let skipped = self.overslewed.min(elapsed);
        self.overslewed -= skipped;
        let range = self.agree().map(|range| range.map(|time| time + self.log.offset));
        let range = range.and_then(|range| self.discount_late_readings(range));
        let range = range.map(|range| (range, self.allow_for_hidden_lag(range.latest)));
        let primary = self.peers().filter(|peer| peer.is_primary).max_by_key(|peer| peer.cluster);
        if self.log.is_primary || primary.is_some() {
            self.copied_at = Some(self.local.monotonic);
        } else {
            self.drop_drift();
        }
        if let Some(primary) = primary.filter(|_| !self.log.is_primary) {
            self.offset = primary.offset;
            // It waits out a small lead. Nothing was logged by it, so it may drop a greater one.
            self.time = (self.time - elapsed).clamp(primary.cluster, primary.cluster + JITTER);
        } else if let Some((range, latest)) = range {
            self.offset = Some(self.log.offset);
            self.steer(range, latest, (elapsed - skipped) / DRIFT_DIVISOR);
        }
        if self.log.time > self.overshoot {
            self.time = self.time.max(self.log.time);
        }
        // A node that hears nobody has no lease, and so takes no writes.
        let Some((range, latest)) = range else { return };
        self.max_lag = Some((latest - self.time).max(0));
        self.accuracy = if latest > self.time + MAX_SKEW {
            ClockAccuracy::Unknown
        } else if latest > self.time + MAX_LAG {
            ClockAccuracy::Lagging
        } else if range.earliest < self.time - MAX_SKEW {
            ClockAccuracy::Durations
        } else {
            ClockAccuracy::TimeOfDay
        };
        let sets_deadlines = self.log.is_primary && self.accuracy >= ClockAccuracy::Durations;
        let lag = self.utmost + self.log.offset - self.time;
        self.allowance = if sets_deadlines { (lag - MAX_LAG).max(0) } else { 0 };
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
        // Either clock may have missed a pause.
        let most = stride.max(local.wall - self.local.wall).max(0);
        self.earlier_utmost = (self.earlier_utmost + most + most / DRIFT_DIVISOR).min(UNBOUNDED);
        (self.local, self.time) = (local, self.time + elapsed);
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
        let Some((age, time)) = newest else { return };
        let copied_at = self.local.monotonic - age;
        if self.copied_at.is_none_or(|own| copied_at > own + MAX_SILENCE) {
            (self.time, self.copied_at) = (self.time.min(time), Some(copied_at));
        }
    }

    /// Brings the holdover clock up to date, and says where the true time of day lies.
    fn agree(&mut self) -> Option<TimeRange> {
        let (walls, mut holdover) = (self.walls()?, self.holdover);
        // Late readings must not set it back, nor make it sure of a time that lags.
        let most = self.latest_if_late(|peer| peer.wall, self.local.wall)?;
        for (peer, delay) in self.peers_and_delays() {
            holdover.adopt_if_refuted(peer.holdover, if_slow(delay));
        }
        holdover.stay_among(TimeRange { latest: most, ..walls }, self.local.wall);
        let holdovers = self.peers().map(|peer| peer.holdover.time).chain([holdover.time]);
        let range = TimeRange::of_majority(holdovers)?;
        let range = range.map(|time| time.clamp(walls.earliest, walls.latest));
        let oldest = self.heard.values().map(|(_, at)| *at).min()?;
        let latest = self.latest_if_late(|peer| peer.holdover.time, holdover.time)?;
        let wide = TimeRange { latest: latest.clamp(range.latest, most), ..range };
        holdover.confirm(wide, self.local.monotonic - oldest);
        self.holdover = holdover;
        Some(range)
    }

    /// The earliest time that a majority of one kind of `clock` have not passed, however late their
    /// readings are.
    fn latest_if_late(&self, clock: impl Fn(Reading) -> Micros, own: Micros) -> Option<Micros> {
        let peers = self.peers_and_delays().map(|(peer, delay)| clock(peer) + if_slow(delay));
        Some(TimeRange::of_majority(peers.chain([own]))?.latest)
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

    /// Finds the utmost, and raises `latest` to within [`MAX_DELAY`] of it. No clock need have reached
    /// that time, so it is ground for a refusal, and never for moving the clock forward.
    fn allow_for_hidden_lag(&mut self, latest: Micros) -> Micros {
        let slowest = self.heard.keys().map(|name| self.max_delay(*name)).fold(0, Micros::max);
        let least = latest - self.log.offset;
        self.utmost = self.bound().clamp(least, least + slowest);
        // Only a primary sets deadlines, and so has to fear the worst.
        if slowest == UNBOUNDED && !self.log.is_primary {
            return latest;
        }
        latest.max(self.utmost + self.log.offset - MAX_DELAY)
    }

    /// The least of the bounds on the time of day.
    fn bound(&self) -> Micros {
        let walls = self.wall_bounds();
        let [(first, _), (second, _), ..] = walls[..] else { return UNBOUNDED };
        // One of any two is right. So is the first, if some other is surely the wrong one.
        let is_one_ahead = walls.iter().any(|(_, least)| *least > second + MAX_LAG);
        let own = if is_one_ahead { first } else { second };
        let told = self.peers_and_delays().map(|(peer, delay)| peer.utmost + delay);
        // It would miss a pause that both clocks miss, so it serves only for a moment.
        let is_changing = self.heard.keys().any(|name| self.witnesses.is_changing(*name));
        told.chain(is_changing.then_some(self.earlier_utmost)).fold(own, Micros::min)
    }

    /// The most and the least that each wall clock can read now, in order.
    fn wall_bounds(&self) -> Vec<(Micros, Micros)> {
        let peers = self.peers_and_delays().map(|(peer, delay)| (peer.wall + delay, peer.wall));
        let mut walls: Vec<_> = peers.chain([(self.local.wall, self.local.wall)]).collect();
        walls.sort_unstable();
        walls
    }

    /// How late the reading of `peer` can be.
    fn max_delay(&self, peer: Name) -> Micros {
        if self.witnesses.is_deaf(peer) { UNBOUNDED } else { self.witnesses.round_trip(peer) }
    }

    /// Steps to the start of `range`, or slews by at most `slew` towards its end. It does not slew
    /// back past `latest`, where it would have to refuse deadlines.
    fn steer(&mut self, range: TimeRange, latest: Micros, slew: Micros) {
        if !self.log.is_primary || range.latest > self.time + MAX_LAG {
            self.time = self.time.max(range.earliest);
        }
        // A slow network makes every peer seem behind, so a small lead may be no lead at all.
        // One past the utmost surely is.
        let own = self.holdover.time + self.log.offset;
        let is_near = (0..MAX_DELAY).contains(&(own - range.latest));
        let ceiling = if is_near { own.min(self.utmost + self.log.offset) } else { range.latest };
        let lead = self.time - self.time.clamp(range.latest, ceiling.max(latest));
        if (-MAX_SKEW..MAX_SLEW).contains(&lead) {
            self.time -= lead.clamp(-slew, slew);
        }
    }

    fn walls(&self) -> Option<TimeRange> {
        TimeRange::of_majority(self.peers().map(|peer| peer.wall).chain([self.local.wall]))
    }

    /// [`Self::peers`], each with how late it can be.
    fn peers_and_delays(&self) -> impl Iterator<Item = (Reading, Micros)> {
        self.heard.iter().map(|(name, (reading, at))| {
            (reading.after(self.local.monotonic - at), self.max_delay(*name))
        })
    }

    /// What the peers' clocks read now.
    fn peers(&self) -> impl Iterator<Item = Reading> {
        self.heard.values().map(|(reading, at)| reading.after(self.local.monotonic - at))
    }
}

/// Holdover clocks do not allow for the delay of a quick link, or they would creep ahead by it.
fn if_slow(delay: Micros) -> Micros {
    if delay > SLOW { delay } else { 0 }
}

#[cfg(test)]
mod tests;
