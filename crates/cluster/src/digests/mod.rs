//! Anti-entropy: nodes compare digests of their stores, and each judges its own.
//!
//! There are two kinds of digest, and they prove different things.
//!
//! A **change digest** covers what was written since the last checkpoint. It follows from the log
//! alone, whatever the store held. So where they differ, [the log shows](disputes) which node is
//! *wrong*, and that one is rebuilt.
//!
//! A **state digest** covers all that the store holds in one slice of the keys. The *scrub* takes
//! one slice after another, for ever. The log that made that state is long gone, so a difference
//! never shows who is wrong, and nobody is rebuilt without an operator. A vote only decides who
//! goes on serving meanwhile: the side with the most [independent witnesses](lineage), and failing
//! a clear winner, the primary's. The others are suspect, the primary too if it has lost. The
//! operator's [verdict] then says which stores the others may be rebuilt from.
//!
//! State digests are of a store's files. A node whose cache differs from those is suspect until it
//! is restarted or rebuilt.
//!
//! A side wins clearly if it has more independent votes than any other would have with all the nodes that
//! did not vote. A backup that has lost returns to service by itself if it then wins that vote, or later
//! ones on the same keys. A suspect node that has the only copy of writes which are no longer in its log
//! makes elections fail, until a node with a good copy is back.

mod case;
mod coverage;
mod disputes;
mod likeness;
mod lineage;
mod report;
mod ruling;
mod verdict;

use std::collections::HashMap;

use abreast_log::{Position, Slice};
use abreast_replication::{LogId, Name, StoreHealth};
use abreast_store::{Checkpoint, Digest};
use serde::{Deserialize, Serialize};

pub(crate) use self::case::Case;
pub(crate) use self::coverage::Coverage;
pub use self::coverage::{Pass, ScrubProgress};
pub(crate) use self::lineage::Lineage;
pub(crate) use self::report::DigestReport;
use self::report::{Entry, List};
pub(crate) use self::ruling::Ruling;
pub(crate) use self::verdict::Verdict;

/// How a member's last digests compare with the primary's. [`ScrubProgress`] says how much of its
/// store they have covered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DigestCheck {
    /// They have no position in common, or there is no primary. This is not a pass.
    Unknown,
    /// They agree wherever they can be compared, and last here.
    Agrees(Position),
    /// They differ, and first here.
    Differs(Position),
}

/// The members whose digests a node is judged by.
#[derive(Debug)]
pub(crate) struct Jury {
    pub(crate) me: Name,
    /// Every member but the node itself, reachable or not.
    pub(crate) others: Vec<Name>,
    /// The primary, if there is one and its store is sound. It may be the node itself.
    pub(crate) primary: Option<Name>,
}

#[derive(Debug, Default)]
pub(crate) struct Digests {
    pub(crate) own: DigestReport,
    /// One for each member that has been heard from.
    others: HashMap<Name, DigestReport>,
    case: Case,
    /// The case as it was last saved, or None if that failed.
    saved: Option<Case>,
    /// The checkpoint that the store was opened with, until it begins to serve.
    opened: Position,
    /// The store was opened with a checkpoint. One that an earlier build wrote comes with no digest.
    had_checkpoint: bool,
    /// Where the log ended when it was last elected. It only replayed what came before.
    ran_after: Position,
    /// The votes that it was losing when they were last counted.
    losses: Vec<LogId>,
    /// The change digests on which it was [outvoted](Self::is_outvoted) when that was last asked.
    outvoted: Vec<Entry>,
    /// The last of its change digests that has [matched](Self::is_matched).
    matched: Position,
    coverage: Coverage,
    /// The last of its state digests that `coverage` has.
    covered: Position,
}

