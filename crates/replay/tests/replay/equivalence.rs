//! Each strategy equals serial replay into a plain map, at every position that it publishes.
//!
//! A seed picks the log, the memory, the number of workers and where they are delayed. It cannot
//! fix what the threads then do, so a failure may need a few runs to come back.

use std::collections::BTreeSet;
use std::sync::{OnceLock, Weak};

use abreast_store::IoMode;
use parking_lot::Mutex;
use proptest::prelude::{ProptestConfig, any};
use rand::prelude::*;

use super::*;

const KEYS: u32 = 10;
const FIELDS: u32 = 300;
const BATCHES: usize = 40;

fn key(number: u32) -> Vec<u8> {
    "key".repeat(number as usize).into_bytes()
}

/// A record as a primary may write it: no object twice, but in any order.
fn random_record(rng: &mut StdRng) -> RecordBuilder {
    // Large enough to be cut into pieces, and to be installed in several turns.
    let huge = rng.random_ratio(1, 150);
    let mut objects = BTreeSet::new();
    for _ in 0..if huge { 2000 } else { rng.random_range(0..8) } {
        let member = rng.random_ratio(2, 3).then(|| rng.random_range(0..FIELDS).to_string());
        // Low keys are hot.
        let number = rng.random_range(0..KEYS).min(rng.random_range(0..KEYS));
        objects.insert((key(number), member.unwrap_or_default().into_bytes()));
    }
    let mut value = |_| {
        let length = if huge { 800 } else { rng.random_range(0..40) };
        rng.random_ratio(3, 4).then(|| vec![rng.random(); length])
    };
    let values: Vec<_> = objects.iter().map(&mut value).collect();
    let mut writes: Vec<_> = (objects.iter().zip(&values))
        .map(|((key, field), value)| Write::Object { key, field, value: value.as_deref() })
        .collect();
    let cleared = key(rng.random_range(0..KEYS));
    writes.extend(rng.random_ratio(1, 10).then_some(Write::ClearMembers { key: &cleared }));
    writes.extend(rng.random_ratio(1, 100).then_some(Write::ClearAll));
    writes.shuffle(rng);
    record(writes)
}

/// The batches, and the state after each.
fn random_log(rng: &mut StdRng) -> (Vec<Batch>, BTreeMap<Position, MapView>) {
    let (mut batches, mut states) = (Vec::new(), BTreeMap::new());
    let (mut end, mut model) = (Position::ZERO, MapView::default());
    for index in 1..=BATCHES {
        let records: Vec<_> = (0..rng.random_range(1..20)).map(|_| random_record(rng)).collect();
        records.iter().for_each(|record| model.apply(record.record()));
        let point = match rng.random_range(0..12) {
            _ if index == BATCHES => Point::Verify,
            0 => Point::Verify,
            1 => Point::Checkpoint,
            _ => Point::Plain,
        };
        batches.push(batch(end, &records, point));
        end = end + records.len() as u64;
        states.insert(end, model.clone());
    }
    (batches, states)
}

/// Delays a few records, so that many later ones overtake them.
fn delays(rng: &mut StdRng, end: Position) -> Hook {
    let delay = |_| (Position(rng.random_range(1..=end.0)), rng.random_range(0..3000));
    let delays = Mutex::new((0..30).map(delay).collect::<BTreeMap<_, _>>());
    Arc::new(move |position| {
        let micros = delays.lock().remove(&position);
        micros.into_iter().map(Duration::from_micros).for_each(std::thread::sleep);
    })
}

fn read_everything(store: &Store) -> (Position, MapView) {
    // A snapshot is interrupted only if it has held up a checkpoint for seconds.
    loop {
        let mut snapshot = store.snapshot(IoMode::Blocking);
        let keys = (0..KEYS).map(key).map(|key| Ok((objects(&mut snapshot, &key)?, key)));
        if let Ok(keys) = keys.collect::<Result<Vec<_>, Interrupted>>() {
            let live = keys.into_iter().filter(|(objects, _)| !objects.is_empty());
            let objects = live.map(|(objects, key)| (key, objects)).collect();
            return (snapshot.end().position, MapView { objects, ..MapView::default() });
        }
    }
}

