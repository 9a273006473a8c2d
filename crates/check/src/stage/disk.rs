//! What can happen to a stopped node's data folder.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

/// Every file under `folder`, sorted. Whatever vanishes meanwhile is left out.
pub(crate) fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut found: Vec<_> =
        entries.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect();
    found.sort();
    found
}

/// Whether this is one of the sorted files that hold a store's data.
pub(super) fn is_run(path: &Path) -> bool {
    path.extension().is_some_and(|kind| kind == "run")
}

/// The runs of the store in a data folder. Quick enough to poll, and safe while the node runs.
pub(super) fn runs(folder: &Path) -> BTreeSet<PathBuf> {
    let entries = fs::read_dir(folder.join("store")).into_iter().flatten().flatten();
    entries.map(|entry| entry.path()).filter(|path| is_run(path)).collect()
}

pub(super) fn copy(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        if entry.path().is_dir() {
            copy(&entry.path(), &to.join(entry.file_name()))?;
        } else {
            fs::copy(entry.path(), to.join(entry.file_name()))?;
        }
    }
    Ok(())
}

/// Deletes, shortens or scribbles on a few files, and says what it did.
pub(super) fn damage(
    folder: &Path,
    is_target: fn(&Path) -> bool,
    rng: &mut StdRng,
) -> io::Result<String> {
    let mut files = files(folder);
    files.retain(|path| is_target(path) && path.metadata().is_ok_and(|file| file.len() > 0));
    let count = rng.random_range(1..=3);
    let mut done = Vec::new();
    for path in files.choose_multiple(rng, count) {
        let file = File::options().write(true).open(path)?;
        let length = file.metadata()?.len();
        let how = match rng.random_range(0..4) {
            0 => fs::remove_file(path).map(|()| "deleted")?,
            1 => file.set_len(rng.random_range(0..length)).map(|()| "shortened")?,
            _ => {
                for _ in 0..8 {
                    file.write_all_at(&[rng.random()], rng.random_range(0..length))?;
                }
                "scribbled on"
            }
        };
        done.push(format!("{how} {}", path.strip_prefix(folder).unwrap_or(path).display()));
    }
    Ok(done.join(", "))
}
