//! `OBJECT` and `MEMORY USAGE`. Neither counts as a use of its key.
//!
//! `MEMORY USAGE` leaves out a stream's groups. It estimates a large collection from 32 elements,
//! or from `SAMPLES n`, or from all if `n` is 0. `OBJECT FREQ` samples one use in 128, so it says
//! little about a cold key. `OBJECT ENCODING` is `listpack` for a collection that is stored as one
//! object, and `OBJECT REFCOUNT` is always 1.

use abreast_resp::Reply;
use abreast_view::{Counting, View};

use super::answer;
use crate::args::integer;
use crate::failure::{Outcome, SYNTAX, error};
use crate::key_usage;
use crate::layout::Entry;
use crate::request::Args;

/// Redis samples 5. Neighbouring members lie in one page or block, so more cost little here.
const USUAL_SAMPLES: usize = 32;

/// Has `describe` answer for the key, or else answers nil.
fn inspect(
    view: &mut dyn View,
    args: &Args,
    reply: &mut Reply,
    describe: impl FnOnce(Entry, &mut dyn View, &mut Reply) -> Outcome,
) -> Outcome {
    key_usage::count(view, Counting::Nothing);
    let entry = Entry::load(view, args.key(2))?;
    if !entry.exists() {
        reply.null();
        return Ok(());
    }
    describe(entry, view, reply)
}

pub(crate) fn encoding(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    inspect(view, args, reply, |entry, _, reply| {
        reply.bulk(entry.encoding());
        Ok(())
    })
}

pub(crate) fn frequency(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let uses = key_usage::frequency(args.key(2).hashed().hash());
    inspect(view, args, reply, |_, _, reply| answer(reply, uses as usize))
}

pub(crate) fn idle_time(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    inspect(view, args, reply, |_, _, _| {
        Err(error("ERR idle time is not tracked: OBJECT FREQ says how much a key is used"))
    })
}

pub(crate) fn references(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    inspect(view, args, reply, |_, _, reply| answer(reply, 1_usize))
}

/// `MEMORY USAGE key [SAMPLES count]`.
pub(crate) fn usage(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let samples = match args[3..] {
        [] => USUAL_SAMPLES,
        [option, count] if option.eq_ignore_ascii_case(b"samples") => match integer(count)? {
            0 => usize::MAX,
            count => usize::try_from(count).map_err(|_| SYNTAX)?,
        },
        _ => return Err(SYNTAX),
    };
    inspect(view, args, reply, |entry, view, reply| {
        answer(reply, entry.estimate_bytes(view, samples)?)
    })
}
