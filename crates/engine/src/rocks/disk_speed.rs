//! Whether the engine's reads are waiting for a disk.
//!
//! Often they are not: the files are in the page cache, and a read takes some ten microseconds.
//! Passing it to another thread and back would cost several times that, so then even a quick view
//! reads the engine itself. Once reads do wait, it stops, and they go to threads that may block.
//!
//! On a full machine a read is also slow whenever its thread loses the core. More threads would make
//! that worse, so a slow read counts only if the system says that the thread did read a disk.

use std::cell::Cell;
use std::ffi::c_long;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use nix::sys::resource::{UsageWho, getrusage};

/// A read that took longer has waited for something.
const SLOW: Duration = Duration::from_micros(100);
/// Reads count as quick while they wait less than this on average, in nanoseconds.
const TOLERATED_WAIT: u32 = 20_000;
/// One read counts as no more than this, so that one stall is forgiven.
const LONGEST: Duration = Duration::from_millis(1);
/// About how many reads the average covers.
const WINDOW: u32 = 256;

/// A moving average of the wait. Racing updates may lose one another, which does no harm.
#[derive(Debug, Default)]
pub(crate) struct DiskSpeed(AtomicU32);

impl DiskSpeed {
    /// Takes the time of some `reads` that were made together.
    pub(crate) fn note(&self, took: Duration, reads: u32) {
        let wait = if took > SLOW && has_read_a_disk() { took / reads } else { Duration::ZERO };
        (0..reads).for_each(|_| self.add(wait));
    }

    fn add(&self, wait: Duration) {
        let (old, wait) = (self.0.load(Relaxed), wait.min(LONGEST).as_nanos() as u32);
        let new = old - old / WINDOW + wait / WINDOW;
        // Every thread reads this, so it is left alone unless it changes.
        if new != old {
            self.0.store(new, Relaxed);
        }
    }

    pub(crate) fn is_quick(&self) -> bool {
        self.0.load(Relaxed) < TOLERATED_WAIT
    }
}

/// Whether this thread has had a disk read for it since it last asked.
fn has_read_a_disk() -> bool {
    thread_local!(static BLOCKS: Cell<c_long> = const { Cell::new(0) });
    let blocks = getrusage(UsageWho::RUSAGE_THREAD).map(|usage| usage.block_reads());
    blocks.ok().is_none_or(|blocks| BLOCKS.replace(blocks) != blocks)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follows_the_disk_and_forgives_one_stall() {
        let speed = DiskSpeed::default();
        speed.add(Duration::from_secs(1));
        assert!(speed.is_quick());
        (0..30).for_each(|_| speed.add(Duration::from_micros(300)));
        assert!(!speed.is_quick());
        (0..300).for_each(|_| speed.note(Duration::from_micros(10), 1));
        assert!(speed.is_quick());
    }

    #[test]
    fn losing_the_core_is_not_taken_for_a_slow_disk() {
        let speed = DiskSpeed::default();
        (0..100).for_each(|_| speed.note(Duration::from_millis(3), 1));
        assert!(speed.is_quick());
    }
}
