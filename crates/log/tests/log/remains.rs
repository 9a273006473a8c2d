//! What is taken from damaged segments: all that is sound of a log, and nothing that was cut from it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use abreast_log::{
    Batch, Ending, Epoch, EpochId, Finds, Mark, Outline, Point, Position, RecordBuilder, Write,
    Writer,
};
use abreast_vfs::sim::SimDisk;
use abreast_vfs::{Open, Vfs};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const DIR: &str = "/log";
const BLOCK: u64 = 4096;
/// The checks behind a small batch: of its header, and of its one piece.
const TRAILER: u64 = 32;

fn batch(epoch: u64, position: u64) -> Batch {
    let mut record = RecordBuilder::default();
    record.push(Write::Object { key: b"k", field: b"", value: Some(&[epoch as u8; 100]) });
    let (epoch, epoch_id) = (Epoch(epoch), EpochId(epoch + 100));
    let end = Mark { position: Position(position), epoch, epoch_id, ..Mark::default() };
    Batch::new([record.record()], end, Point::Plain)
}

fn open(vfs: &Arc<dyn Vfs>) -> Writer {
    Writer::open_after(vfs, DIR.as_ref(), 1 << 20, Position::ZERO).unwrap()
}

/// Each takes a block of its own.
fn append(writer: &mut Writer, epoch: u64, positions: impl Iterator<Item = u64>) {
    positions.for_each(|position| writer.append(&[batch(epoch, position)]).unwrap());
}

fn segment(first: u64) -> PathBuf {
    Path::new(DIR).join(format!("{first:020}.log"))
}

fn overwrite(vfs: &Arc<dyn Vfs>, first: u64, offset: u64, bytes: &[u8]) {
    vfs.open(&segment(first), Open::Write).unwrap().write_all_at(bytes, offset).unwrap();
}

fn outline(vfs: &Arc<dyn Vfs>) -> (Outline, bool) {
    let (outline, ending) = Outline::read(&**vfs, DIR.as_ref(), Position::ZERO).unwrap();
    (outline, ending != Ending::Unread)
}

/// The epoch and the position of each batch.
fn found(vfs: &Arc<dyn Vfs>, outline: &Outline) -> Vec<(u64, u64)> {
    let finds = Finds::search(&**vfs, &[DIR.into()], outline, Position::ZERO).unwrap();
    let ends = finds.read(outline, (Position::ZERO, Position::MAX)).map(|it| it.unwrap().end());
    ends.map(|end| (end.epoch.0, end.position.0)).collect()
}

#[test]
fn a_damaged_byte_costs_at_most_its_own_batch() {
    let size = batch(1, 1).bytes().len() as u64 + TRAILER;
    for offset in (0..100).chain(BLOCK..BLOCK + 32 + 3 * size) {
        let vfs = SimDisk::new(0).vfs();
        let mut writer = open(&vfs);
        writer.append(&[1, 2, 3].map(|position| batch(1, position))).unwrap();
        append(&mut writer, 1, 4..=5);
        overwrite(&vfs, 1, offset, &[!vfs.read(&segment(1)).unwrap()[offset as usize]]);
        let (outline, is_complete) = outline(&vfs);
        let is_salt = (20..28).contains(&offset);
        assert_eq!((outline.end(), is_complete), ((Epoch(1), Position(5)), !is_salt), "{offset}");
        let in_batch =
            offset.checked_sub(BLOCK + 32).filter(|within| within % size < size - TRAILER);
        let struck = in_batch.map(|within| within / size + 1);
        let sound: Vec<_> = (1..=5).filter(|at| Some(*at) != struck).map(|at| (1, at)).collect();
        assert_eq!(found(&vfs, &outline), sound, "{offset}");
    }
}

#[test]
fn an_end_that_cannot_be_read_is_not_taken_for_the_end() {
    for (block, end, is_complete) in [(0, 5, false), (3, 5, true), (5, 4, false), (6, 5, false)] {
        let disk = SimDisk::new(0);
        append(&mut open(&disk.vfs()), 1, 1..=5);
        disk.spoil(&segment(1), block * BLOCK);
        let (outline, found) = outline(&disk.vfs());
        assert_eq!((outline.end().1.0, found), (end, is_complete), "{block}");
    }
}

