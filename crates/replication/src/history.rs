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
}
