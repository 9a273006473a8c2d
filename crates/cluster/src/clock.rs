//! The two clocks.

use std::time::{Duration, SystemTime};

use abreast_replication::Time;
use rustix::time::{ClockId, clock_gettime};

/// For leases, freshness and timeouts. It counts suspension, so a machine that sleeps loses its lease.
pub(crate) fn now() -> Time {
    let time = clock_gettime(ClockId::Boottime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Milliseconds since 1970, for expiry and for people. No promise depends on it.
pub fn wall_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
