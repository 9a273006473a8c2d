//! A checkpoint's way to a node that the log cannot bring up to date, and into its store's place.
//!
//! A copy is of use only if the sender still has the log that follows it, and a long transfer may
//! outlast that. So it goes in *rounds*. Each brings the copy up to the sender's last checkpoint,
//! and since runs never change, it sends only those that are new. Meanwhile the engine
//! [avoids compacting](abreast_store::CopyGuard) the runs that were sent, so a round is about as large
//! as what was written during the round before. If the link is faster than the writes, the rounds get
//! shorter, until one ends with the log still there.
//!
//! A receiver that takes the log beside the copy must have the log that follows it too. If it has no
//! room for that, the rounds are no longer paced, and at last it leaves the log to the others.

pub(crate) mod difference;
mod pace;
pub(crate) mod receive;
pub(crate) mod send;

use std::time::Duration;

use abreast_log::Mark;
use abreast_replication::Name;
use serde::{Deserialize, Serialize};

const CHUNK_SIZE: u64 = 1 << 20;
/// After a failure, whose cause is seldom gone at once.
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// With more rounds than this, something is wrong.
const USUAL_ROUNDS: u32 = 3;

#[derive(Debug, Serialize, Deserialize)]
enum Part {
    /// A file of an earlier round is to be deleted.
    Obsolete(String),
    /// The next round waits for the sender's next checkpoint.
    Wait,
    /// A round begins, with files of so many bytes.
    Begin(u64),
    /// Frames of data follow, until there are `size` bytes.
    File { name: String, size: u64 },
    /// The files now make up this checkpoint.
    End(Mark),
    /// There will be no further round.
    Install,
}

/// The receiver's answer to the stream's id and the lineage of the sender's store, which come first,
/// and to `Begin`, `End` and `Install`. If it does not want the checkpoint, or has no room, it hangs up.
#[derive(Debug, Serialize, Deserialize)]
enum Receipt {
    Done,
    Damaged,
    /// The receiver's own log no longer reaches back to this round's checkpoint.
    Outdated,
    /// As the first receipt: the receiver wants objects and not files, for a [`difference`].
    WantsObjects,
}

/// What keeps a node's rebuild from ending.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum RebuildBlocker {
    /// For a copy of so many bytes.
    NoRoom(u64),
    /// So many rounds have not been enough.
    Outrun(u32),
    /// The copy that it was offered is not of a store that the operator has trusted.
    UntrustedSource,
}

impl RebuildBlocker {
    pub(crate) fn trouble(self, name: Name, lacks_store: bool) -> String {
        match self {
            // Its log may have the only second copy of some writes.
            Self::NoRoom(bytes) if lacks_store => format!(
                "{name} has lost its store, and has no room for a copy of {} MiB beside its log: \
                 make room, or bring another backup up to date and then empty the data folder of \
                 {name}",
                bytes.div_ceil(1 << 20)
            ),
            Self::NoRoom(bytes) => format!(
                "{name} needs a new copy of the data, and has no room for its {} MiB beside the \
                 old one: make room, or stop it and empty its data folder",
                bytes.div_ceil(1 << 20)
            ),
            Self::Outrun(rounds) => format!(
                "the copy for {name} has been out of date {rounds} times running: make room for \
                 more log on its disk and the primary's, or write less until it is done"
            ),
            Self::UntrustedSource => format!(
                "{name} refuses a copy of the primary's data, which is not known to be the data \
                 that was trusted: run `abreast verify`, and `abreast trust` again"
            ),
        }
    }
}

/// The copies in a row that did not arrive whole.
#[derive(Debug, Default)]
pub(crate) struct FailedCopies {
    count: u32,
    last_error: String,
    differences: difference::Attempts,
}

impl FailedCopies {
    pub(crate) fn note(&mut self, error: &std::io::Error) {
        (self.count, self.last_error) = (self.count + 1, error.to_string());
    }

    pub(crate) fn forget(&mut self) {
        *self = Self::default();
    }

    /// The last error, if there have been more than a failover explains.
    pub(crate) fn lasting_error(&self) -> Option<String> {
        (self.count >= 3).then(|| self.last_error.clone())
    }
}
