//! Keys of any kind, and the keyspace as a whole.

use abreast_resp::Reply;
use abreast_view::View;

use super::answer;
use crate::args::{self, Args, Words, integer, keyword, value};
use crate::failure::{NO_SUCH_KEY, Outcome, SYNTAX, error};
use crate::layout::Entry;

/// Also `UNLINK`.
pub(crate) fn del(view: &mut dyn View, args: Args, reply: &mut Reply) -> Outcome {
    delete_all(view, args::from(args, 1), reply)
}

pub(super) fn delete_all<'a>(
    view: &mut dyn View,
    keys: impl Words<'a>,
    reply: &mut Reply,
) -> Outcome {
    let mut deleted = 0;
    for key in keys {
        let mut entry = Entry::load(view, key)?;
        deleted += usize::from(entry.exists());
        entry.delete(view);
    }
    answer(reply, deleted)
}

/// Also `TOUCH`.
pub(crate) fn exists(view: &mut dyn View, args: Args, reply: &mut Reply) -> Outcome {
    let mut found = 0;
    for key in &args[1..] {
        found += usize::from(Entry::load(view, key)?.exists());
    }
    answer(reply, found)
}

pub(crate) fn kind(view: &mut dyn View, args: Args, reply: &mut Reply) -> Outcome {
    let entry = Entry::load(view, args[1])?;
    reply.simple(if entry.exists() { entry.kind.name() } else { "none" });
    Ok(())
}

pub(crate) fn rename(view: &mut dyn View, args: Args, reply: &mut Reply) -> Outcome {
    move_key(view, args[1], args[2], true)?;
    reply.ok();
    Ok(())
}

pub(crate) fn renamenx(view: &mut dyn View, args: Args, reply: &mut Reply) -> Outcome {
    answer(reply, move_key(view, args[1], args[2], false)?)
}

fn move_key(view: &mut dyn View, from: &[u8], to: &[u8], replace: bool) -> Outcome<bool> {
    let source = Entry::load(view, from)?;
    if !source.exists() {
        return Err(NO_SUCH_KEY);
    }
    if from == to {
        return Ok(false);
    }
    Ok(copy_key(view, source, to, replace)?.map(|mut source| source.delete(view)).is_some())
}

pub(crate) fn copy(view: &mut dyn View, args: Args, reply: &mut Reply) -> Outcome {
    let (mut replace, mut rest) = (false, &args[3..]);
    while let Some(option) = rest.split_off_first() {
        match &keyword(option)[..] {
            b"replace" => replace = true,
            b"db" if integer(value(&mut rest)?)? == 0 => {}
            b"db" => return Err(error("ERR DB index is out of range")),
            _ => return Err(SYNTAX),
        }
    }
    if args[1] == args[2] {
        return Err(error("ERR source and destination objects are the same"));
    }
    let source = Entry::load(view, args[1])?;
    answer(reply, source.exists() && copy_key(view, source, args[2], replace)?.is_some())
}

/// Gives `source` back if it was copied.
fn copy_key<'k>(
    view: &mut dyn View,
    source: Entry<'k>,
    to: &[u8],
    replace: bool,
) -> Outcome<Option<Entry<'k>>> {
    let target = Entry::load(view, to)?;
    (replace || !target.exists()).then(|| source.copy_to(view, target)).transpose()
}

pub(crate) fn dbsize(view: &mut dyn View, _: Args, reply: &mut Reply) -> Outcome {
    reply.integer(view.totals().keys);
    Ok(())
}

/// Also `FLUSHDB`.
pub(crate) fn flushall(view: &mut dyn View, args: Args, reply: &mut Reply) -> Outcome {
    match args {
        [_] => {}
        [_, mode] if matches!(&keyword(mode)[..], b"sync" | b"async") => {}
        _ => return Err(SYNTAX),
    }
    view.clear_all();
    reply.ok();
    Ok(())
}
