//! Hashes.

use std::ops::ControlFlow::Continue;

use abreast_resp::{Reply, parse_integer};
use abreast_view::View;

use super::answer;
use super::maps::{HASH, open};
use crate::args::{self, Args, Words, integer};
use crate::failure::{NOT_A_FLOAT, OVERFLOW, Outcome, arity, error};
use crate::float::Extended;

pub(crate) fn hset(view: &mut dyn View, args: Args, reply: &mut Reply) -> Outcome {
    answer(reply, set_all(view, "hset", args[1], args::from(args, 2))?)
}

pub(crate) fn hmset(view: &mut dyn View, args: Args, reply: &mut Reply) -> Outcome {
    set_all(view, "hmset", args[1], args::from(args, 2))?;
    reply.ok();
    Ok(())
}

pub(super) fn set_all<'a>(
    view: &mut dyn View,
    name: &str,
    key: &[u8],
    rest: impl Words<'a>,
) -> Outcome<usize> {
    let pairs = args::pairs(rest).ok_or_else(|| arity(name))?;
    let mut hash = open::<HASH>(view, key)?;
    let mut added = 0;
    for [field, value] in pairs {
        added += usize::from(hash.insert(view, field, value)?);
    }
    hash.save(view)?;
    Ok(added)
}

pub(crate) fn hsetnx(view: &mut dyn View, args: Args, reply: &mut Reply) -> Outcome {
    let mut hash = open::<HASH>(view, args[1])?;
    let added = hash.update(view, args[2], |old| Ok(old.is_none().then_some(args[3])))?;
    hash.save(view)?;
    answer(reply, added)
}

pub(crate) fn hget(view: &mut dyn View, args: Args, reply: &mut Reply) -> Outcome {
    reply.bulk_or_null(open::<HASH>(view, args[1])?.get(view, args[2])?);
    Ok(())
}

pub(crate) fn hmget(view: &mut dyn View, args: Args, reply: &mut Reply) -> Outcome {
    let hash = open::<HASH>(view, args[1])?;
    reply.array(args.len() - 2);
    for field in &args[2..] {
        reply.bulk_or_null(hash.get(view, field)?);
    }
    Ok(())
}

pub(crate) fn hstrlen(view: &mut dyn View, args: Args, reply: &mut Reply) -> Outcome {
    answer(reply, open::<HASH>(view, args[1])?.get(view, args[2])?.map_or(0, |value| value.len()))
}

pub(crate) fn hgetall(view: &mut dyn View, args: Args, reply: &mut Reply) -> Outcome {
    let hash = open::<HASH>(view, args[1])?;
    reply.map(hash.len());
    Ok(hash.each(view, &mut |field, value| {
        reply.bulk(field);
        reply.bulk(value);
        Continue(())
    })?)
}

pub(crate) fn hkeys(view: &mut dyn View, args: Args, reply: &mut Reply) -> Outcome {
    let hash = open::<HASH>(view, args[1])?;
    reply.array(hash.len());
    Ok(hash.each(view, &mut |field, _| {
        reply.bulk(field);
        Continue(())
    })?)
}

pub(crate) fn hvals(view: &mut dyn View, args: Args, reply: &mut Reply) -> Outcome {
    let hash = open::<HASH>(view, args[1])?;
    reply.array(hash.len());
    Ok(hash.each(view, &mut |_, value| {
        reply.bulk(value);
        Continue(())
    })?)
}

pub(crate) fn hincrby(view: &mut dyn View, args: Args, reply: &mut Reply) -> Outcome {
    let by = integer(args[3])?;
    let mut hash = open::<HASH>(view, args[1])?;
    let text = &mut itoa::Buffer::new();
    hash.update(view, args[2], move |old| {
        let old = old.map_or(Some(0), parse_integer);
        let old = old.ok_or(error("ERR hash value is not an integer"))?;
        let sum = old.checked_add(by).ok_or(OVERFLOW)?;
        reply.integer(sum);
        Ok(Some(itoa::Buffer::format(text, sum)))
    })?;
    hash.save(view)
}

pub(crate) fn hincrbyfloat(view: &mut dyn View, args: Args, reply: &mut Reply) -> Outcome {
    let by = Extended::parse(args[3]).ok_or(NOT_A_FLOAT)?;
    if !by.is_finite() {
        return Err(error("ERR value is NaN or Infinity"));
    }
    let mut hash = open::<HASH>(view, args[1])?;
    hash.update(view, args[2], |old| {
        let old = old.map_or(Some(Extended::ZERO), Extended::parse);
        let sum = old.ok_or(error("ERR hash value is not a float"))?.add(by)?;
        reply.bulk(&sum);
        Ok(Some(sum))
    })?;
    hash.save(view)
}
