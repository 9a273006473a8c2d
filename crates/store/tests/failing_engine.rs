//! What a store does when its engine fails.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};

use abreast_engine::{Error, InMemory, Operation};
use abreast_log::{Batch, Mark, Point, Position, Record, Write};
use abreast_store::{Event, Options, Pace, Store};
use abreast_vfs::sim::SimDisk;
use abreast_view::{HEADER, Interrupted, View};

/// The events are those of checkpoints and failures.
fn open(backend: &InMemory) -> (Arc<Store>, Receiver<Event>) {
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
    assert_eq!(read(&store), Err(Interrupted));
    assert!(matches!(events.recv().unwrap(), Event::Failed(error) if error.is_damage()));
}
