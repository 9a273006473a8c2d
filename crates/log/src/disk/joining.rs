//! Makes one sound batch of copies that are damaged in different places.
//!
//! Where the copies differ, one of them is right. So it tries the choices until the batch's own
//! checksums hold: first that of its header, and then that of its records. Each place
//! doubles the choices, so for two copies that differ in many it has two ways to do with fewer tries:
//! by [`likeness`] for wide garbage, and by the checksum's [`columns`] for small places.
//!
//! A wrong choice can pass too, and would be a value that nobody wrote. So a search makes no more
//! choices than the checksum's [`lanes`] can judge, it goes on to its end, and a join is taken only if
//! no other has passed. The copies are sorted, so that every node tries the same choices.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::{Range, RangeInclusive};

use super::{columns, lanes, likeness};
use crate::{Batch, BatchHeader};

/// Of each kind. Every try adds to the odds that a checksum holds by chance, so a header, whose
/// checksum is short, gets the least.
const TRIES: RangeInclusive<usize> = 1 << 8..=1 << 16;
/// Within that range, records get as many tries as hash so many bytes.
const EFFORT: usize = 256 << 20;
/// Copies that differ in more bytes than this are not searched if a guess passes.
const FEW_BYTES: usize = 128;
const SECTOR: usize = 512;

/// The copies begin where the batch does, and may be too short or too long. Some may be of
/// something else, so each two are tried by themselves.
pub(super) fn join(copies: &[&[u8]], is_wanted: impl Fn(&BatchHeader) -> bool) -> Option<Batch> {
    let pairs = (0..copies.len()).flat_map(|one| (0..one).map(move |other| (one, other)));
    let pairs = pairs.map(|(one, other)| vec![copies[one], copies[other]]);
    let choices = pairs.chain((copies.len() > 2).then(|| copies.to_vec()));
    let joins = choices.filter_map(|copies| join_all(&copies, &is_wanted)).flatten();
    Batch::decode(only(joins)?.into()).ok()
}

/// None unless there are some, and all are the same.
fn only(joins: impl IntoIterator<Item = Vec<u8>>) -> Option<Vec<u8>> {
    let mut joins = joins.into_iter();
    joins.next().filter(|first| joins.all(|it| it == *first))
}

/// The batches that pass, if the copies make one header.
fn join_all(copies: &[&[u8]], is_wanted: impl Fn(&BatchHeader) -> bool) -> Option<Vec<Vec<u8>>> {
    let sorted = |Range { start, end }: Range<usize>| -> Vec<Vec<u8>> {
        let part = |it: &&[u8]| it[start.min(it.len())..end.min(it.len())].to_vec();
        let mut all: Vec<_> = copies.iter().map(part).collect();
        all.iter_mut().for_each(|copy| copy.resize(end - start, 0));
        all.sort_unstable();
        all
    };
    let is_header = |bytes: &[u8]| BatchHeader::decode(bytes).is_ok_and(|it| is_wanted(&it));
    let fronts = sorted(0..BatchHeader::SIZE);
    let by_search = || mix(&fronts, *TRIES.start(), is_header);
    let front = only(passing(&fronts, is_header, by_search))?;
    let header = BatchHeader::decode(&front).ok()?;
    let bodies = sorted(front.len()..header.encoded_size());
    let tries = (EFFORT / header.encoded_size()).clamp(*TRIES.start(), *TRIES.end());
    let is_body = |bytes: &[u8]| header.is_of(bytes);
    let joins = passing(&bodies, is_body, || {
        let mut joins = mix(&bodies, tries, is_body);
        if let [one, other] = &bodies[..] {
            joins.extend(by_likeness(one, other, tries, &header).unwrap_or_default());
            joins.extend(columns::joins(one, other, header.body_checksum()).unwrap_or_default());
        }
        joins
    });
    Some(joins.into_iter().map(|body| [&front[..], &body].concat()).collect())
}

