//! How a node hands its committed log to `abreast backup --follow`.

use std::sync::Arc;
use std::time::Duration;

use abreast_log::{Batch, FormatLevel, Log, Mark, Position};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::coverage::TimeOfDay;
use crate::Service;
use crate::runtime::shared::Shared;
use crate::wal::cursor::{LogCursor, LogGap};

/// A piece takes no more batches once it is this large.
const ENOUGH_BYTES: usize = 4 << 20;

/// A node's answer to a follower. On the wire it is a line of JSON, and then the batches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogPiece {
    /// A format level at least as new as any of its records.
    pub(crate) format: u32,
    pub(crate) cluster: u64,
    pub(crate) hash_fingerprint: u64,
    /// The members' client addresses.
    pub addresses: Vec<String>,
    /// What the batches follow, or why there are none.
    pub(crate) after: Result<Mark, CannotFollow>,
    /// If they reach the end of the node's log: every write that was acknowledged by then is there.
    pub(crate) complete_at: Option<TimeOfDay>,
    /// A position that has every write which was acknowledged so long before the piece was asked for.
    pub goal: Option<(Position, Duration)>,
    /// Whether the node serves reads. If not, another may have more.
    pub is_fresh: bool,
    #[serde(skip)]
    pub(crate) batches: Vec<Batch>,
}

/// Why a node will never continue an archive's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CannotFollow {
    /// The follower was away for too long.
    #[error(
        "its log has been trimmed and begins at position {first}, but the backup ends at {end}"
    )]
    Trimmed {
        /// The first record that the node has.
        first: Position,
        /// The last that the archive has.
        end: Position,
    },
    /// The archive's last record is not in the node's history.
    #[error(
        "its history no longer has the backup's last record, at position {0}, as after a restore or `accept-loss`"
    )]
    Diverged(Position),
    /// The node is no member of the archive's cluster.
    #[error("it belongs to another cluster than the backup")]
    OtherCluster,
    /// Its log may have records that this build cannot replay.
    #[error("it runs a newer release than this program")]
    NewerRelease,
}

impl LogPiece {
    /// Whether it reaches the end of the log of a node that serves reads.
    pub fn is_last(&self) -> bool {
        self.complete_at.is_some()
    }

    /// Whether it has no records.
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Its form on the wire.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = serde_json::to_vec(self).expect("it is plain data");
        bytes.push(b'\n');
        bytes.reserve_exact(encoded_size(&self.batches));
        self.batches.iter().for_each(|batch| bytes.extend_from_slice(batch.bytes()));
        bytes
    }

    /// Reads that form, and checks every batch.
    pub fn decode(bytes: Vec<u8>) -> Option<Self> {
        let line_end = bytes.iter().position(|byte| *byte == b'\n')?;
        let piece: Self = serde_json::from_slice(&bytes[..line_end]).ok()?;
        if piece.format > FormatLevel::NEWEST.0 {
            return Some(Self { after: Err(CannotFollow::NewerRelease), ..piece });
        }
        let batches = Batch::decode_all(Bytes::from(bytes).slice(line_end + 1..)).ok()?;
        Some(Self { batches, ..piece })
    }
}

pub(super) fn encoded_size(batches: &[Batch]) -> usize {
    batches.iter().map(|batch| batch.bytes().len()).sum()
}

/// What follows `after`, or with no `after` an empty piece that says where the log ends. It may wait for the disk.
pub(crate) fn read(
    shared: &Arc<Shared>,
    service: &Service,
    after: Option<Mark>,
) -> Result<LogPiece, LogGap> {
    shared.retention.note_consumer();
    let status = crate::Status::gather(shared);
    // In this order, so that a stall between any two only makes it claim less.
    let (now, lag) = (shared.clock.time_of_day(), service.lag());
    let readable = service.store.readable();
    let after = after.unwrap_or(readable);
    let mut piece = LogPiece {
        format: readable.level.0,
        cluster: shared.identity.cluster,
        hash_fingerprint: shared.identity.hash_fingerprint,
        addresses: status.members.into_iter().filter_map(|it| it.client_address).collect(),
        after: check_history(&shared.tail.log, after, readable).map(|()| after),
        complete_at: None,
        goal: None,
        is_fresh: lag.is_some(),
        batches: Vec::new(),
    };
    // No member has a record that the primary has not given out.
    if service.sequencer.as_ref().is_some_and(|it| piece.is_fresh && after.position > it.assigned())
    {
        piece.after = Err(CannotFollow::Diverged(after.position));
    }
    if piece.after.is_err() || after.position > readable.position {
        return Ok(piece);
    }
    let mut cursor = LogCursor::new(shared, service, after.position);
    while cursor.position() < readable.position && encoded_size(&piece.batches) < ENOUGH_BYTES {
        piece.batches.extend(cursor.read_readable()?);
    }
    piece.format = piece.batches.last().map_or(piece.format, |last| last.end().level.0);
    if cursor.position() >= readable.position {
        piece.complete_at = lag.map(|lag| TimeOfDay(now.saturating_sub(lag).as_millis() as i64));
    }
    piece.goal = lag.map(|lag| (readable.position, lag));
    Ok(piece)
}

/// Fails if the committed log, which is known up to `readable`, cannot be continued from `after`.
fn check_history(log: &Log, after: Mark, readable: Mark) -> Result<(), CannotFollow> {
    let history = log.history();
    if after.position < history.start.position {
        return Err(CannotFollow::Trimmed {
            first: history.start.position.next(),
            end: after.position,
        });
    }
    let is_own = if after.position > readable.position {
        // The node may only be behind, unless it has committed a later epoch already.
        after.epoch >= readable.epoch
    } else {
        let id_at_start = (history.start.epoch == after.epoch).then_some(history.start.epoch_id);
        history.epoch_at(after.position) == Some(after.epoch)
            && id_at_start.or(log.id_of(after.epoch)) == Some(after.epoch_id)
    };
    if is_own { Ok(()) } else { Err(CannotFollow::Diverged(after.position)) }
}
