//! The errors that several commands give, besides [refusals](crate::refusal). Each starts with the code that says
//! whether anything was written.

pub(crate) const UNCERTAIN: &str =
    "UNCERTAIN this node lost its role or its backups before the write was confirmed";
pub(crate) const EVICTED: &str =
    "TRYAGAIN this connection is closed, since it kept memory that other clients were waiting for";
pub(crate) const ORPHANED: &str =
    "ERR the connection that redirected its invalidations here has been closed";
pub(crate) const MALFORMED_EXEC: &str =
    "EXECABORT Transaction discarded because of: wrong number of arguments for 'exec' command";
pub(crate) const WATCH_REFUSED: &str =
    "EXECABORT Transaction discarded because of: a WATCH before it was refused";
pub(crate) const SENTINEL_ONLY: &str = "ERR this port is for Sentinel's commands only";
pub(crate) const SYNTAX: &str = "ERR syntax error";
pub(crate) const NOT_AN_INTEGER: &str = "ERR value is not an integer or out of range";
