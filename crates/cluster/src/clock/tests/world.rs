//! Nodes whose clocks can be wrong, and links that can be slow, in steps of one tick.

use std::collections::VecDeque;
use std::num::NonZeroU64;

use abreast_replication::Name;
use abreast_view::ClockUse;

use super::judge::Judge;
use super::*;
use crate::clock::agreement::{Agreement, LocalClocks, LogState, Mutation};
use crate::clock::estimate::Estimate;
use crate::clock::{ClockTrust, Stamp};

pub(super) const TICK: Micros = 10 * MILLISECOND;
pub(super) const HEARTBEAT: Micros = 5 * TICK;
pub(super) const DAY: Micros = 86_400 * SECOND;
const START: Micros = 20_000 * DAY;
const LEASE: Micros = 500 * MILLISECOND;
/// How long a request waits before it is refused.
const MAX_HOLD: Micros = 3 * SECOND;
const RIGHT: LocalClocks = LocalClocks { monotonic: 0, wall: 0 };

pub(super) struct Node {
    /// None while it is down.
    pub(super) clock: Option<Agreement>,
    /// How far its clocks are from the true time.
    pub(super) error: LocalClocks,
    /// What they gain at each tick.
    pub(super) drift: LocalClocks,
    pub(super) stalled_until: Micros,
    /// When it last started, or its clocks last jumped or missed a pause.
    pub(super) disturbed_at: Micros,
    pub(super) log: LogState,
}

/// Its times are true ones, which no node knows.
#[derive(Clone, Copy)]
pub(super) struct Trip {
    /// When the last message was sent that the sender of this one had heard from its receiver.
    pub(super) began: Option<Micros>,
    pub(super) sent: Micros,
}

/// One direction between two nodes. Like TCP, it keeps messages in order.
#[derive(Default)]
pub(super) struct Link {
    pub(super) delay: Micros,
    /// Messages are lost.
    pub(super) is_cut: bool,
    in_flight: VecDeque<(Trip, Stamp, Option<LogState>)>,
    pub(super) last: Option<Trip>,
}

pub(super) struct World {
    /// The true time since 1970.
    pub(super) now: Micros,
    pub(super) nodes: Vec<Node>,
    /// By sender and receiver.
    pub(super) links: Vec<Vec<Link>>,
    /// It logs its time at every tick, and sends that to the others, unless it is idle.
    pub(super) primary: Option<usize>,
    pub(super) is_idle: bool,
    /// None in scenes with more than one wrong clock, of which nothing is promised.
    pub(super) judge: Option<Judge>,
    pub(super) mutation: Option<Mutation>,
}

impl World {
    /// Starts a node for each wall clock's error, and lets them meet. The first is the primary.
    pub(super) fn new(wall_errors: &[Micros]) -> Self {
        let mut world = Self::stopped(wall_errors);
        world.restart_all();
        world.run(SECOND);
        world
    }

    pub(super) fn right(size: usize) -> Self {
        Self::new(&vec![0; size])
    }

    pub(super) fn stopped(wall_errors: &[Micros]) -> Self {
        let node = |&wall| Node {
            clock: None,
            error: LocalClocks { monotonic: -START, wall },
            drift: RIGHT,
            stalled_until: 0,
            disturbed_at: 0,
            log: LogState::default(),
        };
        let links = |_| wall_errors.iter().map(|_| Link::default()).collect();
        let wrong = wall_errors.iter().filter(|error| **error != 0).count();
        Self {
            now: START,
            nodes: wall_errors.iter().map(node).collect(),
            links: wall_errors.iter().map(links).collect(),
            primary: Some(0),
            is_idle: false,
            judge: (wrong <= 1).then(|| Judge::new(wall_errors.len())),
            mutation: None,
        }
    }

    pub(super) fn all(&self) -> std::ops::Range<usize> {
        0..self.nodes.len()
    }

    pub(super) fn kill(&mut self, node: usize) {
        self.nodes[node].clock = None;
    }

    /// What it had sent still arrives, and what was on its way to it is lost.
    pub(super) fn restart(&mut self, node: usize) {
        let mut clock = Agreement::new(self.now, self.local(node), self.nodes[node].log);
        clock.mutation = self.mutation;
        self.nodes[node].clock = Some(clock);
        self.jump(node, 0, 0);
        for links in &mut self.links {
            links[node].in_flight.clear();
            links[node].last = None;
        }
    }

