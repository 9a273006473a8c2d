//! What a node's threads share, and how they start and report.

pub(crate) mod events;
pub(crate) mod shared;
pub(crate) mod worker;
