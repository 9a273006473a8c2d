//! Values that are text, which the LSM tree stores as words from a vocabulary that it learns.

use abreast_vfs::sim::Restart;

use super::*;

const TUNING: Tuning = Tuning { block_bytes: 896, training_bytes: 20_000, ..TINY };
const KEYS: u32 = 3000;

/// Up to 60 words. Each language has 500, of 16 letters, which is too many for symbols to do well.
fn text(language: u64, rng: &mut StdRng) -> Vec<u8> {
    let count = rng.random_range(0..60);
    let word = |_| {
        let most = if rng.random_ratio(1, 50) { u32::MAX } else { 500 };
        let number = language << 32 | u64::from(rng.random_range(0..most));
        format!("{:016x}", xxh3_64(&number.to_le_bytes()))
    };
    Vec::from_iter((0..count).map(word)).join(" ").into_bytes()
}

fn key(number: u32) -> OwnedKey {
    let bytes = format!("post:{number}").into_bytes();
    (xxh3_64(&bytes), bytes)
}

/// Mostly headers, so that a merge finds members for records that it would otherwise copy.
fn changes(language: u64, rng: &mut StdRng) -> Vec<Change> {
    let numbers = (0..KEYS).choose_multiple(rng, KEYS as usize / 3);
    in_order(numbers.into_iter().map(|number| {
        let field = if rng.random_ratio(1, 10) { vec![rng.random()] } else { Vec::new() };
        let value = rng.random_ratio(19, 20).then(|| text(language, rng));
        Change { key: key(number), clears: rng.random_ratio(1, 50), objects: vec![(field, value)] }
    }))
}

fn open(disk: &SimDisk) -> Arc<dyn Engine> {
    Lsm::with_tuning(disk.vfs(), TUNING).open(DIR.as_ref(), Arc::new(xxh3_64)).unwrap()
}

#[test]
fn text_comes_back_through_new_vocabularies_merges_power_losses_and_exports() {
    all_comes_back(changes);
}

/// A coded string counts as a long value, however short it is.
#[test]
fn so_do_values_that_end_as_coded_strings_do() {
    all_comes_back(|language, rng| {
        let mut changes = changes(language, rng);
        let objects = changes.iter_mut().flat_map(|change| &mut change.objects);
        for value in objects.filter_map(|(_, value)| value.as_mut()).step_by(2) {
            value.truncate(rng.random_range(0..100));
            value.push(abreast_view::CODED_TAG);
        }
        changes
    });
}

fn all_comes_back(changes: impl Fn(u64, &mut StdRng) -> Vec<Change>) {
    let (mut disk, rng) = (SimDisk::new(1), &mut seeded());
    let model = InMemory::new(SimDisk::new(0).vfs()).open(DIR.as_ref(), Arc::new(xxh3_64)).unwrap();
    let mut engine = open(&disk);
    for round in 0..90 {
        let changes = changes(u64::from(round / 30), rng);
        for engine in [&engine, &model] {
            ingest(&**engine, &changes, round, false, true).unwrap();
        }
        compact_all(&*engine, round % 20 == 19).unwrap();
        if round % 15 != 14 {
            continue;
        }
        if round % 2 == 0 {
            disk = disk.restart(Restart::PowerLoss { survival: 0.5 });
        } else {
            disk = SimDisk::new(round.into());
            copy(&engine.export().unwrap(), &*disk.vfs(), DIR.as_ref()).unwrap();
        }
        engine = open(&disk);
        assert!(state_of(&*engine).unwrap() == state_of(&*model).unwrap(), "in round {round}");
        for number in 0..KEYS {
            let lookup = Lookup::new(borrowed(&key(number)), Target::Object(Bytes::new()));
            assert_eq!(engine.read(&lookup).unwrap(), model.read(&lookup).unwrap());
        }
    }
}

#[test]
fn text_shrinks_to_a_quarter_and_a_wipe_forgets_its_words() {
    let (disk, rng) = (SimDisk::new(1), &mut seeded());
    let engine = open(&disk);
    for round in 0..20 {
        ingest(&*engine, &changes(0, rng), round, false, true).unwrap();
        compact_all(&*engine, true).unwrap();
    }
    let objects = contents(&*engine.snapshot(), ALL_HASHES);
    let plain: usize = objects.iter().map(|(_, [_, _, value])| value.len()).sum();
    let stored = engine.stats().disk_bytes as usize;
    assert!(stored < plain / 4, "{stored} of {plain} bytes");

    let word = format!("{:016x}", xxh3_64(&0_u64.to_le_bytes()));
    let has_word = || {
        let manifest = disk.vfs().read(&Path::new(DIR).join("manifest")).unwrap();
        manifest.windows(word.len()).any(|bytes| bytes == word.as_bytes())
    };
    assert!(has_word());
    ingest(&*engine, &[], 20, true, true).unwrap();
    compact_all(&*engine, false).unwrap();
    assert!(!has_word());
}
