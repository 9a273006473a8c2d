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

use super::elect::{Voice, is_fit, takes_log};
use super::{Node, State};
use crate::mutation::Mutation;
use crate::{Name, Output, Reason, Report, Time};

/// How long a node that was replaced for a lapse is the last choice as a leader.
const MEMORY: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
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

impl Node {
    /// See [`Report::lapsed`].
    pub(super) fn has_leader_lapsed(&self) -> bool {
        match self.state {
            State::Leader(_) => self.lapse.unserved >= self.timing.disk,
            _ => self.leaders_report().is_some_and(|report| report.lapsed),
        }
    }

    /// Whether a further jump of the time of day would be one of a run.
    pub(super) fn has_just_woken(&self) -> bool {
        self.woke != Time::ZERO && self.is_within(self.timing.heartbeat * 6, self.woke)
    }

    /// Whether the time of day keeps jumping, which would void one lease after another.
    pub(super) fn is_clock_jumping(&self) -> bool {
        self.has_just_woken() && self.woke >= self.lapse.first_jump + self.timing.heartbeat * 6
    }

    /// See [`Report::shaky`].
    pub(super) fn is_shaky(&self) -> bool {
        let was_replaced = self.lapse.replaced.is_some_and(|at| self.is_within(MEMORY, at));
        (was_replaced || self.is_clock_jumping()) && !self.is_weakened(Mutation::ElectShaky)
    }

    /// Follows the adoption of a higher epoch, which is the `successor`'s.
    pub(super) fn end_lapse(&mut self, successor: Option<Name>) {
        if self.leader().is_some() && self.has_leader_lapsed() {
            self.lapse.replaced = Some(self.now);
            if let Some(to) = successor.filter(|_| self.grounds.successor.is_none()) {
                self.outbox.push_back(Output::HandingOver { to, reason: Reason::Lapsed });
            }
        }
        (self.lapse.unserved, self.lapse.able_for) = Default::default();
    }

    /// The process has run for `step` since the last call.
    pub(super) fn judge_lapse(&mut self, step: Duration) {
        // Another node may reach the coordinator, and so have a witness.
        if !self.has_lease() || self.refuses_writes() && self.coordinator.failing {
            self.lapse.unleased = self.now;
        }
        let has_lasted = !self.is_within(self.timing.lease, self.lapse.unleased);
        self.lapse.unserved = match self.leader().is_none() || has_lasted {
            true => Duration::ZERO,
            false => self.lapse.unserved + step,
        };
        let Some(rank) = self.rank_as_replacement() else {
            return self.lapse.able_for = Duration::ZERO;
        };
        self.lapse.able_for += step;
        // Whatever has made this node able may be about to bring the leader back too.
        let wait = if self.is_shaky() { self.timing.patience } else { self.timing.disk };
        if self.lapse.able_for >= wait + self.timing.stagger * rank {
            self.raise_epoch(self.name);
        }
    }

    /// How many nodes should try to replace a lapsed leader before this one, if it should at all.
    fn rank_as_replacement(&self) -> Option<u32> {
        let has_lapsed = |report: &Report| report.lapsed && report.epoch == self.config.epoch;
        let mut reports = self.peers.iter().filter_map(|peer| self.live_report(peer));
        if !matches!(self.state, State::Backup)
            || !reports.any(has_lapsed)
            || self.is_weakened(Mutation::KeepRole)
            || self.is_weakened(Mutation::KeepLapsedLeader)
        {
            return None;
        }
        let mut voices = self.mutual_reports();
        voices.retain(|(_, report)| report.leaderless || has_lapsed(report));
        self.could_serve_among(&voices).then(|| self.rank_among(voices))?
    }

    /// Whether `voices` could elect this node, and one of them would then give it a lease.
    fn could_serve_among(&self, voices: &[Voice]) -> bool {
        let Ok((_, best)) = self.quorum(voices) else { return false };
        // A node that is still catching up with the leader would keep any other waiting as well.
        let is_ready =
            |report: &Report| takes_log(report) && (report.leaderless || report.durable >= best);
        let has_backer = self.possible_backers().any(|peer| {
            peer.link.is_quick(&self.timing)
                && peer.link.is_in_time(self.now, &self.timing)
                && voices.iter().any(|(name, report)| *name == peer.name && is_ready(report))
        });
        let own = self.report();
        has_backer
            && is_fit(&own)
            && is_ready(&own)
            && own.coordinated
            && own.readable >= own.committed
            // Steps that are too far apart for a run may still keep a lease from lasting.
            && !self.has_just_woken()
    }
}
