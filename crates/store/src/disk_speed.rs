//! Whether the engine's reads are waiting for a disk.
//!
//! Often they are not: the files are in the page cache, and a read takes some ten microseconds.
//! Passing it to another thread and back would cost several times that, so then even a quick view
//! reads the engine itself. Once reads do wait, it stops, and they go to threads that may block.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

/// A read that took longer has waited for something.
const SLOW: Duration = Duration::from_micros(100);
/// Reads count as quick while they wait less than this on average, in nanoseconds.
const TOLERATED_WAIT: u32 = 20_000;
/// One read counts as no more than this, since losing the core looks like a very slow disk.
const LONGEST: Duration = Duration::from_millis(1);
/// About how many reads the average covers.
const WINDOW: u32 = 256;

/// A moving average of the wait. Racing updates may lose one another, which does no harm.
#[derive(Debug, Default)]
pub(crate) struct DiskSpeed(AtomicU32);

impl DiskSpeed {
    pub(crate) fn note(&self, took: Duration) {
        let wait = if took > SLOW { took.min(LONGEST).as_nanos() as u32 } else { 0 };
        let average = self.0.load(Relaxed);
        self.0.store(average - average / WINDOW + wait / WINDOW, Relaxed);
    }

    pub(crate) fn is_quick(&self) -> bool {
        self.0.load(Relaxed) < TOLERATED_WAIT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follows_the_disk_and_forgives_one_stall() {
        let speed = DiskSpeed::default();
        speed.note(Duration::from_secs(1));
        assert!(speed.is_quick());
        (0..30).for_each(|_| speed.note(Duration::from_micros(300)));
        assert!(!speed.is_quick());
        (0..300).for_each(|_| speed.note(Duration::from_micros(10)));
        assert!(speed.is_quick());
    }
}
