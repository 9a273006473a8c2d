//! Seeded damage to segments and batches. The reader may refuse, but may not crash or invent.

use std::fs;
use std::path::Path;

use abreast_log::{
    Batch, BatchHeader, DiskError, Epoch, Finds, Log, Mark, Outline, Point, Position,
    RecordBuilder, Write, Writer,
};
use abreast_vfs::Open;
use abreast_vfs::sim::SimDisk;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use xxhash_rust::xxh3::xxh3_64;

const BLOCK: usize = 4096;
const SEGMENT_BYTES: u64 = 32 << 10;
const FIRST_SEGMENT: &str = "/00000000000000000001.log";

/// A batch of one record.
fn batch_after(end: Mark, rng: &mut StdRng) -> Batch {
    let mut value = vec![0; rng.random_range(0..6000)];
    rng.fill(&mut value[..]);
    let mut record = RecordBuilder::default();
    record.push(Write::Object { key: b"k", field: b"", value: Some(&value) });
    let end = Mark { position: end.position.next(), epoch: Epoch(1), ..end };
    Batch::new([record.record()], end, Point::Plain)
}

/// Where damage falls. Most of a file is zeroes that have been written ahead.
#[derive(Clone, Copy)]
enum Aim {
    UsedPart,
    Anywhere,
}

/// What disks and people do to files.
fn damage(bytes: &mut Vec<u8>, aim: Aim, rng: &mut StdRng) {
    if bytes.len() < BLOCK {
        return bytes.push(rng.random());
    }
    let used = bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0);
    let span = match aim {
        Aim::UsedPart => (used + 2 * BLOCK).min(bytes.len()),
        Aim::Anywhere => bytes.len(),
    };
    let at = rng.random_range(0..span);
    let [block, other] = [(); 2].map(|()| rng.random_range(0..span / BLOCK) * BLOCK);
    match rng.random_range(0..8) {
        0 => bytes[at] ^= 1 << rng.random_range(0..8),
        1 => bytes[block + rng.random_range(0..100)] = rng.random(),
        2 => bytes[block..block + BLOCK].fill(0),
        3 => rng.fill(&mut bytes[block..block + 512]),
        4 => bytes.copy_within(other..other + BLOCK, block),
        5 => bytes.truncate(at),
        6 => bytes.truncate(block),
        _ => bytes.extend_from_within(..at),
    }
}

fn damage_a_segment(dir: &Path, aim: Aim, rng: &mut StdRng) {
    let mut paths: Vec<_> = fs::read_dir(dir).unwrap().map(|e| e.unwrap().path()).collect();
    paths.retain(|path| path.extension().is_some_and(|end| end == "log"));
    paths.sort();
    let path = paths.choose(rng).unwrap();
    let mut bytes = fs::read(path).unwrap();
    damage(&mut bytes, aim, rng);
    fs::write(path, bytes).unwrap();
}

/// Reads as far as it can, checking each batch against what was written.
fn read_back(log: &Log, written: &[Batch]) -> Result<(), DiskError> {
    let mut after = log.history().start.position;
    while after < log.history().end.position {
        let batches = log.read(after)?;
        assert!(batches == written[after.0 as usize..][..batches.len()], "after {after}");
        after = batches.last().expect("the log has more").end().position;
    }
    Ok(())
}

/// Damages 400 logs, and returns how many were refused.
fn damage_logs(aim: Aim) -> usize {
    let mut refused = 0;
    for seed in 0..400 {
        println!("seed {seed}");
        let (dir, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(seed));
        let mut writer = Writer::open(dir.path(), SEGMENT_BYTES).unwrap();
        let mut written = Vec::new();
        for _ in 0..rng.random_range(1..12) {
            written.push(batch_after(writer.end(), &mut rng));
            writer.append(&written[written.len() - 1..]).unwrap();
        }
        (0..rng.random_range(1..4)).for_each(|_| damage_a_segment(dir.path(), aim, &mut rng));
        let _ = read_back(writer.log(), &written);
        drop(writer);
        match Writer::open(dir.path(), SEGMENT_BYTES) {
            // What it accepts on opening, it can read and add to.
            Ok(mut writer) => {
                written.truncate(writer.end().position.0 as usize);
                written.push(batch_after(writer.end(), &mut rng));
                writer.append(&written[written.len() - 1..]).unwrap();
                read_back(writer.log(), &written).unwrap();
            }
            // A node sets a damaged log aside and goes on. Any other error would keep it down.
            Err(DiskError::Damaged { .. }) => refused += 1,
            Err(error) => panic!("{error}"),
        }
    }
    refused
}

#[test]
fn a_damaged_log_gives_what_was_written_or_an_error() {
    let refused = damage_logs(Aim::UsedPart);
    assert!((50..350).contains(&refused), "{refused}");
}

