//! Tells a leader that loses packets from one that is busy.
//!
//! TCP backs off on each connection by itself, so now one backup gets nothing for seconds, and now
//! another. One is enough for the lease and for commit, so the leader does not notice. The backups do:
//!
//! - A backup's link to the leader is *patchy* if it has stood still far more than any of its links to
//!   other backups. That clears the backup itself, and the network as a whole.
//! - It is *neglected* if it has been going stale with nothing to do, while another backup was fresh.
//!   That clears the leader's process, whose stalls would hold up all backups alike.
//!
//! If most are patchy and one of them is neglected, the leader has a [`Degradation`], unless its own pauses
//! explain the former. None of this bears on which writes are safe.

use std::time::Duration;

use super::{Fitness, Peer, View};
use crate::{Degradation, Reception, Time};

/// Stalls are summed over about this long.
const WINDOW: Duration = Duration::from_secs(20);
/// A patchy link has stood still for so many times as long as any other.
const CONTRAST: u32 = 4;
/// How long a former leader remembers that its packets were lost.
const MEMORY: Duration = Duration::from_secs(60);
/// If the next leader loses packets within this long, it may be the role's traffic that does it.
const PAUSE: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Losses {
    /// For how long of late this node has been neglected in this epoch.
    pub(super) neglect: Duration,
    /// For how long of late this process has not run, counted as a link's stalls are.
    pauses: Duration,
    /// When its backups last showed that its packets are lost.
    own: Option<Time>,
    /// When another node last reported that of itself, and no longer led.
    others: Option<Time>,
}

/// What is left of a `sum` of stalls after `elapsed`.
pub(super) fn faded(sum: Duration, elapsed: Duration) -> Duration {
    sum.mul_f64(1.0 - elapsed.min(WINDOW).div_duration_f64(WINDOW))
}

/// The peers other than the leader that may still be running.
fn fellows(view: &impl View) -> impl Iterator<Item = Peer<'_>> {
    view.peers().filter(|peer| {
        Some(peer.name) != view.config().leader
            && peer.report.is_some()
            && view.is_within(view.timing().patience, peer.heard)
    })
}

impl Fitness {
    pub(super) fn reception(&self, view: &impl View) -> Reception {
        let stalls = |peer: Peer| peer.link.stalls(view.now(), view.timing());
        let leader = view.config().leader.and_then(|name| view.peer(name));
        let is_patchy = leader.map(stalls).is_some_and(|leader| {
            leader >= view.timing().lease * 2
                && fellows(view).map(stalls).max().is_some_and(|worst| leader >= worst * CONTRAST)
        });
        match (is_patchy, self.losses.neglect >= view.timing().lease / 2) {
            (false, _) => Reception::Even,
            (true, false) => Reception::Patchy,
            (true, true) => Reception::Neglected,
        }
    }

    /// `gap` has passed since the last call, and the process has run for `step` of it.
    pub(super) fn judge_losses(&mut self, view: &impl View, gap: Duration, step: Duration) {
        let pause = gap.saturating_sub(view.timing().heartbeat * 2).min(view.timing().lease);
        self.losses.pauses = faded(self.losses.pauses, gap) + pause;
        let added = if is_neglected(view) { step } else { Duration::ZERO };
        let reports = || fellows(view).filter_map(|peer| peer.report);
        let count = |least| {
            reports().filter(|it| it.epoch == view.config().epoch && it.reception >= least).count()
        };
        let is_leader = view.leads();
        let is_lossy = is_leader
            && self.losses.pauses < view.timing().lease
            && count(Reception::Neglected) > 0
            && count(Reception::Patchy) > (reports().count() / 2).max(1);
        let has_moved = reports().any(|it| it.ailment == Some(Degradation::Packets));
        let (now, limit) = (view.now(), if is_leader { view.timing().disk } else { MEMORY });
        let losses = &mut self.losses;
        losses.neglect = faded(losses.neglect, step) + added;
        losses.own = is_lossy.then_some(now).or(losses.own).filter(|at| now < *at + limit);
        losses.others = has_moved.then_some(now).or(losses.others).filter(|at| now < *at + PAUSE);
    }

    pub(super) fn loses_packets(&self) -> bool {
        self.losses.own.is_some()
    }

    /// Whether the role has lately left another node for its lost packets.
    pub(super) fn has_moved_for_losses(&self) -> bool {
        self.losses.others.is_some()
    }
}

fn is_neglected(view: &impl View) -> bool {
    let is_fresh = |peer: Peer| {
        peer.link.is_in_time(view.now(), view.timing())
            && peer.report.and_then(|it| it.lag).is_some_and(|lag| lag < view.timing().lease)
    };
    !view.leads()
        && view.lag().is_some_and(|lag| lag > view.timing().lease * 2)
        && view.log().is_idle
        && view.log().durable == view.log().end
        && view.log().readable >= view.log().committed
        && fellows(view).any(is_fresh)
}
