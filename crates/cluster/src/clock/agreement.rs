//! The [rules](super) of the cluster clock, with no I/O: readings go in, and an [`Estimate`] comes out.
//!
//! Times are in the log's time, which is the time since 1970 plus the log's clock offset.

mod ahead_of_wall;

use std::collections::BTreeMap;

use abreast_replication::Name;

use super::estimate::{Check, Estimate};
use super::hidden_lead::HiddenLead;
use super::peer::{Bounds, Peer, Stamp};
use super::{
    DRIFT_DIVISOR, JITTER, MAX_LEAD, MAX_SKEW, MILLISECOND, Micros, SECOND, TOLERANCE, UNBOUNDED,
};

/// A peer that has been silent for this long has no vote.
const MAX_SILENCE: Micros = SECOND;
/// No right clock is this far behind the log's time.
const SURELY_WRONG: Micros = MAX_LEAD + TOLERANCE;
/// Requests wait for a new disagreement to be settled for this long. After that they are refused.
const PATIENCE: Micros = 500 * MILLISECOND;
/// If most wall clocks are behind the log's time by more than this, it is left to an operator.
const MAX_WAIT_FOR_WALLS: Micros = 60 * SECOND;

/// One node's own clocks, at one moment.
#[derive(Clone, Copy, Debug)]
pub(super) struct LocalClocks {
    pub(super) monotonic: Micros,
    /// Since 1970.
    pub(super) wall: Micros,
}

/// What the end of this node's log says of time, and whether the node is the primary.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LogState {
    pub(super) time: Micros,
    pub(super) offset: Micros,
    pub(super) is_primary: bool,
}

/// A fault that tests put into the rules, to show that they would notice it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Mutation {
    /// A node's own clock has no vote, so one peer is enough to move it.
    OneVote,
    /// Messages are taken to arrive at once.
    NoDelay,
    /// A restarted node takes a peer's clock if the two disagree.
    AdoptPeer,
    /// Every steady clock is raised to the log's time, and not only one that is surely wrong.
    FollowLog,
    /// A peer's reading runs on by this node's clock when it limits the log's time.
    AgedLimit,
    /// Any message counts as an answer, even one that was sent before the request came.
    NoRoundTrip,
    /// A time to live counts from this node's clock alone.
    OwnClockOnly,
    /// A time to live is set however far the two clocks are apart.
    IgnoreGap,
    /// Keys are shown however late the true time may be.
    IgnoreLatest,
    /// While no wall clock tells the log's time, one of two nodes follows the other.
    FollowLaterClock,
    /// In that state, wall clocks still bound how late the time can be.
    TrustWallsBehind,
}

/// What several clocks say of the true time. It lies between the two, unless half of them are wrong.
#[derive(Clone, Copy, Debug)]
struct Vote {
    /// Two clocks have reached this, or half of them if that is more.
    reached: Micros,
    /// As many have not passed this. It is the earlier of the two if the clocks are split in half.
    not_passed: Micros,
    /// The latest that it can be if just one clock is wrong. That takes only one peer on a quick link.
    latest: Micros,
}

impl Vote {
    fn bounds(self) -> Bounds {
        Bounds { least: self.reached.min(self.not_passed), most: self.reached.max(self.not_passed) }
    }
}

