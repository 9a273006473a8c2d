//! A checkpoint's files, on their way into the engine.
//!
//! RocksDB takes one part's file at a time, and a checkpoint must be taken whole or not at all. So
//! once every file is synced, a flag is put beside them, and it stays until they have all been
//! taken. A start that finds the flag takes those that are left. Taking one twice changes nothing,
//! since it holds final values and nothing newer has come since.

use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::{fs, io};

use abreast_vfs::{Open, real};
use rocksdb::{IngestExternalFileOptions, SstFileWriter};
use rustix::fs::{Advice, fadvise};

use super::names::{hash_names, member_names, put_name};
use super::{METADATA, PARTITIONS, Rocks};
use crate::{Ingest, Key, Result, Writer, hashes_of};

const FLAG: &str = "incoming.complete";
/// RocksDB hands a file to the system in pieces of this size.
const SYNC_STEP: u64 = 1 << 20;
/// The system may ignore what is asked for at once beyond its read-ahead, of which this is the default.
const READ_BACK_STEP: NonZeroU64 = NonZeroU64::new(128 << 10).unwrap();

fn incoming(dir: &Path, part: usize) -> PathBuf {
    dir.join(format!("incoming-{part}.tmp"))
}

/// The parts that have a file to be taken.
fn waiting(dir: &Path) -> io::Result<Vec<usize>> {
    let found = |part| fs::exists(incoming(dir, part)).map(|found| found.then_some(part));
    (0..PARTITIONS).filter_map(|part| found(part).transpose()).collect()
}

/// Deletes the files of a checkpoint that was abandoned. It needs no room on the disk.
pub(super) fn remove_abandoned(dir: &Path) -> io::Result<()> {
    if fs::exists(dir.join(FLAG))? {
        return Ok(());
    }
    waiting(dir)?.into_iter().try_for_each(|part| fs::remove_file(incoming(dir, part)))
}

impl Rocks {
    fn incoming(&self, part: usize) -> PathBuf {
        incoming(&self.dir, part)
    }

    pub(super) fn begin_ingest(&self, metadata: Vec<u8>) -> Result<Incoming<'_>> {
        self.check_whole()?;
        remove_abandoned(&self.dir)?;
        Ok(Incoming { engine: self, metadata, finished: 0.into(), bytes: 0.into() })
    }

    fn raise_flag(&self) -> io::Result<()> {
        self.sync_folder()?;
        // Not crash-tested: RocksDB cannot run on the simulated disk.
        real().open(&self.dir.join(FLAG), Open::Write)?.sync()?;
        self.sync_folder()
    }

    /// Takes the files that the flag vouches for, if it is there.
    pub(super) fn finish_ingesting(&self) -> Result<()> {
        if fs::exists(self.dir.join(FLAG))? {
            let at_once = if self.is_thrifty() { PARTITIONS } else { 1 };
            waiting(&self.dir)?.chunks(at_once).try_for_each(|parts| self.take_together(parts))?;
            fs::remove_file(self.dir.join(FLAG))?;
            // Or it might come back after a crash, and vouch for half of the next checkpoint.
            self.sync_folder()?;
        }
        Ok(())
    }

    /// Each takes four syncs, and those that are made at the same time are mostly shared.
    fn take_together(&self, parts: &[usize]) -> Result<()> {
        std::thread::scope(|scope| {
            let spawn = |&part| scope.spawn(move || self.take(part));
            let takers: Vec<_> = parts.iter().map(spawn).collect();
            takers.into_iter().try_for_each(|taker| taker.join().expect("RocksDB panicked"))
        })
    }

    fn take(&self, part: usize) -> Result<()> {
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        let files = vec![self.incoming(part)];
        Ok(self.db.ingest_external_file_cf_opts(self.family(part), &options, files)?)
    }

    /// Fails if an error left a checkpoint half taken. Committing it again, or a new start, mends that.
    pub(super) fn check_whole(&self) -> Result<()> {
        let error = || io::Error::other("a checkpoint is half ingested").into();
        if fs::exists(self.dir.join(FLAG))? { Err(error()) } else { Ok(()) }
    }

    fn sync_folder(&self) -> io::Result<()> {
        // Not crash-tested: RocksDB cannot run on the simulated disk.
        real().sync_dir(&self.dir)
    }
}

/// A checkpoint being written, as one file for each partition that it changes.
pub(super) struct Incoming<'a> {
    engine: &'a Rocks,
    metadata: Vec<u8>,
    /// How many partitions have been finished, and their size.
    finished: AtomicUsize,
    bytes: AtomicU64,
}

impl Ingest for Incoming<'_> {
    fn writer(&self, part: usize, wipe: bool) -> Result<Box<dyn Writer + '_>> {
        let writer = SstFileWriter::create(&self.engine.options);
        let mut file =
            File { ingest: self, writer, part, name: Vec::new(), open: false, synced: 0 };
        if wipe {
            let names = hash_names(hashes_of(part, PARTITIONS));
            file.writer()?.delete_range(names.start, names.end)?;
        }
        Ok(Box::new(file))
    }

    fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    fn commit(&self) -> Result<()> {
        assert_eq!(self.finished.load(Relaxed), PARTITIONS, "every partition was finished");
        self.engine.raise_flag()?;
        self.engine.finish_ingesting()
    }
}

impl Drop for Incoming<'_> {
    fn drop(&mut self) {
        // If this fails, the next checkpoint or the next start tries again.
        _ = remove_abandoned(&self.engine.dir);
    }
}

