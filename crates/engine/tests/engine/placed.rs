//! Stores with one collection in each partition, for tests that decide what each partition holds.

use super::*;

pub(crate) type Objects = Vec<(Vec<u8>, Option<Vec<u8>>)>;

/// A key's first byte is its partition.
pub(crate) fn hasher() -> Hasher {
    pausable(Arc::new(|key| u64::from(key[0]) << 59))
}

pub(crate) fn key_in(partition: u8) -> OwnedKey {
    (hasher()(&[partition]), vec![partition])
}

pub(crate) fn open(disk: &SimDisk, tuning: Tuning) -> Arc<dyn Engine> {
    Lsm::with_tuning(disk.vfs(), tuning).open(DIR.as_ref(), hasher()).unwrap()
}

/// Members with `size` bytes that do not compress, or else their tombstones.
pub(crate) fn members(
    numbers: impl IntoIterator<Item = u32>,
    size: Option<usize>,
    rng: &mut StdRng,
) -> Objects {
    let member = |number: u32| (number.to_be_bytes().into(), size.map(|size| noise(size, rng)));
    numbers.into_iter().map(member).collect()
}

pub(crate) fn changes(partitions: Range<u8>, mut objects: impl FnMut() -> Objects) -> Vec<Change> {
    let change = |partition| Change { key: key_in(partition), clears: false, objects: objects() };
    partitions.map(change).collect()
}

/// Gives `objects` to the collection in each of `partitions`.
pub(crate) fn checkpoint(
    engine: &dyn Engine,
    partitions: Range<u8>,
    objects: impl FnMut() -> Objects,
) {
    ingest(engine, &changes(partitions, objects), 0, false, true).unwrap();
}
