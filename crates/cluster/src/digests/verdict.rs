//! What `abreast trust` has decided, as each node on the wrong side remembers it.
//!
//! The nodes are told one after another, and some may never be. So a backup that has learnt that its
//! store is wrong may still follow a primary whose store is wrong too. The verdict therefore names the
//! trusted stores, and the receiver of a copy checks the source's [`Lineage`] against it.
//!
//! **A store that a verdict has condemned is replaced only by a copy of a trusted store, or of a store
//! that was itself replaced under that verdict.** An older copy of a trusted store does not count,
//! since it may be the very one that went wrong.

use serde::{Deserialize, Serialize};

use super::lineage::{Lineage, StoreId, VerdictId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Verdict {
    pub(crate) id: VerdictId,
    trusted: Vec<StoreId>,
}

impl Verdict {
    pub(crate) fn trusting<'a>(stores: impl IntoIterator<Item = &'a Lineage>) -> Self {
        let trusted = stores.into_iter().filter_map(Lineage::store).collect();
        Self { id: VerdictId(rand::random()), trusted }
    }

    /// Whether a copy of `source` may replace a store that this verdict has condemned.
    pub(crate) fn admits(&self, source: &Lineage) -> bool {
        source.store().is_some_and(|store| self.trusted.contains(&store))
            || source.was_repaired_under(self.id)
    }
}

#[cfg(test)]
mod tests {
    use abreast_log::Position;

    use super::*;

    #[test]
    fn only_trusted_stores_and_the_copies_made_under_the_verdict_are_admitted() {
        let name = "a".parse().unwrap();
        let copy = |source: &Lineage, verdict| source.copied_to(name, Position(1), verdict);
        let source = Lineage::root(name);
        let trusted = copy(&source, None);
        let older_copy = copy(&trusted, Some(Verdict::trusting([&trusted]).id));
        let verdict = Verdict::trusting([&trusted]);
        let repaired = copy(&trusted, Some(verdict.id));

        assert!([&trusted, &repaired, &copy(&repaired, None)].iter().all(|it| verdict.admits(it)));
        assert!(![&source, &older_copy, &Lineage::root(name)].iter().any(|it| verdict.admits(it)));
    }
}
