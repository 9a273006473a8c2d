//! Records with very many members of one key, as `COPY` and the `*STORE` commands write.

use std::collections::BTreeSet;

use abreast_store::IoMode;
use rand::prelude::*;

use super::*;

const KEY: &[u8] = b"likes";

fn members<'a>(
    fields: impl IntoIterator<Item = &'a [u8; 4]>,
    value: Option<&[u8]>,
) -> RecordBuilder {
    record(fields.into_iter().map(|field| Write::Object { key: KEY, field, value }))
}

/// One by one, each would search the tree, which is four steps in this one.
#[test]
fn members_that_come_in_order_share_their_searches() {
    let fields = Vec::from_iter((0..200_000_u32).map(u32::to_be_bytes));
    for strategy in STRATEGIES {
        let dir = tempfile::tempdir().unwrap();
        let backup = Backup::open(dir.path(), 1 << 30, || {});
        let replay = backup.replay(strategy, 4, None);
        // They are added, and then deleted, which takes a step for each old version.
        for (value, most_steps) in [(Some(&b""[..]), fields.len() / 2), (None, fields.len() * 2)] {
            let (after, before) = (backup.store.readable().position, backup.store.install_steps());
            replay.submit(batch(after, &[members(&fields, value)], Point::Plain));
            replay.finish();
            let steps = backup.store.install_steps() - before;
            assert!(steps < most_steps as u64, "{strategy} took {steps} steps");
        }
    }
}

/// Runs of members that are dense or scattered, small or large, and in order or not, over each other.
#[test]
fn they_leave_the_same_state_as_a_plain_map() {
    for seed in 0..12 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let dir = tempfile::tempdir().unwrap();
        let backup = Backup::open(dir.path(), *[0, 1 << 30].choose(rng).unwrap(), || {});
        let replay = backup.replay(STRATEGIES[seed as usize % 3], 4, None);
        let (mut model, mut end) = (MapView::default(), Position::ZERO);
        for _ in 0..4 {
            for point in [Point::Plain, Point::Checkpoint, Point::Plain, Point::Verify] {
                let records = Vec::from_iter((0..rng.random_range(1..4)).map(|_| random_run(rng)));
                records.iter().for_each(|record| model.apply(record.record()));
                replay.submit(batch(end, &records, point));
                end = end + records.len() as u64;
            }
            assert_eq!(backup.full_digest(), digest_of(&model), "seed {seed}");
            let found = objects(&mut backup.store.snapshot(IoMode::Blocking), KEY).unwrap();
            assert!(found == objects(&mut model, KEY).unwrap(), "seed {seed}");
        }
    }
}

fn random_run(rng: &mut StdRng) -> RecordBuilder {
    let (count, size) = *[(40, 1000), (500, 400), (500, 3), (20_000, 3)].choose(rng).unwrap();
    let (start, spread) = (rng.random_range(0..30_000), *[1, 3, 100].choose(rng).unwrap());
    let numbers = (0..count).map(|_| start + rng.random_range(0..count * spread));
    let mut fields = Vec::from_iter(BTreeSet::from_iter(numbers.map(u32::to_be_bytes)));
    if rng.random_ratio(1, 6) {
        fields.shuffle(rng);
    }
    let value = vec![rng.random(); size];
    let mut run = members(&fields, rng.random_ratio(2, 3).then_some(&value));
    if rng.random_ratio(1, 8) {
        run.push(Write::ClearMembers { key: KEY });
    }
    run
}

#[test]
fn a_huge_record_waits_for_the_checkpoint_of_the_last_and_a_small_one_does_not() {
    let (dir, (release, held)) = (tempfile::tempdir().unwrap(), channel::<()>());
    let held = std::sync::Mutex::new(held);
    // The first checkpoint ends, and the next does not begin.
    let on_event = move |event| {
        if let Event::Checkpointed { .. } = event {
            _ = held.lock().unwrap().recv();
        }
    };
    let options = abreast_store::Options::with_public_secret(16 << 20);
    let store = Store::open(dir.path(), options, on_event).unwrap();
    let (replay, release) = (Replay::start(store.clone(), Options::default()), release);
    let submit = |size: usize, point| {
        replay.finish();
        let records = [record([put(KEY, b"field", &vec![7; size])])];
        replay.submit_if_room(batch(store.readable().position, &records, point))
    };
    submit(1, Point::Checkpoint).unwrap();
    submit(40 << 20, Point::Checkpoint).unwrap();
    submit(1, Point::Plain).unwrap();
    let refusal = submit(40 << 20, Point::Plain).unwrap_err();
    drop(release);
    store.make_room_to_replay(refusal.bytes);
    assert_eq!(store.checkpointed().position, Position(2));
    // With no checkpoint due, it would wait for ever.
    (0..3).for_each(|_| submit(40 << 20, Point::Plain).unwrap());
}

