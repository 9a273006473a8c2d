//! Counts what a job does, once, however many attempts it takes.
//!
//! An attempt's lookups, and the commands inside a block or a script, are noted on the thread that
//! runs it. The next attempt drops those notes. The runner [keeps](keep) the notes of the attempt that
//! gives the reply, and the session [takes](take_kept) them when it reports the request.

use std::cell::RefCell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use abreast_commands::{Command, Database, Flags, KeyMiss, key_usage};

use super::counters::{self, Event};
use super::error_codes::{error_in, number_of};
use super::quote::{Clip, quoted, shown};

/// The commands of one block or script are shown to monitors up to this size.
const MAX_SHOWN_BYTES: usize = 1 << 20;
/// The memory of such a line, besides the command.
const LINE_BYTES: usize = 128;
/// And they get at most this many lines in the node's log.
const MAX_LOGGED: usize = 32;

/// Whether any connection has sent `MONITOR`.
pub(crate) static IS_MONITORED: AtomicBool = AtomicBool::new(false);

thread_local! {
    static CURRENT: RefCell<Notes> = const { RefCell::new(Notes::NONE) };
}

struct Notes {
    inner: Inner,
    /// Once an attempt has been kept: whether it ran as a write. Until that is taken, the thread
    /// runs only other clients' blocked commands, which have no inner commands.
    kept: Option<bool>,
}

/// The commands that have run inside a block or a script.
pub(crate) struct Inner {
    pub(crate) calls: Vec<Calls>,
    /// How many errors are in a block's reply, by the number of their code.
    errors: Vec<u64>,
    /// For monitors, in order.
    pub(crate) shown: Vec<Shown>,
    shown_bytes: usize,
    /// Where in `shown` the commands of the running script begin.
    script_start: usize,
    /// For the node's log.
    pub(crate) logged: Vec<Shown>,
    /// Nothing has run, not even the request's own command, since `ONCE` had its reply.
    pub(crate) is_repeat: bool,
}

pub(crate) struct Calls {
    pub(crate) command: &'static Command,
    pub(crate) count: u64,
    failed: u64,
}

pub(crate) struct Shown {
    pub(crate) caller: Caller,
    pub(crate) database: Database,
    pub(crate) quoted: String,
}

/// What runs an inner command.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Caller {
    Block,
    Script,
}

impl Notes {
    const NONE: Self = Self { inner: Inner::NONE, kept: None };
}

impl Inner {
    const NONE: Self = Self {
        calls: Vec::new(),
        errors: Vec::new(),
        shown: Vec::new(),
        shown_bytes: 0,
        script_start: 0,
        logged: Vec::new(),
        is_repeat: false,
    };

    #[inline]
    fn clear(&mut self) {
        self.is_repeat = false;
        if !self.calls.is_empty() {
            self.calls.clear();
            self.errors.clear();
            if self.shown_bytes + self.logged.len() > 0 {
                *self = Self::NONE;
            }
        }
    }

    #[cold]
    fn add_error(&mut self, error: &[u8]) {
        let number = number_of(error);
        self.errors.resize(self.errors.len().max(number + 1), 0);
        self.errors[number] += 1;
    }
}

/// An attempt at a job is about to run on this thread.
#[inline]
pub(crate) fn begin() {
    key_usage::take_lookups();
    KeyMiss::take_all();
    CURRENT.with_borrow_mut(|notes| {
        if notes.kept.is_none() {
            notes.inner.clear();
        }
    });
}

/// The attempt has found its reply saved, and runs nothing.
pub(crate) fn note_repeat() {
    CURRENT.with_borrow_mut(|notes| notes.inner.is_repeat |= notes.kept.is_none());
}

/// The attempt has run a command inside a block or a script, which gave `reply`.
#[inline]
pub(crate) fn note_call<'a, W: ExactSizeIterator<Item = &'a [u8]>>(
    (caller, database): (Caller, Database),
    command: &'static Command,
    words: impl Fn() -> W,
    reply: &[u8],
) {
    CURRENT.with_borrow_mut(|Notes { inner, .. }| {
        let error = error_in(reply);
        let failed = u64::from(error.is_some());
        match inner.calls.iter_mut().find(|calls| std::ptr::eq(calls.command, command)) {
            Some(calls) => (calls.count, calls.failed) = (calls.count + 1, calls.failed + failed),
            None => inner.calls.push(Calls { command, count: 1, failed }),
        }
        // A script's errors go to the script.
        if let Some(error) = error.filter(|_| caller == Caller::Block) {
            inner.add_error(error);
        }
        if IS_MONITORED.load(Relaxed) || command.has(Flags::LOGGED) {
            let quote = |clip| quoted(&shown(command, error.is_some(), words(), clip));
            show(inner, (caller, database), command, error.is_some(), &quote);
        }
    });
}

#[cold]
fn show(
    inner: &mut Inner,
    (caller, database): (Caller, Database),
    command: &Command,
    has_failed: bool,
    quote: &dyn Fn(Clip) -> String,
) {
    if command.has(Flags::LOGGED) && !has_failed && inner.logged.len() < MAX_LOGGED {
        inner.logged.push(Shown { caller, database, quoted: quote(Clip::SHORT) });
    }
    if IS_MONITORED.load(Relaxed) && inner.shown_bytes < MAX_SHOWN_BYTES {
        let quoted = quote(Clip::LONG);
        inner.shown_bytes += LINE_BYTES + quoted.len();
        // A script in a block is noted after the commands that it has called, and shown before them.
        let place = if caller == Caller::Block { inner.script_start } else { inner.shown.len() };
        inner.shown.insert(place, Shown { caller, database, quoted });
        if caller == Caller::Block {
            inner.script_start = inner.shown.len();
        }
    }
}

/// The last attempt on this thread has given its request's reply, so what it did counts.
#[inline]
pub(crate) fn keep(writes: bool) {
    let (counters, lookups) = (counters::own(), key_usage::take_lookups());
    counters.add(Event::KeyHit, lookups.hits);
    counters.add(Event::KeyMiss, lookups.misses);
    counters.add(Event::KeyExpired, lookups.expired);
    CURRENT.with_borrow_mut(|Notes { inner, kept }| {
        *kept = Some(writes);
        for &Calls { command, count, failed } in &inner.calls {
            counters.count_calls(command, count, failed, None);
        }
        counters.count_errors(&inner.errors);
    });
}

/// Shows `take` whether the request that has just been handled ran as a write, and its inner commands.
/// It gets None if no attempt was kept.
#[inline]
pub(crate) fn take_kept(take: impl FnOnce(Option<(bool, &Inner)>)) {
    CURRENT.with_borrow_mut(|Notes { inner, kept }| {
        take(kept.take().map(|writes| (writes, &*inner)));
        inner.clear();
    });
}
