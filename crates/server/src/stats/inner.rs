//! The commands that an [attempt](crate::exec::Attempt) has run inside a block or a script.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use abreast_commands::{Command, Database, Flags};

use super::counters;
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

/// The commands that have run inside a block or a script.
#[derive(Default)]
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

impl Inner {
    #[inline]
    pub(crate) fn clear(&mut self) {
        self.is_repeat = false;
        if !self.calls.is_empty() {
            self.calls.clear();
            self.errors.clear();
            if self.shown_bytes + self.logged.len() > 0 {
                *self = Self::default();
            }
        }
    }

    #[cold]
    fn add_error(&mut self, error: &[u8]) {
        let number = number_of(error);
        self.errors.resize(self.errors.len().max(number + 1), 0);
        self.errors[number] += 1;
    }

    /// Notes a command that has given `reply`.
    #[inline]
    pub(crate) fn note_call<'a, W: ExactSizeIterator<Item = &'a [u8]>>(
        &mut self,
        (caller, database): (Caller, Database),
        command: &'static Command,
        words: impl Fn() -> W,
        reply: &[u8],
    ) {
        let error = error_in(reply);
        let failed = u64::from(error.is_some());
        match self.calls.iter_mut().find(|calls| std::ptr::eq(calls.command, command)) {
            Some(calls) => (calls.count, calls.failed) = (calls.count + 1, calls.failed + failed),
            None => self.calls.push(Calls { command, count: 1, failed }),
        }
        // A script's errors go to the script.
        if let Some(error) = error.filter(|_| caller == Caller::Block) {
            self.add_error(error);
        }
        if IS_MONITORED.load(Relaxed) || command.has(Flags::LOGGED) {
            let quote = |clip| quoted(&shown(command, error.is_some(), words(), clip));
            show(self, (caller, database), command, error.is_some(), &quote);
        }
    }

    /// Adds them to the node's statistics.
    #[inline]
    pub(crate) fn count(&self) {
        let counters = counters::own();
        for &Calls { command, count, failed } in &self.calls {
            counters.count_calls(command, count, failed, None);
        }
        counters.count_errors(&self.errors);
    }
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
