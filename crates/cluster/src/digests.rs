//! Compares this node's digests with the primary's.
//!
//! Every node tells every other its last few, and each backup judges itself. A backup that differs
//! from the primary is *suspect*. Backups that agree with each other prove nothing, since they share
//! their bugs. But if another backup agrees with the primary, then running the commands and
//! replaying their log both gave that state, and the one that differs is *wrong*.

use std::collections::{HashMap, VecDeque};

use abreast_log::Position;
use abreast_replication::{LogId, Name, StoreHealth};
use abreast_store::Digest;
use serde::{Deserialize, Serialize};

/// How many digests of each kind a node tells the others, and compares. One set of files may
/// end nearly 50 checkpoints at once.
const ANNOUNCED: usize = 64;
/// How many it remembers of each node. One that is further behind than that cannot compare.
const REMEMBERED: usize = 4096;

/// Stands for one store in one process. Its digests say nothing about the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Series(u64);

impl Default for Series {
    fn default() -> Self {
        Self(rand::random())
    }
}

/// In the order of their positions.
type List = VecDeque<(LogId, Digest)>;

/// A node's last digests, oldest first. Each names its epoch too, because after a loss has been
/// accepted a position may be used again.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Bulletin {
    series: Series,
    /// Of what changed before each checkpoint.
    changes: List,
    /// Of the whole state.
    wholes: List,
    /// The last position at which it has begun to digest the whole state.
    pub(crate) verifying: Position,
}

impl Bulletin {
    pub(crate) fn whole_at(&self, position: Position) -> Option<Digest> {
        self.wholes.iter().find(|(at, _)| at.position == position).map(|(_, digest)| *digest)
    }

    /// As much as is announced.
    pub(crate) fn latest(&self) -> Self {
        let latest =
            |list: &List| list.range(list.len().saturating_sub(ANNOUNCED)..).copied().collect();
        Self { changes: latest(&self.changes), wholes: latest(&self.wholes), ..*self }
    }

    fn add(&mut self, later: Self) {
        later.changes.into_iter().for_each(|entry| remember(&mut self.changes, entry));
        later.wholes.into_iter().for_each(|entry| remember(&mut self.wholes, entry));
        self.verifying = later.verifying;
    }

    fn list(&self, is_whole: bool) -> &List {
        if is_whole { &self.wholes } else { &self.changes }
    }

    fn find(&self, (at, is_whole): (LogId, bool)) -> Option<Digest> {
        let list = self.list(is_whole);
        let (found, digest) = list.get(search(list, at.position).ok()?)?;
        (*found == at).then_some(*digest)
    }

    /// The last positions at which both have a digest of one kind, and whether those agree.
    fn compare(&self, other: &Self) -> impl Iterator<Item = ((LogId, bool), bool)> {
        [false, true].into_iter().flat_map(move |is_whole| {
            let reached = other.list(is_whole).back().map(|(at, _)| at.position);
            let own = self.list(is_whole);
            let shared = own.partition_point(|(at, _)| Some(at.position) <= reached);
            own.range(shared.saturating_sub(ANNOUNCED)..shared).filter_map(move |(at, own)| {
                other.find((*at, is_whole)).map(|theirs| ((*at, is_whole), *own == theirs))
            })
        })
    }
}

/// How a member's digests compare with the primary's.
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

#[derive(Debug, Default)]
pub(crate) struct Digests {
    pub(crate) own: Bulletin,
    /// One for each member that has been heard from.
    others: HashMap<Name, Bulletin>,
}

impl Digests {
    pub(crate) fn checkpointed(&mut self, at: LogId, digest: Digest) {
        remember(&mut self.own.changes, (at, digest));
    }

    pub(crate) fn expect_whole(&mut self, position: Position) {
        self.own.verifying = position;
    }

    pub(crate) fn verified(&mut self, at: LogId, digest: Digest) {
        remember(&mut self.own.wholes, (at, digest));
    }

    /// The store that they came from has been replaced.
    pub(crate) fn forget_own(&mut self) {
        self.own = Bulletin::default();
    }