/// Epoch 1 has 1 to 9, and is cut after 3. Epoch 2 has 4 to 7, with a new segment from 6.
fn cut_log() -> Arc<dyn Vfs> {
    let vfs = SimDisk::new(0).vfs();
    let mut writer = open(&vfs);
    append(&mut writer, 1, 1..=9);
    writer.cut(Position(3)).unwrap();
    append(&mut writer, 2, 4..=6);
    append(&mut open(&vfs), 2, 7..=7);
    vfs
}

#[test]
fn a_tail_that_was_cut_never_fills_a_hole() {
    let vfs = cut_log();
    overwrite(&vfs, 4, BLOCK, &[0; 2 * BLOCK as usize]);
    assert_eq!(found(&vfs, &outline(&vfs).0), [(1, 1), (1, 2), (1, 3), (2, 6), (2, 7)]);

    // Without the segment that made the cut, only another node can tell where that was.
    vfs.remove_file(&segment(4)).unwrap();
    let (mut ours, _) = outline(&vfs);
    assert_eq!(found(&vfs, &ours), [(2, 6), (2, 7)]);
    let stale =
        Outline::of([batch(1, 9).end(), Mark { epoch_id: EpochId(0), ..batch(2, 10).end() }]);
    ours.learn(&stale);
    assert_eq!(found(&vfs, &ours), [(2, 6), (2, 7)]);
    ours.learn(&open(&cut_log()).log().outline(Position::ZERO));
    assert_eq!(found(&vfs, &ours), [(1, 1), (1, 2), (1, 3), (2, 6), (2, 7)]);
}

#[test]
fn without_its_header_a_segment_is_read_by_the_order_of_its_groups() {
    let vfs = SimDisk::new(0).vfs();
    let mut writer = open(&vfs);
    append(&mut writer, 1, 1..=2);
    append(&mut writer, 2, 3..=3);
    append(&mut writer, 3, 4..=5);
    append(&mut writer, 4, 6..=6);
    overwrite(&vfs, 1, 0, &[0; BLOCK as usize]);
    assert_eq!(found(&vfs, &outline(&vfs).0), [(1, 1), (1, 2), (2, 3), (3, 4), (3, 5)]);

    overwrite(&vfs, 1, 2 * BLOCK, &[0; BLOCK as usize]);
    assert_eq!(found(&vfs, &outline(&vfs).0), [(1, 1), (2, 3), (3, 4), (3, 5)]);

    // So a file that was used before under another name gives nothing.
    vfs.rename(&segment(1), &segment(2)).unwrap();
    assert_eq!(outline(&vfs), (Outline::default(), false));
    let (from_checkpoint, _) = Outline::read(&*vfs, DIR.as_ref(), Position(3)).unwrap();
    assert_eq!(from_checkpoint.end(), (Epoch(3), Position(5)));
}

#[test]
fn without_its_header_a_segment_still_shows_a_leaders_first_record_if_that_is_committed() {
    let vfs = SimDisk::new(0).vfs();
    let mut writer = open(&vfs);
    append(&mut writer, 1, 1..=2);
    append(&mut writer, 2, 3..=4);
    [0, 4 * BLOCK].iter().for_each(|offset| overwrite(&vfs, 1, *offset, &[0; 32]));
    let (floor, forked) = (batch(2, 3).end(), Mark { epoch_id: EpochId(0), ..batch(2, 3).end() });
    for (committed, last) in [(None, (1, 2)), (Some(forked), (1, 2)), (Some(floor), (2, 4))] {
        let read = Outline::read_knowing(&*vfs, DIR.as_ref(), Position::ZERO, committed);
        let mut outline = read.unwrap().0;
        outline.leave_open(Epoch(2));
        assert_eq!(found(&vfs, &outline).pop(), Some(last));
    }
}

#[test]
fn a_cut_holds_though_the_segment_that_made_it_has_lost_its_header() {
    let vfs = SimDisk::new(0).vfs();
    let mut writer = open(&vfs);
    append(&mut writer, 1, 1..=5);
    writer.cut(Position(3)).unwrap();
    overwrite(&vfs, 4, 0, &[0; BLOCK as usize]);
    assert_eq!(found(&vfs, &outline(&vfs).0), [(1, 1), (1, 2), (1, 3)]);
}

#[test]
fn a_last_group_with_a_damaged_header_is_in_the_outline() {
    let vfs = SimDisk::new(0).vfs();
    append(&mut open(&vfs), 1, 1..=3);
    [BLOCK + 150, 3 * BLOCK].iter().for_each(|offset| overwrite(&vfs, 1, *offset, b"rot"));
    assert_eq!(outline(&vfs), (Outline::of([Mark::default(), batch(1, 3).end()]), true));
}

