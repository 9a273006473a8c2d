//! The machine's two clocks, and the cluster clock that keys expire by.
//!
//! The cluster clock tolerates one node whose clocks do anything at all, and messages that take any
//! time. It has three rules, which are the same on every node, so a failover needs none.
//!
//! 1. Each node keeps a *steady clock*: its wall clock without the steps. Every message bounds its
//!    sender's wall clock from below and from above. The steady clock is kept between the second
//!    highest lower bound and the second lowest upper bound. One of any two clocks is right, so the
//!    true time lies between those, and **a right clock is never moved**.
//! 2. The log's time is the primary's steady clock, but at most [`MAX_LEAD`] past a reading that a
//!    peer has sent. One of the two is right, so **the log's time is never further ahead than that**.
//! 3. A time to live counts from the later of the primary's steady clock and one peer's, both read
//!    after the request came. One of the two is right, so **it never starts before its request**.
//!
//! No key can then end early, however the log's time steps forward. What remains is to keep keys
//! from lasting too long. So rules 2 and 3 leave out any [lead that may be hidden](hidden_lead), and
//! [`ClockTrust`] holds back or refuses a request when clocks are seen to disagree.
//!
//! [`agreement`] has the rules, with no I/O. `docs/design/time.md` describes what users see, and
//! `journal/decisions/steady-clocks.md` has the proofs of what cannot be done.
//!
//! While the log's time is ahead of most wall clocks, the steady clocks outvote each other instead. Two
//! nodes then each keep their own time once they have agreed. Until they have, they follow the later clock,
//! without any jump that it has made alone.
//!
//! The tests run the rules under seeded faults. For more seeds:
//! `CLOCK_SEEDS=20000 cargo test --release -p abreast-cluster --lib clock::`.

mod agreement;
mod cluster_clock;
mod estimate;
mod hidden_lead;
pub(crate) mod jumps;
mod pauses;
mod peer;
#[cfg(test)]
mod tests;
mod troubles;

use std::time::{Duration, SystemTime};

use abreast_replication::Time;
use rustix::time::{ClockId, clock_gettime};

pub use self::cluster_clock::{ClusterClock, LogStop, Moment};
pub use self::estimate::{ClockDoubt, ClockTrust};
pub(crate) use self::peer::Stamp;
pub(crate) use self::troubles::troubles;

/// A time or a duration, in microseconds.
type Micros = i64;

const MILLISECOND: Micros = 1000;
const SECOND: Micros = 1000 * MILLISECOND;
/// Longer than any delay or error, and still safe to add to a time.
const UNBOUNDED: Micros = Micros::MAX / 8;

/// How far the log's time may run past a peer's last reading. It is three heartbeats.
const MAX_LEAD: Micros = 150 * MILLISECOND;
/// Clocks within this of each other agree.
const TOLERANCE: Micros = 100 * MILLISECOND;
/// If the time is not known to within this, requests that depend on it are refused.
const MAX_SKEW: Micros = 2 * SECOND;
/// A difference between two readings that is too small to matter.
const JITTER: Micros = 10 * MILLISECOND;
/// A clock that is 5% slow misses one part in this many of what it counts.
const DRIFT_DIVISOR: Micros = 19;

/// For leases, freshness and timeouts. It counts suspension, so a machine that sleeps loses its lease.
/// What it does not count is left to [`pauses`].
pub(crate) fn now() -> Time {
    let time = clock_gettime(ClockId::Boottime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Milliseconds since 1970, by this machine. It is for people: expiry goes by [`ClusterClock`].
pub fn wall_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

fn to_ms(time: Micros) -> u64 {
    (time.max(0) / MILLISECOND) as u64
}
