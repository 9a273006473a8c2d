//! What becomes of each answer: it is checked, timed, and perhaps followed up.

use std::collections::VecDeque;
use std::net::SocketAddr;

use super::check::{self, Found, Wrong};
use super::clock::Nanos;
use super::connection::{Answer, Broken, Pending, Request};
use super::ledger::{Ledger, Owed};
use super::links::{Listener, PoolId, TIMEOUT};
use super::probes::{Lag, Probes, Sighting};
use super::stats::Stats;
use super::wire::Scanner;
use crate::workload::{PAGE, Read, Receipt, Workload, Write};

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
/// The refusals that promise that a write did not run, and that another try may get past.
const RETRIABLE: [&str; 5] = ["READONLY", "MASTERDOWN", "LOADING", "TRYAGAIN", "NOREPLICAS"];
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
    pub(super) ledger: Ledger,
    /// How many requests have been sent and have not ended.
    pub(super) in_flight: usize,
    /// How many writes have been acknowledged or missed, apart from those that were shed.
    pub(super) writes_ended: u64,
    /// Comments that have just been acknowledged, to be looked for on the primary.
    pub(super) to_read_back: Vec<(u64, Receipt)>,
    /// With `--retry`, the writes to send again. They count as in flight.
    pub(super) retries: Option<VecDeque<Pending>>,
    fetch_texts: bool,
}

impl<'a> Judge<'a> {
    pub(super) fn new(workload: &'a mut Workload, abreast: bool, fetch_texts: bool) -> Self {
        Self {
            ledger: Ledger::new(abreast, workload.next_receipt()),
            workload,
            stats: Stats::default(),
            probes: Probes::default(),
            follow_ups: Vec::new(),
            nodes: Vec::new(),
            backups: Vec::new(),
            in_flight: 0,
            writes_ended: 0,
            to_read_back: Vec::new(),
            retries: None,
            fetch_texts,
        }
    }

    /// Takes a request that certainly did not run. It is a miss, unless it is to be sent again.
    pub(super) fn retry_or_miss(
        &mut self,
        pool: PoolId,
        pending: Pending,
        why: &'static str,
        now: Nanos,
    ) {
        let is_write = matches!(pending.request, Request::Write { .. });
        match &mut self.retries {
            Some(retries) if is_write && now < pending.due + TIMEOUT => {
                self.in_flight += 1;
                retries.push_back(pending);
            }
            _ => self.miss(pool, &pending.request, why, now),
        }
    }

    /// Takes a request that may have run. It is a miss, unless it is a write under `ONCE`.
    fn resend_or_miss(
        &mut self,
        pool: PoolId,
        mut pending: Pending,
        why: &'static str,
        now: Nanos,
    ) {
        let Request::Write { probed, ticket: Some(_), .. } = &mut pending.request else {
            return self.miss(pool, &pending.request, why, now);
        };
        // A probe needs the write's own position, and a repeat reports a later one.
        *probed = false;
        self.stats.resent += 1;
        self.retry_or_miss(pool, pending, why, now);
    }

    /// Counts a write that fell due and was not made, since too many are unanswered.
    pub(super) fn shed_write(&mut self) {
        self.stats.acks.missed += 1;
        *self.stats.misses.entry("shed").or_default() += 1;
    }

    /// Counts a request that got no answer, or no right one.
    pub(super) fn miss(&mut self, pool: PoolId, request: &Request, why: &'static str, now: Nanos) {
        match *request {
            Request::Write { ref write, .. } => {
                self.stats.acks.missed += 1;
                self.writes_ended += 1;
                self.workload.abandon(write);
            }
            Request::Read { ref read, .. } => {
                self.stats.reads.missed += 1;
                self.workload.end_read(read);
            }
            Request::Probe { id, .. } => return self.note_probe(id, pool, false, now),
            Request::ReadBack { id, .. } => return self.workload.unpin_comment(id),
        }
        *self.stats.misses.entry(why).or_default() += 1;
    }

