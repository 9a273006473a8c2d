//! After a wipe, no byte of the old data may be in the store's folder or in an export.
//!
//! Compressed data cannot be searched for. So these tests count the bytes that are not zero, and find
//! none but those of the new runs.

use abreast_vfs::sim::Restart;

use super::placed::{self, changes, checkpoint, members};
use super::*;

/// A new run fills only a part of an extent, and spare extents would be kept for ever.
const TUNING: Tuning = Tuning { extent_bytes: 4 * BLOCK as u64, ..TINY };

fn write_secrets(engine: &dyn Engine, rng: &mut StdRng) {
    let secret = |number: u16| (number.to_be_bytes().into(), Some(prose(0, 100, rng)));
    let secrets: Vec<_> = (0..2000).map(secret).collect();
    checkpoint(engine, 0..4, || secrets.clone());
}

/// It has a dictionary, spare extents, and compactions that are due.
fn used_store(disk: &SimDisk) -> Arc<dyn Engine> {
    let (engine, rng) = (placed::open(disk, TUNING), &mut seeded());
    (0..6).for_each(|_| write_secrets(&*engine, rng));
    compact_all(&*engine, false).unwrap();
    (0..2).for_each(|_| write_secrets(&*engine, rng));
    assert!(has_dictionary(&*engine) && used_bytes(disk) > 2 * engine.stats().disk_bytes);
    engine
}

fn wipe(engine: &dyn Engine) {
    let changes = changes(0..8, || members(0..3, Some(10), &mut seeded()));
    ingest(engine, &changes, 0, true, true).unwrap();
}

/// The next checkpoint must not uncover anything either.
fn assert_no_trace(engine: &dyn Engine, disk: &SimDisk) {
    let not_zero = |bytes: Vec<u8>| bytes.into_iter().filter(|byte| *byte != 0).count();
    let (vfs, manifest) = (disk.vfs(), Path::new(DIR).join("manifest"));
    for round in 0..2 {
        checkpoint(engine, 8..8 + 8 * round, || members(0..3, Some(10), &mut seeded()));
        compact_all(engine, false).unwrap();
        let runs = runs_of(engine);
        assert_eq!(runs.len(), 8 + 8 * usize::from(round));
        let in_runs = runs.iter().map(|run| not_zero(run.read(0, run.size).unwrap()));
        assert_eq!(not_zero(vfs.read(POOL.as_ref()).unwrap()), in_runs.sum());
        assert_eq!(paths_in(&*vfs, DIR), [&manifest, Path::new(POOL)]);
        assert!(!has_dictionary(engine));
        assert!(vfs.size(&manifest).unwrap() < 60 + 33 * runs.len() as u64);
    }
}

#[test]
fn a_wipe_leaves_no_trace() {
    let disk = SimDisk::new(1);
    let engine = used_store(&disk);
    wipe(&*engine);
    assert_no_trace(&*engine, &disk);
}

#[test]
fn a_wipe_leaves_no_trace_after_a_restart() {
    for restart in [Restart::Kill, Restart::PowerLoss { survival: 0.0 }] {
        for has_tidied in [false, true] {
            let disk = SimDisk::new(1);
            let engine = used_store(&disk);
            wipe(&*engine);
            if has_tidied {
                compact_all(&*engine, false).unwrap();
            }
            let disk = disk.restart(restart);
            assert_no_trace(&*placed::open(&disk, TUNING), &disk);
        }
    }
}

#[test]
fn a_wipe_leaves_no_trace_once_an_older_export_and_snapshot_are_dropped() {
    let disk = SimDisk::new(1);
    let engine = used_store(&disk);
    let held = (engine.export().unwrap(), engine.snapshot());
    wipe(&*engine);
    compact_all(&*engine, false).unwrap();
    drop(held);
    assert_no_trace(&*engine, &disk);
}

#[test]
fn a_wipe_leaves_no_trace_in_a_store_that_began_as_an_export() {
    let disk = SimDisk::new(1);
    copy(&used_store(&SimDisk::new(2)).export().unwrap(), &*disk.vfs(), DIR.as_ref()).unwrap();
    let engine = placed::open(&disk, TUNING);
    wipe(&*engine);
    assert_no_trace(&*engine, &disk);
}

#[test]
fn a_wipe_leaves_no_trace_of_a_compaction_that_was_under_way() {
    let disk = SimDisk::new(1);
    let engine = used_store(&disk);
    let mut wipe_once = Some(|| wipe(&*engine));
    let mut pacer = |_| {
        wipe_once.take().into_iter().for_each(|wipe| wipe());
        ControlFlow::Continue(())
    };
    assert!(engine.compact(false, &mut pacer).unwrap() && wipe_once.is_none());
    assert_no_trace(&*engine, &disk);
}

#[test]
fn a_wipe_leaves_no_trace_of_a_compaction_that_had_only_claimed_its_inputs() {
    let disk = SimDisk::new(1);
    let engine = used_store(&disk);
    let compaction = Paused::start(&engine, false, false).continue_value().unwrap();
    wipe(&*engine);
    compaction.finish().unwrap();
    assert_no_trace(&*engine, &disk);
}

/// Nothing can pause the training. So the wipe comes before it, and then after several delays.
#[test]
fn a_wipe_leaves_no_trace_of_a_dictionary_that_was_still_to_be_trained() {
    for delay in [None, Some(1), Some(4), Some(16)] {
        let disk = SimDisk::new(1);
        let engine = placed::open(&disk, Tuning { training_bytes: 300_000, ..TUNING });
        write_secrets(&*engine, &mut seeded());
        std::thread::scope(|scope| {
            if let Some(delay) = delay {
                scope.spawn(|| compact_all(&*engine, false).unwrap());
                std::thread::sleep(Duration::from_millis(delay));
            }
            wipe(&*engine);
        });
        assert_no_trace(&*engine, &disk);
    }
}
