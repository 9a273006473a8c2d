//! What a store does when its engine fails.

use std::collections::BTreeMap;
use std::io;
use std::sync::mpsc::{Receiver, channel};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use abreast_engine::{Backend, Error, InMemory, Lsm, Operation};
use abreast_log::{Batch, Mark, Point, Position, Record, Write};
use abreast_store::{Digest, Event, IoMode, Options, Store};
use abreast_vfs::sim::{Restart, SimDisk};
use abreast_view::{ByName, HEADER, Interrupted, View};
use rand::prelude::*;

/// The events are those of checkpoints and failures.
fn open(backend: &dyn Backend) -> (Arc<Store>, Receiver<Event>) {
    let (sender, events) = channel();
    let on_event = move |event| {
        if matches!(event, Event::Checkpointed { .. } | Event::Failed(_)) {
            _ = sender.send(event);
        }
    };
    let options = Options::with_public_secret(64 << 20);
    (Store::open_with(backend, "/store".as_ref(), options, on_event).unwrap(), events)
}

fn write_and_checkpoint(store: &Store, value: &[u8]) {
    let end = Mark { position: store.readable().position.next(), ..Mark::default() };
    let batch = Batch::new([Record::default()], end, Point::Checkpoint);
    let write = Write::Object { key: b"key", field: HEADER, value: Some(value) };
    store.install(batch.header(), &[store.change(end.position, write)]);
    store.publish(batch.header());
}

fn read(store: &Store) -> Result<Option<Vec<u8>>, Interrupted> {
    let mut value = Vec::new();
    Ok(store.snapshot(IoMode::Blocking).get(b"key", HEADER, &mut value)?.then_some(value))
}

fn fail(backend: &InMemory, doomed: Operation, error: fn() -> Error) {
    backend.fail_with(move |operation| if operation == doomed { Err(error()) } else { Ok(()) });
}

#[test]
fn a_checkpoint_that_fails_is_reported_and_leaves_the_one_before() {
    for operation in [Operation::Write, Operation::Commit] {
        let backend = InMemory::new(SimDisk::new(1).vfs());
        let (store, events) = open(&backend);
        write_and_checkpoint(&store, b"old");
        assert!(matches!(events.recv().unwrap(), Event::Checkpointed { .. }));
        fail(&backend, operation, || io::Error::other("a bad sector").into());
        write_and_checkpoint(&store, b"new");
        assert!(matches!(events.recv().unwrap(), Event::Failed(error) if !error.is_damage()));
        assert_eq!(store.checkpointed().position, Position(1));
        store.close();
        assert_eq!(read(&open(&backend).0), Ok(Some(b"old".to_vec())));
    }
}

#[test]
fn a_read_that_meets_damage_is_not_taken_for_an_absent_key() {
    let backend = InMemory::new(SimDisk::new(1).vfs());
    let (store, events) = open(&backend);
    write_and_checkpoint(&store, b"value");
    events.recv().unwrap();
    store.close();
    fail(&backend, Operation::Read, || Error::Corrupt("a flipped bit".into()));
    let (store, events) = open(&backend);
    assert_eq!(read(&store), Err(Interrupted::Closed));
    assert!(matches!(events.recv().unwrap(), Event::Failed(error) if error.is_damage()));
}

/// Three checkpoints of collections, which are made, lose and gain members, and are replaced.
/// Returns the digests that nodes would compare, and that of what the engine ends up with.
fn checkpoint_collections(backend: &InMemory) -> Vec<Digest> {
    let (store, events) = open(backend);
    let mut digests = Vec::new();
    // Enough for some to lie in whichever partition fails.
    let keys: Vec<_> = (0..32_u32).map(u32::to_be_bytes).collect();
    for round in 0..3_u32 {
        let end = Mark { position: store.readable().position.next(), ..Mark::default() };
        let fields: Vec<_> = (round * 500..round * 500 + 2000).map(u32::to_be_bytes).collect();
        let writes = keys.iter().flat_map(|key| {
            let members = fields.iter().map(move |field| {
                // A page with a deletion stays dirty anyway, so most have none.
                let value =
                    (round != 1 || u32::from_be_bytes(*field) > 600).then_some(&[7; 100][..]);
                Write::Object { key, field, value }
            });
            let clear = (round == 2).then_some(Write::ClearMembers { key });
            let header = Write::Object { key, field: HEADER, value: Some(b"header") };
            clear.into_iter().chain([header]).chain(members)
        });
        let changes: Vec<_> = writes.map(|write| store.change(end.position, write)).collect();
        let batch = Batch::new([Record::default()], end, Point::Checkpoint);
        store.install(batch.header(), &changes);
        store.publish(batch.header());
        match events.recv().unwrap() {
            Event::Checkpointed { digest, .. } => digests.push(digest),
            other => panic!("{other:?}"),
        }
    }
    store.close();
    digests.push(
        abreast_store::inspect(backend, "/store".as_ref(), &abreast_view::HashSecret::PUBLIC)
            .unwrap()
            .digest,
    );
    digests
}

