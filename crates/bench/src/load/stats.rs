//! What was measured over some time. Each thread keeps its own, and they are added up each second.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use hdrhistogram::Histogram;

use super::clock::{MICROSECOND, Nanos, SECOND};

/// How many wrong answers are kept to be shown.
const EXAMPLES: usize = 5;

/// How long things of one kind took. A miss counts as taking for ever.
pub(super) struct Times {
    micros: Histogram<u64>,
    pub(super) missed: u64,
}

impl Default for Times {
    fn default() -> Self {
        let micros = Histogram::new_with_max(1000 * SECOND / MICROSECOND, 3);
        Self { micros: micros.expect("the bounds are valid"), missed: 0 }
    }
}

impl Times {
    pub(super) fn record(&mut self, time: Nanos) {
        self.micros.saturating_record(time / MICROSECOND);
    }

    /// How many were not missed.
    pub(super) fn done(&self) -> u64 {
        self.micros.len()
    }

    /// The time within which `share` of them were done: infinite if too many were missed, and not
    /// a number if there were none.
    pub(super) fn quantile_ms(&self, share: f64) -> f64 {
        let share_of_done = share * (self.done() + self.missed) as f64 / self.done() as f64;
        if share_of_done <= 1.0 {
            self.micros.value_at_quantile(share_of_done) as f64 / 1e3
        } else {
            share_of_done * f64::INFINITY
        }
    }

    /// How many took longer than `limit_ms`, or were missed.
    pub(super) fn over(&self, limit_ms: f64) -> u64 {
        self.done() - self.micros.count_between(0, (limit_ms * 1e3) as u64) + self.missed
    }

    /// The longest of those that were done.
    pub(super) fn max_ms(&self) -> f64 {
        self.micros.max() as f64 / 1e3
    }

    fn add(&mut self, other: &Self) {
        self.micros.add(&other.micros).expect("the bounds are the same");
        self.missed += other.missed;
    }
}

#[derive(Default)]
pub(super) struct WrongAnswers {
    pub(super) count: u64,
    pub(super) examples: Vec<String>,
}

impl WrongAnswers {
    pub(super) fn note(&mut self, describe: impl FnOnce() -> String) {
        self.count += 1;
        if self.examples.len() < EXAMPLES {
            self.examples.push(describe());
        }
    }

    pub(super) fn add(&mut self, other: &Self) {
        self.count += other.count;
        let room = EXAMPLES - self.examples.len();
        self.examples.extend(other.examples.iter().take(room).cloned());
    }
}

#[derive(Default)]
pub(super) struct Stats {
    pub(super) acks: Times,
    pub(super) reads: Times,
    pub(super) lag: Times,
    /// From when a request was due until the generator got round to it.
    pub(super) send_delay: Times,
    pub(super) objects: u64,
    /// How often a write under `ONCE` had an unknown outcome, and so was to be sent again.
    pub(super) resent: u64,
    /// Why writes and reads were missed: the server's word for it, or one of ours in lower case.
    pub(super) misses: BTreeMap<&'static str, u64>,
    /// By node, counting the reads that measure lag.
    pub(super) refused_reads: BTreeMap<SocketAddr, u64>,
    pub(super) wrong: WrongAnswers,
    pub(super) worst_lag: BTreeMap<SocketAddr, Nanos>,
    /// The longest time without an acknowledgement to any thread.
    pub(super) longest_gap: Nanos,
    pub(super) cpu: Nanos,
}

impl Stats {
    pub(super) fn note_lag(&mut self, backup: SocketAddr, lag: Nanos) {
        let worst = self.worst_lag.entry(backup).or_default();
        *worst = lag.max(*worst);
    }

    pub(super) fn add(&mut self, other: &Self) {
        self.acks.add(&other.acks);
        self.reads.add(&other.reads);
        self.lag.add(&other.lag);
        self.send_delay.add(&other.send_delay);
        self.objects += other.objects;
        self.resent += other.resent;
        for (kind, count) in &other.misses {
            *self.misses.entry(kind).or_default() += count;
        }
        for (&node, count) in &other.refused_reads {
            *self.refused_reads.entry(node).or_default() += count;
        }
        self.wrong.add(&other.wrong);
        for (&backup, &lag) in &other.worst_lag {
            self.note_lag(backup, lag);
        }
        self.longest_gap = self.longest_gap.max(other.longest_gap);
        self.cpu += other.cpu;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn misses_count_as_the_slowest() {
        let mut times = Times::default();
        assert!(times.quantile_ms(0.5).is_nan());
        times.missed = 20;
        assert_eq!(times.quantile_ms(0.5), f64::INFINITY);
        (1..=980).for_each(|micros| times.record(micros * MICROSECOND));
        assert!((times.quantile_ms(0.5) - 0.5).abs() < 0.002);
        assert_eq!(times.quantile_ms(0.99), f64::INFINITY);
        assert_eq!(times.over(0.9), 100);
    }
}
