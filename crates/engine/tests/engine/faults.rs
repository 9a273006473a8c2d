//! The LSM tree on a disk that crashes, fails or fills up at every operation.

use abreast_vfs::sim::{Fault, Outcome, Restart, crash_at_every_operation, for_each_seed};

use super::*;

const COPY: &str = "/node/copy";
/// They lie in two partitions, and some share a hash.
const KEYS: [u8; 9] = [4, 5, 6, 7, 8, 36, 40, 48, 56];

/// Most keys get a few objects, and one gets a value that fills more than an extent.
fn small_checkpoint(rng: &mut StdRng) -> Vec<Change> {
    let change = |number: &u8| {
        let mut change = any_change(key_numbered(*number), rng);
        change.objects.truncate(6);
        let values = change.objects.iter_mut().filter_map(|(_, value)| value.as_mut());
        values.for_each(|value| *value = prose(0, 100, rng));
        if *number == 40 {
            change.objects.push((vec![0xff], Some(noise(BLOCK, rng))));
        }
        change
    };
    in_order(KEYS.iter().map(change))
}

#[derive(Clone)]
struct Model {
    /// What the store may hold.
    states: Vec<State>,
    /// What the copy holds, once it is complete.
    exported: Option<State>,
}

/// Spare extents are given back at once, or only when the disk is short of room.
fn backend(seed: u64, vfs: &Arc<dyn Vfs>) -> Lsm {
    let shrink_delay = [Duration::MAX, Duration::ZERO][seed as usize % 2];
    Lsm::with_tuning(vfs.clone(), Tuning { shrink_delay, ..TINY })
}

/// Gives `engine` a checkpoint, and keeps `reference` and `model` in step.
fn step(
    [engine, reference]: [&dyn Engine; 2],
    model: &mut Model,
    (round, wipe): (u8, bool),
    rng: &mut StdRng,
) -> Result<()> {
    let changes = small_checkpoint(rng);
    ingest(reference, &changes, round, wipe, true)?;
    let next = state_of(reference)?;
    model.states.push(next.clone());
    ingest(engine, &changes, round, wipe, true)?;
    model.states = vec![next];
    compact_all(engine, round % 3 == 2)
}

/// The export is held for a round, in which its runs are replaced, before it is copied.
fn new_store(seed: u64, vfs: &Arc<dyn Vfs>, model: &mut Model) -> Outcome {
    let (rng, reference) = (&mut StdRng::seed_from_u64(seed), model_engine());
    let engine = backend(seed, vfs).open(DIR.as_ref(), hasher())?;
    let mut go_on = |rounds: Range<u8>, model: &mut Model| {
        rounds.into_iter().try_for_each(|n| step([&*engine, &*reference], model, (n, n == 6), rng))
    };
    go_on(0..5, model)?;
    assert!(has_dictionary(&*engine), "the workload is too small");
    let (files, exported) = (engine.export()?, state_of(&*reference)?);
    go_on(5..6, model)?;
    copy(&files, &**vfs, COPY.as_ref())?;
    model.exported = Some(exported);
    drop(files);
    Ok(go_on(6..8, model)?)
}

/// Its first runs are files of their own, which compactions replace.
fn copied_store(seed: u64, vfs: &Arc<dyn Vfs>, model: &mut Model) -> Outcome {
    let (rng, reference) = (&mut StdRng::seed_from_u64(seed), model_engine());
    let source = backend(seed, &SimDisk::new(seed).vfs()).open(DIR.as_ref(), hasher())?;
    step([&*source, &*reference], &mut model.clone(), (0, false), rng)?;
    copy(&source.export()?, &**vfs, COPY.as_ref())?;
    model.states.push(state_of(&*reference)?);
    vfs.rename(COPY.as_ref(), DIR.as_ref())?;
    let engine = backend(seed, vfs).open(DIR.as_ref(), hasher())?;
    (1..4).try_for_each(|round| step([&*engine, &*reference], model, (round, false), rng))?;
    Ok(())
}

fn recover(vfs: &Arc<dyn Vfs>, model: &mut Model) -> Outcome {
    let engine = backend(0, vfs).open(DIR.as_ref(), hasher())?;
    let found = state_of(&*engine)?;
    assert!(model.states.contains(&found), "it holds checkpoint {:?}, or parts of it", found.0);
    model.states = vec![found];
    assert_no_file_is_left_over(&*engine, vfs)?;
    if let Some(exported) = &model.exported {
        assert!(state_of(&*backend(0, vfs).open_read_only(COPY.as_ref(), hasher())?)? == *exported);
    }
    compact_all(&*engine, true)?;
    assert_no_file_is_left_over(&*engine, vfs)?;
    let pool = vfs.read(POOL.as_ref())?;
    let used = pool.chunks(BLOCK).filter(|extent| **extent != [0; BLOCK][..extent.len()]).count();
    let owned: u64 = runs_of(&*engine).iter().map(|run| run.size.div_ceil(BLOCK as u64)).sum();
    assert!(used as u64 <= owned, "an extent is left over");
    Ok(())
}

fn assert_no_file_is_left_over(engine: &dyn Engine, vfs: &Arc<dyn Vfs>) -> Outcome {
    let files = engine.export()?;
    for name in vfs.list(DIR.as_ref())? {
        let is_exported = files.iter().any(|file| file.name == name);
        assert!(is_exported || ["pool", "manifest.new"].contains(&&*name), "{name} is left over");
    }
    Ok(())
}

fn crash(workload: fn(u64, &Arc<dyn Vfs>, &mut Model) -> Outcome) {
    let empty = Model { states: vec![State::default()], exported: None };
    for_each_seed(4, |seed| {
        crash_at_every_operation(seed, &empty, |vfs, model| workload(seed, vfs, model), recover)
    });
}

#[test]
fn a_crash_at_any_operation_leaves_a_whole_checkpoint() {
    crash(new_store);
}

#[test]
fn a_crash_in_a_store_that_began_as_an_export_leaves_a_whole_checkpoint() {
    crash(copied_store);
}

/// The disk may have the manifest of a commit that failed, so the runs that it names must stay.
#[test]
fn a_crash_after_a_failed_commit_and_further_writes_leaves_a_whole_checkpoint() {
    for operation in 0.. {
        let (disk, rng, reference) = (SimDisk::new(1), &mut seeded(), model_engine());
        let engine = backend(0, &disk.vfs()).open(DIR.as_ref(), hasher()).unwrap();
        let mut model = Model { states: Vec::new(), exported: None };
        step([&*engine, &*reference], &mut model, (0, false), rng).unwrap();
        disk.inject(Fault::Error, operation);
        if step([&*engine, &*reference], &mut model, (1, false), rng).is_ok() {
            break;
        }
        ingest(&*engine, &small_checkpoint(rng), 2, false, false).unwrap();
        for restart in [Restart::Kill, Restart::PowerLoss { survival: 0.5 }] {
            recover(&disk.restart(restart).vfs(), &mut model.clone()).unwrap();
        }
    }
}
