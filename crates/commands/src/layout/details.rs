//! What the header of a spilled map holds after its length.
//!
//! The header is logged with nearly every change, and most of its numbers are zero in most maps.
//! So a bitmap says which are not, and only those follow, all as varints. The starts of a sorted
//! set's recent node and tail come last. A map in which everything is zero has no details at all.

use abreast_log::varint;
use smallvec::SmallVec;

use super::hashed::Hashed;
use super::order::Order;

#[inline]
pub(super) fn put(out: &mut Vec<u8>, hashed: &Hashed, order: &Order) {
    let Order { root, recent, tail, last_id } = order;
    // The usual ones are first, so that the bitmap is mostly one byte.
    let numbers = [
        hashed.dead,
        tail.dead as u64,
        root.count as u64,
        root.height.into(),
        root.id,
        *last_id,
        tail.id,
        root.dead as u64,
        hashed.generation,
        hashed.moved_below.into(),
        recent.start.len() as u64,
        recent.count as u64,
        recent.id,
    ];
    let present = numbers.iter().rfold(0, |bits, number| bits << 1 | u64::from(*number != 0));
    if present != 0 || !tail.start.is_empty() {
        varint::put(out, present);
        numbers.iter().filter(|number| **number != 0).for_each(|number| varint::put(out, *number));
        out.extend_from_slice(&recent.start);
        out.extend_from_slice(&tail.start);
    }
}

/// Undoes [`put`], into values that are all zero. The tail's count is not stored.
#[inline]
pub(super) fn take(mut details: &[u8], hashed: &mut Hashed, order: &mut Order) {
    let Some(mut present) = varint::take(&mut details) else { return };
    let mut next = || {
        let is_present = present & 1 == 1;
        present >>= 1;
        if is_present { varint::take(&mut details).expect("the bitmap says so") } else { 0 }
    };
    hashed.dead = next();
    order.tail.dead = next() as usize;
    order.root.count = next() as usize;
    order.root.height = next() as u8;
    order.root.id = next();
    order.last_id = next();
    order.tail.id = next();
    order.root.dead = next() as usize;
    hashed.generation = next();
    hashed.moved_below = next() as u32;
    let start_len = next() as usize;
    if start_len > 0 {
        (order.recent.height, order.recent.count, order.recent.id) = (1, next() as usize, next());
        let start = details.split_off(..start_len).expect("its length was given");
        order.recent.start = SmallVec::from_slice(start);
    }
    if !details.is_empty() {
        order.tail.start = SmallVec::from_slice(details);
    }
}
