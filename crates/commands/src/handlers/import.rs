//! `IMPORT`: the cluster's side of `abreast import`.
//!
//! An import has a name, and some *lanes*. A lane is a series of blocks that must each be applied once,
//! in order. Its *mark* is any bytes by which the importer tells how far it has come:
//!
//! ```text
//! MULTI
//! IMPORT BEGIN name lane old-mark database     ends the block, unless both are the current ones
//! any commands
//! IMPORT END name lane new-mark                is in the same record as their writes
//! EXEC
//! ```
//!
//! So blocks can be pipelined, and sent again after any failure. `FLUSHALL` deletes the marks with the data.
//!
//! The source's `FLUSHALL` must not delete what others have written. So an import `CLAIM`s an empty cluster,
//! which makes it the catalog's *sole writer* until anybody else writes a key. `GUARD` checks that it still is.
//!
//! The source may have renewed a key whose old deadline passes before the importer gets to the renewal.
//! So no key counts as expired after `BEGIN`, and `HOLD` stops the sweeper. Other clients see keys expire
//! on time. `journal/decisions/import-and-export.md` has the alternatives.

use std::ops::Bound::Unbounded;
use std::ops::ControlFlow;

use abreast_log::varint;
use abreast_resp::Reply;
use abreast_view::{Abort, ByName, Direction, IMPORT_HOLDS, Interrupted, RESERVED_PREFIX, View};

use super::answer;
use crate::args::{at_least, integer};
use crate::failure::{Outcome, error};
use crate::request::Args;

/// How many lanes an import may have. Each has a table of its own, so that they share no lock.
pub const IMPORT_LANES: u8 = 9;
/// For a name or a mark.
const MAX_WORD_BYTES: usize = 512;
/// `FLUSHALL` writes them all again.
const MAX_HOLDS: usize = 1024;
const MAX_HOLD_MS: usize = 60 * 60 * 1000;

/// What is stored for a lane. An absent one has the empty mark.
#[derive(Default)]
struct Lane {
    /// The blocks in which a command failed. The importer may have missed their replies.
    faulty_blocks: u64,
    mark: Vec<u8>,
}

impl Lane {
    /// Returns the lane's table too, where the import's name is the field.
    fn load(view: &mut dyn View, args: &Args) -> Outcome<([u8; 3], Self)> {
        check_sizes(args)?;
        let number = u8::try_from(integer(args[3])?).ok().filter(|number| *number < IMPORT_LANES);
        let table = table_of(number.ok_or(error("ERR there is no such lane"))?);
        let mut stored = Vec::new();
        view.declare_name(&table)?;
        view.get(&table, args[2], &mut stored)?;
        let mut rest = &stored[..];
        let faulty_blocks = varint::take(&mut rest).unwrap_or(0);
        Ok((table, Self { faulty_blocks, mark: rest.to_vec() }))
    }
}

fn table_of(lane: u8) -> [u8; 3] {
    [RESERVED_PREFIX, 0x11, lane]
}

/// Deletes the marks of every import.
pub(super) fn delete_marks(view: &mut dyn View) -> Result<(), Interrupted> {
    for table in (0..IMPORT_LANES).map(table_of) {
        view.declare_name(&table)?;
        view.clear_members(&table);
    }
    Ok(())
}

fn check_sizes(args: &Args) -> Outcome {
    if args[2].is_empty() || args.iter().any(|word| word.len() > MAX_WORD_BYTES) {
        return Err(error("ERR an import's name has 1 to 512 bytes, and a mark at most 512"));
    }
    Ok(())
}

pub(crate) fn begin(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    // The database is another if a `SELECT` that was pipelined before the block has been refused.
    let is_elsewhere = integer(args[5])? != args.context().database.number().into();
    if Lane::load(view, args)?.1.mark != args[4] || is_elsewhere {
        // The view may only have missed the block before this one.
        let out_of_turn = Interrupted::Aborted(Abort::OutOfTurn);
        return Err(if view.is_provisional() { Interrupted::Retry } else { out_of_turn }.into());
    }
    view.hold_deadlines();
    reply.take_has_error();
    reply.ok();
    Ok(())
}

