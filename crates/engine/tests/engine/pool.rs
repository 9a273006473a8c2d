//! When the extent pool keeps its space and when it gives it back, and a disk that is nearly full.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::placed::{self, checkpoint, members};
use super::*;

const SMALL_EXTENTS: Tuning = Tuning { training_bytes: usize::MAX, block_bytes: 1024, ..TINY };

/// A disk that panics if anything but a manifest ever gives it room back.
fn disk_that_only_fills() -> SimDisk {
    let most_bytes = AtomicU64::new(0);
    SimDisk::new(1).observed(move |disk| {
        let size = |name| disk.size(&Path::new(DIR).join(name)).unwrap_or(0);
        let bytes = used_bytes(disk) - size("manifest") - size("manifest.new");
        assert!(most_bytes.swap(bytes, Relaxed) <= bytes, "space was given back");
    })
}

/// Freeing blocks can stop a real disk for seconds.
#[test]
fn a_growing_or_steady_store_frees_nothing_but_its_old_manifests() {
    let (disk, rng) = (disk_that_only_fills(), &mut seeded());
    let engine = placed::open(&disk, SMALL_EXTENTS);
    for round in 0..40 {
        checkpoint(&*engine, 0..32, || members(round * 50..(round + 1) * 50, Some(200), rng));
        compact_all(&*engine, false).unwrap();
    }
    let live_bytes = engine.stats().disk_bytes;
    for round in 0..200 {
        checkpoint(&*engine, 0..32, || members((round % 40..2000).step_by(40), Some(200), rng));
        compact_all(&*engine, false).unwrap();
    }
    assert!(used_bytes(&disk) < 2 * live_bytes, "{} for {live_bytes}", used_bytes(&disk));
}

/// The calls that a store makes now and then, when no compaction is due.
fn idle(engine: &dyn Engine) {
    (0..10).for_each(|_| compact_all(engine, false).unwrap());
}

#[test]
fn deleted_data_gives_the_pool_back_with_no_further_writes() {
    let (disk, rng) = (SimDisk::new(1), &mut seeded());
    let engine = placed::open(&disk, Tuning { shrink_delay: Duration::ZERO, ..Tuning::default() });
    checkpoint(&*engine, 0..32, || members(0..1000, Some(1000), rng));
    let full_bytes = used_bytes(&disk);

    // What is left lies at the end of the pool, so only holes can give the rest back.
    checkpoint(&*engine, 0..30, || members(0..1000, None, rng));
    idle(&*engine);
    assert!(used_bytes(&disk) < full_bytes / 10, "{} of {full_bytes}", used_bytes(&disk));

    checkpoint(&*engine, 30..32, || members(0..1000, None, rng));
    idle(&*engine);
    assert_eq!(disk.size(POOL.as_ref()).unwrap(), 0);
}

#[test]
fn spare_extents_go_at_once_when_the_disk_fills_up() {
    for is_short in [false, true] {
        let (disk, rng) = (SimDisk::new(1), &mut seeded());
        let engine = placed::open(&disk, SMALL_EXTENTS);
        checkpoint(&*engine, 0..32, || members(0..100, Some(1000), rng));
        checkpoint(&*engine, 0..32, || members(0..100, None, rng));
        idle(&*engine);
        let spare_bytes = used_bytes(&disk);
        assert!(spare_bytes > 3 << 20);

        disk.set_capacity(if is_short { PLENTY } else { spare_bytes });
        compact_all(&*engine, is_short).unwrap();
        disk.set_capacity(PLENTY);
        assert!(used_bytes(&disk) < 1000, "{} of {spare_bytes}", used_bytes(&disk));
    }
}

/// Partition 0 has the largest share of garbage, and its live data fits only after the others' is gone.
#[test]
fn a_compaction_that_does_not_fit_the_disk_does_not_starve_those_that_do() {
    let (disk, rng) = (SimDisk::new(1), &mut seeded());
    let engine = placed::open(&disk, Tuning::default());
    (0..4).for_each(|_| checkpoint(&*engine, 0..1, || members(0..4000, Some(1000), rng)));
    (0..2).for_each(|_| checkpoint(&*engine, 1..32, || members(0..300, Some(1000), rng)));
    disk.set_capacity(used_bytes(&disk) + (1 << 20));

    let compact = || engine.compact(true, &mut |_| ControlFlow::Continue(()));
    assert!(matches!(compact(), Err(Error::NoSpace)));
    (0..32).for_each(|_| assert!(compact().unwrap()));
    assert_eq!(runs_of(&*engine).len(), 32);
}

#[test]
fn an_export_keeps_its_bytes_after_the_engine_is_closed() {
    let (disk, rng) = (SimDisk::new(1), &mut seeded());
    let engine = placed::open(&disk, SMALL_EXTENTS);
    checkpoint(&*engine, 0..32, || members(0..100, Some(100), rng));
    let (files, exported) = (engine.export().unwrap(), state_of(&*engine).unwrap());
    checkpoint(&*engine, 0..32, || members(0..100, None, rng));
    compact_all(&*engine, true).unwrap();
    drop(engine);

    let other = SimDisk::new(2);
    copy(&files, &*other.vfs(), DIR.as_ref()).unwrap();
    assert!(state_of(&*placed::open(&other, SMALL_EXTENTS)).unwrap() == exported);
}

// Off by default, for its size. It checks offsets past 32 bits, so run it after a change to the
// store's format. It has no gain to measure. See journal/decisions/engine-tests.md.
/// Run it by hand, with `TMPDIR` on a disk that has 5 GiB free.
#[test]
#[ignore = "it writes 4.5 GiB"]
fn a_run_and_a_pool_can_be_larger_than_four_gibibytes() {
    const MEMBERS: u32 = 96_000;
    let (dir, noise) = (tempfile::tempdir().unwrap(), noise(1 << 20, &mut seeded()));
    let open = || Lsm::new(abreast_vfs::real()).open(dir.path(), placed::hasher()).unwrap();
    let value = |n: u32| &noise[n as usize % 9973..][..[96 << 10, 300][n as usize % 2]];
    // The second run lies beyond the first, so all of its places in the pool are large.
    let collections = [(placed::key_in(0), MEMBERS), (placed::key_in(1), 100)];

    let engine = open();
    let ingest = engine.begin(Vec::new()).unwrap();
    for partition in 0..engine.partitions() {
        let mut writer = ingest.writer(partition, false).unwrap();
        if let Some((key, count)) = collections.get(partition) {
            let put = |n: u32| writer.put(borrowed(key), &n.to_be_bytes(), Some(value(n)));
            (0..*count).try_for_each(put).unwrap();
        }
        writer.finish().unwrap();
    }
    ingest.commit().unwrap();

    let engine = open();
    assert!(engine.stats().disk_bytes > 1 << 32);
    let members = || collections.iter().flat_map(|(key, count)| (0..*count).map(move |n| (key, n)));
    for (key, n) in members() {
        let lookup = Lookup::new(borrowed(key), Target::Object(n.to_be_bytes()[..].into()));
        assert!(engine.read(&lookup).unwrap() == Found::Object(Some(value(n).to_vec())));
    }
    let mut expected = members();
    let scanned = engine.snapshot().scan(ALL_HASHES, &mut |found_key, field, found| {
        let (key, n) = expected.next().unwrap();
        assert!(found_key == borrowed(key) && field == n.to_be_bytes() && found == value(n));
        ControlFlow::Continue(())
    });
    assert!(scanned.is_ok() && expected.next().is_none());
}
