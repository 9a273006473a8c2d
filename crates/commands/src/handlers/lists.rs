//! Lists. An end is named by the direction that leads away from it.

use std::iter::{empty, once};
use std::ops::ControlFlow::{Break, Continue};
use std::ops::Range;

use abreast_resp::{MOST_LISTED_ARGS, Reply};
use abreast_view::{Direction, View};

use super::answer;
use crate::args::{self, Rest, at_least, integer, keyword, pop_count, span, value};
use crate::failure::{NO_SUCH_KEY, Outcome, SYNTAX, arity, error};
use crate::layout::{Head, Key, Kind, List, Rows};
use crate::request::Args;

pub(super) const LEFT: Direction = Direction::Forward;
pub(super) const RIGHT: Direction = Direction::Backward;

/// How many elements are pushed at a time, of a request that may have too many to list.
const PART: usize = 1024;

pub(super) fn end(arg: &[u8]) -> Outcome<Direction> {
    match &keyword(arg)[..] {
        b"left" => Ok(LEFT),
        b"right" => Ok(RIGHT),
        _ => Err(SYNTAX),
    }
}

/// The places of the `count` elements nearest an end, or of all if there are fewer.
fn nearest(list: &List, end: Direction, count: usize) -> Range<usize> {
    if end == LEFT {
        0..count.min(list.len())
    } else {
        list.len().saturating_sub(count)..list.len()
    }
}

fn push(view: &mut dyn View, list: &mut List, end: Direction, elements: Rest) -> Outcome {
    let (place, elements) = (nearest(list, end, 0), elements.iter().copied());
    match end {
        LEFT => list.splice(view, place, elements.rev()),
        RIGHT => list.splice(view, place, elements),
    }
}

pub(super) fn pop(view: &mut dyn View, list: &mut List, end: Direction) -> Outcome<Rows> {
    let places = nearest(list, end, 1);
    let popped = list.load(view, places.clone(), end)?;
    list.splice(view, places, empty())?;
    Ok(popped)
}

/// Pops into an array. The elements are not kept, since they may be millions.
fn pop_many(
    view: &mut dyn View,
    list: &mut List,
    end: Direction,
    count: usize,
    reply: &mut Reply,
) -> Outcome {
    let places = nearest(list, end, count);
    reply.array(places.len());
    list.walk(view, places.clone(), end, |_, element| {
        reply.bulk(element);
        Continue(())
    })?;
    list.splice(view, places, empty())
}

fn push_all(view: &mut dyn View, args: &Args, end: Direction, create: bool) -> Outcome<usize> {
    let mut list = List::open(view, args.key(1))?;
    if list.len() == 0 && !create {
        return Ok(0);
    }
    if args.len() <= MOST_LISTED_ARGS / 2 && args.len() == args[..].len() {
        push(view, &mut list, end, &args[2..])?;
    } else {
        let mut elements = args.words_from(2);
        while elements.len() > 0 {
            abreast_budget::step()?;
            push(view, &mut list, end, &elements.by_ref().take(PART).collect::<Vec<_>>())?;
        }
    }
    let len = list.len();
    list.save(view)?;
    Ok(len)
}

pub(crate) fn lpush(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    answer(reply, push_all(view, args, LEFT, true)?)
}

pub(crate) fn rpush(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    answer(reply, push_all(view, args, RIGHT, true)?)
}

pub(crate) fn lpushx(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    answer(reply, push_all(view, args, LEFT, false)?)
}

pub(crate) fn rpushx(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    answer(reply, push_all(view, args, RIGHT, false)?)
}

pub(crate) fn lpop(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    pop_one_key(view, args, LEFT, reply)
}

pub(crate) fn rpop(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    pop_one_key(view, args, RIGHT, reply)
}

fn pop_one_key(view: &mut dyn View, args: &Args, end: Direction, reply: &mut Reply) -> Outcome {
    let count = match args[2..] {
        [] => None,
        [count] => Some(pop_count(count)?),
        _ => return Err(arity(&args::name(args))),
    };
    let mut list = List::open(view, args.key(1))?;
    match count {
        None => reply.bulk_or_null(pop(view, &mut list, end)?.members().next()),
        Some(_) if list.len() == 0 => reply.null_array(),
        Some(count) => pop_many(view, &mut list, end, count, reply)?,
    }
    list.save(view)
}

pub(crate) fn lmpop(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    super::pop_from_first(view, args, reply, end, pop_named)
}

/// If the list has elements, replies with its name and pops into an array. Says whether it had any.
pub(super) fn pop_named(
    view: &mut dyn View,
    key: Key,
    end: Direction,
    count: usize,
    reply: &mut Reply,
) -> Outcome<bool> {
    let (name, mut list) = (key.name(), List::open(view, key)?);
    if list.len() == 0 {
        return Ok(false);
    }
    reply.array(2);
    reply.bulk(name);
    pop_many(view, &mut list, end, count, reply)?;
    list.save(view).and(Ok(true))
}

/// Also `RPOPLPUSH`.
pub(crate) fn lmove(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let (from, to) = match args[3..] {
        [from, to] => (end(from)?, end(to)?),
        _ => (RIGHT, LEFT),
    };
    let mut source = List::open(view, args.key(1))?;
    if source.len() == 0 {
        reply.null();
        return Ok(());
    }
    let mut other =
        (args.key(1) != args.key(2)).then(|| List::open(view, args.key(2))).transpose()?;
    let popped = pop(view, &mut source, from)?;
    let (element, _) = popped.get(0);
    push(view, other.as_mut().unwrap_or(&mut source), to, &[element])?;
    reply.bulk(element);
    other.into_iter().chain([source]).try_for_each(|list| list.save(view))
}