impl Digests {
    /// Starts afresh, with a store that has just been opened at `end`, and its `earlier` checkpoints.
    pub(crate) fn begin(
        &mut self,
        lineage: Lineage,
        coverage: Coverage,
        case: Case,
        end: Position,
        earlier: &[Checkpoint],
    ) {
        let void = case.overruled;
        let mut own = DigestReport::new(lineage, coverage.progress());
        for &Checkpoint { after, epoch, end, digest } in earlier.iter().filter(|it| it.end > void) {
            own.changes.remember(Entry::of_changes(after, LogId { epoch, position: end }, digest));
        }
        case.disputes.iter().for_each(|dispute| own.changes.remember(dispute.entry));
        case.states.iter().for_each(|entry| own.states.remember(*entry));
        let (matched, covered) = (earlier.first().map_or(void, |it| it.after), own.states.end());
        let (saved, others) = (Some(case.clone()), std::mem::take(&mut self.others));
        let (opened, ran_after, losses) = (own.changes.end(), Position::ZERO, Vec::new());
        // The votes are not saved, and the stores that gave them may be gone.
        let outvoted = case.disputes.iter().map(|dispute| dispute.entry).collect();
        *self = Self {
            own,
            others,
            case,
            saved,
            opened,
            had_checkpoint: end > Position::ZERO,
            ran_after,
            losses,
            outvoted,
            matched,
            coverage,
            covered,
        };
    }

    /// An operator has judged the store, and the digests so far must not overturn that.
    pub(crate) fn overrule(&mut self) {
        let overruled = self.case.overruled.max(self.own.changes.end());
        self.case = Case { overruled, ..self.case_of_copy() };
        let own = DigestReport::new(self.own.lineage.clone(), self.own.scrub);
        self.own.has_wrong_cache = std::mem::replace(&mut self.own, own).has_wrong_cache;
    }

    /// The whole state at `point` has proved right. That says nothing of what came after it, so
    /// the node is left to be [judged](Self::judge) by that.
    pub(crate) fn vindicate(&mut self, point: Position) {
        self.own.forget_through(point);
        self.case.overruled = self.case.overruled.max(point);
        self.case.disputes.retain(|it| it.entry.at.position > point);
        self.case.lost.retain(|(at, _)| *at > point);
        self.case.is_provisional = true;
    }

    /// Whether what the node `me` has heard so far lets it serve. It is asked before each lease and
    /// each renewal of freshness, since the first of those may come before it has been judged.
    pub(crate) fn may_serve(&mut self, me: Name) -> bool {
        let must_wait =
            self.is_passed_over(me) || self.opened > Position::ZERO && self.was_opened_in_dispute();
        if !must_wait {
            self.opened = Position::ZERO;
        }
        !must_wait
    }

    /// The case that a copy of this store begins with. The copy has its digests too, and is judged
    /// by them, since it has the faults that they may show.
    pub(crate) fn case_of_copy(&self) -> Case {
        Case { overruled: self.case.overruled, ruling: self.case.ruling.clone(), ..Case::default() }
    }

    /// The case, if it has changed since it was last taken to be saved, or `anyway`.
    pub(crate) fn take_case(&mut self, anyway: bool) -> Option<Case> {
        self.case.states = self.own.states.latest().collect();
        (anyway || self.saved.as_ref() != Some(&self.case))
            .then(|| self.saved.insert(self.case.clone()).clone())
    }

    /// The case that was taken could not be saved, and is due again.
    pub(crate) fn return_case(&mut self) {
        self.saved = None;
    }

    /// What the others are told. A node that was away for long can still compare what is disputed.
    pub(crate) fn announcement(&self) -> DigestReport {
        let mut bulletin = self.own.latest();
        bulletin.ruling = self.case.ruling.clone();
        self.case.disputes.iter().for_each(|dispute| bulletin.changes.remember(dispute.entry));
        bulletin
    }

    pub(crate) fn elected(&mut self, after: Position) {
        self.ran_after = after;
    }

    pub(crate) fn checkpointed(&mut self, after: Position, at: LogId, digest: Digest) {
        self.own.changes.remember(Entry::of_changes(after, at, digest));
    }

    pub(crate) fn verified(&mut self, at: LogId, digest: Digest) {
        self.scanned(at, Slice::ALL, digest);
        self.own.wholes.remember(Entry::of_state(at, Slice::ALL, digest));
    }

    pub(crate) fn scanned(&mut self, at: LogId, slice: Slice, digest: Digest) {
        self.own.states.remember(Entry::of_state(at, slice, digest));
    }

