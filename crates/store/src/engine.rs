//! RocksDB, which holds one version of every object: the one at the last checkpoint.
//!
//! It is written only by ingesting sorted files, so its own log and memtables are never used. An
//! object's name there is its key's hash, its key's length, its key and its field. Hash order is
//! shard order, so a checkpoint sorts one shard at a time, and a hash is a cursor for `SCAN`.
//!
//! The hashes are divided into *parts*, each a column family with one file from every checkpoint.
//! So a read looks at no other part's files, and a merge needs room for only a share of the data.

mod incoming;
mod options;
mod pace;
mod reclaim;
mod right_of_way;

use std::ops::{ControlFlow, Range};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use abreast_log::{Mark, varint};
use abreast_view::Direction;
use rocksdb::{
    ColumnFamily, ColumnFamilyDescriptor, DB, DBRawIterator, ReadOptions, WriteBatch, properties,
};

pub(crate) use incoming::{File, read_back};
pub use reclaim::Headroom;

use self::pace::MergePace;
use self::right_of_way::RightOfWay;
use crate::Error;
use crate::checkpoint::digest::Digest;
use crate::key::{Key, PARTS, hashes_of, part_of};
use crate::mvcc::pages::{Field, Window, after};

const HASH_BYTES: usize = 8;
/// The name of the checkpoint's [`Mark`]. It sorts after every object, and ends in the version of
/// this format.
const MARK: &[u8] = b"\xff\xff\xff\xff\xff\xff\xff\xffmark-2";
/// What a fill allows for each member that it is asked for, so that it ends early if they are large.
const MEMBER_BYTES: usize = 256;
/// A seek reads a block of every file, and costs about as much as stepping over this many objects.
const STEPS_A_SEEK: usize = 256;
/// The column families, in the order of their hashes.
const FAMILIES: [&str; PARTS] = ["default", "1", "2", "3", "4", "5", "6", "7"];
/// With this many unmerged files in one part, new checkpoints have to wait.
const STALL_AFTER: u64 = 64;

/// Appends the engine's name for an object.
pub(crate) fn put_name(out: &mut Vec<u8>, key: Key<'_>, field: &[u8]) {
    out.extend_from_slice(&key.hash.to_be_bytes());
    varint::put_bytes(out, key.bytes);
    out.extend_from_slice(field);
}

pub(crate) fn name(key: Key<'_>, field: &[u8]) -> Vec<u8> {
    let mut name = Vec::with_capacity(HASH_BYTES + 4 + key.bytes.len() + field.len());
    put_name(&mut name, key, field);
    name
}

/// The names of all the members of `key`.
pub(crate) fn member_names(key: Key<'_>) -> Range<Vec<u8>> {
    let mut end = name(key, &[]);
    // The length's last byte is below 0x80, so this never reaches the hash.
    while end.pop_if(|byte| *byte == 0xff).is_some() {}
    *end.last_mut().expect("a name is not empty") += 1;
    name(key, &[0])..end
}

/// The names of all objects whose keys hash into `hashes`.
pub(crate) fn hash_names(hashes: Range<u64>) -> Range<Vec<u8>> {
    hashes.start.to_be_bytes().to_vec()..hashes.end.to_be_bytes().to_vec()
}

fn parse_name(name: &[u8]) -> Result<(Key<'_>, &[u8]), Error> {
    let (hash, mut rest) = name.split_first_chunk().ok_or(Error::Format)?;
    let bytes = varint::take_bytes(&mut rest).ok_or(Error::Format)?;
    Ok((Key { bytes, hash: u64::from_be_bytes(*hash) }, rest))
}

/// RocksDB also asks about bounds, which need not be names.
fn is_member(name: &[u8]) -> bool {
    parse_name(name).is_ok_and(|(_, field)| !field.is_empty())
}

/// RocksDB takes the loss of its list of files for a failure of the disk, or for a new database.
fn has_lost_manifest(dir: &Path) -> std::io::Result<bool> {
    let files = std::fs::read_dir(dir)?.map(|entry| Ok(entry?.path()));
    let files = files.collect::<std::io::Result<Vec<_>>>()?;
    let current = dir.join("CURRENT");
    if !files.contains(&current) {
        return Ok(files.iter().any(|file| file.extension().is_some_and(|end| end == "sst")));
    }
    let manifest = dir.join(String::from_utf8_lossy(&std::fs::read(current)?).trim_end());
    Ok(!files.contains(&manifest))
}

