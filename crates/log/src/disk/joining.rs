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

use super::lanes::{self, MAX_CHOICES, ROW};
use super::{columns, likeness};
use crate::{Batch, BatchHeader};

/// Of each kind. Every try adds to the odds that a checksum holds by chance, so a header, whose
/// checksum is short, gets the least.
const TRIES: RangeInclusive<usize> = 1 << 8..=1 << 16;
/// Within that range, records get as many tries as hash so many bytes.
const EFFORT: usize = 256 << 20;
/// Copies that differ in more bytes than this are not searched if a guess passes.
const FEW_BYTES: usize = 128;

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
            joins.extend(by_bad_line(one, other, tries, is_body));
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
    if !sound.is_empty() {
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

/// Records that pass, from two copies that differ in more places of one lane than [`mix`] may try.
/// Each of its four searches tries at most 2^10 choices in all, so the checksum can judge them.
fn by_bad_line(
    one: &[u8],
    other: &[u8],
    tries: usize,
    is_sound: impl Fn(&[u8]) -> bool,
) -> Vec<Vec<u8>> {
    let (size, choices) = (one.len(), tries.ilog2() as usize);
    if lanes::can_judge(&differing_parts(one, other, choices), size) {
        return Vec::new();
    }
    // One copy is right but for a single run of parts, which grows and then shrinks again.
    let parts = differing_parts(one, other, 2 * choices);
    let take = |bytes: &mut [u8], part: &Range<usize>| swap(bytes, [one, other], part);
    let rests = (1..parts.len()).map(|first| &parts[first..]);
    let runs = rests.flat_map(|rest| rest.iter().chain(rest.iter().rev()));
    let by_runs = |start| walk(start, runs.clone(), take, &is_sound);
    let mut joins = [one, other].map(by_runs).concat();
    // Or each byte of a row is right in the same copy in all rows.
    let in_all_rows = |within: usize| (within..size).step_by(ROW);
    let differs = |within: &usize| in_all_rows(*within).any(|at| one[at] != other[at]);
    let lines: Vec<_> = (0..ROW).filter(differs).collect();
    if lines.len() <= MAX_CHOICES {
        let take = |bytes: &mut [u8], within: &usize| {
            in_all_rows(*within).for_each(|at| bytes[at] ^= one[at] ^ other[at]);
        };
        joins.extend(walk(one, subsets(&lines), take, &is_sound));
    }
    // Or the line that differs in most rows is one choice, and the rest is divided as usual.
    let rows = |within: &&usize| in_all_rows(**within).filter(|at| one[*at] != other[*at]).count();
    let Some(line) = lines.iter().max_by_key(rows) else { return joins };
    let choices = choices.min(MAX_CHOICES - 1);
    for [start, rest] in [[one, other], [other, one]] {
        let mut rest = rest.to_vec();
        in_all_rows(*line).for_each(|at| rest[at] = start[at]);
        let parts = differing_parts(start, &rest, choices);
        let take = |bytes: &mut [u8], part: &Range<usize>| swap(bytes, [start, &rest], part);
        joins.extend(walk(start, subsets(&parts), take, &is_sound));
    }
    // Or some bytes of that column belong to bursts.
    joins.extend(around_line([one, other], *line, choices, is_sound));
    joins
}

/// Records that pass, if the bytes at `line` in each row are one choice, and the rest are `choices`.
///
/// A burst may cross the line. So a byte is taken for the burst's if both its neighbours differ, and
/// else for the line's. Choices that would only cut a burst up go to the bytes where that may be wrong.
fn around_line(
    [one, other]: [&[u8]; 2],
    line: usize,
    choices: usize,
    is_sound: impl Fn(&[u8]) -> bool,
) -> Vec<Vec<u8>> {
    let differs = |at: &usize| one.get(*at) != other.get(*at);
    let neighbours = |at: &usize| [at.wrapping_sub(1), at + 1].into_iter().filter(differs).count();
    let column = (line..one.len()).step_by(ROW).filter(differs);
    let with_neighbours = |count| column.clone().filter(move |at| neighbours(at) == count);
    // The line's own bytes add no choices, since theirs are the flips that cancel.
    let choices = (0..one.len()).filter(|at| at % ROW != line && differs(at)).take(choices).count();
    let search = |[start, whole]: [&[u8]; 2]| {
        let mut rest = whole.to_vec();
        with_neighbours(0).chain(with_neighbours(1)).for_each(|at| rest[at] = start[at]);
        let parts = differing_parts(start, &rest, choices);
        let cuts = parts.windows(2).filter(|pair| pair[0].end == pair[1].start).count();
        let doubtful = with_neighbours(1).chain(with_neighbours(2)).take(cuts);
        let mut steps: Vec<_> = doubtful.map(|at| (whole, at..at + 1)).collect();
        let parts = differing_parts(start, &rest, parts.len() - steps.len());
        steps.extend(parts.into_iter().map(|part| (&rest[..], part)));
        let take = |bytes: &mut [u8], (other, part): &(&[u8], _)| swap(bytes, [start, other], part);
        walk(start, subsets(&steps), take, &is_sound)
    };
    [[one, other], [other, one]].map(search).concat()
}

/// Bytes that pass, of which each part is that of some copy.
fn mix(copies: &[Vec<u8>], tries: usize, is_sound: impl Fn(&[u8]) -> bool) -> Vec<Vec<u8>> {
    let Some((first, others)) = copies.split_first() else { return Vec::new() };
    let (size, choices) = (first.len(), tries.ilog2() as usize);
    let by_parts = |base: usize| {
        let start = &copies[base][..];
        let take = |bytes: &mut [u8], (other, part): &(&Vec<u8>, Range<usize>)| {
            swap(bytes, [start, other], part);
        };
        let divided = |count: usize| -> Vec<_> {
            let parts = |other| differing_parts(start, other, count).into_iter();
            let rest = copies[..base].iter().chain(&copies[base + 1..]);
            rest.flat_map(|it| parts(it).map(move |part| (it, part))).take(choices).collect()
        };
        let mut divisions = (1..=(choices / others.len()).max(1)).rev().map(divided);
        let parts = divisions.find(|it| lanes::can_judge(it.iter().map(|(_, part)| part), size))?;
        Some(walk(start, subsets(&parts), take, &is_sound))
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
    // Of more than two copies, each has other parts in which it differs from the rest.
    let bases = 0..if copies.len() > 2 { copies.len() } else { 1 };
    [by_bits(), by_seam()].into_iter().chain(bases.map(by_parts)).flatten().flatten().collect()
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
    use std::cell::Cell;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::{Mark, Point, Position, RecordBuilder, Write};

    fn noise(seed: u64, size: usize) -> Vec<u8> {
        StdRng::seed_from_u64(seed).random_iter().take(size).collect()
    }

    fn flip(body: &mut [u8], places: impl IntoIterator<Item = usize>) {
        places.into_iter().for_each(|at| body[at] ^= 0x10);
    }

    /// From the side of each node, after `damage` has changed the records of the copies.
    fn is_joined<const N: usize>(value: &[u8], damage: impl FnOnce([&mut [u8]; N])) -> bool {
        let mut record = RecordBuilder::default();
        record.push(Write::Object { key: b"k", field: b"", value: Some(value) });
        let end = Mark { position: Position(1), ..Mark::default() };
        let batch = Batch::new([record.record()], end, Point::Plain);
        assert!(batch.bytes().len() > value.len(), "it is packed");
        let mut copies = [(); N].map(|()| batch.bytes().to_vec());
        damage(copies.each_mut().map(|it| &mut it[BatchHeader::SIZE..]));
        (0..N).all(|_| {
            copies.rotate_left(1);
            join(&copies.each_ref().map(|it| &it[..]), |_| true).as_ref() == Some(&batch)
        })
    }

    #[test]
    fn copies_that_only_seem_cut_short_are_joined() {
        for size in [500, 100 << 10, 2 << 20] {
            let value = [noise(0, size), vec![0; 1500]].concat();
            let damage = |[one, other]: [&mut [u8]; 2]| {
                one[size - 100..][..512].fill(0);
                flip(other, [size + 600]);
            };
            assert!(is_joined(&value, damage), "{size}");
        }
    }

    #[test]
    fn a_bad_line_is_joined_with_other_damage_among_its_flips() {
        let cases: [&[usize]; 4] = [&[300], &[301, 500, 700], &[324], &Vec::from_iter(270..320)];
        for (rows, places) in [12, 16].into_iter().flat_map(|rows| cases.map(|it| (rows, it))) {
            for is_swapped in [false, true] {
                let damage = |mut bodies: [&mut [u8]; 2]| {
                    bodies.rotate_left(is_swapped.into());
                    flip(bodies[0], (0..rows).map(|row| 64 * row + 2));
                    flip(bodies[1], places.iter().copied());
                };
                let value = noise(is_swapped.into(), 1100);
                assert!(is_joined(&value, damage), "{rows} {places:?}");
            }
        }
    }

    #[test]
    fn a_bad_line_is_joined_with_several_bursts_between_its_flips() {
        for (bursts, is_swapped) in (2..=6).flat_map(|count| [(count, false), (count, true)]) {
            let damage = |mut bodies: [&mut [u8]; 2]| {
                bodies.rotate_left(is_swapped.into());
                flip(bodies[0], (0..14).map(|row| 64 * row + 2));
                flip(
                    bodies[1],
                    (0..bursts).flat_map(|burst| (70..110).map(move |at| 128 * burst + at)),
                );
            };
            assert!(is_joined(&noise(is_swapped.into(), 1100), damage), "{bursts} {is_swapped}");
        }
    }

    #[test]
    fn a_bad_line_is_joined_with_bursts_that_cross_or_touch_its_column() {
        // The line is at 34 in each row. It spares row 6, and those from 13 on.
        let crossing = [6, 14].into_iter().flat_map(|row| (0..44).map(move |at| 64 * row - 7 + at));
        let beside = [64 * 8 - 6, 64 * 8 + 35];
        let bursts = crossing.chain(beside).map(|at| at..at + 40).chain([900..1412, 900..1900]);
        for (seed, burst) in (0..).zip(bursts) {
            let damage = |mut bodies: [&mut [u8]; 2]| {
                bodies.rotate_left(seed as usize % 2);
                flip(bodies[0], (0..13).filter(|row| *row != 6).map(|row| 64 * row + 34));
                flip(bodies[1], (110..150).chain(240..280).chain(burst.clone()));
            };
            assert!(is_joined(&noise(seed, 2000), damage), "{burst:?}");
        }
    }

    #[test]
    fn a_bad_line_is_joined_with_bursts_on_both_sides_of_a_flip() {
        for is_swapped in [false, true] {
            let damage = |mut bodies: [&mut [u8]; 2]| {
                bodies.rotate_left(is_swapped.into());
                flip(bodies[0], (0..12).map(|row| 64 * row + 80));
                flip(bodies[1], (260..290).filter(|at| *at != 272));
                for row in [0, 1, 4, 5, 6, 7, 8, 9] {
                    flip(bodies[1], (100..120).map(|at| 64 * row + at));
                }
            };
            assert!(is_joined(&noise(is_swapped.into(), 1100), damage), "{is_swapped}");
        }
    }

    #[test]
    fn a_search_around_a_line_tries_no_more_than_the_checksum_can_judge() {
        for seed in 0..300 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let (one, line) = (noise(seed, 1024), rng.random_range(0..ROW));
            let mut other = one.clone();
            flip(&mut other, (line..1024).step_by(ROW));
            for _ in 0..rng.random_range(0..20) {
                let (at, width) = (rng.random_range(0..1024), 1 << rng.random_range(0..8));
                flip(&mut other, (at..1024).take(width));
            }
            let tries = Cell::new(0);
            around_line([&one, &other], line, MAX_CHOICES - 1, |_| {
                tries.set(tries.get() + 1);
                false
            });
            assert!(tries.get() <= 1 << MAX_CHOICES, "seed {seed}");
        }
    }

    #[test]
    fn three_copies_are_joined_whichever_sorts_first() {
        for first_byte in [0, 255] {
            let mut value = noise(0, 1000);
            // The flip there sets a bit, so that the second copy sorts after the third.
            value[..80].iter_mut().for_each(|byte| *byte &= !0x10);
            let damage = |[one, other, third]: [&mut [u8]; 3]| {
                one[50..114].copy_from_slice(&noise(1, 64));
                one[50] = first_byte;
                other[680..744].copy_from_slice(&noise(2, 64));
                flip(one, [700]);
                flip(other, [60]);
                flip(third, [80, 720]);
            };
            assert!(is_joined(&value, damage), "{first_byte}");
        }
    }
}
