//! Divides a large merge among threads.
//!
//! The inputs' indexes are cut into *slices* of about a mebibyte. A cut may lie between two members
//! of one key, so a single huge collection is divided too. The merge then goes in rounds:
//!
//! ```text
//! its own thread    slice 0 ─────► output ◄─ append 1, 2     slice 3 ─────► output ◄─ append 4, 5
//! a helper          slice 1 ─► blocks in memory              slice 4 ─► blocks in memory
//! a helper          slice 2 ─► blocks in memory              slice 5 ─► blocks in memory
//! ```
//!
//! Helpers read, merge and compress, which is nearly all the work. Only the merge's own thread writes,
//! and it writes the same runs as it would alone but for a few shorter blocks. So the files, the room
//! that a merge takes and what a crash leaves do not depend on the number of threads.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use super::Tuning;
use super::bulk::BULKY_BYTES;
use super::index::Separator;
use super::merge::{Merge, Object};
use super::outputs::Outputs;
use super::run::Run;
use crate::{Hasher, Result};

/// A merge of fewer slices than this is not divided.
const LEAST_SLICES: u64 = 32;
/// Each slice reads about two blocks of each input again. A merge for which that comes to more is not
/// divided: its objects are large, and one thread copies those quickly.
const MOST_SEEK_BYTES: u64 = 128 << 10;
/// How many places in each input are considered for one cut.
const PLACES_A_SLICE: u64 = 4;

/// A place in the order of objects: before the first key with `hash`, or if `field` is not empty,
/// before that key's members from `field` on.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Cut {
    hash: u64,
    field: Separator,
}

/// The objects between two cuts.
pub(super) struct Slice {
    from: Cut,
    /// The last slice has none.
    to: Option<Cut>,
    /// Whether a helper can hold its output. Members whose first bytes are all alike cannot be cut
    /// apart by the index, and make one large slice.
    pub(super) is_small: bool,
}

/// How far a merge has come, in bytes.
#[derive(Clone, Copy)]
pub(super) struct Progress {
    /// What it has read since it last said so. Blocks that it passed over were no work.
    pub(super) work: u64,
    /// What lies ahead in its inputs.
    pub(super) unread: u64,
}

fn is_worth_dividing(inputs: &[Arc<Run>], tuning: &Tuning) -> bool {
    let total: u64 = inputs.iter().map(|run| run.about.index_offset).sum();
    let mean_blocks = inputs.iter().map(|run| run.about.index_offset / run.index.len() as u64);
    // Only one thread at a time may hold such an object.
    let is_bulky = inputs.iter().any(|run| run.index.largest_bytes >= BULKY_BYTES as u64);
    tuning.merge_threads > 1
        && total / LEAST_SLICES >= tuning.slice_bytes
        && 2 * mean_blocks.sum::<u64>() <= MOST_SEEK_BYTES
        && !is_bulky
}

/// The slices of `inputs`, in order. `first_hash` is the first of their partition.
pub(super) fn cut(inputs: &[Arc<Run>], first_hash: u64, tuning: &Tuning) -> Vec<Slice> {
    let is_divided = is_worth_dividing(inputs, tuning);
    let stride = tuning.slice_bytes / PLACES_A_SLICE / inputs.len() as u64;
    let mut places =
        Vec::from_iter(inputs.iter().filter(|_| is_divided).flat_map(|run| places_in(run, stride)));
    places.sort();

    let (mut slices, mut bytes) = (Vec::new(), 0);
    let mut from = Cut { hash: first_hash, field: Separator::new() };
    for equal in places.chunk_by(|a, b| a.0 == b.0) {
        if bytes >= tuning.slice_bytes {
            let from = std::mem::replace(&mut from, equal[0].0.clone());
            let is_small = std::mem::take(&mut bytes) <= 4 * tuning.slice_bytes;
            slices.push(Slice { from, to: Some(equal[0].0.clone()), is_small });
        }
        bytes += equal.iter().map(|(_, bytes)| bytes).sum::<u64>();
    }
    slices.push(Slice { from, to: None, is_small: is_divided && bytes <= 4 * tuning.slice_bytes });
    slices
}

