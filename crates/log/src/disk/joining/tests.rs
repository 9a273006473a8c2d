use rand::rngs::StdRng;
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};

use super::*;
use crate::{Mark, Point, Position, RecordBuilder, Write};

const SECTOR: usize = 512;

fn noise(seed: u64, size: usize) -> Vec<u8> {
    StdRng::seed_from_u64(seed).random_iter().take(size).collect()
}

fn flip(body: &mut [u8], places: impl IntoIterator<Item = usize>) {
    places.into_iter().for_each(|at| body[at] ^= 0x10);
}

fn batch_with(value: &[u8]) -> Batch {
    let mut record = RecordBuilder::default();
    record.push(Write::Object { key: b"k", field: b"", value: Some(value) });
    Batch::new([record.record()], Mark { position: Position(1), ..Mark::default() }, Point::Plain)
}

/// As it lies on disk.
fn stored(batch: &Batch) -> Vec<u8> {
    [batch.bytes(), &trailer::encode(batch)[..]].concat()
}

/// Whether they are joined from the side of each node. A wrong join fails the test.
fn are_joined<const N: usize>(batch: &Batch, mut copies: [Vec<u8>; N]) -> bool {
    (0..N).all(|_| {
        copies.rotate_left(1);
        let joined = join(&copies.each_ref().map(|it| &it[..]), |it| it.end == batch.end());
        joined.inspect(|joined| assert!(joined == batch, "a wrong join")).is_some()
    })
}

/// The same, after `damage` has changed the records and trailers of the copies.
fn is_joined<const N: usize>(value: &[u8], damage: impl FnOnce([&mut [u8]; N])) -> bool {
    let batch = batch_with(value);
    let mut copies = [(); N].map(|()| stored(&batch));
    damage(copies.each_mut().map(|it| &mut it[BatchHeader::SIZE..]));
    are_joined(&batch, copies)
}

/// Each byte is garbage in the copy that `side` names, if it names one.
fn garbled(
    batch: &Batch,
    rng: &mut StdRng,
    mut side: impl FnMut(&mut StdRng, usize) -> Option<bool>,
) -> [Vec<u8>; 2] {
    let mut copies = [(); 2].map(|()| stored(batch));
    for at in 0..copies[0].len() {
        if let Some(side) = side(rng, at) {
            copies[usize::from(side)][at] ^= rng.random_range(1..=u8::MAX);
        }
    }
    copies
}

#[test]
fn a_solution_is_given_only_if_it_is_the_only_one() {
    assert_eq!(solve([0b0011, 0b0110, 0b1000].into_iter(), 0b1101), Some(0b111));
    assert_eq!(solve([0b0011, 0b0110, 0b1000].into_iter(), 0b0001), None);
    assert_eq!(solve([0b0011, 0b0110, 0b0101].into_iter(), 0b0011), None);
}

/// The header and the checks are struck like any other bytes.
#[test]
fn every_sector_may_be_garbage_in_one_copy_or_the_other() {
    for seed in 0..100 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let batch = batch_with(&noise(seed, rng.random_range(0..20_000)));
        let (shift, sides) = (rng.random_range(0..SECTOR), rng.random::<u64>());
        let copies = garbled(&batch, rng, |_, at| Some(sides >> ((at + shift) / SECTOR) & 1 == 1));
        assert!(are_joined(&batch, copies), "seed {seed}");
    }
}

#[test]
fn each_piece_may_have_as_many_wrong_bytes_as_there_are_unknowns() {
    for seed in 0..100 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let damage = |bodies: [&mut [u8]; 2]| {
            for piece in 0..4 {
                for at in sample(rng, PIECE_SIZE, MAX_UNKNOWNS) {
                    let (side, bits) = (rng.random_range(0..2), rng.random_range(1..=u8::MAX));
                    bodies[side][piece * PIECE_SIZE + at] ^= bits;
                }
            }
        };
        assert!(is_joined(&noise(seed, 4 * PIECE_SIZE), damage), "seed {seed}");
    }
}