/// One node's part in the cluster clock.
#[derive(Debug)]
pub(super) struct Agreement {
    /// See [`Stamp::run`].
    run: i64,
    /// As of the last update, like all that follows.
    local: LocalClocks,
    steady: Micros,
    /// Some once its steady clock has agreed with a peer's while no wall clock told the log's time. A wall
    /// clock behind the log then does not show this node to be the wrong one. One peer can raise it
    /// only by this much, which a round trip may have hidden.
    keeps_time: Option<Micros>,
    /// The steady clock without the leaps that it has made while ahead of the wall clock, until a peer
    /// bears them out. Each was a stall, or a jump of both clocks.
    proven: Option<Micros>,
    hidden_lead: HiddenLead,
    log: LogState,
    /// The latest time that the primary may have logged, which an idle log does not show.
    primary_time: Micros,
    peers: BTreeMap<Name, Peer>,
    /// The members that only serve reads. They are answered and have no vote, since a whole region of them may be wrong.
    pub(super) readers: Vec<Name>,
    /// The times at which running scripts have stopped the log's.
    stops: Vec<Micros>,
    /// What it says of peers' clocks stays as it is while none has a vote.
    estimate: Estimate,
    #[cfg(test)]
    pub(super) mutation: Option<Mutation>,
}

impl Agreement {
    pub(super) fn new(run: i64, local: LocalClocks, log: LogState) -> Self {
        let mut this = Self {
            run,
            local,
            steady: local.wall + log.offset,
            keeps_time: None,
            proven: None,
            hidden_lead: HiddenLead::UNKNOWN,
            log,
            primary_time: 0,
            peers: BTreeMap::new(),
            readers: Vec::new(),
            stops: Vec::new(),
            estimate: Estimate::alone(local.monotonic, log.time, log.offset),
            #[cfg(test)]
            mutation: None,
        };
        this.settle(0);
        this
    }

    pub(super) fn estimate(&self) -> Estimate {
        self.estimate
    }

    /// What goes with a message `to` a peer.
    pub(super) fn stamp(&self, local: LocalClocks, to: Name) -> Stamp {
        Stamp {
            run: self.run,
            monotonic: local.monotonic,
            wall: local.wall,
            steady: self.steady + self.elapsed(local),
            offset: self.estimate.offset,
            primary_time: self.log.is_primary.then(|| self.time()),
            echo: self.peers.get(&to).map(|peer| peer.echo(local.monotonic)),
        }
    }

    pub(super) fn hear(&mut self, local: LocalClocks, from: Name, stamp: Stamp) {
        let elapsed = self.advance(local);
        let mut peer = Peer::new(stamp, self.run, local.monotonic);
        if self.has(Mutation::NoDelay) {
            peer.delay = 0;
        }
        if self.has(Mutation::NoRoundTrip) {
            peer.asked_at = Some(local.monotonic);
        }
        if self.readers.contains(&from) {
            self.peers.insert(from, peer);
            return self.settle(elapsed);
        }
        let earlier = self.peers.get(&from);
        let has_started = earlier.is_none_or(|earlier| earlier.stamp.run != stamp.run);
        let last_lag = earlier.and_then(|earlier| earlier.lag);
        peer.correction = earlier.and_then(|earlier| earlier.correction);
        if stamp.offset == self.estimate.offset {
            self.judge_leaps(stamp, has_started, peer.correction.unwrap_or(0));
        }
        let own_correction = stamp.echo.and_then(|echo| echo.correction);
        // The peer would bear the clock out without a small one too, and then forget it.
        if let Some(small) = own_correction.filter(|it| it.abs() <= SURELY_WRONG)
            && self.partners().next().is_none()
            && (self.steady - self.wall()).abs() <= JITTER
        {
            self.steady = self.wall() + small;
        }
        if peer.asked_at.is_some() && stamp.offset == self.estimate.offset {
            let clock = peer.steady(local.monotonic);
            self.restore_correction(clock, own_correction);
            if clock.gap(self.steady) <= TOLERANCE {
                peer.correction = Some(stamp.steady - stamp.wall - stamp.offset);
            }
        }
        if stamp.offset == self.estimate.offset {
            self.hidden_lead.hear(*peer.lag.insert(self.steady - stamp.steady), last_lag);
        }
        if let Some(time) = stamp.primary_time.filter(|_| !self.log.is_primary) {
            self.primary_time = time;
        }
        self.peers.insert(from, peer);
        self.settle(elapsed);
    }

