//! A leader is judged by its progress, and not by its heartbeats.
//!
//! Each node watches itself for an [`Degradation`], and reports it. A leader that has one, while two
//! others could go on without it, names a successor in its reports. Whichever of the two reaches the
//! coordinator raises the epoch. The leader keeps its lease until that fences it, so that it can go
//! on if it recovers before the coordinator does. A new leader that turns out to be far behind
//! passes the role on in the same way, and so does one whose links are too slow for a lease.
//!
//! All of this only decides when there is an election, and for whom. A wrong guess loses no write.

use std::time::Duration;

use abreast_log::Position;

use super::elect::is_fit;
use super::log::Work;
use super::peers::Peer;
use super::reception::Losses;
use super::{Node, State};
use crate::mutation::Mutation;
use crate::{Degradation, Incarnation, LogId, Name, Output, Reach, Report, Role, StorePace, Time};

/// Lost time is forgiven at this fraction of the rate at which it is lost.
pub(super) const FORGIVENESS: u32 = 4;
/// How often the limit on lost time doubles, at most.
const MAX_DOUBLINGS: u32 = 3;
/// How long a node remembers that it gave way for lost time, and that its log reached nobody.
const YIELD_MEMORY: Duration = Duration::from_secs(600);
const STREAM_MEMORY: Duration = Duration::from_secs(60);
/// After so many failed elections, any leader is better than one more.
const MAX_FAILURES_TO_PASS_ON: u32 = 4;

#[derive(Debug, Default)]
pub(super) struct Progress {
    /// The time up to which the spans below have been counted.
    counted: Time,
    pub(super) store: StorePace,
    /// The store has stood still too lately to be relied on before this.
    store_doubted_until: Time,
    /// How long the disk has held this node up of late: a leaky bucket.
    lost: Duration,
    /// How often it has given way for that, or for its links. It may be the role that slows them.
    yields: u32,
    yielded_at: Time,
    /// How long the leader has had more for this node, and nothing has come.
    pub(super) starved: Duration,
    /// When its log last reached nobody, and what was committed then.
    muted: Option<(Time, Position)>,
    /// Since when it has led with an ailment, and had a successor.
    outdone: Option<Time>,
    /// Since when its links have been too slow for a lease.
    far: Option<Time>,
    pub(super) losses: Losses,
    /// See [`Report::successor`].
    pub(super) successor: Option<Incarnation>,
    /// The first record of an epoch that it has given up, which it is about to cut.
    pub(super) retracting: Option<LogId>,
}

impl Node {
    fn is_held_up(&self) -> bool {
        self.log.stuck_for(self.now) > self.timing.disk / 4
            || self.progress.store == StorePace::Blocking
    }

    fn lost_time_limit(&self) -> Duration {
        self.timing.disk * (2 << self.progress.yields.min(MAX_DOUBLINGS))
    }

    pub(super) fn ailment(&self) -> Option<Degradation> {
        if self.progress.muted.is_some_and(|(at, _)| self.is_within(STREAM_MEMORY, at)) {
            Some(Degradation::Streams)
        } else if self.progress.lost < self.lost_time_limit() || !self.is_held_up() {
            self.loses_packets().then_some(Degradation::Packets)
        } else if self.progress.store == StorePace::Blocking {
            Some(Degradation::Store)
        } else {
            Some(Degradation::Log)
        }
    }

    pub(super) fn is_steady(&self) -> bool {
        self.progress.lost < self.timing.disk / 2 && self.now >= self.progress.store_doubted_until
    }

    pub(super) fn is_starved(&self) -> bool {
        self.progress.starved > self.timing.disk * 3 / 2
    }

    /// The report of the leader of this epoch, if that is another node and is heard.
    fn leaders_report(&self) -> Option<&Report> {
        let report = self.live_report(self.peer(self.config.leader?)?)?;
        (report.epoch == self.config.epoch).then_some(report)
    }

