//! RocksDB as an engine.
//!
//! It is written only by ingesting sorted files, so its own log and memtables are never used. Each
//! partition is a column family, with one file from every checkpoint. So a read looks at no other
//! partition's files, and a compaction needs room for only a share of the data.

mod disk_speed;
mod garbage;
mod incoming;
mod names;
mod no_space;
mod options;
mod pace;
mod read;
mod right_of_way;

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rocksdb::{
    ColumnFamily, ColumnFamilyDescriptor, DB, ErrorKind, ReadOptions, WriteBatch, properties,
};

use self::disk_speed::DiskSpeed;
use self::garbage::Collector;
use self::no_space::{NoSpace, is_no_space};
use self::pace::MergePace;
use self::read::RocksSnapshot;
use self::right_of_way::RightOfWay;
use crate::{
    Backend, Completion, Engine, Error, Found, Ingest, Lookup, Maintenance, Result, Snapshot, Stats,
};

const PARTITIONS: usize = 8;
/// The name of the checkpoint's metadata. It sorts after every object, and ends in the version of
/// this format.
const METADATA: &[u8] = b"\xff\xff\xff\xff\xff\xff\xff\xffmark-3";
/// The column families, in the order of their hashes.
const FAMILIES: [&str; PARTITIONS] = ["default", "1", "2", "3", "4", "5", "6", "7"];
/// With this many unmerged files in one partition, new checkpoints have to wait.
const STALL_AFTER: u64 = 64;

/// Opens engines that are RocksDB databases.
#[derive(Clone, Copy, Debug)]
pub struct RocksDb;

impl Backend for RocksDb {
    fn open(&self, dir: &Path, _: crate::Hasher) -> Result<Arc<dyn Engine>> {
        let opened = match Rocks::open(dir) {
            Err(Error::NoSpace) => remove_partial_tables(dir).and_then(|()| Rocks::open(dir)),
            opened => opened,
        };
        Ok(Arc::new(opened?))
    }

    fn open_read_only(&self, dir: &Path, _: crate::Hasher) -> Result<Arc<dyn Engine>> {
        Ok(Arc::new(Rocks::open_read_only(dir)?))
    }
}

impl From<rocksdb::Error> for Error {
    fn from(error: rocksdb::Error) -> Self {
        match error.kind() {
            ErrorKind::Corruption => Self::corrupt(error),
            _ if is_no_space(error.as_ref()) => Self::NoSpace,
            _ => Self::Io(io::Error::other(error)),
        }
    }
}

fn is_table(path: &Path) -> bool {
    path.extension().is_some_and(|end| end == "sst")
}

/// A table, or one that is being deleted.
fn is_data(path: &Path) -> bool {
    is_table(path) || path.extension().is_some_and(|end| end == "trash")
}

fn files_in(dir: &Path) -> io::Result<Vec<PathBuf>> {
    std::fs::read_dir(dir)?.map(|entry| Ok(entry?.path())).collect()
}

/// RocksDB takes the loss of its list of files for a failure of the disk, or for a new database.
fn has_lost_manifest(dir: &Path) -> io::Result<bool> {
    let (files, current) = (files_in(dir)?, dir.join("CURRENT"));
    if !files.contains(&current) {
        return Ok(files.iter().any(|file| is_table(file)));
    }
    let manifest = dir.join(String::from_utf8_lossy(&std::fs::read(current)?).trim_end());
    Ok(!files.contains(&manifest))
}

/// Deletes what compactions left behind. RocksDB does too, but only after it has written a manifest.
fn remove_partial_tables(dir: &Path) -> Result<()> {
    // If the manifest cannot be read, as when the folder is new, nothing is known to be needless.
    let live = Rocks::open_read_only(dir).map_err(|_| Error::NoSpace)?.db.live_files()?;
    let live: BTreeSet<_> =
        live.iter().map(|it| dir.join(it.name.trim_start_matches('/'))).collect();
    let mut partial = files_in(dir)?.into_iter().filter(|it| is_data(it) && !live.contains(it));
    Ok(partial.try_for_each(std::fs::remove_file)?)
}

struct Rocks {
    /// Unless the database is read-only.
    collector: Option<Collector>,
    db: Arc<DB>,
    options: rocksdb::Options,
    pace: MergePace,
    right_of_way: Arc<RightOfWay>,
    thrifty: AtomicBool,
    disk_speed: DiskSpeed,
    no_space: Arc<NoSpace>,
    /// Kept, since making them anew is a noticeable share of a read.
    point_read: ReadOptions,
    dir: PathBuf,
}

