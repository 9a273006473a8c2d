//! IDs as clients write them: `ms-seq`, where the sequence number may be left out.

use abreast_resp::{Reply, parse_integer};

use crate::args::before_nul;
use crate::failure::{Failure, Outcome, error};
use crate::layout::stream::Id;

const INVALID: Failure = error("ERR Invalid stream ID specified as stream command argument");
const LONGEST_ID: usize = 127;

pub(super) fn reply_id(reply: &mut Reply, id: Id) {
    let mut text = [b'-'; 42];
    let mut end = text.len();
    for mut number in [id.seq, id.ms] {
        loop {
            end -= 1;
            text[end] = b'0' + (number % 10) as u8;
            number /= 10;
            if number == 0 {
                break;
            }
        }
        end -= 1;
    }
    reply.bulk(&text[end + 1..]);
}

/// The time in an ID, and the text of its sequence number if it has one.
pub(super) fn split(arg: &[u8]) -> Outcome<(u64, Option<&[u8]>)> {
    if arg.len() > LONGEST_ID {
        return Err(INVALID);
    }
    let mut parts = before_nul(arg).splitn(2, |byte| *byte == b'-');
    Ok((number(parts.next().unwrap_or_default())?, parts.next()))
}

/// As C's `strtoull` reads it, which Redis tries on all but the usual forms of negative numbers.
fn number(text: &[u8]) -> Outcome<u64> {
    if let Some(number) = parse_integer(text) {
        return number.try_into().or(Err(INVALID));
    }
    let text = str::from_utf8(text.trim_ascii_start()).or(Err(INVALID))?;
    match text.strip_prefix('-').filter(|digits| !digits.starts_with('+')) {
        Some(digits) => digits.parse().map(u64::wrapping_neg),
        None => text.parse(),
    }
    .or(Err(INVALID))
}

fn with_default_seq(arg: &[u8], default: u64) -> Outcome<Id> {
    let (ms, seq) = split(arg)?;
    Ok(Id { ms, seq: seq.map_or(Ok(default), number)? })
}

/// An ID in digits.
pub(super) fn exact(arg: &[u8]) -> Outcome<Id> {
    with_default_seq(arg, 0)
}

/// An ID in digits, or `-` for the least or `+` for the greatest.
pub(super) fn or_extreme(arg: &[u8], default_seq: u64) -> Outcome<Id> {
    match arg {
        b"-" => Ok(Id::MIN),
        b"+" => Ok(Id::MAX),
        _ => with_default_seq(arg, default_seq),
    }
}

/// The first ID of a range. After `(` it is excluded.
pub(super) fn start(arg: &[u8]) -> Outcome<Id> {
    let Some(excluded) = arg.strip_prefix(b"(") else { return or_extreme(arg, 0) };
    exact(excluded)?.next().ok_or(error("ERR invalid start ID for the interval"))
}

/// The last ID of a range.
pub(super) fn end(arg: &[u8]) -> Outcome<Id> {
    let Some(excluded) = arg.strip_prefix(b"(") else { return or_extreme(arg, u64::MAX) };
    let before = with_default_seq(excluded, u64::MAX)?.previous();
    before.ok_or(error("ERR invalid end ID for the interval"))
}

/// The IDs in `words`, all of which are checked before the first is given.
pub(super) fn all_exact<'a>(words: &'a [&[u8]]) -> Outcome<impl Iterator<Item = Id> + 'a> {
    words.iter().try_for_each(|word| exact(word).map(drop))?;
    Ok(words.iter().filter_map(|word| exact(word).ok()))
}