/// All the members that the engine has within `window`.
pub(crate) struct Members {
    pub(crate) window: Window,
    pub(crate) rows: Vec<(Field, Vec<u8>)>,
}

pub(crate) struct Engine {
    db: DB,
    options: rocksdb::Options,
    pace: MergePace,
    right_of_way: Arc<RightOfWay>,
    thrifty: AtomicBool,
    /// Kept, since making them anew is a noticeable share of a read.
    point_read: ReadOptions,
    dir: PathBuf,
}

impl Engine {
    pub(crate) fn open(dir: &Path) -> Result<Self, Error> {
        std::fs::create_dir_all(dir)?;
        if has_lost_manifest(dir)? {
            return Err(Error::Format);
        }
        let mut options = options::common()?;
        options::delete_gradually(&mut options)?;
        let engine = Self::new(dir, options, |options, families| {
            DB::open_cf_descriptors(options, dir, families)
        })?;
        engine.finish_ingesting()?;
        Ok(engine)
    }

    /// Opens an engine without writing anything to its folder.
    pub(crate) fn open_read_only(dir: &Path) -> Result<Self, Error> {
        Self::new(dir, options::common()?, |options, families| {
            DB::open_cf_descriptors_read_only(options, dir, families, false)
        })
    }

    fn new(
        dir: &Path,
        options: rocksdb::Options,
        open: impl FnOnce(&rocksdb::Options, Vec<ColumnFamilyDescriptor>) -> Result<DB, rocksdb::Error>,
    ) -> Result<Self, Error> {
        let (right_of_way, point_read) = Default::default();
        // As the options say. The merges that a start finds waiting hold up its catching up.
        let thrifty = AtomicBool::new(true);
        let pace = MergePace::new(&right_of_way);
        let db = open(&options, options::families(&pace)?)?;
        Ok(Self { db, options, pace, right_of_way, thrifty, point_read, dir: dir.to_owned() })
    }

    fn family(&self, part: usize) -> &ColumnFamily {
        self.db.cf_handle(FAMILIES[part]).expect("every part was opened")
    }

    /// The end of the prefix that the engine holds.
    pub(crate) fn mark(&self) -> Result<Mark, Error> {
        match self.db.get_cf(self.family(PARTS - 1), MARK)? {
            Some(json) => serde_json::from_slice(&json).map_err(|_| Error::Format),
            None if self.db.live_files()?.is_empty() => Ok(Mark::default()),
            None => Err(Error::Format),
        }
    }

    pub(crate) fn header(&self, key: Key<'_>) -> Result<Option<Vec<u8>>, Error> {
        self.get(key, &[])
    }

    /// One object. The filters mostly show that it does not exist without reading any file.
    pub(crate) fn get(&self, key: Key<'_>, field: &[u8]) -> Result<Option<Vec<u8>>, Error> {
        let family = self.family(part_of(key.hash));
        let value = self.db.get_pinned_cf_opt(family, name(key, field), &self.point_read)?;
        Ok(value.map(|value| value.to_vec()))
    }

    /// Reads up to `most` members of `key`, from the end of `wanted` that a scan in `direction`
    /// starts at. It may go on past the other end, since the seek is most of its cost.
    pub(crate) fn members(
        &self,
        key: Key<'_>,
        wanted: &Window,
        direction: Direction,
        most: usize,
    ) -> Result<Members, Error> {
        let (mut names, mut window) = (member_names(key), Window::default());
        let field_at = names.start.len() - 1;
        match (direction, &wanted.end) {
            (Direction::Forward, _) if *wanted.start > [0][..] => {
                (names.start, window.start) = (name(key, &wanted.start), wanted.start.clone());
            }
            (Direction::Backward, Some(end)) => {
                (names.end, window.end) = (name(key, end), Some(end.clone()));
            }
            _ => {}
        }
        let mut options = ReadOptions::default();
        options.set_prefix_same_as_start(true);
        options.set_iterate_range(names.clone());
        let mut cursor = self.db.raw_iterator_cf_opt(self.family(part_of(key.hash)), options);
        match direction {
            Direction::Forward => cursor.seek(&names.start),
            Direction::Backward => cursor.seek_for_prev(&names.end),
        }
        let (mut rows, mut bytes) = (Vec::new(), 0);
        while let Some((name, value)) = cursor.item() {
            let field = &name[field_at..];
            if rows.len() == most || bytes >= most * MEMBER_BYTES {
                match direction {
                    Direction::Forward => window.end = Some(Field::from_slice(field)),
                    Direction::Backward => window.start = after(field),
                }
                break;
            }
            bytes += field.len() + value.len();
            rows.push((Field::from_slice(field), value.to_vec()));
            match direction {
                Direction::Forward => cursor.next(),
                Direction::Backward => cursor.prev(),
            }
        }
        cursor.status()?;
        Ok(Members { window, rows })
    }