/// One large node marks the checkpoints. A small one follows it, and is restarted in between two.
#[test]
fn a_small_node_divides_a_large_checkpoint_and_gives_no_digest_that_differs() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let open_small = || Backup::open(dirs[1].path(), 16 << 20, || {});
    let (large, small) = (Backup::open(dirs[0].path(), 4 << 30, || {}), open_small());
    let feed = |backup: &Backup, through: u64| {
        let replay = backup.replay(Strategy::Sharded, 2, None);
        for at in backup.store.readable().position.0..through {
            let (key, value) = (at.to_be_bytes(), vec![at as u8; 1 << 20]);
            let records = [record([put(&key, HEADER, &value), put(KEY, HEADER, &key)])];
            let point = if at < 120 { Point::Plain } else { Point::Verify };
            let submit = || replay.submit_if_room(batch(Position(at), &records, point));
            while let Err(refusal) = submit() {
                backup.store.make_room_to_replay(refusal.bytes);
            }
        }
        replay.finish();
    };
    feed(&small, 120);
    assert!(small.store.stats().memory_bytes < 90 << 20);
    assert!(small.store.checkpointed().position > Position::ZERO);
    assert!(small.rolling.try_recv().is_err());
    drop(small);

    let small = open_small();
    assert_eq!(small.store.earlier_checkpoints(), []);
    for end in [121, 122] {
        [&large, &small].into_iter().for_each(|backup| feed(backup, end));
        assert_eq!(small.full_digest(), large.full_digest());
    }
    let [large, small] = [large, small].map(|backup| Vec::from_iter(backup.rolling.try_iter()));
    assert_eq!((large.len(), &large[1..]), (2, &small[..]));
}

#[test]
fn a_huge_record_waits_while_the_last_takes_far_more_memory_than_log() {
    let (dir, (release, held)) = (tempfile::tempdir().unwrap(), channel::<()>());
    let held = std::sync::Mutex::new(held);
    let on_event = move |event| {
        if let Event::Checkpointed { .. } = event {
            _ = held.lock().unwrap().recv();
        }
    };
    let options = abreast_store::Options::with_public_secret(16 << 20);
    let store = Store::open(dir.path(), options, on_event).unwrap();
    let (replay, _release) = (Replay::start(store.clone(), Options::default()), release);
    let keys = Vec::from_iter((0..2_000_000_u32).map(u32::to_be_bytes));
    let submit = |keys: &[[u8; 4]]| {
        replay.finish();
        let records = [record(keys.iter().map(|key| put(key, HEADER, b"v")))];
        replay.submit_if_room(batch(store.readable().position, &records, Point::Checkpoint))
    };
    submit(&keys[..1]).unwrap();
    submit(&keys).unwrap();
    submit(&keys[..1]).unwrap();
    submit(&keys).unwrap_err();
}

/// Some writes to a few keys, with a wipe if asked.
fn mixed_record(rng: &mut StdRng, wipes: bool) -> RecordBuilder {
    let mut mixed = record(wipes.then_some(Write::ClearAll));
    for key in (0..60_u8).map(|key| [key]) {
        let (key, value) = (&key[..], [rng.random()]);
        if rng.random_ratio(1, 6) {
            mixed.push(Write::ClearMembers { key });
        }
        for field in [HEADER, b"a", b"b"] {
            if rng.random_ratio(1, 3) {
                let value = rng.random_ratio(3, 4).then_some(&value[..]);
                mixed.push(Write::Object { key, field, value });
            }
        }
    }
    mixed
}

#[test]
fn a_batch_too_dense_for_the_table_stays_out_of_it_and_leaves_the_same_state_and_digests() {
    let keys = Vec::from_iter((0..2_400_000_u32).map(u32::to_be_bytes));
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let nodes =
        [(0, 4 << 30), (1, 16 << 20)].map(|(at, it)| Backup::open(dirs[at].path(), it, || {}));
    let feed = |records: &[RecordBuilder], point| {
        let batch = batch(nodes[0].store.readable().position, records, point);
        let [large, small] = nodes.each_ref().map(|node| {
            let replay = node.replay(Strategy::Sharded, 2, None);
            while let Err(refusal) = replay.submit_if_room(batch.clone()) {
                node.store.make_room_to_replay(refusal.bytes);
            }
            replay.finish();
            // What is read twice is cached.
            let read = |key| objects(&mut node.store.snapshot(IoMode::Blocking), &[key]).unwrap();
            Vec::from_iter((0..60).chain(0..60).map(read))
        });
        assert_eq!(small, large);
    };
    let rng = &mut StdRng::seed_from_u64(1);
    // The wipe comes before the batch, or in it.
    for wipe in [None, Some(0), Some(2)] {
        feed(&[mixed_record(rng, false)], Point::Checkpoint);
        let mut records = Vec::from_iter((0..4).map(|at| mixed_record(rng, wipe == Some(at))));
        records.push(record(keys.iter().map(|key| put(key, HEADER, b"v"))));
        feed(&records[..1], Point::Plain);
        feed(&records[1..], Point::Verify);
        assert!(nodes[1].store.stats().memory_bytes < 16 << 20);
        assert_eq!(nodes[1].full_digest(), nodes[0].full_digest());
    }
    let [large, small] = nodes.map(|node| Vec::from_iter(node.rolling.try_iter()));
    assert_eq!((small.len(), small), (6, large));
}
