//! On a full disk some merge always fits, and none ends the checkpoints.

use super::placed::{self, checkpoint, members};
use super::*;

/// Does the merges that fit, as a store that is short of room does between two checkpoints.
pub(crate) fn compact_what_fits(engine: &dyn Engine) {
    let mut failures = 0;
    while failures < 8 {
        match engine.compact(true, &mut |_| ControlFlow::Continue(())) {
            Ok(true) => {}
            Ok(false) => return,
            Err(Error::NoSpace) => failures += 1,
            Err(error) => panic!("{error}"),
        }
    }
}

/// Each tombstone is as large as its member.
#[test]
fn deletions_never_use_up_the_room_that_the_engine_has_asked_for() {
    const MEMBERS: u32 = 1000;
    let field = |number: u32| {
        [&number.to_be_bytes()[..], &noise(1000, &mut StdRng::seed_from_u64(number.into()))]
            .concat()
    };
    let disk = SimDisk::new(1);
    let engine = placed::open(&disk, Tuning { training_bytes: usize::MAX / 4, ..TINY });
    let all = Vec::from_iter((0..MEMBERS).map(|number| (field(number), Some(Vec::new()))));
    checkpoint(&*engine, 0..32, || all.clone());
    let before = engine.stats();
    disk.set_capacity(used_bytes(&disk) + before.working_bytes);
    for first in (0..MEMBERS / 20).step_by(7) {
        checkpoint(&*engine, 0..32, || (first..first + 7).map(|it| (field(it), None)).collect());
        compact_all(&*engine, true).unwrap();
        assert!(engine.stats().disk_bytes < before.disk_bytes + before.disk_bytes / 128);
    }
    assert!(engine.stats().disk_bytes < before.disk_bytes / 100 * 97);
}

/// One in `step` of a collection's members is deleted, and the rest is larger than the room.
fn with_a_merge_that_does_not_fit(
    disk: &SimDisk,
    step: usize,
    rng: &mut StdRng,
) -> Arc<dyn Engine> {
    let engine = placed::open(disk, TINY);
    checkpoint(&*engine, 0..1, || members(0..8000, Some(900), rng));
    checkpoint(&*engine, 0..1, || members((0..8000).step_by(step), None, rng));
    disk.set_capacity(used_bytes(disk) + (1 << 20));
    engine
}

#[test]
fn small_merges_go_on_beside_one_that_does_not_fit() {
    // The second has too little garbage to be pared.
    for step in [2, 20] {
        let (disk, rng) = (SimDisk::new(1), &mut seeded());
        let engine = with_a_merge_that_does_not_fit(&disk, step, rng);
        for round in 0..70 {
            checkpoint(&*engine, 0..1, || members([2 * round + 1], None, rng));
            compact_what_fits(&*engine);
            assert!(runs_of(&*engine).len() < 24, "after {round} checkpoints");
        }
    }
}

#[test]
fn checkpoints_do_not_wait_for_a_merge_that_has_found_the_disk_full() {
    let (disk, rng) = (SimDisk::new(1), &mut seeded());
    let engine = with_a_merge_that_does_not_fit(&disk, 2, rng);
    (0..70).for_each(|round| checkpoint(&*engine, 0..1, || members([2 * round + 1], None, rng)));
    assert!(engine.stats().is_stalled);
    assert!(matches!(compact_all(&*engine, true), Err(Error::NoSpace)));
    assert!(!engine.stats().is_stalled);
}

/// A change to one of two collections of partition 0.
fn change(key: u8, clears: bool, objects: placed::Objects) -> Change {
    Change { key: (key.into(), vec![0, key]), clears, objects }
}

