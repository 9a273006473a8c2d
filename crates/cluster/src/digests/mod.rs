//! Anti-entropy: nodes compare digests of their stores, and each judges its own.
//!
//! There are two kinds of digest, and they prove different things.
//!
//! A **change digest** covers what was written since the last checkpoint. It follows from the log
//! alone, whatever the store held. A backup whose digest differs from the primary's is *suspect*.
//! Backups that agree with each other prove nothing, since they share replay's bugs. But if another
//! backup agrees with the primary, then running the commands and replaying their log both gave that
//! digest. So the log shows that the node that differs is *wrong*, and it is rebuilt.
//!
//! A **state digest** covers all that the store holds in one slice of the keys. The *scrub* takes
//! one slice after another, for ever. The log that made that state is long gone, so a difference
//! never shows who is wrong, and nobody is rebuilt without an operator. A vote only decides who
//! goes on serving meanwhile: the side with the most [independent witnesses](lineage), and failing
//! a clear winner, the primary's. The others are suspect, the primary too if it has lost. The
//! operator's [verdict] then says which stores the others may be rebuilt from.

mod bulletin;
mod coverage;
mod lineage;
mod verdict;

use std::collections::{BTreeSet, HashMap};

use abreast_log::{Position, Slice};
use abreast_replication::{LogId, Name, StoreHealth};
use abreast_store::Digest;
use serde::{Deserialize, Serialize};

pub(crate) use self::bulletin::Bulletin;
use self::bulletin::Entry;
pub(crate) use self::coverage::Coverage;
pub use self::coverage::{Pass, ScrubProgress};
pub(crate) use self::lineage::Lineage;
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
    /// Every member but the node itself, reachable or not.
    pub(crate) others: Vec<Name>,
    /// The primary, if there is one and its store is sound. It may be the node itself.
    pub(crate) primary: Option<Name>,
}

#[derive(Debug, Default)]
pub(crate) struct Digests {
    pub(crate) own: Bulletin,
    /// One for each member that has been heard from.
    others: HashMap<Name, Bulletin>,
    /// The votes that this node is losing, if they are the only reason that it is suspect.
    lost_votes: BTreeSet<LogId>,
    coverage: Coverage,
    /// The last of its state digests that `coverage` has.
    covered: Position,
}

impl Digests {
    /// Starts afresh, with a store that has just been opened.
    pub(crate) fn begin(&mut self, lineage: Lineage, coverage: Coverage) {
        let own = Bulletin::new(lineage, coverage.progress());
        *self = Self { own, coverage, others: std::mem::take(&mut self.others), ..Self::default() };
    }

    /// An operator has judged the store, and the digests so far must not overturn that.
    pub(crate) fn overrule(&mut self) {
        self.begin(self.own.lineage.clone(), self.coverage.clone());
    }

    pub(crate) fn checkpointed(&mut self, at: LogId, digest: Digest) {
        self.own.changes.remember(Entry { at, slice: Slice::ALL, digest });
    }

    pub(crate) fn verified(&mut self, at: LogId, digest: Digest) {
        self.scanned(at, Slice::ALL, digest);
        self.own.wholes.remember(Entry { at, slice: Slice::ALL, digest });
    }

    pub(crate) fn scanned(&mut self, at: LogId, slice: Slice, digest: Digest) {
        self.own.states.remember(Entry { at, slice, digest });
    }

    pub(crate) fn heard(&mut self, from: Name, bulletin: Bulletin) {
        self.others.entry(from).or_default().update(bulletin);
    }

