//! What nodes say to each other on their control connections.

use serde::{Deserialize, Serialize};

use crate::{Incarnation, Name};

/// Names one transfer of log or checkpoint from one node to another. Never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId {
    pub(crate) receiver: Incarnation,
    pub(crate) number: u64,
}

/// A message and its sender. The driver only encodes and decodes it, in any serde format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub(crate) from: Name,
}

impl Envelope {
    /// Who sent it.
    pub fn sender(&self) -> Name {
        self.from
    }
}
