//! How many choices a batch's checksum can be trusted to judge.
//!
//! XXH3 reads rows of 64 bytes, and each 8 of those go to a *lane* of their own. Within a block of 1 KiB
//! a lane only adds up products of 32-bit halves. So flips of the same bit in several rows, as a bad
//! data line makes them, cancel by odds of about 2^-32, and not 2^-64. A search must therefore make
//! few choices in any one lane of any one block, however many it makes in all.

use std::collections::BTreeMap;
use std::ops::Range;

pub(super) const ROW: usize = 64;
const WORD: usize = 8;
const BLOCK: usize = 1024;
/// If damage of that kind leaves no right choice, so many let a wrong one pass by odds of about 2^-22.
pub(super) const MAX_CHOICES: usize = 10;

/// Where in a row the byte `at` of `size` is read. The last row ends where the input does, so it may
/// overlap the one before. Each comes with the number of its block.
pub(super) fn readings(at: usize, size: usize) -> impl Iterator<Item = (usize, usize)> {
    let regular = (at < (size - 1) / ROW * ROW).then_some((at / BLOCK, at % ROW));
    let last = (at + ROW).checked_sub(size).map(|within| ((size - 1) / BLOCK, within));
    regular.into_iter().chain(last)
}

/// Whether a search of `size` bytes may try each of `places` both ways.
pub(super) fn can_judge<'a>(
    places: impl IntoIterator<Item = &'a Range<usize>>,
    size: usize,
) -> bool {
    let mut counts = BTreeMap::new();
    for place in places {
        // Bytes further on add no lane, but in a new block or in the last row.
        let fronts = (place.start / BLOCK..place.end.div_ceil(BLOCK))
            .map(|block| place.start.max(block * BLOCK))
            .chain([place.start.max(size.saturating_sub(ROW))]);
        let bytes = fronts.flat_map(|front| front..place.end.min(front + ROW));
        let lanes = bytes.flat_map(|at| readings(at, size)).map(|(block, at)| (block, at / WORD));
        let mut lanes: Vec<_> = lanes.collect();
        lanes.sort_unstable();
        lanes.dedup();
        lanes.into_iter().for_each(|lane| *counts.entry(lane).or_insert(0) += 1);
    }
    counts.values().all(|count| *count <= MAX_CHOICES)
}
