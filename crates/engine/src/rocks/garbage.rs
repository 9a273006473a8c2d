//! Garbage collection: compacts a partition whole once much of it has been deleted or overwritten.
//!
//! Universal compaction goes by the sizes of runs. It cannot tell new objects from replacements, and
//! a deletion is small however much it hides. So it would either rewrite a growing store for nothing
//! or leave a shrinking one full. A thread therefore samples each partition whose files have
//! changed, and counts how many of the entries there are still live.

use std::io;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use crossbeam_channel::{RecvTimeoutError, Sender};
use librocksdb_sys as ffi;
use rocksdb::perf::{PerfContext, PerfMetric, PerfStatsLevel, set_perf_stats};
use rocksdb::{AsRawPtr, ColumnFamily, DB, ErrorKind, ReadOptions, properties};

use super::names::hash_names;
use super::{FAMILIES, PARTITIONS};
use crate::{ALL_HASHES, Result};

/// With less than this share live, a partition is compacted. That leaves room for the compaction's
/// output and the next checkpoints within twice the live data.
const LEAST_LIVE: f64 = 0.65;
/// A smaller partition is not worth it.
const SMALLEST_BYTES: u64 = 256 << 10;
/// A sample reads a few blocks of every run, so they are few, and this far apart for each partition.
const SAMPLES: u64 = 16;
const PAUSE: Duration = Duration::from_secs(1);
/// How many names one sample covers, and how many dead entries in a row settle it.
const SAMPLE_NAMES: usize = 128;
const DEAD_RUN: u64 = 1024;

/// The collecting thread. Dropping this abandons its compaction and ends it.
pub(super) struct Collector {
    db: Arc<DB>,
    stop: Sender<()>,
    thread: Option<JoinHandle<()>>,
}

impl Collector {
    pub(super) fn start(db: &Arc<DB>) -> io::Result<Self> {
        let ((stop, stopped), theirs) = (crossbeam_channel::bounded(1), Arc::clone(db));
        let thread = std::thread::Builder::new().name("garbage".into()).spawn(move || {
            let mut sampled_at = [None; PARTITIONS];
            for at in (0..PARTITIONS).cycle() {
                if stopped.recv_timeout(PAUSE) != Err(RecvTimeoutError::Timeout) {
                    break;
                }
                // Damage is reported by the lookup, compaction or digest that meets it.
                _ = Partition::new(&theirs, at).collect(&mut sampled_at[at]);
            }
        })?;
        Ok(Self { db: Arc::clone(db), stop, thread: Some(thread) })
    }
}

impl Drop for Collector {
    fn drop(&mut self) {
        _ = self.stop.send(());
        stop_manual_compaction(&self.db);
        _ = self.thread.take().map(JoinHandle::join);
    }
}

/// Abandons the compactions that were asked for, and allows no more.
#[expect(unsafe_code, reason = "the bindings have no safe way to do this")]
pub(super) fn stop_manual_compaction(db: &DB) {
    // SAFETY: the database is open, and RocksDB allows this call on any thread.
    unsafe { ffi::rocksdb_disable_manual_compaction(db.as_raw_ptr()) }
}

struct Partition<'a> {
    db: &'a DB,
    family: &'a ColumnFamily,
}

impl<'a> Partition<'a> {
    fn new(db: &'a DB, at: usize) -> Self {
        Self { db, family: db.cf_handle(FAMILIES[at]).expect("every partition was opened") }
    }

    /// `sampled_at` is its size when it was last sampled, which changes whenever its files do.
    fn collect(&self, sampled_at: &mut Option<u64>) -> Result<()> {
        let number = |name| self.db.property_int_value_cf(self.family, name);
        let size = number(properties::LIVE_SST_FILES_SIZE)?;
        // A compaction must keep whatever a snapshot can see.
        if number(properties::NUM_SNAPSHOTS)? == Some(0)
            && size >= Some(SMALLEST_BYTES)
            && std::mem::replace(sampled_at, size) != size
            && self.live_share()? < LEAST_LIVE
        {
            self.db.compact_range_cf::<&[u8], &[u8]>(self.family, None, None);
        }
        Ok(())
    }

    /// The samples are spread evenly over its bytes, since one key may hold most of them.
    fn live_share(&self) -> Result<f64> {
        let total = self.bytes_below(ALL_HASHES.end);
        let place = |sample| self.hash_at(total * (2 * sample + 1) / (2 * SAMPLES));
        let shares = (0..SAMPLES).map(|sample| self.live_share_from(place(sample)));
        Ok(shares.sum::<Result<f64>>()? / SAMPLES as f64)
    }

    /// From the indexes, without reading the disk.
    fn bytes_below(&self, hash: u64) -> u64 {
        let names = hash_names(0..hash);
        let range = rocksdb::Range::new(&names.start, &names.end);
        self.db.get_approximate_sizes_cf(self.family, &[range])[0]
    }

