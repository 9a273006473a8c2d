//! Keeps the memory for huge fields and values to a few copies of one, however many runs have them.
//!
//! A merge or a scan of members stands at one object in each run, and a field can have tens of
//! megabytes: a sorted set's order has its members whole. So they keep only the start of a *long*
//! field, and read it again when it comes first, or when another starts the same way.
//!
//! Several threads merge and look up at once. They take [turns](Turn) at what is *bulky*.

use std::cmp::Ordering;

use parking_lot::{ReentrantMutex, ReentrantMutexGuard};

/// A field of this size or more is long, and is cut to this size. It has a block to itself.
pub(super) const LONG_FIELD_BYTES: usize = 32 << 10;
/// A block or an object of this size or more is bulky.
pub(super) const BULKY_BYTES: usize = 2 << 20;

/// While it lives, no other thread of the process has one of the same kind.
pub(super) type Turn = ReentrantMutexGuard<'static, ()>;

/// Waits to hold a block of `bytes`, if that is bulky. The holder must wait for nothing but the disk,
/// since clients' lookups wait for it.
pub(super) fn turn_to_read(bytes: usize) -> Option<Turn> {
    static TURN: ReentrantMutex<()> = ReentrantMutex::new(());
    (bytes >= BULKY_BYTES).then(|| TURN.lock())
}

/// Waits to pass an object of `bytes` on to a writer or a visitor, if it is bulky.
pub(super) fn turn_to_merge(bytes: usize) -> Option<Turn> {
    static TURN: ReentrantMutex<()> = ReentrantMutex::new(());
    (bytes >= BULKY_BYTES).then(|| TURN.lock())
}

/// `places` have long fields that start alike. Keeps those whose whole field comes `first`, in order,
/// and returns that field. It holds two at a time.
pub(super) fn settle<E>(
    places: &mut Vec<usize>,
    first: Ordering,
    read_field: impl Fn(usize) -> Result<Vec<u8>, E>,
) -> Result<Vec<u8>, E> {
    let others = places.split_off(1);
    let mut best = read_field(places[0])?;
    for at in others {
        let field = read_field(at)?;
        match field.cmp(&best) {
            Ordering::Equal => places.push(at),
            order if order == first => (best, *places) = (field, vec![at]),
            _ => {}
        }
    }
    Ok(best)
}
