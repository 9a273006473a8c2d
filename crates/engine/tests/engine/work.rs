//! How much work the LSM tree does for a lookup, and in what order it compacts. It is counted, and not timed.

use abreast_engine::FieldRange;
use abreast_vfs::sim::Fault;

use super::placed::{self, checkpoint, key_in, members};
use super::*;

/// Does `work`, and panics if that takes more than so many `operations` of the disk.
fn within<T>(operations: u64, disk: &SimDisk, work: impl FnOnce() -> Result<T>) -> T {
    disk.inject(Fault::Error, operations);
    let outcome = work().unwrap_or_else(|_| panic!("it takes over {operations} operations"));
    disk.inject(Fault::Error, u64::MAX);
    outcome
}

#[test]
fn a_key_that_exists_costs_one_read_and_any_other_costs_none() {
    const KEYS: u32 = 100_000;
    let (disk, rng) = (SimDisk::new(1), &mut seeded());
    let engine = Lsm::new(disk.vfs()).open(DIR.as_ref(), Arc::new(xxh3_64)).unwrap();
    let key = |number: u32| (xxh3_64(&number.to_le_bytes()), number.to_le_bytes().to_vec());
    // Ten runs in each partition, of which each overwrites half of the one before.
    for first in (0..10).map(|round| round * KEYS / 10) {
        let change = |number| {
            let objects = vec![(Vec::new(), Some(noise(60, rng)))];
            Change { key: key(number), clears: false, objects }
        };
        let changes = in_order((first.saturating_sub(KEYS / 20)..first + KEYS / 10).map(change));
        ingest(&*engine, &changes, 0, false, true).unwrap();
    }
    let count_found = |mut numbers: Range<u32>| {
        numbers.try_fold(0, |count, number| {
            let lookup = Lookup::new(borrowed(&key(number)), Target::Object(Bytes::new()));
            Ok(count + u32::from(engine.read(&lookup)? != Found::Object(None)))
        })
    };
    // The filters err now and then.
    let errors = u64::from(KEYS) * 3 / 100;
    assert_eq!(within(u64::from(KEYS) + errors, &disk, || count_found(0..KEYS)), KEYS);
    assert_eq!(within(errors, &disk, || count_found(KEYS..2 * KEYS)), 0);
}

#[test]
fn a_scan_over_a_heap_of_tombstones_reads_a_bounded_number_of_blocks() {
    const MEMBERS: u32 = 200_000;
    let (disk, rng) = (SimDisk::new(1), &mut seeded());
    let engine = placed::open(&disk, Tuning::default());
    checkpoint(&*engine, 0..1, || members(0..MEMBERS, Some(20), rng));
    checkpoint(&*engine, 0..1, || members((0..MEMBERS).filter(|n| *n != MEMBERS / 2), None, rng));
    let most_reads = Tuning::default().scan_blocks as u64 + 8;

    for direction in [Direction::Forward, Direction::Backward] {
        let (mut from, mut scans) = (None, 0);
        let survivor = loop {
            let target = Target::Members { from, direction, limit: 1 };
            let lookup = Lookup::new(borrowed(&key_in(0)), target);
            let Found::Members(found) = within(most_reads, &disk, || engine.read(&lookup)) else {
                panic!("a scan finds members");
            };
            if let Some((field, _)) = found.iter().next() {
                break field.to_vec();
            }
            let FieldRange { start, end } = found.range;
            from = Some(if direction == Direction::Forward { end.unwrap() } else { start });
            scans += 1;
        };
        assert_eq!(survivor, (MEMBERS / 2).to_be_bytes());
        assert!((10..100).contains(&scans), "{scans} scans");

        // A scan that wants only the survivor does not go on through the tombstones beyond it.
        let [at, after] = [MEMBERS / 2, MEMBERS / 2 + 1].map(u32::to_be_bytes);
        let (from, far_end) =
            if direction == Direction::Forward { (at, after) } else { (after, at) };
        let target = Target::Members { from: Some(from[..].into()), direction, limit: 32 };
        let lookup = Lookup::new(borrowed(&key_in(0)), target).as_far_as(Some(&far_end));
        let found = within(8, &disk, || engine.read(&lookup));
        assert!(matches!(found, Found::Members(found) if found.iter().count() == 1));
    }
}

#[test]
fn a_scan_asks_for_no_room_for_a_huge_member_beyond_its_far_end() {
    let (engine, rng) = (placed::open(&SimDisk::new(1), Tuning::default()), &mut seeded());
    checkpoint(&*engine, 0..1, || members([5], Some(100_000), rng));
    let is_too_large = |direction, from: u32, far_end: u32| {
        let from = Some(from.to_be_bytes()[..].into());
        let lookup =
            Lookup::new(borrowed(&key_in(0)), Target::Members { from, direction, limit: 1 });
        let lookup = lookup.at_most(1000).as_far_as(Some(&far_end.to_be_bytes()));
        matches!(engine.read(&lookup).unwrap(), Found::TooLarge(_))
    };
    assert_eq!([5, 6].map(|far_end| is_too_large(Direction::Forward, 0, far_end)), [false, true]);
    assert_eq!([6, 5].map(|far_end| is_too_large(Direction::Backward, 9, far_end)), [false, true]);
}

#[test]
fn a_long_merge_makes_way_for_the_small_ones_that_checkpoints_need() {
    let on =
        |merge_threads| checkpoints_in_a_long_merge(Tuning { merge_threads, ..Tuning::default() });
    assert_eq!(on(1), 100);
    // A helper's slice is one step, and timing decides how many slices go to helpers. One helper gets
    // at most half, which leaves steps for more checkpoints than a partition may have runs.
    assert!(on(2) > 64);
    assert!(on(8) > 16);
}

/// Makes up to 100 checkpoints during one call of `compact`, none of which may stall the engine.
/// Another partition waits for a long merge of its own, and needs the small ones too.
fn checkpoints_in_a_long_merge(tuning: Tuning) -> u32 {
    let (engine, rng) = (placed::open(&SimDisk::new(1), tuning), &mut seeded());
    (0..2).for_each(|_| checkpoint(&*engine, 0..2, || members(0..25_000, Some(1000), rng)));
    let (mut calls, mut checkpoints) = (0, 0);
    let mut pacer = |_| {
        calls += 1;
        if calls % 4 == 0 && checkpoints < 100 {
            checkpoint(&*engine, 0..32, || members([checkpoints], Some(10), rng));
            checkpoints += 1;
            assert!(!engine.stats().is_stalled, "after {checkpoints} checkpoints");
        }
        ControlFlow::Continue(())
    };
    assert!(engine.compact(false, &mut pacer).unwrap());
    assert!(engine.stats().disk_bytes < 80 << 20, "the long merge was not finished");
    checkpoints
}
