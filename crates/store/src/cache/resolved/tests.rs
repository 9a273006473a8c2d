//! An answer that was resolved early must spare the lookup, and never outlive its truth.

use std::sync::Arc;
use std::time::{Duration, Instant};

use abreast_log::{Batch, Epoch, Mark, Point, Record, Sequencer, Write};
use abreast_view::prefetch::{FieldsOf, Likely, MemberHint};
use abreast_view::{ByName, HEADER, HashedKey, View};

use super::*;
use crate::{IoMode, Options, Store};

/// Large enough to be evicted from a store with no memory, whatever shard it is in.
const OLD: &[u8] = &[1; 4096];
const NEW: &[u8] = &[2; 4096];
const PLENTY: u64 = 1 << 30;

fn commit(store: &Store, write: Write<'_>, point: Point) {
    let end = Mark { position: store.readable().position.next(), ..Mark::default() };
    let batch = Batch::new([Record::default()], end, point);
    store.install(batch.header(), &[store.change(end.position, write)]);
    store.publish(batch.header());
    store.hurry_checkpoints_until(|| store.stats().checkpoints_due == 0);
}

fn put(value: &[u8]) -> Write<'_> {
    Write::Object { key: b"key", field: HEADER, value: Some(value) }
}

/// A store whose one key is in the engine alone.
fn cold(value: &[u8], memory: u64) -> (Arc<Store>, tempfile::TempDir) {
    let dir = tempfile::tempdir().unwrap();
    let open = || Store::open(dir.path(), Options::with_public_secret(memory), |_| {}).unwrap();
    commit(&open(), put(value), Point::Checkpoint);
    (open(), dir)
}

fn prefetch(store: &Store, key: &[u8]) {
    let mut group = store.prefetch();
    group.add(HashedKey::new(store.hash_secret(), key), false);
    group.fetch();
}

fn get(view: &mut dyn View, key: &[u8]) -> Option<u8> {
    let mut value = Vec::new();
    view.get(key, HEADER, &mut value).unwrap().then(|| value[0])
}

fn read(store: &Store, key: &[u8]) -> Option<u8> {
    get(&mut store.snapshot(IoMode::NonBlocking), key)
}

fn is_in_table(store: &Store) -> bool {
    let key = Key::public(b"key");
    store.shared.memory.write(key.shard()).headers.newest(key).is_some()
}

fn wait_for_eviction(store: &Store) {
    let started = Instant::now();
    while is_in_table(store) {
        assert!(started.elapsed() < Duration::from_secs(120));
        std::thread::sleep(Duration::from_millis(1));
    }
}

#[test]
fn a_miss_is_looked_up_once_and_enters_the_table_with_its_second_reader() {
    let (store, _dir) = cold(OLD, PLENTY);
    prefetch(&store, b"key");
    prefetch(&store, b"absent");
    assert_eq!(store.stats().fills, 2);
    let mut first = store.snapshot(IoMode::Blocking);
    assert_eq!([get(&mut first, b"key"), get(&mut first, b"key")], [Some(1); 2]);
    assert!(!is_in_table(&store));
    assert_eq!([read(&store, b"key"), read(&store, b"absent")], [Some(1), None]);
    assert!(is_in_table(&store));
    assert_eq!(store.stats().fills, 2);
}

