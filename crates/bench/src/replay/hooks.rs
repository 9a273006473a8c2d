//! Ways to slow replay down. They exist in the benchmark alone.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use abreast_log::{BatchHeader, Point, Position};
use abreast_replay::Hook;

use super::args::Cost;
use super::backup::Backup;

const HOLD: Duration = Duration::from_secs(1);
/// A sleep cannot be much shorter than this, so a worker saves up what it owes until then.
const SHORTEST_SLEEP_NS: i64 = 100_000;

/// Stops the worker that replays the record at `position`, once.
pub(super) fn hold(position: Position) -> Hook {
    let held = AtomicBool::new(false);
    Arc::new(move |at| {
        if at == position && !held.swap(true, Ordering::Relaxed) {
            std::thread::sleep(HOLD);
        }
    })
}

/// Makes each write take `time` longer, on average.
pub(super) fn emulate(cost: Cost, time: Duration) -> Hook {
    thread_local!(static OWED_NS: Cell<i64> = const { Cell::new(0) });
    Arc::new(move |_| {
        let owed = OWED_NS.get() + time.as_nanos() as i64;
        let started = Instant::now();
        let paid = || started.elapsed().as_nanos() as i64;
        match cost {
            Cost::Busy => {
                while paid() < owed {
                    std::hint::spin_loop();
                }
            }
            Cost::Waiting if owed >= SHORTEST_SLEEP_NS => {
                std::thread::sleep(Duration::from_nanos(owed as u64));
            }
            Cost::Waiting => {}
        }
        // Time that the thread lost to others is not credit, beyond what a sleep overshoots by.
        OWED_NS.set((owed - paid()).max(-SHORTEST_SLEEP_NS));
    })
}

/// The pauses of a store that keeps one version of each object. Its workers run out of order, so
/// it is at a whole prefix only when they have all been drained. This flatters it, since taking the
/// snapshot and keeping it for its readers cost nothing here.
pub(super) struct ClassicSnapshots {
    interval: Duration,
    last: Instant,
}

impl ClassicSnapshots {
    pub(super) fn every_ms(interval: u32) -> Self {
        Self { interval: Duration::from_millis(interval.into()), last: Instant::now() }
    }

    /// Pauses, if it is time to, after `batch` has been submitted.
    pub(super) fn pause_after(
        &mut self,
        batch: &BatchHeader,
        backup: &Backup,
    ) -> anyhow::Result<()> {
        if batch.point == Point::Verify {
            backup.wait_for_digest(batch.end.position)?;
        }
        if self.last.elapsed() >= self.interval {
            backup.replay.finish();
            self.last = Instant::now();
        }
        Ok(())
    }
}
