//! Change digests that differ, and how the log settles them.
//!
//! A node whose change digest differs from any other's *audits* that checkpoint: it works the digest
//! out again from its log, with no store, and tells the others. An audit counts once it equals some
//! node's digest or another audit, since the auditor's memory may be the faulty one. Whoever differs
//! from it is wrong, primary or not, and whoever has it is right, however many differ.
//!
//! Until then, a node that is contradicted and that no other bears out is *outvoted*. It serves no
//! data, but keeps its role: the others may share a bug in replay, and must not be elected for it.
//!
//! Every node keeps a checkpoint's log until its digest has matched. Should no audit be possible all
//! the same, the primary is the reference: a backup that differs from it is suspect, and wrong if
//! another backup agrees with the primary.
//!
//! While an audit runs, a backup becomes suspect only if the primary and another backup agree against it.
//! The primary does only if two or more backups all agree against it on writes from before its election. A
//! starting node waits for the result before it serves. One whose own audit contradicts it, with no other
//! store left, stops serving until an operator runs `trust`.

use std::ops::RangeInclusive;

use abreast_log::Position;
use abreast_replication::{LogId, Name, StoreHealth};
use abreast_store::Digest;
use serde::{Deserialize, Serialize};

use super::report::{ANNOUNCED, Entry};
use super::{DigestReport, Digests, Jury};

/// Further ones wait until some of these are settled.
const MAX_DISPUTES: usize = 4 * ANNOUNCED;

/// One of this node's change digests, which another node does not share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Dispute {
    pub(super) entry: Entry,
    /// The node has stopped serving for it, until an audit shows it right.
    is_accused: bool,
    /// This process has audited it, or found that it cannot.
    #[serde(skip)]
    is_audited: bool,
}

/// An audit that is due.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Audit(Entry);

impl Audit {
    pub(crate) fn span(&self) -> RangeInclusive<Position> {
        self.0.after.next()..=self.0.at.position
    }
}

impl Digests {
    pub(crate) fn next_audit(&self) -> Option<Audit> {
        self.case.disputes.iter().find(|it| !it.is_audited).map(|it| Audit(it.entry))
    }

    /// With no `digest`, the log could not be read.
    pub(crate) fn audited(&mut self, Audit(entry): Audit, digest: Option<Digest>) {
        if let Some(dispute) = self.case.disputes.iter_mut().find(|it| it.entry == entry) {
            dispute.is_audited = true;
            digest
                .into_iter()
                .for_each(|it| self.own.audits.remember(Entry { digest: it, ..entry }));
        }
    }

    /// The log after this may be needed for an audit.
    pub(crate) fn audits_after(&self) -> Position {
        self.next_audit().map_or(self.matched, |Audit(entry)| entry.after.min(self.matched))
    }

    /// Whether a checkpoint that the store was opened with is contradicted, and has been neither
    /// upheld by an audit nor found to be beyond one.
    pub(super) fn was_opened_in_dispute(&self) -> bool {
        let differences = self.differences(self.others.values());
        differences.iter().any(|it| it.at.position <= self.opened && !self.is_beyond_audit(it))
    }

    fn is_beyond_audit(&self, entry: &Entry) -> bool {
        self.case.disputes.iter().any(|it| it.entry == *entry && it.is_audited)
            && self.own.audits.find(entry.at).is_none()
    }

    /// Whether it must serve no data until an audit has ended, or its result has been acted on.
    /// One node's word is enough only if no more of the `reachable` ones have yet to give theirs, so
    /// that a wrong backup does not stop the primary by being the first to speak.
    /// Votes that were enough stay so, though their stores may be replaced meanwhile.
    pub(crate) fn is_outvoted(&mut self, reachable: &[Name]) -> bool {
        let others = || self.others.values();
        let is_outvoted = |&entry: &Entry| {
            if let Some(audit) = self.audit_at(entry.at, others()) {
                return audit != entry.digest;
            }
            let originals = others().filter(|it| it.is_original_at(entry.at));
            let votes: Vec<_> = originals.filter_map(|it| it.changes.find(entry.at)).collect();
            let is_to_come =
                |name| self.others.get(name).is_none_or(|it| it.changes.end() < entry.at.position);
            let are_enough =
                votes.len() >= 2 || !votes.is_empty() && !reachable.iter().any(is_to_come);
            (are_enough || self.outvoted.contains(&entry))
                && !votes.contains(&entry.digest)
                && !self.is_beyond_audit(&entry)
        };
        // The latest are compared here too, since it may be a while until it is next judged.
        let compared = others().flat_map(|other| self.own.changes.compare(&other.changes));
        let differing = compared.filter(|(_, agree)| !agree).map(|(entry, _)| entry);
        let disputed = self.case.disputes.iter().map(|it| it.entry);
        self.outvoted = differing.chain(disputed).filter(is_outvoted).collect();
        !self.outvoted.is_empty()
    }