#[test]
fn so_does_one_that_is_damaged_far_beyond_its_end() {
    assert!(damage_logs(Aim::Anywhere) > 0);
}

/// The segment that a log makes of `batches`, in groups of random sizes.
fn segment_of(batches: &[Batch], rng: &mut StdRng) -> Vec<u8> {
    let vfs = SimDisk::new(rng.random()).vfs();
    let mut writer = Writer::open_after(&vfs, "/".as_ref(), 1 << 20, Position::ZERO).unwrap();
    batches.chunk_by(|_, _| rng.random()).for_each(|group| writer.append(group).unwrap());
    let mut bytes = vfs.read(FIRST_SEGMENT.as_ref()).unwrap();
    bytes.truncate(
        bytes.iter().rposition(|byte| *byte != 0).unwrap().next_multiple_of(BLOCK) + BLOCK,
    );
    bytes
}

/// What the first of `segments` finds of `written`, with the others' help, and how much of it by joins.
fn search(segments: &[Vec<u8>], written: &[Batch]) -> (Vec<Batch>, usize) {
    let (outline, all) =
        (Outline::of(written.iter().map(Batch::end)), (Position::ZERO, Position::MAX));
    let mut finds = segments.iter().map(|bytes| {
        let vfs = SimDisk::new(0).vfs();
        vfs.open(FIRST_SEGMENT.as_ref(), Open::Write).unwrap().write_all_at(bytes, 0).unwrap();
        Finds::search(&*vfs, &["/".into()], &outline, Position::ZERO).unwrap()
    });
    let (mut ours, mut joins) = (finds.next().unwrap(), 0);
    let mut found: Vec<_> = ours.read(&outline, all).map(Result::unwrap).collect();
    for theirs in finds {
        found.extend(theirs.read(&outline, all).map(Result::unwrap).filter(|it| ours.note(it)));
        for remnant in theirs.read_damaged(&ours.gaps(Position::ZERO, outline.end().1)) {
            let joined = ours.join(&outline, remnant.unwrap()).unwrap();
            joins += joined.len();
            found.extend(joined);
        }
    }
    found.sort_by_key(|batch| batch.end().position);
    (found, joins)
}

fn some_batches(rng: &mut StdRng) -> Vec<Batch> {
    let first = batch_after(Mark::default(), rng);
    std::iter::successors(Some(first), |last| Some(batch_after(last.end(), rng))).take(6).collect()
}

#[test]
fn a_search_of_damaged_logs_finds_only_what_was_written() {
    let mut joins = 0;
    for seed in 0..1000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let written = some_batches(rng);
        let mut segments: Vec<_> = (0..2 + seed % 2).map(|_| segment_of(&written, rng)).collect();
        for bytes in &mut segments {
            (0..rng.random_range(1..12)).for_each(|_| damage(bytes, Aim::UsedPart, rng));
        }
        let (found, joined) = search(&segments, &written);
        assert!(found.iter().all(|batch| written.contains(batch)), "seed {seed}");
        joins += joined;
    }
    assert!(joins > 100, "{joins}");
}

/// The two logs lie alike, and no byte is struck in both. Headers, checks and padding are not spared.
#[test]
fn logs_that_are_damaged_in_different_places_lose_nothing() {
    for seed in 0..300 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let written = some_batches(rng);
        let sound = segment_of(&written, rng);
        let (mut segments, mut at) =
            ([sound.clone(), sound.clone()], rng.random_range(0..2 * BLOCK));
        while at < sound.len() {
            let size = *[1, 4, 64, 512, BLOCK].choose(rng).unwrap();
            let part = &mut segments[rng.random_range(0..2)][at..sound.len().min(at + size)];
            match rng.random_range(0..3) {
                0 => part.fill(0),
                1 => part.fill(rng.random()),
                _ => rng.fill(part),
            }
            at += size + rng.random_range(0..1000);
        }
        let (found, _) = search(&segments, &written);
        assert!(found == written, "seed {seed}: {} found", found.len());
    }
}

#[test]
fn an_altered_batch_is_refused_and_a_forged_header_does_no_harm() {
    let mut rng = StdRng::seed_from_u64(0);
    for _ in 0..20_000 {
        let mut bytes = batch_after(Mark::default(), &mut rng).bytes().to_vec();
        let end = if rng.random() { BatchHeader::SIZE } else { bytes.len() };
        bytes[rng.random_range(0..end)] ^= rng.random_range(1..=255);
        assert!(Batch::decode_all(bytes.clone().into()).is_err());

        let checksum = xxh3_64(&bytes[4..BatchHeader::SIZE]) as u32;
        bytes[..4].copy_from_slice(&checksum.to_le_bytes());
        for batch in Batch::decode_all(bytes.into()).unwrap_or_default() {
            assert!(batch.header().first() <= batch.end().position);
        }
    }
}