    /// Follows the adoption of a higher epoch, before the node has left the earlier.
    pub(super) fn leave_epoch(&mut self) {
        let is_slow = self.progress.lost >= self.lost_time_limit() || self.progress.far.is_some();
        if self.progress.successor.take().is_some() && is_slow {
            (self.progress.yields, self.progress.yielded_at) = (self.progress.yields + 1, self.now);
        }
        (self.progress.starved, self.progress.retracting) = (Duration::ZERO, None);
        self.progress.losses.neglect = Duration::ZERO;
    }

    pub(super) fn advance_progress(&mut self) {
        // A process that was not running has not been waiting.
        let gap = self.now - self.progress.counted;
        let step = gap.min(self.timing.heartbeat * 4);
        self.count_lost_time(step);
        self.judge_losses(gap, step);
        let since = self.progress.far.unwrap_or(self.now);
        self.progress.far = (self.reach() == Reach::Far).then_some(since);
        if self.leader().is_some() {
            self.judge_streams();
            self.judge_replay();
        }
        self.retract();
        let chosen = self.handover_successor().or_else(|| self.better_leader());
        self.progress.successor = chosen.and_then(|name| self.config.member(name)?.incarnation);
        let is_asked =
            self.leaders_report().is_some_and(|it| it.successor == Some(self.incarnation));
        if let Some(next) = chosen.or(is_asked.then_some(self.name)) {
            self.raise_epoch(next);
        }
    }

    fn count_lost_time(&mut self, step: Duration) {
        let lost = match self.is_held_up() {
            true => (self.progress.lost + step).min(self.lost_time_limit() + self.timing.disk),
            false => self.progress.lost.saturating_sub(step / FORGIVENESS),
        };
        let has_more = |leader: &Report| {
            matches!(leader.role, Role::Elect | Role::Primary)
                && (leader.durable.position > self.log.end().position || self.awaits_checkpoint())
        };
        let is_owed = self.leaders_report().is_some_and(has_more)
            && self.log.work == Work::Idle
            && self.log.durable == self.log.end().position;
        let progress = &mut self.progress;
        (progress.counted, progress.lost) = (self.now, lost);
        progress.starved = if is_owed { progress.starved + step } else { Duration::ZERO };
        if progress.store != StorePace::Moving {
            progress.store_doubted_until = self.now + self.timing.disk * 2;
        }
        if self.now > progress.yielded_at + YIELD_MEMORY {
            progress.yields = 0;
        }
    }

    /// The leader is to blame if none of those that follow it gets anything, not even a checkpoint.
    fn judge_streams(&mut self) {
        let follows = |peer: &&Peer| self.is_within(self.timing.silence, peer.pinged);
        let followers = || {
            let reports = self.peers.iter().filter(follows).filter_map(|it| self.live_report(it));
            reports.filter(|report| report.epoch == self.config.epoch && !report.stalled)
        };
        if followers().all(|it| it.starved) && followers().any(|it| !it.rebuilding) {
            self.progress.muted = Some((self.now, self.log.committed));
            self.give_up_before_office();
        } else {
            // An idle leader commits nothing more, and owes nothing either.
            let (now, end) = (self.log.committed, self.log.end().position);
            self.progress.muted.take_if(|(_, then)| now > *then || now == end);
        }
    }

    /// A leader that has caught up with where the others were may still fall behind them afterwards.
    fn judge_replay(&mut self) {
        let Some(opened) = self.leader().map(|leader| leader.opened) else { return };
        if (self.watch.ahead.0..opened).contains(&self.log.readable)
            && self.most_replayed() >= opened
        {
            self.watch.ahead = (opened, self.now);
        }
    }

    /// A leader that has not asked to take office has committed nothing, and can simply step down.
    /// But its first record makes its log the best, which the next leader could not fetch. So it
    /// takes that back, and is left with the log that it was elected on.
    fn give_up_before_office(&mut self) {
        let Some(first) = self.leader().filter(|it| it.ready.is_none()).map(|it| it.first) else {
            return;
        };
        // That record is all that tells a forced leader's log from the ones that were given up.
        if self.config.loss_since(self.config.floor.epoch).is_none()
            && !self.is_weakened(Mutation::KeepRole)
        {
            self.step_down();
            self.progress.retracting = Some(first);
        }
    }

