//! Which stores `abreast trust` may take for right without comparing them anew.
//!
//! That two stores are not known to differ says little: one may be behind, or have missed the digest
//! that matters. **A store is like the trusted one only if it has shown the same digest wherever any
//! two stores differ.** No node can be sure where that is, since restarts, rebuilds and the scrub
//! make all of them forget. So the two must have matched on every key, and no earlier than the last
//! digest of it that any store is known to have given. A history that is too short shows nothing.

use abreast_log::{Position, Slice};
use abreast_replication::Name;

use super::report::Entry;
use super::{DigestReport, Digests};

impl Digests {
    /// Whether `name` has shown that it is like `trusted`, on the node `me`. The digests that some of
    /// the `stopped` members lost by may be forgotten. Then it must be no closer kin to them.
    pub(crate) fn is_shown_alike(
        &self,
        name: Name,
        trusted: Name,
        stopped: &[Name],
        me: Name,
    ) -> bool {
        let Some((own, right)) = self.of(name, me).zip(self.of(trusted, me)) else { return false };
        let matched = last_matches(own, right);
        let is_covered = |entry| covers(&matched, entry);
        let has_same_changes = |entry: Entry| {
            own.changes.find(entry.at).is_some_and(|it| right.changes.find(entry.at) == Some(it))
        };
        let all = || self.others.values().chain([&self.own]);
        let mut pairs = all().flat_map(|a| all().map(move |b| (a, b)));
        let is_alike_where_known = pairs.all(|(a, b)| {
            state_differences(a, b).all(is_covered)
                && a.changes
                    .differences(&b.changes)
                    .all(|it| has_same_changes(it) || is_covered(it))
        });
        let may_share_unknown_fault = |other: &DigestReport| {
            state_differences(other, right).next().is_none()
                && own.lineage.shared_until(&other.lineage)
                    > right.lineage.shared_until(&other.lineage)
        };
        is_alike_where_known
            && !stopped.iter().filter_map(|it| self.of(*it, me)).any(may_share_unknown_fault)
    }

    /// Whether `name` has matched `trusted` on every key, at the last state digest of it that any
    /// store gave up to `point` or at a later one, on the node `me`.
    pub(crate) fn has_matched_until(
        &self,
        point: Position,
        name: Name,
        trusted: Name,
        me: Name,
    ) -> bool {
        let Some((own, right)) = self.of(name, me).zip(self.of(trusted, me)) else { return false };
        let matched = last_matches(own, right);
        let oldest = matched.iter().copied().min().unwrap_or_default();
        let stores = self.others.values().chain([&self.own]);
        let mut later = stores
            .flat_map(|it| [&it.states, &it.wholes])
            .flat_map(|list| list.between(oldest, point));
        oldest > Position::ZERO && later.all(|entry| covers(&matched, entry))
    }
}

/// Whether the keys of `entry` have `matched` at its position or later.
fn covers(matched: &[Position], entry: Entry) -> bool {
    matched[buckets(entry.slice)].iter().all(|at| *at >= entry.at.position)
}

fn state_differences<'a>(a: &'a DigestReport, b: &'a DigestReport) -> impl Iterator<Item = Entry> {
    a.states.differences(&b.states).chain(a.wholes.differences(&b.wholes))
}

/// For each bucket, the last position at which the two had the same state.
fn last_matches(a: &DigestReport, b: &DigestReport) -> Vec<Position> {
    let mut matched = vec![Position::ZERO; Slice::BUCKETS.into()];
    for entry in a.states.matches(&b.states).chain(a.wholes.matches(&b.wholes)) {
        matched[buckets(entry.slice)].iter_mut().for_each(|at| *at = entry.at.position.max(*at));
    }
    matched
}

fn buckets(slice: Slice) -> std::ops::Range<usize> {
    slice.start.into()..slice.end.into()
}
