//! What applications see of Redis's encodings for small collections, and come to rely on: the first
//! step of a scan returns all members, and a sorted set's come by score.
//!
//! The sizes are Redis's defaults. They have nothing to do with how a collection is stored here.

use std::ops::ControlFlow::Break;

use abreast_resp::parse_integer;
use abreast_view::View;

use crate::failure::Outcome;
use crate::layout::{Kind, Map, Rows, Score};

/// `hash-max-listpack-entries` and `set-max-intset-entries`.
const MOST_FIELDS_OR_INTEGERS: usize = 512;
/// `set-max-listpack-entries` and `zset-max-listpack-entries`.
const MOST_OTHER_MEMBERS: usize = 128;
/// `hash-max-listpack-value` and the like.
const LONGEST: usize = 64;

/// All the rows of `map`, if it is small.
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
        _ => Some(rows),
    })
}
