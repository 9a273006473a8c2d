//! What stays in memory when not everything can.

use std::ops::Bound::{Included, Unbounded};
use std::ops::{ControlFlow, Range};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use abreast_log::{Batch, Mark, Point, Record, Write};
use abreast_store::{IoMode, Options, Stats, Store};
use abreast_view::{ByName, Direction, HEADER, View};

const MEMORY: u64 = 32 << 20;
/// About four times what fits.
const KEYS: u32 = 150_000;
const VALUE: &[u8] = &[7; 500];

/// A store in which each key has this one object, and is saved.
fn filled(dir: &tempfile::TempDir, field: &[u8]) -> Arc<Store> {
    let store = Store::open(dir.path(), Options::with_public_secret(MEMORY), |_| {}).unwrap();
    let end = Mark { position: store.readable().position.next(), ..Mark::default() };
    let batch = Batch::new([Record::default()], end, Point::Checkpoint);
    for key in (0..KEYS).map(u32::to_be_bytes) {
        let write = Write::Object { key: &key, field, value: Some(VALUE) };
        store.install(batch.header(), &[store.change(end.position, write)]);
    }
    store.publish(batch.header());
    settle(&store);
    store
}

fn settle(store: &Store) {
    let started = Instant::now();
    while store.stats().memory_bytes > store.stats().memory_budget {
        assert!(started.elapsed() < Duration::from_secs(120), "{:?}", store.stats());
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// Reads no faster than the evictor makes room, and returns how often the engine was asked.
fn read(store: &Store, keys: Range<u32>, read: impl Fn(&mut dyn View, &[u8])) -> u64 {
    let before = store.stats().fills;
    for key in keys {
        read(&mut store.snapshot(IoMode::Blocking), &key.to_be_bytes());
        if key % 1000 == 0 {
            settle(store);
        }
    }
    store.stats().fills - before
}

#[test]
fn a_pass_over_everything_does_not_push_out_what_is_read_often() {
    let dir = tempfile::tempdir().unwrap();
    let store = filled(&dir, HEADER);
    let get = |view: &mut dyn View, key: &[u8]| {
        assert!(view.get(key, HEADER, &mut Vec::new()).unwrap());
    };
    let popular = 0..2000;
    for start in (0..KEYS).step_by(10_000) {
        read(&store, popular.clone(), get);
        read(&store, start..start + 10_000, get);
    }
    read(&store, popular.end..KEYS, get);
    let misses = read(&store, popular.clone(), get);
    assert!(misses < u64::from(popular.end) / 2, "{misses}");
}

#[test]
fn the_cache_shrinks_under_memory_pressure_and_grows_again_after() {
    let dir = tempfile::tempdir().unwrap();
    let store = filled(&dir, HEADER);
    let usual = store.stats().memory_budget;
    let wait_until = |holds: &dyn Fn(Stats) -> bool| {
        let started = Instant::now();
        while !holds(store.stats()) {
            assert!(started.elapsed() < Duration::from_secs(120), "{:?}", store.stats());
            std::thread::sleep(Duration::from_millis(10));
        }
    };
    store.note_memory_pressure(1.0);
    wait_until(&|stats| stats.memory_bytes < usual / 2);
    store.note_memory_pressure(0.0);
    wait_until(&|stats| stats.memory_budget > usual * 9 / 10);
}

#[test]
fn an_object_is_cached_when_it_is_missed_for_the_second_time() {
    for field in [HEADER, b"member"] {
        let dir = tempfile::tempdir().unwrap();
        drop(filled(&dir, field));
        let store = Store::open(dir.path(), Options::with_public_secret(1 << 30), |_| {}).unwrap();
        let get = |view: &mut dyn View, key: &[u8]| {
            // Within one view, that is one miss.
            (0..3).for_each(|_| assert!(view.get(key, field, &mut Vec::new()).unwrap()));
        };
        assert_eq!([(); 3].map(|()| read(&store, 0..10, get)), [10, 10, 0]);
    }
}

#[test]
fn collections_that_are_all_scanned_often_still_keep_to_the_budget() {
    let dir = tempfile::tempdir().unwrap();
    let store = filled(&dir, b"member");
    let scan = |view: &mut dyn View, key: &[u8]| {
        let go_on = &mut |_: &[u8], _: &[u8]| ControlFlow::Continue(());
        view.scan(key, (Unbounded, Unbounded), Direction::Forward, go_on).unwrap();
    };
    for _ in 0..3 {
        assert!(read(&store, 0..KEYS / 3, scan) > 0);
    }
}

/// The engine gives no room to a huge member that it takes to lie beyond the range. If it was wrong
/// about that, the scan would ask again for ever.
#[test]
fn a_cold_scan_finds_the_huge_members_at_both_ends_of_its_range() {
    let dir = tempfile::tempdir().unwrap();
    let open = || Store::open(dir.path(), Options::with_public_secret(1 << 30), |_| {}).unwrap();
    let (store, huge) = (open(), vec![7; 4 << 20]);
    let end = Mark { position: store.readable().position.next(), ..Mark::default() };
    let batch = Batch::new([Record::default()], end, Point::Checkpoint);
    for field in [b"a", b"b", b"c", b"d"] {
        let write = Write::Object { key: b"key", field, value: Some(&huge) };
        store.install(batch.header(), &[store.change(end.position, write)]);
    }
    store.publish(batch.header());
    let started = Instant::now();
    while store.checkpointed() != end {
        assert!(started.elapsed() < Duration::from_secs(120), "the checkpoint never ends");
        std::thread::sleep(Duration::from_millis(1));
    }
    drop(store);

    for (direction, expected) in [(Direction::Forward, b"bc"), (Direction::Backward, b"cb")] {
        let (store, (sender, receiver)) = (open(), mpsc::channel());
        let scan = std::thread::spawn(move || {
            let (range, mut fields) = ((Included(&b"b"[..]), Included(&b"c"[..])), Vec::new());
            let visit = &mut |field: &[u8], _: &[u8]| {
                fields.extend_from_slice(field);
                ControlFlow::Continue(())
            };
            store.snapshot(IoMode::Blocking).scan(b"key", range, direction, visit).unwrap();
            sender.send(fields).unwrap();
        });
        assert_eq!(receiver.recv_timeout(Duration::from_secs(60)).unwrap(), expected);
        scan.join().unwrap();
    }
}
