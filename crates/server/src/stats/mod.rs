//! What this process has done for its clients. `INFO`, `SLOWLOG`, `LATENCY`, `MONITOR`, the metrics
//! and the dashboard all read from here.
//!
//! A session reports each request once, when it has been answered, at the cost of one reading of the
//! clock. The commands inside a block or a script are gathered by [`attempt`], since those may run
//! several times. Each thread adds to [`counters`] of its own, and a reader sums them.
//! journal/decisions/statistics.md has the costs and the alternatives.
//!
//! `ONCE` counts as its command even when it only repeats a reply, and `-UNCERTAIN` both as a call
//! and as an error. The commands inside a block or a script add only to their `calls`. A request's
//! time excludes the socket and the waits that it asked for, and a percentile may be up to a
//! quarter too high. In a pipeline, a write's four waits include those of the requests that arrived
//! with it and ran before it. `CONFIG RESETSTAT` leaves the counts of connections and of the cache
//! alone.

pub(crate) mod counters;
pub(crate) mod error_codes;
pub(crate) mod histogram;
pub(crate) mod inner;
pub(crate) mod process;
pub(crate) mod quote;
pub(crate) mod slow_log;
pub(crate) mod spikes;
pub(crate) mod trends;