    fn retract(&mut self) {
        let is_idle = self.log.work == Work::Idle;
        if let Some(first) = self.progress.retracting.take_if(|_| is_idle)
            && self.log.end() == first
        {
            let after = Position(first.position.0 - 1);
            self.log.begin_cut(self.now, after);
            self.outbox.push_back(Output::Cut(after));
        }
    }

    /// The node that should have the next epoch, because this one gets nowhere with its own.
    fn better_leader(&mut self) -> Option<Name> {
        let outdone = self.progress.outdone.take();
        if matches!(self.state, State::Backup) || self.is_weakened(Mutation::KeepRole) {
            return None;
        }
        if let Some(better) = self.nearer_node().or_else(|| self.node_far_ahead()) {
            return Some(better);
        }
        let is_stopped = self.is_stalled() || self.ailment() == Some(Degradation::Streams);
        let is_curable = |it| it != Degradation::Packets || !self.has_moved_for_losses();
        if !self.is_in_office() || !is_stopped && !self.ailment().is_some_and(is_curable) {
            return None;
        }
        let does_better = |it: &Report| (is_stopped || it.steady) && it.reach != Reach::Far;
        let mut voices = self.live_reports();
        voices.retain(|(name, _)| self.peer(*name).is_some_and(|peer| self.is_sound(peer)));
        // The successor needs a backup other than this node.
        if voices.iter().filter(|(_, report)| does_better(report)).count() < 2 {
            return None;
        }
        let able = voices.iter().filter(|(name, it)| {
            self.config.sync_set.contains(name) && is_fit(it) && it.coordinated && does_better(it)
        });
        let (.., successor) =
            able.map(|(name, it)| (it.ailment.is_none(), it.readable, *name)).max()?;
        // Without the coordinator it cannot drop a backup that is gone. But it can make up the
        // quorum itself, if it can send its log.
        voices.extend((!is_stopped).then(|| (self.name, self.report())));
        self.quorum(&voices).ok()?;
        // Disks that share a fault neither stall nor recover at quite the same moment.
        let since = *self.progress.outdone.insert(outdone.unwrap_or(self.now));
        (!is_stopped || !self.is_within(self.timing.disk / 2, since)).then_some(successor)
    }

    /// A node that could have a lease, if this leader's links are too slow for one. Its link to this
    /// node is slow, so the quick one that it reports is to a third, which can be its backup.
    fn nearer_node(&self) -> Option<Name> {
        let wait = self.timing.disk * self.progress.yields.min(MAX_DOUBLINGS);
        if self.is_within(wait, self.progress.far?) || self.has_lease() {
            return None;
        }
        let mut voices = self.live_reports();
        self.quorum(&voices).ok()?;
        voices.retain(|(name, it)| {
            let is_beyond = self.peer(*name).is_some_and(|peer| peer.link.is_slow());
            is_beyond && it.reach == Reach::Near && is_fit(it) && it.coordinated
        });
        let best = voices.into_iter().max_by_key(|(_, it)| (it.ailment.is_none(), it.readable));
        best.map(|(name, _)| name)
    }

    /// A node that was further, seconds ago, than this leader has got by now.
    fn node_far_ahead(&self) -> Option<Name> {
        let (ahead, since) = self.watch.ahead;
        if self.log.readable >= ahead
            || self.leader().is_some_and(|leader| leader.lease != Time::ZERO)
            || self.is_within(self.timing.disk, since)
            || self.watch.failures >= MAX_FAILURES_TO_PASS_ON
            || self.config.loss_since(self.config.floor.epoch).is_some()
        {
            return None;
        }
        let mut voices = self.live_reports();
        self.quorum(&voices).ok()?;
        voices.retain(|(_, it)| is_fit(it) && it.coordinated && it.ailment.is_none());
        voices.retain(|(_, it)| it.reach != Reach::Far);
        let (name, report) = voices.into_iter().max_by_key(|(_, report)| report.readable)?;
        (report.readable >= ahead).then_some(name)
    }
}
