//! The answer cache, in a store whose runs do not fit in memory.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};

use abreast_vfs::sim::Fault;

use super::*;

const KEYS: u32 = 30_000;
const HOT: u32 = 1000;
/// A sixth of the store.
const ALLOWED: u64 = 1 << 20;

fn key(number: u32) -> OwnedKey {
    (xxh3_64(&number.to_le_bytes()), number.to_le_bytes().to_vec())
}

/// Sets a key's header to `version`, and adds a member named after it.
fn change(number: u32, version: u32) -> Change {
    let objects = [(Vec::new(), version), (version.to_be_bytes().into(), number)];
    let objects = objects.map(|(field, value)| (field, Some(value.to_le_bytes().into()))).into();
    Change { key: key(number), clears: false, objects }
}

/// Its hot keys are at version 0.
fn large_store(disk: &SimDisk) -> Arc<dyn Engine> {
    let (engine, rng) =
        (Lsm::new(disk.vfs()).open(DIR.as_ref(), Arc::new(xxh3_64)).unwrap(), &mut seeded());
    let cold = (HOT..KEYS).map(|number| Change {
        objects: vec![(Vec::new(), Some(noise(200, rng)))],
        ..change(number, 0)
    });
    let changes = in_order((0..HOT).map(|number| change(number, 0)).chain(cold));
    ingest(&*engine, &changes, 0, false, true).unwrap();
    engine.fit_cache(ALLOWED, false);
    engine
}

fn write_version(engine: &dyn Engine, version: u32, commits: bool) {
    let changes = in_order((0..HOT).map(|number| change(number, version)));
    ingest(engine, &changes, 0, false, commits).unwrap();
}

/// The version that a key's header shows, and that of its newest member.
fn versions(engine: &dyn Engine, number: u32) -> Result<[Option<u32>; 2]> {
    let read = |target| engine.read(&Lookup::new(borrowed(&key(number)), target));
    let scan = Target::Members { from: None, direction: Direction::Backward, limit: 32 };
    let (Found::Object(header), Found::Members(members)) =
        (read(Target::Object(Bytes::new()))?, read(scan)?)
    else {
        panic!("the answers are of the wrong kinds");
    };
    let newest =
        members.iter().next().map(|(field, _)| u32::from_be_bytes(field.try_into().unwrap()));
    Ok([header.map(|value| u32::from_le_bytes(value.try_into().unwrap())), newest])
}

fn expect(engine: &dyn Engine, version: Option<u32>) {
    (0..HOT).for_each(|number| assert_eq!(versions(engine, number).unwrap(), [version; 2]));
}

/// How many hot keys cannot be read without the disk.
fn misses(engine: &dyn Engine, disk: &SimDisk) -> usize {
    let asks_disk = |number: &u32| {
        disk.inject(Fault::Error, 0);
        versions(engine, *number).is_err()
    };
    let count = (0..HOT).filter(asks_disk).count();
    disk.inject(Fault::Error, u64::MAX);
    count
}

#[test]
fn what_has_been_read_stays_through_checkpoints_and_merges() {
    let disk = SimDisk::new(1);
    let engine = large_store(&disk);
    assert_eq!(misses(&*engine, &disk), HOT as usize);
    expect(&*engine, Some(0));
    for version in 1..50 {
        write_version(&*engine, version, true);
        compact_all(&*engine, version % 10 == 0).unwrap();
    }
    assert_eq!(misses(&*engine, &disk), 0);
    expect(&*engine, Some(49));
}

#[test]
fn without_an_allowance_of_its_own_it_leaves_the_memory_to_the_runs() {
    let disk = SimDisk::new(1);
    let engine = large_store(&disk);
    let misses_after_reading = [0, ALLOWED].map(|limit| {
        engine.limit_answer_cache(limit);
        engine.fit_cache(ALLOWED, false);
        expect(&*engine, Some(0));
        misses(&*engine, &disk)
    });
    assert_eq!(misses_after_reading, [HOT as usize, 0]);
}

/// A store on a full disk asks this, to learn whether it has yet to save a deletion.
#[test]
fn a_scan_of_a_key_that_has_been_cleared_ends_at_once() {
    let (engine, key) = (large_store(&SimDisk::new(1)), key(0));
    write_version(&*engine, 1, true);
    let scan = || {
        let first = Target::Members { from: None, direction: Direction::Forward, limit: 1 };
        match engine.read(&Lookup::new(borrowed(&key), first)).unwrap() {
            Found::Members(members) => (members.iter().count(), members.range.end.is_some()),
            found => panic!("{found:?}"),
        }
    };
    assert_eq!(scan(), (1, true));
    let clear = Change { key: key.clone(), clears: true, objects: Vec::new() };
    ingest(&*engine, &[clear], 0, false, true).unwrap();
    assert_eq!(scan(), (0, false));
}