    /// Call it at every tick, and when the log's clock offset changes.
    pub(super) fn note_log(&mut self, local: LocalClocks, log: LogState) {
        let elapsed = self.advance(local);
        self.log = log;
        if log.offset != self.estimate.offset {
            (self.estimate.offset, self.steady) = (log.offset, local.wall + log.offset);
            (self.proven, self.hidden_lead) = (None, HiddenLead::UNKNOWN);
        }
        self.settle(elapsed);
    }

    /// Keeps the log's time where it is `now`, until the result is given to [`Self::resume_log`].
    pub(super) fn stop_log(&mut self, now: Micros) -> Micros {
        let time = self.estimate.confirmed(now);
        self.stops.push(time);
        self.estimate.stopped_at = self.stops.iter().copied().min();
        time
    }

    pub(super) fn resume_log(&mut self, stopped_at: Micros) {
        let place = self.stops.iter().position(|time| *time == stopped_at);
        self.stops.swap_remove(place.expect("each stop ends once"));
        self.estimate.stopped_at = self.stops.iter().copied().min();
    }

    /// Whether `peer` has sent a stamp that it made after `moment`.
    pub(super) fn has_answered(&self, peer: Name, moment: Micros) -> bool {
        self.peers.get(&peer).is_some_and(|peer| peer.asked_at >= Some(moment))
    }

    /// Whether every peer that has a vote has done so.
    pub(super) fn have_all_answered(&self, moment: Micros) -> bool {
        self.voters().all(|peer| peer.asked_at >= Some(moment))
    }

    /// How far the wall clock of `peer`, or else of this node, surely is ahead of the cluster clock.
    pub(super) fn skew(&self, peer: Option<Name>) -> Option<Micros> {
        let (now, offset) = (self.local.monotonic, self.estimate.offset);
        let wall = match peer {
            Some(name) => self.peers.get(&name).filter(|it| self.is_heard(it))?.wall(now, offset),
            None => self.voters().next().map(|_| Bounds::exactly(self.wall()))?,
        };
        let time = self.estimate.best(now);
        Some(wall.nearest(time) - time)
    }

    /// How much time has passed since the last update: by the wall clock, unless that has stepped.
    fn elapsed(&self, local: LocalClocks) -> Micros {
        let by_monotonic = local.monotonic - self.local.monotonic;
        let by_wall = local.wall - self.local.wall;
        let has_stepped = (by_wall - by_monotonic).abs() > by_monotonic / DRIFT_DIVISOR + JITTER;
        match has_stepped {
            // Either may be the one that has stepped, and no vote of wall clocks would take a gain back.
            true if self.keeps_time.is_some() => by_monotonic.min(by_wall.max(0)),
            true => by_monotonic,
            false => by_wall,
        }
    }

    fn advance(&mut self, local: LocalClocks) -> Micros {
        if local.monotonic < self.local.monotonic {
            // Moments from before can no longer be compared with new ones.
            self.run = self.run.wrapping_add(1);
            self.peers.clear();
            self.estimate.check = Check::NONE;
        }
        let by_wall = local.wall - self.local.wall;
        self.estimate.leaps.update(local.monotonic, by_wall, self.estimate.check);
        let elapsed = self.elapsed(local);
        self.note_step(elapsed, local.monotonic - self.local.monotonic);
        self.hidden_lead.advance(elapsed);
        (self.local, self.steady) = (local, self.steady + elapsed);
        elapsed
    }

    /// Takes back this node's own earlier `correction`, if it agrees with a peer's `clock` only so.
    ///
    /// A right clock never had a correction, so this cannot move one. Taking the peer's clock would:
    /// the peer may be the one that is wrong.
    fn restore_correction(&mut self, clock: Bounds, correction: Option<Micros>) {
        let Some(corrected) = correction.map(|correction| self.wall() + correction) else { return };
        if clock.gap(self.steady) > TOLERANCE && clock.gap(corrected) <= TOLERANCE {
            self.steady = corrected;
        } else if self.has(Mutation::AdoptPeer) {
            self.steady = clock.nearest(self.steady);
        }
    }

