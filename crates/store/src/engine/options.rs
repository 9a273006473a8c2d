//! How RocksDB is set up. `journal/engine.md` has the measurements.

use rocksdb::{
    BlockBasedOptions, ColumnFamilyDescriptor, DBCompactionStyle, DBCompressionType, Options,
    SliceTransform,
};

use super::{FAMILIES, HASH_BYTES, STALL_AFTER};
use crate::Error;

/// Names start with a hash, so their place in an index can be guessed. It saves cache misses.
const INDEX_SEARCH: &str = "block_based_table_factory={index_block_search_type=kInterpolation}";

/// What the database, its parts and the writers of their files all go by.
pub(super) fn common() -> Result<Options, Error> {
    // The memory layer is the cache. Indexes and filters stay in memory whole and count against
    // its budget: finding their pieces in a cache cost more than the read itself.
    let mut table = BlockBasedOptions::default();
    table.disable_cache();
    table.set_block_size(4 << 10);
    // The oldest files have them too, since most members that are looked for do not exist yet.
    table.set_bloom_filter(10.0, false);

    let mut options = Options::default();
    options.create_if_missing(true);
    options.create_missing_column_families(true);
    options.set_block_based_table_factory(&table);
    options.set_prefix_extractor(SliceTransform::create_fixed_prefix(HASH_BYTES));
    options.set_compression_type(DBCompressionType::Lz4);
    // Every checkpoint overlaps all the data, so levels would rewrite most of it each time.
    options.set_compaction_style(DBCompactionStyle::Universal);
    // Checkpoints wait in `is_overloaded` instead.
    options.set_level_zero_slowdown_writes_trigger(1 << 20);
    options.set_level_zero_stop_writes_trigger(1 << 20);
    // With no limit at all here, every compaction would get all the threads. This way they run
    // one at a time until they fall behind, and take no burst of cores from clients.
    options.set_soft_pending_compaction_bytes_limit(1 << 60);
    options.set_hard_pending_compaction_bytes_limit(0);
    options.set_target_file_size_base(128 << 20);
    options.set_max_background_jobs(5);
    // Written out in small steps, a large file does not hold up the log's syncs.
    options.set_bytes_per_sync(1 << 20);
    options.set_keep_log_file_num(3);
    options.set_max_log_file_size(16 << 20);
    Ok(options.get_options_from_string(INDEX_SEARCH)?)
}

/// Each part lets a dozen or more checkpoints pile up, and then merges those of about one size.
/// Every node pays for a merge, whereas only a miss pays for another file, with one look at a
/// filter. The parts differ in how long they wait, and in when they merge everything, so that they
/// do not all want cores and disk space at once.
pub(super) fn families() -> Result<Vec<ColumnFamilyDescriptor>, Error> {
    let mut common = common()?;
    let family = |(part, name): (usize, &str)| {
        let (runs, growth, most_runs) = (12 + part * 3 / 2, 200 + 20 * part, STALL_AFTER * 2 / 3);
        let options = common.get_options_from_string(format!(
            "level0_file_num_compaction_trigger={runs}; \
             compaction_options_universal={{stop_style=kCompactionStopStyleSimilarSize; \
             size_ratio=100; min_merge_width=8; max_read_amp={most_runs}; \
             max_size_amplification_percent={growth}}}"
        ))?;
        Ok(ColumnFamilyDescriptor::new(name, options))
    };
    FAMILIES.into_iter().enumerate().map(family).collect()
}
