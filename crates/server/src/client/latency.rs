//! Latency histograms that say why writes are slow: how long each waited for a shard lock, for the
//! disk, for admission, and for its commit.
//!
//! A connection's requests run in order, so a wait holds up those behind it too. If a read is parked
//! for 8 ms with fifty writes pipelined behind it, all fifty are charged 8 ms for the disk. So a
//! connection adds up its waits until it has answered all the input that it holds.
//!
//! Every acknowledged write is counted once in each histogram, so their quantiles can be compared.
//! The writes of a group share one reading of the clock, and are counted together.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crate::pause::{Pause, Reason};
use crate::stats::spikes;

/// The buckets' upper bounds. One more bucket holds the rest.
const BOUNDS_US: [u64; 14] = [
    100, 500, 1_000, 2_000, 5_000, 10_000, 20_000, 50_000, 100_000, 200_000, 500_000, 1_000_000,
    2_000_000, 5_000_000,
];
/// Threads count in different stripes, so that they seldom share a cache line.
const STRIPE_COUNT: usize = 64;

static STRIPES: [Stripe; STRIPE_COUNT] = [const { Stripe::new() }; STRIPE_COUNT];

/// What a write can wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// A shard lock that another thread holds.
    Lock,
    /// A read of the disk, after a cache miss.
    Disk,
    /// Backpressure, or room in the clients' memory budget.
    Admission,
    /// From its position until it is durable on two nodes and its reply is released.
    Commit,
}

/// How long this process's writes have waited for one thing, since it started.
#[derive(Debug)]
pub struct Histogram {
    /// The sum of all the waits.
    pub total: Duration,
    /// How many writes there were.
    pub writes: u64,
    /// Upper bounds in seconds, each with the count of the waits between it and the bound before.
    pub buckets: Vec<(f64, u64)>,
}

impl Wait {
    /// Adds up what all threads have counted.
    pub fn histogram(self) -> Histogram {
        let sum = |counter: &dyn Fn(&Stripe) -> &AtomicU64| -> u64 {
            STRIPES.iter().map(|stripe| counter(stripe).load(Relaxed)).sum()
        };
        let bounds = BOUNDS_US.iter().map(|&bound| bound as f64 / 1e6).chain([f64::INFINITY]);
        let count = |bucket: usize| sum(&|stripe| &stripe.counts[self as usize][bucket]);
        let buckets: Vec<_> = bounds.zip((0..).map(count)).collect();
        let total = Duration::from_micros(sum(&|stripe| &stripe.total_us[self as usize]));
        Histogram { total, writes: buckets.iter().map(|(_, count)| count).sum(), buckets }
    }

    fn record(self, waited: Duration, writes: u64) {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static OWN: &'static Stripe = &STRIPES[THREADS.fetch_add(1, Relaxed) % STRIPE_COUNT]);
        let (stripe, micros) = (OWN.with(|own| *own), waited.as_micros() as u64);
        let bucket = BOUNDS_US.iter().take_while(|&&bound| bound < micros).count();
        stripe.counts[self as usize][bucket].fetch_add(writes, Relaxed);
        if micros > 0 {
            stripe.total_us[self as usize].fetch_add(micros * writes, Relaxed);
        }
    }
}

/// Indexed by [`Wait`].
#[repr(align(128))]
struct Stripe {
    counts: [[AtomicU64; BOUNDS_US.len() + 1]; 4],
    total_us: [AtomicU64; 4],
}

impl Stripe {
    const fn new() -> Self {
        Self {
            counts: [const { [const { AtomicU64::new(0) }; BOUNDS_US.len() + 1] }; 4],
            total_us: [const { AtomicU64::new(0) }; 4],
        }
    }
}

/// What one connection has waited for since it last ran out of input.
#[derive(Debug, Default)]
pub(crate) struct PipelineWaits {
    lock: Duration,
    disk: Duration,
    admission: Duration,
    /// The wait that is going on, and its start.
    current: Option<(Wait, Instant)>,
    /// The writes that have yet to be counted: when the first took its position, and how many they are.
    uncounted: Option<(CommitTimer, u64)>,
}

impl PipelineWaits {
    /// Notes why the session has stopped working.
    pub(crate) fn begin(&mut self, pause: &Pause) {
        self.flush();
        self.add_lock_waits();
        let wait = match (pause, pause.reason()) {
            (Pause::Input, _) => return *self = Self::default(),
            (Pause::Disk(_), _) => Wait::Disk,
            (_, Some(Reason::Lock)) => Wait::Lock,
            (_, Some(Reason::Overload | Reason::Lease | Reason::Clock | Reason::Memory)) => {
                Wait::Admission
            }
            _ => return,
        };
        self.current = Some((wait, Instant::now()));
    }

    /// Notes that the session is about to work again.
    pub(crate) fn end(&mut self) {
        match self.current.take() {
            Some((Wait::Lock, since)) => self.lock += since.elapsed(),
            Some((Wait::Disk, since)) => self.disk += since.elapsed(),
            Some((_, since)) => self.admission += since.elapsed(),
            None => {}
        }
    }

    /// Charges this connection with the lock waits of the request that this thread has just run.
    #[inline]
    pub(crate) fn add_lock_waits(&mut self) {
        let waited = abreast_store::take_lock_wait();
        if !waited.is_zero() {
            self.flush();
            self.lock += waited;
        }
    }

    /// Counts a write that has just taken its position, and starts timing its commit.
    #[inline]
    pub(crate) fn record_write(&mut self) -> CommitTimer {
        let (timer, writes) =
            self.uncounted.get_or_insert_with(|| (CommitTimer(Instant::now()), 0));
        *writes += 1;
        *timer
    }

    /// Adds the writes so far to the histograms. The next one reads the clock again.
    #[inline]
    pub(crate) fn flush(&mut self) {
        if let Some((_, writes)) = self.uncounted.take() {
            Wait::Lock.record(self.lock, writes);
            Wait::Disk.record(self.disk, writes);
            Wait::Admission.record(self.admission, writes);
        }
    }
}

/// When a write, or the first of its group, took its position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct CommitTimer(Instant);

impl CommitTimer {
    /// Counts so many of its writes as committed at `now`.
    #[inline]
    pub(crate) fn stop(self, now: Instant, writes: u64) {
        Wait::Commit.record(now - self.0, writes);
        spikes::note("commit", now - self.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_is_charged_to_the_writes_behind_it_until_the_input_runs_out() {
        let over_a_second = || -> u64 {
            let buckets = Wait::Admission.histogram().buckets;
            buckets.iter().filter(|(bound, _)| *bound > 1.0).map(|(_, count)| count).sum()
        };
        let mut waits = PipelineWaits::default();
        waits.begin(&Pause::for_hold(Reason::Overload));
        waits.current.as_mut().unwrap().1 -= Duration::from_millis(1500);
        waits.end();
        for pause in [Pause::Turn, Pause::Input, Pause::Turn] {
            waits.record_write();
            waits.begin(&pause);
            waits.end();
        }
        assert_eq!(over_a_second(), 2);
    }
}
