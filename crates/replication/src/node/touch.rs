//! Whether the config is the latest, or the coordinator may have gone back with no sign of it.
//!
//! Any later history has saved its writes in two failure domains, and the nodes that took part
//! [object](super::evidence) to the older config. So an election may go on if either of these holds:
//!
//! - The members that could not object, being away or having lost data, are all in one domain.
//! - Some node has been *in touch*: since a primary last showed it a lease, it has heard the coordinator
//!   without a break. It would have seen any later config.
//!
//! Nodes that have run all along cannot tell a coordinator that was down from one that went back while
//! they were cut off. They go on if they could save writes by themselves, since that is a plain failover.

use super::Node;
use super::elect::Voice;
use crate::mutation::Mutation;
use crate::{Contact, LogId, Name, Report, Time};

#[derive(Debug, Default)]
pub(super) struct Touch {
    /// When the node last heard the coordinator, or a primary with a lease.
    heard: Time,
    /// The end of the last break in that.
    since: Time,
    /// A leader has shown since then that the config was the latest.
    is_shown: bool,
    /// One has since the last long pause.
    is_awake: bool,
}

impl Node {
    fn has_lately_heard(&self) -> bool {
        self.is_within(self.timing.absence(), self.touch.heard)
    }

    pub(super) fn contact(&self) -> Contact {
        if self.touch.is_shown && self.has_lately_heard()
            || self.is_weakened(Mutation::BelieveSleeper)
            || self.is_weakened(Mutation::VouchForRestoredValue)
        {
            Contact::Kept
        } else if self.touch.is_awake && !self.is_weakened(Mutation::DoubtAfterOutage) {
            Contact::Broken
        } else {
            Contact::Lost
        }
    }

    /// The process has not been running, for up to `pause`.
    pub(super) fn lose_touch(&mut self, pause: Time) {
        (self.touch.since, self.touch.is_shown) = (self.now, false);
        self.touch.is_awake &= pause < self.timing.absence();
    }

    pub(super) fn keep_in_touch(&mut self) {
        if !self.has_lately_heard() {
            (self.touch.since, self.touch.is_shown) = (self.now, false);
        }
        self.touch.heard = self.now;
    }

    /// At some time after `then`, a primary had a lease or a leader was elected.
    pub(super) fn note_config_was_latest(&mut self, then: Time) {
        self.keep_in_touch();
        self.touch.is_shown |= then > self.touch.since;
        self.touch.is_awake |= self.touch.is_shown;
    }

    /// Such a node may have yet to read the coordinator, and find that it has gone back.
    fn is_ahead(&self, report: &Report) -> bool {
        (report.epoch > self.config.epoch || report.version > self.config.version)
            && !self.is_weakened(Mutation::HearNodeAhead)
    }

    /// Whether `voices` go on whoever is unheard. That is a guess, so any sign of a rollback forbids it.
    pub(super) fn is_plain_failover(&self, voices: &[Voice]) -> bool {
        let mut trusted = voices.to_vec();
        trusted.retain(|(_, report)| report.trusted);
        let mut signs = self.live_reports();
        signs.retain(|voice| !self.agrees(voice) && !self.is_weakened(Mutation::OverruleSigns));
        trusted.iter().any(|(_, report)| report.contact != Contact::Lost)
            && self.can_save_writes(&trusted)
            && !signs.iter().any(|(_, report)| self.is_ahead(report))
            && self.config.placement.domains(signs.iter().map(|(name, _)| *name)) < 2
    }

    /// Whether a member that could show such a sign may have yet to connect, since this node's last break.
    pub(super) fn may_yet_hear_signs(&self) -> bool {
        self.is_within(self.timing.reconnection(), self.touch.since)
            && self.peers.iter().any(|peer| self.live_report(peer).is_none())
            && !self.is_weakened(Mutation::GuessAtOnce)
    }

    /// The members that may have seen a later config, and could not tell `voices`. There are none if
    /// one of those would have seen it too.
    pub(super) fn unheard(&self, voices: &[Voice]) -> Vec<Name> {
        let vouches = |it: &Report| it.trusted && it.contact == Contact::Kept && !self.is_ahead(it);
        if voices.iter().any(|(_, report)| vouches(report))
            // Nobody has taken office yet, and the members need not all be there for that.
            || self.config.sync_set.len() < 2
            || self.is_weakened(Mutation::ElectWithoutWitnesses)
        {
            return Vec::new();
        }
        let names = self.config.members.iter().map(|member| member.name);
        names.filter(|name| !voices.iter().any(|it| it.0 == *name && self.agrees(it))).collect()
    }

    /// Whether the node knows of no later config, and has forgotten none.
    fn agrees(&self, (name, report): &Voice) -> bool {
        // Outside the sync set a log may be too old to be of use, on a disk that is sound.
        let own_words = self.peer(*name).and_then(|it| it.report).unwrap_or_else(|| self.report());
        let is_in = self.config.sync_set.contains(name);
        let has_lost_data = self.has_lost_data(*name, if is_in { report } else { &own_words })
            && (is_in || !self.is_weakened(Mutation::HearOldCopy));
        !self.is_ahead(report) && (!has_lost_data || self.config.bystanders.contains(name))
    }

    /// The `best` log of the sync set, or one outside it that goes on in the same epoch. An `unheard`
    /// primary may have saved writes on that node before its disk had noted the later config.
    pub(super) fn continued(
        &self,
        best: (Name, LogId),
        voices: &[Voice],
        unheard: &[Name],
    ) -> (Name, LogId) {
        let is_in = |name: &Name| self.config.sync_set.contains(name);
        if !unheard.iter().any(is_in) || self.is_weakened(Mutation::IgnoreOutsidersLog) {
            return best;
        }
        let ends = voices.iter().map(|(name, report)| (*name, report.durable));
        ends.filter(|(name, end)| !is_in(name) && end.epoch == best.1.epoch && *end > best.1)
            .max_by_key(|(_, end)| *end)
            .unwrap_or(best)
    }
}
