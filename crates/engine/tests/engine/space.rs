//! What the LSM tree takes of the disk and of memory. It is counted, and not timed.

use std::ops::Range;

use super::*;

fn open() -> Arc<dyn Engine> {
    Lsm(SimDisk::new(1).vfs()).open("/store".as_ref(), Arc::new(xxh3_64)).unwrap()
}

/// Gives each key a header of 100 random bytes, or deletes it.
fn write(engine: &dyn Engine, keys: impl Iterator<Item = u32>, deletes: bool) {
    let change = |number: u32| {
        let value = (!deletes).then(|| rand::random_iter().take(100).collect());
        let key = (xxh3_64(&number.to_le_bytes()), number.to_le_bytes().into());
        Change { key, clears: false, objects: vec![(Vec::new(), value)] }
    };
    let mut changes: Vec<_> = keys.map(change).collect();
    changes.sort_by_key(|change| change.key.0);
    ingest(engine, &changes, 0, false, true).unwrap();
    compact_all(engine, false).unwrap();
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
