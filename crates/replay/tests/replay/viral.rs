//! Every batch is about the same two keys, so workers keep finding their claims taken.

use std::sync::{OnceLock, Weak};

use abreast_store::IoMode;
use rand::prelude::*;

use super::*;

const KEYS: [&[u8]; 2] = [b"likes", b"comments"];

fn random_record(rng: &mut StdRng) -> RecordBuilder {
    let key = *KEYS.choose(rng).unwrap();
    let (field, value) = (rng.random_range(0..200_u8), rng.random::<[u8; 4]>());
    let member = rng.random_ratio(3, 4).then_some(&value[..]);
    let writes = [put(key, HEADER, &value), Write::Object { key, field: &[field], value: member }];
    let clear = rng.random_ratio(1, 1000).then_some(Write::ClearMembers { key });
    record(writes.into_iter().chain(clear))
}

#[test]
fn writes_that_are_left_to_another_worker_are_installed_before_they_are_shown() {
    let (rng, mut model) = (&mut StdRng::seed_from_u64(1), MapView::default());
    let state = |view: &mut dyn View| KEYS.map(|key| objects(view, key).unwrap());
    let (mut batches, mut expected) = (Vec::new(), Vec::new());
    for index in 0..300 {
        let records: Vec<_> = (0..1000).map(|_| random_record(rng)).collect();
        records.iter().for_each(|record| model.apply(record.record()));
        batches.push(batch(Position(index * 1000), &records, Point::Plain));
        expected.push(state(&mut model));
    }

    let dir = tempfile::tempdir().unwrap();
    let store: Arc<OnceLock<Weak<Store>>> = Arc::default();
    let (shown, published) = channel();
    let backup = Backup::open(dir.path(), 1 << 30, {
        let store = store.clone();
        move || {
            let store = store.wait().upgrade().unwrap();
            shown.send(state(&mut store.snapshot(IoMode::Blocking))).unwrap();
        }
    });
    store.set(Arc::downgrade(&backup.store)).unwrap();
    let replay = backup.replay(Strategy::Sharded, 8, None);
    batches.into_iter().for_each(|batch| replay.submit(batch));
    drop(replay);
    assert!(published.try_iter().eq(expected));
}
