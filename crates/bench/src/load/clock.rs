//! A phase's time, shared by its threads.

use std::time::{Duration, Instant, SystemTime};

/// A time since the phase began, or a span, in nanoseconds.
pub(super) type Nanos = u64;

pub(super) const MICROSECOND: Nanos = 1_000;
pub(super) const MILLISECOND: Nanos = 1_000_000;
pub(super) const SECOND: Nanos = 1_000_000_000;

#[derive(Clone, Copy)]
pub(super) struct Clock {
    start: Instant,
    start_ms: u64,
}

impl Clock {
    pub(super) fn start() -> Self {
        let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self { start: Instant::now(), start_ms: since_1970.as_millis() as u64 }
    }

    pub(super) fn now(&self) -> Nanos {
        self.start.elapsed().as_nanos() as Nanos
    }

    /// A time as milliseconds since 1970.
    pub(super) fn unix_ms(&self, time: Nanos) -> u64 {
        self.start_ms + time / MILLISECOND
    }

    pub(super) fn until(&self, time: Nanos) -> Duration {
        Duration::from_nanos(time.saturating_sub(self.now()))
    }
}

/// The CPU time that this thread has used, the kernel's included.
pub(super) fn thread_cpu() -> Nanos {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.tv_sec as Nanos * SECOND + time.tv_nsec as Nanos
}