/// It lies in the right place, and follows the log. Only the salt tells it from a damaged one.
#[test]
fn a_group_from_an_earlier_use_of_the_file_is_not_mended() {
    for damage in [0..0, 0..1, 0..8, 8..9, 0..32] {
        let (old, new) = (SimDisk::new(0).vfs(), SimDisk::new(1).vfs());
        append(&mut open(&old), 1, 1..=2);
        append(&mut open(&new), 1, 1..=1);
        let mut group = old.read(&segment(1)).unwrap().split_off(2 * BLOCK as usize);
        group[damage].fill(0xff);
        overwrite(&new, 1, 2 * BLOCK, &group);
        assert_eq!([outline(&new).0.end().1, open(&new).end().position], [Position(1); 2]);
    }
}

/// What the first log finds, once it has joined its damaged batches with the others'.
fn joined(logs: &[Arc<dyn Vfs>]) -> Vec<Batch> {
    let (outline, _) = outline(&logs[0]);
    let search = |vfs: &Arc<dyn Vfs>| {
        Finds::search(&**vfs, &[DIR.into()], &outline, Position::ZERO).unwrap()
    };
    let (mut ours, mut joined) = (search(&logs[0]), Vec::new());
    for theirs in logs[1..].iter().map(search) {
        let gaps = ours.gaps(Position::ZERO, outline.end().1);
        for batch in gaps.iter().flat_map(|gap| theirs.read(&outline, *gap)) {
            ours.note(&batch.unwrap());
        }
        for remnant in theirs.read_damaged(&gaps) {
            joined.extend(ours.join(&outline, remnant.unwrap()).unwrap());
        }
    }
    joined
}

fn flip(vfs: &Arc<dyn Vfs>, offset: u64, bits: u8) {
    overwrite(vfs, 1, offset, &[vfs.read(&segment(1)).unwrap()[offset as usize] ^ bits]);
}

/// One log has four batches in a group, and the other a group for each.
#[test]
fn batches_in_a_row_are_joined_whichever_of_their_headers_are_damaged() {
    let size = batch(1, 1).bytes().len() as u64 + TRAILER;
    for (struck, first) in (0..1 << 8).flat_map(|it| [(it, 0), (it, 1)]) {
        let mut logs = [0, 1].map(|seed| SimDisk::new(seed).vfs());
        let mut writers = logs.each_ref().map(open);
        writers[0].append(&[1, 2, 3, 4].map(|position| batch(1, position))).unwrap();
        append(&mut writers[0], 1, 5..=5);
        append(&mut writers[1], 1, 1..=5);
        let is_struck = |log: u64, index: u64| struck >> (4 * log + index) & 1 == 1;
        for index in 0..4 {
            flip(&logs[0], BLOCK + 32 + index * size + 20, is_struck(0, index).into());
            flip(&logs[1], BLOCK + 32 + index * BLOCK + 40, is_struck(1, index).into());
        }
        logs.swap(0, first);
        let both = (0..4).filter(|index| is_struck(0, *index) && is_struck(1, *index));
        let expected: Vec<_> = both.map(|index| batch(1, index + 1)).collect();
        assert!(joined(&logs) == expected, "{struck:08b} {first}");
    }
}

#[test]
fn copies_are_joined_in_spite_of_damage_that_meets_or_takes_many_turns() {
    let garbage = |places: &mut dyn Iterator<Item = u64>| places.map(|at| (at, 0xa5)).collect();
    let turns =
        |turn: u64, of: usize, count: u64| garbage(&mut (turn..count).step_by(of).map(|it| 3 * it));
    let cases: [Vec<Vec<(u64, u8)>>; 5] = [
        vec![vec![(7, 1)], vec![(7, 4)]],
        vec![garbage(&mut (0..37)), garbage(&mut (37..90))],
        vec![garbage(&mut (37..90)), garbage(&mut (0..37))],
        vec![turns(0, 2, 14), turns(1, 2, 14)],
        // No two of the three would do.
        vec![turns(0, 3, 33), turns(1, 3, 33), turns(2, 3, 33)],
    ];
    for (case, damages) in cases.iter().enumerate() {
        let damaged = |damage: &Vec<(u64, u8)>| {
            let vfs = SimDisk::new(0).vfs();
            append(&mut open(&vfs), 1, 1..=2);
            damage.iter().for_each(|(at, bits)| flip(&vfs, BLOCK + 32 + 88 + at, *bits));
            vfs
        };
        assert!(
            joined(&damages.iter().map(damaged).collect::<Vec<_>>()) == [batch(1, 1)],
            "{case}"
        );
    }
}

