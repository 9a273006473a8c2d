//! One worker is stuck in the middle of a batch.

use std::sync::atomic::{AtomicU64, Ordering};

use abreast_store::IoMode;
use parking_lot::Mutex;

use super::*;

/// With this much memory, workers may run a mebibyte ahead.
const MEMORY: u64 = 24 << 20;
const RUN_AHEAD_BYTES: u64 = 1 << 20;
const RECORDS_A_BATCH: u64 = 10;
const RECORD_BYTES: u64 = 1000;
/// Five times what fits in that.
const BATCHES: u64 = 500;
const READABLE: Position = Position(3 * RECORDS_A_BATCH);
const HELD: Position = Position(READABLE.0 + 5);

/// Each record writes a key of its own, and the last of each batch writes a shared one too.
fn log() -> impl Iterator<Item = Batch> {
    let numbered = |position: u64| {
        let key = position.to_be_bytes();
        let shared = position.is_multiple_of(RECORDS_A_BATCH).then(|| put(b"last", HEADER, &key));
        record(shared.into_iter().chain([put(&key, HEADER, &[0; RECORD_BYTES as usize])]))
    };
    (0..BATCHES).map(move |index| {
        let after = index * RECORDS_A_BATCH;
        let records: Vec<_> = (after + 1..=after + RECORDS_A_BATCH).map(numbered).collect();
        batch(Position(after), &records, Point::Plain)
    })
}

fn assert_shows_exactly(store: &Store, end: Position) {
    let (mut snapshot, mut value) = (store.snapshot(IoMode::Blocking), Vec::new());
    assert_eq!(snapshot.end().position, end);
    assert!(snapshot.get(b"last", HEADER, &mut value).unwrap());
    assert_eq!(value, end.0.to_be_bytes());
    for position in 1..=BATCHES * RECORDS_A_BATCH {
        let found = snapshot.get(&position.to_be_bytes(), HEADER, &mut value).unwrap();
        assert_eq!(found, position <= end.0, "record {position} at {end}");
    }
}

#[test]
fn the_others_go_on_within_a_bound_and_reads_stay_on_a_whole_prefix() {
    for strategy in STRATEGIES {
        let dir = tempfile::tempdir().unwrap();
        let backup = Backup::open(dir.path(), MEMORY, || {});
        let (gate, furthest) = (Arc::new(Mutex::new(())), Arc::new(AtomicU64::new(0)));
        let hook: Hook = Arc::new({
            let (gate, furthest) = (gate.clone(), furthest.clone());
            move |position| {
                furthest.fetch_max(position.0, Ordering::Relaxed);
                drop((position == HELD).then(|| gate.lock()));
            }
        });
        let replay = backup.replay(strategy, 4, Some(hook));
        let submitted = AtomicU64::new(0);
        std::thread::scope(|scope| {
            let _closed = gate.lock();
            scope.spawn(|| {
                for batch in log() {
                    replay.submit(batch);
                    submitted.fetch_add(RECORDS_A_BATCH, Ordering::Relaxed);
                }
            });
            let bound = READABLE.0 + RUN_AHEAD_BYTES / RECORD_BYTES + RECORDS_A_BATCH;
            let goal = if strategy == Strategy::Serial { HELD.0 } else { bound * 9 / 10 };
            wait_until(|| furthest.load(Ordering::Relaxed) >= goal);
            wait_until(|| backup.store.readable().position >= READABLE);
            // Time to overrun the bound, if it could be.
            wait_until(|| replay.holdup().unwrap().waiting_ms >= 200);

            assert!(submitted.load(Ordering::Relaxed) <= bound, "{strategy} ran too far ahead");
            assert_shows_exactly(&backup.store, READABLE);
            let holdup = replay.holdup().unwrap();
            assert_eq!((holdup.first, holdup.records), (READABLE.next(), RECORDS_A_BATCH as u32));
        });
        replay.finish();
        assert_eq!(replay.holdup(), None);
        assert_shows_exactly(&backup.store, Position(BATCHES * RECORDS_A_BATCH));
    }
}

#[test]
fn a_batch_that_a_panic_left_half_done_is_never_shown() {
    for strategy in [Strategy::Graph, Strategy::Sharded] {
        let dir = tempfile::tempdir().unwrap();
        let backup = Backup::open(dir.path(), 1 << 30, || {});
        // The first worker to start panics. The others share the batch, and finish well after it.
        let calls = Arc::new(AtomicU64::new(0));
        let hook: Hook = Arc::new({
            let calls = calls.clone();
            move |_| match calls.fetch_add(1, Ordering::Relaxed) {
                0 => panic!("planted"),
                _ => std::thread::sleep(Duration::from_millis(2)),
            }
        });
        let large = |key: u8| record([put(&[key], HEADER, &[0; Batch::FULL_SIZE / 16])]);
        let replay = backup.replay(strategy, 4, Some(hook));
        replay.submit(batch(Position::ZERO, &Vec::from_iter((0..64).map(large)), Point::Plain));
        let joined = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| drop(replay)));
        assert!(joined.is_err());
        wait_until(|| Arc::strong_count(&calls) == 1);
        assert!(calls.load(Ordering::Relaxed) > 1, "nobody shared the batch");
        assert_eq!(backup.store.readable().position, Position::ZERO, "{strategy}");
    }
}