/// Each byte is then one unknown bit, and the checks have a third of a bit for each.
#[test]
fn copies_that_take_turns_at_every_byte_are_refused() {
    let batch = batch_with(&noise(0, 2000));
    let side = |rng: &mut StdRng, at| (at >= BatchHeader::SIZE).then(|| rng.random());
    assert!(!are_joined(&batch, garbled(&batch, &mut StdRng::seed_from_u64(0), side)));
}

#[test]
fn damage_to_the_length_in_both_headers_does_not_hide_the_checks() {
    let batch = batch_with(&noise(0, 70_000));
    let bits = (0..32).map(|bit| (BatchHeader::BODY_LEN.start + bit / 8, 1 << (bit % 8)));
    for (one, other) in bits.clone().flat_map(|one| bits.clone().map(move |other| (one, other))) {
        let copies = [one, other].map(|(at, bit)| apply(&stored(&batch), &[(at, bit)], |_| true));
        assert_eq!(are_joined(&batch, copies), one != other, "{one:?} {other:?}");
    }
    for seam in 0..BatchHeader::SIZE {
        let side = |_: &mut StdRng, at| (at < SECTOR).then_some(at < seam);
        let copies = garbled(&batch, &mut StdRng::seed_from_u64(0), side);
        assert!(are_joined(&batch, copies), "{seam}");
    }
}

/// Batches from segments of version 3 look like this too.
#[test]
fn without_their_checks_copies_are_joined_only_across_zeros() {
    let batch = batch_with(&noise(0, 5000));
    for kept in [0, 5, CHECK_SIZE, 3 * CHECK_SIZE + 7] {
        let mut copies = [(); 2].map(|()| stored(&batch)[..batch.bytes().len() + kept].to_vec());
        copies[0][..SECTOR].fill(0);
        copies[1][SECTOR..4000].fill(0);
        assert!(are_joined(&batch, copies.clone()), "{kept}");
        copies[0][2000] = !copies[0][2000];
        assert!(!are_joined(&batch, copies), "{kept}");
    }
}

/// A lost write leaves what the file held before, which may be a batch that lay just so.
#[test]
fn a_piece_of_another_batch_is_not_taken_for_having_its_own_check() {
    let (batch, older) = (batch_with(&noise(0, 5000)), batch_with(&noise(1, 5000)));
    let mut copies = [(); 2].map(|()| stored(&batch));
    copies[0][2 * SECTOR..].copy_from_slice(&stored(&older)[2 * SECTOR..]);
    flip(&mut copies[1], [200]);
    assert!(are_joined(&batch, copies));
}

#[test]
fn a_copy_of_something_else_does_not_keep_two_others_apart() {
    let damage = |[one, other, third]: [&mut [u8]; 3]| {
        flip(one, 100..300);
        flip(other, 300..500);
        third.copy_from_slice(&noise(1, third.len()));
    };
    assert!(is_joined(&noise(0, 1000), damage));
}

#[test]
fn three_copies_are_joined_where_no_two_would_do() {
    for seed in 0..20 {
        let batch = batch_with(&noise(seed, 1000));
        let mut copies = [(); 3].map(|()| stored(&batch));
        for (index, copy) in copies.iter_mut().enumerate() {
            for start in (0..3).filter(|spared| *spared != index).map(|it| 100 + 40 * it) {
                copy[start..][..20].copy_from_slice(&noise((start + index) as u64 + seed, 20));
            }
        }
        assert!(!are_joined(&batch, [copies[0].clone(), copies[1].clone()]), "seed {seed}");
        assert!(are_joined(&batch, copies), "seed {seed}");
    }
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
fn three_copies_with_garbage_and_flips_are_joined_in_any_order() {
    for first_byte in [0, 255] {
        let mut value = noise(0, 1000);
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
