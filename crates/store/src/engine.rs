//! RocksDB, which holds one version of every object: the one at the last checkpoint.
//!
//! It is written only by ingesting sorted files, so its own log and memtables are never used. An
//! object's name there is its key's hash, its key's length, its key and its field. Hash order is
//! shard order, so a checkpoint sorts one shard at a time, and a hash is a cursor for `SCAN`.

use std::ops::{ControlFlow, Range};
use std::path::{Path, PathBuf};

use abreast_log::{Mark, varint};
use abreast_view::Direction;
use rocksdb::{
    BlockBasedOptions, DB, DBCompressionType, DBRawIterator, IngestExternalFileOptions,
    ReadOptions, SliceTransform, SstFileWriter, WriteBatch, properties,
};

use crate::digest::Digest;
use crate::key::{Key, RESERVED_HASH};
use crate::pages::{Field, Window, after};
use crate::{Error, checkpoint};

const HASH_BYTES: usize = 8;
/// The name of the checkpoint's [`Mark`]. It sorts after every object, and ends in the version of
/// this format.
const MARK: &[u8] = b"\xff\xff\xff\xff\xff\xff\xff\xffmark-1";
/// A fill reads on past what was asked for, since the seek is most of its cost.
const FILL_MEMBERS: usize = 64;
const FILL_BYTES: usize = 16 << 10;
/// Checkpoints that may pile up before they are compacted, and before new ones have to wait.
const COMPACT_AFTER: usize = 12;
const STALL_AFTER: usize = 32;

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

/// All the members that the engine has within `window`.
pub(crate) struct Members {
    pub(crate) window: Window,
    pub(crate) rows: Vec<(Field, Vec<u8>)>,
}

pub(crate) struct Engine {
    db: DB,
    options: rocksdb::Options,
    dir: PathBuf,
}

impl Engine {
    pub(crate) fn open(dir: &Path) -> Result<Self, Error> {
        std::fs::create_dir_all(dir)?;
        let mut options = options();
        // Compaction is never urgent and holds no lock that a client needs.
        let mut env = rocksdb::Env::new()?;
        env.lower_thread_pool_cpu_priority();
        options.set_env(&env);
        Ok(Self { db: DB::open(&options, dir)?, options, dir: dir.to_owned() })
    }

    /// Opens an engine without writing anything to its folder.
    pub(crate) fn open_read_only(dir: &Path) -> Result<Self, Error> {
        let options = options();
        Ok(Self { db: DB::open_for_read_only(&options, dir, false)?, options, dir: dir.to_owned() })
    }

    /// The end of the prefix that the engine holds.
    pub(crate) fn mark(&self) -> Result<Mark, Error> {
        match self.db.get(MARK)? {
            Some(json) => serde_json::from_slice(&json).map_err(|_| Error::Format),
            None if self.db.live_files()?.is_empty() => Ok(Mark::default()),
            None => Err(Error::Format),
        }
    }

    pub(crate) fn header(&self, key: Key<'_>) -> Result<Option<Vec<u8>>, Error> {
        Ok(self.db.get(name(key, &[]))?)
    }

    /// Reads some members of `key`, from the end of `wanted` that a scan in `direction` starts at.
    pub(crate) fn members(
        &self,
        key: Key<'_>,
        wanted: &Window,
        direction: Direction,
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
        let mut cursor = self.db.raw_iterator_opt(options);
        match direction {
            Direction::Forward => cursor.seek(&names.start),
            Direction::Backward => cursor.seek_for_prev(&names.end),
        }
        let (mut rows, mut bytes) = (Vec::new(), 0);
        while let Some((name, value)) = cursor.item() {
            let field = &name[field_at..];
            if rows.len() == FILL_MEMBERS || bytes >= FILL_BYTES {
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
        let mut cursor = self.db.raw_iterator_opt(bulk_read(hashes));
        cursor.seek_to_first();
        let mut current = Vec::new();
        while let Some(name) = cursor.key() {
            current.clear();
            current.extend_from_slice(name);
            let (key, field) = parse_name(&current)?;
            let header = &current[..current.len() - field.len()];
            cursor.next();
            let more = cursor.key().is_some_and(|next| next.starts_with(header));
            if more {
                cursor.seek(member_names(key).end);
            }
            if visit(key, more || !field.is_empty()).is_break() {
                break;
            }
        }
        Ok(cursor.status()?)
    }

    /// Cursors that between them cover every object, as of now. Nothing may be ingested during
    /// the call; whatever is ingested afterwards, they do not see.
    pub(crate) fn everything(&self, parts: u64) -> Vec<Part<'_>> {
        let edge = |part| if part == parts { RESERVED_HASH } else { u64::MAX / parts * part };
        let cursor = |part| self.db.raw_iterator_opt(bulk_read(edge(part)..edge(part + 1)));
        (0..parts).map(|part| Part(cursor(part))).collect()
    }

    /// Starts the file for one part of a checkpoint.
    pub(crate) fn file(&self, part: usize) -> Result<File<'_>, Error> {
        let path = self.dir.join(format!("incoming-{part}.tmp"));
        // One left by a crash may be linked into the database already, so it must not be reused.
        match std::fs::remove_file(&path) {
            Err(error) if error.kind() != std::io::ErrorKind::NotFound => return Err(error.into()),
            _ => {}
        }
        Ok(File { writer: SstFileWriter::create(&self.options), path, open: false })
    }

    /// Adds all of `files` or, if there is a crash, none.
    pub(crate) fn ingest(&self, files: Vec<PathBuf>) -> Result<(), Error> {
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        Ok(self.db.ingest_external_file_opts(&options, files)?)
    }

