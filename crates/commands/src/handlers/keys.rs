//! Keys of any kind.

use abreast_resp::Reply;
use abreast_view::{Database, View};

use super::answer;
use crate::args::{keyword, value};
use crate::context::parse_database;
use crate::failure::{NO_SUCH_KEY, Outcome, SYNTAX, error};
use crate::layout::{Entry, Head, Key};
use crate::request::Args;

/// Also `UNLINK`.
pub(crate) fn del(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let mut deleted = 0;
    for key in args.keys(1..args.len()) {
        let head = Head::load(view, key)?;
        deleted += usize::from(head.exists());
        head.delete(view);
    }
    answer(reply, deleted)
}

/// Also `TOUCH`.
pub(crate) fn exists(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let mut found = 0;
    for key in args.keys(1..args.len()) {
        found += usize::from(Head::load(view, key)?.exists());
    }
    answer(reply, found)
}

pub(crate) fn kind(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    reply.simple(Head::load(view, args.key(1))?.kind().map_or("none", |kind| kind.name()));
    Ok(())
}

pub(crate) fn rename(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    move_key(view, args.key(1), args.key(2), true)?;
    reply.ok();
    Ok(())
}

pub(crate) fn renamenx(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    answer(reply, move_key(view, args.key(1), args.key(2), false)?)
}

fn move_key(view: &mut dyn View, from: Key, to: Key, replace: bool) -> Outcome<bool> {
    let is_same = from == to;
    let source = Entry::load(view, from)?;
    if !source.exists() {
        return Err(NO_SUCH_KEY);
    }
    if is_same {
        return Ok(false);
    }
    Ok(copy_key(view, source, to, replace)?.map(|mut source| source.delete(view)).is_some())
}

/// `MOVE`.
pub(crate) fn move_to_database(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let to = destination(view, args, parse_database(args[2]).map_err(error)?, args[1])?;
    let source = Entry::load(view, args.key(1))?;
    let copied = if source.exists() { copy_key(view, source, to, false)? } else { None };
    let is_moved = copied.map(|mut source| source.delete(view)).is_some();
    view.save_counts()?;
    answer(reply, is_moved)
}

pub(crate) fn copy(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let (database, replace) = copy_options(args)?;
    let to = destination(view, args, database, args[2])?;
    let source = Entry::load(view, args.key(1))?;
    let is_copied = source.exists() && copy_key(view, source, to, replace)?.is_some();
    view.save_counts()?;
    answer(reply, is_copied)
}

/// The database that `COPY` copies to, and whether it may replace a key.
pub(crate) fn copy_options(args: &Args) -> Outcome<(Database, bool)> {
    let (mut database, mut replace, mut rest) = (args.context().database, false, &args[3..]);
    while let Some(option) = rest.split_off_first() {
        match &keyword(option)[..] {
            b"replace" => replace = true,
            b"db" => database = parse_database(value(&mut rest)?).map_err(error)?,
            _ => return Err(SYNTAX),
        }
    }
    Ok((database, replace))
}

/// Declares the key that the request's first key is to go to. A row cannot name one in another database.
fn destination<'a>(
    view: &mut dyn View,
    args: &Args,
    database: Database,
    name: &'a [u8],
) -> Outcome<Key<'a>> {
    let key = Key::new(name, &args.context().select(view, database)?);
    if key == args.key(1) {
        return Err(error("ERR source and destination objects are the same"));
    }
    view.declare(key.hashed())?;
    Ok(key)
}

/// Gives `source` back if it was copied.
fn copy_key<'k>(
    view: &mut dyn View,
    source: Entry<'k>,
    to: Key,
    replace: bool,
) -> Outcome<Option<Entry<'k>>> {
    let target = Head::load(view, to)?;
    (replace || !target.exists()).then(|| source.copy_to(view, target)).transpose()
}
