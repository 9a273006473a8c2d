//! One thread of the generator: an event loop with its own connections, arrivals and statistics.
//!
//! A lightly loaded lane wakes for each request and each answer, so that it measures latency
//! truly. A busy one wakes once a tick, which adds up to a tick at either end of every latency
//! and makes a request several times cheaper.

use std::collections::VecDeque;
use std::io;
use std::num::NonZeroU64;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::SyncSender;
use std::time::Duration;

use anyhow::ensure;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::args::Args;
use super::arrivals::Arrivals;
use super::clock::{Clock, MICROSECOND, MILLISECOND, Nanos, SECOND, thread_cpu};
use super::connection::{Pending, Request};
use super::judge::Judge;
use super::ledger::Owed;
use super::links::{Links, PoolId, TIMEOUT};
use super::plan::Plan;
use super::probes::PROBES_PER_SECOND;
use super::stats::Stats;
use super::topology::Topology;
use crate::workload::{Read, Receipt, Workload, Write};

/// The share of ordinary requests that also ask for their position.
const POSITION_SHARE: f64 = 1.0 / 32.0;
/// A lane with more requests a second than this works in ticks.
const BUSY_RATE: f64 = 10_000.0;
/// How often connections are repaired and the topology is followed.
const UPKEEP: Nanos = 20 * MILLISECOND;
/// A lane that is behind still reads answers after this many requests.
const MAX_PER_TURN: usize = 2048;
/// Requests that would go beyond this backlog are missed without being sent.
const MAX_IN_FLIGHT: usize = 250_000;
/// So are those that the lane is this late for.
const TOO_LATE: Nanos = SECOND;

/// What the lanes of a phase share.
pub(super) struct Shared {
    pub(super) clock: Clock,
    pub(super) topology: Mutex<Topology>,
    /// When any lane last had a write acknowledged.
    pub(super) last_ack: AtomicU64,
}

pub(super) struct Lane<'a> {
    links: Links<'a>,
    judge: Judge<'a>,
    rng: SmallRng,
    /// None in a closed loop.
    arrivals: Option<Arrivals>,
    /// How many requests a closed loop keeps in flight.
    window: usize,
    write_share: f64,
    backup_share: f64,
    writes_left: u64,
    writes_begun: u64,
    /// With this many writes unanswered, those that fall due are shed.
    max_writes: u64,
    /// No request is due from this time on.
    end: Nanos,
    tick: Option<Nanos>,
    has_positions: bool,
    place_every_write: bool,
    lag_by_at: bool,
    probe_interval: Nanos,
    next_probe: Nanos,
}

impl<'a> Lane<'a> {
    /// One of `lanes`, which takes its part of the plan.
    pub(super) fn new(
        args: &'a Args,
        plan: &Plan,
        topology: &Topology,
        workload: &'a mut Workload,
        (lanes, seed): (u32, u64),
    ) -> io::Result<Self> {
        let mut rng = SmallRng::seed_from_u64(seed);
        let requests_per_write = 1.0 + plan.reads_per_write;
        let rate = plan.rate().map(|rate| rate as f64 * requests_per_write / f64::from(lanes));
        let window = args.in_flight.div_ceil(lanes) as usize;
        let busy = rate.map_or(window > args.pipeline as usize, |rate| rate > BUSY_RATE);
        let mut judge = Judge::new(workload, topology.abreast, !args.ids_only);
        judge.retries = (args.retry || args.once).then(VecDeque::new);
        Ok(Self {
            links: Links::new(args, topology, args.connections.div_ceil(lanes) as usize)?,
            judge,
            arrivals: rate.map(|rate| Arrivals::new(rate, args.burst, rng.random())),
            rng,
            window,
            write_share: 1.0 / requests_per_write,
            backup_share: args.backup_share,
            writes_left: plan.writes.div_ceil(lanes.into()),
            writes_begun: 0,
            max_writes: (args.shed_writes_at.filter(|_| rate.is_some()))
                .map_or(u64::MAX, |writes| writes.get().div_ceil(lanes.into())),
            end: plan.end(),
            tick: busy.then_some(Nanos::from(args.tick_us) * MICROSECOND),
            has_positions: topology.abreast,
            place_every_write: args.place_every_write,
            lag_by_at: args.lag_by_at,
            probe_interval: SECOND * u64::from(lanes) / PROBES_PER_SECOND,
            next_probe: 0,
        })
    }

