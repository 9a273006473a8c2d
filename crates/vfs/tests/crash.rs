//! The simulated disk answers as the real one does, and loses what it says it loses.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use abreast_vfs::sim::{Fault, Restart, SimDisk, crash_at_every_operation};
use abreast_vfs::{BLOCK, Open, Vfs};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const HALF: Restart = Restart::PowerLoss { survival: 0.5 };
const NOTHING: Restart = Restart::PowerLoss { survival: 0.0 };

fn path(name: &str) -> &Path {
    Path::new(name)
}

/// Everything that 300 power losses leave, as `look` sees it.
fn outcomes<T: Ord>(disk: &SimDisk, look: impl Fn(Arc<dyn Vfs>) -> T) -> BTreeSet<T> {
    (0..300).map(|_| look(disk.restart(HALF).vfs())).collect()
}

fn random_call(vfs: &Arc<dyn Vfs>, root: &Path, rng: &mut SmallRng) -> io::Result<String> {
    let names = ["a", "b", "c/a", "c/b", "d/a", "c", "d"];
    let [one, other] = [(); 2].map(|()| root.join(names[rng.random_range(0..names.len())]));
    let (size, done) = (rng.random_range(1..20), |()| String::new());
    match rng.random_range(0..11) {
        0 => vfs.create_dir(&one).map(done),
        1 => vfs.open(&one, Open::CreateNew).map(drop).map(done),
        2 => vfs.open(&one, Open::Write)?.write_all_at(&[size as u8; 5], size).map(done),
        3 => vfs.open(&one, Open::Write)?.set_len(size).map(done),
        4 => vfs.open(&one, Open::Write)?.allocate(size).map(done),
        5 if !other.starts_with(&one) => vfs.rename(&one, &other).map(done),
        6 => vfs.hard_link(&one, &other).map(done),
        7 => vfs.remove_file(&one).map(done),
        8 => vfs.remove_dir_all(&one).map(done),
        9 => vfs.list(&one).map(|names| names.join(" ")),
        _ => vfs.read(&one).map(|bytes| format!("{bytes:?}")),
    }
}

#[test]
fn without_a_crash_the_two_disks_agree() {
    for seed in 0..20 {
        let dir = tempfile::tempdir().unwrap();
        let answers = |vfs: Arc<dyn Vfs>, root| {
            let mut rng = SmallRng::seed_from_u64(seed);
            (0..300).map(|_| random_call(&vfs, root, &mut rng).ok()).collect::<Vec<_>>()
        };
        let simulated = answers(SimDisk::new(0).vfs(), path("/"));
        assert_eq!(simulated, answers(abreast_vfs::real(), dir.path()), "seed {seed}");
    }
}

#[test]
fn a_lock_lasts_until_it_is_released_or_dropped() {
    let dir = tempfile::tempdir().unwrap();
    for (vfs, root) in [(abreast_vfs::real(), dir.path()), (SimDisk::new(0).vfs(), path("/"))] {
        let [one, other] = [(); 2].map(|()| vfs.open(&root.join("lock"), Open::Write).unwrap());
        assert!(one.try_lock().unwrap() && !other.try_lock().unwrap());
        one.unlock().unwrap();
        assert!(other.try_lock().unwrap() && !one.try_lock().unwrap());
        drop(other);
        assert!(one.try_lock().unwrap());
    }
}

#[test]
fn unsynced_blocks_are_lost_torn_and_reordered_and_synced_ones_are_not() {
    let disk = SimDisk::new(0);
    disk.vfs().write_atomically(path("f"), &[1; 3 * BLOCK]).unwrap();
    let file = disk.vfs().open(path("f"), Open::Write).unwrap();
    for block in [1, 2] {
        file.write_all_at(&[2; BLOCK], block * BLOCK as u64).unwrap();
    }
    let describe = |block: &[u8]| match *BTreeSet::from_iter(block).into_iter().collect::<Vec<_>>()
    {
        [1] => "old",
        [2] => "new",
        [1, 2] => "torn",
        _ => "garbage",
    };
    let blocks = |vfs: Arc<dyn Vfs>| {
        vfs.read(path("f")).unwrap().chunks(BLOCK).map(describe).collect::<Vec<_>>()
    };
    let found = outcomes(&disk, blocks);
    assert!(found.iter().all(|blocks| blocks[0] == "old"));
    for fate in ["old", "new", "torn", "garbage"] {
        assert!(found.contains(&vec!["old", fate, "new"]), "{fate}");
    }
    assert_eq!(blocks(disk.restart(Restart::Kill).vfs()), ["old", "new", "new"]);
    assert_eq!(blocks(disk.restart(Restart::Kill).restart(NOTHING).vfs()), ["old"; 3]);
    file.sync().unwrap();
    assert_eq!(outcomes(&disk, blocks), [vec!["old", "new", "new"]].into());
}

