//! The outline of a log: where it starts and where each epoch in it ends.

use std::fmt;

use abreast_log::{Epoch, EpochId, Mark, Position};
use serde::{Deserialize, Serialize};

/// Names a record of one history. Two logs that hold the same one are the same up to it, because one
/// process writes all the records of an epoch. Of two logs, the one whose last record is higher is better.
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

/// Names a record among all histories. Two that have parted use the same epochs and positions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// Its name within its own history.
    pub id: LogId,
    /// The id of its epoch.
    pub epoch_id: EpochId,
}

impl From<Mark> for Stamp {
    fn from(mark: Mark) -> Self {
        Self { id: mark.into(), epoch_id: mark.epoch_id }
    }
}

impl Stamp {
    pub(crate) fn shares_epoch_with(self, other: Self) -> bool {
        (self.id.epoch, self.epoch_id) == (other.id.epoch, other.epoch_id)
    }

    fn at(self, position: Position) -> Self {
        Self { id: LogId { position, ..self.id }, ..self }
    }
}

/// Enough of a log to tell where it parts from another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The record before the first that the log still holds.
    start: Stamp,
    /// The last record of each epoch after `start`. Epochs and positions both rise.
    ends: Vec<Stamp>,
}

impl History {
    /// An empty log that continues after `start`: the default for a new one, and otherwise the end
    /// of the last batch that was trimmed, or the checkpoint's mark.
    pub fn new(start: Stamp) -> Self {
        Self { start, ends: Vec::new() }
    }

    /// Extends the log through `end`, with records of `end`'s epoch. Call it for each batch, or
    /// for the last of each epoch.
    pub fn push(&mut self, end: Stamp) {
        assert!(self.may_go_on_to(end), "{end:?} after {:?}", self.last());
        self.ends.pop_if(|last| last.shares_epoch_with(end));
        self.ends.push(end);
    }

    pub(crate) fn may_go_on_to(&self, end: Stamp) -> bool {
        let last = self.last();
        end.id.position > last.id.position
            && (end.id.epoch > last.id.epoch || end.shares_epoch_with(last))
    }

    /// The record before the first.
    pub fn start(&self) -> LogId {
        self.start.id
    }

    /// The last record.
    pub fn end(&self) -> LogId {
        self.last().id
    }

    fn last(&self) -> Stamp {
        self.ends.last().copied().unwrap_or(self.start)
    }

    /// The start and the end of each epoch, oldest first.
    pub(crate) fn points(&self) -> impl DoubleEndedIterator<Item = Stamp> {
        std::iter::once(self.start).chain(self.ends.iter().copied())
    }

    /// The record at `position`, unless that is before the start or after the end.
    pub(crate) fn stamp_at(&self, position: Position) -> Option<Stamp> {
        if position <= self.start.id.position {
            return (position == self.start.id.position).then_some(self.start);
        }
        let index = self.ends.partition_point(|end| end.id.position < position);
        Some(self.ends.get(index)?.at(position))
    }

    pub(crate) fn id_at(&self, position: Position) -> Option<LogId> {
        self.stamp_at(position).map(|stamp| stamp.id)
    }

    pub(crate) fn contains(&self, id: LogId) -> bool {
        self.id_at(id.position) == Some(id)
    }

    /// The last position that both logs hold, or start from, and agree on.
    pub(crate) fn common_end(&self, other: &Self) -> Option<Position> {
        let position = self.points().rev().find_map(|ours| {
            let found = other.ends.binary_search_by_key(&ours.id.epoch, |end| end.id.epoch);
            let theirs = found.map_or(other.start, |index| other.ends[index]);
            theirs.shares_epoch_with(ours).then(|| ours.id.position.min(theirs.id.position))
        })?;
        (position >= self.start().position.max(other.start().position)).then_some(position)
    }

    /// What the log itself shows to be committed: a leader appends a second record only once its
    /// first is.
    pub(crate) fn surely_committed(&self) -> Position {
        let firsts = self.points().map(|before| before.id.position.next());
        let is_followed = |(first, end): &(Position, &Stamp)| {
            *first < end.id.position && !end.shares_epoch_with(self.start)
        };
        firsts.zip(&self.ends).filter(is_followed).last().map_or(Position::ZERO, |(first, _)| first)
    }

    /// The position of the last record that is not of `epoch`, as far as the log tells.
    pub(crate) fn end_without(&self, epoch: Option<Epoch>) -> Position {
        let last = self.points().rfind(|point| Some(point.id.epoch) != epoch);
        last.map_or(Position::ZERO, |last| last.id.position)
    }