/// A store that has been opened again cannot tell which keys have no members.
#[test]
fn a_member_is_looked_up_ahead_only_if_its_header_has_led_to_it() {
    let fields: FieldsOf = |header, _, [field, _], each| {
        if header != NEW {
            each(Likely::Member(field));
            each(Likely::Place(b"elsewhere"));
        }
    };
    let lookups = |store: &Store| {
        let (mut group, before) = (store.prefetch(), store.stats().fills);
        let hint = MemberHint { words: [b"member", b""], fields };
        group.add_with_members(HashedKey::new(store.hash_secret(), b"key"), false, hint);
        group.fetch();
        store.stats().fills - before
    };
    let (store, _dir) = cold(OLD, PLENTY);
    assert_eq!(lookups(&store), 2, "the header, and then the member");

    let (store, _dir) = cold(OLD, PLENTY);
    let end = Mark { position: store.readable().position.next(), ..Mark::default() };
    let batch = Batch::new([Record::default()], end, Point::Plain);
    store.install(batch.header(), &[store.change(end.position, put(NEW))]);
    assert_eq!(lookups(&store), 0, "the header cannot be read yet");
    store.publish(batch.header());
    assert_eq!(lookups(&store), 0, "the header leads to no member");
}

#[test]
fn a_key_that_only_transactions_read_enters_the_table_in_the_end() {
    let (store, _dir) = cold(OLD, PLENTY);
    let sequencer = Sequencer::new(store.readable(), Epoch(1));
    for _ in 0..64 {
        prefetch(&store, b"key");
        let mut locks = store.lock_set();
        locks.add(b"key");
        let mut transaction = store.begin(&sequencer, locks, 0, IoMode::Blocking).unwrap();
        assert_eq!(get(&mut transaction, b"key"), Some(1));
    }
    assert!(is_in_table(&store));
}

#[test]
fn an_answer_gives_way_to_a_write_and_to_a_wipe() {
    for (write, expected) in [(put(NEW), Some(2)), (Write::ClearAll, None)] {
        for point in [Point::Plain, Point::Checkpoint] {
            let (store, _dir) = cold(OLD, PLENTY);
            prefetch(&store, b"key");
            commit(&store, write, point);
            assert_eq!(read(&store, b"key"), expected);
        }
    }
}

#[test]
fn an_answer_does_not_stand_in_for_a_write_that_has_been_evicted() {
    let (store, _dir) = cold(OLD, 0);
    prefetch(&store, b"key");
    assert_eq!(store.stats().fills, 1);
    commit(&store, put(NEW), Point::Checkpoint);
    wait_for_eviction(&store);
    assert_eq!(get(&mut store.snapshot(IoMode::Blocking), b"key"), Some(2));
}

#[test]
fn a_reader_of_an_older_checkpoint_takes_no_answer_of_a_newer_one() {
    let (store, _dir) = cold(OLD, 0);
    let found = store.read_checkpoint(Position(1), |checkpoint| {
        commit(&store, put(NEW), Point::Checkpoint);
        wait_for_eviction(&store);
        prefetch(&store, b"key");
        get(&mut checkpoint.snapshot(), b"key")
    });
    assert_eq!(found, Some(Some(1)));
}

/// As when a node is rebuilt under its clients' threads.
#[test]
fn an_answer_is_not_taken_for_another_stores() {
    let ((one, _one_dir), (other, _other_dir)) = (cold(OLD, PLENTY), cold(NEW, PLENTY));
    prefetch(&one, b"key");
    assert_eq!([read(&other, b"key"), read(&one, b"key")], [Some(2), Some(1)]);
}

#[test]
fn a_full_generation_tells_apart_objects_with_one_hash() {
    let (mut generation, key) = (Generation::default(), |bytes| Key { bytes, hash: u64::MAX });
    let names = Vec::from_iter((0..GENERATION_ANSWERS).map(|number| format!("{number:010}")));
    let object = |number: usize| {
        let (bytes, field) = names[number].as_bytes().split_at(number % 11);
        (key(bytes), field, [None, Some(&[][..]), Some(field)][number % 3])
    };
    for (key, field, value) in (0..GENERATION_ANSWERS).map(object) {
        assert!(!generation.is_full() && generation.get(key, field).is_none());
        generation.insert(key, field, value);
    }
    assert!(generation.is_full());
    for (key, field, value) in (0..GENERATION_ANSWERS).map(object) {
        assert_eq!(generation.get(key, field), Some(value));
    }
}
