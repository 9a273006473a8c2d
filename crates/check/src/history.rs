//! What clients sent and got back, and what was done to the cluster meanwhile.

use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::command::Command;

/// Microseconds since recording began, on a monotonic clock that all clients share and that counts pauses; or, in a
/// [`Window`], since 1970.
pub(crate) type Micros = u64;
pub(crate) const MILLISECOND: Micros = 1000;

/// When something happened by the time of day, as closely as a client can tell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Window {
    pub(crate) earliest: Micros,
    pub(crate) latest: Micros,
}

/// One command, or one `MULTI`…`EXEC` block, on one album.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Operation {
    /// Unique, and rising along a connection.
    pub(crate) id: u64,
    pub(crate) connection: u64,
    pub(crate) node: usize,
    pub(crate) album: u32,
    /// Sent as a block. A block that writes appends its id to the album's trail first.
    pub(crate) block: bool,
    pub(crate) commands: Vec<Command>,
    /// Sent with `AT` and this least position.
    pub(crate) at: Option<u64>,
    /// Its connection had asked for current reads.
    #[serde(default)]
    pub(crate) is_current: bool,
    /// The trail was `WATCH`ed, and then seen to be this long.
    pub(crate) watched: Option<i64>,
    /// No later than the first byte left.
    pub(crate) sent: Micros,
    /// No earlier than the reply came, or the client gave up.
    pub(crate) done: Micros,
    /// The same two moments on the same clock, counted from 1970 as some deadlines are.
    pub(crate) time_of_day: Window,
    /// The node said that it was primary in this epoch, both just before and just after.
    pub(crate) primary_in: Option<u64>,
    pub(crate) outcome: Outcome,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Outcome {
    /// One summarized reply for each command.
    Answered { position: u64, replies: Vec<String> },
    /// Answered, but the connection was lost before `POSITION` was.
    Unplaced,
    /// With an error that the contract says means "nothing was written", or by `WATCH`.
    Refused(String),
    /// `-UNCERTAIN`, or no reply.
    #[default]
    Uncertain,
    /// A reply that the contract does not allow.
    Unexpected(String),
}

impl Operation {
    pub(crate) fn is_write(&self) -> bool {
        self.commands.iter().any(|command| command.1.is_write())
    }

    pub(crate) fn position(&self) -> Option<u64> {
        match self.outcome {
            Outcome::Answered { position, .. } => Some(position),
            _ => None,
        }
    }

    pub(crate) fn replies(&self) -> &[String] {
        match &self.outcome {
            Outcome::Answered { replies, .. } => replies,
            _ => &[],
        }
    }

    /// Acknowledged, having changed something: its position is its own record's.
    pub(crate) fn is_record(&self) -> bool {
        self.commands.iter().zip(self.replies()).any(|(command, reply)| command.1.changed(reply))
    }

    /// A write that the client cannot place: it may have taken effect, anywhere after `sent`.
    pub(crate) fn is_floating(&self) -> bool {
        self.is_write()
            && matches!(
                self.outcome,
                Outcome::Uncertain | Outcome::Unplaced | Outcome::Unexpected(_)
            )
    }
}

/// One fault, from its injection until the cluster was whole again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Episode {
    pub(crate) fault: String,
    pub(crate) start: Micros,
    pub(crate) end: Micros,
}

/// Everything recorded in one run.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct History {
    pub(crate) episodes: Vec<Episode>,
    /// What went wrong other than a reply: a crash, a failure to recover, digests that differ.
    pub(crate) failures: Vec<String>,
    #[serde(skip)]
    pub(crate) operations: Vec<Operation>,
}

impl History {
    /// Writes JSON lines: a header, then one operation a line.
    pub fn save(&self, path: &Path) -> Result<()> {
        let file = File::create(path).with_context(|| format!("creating {}", path.display()))?;
        let mut out = BufWriter::new(file);
        writeln!(out, "{}", serde_json::to_string(self)?)?;
        for operation in &self.operations {
            writeln!(out, "{}", serde_json::to_string(operation)?)?;
        }
        Ok(out.flush()?)
    }

    /// Reads what [`History::save`] wrote.
    pub fn load(path: &Path) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("opening {}", path.display()))?;
        let mut input = serde_json::Deserializer::from_reader(BufReader::new(file));
        let header = Self::deserialize(&mut input)?;
        Ok(Self { operations: input.into_iter().collect::<Result<_, _>>()?, ..header })
    }
}
