//! The scripts that have been running for a while, for `SCRIPT KILL` and `FUNCTION STATS`.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use abreast_commands::ScriptKind;
use abreast_resp::Reply;
use parking_lot::Mutex;

/// Many scripts run at once, and a kill must not hit one that would have ended in a moment.
const BUSY_AFTER: Duration = Duration::from_millis(50);
const SHOWN_WORDS: usize = 32;
const SHOWN_BYTES: usize = 256;

#[derive(Default)]
pub(crate) struct Running(Mutex<Vec<Arc<Entry>>>);

pub(super) struct Entry {
    kind: ScriptKind,
    /// The start of its request.
    pub(super) words: Vec<Vec<u8>>,
    pub(super) since: Instant,
    is_killed: AtomicBool,
}

impl Entry {
    pub(super) fn is_killed(&self) -> bool {
        self.is_killed.load(Relaxed)
    }
}

/// What a client's present request has done with scripts so far. It may run several times.
#[derive(Default)]
pub(crate) struct EarlierRuns {
    /// For how long its scripts had run when the last of them ended.
    pub(super) age: Cell<Duration>,
    /// It has been made a write only because one of its scripts wrote in an earlier request.
    pub(crate) writes_by_guess: Cell<bool>,
    /// Whether each of its kills has found a script.
    kills: RefCell<Vec<bool>>,
}

impl Running {
    pub(super) fn add(&self, kind: ScriptKind, args: &[&[u8]], since: Instant) -> Arc<Entry> {
        let words =
            args.iter().take(SHOWN_WORDS).map(|it| it[..it.len().min(SHOWN_BYTES)].to_vec());
        let entry =
            Arc::new(Entry { kind, words: words.collect(), since, is_killed: false.into() });
        self.0.lock().push(entry.clone());
        entry
    }

    pub(super) fn remove(&self, entry: &Arc<Entry>) {
        self.0.lock().retain(|other| !Arc::ptr_eq(other, entry));
    }

    /// The one of this kind that has run longest, if that is long.
    pub(super) fn busiest(&self, kind: ScriptKind) -> Option<Arc<Entry>> {
        busiest(&self.0.lock(), kind).cloned()
    }

    /// `SCRIPT KILL` or `FUNCTION KILL`. Unlike Redis's, they also stop one that has written.
    /// It is the `nth` of its request, and does nothing more if an `earlier` run has come so far.
    pub(crate) fn kill(
        &self,
        kind: ScriptKind,
        (nth, earlier): (usize, &EarlierRuns),
        reply: &mut Reply<'_>,
    ) {
        let mut kills = earlier.kills.borrow_mut();
        if nth == kills.len() {
            // Under the lock, so that a run which is ending either sees this or is not found.
            let entries = self.0.lock();
            kills.push(
                busiest(&entries, kind).inspect(|it| it.is_killed.store(true, Relaxed)).is_some(),
            );
        }
        match kills[nth] {
            true => reply.ok(),
            false => reply.error("NOTBUSY No scripts in execution right now."),
        }
    }
}

fn busiest(entries: &[Arc<Entry>], kind: ScriptKind) -> Option<&Arc<Entry>> {
    let oldest =
        entries.iter().filter(|it| it.kind == kind && !it.is_killed()).min_by_key(|it| it.since);
    oldest.filter(|entry| entry.since.elapsed() >= BUSY_AFTER)
}