/// The batches lie differently in the two.
#[test]
fn two_copies_of_a_batch_that_are_damaged_in_different_bytes_are_joined() {
    let size = batch(1, 1).bytes().len() as u64;
    let bytes = || (0..size).step_by(13);
    for (position, ours, theirs) in (1..=3).flat_map(|position| {
        bytes().flat_map(move |ours| bytes().map(move |theirs| (position, ours, theirs)))
    }) {
        let logs = [0, 1].map(|seed| SimDisk::new(seed).vfs());
        let mut writers = logs.each_ref().map(open);
        writers[0].append(&[1, 2, 3].map(|position| batch(1, position))).unwrap();
        append(&mut writers[0], 1, 4..=4);
        append(&mut writers[1], 1, 1..=4);
        let offsets = [BLOCK + (position - 1) * (size + TRAILER) + ours, position * BLOCK + theirs];
        for (vfs, offset) in logs.iter().zip(offsets.map(|it| it + 32)) {
            overwrite(vfs, 1, offset, &[!vfs.read(&segment(1)).unwrap()[offset as usize]]);
        }
        let expected = Vec::from_iter((ours != theirs).then(|| batch(1, position)));
        assert!(joined(&logs) == expected, "{position} {ours} {theirs}");
    }
}

#[test]
fn a_large_batch_is_joined_in_spite_of_much_damage_unless_it_was_cut_or_torn() {
    let (mut record, mut value) = (RecordBuilder::default(), vec![0; 20 * BLOCK as usize]);
    StdRng::seed_from_u64(0).fill(&mut value[..]);
    record.push(Write::Object { key: b"k", field: b"", value: Some(&value) });
    let large = Batch::new([record.record()], batch(1, 2).end(), Point::Plain);
    // Garbage in turns, and blocks of zeros in turns, from the one with the header on.
    for (count, damage) in [(4, vec![0x55; 1000]), (10, vec![0; BLOCK as usize])] {
        for fate in ["saved", "last of its epoch", "cut", "torn"] {
            let logs = [0, 1].map(|turn| {
                let vfs = SimDisk::new(turn).vfs();
                let mut writer = open(&vfs);
                append(&mut writer, 1, 1..=1);
                writer.append(std::slice::from_ref(&large)).unwrap();
                match fate {
                    "saved" => append(&mut writer, 1, 3..=3),
                    "last of its epoch" => append(&mut writer, 2, 3..=3),
                    "cut" => {
                        writer.cut(Position(1)).unwrap();
                        append(&mut writer, 2, 2..=4);
                    }
                    _ => {}
                }
                for block in (0..count).map(|it| 2 + 2 * it + (1 - turn)) {
                    overwrite(&vfs, 1, block * BLOCK, &damage);
                }
                vfs
            });
            let expected =
                Vec::from_iter((!["cut", "torn"].contains(&fate)).then(|| large.clone()));
            assert!(joined(&logs) == expected, "{count} {fate}");
        }
    }
}

fn batch_with(value: &[u8]) -> Batch {
    let mut record = RecordBuilder::default();
    record.push(Write::Object { key: b"k", field: b"", value: Some(value) });
    Batch::new([record.record()], batch(1, 1).end(), Point::Plain)
}

fn noise(rng: &mut StdRng, size: usize) -> Vec<u8> {
    (0..size).map(|_| rng.random()).collect()
}

/// Of two logs with `first`, whose records `damage` is given to change.
fn joined_after(first: &Batch, damage: impl FnOnce(&mut [Vec<u8>; 2])) -> Vec<Batch> {
    let mut bodies = [(); 2].map(|()| first.bytes()[88..].to_vec());
    damage(&mut bodies);
    joined(&bodies.map(|body| {
        let vfs = SimDisk::new(0).vfs();
        let mut writer = open(&vfs);
        writer.append(std::slice::from_ref(first)).unwrap();
        append(&mut writer, 1, 2..=2);
        overwrite(&vfs, 1, BLOCK + 32 + 88, &body);
        vfs
    }))
}

