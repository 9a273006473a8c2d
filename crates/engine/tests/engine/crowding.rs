//! What checkpoints have to wait for when a partition has too many runs. It is counted, and not timed.

use super::placed::{self, checkpoint, members};
use super::*;

const MEMBERS: u32 = 200;

fn add_run(engine: &dyn Engine, number: u32) {
    let numbers = (0..MEMBERS).map(|member| member << 16 | number);
    checkpoint(engine, 0..1, || members(numbers.clone(), Some(900), &mut seeded()));
}

/// With so many runs of one size in a partition, and the size of one.
fn with_runs(count: u32) -> (Arc<dyn Engine>, u64) {
    let engine = placed::open(&SimDisk::new(1), Tuning { training_bytes: usize::MAX, ..TINY });
    (0..count).for_each(|number| add_run(&*engine, number));
    let run_bytes = engine.stats().disk_bytes / u64::from(count);
    (engine, run_bytes)
}

/// Such a store may have been left by an earlier release.
#[test]
fn a_full_partition_takes_checkpoints_again_long_before_all_its_runs_are_merged() {
    let ((engine, run_bytes), mut waited_bytes) = (with_runs(64), 0);
    assert!(engine.stats().is_stalled);
    let mut pacer = |bytes| {
        waited_bytes += if engine.stats().is_stalled { bytes } else { 0 };
        ControlFlow::Continue(())
    };
    while engine.compact(false, &mut pacer).unwrap() {}
    assert!(waited_bytes <= 17 * run_bytes, "{} runs' worth", waited_bytes / run_bytes);
    assert!(engine.stats().most_runs < 8 && engine.stats().crowding == 0.0);
}

/// The merge stands still while 300 checkpoints come, and another thread does what is due.
#[test]
fn a_merge_that_never_ends_leaves_places_for_many_checkpoints() {
    for runs in [16, 37, 47] {
        let (engine, _) = with_runs(runs);
        let long = Paused::start(&engine, false, false).continue_value().unwrap();
        for number in runs..runs + 300 {
            checkpoint(&*engine, 0..1, || members([number], Some(900), &mut seeded()));
            compact_all(&*engine, false).unwrap();
            assert!(engine.stats().most_runs < 60, "{runs} runs, checkpoint {number}");
        }
        assert!(long.finish().unwrap());
    }
}

#[test]
fn compaction_hurries_before_the_level_rises_and_that_rises_in_small_steps() {
    let (engine, _) = with_runs(1);
    let stats = Vec::from_iter((1..64).map(|number| {
        let before = engine.stats();
        add_run(&*engine, number);
        before
    }));
    assert!(stats.iter().all(|it| it.crowding == 0.0 || it.slack_checkpoints == 0));
    assert!(stats.windows(2).all(|it| (0.0..0.1).contains(&(it[1].crowding - it[0].crowding))));
    assert_eq!([stats[47].crowding, stats[59].crowding], [0.0, 1.0]);
}
