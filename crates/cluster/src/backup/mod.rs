//! A backup's write path: receiving the log, relaying it and replaying it.

pub(crate) mod anew;
pub(crate) mod current;
pub(crate) mod log_receiver;
pub(crate) mod relay;
pub(crate) mod replayer;
