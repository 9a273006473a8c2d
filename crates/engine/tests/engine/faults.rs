//! The LSM tree on a disk that crashes at every operation, and with each of its bytes flipped.

use std::path::{Path, PathBuf};

use abreast_engine::Error;
use abreast_vfs::sim::{Outcome, crash_at_every_operation, for_each_seed};
use abreast_vfs::{Open, Vfs};

use super::*;

const DIR: &str = "/node/store";
const COPY: &str = "/node/copy";

/// A few objects of two keys, so that there are few enough operations to crash at each.
fn small_checkpoint(rng: &mut StdRng) -> Vec<Change> {
    let change = |key: OwnedKey, rng: &mut StdRng| {
        let mut change = any_change(key, rng);
        change.objects.truncate(6);
        change
    };
    [4, 40].map(|number| change(key_numbered(number), rng)).into()
}

/// A checkpoint's metadata, and its objects.
type State = (Option<Vec<u8>>, Contents);

fn state_of(engine: &dyn Engine) -> Result<State> {
    Ok((engine.metadata()?, try_contents(&*engine.snapshot(), ALL_HASHES)?))
}

#[derive(Clone)]
struct Model {
    /// What the store may hold.
    states: Vec<State>,
    /// What the copy holds, once its export has returned.
    exported: Option<State>,
}

fn workload(seed: u64, vfs: &Arc<dyn Vfs>, model: &mut Model) -> Outcome {
    let (rng, reference) = (&mut StdRng::seed_from_u64(seed), model_engine());
    let engine = Lsm(vfs.clone()).open(DIR.as_ref(), hasher())?;
    for round in 0..8 {
        let (changes, wipe) = (small_checkpoint(rng), round == 6);
        ingest(&*reference, &changes, round, wipe, true)?;
        let next = state_of(&*reference)?;
        model.states.push(next.clone());
        ingest(&*engine, &changes, round, wipe, true)?;
        model.states = vec![next.clone()];
        compact_all(&*engine, round % 3 == 2)?;
        if round == 4 {
            engine.export(COPY.as_ref())?;
            model.exported = Some(next);
        }
    }
    Ok(())
}

fn recover(vfs: &Arc<dyn Vfs>, model: &mut Model) -> Outcome {
    let engine = Lsm(vfs.clone()).open(DIR.as_ref(), hasher())?;
    let found = state_of(&*engine)?;
    assert!(model.states.contains(&found), "it holds checkpoint {:?}, or parts of it", found.0);
    model.states = vec![found];
    let files = vfs.list(DIR.as_ref())?.into_iter().filter(|name| name.ends_with(".run"));
    let sizes = files.map(|name| vfs.size(&Path::new(DIR).join(name)));
    assert_eq!(
        sizes.sum::<std::io::Result<u64>>()?,
        engine.stats().disk_bytes,
        "a file is left over"
    );
    if let Some(exported) = &model.exported {
        assert!(
            state_of(&*Lsm(vfs.clone()).open_read_only(COPY.as_ref(), hasher())?)? == *exported
        );
    }
    Ok(compact_all(&*engine, true)?)
}

#[test]
fn a_crash_at_any_operation_leaves_a_whole_checkpoint() {
    let empty = Model { states: vec![State::default()], exported: None };
    for_each_seed(4, |seed| {
        crash_at_every_operation(seed, &empty, |vfs, model| workload(seed, vfs, model), recover)
    });
}

fn runs_in(vfs: &dyn Vfs) -> Vec<PathBuf> {
    let names = vfs.list(DIR.as_ref()).unwrap().into_iter().filter(|name| name.ends_with(".run"));
    names.map(|name| Path::new(DIR).join(name)).collect()
}

fn flip(vfs: &dyn Vfs, path: &Path, offset: u64, bits: u8) {
    let (file, mut byte) = (vfs.open(path, Open::Write).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ bits], offset).unwrap();
}

#[test]
fn a_flipped_byte_anywhere_is_an_error_and_never_an_answer() {
    flip_every_byte(false);
    flip_every_byte(true);
}

/// With clears, each key's first run has blocks that nothing reads. Damage to those may go
/// unnoticed, and the state must then be right.
fn flip_every_byte(with_clears: bool) {
    let (rng, vfs) = (&mut StdRng::seed_from_u64(1), SimDisk::new(1).vfs());
    let engine = Lsm(vfs.clone()).open(DIR.as_ref(), hasher()).unwrap();
    let mut first_runs = Vec::new();
    for round in 0..3 {
        let mut changes = small_checkpoint(rng);
        changes[0].objects = (0..200).map(|n| (vec![n], Some(vec![round; 9]))).collect();
        changes[1].objects.push((vec![0xff, round], Some(vec![round; 20_000])));
        changes.iter_mut().for_each(|change| change.clears = with_clears && round == 1);
        ingest(&*engine, &changes, round, false, true).unwrap();
        if round == 0 {
            first_runs = runs_in(&*vfs);
        }
    }
    let scan = Target::Members { from: None, direction: Direction::Backward, limit: 500 };
    let targets = [scan, Target::Object(Bytes::new()), Target::Object([99][..].into())];
    let lookups: Vec<_> = [4, 40]
        .map(key_numbered)
        .iter()
        .flat_map(|key| targets.clone().map(|target| Lookup::new(borrowed(key), target)))
        .collect();
    let (right, state) = (answers(&engine, &lookups), state_of(&*engine).unwrap());
    let is_damage = |error: Error| matches!(error, Error::Corrupt(_));

    for path in vfs.list(DIR.as_ref()).unwrap().iter().map(|name| Path::new(DIR).join(name)) {
        for offset in 0..vfs.size(&path).unwrap() {
            let bits = rng.random_range(1..=u8::MAX);
            flip(&*vfs, &path, offset, bits);
            let read_all =
                Lsm(vfs.clone()).open_read_only(DIR.as_ref(), hasher()).and_then(|engine| {
                    for (lookup, right) in lookups.iter().zip(&right) {
                        assert!(
                            engine.read(lookup).map_or_else(is_damage, |found| found == *right)
                        );
                    }
                    state_of(&*engine)
                });
            let is_right = read_all.map_or_else(is_damage, |found| {
                with_clears && first_runs.contains(&path) && found == state
            });
            assert!(is_right, "byte {offset} of {path:?} went unnoticed");
            flip(&*vfs, &path, offset, bits);
        }
    }
}

#[test]
fn a_lost_file_is_damage() {
    let vfs = SimDisk::new(1).vfs();
    workload(1, &vfs, &mut Model { states: Vec::new(), exported: None }).unwrap();
    for path in vfs.list(DIR.as_ref()).unwrap().iter().map(|name| Path::new(DIR).join(name)) {
        vfs.rename(&path, "/node/aside".as_ref()).unwrap();
        assert!(matches!(Lsm(vfs.clone()).open(DIR.as_ref(), hasher()), Err(Error::Corrupt(_))));
        vfs.rename("/node/aside".as_ref(), &path).unwrap();
    }
}

#[test]
fn damage_that_a_compaction_meets_is_reported_as_damage() {
    let vfs = SimDisk::new(1).vfs();
    let engine = Lsm(vfs.clone()).open(DIR.as_ref(), hasher()).unwrap();
    for round in 0..10 {
        let objects = vec![(vec![round], Some(vec![round]))];
        let change = Change { key: key_numbered(4), clears: false, objects };
        ingest(&*engine, &[change], round, false, true).unwrap();
    }
    flip(&*vfs, &runs_in(&*vfs)[0], 8, 1);
    assert!(matches!(compact_all(&*engine, false), Err(Error::Corrupt(_))));
}
