//! What the primary sends in place of batches that go by way of a hub.

use abreast_log::{Batch, BatchHeader, Position};
use abreast_replication::Name;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// So many fit in a message, with room to spare.
const FINGERPRINTS_PER_NOTICE: usize = 4096;

/// Stands for the batches that come next on a stream. It also moves those still owed to `hub`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Notice {
    pub(crate) hub: Name,
    pub(crate) batches: Vec<Fingerprint>,
}

impl Notice {
    /// As many as it takes to say that `batches` are to be had from `hub`.
    pub(crate) fn covering(batches: &[Batch], hub: Name) -> impl Iterator<Item = Self> {
        let chunks = batches.chunks(FINGERPRINTS_PER_NOTICE);
        chunks.map(move |chunk| Self { hub, batches: chunk.iter().map(Fingerprint::of).collect() })
    }
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fingerprint {
    pub(crate) end: Position,
    /// Of the header, which has the epoch and the checksum of the records.
    hash: u64,
}

impl Fingerprint {
    pub(crate) fn of(batch: &Batch) -> Self {
        Self { end: batch.end().position, hash: xxh3_64(&batch.bytes()[..BatchHeader::SIZE]) }
    }
}
