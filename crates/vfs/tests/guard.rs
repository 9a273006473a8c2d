//! A guard puts back files of any format, and only those that its owner still wants.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use abreast_vfs::{BLOCK, Guard, Open, Vfs, real};
use tempfile::TempDir;

struct Scene {
    guard: Arc<Guard>,
    vfs: Arc<dyn Vfs>,
    dir: PathBuf,
    root: TempDir,
}

impl Scene {
    fn new() -> Self {
        let root = tempfile::tempdir().unwrap();
        let dir = root.path().join("home/data");
        fs::create_dir_all(&dir).unwrap();
        let guard = Guard::of_folder(&real(), &dir);
        Self { vfs: guard.clone(), guard, dir, root }
    }

    /// Returns how many files were lost.
    fn put_back(&self) -> usize {
        let lost = self.guard.lost(|_| true);
        self.guard.put_back(&lost).unwrap();
        assert!(self.guard.lost(|_| true).is_empty());
        lost.len()
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.dir.join(name)).unwrap()
    }
}

#[test]
fn every_handle_goes_on_in_the_copy_of_a_file_that_was_deleted_or_rotated() {
    let scene = Scene::new();
    let (first, path) = (scene.dir.join("first"), scene.dir.join("data"));
    let writer = scene.vfs.open(&first, Open::CreateNew).unwrap();
    scene.vfs.rename(&first, &path).unwrap();
    let reader = scene.vfs.open(&path, Open::Read).unwrap();
    writer.write_all_at(b"a", 0).unwrap();
    assert_eq!(scene.put_back(), 0);

    fs::remove_dir_all(&scene.dir).unwrap();
    writer.write_all_at(b"b", 1).unwrap();
    assert_eq!(scene.put_back(), 1);
    fs::rename(&path, scene.dir.join("data.1")).unwrap();
    fs::write(&path, "").unwrap();
    // Reading the stranger does not make it the owner's.
    assert_eq!(scene.vfs.read(&path).unwrap(), b"");
    assert_eq!(scene.put_back(), 1);

    writer.write_all_at(b"c", 2).unwrap();
    let mut bytes = [0; 3];
    reader.read_exact_at(&mut bytes, 0).unwrap();
    assert_eq!((&bytes, &*scene.read("data")), (b"abc", "abc"));
}

#[test]
fn no_write_is_missed_while_a_file_is_copied() {
    const WRITES: usize = 20_000;
    let scene = Scene::new();
    let path = scene.dir.join("data");
    let file = scene.vfs.open(&path, Open::Write).unwrap();
    std::thread::scope(|scope| {
        let write = |at| file.write_all_at(b"x", at as u64).unwrap();
        let writer = scope.spawn(move || (0..WRITES).for_each(write));
        loop {
            fs::remove_file(&path).unwrap();
            assert_eq!(scene.put_back(), 1);
            if writer.is_finished() {
                break;
            }
        }
    });
    assert!(scene.read("data") == "x".repeat(WRITES));
}

#[test]
fn closed_files_come_back_from_memory_as_they_were_last_written() {
    let scene = Scene::new();
    let (notes, arriving) = (scene.dir.join("notes"), scene.root.path().join("arriving"));
    for text in ["old", "newer"] {
        scene.vfs.write_atomically(&scene.dir.join("state"), text.as_bytes()).unwrap();
    }
    fs::create_dir(&arriving).unwrap();
    fs::write(arriving.join("one"), "note").unwrap();
    scene.vfs.rename(&arriving, &notes).unwrap();

    fs::write(scene.dir.join("state"), "new").unwrap();
    fs::remove_dir_all(&notes).unwrap();
    assert_eq!(scene.put_back(), 2);
    assert_eq!([scene.read("state"), scene.read("notes/one")], ["newer", "note"]);
}

#[test]
fn what_its_owner_has_removed_or_replaced_does_not_come_back() {
    let scene = Scene::new();
    let [open, closed, done] = ["open", "closed", "done"].map(|name| scene.dir.join(name));
    let _file = scene.vfs.open(&open, Open::Write).unwrap();
    scene.vfs.write_atomically(&closed, b"the old one").unwrap();
    drop(scene.vfs.open(&done, Open::Write).unwrap());
    [&open, &closed, &done].iter().for_each(|path| fs::remove_file(path).unwrap());

    let lost = scene.guard.lost(|_| true);
    assert_eq!(lost.len(), 2);
    scene.vfs.discard(&open).unwrap();
    scene.vfs.write_atomically(&closed, b"new").unwrap();
    scene.guard.put_back(&lost).unwrap();
    assert_eq!(scene.vfs.list(&scene.dir).unwrap(), ["closed"]);
    assert_eq!(scene.read("closed"), "new");
}

#[test]
fn a_file_in_memory_can_be_read_but_takes_no_writes_until_it_is_back() {
    let scene = Scene::new();
    let path = scene.dir.join("data");
    let file = scene.vfs.open(&path, Open::Write).unwrap();
    file.write_all_at(&[7; 2 * BLOCK], 0).unwrap();
    fs::remove_file(&path).unwrap();
    assert!(scene.guard.lost(|_| true)[0].move_to_memory(BLOCK as u64).unwrap());
    let mut byte = [0];
    file.read_exact_at(&mut byte, 5).unwrap();
    assert!(byte == [7] && file.write_all_at(&[8], 0).is_err());
    assert_eq!(scene.put_back(), 1);
    file.write_all_at(&[7], BLOCK as u64).unwrap();
    assert!(fs::read(&path).unwrap() == [7; BLOCK + 1]);
}

#[test]
fn nothing_is_written_once_its_home_has_been_moved() {
    let scene = Scene::new();
    let _file = scene.vfs.open(&scene.dir.join("data"), Open::Write).unwrap();
    let home = scene.dir.parent().unwrap();
    fs::rename(home, scene.root.path().join("moved")).unwrap();
    fs::create_dir(home).unwrap();
    assert!(scene.guard.put_back(&scene.guard.lost(|_| true)).is_err());
    assert!(!scene.dir.exists());
}
