//! Makes one sound batch of copies that are damaged in different places.
//!
//! Where the copies differ, one of them is right. So it tries the choices until the batch's own
//! checksums hold: first that of its header, and then that of its records. Each place
//! doubles the choices, so for two copies that differ in many it has two ways to do with fewer tries:
//! by [`likeness`] for wide garbage, and by the checksum's [`columns`] for small places.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::{Range, RangeInclusive};

use super::{columns, likeness};
use crate::{Batch, BatchHeader};

/// Of each kind. Every try adds to the odds that a checksum holds by chance, so a header, whose
/// checksum is short, gets the least.
const TRIES: RangeInclusive<usize> = 1 << 8..=1 << 16;
/// Within that range, records get as many tries as hash so many bytes.
const EFFORT: usize = 256 << 20;

/// The copies begin where the batch does, and may be too short or too long. Some may be of
/// something else, so each two are tried by themselves.
pub(super) fn join(copies: &[&[u8]], is_wanted: impl Fn(&BatchHeader) -> bool) -> Option<Batch> {
    let pairs = (0..copies.len()).flat_map(|one| (0..one).map(move |other| (one, other)));
    let pairs = pairs.map(|(one, other)| vec![copies[one], copies[other]]);
    let mut choices = pairs.chain((copies.len() > 2).then(|| copies.to_vec()));
    choices.find_map(|copies| join_all(&copies, &is_wanted))
}

fn join_all(copies: &[&[u8]], is_wanted: impl Fn(&BatchHeader) -> bool) -> Option<Batch> {
    let resized = |size: usize| -> Vec<Vec<u8>> {
        let mut all: Vec<_> = copies.iter().map(|it| it[..size.min(it.len())].to_vec()).collect();
        all.iter_mut().for_each(|copy| copy.resize(size, 0));
        all
    };
    let is_header = |bytes: &[u8]| BatchHeader::decode(bytes).is_ok_and(|it| is_wanted(&it));
    let front = mix(&resized(BatchHeader::SIZE), *TRIES.start(), is_header)?;
    let header = BatchHeader::decode(&front).ok()?;
    let mut copies = resized(header.encoded_size());
    copies.iter_mut().for_each(|copy| copy[..front.len()].copy_from_slice(&front));
    let tries = (EFFORT / header.encoded_size()).clamp(*TRIES.start(), *TRIES.end());
    let bytes = mix(&copies, tries, |it| header.is_of(&it[BatchHeader::SIZE..])).or_else(|| {
        let [one, other] = &copies[..] else { return None };
        let body = mix_riddled(&one[front.len()..], &other[front.len()..], tries, &header)?;
        Some([front, body].concat())
    })?;
    Batch::decode(bytes.into()).ok()
}

/// Sound records, from two copies that differ in more places than `tries` cover.
fn mix_riddled(one: &[u8], other: &[u8], tries: usize, header: &BatchHeader) -> Option<Vec<u8>> {
    let by_likeness = || {
        let (mut bytes, stretches) = likeness::guess(one, other)?;
        let choices = tries.ilog2() as usize;
        let doubtful = (stretches.len() > choices).then(|| &stretches[..choices])?;
        let is_sound = header.is_of(&bytes)
            || subsets(doubtful).any(|stretch| {
                stretch.clone().for_each(|at| bytes[at] ^= one[at] ^ other[at]);
                header.is_of(&bytes)
            });
        is_sound.then_some(bytes)
    };
    by_likeness().or_else(|| columns::join(one, other, header.body_checksum()))
}

/// Sound bytes, of which each part is that of some copy.
fn mix(copies: &[Vec<u8>], tries: usize, is_sound: impl Fn(&[u8]) -> bool) -> Option<Vec<u8>> {
    if let Some(sound) = copies.iter().find(|copy| is_sound(copy)) {
        return Some(sound.clone());
    }
    let (first, others) = copies.split_first()?;
    let (places, choices) = (0..first.len(), tries.ilog2() as usize);
    let take = |bytes: &mut [u8], (other, part): &(&Vec<u8>, Range<usize>)| {
        part.clone().for_each(|at| bytes[at] ^= first[at] ^ other[at]);
    };
    let by_parts = || {
        let count = (choices / others.len()).max(1);
        let parts = |other| differing_parts(first, other, count);
        let parts = others.iter().flat_map(|it| parts(it).into_iter().map(move |part| (it, part)));
        walk(first, subsets(&parts.take(choices).collect::<Vec<_>>()), take, &is_sound)
    };
    // Bad sectors read as zeros, however many there are, and one may begin where another's ends.
    let by_zeros = || {
        let byte = |at: usize| copies.iter().fold(0, |byte, copy| byte | copy[at]);
        Some(places.clone().map(byte).collect::<Vec<_>>()).filter(|it| is_sound(it))
    };
    let by_vote = || {
        let votes = |at: usize, byte: u8| copies.iter().filter(|it| it[at] == byte).count();
        let byte = |at: usize| copies.iter().map(|it| it[at]).max_by_key(|it| votes(at, *it));
        let bytes = (copies.len() > 2).then(|| places.clone().filter_map(byte).collect::<Vec<_>>());
        bytes.filter(|it| is_sound(it))
    };
    let difference = |at: usize| others.iter().fold(0, |bits, it| bits | (first[at] ^ it[at]));
    let differing = || places.clone().filter(|at| difference(*at) != 0);
    // A byte may be wrong in every copy.
    let by_bits = || {
        let bits = differing().flat_map(|at| (0..8).map(move |bit| (at, 1_u8 << bit)));
        let bits = bits.filter(|(at, bit)| difference(*at) & bit != 0);
        let bits: Vec<_> = bits.take(choices + 1).collect();
        let flip = |bytes: &mut [u8], (at, bit): &(usize, u8)| bytes[*at] ^= bit;
        (bits.len() <= choices).then(|| walk(first, subsets(&bits), flip, &is_sound))?
    };
    // Garbage in one may end just where it begins in the other. The second pass is the way back.
    let by_seam = || {
        let flip = |bytes: &mut [u8], at: usize| bytes[at] ^= difference(at);
        let is_few = others.len() == 1 && differing().nth(tries / 2).is_none();
        is_few.then(|| walk(first, differing().chain(differing()), flip, &is_sound))?
    };
    by_zeros().or_else(by_vote).or_else(by_bits).or_else(by_parts).or_else(by_seam)
}

/// Takes one step after another from `start`, until the bytes are sound.
fn walk<T>(
    start: &[u8],
    mut steps: impl Iterator<Item = T>,
    take: impl Fn(&mut [u8], T),
    is_sound: impl Fn(&[u8]) -> bool,
) -> Option<Vec<u8>> {
    let mut bytes = start.to_vec();
    let has_arrived = steps.any(|step| {
        take(&mut bytes, step);
        is_sound(&bytes)
    });
    has_arrived.then_some(bytes)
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
