//! The disk log against a plain list, and against torn and damaged files.

use std::fs;
use std::path::{Path, PathBuf};

use abreast_log::{
    Batch, DiskError, Epoch, Log, Mark, Point, Position, RecordBuilder, Write, Writer,
};
use proptest::prelude::*;

const BLOCK: usize = 4096;
const SMALL_SEGMENTS: u64 = 24 << 10;

/// A batch of two records that follows `end`.
fn batch_after(end: Mark, epoch: Epoch, size: usize) -> Batch {
    let mut record = RecordBuilder::default();
    record.push(Write::Object { key: b"k", field: b"", value: Some(&vec![7; size / 2]) });
    let end = Mark { position: end.position + 2, epoch, ..end };
    Batch::new([record.record(); 2], end, Point::Plain)
}

fn read_all(log: &Log) -> Vec<Batch> {
    let mut all = Vec::<Batch>::new();
    loop {
        let more = log.read(all.last().map_or(log.history().start, Batch::end).position).unwrap();
        if more.is_empty() {
            return all;
        }
        all.extend(more);
    }
}

/// Writes `count` groups of two blocks each.
fn fill(dir: &Path, segment_bytes: u64, count: usize) {
    append(&mut Writer::open(dir, segment_bytes).unwrap(), count);
}

fn append(writer: &mut Writer, count: usize) {
    for _ in 0..count {
        writer.append(&[batch_after(writer.end(), Epoch(1), 6000)]).unwrap();
    }
}

fn files(dir: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(dir).unwrap().map(|e| e.unwrap().path()).collect();
    paths.sort();
    paths
}

