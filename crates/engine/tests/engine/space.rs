//! What the LSM tree takes of the disk and of memory. It is counted, and not timed.

use std::collections::HashMap;

use super::placed::{self, checkpoint, members};
use super::*;

fn open() -> Arc<dyn Engine> {
    Lsm::new(SimDisk::new(1).vfs()).open("/store".as_ref(), Arc::new(xxh3_64)).unwrap()
}

fn write(engine: &dyn Engine, keys: impl Iterator<Item = u32>, deletes: bool) {
    write_unmerged(engine, keys, deletes);
    compact_all(engine, false).unwrap();
}

/// Gives each key a header of 100 random bytes, or deletes it.
fn write_unmerged(engine: &dyn Engine, keys: impl Iterator<Item = u32>, deletes: bool) {
    let change = |number: u32| {
        let value = (!deletes).then(|| rand::random_iter().take(100).collect());
        let key = (xxh3_64(&number.to_le_bytes()), number.to_le_bytes().into());
        Change { key, clears: false, objects: vec![(Vec::new(), value)] }
    };
    let mut changes: Vec<_> = keys.map(change).collect();
    changes.sort_by_key(|change| change.key.0);
    ingest(engine, &changes, 0, false, true).unwrap();
}

const KEYS: Range<u32> = 0..200_000;

#[test]
fn overwritten_and_deleted_objects_give_their_space_back() {
    let engine = open();
    write(&*engine, KEYS, false);
    let live = engine.stats();
    assert!(live.memory_bytes < 5 * KEYS.len() as u64, "{live:?}");
    for round in 0..30 {
        write(&*engine, KEYS.skip(round % 10).step_by(10), false);
        assert!(engine.stats().disk_bytes < live.disk_bytes * 7 / 4, "{:?}", engine.stats());
    }
    write(&*engine, KEYS, true);
    assert_eq!(engine.stats().disk_bytes, 0);
}

#[test]
fn less_garbage_is_kept_on_a_disk_that_is_filling_up() {
    let engine = open();
    write(&*engine, KEYS, false);
    let live_bytes = engine.stats().disk_bytes;
    write(&*engine, KEYS.filter(|key| key % 100 < 33), false);
    let usual = engine.stats().disk_bytes;
    engine.note_room(live_bytes / 100);
    compact_all(&*engine, false).unwrap();
    let (usual, filling) = (usual * 100 / live_bytes, engine.stats().disk_bytes * 100 / live_bytes);
    assert!(usual > 120 && filling < 110, "{usual}% and {filling}%");
}

#[test]
fn large_merges_take_turns_on_a_disk_that_has_no_room_for_several() {
    for (room, expected) in [(u64::MAX, true), (1 << 20, false)] {
        let (engine, mut could_begin) = (open(), None);
        for _ in 0..2 {
            write_unmerged(&*engine, KEYS, false);
        }
        engine.note_room(room);
        let mut pacer = |_| {
            let go_on = &mut |_| ControlFlow::Continue(());
            could_begin.get_or_insert_with(|| engine.compact(false, go_on).unwrap());
            ControlFlow::Continue(())
        };
        assert!(engine.compact(false, &mut pacer).unwrap());
        assert_eq!(could_begin, Some(expected));
    }
}

/// The log's syncs wait behind whatever the disk has been given.
#[test]
fn the_disk_is_given_a_large_run_a_little_at_a_time() {
    let sizes = Arc::new(std::sync::Mutex::new(vec![0]));
    let (disk, seen) = (SimDisk::new(1), Arc::clone(&sizes));
    let unobserved = disk.vfs();
    let disk = disk
        .observed(move |_| seen.lock().unwrap().extend(unobserved.size("/store/pool".as_ref())));
    let engine = Lsm::new(disk.vfs()).open("/store".as_ref(), Arc::new(|_| u64::MAX - 1)).unwrap();
    let mut change = collection(0..0, false);
    change.objects.push((Vec::new(), Some(rand::random_iter().take(5 << 20).collect())));
    change.objects.extend((0..2_000_000_u32).map(|n| (n.to_be_bytes().into(), Some(Vec::new()))));
    ingest(&*engine, &[change], 0, false, true).unwrap();
    assert!(engine.stats().memory_bytes > 3 << 20, "its filter is large");
    let most = sizes.lock().unwrap().windows(2).map(|pair| pair[1] - pair[0]).max();
    assert_eq!(most, Some(1 << 20));
}