/// Copying a checkpoint marks members as clean, so a second attempt could leave them out.
#[test]
fn a_checkpoint_that_finds_the_disk_full_is_tried_again_and_loses_nothing() {
    let expected = checkpoint_collections(&InMemory::new(SimDisk::new(1).vfs()));
    let backend = InMemory::new(SimDisk::new(1).vfs());
    // Each checkpoint fails once while it is written, and then once while it is committed.
    let mut failures = [Operation::Write, Operation::Commit].into_iter().cycle().peekable();
    let mut is_committing = false;
    backend.fail_with(move |operation| {
        if is_committing {
            is_committing = operation != Operation::Commit;
        } else if failures.next_if_eq(&operation).is_some() {
            is_committing = operation == Operation::Commit;
            return Err(Error::NoSpace);
        }
        Ok(())
    });
    assert_eq!(checkpoint_collections(&backend), expected);
}

#[test]
fn a_start_reads_nothing_until_it_is_asked() {
    let backend = InMemory::new(SimDisk::new(1).vfs());
    let (store, events) = open(&backend);
    write_and_checkpoint(&store, b"value");
    events.recv().unwrap();
    store.close();
    fail(&backend, Operation::Read, || io::Error::other("it was read").into());
    let (store, events) = open(&backend);
    write_and_checkpoint(&store, b"new");
    assert!(matches!(events.recv().unwrap(), Event::Checkpointed { .. }));
    store.close();
    assert!(events.try_recv().is_err());
}

/// The digests of 40 checkpoints. The first is a full digest of a mebibyte, and the last a wipe.
fn digests_up_to_a_wipe(is_full: bool) -> Vec<Digest> {
    let disk = SimDisk::new(1);
    let (store, events) = open(&Lsm::new(disk.vfs()));
    if is_full {
        disk.set_capacity(256 << 10);
        store.note_shortage(true);
    }
    let noise = Vec::from_iter(StdRng::seed_from_u64(1).random_iter().take(1 << 20));
    for number in 1..=40_u8 {
        assert!(!is_full || !store.is_congested(), "the wipe would not get in");
        let end = Mark { position: Position(number.into()), ..Mark::default() };
        let (point, write) = match number {
            1 => (Point::Verify, Write::Object { key: b"key", field: HEADER, value: Some(&noise) }),
            40 => (Point::Checkpoint, Write::ClearAll),
            _ => (Point::Checkpoint, Write::Object { key: b"key", field: &[number], value: None }),
        };
        let batch = Batch::new([Record::default()], end, point);
        store.install(batch.header(), &[store.change(end.position, write)]);
        store.publish(batch.header());
        while is_full && number == 1 && !store.is_out_of_space() {
            std::thread::yield_now();
        }
    }
    let digest = |_| match events.recv_timeout(Duration::from_secs(120)).unwrap() {
        Event::Checkpointed { digest, .. } => digest,
        other => panic!("{other:?}"),
    };
    let digests = (0..40).map(digest).collect();
    assert!(!is_full || store.digests_underway().is_empty());
    digests
}

#[test]
fn a_wipe_passes_checkpoints_that_do_not_fit_the_disk() {
    assert_eq!(digests_up_to_a_wipe(true), digests_up_to_a_wipe(false));
}

/// Each key's and field's value. There are eight keys, and field 0 stands for the header.
type State = BTreeMap<(u8, u8), Vec<u8>>;

fn field_of(number: u8) -> Vec<u8> {
    if number == 0 { HEADER.to_vec() } else { vec![number] }
}

fn state_of(view: &mut impl View) -> Result<State, Interrupted> {
    let mut state = State::new();
    for (key, field) in (0..8).flat_map(|key| (0..8).map(move |field| (key, field))) {
        let mut value = Vec::new();
        if view.get(&[key], &field_of(field), &mut value)? {
            state.insert((key, field), value);
        }
    }
    Ok(state)
}

