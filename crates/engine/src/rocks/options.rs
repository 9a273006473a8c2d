//! How RocksDB is set up. `journal/engine.md` and `journal/rocksdb-tuned.md` have the measurements.

use std::ffi::{CStr, CString};
use std::{io, ptr};

use librocksdb_sys as ffi;
use rocksdb::{
    AsRawPtr, BlockBasedOptions, ColumnFamilyDescriptor, DB, DBCompactionStyle, DBCompressionType,
    Options, SliceTransform,
};

use super::names::{HASH_BYTES, is_member};
use super::no_space::is_no_space;
use super::pace::MergePace;
use super::{FAMILIES, PARTITIONS, STALL_AFTER};
use crate::Error;

/// What the bindings have no method for. Names start with a hash, so their place in an index can be
/// guessed, which saves cache misses. So does keeping a block's names apart from its values. And a
/// merge waits for each step that it writes.
const UNBOUND: &str = "block_based_table_factory={index_block_search_type=kInterpolation; \
                       separate_key_value_in_data_block=true}; \
                       strict_bytes_per_sync=true";
/// A long merge and a short one for each part. RocksDB gives merges three quarters of its jobs.
const MERGE_THREADS: i32 = 2 * PARTITIONS as i32;
/// How much of one file a merge reads or writes at a time.
const DISK_STEP: usize = 256 << 10;
/// The same, for a disk that is short of operations. It would only split longer ones.
const LONG_STEP: usize = 2 << 20;
/// Bytes a second. If a quarter as much as the data is waiting, RocksDB deletes it at once.
const DELETE_RATE: i64 = 128 << 20;
/// For each object. Checkpoints are most of the files and little of the data, so it costs little
/// to have their filters err once in 600 looks, and not once in 100.
const CHECKPOINT_FILTER_BITS: f64 = 14.0;
const MERGED_FILTER_BITS: f64 = 10.0;

/// What the database, its parts and the writers of their files all go by.
pub(super) fn common() -> Result<Options, Error> {
    with_filters(CHECKPOINT_FILTER_BITS)
}

fn with_filters(bits: f64) -> Result<Options, Error> {
    // The memory layer is the cache. Indexes and filters stay in memory whole and count against
    // its budget: finding their pieces in a cache cost more than the read itself.
    let mut table = BlockBasedOptions::default();
    table.disable_cache();
    // Every lookup decompresses a block, and a scan one of each run.
    table.set_block_size(2 << 10);
    // The oldest files have them too, since most members that are looked for do not exist yet.
    table.set_bloom_filter(bits, false);
    // An index halves when its entries can share their beginnings and leave out their offsets.
    table.set_index_block_restart_interval(8);

    let mut options = Options::default();
    options.create_if_missing(true);
    options.create_missing_column_families(true);
    options.set_block_based_table_factory(&table);
    // A scan asks the filters for its key's hash. Most keys have no members, and need no such entry.
    let hash = SliceTransform::create("member-hash", |name| &name[..HASH_BYTES], Some(is_member));
    options.set_prefix_extractor(hash);
    options.set_compression_type(DBCompressionType::Lz4);
    // Every checkpoint overlaps all the data, so levels would rewrite most of it each time.
    options.set_compaction_style(DBCompactionStyle::Universal);
    // Checkpoints wait in `is_overloaded` instead.
    options.set_level_zero_slowdown_writes_trigger(1 << 20);
    options.set_level_zero_stop_writes_trigger(1 << 20);
    // With no limit here, a merge never waits for another to end. Each is held to a `MergePace` instead.
    options.set_soft_pending_compaction_bytes_limit(0);
    options.set_hard_pending_compaction_bytes_limit(0);
    options.set_max_background_jobs(MERGE_THREADS * 4 / 3);
    options.set_target_file_size_base(128 << 20);
    // The log's syncs queue behind whatever the disk has been given. A merge reads all its files
    // in step, so it asks for more of each at about the same moment. So `set_long_steps` shortens
    // these at the first checkpoint, unless the store is behind.
    options.set_compaction_readahead_size(LONG_STEP);
    options.set_writable_file_max_buffer_size(DISK_STEP as u64);
    options.set_bytes_per_sync(LONG_STEP as u64);
    // After a failed write of its manifest, RocksDB resumes once this much of the disk is free.
    // We use no memtables, so it is the least that is allowed.
    options.set_write_buffer_size(64 << 10);
    options.set_keep_log_file_num(3);
    options.set_max_log_file_size(16 << 20);
    Ok(options.get_options_from_string(UNBOUND)?)
}

