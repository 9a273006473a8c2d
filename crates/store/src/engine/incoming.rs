//! A checkpoint's files, on their way into the engine.
//!
//! RocksDB takes one part's file at a time, and a checkpoint must be taken whole or not at all. So
//! once every file is synced, a flag is put beside them, and it stays until they have all been
//! taken. A start that finds the flag takes those that are left. Taking one twice changes nothing,
//! since it holds final values and nothing newer has come since.

use std::num::NonZeroU64;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::{fs, io};

use abreast_log::Mark;
use rocksdb::{IngestExternalFileOptions, SstFileWriter};
use rustix::fs::{Advice, fadvise};

use super::right_of_way::RightOfWay;
use super::{Engine, MARK, PARTS};
use crate::Error;

const FLAG: &str = "incoming.complete";
/// RocksDB hands a file to the system in pieces of this size.
const SYNC_STEP: u64 = 1 << 20;
/// The system may ignore what is asked for at once beyond its read-ahead, of which this is the default.
const READ_BACK_STEP: NonZeroU64 = NonZeroU64::new(128 << 10).unwrap();

impl Engine {
    fn incoming(&self, part: usize) -> PathBuf {
        self.dir.join(format!("incoming-{part}.tmp"))
    }

    /// Starts the file for one part of a checkpoint. Every checkpoint must start them all.
    pub(crate) fn file(&self, part: usize) -> Result<File<'_>, Error> {
        self.check_whole()?;
        let path = self.incoming(part);
        // One may be left of a checkpoint that was abandoned.
        match fs::remove_file(&path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error.into()),
            _ => {}
        }
        let (writer, right_of_way) = (SstFileWriter::create(&self.options), &*self.right_of_way);
        Ok(File { writer, right_of_way, path, open: false, synced: 0 })
    }

    /// Adds all of the finished `files` or, if there is a crash, none.
    pub(crate) fn ingest(&self, files: Vec<PathBuf>) -> Result<(), Error> {
        assert_eq!(files.len(), self.waiting()?.len(), "every part was started and finished");
        self.raise_flag()?;
        self.finish_ingesting()
    }

    fn raise_flag(&self) -> io::Result<()> {
        self.sync_folder()?;
        fs::File::create(self.dir.join(FLAG))?.sync_all()?;
        self.sync_folder()
    }

    /// Takes the files that the flag vouches for, if it is there.
    pub(super) fn finish_ingesting(&self) -> Result<(), Error> {
        if fs::exists(self.dir.join(FLAG))? {
            let at_once = if self.is_thrifty() { PARTS } else { 1 };
            self.waiting()?.chunks(at_once).try_for_each(|parts| self.take_together(parts))?;
            fs::remove_file(self.dir.join(FLAG))?;
            // Or it might come back after a crash, and vouch for half of the next checkpoint.
            self.sync_folder()?;
        }
        Ok(())
    }

    /// The parts that have a file to be taken.
    fn waiting(&self) -> io::Result<Vec<usize>> {
        let found = |part| fs::exists(self.incoming(part)).map(|found| found.then_some(part));
        (0..PARTS).filter_map(|part| found(part).transpose()).collect()
    }

    /// Each takes four syncs, and those that are made at the same time are mostly shared.
    fn take_together(&self, parts: &[usize]) -> Result<(), Error> {
        std::thread::scope(|scope| {
            let spawn = |&part| scope.spawn(move || self.take(part));
            let takers: Vec<_> = parts.iter().map(spawn).collect();
            takers.into_iter().try_for_each(|taker| taker.join().expect("RocksDB panicked"))
        })
    }

    fn take(&self, part: usize) -> Result<(), Error> {
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        let files = vec![self.incoming(part)];
        Ok(self.db.ingest_external_file_cf_opts(self.family(part), &options, files)?)
    }

    /// Fails if an error left a checkpoint half taken. Only a new start mends that.
    pub(super) fn check_whole(&self) -> Result<(), Error> {
        if fs::exists(self.dir.join(FLAG))? { Err(Error::Closed) } else { Ok(()) }
    }

    fn sync_folder(&self) -> io::Result<()> {
        fs::File::open(&self.dir)?.sync_all()
    }
}

