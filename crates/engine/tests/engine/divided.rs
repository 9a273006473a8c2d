//! Merges that are divided among threads. The histories also run with those, against a plain map.

use super::placed::{self, checkpoint, key_in, members};
use super::*;

const SLICE_BYTES: u64 = 256 << 10;
const RUNS: u32 = 10;

fn tuning(merge_threads: usize) -> Tuning {
    Tuning { merge_threads, slice_bytes: SLICE_BYTES, ..Tuning::default() }
}

/// One collection, whose members are scattered over all its runs. Each deletes some of the last one's.
fn with_one_collection(disk: &SimDisk, merge_threads: usize) -> Arc<dyn Engine> {
    let (engine, rng) = (placed::open(disk, tuning(merge_threads)), &mut seeded());
    for run in 0..RUNS {
        let mut objects = members((0..20_000).map(|number| number * RUNS + run), Some(100), rng);
        let deleted = (0..20_000).step_by(10).filter_map(|it| (it * RUNS + run).checked_sub(1));
        objects.extend(members(deleted, None, rng));
        objects.sort();
        checkpoint(&*engine, 0..1, || objects.clone());
    }
    engine
}

/// Does one merge, and returns the share of its work that helpers did. The pacer hears of theirs a
/// slice at a time, and of the rest in smaller steps.
fn share_of_helpers(engine: &dyn Engine, pause: Duration) -> f64 {
    let (mut helped, mut all) = (0, 0);
    let mut pacer = |bytes| {
        all += bytes;
        helped += if bytes > SLICE_BYTES * 3 / 4 { bytes } else { 0 };
        std::thread::sleep(pause);
        ControlFlow::Continue(())
    };
    assert!(engine.compact(false, &mut pacer).unwrap());
    helped as f64 / all as f64
}

#[test]
fn helpers_do_most_of_the_merge_of_one_collection_and_the_result_is_the_same() {
    let disk = SimDisk::new(1);
    let (alone, divided) =
        (with_one_collection(&SimDisk::new(1), 1), with_one_collection(&disk, 4));
    assert_eq!(share_of_helpers(&*alone, Duration::ZERO), 0.0);
    let share = share_of_helpers(&*divided, Duration::ZERO);
    assert!(share > 0.5, "{share}");

    let [before, after] = [&alone, &divided].map(|engine| engine.stats());
    assert_eq!((before.most_runs, after.most_runs, after.compaction_debt_bytes), (1, 1, 0));
    assert!(after.disk_bytes < before.disk_bytes * 101 / 100, "{before:?} and {after:?}");
    compact_all(&*divided, false).unwrap();
    drop(divided);
    let divided = placed::open(&disk, tuning(1));
    divided.check_files(&runs_of(&*divided).into_iter().map(|run| run.name).collect()).unwrap();
    assert!(state_of(&*divided).unwrap() == state_of(&*alone).unwrap());
    for number in 0..20_000 * RUNS {
        let target = Target::Object(number.to_be_bytes()[..].into());
        let lookup = Lookup::new(borrowed(&key_in(0)), target);
        assert_eq!(divided.read(&lookup).unwrap(), alone.read(&lookup).unwrap());
    }
}

#[test]
fn garbage_in_what_helpers_wrote_is_found() {
    let engine = with_one_collection(&SimDisk::new(1), 4);
    compact_all(&*engine, false).unwrap();
    let before = engine.stats().disk_bytes;
    checkpoint(&*engine, 0..1, || members(0..10_000 * RUNS, None, &mut seeded()));
    compact_all(&*engine, false).unwrap();
    assert!(engine.stats().disk_bytes < before * 55 / 100);
}

/// The pause is hundreds of times the work of a step.
#[test]
fn a_merge_that_its_pacer_holds_back_does_without_helpers() {
    let engine = with_one_collection(&SimDisk::new(1), 4);
    let share = share_of_helpers(&*engine, Duration::from_millis(30));
    assert!(share < 0.25, "{share}");
}

/// A disk that is short of room gets it back only as fast as such merges go.
#[test]
fn a_merge_of_large_objects_reads_each_once() {
    let (engine, rng) = (placed::open(&SimDisk::new(1), tuning(4)), &mut seeded());
    for run in 0..RUNS {
        checkpoint(&*engine, 0..1, || {
            members((0..100).map(|it| it * RUNS + run), Some(16_000), rng)
        });
    }
    let (before, mut read) = (engine.stats().disk_bytes, 0);
    let mut pacer = |bytes| {
        read += bytes;
        ControlFlow::Continue(())
    };
    assert!(engine.compact(false, &mut pacer).unwrap());
    assert!((before * 9 / 10..=before).contains(&read), "{read} of {before}");
}
