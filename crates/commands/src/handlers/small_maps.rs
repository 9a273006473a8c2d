//! What applications see of Redis's encodings for small collections, and come to rely on: the first
//! step of a scan returns all members, a sorted set's come by score, and a set of integers is sorted.
//!
//! The sizes are Redis's defaults. They have nothing to do with how a collection is stored here.

use std::ops::ControlFlow::Break;

use abreast_resp::{Reply, parse_integer};
use abreast_view::View;

use crate::failure::Outcome;
use crate::layout::{Kind, Map, Rows, Score};

/// `hash-max-listpack-entries` and `set-max-intset-entries`.
const MOST_FIELDS_OR_INTEGERS: usize = 512;
/// `set-max-listpack-entries` and `zset-max-listpack-entries`.
const MOST_OTHER_MEMBERS: usize = 128;
/// `hash-max-listpack-value` and the like.
const LONGEST: usize = 64;

/// All the rows of `map` in Redis's order, if it is small.
pub(super) fn rows_if_small(view: &mut dyn View, map: &Map, kind: Kind) -> Outcome<Option<Rows>> {
    let is_few = map.len() <= MOST_OTHER_MEMBERS || kind == Kind::Hash;
    if map.len() > MOST_FIELDS_OR_INTEGERS || kind == Kind::SortedSet && !is_few {
        return Ok(None);
    }
    let mut all_integers = kind == Kind::Set;
    let rows = Rows::collect(|visit| {
        map.each(view, &mut |member, value| {
            all_integers = all_integers && parse_integer(member).is_some();
            let fits = all_integers || is_few && member.len().max(value.len()) <= LONGEST;
            if fits { visit(member, value) } else { Break(()) }
        })
    })?;
    Ok(match kind {
        _ if rows.len() < map.len() => None,
        Kind::SortedSet => Some(rows.sorted_by(|(member, score)| (Score::decode(score), member))?),
        _ if all_integers => Some(rows.sorted_by(|(member, _)| parse_integer(member))?),
        _ => Some(rows),
    })
}

/// Writes a set to a reply. If it is small and has only integers, they are sorted.
pub(super) struct SetReply<'r, 'o> {
    reply: &'r mut Reply<'o>,
    len: usize,
    /// The members so far, which are held back for as long as they may need sorting.
    integers: Option<Vec<i64>>,
}

impl<'r, 'o> SetReply<'r, 'o> {
    pub(super) fn new(reply: &'r mut Reply<'o>) -> Self {
        Self { reply, len: 0, integers: None }
    }

    /// Exactly `len` members must follow.
    pub(super) fn begin(&mut self, len: usize) {
        self.reply.set(len);
        (self.len, self.integers) = (len, (len <= MOST_FIELDS_OR_INTEGERS).then(Vec::new));
    }

    pub(super) fn add(&mut self, member: &[u8]) {
        let Some(integers) = &mut self.integers else { return self.reply.bulk(member) };
        let Some(integer) = parse_integer(member) else {
            self.write_integers();
            return self.reply.bulk(member);
        };
        integers.push(integer);
        if integers.len() == self.len {
            integers.sort_unstable();
            self.write_integers();
        }
    }

    fn write_integers(&mut self) {
        for integer in self.integers.take().into_iter().flatten() {
            self.reply.bulk(itoa::Buffer::new().format(integer));
        }
    }
}