/// Their filters' errors say that one output of a merge hides some of another.
#[test]
fn outputs_of_one_merge_are_not_merged_again_for_each_others_sake() {
    let (disk, rng) = (SimDisk::new(1), &mut seeded());
    let open = || placed::open(&disk, Tuning { training_bytes: 20_000, ..TINY });
    let mut engine = open();
    let mut of_kind = |kind, numbers: Range<u32>| {
        let member = |n: u32| (n.to_be_bytes().to_vec(), Some(prose(kind, 800, rng)));
        Vec::from_iter(numbers.map(member))
    };
    for kind in 1..=5 {
        drop(engine);
        engine = open();
        // These are trained on, and then deleted.
        checkpoint(&*engine, 31..32, || of_kind(kind, 0..40_000));
        let clear = Change { key: placed::key_in(31), clears: true, objects: vec![] };
        ingest(&*engine, &[clear], 0, false, true).unwrap();
        compact_all(&*engine, false).unwrap();
        let first = kind as u32 * 1000;
        checkpoint(&*engine, 0..16, || of_kind(kind, first..first + 1000));
    }
    checkpoint(&*engine, 0..16, || members((1000..6000).step_by(10), None, &mut seeded()));
    compact_all(&*engine, true).unwrap();
    assert!(runs_of(&*engine).len() > 16, "no merge has kept a dictionary");

    checkpoint(&*engine, 0..16, || members([1], Some(1), &mut seeded()));
    assert!(!engine.compact(true, &mut |_| ControlFlow::Continue(())).unwrap());
}

/// Two kinds of data lie in one partition, each with its own dictionary, and a third has the newest.
#[test]
fn a_merge_writes_no_more_than_it_reads_whatever_the_newest_dictionary() {
    for (is_short, merges_all) in [(true, true), (false, true), (false, false)] {
        let (disk, rng) = (SimDisk::new(1), &mut seeded());
        let tuning = Tuning { training_bytes: 20_000, ..TINY };
        let hash = |key: &[u8]| u64::from(key[0]) << 59 | u64::from(*key.get(1).unwrap_or(&0));
        let open =
            || Lsm::with_tuning(disk.vfs(), tuning).open(DIR.as_ref(), Arc::new(hash)).unwrap();
        let (model, mut engine) = (model_engine(), open());
        let write = |engine: &dyn Engine, changes: &[Change]| {
            [engine, &*model].iter().for_each(|it| ingest(*it, changes, 0, false, true).unwrap());
        };
        let mut of_kind = |kind, numbers: Range<u32>| {
            let member = |n: u32| (n.to_be_bytes().to_vec(), Some(prose(kind, 800, rng)));
            Vec::from_iter(numbers.map(member))
        };
        // Beneath the merge, if it leaves this out, lie members that it has to go on clearing.
        let oldest = if merges_all { 0..10 } else { 0..3000 };
        let oldest = [(0, oldest), (1, 9000..9010)];
        write(
            &*engine,
            &oldest.map(|(key, all)| change(key, false, members(all, Some(900), &mut seeded()))),
        );
        for kind in 1..=3 {
            drop(engine);
            engine = open();
            // These are trained on, and then deleted.
            write(&*engine, &placed::changes(1..2, || of_kind(kind, 0..40_000)));
            write(&*engine, &[Change { key: placed::key_in(1), clears: true, objects: vec![] }]);
            compact_all(&*engine, false).unwrap();
            let first = kind as u32 * 2000;
            let numbers = first..first + if kind < 3 { 2000 } else { 1 };
            write(&*engine, &[change(1, kind == 1, of_kind(kind, numbers))]);
        }
        let doomed = (2000..6000).filter(|number| number % 10 < if is_short { 1 } else { 7 });
        write(&*engine, &[change(1, false, members(doomed, None, &mut seeded()))]);

        let (before, run_count) = (engine.stats().disk_bytes, runs_of(&*engine).len());
        assert!(before < if merges_all { 1 << 20 } else { 4 << 20 }, "it has grown to {before}");
        compact_all(&*engine, is_short).unwrap();
        assert!(runs_of(&*engine).len() < run_count);
        assert!(engine.stats().disk_bytes < before, "{before} became {:?}", engine.stats());
        drop(engine);
        let engine = open();
        assert!(state_of(&*engine).unwrap() == state_of(&*model).unwrap());
        for number in (2000..9010_u32).step_by(7) {
            let target = Target::Object(number.to_be_bytes()[..].into());
            let lookup = Lookup::new(Key { hash: 1, bytes: &[0, 1] }, target);
            assert_eq!(engine.read(&lookup).unwrap(), model.read(&lookup).unwrap());
        }
    }
}