fn flip(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_torn_last_group_is_dropped_whichever_block_was_lost() {
    for block in [5, 6] {
        let dir = tempfile::tempdir().unwrap();
        fill(dir.path(), 1 << 20, 3);
        flip(&files(dir.path())[0], block * BLOCK + 9);
        assert_eq!(Writer::open(dir.path(), 1 << 20).unwrap().end().position, Position(4));
        fill(dir.path(), 1 << 20, 2);
        assert_eq!(read_all(Writer::open(dir.path(), 1 << 20).unwrap().log()).len(), 4);
    }
}

#[test]
fn damage_before_the_last_group_is_reported_on_opening() {
    for (segment, block) in (0..7).map(|block| (0, block)).chain((0..5).map(|block| (1, block))) {
        let dir = tempfile::tempdir().unwrap();
        fill(dir.path(), SMALL_SEGMENTS, 6);
        flip(&files(dir.path())[segment], block * BLOCK + 9);
        let opened = Writer::open(dir.path(), SMALL_SEGMENTS);
        assert!(matches!(opened, Err(DiskError::Damaged { .. })), "{segment} {block}");
    }
}

#[test]
fn the_log_behind_the_checkpoint_is_checked_only_when_it_is_read() {
    let dir = tempfile::tempdir().unwrap();
    // Three segments, of six records each.
    fill(dir.path(), SMALL_SEGMENTS, 9);
    flip(&files(dir.path())[1], 2 * BLOCK);
    let open = |checkpoint| {
        Writer::open_after(&abreast_vfs::real(), dir.path(), SMALL_SEGMENTS, Position(checkpoint))
    };
    assert!(matches!(open(10), Err(DiskError::Damaged { .. })));
    let writer = open(12).unwrap();
    assert!(matches!(writer.log().read(Position(8)), Err(DiskError::Damaged { .. })));
    // Opening has copied the last of these three batches to a new segment.
    assert_eq!([12, 16].map(|after| writer.log().read(Position(after)).unwrap().len()), [2, 1]);
}

#[test]
fn a_missing_segment_is_damage() {
    let dir = tempfile::tempdir().unwrap();
    fill(dir.path(), SMALL_SEGMENTS, 9);
    fs::remove_file(&files(dir.path())[1]).unwrap();
    assert!(matches!(Writer::open(dir.path(), SMALL_SEGMENTS), Err(DiskError::Damaged { .. })));
}

#[test]
fn damage_after_opening_is_never_served() {
    let dir = tempfile::tempdir().unwrap();
    // Opening moves the fourth group to a new segment, so the third is the last of this one.
    fill(dir.path(), 1 << 20, 4);
    let writer = Writer::open(dir.path(), 1 << 20).unwrap();
    flip(&files(dir.path())[0], 6 * BLOCK);
    assert!(matches!(writer.log().read(Position(2)), Err(DiskError::Damaged { .. })));
}

#[test]
fn a_writer_that_has_failed_stays_failed() {
    let dir = tempfile::tempdir().unwrap();
    let log_dir = dir.path().join("log");
    let mut writer = Writer::open(&log_dir, SMALL_SEGMENTS).unwrap();
    append(&mut writer, 3);
    let next = [batch_after(writer.end(), Epoch(1), 10)];
    fs::remove_dir_all(&log_dir).unwrap();
    assert!(writer.append(&next).is_err());
    fs::create_dir(&log_dir).unwrap();
    assert!(writer.append(&next).is_err());
    // Another thread may not have heard yet, and bring what comes after the batch that failed.
    assert!(writer.append(&[batch_after(next[0].end(), Epoch(1), 10)]).is_err());
}

#[derive(Clone, Debug)]
enum Step {
    Append(Vec<usize>),
    NextEpoch,
    Cut(prop::sample::Index),
    Trim(prop::sample::Index),
    Reset(u64),
    Reopen(prop::sample::Index),
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        10 => prop::collection::vec(0..9000_usize, 1..4).prop_map(Step::Append),
        2 => Just(Step::NextEpoch),
        2 => any::<prop::sample::Index>().prop_map(Step::Cut),
        2 => any::<prop::sample::Index>().prop_map(Step::Trim),
        1 => (0..20_u64).prop_map(Step::Reset),
        3 => any::<prop::sample::Index>().prop_map(Step::Reopen),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// Cuts and resets bring positions round again in reused files, where stale groups lie in wait.
    #[test]
    fn the_log_behaves_as_a_list(steps in prop::collection::vec(step(), 1..50)) {
        let dir = tempfile::tempdir().unwrap();
        let mut writer = Writer::open(dir.path(), SMALL_SEGMENTS).unwrap();
        let (mut start, mut list, mut epoch) = (Mark::default(), Vec::<Batch>::new(), Epoch(1));
        for step in steps {
            let ends: Vec<Mark> = [start].into_iter().chain(list.iter().map(Batch::end)).collect();
            match step {
                Step::Append(sizes) => {
                    for size in sizes {
                        list.push(batch_after(list.last().map_or(start, Batch::end), epoch, size));
                    }
                    writer.append(&list[ends.len() - 1..]).unwrap();
                }
                Step::NextEpoch => epoch = epoch.next(),
                Step::Cut(at) => {
                    writer.cut(at.get(&ends).position).unwrap();
                    list.truncate(at.index(ends.len()));
                }
                Step::Trim(at) => {
                    writer.log().trim(at.get(&ends).position, Position::MAX, u64::MAX).unwrap();
                    start = writer.log().history().start;
                    prop_assert!(start.position <= at.get(&ends).position);
                    list.retain(|batch| batch.end().position > start.position);
                }
                Step::Reset(position) => {
                    start = Mark { position: Position(position), epoch, ..start };
                    writer.reset(start).unwrap();
                    list.clear();
                }
                Step::Reopen(at) => {
                    let checkpoint = at.get(&ends).position;
                    writer = Writer::open_after(&abreast_vfs::real(), dir.path(), SMALL_SEGMENTS, checkpoint).unwrap();
                }
            }
            let history = writer.log().history();
            prop_assert_eq!(&read_all(writer.log()), &list);
            prop_assert_eq!((history.start, history.end), (start, list.last().map_or(start, Batch::end)));
            for batch in &list {
                prop_assert_eq!(history.epoch_at(batch.header().first()), Some(batch.end().epoch));
            }
        }
    }
}
