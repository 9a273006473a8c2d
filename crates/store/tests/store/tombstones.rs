//! Scans step over deleted members once, and then skip them.
//!
//! A quick view is interrupted once it has read 512 KiB, so it serves to count what a scan touches.

use std::ops::Bound::Unbounded;
use std::ops::{ControlFlow, Range};

use abreast_log::{Batch, Mark, Point, Record, Write};
use abreast_store::{IoMode, Options, Snapshot, Store};
use abreast_view::Direction::{self, Backward, Forward};
use abreast_view::{ByName, Interrupted};

const KEY: &[u8] = b"queue";
const MEMBERS: u32 = 400_000;

fn write(store: &Store, fields: Range<u32>, value: Option<&[u8]>) {
    let end = Mark { position: store.readable().position.next(), ..Mark::default() };
    let batch = Batch::new([Record::default()], end, Point::Plain);
    for field in fields.map(u32::to_be_bytes) {
        let write = Write::Object { key: KEY, field: &field, value };
        store.install(batch.header(), &[store.change(end.position, write)]);
    }
    store.publish(batch.header());
}

fn scan(snapshot: &mut Snapshot<'_>, direction: Direction) -> Result<Vec<u32>, Interrupted> {
    let mut fields = Vec::new();
    snapshot.scan(KEY, (Unbounded, Unbounded), direction, &mut |field, _| {
        fields.push(u32::from_be_bytes(field.try_into().unwrap()));
        ControlFlow::Continue(())
    })?;
    fields.sort_unstable();
    Ok(fields)
}

#[test]
fn only_the_first_scan_pays_for_deleted_members() {
    for first_direction in [Forward, Backward] {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Options::with_public_secret(1 << 30), |_| {}).unwrap();
        let quickly = |direction| scan(&mut store.snapshot(IoMode::NonBlocking), direction);
        write(&store, 0..MEMBERS, Some(b""));
        let mut before = store.snapshot(IoMode::Blocking);
        write(&store, 0..100_000, None);
        write(&store, 100_001..MEMBERS, None);
        assert_eq!(scan(&mut store.snapshot(IoMode::Blocking), first_direction), Ok(vec![100_000]));
        for direction in [Forward, Backward] {
            assert_eq!(quickly(direction), Ok(vec![100_000]));
            assert!(scan(&mut before, direction).unwrap().into_iter().eq(0..MEMBERS));
        }
        write(&store, 50_000..50_001, Some(b""));
        write(&store, 300_000..300_001, Some(b""));
        for direction in [Forward, Backward] {
            assert_eq!(quickly(direction), Ok(vec![50_000, 100_000, 300_000]));
        }
    }
}

/// The older scan starts on pages that are dead for it too, and so tries to skip from there.
#[test]
fn a_scan_does_not_skip_members_that_were_deleted_after_its_snapshot() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(dir.path(), Options::with_public_secret(1 << 30), |_| {}).unwrap();
    write(&store, 0..9000, Some(b""));
    write(&store, 0..3000, None);
    write(&store, 6000..9000, None);
    let mut older = store.snapshot(IoMode::Blocking);
    write(&store, 3000..6000, None);
    assert_eq!(scan(&mut store.snapshot(IoMode::Blocking), Forward), Ok(vec![]));
    for direction in [Forward, Backward] {
        assert!(scan(&mut older, direction).unwrap().into_iter().eq(3000..6000));
    }
}
