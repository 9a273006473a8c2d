//! What a store does when its engine fails.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use abreast_engine::{Backend, Error, InMemory, Lsm, Operation};
use abreast_log::{Batch, Mark, Point, Position, Record, Write};
use abreast_store::{Digest, Event, Options, Pace, Store};
use abreast_vfs::sim::SimDisk;
use abreast_view::{HEADER, Interrupted, View};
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
    Ok(store.snapshot(Pace::Patient).get(b"key", HEADER, &mut value)?.then_some(value))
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
