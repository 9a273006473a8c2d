//! Guesses which of two copies has garbage, wherever they differ, from how often each byte occurs.
//!
//! Where the copies agree they show what the batch is like, and even packed records favour some
//! bytes. Garbage is noise, or has a pattern of its own, as a fill or another file has.
//! Nothing tells noise from records that are noise themselves.

use std::ops::Range;

/// Garbage seldom agrees with so many bytes in a row, so they end a stretch.
const GAP: usize = 8;
/// Bounds the memory. No guess would be right in so many.
const MAX_STRETCHES: usize = 1 << 16;

/// The likeliest join, and the stretches in which the copies differ, the most doubtful first.
pub(super) fn guess(one: &[u8], other: &[u8]) -> Option<(Vec<u8>, Vec<Range<usize>>)> {
    let (mut counts, mut stretches) = ([1_u32; 256], Vec::<Range<usize>>::new());
    for at in 0..one.len() {
        match stretches.last_mut() {
            _ if one[at] == other[at] => counts[usize::from(one[at])] += 1,
            Some(last) if at < last.end + GAP => last.end = at + 1,
            _ => stretches.push(at..at + 1),
        }
        if stretches.len() > MAX_STRETCHES {
            return None;
        }
    }
    let total = f64::from(counts.iter().sum::<u32>());
    let bits = counts.map(|count| (total / f64::from(count)).log2());
    let strangeness = |bytes: &[u8]| {
        bytes.iter().map(|byte| bits[usize::from(*byte)]).sum::<f64>() - bits_as_garbage(bytes)
    };
    let lean =
        |it: Range<usize>| (strangeness(&one[it.clone()]) - strangeness(&other[it.clone()]), it);
    let mut leans: Vec<_> = stretches.into_iter().map(lean).collect();
    leans.sort_by(|(left, _), (right, _)| left.abs().total_cmp(&right.abs()));
    let mut bytes = one.to_vec();
    for (_, stretch) in leans.iter().filter(|(lean, _)| *lean > 0.0) {
        bytes[stretch.clone()].copy_from_slice(&other[stretch.clone()]);
    }
    Some((bytes, leans.into_iter().map(|(_, stretch)| stretch).collect()))
}

/// What it takes to write `bytes` down as noise, or by their own pattern if that is less.
fn bits_as_garbage(bytes: &[u8]) -> f64 {
    let (mut counts, mut total, mut bits) = ([0.5_f64; 256], 128.0, 0.0);
    for byte in bytes {
        let count = &mut counts[usize::from(*byte)];
        bits += (total / *count).log2();
        (*count, total) = (*count + 1.0, total + 1.0);
    }
    bits.min(8.0 * bytes.len() as f64)
}