/// The copies that pass as they are, or else the guesses that do, and what `search` finds.
fn passing(
    copies: &[Vec<u8>],
    is_sound: impl Fn(&[u8]) -> bool,
    search: impl FnOnce() -> Vec<Vec<u8>>,
) -> Vec<Vec<u8>> {
    let sound: Vec<_> = copies.iter().filter(|it| is_sound(it)).cloned().collect();
    if !sound.is_empty() || are_cut_short(copies) {
        return sound;
    }
    let places = 0..copies[0].len();
    // Bad sectors read as zeros, however many there are, and one may begin where another's ends.
    let by_zeros = places.clone().map(|at| copies.iter().fold(0, |byte, it| byte | it[at]));
    let votes = |at: usize, byte: u8| copies.iter().filter(|it| it[at] == byte).count();
    let byte = |at: usize| copies.iter().map(|it| it[at]).max_by_key(|it| votes(at, *it));
    let by_vote = (copies.len() > 2).then(|| places.clone().filter_map(byte).collect());
    let mut joins: Vec<Vec<u8>> = [by_zeros.collect()].into_iter().chain(by_vote).collect();
    joins.retain(|it| is_sound(it));
    // A guess is one try, and so as sure as any batch that is read. Bad sectors strike many batches
    // at once, and a search of each would be slow.
    let mut differing = places.filter(|at| copies.iter().any(|it| it[*at] != copies[0][*at]));
    if joins.is_empty() || differing.nth(FEW_BYTES).is_none() {
        joins.extend(search());
    }
    joins
}

/// Whether all lack the end, and agree as far as each goes, as a crash leaves a large write. Then no
/// copy has anything to add to the longest.
fn are_cut_short(copies: &[Vec<u8>]) -> bool {
    let end = |copy: &Vec<u8>| copy.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1);
    let written: Vec<_> = copies.iter().map(|it| &it[..end(it)]).collect();
    written.iter().max_by_key(|it| it.len()).is_some_and(|longest| {
        longest.len() + SECTOR <= copies[0].len()
            && written.iter().all(|it| longest.starts_with(it))
    })
}

/// Changes `part` of `bytes` from either copy's to the other's.
fn swap(bytes: &mut [u8], [one, other]: [&[u8]; 2], part: &Range<usize>) {
    let pairs = one[part.clone()].iter().zip(&other[part.clone()]);
    bytes[part.clone()].iter_mut().zip(pairs).for_each(|(byte, (one, other))| *byte ^= one ^ other);
}

/// Records that pass, from two copies that differ in more stretches than `tries` cover.
fn by_likeness(
    one: &[u8],
    other: &[u8],
    tries: usize,
    header: &BatchHeader,
) -> Option<Vec<Vec<u8>>> {
    let (bytes, stretches) = likeness::guess(one, other)?;
    let choices = Some(tries.ilog2() as usize).filter(|choices| stretches.len() > *choices)?;
    let mut doubtful = (0..=choices).rev().map(|count| &stretches[..count]);
    let doubtful = doubtful.find(|it| lanes::can_judge(*it, one.len()))?;
    let take = |bytes: &mut [u8], stretch: &Range<usize>| {
        swap(bytes, [one, other], stretch);
    };
    Some(walk(&bytes, subsets(doubtful), take, |it| header.is_of(it)))
}

