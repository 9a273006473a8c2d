//! A checkpoint of one huge collection whose writers keep its shard locked. It is counted in their turns.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use abreast_engine::InMemory;
use abreast_log::{Batch, Epoch, Mark, Point, Position, RecordBuilder, Sequencer, Write};
use abreast_store::{IoMode, Options, Store};
use abreast_vfs::sim::SimDisk;

const KEY: &[u8] = b"set";
/// They fill over 16,000 pages, and a checkpoint copies 16 in one step.
const MEMBERS: u32 = 100_000;
const STEPS: u64 = 1000;

#[test]
fn a_late_checkpoint_copies_many_steps_in_each_turn() {
    let (backend, options) =
        (InMemory::new(SimDisk::new(1).vfs()), Options::with_public_secret(1 << 30));
    let store = Store::open_with(&backend, "/store".as_ref(), options, |_| {}).unwrap();
    let mut record = RecordBuilder::default();
    for field in (0..MEMBERS).map(u32::to_be_bytes) {
        record.push(Write::Object { key: KEY, field: &field, value: Some(&[7; 140]) });
    }
    // Somebody waits for this kind of checkpoint, so it is urgent.
    let end = Mark { position: Position(1), ..Mark::default() };
    let batch = Batch::new([record.record()], end, Point::Verify);
    let changes: Vec<_> = record.record().writes().map(|w| store.change(end.position, w)).collect();
    store.install(batch.header(), &changes);

    let (sequencer, started) = (Sequencer::new(end, Epoch(1)), Instant::now());
    let turns = AtomicU64::new(0);
    let write = || {
        while store.checkpointed().position < end.position {
            assert!(started.elapsed() < Duration::from_secs(120), "the checkpoint is starved");
            let mut keys = store.lock_set();
            keys.add(KEY);
            let holder = store.begin(&sequencer, keys, 0, IoMode::Blocking).unwrap();
            std::thread::sleep(Duration::from_millis(5));
            turns.fetch_add(1, Relaxed);
            drop(holder);
            // A client's next request takes a moment to arrive.
            std::thread::sleep(Duration::from_micros(200));
        }
    };
    std::thread::scope(|scope| {
        (0..2).for_each(|_| drop(scope.spawn(write)));
        store.publish(batch.header());
    });
    let turns = turns.into_inner();
    assert!(turns < STEPS / 2, "it took {turns} turns");
}
