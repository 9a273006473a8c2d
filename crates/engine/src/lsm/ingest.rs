//! A checkpoint on its way in: a new run for each partition that it changes, and a new manifest.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;

use super::filter::Item;
use super::run::{Run, Runs, candidates};
use super::writer::{Draft, RunWriter};
use super::{PARTITIONS, Tree};
use crate::{Ingest, Key, Result, Writer};

/// Only one in this many small values is looked for in the older runs, and counts for them all.
const SAMPLE_EVERY: u64 = 8;
const SMALL_VALUE_BYTES: usize = 1 << 10;

pub(super) struct Checkpoint<'a> {
    tree: &'a Tree,
    metadata: Vec<u8>,
    number: u64,
    finished: Mutex<Vec<Change<'a>>>,
}

/// What a checkpoint does to one partition.
struct Change<'a> {
    partition: usize,
    wipe: bool,
    run: Option<Arc<Run>>,
    draft: Option<Draft<'a>>,
    /// The bytes that it turns into garbage in each older run. A run is named by its newest
    /// checkpoint, which still finds it if it is compacted meanwhile.
    garbage: Vec<(u64, u64)>,
}

impl<'a> Checkpoint<'a> {
    pub(super) fn begin(tree: &'a Tree, metadata: Vec<u8>) -> Self {
        let number = tree.state.lock().checkpoints + 1;
        Self { tree, metadata, number, finished: Mutex::default() }
    }
}

impl Ingest for Checkpoint<'_> {
    fn writer(&self, partition: usize, wipe: bool) -> Result<Box<dyn Writer + '_>> {
        let older = if wipe { Arc::default() } else { self.tree.partitions[partition].load_full() };
        let (writer, garbage) = (RunWriter::new(self.tree, true)?, vec![0; older.len()]);
        Ok(Box::new(PartitionWriter {
            checkpoint: self,
            partition,
            wipe,
            writer,
            older,
            garbage,
            small_values: 0,
        }))
    }

    fn commit(&self) -> Result<()> {
        let (tree, mut changes) = (self.tree, self.finished.lock());
        assert_eq!(changes.len(), PARTITIONS, "every partition was finished");
        // Even if saving fails, the manifest may be on the disk. If not, the next start removes them.
        changes.iter_mut().filter_map(|change| change.draft.take()).for_each(Draft::keep);

        let mut state = tree.state.lock();
        let (mut next, mut wiped) = (tree.current(), Runs::new());
        for change in &*changes {
            let runs = Arc::make_mut(&mut next[change.partition]);
            if change.wipe {
                wiped.append(runs);
            }
            runs.splice(..0, change.run.clone());
        }
        let mut manifest = tree.manifest(&state, &next);
        (manifest.metadata, manifest.checkpoints) = (Some(self.metadata.clone()), self.number);
        for change in &*changes {
            let runs = &mut manifest.partitions[change.partition];
            for &(checkpoint, bytes) in &change.garbage {
                let holder = runs.iter_mut().rfind(|(about, _)| about.checkpoint >= checkpoint);
                // If compaction has left nothing of it, only the new run is as new.
                if let Some((_, garbage)) = holder.filter(|it| it.0.checkpoint < self.number) {
                    *garbage += bytes;
                }
            }
        }
        manifest.save(&*tree.vfs, &tree.dir)?;

        for (partition, runs) in next.into_iter().enumerate() {
            let garbage = manifest.partitions[partition].iter().map(|(_, bytes)| *bytes);
            runs.iter().zip(garbage).for_each(|(run, bytes)| run.garbage.store(bytes, Relaxed));
            tree.partitions[partition].store(runs);
        }
        (state.metadata, state.checkpoints) = (manifest.metadata, self.number);
        state.replaced.append(&mut wiped);
        state.note_saved();
        Ok(())
    }
}

struct PartitionWriter<'c, 'a> {
    checkpoint: &'c Checkpoint<'a>,
    partition: usize,
    wipe: bool,
    writer: RunWriter<'a>,
    older: Arc<Runs>,
    /// For each of those.
    garbage: Vec<u64>,
    small_values: u64,
}

/// The filters say which older run probably has what is being replaced, and its index about how
/// large that is. So compaction knows where the garbage lies, and no block is read to find out.
impl Writer for PartitionWriter<'_, '_> {
    fn clear_members(&mut self, key: Key<'_>) -> Result<()> {
        for at in candidates(&self.older, Item::members(key.hash)) {
            let index = &self.older[at].index;
            let blocks = index.blocks_of(key.hash);
            let (count, bytes) = (blocks.len() as u64, index.bytes_in(blocks));
            // The blocks at either end are shared with other keys.
            self.garbage[at] += bytes - bytes / (2 * count).max(1);
        }
        self.writer.clear_members(key)
    }

    fn put(&mut self, key: Key<'_>, field: &[u8], value: Option<&[u8]>) -> Result<()> {
        let item = Item::object(key.hash, field);
        let is_small = value.is_some_and(|value| value.len() < SMALL_VALUE_BYTES);
        self.small_values += u64::from(is_small);
        // The checkpoint's number varies the sample, for when the same few keys are written each time.
        if is_small && !(self.small_values + self.checkpoint.number).is_multiple_of(SAMPLE_EVERY) {
            return self.writer.put((key, field, item), value);
        }
        if let Some(at) = candidates(&self.older, item).next() {
            let index = &self.older[at].index;
            let blocks = index.blocks_of(key.hash);
            if !blocks.is_empty() {
                let guess = |_| Ok::<_, std::convert::Infallible>(true);
                let Ok(block) = index.locate(blocks, (key.hash, field), guess);
                let bytes = index.bytes_in(block..block + 1) / index.objects_in(block).max(1);
                self.garbage[at] += if is_small { SAMPLE_EVERY * bytes } else { bytes };
            }
        } else if value.is_none() {
            // It was written and deleted since the last checkpoint, so it needs no tombstone.
            return Ok(());
        }
        self.writer.put((key, field, item), value)
    }

    fn finish(self: Box<Self>) -> Result<()> {
        let Self { checkpoint, partition, wipe, writer, older, garbage, .. } = *self;
        let (run, draft) = writer.finish(checkpoint.number)?.unzip();
        let garbage = older.iter().map(|run| run.about.checkpoint).zip(garbage).collect();
        let change = Change { partition, wipe, run: run.map(Arc::new), draft, garbage };
        checkpoint.finished.lock().push(change);
        Ok(())
    }
}