    /// Visits each key in `hashes`, in order, and says whether it has members.
    pub(crate) fn keys(
        &self,
        hashes: Range<u64>,
        mut visit: impl FnMut(Key<'_>, bool) -> ControlFlow<()>,
    ) -> Result<(), Error> {
        for part in part_of(hashes.start)..=part_of(hashes.end) {
            if visit_keys(self.cursor(part, hashes.clone()), &mut visit)?.is_break() {
                break;
            }
        }
        Ok(())
    }

    /// For reading much of one part.
    fn cursor(&self, part: usize, hashes: Range<u64>) -> DBRawIterator<'_> {
        let mut options = ReadOptions::default();
        options.set_total_order_seek(true);
        options.set_iterate_range(hash_names(hashes));
        self.db.raw_iterator_cf_opt(self.family(part), options)
    }

    /// Cursors that between them cover every object, as of now. Nothing may be ingested during
    /// the call; whatever is ingested afterwards, they do not see.
    pub(crate) fn everything(&self, shares: u64) -> Vec<Part<'_>> {
        let cursor = |part| self.cursor(part, hashes_of(part));
        let share = |first| Part((first..PARTS).step_by(shares as usize).map(cursor).collect());
        (0..shares as usize).map(share).collect()
    }

    /// Makes a copy, by hard links, in the new folder `dir`.
    pub(crate) fn export(&self, dir: &Path) -> Result<(), Error> {
        self.check_whole()?;
        Ok(rocksdb::checkpoint::Checkpoint::new(&self.db)?.create_checkpoint(dir)?)
    }

    /// Lets merges keep up with checkpoints like the one that is `files`, one every `interval`.
    pub(crate) fn pace_merges(&self, files: &[PathBuf], interval: Duration) -> Result<(), Error> {
        let sizes = files.iter().map(|file| Ok(file.metadata()?.len()));
        let bytes = sizes.sum::<std::io::Result<u64>>()?;
        let is_behind = self.most_unmerged() > STALL_AFTER * 5 / 8;
        self.pace.set(bytes, if is_behind { Duration::ZERO } else { interval });
        Ok(())
    }

    /// A thrifty engine spares the disk operations, rather than sparing the log's syncs a wait.
    /// Merges take long steps and do not stand aside, and a checkpoint's files are taken together.
    pub(crate) fn set_thrifty(&self, thrifty: bool) -> Result<(), Error> {
        if self.thrifty.swap(thrifty, Ordering::Relaxed) != thrifty {
            options::set_long_steps(&self.db, thrifty)?;
        }
        Ok(())
    }

    fn is_thrifty(&self) -> bool {
        self.thrifty.load(Ordering::Relaxed)
    }

    pub(crate) fn make_way_for_log(&self) {
        if !self.is_thrifty() {
            self.right_of_way.claim();
        }
    }

    fn most_unmerged(&self) -> u64 {
        self.numbers(&properties::num_files_at_level(0)).max().unwrap_or(0)
    }

    /// Whether compaction is so far behind that reads would suffer from another checkpoint.
    pub(crate) fn is_overloaded(&self) -> Result<bool, Error> {
        if self.numbers(properties::BACKGROUND_ERRORS).any(|errors| errors > 0) {
            // RocksDB tells the cause, which may be damage, only to a write that it refuses.
            self.db.write_without_wal(WriteBatch::default())?;
            return Err(Error::Compaction);
        }
        Ok(self.most_unmerged() > STALL_AFTER)
    }

    pub(crate) fn disk_bytes(&self) -> u64 {
        self.numbers(properties::LIVE_SST_FILES_SIZE).sum()
    }

    /// The memory that indexes and filters take.
    pub(crate) fn memory_bytes(&self) -> u64 {
        self.numbers(properties::ESTIMATE_TABLE_READERS_MEM).sum()
    }

    /// The size of the sorted runs beyond the oldest six of each part, which is how many RocksDB
    /// has levels for. It rises and falls as checkpoints come and are merged.
    pub(crate) fn compaction_debt(&self) -> u64 {
        let files = self.db.live_files().unwrap_or_default();
        files.iter().filter(|file| file.level == 0).map(|file| file.size as u64).sum()
    }

    /// The value of `property` in each part.
    fn numbers(&self, property: &properties::PropName) -> impl Iterator<Item = u64> {
        let value = move |part| self.db.property_int_value_cf(self.family(part), property);
        (0..PARTS).filter_map(move |part| value(part).ok().flatten())
    }
}

