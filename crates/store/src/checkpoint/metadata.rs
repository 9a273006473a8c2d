//! What the store saves with each checkpoint, in the same atomic step as the objects.

use abreast_engine::Engine;
use abreast_log::{Epoch, Mark, Point, Position};
use abreast_view::HashSecret;
use serde::{Deserialize, Serialize};

use crate::{Checkpoint, Digest, Error};

/// How many checkpoints' digests are saved. One set of files may end nearly 50 checkpoints.
const RECENT: usize = 64;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Metadata {
    /// The end of the prefix that the checkpoint holds.
    pub(crate) mark: Mark,
    /// Of the secret that its objects were hashed with. Under another, none would be found.
    hash_fingerprint: u64,
    /// The last checkpoints, oldest first. Their digests may have yet to be compared.
    #[serde(default)]
    pub(crate) recent: Vec<Checkpoint>,
    /// The log marks no checkpoint at `mark`, so other nodes have none there.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_unmarked: bool,
    /// The checkpoint may hold the catalog, which a start must then read.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) has_catalog: bool,
    /// The engine lacks objects that the log deletes after `mark`, up to this record: see [`ahead`](super::ahead).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) deleted_through: Option<(Epoch, Position)>,
    /// See [`Store::is_as_restored`](crate::Store::is_as_restored).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_as_restored: bool,
}

impl Metadata {
    pub(crate) fn new(mark: Mark, secret: &HashSecret) -> Self {
        Self {
            mark,
            hash_fingerprint: secret.fingerprint(),
            recent: Vec::new(),
            is_unmarked: false,
            has_catalog: false,
            deleted_through: None,
            is_as_restored: false,
        }
    }

    /// Moves on to the next checkpoint, which ends at `mark`, where the log has `point`. Its digest can
    /// be compared with other nodes' only if the log marks both of its ends, and is otherwise dropped.
    pub(crate) fn advance(
        &mut self,
        mark: Mark,
        point: Point,
        digest: Digest,
    ) -> Option<Checkpoint> {
        let after = std::mem::replace(&mut self.mark, mark).position;
        if after == mark.position {
            // Its batch was replayed [directly](super::direct).
            return None;
        }
        self.is_as_restored &= digest == Digest::default();
        self.deleted_through.take_if(|(_, position)| *position <= mark.position);
        let was_unmarked = std::mem::replace(&mut self.is_unmarked, point == Point::Plain);
        if was_unmarked || self.is_unmarked {
            return None;
        }
        let checkpoint = Checkpoint { after, epoch: mark.epoch, end: mark.position, digest };
        self.recent.drain(..self.recent.len().saturating_sub(RECENT - 1));
        self.recent.push(checkpoint);
        Some(checkpoint)
    }

    /// The metadata of the engine's last checkpoint, or of an empty prefix if there has been none.
    /// A checkpoint that was made with another secret is an error.
    pub(crate) fn load(engine: &dyn Engine, secret: &HashSecret) -> Result<Self, Error> {
        let Some(json) = engine.metadata()? else { return Ok(Self::new(Mark::default(), secret)) };
        Self::decode(&json, secret)
    }

    pub(crate) fn decode(json: &[u8], secret: &HashSecret) -> Result<Self, Error> {
        let corrupt = |error| abreast_engine::Error::Corrupt(format!("its metadata: {error}"));
        let found: Self = serde_json::from_slice(json).map_err(corrupt)?;
        if found.hash_fingerprint != secret.fingerprint() {
            return Err(Error::WrongSecret);
        }
        Ok(found)
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("it is plain numbers")
    }
}
