//! Whom `abreast trust` has passed over, as the nodes tell each other.
//!
//! The coordinator has that too, as doubts. But it may be down at the time, or lose its value, and
//! it knows nothing of a store that was no member then. A member that hears of a later ruling than
//! its own, which has not judged it, puts itself in doubt.

use abreast_log::Position;
use abreast_replication::Name;
use serde::{Deserialize, Serialize};

use super::Digests;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ruling {
    /// A later ruling has a higher one, and takes the place of all before it.
    number: u64,
    judged: Vec<Name>,
}

impl Ruling {
    /// Every ruling has judged somebody. A note from release 0.3 has no checksum, and may say anything.
    pub(super) fn is_possible(&self) -> bool {
        self.number == 0 || !self.judged.is_empty()
    }

    /// The time of day orders it after any that its maker has not heard of.
    pub(crate) fn next(&self, judged: Vec<Name>, now_ms: u64) -> Self {
        Self { number: now_ms.max(self.number + 1), judged }
    }
}

impl Digests {
    /// The last one that this node has heard of.
    pub(crate) fn last_ruling(&self) -> &Ruling {
        let heard = self.others.values().map(|other| &other.ruling);
        heard.fold(&self.case.ruling, |last, it| if it.number > last.number { it } else { last })
    }

    /// Of this node, or of one that it has heard from.
    pub(crate) fn is_passed_over(&self, name: Name) -> bool {
        let own = self.others.get(&name).map_or(&self.case.ruling, |other| &other.ruling);
        let last = self.last_ruling();
        last.number > own.number && !last.judged.contains(&name)
    }

    /// This store has been judged under `ruling`, or since.
    pub(crate) fn abide_by(&mut self, ruling: Ruling) {
        if ruling.number > self.case.ruling.number {
            self.case.ruling = ruling;
        }
    }

    /// Takes up the last ruling, to pass it on, unless it is about this store. One that has no
    /// checkpoint is not the store that was passed over.
    pub(super) fn take_up_ruling(&mut self, me: Name) {
        let is_empty = !self.had_checkpoint
            && self.case.overruled.max(self.own.changes.end()) == Position::ZERO;
        if is_empty || !self.is_passed_over(me) {
            self.abide_by(self.last_ruling().clone());
        }
    }
}
