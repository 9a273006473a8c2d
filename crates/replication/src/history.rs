//! The outline of a log: where it starts and where each epoch in it ends.

use std::fmt;

use abreast_log::{Epoch, Mark, Position};
use serde::{Deserialize, Serialize};

/// Names a record. Two logs that hold the same one are the same up to it, because one process
/// writes all the records of an epoch. Of two logs, the one whose last record is higher is better.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogId {
    /// Compared first.
    pub epoch: Epoch,
    /// Compared second.
    pub position: Position,
}

impl From<Mark> for LogId {
    fn from(mark: Mark) -> Self {
        Self { epoch: mark.epoch, position: mark.position }
    }
}

impl fmt::Debug for LogId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.position, self.epoch)
    }
}

/// Enough of a log to tell where it parts from another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The record before the first that the log still holds.
    start: LogId,
    /// The last record of each epoch after `start`. Epochs and positions both rise.
    ends: Vec<LogId>,
}

impl History {
    /// An empty log that continues after `start`: the default for a new one, and otherwise the end
    /// of the last batch that was trimmed, or the checkpoint's mark.
    pub fn new(start: LogId) -> Self {
        Self { start, ends: Vec::new() }
    }

    /// Extends the log through `end`, with records of `end`'s epoch. Call it for each batch, or
    /// for the last of each epoch.
    pub fn push(&mut self, end: LogId) {
        let last = self.end();
        assert!(end.position > last.position && end.epoch >= last.epoch, "{end:?} after {last:?}");
        self.ends.pop_if(|last| last.epoch == end.epoch);
        self.ends.push(end);
    }

    /// The record before the first.
    pub fn start(&self) -> LogId {
        self.start
    }

    /// The last record.
    pub fn end(&self) -> LogId {
        self.ends.last().copied().unwrap_or(self.start)
    }

    /// The start and the end of each epoch, oldest first.
    fn points(&self) -> impl DoubleEndedIterator<Item = LogId> {
        std::iter::once(self.start).chain(self.ends.iter().copied())
    }

    /// The record at `position`, unless that is before the start or after the end.
    pub(crate) fn id_at(&self, position: Position) -> Option<LogId> {
        let epoch = self.points().find(|point| point.position >= position)?.epoch;
        (position >= self.start.position).then_some(LogId { epoch, position })
    }

    pub(crate) fn contains(&self, id: LogId) -> bool {
        self.id_at(id.position) == Some(id)
    }

    /// The last position that both logs hold, or start from, and agree on.
    pub(crate) fn common_end(&self, other: &Self) -> Option<Position> {
        let position = self.points().rev().find_map(|ours| {
            let theirs = other.points().rev().find(|theirs| theirs.epoch == ours.epoch)?;
            Some(ours.position.min(theirs.position))
        })?;
        (position >= self.start.position.max(other.start.position)).then_some(position)
    }

    /// Drops everything after `position`.
    pub(crate) fn cut(&mut self, position: Position) {
        let end = self.id_at(position).expect("a cut falls within the log");
        self.ends.retain(|kept| kept.position < position);
        if end != self.start {
            self.ends.push(end);
        }
    }

    /// Drops everything through `position`.
    pub(crate) fn trim(&mut self, position: Position) {
        if let Some(start) = self.id_at(position) {
            self.start = start;
            self.ends.retain(|kept| kept.position > position);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A log from `(epoch, position)` pairs, the first of which is its start.
    fn log(points: &[(u64, u64)]) -> History {
        let mut ids = points.iter().map(|&(e, p)| LogId { epoch: Epoch(e), position: Position(p) });
        let mut history = History::new(ids.next().unwrap());
        ids.for_each(|end| history.push(end));
        history
    }

    #[test]
    fn logs_part_where_their_last_shared_epoch_ends() {
        let ours = log(&[(1, 4), (1, 10), (3, 20)]);
        let cases = [
            (log(&[(0, 0), (1, 7)]), Some(7)),
            (log(&[(0, 0), (1, 15)]), Some(10)),
            (log(&[(0, 0), (1, 8), (2, 30)]), Some(8)),
            (log(&[(3, 12), (3, 25)]), Some(20)),
            (log(&[(0, 0), (1, 4)]), Some(4)),
            (log(&[(0, 0), (1, 3)]), None),
            (log(&[(0, 0)]), None),
            (log(&[(1, 12), (1, 15)]), None),
        ];
        for (theirs, expected) in cases {
            assert_eq!(ours.common_end(&theirs), expected.map(Position), "{theirs:?}");
            assert_eq!(theirs.common_end(&ours), expected.map(Position), "{theirs:?}");
        }
    }

    #[test]
    fn cuts_and_trims_keep_each_position_in_its_epoch() {
        let mut history = log(&[(0, 0), (1, 5), (1, 10), (3, 20)]);
        history.trim(Position(10));
        assert_eq!(history, log(&[(1, 10), (3, 20)]));
        history.cut(Position(11));
        assert_eq!(history, log(&[(1, 10), (3, 11)]));
        history.cut(Position(10));
        assert_eq!(history, log(&[(1, 10)]));
    }
}
