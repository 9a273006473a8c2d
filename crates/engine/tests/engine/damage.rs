//! The LSM tree with each of its bytes flipped, and with files that are lost, cut short or mixed up.

use abreast_vfs::Open;
use abreast_vfs::sim::Restart;

use super::*;

const COPY: &str = "/node/copy";

fn is_damage(error: Error) -> bool {
    matches!(error, Error::Corrupt(_))
}

pub(crate) fn flip(vfs: &dyn Vfs, path: &Path, offset: u64, bits: u8) {
    let (file, mut byte) = (vfs.open(path, Open::Write).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ bits], offset).unwrap();
}

/// A closed store and a copy of its export. They have merged runs, a dictionary, values out of line
/// and tombstones, and the pool has spare extents.
struct Specimen {
    vfs: Arc<dyn Vfs>,
    state: State,
    answers: Vec<(Lookup, Found)>,
    disk_bytes: u64,
    /// The runs that a later one clears. They have blocks that nothing reads.
    cleared_runs: Vec<String>,
}

impl Specimen {
    fn new(with_clears: bool) -> Self {
        let (rng, vfs) = (&mut seeded(), SimDisk::new(1).vfs());
        let engine = Lsm::with_tuning(vfs.clone(), TINY).open(DIR.as_ref(), hasher()).unwrap();
        let mut cleared_runs = Vec::new();
        for round in 0..6 {
            let member = |n: u8| (vec![n], (n % 50 != round).then(|| prose(0, 24, rng)));
            let small = (0..200).map(member).collect();
            let mut large = vec![(Vec::new(), Some(vec![round]))];
            large.push((vec![0xff, round], Some(vec![round; 20_000])));
            let clears = with_clears && round == 4;
            if clears {
                cleared_runs.extend(runs_of(&*engine).into_iter().map(|run| run.name));
            }
            let change = |(number, objects)| Change { key: key_numbered(number), clears, objects };
            let changes = in_order([(5, small), (40, large)].map(change));
            ingest(&*engine, &changes, round, false, true).unwrap();
            if round < 4 {
                compact_all(&*engine, true).unwrap();
            }
        }
        assert!(has_dictionary(&*engine));
        assert_eq!(runs_of(&*engine).len(), 6);
        copy(&engine.export().unwrap(), &*vfs, COPY.as_ref()).unwrap();

        let scan = Target::Members { from: None, direction: Direction::Backward, limit: 500 };
        let targets = [scan, Target::Object(Bytes::new()), Target::Object([99][..].into())];
        let lookups_of = |key| targets.clone().map(|target| Lookup::new(borrowed(&key), target));
        let lookups: Vec<_> = [5, 40].map(key_numbered).into_iter().flat_map(lookups_of).collect();
        let answers = lookups.iter().cloned().zip(answers(&engine, &lookups)).collect();
        let (state, disk_bytes) = (state_of(&*engine).unwrap(), engine.stats().disk_bytes);
        Self { vfs, state, answers, disk_bytes, cleared_runs }
    }

    /// Reads all of the store in `dir`, and says whether that met damage. No answer may be wrong.
    fn is_damaged(&self, dir: &str) -> bool {
        let backend = Lsm::with_tuning(self.vfs.clone(), TINY);
        let mut has_lookup_failed = false;
        let state = backend.open_read_only(dir.as_ref(), hasher()).and_then(|engine| {
            for (lookup, right) in &self.answers {
                let found = engine.read(lookup);
                has_lookup_failed |= found.is_err();
                assert!(found.map_or_else(is_damage, |found| found == *right));
            }
            state_of(&*engine)
        });
        let is_damaged = state.is_err();
        assert!(is_damaged || !has_lookup_failed, "a lookup has met damage that a scan does not");
        assert!(state.map_or_else(is_damage, |found| found == self.state));
        is_damaged
    }