    fn settle(&mut self, elapsed: Micros) {
        let (now, offset) = (self.local.monotonic, self.estimate.offset);
        let heard = self.partners().filter(|peer| self.is_heard(peer));
        let walls = self.vote(self.wall(), heard.map(|peer| peer.wall(now, offset)));
        self.correct_steady_clock(walls.map(Vote::bounds), elapsed);
        (self.estimate.origin, self.estimate.hidden_lead) =
            (self.steady - now, self.hidden_lead.most);
        let excess = walls.map(|walls| self.time() - walls.bounds().most);
        self.estimate.excess = excess.filter(|excess| *excess > MAX_SKEW);

        let steadies = self.vote(self.steady, self.voters().map(|peer| peer.steady(now)));
        self.limit_log(steadies);
        self.estimate.logged = self.time();
        self.check_with_peer();
        if let Some((walls, steadies)) = walls.zip(steadies) {
            self.measure_doubt(walls, steadies);
        }
    }

    /// Rule 1.
    fn correct_steady_clock(&mut self, walls: Option<Bounds>, elapsed: Micros) {
        if self.time() - self.wall() <= SURELY_WRONG || self.time() - self.steady > SURELY_WRONG {
            self.keeps_time = None;
        }
        match walls {
            // Most wall clocks have gone back, and the log's time cannot. It does not stop either,
            // or no key would expire. It runs 5% slow until they have caught up.
            Some(walls) if self.time() - walls.most > SURELY_WRONG => {
                if self.time() - walls.most < MAX_WAIT_FOR_WALLS {
                    self.steady -= elapsed / (DRIFT_DIVISOR + 1);
                }
                self.follow_steady_clocks();
                self.note_agreement();
            }
            walls => {
                self.raise_if_surely_wrong();
                let Some(walls) = walls else { return };
                // The upper bound has a whole round trip in it, so a clock that was far ahead goes back further.
                let is_far_ahead = self.steady - walls.most > SURELY_WRONG;
                self.steady =
                    walls.nearest(if is_far_ahead { walls.most - 2 * JITTER } else { self.steady });
            }
        }
    }

    /// Rule 2. A reading does not run on, since that would be by the very clock that it is to check.
    fn limit_log(&mut self, steadies: Option<Vote>) {
        let readings = self.voters().map(|peer| match self.has(Mutation::AgedLimit) {
            true => peer.steady(self.local.monotonic).least,
            false => peer.stamp.steady,
        });
        if let Some((reading, steadies)) = readings.max().zip(steadies) {
            // What most clocks have not passed matters only if two clocks of four or more are ahead.
            let limit = reading.min(steadies.not_passed) + MAX_LEAD;
            let without = |lead: Micros| (self.steady - lead).max(reading.min(self.steady));
            let HiddenLead { most, ceiling } = self.hidden_lead;
            self.estimate.limit = limit.min(match self.steady - without(most) > SURELY_WRONG {
                // A lead lets the log keep up with this clock, and here it could not anyway.
                true => without(ceiling) + 2 * JITTER,
                // No time to live counts from before the log's time, and none may gain more.
                false => without(most) + TOLERANCE,
            });
        }
        if self.log.is_primary {
            self.primary_time = self.primary_time.max(self.steady.min(self.estimate.limit));
        }
    }

