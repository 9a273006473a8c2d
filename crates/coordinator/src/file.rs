//! The value in a folder, with one file for each version that it has had, named by its number.
//!
//! A swap writes a draft, and links it to the next number, which fails if that is taken. There is no
//! lock, because a node that froze while holding one would stop the election that replaces it.
//! For the same reason old versions stay: the frozen node may still be about to take their names.
//! They are small, and a failover adds only a few.
//!
//! A watermark is the name of an empty file in `watermark-OWNER/`. The highest counts, and whoever
//! adds one then removes the lower.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use abreast_vfs::{Open, Vfs};
use tokio::task::spawn_blocking;

use crate::{Failure, Final, Inspection, Stamp, Swap, Version, Versioned, Watermark};

#[derive(Clone, Debug)]
pub(crate) struct Folder {
    vfs: Arc<dyn Vfs>,
    dir: PathBuf,
}

impl Folder {
    pub(crate) fn new(vfs: Arc<dyn Vfs>, dir: &Path) -> Self {
        Self { vfs, dir: dir.to_owned() }
    }

    pub(crate) async fn read(&self) -> Result<Option<Versioned>, Failure> {
        let folder = self.clone();
        Ok(spawn_blocking(move || folder.load()).await??)
    }

    pub(crate) async fn swap(&self, expected: Version, value: Vec<u8>) -> Result<Swap, Failure> {
        let folder = self.clone();
        let swap = spawn_blocking(move || folder.replace(expected, &value)).await?;
        Ok(swap.map_err(|error| Final(error.into()))?)
    }

    pub(crate) async fn inspect(
        &self,
        written: Option<(Stamp, Version)>,
    ) -> Result<Inspection, Failure> {
        let (vfs, first) = (Arc::clone(&self.vfs), self.path_of(Version(1)));
        let stamp = spawn_blocking(move || vfs.file_id(&first)).await?.map(Stamp::Folder);
        let is_restored =
            stamp.zip(written).is_some_and(|(now, then)| now.contradicts(then.1, then));
        Ok(Inspection { stamp, is_restored })
    }

    pub(crate) async fn watermark(&self, owner: u64) -> Result<Watermark, Failure> {
        let folder = self.clone();
        let watermarks = spawn_blocking(move || folder.watermarks(owner)).await??;
        Ok(watermarks.into_iter().max().unwrap_or_default())
    }

    pub(crate) async fn raise_watermark(&self, owner: u64, to: Watermark) -> Result<(), Failure> {
        let folder = self.clone();
        Ok(spawn_blocking(move || folder.add_watermark(owner, to)).await??)
    }

    fn watermark_dir(&self, owner: u64) -> PathBuf {
        self.dir.join(format!("watermark-{owner}"))
    }

    fn watermarks(&self, owner: u64) -> io::Result<Vec<Watermark>> {
        match self.vfs.list(&self.watermark_dir(owner)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            names => Ok(names?.iter().filter_map(|name| Watermark::decode(name)).collect()),
        }
    }

