//! The keyed hash: what a scan shows of it, and that a store keeps to one secret.

use std::collections::HashMap;

use abreast_log::{Draft, Epoch, Point, Sequencer};
use abreast_store::{Error, IoMode, Options, Store};
use abreast_view::{ByName, HEADER, HashSecret, View};

const BOTTOM_HALF: u64 = u32::MAX as u64;

fn hash(key: &[u8]) -> u64 {
    HashSecret::PUBLIC.hash_key(key)
}

/// Some keys, in the order of their hashes. Two of those have the same top half.
fn keys() -> Vec<Vec<u8>> {
    let (mut tried, all) = (HashMap::new(), (0..).map(|n: u32| n.to_string().into_bytes()));
    let twins = |key: Vec<u8>| Some([tried.insert(hash(&key) >> 32, key.clone())?, key]);
    let twins = all.clone().find_map(twins).unwrap();
    let mut keys: Vec<_> = all.take(50).chain(twins).collect();
    keys.sort_by_key(|key| hash(key));
    keys
}

/// Makes all that was logged readable, and waits for the checkpoint that `point` may ask for.
fn publish(store: &Store, sequencer: &Sequencer, point: Point) {
    sequencer.append(Draft::tick(0)).unwrap();
    sequencer.seal(point).iter().for_each(|batch| store.publish(batch.header()));
    while store.stats().checkpoints_due > 0 {
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
}

fn page(view: &mut dyn View, cursor: u64) -> (Vec<Vec<u8>>, u64) {
    let mut page = Vec::new();
    let next = view.keys(cursor, 1, &mut page).unwrap();
    page.sort_by_key(|key| hash(key));
    (page, next)
}

fn check(view: &mut dyn View, keys: &[Vec<u8>]) {
    let (mut seen, mut cursor) = page(view, 0);
    while cursor != 0 {
        assert_eq!(cursor & BOTTOM_HALF, 0);
        let (page, next) = page(view, cursor);
        seen.extend(page);
        cursor = next;
    }
    assert_eq!(seen, keys);
    for key in keys {
        assert!(page(view, hash(key) | BOTTOM_HALF).0.contains(key), "bisection would work");
    }
}

#[test]
fn a_scan_neither_shows_nor_heeds_the_bottom_half_of_a_hash() {
    let (dir, keys) = (tempfile::tempdir().unwrap(), keys());
    let store = Store::open(dir.path(), Options::with_public_secret(64 << 20), |_| {}).unwrap();
    let (sequencer, mut scope) = (Sequencer::new(store.readable(), Epoch(1)), store.lock_set());
    scope.add_everything();
    let mut transaction = store.begin(&sequencer, scope, 0, IoMode::Blocking).unwrap();
    keys.iter().for_each(|key| transaction.put(key, HEADER, b"value"));
    check(&mut transaction, &keys);
    transaction.commit().unwrap();

    // The keys are found in memory at first, and in the engine after a checkpoint.
    for point in [Point::Plain, Point::Checkpoint] {
        publish(&store, &sequencer, point);
        check(&mut store.snapshot(IoMode::Blocking), &keys);
    }
}

#[test]
fn a_store_is_refused_under_any_secret_but_its_own() {
    let (dir, own) = (tempfile::tempdir().unwrap(), HashSecret::random());
    let open =
        |hash_secret| Store::open(dir.path(), Options { memory: 64 << 20, hash_secret }, |_| {});
    let store = open(own).unwrap();
    publish(&store, &Sequencer::new(store.readable(), Epoch(1)), Point::Checkpoint);
    let end = store.checkpointed();
    drop(store);

    assert!(matches!(open(HashSecret::random()), Err(Error::WrongSecret)));
    assert_eq!(open(own).unwrap().checkpointed(), end);
}