fn wait_until(is_so: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !is_so() {
        assert!(Instant::now() < deadline, "it never happened");
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// The digests of a random log, with wipes at 100 and 130. If the disk `is_full`, it is so from 40
/// until the second wipe is held up, and the power is cut, in a copy, before every later operation.
fn digests_around_wipes(seed: u64, is_full: bool) -> Vec<Digest> {
    let (plain, crashes) = (SimDisk::new(seed), Arc::new(Mutex::new(None::<Vec<SimDisk>>)));
    let seen = Arc::clone(&crashes);
    let disk = plain.observed(move |disk| {
        let crash = || disk.restart(Restart::PowerLoss { survival: 0.5 });
        seen.lock().unwrap().iter_mut().for_each(|all| all.push(crash()));
    });
    let (store, events) = open(&Lsm::new(disk.vfs()));
    let (mut rng, mut states) = (StdRng::seed_from_u64(seed), vec![State::new()]);
    let (mut checkpoints, mut readers) = (0, Vec::new());
    for number in 1..=160 {
        let (key, field) = (rng.random_range(0..8), rng.random_range(0..8));
        let (name, value) = (field_of(field), vec![number as u8; rng.random_range(1..3000)]);
        let mut state = states[number - 1].clone();
        let write = match (number, rng.random_range(0..10)) {
            (100 | 130, _) => {
                state.clear();
                Write::ClearAll
            }
            (_, 0) => {
                state.retain(|place, _| place.0 != key || place.1 == 0);
                Write::ClearMembers { key: &[key] }
            }
            (_, kind) => {
                let value = (kind > 2).then_some(&value[..]);
                state.remove(&(key, field));
                state.extend(value.map(|value| ((key, field), value.to_vec())));
                Write::Object { key: &[key], field: &name, value }
            }
        };
        let point = match rng.random_range(0..10) {
            _ if number % 10 == 0 => Point::Checkpoint,
            0 => Point::Verify,
            1..4 => Point::Checkpoint,
            _ => Point::Plain,
        };
        checkpoints += usize::from(point != Point::Plain);
        let end = Mark { position: Position(number as u64), ..Mark::default() };
        let batch = Batch::new([Record::default()], end, point);
        store.install(batch.header(), &[store.change(end.position, write)]);
        store.publish(batch.header());
        states.push(state);
        match number {
            _ if !is_full => {}
            40 => {
                wait_until(|| store.checkpointed().position == end.position);
                disk.set_capacity(0);
            }
            90 => wait_until(|| store.is_out_of_space()),
            45 | 95 | 115 => readers.push((number, store.snapshot(IoMode::Blocking))),
            99 => assert!(!store.is_wipe_held_up()),
            150 => wait_until(|| store.is_wipe_held_up()),
            _ => {}
        }
    }
    // A slow reader gets its own prefix, or is told to start again.
    let mut check_readers = || {
        for (at, reader) in &mut readers {
            assert!(state_of(reader).ok().is_none_or(|found| found == states[*at]), "seed {seed}");
        }
    };
    check_readers();
    *crashes.lock().unwrap() = is_full.then(Vec::new);
    disk.set_capacity(1 << 40);
    let digest = |_| match events.recv_timeout(Duration::from_secs(120)).unwrap() {
        Event::Checkpointed { digest, .. } => digest,
        other => panic!("{other:?}"),
    };
    // The first of these passes only the oldest reader for certain, and the second all of them.
    for passed in [46, 130] {
        wait_until(|| store.checkpointed().position >= Position(passed));
        check_readers();
    }
    drop(readers);
    let digests = (0..checkpoints).map(digest).collect();
    assert!(!store.is_wipe_held_up());
    wait_until(|| store.digests_underway().is_empty());

    let crashes = crashes.lock().unwrap().take().unwrap_or_default();
    for crashed in crashes.into_iter().step_by(7).chain([disk.restart(Restart::Kill)]) {
        let (store, _) = open(&Lsm::new(crashed.vfs()));
        let at = store.checkpointed().position.0 as usize;
        let found = state_of(&mut store.snapshot(IoMode::Blocking)).unwrap();
        assert!(at >= 40 && found == states[at], "seed {seed} at {at}");
        store.close();
    }
    digests
}

#[test]
fn a_wipe_that_passes_checkpoints_changes_no_digest_no_read_and_nothing_that_a_crash_leaves() {
    std::thread::scope(|scope| {
        for seed in 0..4 {
            let digests = move |is_full| digests_around_wipes(seed, is_full);
            scope.spawn(move || assert_eq!(digests(true), digests(false), "seed {seed}"));
        }
    });
}
