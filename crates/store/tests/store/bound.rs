//! Readers cannot take the table past its bound, nor keep it there. No checkpoint comes to help.

use std::ops::Bound::{Included, Unbounded};
use std::ops::ControlFlow;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use abreast_budget::{Account, Budget};
use abreast_engine::InMemory;
use abreast_log::{Batch, Epoch, Mark, Point, Record, Sequencer, Write};
use abreast_store::{IoMode, Options, Store, Versioned};
use abreast_vfs::sim::SimDisk;
use abreast_view::{ByName, Direction, HEADER, Interrupted, Writes};

/// The table's room is under 12 MiB, and readers may take it some 17 MiB further.
const MEMORY: u64 = 16 << 20;
const BOUND: u64 = 30 << 20;
const KEY: &[u8] = b"large";
/// So many of these are about twice the bound.
const COUNT: u32 = 1000;
const LONG: &[u8] = &[7; 60_000];

fn apply<'a>(store: &Store, point: Point, writes: impl IntoIterator<Item = Write<'a>>) {
    let end = Mark { position: store.readable().position.next(), ..Mark::default() };
    let batch = Batch::new([Record::default()], end, point);
    for write in writes {
        store.install(batch.header(), &[store.change(end.position, write)]);
    }
    store.publish(batch.header());
}

fn put<'a>(key: &'a [u8], field: &'a [u8], value: &'a [u8]) -> Write<'a> {
    Write::Object { key, field, value: Some(value) }
}

fn numbers() -> Vec<[u8; 4]> {
    (0..COUNT).map(u32::to_be_bytes).collect()
}

#[track_caller]
fn eventually(store: &Store, mut is_so: impl FnMut() -> bool) {
    let started = Instant::now();
    while !is_so() {
        assert!(started.elapsed() < Duration::from_secs(60), "{:?}", store.stats());
        std::thread::sleep(Duration::from_millis(1));
    }
}

#[track_caller]
fn settle(store: &Store) {
    eventually(store, || store.stats().memory_bytes <= store.stats().memory_budget);
}

/// A store that has these `writes` in its engine, and nothing in its table.
fn cold<'a>(writes: impl IntoIterator<Item = Write<'a>>) -> Arc<Store> {
    let (engine, options) =
        (InMemory::new(SimDisk::new(1).vfs()), Options::with_public_secret(MEMORY));
    let open = || Store::open_with(&engine, "/store".as_ref(), options, |_| {}).unwrap();
    let store = open();
    apply(&store, Point::Checkpoint, writes);
    eventually(&store, || store.checkpointed() == store.readable());
    drop(store);
    open()
}

/// Fills the table with `mebibytes` that only a checkpoint can free.
fn pin(store: &Store, mebibytes: u8) {
    let (keys, value): (Vec<_>, _) = ((0..mebibytes).map(|n| [n]).collect(), vec![0; 1 << 20]);
    apply(store, Point::Plain, keys.iter().map(|key| put(key, HEADER, &value)));
}

/// Caches what it reads, if it may.
fn get(store: &Store, key: &[u8], field: &[u8]) -> bool {
    let mut snapshot = store.snapshot(IoMode::Blocking);
    snapshot.read_ahead();
    snapshot.get(key, field, &mut Vec::new()).unwrap()
}

fn count(store: &Store, range: abreast_view::FieldRange<'_>) -> usize {
    let (mut snapshot, mut count) = (store.snapshot(IoMode::Blocking), 0);
    snapshot.read_ahead();
    let visit = &mut |_: &[u8], _: &[u8]| {
        count += 1;
        ControlFlow::Continue(())
    };
    snapshot.scan(KEY, range, Direction::Forward, visit).unwrap();
    count
}

#[test]
fn what_is_read_of_a_collection_that_has_had_one_write_is_evicted() {
    let fields = numbers();
    let store = cold(fields.iter().map(|field| put(KEY, field, LONG)));
    apply(&store, Point::Plain, [put(KEY, b"one more", b"")]);
    for field in &fields {
        assert!(get(&store, KEY, field));
        settle(&store);
    }
    assert_eq!(count(&store, (Unbounded, Unbounded)), fields.len() + 1);
    settle(&store);
}

#[test]
fn what_is_read_and_then_deleted_is_evicted() {
    let fields = numbers();
    let store = cold(fields.iter().map(|field| put(KEY, field, LONG)));
    let mut before = store.snapshot(IoMode::Blocking);
    for field in &fields {
        assert!(get(&store, KEY, field));
        apply(&store, Point::Plain, [Write::Object { key: KEY, field, value: None }]);
        settle(&store);
    }
    assert_eq!(count(&store, (Unbounded, Unbounded)), 0);
    assert!(fields.iter().all(|field| before.get(KEY, field, &mut Vec::new()).unwrap()));
}

#[test]
fn what_is_absent_takes_no_room_that_is_not_there() {
    let store = cold([put(KEY, b"member", b"")]);
    pin(&store, 40);
    let before = store.stats();
    for number in numbers() {
        let name = [&number, LONG].concat();
        assert!(!get(&store, KEY, &name) && !get(&store, &name, HEADER));
        assert_eq!(count(&store, (Included(&name), Included(&name))), 0);
    }
    let after = store.stats();
    assert_eq!((after.memory_bytes, after.evictions), (before.memory_bytes, before.evictions));
}