/// A bit that is wrong in both leaves no right choice.
#[test]
fn copies_with_dozens_of_wrong_bytes_are_joined_unless_one_is_wrong_in_both() {
    for (seed, count) in (0..64).map(|seed| (seed, if seed % 16 == 0 { 40 } else { 26 })) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let first = batch_with(&noise(rng, 1000 + seed as usize));
        let (slot, is_hopeless) = ((first.bytes().len() - 88) / count, seed % 8 == 1);
        let found = joined_after(&first, |bodies| {
            for place in 0..count {
                let at = bodies[0].len() - 1 - place * slot - rng.random_range(0..slot - 1);
                bodies[place % 2][at] ^= rng.random_range(1..0x80);
                if is_hopeless && place == 9 {
                    bodies.iter_mut().for_each(|body| body[at] ^= 0x80);
                }
            }
        });
        assert!(found == Vec::from_iter((!is_hopeless).then_some(first)), "{seed}");
    }
}

#[test]
fn copies_with_wide_garbage_in_many_places_are_joined() {
    type Make = fn(&mut StdRng, usize) -> Vec<u8>;
    let fill: Make = |rng, size| vec![rng.random(); size];
    let text: Make = |rng, size| (0..size).map(|_| rng.random_range(b'a'..=b'z')).collect();
    let cases = [(noise as Make, fill), (noise, text), (text, noise), (text, fill), (noise, noise)];
    for (case, (records, garbage)) in cases.into_iter().enumerate() {
        let rng = &mut StdRng::seed_from_u64(0);
        let first = batch_with(&records(rng, 100 << 10));
        let found = joined_after(&first, |bodies| {
            for at in (0..100).map(|place| place << 10) {
                bodies[rng.random_range(0..2)][at..at + 512].copy_from_slice(&garbage(rng, 512));
            }
        });
        assert!(found == [first], "{case}");
    }
}

/// Flips the top bit of the checksum's fourth lane in `rows` of each copy, as a bad data line would.
/// It gives what each of the two nodes joins.
fn joined_after_flips(first: &Batch, rows: [&[usize]; 2]) -> [Vec<Batch>; 2] {
    [rows, [rows[1], rows[0]]].map(|rows| {
        joined_after(first, |bodies| {
            for (body, rows) in bodies.iter_mut().zip(rows) {
                rows.iter().for_each(|row| body[64 * row + 31] ^= 0x80);
            }
        })
    })
}

/// In these counters, some of the flips cancel. The second case has a row that is struck in both.
#[test]
fn no_wrong_join_is_made_of_many_flips_in_one_lane_of_the_checksum() {
    let counters: String = (317_463..317_663).map(|count| format!("{count},")).collect();
    let mut record = RecordBuilder::default();
    record.push(Write::Object { key: b"album", field: b"", value: Some(counters.as_bytes()) });
    let first = Batch::new([record.record()], batch(1, 1).end(), Point::Plain);
    assert_eq!(first.bytes()[88 + 12..][..7], *b"317463,");
    for (count, in_both) in [(16, None), (21, Some(8))] {
        let even: Vec<_> = (0..count).step_by(2).collect();
        let odd: Vec<_> = (1..count).step_by(2).chain(in_both).collect();
        let expected = Vec::from_iter(in_both.is_none().then(|| first.clone()));
        assert!(
            joined_after_flips(&first, [&even, &odd]).iter().all(|it| *it == expected),
            "{count}"
        );
    }
}

/// The value is made so that flips in rows 1 and 2 cancel in the batch's checksum.
#[test]
fn a_choice_that_passes_only_the_checksum_is_never_taken() {
    // What XXH3 mixes into the low half of that lane in those rows.
    const SECRET: [u32; 2] = [0x4ee6_79cb, 0x7dd0_5a82];
    for (cancels, others) in [(false, 0), (true, 0), (false, 0xff), (true, 0xff)] {
        let mut value = noise(&mut StdRng::seed_from_u64(0), 1000);
        let front = batch_with(&value).bytes().len() - 88 - value.len();
        for (row, secret) in [1, 2].into_iter().zip(SECRET) {
            // With a low half of zero, the high half has no part in the product.
            let word = &mut value[64 * row + 24 - front..][..8];
            word[..4].copy_from_slice(&(secret ^ u32::from(!cancels) << row).to_le_bytes());
            word[7] = 0;
            // If the other flips clear their bits, the wrong choice is also the guess for bad sectors.
            value[64 * (row + 4) + 31 - front] = others;
        }
        let first = batch_with(&value);
        let found = joined_after_flips(&first, [&[1, 5], &[2, 6]]);
        assert!(found.iter().all(|it| *it == [first.clone()]), "{cancels} {others}");
        // With both flips in both copies, only a wrong choice is left.
        let found = joined_after_flips(&first, [&[1, 2, 9], &[1, 2, 10]]);
        assert!(found.iter().all(Vec::is_empty), "{cancels} {others}");
    }
}