    fn add_watermark(&self, owner: u64, new: Watermark) -> io::Result<()> {
        let dir = self.watermark_dir(owner);
        // Not `ensure_dir`, which would bring back a coordinator's folder that is away.
        match self.vfs.create_dir(&dir) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            _ => self.vfs.sync_dir(&self.dir)?,
        }
        self.vfs.open(&dir.join(new.encode()), Open::Write)?;
        self.vfs.sync_dir(&dir)?;
        for lower in self.watermarks(owner)?.into_iter().filter(|old| *old < new) {
            // Another node may have been quicker.
            let _ = self.vfs.remove_file(&dir.join(lower.encode()));
        }
        Ok(())
    }

    fn load(&self) -> io::Result<Option<Versioned>> {
        let names = match self.vfs.list(&self.dir) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            names => names?,
        };
        let newest = names.iter().filter_map(|name| name.parse().ok()).max();
        let Some(version) = newest.map(Version) else { return Ok(None) };
        // The writer may not have synced its link yet, and nobody may act on what could be undone.
        self.vfs.sync_dir(&self.dir)?;
        Ok(Some(Versioned { version, value: self.vfs.read(&self.path_of(version))? }))
    }

    fn replace(&self, expected: Version, value: &[u8]) -> io::Result<Swap> {
        let current = self.load()?;
        if current.as_ref().map_or(Version::ABSENT, |current| current.version) != expected {
            return Ok(Swap::Conflict(current));
        }
        if expected == Version::ABSENT {
            self.vfs.ensure_dir(&self.dir)?;
        }
        self.make_versions_private(expected);
        let draft = self.dir.join(format!(".tmp{:016x}", self.vfs.nonce()));
        let version = Version(expected.0 + 1);
        let published = self.publish(&draft, value, version);
        // A draft that stays does no harm, since its name is not a number.
        let _ = self.vfs.remove_file(&draft);
        match published {
            Ok(()) => self.vfs.sync_dir(&self.dir).map(|()| Swap::Done(version)),
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                self.load().map(Swap::Conflict)
            }
            Err(error) => Err(error),
        }
    }

    /// Each has the hash secret, and an earlier release let other users read them. If the newest is
    /// private, so are those before it. A file that is another user's stays as it is.
    fn make_versions_private(&self, newest: Version) {
        let paths = (1..=newest.0).rev().map(|number| self.path_of(Version(number)));
        for path in paths {
            if !self.vfs.make_private(&path).unwrap_or(false) {
                break;
            }
        }
    }

    fn publish(&self, draft: &Path, value: &[u8], version: Version) -> io::Result<()> {
        let file = self.vfs.open(draft, Open::CreateNew)?;
        file.write_all_at(value, 0)?;
        file.sync()?;
        self.vfs.hard_link(draft, &self.path_of(version))
    }

    fn path_of(&self, version: Version) -> PathBuf {
        self.dir.join(version.0.to_string())
    }
}

#[cfg(test)]
mod tests {
    use std::ops::RangeInclusive;

    use abreast_vfs::sim::{Outcome, crash_at_every_operation, for_each_seed};

    use super::*;

    /// Reads the value and replaces it. The model is the versions that may be found.
    fn advance(vfs: &Arc<dyn Vfs>, model: &mut RangeInclusive<u64>) -> Outcome {
        let folder = Folder::new(Arc::clone(vfs), Path::new("/clusters/one"));
        let value_of = |version| vec![version as u8; 1000];
        let found = folder.load()?;
        let version = found.as_ref().map_or(0, |found| found.version.0);
        assert!(model.contains(&version), "{version} is not in {model:?}");
        assert!(found.is_none_or(|found| found.value == value_of(version)));
        let next = version + 1;
        *model = version..=next;
        assert_eq!(folder.replace(Version(version), &value_of(next))?, Swap::Done(Version(next)));
        *model = next..=next;
        Ok(())
    }

    #[test]
    fn no_crash_undoes_a_version_that_was_confirmed_or_read() {
        let workload = |vfs: &_, model: &mut _| (0..3).try_for_each(|_| advance(vfs, model));
        for_each_seed(4, |seed| crash_at_every_operation(seed, &(0..=0), workload, advance));
    }

    #[test]
    fn no_crash_lowers_a_watermark_that_was_confirmed() {
        let raise = |vfs: &Arc<dyn Vfs>, confirmed: &mut Watermark| -> Outcome {
            let folder = Folder::new(Arc::clone(vfs), Path::new("/clusters/one"));
            vfs.ensure_dir(&folder.dir)?;
            let found = folder.watermarks(7)?.into_iter().max().unwrap_or_default();
            assert!(found >= *confirmed, "{found:?} is below {confirmed:?}");
            let next = Watermark(1, found.1 + 1);
            folder.add_watermark(7, next)?;
            *confirmed = next;
            Ok(())
        };
        let workload = |vfs: &_, model: &mut _| (0..3).try_for_each(|_| raise(vfs, model));
        for_each_seed(4, |seed| crash_at_every_operation(seed, &Watermark(0, 0), workload, raise));
    }
}