impl Rocks {
    fn open(dir: &Path) -> Result<Self> {
        std::fs::create_dir_all(dir)?;
        if has_lost_manifest(dir)? {
            return Err(Error::corrupt("its manifest is missing"));
        }
        incoming::remove_abandoned(dir)?;
        let mut options = options::common()?;
        options::delete_gradually(&mut options)?;
        let mut engine = Self::new(dir, options, |options, families| {
            DB::open_cf_descriptors(options, dir, families)
        })?;
        engine.finish_ingesting()?;
        engine.collector = Some(Collector::start(&engine.db)?);
        Ok(engine)
    }

    fn open_read_only(dir: &Path) -> Result<Self> {
        Self::new(dir, options::common()?, |options, families| {
            DB::open_cf_descriptors_read_only(options, dir, families, false)
        })
    }

    fn new(
        dir: &Path,
        mut options: rocksdb::Options,
        open: impl FnOnce(&rocksdb::Options, Vec<ColumnFamilyDescriptor>) -> Result<DB, rocksdb::Error>,
    ) -> Result<Self> {
        let (right_of_way, disk_speed, point_read) = Default::default();
        // As the options say. The merges that a start finds waiting hold up its catching up.
        let thrifty = AtomicBool::new(true);
        let (pace, dir) = (MergePace::new(&right_of_way), dir.to_owned());
        let no_space = Arc::<NoSpace>::default();
        no_space.listen(&mut options);
        let db = Arc::new(open(&options, options::families(&pace)?)?);
        Ok(Self {
            collector: None,
            db,
            options,
            pace,
            right_of_way,
            thrifty,
            disk_speed,
            no_space,
            point_read,
            dir,
        })
    }

    fn family(&self, partition: usize) -> &ColumnFamily {
        self.db.cf_handle(FAMILIES[partition]).expect("every partition was opened")
    }

    fn is_thrifty(&self) -> bool {
        self.thrifty.load(Ordering::Relaxed)
    }

    fn most_unmerged(&self) -> u64 {
        self.numbers(&properties::num_files_at_level(0)).max().unwrap_or(0)
    }

    /// The value of `property` in each partition.
    fn numbers(&self, property: &properties::PropName) -> impl Iterator<Item = u64> {
        let value =
            move |partition| self.db.property_int_value_cf(self.family(partition), property);
        (0..PARTITIONS).filter_map(move |partition| value(partition).ok().flatten())
    }
}

impl Engine for Rocks {
    fn partitions(&self) -> usize {
        PARTITIONS
    }

    fn metadata(&self) -> Result<Option<Vec<u8>>> {
        match self.db.get_cf(self.family(PARTITIONS - 1), METADATA)? {
            None if !self.db.live_files()?.is_empty() => Err(Error::corrupt("it has no metadata")),
            found => Ok(found),
        }
    }

    fn read(&self, lookup: &Lookup) -> Result<Found> {
        self.answer(lookup)
    }

    fn try_read(&self, lookup: &Lookup) -> Result<Option<Found>> {
        self.disk_speed.is_quick().then(|| self.answer(lookup)).transpose()
    }

    fn submit(self: Arc<Self>, lookups: Vec<Lookup>, done: Completion) {
        self.answer_later(lookups, done);
    }

    fn snapshot(&self) -> Box<dyn Snapshot + '_> {
        Box::new(RocksSnapshot { engine: self, snapshot: self.db.snapshot() })
    }

    fn begin(&self, metadata: Vec<u8>) -> Result<Box<dyn Ingest + '_>> {
        Ok(Box::new(self.begin_ingest(metadata)?))
    }

    fn export(&self, dir: &Path) -> Result<BTreeSet<String>> {
        self.check_whole()?;
        rocksdb::checkpoint::Checkpoint::new(&self.db)?.create_checkpoint(dir)?;
        let tables = files_in(dir)?.into_iter().filter(|file| is_table(file));
        Ok(tables.filter_map(|file| Some(file.file_name()?.to_str()?.to_owned())).collect())
    }

    fn stats(&self) -> Stats {
        // Level 0 has the sorted runs beyond the oldest six, which is how many there are levels for.
        let unmerged =
            self.db.live_files().unwrap_or_default().into_iter().filter(|f| f.level == 0);
        Stats {
            disk_bytes: self.numbers(properties::LIVE_SST_FILES_SIZE).sum(),
            memory_bytes: self.numbers(properties::ESTIMATE_TABLE_READERS_MEM).sum(),
            compaction_debt_bytes: unmerged.map(|file| file.size as u64).sum(),
        }
    }
}

impl Maintenance for Rocks {
    fn pace_compaction(&self, bytes: u64, interval: Duration) {
        let is_behind = self.most_unmerged() > STALL_AFTER * 5 / 8;
        self.pace.set(bytes, if is_behind { Duration::ZERO } else { interval });
    }