/// A sorted file being written. Its range deletions do not touch its own objects.
pub(crate) struct File<'a> {
    writer: SstFileWriter<'a>,
    right_of_way: &'a RightOfWay,
    path: PathBuf,
    /// RocksDB takes no empty file, so it is opened for the first entry.
    open: bool,
    /// Its size when it was last synced.
    synced: u64,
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

    /// Keeps the file from running ahead of the disk, where the log's syncs would queue behind it.
    pub(crate) fn share_disk(&mut self) -> io::Result<()> {
        let size = self.writer.file_size();
        if size >= self.synced + SYNC_STEP {
            self.synced = size;
            fs::File::open(&self.path)?.sync_data()?;
            self.right_of_way.stand_aside();
        }
        Ok(())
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

/// Brings a finished file into the page cache, from which its writer has dropped it.
pub(crate) fn read_back(path: &Path) -> io::Result<()> {
    let file = fs::File::open(path)?;
    for offset in (0..file.metadata()?.len()).step_by(READ_BACK_STEP.get() as usize) {
        // It is only advice.
        _ = fadvise(&file, offset, Some(READ_BACK_STEP), Advice::WillNeed);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use abreast_log::Position;

    use super::*;
    use crate::engine::{hash_names, name};
    use crate::key::{Key, hashes_of};

    fn key(part: usize) -> Key<'static> {
        Key { bytes: b"key", hash: hashes_of(part).start }
    }

    fn write(engine: &Engine, round: u8) -> Vec<PathBuf> {
        let write_part = |part| {
            let mut file = engine.file(part).unwrap();
            file.delete_range(&hash_names(hashes_of(part))).unwrap();
            file.add(&name(key(part), &[]), Some(&[round])).unwrap();
            if part == PARTS - 1 {
                file.add_mark(&Mark { position: Position(round.into()), ..Mark::default() })
                    .unwrap();
            }
            file.finish().unwrap().unwrap()
        };
        (0..PARTS).map(write_part).collect()
    }

    fn assert_holds(engine: &Engine, round: u8) {
        assert_eq!(engine.mark().unwrap().position, Position(round.into()));
        (0..PARTS)
            .for_each(|part| assert_eq!(engine.header(key(part)).unwrap(), Some(vec![round])));
    }

    #[test]
    fn a_crash_before_the_flag_leaves_the_old_checkpoint() {
        let dir = tempfile::tempdir().unwrap();
        let engine = Engine::open(dir.path()).unwrap();
        engine.ingest(write(&engine, 1)).unwrap();
        write(&engine, 2);
        drop(engine);
        assert_holds(&Engine::open(dir.path()).unwrap(), 1);
    }

    /// Parts that are taken together get there in any order, and the last holds the position.
    #[test]
    fn a_crash_with_only_later_parts_taken_leaves_the_new_checkpoint() {
        let dir = tempfile::tempdir().unwrap();
        let engine = Engine::open(dir.path()).unwrap();
        engine.set_thrifty(true).unwrap();
        engine.ingest(write(&engine, 1)).unwrap();
        assert_holds(&engine, 1);
        write(&engine, 2);
        engine.raise_flag().unwrap();
        engine.take_together(&[2, PARTS - 1]).unwrap();
        drop(engine);
        assert_holds(&Engine::open(dir.path()).unwrap(), 2);
    }

    #[test]
    fn a_crash_after_any_part_leaves_the_new_checkpoint() {
        for taken in 0..PARTS {
            let dir = tempfile::tempdir().unwrap();
            let engine = Engine::open(dir.path()).unwrap();
            engine.ingest(write(&engine, 1)).unwrap();
            let files = write(&engine, 2);
            engine.raise_flag().unwrap();
            // The last to be taken keeps its old name as well, as if the crash came just then.
            let aside = dir.path().join("aside");
            fs::hard_link(&files[taken], &aside).unwrap();
            (0..=taken).for_each(|part| engine.take(part).unwrap());
            fs::rename(aside, &files[taken]).unwrap();
            assert!(engine.export(&dir.path().join("copy")).is_err());
            drop(engine);

            let engine = Engine::open(dir.path()).unwrap();
            assert_holds(&engine, 2);
            engine.ingest(write(&engine, 3)).unwrap();
            assert_holds(&engine, 3);
        }
    }
}