    pub(crate) fn heard(&mut self, from: Name, bulletin: Bulletin) {
        match self.others.get_mut(&from).filter(|known| known.series == bulletin.series) {
            Some(known) => known.add(bulletin),
            None => drop(self.others.insert(from, bulletin)),
        }
    }

    /// The last bulletin of `name`, on the node `me`.
    pub(crate) fn of(&self, name: Name, me: Name) -> Option<&Bulletin> {
        if name == me { Some(&self.own) } else { self.others.get(&name) }
    }

    pub(crate) fn check(&self, name: Name, primary: Name, me: Name) -> DigestCheck {
        let both = self.of(name, me).zip(self.of(primary, me));
        let compared: Vec<_> = both.into_iter().flat_map(|(a, b)| a.compare(b)).collect();
        let at =
            |agree| compared.iter().filter(move |c| c.1 == agree).map(|((at, _), _)| at.position);
        let differs = at(false).min().map(DigestCheck::Differs);
        differs.or(at(true).max().map(DigestCheck::Agrees)).unwrap_or(DigestCheck::Unknown)
    }

    /// What the digests say of this backup's store.
    pub(crate) fn judge(&self, primary: Name) -> StoreHealth {
        let Some(reference) = self.others.get(&primary) else { return StoreHealth::Sound };
        let mut differences = self.own.compare(reference).filter(|(_, agree)| !agree).peekable();
        let is_witnessed = |(key, _)| {
            let mut backups = self.others.iter().filter(|(name, _)| **name != primary);
            backups.any(|(_, other)| other.find(key) == reference.find(key))
        };
        match differences.peek() {
            None => StoreHealth::Sound,
            Some(_) => match differences.any(is_witnessed) {
                true => StoreHealth::Wrong,
                false => StoreHealth::Suspect,
            },
        }
    }
}

fn search(digests: &List, position: Position) -> Result<usize, usize> {
    digests.binary_search_by_key(&position, |(at, _)| at.position)
}

fn remember(digests: &mut List, entry: (LogId, Digest)) {
    if let Err(index) = search(digests, entry.0.position) {
        digests.insert(index, entry);
    }
    if digests.len() > REMEMBERED {
        digests.pop_front();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bulletin(position: u64, digest: u128) -> Bulletin {
        let at = LogId { position: Position(position), ..LogId::default() };
        Bulletin { changes: [(at, Digest(digest))].into(), ..Bulletin::default() }
    }

    #[test]
    fn only_a_backup_that_agrees_with_the_primary_shows_who_is_wrong() {
        let [me, primary, other] = ["a", "b", "c"].map(|name| name.parse::<Name>().unwrap());
        let mut digests = Digests { own: bulletin(5, 1), ..Digests::default() };
        digests.heard(primary, bulletin(6, 2));
        assert_eq!(digests.check(me, primary, me), DigestCheck::Unknown);
        digests.heard(primary, bulletin(5, 2));
        assert_eq!(digests.check(me, primary, me), DigestCheck::Differs(Position(5)));
        digests.heard(other, bulletin(5, 1));
        assert_eq!(digests.judge(primary), StoreHealth::Suspect);
        digests.heard(other, bulletin(5, 2));
        assert_eq!(digests.judge(primary), StoreHealth::Wrong);
        assert_eq!(digests.check(other, primary, me), DigestCheck::Agrees(Position(5)));
    }

    #[test]
    fn a_backup_that_is_far_behind_is_compared_with_what_it_heard_earlier() {
        let [me, primary] = ["a", "b"].map(|name| name.parse::<Name>().unwrap());
        let mut digests = Digests { own: bulletin(5, 5), ..Digests::default() };
        let mut ahead = Digests::default();
        for position in 1..1000 {
            let at = LogId { position: Position(position), ..LogId::default() };
            ahead.checkpointed(at, Digest(position.into()));
            digests.heard(primary, ahead.own.latest());
        }
        assert_eq!(digests.check(me, primary, me), DigestCheck::Agrees(Position(5)));
        ahead.heard(me, bulletin(6, 0));
        assert_eq!(ahead.check(me, primary, primary), DigestCheck::Differs(Position(6)));

        ahead.forget_own();
        digests.heard(primary, ahead.own.latest());
        assert_eq!(digests.check(me, primary, me), DigestCheck::Unknown);
    }
}
