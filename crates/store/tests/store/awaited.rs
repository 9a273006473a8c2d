//! The reports of writes to awaited keys.

use abreast_log::{Epoch, Position, Sequencer};
use abreast_store::{IoMode, Options, OwnReports, Store};
use abreast_view::{HEADER, HashedKey, Writes};

/// B756: others can read a write before its own request has acted on the report.
#[test]
fn a_write_is_announced_until_its_own_report_is_dropped() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(dir.path(), Options::with_public_secret(1 << 30), |_| {}).unwrap();
    let (awaited, sequencer) = (store.awaited(), Sequencer::new(store.readable(), Epoch(1)));
    let key = |name| HashedKey::new(store.hash_secret(), name);
    let write = |name, is_due, own: &mut OwnReports| {
        let mut keys = store.lock_set();
        keys.add(name);
        let mut transaction = store.begin(&sequencer, keys, 0, IoMode::Blocking).unwrap();
        transaction.write(key(name), HEADER, &[b"value"]);
        transaction.commit_when(|| is_due, Some(own)).ok()
    };
    awaited.add(key(b"cached").into());
    let own = &mut OwnReports::default();
    assert_eq!(write(b"cached", false, own), None);
    assert!(awaited.has_acted_through(write(b"other", true, own).unwrap()));

    let position = write(b"cached", true, own).unwrap();
    assert!(awaited.has_acted_through(Position::ZERO) && !awaited.has_acted_through(position));
    let written = awaited.take_written(own).unwrap();
    assert!(!awaited.has_acted_through(position));
    drop(written);
    assert!(awaited.has_acted_through(position));
}
