//! The scrub's slices, against the digest of the whole state, and the cache against the engine.

use std::sync::mpsc::channel;

use abreast_log::{Batch, Mark, Point, Position, Record, Slice, Write};
use abreast_store::{Digest, Event, Options, Store};

#[test]
fn the_slices_of_one_pass_add_up_to_the_whole_state() {
    let dir = tempfile::tempdir().unwrap();
    let (sender, digests) = channel();
    let on_event = move |event| match event {
        Event::Scrubbed { digest, .. } | Event::Verified { digest, .. } => {
            sender.send(digest).unwrap()
        }
        Event::Failed(error) => panic!("{error}"),
        Event::CacheDiffers => panic!("the cache differs"),
        Event::Readable(_) | Event::Checkpointed { .. } => {}
    };
    let store = Store::open(dir.path(), Options::with_public_secret(64 << 20), on_event).unwrap();
    let digest_after = |keys: u32, point| {
        let end = Mark { position: store.readable().position.next(), ..Mark::default() };
        let batch = Batch::new([Record::default()], end, point);
        for key in (0..keys).map(u32::to_be_bytes) {
            for field in [&b""[..], b"member"] {
                let write = Write::Object { key: &key, field, value: Some(b"value") };
                store.install(batch.header(), &[store.change(end.position, write)]);
            }
        }
        store.publish(batch.header());
        digests.recv().unwrap()
    };
    let whole = digest_after(50_000, Point::Verify);
    let bounds = [0, 1, 700, 2048, Slice::BUCKETS - 1, Slice::BUCKETS];
    let scrub =
        |pair: &[u16]| digest_after(0, Point::Scrub(Slice { start: pair[0], end: pair[1] }));
    let slices: Vec<_> = bounds.windows(2).map(scrub).collect();
    assert!(slices.iter().all(|digest| ![whole, Digest::default()].contains(digest)));
    assert_eq!(slices.into_iter().sum::<Digest>(), whole);
}

/// Whether `point` finds it out if `fault` is done to memory alone, after a checkpoint.
fn finds(fault: Option<Write<'_>>, point: Point, is_cold: bool) -> bool {
    let dir = tempfile::tempdir().unwrap();
    let (sender, events) = channel();
    let open = || {
        let sender = sender.clone();
        let on_event = move |event| match event {
            Event::CacheDiffers => sender.send(true).unwrap(),
            Event::Scrubbed { .. } | Event::Verified { .. } => sender.send(false).unwrap(),
            _ => {}
        };
        Store::open(dir.path(), Options::with_public_secret(64 << 20), on_event).unwrap()
    };
    let batch = |position, point| {
        let end = Mark { position: Position(position), ..Mark::default() };
        Batch::new([Record::default()], end, point)
    };
    let (mut store, first) = (open(), batch(1, point));
    for key in [&b"key"[..], b"other", b"third"] {
        for field in [&b""[..], b"member"] {
            let write = Write::Object { key, field, value: Some(b"right") };
            store.install(first.header(), &[store.change(Position(1), write)]);
        }
    }
    store.publish(first.header());
    assert!(!events.recv().unwrap());
    if is_cold {
        drop(store);
        store = open();
    }
    // No checkpoint looks at this position again.
    fault.inspect(|write| store.install(first.header(), &[store.change(Position(1), *write)]));
    store.publish(batch(2, point).header());
    events.recv().unwrap()
}

#[test]
fn what_is_cached_is_compared_with_the_engine() {
    let object = |key, field, value| Write::Object { key, field, value };
    let faults = [
        object(b"key", b"", Some(b"wrong")),
        object(b"key", b"", None),
        object(b"new", b"", Some(b"right")),
        object(b"key", b"member", Some(b"wrong")),
        object(b"key", b"new", Some(b"right")),
        object(b"new", b"member", Some(b"right")),
    ];
    for (point, is_cold) in [(Point::Verify, false), (Point::Scrub(Slice::ALL), true)] {
        assert!(!finds(None, point, is_cold));
        for fault in faults {
            assert!(finds(Some(fault), point, is_cold), "{fault:?} at {point:?}");
        }
    }
    // In a cold store, the next checkpoint would leave this one to the engine.
    assert!(finds(Some(object(b"key", b"member", None)), Point::Verify, false));
}
