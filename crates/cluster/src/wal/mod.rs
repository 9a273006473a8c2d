//! The write-ahead log's queue, its flushes, and its recent batches in memory.

pub(crate) mod cursor;
pub(crate) mod flush;
pub(crate) mod queue;
pub(crate) mod sync_times;
pub(crate) mod tail;
