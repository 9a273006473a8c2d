//! Size-tiered compaction: merges a partition's newest runs into one.
//!
//! It has two purposes. Merging runs of about one size keeps their number logarithmic, since a scan
//! reads a block of each. Merging runs that are a third garbage gives that space back. Data that is
//! only added to is therefore rewritten about once for each eightfold growth of the store.
//!
//! Partitions are all alike, so each has slightly other thresholds. Otherwise they would all want
//! the processor and the disk's spare room at the same moment.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::filter::Item;
use super::merge::Merge;
use super::run::{Run, Runs};
use super::writer::{Draft, RunWriter};
use super::{PARTITIONS, Tree};
use crate::{Pacer, Result};

/// A compaction asks its pacer after about this many bytes of objects.
const STEP_BYTES: usize = 128 << 10;
/// A run counts as at least this large, since merging tiny ones costs more syncs than it is worth.
const SMALLEST_RUN_BYTES: u64 = 64 << 10;
/// With this many runs, the newest half are merged whatever their sizes. Runs that get steadily
/// smaller fill no tier, and would otherwise pile up until checkpoints stalled for ever.
const CROWDED_RUNS: usize = super::STALL_AT_RUNS / 2;

/// How many of a partition's newest runs should be merged now, if any. When the disk is `short` of
/// room, it is worth merging them all for much less garbage.
pub(super) fn due(partition: usize, runs: &[Arc<Run>], short: bool) -> Option<usize> {
    let stagger = partition as f64 / PARTITIONS as f64;
    let (fanout, garbage_share) = (6.0 + 4.0 * stagger, 0.28 + 0.12 * (stagger * 5.0).fract());
    let total: u64 = runs.iter().map(|run| run.about.size).sum();
    let (mut bytes, mut weight, mut garbage, mut count) = (0, 0, 0, None);
    for (at, run) in runs.iter().enumerate().take_while(|(_, run)| !run.is_compacting.load(Relaxed))
    {
        let own_weight = run.about.size.max(SMALLEST_RUN_BYTES);
        (bytes, weight) = (bytes + run.about.size, weight + own_weight);
        garbage += run.garbage().min(run.about.size);
        let fills_a_tier = weight as f64 >= fanout * own_weight as f64 && at >= 3;
        let is_wasteful = garbage as f64 > garbage_share * bytes as f64 && garbage > total / 10;
        let frees_room = short && at + 1 == runs.len() && garbage > total / 32;
        let is_crowded = runs.len() >= CROWDED_RUNS && at < CROWDED_RUNS / 2;
        if at > 0 && (fills_a_tier || is_wasteful || frees_room || is_crowded) {
            count = Some(at + 1);
        }
    }
    count
}

/// A compaction that has claimed its inputs. Dropping it releases them.
pub(super) struct Job<'a> {
    tree: &'a Tree,
    partition: usize,
    inputs: Runs,
    /// Their garbage when they were claimed. Whatever replaced it is among them, so it all goes.
    garbage: u64,
    /// No older run remains, so no tombstone is needed.
    is_bottom: bool,
    /// What it has yet to read, which counts as the tree's debt, and what it has written.
    unread: u64,
    written: u64,
}

impl<'a> Job<'a> {
    /// Claims the compaction that is most worth its cost: the one that removes most runs, for its size.
    /// When the disk is `short` of room, that is the one that frees most.
    pub(super) fn claim(tree: &'a Tree, short: bool) -> Option<Self> {
        let (_state, current) = (tree.state.lock(), tree.current());
        let jobs = current.iter().enumerate().filter_map(|(partition, runs)| {
            Some((partition, &runs[..due(partition, runs, short)?]))
        });
        let garbage = |runs: &[Arc<Run>]| runs.iter().map(|run| run.garbage()).sum::<u64>();
        let size = |runs: &[Arc<Run>]| runs.iter().map(|run| run.about.size).sum::<u64>();
        let worth = |runs: &[_]| if short { garbage(runs) } else { runs.len() as u64 } as f64 / size(runs) as f64;
        let (partition, inputs) = jobs.max_by(|a, b| worth(a.1).total_cmp(&worth(b.1)))?;
        inputs.iter().for_each(|run| run.is_compacting.store(true, Relaxed));
        tree.unread_bytes.fetch_add(size(inputs), Relaxed);
        Some(Self {
            tree,
            partition,
            inputs: inputs.to_vec(),
            garbage: garbage(inputs),
            is_bottom: inputs.len() == current[partition].len(),
            unread: size(inputs),
            written: 0,
        })
    }

    /// Merges the inputs and puts the result in their place, unless `pacer` stops it.
    pub(super) fn run(mut self, pacer: &mut Pacer<'_>) -> Result<()> {
        let (tree, inputs) = (self.tree, self.inputs.clone());
        let first_hash = crate::hashes_of(self.partition, PARTITIONS).start;
        let mut merge = Merge::new(&inputs, &tree.hasher, first_hash)?;
        let (mut writer, mut step, mut read) = (RunWriter::new(tree, false)?, 0, 0);
        while merge.next_key()? {
            if merge.is_cleared() && !self.is_bottom {
                writer.clear_members(merge.key())?;
            }
            while let Some((key, field, value)) = merge.next_object()? {
                if value.is_some() || !self.is_bottom {
                    writer.put((key, field, Item::object(key.hash, field)), value)?;
                }
                step += key.bytes.len() + field.len() + value.map_or(0, <[u8]>::len);
                if step >= STEP_BYTES {
                    let progress = merge.bytes_read() - read;
                    // Blocks that it passed over, as those of a cleared collection, were no work.
                    let work = progress.min(step as u64);
                    (step, read) = (0, read + progress);
                    self.note_progress(progress, writer.bytes_written());
                    if pacer(work).is_break() {
                        return Ok(());
                    }
                }
            }
        }
        self.install(writer.finish(inputs[0].about.checkpoint)?);
        Ok(())
    }

    fn note_progress(&mut self, read: u64, written_in_all: u64) {
        self.tree.unread_bytes.fetch_sub(read, Relaxed);
        self.tree.output_bytes.fetch_add(written_in_all - self.written, Relaxed);
        (self.unread, self.written) = (self.unread - read, written_in_all);
    }

    /// Readers use the output at once. The manifest on disk may go on naming the inputs, which hold
    /// the same objects, so they are deleted only after it has next been saved.
    fn install(&self, output: Option<(Run, Draft<'_>)>) {
        let (mut state, slot) = (self.tree.state.lock(), &self.tree.partitions[self.partition]);
        let mut runs = Runs::clone(&slot.load());
        // They are gone if the partition was wiped meanwhile.
        let Some(at) = runs.iter().position(|run| Arc::ptr_eq(run, &self.inputs[0])) else {
            return;
        };
        let new_garbage = self.inputs.iter().map(|run| run.garbage()).sum::<u64>() - self.garbage;
        let output = output.map(|(run, draft)| {
            draft.keep();
            run.garbage.store(new_garbage, Relaxed);
            Arc::new(run)
        });
        state.replaced.extend(runs.splice(at..at + self.inputs.len(), output));
        slot.store(Arc::new(runs));
    }
}

impl Drop for Job<'_> {
    fn drop(&mut self) {
        self.inputs.iter().for_each(|run| run.is_compacting.store(false, Relaxed));
        self.tree.unread_bytes.fetch_sub(self.unread, Relaxed);
        self.tree.output_bytes.fetch_sub(self.written, Relaxed);
    }
}