    pub(super) fn judge_changes(&mut self, jury: &Jury) -> StoreHealth {
        let matches =
            self.own.changes.latest().filter(|it| self.is_matched(*it, jury, |of| &of.changes));
        self.matched = matches.last().map_or(self.matched, |entry| entry.at.position);
        let differences = self.differences(self.bulletins(jury));
        let mut disputes = std::mem::take(&mut self.case.disputes);
        for &entry in &differences {
            if disputes.len() < MAX_DISPUTES && disputes.iter().all(|it| it.entry != entry) {
                disputes.push(Dispute { entry, is_accused: false, is_audited: false });
            }
        }
        let mut is_wrong = false;
        disputes.retain_mut(|dispute| {
            let Dispute { entry, is_audited, .. } = *dispute;
            match self.audit_at(entry.at, self.bulletins(jury)) {
                Some(audit) if audit == entry.digest => {
                    self.own.audits.remember(entry);
                    return false;
                }
                // Its own log has the last word, if it can be read.
                Some(_) => (dispute.is_accused, is_wrong) = (true, is_wrong || is_audited),
                None => {
                    let witnesses = self.witnesses_against(entry, jury);
                    dispute.is_accused |= witnesses >= if is_audited { 1 } else { 2 };
                    is_wrong |= is_audited && witnesses >= 2;
                    dispute.is_accused |= self.is_alone_against_its_log(entry, jury);
                }
            }
            dispute.is_accused || !is_audited || differences.contains(&entry)
        });
        self.case.disputes = disputes;
        match self.case.disputes.iter().any(|it| it.is_accused) {
            _ if is_wrong => StoreHealth::Wrong,
            true => StoreHealth::Suspect,
            false => StoreHealth::Sound,
        }
    }

    /// Whether its own audit contradicts `entry`, and no other store is left that could settle that.
    fn is_alone_against_its_log(&self, entry: Entry, jury: &Jury) -> bool {
        let mut originals = self.bulletins(jury).filter(|it| it.is_original_at(entry.at));
        self.own.audits.find(entry.at).is_some_and(|audit| audit != entry.digest)
            && originals.all(|it| it.changes.find(entry.at).is_none())
    }

    /// The last of its digests that differ from another node's, and that no audit has upheld.
    fn differences<'a>(&self, others: impl Iterator<Item = &'a DigestReport>) -> Vec<Entry> {
        let lists = others.flat_map(|other| [&other.changes, &other.audits]);
        let differing = lists.flat_map(|list| self.own.changes.differences(list).take(ANNOUNCED));
        differing.filter(|it| self.own.audits.find(it.at) != Some(it.digest)).collect()
    }

    /// What an audit has found at `at`, if a second calculation gave that too. Its own comes first.
    fn audit_at<'a>(
        &'a self,
        at: LogId,
        others: impl Iterator<Item = &'a DigestReport> + Clone,
    ) -> Option<Digest> {
        let all = || [&self.own].into_iter().chain(others.clone());
        let found = || all().flat_map(|it| [it.audits.find(at), it.changes.find(at)]).flatten();
        let mut audits = all().filter_map(|it| it.audits.find(at));
        audits.find(|audit| found().filter(|digest| digest == audit).count() >= 2)
    }

    /// How many nodes have the primary's digest, unless this one has it too. A primary has no better
    /// claim than others to what it only replayed, so there two that agree count against it alone.
    /// Those that have been stopped do not: it may have run those writes before it was elected again.
    fn witnesses_against(&self, entry: Entry, jury: &Jury) -> usize {
        if jury.primary == Some(jury.me) && entry.after < self.ran_after {
            let originals = self.bulletins(jury).filter(|it| it.is_original_at(entry.at));
            let votes: Vec<_> = originals
                .filter_map(|it| Some((it.changes.find(entry.at)?, it.is_witness)))
                .collect();
            let witnesses = votes.iter().filter(|(_, is_witness)| *is_witness).count();
            let is_outvoted = |first| first != entry.digest && votes.iter().all(|it| it.0 == first);
            return if witnesses >= 2 && is_outvoted(votes[0].0) { witnesses } else { 0 };
        }
        let primary = self.primary(jury).and_then(|it| it.changes.find(entry.at));
        let Some(primary) = primary.filter(|digest| *digest != entry.digest) else { return 0 };
        let originals = self.bulletins(jury).filter(|it| it.is_original_at(entry.at));
        originals.filter(|it| it.changes.find(entry.at) == Some(primary)).count().max(1)
    }
}
