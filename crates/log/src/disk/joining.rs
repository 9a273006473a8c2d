//! Makes one sound batch of two copies that are damaged in different places.
//!
//! Where the copies differ, one of them is right. So it tries the choices until the batch's own
//! checksums hold: first that of its header, and then that of its records.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use crate::{Batch, BatchHeader};

/// Each doubles the tries, and with them the odds that a checksum holds by chance.
const MAX_PARTS: usize = 8;

/// The copies begin where the batch does, and may be too short or too long.
pub(super) fn join(ours: &[u8], theirs: &[u8]) -> Option<Batch> {
    let header = |copy| resized(copy, BatchHeader::SIZE);
    let front = mix(header(ours), header(theirs), |it| BatchHeader::decode(it).is_ok())?;
    let header = BatchHeader::decode(&front).ok()?;
    let [ours, theirs] = [ours, theirs].map(|copy| {
        let mut copy = resized(copy, header.encoded_size());
        copy[..front.len()].copy_from_slice(&front);
        copy
    });
    let bytes = mix(ours, theirs, |it| header.is_of(&it[BatchHeader::SIZE..]))?;
    Batch::decode(bytes.into()).ok()
}

fn resized(copy: &[u8], size: usize) -> Vec<u8> {
    let mut bytes = copy[..size.min(copy.len())].to_vec();
    bytes.resize(size, 0);
    bytes
}

/// Sound bytes, of which each part is one copy's or the other's.
fn mix(mut one: Vec<u8>, mut other: Vec<u8>, is_sound: impl Fn(&[u8]) -> bool) -> Option<Vec<u8>> {
    if is_sound(&one) {
        return Some(one);
    }
    if is_sound(&other) {
        return Some(other);
    }
    let parts = differing_parts(&one, &other);
    // In the order of a Gray code, each choice is one swap away from the last.
    for choice in 1..1_usize << parts.len() {
        let part = &parts[choice.trailing_zeros() as usize];
        one[part.clone()].swap_with_slice(&mut other[part.clone()]);
        if is_sound(&one) {
            return Some(one);
        }
    }
    // Bad sectors read as zeros, however many there are, and one may begin where the other's ends.
    one.iter_mut().zip(other).for_each(|(byte, other)| *byte |= other);
    is_sound(&one).then_some(one)
}

/// They cover every byte that differs, and are divided where the copies agree for longest.
fn differing_parts(one: &[u8], other: &[u8]) -> Vec<Range<usize>> {
    let mut differing = (0..one.len()).filter(|at| one[*at] != other[*at]);
    let Some(first) = differing.next() else { return Vec::new() };
    let (mut widest, mut last) = (BinaryHeap::new(), first);
    for at in differing {
        widest.push(Reverse((at - last, last, at)));
        if widest.len() == MAX_PARTS {
            widest.pop();
        }
        last = at;
    }
    let mut bounds = vec![first, last + 1];
    bounds.extend(widest.into_iter().flat_map(|Reverse((_, before, after))| [before + 1, after]));
    bounds.sort_unstable();
    bounds.chunks(2).map(|pair| pair[0]..pair[1]).collect()
}
