//! The writes that can have millions of arguments and still fit in a record. A list of those would
//! take more memory than the record, so these go through them one at a time, as their handlers do.

use abreast_resp::Reply;
use abreast_view::View;

use super::maps::{HASH, SET, ZSET};
use super::{answer, hashes, keys, lists, maps, sets, sorted_sets, strings};
use crate::args::Words;
use crate::failure::Outcome;

/// Runs a streamed command. `rest` is the arguments after the name, which are enough for its arity.
pub(crate) fn run<'a>(
    name: &str,
    view: &mut dyn View,
    mut rest: impl Words<'a>,
    reply: &mut Reply,
) -> Outcome {
    match name {
        "del" | "unlink" => return keys::delete_all(view, rest, reply),
        "mset" => return strings::set_all(view, strings::pairs(name, rest)?).map(|()| reply.ok()),
        "msetnx" => return strings::set_all_if_new(view, strings::pairs(name, rest)?, reply),
        _ => {}
    }
    let key = rest.next().expect("its arity was checked");
    match name {
        "sadd" => sets::add_all(view, key, rest, reply),
        "hset" => answer(reply, hashes::set_all(view, name, key, rest)?),
        "hmset" => hashes::set_all(view, name, key, rest).map(|_| reply.ok()),
        "zadd" => sorted_sets::add_all(view, key, rest, reply),
        "srem" => maps::remove_all::<SET>(view, key, rest, reply),
        "hdel" => maps::remove_all::<HASH>(view, key, rest, reply),
        "zrem" => maps::remove_all::<ZSET>(view, key, rest, reply),
        "lpush" | "lpushx" | "rpush" | "rpushx" => {
            let end = if name.starts_with('l') { lists::LEFT } else { lists::RIGHT };
            answer(reply, lists::push_in_parts(view, key, rest, end, !name.ends_with('x'))?)
        }
        _ => unreachable!("{name} needs a list of its arguments"),
    }
}
