//! Where a store came from. A copy has its source's faults, so it is no witness for its source.

use abreast_log::Position;
use abreast_replication::Name;
use serde::{Deserialize, Serialize};

/// Older ancestors are forgotten.
const MAX_GENERATIONS: usize = 32;

/// A store's ancestors, oldest first, and then the store itself. Each was copied from the one
/// before. The first began empty and replayed the log, or was restored from an archive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lineage(Vec<Generation>);

/// Random. A store keeps it across restarts, and a copy has another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct StoreId(u64);

/// Random. It names one [verdict](super::Verdict).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VerdictId(pub(super) u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Generation {
    id: StoreId,
    member: Name,
    /// The checkpoint that it began from.
    since: Position,
    /// The verdict that condemned the store which it replaced, and admitted its source.
    verdict: Option<VerdictId>,
}

impl Lineage {
    /// Of a store that is no other member's copy.
    pub(crate) fn root(member: Name) -> Self {
        Self::default().copied_to(member, Position::ZERO, None)
    }

    /// Of the copy that `member` takes of this store's checkpoint at `since`.
    pub(crate) fn copied_to(
        &self,
        member: Name,
        since: Position,
        verdict: Option<VerdictId>,
    ) -> Self {
        let ancestors = &self.0[self.0.len().saturating_sub(MAX_GENERATIONS - 1)..];
        let copy = Generation { id: StoreId(rand::random()), member, since, verdict };
        Self([ancestors, &[copy]].concat())
    }

    pub(super) fn store(&self) -> Option<StoreId> {
        Some(self.0.last()?.id)
    }

    /// The checkpoint that this store began from.
    pub(super) fn since(&self) -> Position {
        self.0.last().map_or(Position::ZERO, |store| store.since)
    }

    /// Whether this store, or an ancestor, replaced a store that `verdict` had condemned.
    pub(super) fn was_repaired_under(&self, verdict: VerdictId) -> bool {
        self.0.iter().any(|generation| generation.verdict == Some(verdict))
    }

    /// The member that this store was copied from, and at which position.
    pub(crate) fn source(&self) -> Option<(Name, Position)> {
        let [source, copy] = self.0.last_chunk()?;
        Some((source.member, copy.since))
    }

    /// Until which position the two were one store, if they ever were.
    pub(super) fn shared_until(&self, other: &Self) -> Option<Position> {
        let left_at = |lineage: &Self, id| {
            let index = lineage.0.iter().position(|generation| generation.id == id)?;
            Some(lineage.0.get(index + 1).map_or(Position::MAX, |next| next.since))
        };
        self.0.iter().rev().find_map(|it| Some(left_at(self, it.id)?.min(left_at(other, it.id)?)))
    }
}

/// How many independent witnesses there are among stores that agree with each other and differ from
/// all `rivals`: the number of separate faults that it would take for this `side` to be wrong.
///
/// Two stores count once if they were still one after they had parted from every rival, since a
/// single fault in that time would be in both.
pub(crate) fn witnesses(side: &[&Lineage], rivals: &[&Lineage]) -> usize {
    let is_independent = |&(index, store): &(usize, &&Lineage)| {
        let parted = rivals.iter().filter_map(|rival| store.shared_until(rival)).max();
        side[..index].iter().all(|earlier| store.shared_until(earlier) <= parted)
    };
    side.iter().enumerate().filter(is_independent).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_is_a_witness_only_for_what_happened_after_it_was_made() {
        let name = "a".parse().unwrap();
        let [source, other, third] = [(); 3].map(|()| Lineage::root(name));
        let [early, later, last] =
            [10, 20, 30].map(|at| source.copied_to(name, Position(at), None));
        let copy_of_copy = last.copied_to(name, Position(40), None);

        assert_eq!(witnesses(&[&other, &third], &[&source]), 2);
        assert_eq!(witnesses(&[&source, &last, &copy_of_copy], &[&other]), 1);
        assert_eq!(witnesses(&[&early, &later], &[&other]), 1);
        // Their source now differs, so they cannot have got a fault from it.
        assert_eq!(witnesses(&[&early, &later], &[&source, &last]), 2);
        assert_eq!(witnesses(&[&source, &last], &[&early, &later]), 1);
        // A folder that was copied by hand.
        assert_eq!(witnesses(&[&other, &other], &[&source]), 1);
    }
}