    /// Flips each byte of a file in turn, and counts those that are noticed.
    fn noticed_bytes(&self, dir: &str, path: &Path) -> u64 {
        let rng = &mut seeded();
        let is_noticed = |offset: &u64| {
            let bits = rng.random_range(1..=u8::MAX);
            flip(&*self.vfs, path, *offset, bits);
            let is_damaged = self.is_damaged(dir);
            flip(&*self.vfs, path, *offset, bits);
            is_damaged
        };
        (0..self.vfs.size(path).unwrap()).filter(is_noticed).count() as u64
    }

    /// Only bytes that no run owns may go unnoticed, and those of runs that have been cleared.
    fn flip_every_byte(&self) {
        assert!(!self.is_damaged(DIR) && !self.is_damaged(COPY));
        let mut unread_bytes = 0;
        for path in paths_in(&*self.vfs, COPY) {
            let unnoticed = self.vfs.size(&path).unwrap() - self.noticed_bytes(COPY, &path);
            let is_cleared = self.cleared_runs.iter().any(|name| path.ends_with(name));
            assert!(unnoticed == 0 || is_cleared, "{unnoticed} bytes of {path:?} went unnoticed");
            unread_bytes += unnoticed;
        }
        let manifest = Path::new(DIR).join("manifest");
        assert_eq!(paths_in(&*self.vfs, DIR), [&manifest, Path::new(POOL)]);
        assert_eq!(self.noticed_bytes(DIR, &manifest), self.vfs.size(&manifest).unwrap());
        assert_eq!(self.noticed_bytes(DIR, POOL.as_ref()), self.disk_bytes - unread_bytes);
    }

    /// The files of the store and of its copy, each with its folder.
    fn files(&self) -> Vec<(&'static str, PathBuf)> {
        let files_in = |dir| paths_in(&*self.vfs, dir).into_iter().map(move |path| (dir, path));
        let files: Vec<_> = [DIR, COPY].into_iter().flat_map(files_in).collect();
        assert_eq!(files.len(), 2 + 7);
        files
    }
}

#[test]
fn a_flipped_byte_anywhere_is_an_error_and_never_an_answer() {
    Specimen::new(false).flip_every_byte();
}

#[test]
fn a_flipped_byte_beneath_a_clear_is_an_error_or_changes_nothing() {
    Specimen::new(true).flip_every_byte();
}

/// Checks an engine in slices, as the scrub does, and names the files that it then knows to be damaged.
pub(crate) fn damaged_files(engine: &dyn Engine) -> Vec<String> {
    for slice in 0..3 {
        let go_on = &mut |_| ControlFlow::Continue(());
        engine.snapshot().check(hashes_of(slice, 3), go_on).unwrap();
    }
    runs_of(engine).into_iter().filter(|run| run.is_damaged()).map(|run| run.name).collect()
}

/// Each byte is flipped while the store is open, and so has its indexes in memory.
#[test]
fn a_check_meets_a_flipped_byte_anywhere_in_a_run() {
    let Specimen { vfs, .. } = Specimen::new(true);
    let open = || Lsm::new(vfs.clone()).open_read_only(COPY.as_ref(), hasher()).unwrap();
    assert!(damaged_files(&*open()).is_empty());
    for run in runs_of(&*open()) {
        let (path, names) = (Path::new(COPY).join(&run.name), [run.name.clone()]);
        open().check_files(&names.clone().into()).unwrap();
        for offset in 0..run.size {
            let engine = open();
            flip(&*vfs, &path, offset, 1 << (offset % 8));
            assert!(engine.check_files(&names.clone().into()).is_err_and(is_damage), "at {offset}");
            assert_eq!(damaged_files(&*engine), names, "at {offset}");
            flip(&*vfs, &path, offset, 1 << (offset % 8));
        }
    }
}