    /// Merges take long steps and do not stand aside, and a checkpoint's files are taken together.
    fn set_thrifty(&self, thrifty: bool) -> Result<()> {
        if self.thrifty.swap(thrifty, Ordering::Relaxed) != thrifty {
            options::set_long_steps(&self.db, thrifty)?;
        }
        Ok(())
    }

    fn make_way_for_log(&self) {
        if !self.is_thrifty() {
            self.right_of_way.claim();
        }
    }

    fn is_overloaded(&self) -> Result<bool> {
        if self.numbers(properties::BACKGROUND_ERRORS).any(|errors| errors > 0) {
            // RocksDB tells the cause, which may be damage, only to a write that it refuses.
            match self.db.write_without_wal(WriteBatch::default()).map_err(Error::from) {
                // It recovers from a full disk by itself.
                Ok(()) | Err(Error::NoSpace) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(self.most_unmerged() > STALL_AFTER)
    }

    fn is_out_of_space(&self) -> bool {
        self.no_space.is_recent()
    }

    /// A deletion frees nothing until it is merged with the oldest file, which [`garbage`] does only
    /// when much is deleted. A failure shows in [`Self::is_overloaded`], as any merge's does.
    fn reclaim(&self, partition: usize) {
        let mut files = self.db.live_files().unwrap_or_default();
        files.retain(|file| file.column_family_name == FAMILIES[partition]);
        if files.iter().any(|file| file.num_deletions > 0) {
            self.db.compact_range_cf::<&[u8], &[u8]>(self.family(partition), None, None);
        }
    }

    fn stop_reclaiming(&self) {
        garbage::stop_manual_compaction(&self.db);
    }

    fn compaction_bytes(&self) -> Result<u64> {
        // A file may just have gone.
        let size = |path: &PathBuf| path.metadata().map_or(0, |file| file.len());
        let all: u64 = files_in(&self.dir)?.iter().filter(|it| is_data(it)).map(size).sum();
        Ok(all.saturating_sub(self.numbers(properties::LIVE_SST_FILES_SIZE).sum()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Key;

    /// Ingests a header for each of `hashes`, which lie in the first partition.
    fn ingest(engine: &Rocks, hashes: std::ops::Range<u64>, value: &[u8]) {
        let ingest = engine.begin(Vec::new()).unwrap();
        let mut writer = ingest.writer(0, false).unwrap();
        hashes.for_each(|hash| writer.put(Key { bytes: b"key", hash }, &[], Some(value)).unwrap());
        writer.finish(false).unwrap();
        (1..PARTITIONS).for_each(|at| ingest.writer(at, false).unwrap().finish(false).unwrap());
        ingest.commit().unwrap();
    }

    #[test]
    fn a_lost_manifest_is_reported_as_damage() {
        for lost in ["MANIFEST", "CURRENT"] {
            let dir = tempfile::tempdir().unwrap();
            ingest(&Rocks::open(dir.path()).unwrap(), 0..1, b"value");
            for entry in std::fs::read_dir(dir.path()).unwrap().map(Result::unwrap) {
                if entry.file_name().to_string_lossy().starts_with(lost) {
                    std::fs::remove_file(entry.path()).unwrap();
                }
            }
            assert!(matches!(Rocks::open(dir.path()), Err(Error::Corrupt(_))), "{lost}");
        }
    }

    #[test]
    fn a_key_with_no_members_takes_one_entry_in_a_filter() {
        let dir = tempfile::tempdir().unwrap();
        let engine = Rocks::open(dir.path()).unwrap();
        ingest(&engine, 0..100_000, b"value");
        let bytes = engine.stats().memory_bytes;
        assert!((100_000..200_000).contains(&bytes), "{bytes}");
    }

    #[test]
    fn damage_that_a_compaction_meets_is_reported_as_damage() {
        let dir = tempfile::tempdir().unwrap();
        let engine = Rocks::open(dir.path()).unwrap();
        (0..2).for_each(|round| ingest(&engine, 0..5000, &[round; 100]));
        let mut tables = engine.db.live_files().unwrap();
        tables.retain(|table| table.column_family_name == FAMILIES[0]);
        let table = dir.path().join(&tables[0].name[1..]);
        let mut bytes = std::fs::read(&table).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        std::fs::write(table, bytes).unwrap();

        engine.db.compact_range::<&[u8], &[u8]>(None, None);
        // The failure is counted a moment after the caller has been told.
        let error = std::iter::repeat_with(|| engine.is_overloaded()).find_map(Result::err);
        assert!(matches!(error, Some(Error::Corrupt(_))), "{error:?}");
    }
}
