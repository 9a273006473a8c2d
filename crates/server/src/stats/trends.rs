//! The figures that take more than one look: recent rates, the peak of memory, and the totals since
//! `CONFIG RESETSTAT`.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use abreast_commands::key_usage;
use parking_lot::Mutex;

use super::counters::{Event, Totals};

/// The events that have a rate.
const RATED: [Event; 3] = [Event::Command, Event::BytesIn, Event::BytesOut];
pub(crate) const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// A rate is that of the last 1.5 to 2 s.
const SAMPLES_KEPT: usize = 4;
/// Keys' frequencies are halved once a minute.
const SAMPLES_A_HALVING: u64 = 120;

#[derive(Default)]
pub(crate) struct Trends {
    /// Oldest first.
    samples: Mutex<VecDeque<(Instant, [u64; 3])>>,
    samples_taken: AtomicU64,
    peak_memory: AtomicU64,
    /// The totals at the last `CONFIG RESETSTAT`. The metrics are never reset.
    baseline: Mutex<Totals>,
}

impl Trends {
    /// Call it at every [`SAMPLE_INTERVAL`].
    pub(crate) fn sample(&self, used_memory: u64) {
        self.peak_memory(used_memory);
        if (self.samples_taken.fetch_add(1, Relaxed) + 1).is_multiple_of(SAMPLES_A_HALVING) {
            key_usage::halve_frequencies();
        }
        let mut samples = self.samples.lock();
        if samples.len() == SAMPLES_KEPT {
            samples.pop_front();
        }
        samples.push_back((Instant::now(), RATED.map(Event::total)));
    }

    /// Commands, bytes in and bytes out, each a second.
    pub(crate) fn rates(&self) -> [f64; 3] {
        let Some(&(then, before)) = self.samples.lock().front() else { return [0.0; 3] };
        let seconds = then.elapsed().max(SAMPLE_INTERVAL).as_secs_f64();
        std::array::from_fn(|nth| (RATED[nth].total() - before[nth]) as f64 / seconds)
    }

    /// The most that the store has been seen to hold, given what it holds now.
    pub(crate) fn peak_memory(&self, used: u64) -> u64 {
        self.peak_memory.fetch_max(used, Relaxed).max(used)
    }

    /// What `INFO` and `LATENCY HISTOGRAM` show.
    pub(crate) fn totals(&self) -> Totals {
        // Locked first, so that the baseline is not newer than the totals.
        let baseline = self.baseline.lock();
        Totals::now().since(&baseline)
    }

    pub(crate) fn reset(&self) {
        let mut baseline = self.baseline.lock();
        *baseline = Totals::now();
    }
}
