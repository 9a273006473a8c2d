//! The primary's write path: admission, group commit and sending the log.

pub(crate) mod admission;
pub(crate) mod group_commit;
pub(crate) mod leadership;
pub(crate) mod log_sender;
pub(crate) mod pacing;
pub(crate) mod send_stream;
