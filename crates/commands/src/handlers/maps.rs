//! Commands that are the same for hashes, sets and sorted sets. `KIND` is a [`Kind`] as a number,
//! so that the table can name the one it means.

use abreast_resp::Reply;
use abreast_view::View;

use super::{Shown, answer};
use crate::args::signed_count;
use crate::failure::{Outcome, SYNTAX, error};
use crate::layout::{Head, Key, Kind, Map};
use crate::limits::MAX_DRAWS;
use crate::request::Args;

pub(crate) const HASH: u8 = Kind::Hash as u8;
pub(crate) const SET: u8 = Kind::Set as u8;
pub(crate) const ZSET: u8 = Kind::SortedSet as u8;

#[inline(always)]
pub(super) fn open<'k, const KIND: u8>(view: &mut dyn View, key: Key<'k>) -> Outcome<Map<'k>> {
    Map::open(view, key, Kind::numbered(KIND))
}

pub(crate) fn len<const KIND: u8>(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    answer(reply, Head::len_of(view, args.key(1), Kind::numbered(KIND))?)
}

pub(crate) fn has<const KIND: u8>(view: &mut dyn View, args: &Args, reply: &mut Reply) -> Outcome {
    let key = (args.key(1), Kind::numbered(KIND));
    Map::look_up(view, key, &args[2..], |value| reply.integer(value.is_some().into()))
}

pub(crate) fn remove<const KIND: u8>(
    view: &mut dyn View,
    args: &Args,
    reply: &mut Reply,
) -> Outcome {
    Map::with(view, (args.key(1), Kind::numbered(KIND)), |view, map| {
        let mut removed = 0;
        for member in args.words_from(2) {
            removed += usize::from(map.remove(view, member)?);
        }
        answer(reply, removed)
    })
}

pub(crate) fn random<const KIND: u8>(
    view: &mut dyn View,
    args: &Args,
    reply: &mut Reply,
) -> Outcome {
    let (count, shown) = match (&args[2..], KIND) {
        ([], _) => {
            let drawn = open::<KIND>(view, args.key(1))?.sample_distinct(view, 1)?;
            reply.bulk_or_null(drawn.members().next());
            return Ok(());
        }
        ([count], _) => (signed_count(count)?, Shown::Members),
        (_, SET) => return Err(SYNTAX),
        ([count, options @ ..], _) => {
            let count = signed_count(count)?;
            let expected = if KIND == HASH { b"withvalues" } else { b"withscores" };
            if !matches!(options, [option] if option.eq_ignore_ascii_case(expected)) {
                return Err(SYNTAX);
            }
            (count, Shown::WithValues(Kind::numbered(KIND)))
        }
    };
    let too_many = error("ERR value is out of range");
    if shown != Shown::Members && count.abs() > i64::MAX / 2 {
        return Err(too_many);
    }
    let map = open::<KIND>(view, args.key(1))?;
    let rows = match count.unsigned_abs() as usize {
        draws if count >= 0 || map.len() == 0 => map.sample_distinct(view, draws)?,
        draws @ ..=MAX_DRAWS => map.sample_repeating(view, draws)?,
        _ => return Err(too_many),
    };
    shown.rows(reply, &rows);
    Ok(())
}