/// Bytes that pass, of which each part is that of some copy.
fn mix(copies: &[Vec<u8>], tries: usize, is_sound: impl Fn(&[u8]) -> bool) -> Vec<Vec<u8>> {
    let Some((first, others)) = copies.split_first() else { return Vec::new() };
    let (size, choices) = (first.len(), tries.ilog2() as usize);
    let take = |bytes: &mut [u8], (other, part): &(&Vec<u8>, Range<usize>)| {
        swap(bytes, [first, other], part);
    };
    let by_parts = || {
        let divided = |count: usize| -> Vec<_> {
            let parts = |other| differing_parts(first, other, count).into_iter();
            let parts = others.iter().flat_map(|it| parts(it).map(move |part| (it, part)));
            parts.take(choices).collect()
        };
        let mut divisions = (1..=(choices / others.len()).max(1)).rev().map(divided);
        let parts = divisions.find(|it| lanes::can_judge(it.iter().map(|(_, part)| part), size))?;
        Some(walk(first, subsets(&parts), take, &is_sound))
    };
    let difference = |at: usize| others.iter().fold(0, |bits, it| bits | (first[at] ^ it[at]));
    let differing = || (0..size).filter(|at| difference(*at) != 0);
    // A byte may be wrong in every copy.
    let by_bits = || {
        let bits = differing().flat_map(|at| (0..8).map(move |bit| (at..at + 1, 1_u8 << bit)));
        let bits = bits.filter(|(byte, bit)| difference(byte.start) & bit != 0);
        let bits: Vec<_> = bits.take(choices + 1).collect();
        let flip = |bytes: &mut [u8], (byte, bit): &(Range<usize>, u8)| bytes[byte.start] ^= bit;
        let is_few = bits.len() <= choices && lanes::can_judge(bits.iter().map(|it| &it.0), size);
        is_few.then(|| walk(first, subsets(&bits), flip, &is_sound))
    };
    // Garbage in one may end just where it begins in the other. The second pass is the way back.
    // That tries a lane of a block in about 2^8 ways at most, which the checksum can judge.
    let by_seam = || {
        let flip = |bytes: &mut [u8], at: usize| bytes[at] ^= difference(at);
        let is_few = others.len() == 1 && differing().nth(tries / 2).is_none();
        is_few.then(|| walk(first, differing().chain(differing()), flip, &is_sound))
    };
    [by_bits(), by_parts(), by_seam()].into_iter().flatten().flatten().collect()
}

/// Takes one step after another from `start`, and gives the bytes that pass on the way. A second is
/// enough to show that the checksum cannot decide.
fn walk<T>(
    start: &[u8],
    steps: impl Iterator<Item = T>,
    take: impl Fn(&mut [u8], T),
    is_sound: impl Fn(&[u8]) -> bool,
) -> Vec<Vec<u8>> {
    let mut bytes = start.to_vec();
    let mut passed = Vec::from_iter(is_sound(start).then(|| start.to_vec()));
    for step in steps {
        take(&mut bytes, step);
        if passed.len() < 2 && is_sound(&bytes) && !passed.contains(&bytes) {
            passed.push(bytes.clone());
        }
    }
    passed
}

/// Steps that pass through every subset of `changes`, each of which undoes itself: a Gray code.
fn subsets<T>(changes: &[T]) -> impl Iterator<Item = &T> {
    (1..1_usize << changes.len()).map(|choice| &changes[choice.trailing_zeros() as usize])
}

/// Up to `count`. They cover every byte that differs, and are divided where the copies agree for longest.
fn differing_parts(one: &[u8], other: &[u8], count: usize) -> Vec<Range<usize>> {
    let mut differing = (0..one.len()).filter(|at| one[*at] != other[*at]);
    let Some(first) = differing.next() else { return Vec::new() };
    let (mut widest, mut last) = (BinaryHeap::new(), first);
    for at in differing {
        widest.push(Reverse((at - last, last, at)));
        if widest.len() == count {
            widest.pop();
        }
        last = at;
    }
    let mut bounds = vec![first, last + 1];
    bounds.extend(widest.into_iter().flat_map(|Reverse((_, before, after))| [before + 1, after]));
    bounds.sort_unstable();
    bounds.chunks(2).map(|pair| pair[0]..pair[1]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_that_a_crash_has_cut_short_are_not_searched() {
        let copy =
            |first: u8, end: usize| [vec![first], vec![7; end], vec![0; 4000 - end]].concat();
        for (first, end, is_due) in [(7, 3000, false), (8, 3000, true), (7, 3900, true)] {
            let found = passing(&[copy(7, 1000), copy(first, end)], |_| false, || vec![vec![]]);
            assert_eq!(!found.is_empty(), is_due, "{first} {end}");
        }
    }
}