    /// The log as it would be if nothing had been trimmed, for [`Self::common_end`] alone. `floors`
    /// tell of the epochs before its start, if it has one of theirs. Any others are left out.
    pub(crate) fn untrimmed(&self, floors: &[Stamp]) -> Self {
        let is_held = |floor: &Stamp| self.points().any(|point| point.shares_epoch_with(*floor));
        let floors = &floors[..floors.iter().position(is_held).map_or(0, |held| held + 1)];
        let earlier = floors.iter().enumerate().filter_map(|(index, floor)| {
            let later = floors[index + 1..].iter().map(|later| later.id.position);
            let next = later.fold(self.start().position, Position::min);
            let is_trimmed = floor.id.epoch < self.start().epoch && floor.id.position < next;
            is_trimmed.then(|| floor.at(Position(next.0 - 1)))
        });
        let mut whole = Self::default();
        for end in earlier.chain(self.points()) {
            if whole.may_go_on_to(end) {
                whole.push(end);
            }
        }
        whole
    }

    /// The log as it would be if all but its newest `epochs` had been trimmed.
    pub(crate) fn newest(&self, epochs: usize) -> Self {
        let (older, newest) = self.ends.split_at(self.ends.len().saturating_sub(epochs));
        Self { start: older.last().copied().unwrap_or(self.start), ends: newest.to_vec() }
    }

    /// Drops everything after `position`.
    pub(crate) fn cut(&mut self, position: Position) {
        let end = self.stamp_at(position).expect("a cut falls within the log");
        self.ends.retain(|kept| kept.id.position < position);
        if end != self.start {
            self.ends.push(end);
        }
    }

    /// Drops everything through `position`.
    pub(crate) fn trim(&mut self, position: Position) {
        if let Some(start) = self.stamp_at(position) {
            self.start = start;
            self.ends.retain(|kept| kept.id.position > position);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Epoch 102 stands for epoch 2 of another history.
    fn stamp(&(epoch, position): &(u64, u64)) -> Stamp {
        let id = LogId { epoch: Epoch(epoch % 100), position: Position(position) };
        Stamp { id, epoch_id: EpochId(epoch) }
    }

    /// A log from `(epoch, position)` pairs, the first of which is its start.
    fn log(points: &[(u64, u64)]) -> History {
        let mut ids = points.iter().map(stamp);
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
            (log(&[(0, 0), (1, 8), (103, 30)]), Some(8)),
            (log(&[(103, 12), (103, 25)]), None),
        ];
        for (theirs, expected) in cases {
            assert_eq!(ours.common_end(&theirs), expected.map(Position), "{theirs:?}");
            assert_eq!(theirs.common_end(&ours), expected.map(Position), "{theirs:?}");
        }
    }

    #[test]
    fn the_newest_epochs_give_the_same_common_end_or_none() {
        let ours = log(&[(0, 0), (1, 10), (2, 20), (4, 30), (6, 40)]);
        let common = |points| log(points).common_end(&ours.newest(2)).map(|end| end.0);
        assert_eq!(common(&[(0, 0), (1, 10), (2, 20), (4, 25), (5, 50)]), Some(25));
        assert_eq!(common(&[(0, 0), (1, 10), (2, 20), (3, 50)]), Some(20));
        assert_eq!(common(&[(0, 0), (1, 10), (2, 15), (3, 50)]), None);
        assert_eq!(ours.newest(4), ours);
    }

    #[test]
    fn a_second_record_of_an_epoch_shows_that_its_first_is_committed() {
        let shown = |points| log(points).surely_committed().0;
        assert_eq!(shown(&[(0, 0), (1, 9), (2, 11), (3, 12)]), 10);
        assert_eq!(shown(&[(0, 0), (1, 9), (2, 10)]), 1);
        assert_eq!(shown(&[(1, 4), (1, 9), (2, 10)]), 0);
    }

    #[test]
    fn floors_tell_what_was_trimmed_only_if_they_are_of_the_same_history() {
        let floors = [(1, 1), (2, 50), (3, 20), (4, 60), (5, 70)].each_ref().map(stamp);
        let untrimmed = |points| log(points).untrimmed(&floors);
        assert_eq!(untrimmed(&[(4, 65), (4, 99)]), log(&[(0, 0), (1, 19), (3, 59), (4, 99)]));
        assert_eq!(untrimmed(&[(104, 65), (104, 99)]), log(&[(0, 0), (104, 99)]));
        assert_eq!(untrimmed(&[(0, 0), (1, 99)]), log(&[(0, 0), (1, 99)]));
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
