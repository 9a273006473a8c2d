//! Sets.

use abreast_resp::Reply;
use abreast_view::View;

use super::answer;
use super::maps::{SET, has, open};
use crate::args::pop_count;
use crate::failure::{Outcome, SYNTAX};
use crate::layout::{Kind, Map};
use crate::request::Args;

pub(crate) fn sadd(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    Map::with(view, (args.key(1), Kind::Set), |view, set| {
        let mut added = 0;
        for member in args.words_from(2) {
            added += usize::from(set.insert(view, member, &[])?);
        }
        answer(reply, added)
    })
}

pub(crate) fn smismember(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    reply.array(args.len() - 2);
    has::<SET>(view, args, reply)
}

pub(crate) fn smembers(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    Map::list(view, (args.key(1), Kind::Set), reply, Reply::set, |reply, member, _| {
        reply.bulk(member)
    })
}

pub(crate) fn smove(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let (from, to, member) = (args.key(1), args.key(2), args[3]);
    let is_same = from == to;
    let mut source = open::<SET>(view, from)?;
    if source.len() == 0 || is_same {
        return answer(reply, source.contains(view, member)?);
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

pub(crate) fn spop(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let count = match args[2..] {
        [] => None,
        [count] => Some(pop_count(count)?),
        _ => return Err(SYNTAX),
    };
    let set = open::<SET>(view, args.key(1))?;
    let popped = set.sample_distinct(view, count.unwrap_or(1))?;
    if count.is_some() {
        reply.set(popped.len());
        popped.members().for_each(|member| reply.bulk(member));
    } else {
        reply.bulk_or_null(popped.members().next());
    }
    set.remove_rows(view, &popped)
}