fn visit_keys(
    mut cursor: DBRawIterator<'_>,
    visit: &mut impl FnMut(Key<'_>, bool) -> ControlFlow<()>,
) -> Result<ControlFlow<()>, Error> {
    cursor.seek_to_first();
    let mut current = Vec::new();
    while let Some(name) = cursor.key() {
        current.clear();
        current.extend_from_slice(name);
        let (key, field) = parse_name(&current)?;
        let header = &current[..current.len() - field.len()];
        let at_member =
            |cursor: &DBRawIterator<'_>| cursor.key().is_some_and(|name| name.starts_with(header));
        cursor.next();
        let has_members = at_member(&cursor) || !field.is_empty();
        let mut steps = 0..STEPS_A_SEEK;
        while at_member(&cursor) && steps.next().is_some() {
            cursor.next();
        }
        if at_member(&cursor) {
            cursor.seek(member_names(key).end);
        }
        if visit(key, has_members).is_break() {
            return Ok(ControlFlow::Break(()));
        }
    }
    cursor.status()?;
    Ok(ControlFlow::Continue(()))
}

/// A share of all the objects.
pub(crate) struct Part<'a>(Vec<DBRawIterator<'a>>);

impl Part<'_> {
    /// Digests them, for as long as `go_on` allows.
    pub(crate) fn digest(self, go_on: impl Fn() -> Result<(), Error>) -> Result<Digest, Error> {
        let mut digest = Digest::default();
        for mut cursor in self.0 {
            cursor.seek_to_first();
            while let Some((name, value)) = cursor.item() {
                go_on()?;
                digest.add_object(name, Some(value));
                cursor.next();
            }
            cursor.status()?;
        }
        Ok(digest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_manifest_is_reported_as_damage() {
        for lost in ["MANIFEST", "CURRENT"] {
            let dir = tempfile::tempdir().unwrap();
            let engine = Engine::open(dir.path()).unwrap();
            let mut file = engine.file(0).unwrap();
            file.add(&[0; HASH_BYTES], Some(b"value")).unwrap();
            engine.ingest(file.finish().unwrap().into_iter().collect()).unwrap();
            drop(engine);
            for entry in std::fs::read_dir(dir.path()).unwrap().map(Result::unwrap) {
                if entry.file_name().to_string_lossy().starts_with(lost) {
                    std::fs::remove_file(entry.path()).unwrap();
                }
            }
            assert!(Engine::open(dir.path()).is_err_and(|error| error.is_damage()), "{lost}");
        }
    }

    #[test]
    fn a_key_with_no_members_takes_one_entry_in_a_filter() {
        let dir = tempfile::tempdir().unwrap();
        let engine = Engine::open(dir.path()).unwrap();
        let mut file = engine.file(0).unwrap();
        for hash in 0..100_000 {
            file.add(&name(Key { bytes: b"key", hash }, &[]), Some(b"value")).unwrap();
        }
        engine.ingest(file.finish().unwrap().into_iter().collect()).unwrap();
        assert!((100_000..200_000).contains(&engine.memory_bytes()), "{}", engine.memory_bytes());
    }

    #[test]
    fn damage_that_a_compaction_meets_is_reported_as_damage() {
        let dir = tempfile::tempdir().unwrap();
        let engine = Engine::open(dir.path()).unwrap();
        for round in 0..2 {
            let mut file = engine.file(0).unwrap();
            for key in 0..5000_u64 {
                file.add(&key.to_be_bytes(), Some(&[round; 100])).unwrap();
            }
            engine.ingest(file.finish().unwrap().into_iter().collect()).unwrap();
        }
        let table = dir.path().join(&engine.db.live_files().unwrap()[0].name[1..]);
        let mut bytes = std::fs::read(&table).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        std::fs::write(table, bytes).unwrap();

        engine.db.compact_range::<&[u8], &[u8]>(None, None);
        // The failure is counted a moment after the caller has been told.
        let error = std::iter::repeat_with(|| engine.is_overloaded()).find_map(Result::err);
        assert!(error.as_ref().is_some_and(Error::is_damage), "{error:?}");
    }
}
