//! Keeps a node's connections on few, full threads. This file does no I/O and reads no clock.
//!
//! A request costs less on a busy thread: it shares a wake-up and a prefetch with others, finds the
//! code in the cache, and meets fewer threads at a hot key's lock. So two threads merge once their loads
//! have fitted in one for some seconds. A thread that is nearly full gives connections away at once.

use std::time::{Duration, Instant};

/// How often a thread that has work reports its load.
pub(super) const PERIOD: Duration = Duration::from_millis(10);
/// A load is the share of the time in which a thread works. Above this it gives connections away.
const FULL: f32 = 0.75;
/// But only to a thread whose load is this much lower.
const WORTHWHILE_GAP: f32 = 0.3;
/// Threads merge if the sum of their peaks is below this.
const MERGED: f32 = 0.65;
/// A thread with less load costs too little to merge. Its connections stay spread, ready for a rush.
const IDLE: f32 = 0.02;
/// The time constants of the load's average and of its peak. The second is long enough for traffic
/// with a burst every second to keep the threads that its bursts need.
const AVERAGE_OVER: Duration = Duration::from_millis(25);
const PEAK_LASTS: Duration = Duration::from_secs(3);

/// A thread's order to move `share` of its busy connections.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Transfer {
    pub(super) to: usize,
    pub(super) share: f32,
}

#[derive(Clone, Copy, Debug)]
struct Load {
    at: Instant,
    average: f32,
    peak: f32,
}

impl Load {
    /// The load at `now`, if the thread has worked for the share `busy` of the time since.
    fn advanced(self, now: Instant, busy: f32) -> Self {
        let kept = |over| (-(now - self.at).div_duration_f32(over)).exp();
        let average = busy + (self.average - busy) * kept(AVERAGE_OVER);
        Self { at: now, average, peak: average.max(self.peak * kept(PEAK_LASTS)) }
    }

    /// Another thread's guess at it. A report is late if its thread has had nothing to do, but also
    /// if that has so much that its rounds are long.
    fn estimate(self, now: Instant, is_asleep: bool) -> Self {
        if is_asleep && now - self.at > 3 * PERIOD { self.advanced(now, 0.0) } else { self }
    }
}

/// The loads of all of a node's client threads.
#[derive(Debug)]
pub(super) struct Balancer(Vec<Load>);

impl Balancer {
    pub(super) fn new(threads: usize, now: Instant) -> Self {
        Self(vec![Load { at: now, average: 0.0, peak: 0.0 }; threads])
    }

    /// Takes the share of the time since its last report in which `thread` was `busy`. A transfer is
    /// counted for its receiver at once, so that other threads do not all choose the same one.
    pub(super) fn report(
        &mut self,
        thread: usize,
        busy: f32,
        now: Instant,
        is_asleep: impl Fn(usize) -> bool,
    ) -> Option<Transfer> {
        // Nothing is known yet of the peaks of traffic that has just begun.
        if self.0[thread].estimate(now, true).peak < IDLE && busy >= IDLE {
            self.0[thread].peak = MERGED;
        }
        let own = self.0[thread].advanced(now, busy);
        self.0[thread] = own;
        let loads = self.0.iter().enumerate();
        let loads = loads.map(|(other, load)| (other, load.estimate(now, is_asleep(other))));
        let (to, other, share) = if own.average > FULL {
            let (to, other) = loads.min_by(|(_, a), (_, b)| a.average.total_cmp(&b.average))?;
            let gap = Some(own.average - other.average).filter(|gap| *gap > WORTHWHILE_GAP)?;
            (to, other, gap / (2.0 * own.average))
        } else {
            let fits = |it: Load| it.peak + own.peak < MERGED && it.average.min(own.average) > IDLE;
            let (to, other) = loads.take(thread).find(|(_, other)| fits(*other))?;
            (to, other, 1.0)
        };
        let (average, peak) = (other.average + share * own.average, other.peak + share * own.peak);
        self.0[to] = Load { average, peak: peak.min(1.0), ..other };
        Some(Transfer { to, share })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Eight threads, each with its share of the traffic.
    struct Node {
        balancer: Balancer,
        now: Instant,
        shares: [f32; 8],
    }

    impl Node {
        fn new() -> Self {
            let now = Instant::now();
            Self { balancer: Balancer::new(8, now), now, shares: [0.125; 8] }
        }

        /// Offers work for so many `cores`, and returns the share of the traffic that has moved.
        fn run(&mut self, cores: f32, periods: u32) -> f32 {
            let mut moved = 0.0;
            for _ in 0..periods {
                self.now += PERIOD;
                for (thread, own) in self.shares.into_iter().enumerate().filter(|it| it.1 > 0.0) {
                    let (busy, shares) = ((own * cores).min(1.0), self.shares);
                    let transfer =
                        self.balancer.report(thread, busy, self.now, |it| shares[it] == 0.0);
                    if let Some(Transfer { to, share }) = transfer {
                        let amount = self.shares[thread] * share;
                        self.shares[thread] -= amount;
                        self.shares[to] += amount;
                        moved += amount;
                    }
                }
            }
            moved
        }

        fn threads(&self) -> usize {
            self.shares.iter().filter(|share| **share > 0.0).count()
        }
    }

    #[test]
    fn a_steady_load_settles_on_few_threads() {
        for (cores, threads) in [(0.05, 8), (0.5, 1), (1.0, 2), (2.0, 4), (6.0, 8)] {
            let mut node = Node::new();
            node.run(cores, 2000);
            assert_eq!((node.run(cores, 1000), node.threads()), (0.0, threads), "{cores} cores");
        }
    }

    #[test]
    fn a_rush_is_spread_within_a_tenth_of_a_second() {
        let mut node = Node::new();
        node.run(0.5, 2000);
        node.run(3.0, 10);
        assert!(node.shares.iter().all(|share| share * 3.0 < 1.0), "{:?}", node.shares);
    }

    #[test]
    fn a_thread_that_is_late_with_its_report_gets_connections_only_if_it_is_asleep() {
        for is_asleep in [false, true] {
            let start = Instant::now();
            let mut balancer = Balancer::new(2, start);
            balancer.report(1, 1.0, start + 20 * PERIOD, |_| false);
            let transfer = balancer.report(0, 1.0, start + 25 * PERIOD, |it| it == 1 && is_asleep);
            assert_eq!(transfer.is_some(), is_asleep);
        }
    }

    #[test]
    fn a_burst_every_second_keeps_its_threads() {
        let mut node = Node::new();
        let moved = [(); 40].map(|()| node.run(0.8, 90) + node.run(3.0, 10));
        assert_eq!(moved[20..], [0.0; 20]);
    }
}