    /// Opens every connection, and says how many there are.
    pub(super) fn connect(&mut self, topology: &Topology) -> anyhow::Result<usize> {
        let clock = Clock::start();
        loop {
            // Again each time, since a node may restart meanwhile.
            self.upkeep(topology, 0);
            self.links.receive(&clock, &mut self.judge)?;
            self.links.flush(0, &mut self.judge);
            let (open, wanted) = self.links.connections();
            if open == wanted {
                return Ok(open);
            }
            ensure!(clock.now() < TIMEOUT, "only {open} of a thread's {wanted} connections opened");
            self.links.sleep(Duration::from_nanos(UPKEEP));
        }
    }

    /// Runs until every request has ended. Reports each second before `end`, then all the rest.
    pub(super) fn run(mut self, shared: &Shared, reports: &SyncSender<Stats>) -> io::Result<()> {
        rustix::thread::set_current_timer_slack(NonZeroU64::new(MICROSECOND))?;
        let clock = &shared.clock;
        let (mut next_upkeep, mut next_report, mut cpu) = (0, SECOND, thread_cpu());
        let mut report = |stats: &mut Stats| {
            stats.cpu = thread_cpu() - cpu;
            cpu += stats.cpu;
            reports.send(std::mem::take(stats)).map_err(io::Error::other)
        };
        loop {
            let woke = clock.now();
            self.receive(shared)?;
            let now = clock.now();
            if now >= next_upkeep {
                let topology = shared.topology.lock().clone();
                self.upkeep(&topology, now);
                next_upkeep = now + UPKEEP;
            }
            self.send_follow_ups(clock, now);
            self.send_retries(clock, now);
            let caught_up = self.send_new(clock, now);
            self.links.flush(now, &mut self.judge);
            while next_report <= now.min(self.end) {
                report(&mut self.judge.stats)?;
                next_report += SECOND;
            }
            let over = self.writes_left == 0 || (now >= self.end && caught_up);
            if over && self.judge.in_flight == 0 && self.judge.probes.is_empty() {
                return report(&mut self.judge.stats);
            }
            match self.tick {
                _ if !caught_up => {}
                Some(tick) => std::thread::sleep(clock.until(woke + tick)),
                None => self.links.sleep(clock.until(self.next_due().min(next_upkeep))),
            }
        }
    }

    fn receive(&mut self, shared: &Shared) -> io::Result<()> {
        let before = self.judge.stats.acks.done();
        self.links.receive(&shared.clock, &mut self.judge)?;
        let stats = &mut self.judge.stats;
        if stats.acks.done() > before {
            let now = shared.clock.now().min(self.end);
            let gap = now.saturating_sub(shared.last_ack.fetch_max(now, Ordering::Relaxed));
            stats.longest_gap = stats.longest_gap.max(gap);
        }
        Ok(())
    }

    fn upkeep(&mut self, topology: &Topology, now: Nanos) {
        self.links.follow(topology);
        self.judge.nodes = self.links.nodes().collect();
        self.judge.backups.clone_from(&self.links.routes.backups);
        self.links.repair(now, &mut self.judge);
    }

    fn next_due(&self) -> Nanos {
        let arrival = self.arrivals.as_ref().map(Arrivals::due).filter(|&due| due < self.end);
        arrival.into_iter().chain(self.judge.probes.next_due()).min().unwrap_or(Nanos::MAX)
    }

    fn send_follow_ups(&mut self, clock: &Clock, now: Nanos) {
        while let Some((pool, pending)) = self.judge.follow_ups.pop() {
            self.send(pool, pending, clock, now);
        }
        let with_position = self.has_positions;
        let next_receipt = self.judge.ledger.next();
        let pending = |request| Pending { request, due: now, next_receipt, with_position };
        while let Some((pool, request)) = self.next_read_back(now) {
            self.send(pool, pending(request), clock, now);
        }
        while let Some((id, pool)) = self.judge.probes.take_due(now) {
            let at = self.judge.probes.position(id).filter(|_| self.lag_by_at);
            self.send(pool, pending(Request::Probe { id, at }), clock, now);
        }
    }