/// Replays the log, checks every state that was shown, and returns the rolling digests.
fn check(
    strategy: Strategy,
    (batches, states): &(Vec<Batch>, BTreeMap<Position, MapView>),
    rng: &mut StdRng,
) -> Vec<Digest> {
    let dir = tempfile::tempdir().unwrap();
    let store: Arc<OnceLock<Weak<Store>>> = Arc::default();
    let (shown, published) = channel();
    let backup = Backup::open(dir.path(), *[0, 1 << 18, 1 << 30].choose(rng).unwrap(), {
        let store = store.clone();
        move || shown.send(read_everything(&store.wait().upgrade().unwrap())).unwrap()
    });
    store.set(Arc::downgrade(&backup.store)).unwrap();

    let end = *states.last_key_value().unwrap().0;
    let replay = backup.replay(strategy, rng.random_range(1..=8), Some(delays(rng, end)));
    let store = &*backup.store;
    std::thread::scope(|scope| {
        // This reader's snapshots, unlike the others, outlive their position.
        scope.spawn(|| {
            wait_until(|| {
                let (position, found) = read_everything(store);
                let expected = states.get(&position).cloned().unwrap_or_default();
                assert!(found == expected, "{strategy} shows a wrong state at {position}");
                position == end
            });
        });
        batches.iter().for_each(|batch| replay.submit(batch.clone()));
    });
    drop(replay);

    let published: BTreeMap<_, _> = published.try_iter().collect();
    assert!(published == *states, "{strategy} published a wrong state");
    for _ in batches.iter().filter(|batch| batch.header().point == Point::Verify) {
        let (position, digest) = backup.full.recv_timeout(PATIENCE).unwrap();
        assert_eq!(digest, digest_of(&states[&position]), "{strategy} saved a wrong state");
    }
    backup.rolling.try_iter().collect()
}

proptest::proptest! {
    #![proptest_config(ProptestConfig {
        // Off by default, to keep the test short. Set it for a longer search after a change here.
        // That gain was not measured. See journal/decisions/switches.md.
        cases: std::env::var("SEEDS").map_or(24, |seeds| seeds.parse().unwrap()),
        max_shrink_iters: 0,
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn every_strategy_equals_a_plain_map(seed in any::<u64>()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let log = random_log(rng);
        let [serial, graph, sharded] = STRATEGIES.map(|strategy| check(strategy, &log, rng));
        assert_eq!((&graph, &sharded), (&serial, &serial), "the rolling digests differ");
    }
}

/// The store would put these in order anyway, so the test above cannot tell if the graph does.
#[test]
fn the_graph_runs_the_writers_of_a_key_in_order() {
    let rng = &mut StdRng::seed_from_u64(1);
    let (batches, states) = random_log(rng);
    let delay = delays(rng, *states.last_key_value().unwrap().0);
    let (started, order) = channel();
    let hook: Hook = Arc::new(move |position| {
        delay(position);
        started.send(position).unwrap();
    });
    let dir = tempfile::tempdir().unwrap();
    let backup = Backup::open(dir.path(), 1 << 30, || {});
    let replay = backup.replay(Strategy::Graph, 8, Some(hook));
    batches.iter().for_each(|batch| replay.submit(batch.clone()));
    drop(replay);

    let records: BTreeMap<_, _> = batches.iter().flat_map(Batch::records).collect();
    let mut order: Vec<_> = order.try_iter().collect();
    order.dedup();
    assert!(!order.is_sorted(), "nothing ran in parallel");
    for key in (0..KEYS).map(key) {
        let conflicts = |write: Write<'_>| write.key().is_none_or(|written| written == key);
        assert!(order.iter().filter(|at| records[at].writes().any(conflicts)).is_sorted());
    }
}