/// A sorted file being written. Its range deletions do not touch its own objects.
struct File<'a> {
    ingest: &'a Incoming<'a>,
    writer: SstFileWriter<'a>,
    part: usize,
    /// Kept for its allocation.
    name: Vec<u8>,
    /// RocksDB takes no empty file, so it is opened for the first entry.
    open: bool,
    /// Its size when it was last synced.
    synced: u64,
}

impl<'a> File<'a> {
    fn path(&self) -> PathBuf {
        self.ingest.engine.incoming(self.part)
    }

    fn writer(&mut self) -> Result<&mut SstFileWriter<'a>> {
        if !std::mem::replace(&mut self.open, true) {
            self.writer.open(self.path())?;
        }
        Ok(&mut self.writer)
    }
}

impl Writer for File<'_> {
    fn clear_members(&mut self, key: Key<'_>) -> Result<()> {
        let names = member_names(key);
        Ok(self.writer()?.delete_range(names.start, names.end)?)
    }

    fn put(&mut self, key: Key<'_>, field: &[u8], value: Option<&[u8]>) -> Result<()> {
        self.writer()?;
        self.name.clear();
        put_name(&mut self.name, key, field);
        match value {
            Some(value) => Ok(self.writer.put(&self.name, value)?),
            None => Ok(self.writer.delete(&self.name)?),
        }
    }

    fn share_disk(&mut self) -> Result<()> {
        let size = self.writer.file_size();
        if size >= self.synced + SYNC_STEP {
            self.synced = size;
            // Not crash-tested: it only spreads the writing over time.
            real().open(&self.path(), Open::Read)?.sync()?;
            self.ingest.engine.right_of_way.stand_aside();
        }
        Ok(())
    }

    fn finish(mut self: Box<Self>, will_be_read: bool) -> Result<()> {
        let ingest = self.ingest;
        if self.part == PARTITIONS - 1 {
            self.writer()?.put(METADATA, &ingest.metadata)?;
        }
        if self.open {
            // This syncs the file.
            self.writer.finish()?;
            ingest.bytes.fetch_add(self.writer.file_size(), Relaxed);
            if will_be_read {
                read_back(&self.path())?;
            }
        }
        ingest.finished.fetch_add(1, Relaxed);
        Ok(())
    }
}

/// Brings a finished file into the page cache, from which its writer has dropped it.
fn read_back(path: &Path) -> io::Result<()> {
    let file = fs::File::open(path)?;
    for offset in (0..file.metadata()?.len()).step_by(READ_BACK_STEP.get() as usize) {
        // It is only advice.
        _ = fadvise(&file, offset, Some(READ_BACK_STEP), Advice::WillNeed);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Engine, Maintenance};

    fn key(part: usize) -> Key<'static> {
        Key { bytes: b"key", hash: hashes_of(part, PARTITIONS).start }
    }

    fn write(engine: &Rocks, round: u8) -> Incoming<'_> {
        let ingest = engine.begin_ingest(vec![round]).unwrap();
        for part in 0..PARTITIONS {
            let mut file = ingest.writer(part, true).unwrap();
            file.put(key(part), &[], Some(&[round])).unwrap();
            file.finish(false).unwrap();
        }
        ingest
    }

    fn assert_holds(engine: &Rocks, round: u8) {
        assert_eq!(engine.metadata().unwrap(), Some(vec![round]));
        for part in 0..PARTITIONS {
            assert_eq!(engine.get(key(part), &[]).unwrap(), Some(vec![round]));
        }
    }

    #[test]
    fn a_crash_before_the_flag_leaves_the_old_checkpoint() {
        let dir = tempfile::tempdir().unwrap();
        let engine = Rocks::open(dir.path()).unwrap();
        write(&engine, 1).commit().unwrap();
        std::mem::forget(write(&engine, 2));
        drop(engine);
        let engine = Rocks::open(dir.path()).unwrap();
        assert_holds(&engine, 1);
        assert!(waiting(dir.path()).unwrap().is_empty(), "the partial files are gone");
    }

    /// Parts that are taken together get there in any order, and the last holds the position.
    #[test]
    fn a_crash_with_only_later_parts_taken_leaves_the_new_checkpoint() {
        let dir = tempfile::tempdir().unwrap();
        let engine = Rocks::open(dir.path()).unwrap();
        engine.set_thrifty(true).unwrap();
        write(&engine, 1).commit().unwrap();
        assert_holds(&engine, 1);
        std::mem::forget(write(&engine, 2));
        engine.raise_flag().unwrap();
        engine.take_together(&[2, PARTITIONS - 1]).unwrap();
        drop(engine);
        assert_holds(&Rocks::open(dir.path()).unwrap(), 2);
    }

    #[test]
    fn a_crash_after_any_part_leaves_the_new_checkpoint() {
        for taken in 0..PARTITIONS {
            let dir = tempfile::tempdir().unwrap();
            let engine = Rocks::open(dir.path()).unwrap();
            write(&engine, 1).commit().unwrap();
            std::mem::forget(write(&engine, 2));
            engine.raise_flag().unwrap();
            // The last to be taken keeps its old name as well, as if the crash came just then.
            let aside = dir.path().join("aside");
            fs::hard_link(engine.incoming(taken), &aside).unwrap();
            (0..=taken).for_each(|part| engine.take(part).unwrap());
            fs::rename(aside, engine.incoming(taken)).unwrap();
            assert!(engine.export(&dir.path().join("copy")).is_err());
            drop(engine);

            let engine = Rocks::open(dir.path()).unwrap();
            assert_holds(&engine, 2);
            write(&engine, 3).commit().unwrap();
            assert_holds(&engine, 3);
        }
    }
}
