//! A leader that does not serve is replaced, whatever the cause.
//!
//! A leader that has had no lasting lease for a while says that it has *lapsed*, and the backups that
//! hear it pass that on. So does one that refuses writes because it does not reach the coordinator.
//! Such nodes count towards an election as if they had no leader. But since they
//! have one, which may yet recover, a node stands only once it has seen for a while that it could serve.
//!
//! Only the leader's own word begins this, so no other node's fault can unseat one that serves. The
//! backups stay bound until the epoch is raised, and the election is like any other.

use std::time::Duration;

use super::{Fitness, View};
use crate::mutation::Mutation;
use crate::node::{Voice, is_fit, takes_log};
use crate::{Report, Role, Time};

/// How long a node that was replaced for a lapse is the last choice as a leader.
const MEMORY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Lapse {
    /// When this node last had no lease, or one that was of no use.
    unleased: Time,
    /// For how long it has led since it last had a lease that had lasted.
    unserved: Duration,
    /// When it was last replaced for a lapse.
    replaced: Option<Time>,
    /// For how long on end it could have served in the place of a leader that has lapsed.
    able_for: Duration,
    /// When the latest run of jumps in its time of day began.
    pub(super) first_jump: Time,
}

impl Fitness {
    /// See [`Report::lapsed`].
    pub(super) fn has_leader_lapsed(&self, view: &impl View) -> bool {
        match view.leads() {
            true => self.lapse.unserved >= view.timing().disk,
            false => view.leaders_report().is_some_and(|report| report.lapsed),
        }
    }

    /// Whether the time of day keeps jumping, which would void one lease after another.
    pub(crate) fn is_clock_jumping(&self, view: &impl View) -> bool {
        view.has_just_woken() && view.woke() >= self.lapse.first_jump + view.timing().heartbeat * 6
    }

    /// See [`Report::shaky`].
    pub(super) fn is_shaky(&self, view: &impl View) -> bool {
        let was_replaced = self.lapse.replaced.is_some_and(|at| view.is_within(MEMORY, at));
        (was_replaced || self.is_clock_jumping(view)) && !view.is_weakened(Mutation::ElectShaky)
    }

    /// Follows the adoption of a higher epoch. Says whether this node is replaced for a lapse.
    pub(super) fn end_lapse(&mut self, view: &impl View) -> bool {
        let is_replaced = view.leads() && self.has_leader_lapsed(view);
        if is_replaced {
            self.lapse.replaced = Some(view.now());
        }
        (self.lapse.unserved, self.lapse.able_for) = Default::default();
        is_replaced
    }

    /// The process has run for `step` since the last call.
    pub(super) fn count_unserved(&mut self, view: &impl View, step: Duration) {
        // Another node may reach the coordinator, and so have a witness.
        if !view.has_lease() || view.refuses_writes() && view.is_coordinator_failing() {
            self.lapse.unleased = view.now();
        }
        let has_lasted = !view.is_within(view.timing().lease, self.lapse.unleased);
        self.lapse.unserved = match !view.leads() || has_lasted {
            true => Duration::ZERO,
            false => self.lapse.unserved + step,
        };
    }

    /// Whether it is time to stand in the place of a leader that has lapsed.
    pub(super) fn judge_lapse(&mut self, view: &impl View, step: Duration) -> bool {
        let Some(rank) = rank_as_replacement(view) else {
            self.lapse.able_for = Duration::ZERO;
            return false;
        };
        self.lapse.able_for += step;
        // Whatever has made this node able may be about to bring the leader back too.
        let wait = if self.is_shaky(view) { view.timing().patience } else { view.timing().disk };
        self.lapse.able_for >= wait + view.timing().stagger * rank
    }
}

/// How many nodes should try to replace a lapsed leader before this one, if it should at all.
fn rank_as_replacement(view: &impl View) -> Option<u32> {
    let has_lapsed = |report: &Report| report.lapsed && report.epoch == view.config().epoch;
    let mut reports = view.peers().filter_map(|peer| peer.live_report);
    if view.role() != Role::Backup
        || !reports.any(has_lapsed)
        || view.is_weakened(Mutation::KeepRole)
        || view.is_weakened(Mutation::KeepLapsedLeader)
    {
        return None;
    }
    let mut voices = view.mutual_reports();
    voices.retain(|(_, report)| report.leaderless || has_lapsed(report));
    could_serve_among(view, &voices).then(|| view.rank_among(voices))?
}

/// Whether `voices` could elect this node, and one of them would then give it a lease.
fn could_serve_among(view: &impl View, voices: &[Voice]) -> bool {
    let Some(best) = view.best_log_of_quorum(voices) else { return false };
    // A node that is still catching up with the leader would keep any other waiting as well.
    let is_ready =
        |report: &Report| takes_log(report) && (report.leaderless || report.durable >= best);
    let has_backer = view.possible_backers().any(|peer| {
        peer.link.is_quick(view.timing())
            && peer.link.is_in_time(view.now(), view.timing())
            && voices.iter().any(|(name, report)| *name == peer.name && is_ready(report))
    });
    let own = view.own_report();
    has_backer
            && is_fit(&own)
            && is_ready(&own)
            && own.coordinated
            && own.readable >= own.committed
            // Steps that are too far apart for a run may still keep a lease from lasting.
            && !view.has_just_woken()
}
