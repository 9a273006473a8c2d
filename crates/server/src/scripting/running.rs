//! The scripts that have been running for a while, for `SCRIPT KILL` and `FUNCTION STATS`.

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
    pub(crate) fn kill(&self, kind: ScriptKind, reply: &mut Reply<'_>) {
        // Under the lock, so that a run which is ending either sees this or is not found.
        let entries = self.0.lock();
        match busiest(&entries, kind) {
            Some(entry) => {
                entry.is_killed.store(true, Relaxed);
                reply.ok();
            }
            None => reply.error("NOTBUSY No scripts in execution right now."),
        }
    }
}

fn busiest(entries: &[Arc<Entry>], kind: ScriptKind) -> Option<&Arc<Entry>> {
    let oldest =
        entries.iter().filter(|it| it.kind == kind && !it.is_killed()).min_by_key(|it| it.since);
    oldest.filter(|entry| entry.since.elapsed() >= BUSY_AFTER)
}