    /// Makes a copy, by hard links, in the new folder `dir`.
    pub(crate) fn export(&self, dir: &Path) -> Result<(), Error> {
        Ok(rocksdb::checkpoint::Checkpoint::new(&self.db)?.create_checkpoint(dir)?)
    }

    /// Whether compaction is so far behind that reads would suffer from another checkpoint.
    pub(crate) fn is_overloaded(&self) -> Result<bool, Error> {
        if self.number(properties::BACKGROUND_ERRORS) > 0 {
            // RocksDB tells the cause, which may be damage, only to a write that it refuses.
            self.db.write_without_wal(WriteBatch::default())?;
            return Err(Error::Compaction);
        }
        let files = self.number(&properties::num_files_at_level(0));
        Ok(files as usize > STALL_AFTER * checkpoint::PARTS)
    }

    pub(crate) fn disk_bytes(&self) -> u64 {
        self.number(properties::LIVE_SST_FILES_SIZE)
    }

    /// The memory that indexes and filters take.
    pub(crate) fn memory_bytes(&self) -> u64 {
        self.number(properties::ESTIMATE_TABLE_READERS_MEM)
    }

    /// The size of the checkpoints that have not been merged yet.
    pub(crate) fn compaction_debt(&self) -> u64 {
        let files = self.db.live_files().unwrap_or_default();
        files.iter().filter(|file| file.level == 0).map(|file| file.size as u64).sum()
    }

    fn number(&self, property: &properties::PropName) -> u64 {
        self.db.property_int_value(property).ok().flatten().unwrap_or(0)
    }
}

/// A share of all the objects.
pub(crate) struct Part<'a>(DBRawIterator<'a>);

impl Part<'_> {
    /// Digests them, for as long as `go_on` allows.
    pub(crate) fn digest(mut self, go_on: impl Fn() -> Result<(), Error>) -> Result<Digest, Error> {
        let mut digest = Digest::default();
        self.0.seek_to_first();
        while let Some((name, value)) = self.0.item() {
            go_on()?;
            digest.add_object(name, Some(value));
            self.0.next();
        }
        self.0.status()?;
        Ok(digest)
    }
}

/// A sorted file being written. Its range deletions do not touch its own objects.
pub(crate) struct File<'a> {
    writer: SstFileWriter<'a>,
    path: PathBuf,
    /// RocksDB takes no empty file, so it is opened for the first entry.
    open: bool,
}

impl<'a> File<'a> {
    fn writer(&mut self) -> Result<&mut SstFileWriter<'a>, Error> {
        if !std::mem::replace(&mut self.open, true) {
            self.writer.open(&self.path)?;
        }
        Ok(&mut self.writer)
    }

    pub(crate) fn add(&mut self, name: &[u8], value: Option<&[u8]>) -> Result<(), Error> {
        match value {
            Some(value) => Ok(self.writer()?.put(name, value)?),
            None => Ok(self.writer()?.delete(name)?),
        }
    }

    pub(crate) fn delete_range(&mut self, names: &Range<Vec<u8>>) -> Result<(), Error> {
        Ok(self.writer()?.delete_range(&names.start, &names.end)?)
    }

    /// Must come last.
    pub(crate) fn add_mark(&mut self, mark: &Mark) -> Result<(), Error> {
        self.add(MARK, Some(&serde_json::to_vec(mark).expect("a mark is plain numbers")))
    }

    /// Syncs the file, and returns its path unless it is empty.
    pub(crate) fn finish(mut self) -> Result<Option<PathBuf>, Error> {
        if self.open {
            self.writer.finish()?;
        }
        Ok(self.open.then_some(self.path))
    }
}

fn bulk_read(hashes: Range<u64>) -> ReadOptions {
    let mut options = ReadOptions::default();
    options.set_total_order_seek(true);
    options.fill_cache(false);
    options.set_iterate_range(hash_names(hashes));
    options
}

fn options() -> rocksdb::Options {
    // The memory layer is the cache. Indexes and filters, about a hundredth of the data, stay in
    // memory whole and count against its budget: finding their pieces in a cache cost more than
    // the read itself.
    let mut table = BlockBasedOptions::default();
    table.disable_cache();
    table.set_block_size(4 << 10);
    table.set_bloom_filter(10.0, false);

    let mut options = rocksdb::Options::default();
    options.create_if_missing(true);
    options.set_block_based_table_factory(&table);
    options.set_prefix_extractor(SliceTransform::create_fixed_prefix(HASH_BYTES));
    // Few reads are for keys that do not exist, so the largest level needs no filter.
    options.set_optimize_filters_for_hits(true);
    options.set_compression_type(DBCompressionType::Lz4);
    // Every checkpoint overlaps all the data, so levels would rewrite most of it each time.
    let mut tiers = rocksdb::UniversalCompactOptions::default();
    tiers.set_min_merge_width(4);
    options.set_compaction_style(rocksdb::DBCompactionStyle::Universal);
    options.set_universal_compaction_options(&tiers);
    options.set_level_zero_file_num_compaction_trigger((COMPACT_AFTER * checkpoint::PARTS) as i32);
    // Checkpoints wait in `is_overloaded` instead.
    options.set_level_zero_slowdown_writes_trigger(1 << 20);
    options.set_level_zero_stop_writes_trigger(1 << 20);
    options.set_soft_pending_compaction_bytes_limit(0);
    options.set_hard_pending_compaction_bytes_limit(0);
    options.set_target_file_size_base(128 << 20);
    options.set_max_background_jobs(6);
    // Written out in small steps, a large file does not hold up the log's syncs.
    options.set_bytes_per_sync(1 << 20);
    options.set_keep_log_file_num(3);
    options.set_max_log_file_size(16 << 20);
    options
}

#[cfg(test)]
mod tests {
    use super::*;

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