    /// The highest hash with no more than `bytes` below it, by bisection.
    fn hash_at(&self, bytes: u64) -> u64 {
        let bits = (0..u64::BITS).rev().map(|bit| 1 << bit);
        bits.fold(0, |hash, bit| hash | if self.bytes_below(hash | bit) <= bytes { bit } else { 0 })
    }

    /// Walks the same names twice: to count all their entries, and then the live ones.
    fn live_share_from(&self, hash: u64) -> Result<f64> {
        let mut names = hash_names(hash..ALL_HASHES.end);
        let walk = |options: ReadOptions, most| {
            let (mut cursor, mut count) = (self.db.raw_iterator_cf_opt(self.family, options), 0);
            cursor.seek_to_first();
            while cursor.valid() && count < most {
                cursor.next();
                count += 1;
            }
            cursor.status().map(|()| (count, cursor.key().map(<[u8]>::to_vec)))
        };
        let within = |names| {
            let mut options = ReadOptions::default();
            options.set_total_order_seek(true);
            options.set_iterate_range(names);
            options
        };
        let mut all = within(names.clone());
        #[expect(deprecated, reason = "nothing else shows what a range deletion hides")]
        all.set_ignore_range_deletions(true);
        all.set_max_skippable_internal_keys(DEAD_RUN);
        set_perf_stats(PerfStatsLevel::EnableCount);
        let mut counters = PerfContext::default();
        counters.reset();
        match walk(all, SAMPLE_NAMES) {
            Err(error) if error.kind() == ErrorKind::Incomplete => return Ok(0.0),
            walked => names.end = walked?.1.unwrap_or(names.end),
        }
        // The first counts every value that a cursor leaves behind, whether or not it was shown.
        let entries = counters.metric(PerfMetric::InternalKeySkippedCount)
            + counters.metric(PerfMetric::InternalDeleteSkippedCount);
        let (live, _) = walk(within(names), SAMPLE_NAMES)?;
        Ok(if entries == 0 { 1.0 } else { live as f64 / entries as f64 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rocks::{Rocks, options};
    use crate::{Engine, Key, Writer};

    /// Ingests into the first partition.
    fn ingest(engine: &Rocks, wipe: bool, write: impl FnOnce(&mut dyn Writer)) {
        let ingest = engine.begin(Vec::new()).unwrap();
        let mut writer = ingest.writer(0, wipe).unwrap();
        write(&mut *writer);
        writer.finish(false).unwrap();
        (1..PARTITIONS).for_each(|at| ingest.writer(at, false).unwrap().finish(false).unwrap());
        ingest.commit().unwrap();
    }

    fn key(number: u64) -> Key<'static> {
        Key { bytes: b"key", hash: number << 40 }
    }

    fn set(engine: &Rocks, numbers: impl Iterator<Item = u64>, value: Option<&[u8]>) {
        ingest(engine, false, |file| numbers.for_each(|n| file.put(key(n), &[], value).unwrap()));
    }

    #[test]
    fn samples_tell_growth_from_every_kind_of_garbage() {
        let dir = tempfile::tempdir().unwrap();
        // With no collecting thread of its own.
        let engine = Rocks::new(dir.path(), options::common().unwrap(), |options, families| {
            DB::open_cf_descriptors(options, dir.path(), families)
        });
        let engine = engine.unwrap();
        let partition = Partition::new(&engine.db, 0);
        let expect = |share: f64| {
            let found = partition.live_share().unwrap();
            assert!((found - share).abs() < 0.1, "{found} for {share}");
            partition.collect(&mut None).unwrap();
            let left = partition.live_share().unwrap();
            assert!(left > 0.9, "{left} after collecting {share}");
        };
        (0..2).for_each(|first| set(&engine, (first..100_000).step_by(2), Some(b"new")));
        expect(1.0);
        assert_eq!(engine.db.live_files().unwrap().iter().filter(|f| f.size > 10_000).count(), 2);
        set(&engine, 0..100_000, Some(b"overwritten"));
        expect(0.5);
        set(&engine, (0..100_000).step_by(2), None);
        expect(0.33);

        // One key comes to hold nearly all the bytes, and one small entry deletes them.
        let members = (1..1_000_000u64).map(u64::to_be_bytes);
        ingest(&engine, false, |file| {
            members.for_each(|field| file.put(key(7), &field, Some(b"member")).unwrap());
        });
        expect(1.0);
        ingest(&engine, false, |file| file.clear_members(key(7)).unwrap());
        expect(0.05);
        set(&engine, 0..100_000, None);
        expect(0.0);
        assert!(engine.stats().disk_bytes < 20_000);
    }

    #[test]
    fn a_wipe_gives_the_space_back_with_no_further_writes() {
        let dir = tempfile::tempdir().unwrap();
        let engine = Rocks::open(dir.path()).unwrap();
        set(&engine, 0..100_000, Some(b"value"));
        ingest(&engine, true, |_| {});
        let is_empty = |_| {
            std::thread::sleep(PAUSE / 10);
            engine.stats().disk_bytes < 20_000
        };
        assert!((0..1200).any(is_empty));
    }
}
