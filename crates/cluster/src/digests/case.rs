//! What a node must not forget of its digests in a restart.

use abreast_log::{Position, Slice};
use abreast_replication::LogId;
use serde::{Deserialize, Serialize};

use super::Ruling;
use super::disputes::Dispute;
use super::report::Entry;

/// It is saved with the store, and so begins afresh when that is replaced. Change digests are not
/// here, but in the checkpoints.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Case {
    /// An operator has judged the store, and change digests up to here do not count.
    pub(super) overruled: Position,
    /// The last that it has been judged under, or that did not pass it over.
    pub(super) ruling: Ruling,
    /// The node is suspect only for reasons that can pass, and then goes on by itself.
    pub(super) is_provisional: bool,
    pub(super) disputes: Vec<Dispute>,
    /// Its last state digests.
    pub(super) states: Vec<Entry>,
    /// Those of them that have won their vote.
    pub(super) won: Vec<LogId>,
    /// The keys whose last vote it has lost, and where each vote was.
    pub(super) lost: Vec<(Position, Slice)>,
}

impl Case {
    /// False of one that was damaged before it had a checksum, as far as that shows.
    pub(crate) fn is_possible(&self) -> bool {
        self.ruling.is_possible()
    }

    /// A vote on some keys takes the place of every earlier one on them.
    pub(super) fn note_vote(&mut self, position: Position, slice: Slice, has_lost: bool) {
        let what_is_left = |(at, old): (Position, Slice)| {
            let hole = if at <= position { slice } else { Slice { start: 0, end: 0 } };
            let before = Slice { end: old.end.min(hole.start), ..old };
            [(at, before), (at, Slice { start: old.start.max(hole.end), ..old })]
        };
        let left = std::mem::take(&mut self.lost).into_iter().flat_map(what_is_left);
        self.lost = left.filter(|(_, it)| it.start < it.end).collect();
        self.lost.extend(has_lost.then_some((position, slice)));
    }
}
