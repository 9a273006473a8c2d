//! Keys of any kind, and the keyspace as a whole.

use std::ops::Bound::Unbounded;
use std::ops::ControlFlow;

use abreast_budget::Charge;
use abreast_resp::Reply;
use abreast_view::{ByName, Direction, SYSTEM_TABLES, View};

use super::answer;
use crate::args::{integer, keyword, value};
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

pub(crate) fn copy(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let (mut replace, mut rest) = (false, &args[3..]);
    while let Some(option) = rest.split_off_first() {
        match &keyword(option)[..] {
            b"replace" => replace = true,
            b"db" if integer(value(&mut rest)?)? == 0 => {}
            b"db" => return Err(error("ERR DB index is out of range")),
            _ => return Err(SYNTAX),
        }
    }
    if args.key(1) == args.key(2) {
        return Err(error("ERR source and destination objects are the same"));
    }
    let source = Entry::load(view, args.key(1))?;
    answer(reply, source.exists() && copy_key(view, source, args.key(2), replace)?.is_some())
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

pub(crate) fn dbsize(view: &mut dyn View, _: &Args, reply: &mut Reply) -> Outcome {
    reply.integer(view.totals().keys);
    Ok(())
}

/// Also `FLUSHDB`.
pub(crate) fn flushall(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    match &args[..] {
        [_] => {}
        [_, mode] if matches!(&keyword(mode)[..], b"sync" | b"async") => {}
        _ => return Err(SYNTAX),
    }
    let (mut kept, mut charge) = (Vec::new(), Charge::default());
    for table in SYSTEM_TABLES {
        view.declare_name(table)?;
        view.scan(table, (Unbounded, Unbounded), Direction::Forward, &mut |field, value| {
            if charge.add(field.len() + value.len()).is_err() {
                return ControlFlow::Break(());
            }
            kept.push((table, field.to_vec(), value.to_vec()));
            ControlFlow::Continue(())
        })?;
    }
    view.clear_all();
    kept.iter().for_each(|(table, field, value)| view.put(table, field, value));
    reply.ok();
    Ok(())
}