    pub(crate) fn heard(&mut self, from: Name, bulletin: DigestReport, me: Name) {
        self.others.entry(from).or_default().update(bulletin);
        self.take_up_ruling(me);
    }

    /// The last bulletin of `name`, on the node `me`.
    pub(crate) fn of(&self, name: Name, me: Name) -> Option<&DigestReport> {
        if name == me { Some(&self.own) } else { self.others.get(&name) }
    }

    /// How the digests of `name` compare with those of `reference`, on the node `me`.
    pub(crate) fn check(&self, name: Name, reference: Name, me: Name) -> DigestCheck {
        let both = self.of(name, me).zip(self.of(reference, me));
        let compared: Vec<_> = both.into_iter().flat_map(|(a, b)| a.compare(b)).collect();
        let at = |agree| compared.iter().filter(move |c| c.1 == agree).map(|c| c.0.at.position);
        let differs = at(false).min().map(DigestCheck::Differs);
        differs.or(at(true).max().map(DigestCheck::Agrees)).unwrap_or(DigestCheck::Unknown)
    }

    /// Whether the last `verify` of `odd` showed the `rest` to be alike and unlike it, and no digest
    /// has parted them since, on the node `me`. A slice would not do: they may differ in another.
    pub(crate) fn are_alike_against(&self, rest: &[Name], odd: Name, me: Name) -> bool {
        let Some(last) = self.of(odd, me).and_then(|it| it.wholes.latest().last()) else {
            return false;
        };
        let whole = |name| self.of(name, me)?.wholes.find(last.at);
        let are_alike =
            |a, b| whole(a) == whole(b) && !matches!(self.check(a, b, me), DigestCheck::Differs(_));
        rest.iter().all(|&a| {
            whole(a).is_some_and(|it| it != last.digest) && rest.iter().all(|&b| are_alike(a, b))
        })
    }

    /// What the digests say of this node's store, whose `health` is so far as given.
    pub(crate) fn judge(&mut self, health: StoreHealth, jury: &Jury) -> StoreHealth {
        self.others.retain(|name, _| jury.others.contains(name));
        let (changes, is_passed_over) = (self.judge_changes(jury), self.is_passed_over(jury.me));
        let health = if changes == StoreHealth::Wrong { changes } else { health };
        let is_final = match health {
            StoreHealth::Sound => false,
            StoreHealth::Suspect => !self.case.is_provisional,
            StoreHealth::Wrong => true,
        };
        self.own.is_witness = !is_final && !is_passed_over && changes == StoreHealth::Sound;
        if is_final {
            self.case.is_provisional = false;
            return health;
        }
        self.count_votes(jury);
        self.case.is_provisional = changes != StoreHealth::Sound
            || !self.case.lost.is_empty()
            || self.own.has_wrong_cache
            || is_passed_over;
        if self.case.is_provisional { StoreHealth::Suspect } else { StoreHealth::Sound }
    }

    /// A backup that differs from the primary stops at once. It goes on if it then wins that vote,
    /// or later ones on the same keys.
    fn count_votes(&mut self, jury: &Jury) {
        let won = std::mem::take(&mut self.case.won);
        // If the two differ in what changed, it is for the log to say who is wrong.
        let primary = self.primary(jury).filter(|primary| self.replays_alike(primary));
        let outcome = |entry: Entry| {
            let winner = won.contains(&entry.at).then_some(entry.digest);
            let winner = winner.or_else(|| self.winner(entry.at, jury));
            let has_lost = winner.or_else(|| primary?.states.find(entry.at))? != entry.digest;
            (has_lost || winner.is_some()).then_some((entry, has_lost))
        };
        // A long `verify` is overtaken by many slices. Its loss counts once, or it would undo the
        // wins of those that are no longer among the latest.
        let first = self.own.states.latest().next().map(|entry| entry.at.position);
        let overtaken = self.own.wholes.latest().filter(|entry| Some(entry.at.position) < first);
        let votes: Vec<_> = overtaken.chain(self.own.states.latest()).filter_map(outcome).collect();
        let losses = std::mem::take(&mut self.losses);
        for (Entry { at, slice, .. }, has_lost) in votes {
            if !has_lost || Some(at.position) >= first || !losses.contains(&at) {
                self.case.note_vote(at.position, slice, has_lost);
            }
            if has_lost { self.losses.push(at) } else { self.case.won.push(at) }
        }
    }