/// Has merged files deleted a piece at a time. A disk that is told to discard a gigabyte at once
/// holds up every sync until it has.
#[expect(unsafe_code, reason = "the bindings have no safe way to set this")]
pub(super) fn delete_gradually(options: &mut Options) -> Result<(), Error> {
    let env = rocksdb::Env::new()?;
    // SAFETY: `env` and `options` are alive and not shared. The manager goes on using what `env`
    // points to, which is the process's default and is never freed. The options take a share of
    // the manager, so destroying this handle to it leaves it alive.
    unsafe {
        let manager = ffi::rocksdb_sst_file_manager_create(env.as_raw_ptr());
        ffi::rocksdb_sst_file_manager_set_delete_rate_bytes_per_second(manager, DELETE_RATE);
        ffi::rocksdb_options_set_sst_file_manager(options.as_raw_ptr(), manager);
        ffi::rocksdb_sst_file_manager_destroy(manager);
    }
    Ok(())
}

/// Sets the steps of the merges that begin from now on.
#[expect(unsafe_code, reason = "the bindings have no safe way to set this")]
pub(super) fn set_long_steps(db: &DB, long: bool) -> io::Result<()> {
    let step = CString::new(if long { LONG_STEP } else { DISK_STEP }.to_string())?;
    let names = [c"bytes_per_sync".as_ptr(), c"compaction_readahead_size".as_ptr()];
    let (values, mut error) = ([step.as_ptr(); 2], ptr::null_mut());
    // SAFETY: `db` is open, and RocksDB allows this call on any thread. It copies the two names and
    // values, which outlive the call. An error is a C string that is ours to free.
    unsafe {
        ffi::rocksdb_set_db_options(
            db.as_raw_ptr(),
            2,
            names.as_ptr(),
            values.as_ptr(),
            &mut error,
        );
        if error.is_null() {
            return Ok(());
        }
        let message = CStr::from_ptr(error).to_string_lossy().into_owned();
        ffi::rocksdb_free(error.cast());
        // The options are set all the same. Only the file that records them could not be written.
        if is_no_space(&message) { Ok(()) } else { Err(io::Error::other(message)) }
    }
}

/// Each partition lets eight or more runs of about one size pile up, and then compacts them. Every
/// node pays for a compaction, whereas only a miss pays for another run. The partitions differ in how
/// long they wait, so that they do not all want cores and disk space at once. Growth alone never
/// rewrites a whole partition: [`garbage`](super::garbage) decides when that would free anything.
pub(super) fn families(pace: &MergePace) -> Result<Vec<ColumnFamilyDescriptor>, Error> {
    let mut common = with_filters(MERGED_FILTER_BITS)?;
    let family = |(part, name): (usize, &str)| {
        let (runs, most_runs, never) = (8 + part, STALL_AFTER / 2, 1_000_000);
        let mut options = common.get_options_from_string(format!(
            "level0_file_num_compaction_trigger={runs}; \
             compaction_options_universal={{stop_style=kCompactionStopStyleSimilarSize; \
             size_ratio=100; min_merge_width=8; max_read_amp={most_runs}; \
             max_size_amplification_percent={never}}}"
        ))?;
        options.set_compaction_filter_factory(pace.clone());
        Ok(ColumnFamilyDescriptor::new(name, options))
    };
    FAMILIES.into_iter().enumerate().map(family).collect()
}
