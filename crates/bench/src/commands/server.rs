//! Builds keys on one server, and times cases on them.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::Rng;

use super::cases::{Case, Family, STRING, Shape};
use super::client::{Client, Endpoint, Number, Template, random_text};
use crate::load::Wait;
use crate::load::wire::Token;

/// The members of a small or a churned collection.
pub(super) const FEW: u64 = 100;
/// Members are numbers from this on, so that they have as many digits and sort as text too.
const FIRST_MEMBER: u64 = 100_000_000;
/// The commands in a pipeline while a key is built.
const BUILD_PIPELINE: usize = 4096;
/// More of these would only queue for seconds, at Redis's one thread.
const MOST_LINEAR_CONNECTIONS: u16 = 4;

/// The key that some cases are timed on.
pub(super) struct Key {
    name: String,
    family: &'static Family,
    shape: Shape,
    /// Its members, or as many numbers as it has bytes. Those before them have been deleted.
    members: Range<u64>,
    next_new: AtomicU64,
}

impl Key {
    pub(super) fn new(family: &'static Family, shape: Shape, size: u64) -> Self {
        let (deleted, len) = match shape {
            Shape::Small => (0, FEW),
            Shape::Churned if family.name != STRING => (size, FEW),
            Shape::Large | Shape::Churned => (0, size),
        };
        let members = FIRST_MEMBER + deleted..FIRST_MEMBER + deleted + len;
        let name = format!("{:06x}:{}", rand::random::<u32>() >> 8, family.name);
        Self { name, family, shape, next_new: members.end.into(), members }
    }

    fn len(&self) -> u64 {
        self.members.end - self.members.start
    }

    /// The numbers of one request.
    fn draw(&self) -> impl Fn(Number) -> u64 + Copy {
        let random_rank = move || rand::rng().random_range(0..self.len());
        let (old, rank) = (self.members.start + random_rank(), random_rank());
        let new = self.next_new.fetch_add(1, Ordering::Relaxed);
        move |number| match number {
            Number::Old => old,
            Number::Other => self.members.start + random_rank(),
            Number::Rank => rank,
            Number::New => new,
        }
    }
}

/// How a case is sent.
#[derive(Clone, Copy)]
pub(super) struct Traffic {
    pub(super) connections: u16,
    pub(super) pipeline: u16,
    pub(super) wait: Wait,
    pub(super) length: Duration,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Timing {
    pub(super) commands_per_second: u64,
    /// The server's CPU time for each command, if it tells.
    pub(super) cpu_us: Option<f64>,
}

pub(super) struct Server {
    endpoint: Endpoint,
    /// It is never empty.
    clients: Vec<Client>,
}

impl Server {
    pub(super) fn open(endpoint: Endpoint) -> Result<Self> {
        Ok(Self { clients: vec![Client::open(&endpoint)?], endpoint })
    }

    pub(super) fn is_abreast(&mut self) -> bool {
        self.clients[0].ask(&[b"POSITION"]).is_ok()
    }

    pub(super) fn build(&mut self, key: &Key) -> Result<()> {
        let Range { start, end } = key.members;
        self.repeat(key.family.create, key, 0..1)?;
        if key.family.name != STRING {
            self.repeat(key.family.add, key, FIRST_MEMBER..end)?;
            return self.repeat(key.family.remove, key, FIRST_MEMBER..start);
        }
        if key.shape == Shape::Churned {
            // Each of these is ten bytes.
            return self.repeat("APPEND KEY -NEW", key, start..start + key.len().div_ceil(10));
        }
        self.clients[0].ask(&[b"SET", key.name.as_bytes(), &random_text(key.len())]).map(drop)
    }

    /// Runs a request with each number as `NEW`.
    fn repeat(&mut self, request: &str, key: &Key, numbers: Range<u64>) -> Result<()> {
        let (client, template) = (&mut self.clients[0], Template::new(request, &key.name, &[]));
        for first in numbers.clone().step_by(BUILD_PIPELINE) {
            for new in (first..numbers.end).take(BUILD_PIPELINE) {
                let rank = new.saturating_sub(FIRST_MEMBER);
                client
                    .queue_template(&template, |it| if let Number::Rank = it { rank } else { new });
            }
            client.flush(|_| {}).with_context(|| format!("running {request}"))?;
        }
        Ok(())
    }

    pub(super) fn delete(&mut self, key: &Key) -> Result<()> {
        if key.family.has_many_keys {
            self.repeat(key.family.remove, key, key.members.clone())?;
        }
        self.repeat(key.family.delete, key, 0..1)
    }

