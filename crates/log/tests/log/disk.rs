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
    // One bit of a batch's header or records, a sector or a block.
    let losses = [(5, 41..42), (6, 9..10), (5, 0..512), (5, 0..BLOCK), (6, 0..BLOCK)];
    for (block, lost) in losses {
        let dir = tempfile::tempdir().unwrap();
        fill(dir.path(), 1 << 20, 3);
        let (path, from) = (&files(dir.path())[0], block * BLOCK + lost.start);
        if lost.len() == 1 {
            flip(path, from);
        } else {
            let mut bytes = fs::read(path).unwrap();
            bytes[from..from + lost.len()].fill(0);
            fs::write(path, bytes).unwrap();
        }
        assert_eq!(Writer::open(dir.path(), 1 << 20).unwrap().end().position, Position(4));
        fill(dir.path(), 1 << 20, 2);
        assert_eq!(read_all(Writer::open(dir.path(), 1 << 20).unwrap().log()).len(), 4);
    }
}

/// The second opening reads the copy that the first has made of the last group.
#[test]
fn a_group_that_is_written_in_parts_comes_back_whole_or_not_at_all() {
    for lost in [None, Some(1 << 20), Some(7 << 20), Some(11 << 20)] {
        let dir = tempfile::tempdir().unwrap();
        let first = batch_after(Mark::default(), Epoch(1), 1000);
        let group = [first.clone(), batch_after(first.end(), Epoch(1), 12 << 20)];
        Writer::open(dir.path(), 64 << 20).unwrap().append(&group).unwrap();
        lost.inspect(|offset| flip(&files(dir.path())[0], *offset));
        for _ in 0..2 {
            let found = read_all(Writer::open(dir.path(), 64 << 20).unwrap().log());
            assert!(if lost.is_some() { found.is_empty() } else { found == group }, "{lost:?}");
        }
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

/// Nine groups of two batches, in three segments and three epochs. Gives the batches.
fn fill_with_pairs(dir: &Path) -> Vec<Batch> {
    let (mut writer, mut list) = (Writer::open(dir, SMALL_SEGMENTS).unwrap(), Vec::new());
    for group in 0..9 {
        let first = batch_after(writer.end(), Epoch(1 + group / 4), 3000);
        let pair = [first.clone(), batch_after(first.end(), first.end().epoch, 3000)];
        writer.append(&pair).unwrap();
        list.extend(pair);
    }
    list
}

fn assert_holds_exactly(log: &Log, list: &[Batch]) {
    let (history, start) = (log.history(), log.history().start);
    let held = &list[start.position.0 as usize / 2..];
    assert_eq!(read_all(log), held);
    assert!(start == Mark::default() || list.iter().any(|batch| batch.end() == start));
    let mut epochs: Vec<_> = held.iter().map(|b| (b.end().epoch, b.header().first())).collect();
    epochs.dedup_by_key(|(epoch, _)| *epoch);
    assert_eq!(history.epochs, epochs);
}

#[test]
fn damage_behind_the_checkpoint_costs_nothing_after_it_wherever_it_lies() {
    let places = (0..3).flat_map(|segment| [0, 1, 3, 5].map(|block| (segment, block)));
    // Without the last header nothing says how far the log went, and the last group looks torn.
    for (segment, block) in places.filter(|place| ![(2, 0), (2, 5)].contains(place)) {
        let spoilt_batches = segment * 6 + if block == 0 { 6 } else { block + 1 };
        for checkpointed in [0, spoilt_batches - 1, spoilt_batches, spoilt_batches + 1, 18] {
            let dir = tempfile::tempdir().unwrap();
            let mut list = fill_with_pairs(dir.path());
            flip(&files(dir.path())[segment], block * BLOCK + 200);
            let checkpoint = list[..checkpointed].last().map_or(Mark::default(), Batch::end);
            let open =
                || Writer::salvage(&abreast_vfs::real(), dir.path(), SMALL_SEGMENTS, checkpoint);
            if (1..spoilt_batches).contains(&checkpointed) {
                assert!(matches!(open(), Err(DiskError::Damaged { .. })));
                continue;
            }
            for _ in 0..3 {
                let mut writer = open().unwrap();
                let log = writer.log().clone();
                let mut after = log.history().start.position;
                while after < writer.end().position {
                    after = match log.read(after) {
                        Ok(batches) => batches[0].end().position,
                        Err(_) if log.pass_damage(after, checkpoint) => {
                            log.history().start.position
                        }
                        Err(error) => panic!("{error}"),
                    };
                }
                let limit = if checkpointed == 0 { spoilt_batches + 1 } else { checkpointed };
                assert!(log.history().start.position <= Position(limit as u64 * 2));
                assert_holds_exactly(&log, &list);
                list.push(batch_after(writer.end(), Epoch(3), 100));
                writer.append(&list[list.len() - 1..]).unwrap();
            }
        }
    }
}

#[test]
fn a_running_log_passes_damage_in_the_segment_of_its_checkpoint() {
    let dir = tempfile::tempdir().unwrap();
    let mut writer = Writer::open(dir.path(), 1 << 20).unwrap();
    append(&mut writer, 5);
    let (log, list) = (writer.log().clone(), read_all(writer.log()));
    flip(&files(dir.path())[0], 4 * BLOCK);
    assert!(log.read(Position::ZERO).is_err() && log.pass_damage(Position::ZERO, list[2].end()));
    assert!(matches!(log.read(Position(2)), Err(DiskError::NotHeld(_))));
    assert!(!log.pass_damage(Position(6), list[2].end()));
    assert_eq!(log.history().start, list[2].end());
    assert_holds_exactly(&log, &list);
    writer.cut(Position(6)).unwrap();
    assert_holds_exactly(&log, &list[..3]);
    writer.reset(list[0].end()).unwrap();
    assert_holds_exactly(&log, &list[..1]);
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
    fs::write(&log_dir, "no folder").unwrap();
    assert!(writer.append(&next).is_err());
    fs::remove_file(&log_dir).unwrap();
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

/// The segment has its header, three groups of two blocks, and then room that was never used.
#[test]
fn a_bad_sector_is_damage_and_never_a_torn_end() {
    for block in 0..10 {
        let (disk, dir) = (abreast_vfs::sim::SimDisk::new(1), Path::new("/log"));
        let open = || Writer::open_after(&disk.vfs(), dir, 1 << 20, Position::ZERO);
        let mut writer = open().unwrap();
        append(&mut writer, 3);
        let path = dir.join(&disk.vfs().list(dir).unwrap()[0]);
        let file = disk.vfs().open(&path, abreast_vfs::Open::Write).unwrap();
        file.allocate(10 * BLOCK as u64).unwrap();
        disk.spoil(&path, (block * BLOCK) as u64);

        let is_damage = |error| matches!(error, DiskError::Damaged { .. });
        assert_eq!(
            writer.log().read(Position::ZERO).is_err_and(is_damage),
            (1..7).contains(&block)
        );
        drop(writer);
        // Nothing says that no fourth group began in the eighth block.
        match block {
            ..8 => assert!(open().is_err_and(is_damage), "block {block}"),
            _ => assert_eq!(open().unwrap().end().position, Position(6)),
        }
    }
}

#[test]
fn a_segment_that_is_cut_short_is_damaged_and_one_that_is_deleted_can_be_trimmed() {
    let dir = tempfile::tempdir().unwrap();
    let mut writer = Writer::open(dir.path(), SMALL_SEGMENTS).unwrap();
    append(&mut writer, 10);
    let (first, log) = (&files(dir.path())[0], writer.log());
    fs::File::options().write(true).open(first).unwrap().set_len(3 * BLOCK as u64 + 10).unwrap();
    assert!(matches!(log.read(Position::ZERO), Err(DiskError::Damaged { .. })));
    fs::remove_file(first).unwrap();
    log.trim(Position(16), Position(16), u64::MAX).unwrap();
    assert_eq!(read_all(log).last().unwrap().end(), writer.end());
}

#[test]
fn deleted_segments_are_written_again_from_the_checkpoint_on() {
    let (dir, vfs, checkpoint) = (tempfile::tempdir().unwrap(), abreast_vfs::real(), Position(10));
    let mut writer = Writer::open(dir.path(), SMALL_SEGMENTS).unwrap();
    append(&mut writer, 10);
    assert!(!writer.log().has_deleted_segment(checkpoint));
    files(dir.path()).iter().for_each(|path| fs::remove_file(path).unwrap());
    append(&mut writer, 1);
    assert!(writer.log().has_deleted_segment(checkpoint));
    writer.put_back_segments(&vfs, checkpoint).unwrap();
    assert!(!writer.log().has_deleted_segment(checkpoint));
    append(&mut writer, 1);
    drop(writer);
    let batches = read_all(Writer::open(dir.path(), SMALL_SEGMENTS).unwrap().log());
    assert!(batches.iter().map(|batch| batch.end().position.0).eq((8..=24).step_by(2)));
}

/// Fails to put the segments back, for want of room.
fn put_back_on_full_disk(writer: &mut Writer, dir: &Path) {
    let full = abreast_vfs::sim::SimDisk::new(1);
    full.vfs().ensure_dir(dir).unwrap();
    full.set_capacity(0);
    let error = writer.put_back_segments(&full.vfs(), Position::ZERO).unwrap_err();
    assert!(abreast_vfs::is_no_room(&error), "{error}");
}

#[test]
fn a_deleted_segment_gives_up_its_room_for_its_copy_and_loses_nothing_if_that_is_taken() {
    let dir = tempfile::tempdir().unwrap();
    let mut writer = Writer::open(dir.path(), SMALL_SEGMENTS).unwrap();
    append(&mut writer, 1);
    fs::remove_file(&files(dir.path())[0]).unwrap();
    put_back_on_full_disk(&mut writer, dir.path());
    let mut open = fs::read_dir("/proc/self/fd").unwrap().flatten();
    assert!(!open.any(|fd| fs::read_link(fd.path()).is_ok_and(|it| it.starts_with(dir.path()))));

    append(&mut writer, 1);
    let ends = |writer: &Writer| {
        Vec::from_iter(read_all(writer.log()).iter().map(|it| it.end().position.0))
    };
    assert_eq!(ends(&writer), [2, 4]);
    writer.put_back_segments(&abreast_vfs::real(), Position::ZERO).unwrap();
    drop(writer);
    assert_eq!(ends(&Writer::open(dir.path(), SMALL_SEGMENTS).unwrap()), [2, 4]);
}

#[test]
fn a_renamed_segment_that_has_no_room_for_a_copy_can_be_given_its_name_back() {
    let dir = tempfile::tempdir().unwrap();
    let mut writer = Writer::open(dir.path(), SMALL_SEGMENTS).unwrap();
    append(&mut writer, 1);
    let (path, rotated) = (files(dir.path()).remove(0), dir.path().join("rotated"));
    fs::rename(&path, &rotated).unwrap();
    put_back_on_full_disk(&mut writer, dir.path());
    fs::rename(&rotated, &path).unwrap();
    assert!(!writer.log().has_deleted_segment(Position::ZERO));
}

#[test]
fn a_new_segment_makes_a_deleted_folder_again_unless_the_one_above_has_been_moved() {
    let root = tempfile::tempdir().unwrap();
    let (home, dir) = (root.path().join("home"), root.path().join("home/log"));
    let mut writer = Writer::open(&dir, SMALL_SEGMENTS).unwrap();
    fs::remove_dir_all(&dir).unwrap();
    append(&mut writer, 10);
    writer.put_back_segments(&abreast_vfs::real(), Position::ZERO).unwrap();
    assert_eq!(Writer::open(&dir, SMALL_SEGMENTS).unwrap().log().history(), writer.log().history());

    fs::rename(&home, root.path().join("moved")).unwrap();
    fs::create_dir(&home).unwrap();
    assert!(writer.cut(Position(18)).is_err() && !dir.exists());
}
