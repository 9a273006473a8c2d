//! Segments of version 3, which have no trailers.
//!
//! Release 0.2 wrote the one in `data/version-3`, as a backup that was then killed. Its client had
//! set each `key-N`, for N from 4 to 63, to `N,` repeated 40 N² times. It has packed and plain
//! batches, and groups of one and of many.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use abreast_log::{Batch, DiskError, Finds, Mark, Outline, Point, Position, Record, Write, Writer};
use abreast_vfs::sim::{SimDisk, crash_during_recovery};
use abreast_vfs::{Open, Vfs};
use xxhash_rust::xxh3::xxh3_64;

const OLD: &[u8] = include_bytes!("data/version-3/00000000000000000005.log");
const DIR: &str = "/log";
const PATH: &str = "/log/00000000000000000005.log";
const START: Position = Position(4);
const BLOCK: usize = 4096;

fn disk_with(segment: &[u8]) -> SimDisk {
    let disk = SimDisk::new(0);
    let vfs = disk.vfs();
    vfs.ensure_dir(DIR.as_ref()).unwrap();
    let file = vfs.open(PATH.as_ref(), Open::Write).unwrap();
    file.write_all_at(segment, 0).and_then(|()| file.sync()).unwrap();
    vfs.sync_dir(DIR.as_ref()).unwrap();
    disk
}

fn open(vfs: &Arc<dyn Vfs>) -> Result<Writer, DiskError> {
    Writer::open_after(vfs, DIR.as_ref(), 1 << 20, Position::ZERO)
}

fn read_all(writer: &Writer) -> Result<Vec<Batch>, DiskError> {
    let mut all = Vec::<Batch>::new();
    loop {
        match writer.log().read(all.last().map_or(START, |it| it.end().position))? {
            more if more.is_empty() => return Ok(all),
            more => all.extend(more),
        }
    }
}

fn old_batches() -> Vec<Batch> {
    read_all(&open(&disk_with(OLD).vfs()).unwrap()).unwrap()
}

fn tick_after(end: Mark) -> Batch {
    Batch::new([Record::default()], Mark { position: end.position.next(), ..end }, Point::Plain)
}

fn version(segment: &[u8]) -> u8 {
    segment[16]
}

#[test]
fn an_old_segment_opens_with_every_write() {
    assert_eq!(version(OLD), 3);
    let (batches, mut values) = (old_batches(), BTreeMap::new());
    for write in batches.iter().flat_map(Batch::records).flat_map(|(_, record)| record.writes()) {
        if let Write::Object { key, value: Some(value), .. } = write {
            values.entry(key).or_insert_with(Vec::new).push(value);
        }
    }
    for number in 4..64 {
        // Long strings are stored in pieces, and have a header besides.
        let (text, stored) = (format!("{number},"), &values[format!("key-{number}").as_bytes()]);
        let is_text = |byte: &&u8| text.as_bytes().contains(byte);
        let size = stored.iter().flat_map(|value| value.iter().filter(is_text)).count();
        let expected = 40 * number * number * text.len();
        assert!((expected..expected + 8).contains(&size), "key-{number} has {size} bytes");
    }
    assert!(batches.iter().any(|batch| batch.header().is_packed()));
    assert!(batches.iter().all(|batch| batch.events().next().is_none()));
}

/// With all its groups, with one, and with none.
#[test]
fn a_log_goes_on_from_an_old_segment_in_a_new_one_through_any_crash() {
    for size in [OLD.len(), 2 * BLOCK, BLOCK] {
        let old = read_all(&open(&disk_with(&OLD[..size]).vfs()).unwrap()).unwrap();
        assert_eq!(old.is_empty(), size == BLOCK);
        crash_during_recovery(&disk_with(&OLD[..size]), &old.len(), |vfs, confirmed| {
            let mut writer = open(vfs)?;
            let found = read_all(&writer)?;
            assert!(found.starts_with(&old) && found.len() >= *confirmed);
            writer.append(&[tick_after(writer.end())])?;
            *confirmed = found.len() + 1;
            let mut names = vfs.list(DIR.as_ref())?;
            names.retain(|name| name.ends_with(".log"));
            let last = vfs.read(&Path::new(DIR).join(&names[names.len() - 1]))?;
            let first = vfs.read(PATH.as_ref())?;
            assert!(version(&last) == 4 && (version(&first) == 4 || first == OLD[..size]));
            Ok(())
        });
    }
}

#[test]
fn a_later_version_is_refused_and_left_alone() {
    let mut segment = OLD.to_vec();
    segment[16] = 5;
    let checksum = xxh3_64(&segment[8..BLOCK]);
    segment[..8].copy_from_slice(&checksum.to_le_bytes());
    let vfs = disk_with(&segment).vfs();
    let salvaged = Writer::salvage(&vfs, DIR.as_ref(), 1 << 20, Mark::default());
    assert!(matches!(salvaged, Err(DiskError::Version(5))));
    assert!(vfs.read(PATH.as_ref()).unwrap() == segment);
}

fn search(segment: &[u8], outline: &Outline) -> Finds {
    Finds::search(&*disk_with(segment).vfs(), &[DIR.into()], outline, START).unwrap()
}

#[test]
fn an_old_segment_that_has_lost_its_header_still_gives_all_its_batches() {
    let mut segment = OLD.to_vec();
    segment[..BLOCK].fill(0);
    let (outline, _) = Outline::read(&*disk_with(&segment).vfs(), DIR.as_ref(), START).unwrap();
    let finds = search(&segment, &outline);
    let found: Vec<_> = finds.read(&outline, (START, Position::MAX)).map(Result::unwrap).collect();
    assert!(found == old_batches());
}

/// Our copy has lost its header and first records, and theirs the records after those.
#[test]
fn old_copies_are_joined_across_zeros_and_with_a_new_copy_across_any_damage() {
    let batches = old_batches();
    let outline = Outline::of(batches.iter().map(Batch::end));
    let new = {
        let vfs = disk_with(&OLD[..BLOCK]).vfs();
        open(&vfs).unwrap().append(&batches).unwrap();
        vfs.read(PATH.as_ref()).unwrap()
    };
    for batch in batches.iter().filter(|batch| batch.header().is_packed()) {
        let damaged = |segment: &[u8], part: std::ops::Range<usize>, fill| {
            let at = segment.windows(88).position(|it| batch.bytes().starts_with(it)).unwrap();
            let mut segment = segment.to_vec();
            segment[at..][part].fill(fill);
            search(&segment, &outline)
        };
        for (theirs, fill) in [(OLD, 0), (&new[..], 0x55)] {
            let (mut ours, theirs) = (damaged(OLD, 0..100, fill), damaged(theirs, 100..120, fill));
            let gaps = ours.gaps(START, outline.end().1);
            let joins = theirs.read_damaged(&gaps).map(|it| ours.join(&outline, it?));
            let joined: Vec<_> = joins.flat_map(Result::unwrap).collect();
            assert!(joined == [batch.clone()], "{:?} {fill}", batch.header());
        }
    }
}
