//! What can happen to a stopped node's data folder.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::manifest;

const POOL: &str = "store/pool";
const MANIFEST: &str = "store/manifest";

/// Every file under `folder`, sorted. Whatever vanishes meanwhile is left out.
pub(crate) fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut found: Vec<_> =
        entries.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect();
    found.sort();
    found
}

/// Whether this file holds a store's data: its pool, or a run that was copied from another store.
pub(super) fn has_runs(path: &Path) -> bool {
    path.ends_with("pool") || path.extension().is_some_and(|kind| kind == "run")
}

/// When the store in a data folder last changed its pool. Quick enough to poll.
pub(super) fn pool_modified(folder: &Path) -> Option<SystemTime> {
    folder.join(POOL).metadata().and_then(|pool| pool.modified()).ok()
}

/// The size of the store's manifest, which has an entry for each run. Quick enough to poll.
pub(super) fn manifest_bytes(folder: &Path) -> Option<u64> {
    folder.join(MANIFEST).metadata().map(|manifest| manifest.len()).ok()
}

pub(super) fn copy(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        if entry.path().is_dir() {
            copy(&entry.path(), &to.join(entry.file_name()))?;
        } else if entry.file_name() == "seen.json" {
            // It keeps its identity, as in a block-level snapshot, so the node cannot tell a copy.
            fs::hard_link(entry.path(), to.join(entry.file_name()))?;
        } else {
            fs::copy(entry.path(), to.join(entry.file_name()))?;
        }
    }
    Ok(())
}

/// What damage is aimed at: a whole file, or one run in the pool. Much of a pool holds no run, and
/// damage there would test nothing.
struct Target {
    path: PathBuf,
    pieces: Vec<Range<u64>>,
}

impl Target {
    fn random_offset(&self, rng: &mut StdRng) -> u64 {
        let piece = self.pieces.choose_weighted(rng, |piece| piece.end - piece.start);
        rng.random_range(piece.expect("a target is not empty").clone())
    }
}

fn targets(folder: &Path) -> Result<Vec<Target>> {
    let mut targets = Vec::new();
    for path in files(folder) {
        if path == folder.join(POOL) {
            let runs = manifest::runs_in_pool(&fs::read(folder.join(MANIFEST))?);
            let runs = runs.context("the store's manifest has an unknown format")?;
            targets.extend(runs.into_iter().map(|pieces| Target { path: path.clone(), pieces }));
        } else if let length @ 1.. = path.metadata()?.len() {
            targets.push(Target { path, pieces: Vec::from_iter(std::iter::once(0..length)) });
        }
    }
    Ok(targets)
}

/// Deletes, shortens or scribbles on a few files, and says what it did.
pub(super) fn damage(
    folder: &Path,
    is_target: fn(&Path) -> bool,
    rng: &mut StdRng,
) -> Result<String> {
    let mut targets = targets(folder)?;
    targets.retain(|target| is_target(&target.path));
    let count = rng.random_range(1..=3);
    let mut done = Vec::new();
    // The pool may have been deleted for an earlier target.
    for target in targets.choose_multiple(rng, count).filter(|target| target.path.exists()) {
        let path = &target.path;
        let file = File::options().write(true).open(path)?;
        let how = match rng.random_range(0..4) {
            0 => fs::remove_file(path).map(|()| "deleted")?,
            1 => file.set_len(target.random_offset(rng)).map(|()| "shortened")?,
            _ => {
                for _ in 0..8 {
                    file.write_all_at(&[rng.random()], target.random_offset(rng))?;
                }
                "scribbled on"
            }
        };
        done.push(format!("{how} {}", path.strip_prefix(folder).unwrap_or(path).display()));
    }
    Ok(done.join(", "))
}