#[test]
fn unsynced_names_are_forgotten_in_any_order_but_a_rename_is_atomic() {
    let disk = SimDisk::new(0);
    let vfs = disk.vfs();
    for name in ["a", "b"] {
        vfs.write_atomically(path(name), b"").unwrap();
    }
    vfs.rename(path("a"), path("z")).unwrap();
    vfs.remove_file(path("b")).unwrap();
    vfs.open(path("c"), Open::CreateNew).unwrap().sync().unwrap();
    let names = |vfs: Arc<dyn Vfs>| vfs.list(path("/")).unwrap().concat();
    let expected = ["a", "ab", "abc", "ac", "bcz", "bz", "cz", "z"];
    assert_eq!(outcomes(&disk, names), expected.map(String::from).into());
    vfs.sync_dir(path("/")).unwrap();
    assert_eq!(outcomes(&disk, names), ["cz".to_owned()].into());
}

#[test]
fn a_sync_after_a_failed_one_does_not_bring_the_data_back() {
    let disk = SimDisk::new(0);
    disk.vfs().write_atomically(path("f"), b"").unwrap();
    let (file, data) = (disk.vfs().open(path("f"), Open::Write).unwrap(), [1; 20 * BLOCK]);
    file.write_all_at(&data, 0).unwrap();
    disk.inject(Fault::Error, 0);
    assert!(file.sync().is_err() && file.sync().is_ok());
    assert_eq!(disk.vfs().read(path("f")).unwrap(), data);
    assert_ne!(disk.restart(HALF).vfs().read(path("f")).unwrap(), data);
}

#[test]
fn a_full_disk_takes_what_fits_and_has_room_again_when_the_last_link_goes() {
    let disk = SimDisk::new(0);
    let vfs = disk.vfs();
    disk.set_capacity(10);
    let file = vfs.open(path("f"), Open::Write).unwrap();
    vfs.hard_link(path("f"), path("g")).unwrap();
    assert_eq!(file.write_all_at(&[1; 11], 0).unwrap_err().kind(), ErrorKind::StorageFull);
    file.write_all_at(&[2; 10], 0).unwrap();
    for (name, free) in [("f", 0), ("g", 10)] {
        vfs.remove_file(path(name)).unwrap();
        assert_eq!(vfs.free_bytes(path("/")).unwrap(), free);
    }
}

#[test]
fn a_hole_reads_as_zeros_and_leaves_the_size_on_both_disks() {
    let dir = tempfile::tempdir().unwrap();
    for (vfs, root) in [(abreast_vfs::real(), dir.path()), (SimDisk::new(0).vfs(), path("/"))] {
        let (file, block) = (vfs.open(&root.join("f"), Open::Write).unwrap(), BLOCK as u64);
        file.write_all_at(&[1; 4 * BLOCK + 5], 0).unwrap();
        // The second reaches past the end, and the third lies beyond it.
        for (first, count) in [(1, 1), (3, 4), (9, 1)] {
            file.punch_hole(first * block, count * block).unwrap();
        }
        let expected = [&[1; BLOCK][..], &[0; BLOCK], &[1; BLOCK], &[0; BLOCK + 5]].concat();
        assert!(vfs.read(&root.join("f")).unwrap() == expected);
    }
}

