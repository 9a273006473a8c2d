//! A leader is judged by its progress, and not by its heartbeats.
//!
//! Each node watches itself for a [`Degradation`], and reports it. A leader that has one
//! [hands over](super::reasons), and a backup that has one ranks low as a successor.

use std::time::Duration;

use abreast_log::Position;

use super::links::reach;
use super::{Fitness, Peer, View};
use crate::{Degradation, Reach, Reason, Report, Role, StorePace, Time};

/// Lost time is forgiven at this fraction of the rate at which it is lost.
pub(super) const FORGIVENESS: u32 = 4;
/// How long a node remembers that its log reached nobody.
const STREAM_MEMORY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Progress {
    /// The time up to which the spans below have been counted.
    pub(super) counted: Time,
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
    /// The most that a fit node had replayed when the epoch was adopted. Once the leader has got that
    /// far: the record that it must replay before it serves, and when another node had.
    pub(super) ahead: (Position, Time),
}

impl Fitness {
    fn is_held_up(&self, view: &impl View) -> bool {
        view.log().stuck_for > view.timing().disk / 4 || self.progress.store == StorePace::Blocking
    }

    fn lost_time_limit(&self, view: &impl View) -> Duration {
        view.timing().disk * (2 << self.repeats(view, Reason::Hanging))
    }

    pub(super) fn ailment(&self, view: &impl View) -> Option<Degradation> {
        if self.progress.muted.is_some_and(|(at, _)| view.is_within(STREAM_MEMORY, at)) {
            Some(Degradation::Streams)
        } else if self.progress.lost < self.lost_time_limit(view) || !self.is_held_up(view) {
            self.loses_packets().then_some(Degradation::Packets)
        } else if self.progress.store == StorePace::Blocking {
            Some(Degradation::Store)
        } else {
            Some(Degradation::Log)
        }
    }

    pub(super) fn is_steady(&self, view: &impl View) -> bool {
        self.progress.lost < view.timing().disk / 2
            && view.now() >= self.progress.store_doubted_until
    }

    pub(super) fn is_starved(&self, view: &impl View) -> bool {
        self.progress.starved > view.timing().disk * 3 / 2
    }

    pub(super) fn judge_reach(&mut self, view: &impl View) {
        let since = self.progress.far.unwrap_or(view.now());
        self.progress.far = (reach(view) == Reach::Far).then_some(since);
    }

    pub(super) fn count_lost_time(&mut self, view: &impl View, step: Duration) {
        let lost = match self.is_held_up(view) {
            true => {
                (self.progress.lost + step).min(self.lost_time_limit(view) + view.timing().disk)
            }
            false => self.progress.lost.saturating_sub(step / FORGIVENESS),
        };
        let has_more = |leader: &Report| {
            matches!(leader.role, Role::Elect | Role::Primary)
                && (leader.durable.position > view.log().end || view.awaits_checkpoint())
        };
        let is_owed = view.leaders_report().is_some_and(has_more)
            && view.log().is_idle
            && view.log().durable == view.log().end;
        let progress = &mut self.progress;
        (progress.counted, progress.lost) = (view.now(), lost);
        progress.starved = if is_owed { progress.starved + step } else { Duration::ZERO };
        if progress.store != StorePace::Moving {
            progress.store_doubted_until = view.now() + view.timing().disk * 2;
        }
    }

    /// The leader is to blame if no follower that could count gets anything, not even a checkpoint.
    /// Says whether it is.
    pub(super) fn judge_streams(&mut self, view: &impl View) -> bool {
        let follows = |peer: &Peer| view.is_within(view.timing().silence, peer.pinged);
        let followers = || {
            let reports = view.possible_backers().filter(follows).filter_map(|it| it.live_report);
            reports.filter(|report| report.epoch == view.config().epoch && !report.stalled)
        };
        let is_muted = followers().all(|it| it.starved) && followers().any(|it| !it.rebuilding);
        if is_muted {
            self.progress.muted = Some((view.now(), view.log().committed));
        } else {
            // An idle leader commits nothing more, and owes nothing either.
            let (now, end) = (view.log().committed, view.log().end);
            self.progress.muted.take_if(|(_, then)| now > *then || now == end);
        }
        is_muted
    }

    /// A leader that has caught up with where the others were may still fall behind them afterwards.
    pub(super) fn judge_replay(&mut self, view: &impl View) {
        let Some(opened) = view.opened() else { return };
        if (self.progress.ahead.0..opened).contains(&view.log().readable)
            && view.most_replayed() >= opened
        {
            self.progress.ahead = (opened, view.now());
        }
    }
}
