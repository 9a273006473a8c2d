//! Faults planted in a backup, which the digests must catch.

use abreast_engine::{Key, hashes_of};
use abreast_view::HashSecret;

use super::*;

type Object = (&'static [u8], &'static [u8]);

/// Two writes of each go into the log. Their headers and members take different paths.
const OBJECTS: [Object; 2] = [(b"counter", HEADER), (b"album", b"member")];

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// The object's two writes take effect in the wrong order.
    Swapped,
    /// Its second write is lost.
    Dropped,
    /// Both are.
    Missing,
    WrongValue,
}

impl Fault {
    const ALL: [Self; 4] = [Self::Swapped, Self::Dropped, Self::Missing, Self::WrongValue];
    const RIGHT: [Option<&[u8]>; 2] = [Some(b"old"), Some(b"new")];

    fn values(self) -> [Option<&'static [u8]>; 2] {
        match self {
            Self::Swapped => [Some(b"new"), Some(b"old")],
            Self::Dropped => [Some(b"old"), None],
            Self::Missing => [None, None],
            Self::WrongValue => [Some(b"old"), Some(b"nev")],
        }
    }
}

/// Replays the log as a backup with `fault` would, and returns its rolling and full digests.
fn replay_with(dir: &Path, strategy: Strategy, fault: Option<(Object, Fault)>) -> [Digest; 2] {
    let backup = Backup::open(dir, 1 << 30, || {});
    let replay = backup.replay(strategy, 4, None);
    for (step, point) in [Point::Plain, Point::Verify].into_iter().enumerate() {
        let writes = OBJECTS.into_iter().filter_map(|object| {
            let values = fault.filter(|f| f.0 == object).map_or(Fault::RIGHT, |f| f.1.values());
            Some(put(object.0, object.1, values[step]?))
        });
        replay.submit(batch(Position(step as u64), &[record(writes)], point));
    }
    let full = backup.full_digest();
    [backup.rolling.recv().unwrap(), full]
}

#[test]
fn both_digests_catch_a_fault_in_memory() {
    let digests =
        |strategy, fault| replay_with(tempfile::tempdir().unwrap().path(), strategy, fault);
    let right = digests(Strategy::Serial, None);
    for strategy in STRATEGIES {
        assert_eq!(digests(strategy, None), right);
        for fault in OBJECTS.into_iter().flat_map(|object| Fault::ALL.map(|f| (object, f))) {
            let [rolling, full] = digests(strategy, Some(fault));
            assert!(rolling != right[0] && full != right[1], "{strategy} with {fault:?}");
        }
    }
}

/// Sets or deletes objects in a closed store's files through its engine, so that its own checksums
/// hold, and returns the full digest that the store gives after its next start.
fn digest_after(changes: &[(Object, Option<&[u8]>)]) -> Digest {
    let dir = tempfile::tempdir().unwrap();
    replay_with(dir.path(), Strategy::default(), None);
    {
        let engine = abreast_store::default_backend()
            .open(dir.path(), abreast_store::hasher(HashSecret::PUBLIC))
            .unwrap();
        let ingest = engine.begin(engine.metadata().unwrap().unwrap()).unwrap();
        let key = |bytes| Key { hash: HashSecret::PUBLIC.hash_key(bytes), bytes };
        let mut changes = changes.to_vec();
        changes.sort_by_key(|((bytes, _), _)| key(bytes));
        for partition in 0..engine.partitions() {
            let mut writer = ingest.writer(partition, false).unwrap();
            for &((bytes, field), value) in &changes {
                if hashes_of(partition, engine.partitions()).contains(&key(bytes).hash) {
                    writer.put(key(bytes), field, value).unwrap();
                }
            }
            writer.finish().unwrap();
        }
        ingest.commit().unwrap();
    }
    let backup = Backup::open(dir.path(), 1 << 30, || {});
    let verify = batch(backup.store.readable().position, &[record([])], Point::Verify);
    backup.replay(Strategy::default(), 1, None).submit(verify);
    backup.full_digest()
}

#[test]
fn the_full_digest_catches_a_fault_in_the_engine() {
    let right = digest_after(&[(OBJECTS[0], Some(b"new"))]);
    assert_eq!(
        right,
        OBJECTS
            .iter()
            .map(|(key, field)| Digest::of(&abreast_view::HashSecret::PUBLIC, key, field, b"new"))
            .sum()
    );
    for (index, fault) in (0..2).flat_map(|index| Fault::ALL.map(|fault| (index, fault))) {
        let value = fault.values().into_iter().flatten().last();
        let found = digest_after(&[(OBJECTS[index], value)]);
        assert_ne!(found, right, "{fault:?} in {:?}", OBJECTS[index]);
    }
}

/// A digest that added up names and values separately would miss this.
#[test]
fn the_full_digest_catches_values_swapped_between_objects() {
    let with = |[a, b]: [&[u8]; 2]| digest_after(&[(OBJECTS[0], Some(a)), (OBJECTS[1], Some(b))]);
    assert_ne!(with([b"one", b"two"]), with([b"two", b"one"]));
}