    fn replays_alike(&self, other: &DigestReport) -> bool {
        self.own.changes.compare(&other.changes).all(|(_, agree)| agree)
    }

    /// The state digest at `at` that has more independent witnesses than any other could have, even
    /// with every member that has not voted. So the absence of a node never changes the winner.
    fn winner(&self, at: LogId, jury: &Jury) -> Option<Digest> {
        // A backup whose replay went wrong may not have said so yet.
        let votes: Vec<_> = (self.bulletins(jury))
            .filter(|other| other.is_witness && self.replays_alike(other))
            .chain([&self.own])
            .filter_map(|voter| vote(voter, at))
            .collect();
        let silent = jury.others.len() + 1 - votes.len();
        let support = |digest| support(&votes, digest);
        let digests = || votes.iter().map(|(digest, _)| *digest);
        let leader = digests().max_by_key(|digest| support(*digest))?;
        let runner_up = digests().filter(|digest| *digest != leader).map(support).max();
        (support(leader) > runner_up.unwrap_or(0) + silent).then_some(leader)
    }

    /// Whether this node's state digest at `at` is undisputed, or has a witness that is no mere copy.
    /// None if it has no such digest, as after it was [overruled](Self::overrule).
    pub(crate) fn is_corroborated(&self, at: LogId) -> Option<bool> {
        let voters = self.others.values().chain([&self.own]);
        let votes: Vec<_> = voters.filter_map(|voter| vote(voter, at)).collect();
        let is_upheld = |own| votes.iter().all(|vote| vote.0 == own) || support(&votes, own) >= 2;
        self.own.states.find(at).map(is_upheld)
    }

    /// Whether the primary has `entry` in the same `list`, or on the primary whether any backup has.
    fn is_matched(&self, entry: Entry, jury: &Jury, list: fn(&DigestReport) -> &List) -> bool {
        let is_primary = jury.primary.is_some_and(|name| !jury.others.contains(&name));
        let agrees = |other: &DigestReport| {
            other.is_original_at(entry.at) && list(other).find(entry.at) == Some(entry.digest)
        };
        self.primary(jury).is_some_and(agrees) || is_primary && self.bulletins(jury).any(agrees)
    }

    /// Counts the slices that have newly matched. Returns the coverage if that changed it.
    pub(crate) fn update_coverage(&mut self, jury: &Jury, now_ms: u64) -> Option<Coverage> {
        let new = self.own.states.latest().filter(|entry| entry.at.position > self.covered);
        let matched: Vec<_> =
            new.filter(|it| self.is_matched(*it, jury, |of| &of.states)).collect();
        self.covered = matched.last()?.at.position;
        matched.iter().for_each(|entry| self.coverage.add(entry.slice, now_ms));
        self.own.scrub = self.coverage.progress();
        Some(self.coverage.clone())
    }

    /// None on the primary itself.
    fn primary(&self, jury: &Jury) -> Option<&DigestReport> {
        self.others.get(&jury.primary?)
    }

    fn bulletins(&self, jury: &Jury) -> impl Iterator<Item = &DigestReport> + Clone {
        jury.others.iter().filter_map(|name| self.others.get(name))
    }
}

/// A state digest, and where the store that gave it came from.
type Vote<'a> = (Digest, &'a Lineage);

fn vote(voter: &DigestReport, at: LogId) -> Option<Vote<'_>> {
    Some((voter.states.find(at)?, &voter.lineage))
}

/// How many independent witnesses `digest` has among `votes`.
fn support(votes: &[Vote<'_>], digest: Digest) -> usize {
    let voters = |agree| votes.iter().filter(move |vote| (vote.0 == digest) == agree);
    let lineages = |agree| voters(agree).map(|vote| vote.1).collect::<Vec<_>>();
    lineage::witnesses(&lineages(true), &lineages(false))
}

#[cfg(test)]
mod tests;
