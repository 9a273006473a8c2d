//! The pops of lists and sorted sets that can [wait](crate::blocking).

use std::ops::Range;
use std::time::Duration;

use abreast_resp::Reply;
use abreast_view::{Direction, View};

use super::maps::{ZSET, open};
use super::{lists, sorted_sets};
use crate::args::{float, multi_pop};
use crate::blocking::{Attempt, Wait};
use crate::failure::{Outcome, WRONG_TYPE, error};
use crate::layout::{Head, Key, Kind, List, Score};
use crate::request::Args;

/// A wait for a collection of this kind, whose timeout is in seconds. Zero is for ever.
fn wait(view: &dyn View, kind: Kind, timeout: &[u8]) -> Outcome<Wait> {
    let seconds = float(timeout).or(Err(error("ERR timeout is not a float or out of range")))?;
    let ms = (seconds * 1000.0).ceil();
    if ms < 0.0 {
        return Err(error("ERR timeout is negative"));
    }
    if ms + view.now_ms() as f64 >= i64::MAX as f64 {
        return Err(error("ERR timeout is out of range"));
    }
    let timeout = (ms > 0.0).then(|| Duration::from_millis(ms as u64));
    Ok(Wait::new(timeout).taking(kind.name().as_bytes()))
}

/// The first of the keys at `places` that has an item. It waits if there is none, or others come first there.
fn source<'a>(
    view: &mut dyn View,
    args: &Args<'a>,
    places: Range<usize>,
    kind: Kind,
    wait: Wait,
) -> Outcome<Key<'a>> {
    for place in places {
        match Head::load(view, args.key(place))?.kind() {
            Some(found) if found == kind && args.others_wait(place, kind.name().as_bytes()) => {
                return Err(Wait { behind: Some(place), ..wait }.into());
            }
            Some(found) if found == kind => return Ok(args.key(place)),
            // A command that is already waiting goes on until the key has the right type.
            Some(_) if !args.has_waited() => return Err(WRONG_TYPE),
            _ => {}
        }
    }
    Err(wait.into())
}

/// The same for a command whose words are keys and then a timeout.
fn source_or_wait<'a>(view: &mut dyn View, args: &Args<'a>, kind: Kind) -> Outcome<Key<'a>> {
    let wait = wait(view, kind, args[args.len() - 1])?;
    source(view, args, 1..args.len() - 1, kind, wait)
}

/// For `BLMPOP` and `BZMPOP`: the key to pop from, the end and the count. It waits if there is no such key.
fn counted_source<'a>(
    view: &mut dyn View,
    args: &Args<'a>,
    kind: Kind,
    end: fn(&[u8]) -> Outcome<Direction>,
) -> Outcome<(Key<'a>, Direction, usize)> {
    let (keys, end, count) = multi_pop(&args[1..], end)?;
    let wait = wait(view, kind, args[1])?;
    Ok((source(view, args, keys.start + 1..keys.end + 1, kind, wait)?, end, count))
}

pub(crate) fn blpop(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    pop_element(view, args, lists::LEFT, reply)
}

pub(crate) fn brpop(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    pop_element(view, args, lists::RIGHT, reply)
}

fn pop_element(view: &mut dyn View, args: &Args, end: Direction, reply: &mut Reply) -> Outcome {
    let key = source_or_wait(view, args, Kind::List)?;
    reply.array(2);
    reply.bulk(key.name());
    let mut list = List::open(view, key)?;
    reply.bulk(lists::pop(view, &mut list, end)?.get(0).0);
    list.save(view)
}

pub(crate) fn blmpop(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let (key, end, count) = counted_source(view, args, Kind::List, lists::end)?;
    lists::pop_named(view, key, end, count, reply).map(drop)
}

/// Also `BRPOPLPUSH`.
pub(crate) fn blmove(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let (timeout, words) = args.split_last().expect("it has a name");
    words[3..].iter().try_for_each(|word| lists::end(word).map(drop))?;
    let wait = Wait { destination: Some(2), ..wait(view, Kind::List, timeout)? };
    if args.context().attempt != Attempt::Only {
        source(view, args, 1..2, Kind::List, wait)?;
    }
    lists::lmove(view, &Args::new(words, args.context()), reply)
}

pub(crate) fn bzpopmin(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    pop_member(view, args, Direction::Forward, reply)
}

pub(crate) fn bzpopmax(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    pop_member(view, args, Direction::Backward, reply)
}

fn pop_member(view: &mut dyn View, args: &Args, from: Direction, reply: &mut Reply) -> Outcome {
    let key = source_or_wait(view, args, Kind::SortedSet)?;
    reply.array(3);
    reply.bulk(key.name());
    let set = open::<ZSET>(view, key)?;
    let popped = sorted_sets::pop(view, set, from, 1)?;
    let (member, score) = popped.get(0);
    reply.bulk(member);
    reply.double(Score::decode(score).value());
    Ok(())
}

pub(crate) fn bzmpop(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let (key, from, count) = counted_source(view, args, Kind::SortedSet, sorted_sets::end)?;
    sorted_sets::pop_named(view, key, from, count, reply).map(drop)
}