#[test]
fn a_hole_takes_no_room_until_it_is_written_again() {
    let (disk, block) = (SimDisk::new(0), BLOCK as u64);
    let (vfs, free_blocks) = (disk.vfs(), || disk.free_bytes(path("/")).unwrap() / block);
    disk.set_capacity(4 * block);
    let [file, other] = ["f", "g"].map(|name| vfs.open(path(name), Open::Write).unwrap());
    file.write_all_at(&[1; 4 * BLOCK], 0).unwrap();
    for _ in 0..2 {
        file.punch_hole(block, 2 * block).unwrap();
        assert_eq!(free_blocks(), 2);
    }
    // The blocks that a write skips are a hole too.
    other.write_all_at(&[1; BLOCK], 10 * block).unwrap();
    assert_eq!(free_blocks(), 1);

    let error = file.write_all_at(&[2; 4 * BLOCK], 0).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::StorageFull);
    let first_bytes = Vec::from_iter(vfs.read(path("f")).unwrap().into_iter().step_by(BLOCK));
    assert_eq!(first_bytes, [2, 2, 0, 1]);
    file.write_all_at(&[3; BLOCK], 3 * block).unwrap();

    file.set_len(2 * block).unwrap();
    assert_eq!(free_blocks(), 1);
}

#[test]
fn a_hole_is_durable_once_the_file_is_synced() {
    let disk = SimDisk::new(0);
    disk.vfs().write_atomically(path("f"), &[1; 2 * BLOCK]).unwrap();
    let file = disk.vfs().open(path("f"), Open::Write).unwrap();
    file.punch_hole(0, BLOCK as u64).unwrap();
    // What the next process reads, and the room that the file takes.
    let found = |restart| {
        let disk = disk.restart(restart);
        disk.set_capacity(2 * BLOCK as u64);
        let bytes = disk.vfs().read(path("f")).unwrap();
        (bytes[0], bytes[BLOCK], disk.free_bytes(path("/")).unwrap() as usize)
    };
    assert_eq!(found(Restart::Kill), (0, 1, BLOCK));
    assert_eq!(found(NOTHING), (1, 1, 0));
    file.sync().unwrap();
    assert_eq!(found(NOTHING), (0, 1, BLOCK));
}

/// Saves 1, 2 and 3 in a file. The model is the values that it may hold, with 0 for none.
fn crash_test_counter(save: impl Fn(&Arc<dyn Vfs>, &Path, &[u8]) -> io::Result<()> + Sync) {
    let (dir, file) = (path("a/b/c"), path("a/b/c/counter"));
    let count_to = |vfs: &Arc<dyn Vfs>, model: &mut Vec<u8>, value| {
        vfs.ensure_dir(dir)?;
        model.push(value);
        save(vfs, file, &[value; 100])?;
        *model = vec![value];
        Ok(())
    };
    let recover = |vfs: &Arc<dyn Vfs>, model: &mut Vec<u8>| {
        let found = if vfs.exists(file)? { vfs.read(file)? } else { vec![0; 100] };
        assert!(model.iter().any(|value| found == [*value; 100]), "the counter is wrong");
        count_to(vfs, model, 4)
    };
    let workload = |vfs: &_, model: &mut _| (1..=3).try_for_each(|n| count_to(vfs, model, n));
    crash_at_every_operation(0, &vec![0], workload, recover);
}

#[test]
fn a_file_that_is_written_atomically_in_a_new_folder_survives_every_crash() {
    crash_test_counter(|vfs, path, bytes| vfs.write_atomically(path, bytes));
}

#[test]
#[should_panic = "the counter is wrong"]
fn the_driver_catches_a_file_that_is_overwritten_in_place() {
    crash_test_counter(|vfs, path, bytes| {
        let file = vfs.open(path, Open::Write)?;
        file.write_all_at(bytes, 0).and_then(|()| file.sync())?;
        vfs.sync_dir(path.parent().unwrap())
    });
}

/// A reader that was told so would leave them to the threads that wait for the disk.
#[test]
fn bytes_that_have_just_been_written_are_not_taken_for_uncached() {
    let dir = tempfile::tempdir().unwrap();
    let file = abreast_vfs::real().open(&dir.path().join("pool"), Open::CreateNew).unwrap();
    file.write_all_at(&[1; 3 * BLOCK], 0).unwrap();
    for (offset, len) in [(0, 1), (0, 4096), (4095, 2), (4000, 8000), (8192, 4096)] {
        assert!(!file.is_uncached(offset, len), "{len} bytes at {offset}");
    }
}
