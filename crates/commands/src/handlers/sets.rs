//! Sets.

use std::ops::ControlFlow::Continue;

use abreast_resp::Reply;
use abreast_view::View;

use super::answer;
use super::maps::{SET, open};
use crate::args::{self, Args, Words, pop_count};
use crate::failure::{Outcome, SYNTAX};

pub(crate) fn sadd(view: &mut dyn View, args: Args, reply: &mut Reply) -> Outcome {
    add_all(view, args[1], args::from(args, 2), reply)
}

pub(super) fn add_all<'a>(
    view: &mut dyn View,
    key: &[u8],
    members: impl Words<'a>,
    reply: &mut Reply,
) -> Outcome {
    let mut set = open::<SET>(view, key)?;
    let mut added = 0;
    for member in members {
        added += usize::from(set.insert(view, member, &[])?);
    }
    set.save(view)?;
    answer(reply, added)
}

pub(crate) fn smismember(view: &mut dyn View, args: Args, reply: &mut Reply) -> Outcome {
    let set = open::<SET>(view, args[1])?;
    reply.array(args.len() - 2);
    args[2..].iter().try_for_each(|member| answer(reply, set.get(view, member)?.is_some()))
}

pub(crate) fn smembers(view: &mut dyn View, args: Args, reply: &mut Reply) -> Outcome {
    let set = open::<SET>(view, args[1])?;
    reply.set(set.len());
    Ok(set.each(view, &mut |member, _| {
        reply.bulk(member);
        Continue(())
    })?)
}

pub(crate) fn smove(view: &mut dyn View, args: Args, reply: &mut Reply) -> Outcome {
    let (from, to, member) = (args[1], args[2], args[3]);
    let mut source = open::<SET>(view, from)?;
    if source.len() == 0 || from == to {
        return answer(reply, source.get(view, member)?.is_some());
    }
    let mut target = open::<SET>(view, to)?;
    let moved = source.remove(view, member)?;
    if moved {
        target.insert(view, member, &[])?;
    }
    source.save(view)?;
    target.save(view)?;
    answer(reply, moved)
}

pub(crate) fn spop(view: &mut dyn View, args: Args, reply: &mut Reply) -> Outcome {
    let count = match args[2..] {
        [] => None,
        [count] => Some(pop_count(count)?),
        _ => return Err(SYNTAX),
    };
    let set = open::<SET>(view, args[1])?;
    let popped = set.sample_distinct(view, count.unwrap_or(1))?;
    if count.is_some() {
        reply.set(popped.len());
        popped.members().for_each(|member| reply.bulk(member));
    } else {
        reply.bulk_or_null(popped.members().next());
    }
    set.remove_rows(view, &popped)
}
