//! Reading the last checkpoint, for a read that keeps outlasting the versions in memory.
//!
//! Checkpoints cannot wait for such a read without holding back writes. The engine's files are
//! immutable, so a reader of one checkpoint holds up nobody. It is slower, since it has no cache.

use std::sync::Arc;
use std::time::{Duration, Instant};

use abreast_log::Position;
use arc_swap::Guard;

use super::{IoMode, Reader};
use crate::mvcc::filter::Filter;
use crate::mvcc::prefix::Prefix;
use crate::mvcc::shard::Shard;
use crate::{Snapshot, Store};

/// How long a read waits for the engine to take the checkpoint that has overtaken it.
const INGEST_WAIT: Duration = Duration::from_secs(1);

/// One checkpoint, from [`Store::read_checkpoint`].
pub struct CheckpointSource<'a> {
    store: &'a Store,
    prefix: Arc<Prefix>,
    pub(super) files: &'a dyn abreast_engine::Snapshot,
    /// It knows nothing, and stands in for every shard of the table.
    pub(super) empty_shard: Shard,
}

impl CheckpointSource<'_> {
    /// A view of it, which blocks for the disk and is never overtaken.
    pub fn snapshot(&self) -> Snapshot<'_> {
        let mut reader = Reader::new(&self.store.shared, None, IoMode::Blocking);
        reader.prefix = Guard::from_inner(self.prefix.clone());
        (reader.position, reader.checkpoint) = (self.prefix.end.position, Some(self));
        Snapshot::new(reader)
    }
}

impl Store {
    /// Shows `read` a checkpoint that ends at `least` or later. It gives up if the engine does not soon have one.
    pub fn read_checkpoint<T>(
        &self,
        least: Position,
        read: impl FnOnce(&CheckpointSource<'_>) -> T,
    ) -> Option<T> {
        let (shared, deadline) = (&self.shared, Instant::now() + INGEST_WAIT);
        while self.checkpointed().position < least {
            shared.pause(Duration::from_millis(1)).ok().filter(|()| Instant::now() < deadline)?;
        }
        let engine = shared.engine.load_full()?;
        let no_ingest =
            shared.ingesting.try_lock_until(deadline).filter(|_| shared.is_complete())?;
        let (files, mark) = (engine.snapshot(), self.checkpointed());
        drop(no_ingest);
        let empty_shard = Shard::new(mark.position, Filter::new(0, false), 0);
        let prefix = Arc::new(Prefix::alone(mark));
        Some(read(&CheckpointSource { store: self, prefix, files: &*files, empty_shard }))
    }
}