    /// The last bulletin of `name`, on the node `me`.
    pub(crate) fn of(&self, name: Name, me: Name) -> Option<&Bulletin> {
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

    /// What the digests say of this node's store, whose `health` is so far as given.
    pub(crate) fn judge(&mut self, health: StoreHealth, jury: &Jury) -> StoreHealth {
        let faulted = match (health, self.judge_changes(jury)) {
            (StoreHealth::Wrong, _) | (_, StoreHealth::Wrong) => Some(StoreHealth::Wrong),
            (_, StoreHealth::Suspect) => Some(StoreHealth::Suspect),
            (StoreHealth::Suspect, _) if self.lost_votes.is_empty() => Some(StoreHealth::Suspect),
            _ => None,
        };
        self.own.is_witness = faulted.is_none();
        if let Some(verdict) = faulted {
            self.lost_votes.clear();
            return verdict;
        }
        // A backup that differs from the primary stops at once, and goes on if it then wins.
        for Entry { at, digest, .. } in self.own.states.latest() {
            if self.bulletins(jury).filter_map(|it| it.states.find(at)).all(|it| it == digest) {
                continue;
            }
            let winner = self.winner(at, jury);
            let reference = winner.or_else(|| self.primary(jury)?.states.find(at));
            if reference.is_some_and(|reference| reference != digest) {
                self.lost_votes.insert(at);
            } else if winner.is_some() {
                self.lost_votes.remove(&at);
            }
        }
        if self.lost_votes.is_empty() { StoreHealth::Sound } else { StoreHealth::Suspect }
    }

    fn judge_changes(&self, jury: &Jury) -> StoreHealth {
        let Some(primary) = self.primary(jury) else { return StoreHealth::Sound };
        let compared = self.own.changes.compare(&primary.changes);
        let mut differences = compared.filter(|(_, agree)| !agree).peekable();
        let is_witnessed = |(Entry { at, .. }, _)| {
            let backups = jury.others.iter().filter(|name| Some(**name) != jury.primary);
            let mut backups = backups.filter_map(|name| self.others.get(name));
            backups.any(|backup| backup.changes.find(at) == primary.changes.find(at))
        };
        match differences.peek() {
            None => StoreHealth::Sound,
            Some(_) => match differences.any(is_witnessed) {
                true => StoreHealth::Wrong,
                false => StoreHealth::Suspect,
            },
        }
    }

    /// The state digest at `at` that has more independent witnesses than any other could have, even
    /// with every member that has not voted. So the absence of a node never changes the winner.
    fn winner(&self, at: LogId, jury: &Jury) -> Option<Digest> {
        // A backup whose replay went wrong may not have said so yet.
        let replays_alike =
            |other: &Bulletin| self.own.changes.compare(&other.changes).all(|(_, agree)| agree);
        let votes: Vec<_> = (self.bulletins(jury))
            .filter(|other| other.is_witness && replays_alike(other))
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
    pub(crate) fn is_corroborated(&self, at: LogId) -> bool {
        let voters = self.others.values().chain([&self.own]);
        let votes: Vec<_> = voters.filter_map(|voter| vote(voter, at)).collect();
        let is_upheld = |own| votes.iter().all(|vote| vote.0 == own) || support(&votes, own) >= 2;
        self.own.states.find(at).is_some_and(is_upheld)
    }

    /// Counts the slices that have newly matched: the primary's, or on the primary any backup's.
    /// Returns the coverage if that changed it.
    pub(crate) fn update_coverage(&mut self, jury: &Jury, now_ms: u64) -> Option<Coverage> {
        let is_primary = !jury.others.contains(&jury.primary?);
        let matches = |entry: &Entry| {
            let agrees = |other: &Bulletin| other.states.find(entry.at) == Some(entry.digest);
            self.primary(jury).is_some_and(agrees) || is_primary && self.bulletins(jury).any(agrees)
        };
        let new = self.own.states.latest().filter(|entry| entry.at.position > self.covered);
        let matched: Vec<_> = new.filter(matches).collect();
        self.covered = matched.last()?.at.position;
        matched.iter().for_each(|entry| self.coverage.add(entry.slice, now_ms));
        self.own.scrub = self.coverage.progress();
        Some(self.coverage.clone())
    }

    /// None on the primary itself.
    fn primary(&self, jury: &Jury) -> Option<&Bulletin> {
        self.others.get(&jury.primary?)
    }

    fn bulletins(&self, jury: &Jury) -> impl Iterator<Item = &Bulletin> {
        jury.others.iter().filter_map(|name| self.others.get(name))
    }
}

/// A state digest, and where the store that gave it came from.
type Vote<'a> = (Digest, &'a Lineage);

fn vote(voter: &Bulletin, at: LogId) -> Option<Vote<'_>> {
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
