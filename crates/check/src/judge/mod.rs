//! Checks a history against each promise.
//!
//! | name in a report | what must hold |
//! | --- | --- |
//! | `Saved` | Every acknowledged write is there when everything is read back from every node. |
//! | `OnePrefix` | Writes are run on a model in the order of their positions, and every reply is the model's at its own. An unanswered write takes effect whole, once or never, and at one position for all. No key expires over 250 ms early, or comes back. |
//! | `Monotonic` | No reply has a lower position than one that its node gave before it was sent, even across restarts. |
//! | `Fresh` | No read is behind a write that was acknowledged 2 s before it was sent, or behind its `min`. |
//! | `OneWriter` | No two writes share a position, each epoch has one writer, and no write of an older epoch follows one of a newer. |
//! | `Linearizable` | A write comes after all that anyone had seen when it was sent. A primary's read, a write that changes nothing, or a current read is behind nothing that any of those had answered. |
//! | `ConnectionOrder` | Positions never fall along a pipeline, and its unanswered blocks take effect in order. |
//! | `Errors` | A refused write leaves no trace, and only the contract's errors occur. |
//! | `Watch` | No block runs if its watched key has changed since it was read. |
//! | `Expiry` | No key is met over 3 s late. |
//! | `Recovers` | Writes resume during a fault that the store should ride out. Within 60 s after any fault, every node serves and names the true primary. No node exits or panics, and `abreast verify` passes. |

mod model;
mod order;
mod pauses;
mod state;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt;

use crate::history::{History, Operation, Outcome};
use pauses::Pauses;

/// How many violations of each promise a report spells out.
const EXAMPLES: usize = 3;

/// What a violation breaks. The top of this module says what each means.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Promise {
    Saved,
    OnePrefix,
    Monotonic,
    Fresh,
    OneWriter,
    Linearizable,
    ConnectionOrder,
    Errors,
    Watch,
    Expiry,
    /// No crash; once faults end, writes resume, Sentinel answers are right and digests agree.
    Recovers,
}

#[derive(Debug)]
struct Violation {
    promise: Promise,
    what: String,
    evidence: Vec<Operation>,
}

impl Violation {
    fn new(promise: Promise, what: impl Into<String>, evidence: &[&Operation]) -> Self {
        Self { promise, what: what.into(), evidence: evidence.iter().copied().cloned().collect() }
    }
}

/// The verdict on a history, with its totals.
pub struct Report {
    violations: Vec<Violation>,
    outcomes: BTreeMap<String, usize>,
    faults: usize,
    pauses: Pauses,
}

/// Checks `history` against every promise.
pub fn judge(history: &History) -> Report {
    let failure = |what| Violation::new(Promise::Recovers, what, &[]);
    let mut violations: Vec<_> = history.failures.iter().map(failure).collect();
    if !history.operations.iter().any(Operation::is_record) {
        violations.push(Violation::new(Promise::Recovers, "no write was ever acknowledged", &[]));
    }
    order::check(&history.operations, &mut violations);
    violations.extend(check_albums(&history.operations));
    violations.sort_by_key(|found| (found.promise, found.evidence.last().map(|op| op.done)));

    let mut outcomes = BTreeMap::new();
    for operation in &history.operations {
        let outcome = match &operation.outcome {
            Outcome::Answered { .. } | Outcome::Unplaced => "answered",
            Outcome::Refused(code) => code,
            Outcome::Uncertain => "unanswered",
            Outcome::Unexpected(_) => "unexpected",
        };
        let kind = match operation.is_write() {
            true => "writes",
            false if operation.is_current => "current reads",
            false => "reads",
        };
        *outcomes.entry(format!("{kind} {outcome}")).or_default() += 1;
    }
    Report {
        violations,
        outcomes,
        faults: history.episodes.len(),
        pauses: Pauses::measure(history),
    }
}

fn check_albums(operations: &[Operation]) -> Vec<Violation> {
    let mut sorted: Vec<_> = operations.iter().collect();
    sorted.sort_by_key(|op| op.album);
    let albums: Vec<_> = sorted.chunk_by(|a, b| a.album == b.album).collect();
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let check_share = |first| {
        let share = albums.iter().skip(first).step_by(threads);
        share.filter_map(|album| state::check(album).err()).collect::<Vec<_>>()
    };
    std::thread::scope(|scope| {
        let workers: Vec<_> = (0..threads).map(|n| scope.spawn(move || check_share(n))).collect();
        workers.into_iter().flat_map(|worker| worker.join().expect("the judge panicked")).collect()
    })
}

impl Report {
    /// Whether every promise held.
    pub fn passed(&self) -> bool {
        self.violations.is_empty()
    }

    /// How many current reads were answered.
    pub fn current_reads(&self) -> usize {
        self.outcomes.get("current reads answered").copied().unwrap_or(0)
    }

    /// How many times writes moved from one node to another.
    pub fn failovers(&self) -> usize {
        self.pauses.failovers()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.pauses)?;
        let outcomes: Vec<_> =
            self.outcomes.iter().map(|(what, n)| format!("{n} {what}")).collect();
        writeln!(f, "{}", outcomes.join(", "))?;
        for group in self.violations.chunk_by(|a, b| a.promise == b.promise) {
            writeln!(f, "VIOLATED {:?}, {} times:", group[0].promise, group.len())?;
            for violation in group.iter().take(EXAMPLES) {
                writeln!(f, "  {}", violation.what)?;
                for operation in &violation.evidence {
                    writeln!(f, "    {:.1200}", format!("{operation:?}"))?;
                }
            }
        }
        let verdict = if self.passed() { "PASSED" } else { "FAILED" };
        let operations: usize = self.outcomes.values().sum();
        write!(f, "{verdict}: {operations} operations, {} faults, ", self.faults)?;
        write!(f, "{} failovers, {} violations", self.failovers(), self.violations.len())
    }
}