#[test]
fn a_check_reads_a_large_value_in_pieces() {
    let (disk, rng) = (SimDisk::new(1), &mut seeded());
    let engine = placed::open(&disk, TINY);
    placed::checkpoint(&*engine, 0..1, || placed::members(0..2, Some(700_000), rng));
    let names = runs_of(&*engine).into_iter().map(|run| run.name).collect();
    for offset in (0..1_400_000).step_by(100_000) {
        engine.check_files(&names).unwrap();
        flip(&*disk.vfs(), POOL.as_ref(), offset, 1);
        assert!(engine.check_files(&names).is_err_and(is_damage), "at {offset}");
        flip(&*disk.vfs(), POOL.as_ref(), offset, 1);
    }
}

/// The run is too small to be worth a compaction, and a transfer has copied it.
#[test]
fn a_run_is_rewritten_if_no_object_depends_on_its_damage() {
    for is_in_index in [false, true] {
        let (disk, rng) = (SimDisk::new(1), &mut seeded());
        let engine = placed::open(&disk, TINY);
        placed::checkpoint(&*engine, 0..1, || placed::members(0..100, Some(100), rng));
        let run = runs_of(&*engine).remove(0);
        let (_guard, size) = (run.guard_copy(), run.size);
        let objects = placed::members(100..2000, Some(100), rng);
        let change = Change { key: placed::key_in(0), clears: true, objects };
        ingest(&*engine, &[change], 1, false, true).unwrap();
        compact_all(&*engine, false).unwrap();
        let state = state_of(&*engine).unwrap();

        flip(&*disk.vfs(), POOL.as_ref(), if is_in_index { size - 1 } else { size / 2 }, 1);
        for field in (0..100_u32).map(u32::to_be_bytes) {
            let key = placed::key_in(0);
            let lookup = Lookup::new(borrowed(&key), Target::Object(field[..].into()));
            assert_eq!(engine.read(&lookup).unwrap(), Found::Object(None));
        }
        assert_eq!(damaged_files(&*engine), [run.name]);
        // One step must do, and must last.
        assert!(engine.compact(false, &mut |_| ControlFlow::Continue(())).unwrap());
        let engine = placed::open(&disk.restart(Restart::PowerLoss { survival: 0.0 }), TINY);
        assert!(damaged_files(&*engine).is_empty() && state_of(&*engine).unwrap() == state);
    }
}

#[test]
fn a_lost_file_is_damage() {
    for (dir, path) in Specimen::new(false).files() {
        let Specimen { vfs, .. } = Specimen::new(false);
        vfs.remove_file(&path).unwrap();
        let backend = Lsm::new(vfs);
        assert!(backend.open_read_only(dir.as_ref(), hasher()).is_err_and(is_damage), "{path:?}");
        // The first try must not turn it into an empty store.
        for _ in 0..2 {
            assert!(backend.open(dir.as_ref(), hasher()).is_err_and(is_damage), "{path:?}");
        }
    }
}

#[test]
fn a_file_that_is_cut_short_is_damage() {
    let specimen = Specimen::new(false);
    for (dir, path) in specimen.files() {
        let (whole, file) = (specimen.vfs.read(&path), specimen.vfs.open(&path, Open::Write));
        let (whole, file) = (whole.unwrap(), file.unwrap());
        // The pool's last extent is padded with zeros, and a run may end with a few of its own.
        let end = whole.iter().rposition(|byte| *byte != 0).unwrap();
        for size in (0..=end).rev().step_by(61).chain([0]) {
            file.set_len(size as u64).unwrap();
            assert!(specimen.is_damaged(dir), "{path:?} with {size} bytes");
        }
        file.write_all_at(&whole, 0).unwrap();
    }
}

/// A store with one collection, whose members each take one block of the same size.
fn write_uniform_blocks(engine: &dyn Engine, byte: u8) {
    let objects = (1..=100).map(|field| (vec![field], Some(vec![byte; 500]))).collect();
    let change = Change { key: key_numbered(4), clears: false, objects };
    ingest(engine, &[change], byte, false, true).unwrap();
}

fn open_without_dictionary(vfs: &Arc<dyn Vfs>) -> Arc<dyn Engine> {
    let tuning = Tuning { training_bytes: usize::MAX, ..TINY };
    Lsm::with_tuning(vfs.clone(), tuning).open(DIR.as_ref(), hasher()).unwrap()
}

