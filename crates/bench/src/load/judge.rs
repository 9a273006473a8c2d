//! What becomes of each answer: it is checked, timed, and perhaps followed up.

use std::net::SocketAddr;

use super::check::{self, Wrong, ensure};
use super::clock::Nanos;
use super::connection::{Answer, Broken, Pending, Request};
use super::current::Current;
use super::links::{Listener, PoolId};
use super::probes::{Lag, Probes, Sighting};
use super::stats::Stats;
use super::wire::Scanner;
use crate::workload::{PAGE, Read, Workload, Write};

/// The errors by which a server may decline a right request. Any other is a wrong answer.
const REFUSALS: [&str; 9] = [
    "READONLY",
    "MASTERDOWN",
    "LOADING",
    "TRYAGAIN",
    "NOREPLICAS",
    "UNCERTAIN",
    "UNBLOCKED",
    "MISCONF",
    "OOM",
];
/// How much of a wrong answer is shown.
const QUOTED: usize = 300;

pub(super) struct Judge<'a> {
    pub(super) workload: &'a mut Workload,
    pub(super) stats: Stats,
    pub(super) probes: Probes,
    /// Requests that answers have led to, for the lane to send. At most one for each answer.
    pub(super) follow_ups: Vec<(PoolId, Pending)>,
    /// The node of each pool.
    pub(super) nodes: Vec<SocketAddr>,
    /// The pools that probes are sent to.
    pub(super) backups: Vec<PoolId>,
    pub(super) current: Current,
    /// How many requests have been sent and have not ended.
    pub(super) in_flight: usize,
    /// Comments that have just been acknowledged, to be looked for on the primary.
    pub(super) to_read_back: Vec<u64>,
    fetch_texts: bool,
}

impl<'a> Judge<'a> {
    pub(super) fn new(workload: &'a mut Workload, fetch_texts: bool) -> Self {
        Self {
            workload,
            stats: Stats::default(),
            probes: Probes::default(),
            follow_ups: Vec::new(),
            nodes: Vec::new(),
            backups: Vec::new(),
            current: Current::default(),
            in_flight: 0,
            to_read_back: Vec::new(),
            fetch_texts,
        }
    }

    /// Counts a request that got no answer, or no right one.
    pub(super) fn miss(&mut self, pool: PoolId, request: &Request, why: &'static str, now: Nanos) {
        match *request {
            Request::Write { .. } => self.stats.acks.missed += 1,
            Request::Read { .. } => self.stats.reads.missed += 1,
            Request::Probe { id, on_backup: true, .. } => {
                return self.note_probe(id, pool, false, now);
            }
            Request::Probe { on_backup: false, .. } => return,
        }
        *self.stats.misses.entry(why).or_default() += 1;
    }

    fn accept(
        &mut self,
        pool: PoolId,
        pending: &Pending,
        answer: Answer<'_>,
        now: Nanos,
    ) -> Result<(), Wrong> {
        let replies = &mut Scanner(answer.replies.bytes);
        let mut position = |replies: &mut Scanner<'_>| {
            pending.with_position.then(|| check::position(answer.position, replies)).transpose()
        };
        let data = self.workload.data();
        match pending.request {
            Request::Write { ref write, probed } => {
                check::write(write, replies)?;
                let position = position(replies)?;
                self.stats.acks.record(now - pending.due);
                self.stats.objects += write.objects();
                self.workload.confirm(write);
                self.current.acknowledged(self.nodes[pool], pending.acks_before);
                if let (&Write::Comment { id, .. }, true) = (write, probed) {
                    self.probes.start(id, position, &self.backups, now);
                    self.to_read_back.push(id);
                }
            }
            Request::Read { ref read, current } => {
                let ids = check::read(data, read, current, replies)?;
                position(replies)?;
                if self.fetch_texts && (1..=PAGE).contains(&ids.len()) {
                    // The same node, which never shows anything older than it has shown.
                    let request = Request::Read { read: Read::Texts(ids), current };
                    self.follow_ups.push((pool, Pending { request, ..*pending }));
                } else {
                    self.stats.reads.record(now - pending.due);
                }
            }
            Request::Probe { id, on_backup, at } => {
                at.map(|min| check::wrapper(min, replies)).transpose()?;
                let seen = check::probe(data, id, replies)?;
                let sighting = Sighting { seen, position: position(replies)?, asked: pending.due };
                if !on_backup {
                    return ensure(seen, "the primary does not show a write that it acknowledged");
                }
                self.probes.check(id, sighting)?;
                self.note_probe(id, pool, seen, now);
            }
        }
        Ok(())
    }

    fn note_probe(&mut self, id: u64, pool: PoolId, seen: bool, now: Nanos) {
        let Some(lag) = self.probes.note(id, pool, seen, now) else { return };
        let (Lag::SoFar(time) | Lag::Final(time) | Lag::TimedOut(time)) = lag;
        self.stats.note_lag(self.nodes[pool], time);
        match lag {
            Lag::SoFar(_) => {}
            Lag::Final(_) => self.stats.lag.record(time),
            Lag::TimedOut(_) => self.stats.lag.missed += 1,
        }
    }
}

fn refusal(error: &[u8]) -> Option<&'static str> {
    let cause =
        error.strip_prefix(b"EXECABORT Transaction discarded because of: ").unwrap_or(error);
    REFUSALS.into_iter().find(|kind| cause.starts_with(kind.as_bytes()))
}

impl Listener for Judge<'_> {
    fn answered(&mut self, pool: PoolId, pending: Pending, answer: Answer<'_>, now: Nanos) {
        self.in_flight -= 1;
        let replies = answer.replies;
        let verdict = match replies.error {
            None => self.accept(pool, &pending, answer, now),
            Some(error) => match refusal(error) {
                Some(kind) => return self.miss(pool, &pending.request, kind, now),
                None => Err("an error that is not a refusal"),
            },
        };
        if let Err(wrong) = verdict {
            let (node, request) = (self.nodes[pool], &pending.request);
            let quote = replies.bytes[..replies.bytes.len().min(QUOTED)].escape_ascii();
            self.stats.wrong.note(|| format!("{wrong}: {node} answered {request:?} with {quote}"));
            self.miss(pool, request, "wrong", now);
        }
    }

    fn broke(
        &mut self,
        pool: PoolId,
        why: Broken,
        lost: impl Iterator<Item = Pending>,
        now: Nanos,
    ) {
        if why == Broken::Garbled {
            let node = self.nodes[pool];
            self.stats.wrong.note(|| format!("{node} sent bytes that answer no request"));
        }
        let why = if why == Broken::Silent { "unanswered" } else { "disconnected" };
        for pending in lost {
            self.in_flight -= 1;
            self.miss(pool, &pending.request, why, now);
        }
    }
}
