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

/// How many digests of each kind a node remembers. One that is further behind cannot compare.
const REMEMBERED: usize = 32;

/// A node's last digests, oldest first. Each names its epoch too, because after a loss has been
/// accepted a position may be used again.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Bulletin {
    /// Of what changed before each checkpoint.
    changes: VecDeque<(LogId, Digest)>,
    /// Of the whole state.
    wholes: VecDeque<(LogId, Digest)>,
    /// The last position at which it has begun to digest the whole state.
    pub(crate) verifying: Position,
}

impl Bulletin {
    pub(crate) fn whole_at(&self, position: Position) -> Option<Digest> {
        self.wholes.iter().find(|(at, _)| at.position == position).map(|(_, digest)| *digest)
    }

    /// Each digest, under a key that only comparable ones share.
    fn entries(&self) -> impl Iterator<Item = ((LogId, bool), Digest)> {
        let changes = self.changes.iter().map(|(at, digest)| ((*at, false), *digest));
        changes.chain(self.wholes.iter().map(|(at, digest)| ((*at, true), *digest)))
    }

    /// Each position at which both have a digest of one kind, and whether those agree.
    fn compare(&self, other: &Self) -> impl Iterator<Item = ((LogId, bool), bool)> {
        self.entries().filter_map(|(key, own)| {
            other.entries().find(|(at, _)| *at == key).map(|(_, theirs)| (key, own == theirs))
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
        self.others.insert(from, bulletin);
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
            backups.any(|(_, other)| other.compare(reference).any(|found| found == (key, true)))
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

fn remember(digests: &mut VecDeque<(LogId, Digest)>, entry: (LogId, Digest)) {
    if digests.len() == REMEMBERED {
        digests.pop_front();
    }
    digests.push_back(entry);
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
}
