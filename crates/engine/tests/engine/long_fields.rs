//! Fields so long that merges and scans keep only their start, against the in-memory engine.

use super::*;

/// What the tree keeps of a field.
const KEPT: usize = 32 << 10;

/// They differ before, at or far beyond the end of what is kept, or only in their length.
fn any_long_field(rng: &mut StdRng) -> Vec<u8> {
    let mut field = vec![7; *[9, KEPT - 1, KEPT, KEPT + 1, 5 * KEPT].choose(rng).unwrap()];
    let at = *[0, KEPT - 1, KEPT, usize::MAX].choose(rng).unwrap().min(&(field.len() - 1));
    field[at] = rng.random_range(6..9);
    field
}

#[test]
fn long_fields_that_start_alike_are_merged_and_found_in_order() {
    for seed in 0..4 {
        let (disk, rng) = (SimDisk::new(seed), &mut StdRng::seed_from_u64(seed));
        let engine = Lsm::with_tuning(disk.vfs(), TINY).open(DIR.as_ref(), hasher()).unwrap();
        // The first two share a hash.
        let (model, keys) = (model_engine(), [6, 7, 40].map(key_numbered));
        for round in 0..30 {
            let mut change = |key| {
                let mut fields: BTreeSet<_> = (0..4).map(|_| any_long_field(rng)).collect();
                fields.extend(rng.random_bool(0.3).then(Vec::new));
                let mut value = || Some(noise(*[0, 5, 100, 2000, 1].choose(rng)?, rng));
                let object = |field| (field, value().filter(|value| value.len() != 1));
                let objects = fields.into_iter().map(object).collect();
                Change { key, clears: rng.random_ratio(1, 12), objects }
            };
            let changes = in_order(keys.clone().map(&mut change));
            ingest(&*engine, &changes, round, false, true).unwrap();
            ingest(&*model, &changes, round, false, true).unwrap();
            if round % 6 == 5 {
                compact_all(&*engine, rng.random()).unwrap();
            }
            assert!(state_of(&*engine).unwrap() == state_of(&*model).unwrap(), "seed {seed}");
            for key in keys.iter().cycle().take(12) {
                let target = match rng.random_bool(0.3) {
                    true => Target::Object(any_long_field(rng).into()),
                    false => Target::Members {
                        from: rng.random_bool(0.7).then(|| any_long_field(rng).into()),
                        direction: *[Direction::Forward, Direction::Backward].choose(rng).unwrap(),
                        limit: rng.random_range(1..6),
                    },
                };
                let lookup = [Lookup::new(borrowed(key), target)];
                assert!(answers(&engine, &lookup) == answers(&model, &lookup), "seed {seed}");
            }
        }
    }
}
