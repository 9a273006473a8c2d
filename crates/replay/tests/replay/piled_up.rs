//! Replay while no checkpoint ends. It is counted, and not timed.

use std::sync::mpsc::Sender;

use abreast_store::{Backpressure, Bottleneck};

use super::*;

const MEMORY: u64 = 512 << 20;
const KEYS_A_BATCH: u64 = 256;

/// A store whose first checkpoint ends, and whose next does not begin until the sender is dropped.
fn with_checkpoints_held(dir: &Path) -> (Arc<Store>, Sender<()>) {
    let (release, held) = channel::<()>();
    let held = std::sync::Mutex::new(held);
    let on_event = move |event| match event {
        Event::Checkpointed { .. } => _ = held.lock().unwrap().recv(),
        Event::Failed(error) => panic!("{error}"),
        _ => {}
    };
    let options = abreast_store::Options::with_public_secret(MEMORY);
    (Store::open(dir, options, on_event).unwrap(), release)
}

/// Replays twice the node's memory as the replayer does, with checkpoints of the usual size. Returns
/// how things stood when the store first slowed it, and the most memory that its table took.
fn replay_all(store: &Arc<Store>, release: Sender<()>, key: fn(u64) -> u64) -> (Scene, u64) {
    let replay = Replay::start(store.clone(), Options::default());
    let (value, batches_a_checkpoint) =
        ([7; 1000], store.checkpoint_bytes() / (KEYS_A_BATCH << 10));
    let feed = || {
        let mut most_memory = 0;
        for at in 0..2 * MEMORY / (KEYS_A_BATCH << 10) {
            let numbers = at * KEYS_A_BATCH..(at + 1) * KEYS_A_BATCH;
            let keys = Vec::from_iter(numbers.map(|number| key(number).to_be_bytes()));
            let records = [record(keys.iter().map(|key| put(key, HEADER, &value)))];
            let point =
                if at % batches_a_checkpoint == 0 { Point::Checkpoint } else { Point::Plain };
            while let Err(refusal) = replay.submit_if_room(batch(Position(at), &records, point)) {
                store.make_room_to_replay(refusal.bytes);
            }
            most_memory = most_memory.max(store.stats().memory_bytes);
        }
        replay.finish();
        most_memory
    };
    std::thread::scope(|scope| {
        let (feeder, release) = (scope.spawn(feed), release);
        // Long after the point where checkpoints count as piled up.
        wait_until(|| store.stats().checkpoints_due >= 10 && store.backpressure().slows_replay);
        let scene =
            Scene { backpressure: store.backpressure(), is_congested: store.is_congested() };
        wait_until(|| store.stats().memory_bytes.max(store.unsaved_bytes()) > MEMORY * 3 / 4);
        assert!(!feeder.is_finished());
        drop(release);
        (scene, feeder.join().unwrap())
    })
}

struct Scene {
    backpressure: Backpressure,
    is_congested: bool,
}

#[test]
fn it_goes_on_until_memory_is_full_and_says_why_it_slows() {
    let dir = tempfile::tempdir().unwrap();
    let (store, release) = with_checkpoints_held(dir.path());
    let (scene, most_memory) = replay_all(&store, release, |number| number);
    let bottleneck = Some(Bottleneck::Checkpoints);
    assert_eq!((scene.backpressure.level, scene.backpressure.bottleneck), (1.0, bottleneck));
    assert!(scene.is_congested, "a primary would take writes");
    assert!(most_memory < MEMORY, "the table took {most_memory} bytes");
    wait_until(|| store.backpressure() == Backpressure::default());
}

#[test]
fn overwrites_that_take_no_memory_pile_up_no_further_than_its_size() {
    let dir = tempfile::tempdir().unwrap();
    let (store, release) = with_checkpoints_held(dir.path());
    let (watched, most_unsaved) = (store.clone(), std::sync::atomic::AtomicU64::new(0));
    std::thread::scope(|scope| {
        let feeder = scope.spawn(|| replay_all(&store, release, |number| number % KEYS_A_BATCH));
        wait_until(|| {
            most_unsaved.fetch_max(watched.unsaved_bytes(), std::sync::atomic::Ordering::Relaxed);
            feeder.is_finished()
        });
    });
    assert!(most_unsaved.into_inner() < MEMORY + store.checkpoint_bytes());
}
