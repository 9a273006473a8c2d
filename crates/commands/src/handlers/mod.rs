//! What each command means. Checks come in Redis's order, so that of two faults the same one is
//! reported, and all of them come before the first write.
//!
//! A handler knows nothing of threads, the log or roles. `layout` says how to open a key most cheaply, and
//! only layouts call a view's `read`, `read_members`, `write` and `erase`. The rules are:
//!
//! - Touch only the keys that the row declares, and get them from `args`. Only those are locked.
//! - An error is `Err(…)`, which discards the reply so far, but does not undo writes.
//! - Change nothing but the view and the reply. A handler may be interrupted at any `?` and run again.
//! - Keep a closure that is lent bytes short. It may run under a lock that writers wait for.
//! - Charge what grows with the input to an `abreast_budget::Charge` before allocating it, and call
//!   `abreast_budget::step()` in a long loop that does not read the view.
//! - Give clients no number of the server's choosing above 2^53, such as a cursor. They keep those in
//!   doubles.
//! - A `STREAMED` command takes the words after its first argument from `args.words_from(…)` or
//!   `args.keys(…)`, since they may not be listed.
//! - A command that waits for a key has the flag `BLOCKING`, and returns a `Wait`.

pub(crate) mod algebra;
pub(crate) mod bitfield;
pub(crate) mod bits;
pub(crate) mod blocking_pops;
pub(crate) mod config;
pub(crate) mod databases;
pub(crate) mod dump;
pub(crate) mod expiry;
pub(crate) mod field_expiry;
pub(crate) mod geo;
pub(crate) mod hashes;
pub(crate) mod hyperloglog;
pub(crate) mod import;
pub(crate) mod keys;
pub(crate) mod lcs;
pub(crate) mod lists;
pub(crate) mod maps;
pub(crate) mod object;
pub(crate) mod publish;
pub(crate) mod ranges;
mod scan_cursor;
pub(crate) mod scans;
pub(crate) mod sets;
mod small_maps;
pub(crate) mod sort;
pub(crate) mod sorted_sets;
pub(crate) mod streams;
pub(crate) mod strings;
pub(crate) mod wipe;

use abreast_resp::{Protocol, Reply};
use abreast_view::{Direction, View};

use crate::args::multi_pop;
use crate::failure::Outcome;
use crate::layout::{Key, Kind, Rows, Score};
use crate::request::Args;

/// Replies with a count or a yes or no, as most commands end.
fn answer(reply: &mut Reply, count: impl Into<usize>) -> Outcome {
    reply.integer(count.into() as i64);
    Ok(())
}

/// `LMPOP` and `ZMPOP`, which pop from the first of their keys that is not empty.
fn pop_from_first(
    view: &mut dyn View,
    args: &Args,
    reply: &mut Reply,
    parse_end: fn(&[u8]) -> Outcome<Direction>,
    pop: fn(&mut dyn View, Key, Direction, usize, &mut Reply) -> Outcome<bool>,
) -> Outcome {
    let (keys, end, count) = multi_pop(args, parse_end)?;
    for key in args.keys(keys) {
        if pop(view, key, end, count, reply)? {
            return Ok(());
        }
    }
    reply.null_array();
    Ok(())
}

/// How the rows of a map are shown in an array.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Shown {
    Members,
    /// Each member with its value: in RESP3 as a pair, in RESP2 one after the other.
    WithValues(Kind),
}

impl Shown {
    fn with_scores(wanted: bool) -> Self {
        if wanted { Self::WithValues(Kind::SortedSet) } else { Self::Members }
    }

    fn array_len(self, reply: &Reply, rows: usize) -> usize {
        if self != Self::Members && reply.protocol() == Protocol::Resp2 { 2 * rows } else { rows }
    }

    #[inline]
    fn row(self, reply: &mut Reply, member: &[u8], value: &[u8]) {
        let Self::WithValues(kind) = self else { return reply.bulk(member) };
        if reply.protocol() == Protocol::Resp3 {
            reply.array(2);
        }
        reply.bulk(member);
        match kind {
            Kind::SortedSet => reply.double(Score::decode(value).value()),
            _ => reply.bulk(value),
        }
    }

    fn rows(self, reply: &mut Reply, rows: &Rows) {
        reply.array(self.array_len(reply, rows.len()));
        rows.iter().for_each(|(member, value)| self.row(reply, member, value));
    }
}
