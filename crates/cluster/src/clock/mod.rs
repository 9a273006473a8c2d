//! The machine's two clocks, and the cluster clock that keys expire by.

mod agreement;
mod cluster_clock;
mod holdover;
mod pauses;
mod witnesses;

use std::time::{Duration, SystemTime};

use abreast_replication::Time;
use rustix::time::{ClockId, clock_gettime};

pub(crate) use self::agreement::Reading;
pub(crate) use self::cluster_clock::troubles;
pub use self::cluster_clock::{ClockTrust, ClusterClock, Moment};
pub(crate) use self::witnesses::Stamp;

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