fn read_member(engine: &dyn Engine, field: u8) -> Result<Found> {
    engine.read(&Lookup::new(borrowed(&key_numbered(4)), Target::Object([field][..].into())))
}

/// A disk can put a write in the wrong place.
#[test]
fn an_intact_block_in_the_place_of_another_is_damage() {
    let vfs = SimDisk::new(1).vfs();
    let engine = open_without_dictionary(&vfs);
    write_uniform_blocks(&*engine, 7);
    let (bytes, pool) = (vfs.read(POOL.as_ref()).unwrap(), vfs.open(POOL.as_ref(), Open::Write));
    let mut value_ends = (500..bytes.len()).filter(|end| bytes[end - 500..*end] == [7; 500]);
    let block_bytes = value_ends.next().unwrap();
    assert_eq!(value_ends.next_back(), Some(100 * block_bytes));
    pool.unwrap().write_all_at(&bytes[block_bytes..2 * block_bytes], 0).unwrap();
    assert!(read_member(&*engine, 1).is_err_and(is_damage));
    assert!(read_member(&*engine, 2).is_ok());
}

/// A disk can lose a write, and a reused extent then has an older run's blocks at the same offsets.
#[test]
fn an_intact_block_of_an_extents_last_run_is_damage() {
    let vfs = SimDisk::new(1).vfs();
    let engine = open_without_dictionary(&vfs);
    write_uniform_blocks(&*engine, 7);
    let old = vfs.read(POOL.as_ref()).unwrap();
    write_uniform_blocks(&*engine, 8);
    let pool = vfs.open(POOL.as_ref(), Open::Write).unwrap();
    pool.write_all_at(&old[..BLOCK], old.len() as u64).unwrap();
    assert!(read_member(&*engine, 1).is_err_and(is_damage));
    assert_eq!(read_member(&*engine, 99).unwrap(), Found::Object(Some(vec![8; 500])));
}

#[test]
fn damage_that_a_compaction_meets_is_reported_as_damage() {
    let vfs = SimDisk::new(1).vfs();
    let engine = Lsm::new(vfs.clone()).open(DIR.as_ref(), hasher()).unwrap();
    for round in 0..20 {
        let objects = vec![(vec![round], Some(vec![round]))];
        let change = Change { key: key_numbered(4), clears: false, objects };
        ingest(&*engine, &[change], round, false, true).unwrap();
    }
    flip(&*vfs, POOL.as_ref(), 8, 1);
    assert!(compact_all(&*engine, false).is_err_and(is_damage));
}

/// The specimen's values are all short, or else out of line.
#[test]
fn a_flipped_byte_in_a_blocks_long_value_is_damage() {
    let vfs = SimDisk::new(1).vfs();
    let engine = open_without_dictionary(&vfs);
    write_uniform_blocks(&*engine, 7);
    // The first block is a few bytes of entries, and then 500 of its value.
    for offset in 0..500 {
        flip(&*vfs, POOL.as_ref(), offset, 1);
        assert!(read_member(&*engine, 1).is_err_and(is_damage), "at {offset}");
        flip(&*vfs, POOL.as_ref(), offset, 1);
    }
}

#[test]
fn a_bad_sector_is_damage() {
    let disk = SimDisk::new(1);
    let engine = open_without_dictionary(&disk.vfs());
    write_uniform_blocks(&*engine, 7);
    disk.spoil(POOL.as_ref(), 0);
    assert!(read_member(&*engine, 1).is_err_and(is_damage) && read_member(&*engine, 99).is_ok());
    assert!(runs_of(&*engine)[0].read(0, 100).is_err_and(is_damage));
    assert_eq!(damaged_files(&*engine).len(), 1);
    assert!(compact_all(&*engine, false).is_err_and(is_damage));
    disk.spoil(&Path::new(DIR).join("manifest"), 0);
    assert!(Lsm::new(disk.vfs()).open(DIR.as_ref(), hasher()).is_err_and(is_damage));
}