#[test]
fn what_is_read_for_a_parked_request_is_cached_only_if_there_is_room() {
    let keys = numbers();
    let store = cold(keys.iter().map(|key| put(key, HEADER, b"value")));
    let budget = Box::leak(Box::new(Budget::new(1 << 30)));
    let mut misses = keys.iter().filter_map(|key| {
        let mut snapshot = store.snapshot(IoMode::NonBlocking);
        let found = snapshot.get(key, HEADER, &mut Vec::new());
        (found == Err(Interrupted::WouldBlock)).then(|| snapshot.into_misses())
    });
    let mut fill = || {
        let ((sender, answers), allowance) = (mpsc::channel(), (Account::new(budget), 1 << 20));
        store.submit(misses.next().unwrap(), allowance, move |it| sender.send(it).unwrap());
        store.fill(answers.recv().unwrap())
    };
    assert!(fill());
    pin(&store, 40);
    assert!(!fill());
}

/// They are in the engine until the clear is checkpointed.
#[test]
fn eviction_does_not_bring_back_cleared_members() {
    let fields = numbers();
    let store = cold(fields.iter().map(|field| put(KEY, field, b"")).chain([put(b"a", b"a", b"")]));
    // Each clear drops the generations that nobody can read, and so in the end the first.
    let clear = |_| apply(&store, Point::Plain, [Write::ClearMembers { key: KEY }]);
    (0..4).for_each(clear);
    let mut cleared = store.snapshot(IoMode::Blocking);
    (0..4).for_each(clear);
    pin(&store, 15);
    // Each of these evictions takes a lap.
    for _ in 0..3 {
        let before = store.stats().evictions;
        assert!(get(&store, b"a", b"a"));
        eventually(&store, || store.stats().evictions > before);
    }
    assert!(!cleared.get(KEY, &fields[0], &mut Vec::new()).unwrap());
    assert_eq!(count(&store, (Unbounded, Unbounded)), 0);
}

#[test]
fn reading_saved_objects_over_and_over_does_not_keep_the_table_past_its_bound() {
    for field in [HEADER, b"member"] {
        let (store, keys) = (cold([]), numbers());
        let read_all = || keys.iter().for_each(|key| assert!(get(&store, key, field)));
        apply(&store, Point::Plain, keys.iter().map(|key| put(key, field, LONG)));
        apply(&store, Point::Checkpoint, []);
        eventually(&store, || {
            read_all();
            store.stats().memory_bytes <= BOUND
        });
    }
}

#[test]
fn a_store_asks_for_a_checkpoint_only_while_that_would_free_memory() {
    let store = cold([]);
    assert!(!store.wants_checkpoint());
    pin(&store, 60);
    eventually(&store, || store.wants_checkpoint());
    apply(&store, Point::Checkpoint, []);
    settle(&store);
    eventually(&store, || !store.wants_checkpoint() && !store.is_congested());
}

#[test]
fn a_store_is_congested_while_its_process_may_take_no_more_memory() {
    let store = cold([]);
    for is_full in [true, false] {
        store.note_full_memory(is_full);
        assert_eq!(store.is_congested(), is_full);
    }
}

/// On a large node the pressure can rise by gibibytes a second. Writes and replay would wait for
/// as long as eviction took to catch up with that.
#[test]
fn pressure_takes_the_room_away_no_faster_than_eviction_follows() {
    let (engine, options) =
        (InMemory::new(SimDisk::new(1).vfs()), Options::with_public_secret(256 << 20));
    let store = Store::open_with(&engine, "/store".as_ref(), options, |_| {}).unwrap();
    pin(&store, 100);
    let usual = store.stats().memory_budget;
    store.note_memory_pressure(1.0);
    eventually(&store, || store.wants_checkpoint());
    assert!(store.stats().memory_budget > usual / 2, "{:?}", store.stats());
    apply(&store, Point::Checkpoint, []);
    eventually(&store, || store.stats().memory_budget <= usual / 4 + (1 << 20));
}

/// As when its backups are slow to acknowledge. Nothing is published, so no generation can go.
#[test]
fn wipes_that_a_primary_has_not_committed_take_no_more_memory_than_one() {
    let (store, keys) = (cold([]), numbers());
    apply(&store, Point::Plain, keys.iter().map(|key| put(key, b"member", b"")));
    let sequencer = Sequencer::new(store.readable(), Epoch(1));
    let wipe = || {
        let mut scope = store.lock_set();
        scope.add_everything();
        let mut transaction = store.begin(&sequencer, scope, 0, IoMode::Blocking).unwrap();
        transaction.clear_all();
        transaction.commit().unwrap();
        sequencer.seal(Point::Plain);
        store.stats().memory_bytes
    };
    let sizes = [(); 50].map(|()| wipe());
    assert!(sizes[49] < sizes[0] * 2, "{sizes:?}");
    sequencer.close();
    store.roll_back();
    assert!(keys.iter().all(|key| get(&store, key, b"member")));
}
