//! The search for the fresh write rate: double the rate until it fails, then bisect.

use anstream::println;
use anyhow::Result;
use serde::Serialize;

use super::args::Args;
use super::phase::Generator;
use super::plan::{Pace, Plan};
use super::report::Report;

/// The search ends when a rate that failed is within this factor of one that passed.
const PRECISION: f64 = 1.05;
/// Or when this rate has failed.
const LOWEST_RATE: u64 = 100;

#[derive(Serialize)]
pub(super) struct Search {
    /// The highest rate that was fresh, or 0.
    pub(super) fresh_write_rate: u64,
    steps: Vec<Step>,
    /// The run at that rate. If there was none, or an answer was wrong, the last run.
    #[serde(flatten)]
    pub(super) report: Report,
}

#[derive(Serialize)]
struct Step {
    rate: u64,
    fresh: bool,
    writes_per_second: u64,
    ack_p99_ms: f64,
    lag_p99_ms: f64,
    read_p99_ms: f64,
    generator_fell_behind: bool,
}

pub(super) fn search(generator: &mut Generator<'_>, args: &Args) -> Result<Search> {
    let (mut bounds, mut rate) = (Bounds::default(), args.rate);
    let (mut steps, mut best) = (Vec::new(), None);
    loop {
        let report = generator.run(&Plan::measure(args, Pace::Open(rate)))?;
        let step = Step::new(rate, &report);
        println!("{step}");
        steps.push(step);
        let next = bounds.next(rate, report.fresh);
        if report.wrong_answers > 0 {
            return Ok(Search { fresh_write_rate: 0, steps, report });
        }
        let report = best.take().filter(|_| !report.fresh).unwrap_or(report);
        let Some(next) = next else {
            return Ok(Search { fresh_write_rate: bounds.passed.unwrap_or(0), steps, report });
        };
        (rate, best) = (next, Some(report).filter(|report| report.fresh));
    }
}

#[derive(Default)]
struct Bounds {
    passed: Option<u64>,
    failed: Option<u64>,
}

impl Bounds {
    /// Takes a result, and gives the next rate to try.
    fn next(&mut self, rate: u64, fresh: bool) -> Option<u64> {
        *(if fresh { &mut self.passed } else { &mut self.failed }) = Some(rate);
        match (self.passed, self.failed) {
            (Some(low), Some(high)) => {
                (high - low > 1 && high as f64 > low as f64 * PRECISION).then(|| low.midpoint(high))
            }
            (Some(_), None) => Some(rate * 2),
            (None, _) => (rate > LOWEST_RATE).then_some(rate / 2),
        }
    }
}

impl Step {
    fn new(rate: u64, report: &Report) -> Self {
        Self {
            rate,
            fresh: report.fresh,
            writes_per_second: report.writes_per_second,
            ack_p99_ms: report.ack_ms.p99,
            lag_p99_ms: report.lag_ms.p99,
            read_p99_ms: report.read_ms.p99,
            generator_fell_behind: report.generator_fell_behind,
        }
    }
}

impl std::fmt::Display for Step {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { rate, ack_p99_ms, lag_p99_ms, read_p99_ms, .. } = self;
        let verdict = if self.fresh { "fresh" } else { "not fresh" };
        let blame = if self.generator_fell_behind { " (the generator fell behind)" } else { "" };
        write!(f, "{rate:8} writes/s: p99 of acks {ack_p99_ms:.1}, lag {lag_p99_ms:.1}, ")?;
        write!(f, "reads {read_p99_ms:.1} ms: {verdict}{blame}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn found(first: u64, limit: u64) -> u64 {
        let (mut bounds, mut next) = (Bounds::default(), Some(first));
        while let Some(rate) = next {
            next = bounds.next(rate, rate <= limit);
        }
        bounds.passed.unwrap_or(0)
    }

    #[test]
    fn it_ends_just_under_the_limit_from_either_side() {
        for first in [1, 10_000, 5_000_000] {
            assert!((400_000..=420_000).contains(&found(first, 420_000)));
        }
        assert_eq!(found(10_000, 0), 0);
    }
}