    /// Sends writes again, oldest first, to whichever node is now thought to be the primary.
    fn send_retries(&mut self, clock: &Clock, now: Nanos) {
        for _ in 0..MAX_PER_TURN {
            let Some(pending) = self.judge.retries.as_mut().and_then(VecDeque::pop_front) else {
                return;
            };
            self.judge.in_flight -= 1;
            self.send(self.links.routes.writes, pending, clock, now);
        }
    }

    fn next_read_back(&mut self, now: Nanos) -> Option<(PoolId, Request)> {
        let (id, receipt) = self.judge.to_read_back.pop()?;
        let pool = self.links.routes.primary;
        Some((pool, Request::ReadBack { id, owed: self.owed(receipt, pool, now) }))
    }

    /// Sends the requests that are due, and says whether that was all of them.
    fn send_new(&mut self, clock: &Clock, now: Nanos) -> bool {
        for _ in 0..MAX_PER_TURN {
            let due = match &self.arrivals {
                Some(arrivals) => arrivals.due(),
                None if self.judge.in_flight < self.window => now,
                None => return true,
            };
            if due > now || due >= self.end || self.writes_left == 0 {
                return true;
            }
            self.arrivals.iter_mut().for_each(Arrivals::advance);
            self.judge.stats.send_delay.record(now - due);
            let Some((pool, pending)) = self.choose(due, now, clock.unix_ms(due)) else {
                self.judge.shed_write();
                continue;
            };
            if now - due > TOO_LATE {
                self.judge.miss(pool, &pending.request, "unsent", now);
            } else if self.judge.in_flight >= MAX_IN_FLIGHT {
                self.judge.miss(pool, &pending.request, "backlog", now);
            } else if !self.send(pool, pending, clock, now) && self.arrivals.is_none() {
                // A closed loop would otherwise spin, missing millions, while a node is away.
                return true;
            }
        }
        false
    }

    /// Picks the next request. None if it is a write that has to be shed.
    fn choose(&mut self, due: Nanos, now: Nanos, now_ms: u64) -> Option<(PoolId, Pending)> {
        let routes = &self.links.routes;
        let mut with_position = self.rng.random_bool(POSITION_SHARE);
        let (pool, request) = if self.rng.random_bool(self.write_share) {
            if self.writes_begun - self.judge.writes_ended >= self.max_writes {
                return None;
            }
            self.writes_begun += 1;
            self.writes_left -= 1;
            let write = self.judge.workload.next_write(now_ms);
            let probed = due >= self.next_probe && matches!(write, Write::Comment { .. });
            if probed {
                (self.next_probe, with_position) = (due + self.probe_interval, true);
            }
            with_position |= self.place_every_write;
            (routes.writes, Request::Write { write, probed, ticket: None })
        } else {
            let pool = if !routes.backups.is_empty() && self.rng.random_bool(self.backup_share) {
                routes.backups[self.rng.random_range(0..routes.backups.len())]
            } else {
                routes.primary
            };
            let read = self.judge.workload.next_read(now_ms);
            let owed = match read {
                Read::Picture(_, write)
                | Read::Liked(_, write)
                | Read::Unliked(_, write)
                | Read::Gone(_, write) => self.owed(write, pool, now),
                _ => Owed::NOTHING,
            };
            with_position |= owed.asks_position();
            (pool, Request::Read { read, owed })
        };
        let with_position = with_position && self.has_positions;
        Some((
            pool,
            Pending { request, due, next_receipt: self.judge.ledger.next(), with_position },
        ))
    }

    fn owed(&mut self, write: Receipt, pool: PoolId, now: Nanos) -> Owed {
        let seems_primary = pool == self.links.routes.primary;
        self.judge.ledger.owed(write, self.judge.nodes[pool], seems_primary, now)
    }

    /// Says whether a connection took it.
    fn send(&mut self, pool: PoolId, pending: Pending, clock: &Clock, now: Nanos) -> bool {
        let sent = self.links.send(pool, pending, self.judge.workload.data(), clock.unix_ms(now));
        let is_sent = sent.is_ok();
        match sent {
            Ok(()) => self.judge.in_flight += 1,
            Err(pending) => self.judge.retry_or_miss(pool, pending, "unreachable", now),
        }
        is_sent
    }
}

#[cfg(test)]
mod tests;