/// A cut about every `stride` bytes of `run`, each with the bytes from there to the next.
fn places_in(run: &Run, stride: u64) -> impl Iterator<Item = (Cut, u64)> {
    let (index, mut next) = (&run.index, 0);
    std::iter::from_fn(move || {
        let block = Some(next).filter(|block| *block < index.len())?;
        let is_far = |end: &usize| index.bytes_in(block..*end) >= stride;
        next = (block + 1..index.len()).find(is_far).unwrap_or(index.len());
        let cut = Cut { hash: index.fence(block), field: index.separator(block) };
        Some((cut, index.bytes_in(block..next)))
    })
}

impl Slice {
    /// Merges its objects into `outputs`. It tells `step` of its progress after about every
    /// `step_bytes`, and stops if that breaks. At its end, it returns the progress not yet told.
    pub(super) fn merge<B>(
        &self,
        (inputs, hasher): (&[Arc<Run>], &Hasher),
        outputs: &mut Outputs<'_>,
        step_bytes: u64,
        mut step: impl FnMut(Progress, &Outputs<'_>) -> Result<ControlFlow<B>>,
    ) -> Result<ControlFlow<B, Progress>> {
        let (mut merge, mut told) = (Merge::new(inputs, hasher, self.from.hash)?, 0);
        let mut start = Some(&self.from.field).filter(|field| !field.is_empty());
        let mut step_if_due = |merge: &Merge<'_>, outputs: &Outputs<'_>| {
            let work = merge.bytes_read() - told;
            if work < step_bytes {
                return Ok(ControlFlow::Continue(()));
            }
            told += work;
            step(Progress { work, unread: merge.bytes_left() }, outputs)
        };
        while merge.next_key()? {
            let hash = merge.hash();
            let end = self.to.as_ref().filter(|to| hash >= to.hash);
            if end.is_some_and(|end| hash > end.hash || end.field.is_empty()) {
                break;
            }
            match start.take() {
                Some(field) => merge.skip_to(field)?,
                None if merge.is_cleared() => outputs.clear_members(merge.key())?,
                None => {}
            }
            if merge.lone_record().map_or(Ok(false), |record| outputs.try_copy(record))? {
                if let ControlFlow::Break(reason) = step_if_due(&merge, outputs)? {
                    return Ok(ControlFlow::Break(reason));
                }
            } else {
                let is_within = |object: &Object| end.is_none_or(|end| *object.1 < *end.field);
                while let Some(object) = merge.next_object()?.filter(is_within) {
                    outputs.put(object)?;
                    merge.let_go();
                    if let ControlFlow::Break(reason) = step_if_due(&merge, outputs)? {
                        return Ok(ControlFlow::Break(reason));
                    }
                }
            }
            if end.is_some() {
                break;
            }
        }
        let work = merge.bytes_read() - told;
        Ok(ControlFlow::Continue(Progress { work, unread: merge.bytes_left() }))
    }
}

/// How many more helpers a tree's merges may start. They share one limit.
pub(super) struct SpareHelpers(AtomicUsize);

/// The right to start `count` helpers. Dropping it gives that back.
pub(super) struct Helpers<'a> {
    spare: &'a SpareHelpers,
    pub(super) count: usize,
}

impl SpareHelpers {
    pub(super) fn new(tuning: &Tuning) -> Self {
        Self(tuning.merge_threads.saturating_sub(1).into())
    }

    /// As many as are spare, up to `wanted`.
    pub(super) fn take(&self, wanted: usize) -> Helpers<'_> {
        let take = |spare: usize| Some(spare.saturating_sub(wanted));
        let (Ok(spare) | Err(spare)) = self.0.fetch_update(Relaxed, Relaxed, take);
        Helpers { spare: self, count: spare.min(wanted) }
    }
}

impl Drop for Helpers<'_> {
    fn drop(&mut self) {
        self.spare.0.fetch_add(self.count, Relaxed);
    }
}
