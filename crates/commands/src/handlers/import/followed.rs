//! What a followed source's commands meet in the cluster: clients' writes, and keys that may have been swept.
//!
//! A client's write that the source never builds on is as if it had come after the import. So only a command
//! that names a key on [the list](super::writers) fails, and the importer names it.

use abreast_resp::{Reply, parse_integer};
use abreast_view::{Abort, ByName, ImportStage, Interrupted, View};

use super::WRITTEN_KEYS;
use super::writers::{MAX_LISTED_NAME_BYTES, have_others_written, list_field};
use crate::args::keyword;
use crate::command::Command;
use crate::failure::{Outcome, error};
use crate::layout::{Head, Key};
use crate::request::Args;

/// The database and the name of each key that a request names, if it runs in `database`.
pub fn placed_keys<'a>(command: &Command, database: u8, args: &Args<'a>) -> Vec<(u8, &'a [u8])> {
    let mut keys = Vec::new();
    command.key_names(args, |_, name| keys.push((database, name)));
    let other = |number| u8::try_from(parse_integer(number)?).ok();
    match (&keyword(args[0])[..], &args[1..]) {
        (b"move", [name, number]) => keys.extend(other(number).zip(Some(*name))),
        (b"copy", [_, _, options @ ..]) => {
            let option = options.windows(2).rfind(|pair| pair[0].eq_ignore_ascii_case(b"db"));
            keys[1].0 = option.and_then(|pair| other(pair[1])).unwrap_or(database);
        }
        _ => {}
    }
    keys
}

/// Calls `run` for any command, unless it is a followed source's and names a key that a client has created.
/// If it names one that a client has changed, it fails afterwards. A load's command that would replace a
/// key ends its block.
pub(crate) fn minding_clients(
    command: &Command,
    view: &mut dyn View,
    args: &Args,
    run: impl FnOnce(&mut dyn View) -> Outcome,
) -> Outcome {
    if view.import_stage() == Some(ImportStage::Adding) {
        return ensure_new(command, view, args).and_then(|()| run(view));
    }
    if view.import_stage().is_none() || !have_others_written(view)? {
        return run(view);
    }
    let (database, mut was_changed) = (args.context().database.number(), false);
    view.declare_name(&WRITTEN_KEYS)?;
    for (place, name) in placed_keys(command, database, args) {
        let (field, mut is_new) = (list_field(place, name), Vec::new());
        if name.len() > MAX_LISTED_NAME_BYTES || !view.get(&WRITTEN_KEYS, &field, &mut is_new)? {
            continue;
        }
        if is_new == [1] && place == database {
            // Only the hold has kept a client's key that has expired.
            let head = Head::load(view, Key::new(name, args.context()))?;
            if head.deadline().is_some_and(|ms| ms <= view.now_ms()) {
                head.delete(view);
            }
        }
        let is_absent = place == database && !exists(view, Key::new(name, args.context()))?;
        match (is_new == [1], is_absent) {
            (true, false) => return Err(error("ERR a client has created one of its keys here")),
            // It is as the source expects.
            (true, true) => view.delete(&WRITTEN_KEYS, &field),
            (false, true) if matches!(&keyword(args[0])[..], b"del" | b"unlink") => {
                view.delete(&WRITTEN_KEYS, &field)
            }
            (false, _) => was_changed = true,
        }
    }
    run(view)?;
    if was_changed { Err(error("ERR a client has changed one of its keys here")) } else { Ok(()) }
}

/// A load starts each key with one of these commands, and uses them for nothing else.
fn ensure_new(command: &Command, view: &mut dyn View, args: &Args) -> Outcome {
    if matches!(&keyword(args[0])[..], b"set" | b"mset" | b"del") {
        for (_, name) in placed_keys(command, args.context().database.number(), args) {
            let head = Head::load(view, Key::new(name, args.context()))?;
            if head.kind().is_some() && head.deadline().is_none_or(|ms| ms > view.now_ms()) {
                return Err(Interrupted::Aborted(Abort::KeyExists).into());
            }
        }
    }
    Ok(())
}

/// `IMPORT ADD` comes before a load's commands, unless those may replace keys.
pub(crate) fn add(view: &mut dyn View, _: &Args, reply: &mut Reply) -> Outcome {
    view.set_import_stage(ImportStage::Adding);
    reply.ok();
    Ok(())
}

fn exists(view: &mut dyn View, key: Key<'_>) -> Outcome<bool> {
    Ok(Head::load(view, key)?.kind().is_some())
}

/// `IMPORT EXPECT key` comes before a command that may need a key which was swept. One that exists was not.
pub(crate) fn expect(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    if !exists(view, args.key(2))? {
        return Err(error(
            "ERR it may have expired here while the import was stopped (--flush copies all again)",
        ));
    }
    reply.ok();
    Ok(())
}

/// `IMPORT UNLIST key` comes before the deletion of a key that the source is to replace.
pub(crate) fn unlist(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    if args[2].len() <= MAX_LISTED_NAME_BYTES {
        view.declare_name(&WRITTEN_KEYS)?;
        view.delete(&WRITTEN_KEYS, &list_field(args.context().database.number(), args[2]));
    }
    reply.ok();
    Ok(())
}
