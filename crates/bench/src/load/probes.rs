//! Lag, measured from outside.
//!
//! A sample of the comments are followed: from the moment one is acknowledged, each backup is
//! asked for it again and again until it shows. Its lag is the time until the last backup's answer
//! is back, so the figure errs on the high side, by a read's latency and up to a fifth.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};

use super::check::{Wrong, ensure};
use super::clock::{MICROSECOND, Nanos};
use super::ledger::STALE;
use super::links::{PoolId, TIMEOUT};

/// How many writes a second are followed, by all threads together. With [`TIMEOUT`], this bounds
/// how many are being followed at once.
pub(super) const PROBES_PER_SECOND: u64 = 250;
const SHORTEST_PAUSE: Nanos = 200 * MICROSECOND;

struct Probe {
    acknowledged: Nanos,
    /// Where the write is in the log, if the server says.
    position: Option<u64>,
    /// How many backups have not shown it yet. Never 0.
    awaited: usize,
}

/// What one backup said of one probe.
#[derive(Clone, Copy)]
pub(super) struct Sighting {
    pub(super) seen: bool,
    pub(super) position: Option<u64>,
    /// No later than the question was sent.
    pub(super) asked: Nanos,
}

/// What is known of a probe's lag.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Lag {
    /// It is at least this.
    SoFar(Nanos),
    /// Every backup has shown it.
    Final(Nanos),
    /// One never did.
    TimedOut(Nanos),
}

#[derive(Default)]
pub(super) struct Probes {
    /// By the comment's id.
    open: HashMap<u64, Probe>,
    /// The questions to ask, and when.
    questions: BinaryHeap<Reverse<(Nanos, u64, PoolId)>>,
}

impl Probes {
    pub(super) fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub(super) fn start(&mut self, id: u64, position: Option<u64>, backups: &[PoolId], now: Nanos) {
        assert!(!backups.is_empty(), "a probe ends when its last backup answers");
        self.open.insert(id, Probe { acknowledged: now, position, awaited: backups.len() });
        self.questions.extend(backups.iter().map(|&pool| Reverse((now, id, pool))));
    }

    /// Where a comment is in the log, if that is known.
    pub(super) fn position(&self, id: u64) -> Option<u64> {
        self.open.get(&id)?.position
    }

    pub(super) fn next_due(&self) -> Option<Nanos> {
        self.questions.peek().map(|Reverse((due, ..))| *due)
    }

    /// A comment to ask a backup for now.
    pub(super) fn take_due(&mut self, now: Nanos) -> Option<(u64, PoolId)> {
        self.next_due().filter(|&due| due <= now)?;
        self.questions.pop().map(|Reverse((_, id, pool))| (id, pool))
    }

    /// Holds a server that reports positions to what Abreast promises.
    pub(super) fn check(&self, id: u64, sighting: Sighting) -> Result<(), Wrong> {
        let Some(probe) = self.open.get(&id) else { return Ok(()) };
        let (Some(written), Some(read)) = (probe.position, sighting.position) else {
            return Ok(());
        };
        if sighting.seen {
            return ensure(read >= written, "a write shows at a position before its own");
        }
        ensure(read < written, "a write is missing at a position that includes it")?;
        ensure(sighting.asked <= probe.acknowledged + STALE, "a read was served over 2 s stale")
    }

    /// Notes whether a backup showed the comment, and has it asked again if not.
    pub(super) fn note(&mut self, id: u64, pool: PoolId, seen: bool, now: Nanos) -> Option<Lag> {
        let probe = self.open.get_mut(&id)?;
        let age = now - probe.acknowledged;
        probe.awaited -= usize::from(seen);
        if probe.awaited == 0 || age > TIMEOUT {
            let all_showed = self.open.remove(&id)?.awaited == 0;
            return Some(if all_showed { Lag::Final(age) } else { Lag::TimedOut(age) });
        }
        if !seen {
            self.questions.push(Reverse((now + SHORTEST_PAUSE.max(age / 5), id, pool)));
        }
        Some(Lag::SoFar(age))
    }
}
