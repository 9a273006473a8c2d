//! Joins two copies that differ in more small places than can be tried one choice after another.
//!
//! XXH3 reads a long input in rows of 64 bytes, and each 16 of those go to a *column* of their own.
//! But for a last step that can be undone, the hash is the sum of a term for each column. So each
//! column's choices are hashed by themselves, and the sums of two columns are looked up among those
//! of the other two: 2^40 choices take about 2^21 steps.
//!
//! That only proposes a join. It is of no help with wide garbage, which lies in every column.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

use super::lanes::{self, ROW};

const COLUMNS: usize = 4;
/// Up to this size XXH3 works in another way.
const SHORT: usize = 240;
/// Each doubles the odds that a wrong join passes by chance, if no choice is right. So many leave 24 of
/// the checksum's 64 bits. Places that share a lane leave fewer, and [`lanes`] bounds those.
const MAX_PLACES: usize = 40;
/// Bounds on the work: the bytes that are hashed, and the sums that are looked up.
const MAX_HASHED: u64 = 4 << 30;
const MAX_SUMS: u64 = 1 << 25;

/// Neighbouring bytes that differ, and go to the same columns.
type Place = Range<usize>;

/// The bytes that have `checksum`, and are in each place those of `one` or of `other`. If there are
/// several such choices, it gives at least two. None if they cannot all be tried.
pub(super) fn joins(one: &[u8], other: &[u8], checksum: u64) -> Option<Vec<Vec<u8>>> {
    let (mut columns, shared) = places(one, other)?;
    columns.sort_by_key(Vec::len);
    let [least, less, more, most] = &columns;
    let mut halves = [[least, most], [less, more]];
    let count = |half: &[&Vec<Place>; 2]| half[0].len() + half[1].len();
    halves.sort_by_key(count);
    let hashes: u64 = columns.iter().map(|it| 1 << (it.len() + shared.len())).sum();
    let sums = 1 << (count(&halves[1]) + shared.len());
    if hashes.saturating_mul(one.len() as u64) > MAX_HASHED || sums > MAX_SUMS {
        return None;
    }

    // Choices are numbered in a Gray code, so that each differs from the last in one place.
    let change = |bytes: &mut [u8], places: &[Place], from: usize, to: usize| {
        let changed = (from ^ from >> 1) ^ (to ^ to >> 1);
        let places = places.iter().enumerate().filter(|(bit, _)| changed >> bit & 1 == 1);
        places.flat_map(|(_, place)| place.clone()).for_each(|at| bytes[at] ^= one[at] ^ other[at]);
    };
    let (mut bytes, mut ways) = (one.to_vec(), Vec::new());
    for outer in 0..1 << shared.len() {
        change(&mut bytes, &shared, 0, outer);
        let sum = sum_of(xxh3_64(&bytes));
        // What each choice in a column adds to that.
        let mut terms = |places: &Vec<Place>| {
            let count = 1 << places.len();
            let term = |choice: usize| {
                let term = sum_of(xxh3_64(&bytes)).wrapping_sub(sum);
                change(&mut bytes, places, choice, (choice + 1) % count);
                term
            };
            (0..count).map(term).collect()
        };
        let terms = halves.map(|half| half.map(&mut terms));
        let found = adding_up_to(sum_of(checksum).wrapping_sub(sum), &terms);
        ways.extend(found.into_iter().map(|choices| (outer, choices)));
        change(&mut bytes, &shared, outer, 0);
    }
    let join = |(outer, choices): (usize, [usize; COLUMNS])| {
        let mut bytes = one.to_vec();
        change(&mut bytes, &shared, 0, outer);
        for (places, choice) in halves.as_flattened().iter().zip(choices) {
            change(&mut bytes, places, 0, choice);
        }
        (xxh3_64(&bytes) == checksum).then_some(bytes)
    };
    ways.into_iter().take(2).map(join).collect()
}

/// Those of each column, and those that go to two. None if there are too many.
fn places(one: &[u8], other: &[u8]) -> Option<([Vec<Place>; COLUMNS], Vec<Place>)> {
    let size = Some(one.len()).filter(|size| *size > SHORT)?;
    let columns_of = |at: usize| {
        let in_rows = lanes::readings(at, size);
        in_rows.fold(0_u8, |columns, (_, within)| columns | 1 << (within * COLUMNS / ROW))
    };
    let mut all = Vec::<Place>::new();
    for at in (0..size).filter(|at| one[*at] != other[*at]) {
        match all.last_mut() {
            Some(last) if last.end == at && columns_of(last.start) == columns_of(at) => {
                last.end += 1
            }
            _ => all.push(at..at + 1),
        }
        if all.len() > MAX_PLACES {
            return None;
        }
    }
    if !lanes::can_judge(&all, size) {
        return None;
    }
    let take = |column| all.extract_if(.., |it| columns_of(it.start) == 1_u8 << column).collect();
    Some((std::array::from_fn(take), all))
}

/// The ways to take a term from each of four lists, by their indexes. The first two make a table.
fn adding_up_to(total: u64, [kept, sought]: &[[Vec<u64>; 2]; 2]) -> Vec<[usize; COLUMNS]> {
    fn sums([left, right]: &[Vec<u64>; 2]) -> impl Iterator<Item = (u64, [usize; 2])> {
        left.iter().enumerate().flat_map(move |(a, left)| {
            right.iter().enumerate().map(move |(b, right)| (left.wrapping_add(*right), [a, b]))
        })
    }
    let mut table: Vec<u64> = sums(kept).map(|(sum, _)| sum).collect();
    table.sort_unstable();
    // A bit for each sum spares most of the searches, which miss the cache at every step.
    let mut filter = vec![0_u64; table.len().div_ceil(2)];
    let mask = filter.len() - 1;
    let bit = |sum: u64| ((sum >> 6) as usize & mask, 1 << (sum % 64));
    table.iter().map(|sum| bit(*sum)).for_each(|(word, bit)| filter[word] |= bit);
    let is_kept = |sum: u64| {
        let (word, bit) = bit(sum);
        filter[word] & bit != 0 && table.binary_search(&sum).is_ok()
    };
    let rests = sums(sought).map(|(sum, indexes)| (total.wrapping_sub(sum), indexes));
    let ways = rests.filter(|(rest, _)| is_kept(*rest));
    let ways = ways.flat_map(|(rest, [c, d])| {
        sums(kept).filter(move |(sum, _)| *sum == rest).map(move |(_, [a, b])| [a, b, c, d])
    });
    // A second is enough to show that the checksum cannot decide.
    ways.take(2).collect()
}

/// Undoes XXH3's last step: a shift, a product and another shift.
fn sum_of(hash: u64) -> u64 {
    /// Of the factor `0x1656_6791_9E37_79F9`, modulo 2^64.
    const INVERSE: u64 = 0x08DA_8EE4_1D6D_F849;
    let shifted = (hash ^ hash >> 32).wrapping_mul(INVERSE);
    shifted ^ shifted >> 37
}
