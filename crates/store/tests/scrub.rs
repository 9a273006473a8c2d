//! The scrub's slices, against the digest of the whole state.

use std::sync::mpsc::channel;

use abreast_log::{Batch, Mark, Point, Record, Slice, Write};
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