pub(crate) fn llen(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    answer(reply, Head::len_of(view, args.key(1), Kind::List)?)
}

pub(crate) fn lrange(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let (start, stop) = (integer(args[2])?, integer(args[3])?);
    let list = List::open(view, args.key(1))?;
    let places = span(start, stop, list.len());
    reply.array(places.len());
    Ok(list.walk(view, places, LEFT, |_, element| {
        reply.bulk(element);
        Continue(())
    })?)
}

pub(crate) fn lindex(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let list = List::open(view, args.key(1))?;
    let index = if list.len() == 0 { 0 } else { integer(args[2])? };
    reply.bulk_or_null(list.load(view, span(index, index, list.len()), LEFT)?.members().next());
    Ok(())
}

pub(crate) fn lset(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let mut list = List::open(view, args.key(1))?;
    if list.len() == 0 {
        return Err(NO_SUCH_KEY);
    }
    let index = integer(args[2])?;
    let place = span(index, index, list.len());
    if place.is_empty() {
        return Err(error("ERR index out of range"));
    }
    list.splice(view, place, once(args[3]))?;
    reply.ok();
    list.save(view)
}

pub(crate) fn ltrim(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let (start, stop) = (integer(args[2])?, integer(args[3])?);
    let mut list = List::open(view, args.key(1))?;
    list.trim(view, span(start, stop, list.len()))?;
    list.touch();
    reply.ok();
    list.save(view)
}

/// A search for elements equal to one.
struct Search {
    from: Direction,
    /// The elements to look at.
    reach: usize,
    /// The matches to pass over.
    skip: usize,
    /// The matches to stop at. Zero is no limit.
    count: usize,
}

impl Search {
    const FIRST: Self = Self { from: LEFT, reach: usize::MAX, skip: 0, count: 1 };

    /// The places of the matches, in the order found.
    fn run(mut self, view: &mut dyn View, list: &List, wanted: &[u8]) -> Outcome<Vec<usize>> {
        let mut found = Vec::new();
        list.walk(view, nearest(list, self.from, self.reach), self.from, |place, element| {
            if element != wanted {
                return Continue(());
            }
            if self.skip > 0 {
                self.skip -= 1;
                return Continue(());
            }
            if abreast_budget::reserve(&mut found, 1).is_err() {
                return Break(());
            }
            found.push(place);
            if found.len() == self.count { Break(()) } else { Continue(()) }
        })?;
        abreast_budget::check()?;
        Ok(found)
    }
}

pub(crate) fn linsert(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let offset = match &keyword(args[2])[..] {
        b"before" => 0,
        b"after" => 1,
        _ => return Err(SYNTAX),
    };
    let mut list = List::open(view, args.key(1))?;
    let Some(&pivot) = Search::FIRST.run(view, &list, args[3])?.first() else {
        reply.integer(if list.len() == 0 { 0 } else { -1 });
        return Ok(());
    };
    list.splice(view, pivot + offset..pivot + offset, once(args[4]))?;
    reply.integer(list.len() as i64);
    list.save(view)
}

pub(crate) fn lrem(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let count = integer(args[2])?;
    let from = if count < 0 { RIGHT } else { LEFT };
    let mut list = List::open(view, args.key(1))?;
    let search = Search { from, count: count.unsigned_abs() as usize, ..Search::FIRST };
    let mut found = search.run(view, &list, args[3])?;
    found.sort_unstable();
    list.remove(view, &found)?;
    list.save(view)?;
    answer(reply, found.len())
}

pub(crate) fn lpos(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let (mut search, mut as_array, mut rest) = (Search::FIRST, false, &args[3..]);
    let mut is_lowest_rank = false;
    while let Some(option) = rest.split_off_first() {
        match (&keyword(option)[..], value(&mut rest)?) {
            (b"rank", rank) => {
                // Redis 7.0's arithmetic overflows on this one: it skips none, and stops at no count.
                is_lowest_rank = integer(rank)? == i64::MIN;
                let rank = if is_lowest_rank { -1 } else { integer(rank)? };
                search.from = if rank < 0 { RIGHT } else { LEFT };
                search.skip = (rank.unsigned_abs() as usize).checked_sub(1).ok_or(error(
                    "ERR RANK can't be zero: use 1 to start from the first match, 2 from the \
                     second ... or use negative to start from the end of the list",
                ))?;
            }
            (b"count", count) => {
                (search.count, as_array) =
                    (at_least(0, count, "ERR COUNT can't be negative")?, true);
            }
            (b"maxlen", reach) => match at_least(0, reach, "ERR MAXLEN can't be negative")? {
                0 => search.reach = usize::MAX,
                reach => search.reach = reach,
            },
            _ => return Err(SYNTAX),
        }
    }
    if is_lowest_rank && as_array {
        search.count = 0;
    }
    let list = List::open(view, args.key(1))?;
    let found = search.run(view, &list, args[2])?;
    if as_array {
        reply.array(found.len());
    } else if found.is_empty() {
        reply.null();
    }
    found.into_iter().try_for_each(|place| answer(reply, place))
}