    fn cpu_seconds(&mut self) -> Option<f64> {
        let info = String::from_utf8(self.clients[0].ask(&[b"INFO", b"cpu"]).ok()?).ok()?;
        let field = |name| info.lines().find_map(|it| it.strip_prefix(name)?.parse::<f64>().ok());
        Some(field("used_cpu_sys:")? + field("used_cpu_user:")?)
    }

    pub(super) fn time(&mut self, case: &Case, key: &Key, mut traffic: Traffic) -> Result<Timing> {
        if case.is_bulky || case.is_linear && key.shape == Shape::Large {
            traffic.connections = traffic.connections.min(MOST_LINEAR_CONNECTIONS);
            traffic.pipeline = 1;
        }
        if case.listener.is_empty() {
            return self.time_senders(case, key, traffic);
        }
        let mut listener = Client::open(&self.endpoint)?;
        let mut id = 0;
        listener.queue(&[b"CLIENT", b"ID"]);
        listener.flush(|reply| id = if let Token::Integer(id) = reply { id as u64 } else { 0 })?;
        listener.queue_template(&Template::new(case.listener, &key.name, &[]), |_| id);
        listener.flush(|_| {})?;
        listener.listen_during(|| self.time_senders(case, key, traffic))
    }

    fn time_senders(&mut self, case: &Case, key: &Key, traffic: Traffic) -> Result<Timing> {
        let sha = match case.script {
            "" => Vec::new(),
            script => self.clients[0].ask(&[b"SCRIPT", b"LOAD", script.as_bytes()])?,
        };
        let trips = |part: &str| {
            Vec::from_iter(part.split(" | ").map(|trip| Template::new(trip, &key.name, &sha)))
        };
        let groups = Vec::from_iter(case.request.split(" & ").map(trips));
        let group_size = usize::from(traffic.connections);
        while self.clients.len() < groups.len() * group_size {
            self.clients.push(Client::open(&self.endpoint)?);
        }
        let (cpu_before, began) = (self.cpu_seconds(), Instant::now());
        let sender = &Sender { case, key, traffic, began };
        let results: Result<Vec<_>> = std::thread::scope(|scope| {
            let trips = groups.iter().flat_map(|trips| std::iter::repeat_n(trips, group_size));
            let start = |(trips, client): (_, _)| scope.spawn(move || sender.run(client, trips));
            let threads =
                Vec::from_iter(trips.map(Vec::as_slice).zip(&mut self.clients).map(start));
            threads.into_iter().map(|thread| thread.join().expect("a client panicked")).collect()
        });
        let counted = results?.into_iter().rev().take(group_size);
        let (commands, took) =
            counted.fold((0, traffic.length), |sum, it| (sum.0 + it.0, sum.1.max(it.1)));
        let cpu = self.cpu_seconds().zip(cpu_before).map(|(after, before)| after - before);
        Ok(Timing {
            commands_per_second: (commands as f64 / took.as_secs_f64()).round() as u64,
            cpu_us: cpu.map(|seconds| seconds * 1e6 / commands as f64),
        })
    }
}

/// What the connections of one timing share.
struct Sender<'a> {
    case: &'a Case,
    key: &'a Key,
    traffic: Traffic,
    began: Instant,
}

impl Sender<'_> {
    /// Repeats a request of these round `trips`. Returns how many commands count, and when the last of
    /// those was answered.
    fn run(&self, client: &mut Client, trips: &[Template]) -> Result<(usize, Duration)> {
        let Self { case, key, traffic, began } = self;
        let (last_trip, earlier_trips) = trips.split_last().expect("a request is not empty");
        let pipeline = if case.may_fail { 1 } else { traffic.pipeline };
        let (mut counted, mut counted_at) = (0, Duration::ZERO);
        loop {
            let (mut commands, mut has_failed) = (0, false);
            for numbers in (0..pipeline).map(|_| key.draw()) {
                for trip in earlier_trips {
                    commands += client.queue_template(trip, numbers);
                    client.flush(|_| {})?;
                }
                commands += client.queue_template(last_trip, numbers);
            }
            traffic.wait.command().filter(|_| case.writes).inspect(|wait| client.queue(wait));
            client.flush(|reply| has_failed |= case.may_fail && reply == Token::Nil)?;
            let elapsed = began.elapsed();
            if !has_failed {
                (counted, counted_at) = (counted + commands, elapsed);
            }
            if elapsed >= traffic.length {
                return Ok((counted, counted_at));
            }
        }
    }
}
