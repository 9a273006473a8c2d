//! What this node has done for clients in the last two seconds, for the dashboard.

use std::collections::VecDeque;
use std::time::Instant;

use abreast_server::{Durations, Totals};
use serde::Serialize;

/// The readings are half a second apart.
const READINGS_KEPT: usize = 5;

/// All the rates are a second.
#[derive(Debug, Default, Serialize)]
pub(crate) struct Traffic {
    pub(crate) reads: f64,
    pub(crate) read_p99_us: Option<f64>,
    /// Lookups that were not answered from the cache.
    cache_misses: f64,
    commands: Vec<(&'static str, f64)>,
    errors: Vec<(&'static str, f64)>,
}

#[derive(Debug)]
struct Reading {
    time: Instant,
    totals: Totals,
    fills: u64,
}

/// The last few readings of the node's counters, oldest first.
#[derive(Debug, Default)]
pub(crate) struct Recent(VecDeque<Reading>);

impl Recent {
    pub(crate) fn add(&mut self, time: Instant, totals: Totals, fills: u64) {
        if self.0.len() == READINGS_KEPT {
            self.0.pop_front();
        }
        self.0.push_back(Reading { time, totals, fills });
    }

    pub(crate) fn traffic(&self) -> Traffic {
        let ends = self.0.front().zip(self.0.back()).filter(|_| self.0.len() > 1);
        let Some((first, last)) = ends else { return Traffic::default() };
        let rate = |count: u64| count as f64 / (last.time - first.time).as_secs_f64();
        let p99_us = |times: &Durations| times.quantile(0.99).map(|it| it.as_secs_f64() * 1e6);
        let added = last.totals.clone().since(&first.totals);
        Traffic {
            reads: rate(added.reads.count()),
            read_p99_us: p99_us(&added.reads),
            // A store that has been rebuilt counts from zero.
            cache_misses: rate(last.fills.saturating_sub(first.fills)),
            commands: added.commands.iter().map(|(name, it)| (*name, rate(it.calls))).collect(),
            errors: added.errors.iter().map(|(code, count)| (*code, rate(*count))).collect(),
        }
    }
}