    /// Rule 3. Any peer's answer keeps a time to live from starting early. But one that disagrees can
    /// make it start late, so it counts only if no peer that answers promptly is closer.
    fn check_with_peer(&mut self) {
        let now = self.local.monotonic;
        let checks = self.voters().filter_map(|peer| {
            // If both monotonic clocks have missed a pause, both wall clocks may have counted it.
            let wall = (peer.stamp.wall + peer.stamp.offset).min(self.wall());
            let reading = peer.stamp.steady.max(wall);
            let gap = peer.steady(now).gap(self.steady).max(reading - self.steady);
            Some(Check { asked_at: peer.asked_at?, reading, gap })
        });
        let prompt = checks.clone().filter(|check| now - check.asked_at < MAX_SILENCE);
        let closest = prompt.map(|check| check.gap).min().unwrap_or(UNBOUNDED);
        let usable = checks.filter(|check| check.gap <= closest.max(TOLERANCE));
        let newest = usable.max_by_key(|check| check.asked_at);
        let Some(mut check) = newest.filter(|it| it.asked_at >= self.estimate.check.asked_at)
        else {
            return;
        };
        if self.has(Mutation::OwnClockOnly) {
            check.reading = 0;
        }
        if self.has(Mutation::IgnoreGap) {
            check.gap = 0;
        }
        self.estimate.check = check;
    }

    /// Works out how far the true time can be from the steady clock.
    fn measure_doubt(&mut self, walls: Vote, steadies: Vote) {
        let now = self.local.monotonic;
        let most = self.voters().map(|peer| peer.steady(now).most).fold(0, Micros::max);
        let most = most.min(steadies.not_passed);
        let best = if self.steady > most + TOLERANCE { most } else { self.steady };
        let latest = match self.time() - walls.latest > SURELY_WRONG {
            true if !self.has(Mutation::TrustWallsBehind) => steadies.latest.max(best),
            _ => steadies.latest.min(walls.latest).max(best),
        };
        let latest = if self.has(Mutation::IgnoreLatest) { best } else { latest };

        let estimate = &mut self.estimate;
        (estimate.lead, estimate.doubt) = (self.steady - best, latest - best);
        let is_in_doubt = estimate.doubt > MAX_SKEW || estimate.check.gap > TOLERANCE;
        estimate.refuses_from =
            is_in_doubt.then(|| estimate.refuses_from.unwrap_or(now + PATIENCE));
    }

    /// None if this node is alone.
    fn vote(&self, own: Micros, peers: impl Iterator<Item = Bounds>) -> Option<Vote> {
        let mut clocks: Vec<Bounds> = peers.chain([Bounds::exactly(own)]).collect();
        if self.has(Mutation::OneVote) {
            clocks.pop();
        }
        let count = clocks.len();
        let quorum = if self.has(Mutation::OneVote) { 1 } else { count.div_ceil(2).max(2) };
        let rank = count.checked_sub(quorum)?;
        let reached = clocks.select_nth_unstable_by_key(rank, |clock| clock.least).1.least;
        clocks.sort_unstable_by_key(|clock| clock.most);
        let latest = clocks.get(1)?.most.max(reached);
        Some(Vote { reached, not_passed: clocks[quorum - 1].most, latest })
    }

    /// The peers whose steady clocks count. One whose log has another offset is on another time scale.
    fn voters(&self) -> impl Iterator<Item = &Peer> + Clone {
        self.partners().filter(|peer| {
            self.is_heard(peer)
                && peer.asked_at.is_some()
                && peer.stamp.offset == self.estimate.offset
        })
    }

    fn partners(&self) -> impl Iterator<Item = &Peer> + Clone {
        self.peers.iter().filter(|(name, _)| !self.readers.contains(name)).map(|(_, peer)| peer)
    }

    fn is_heard(&self, peer: &Peer) -> bool {
        self.local.monotonic - peer.heard_at < MAX_SILENCE
    }

    /// The log's time, which cannot go back.
    fn time(&self) -> Micros {
        self.log.time.max(self.primary_time)
    }

    fn wall(&self) -> Micros {
        self.local.wall + self.estimate.offset
    }

    #[cfg(test)]
    fn has(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    #[cfg(not(test))]
    fn has(&self, _: Mutation) -> bool {
        false
    }
}
