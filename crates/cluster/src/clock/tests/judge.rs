//! What must hold at every moment with at most one wrong clock. Any node may be the next primary, so
//! every one is judged as if it were.

use std::collections::BTreeSet;

use abreast_view::ClockUse;

use super::world::ttl;
use super::*;
use crate::clock::peer::MAX_ROUND_TRIP;

/// Between two updates, a monotonic clock that is 5% out runs the estimate on.
const SLACK: Micros = 2 * JITTER;
const SHORT_TTL: Micros = 200 * MILLISECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Property {
    /// A node whose clocks are right has a right steady clock.
    RightClockStays,
    /// The log's time is at most [`MAX_LEAD`] ahead.
    LogNeverLeads,
    /// No time to live counts from before its request came.
    TtlNeverStartsEarly,
    /// A short one starts no later than the tolerance allows.
    TtlStartsInTime,
    /// A node that serves knows how late the true time can be, and so shows no key over 2 s late.
    NoKeyShownLate,
}

/// A request that waits at one node.
#[derive(Clone, Copy)]
struct Request {
    came: Micros,
    /// By that node's monotonic clock.
    arrival: Micros,
}

pub(super) struct Judge {
    /// Nodes whose clocks have always been right. Scenes that do not say name none.
    pub(super) right: Vec<usize>,
    requests: Vec<Option<Request>>,
    /// How many times to live have been set.
    pub(super) taken: u64,
    /// The most that the log's time has led.
    pub(super) greatest_lead: Micros,
    /// Set this to have broken properties noted, and not panic.
    pub(super) broken: Option<BTreeSet<Property>>,
}

impl Judge {
    pub(super) fn new(size: usize) -> Self {
        let requests = vec![None; size];
        Self { right: Vec::new(), requests, taken: 0, greatest_lead: 0, broken: None }
    }

    pub(super) fn watch(&mut self, world: &World, node: usize) {
        let (estimate, monotonic) = (world.estimate(node), world.local(node).monotonic);
        let now = world.now + estimate.offset;
        if self.right.contains(&node) {
            let error = world.steady(node) - now;
            self.require(Property::RightClockStays, error.abs(), || world.describe(node));
        }
        let lead = world.log_time(node) - now;
        self.greatest_lead = self.greatest_lead.max(lead);
        self.require(Property::LogNeverLeads, lead - MAX_LEAD - SLACK, || world.describe(node));

        // A node cannot know of a fault of its own clocks until the round trips that it timed
        // across the fault have stopped counting. Nor can it time a round trip by a clock that is far too slow or fast.
        let state = &world.nodes[node];
        let is_informed = world.has_lease(node)
            && world.now - state.disturbed_at > MAX_ROUND_TRIP * 20 / 19
            && state.drift.monotonic.abs().max(state.drift.wall.abs()) <= TICK / 20;

        // A request does not outlive its process, and a monotonic clock that jumps has told nothing.
        let request = self.requests[node].filter(|it| it.came >= state.disturbed_at);
        let Request { came, arrival } =
            request.unwrap_or(Request { came: world.now, arrival: monotonic });
        let trust = world.trust(node, arrival);
        let is_waiting = trust.admit(ttl(DAY), None) == Err(ClockDoubt::Unchecked);
        self.requests[node] = is_waiting.then_some(Request { came, arrival });
        let late = trust.count_from_ms() as Micros * MILLISECOND - now;
        if trust.admit(ttl(DAY), None).is_ok() {
            self.taken += 1;
            self.require(Property::TtlNeverStartsEarly, came - world.now - late - SLACK, || {
                world.describe(node)
            });
        }
        if is_informed && trust.admit(ttl(SHORT_TTL), None).is_ok() {
            let allowed = TOLERANCE + SHORT_TTL / 20;
            self.require(Property::TtlStartsInTime, late - allowed - SLACK, || {
                world.describe(node)
            });
        }
        if is_informed {
            let overdue = now - MAX_SKEW - 2 * SLACK;
            let overdue_ms = (overdue / MILLISECOND) as u64;
            if trust.admit(ClockUse::NONE, Some(overdue_ms)).is_ok() {
                self.require(Property::NoKeyShownLate, overdue - world.log_time(node), || {
                    world.describe(node)
                });
            }
            let backup = estimate.trust(monotonic, arrival, false);
            if backup.admit(ClockUse::NONE, Some(overdue_ms)).is_ok() {
                let latest = estimate.best(monotonic) + backup.delay_ms() as Micros * MILLISECOND;
                self.require(Property::NoKeyShownLate, now - latest - 2 * SLACK, || {
                    world.describe(node)
                });
            }
        }
    }

    fn require(&mut self, property: Property, missed_by: Micros, node: impl Fn() -> String) {
        match &mut self.broken {
            _ if missed_by <= 0 => {}
            Some(broken) => _ = broken.insert(property),
            None => panic!("{property:?} is missed by {missed_by} µs on {}", node()),
        }
    }
}
