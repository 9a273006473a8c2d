//! Finds the subscribers that keep the [feed](super::feed) behind the log, while others wait.
//!
//! A subscriber can do that by reading too slowly, or by patterns that are slow to match. The feed adds up
//! the time that it has lost in each way since it last caught up. Once that is too much, those who are
//! mostly to blame are disconnected, unless there is nobody else.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use abreast_commands::Subscription;

use super::{Broker, Patterns, feed};
use crate::Server;
use crate::client::registry::Entry;
use crate::tracking::broadcast;

/// A paused feed disconnects the subscribers that are this far behind, the furthest first. So a slow
/// subscriber holds the others up for no longer than this, and only once.
pub(crate) const MAX_SUBSCRIBER_LAG: Duration = Duration::from_secs(1);
/// No step of a match takes longer. Any more time was lost to a pause or a busy machine, and not to a pattern.
const MOST_NANOS_A_STEP: u64 = 20;

/// What subscribers have cost the feed since it last caught up.
#[derive(Default)]
pub(super) struct Delay {
    waiting: Lost,
    matching: Lost,
    pub(super) matches: MatchCosts,
}

/// What trying the patterns on messages has cost.
#[derive(Default)]
pub(crate) struct MatchCosts {
    patterns: Patterns,
    /// For each of those, since they last changed.
    steps: Vec<u64>,
    /// Since the delay last took it.
    time: Duration,
}

impl MatchCosts {
    /// Times `try_all`, which adds to the steps of each of the `patterns`, and returns their sum.
    pub(super) fn measure<E>(
        &mut self,
        patterns: &Patterns,
        try_all: impl FnOnce(&mut [u64]) -> Result<u64, E>,
    ) -> Result<(), E> {
        if !Arc::ptr_eq(&self.patterns, patterns) {
            (self.patterns, self.steps) = (Arc::clone(patterns), vec![0; patterns.len()]);
        }
        let began = Instant::now();
        let most = Duration::from_nanos(try_all(&mut self.steps)? * MOST_NANOS_A_STEP);
        self.time += began.elapsed().min(most);
        Ok(())
    }
}

/// Time that was lost in one way.
#[derive(Default)]
struct Lost {
    in_all: Duration,
    since_last_read: Duration,
}

impl Lost {
    /// Says whether it has become too much. If so it starts again from zero.
    fn add(&mut self, time: Duration) -> bool {
        self.in_all += time;
        self.since_last_read += time;
        let is_too_much = self.in_all > MAX_SUBSCRIBER_LAG;
        if is_too_much {
            *self = Self::default();
        }
        is_too_much
    }
}

impl Delay {
    /// The feed has read from the log. If that was all of it, the batches came after the read before.
    pub(super) fn note_read(&mut self, is_all: bool) {
        for lost in [&mut self.waiting, &mut self.matching] {
            let recent = std::mem::take(&mut lost.since_last_read);
            if is_all {
                lost.in_all = recent;
            }
        }
        if is_all {
            self.matches = MatchCosts::default();
        }
    }

    /// The feed has waited this long for room in the mailboxes.
    pub(super) fn add_wait(&mut self, server: &Server, wait: Duration) {
        if self.waiting.add(wait) {
            disconnect_the_slowest(server);
        }
    }

    /// The feed has delivered a message, and added to `matches`.
    pub(super) fn add_matches(&mut self, server: &Server) {
        if self.matching.add(std::mem::take(&mut self.matches.time)) {
            let steps = server.broker.steps_by_connection(&std::mem::take(&mut self.matches));
            let cost = |entry: &Entry| steps.get(&entry.id).copied().unwrap_or(0);
            let subscribers = server.broker.log_subscribers();
            disconnect_the_costliest(
                server,
                subscribers,
                cost,
                "its patterns are too slow to match",
            );
            server.broker.topics.write().change(Subscription::Patterns);
        }
    }
}

/// Disconnects the subscribers and the clients of `BCAST` that are furthest behind, since they share the
/// mailboxes' room. If those have emptied, whoever filled them has gone already.
pub(crate) fn disconnect_the_slowest(server: &Server) {
    if !feed::is_crowded(server) {
        return;
    }
    let mut listeners = server.broker.log_subscribers();
    listeners.extend(broadcast::targets(server).into_iter().map(|entry| (entry.id, entry)));
    let lag = |entry: &Entry| entry.mailbox.waiting_since().map(|since| since.elapsed());
    let cost = |entry: &Entry| lag(entry).map_or(0, |lag| lag.as_micros() as u64);
    disconnect_the_costliest(server, listeners, cost, "it reads too slowly");
}

/// Disconnects the `listeners` that have over half of the highest cost, unless all do. That may be the cost of
/// another client, whose invalidations share the mailboxes' room.
fn disconnect_the_costliest(
    server: &Server,
    listeners: HashMap<u64, Arc<Entry>>,
    cost: impl Fn(&Entry) -> u64,
    why: &str,
) {
    let highest = server.clients.entries().iter().map(|entry| cost(entry)).max().unwrap_or(0);
    let (costly, others): (Vec<_>, Vec<_>) =
        listeners.into_values().partition(|entry| highest > 0 && cost(entry) > highest / 2);
    for entry in costly.iter().filter(|_| !others.is_empty()) {
        tracing::warn!(address = %entry.address, "disconnecting a subscriber that delays others: {why}");
        server.clients.kill(entry.id);
    }
}

impl Broker {
    /// The open connections that are owed the log's messages, by their ids.
    pub(super) fn log_subscribers(&self) -> HashMap<u64, Arc<Entry>> {
        let entries = self.collect(|it| {
            let is_owed = it.after.is_some() && !it.entry.mailbox.is_closed();
            is_owed.then(|| (it.entry.id, it.entry.clone()))
        });
        entries.into_iter().collect()
    }

    /// What each connection's patterns have taken. Those who share a pattern share its cost.
    fn steps_by_connection(&self, costs: &MatchCosts) -> HashMap<u64, u64> {
        let mut sums = HashMap::new();
        for ((pattern, _), steps) in costs.patterns.iter().zip(&costs.steps) {
            let topics = self.topics.read();
            let Some(topic) = topics.of(Subscription::Patterns).get(pattern) else {
                continue;
            };
            let share = steps.div_ceil(topic.listeners.len() as u64);
            topic.listeners.keys().for_each(|id| *sums.entry(*id).or_default() += share);
        }
        sums
    }
}
