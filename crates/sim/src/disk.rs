//! A machine's disk: a log behind a page cache, and a checkpoint.

use abreast_log::{EpochId, Outline, Position};
use abreast_replication::{Config, History, LogId, Seen, Stamp, StoreHealth};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Record {
    /// The first position that it takes up. Only a leap takes more than its own.
    pub(crate) first: Position,
    pub(crate) id: LogId,
    pub(crate) epoch_id: EpochId,
    /// Stands for its contents.
    pub(crate) write: usize,
}

impl Record {
    pub(crate) fn stamp(self) -> Stamp {
        Stamp { id: self.id, epoch_id: self.epoch_id }
    }
}

/// A store: where it stands, and a digest of all that it has replayed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct State {
    pub(crate) id: LogId,
    pub(crate) epoch_id: EpochId,
    pub(crate) digest: u64,
}

impl State {
    pub(crate) fn stamp(self) -> Stamp {
        Stamp { id: self.id, epoch_id: self.epoch_id }
    }

    pub(crate) fn after(self, record: Record) -> Self {
        assert_eq!(record.first, self.id.position.next(), "replay leaves no gap");
        let mixed = (self.digest.rotate_left(23) ^ record.write as u64).wrapping_add(1);
        let digest = mixed.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        Self { id: record.id, epoch_id: record.epoch_id, digest }
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Disk {
    /// The record before the first of `records`.
    pub(crate) start: LogId,
    start_epoch_id: EpochId,
    records: Vec<Record>,
    /// A power cut may take anything after this.
    pub(crate) synced: Position,
    pub(crate) checkpoint: State,
    pub(crate) health: StoreHealth,
    /// The store is wrong, whatever `health` says.
    pub(crate) is_rotten: bool,
    pub(crate) seen: Seen,
    /// The next start will find that these are not the files that its node wrote.
    pub(crate) is_copy: bool,
    /// The next start will find that synced records are missing.
    pub(crate) damaged: bool,
    /// What the log had before it got holes, until the node has all that again, or is trusted.
    pub(crate) loss: Option<Outline>,
    /// The log's last write was bad, and is in `aside` unless it was torn. It lasts until the node is trusted.
    pub(crate) torn: bool,
    /// Where the log ended before it was begun anew, beyond the checkpoint.
    pub(crate) way_back: Option<LogId>,
    /// That was in order to save writes, and not by a search.
    pub(crate) keeps_new_log: bool,
    /// The sound records of every such log.
    pub(crate) aside: Vec<Record>,
    /// The next start will not be able to tell whose data this is, unless it reaches the floor.
    pub(crate) unproven: bool,
    /// Its copy of the coordinator's value.
    pub(crate) config: Option<Config>,
}

impl Disk {
    pub(crate) fn end(&self) -> LogId {
        self.records.last().map_or(self.start, |record| record.id)
    }

    pub(crate) fn start_stamp(&self) -> Stamp {
        Stamp { id: self.start, epoch_id: self.start_epoch_id }
    }

    pub(crate) fn end_stamp(&self) -> Stamp {
        self.records.last().map_or(self.start_stamp(), |record| record.stamp())
    }

    fn count_through(&self, position: Position) -> usize {
        assert!(position >= self.start.position, "the position is not trimmed");
        self.records.partition_point(|record| record.id.position <= position)
    }

    /// The records after `after`, through `through`.
    pub(crate) fn between(&self, after: Position, through: Position) -> &[Record] {
        assert!(through <= self.end().position, "the log reaches the position");
        &self.records[self.count_through(after)..self.count_through(through)]
    }

    pub(crate) fn write(&mut self, record: Record) {
        assert_eq!(record.first, self.end().position.next(), "the log has no gap");
        self.records.push(record);
    }

    pub(crate) fn cut(&mut self, after: Position) {
        self.records.truncate(self.count_through(after));
        self.synced = self.synced.min(self.end().position);
    }

    pub(crate) fn trim(&mut self, through: Position) {
        let count = self.count_through(through);
        if let Some(last) = self.records.drain(..count).next_back() {
            (self.start, self.start_epoch_id) = (last.id, last.epoch_id);
        }
    }

    /// Makes the log an empty one that continues from the checkpoint.
    pub(crate) fn reset_log(&mut self) {
        self.records.clear();
        (self.start, self.start_epoch_id) = (self.checkpoint.id, self.checkpoint.epoch_id);
        (self.synced, self.way_back) = (self.start.position, None);
    }

    /// Sets the log aside for an empty one that continues from `start`, beyond the checkpoint.
    pub(crate) fn begin_anew(&mut self, start: Stamp) {
        if self.checkpoint != State::default() {
            self.way_back = self.way_back.or(Some(self.end()));
        }
        self.keeps_new_log = true;
        self.aside.append(&mut self.records);
        (self.start, self.start_epoch_id, self.synced) =
            (start.id, start.epoch_id, start.id.position);
    }

    /// What a starting process does: sees to it that the log holds the checkpoint or starts after
    /// it, and reads it.
    pub(crate) fn recover(&mut self) -> History {
        let mark = self.checkpoint.stamp();
        let is_held =
            self.start_stamp() == mark || self.records.iter().any(|it| it.stamp() == mark);
        if !is_held && (self.unproven || self.start.position <= mark.id.position) {
            self.reset_log();
        }
        let mut history = History::new(self.start_stamp());
        self.records.iter().for_each(|record| history.push(record.stamp()));
        history
    }
}