/// A copy has each run in a file of its own, and the store has them in its pool.
#[test]
fn damage_that_only_the_disk_has_is_found_and_mended_from_memory() {
    for (dir, is_deleted) in [(DIR, false), (COPY, false), (COPY, true)] {
        let (disk, rng) = (SimDisk::new(1), &mut seeded());
        let source = placed::open(&disk, TINY);
        placed::checkpoint(&*source, 0..1, || placed::members(0..100, Some(100), rng));
        copy(&source.export().unwrap(), &*disk.vfs(), COPY.as_ref()).unwrap();
        let (name, state) = (runs_of(&*source).remove(0).name, state_of(&*source).unwrap());
        drop(source);
        let backend = |disk: &SimDisk| Lsm::with_tuning(disk.vfs(), TINY);
        let engine = backend(&disk).open(dir.as_ref(), placed::hasher()).unwrap();

        let path = Path::new(dir).join(if dir == DIR { "pool" } else { &name });
        if is_deleted {
            disk.vfs().remove_file(&path).unwrap()
        } else {
            disk.rot(&path, 50)
        }
        let as_copy = backend(&disk).open_read_only(dir.as_ref(), placed::hasher());
        assert!(as_copy.and_then(|copy| state_of(&*copy)).is_err_and(is_damage), "{path:?}");
        assert_eq!(damaged_files(&*engine), [name]);
        assert!(engine.stats().hidden_damage > 0);
        compact_all(&*engine, false).unwrap();

        let disk = disk.restart(Restart::PowerLoss { survival: 0.0 });
        let engine = backend(&disk).open(dir.as_ref(), placed::hasher()).unwrap();
        assert!(damaged_files(&*engine).is_empty() && state_of(&*engine).unwrap() == state);
    }
}

#[test]
fn a_store_whose_files_are_deleted_writes_them_again_at_its_next_checkpoint() {
    let (disk, rng) = (SimDisk::new(1), &mut seeded());
    let source = placed::open(&disk, TINY);
    placed::checkpoint(&*source, 1..3, || placed::members(0..100, Some(100), rng));
    copy(&source.export().unwrap(), &*disk.vfs(), COPY.as_ref()).unwrap();
    let open = |disk: &SimDisk| {
        Lsm::with_tuning(disk.vfs(), TINY).open(COPY.as_ref(), placed::hasher()).unwrap()
    };
    let engine = open(&disk);
    disk.vfs().remove_dir_all(COPY.as_ref()).unwrap();

    // The second goes to the copy.
    for partition in [0, 3] {
        let objects = placed::members(0..100, Some(100), rng);
        let changes = [Change { key: placed::key_in(partition), clears: false, objects }];
        ingest(&*source, &changes, 1, false, true).unwrap();
        ingest(&*engine, &changes, 1, false, true).unwrap();
    }
    let engine = open(&disk.restart(Restart::PowerLoss { survival: 0.0 }));
    assert!(state_of(&*engine).unwrap() == state_of(&*source).unwrap());
}

#[test]
fn a_store_keeps_only_its_share_of_files_open_and_reads_the_others_all_the_same() {
    let (disk, rng) = (SimDisk::new(1), &mut seeded());
    let source = placed::open(&disk, TINY);
    placed::checkpoint(&*source, 0..10, || placed::members(0..10, Some(100), rng));
    copy(&source.export().unwrap(), &*disk.vfs(), COPY.as_ref()).unwrap();
    let backend = Lsm::with_tuning(disk.with_max_open_files(24).vfs(), TINY);
    let engine = backend.open(COPY.as_ref(), placed::hasher()).unwrap();
    assert!(state_of(&*engine).unwrap() == state_of(&*source).unwrap());

    let is_open = |run: &abreast_engine::ExportedFile| {
        disk.vfs().remove_file(&Path::new(COPY).join(&run.name)).unwrap();
        run.read(0, 1).is_ok()
    };
    assert_eq!(runs_of(&*engine).into_iter().filter(is_open).count(), 3);
}
