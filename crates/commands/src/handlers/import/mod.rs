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
//! No key counts as expired after `BEGIN`, and [`holds`] stop the sweeper. Other clients see keys expire on
//! time. The cluster also knows the keys' [`owners`], which its [`guard`] goes by, and keeps *notes* from one
//! run of the importer for the next. `journal/decisions/import-and-export.md` has the alternatives.

pub(crate) mod ahead;
pub(crate) mod claims;
pub(crate) mod guard;
pub(crate) mod holds;
pub(crate) mod libraries;
pub(crate) mod owners;

use std::ops::Range;

use abreast_log::varint;
use abreast_resp::Reply;
use abreast_view::{Abort, ByName, ImportBlock, Interrupted, RESERVED_PREFIX, View};
use xxhash_rust::xxh3::xxh3_64;

use super::answer;
use crate::args::integer;
use crate::failure::{Outcome, error};
use crate::request::Args;

/// How many lanes an import may have. Each has a table of its own, so that they share no lock.
pub const IMPORT_LANES: u8 = 9;
/// Those that load a snapshot.
const LOAD_LANES: Range<u8> = 1..IMPORT_LANES;
/// For a name or a mark.
const MAX_WORD_BYTES: usize = 512;
/// The table that follows those of the lanes.
const NOTES: [u8; 3] = table_of(IMPORT_LANES);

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

const fn table_of(lane: u8) -> [u8; 3] {
    [RESERVED_PREFIX, 0x11, lane]
}

/// The lane that loads the key of this name.
pub fn import_lane(name: &[u8]) -> u8 {
    LOAD_LANES.start + (xxh3_64(name) % LOAD_LANES.len() as u64) as u8
}

/// The hash of the name of the import that a request is about.
fn import_hash(args: &Args) -> Outcome<u64> {
    check_sizes(&args[..3]).map(|()| args.context().secret.hash_key(args[2]))
}

/// Deletes the marks and the notes of every import.
pub(super) fn delete_marks(view: &mut dyn View) -> Result<(), Interrupted> {
    for table in (0..IMPORT_LANES).map(table_of).chain([NOTES]) {
        view.declare_name(&table)?;
        view.clear_members(&table);
    }
    Ok(())
}

fn check_sizes(args: &[&[u8]]) -> Outcome {
    if args[2].is_empty() || args.iter().any(|word| word.len() > MAX_WORD_BYTES) {
        return Err(error("ERR an import's name has 1 to 512 bytes, and a mark at most 512"));
    }
    Ok(())
}

pub(crate) fn begin(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    // The database is another if a `SELECT` that was pipelined before the block has been refused.
    let is_elsewhere = integer(args[5])? != args.context().database.number().into();
    let (_, lane) = Lane::load(view, args)?;
    if lane.mark != args[4] || is_elsewhere {
        // The view may only have missed the block before this one.
        let out_of_turn = Interrupted::Aborted(Abort::OutOfTurn);
        return Err(if view.is_provisional() { Interrupted::Retry } else { out_of_turn }.into());
    }
    view.hold_deadlines();
    view.set_import_block(ImportBlock {
        import: import_hash(args)?,
        follows: false,
        replaces: true,
        faulty_blocks: lane.faulty_blocks.try_into().unwrap_or(u32::MAX),
    });
    reply.take_has_error();
    reply.ok();
    Ok(())
}

/// Fails if this is an import's block, and the command that it has just run could have had another result
/// at the source, since Redis leaves a choice open. The result stays, and the importer names the command.
pub(super) fn doubt_if(view: &dyn View, had_choice: bool) -> Outcome {
    match had_choice && view.holds_deadlines() {
        true => Err(error("ERR Redis leaves its result open, so that may be another here")),
        false => Ok(()),
    }
}

/// The empty mark deletes the lane.
pub(crate) fn end(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let (table, lane) = Lane::load(view, args)?;
    let block = view.import_block().filter(|block| block.follows);
    if args[4].is_empty() {
        view.delete(&table, args[2]);
        if let Some(block) = block {
            view.set_import_block(ImportBlock { faulty_blocks: 0, ..block });
        }
    } else {
        // A source's flush does not make up for all failures, since libraries outlast it.
        let earlier = lane.faulty_blocks.max(block.map_or(0, |it| it.faulty_blocks.into()));
        let mut stored = Vec::new();
        varint::put(&mut stored, earlier + u64::from(reply.take_has_error()));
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

fn note_field(args: &Args, label: &[u8]) -> Vec<u8> {
    [&args.context().secret.hash_key(args[2]).to_le_bytes(), label].concat()
}

/// `IMPORT NOTE name label`. An absent note is empty.
pub(crate) fn note(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    check_sizes(args)?;
    let mut note = Vec::new();
    view.declare_name(&NOTES)?;
    view.get(&NOTES, &note_field(args, args[3]), &mut note)?;
    reply.bulk(note);
    Ok(())
}

/// `IMPORT SETNOTE name label bytes`.
pub(crate) fn set_note(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    check_sizes(&args[..4])?;
    view.declare_name(&NOTES)?;
    match args[4] {
        [] => view.delete(&NOTES, &note_field(args, args[3])),
        note => view.put(&NOTES, &note_field(args, args[3]), note),
    }
    reply.ok();
    Ok(())
}