/// The bytes of each round of a transfer, when half as much is written during a round as it sends.
fn rounds_of_a_transfer(mut keys: impl Iterator<Item = u32>) -> Vec<u64> {
    const KEYS_A_CHECKPOINT: usize = 4000;
    let (engine, mut held) = (open(), HashMap::new());
    let mut write_more = || write(&*engine, keys.by_ref().take(KEYS_A_CHECKPOINT), false);
    write_more();
    let checkpoint_bytes = engine.stats().disk_bytes;
    (1..KEYS.len() / KEYS_A_CHECKPOINT).for_each(|_| write_more());
    let round = |_| {
        let runs = runs_of(&*engine);
        let bytes =
            runs.iter().filter(|run| !held.contains_key(&run.name)).map(|run| run.size).sum();
        held = runs.into_iter().map(|run| (run.name.clone(), run.guard_copy())).collect();
        (0..bytes / 2 / checkpoint_bytes).for_each(|_| write_more());
        bytes
    };
    (0..5).map(round).collect()
}

#[test]
fn a_transfer_sends_little_more_than_what_is_written_meanwhile() {
    for rounds in [rounds_of_a_transfer(0..), rounds_of_a_transfer(KEYS.cycle())] {
        assert!(rounds.windows(2).all(|pair| pair[1] < pair[0] * 6 / 10), "{rounds:?}");
    }
}

#[test]
fn garbage_in_copied_runs_goes_when_the_transfer_ends_or_the_disk_is_short() {
    for is_short in [false, true] {
        let engine = open();
        write(&*engine, KEYS, false);
        let live_bytes = engine.stats().disk_bytes;
        let mut guards: Vec<_> = runs_of(&*engine).iter().map(|run| run.guard_copy()).collect();
        write(&*engine, KEYS.filter(|key| key % 4 > 0), true);
        assert!(engine.stats().disk_bytes > live_bytes);
        guards.retain(|_| is_short);
        compact_all(&*engine, is_short).unwrap();
        assert!(engine.stats().disk_bytes < live_bytes / 3);
    }
}

#[test]
fn a_cleared_collection_gives_its_space_back_and_long_members_take_little_memory() {
    let (engine, key) = (open(), (xxh3_64(b"set"), b"set".to_vec()));
    let prefix: Vec<u8> = rand::random_iter().take(10_000).collect();
    let objects =
        (0..1000_u32).map(|n| ([&prefix[..], &n.to_be_bytes()].concat(), Some(Vec::new())));
    let change = Change { key: key.clone(), clears: false, objects: objects.collect() };
    ingest(&*engine, &[change], 0, false, true).unwrap();
    assert!(engine.stats().memory_bytes < 100 * 1000, "{:?}", engine.stats());

    ingest(&*engine, &[Change { key, clears: true, objects: Vec::new() }], 0, false, true).unwrap();
    compact_all(&*engine, false).unwrap();
    assert_eq!(engine.stats().disk_bytes, 0);
}

#[test]
fn a_batch_of_lookups_holds_only_one_huge_value() {
    let (engine, key) = (open(), (xxh3_64(b"key"), b"key".to_vec()));
    let lookup = Lookup::new(borrowed(&key), Target::Object(Bytes::new()));
    let objects = vec![(Vec::new(), Some(vec![7; 2 << 20]))];
    ingest(&*engine, &[Change { key, clears: false, objects }], 0, false, true).unwrap();
    assert_eq!(first_answers(&engine, &vec![lookup; 100]).len(), 1);
}

fn collection(members: Range<u32>, clears: bool) -> Change {
    let object = |n: u32| (n.to_be_bytes().into(), Some(rand::random_iter().take(1000).collect()));
    Change { key: (u64::MAX - 1, b"set".to_vec()), clears, objects: members.map(object).collect() }
}

/// Its one key lies in the partition whose tiers are the widest.
fn open_for_one_key() -> Arc<dyn Engine> {
    Lsm::new(SimDisk::new(1).vfs()).open("/store".as_ref(), Arc::new(|_| u64::MAX - 1)).unwrap()
}

#[test]
fn checkpoints_that_get_steadily_smaller_do_not_stall_for_ever() {
    let (engine, mut first) = (open_for_one_key(), 0);
    for round in 0..70 {
        let count = (22_000.0 * 0.89_f64.powi(round)) as u32;
        ingest(&*engine, &[collection(first..first + count, false)], 0, false, true).unwrap();
        compact_all(&*engine, false).unwrap();
        assert!(!engine.stats().is_stalled, "after {round} checkpoints");
        first += count;
    }
}

/// The pacer sleeps for what it is told, and holds up every other compaction meanwhile.
#[test]
fn a_compaction_is_not_charged_for_a_cleared_collection() {
    let (engine, mut charged) = (open_for_one_key(), 0);
    ingest(&*engine, &[collection(0..20_000, false)], 0, false, true).unwrap();
    ingest(&*engine, &[collection(0..500, true)], 0, false, true).unwrap();
    let mut pacer = |bytes| {
        charged += bytes;
        ControlFlow::Continue(())
    };
    assert!(engine.compact(false, &mut pacer).unwrap());
    assert!((1..1 << 20).contains(&charged), "{charged}");
}