    /// Its monotonic clock begins again too.
    pub(super) fn reboot(&mut self, node: usize) {
        self.nodes[node].error.monotonic = -self.now;
        self.restart(node);
    }

    pub(super) fn restart_all(&mut self) {
        self.all().for_each(|node| self.restart(node));
    }

    pub(super) fn set_wall(&mut self, node: usize, error: Micros) {
        self.jump(node, 0, error - self.nodes[node].error.wall);
    }

    pub(super) fn jump(&mut self, node: usize, monotonic: Micros, wall: Micros) {
        let node = &mut self.nodes[node];
        node.error.monotonic += monotonic;
        node.error.wall += wall;
        node.disturbed_at = self.now.max(node.stalled_until);
    }

    /// Its clocks gain so many parts in a thousand.
    pub(super) fn set_drift(&mut self, node: usize, monotonic: Micros, wall: Micros) {
        let [monotonic, wall] = [monotonic, wall].map(|rate| rate * TICK / 1000);
        self.nodes[node].drift = LocalClocks { monotonic, wall };
        self.jump(node, 0, 0);
    }

    /// It stands still, and its monotonic clock misses that, as in a virtual machine.
    pub(super) fn pause(&mut self, node: usize, length: Micros, wall_counts_it: bool) {
        self.nodes[node].stalled_until = self.now + length + TICK;
        self.jump(node, -length, if wall_counts_it { 0 } else { -length });
    }

    pub(super) fn slow_way_in(&mut self, node: usize, delay: Micros) {
        self.links.iter_mut().for_each(|links| links[node].delay = delay);
    }

    pub(super) fn slow_way_out(&mut self, node: usize, delay: Micros) {
        self.links[node].iter_mut().for_each(|link| link.delay = delay);
    }

    pub(super) fn clear_links(&mut self) {
        self.links.iter_mut().flatten().for_each(|link| (link.delay, link.is_cut) = (0, false));
    }

    pub(super) fn run(&mut self, duration: Micros) {
        for _ in 0..duration / TICK {
            self.now += TICK;
            for node in &mut self.nodes {
                node.error.monotonic += node.drift.monotonic;
                node.error.wall += node.drift.wall;
            }
            for node in self.all() {
                if self.is_running(node) {
                    self.step(node);
                }
            }
        }
    }

    pub(super) fn is_running(&self, node: usize) -> bool {
        self.nodes[node].clock.is_some() && self.nodes[node].stalled_until <= self.now
    }

    fn step(&mut self, node: usize) {
        // A request can run before any update, as when a machine wakes.
        self.watch(node);
        let (local, is_primary) = (self.local(node), self.primary == Some(node));
        let log = LogState { is_primary, ..self.nodes[node].log };
        self.clock_mut(node).note_log(local, log);
        for from in self.all() {
            while let Some((stamp, log)) = self.receive(from, node) {
                self.clock_mut(node).hear(local, name(from), stamp);
                if let Some(log) = log {
                    let time = log.time.max(self.nodes[node].log.time);
                    self.nodes[node].log = LogState { time, ..log };
                }
                self.watch(node);
            }
        }
        if is_primary && !self.is_idle {
            self.nodes[node].log.time = self.nodes[node].log.time.max(self.log_time(node));
        }
        if (self.now + node as Micros * TICK) % HEARTBEAT != 0 {
            return;
        }
        for to in self.all().filter(|to| *to != node) {
            let began = self.links[to][node].last.map(|trip| trip.sent);
            let trip = Trip { began, sent: self.now };
            let stamp = self.clock(node).stamp(local, name(to));
            let (log, link) = (self.nodes[node].log, &mut self.links[node][to]);
            if !link.is_cut {
                link.in_flight.push_back((trip, stamp, is_primary.then_some(log)));
            }
        }
    }

    fn receive(&mut self, from: usize, to: usize) -> Option<(Stamp, Option<LogState>)> {
        let link = &mut self.links[from][to];
        link.in_flight.front().filter(|(trip, ..)| trip.sent + link.delay <= self.now)?;
        let (trip, stamp, log) = link.in_flight.pop_front()?;
        link.last = Some(trip);
        Some((stamp, log))
    }

