//! Commands that make an album's keys large, and then change and read their middles.
//!
//! The store keeps a string of over 16 KiB in pieces, counts the ranks of a sorted set, and moves
//! members away from deleted ones. Small keys reach none of that.

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::stopwatch::time_of_day;
use crate::command::{Command, Filler, Key, Span, Verb, score};
use crate::history::MILLISECOND;

/// The most members that one command adds.
pub(super) const LARGE: u32 = 4000;
/// Several of the store's pieces.
const LONG: u32 = 70_000;

pub(super) fn any_life(rng: &mut StdRng) -> u32 {
    rng.random_range(300..4000)
}

/// From 1 to `most`, and more often small than large.
fn any_size(most: u32, rng: &mut StdRng) -> u32 {
    let most = most >> rng.random_range(0..=most.ilog2().min(8));
    rng.random_range(1..=most)
}

/// Half of the time, next to where a piece may end.
fn any_offset(rng: &mut StdRng) -> u32 {
    let offset = rng.random_range(0..LONG);
    let piece = *[1, 1, 512, 16_384].choose(rng).expect("not empty");
    (offset / piece * piece + rng.random_range(0..3)).saturating_sub(1)
}

/// A member, a rank, an index or an element.
fn any_number(rng: &mut StdRng) -> u32 {
    any_size(LARGE, rng) - 1
}

fn any_span(most: u32, rng: &mut StdRng) -> Span {
    Span(any_number(rng), any_size(most, rng))
}

fn any_large_key(rng: &mut StdRng) -> Key {
    *[Key::Text, Key::Text, Key::Sorted, Key::List].choose(rng).expect("not empty")
}

/// A write whose reply says whether it changed anything.
fn write(id: u64, rng: &mut StdRng) -> Command {
    let filler = |length| Filler { number: id, length };
    let (key, verb) = match rng.random_range(0..40) {
        0..2 => (Key::Text, Verb::SetLong(filler(any_offset(rng) + 1))),
        2..7 => (Key::Text, Verb::AppendLong(filler(any_size(20_000, rng)))),
        // Long enough to hold its id, so that it differs from what it replaces.
        7..13 => (Key::Text, Verb::Setrange(any_offset(rng), filler(10 + any_size(20_000, rng)))),
        13..19 => (Key::Sorted, Verb::Zadd(any_span(LARGE / 2, rng), id)),
        19..22 => (Key::Sorted, Verb::ZremRanks(any_span(500, rng))),
        22..25 => (Key::Sorted, Verb::Zpopmin(any_size(300, rng))),
        25..28 => (Key::List, Verb::RpushSpan(any_span(LARGE / 2, rng))),
        28..33 => (Key::List, Verb::Linsert(any_number(rng).into(), id)),
        33..38 => {
            let count = *[-3, -1, 1, 3].choose(rng).expect("not empty");
            (Key::List, Verb::Lrem(count, any_number(rng).into()))
        }
        38 => (any_large_key(rng), Verb::Pexpire(any_life(rng))),
        _ => (any_large_key(rng), Verb::Persist),
    };
    Command(key, verb)
}

/// A time of day may have passed by the time that it arrives. The model expires no key in the
/// middle of a block, so such a deadline is only sent bare.
pub(super) fn bare_write(id: u64, rng: &mut StdRng) -> Command {
    if rng.random_bool(0.98) {
        return write(id, rng);
    }
    let deadline = time_of_day() / MILLISECOND + 2 * u64::from(any_life(rng));
    Command(any_large_key(rng), Verb::PexpireAt(deadline))
}

/// One write, and a read that may see it. Nothing shows whether `LTRIM` changed anything, so it is
/// only sent in a block, which always has a position of its own.
pub(super) fn writes_in_block(id: u64, rng: &mut StdRng) -> [Command; 2] {
    let write = match rng.random_range(0..20) {
        0 => Command(Key::List, Verb::Ltrim(any_size(200, rng) - 1, any_size(200, rng) - 1)),
        1 => Command(Key::Scratch, write(id, rng).1),
        _ => write(id, rng),
    };
    [write, read(rng)]
}

pub(super) fn read(rng: &mut StdRng) -> Command {
    let (key, verb) = match rng.random_range(0..12) {
        0..3 => (Key::Text, Verb::Getrange(Span(any_offset(rng), any_size(LONG, rng)))),
        3 => (Key::Text, Verb::Strlen),
        4 => (Key::Sorted, Verb::Zrank(any_number(rng))),
        5 => (Key::Sorted, Verb::Zrevrank(any_number(rng))),
        6..8 => {
            let (one, other) = (score(any_number(rng), 0), score(any_number(rng), 0));
            (Key::Sorted, Verb::Zcount(one.min(other), one.max(other)))
        }
        8..10 => (Key::Sorted, Verb::Zrange(any_span(200, rng))),
        _ => (Key::List, Verb::Lrange(any_span(200, rng))),
    };
    Command(key, verb)
}