/// What stands for the named import in the catalog.
fn import_id(args: &Args) -> u64 {
    args.context().secret.hash_key(args[2])
}

/// Notes a write by this import or, with None, by an ordinary client.
pub(crate) fn note_writer(view: &mut dyn View, import: Option<u64>) -> Result<(), Interrupted> {
    if view.catalog()?.sole_writer == import { Ok(()) } else { set_sole_writer(view, None) }
}

fn set_sole_writer(view: &mut dyn View, import: Option<u64>) -> Result<(), Interrupted> {
    if view.catalog()?.sole_writer == import {
        return Ok(());
    }
    let mut catalog = view.catalog()?.clone();
    catalog.sole_writer = import;
    view.set_catalog(catalog)
}

pub(crate) fn claim(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    check_sizes(args)?;
    let (totals, catalog) = (view.space_totals()?, view.catalog()?);
    let is_empty = totals.into_keys().all(|space| catalog.database_of(space).is_none());
    set_sole_writer(view, is_empty.then(|| import_id(args)))?;
    answer(reply, is_empty)
}

/// The catalog is checked again as the block commits, so no write can come between.
pub(crate) fn guard(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    if view.catalog()?.sole_writer != Some(import_id(args)) {
        return Err(Interrupted::Aborted(Abort::NotSoleWriter).into());
    }
    reply.ok();
    Ok(())
}

/// The empty mark deletes the lane.
pub(crate) fn end(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let (table, lane) = Lane::load(view, args)?;
    note_writer(view, Some(import_id(args)))?;
    if args[4].is_empty() {
        view.delete(&table, args[2]);
    } else {
        let mut stored = Vec::new();
        varint::put(&mut stored, lane.faulty_blocks + u64::from(reply.take_has_error()));
        stored.extend_from_slice(args[4]);
        view.put(&table, args[2], &stored);
    }
    reply.ok();
    Ok(())
}

pub(crate) fn mark(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let (_, lane) = Lane::load(view, args)?;
    reply.array(2);
    reply.bulk(lane.mark);
    answer(reply, lane.faulty_blocks as usize)
}

/// `IMPORT HOLD name ms` is a lease, so that an importer that dies does not stop the sweeper for good.
/// It answers whether this import's last hold was still in force.
pub(crate) fn hold(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    check_sizes(args)?;
    let duration_ms = at_least(0, args[3], "ERR the time must not be negative")?.min(MAX_HOLD_MS);
    view.declare_name(IMPORT_HOLDS)?;
    let now_ms = view.now_ms();
    let (live, lapsed): (Vec<_>, Vec<_>) = holds(view)?.into_iter().partition(|it| it.1 > now_ms);
    let was_held = live.iter().any(|(name, _)| name == args[2]);
    if !was_held && live.len() >= MAX_HOLDS {
        return Err(error("ERR too many imports are under way"));
    }
    lapsed.iter().for_each(|(name, _)| view.delete(IMPORT_HOLDS, name));
    match duration_ms {
        0 => view.delete(IMPORT_HOLDS, args[2]),
        _ => view.put(IMPORT_HOLDS, args[2], &(now_ms + duration_ms as u64).to_le_bytes()),
    }
    answer(reply, was_held)
}

/// Each import's name, and when its hold ends.
fn holds(view: &mut dyn View) -> Result<Vec<(Vec<u8>, u64)>, Interrupted> {
    let mut holds = Vec::new();
    view.scan(IMPORT_HOLDS, (Unbounded, Unbounded), Direction::Forward, &mut |name, until| {
        holds.push((name.to_vec(), u64::from_le_bytes(until.try_into().expect("it is a time"))));
        ControlFlow::Continue(())
    })?;
    Ok(holds)
}

/// Whether the sweeper has to leave expired keys alone.
pub fn import_holds_expired_keys(view: &mut dyn View, now_ms: u64) -> Result<bool, Interrupted> {
    Ok(holds(view)?.iter().any(|(_, until_ms)| *until_ms > now_ms))
}
