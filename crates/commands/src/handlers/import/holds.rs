//! An import's *hold* on expired keys.
//!
//! The source may have renewed a key whose old deadline passes before the importer gets to the renewal. So
//! the sweeper deletes nothing while a hold is in force. A hold is a lease, so that an importer that dies
//! does not stop the sweeper for good.
//!
//! A hold that has lapsed stays in its table until the sweeper has a key to delete, and *breaks* it first.
//! So a hold that is still there proves that no key has been swept since it was taken.

use std::ops::Bound::Unbounded;
use std::ops::ControlFlow;

use abreast_resp::Reply;
use abreast_view::{Abort, ByName, Direction, IMPORT_HOLDS, Interrupted, View};

use super::{check_sizes, claims};
use crate::args::at_least;
use crate::failure::{Outcome, error};
use crate::handlers::answer;
use crate::request::Args;

/// `FLUSHALL` writes them all again.
pub(super) const MAX_HOLDS: usize = 1024;
const MAX_HOLD_MS: usize = 60 * 60 * 1000;

/// What the sweeper has to heed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ImportHolds {
    /// There are none.
    Absent,
    /// It must [break](Self::break_lapsed) them before it deletes a key.
    Lapsed,
    /// It must leave expired keys alone.
    InForce,
}

impl ImportHolds {
    /// Their state at `now_ms`.
    pub fn at(view: &mut dyn View, now_ms: u64) -> Result<Self, Interrupted> {
        Ok(match holds(view)?.iter().map(|(_, until_ms)| *until_ms).max() {
            None => Self::Absent,
            Some(until_ms) if until_ms > now_ms => Self::InForce,
            Some(_) => Self::Lapsed,
        })
    }

    /// Deletes the holds that have lapsed, and returns how many are left.
    pub fn break_lapsed(view: &mut dyn View) -> Result<usize, Interrupted> {
        let now_ms = view.now_ms();
        let (live, lapsed): (Vec<_>, Vec<_>) =
            holds(view)?.into_iter().partition(|(_, until_ms)| *until_ms > now_ms);
        lapsed.iter().for_each(|(name, _)| view.delete(IMPORT_HOLDS, name));
        Ok(live.len())
    }
}

/// Each import's name, and when its hold ends.
fn holds(view: &mut dyn View) -> Result<Vec<(Vec<u8>, u64)>, Interrupted> {
    let mut holds = Vec::new();
    view.declare_name(IMPORT_HOLDS)?;
    view.scan(IMPORT_HOLDS, (Unbounded, Unbounded), Direction::Forward, &mut |name, until| {
        holds.push((name.to_vec(), u64::from_le_bytes(until.try_into().expect("it is a time"))));
        ControlFlow::Continue(())
    })?;
    Ok(holds)
}

/// Reads `name ms`. Returns the time, and whether that import has a hold that is unbroken.
fn find(view: &mut dyn View, args: &Args) -> Outcome<(u64, bool)> {
    check_sizes(args)?;
    let duration_ms = at_least(0, args[3], "ERR the time must not be negative")?.min(MAX_HOLD_MS);
    view.declare_name(IMPORT_HOLDS)?;
    Ok((duration_ms as u64, view.get(IMPORT_HOLDS, args[2], &mut Vec::new())?))
}

fn put(view: &mut dyn View, name: &[u8], duration_ms: u64) {
    let until_ms = view.now_ms() + duration_ms;
    view.put(IMPORT_HOLDS, name, &until_ms.to_le_bytes());
}

/// `IMPORT HOLD name ms` takes a hold or, with 0, deletes it and the import's claim.
/// It answers whether the last was unbroken.
pub(crate) fn hold(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let (duration_ms, is_unbroken) = find(view, args)?;
    if !is_unbroken
        && holds(view)?.len() >= MAX_HOLDS
        && ImportHolds::break_lapsed(view)? >= MAX_HOLDS
    {
        return Err(error("ERR too many imports are under way"));
    }
    match duration_ms {
        0 => {
            view.delete(IMPORT_HOLDS, args[2]);
            claims::release(view, args)?;
        }
        _ => put(view, args[2], duration_ms),
    }
    answer(reply, is_unbroken)
}

/// `IMPORT RENEW name ms` sets when a hold lapses, and ends its block if the hold is broken.
/// It answers whether the hold was in force.
pub(crate) fn renew(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let (duration_ms, true) = find(view, args)? else {
        return Err(Interrupted::Aborted(Abort::HoldBroken).into());
    };
    let (mut until, now_ms) = (Vec::new(), view.now_ms());
    view.get(IMPORT_HOLDS, args[2], &mut until)?;
    put(view, args[2], duration_ms);
    answer(reply, until.try_into().is_ok_and(|until| u64::from_le_bytes(until) > now_ms))
}