/// A log of small segments, with cuts, restarts and reused files, and its records.
fn random_log(rng: &mut StdRng) -> (Arc<dyn Vfs>, Vec<(u64, u64)>) {
    let vfs = SimDisk::new(rng.random()).vfs();
    let open = || Writer::open_after(&vfs, DIR.as_ref(), 5 * BLOCK, Position::ZERO).unwrap();
    let (mut writer, mut records, mut epoch) = (open(), Vec::new(), 1);
    for _ in 0..rng.random_range(1..40) {
        match rng.random_range(0..10) {
            0 => writer = open(),
            1 => epoch += 1,
            2 => {
                records.truncate(records.len().saturating_sub(rng.random_range(0..12)));
                writer.cut(Position(records.len() as u64)).unwrap();
                epoch += 1;
            }
            _ => {
                let first = records.len() as u64 + 1;
                let positions = first..first + rng.random_range(1..4);
                records.extend(positions.clone().map(|at| (epoch, at)));
                writer.append(&positions.map(|at| batch(epoch, at)).collect::<Vec<_>>()).unwrap();
            }
        }
    }
    (vfs, records)
}

#[test]
fn no_damage_brings_back_what_a_log_had_given_up() {
    for seed in 0..500 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (vfs, records) = random_log(rng);
        let (whole, is_complete) = outline(&vfs);
        assert_eq!((&found(&vfs, &whole), is_complete), (&records, true), "{seed}");

        let mut names = vfs.list(DIR.as_ref()).unwrap();
        names.retain(|name| name.ends_with(".log"));
        for _ in 0..rng.random_range(1..6) {
            let first = names[rng.random_range(0..names.len())][..20].parse().unwrap();
            let (block, skip) = (rng.random_range(0..5), rng.random_range(0..200));
            overwrite(&vfs, first, block * BLOCK + skip, &vec![0xff; rng.random_range(1..100)]);
        }
        let found = found(&vfs, &outline(&vfs).0);
        assert!(found.iter().all(|it| records.contains(it)), "{seed}: {found:?} of {records:?}");
    }
}

/// Each batch in the hole may begin in two places, and the choices must not pile up.
#[test]
fn a_batch_is_joined_at_the_end_of_a_long_hole() {
    const LAST: u64 = 240;
    for fill in [0, 0x55] {
        let logs = [0, 1].map(|seed| SimDisk::new(seed).vfs());
        logs.iter().for_each(|vfs| append(&mut open(vfs), 1, 1..=LAST + 1));
        overwrite(&logs[0], 1, BLOCK, &vec![fill; ((LAST - 1) * BLOCK + 150) as usize]);
        flip(&logs[1], LAST * BLOCK + 200, 1);
        assert!(joined(&logs) == [batch(1, LAST)], "{fill}");
    }
}

/// B258. The second log's header has lost its own checksum, its length, or the checksum of its body.
#[test]
fn a_batch_is_joined_behind_a_long_hole_though_no_header_of_it_is_sound() {
    const LAST: u64 = 60;
    const HEADER: u64 = LAST * BLOCK + 32;
    for (fill, damaged) in [0, 0x55].into_iter().flat_map(|fill| [0, 5, 10].map(|at| (fill, at))) {
        let logs = [0, 1].map(|seed| SimDisk::new(seed).vfs());
        logs.iter().for_each(|vfs| append(&mut open(vfs), 1, 1..=LAST + 1));
        overwrite(&logs[0], 1, BLOCK, &vec![fill; ((LAST - 1) * BLOCK + 32) as usize]);
        flip(&logs[0], HEADER + 40, 1);
        flip(&logs[1], HEADER + damaged, 1);
        assert!(joined(&logs) == [batch(1, LAST)], "{fill}, {damaged}");
    }
}
