//! Digests of the state, and the checks that use them.

pub(crate) mod audit;
pub(crate) mod cached;
pub(crate) mod changes;
pub(crate) mod digest;
pub(crate) mod scrub;
pub(crate) mod state;
pub(crate) mod underway;