    fn watch(&mut self, node: usize) {
        if let Some(mut judge) = self.judge.take() {
            judge.watch(self, node);
            self.judge = Some(judge);
        }
    }

    /// Whether a peer has answered a message that `node` sent within a lease's time.
    pub(super) fn has_lease(&self, node: usize) -> bool {
        let since = (self.now - LEASE).max(self.nodes[node].disturbed_at);
        self.links.iter().any(|links| links[node].last.is_some_and(|it| it.began > Some(since)))
    }

    pub(super) fn local(&self, node: usize) -> LocalClocks {
        let LocalClocks { monotonic, wall } = self.nodes[node].error;
        LocalClocks { monotonic: self.now + monotonic, wall: self.now + wall }
    }

    pub(super) fn clock(&self, node: usize) -> &Agreement {
        self.nodes[node].clock.as_ref().expect("it is up")
    }

    pub(super) fn clock_mut(&mut self, node: usize) -> &mut Agreement {
        self.nodes[node].clock.as_mut().expect("it is up")
    }

    pub(super) fn estimate(&self, node: usize) -> Estimate {
        self.clock(node).estimate()
    }

    /// For a failed test's message.
    pub(super) fn describe(&self, node: usize) -> String {
        let Node { error, drift, disturbed_at, .. } = self.nodes[node];
        let (now, clock) = (self.now, self.clock(node));
        format!(
            "n{node} at {now}, off by {error:?}, drifting by {drift:?} since {disturbed_at}: {clock:?}"
        )
    }

    pub(super) fn steady(&self, node: usize) -> Micros {
        self.clock(node).stamp(self.local(node), name(node)).steady
    }

    /// What `node` would log as the primary.
    pub(super) fn log_time(&self, node: usize) -> Micros {
        self.estimate(node).log_time(self.local(node).monotonic)
    }

    /// How far the time of day that `node` tells is ahead of the true time.
    pub(super) fn error(&self, node: usize) -> Micros {
        let estimate = self.estimate(node);
        estimate.best(self.local(node).monotonic) - estimate.offset - self.now
    }

    /// As a primary, for a request that had come by `arrival`.
    pub(super) fn trust(&self, node: usize, arrival: Micros) -> ClockTrust {
        self.estimate(node).trust(self.local(node).monotonic, arrival, true)
    }

    /// Sends `node` a request, and waits for its outcome as a client would. Returns how much later
    /// than the true time a time to live counts from.
    pub(super) fn request(&mut self, node: usize, used: ClockUse) -> Result<Micros, ClockDoubt> {
        let (arrival, end) = (self.local(node).monotonic, self.now + MAX_HOLD);
        loop {
            let trust = self.trust(node, arrival);
            match trust.admit(used, None) {
                Ok(()) => return Ok(trust.count_from_ms() as Micros * MILLISECOND - self.now),
                Err(doubt) if doubt == ClockDoubt::Lasting || self.now >= end => return Err(doubt),
                Err(_) => self.run(TICK),
            }
        }
    }

    /// For that long, `node` takes every kind of deadline, and times to live count from the true time.
    #[track_caller]
    pub(super) fn assert_serves(&mut self, node: usize, duration: Micros) {
        let end = self.now + duration;
        while self.now <= end {
            let late = self.request(node, ttl(MILLISECOND).and(TIME_OF_DAY)).expect("it is taken");
            let late = late - self.nodes[node].log.offset;
            assert!(late.abs() <= 3 * JITTER, "a time to live starts {late} late");
        }
    }

    /// Every running node tells a time of day that is `expected` ahead of the true time.
    #[track_caller]
    pub(super) fn assert_error(&self, expected: Micros) {
        for node in self.all().filter(|node| self.is_running(*node)) {
            let error = self.error(node);
            assert!((error - expected).abs() <= 2 * JITTER, "n{node}: {error} and not {expected}");
        }
    }
}

pub(super) const TIME_OF_DAY: ClockUse = ClockUse { sets_time_of_day: true, ..ClockUse::NONE };

/// The use of setting that time to live.
pub(super) fn ttl(length: Micros) -> ClockUse {
    ClockUse { shortest_ttl_ms: NonZeroU64::new((length / MILLISECOND) as u64), ..ClockUse::NONE }
}

pub(super) fn name(node: usize) -> Name {
    ["n0", "n1", "n2", "n3", "n4"][node].parse().unwrap()
}
