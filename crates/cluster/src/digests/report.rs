//! What a node tells the others about its store.

use std::collections::VecDeque;

use abreast_log::{Position, Slice};
use abreast_replication::LogId;
use abreast_store::Digest;
use serde::{Deserialize, Serialize};

use super::{Lineage, Ruling, ScrubProgress};

/// How many digests of each kind a node tells the others, and compares. One set of files may
/// end nearly 50 checkpoints at once.
pub(super) const ANNOUNCED: usize = 64;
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

/// A node's last digests, and what they are worth as evidence.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DigestReport {
    series: Series,
    /// Of what changed before each checkpoint.
    pub(super) changes: List,
    /// What the log says of the `changes` that were disputed.
    pub(super) audits: List,
    /// Of the state: the scrub's slices, and all of it for `abreast verify`.
    pub(super) states: List,
    /// Those of `states` that an operator asked for. Any number of slices may overtake one.
    pub(super) wholes: List,
    /// Whether its `states` count in a vote. They do not once anything but a vote has faulted it.
    pub(super) is_witness: bool,
    /// Its memory differs from the files that its `states` are of.
    pub(crate) has_wrong_cache: bool,
    pub(super) ruling: Ruling,
    pub(crate) lineage: Lineage,
    pub(crate) scrub: ScrubProgress,
}

impl DigestReport {
    /// Begins a new series, with no digests.
    pub(super) fn new(lineage: Lineage, scrub: ScrubProgress) -> Self {
        Self { lineage, scrub, ..Self::default() }
    }

    /// Begins a new series, with only the digests that the whole state's at `point` does not cover.
    pub(super) fn forget_through(&mut self, point: Position) {
        self.series = Series::default();
        for list in [&mut self.changes, &mut self.audits] {
            list.0.retain(|entry| entry.at.position > point);
        }
        for list in [&mut self.states, &mut self.wholes] {
            list.0.retain(|entry| entry.at.position >= point);
        }
    }

    pub(crate) fn whole_at(&self, point: LogId) -> Option<Digest> {
        self.wholes.find(point)
    }

    pub(crate) fn last_state(&self) -> Position {
        self.states.end()
    }

    /// Whether this store got to `at` by itself. A digest that came with a copy bears nobody out.
    pub(super) fn is_original_at(&self, at: LogId) -> bool {
        at.position > self.lineage.since()
    }

    /// As much as is announced.
    pub(crate) fn latest(&self) -> Self {
        let latest = |list: &List| List(list.latest().collect());
        let (changes, states) = (latest(&self.changes), latest(&self.states));
        Self {
            changes,
            states,
            wholes: latest(&self.wholes),
            audits: latest(&self.audits),
            ruling: self.ruling.clone(),
            lineage: self.lineage.clone(),
            ..*self
        }
    }

    /// Takes in the same member's next bulletin.
    pub(super) fn update(&mut self, later: Self) {
        let earlier = std::mem::replace(self, later);
        if earlier.series == self.series {
            let lists = [
                (&mut self.changes, earlier.changes),
                (&mut self.audits, earlier.audits),
                (&mut self.states, earlier.states),
            ];
            for (list, known) in lists {
                let news = std::mem::replace(list, known);
                news.0.into_iter().for_each(|entry| list.remember(entry));
            }
        }
        self.wholes.0.iter().for_each(|entry| self.states.remember(*entry));
    }

