//! One collection with a tree of several levels, against a plain map.
//!
//! Writes, roll-backs and eviction go on while checkpoints sweep it. A restart then shows whether
//! they saved everything.

use std::collections::BTreeMap;
use std::ops::{Bound, ControlFlow};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use abreast_log::{Batch, Mark, Point, Record, Write};
use abreast_store::{Event, IoMode, Options, Store};
use abreast_view::{ByName, Direction};
use rand::prelude::*;

const KEY: &[u8] = b"deep";
const FIELDS: u32 = 20_000;

type Members = BTreeMap<[u8; 4], Vec<u8>>;
type Writes = Vec<([u8; 4], Option<Vec<u8>>)>;

fn open(dir: &Path, memory: u64) -> Arc<Store> {
    let on_event = |event| assert!(!matches!(event, Event::Failed(_)), "{event:?}");
    Store::open(dir, Options::with_public_secret(memory), on_event).unwrap()
}

/// Puts or deletes a run of neighbours, which is mostly short and now and then many pages long.
fn any_writes(rng: &mut StdRng) -> Writes {
    let most = *[2, 2, 30, 3000].choose(rng).unwrap();
    let (first, count) = (rng.random_range(0..FIELDS), rng.random_range(1..most));
    let value = rng.random_ratio(2, 3).then(|| vec![rng.random(); 200]);
    (first..first + count).map(|field| (field.to_be_bytes(), value.clone())).collect()
}

fn install(store: &Store, writes: &Writes, point: Point) -> Batch {
    let end = Mark { position: store.readable().position.next(), ..Mark::default() };
    let batch = Batch::new([Record::default()], end, point);
    for (field, value) in writes {
        let write = Write::Object { key: KEY, field, value: value.as_deref() };
        store.install(batch.header(), &[store.change(end.position, write)]);
    }
    batch
}

fn compare(store: &Store, members: &Members, first: u32, count: u32) {
    let (start, end) = (first.to_be_bytes(), (first + count).to_be_bytes());
    let mut expected = members.range(start..end).map(|(field, value)| (&field[..], &value[..]));
    let mut visit = |field: &[u8], value: &[u8]| {
        assert!(Some((field, value)) == expected.next(), "{field:?}");
        ControlFlow::Continue(())
    };
    let range = (Bound::Included(&start[..]), Bound::Excluded(&end[..]));
    store.snapshot(IoMode::Blocking).scan(KEY, range, Direction::Forward, &mut visit).unwrap();
    assert_eq!(expected.count(), 0);
}

fn wait_for_checkpoints(store: &Store) {
    let started = Instant::now();
    while store.stats().checkpoints_due > 0 {
        assert!(started.elapsed() < Duration::from_secs(120), "a checkpoint has failed");
        std::thread::sleep(Duration::from_millis(1));
    }
}

fn run(seed: u64) {
    let (dir, rng) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(seed));
    let store = open(dir.path(), [0, 1 << 30][seed as usize % 2]);
    let mut members = Members::new();
    for _ in 0..30 {
        let mut point = Point::Checkpoint;
        // The first batch starts a checkpoint, and the others come while it runs.
        while point == Point::Checkpoint || store.stats().checkpoints_due > 0 && rng.random() {
            let writes = any_writes(rng);
            let batch = install(&store, &writes, std::mem::take(&mut point));
            store.publish(batch.header());
            for (field, value) in writes {
                members.remove(&field);
                members.extend(value.map(|value| (field, value)));
            }
        }
        while store.stats().checkpoints_due > 0 && rng.random_ratio(9, 10) {
            install(&store, &any_writes(rng), Point::Plain);
            store.roll_back();
        }
        compare(&store, &members, rng.random_range(0..FIELDS), 1000);
        wait_for_checkpoints(&store);
    }
    store.publish(install(&store, &Writes::new(), Point::Checkpoint).header());
    wait_for_checkpoints(&store);
    store.close();
    compare(&open(dir.path(), 1 << 30), &members, 0, 2 * FIELDS);
}

#[test]
fn checkpoints_save_all_of_it() {
    // Off by default, to keep the test short. Set it for a longer search after a change here. That
    // gain was not measured. See journal/decisions/switches.md.
    let seeds = std::env::var("SEEDS").map_or(8, |seeds| seeds.parse().unwrap());
    std::thread::scope(|scope| {
        for first in 0..8 {
            scope.spawn(move || (first..seeds).step_by(8).for_each(run));
        }
    });
}
