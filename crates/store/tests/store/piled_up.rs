//! What a store asks of a disk that has let its checkpoints pile up. It is counted, and not timed.

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use abreast_engine::{Backend, InMemory, Lsm, Operation};
use abreast_log::{Batch, Mark, Point, RecordBuilder, Write};
use abreast_store::{Event, IoMode, Options, Store};
use abreast_vfs::sim::SimDisk;
use abreast_view::{ByName, HEADER, HashSecret, Interrupted};
use parking_lot::Mutex;

const MEMORY: u64 = 48 << 20;
const MEBIBYTE: usize = 1 << 20;

/// Replays one checkpoint with this many new keys, which fall in every part.
fn replay(store: &Store, keys: usize, value_bytes: usize) {
    let end = Mark { position: store.readable().position.next(), ..Mark::default() };
    let (mut record, value) = (RecordBuilder::default(), vec![7; value_bytes]);
    for number in 0..keys {
        let key = [end.position.0 as u32, number as u32].map(u32::to_be_bytes).concat();
        record.push(Write::Object { key: &key, field: HEADER, value: Some(&value) });
    }
    let batch = Batch::new([record.record()], end, Point::Checkpoint);
    let changes: Vec<_> = record.record().writes().map(|w| store.change(end.position, w)).collect();
    store.install(batch.header(), &changes);
    store.publish(batch.header());
}

/// Replays while checkpoints stand still, as far as the store allows, and then lets them finish.
/// Returns how many there were, and the most memory that they took.
fn pile_up(backend: &dyn Backend, dir: &Path, keys: usize, value_bytes: usize) -> (u64, u64) {
    let gate = Arc::new(Mutex::new(()));
    let (closed, waiter) = (gate.lock(), Arc::clone(&gate));
    let on_event = move |event| match event {
        Event::Checkpointed { .. } => drop(waiter.lock()),
        Event::Failed(error) => panic!("{error}"),
        _ => {}
    };
    let store =
        Store::open_with(backend, dir, Options::with_public_secret(MEMORY), on_event).unwrap();
    let wait_for_checkpoints = || {
        let started = Instant::now();
        while store.stats().checkpoints_due > 0 {
            assert!(started.elapsed() < Duration::from_secs(120), "a checkpoint has failed");
            std::thread::sleep(Duration::from_millis(1));
        }
    };
    replay(&store, 0, 0);
    wait_for_checkpoints();
    while !store.is_congested() {
        replay(&store, keys, value_bytes);
    }
    let piled = (store.stats().checkpoints_due as u64, store.stats().memory_bytes);
    drop(closed);
    wait_for_checkpoints();
    piled
}

/// A set of files costs some thirty syncs, however small it is. Checkpoints of 8 MiB or more have one each.
#[test]
fn a_set_of_files_is_written_for_no_less_than_sixteen_mebibytes_of_log() {
    for mebibytes in [1, 3, 16] {
        let (dir, backend) = (tempfile::tempdir().unwrap(), InMemory::new(abreast_vfs::real()));
        let commits = Arc::new(AtomicUsize::new(0));
        let counter = Arc::clone(&commits);
        backend.fail_with(move |operation| {
            counter.fetch_add((operation == Operation::Commit).into(), Ordering::Relaxed);
            Ok(())
        });
        let (checkpoints, memory) = pile_up(&backend, dir.path(), mebibytes * 1024, 1010);
        let log_bytes = checkpoints as usize * mebibytes * MEBIBYTE;
        // The first checkpoint holds only its position.
        let sets = commits.load(Ordering::Relaxed) - 1;
        assert!(log_bytes / sets >= 16 * MEBIBYTE, "{sets} for {log_bytes} bytes");
        assert!(memory < MEMORY + (64 << 20), "{checkpoints} checkpoints took {memory} bytes");
    }
}

/// Publishes `bytes` of log with nothing to install, so that its checkpoint takes no time.
fn publish_padding(store: &Store, bytes: u64, point: Point) {
    let end = Mark { position: store.readable().position.next(), ..Mark::default() };
    let mut record = RecordBuilder::default();
    record.push(Write::Object { key: b"", field: HEADER, value: Some(&vec![0; bytes as usize]) });
    store.publish(Batch::new([record.record()], end, point).header());
}

/// A checkpoint with time to spare would wait 5 s for each of these readers, and so for two minutes in all.
#[test]
fn a_checkpoint_gives_up_on_a_slow_reader_before_writers_are_held_back() {
    let (dir, backend) = (tempfile::tempdir().unwrap(), InMemory::new(abreast_vfs::real()));
    let options = Options::with_public_secret(256 << 20);
    let store = Store::open_with(&backend, dir.path(), options, |_| {}).unwrap();
    let started = Instant::now();
    for _ in 0..24 {
        let mut reader = store.snapshot(IoMode::Blocking);
        publish_padding(&store, 0, Point::Checkpoint);
        publish_padding(&store, store.checkpoint_bytes() * 3 / 2, Point::Checkpoint);
        assert_eq!(store.pressure(), 0.0);
        while reader.get(b"key", HEADER, &mut Vec::new()) != Err(Interrupted::SnapshotTooOld) {
            assert!(started.elapsed() < Duration::from_secs(100), "checkpoints wait for readers");
            std::thread::sleep(Duration::from_millis(1));
        }
        drop(reader);
        while store.stats().checkpoints_due > 0 {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

#[test]
fn objects_that_take_more_memory_than_log_pile_up_no_further_in_memory() {
    let (_, memory) = pile_up(
        &*abreast_store::default_backend(),
        tempfile::tempdir().unwrap().path(),
        100_000,
        1,
    );
    assert!(memory < MEMORY + (64 << 20), "they took {memory} bytes");
}

/// The same on the real engine, where a set is a manifest and at most a run for each of 32 partitions.
#[test]
fn the_real_engine_gets_no_more_manifests_and_runs_than_those_sets_have() {
    for mebibytes in [1, 3, 16] {
        let (dir, manifests) = (Path::new("/store"), Arc::new(Mutex::new(HashSet::new())));
        let drafts = Arc::clone(&manifests);
        let disk = SimDisk::new(0).observed(move |disk| {
            // Compactions save manifests too, from other threads.
            if std::thread::current().name() == Some("checkpoint") {
                let draft = disk.vfs().read(&dir.join("manifest.new")).ok();
                drafts.lock().extend(draft.filter(|bytes| !bytes.is_empty()));
            }
        });
        let backend = Lsm::new(disk.vfs());
        let (checkpoints, memory) = pile_up(&backend, dir, mebibytes * 1024, 1010);
        let log_bytes = checkpoints as usize * mebibytes * MEBIBYTE;
        // The first checkpoint holds only its position.
        let sets = manifests.lock().len() - 1;
        assert!(log_bytes / sets >= 16 * MEBIBYTE, "{sets} manifests for {log_bytes} bytes");
        let engine = backend.open(dir, abreast_store::hasher(HashSecret::PUBLIC)).unwrap();
        let runs = engine.export().unwrap().iter().filter(|file| file.is_immutable).count();
        assert!(log_bytes / runs.div_ceil(32) >= 16 * MEBIBYTE, "{runs} for {log_bytes} bytes");
        assert!(memory < MEMORY + (64 << 20), "{checkpoints} checkpoints took {memory} bytes");
    }
}
