//! A leader is judged by its progress, and not by its heartbeats.
//!
//! Each node watches itself for a [`Degradation`], and reports it. A leader that has one
//! [hands over](super::handover), and a backup that has one ranks low as a successor.

use std::time::Duration;

use abreast_log::Position;

use super::Node;
use super::log::Work;
use super::peers::Peer;
use super::reception::Losses;
use crate::mutation::Mutation;
use crate::{Degradation, LogId, Name, Output, Reach, Reason, Report, Role, StorePace, Time};

/// Lost time is forgiven at this fraction of the rate at which it is lost.
pub(super) const FORGIVENESS: u32 = 4;
/// How long a node remembers that its log reached nobody.
const STREAM_MEMORY: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(super) struct Progress {
    /// The time up to which the spans below have been counted.
    counted: Time,
    pub(super) store: StorePace,
    /// The store has stood still too lately to be relied on before this.
    store_doubted_until: Time,
    /// How long the disk has held this node up of late: a leaky bucket.
    lost: Duration,
    /// How long the leader has had more for this node, and nothing has come.
    pub(super) starved: Duration,
    /// When its log last reached nobody, and what was committed then.
    muted: Option<(Time, Position)>,
    /// Since when its links have been too slow for a lease.
    pub(super) far: Option<Time>,
    pub(super) losses: Losses,
    /// The first record of an epoch that it has given up, which it is about to cut.
    pub(super) retracting: Option<LogId>,
}

impl Node {
    fn is_held_up(&self) -> bool {
        self.log.stuck_for(self.now) > self.timing.disk / 4
            || self.progress.store == StorePace::Blocking
    }

    fn lost_time_limit(&self) -> Duration {
        self.timing.disk * (2 << self.repeats(Reason::Hanging))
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
    pub(super) fn leaders_report(&self) -> Option<&Report> {
        let report = self.live_report(self.peer(self.config.leader?)?)?;
        (report.epoch == self.config.epoch).then_some(report)
    }

    /// Follows the adoption of a higher epoch, before the node has left the earlier.
    pub(super) fn leave_epoch(&mut self, successor: Option<Name>) {
        self.end_lapse(successor);
        self.grounds.leave_epoch(self.now);
        (self.progress.starved, self.progress.retracting) = (Duration::ZERO, None);
        self.progress.losses.neglect = Duration::ZERO;
    }

    pub(super) fn advance_progress(&mut self) {
        // A process that was not running has not been waiting.
        let gap = self.now - self.progress.counted;
        let step = gap.min(self.timing.heartbeat * 4);
        self.count_lost_time(step);
        self.judge_losses(gap, step);
        self.judge_lapse(step);
        self.judge_own_trail();
        let since = self.progress.far.unwrap_or(self.now);
        self.progress.far = (self.reach() == Reach::Far).then_some(since);
        if self.leader().is_some() {
            self.judge_streams();
            self.judge_replay();
        }
        self.retract();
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
    }

    /// The leader is to blame if no follower that could count gets anything, not even a checkpoint.
    fn judge_streams(&mut self) {
        let follows = |peer: &&Peer| self.is_within(self.timing.silence, peer.pinged);
        let followers = || {
            let reports =
                self.possible_backers().filter(follows).filter_map(|it| self.live_report(it));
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
}