/// A quick disk answers most reads before a lookup has to wait, so those cannot be the only ones that are kept.
#[test]
fn a_group_that_does_not_wait_fills_it_and_is_answered_by_it() {
    let disk = SimDisk::new(1);
    let engine = large_store(&disk);
    let keys = Vec::from_iter((0..HOT).map(key));
    let objects = Vec::from_iter(keys.iter().map(|key| (borrowed(key), &[][..])));
    let count_found = || {
        let mut count = 0;
        engine.try_read_group(&objects, &mut |_, _, value| {
            count += u32::from(value == Some(&[0; 4]))
        });
        count
    };
    // The simulated page cache has half of the blocks.
    let at_hand = count_found();
    assert!(at_hand > HOT / 4 && engine.stats().disk_reads >= u64::from(HOT - at_hand));
    disk.inject(Fault::Error, 0);
    assert_eq!(count_found(), at_hand);
}

#[test]
fn a_pass_over_cold_keys_stays_within_the_allowance_and_spares_the_hot_ones() {
    let disk = SimDisk::new(1);
    let engine = large_store(&disk);
    for number in HOT..KEYS {
        if number % 2000 == 0 {
            expect(&*engine, Some(0));
        }
        engine.read(&Lookup::new(borrowed(&key(number)), Target::Object(Bytes::new()))).unwrap();
    }
    assert!((ALLOWED * 3 / 4..=ALLOWED).contains(&engine.cache_bytes()));
    assert!(misses(&*engine, &disk) < HOT as usize / 20);
    for allowed in [ALLOWED / 4, 0] {
        (0..2).for_each(|_| _ = engine.fit_cache(allowed, false));
        assert!(engine.cache_bytes() <= allowed);
        expect(&*engine, Some(0));
    }
}

#[test]
fn it_shows_nothing_of_an_abandoned_checkpoint_or_of_what_is_wiped() {
    let engine = large_store(&SimDisk::new(1));
    expect(&*engine, Some(0));
    write_version(&*engine, 1, false);
    expect(&*engine, Some(0));
    ingest(&*engine, &[], 0, false, true).unwrap();
    engine.fit_cache(ALLOWED, false);
    (0..2).for_each(|_| expect(&*engine, Some(0)));
    ingest(&*engine, &[], 0, true, true).unwrap();
    expect(&*engine, None);
}

/// The cache is too small for the hot keys, so answers are added at every point of a checkpoint.
#[test]
fn readers_beside_checkpoints_see_no_version_too_old_or_too_new() {
    let engine = large_store(&SimDisk::new(1));
    let (committed, may_show, is_done) =
        (AtomicU32::new(0), AtomicU32::new(0), AtomicBool::new(false));
    let read = |seed| {
        let rng = &mut StdRng::seed_from_u64(seed);
        while !is_done.load(SeqCst) {
            let least = committed.load(SeqCst);
            let found = versions(&*engine, rng.random_range(0..HOT)).unwrap();
            let right = least..=may_show.load(SeqCst);
            assert!(
                found.iter().all(|it| right.contains(&it.unwrap())),
                "{found:?}, not {right:?}"
            );
        }
    };
    std::thread::scope(|scope| {
        (0..3).for_each(|seed| drop(scope.spawn(move || read(seed))));
        for version in 1..150 {
            engine.fit_cache(ALLOWED / 8, false);
            let checkpoint = engine.begin(Vec::new()).unwrap();
            let changes = in_order((0..HOT).map(|number| change(number, version)));
            for partition in 0..engine.partitions() {
                let hashes = hashes_of(partition, engine.partitions());
                let mut writer = checkpoint.writer(partition, false).unwrap();
                let own = changes.iter().filter(|change| hashes.contains(&change.key.0));
                own.for_each(|change| change.write_to(&mut *writer).unwrap());
                writer.finish().unwrap();
            }
            may_show.store(version, SeqCst);
            checkpoint.commit().unwrap();
            committed.store(version, SeqCst);
            drop(checkpoint);
            compact_all(&*engine, false).unwrap();
        }
        is_done.store(true, SeqCst);
    });
}