    /// Each of the last digests that both have, of either kind, and whether they agree on it.
    pub(super) fn compare(&self, other: &Self) -> impl Iterator<Item = (Entry, bool)> {
        self.changes.compare(&other.changes).chain(self.states.compare(&other.states))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Entry {
    /// It names the epoch too, because after a loss has been accepted a position may be used again.
    pub(super) at: LogId,
    /// The checkpoint before, for a digest of changes.
    pub(super) after: Position,
    pub(super) slice: Slice,
    pub(super) digest: Digest,
}

impl Entry {
    pub(super) fn of_changes(after: Position, at: LogId, digest: Digest) -> Self {
        Self { at, after, slice: Slice::ALL, digest }
    }

    pub(super) fn of_state(at: LogId, slice: Slice, digest: Digest) -> Self {
        Self { at, after: Position::ZERO, slice, digest }
    }
}

/// Digests of one kind, in the order of their positions.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct List(VecDeque<Entry>);

impl List {
    pub(super) fn remember(&mut self, entry: Entry) {
        if let Err(index) = self.search(entry.at.position) {
            self.0.insert(index, entry);
        }
        if self.0.len() > REMEMBERED {
            self.0.pop_front();
        }
    }

    pub(super) fn latest(&self) -> impl Iterator<Item = Entry> {
        self.0.range(self.0.len().saturating_sub(ANNOUNCED)..).copied()
    }

    pub(super) fn between(&self, after: Position, last: Position) -> impl Iterator<Item = Entry> {
        self.0.iter().copied().filter(move |it| after < it.at.position && it.at.position <= last)
    }

    pub(super) fn find(&self, at: LogId) -> Option<Digest> {
        self.at(at.position).filter(|entry| entry.at == at).map(|entry| entry.digest)
    }

    /// Each of the last entries that `other` has too, and whether its digest is the same.
    pub(super) fn compare(&self, other: &Self) -> impl Iterator<Item = (Entry, bool)> {
        let reached = other.0.back().map(|entry| entry.at.position);
        let shared = self.0.partition_point(|entry| Some(entry.at.position) <= reached);
        let entries = self.0.range(shared.saturating_sub(ANNOUNCED)..shared);
        entries.filter_map(|entry| Some((*entry, other.find(entry.at)? == entry.digest)))
    }

    /// All the entries for which `other` has another digest, newest first.
    pub(super) fn differences(&self, other: &Self) -> impl Iterator<Item = Entry> {
        let theirs = other.0.iter().rev();
        theirs.filter_map(|it| {
            self.at(it.at.position)
                .filter(|own| own.at == it.at && own.digest != it.digest)
                .copied()
        })
    }

    /// All the entries that `other` has too.
    pub(super) fn matches(&self, other: &Self) -> impl Iterator<Item = Entry> {
        self.0.iter().copied().filter(|entry| other.find(entry.at) == Some(entry.digest))
    }

    pub(super) fn end(&self) -> Position {
        self.0.back().map_or(Position::ZERO, |entry| entry.at.position)
    }

    fn at(&self, position: Position) -> Option<&Entry> {
        self.0.get(self.search(position).ok()?)
    }

    fn search(&self, position: Position) -> Result<usize, usize> {
        self.0.binary_search_by_key(&position, |entry| entry.at.position)
    }
}

#[cfg(test)]
mod tests {
    use abreast_log::Epoch;

    use super::*;
    use crate::digests::Digests;

    fn id(epoch: u64, position: u64) -> LogId {
        LogId { epoch: Epoch(epoch), position: Position(position) }
    }

    #[test]
    fn another_epochs_record_does_not_stand_in_for_a_point() {
        let mut digests = Digests::default();
        digests.verified(id(2, 7), Digest(1));
        assert_eq!(digests.own.whole_at(id(2, 7)), Some(Digest(1)));
        assert_eq!(digests.own.whole_at(id(1, 7)), None);
    }

    #[test]
    fn a_whole_digest_is_announced_however_many_slices_have_overtaken_it() {
        let (mut digests, mut heard) = (Digests::default(), DigestReport::default());
        (8..1000).for_each(|position| digests.scanned(id(1, position), Slice::ALL, Digest(2)));
        digests.verified(id(1, 7), Digest(1));
        heard.update(digests.own.latest());
        assert_eq!(heard.latest().whole_at(id(1, 7)), Some(Digest(1)));
        assert_eq!(heard.states.find(id(1, 7)), Some(Digest(1)), "it counts as a vote");
    }
}