#[test]
fn a_large_value_that_shrank_before_it_was_deleted_gives_its_space_back() {
    let (engine, rng) = (placed::open(&SimDisk::new(1), Tuning::default()), &mut seeded());
    for value in [Some(noise(1 << 20, rng)), Some(b"done".to_vec()), None] {
        checkpoint(&*engine, 0..32, || vec![(Vec::new(), value.clone())]);
    }
    compact_all(&*engine, false).unwrap();
    assert_eq!(engine.stats().disk_bytes, 0);
}

/// They are one object in a thousand, and nine tenths of the bytes.
#[test]
fn large_values_that_are_deleted_among_small_ones_give_their_space_back() {
    let (engine, rng) = (placed::open(&SimDisk::new(1), Tuning::default()), &mut seeded());
    let large = (0..5000).step_by(1000);
    checkpoint(&*engine, 0..32, || {
        let size = |number| if number % 1000 == 0 { 180_000 } else { 20 };
        (0..5000).flat_map(|number| members([number], Some(size(number)), rng)).collect()
    });
    let before = engine.stats().disk_bytes;
    checkpoint(&*engine, 0..32, || members(large.clone(), None, rng));
    compact_all(&*engine, false).unwrap();
    assert!(engine.stats().disk_bytes < before / 6, "{before} bytes became {:?}", engine.stats());
}

/// What they hide is only half of the two runs, and little beside the partition.
#[test]
fn tombstones_count_as_garbage_themselves() {
    let (engine, rng) = (placed::open(&SimDisk::new(1), TINY), &mut seeded());
    checkpoint(&*engine, 0..1, || members(0..2000, Some(900), rng));
    let live_bytes = engine.stats().disk_bytes;
    for size in [Some(0), None] {
        checkpoint(&*engine, 0..1, || members(2000..7000, size, rng));
    }
    compact_all(&*engine, false).unwrap();
    assert!(engine.stats().disk_bytes < live_bytes + 4000, "{:?}", engine.stats());
}

/// A queue beside a collection that never changes, in the partitions with the extreme thresholds.
#[test]
fn members_that_come_and_go_leave_at_most_as_much_again_as_the_live_data() {
    const BATCH: u32 = 2000;
    for partition in [0, 31] {
        let (engine, rng) = (placed::open(&SimDisk::new(1), Tuning::default()), &mut seeded());
        let only = partition..partition + 1;
        checkpoint(&*engine, only.clone(), || members(1 << 30..(1 << 30) + 20_000, Some(100), rng));
        let live = engine.stats();
        for first in (0..1500).map(|round| round * BATCH) {
            let taken = members(first..first + BATCH, None, rng);
            let added = members(first + BATCH..first + 2 * BATCH, Some(8), rng);
            checkpoint(&*engine, only.clone(), || [&taken[..], &added].concat());
            compact_all(&*engine, false).unwrap();
            let stats = engine.stats();
            assert!(stats.disk_bytes <= 2 * live.disk_bytes, "{live:?} became {stats:?}");
            assert!(stats.memory_bytes <= 4 * live.memory_bytes, "{live:?} became {stats:?}");
        }
    }
}

/// A compaction is due only while no transfer holds the runs, and each look at them may see either.
#[test]
fn the_debt_does_not_wrap_when_a_transfer_begins_between_two_plannings() {
    let (disk, rng) = (SimDisk::new(1), &mut seeded());
    let engine = placed::open(&disk, TINY);
    for round in 0..10 {
        let numbers = round * 100..(round + 1) * 100;
        placed::checkpoint(&*engine, 0..1, || placed::members(numbers.clone(), Some(100), rng));
    }
    let runs = runs_of(&*engine);
    std::thread::scope(|scope| {
        let planner = scope.spawn(|| {
            for _ in 0..3000 {
                engine.compact(false, &mut |_| ControlFlow::Break(())).unwrap();
                let stats = engine.stats();
                assert!(stats.compaction_debt_bytes <= stats.disk_bytes);
            }
        });
        while !planner.is_finished() {
            drop(Vec::from_iter(runs.iter().map(|run| run.guard_copy())));
        }
    });
}

/// A node keeps memory free for the copies that a merge will make of it.
#[test]
fn a_start_knows_the_size_of_the_largest_value() {
    let dir = tempfile::tempdir().unwrap();
    let open = || Lsm::new(abreast_vfs::real()).open(dir.path(), hasher()).unwrap();
    let (engine, mut value) = (open(), vec![0; 3 << 20]);
    StdRng::seed_from_u64(0).fill(&mut value[..]);
    let ingest = engine.begin(Vec::new()).unwrap();
    for partition in 0..engine.partitions() {
        let mut writer = ingest.writer(partition, false).unwrap();
        if partition + 1 == engine.partitions() {
            writer.put(borrowed(&key_numbered(0)), b"field", Some(&value)).unwrap();
        }
        writer.finish().unwrap();
    }
    ingest.commit().unwrap();
    drop(ingest);
    drop(engine);
    assert_eq!(open().stats().largest_block_bytes >> 20, 3);
}