    /// Says how long the answer was. Calling it again after an error, with more bytes, does no harm.
    fn accept(
        &mut self,
        pool: PoolId,
        pending: &Pending,
        answer: Answer<'_>,
        now: Nanos,
    ) -> Result<usize, Wrong> {
        let replies = &mut Scanner(answer.replies.bytes);
        let (node, data) = (self.nodes[pool], self.workload.data());
        let asks_role = pending.request.asks_role();
        let term = if asks_role { check::term(replies)? } else { None };
        let found = match pending.request {
            Request::Write { ref write, .. } => {
                check::write(write, replies).map(|()| Found::All)?
            }
            Request::Read { ref read, .. } => check::read(data, read, replies)?,
            Request::ReadBack { id, .. } => Found::all_if(check::probe(data, id, replies)?),
            Request::Probe { id, at } => {
                at.map(|min| check::wrapper(min, replies)).transpose()?;
                Found::all_if(check::probe(data, id, replies)?)
            }
        };
        let position = pending.with_position.then(|| check::position(answer.position, replies));
        let position = position.transpose()?;
        if let Some(position) = position {
            self.ledger.reported(node, position);
        }
        // The second answer is there whatever the first said.
        let later_term = if asks_role { check::term(replies)? } else { None };
        let from_primary = term.is_some() && later_term == term;

        match (&pending.request, found) {
            (&Request::Write { write, probed, .. }, _) => {
                self.stats.acks.record(now - pending.due);
                self.writes_ended += 1;
                self.stats.objects += write.objects();
                if let (Write::Comment { id, .. }, true) = (write, probed) {
                    self.follow_comment(id, position, now);
                }
                self.workload.confirm(&write);
                let replaces = write.replaces();
                self.ledger.acknowledged(node, pending.next_receipt, replaces, position, now);
            }
            (Request::Read { owed, .. } | Request::ReadBack { owed, .. }, Found::Lacks(writes))
                if owed.is_due(writes, position, from_primary) =>
            {
                return Err("an acknowledged write is missing");
            }
            (Request::Read { .. }, Found::Page(ids))
                if self.fetch_texts && (1..=PAGE).contains(&ids.len()) =>
            {
                // The same node, which never shows anything older than it has shown.
                let request = Request::Read { read: Read::Texts(ids), owed: Owed::NOTHING };
                self.follow_ups.push((pool, Pending { request, ..*pending }));
            }
            (Request::Read { read, .. }, _) => {
                self.stats.reads.record(now - pending.due);
                self.workload.end_read(read);
            }
            (&Request::ReadBack { id, .. }, _) => self.workload.unpin_comment(id),
            (&Request::Probe { id, .. }, found) => {
                let seen = matches!(found, Found::All);
                self.probes.check(id, Sighting { seen, position, asked: pending.due })?;
                self.note_probe(id, pool, seen, now);
            }
        }
        Ok(answer.replies.bytes.len() - replies.0.len())
    }

    /// Looks for a comment that has just been acknowledged, on the primary and on the backups.
    fn follow_comment(&mut self, id: u64, position: Option<u64>, now: Nanos) {
        self.workload.pin_comment(id);
        self.to_read_back.push((id, self.ledger.next()));
        if !self.backups.is_empty() {
            self.workload.pin_comment(id);
            self.probes.start(id, position, &self.backups, now);
        }
    }

    fn note_probe(&mut self, id: u64, pool: PoolId, seen: bool, now: Nanos) {
        let Some(lag) = self.probes.note(id, pool, seen, now) else { return };
        let (Lag::SoFar(time) | Lag::Final(time) | Lag::TimedOut(time)) = lag;
        self.stats.note_lag(self.nodes[pool], time);
        match lag {
            Lag::SoFar(_) => return,
            Lag::Final(_) => self.stats.lag.record(time),
            Lag::TimedOut(_) => self.stats.lag.missed += 1,
        }
        self.workload.unpin_comment(id);
    }
}

fn refusal(error: &[u8]) -> Option<&'static str> {
    let cause =
        error.strip_prefix(b"EXECABORT Transaction discarded because of: ").unwrap_or(error);
    REFUSALS.into_iter().find(|kind| cause.starts_with(kind.as_bytes()))
}

/// Whether `error` says that a write did not run, and may be sent again.
pub(super) fn is_retriable(error: &[u8]) -> bool {
    refusal(error).is_some_and(|kind| RETRIABLE.contains(&kind))
}

impl Listener for Judge<'_> {
    fn answered_if_right(
        &mut self,
        pool: PoolId,
        pending: &Pending,
        unscanned: Answer<'_>,
        now: Nanos,
    ) -> Option<usize> {
        // A probe's sighting is noted even if it is wrong, so that must be judged only once.
        if unscanned.replies.error.is_some() || matches!(pending.request, Request::Probe { .. }) {
            return None;
        }
        self.accept(pool, pending, unscanned, now).ok().inspect(|_| self.in_flight -= 1)
    }

    fn answered(&mut self, pool: PoolId, pending: Pending, answer: Answer<'_>, now: Nanos) {
        self.in_flight -= 1;
        let replies = answer.replies;
        let verdict = match replies.error {
            None => self.accept(pool, &pending, answer, now).map(drop),
            Some(error) => match refusal(error) {
                Some(kind) => {
                    if !matches!(pending.request, Request::Write { .. }) {
                        *self.stats.refused_reads.entry(self.nodes[pool]).or_default() += 1;
                    }
                    return if RETRIABLE.contains(&kind) {
                        self.retry_or_miss(pool, pending, kind, now)
                    } else {
                        self.resend_or_miss(pool, pending, kind, now)
                    };
                }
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
            self.resend_or_miss(pool, pending, why, now);
        }
    }
}
