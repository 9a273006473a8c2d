//! Runs the merges that are [due](super::plan), and puts their outputs in place.
//!
//! The partition with the most runs goes first. The store paces compaction so that some merges are
//! always waiting, so an order that favoured cheap ones would never get to the largest partition.
//!
//! Merging a whole partition can take minutes. So a merge is preempted by any much smaller one that
//! falls due meanwhile, and checkpoints never wait for a long one, however few threads there are.
//! A large merge that its pacer does not hold back is [divided among threads](super::slices).
//!
//! If a merge finds the disk full, the partition's next is a smaller one, if any is due. If it
//! keeps failing, it takes turns with [paring](super::paring), which needs less room.
//!
//! A run that is [known to be damaged](super::check) goes before all else.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use super::crowding::CROWDED_RUNS;
use super::outputs::Outputs;
use super::paring::Paring;
use super::partition::Partition;
use super::plan::{self, Plan};
use super::run::Run;
use super::slices::{self, Progress, Slice};
use super::{PARTITIONS, Tree};
use crate::{Error, Pacer, Result};

/// A compaction asks its pacer after reading about this much.
const STEP_BYTES: u64 = 64 << 10;
/// After this many steps it looks for smaller compactions.
const STEPS_A_TURN: u64 = 16;
/// Those must be this many times smaller than what it has left.
const PREEMPTION_RATIO: u64 = 8;
/// Merges that are under way together may take one part in this many of the disk's room.
const ROOM_RATIO: u64 = 4;
/// While there is room, data may grow by this share of a merge to move to the newest dictionary.
const GROWTH_RATIO: u64 = 16;

/// Does the compaction that is most needed, and says whether any was due.
pub(super) fn compact(tree: &Tree, is_short: bool, pacer: &mut Pacer<'_>) -> Result<bool> {
    let Some(job) = Job::claim(tree, is_short, u64::MAX) else { return Ok(false) };
    let pacer = &mut |bytes| {
        tree.toll.pay(bytes);
        pacer(bytes)
    };
    job.run(pacer).map(|_| true)
}

/// The largest merge that may begin now. Each takes room for its output until it ends. One that is alone
/// always may, and so may one that is small enough to preempt the others.
fn most_beside_others(tree: &Tree, room: u64) -> u64 {
    match tree.unread_bytes.load(Relaxed) + tree.output_bytes.load(Relaxed) {
        0 => u64::MAX,
        taken => (room / ROOM_RATIO).saturating_sub(taken).max(taken / PREEMPTION_RATIO),
    }
}

/// A compaction that has claimed its inputs. Dropping it releases them.
struct Job<'a> {
    tree: &'a Tree,
    is_short: bool,
    plan: Plan,
    inputs: Vec<Arc<Run>>,
    older: Vec<Arc<Run>>,
    /// What it has yet to read, which counts as the tree's debt, and what it has written.
    unread: u64,
    written: u64,
    /// How often it has asked its pacer, and what it has read since without saying so.
    steps: u64,
    unpaid: u64,
    /// How long the pacer has held it back in this [round](super::slices).
    paused: Duration,
}

impl<'a> Job<'a> {
    /// Claims the best compaction that reads at most `most_bytes`, and notes the size of the others.
    fn claim(tree: &'a Tree, is_short: bool, most_bytes: u64) -> Option<Self> {
        // This works out each partition's garbage, so that the lock is not held for that.
        let live_bytes = tree.current().iter().map(|partition| partition.live_bytes()).sum();
        tree.live_bytes.store(live_bytes, Relaxed);
        let (state, current) = (tree.state.lock(), tree.current());
        let disk_bytes = current.iter().flat_map(|it| &it.runs).map(|run| run.about.size).sum();
        // A disk that is short has rules of its own.
        let room = if is_short { u64::MAX } else { tree.room_bytes.load(Relaxed) };
        let patience = plan::patience(disk_bytes, room);
        let most_bytes = most_bytes.min(most_beside_others(tree, room));
        let largest = |at: usize, most_read, most_written| {
            let is_allowed = |it: Plan| it.bytes <= most_read && it.output_bytes() <= most_written;
            Plan::of(at, &current[at], tree.pool.extent_bytes(), (is_short, patience), is_allowed)
        };
        let plan = |at: usize, most| {
            let unfit_bytes = Some(tree.unfit_bytes[at].load(Relaxed)).filter(|bytes| *bytes > 0);
            let smaller = unfit_bytes.and_then(|bytes| largest(at, most, bytes / 2));
            smaller.or_else(|| largest(at, most, u64::MAX))
        };
        let due = |most| (0..PARTITIONS).filter_map(move |at| plan(at, most));
        // One that has found the disk full lets the others go first, since they may make its room.
        let rank = |plan: &Plan| {
            // While the disk is short, room matters more, unless checkpoints are being held up.
            let least = if is_short { CROWDED_RUNS } else { 0 };
            let runs = Reverse(current[plan.partition].runs.len().max(least));
            (state.disk_full_count[plan.partition], !plan.mends, runs, -plan.worth(is_short))
        };
        let best =
            due(most_bytes).min_by(|a, b| rank(a).partial_cmp(&rank(b)).expect("no run is empty"));
        // A transfer may have begun since `best` was planned, and then less is due.
        let due_bytes: u64 = due(u64::MAX).map(|plan| plan.bytes).sum();
        tree.due_bytes.store(due_bytes.saturating_sub(best.map_or(0, |plan| plan.bytes)), Relaxed);

        let plan = best?;
        let (inputs, older) = current[plan.partition].runs.split_at(plan.count);
        inputs.iter().for_each(|run| run.is_compacting.store(true, Relaxed));
        let unread = inputs.iter().map(|run| run.about.size).sum();
        tree.unread_bytes.fetch_add(unread, Relaxed);
        let (inputs, older) = (inputs.to_vec(), older.to_vec());
        let (written, steps, unpaid, paused) = Default::default();
        Some(Self { tree, is_short, plan, inputs, older, unread, written, steps, unpaid, paused })
    }

    /// Breaks if `pacer` has stopped it.
    fn run(mut self, pacer: &mut Pacer<'_>) -> Result<ControlFlow<()>> {
        let (at, runs) = (self.plan.partition, [&self.inputs[..], &self.older].concat());
        let outcome = match self.plan_paring(&runs)? {
            None => self.merge(pacer),
            Some(paring) => match self.pare(paring, pacer) {
                Ok(flow) => {
                    // The merge has one try before the next piece.
                    self.tree.state.lock().disk_full_count[at] = 1;
                    return Ok(flow);
                }
                failed => failed,
            },
        };
        let is_full = matches!(outcome, Err(Error::NoSpace));
        let count = &mut self.tree.state.lock().disk_full_count[at];
        *count = if is_full { *count + 1 } else { 0 };
        let unfit_bytes = if is_full { self.plan.output_bytes().max(1) } else { 0 };
        self.tree.unfit_bytes[at].store(unfit_bytes, Relaxed);
        outcome
    }

    /// One that is to be done instead of this merge, after every second failure for want of room.
    fn plan_paring<'r>(&self, runs: &'r [Arc<Run>]) -> Result<Option<Paring<'r>>>
    where
        'a: 'r,
    {
        let tree = self.tree;
        let failures = tree.state.lock().disk_full_count[self.plan.partition];
        let is_its_turn = self.is_short && failures > 0 && failures.is_multiple_of(2);
        if !is_its_turn || self.plan.mends || runs.len() + 1 >= CROWDED_RUNS {
            return Ok(None);
        }
        let room = tree.pool.free_bytes()?;
        Ok(Paring::plan(tree, (runs, self.inputs.len()), room, failures / 2 - 1))
    }

    /// Puts a piece and a stump in the place of one of the inputs.
    fn pare(&mut self, paring: Paring<'_>, pacer: &mut Pacer<'_>) -> Result<ControlFlow<()>> {
        // As for a merge, this comes after its files have been begun.
        if self.is_wiped() {
            return Ok(Continue(()));
        }
        let (mut charged, mut flow) = (0, Continue(()));
        let pared = paring.write(|read, written| {
            if read - charged < STEP_BYTES {
                return Continue(());
            }
            self.note_progress(self.unread, written);
            flow = pacer(read - std::mem::replace(&mut charged, read));
            if self.is_wiped() { Break(()) } else { flow }
        })?;
        let mut state = self.tree.state.lock();
        let mut runs = self.tree.partition(self.plan.partition).runs.clone();
        if let Some(pared) = pared
            && let Some(at) = runs.iter().position(|run| Arc::ptr_eq(run, &pared.run))
        {
            state.replaced_bytes += self.tree.space_of(&pared.run);
            runs.splice(at..=at, pared.into_runs());
            self.tree.replace_partition(self.plan.partition, Partition::new(runs));
        }
        Ok(flow)
    }

    /// Merges the inputs and puts the result in their place.
    fn merge(&mut self, pacer: &mut Pacer<'_>) -> Result<ControlFlow<()>> {
        let (tree, inputs) = (self.tree, self.inputs.clone());
        let first_hash = crate::hashes_of(self.plan.partition, PARTITIONS).start;
        let most = inputs.len() - usize::from(self.plan.must_join);
        let most_growth = if self.is_short { 0 } else { self.plan.bytes / GROWTH_RATIO };
        let mut outputs = Outputs::new(tree, (&inputs, &self.older), most, most_growth)?;
        // A writer that is begun after a wipe would leave the old data in extents that are not stale.
        if self.is_wiped() {
            return Ok(Continue(()));
        }
        let slices = slices::cut(&inputs, first_hash, &tree.tuning);
        let (mut rest, mut wanted) = (&slices[..], 0);
        while let Some((own, later)) = rest.split_first() {
            let small = later.iter().take(wanted).take_while(|slice| slice.is_small).count();
            let (helpers, began) = (tree.helpers.take(small), Instant::now());
            let (others, later) = later.split_at(helpers.count);
            self.paused = Duration::ZERO;
            if let Break(flow) = self.merge_round(&inputs, (own, others), &mut outputs, pacer)? {
                return Ok(flow);
            }
            // More threads than the pacer keeps busy would only take cores from clients in bursts.
            let is_held_back = self.paused > began.elapsed() / 2;
            wanted =
                if is_held_back { helpers.count.saturating_sub(1) } else { 2 * helpers.count + 1 };
            rest = later;
        }
        self.install(outputs.finish()?);
        Ok(Continue(()))
    }

    /// Merges its `own` slice, while a helper merges each of the `others` that follow it. Breaks with
    /// what the job is to return, if that is to end early.
    fn merge_round(
        &mut self,
        inputs: &[Arc<Run>],
        (own, others): (&Slice, &[Slice]),
        outputs: &mut Outputs<'a>,
        pacer: &mut Pacer<'_>,
    ) -> Result<ControlFlow<ControlFlow<()>>> {
        let source = (inputs, &self.tree.hasher);
        std::thread::scope(|scope| {
            let start_helper = |slice| {
                let mut part = outputs.part();
                let help = move || {
                    let go_on = |_, _: &Outputs<'_>| Ok(Continue::<Infallible>(()));
                    let Continue(progress) =
                        Slice::merge(slice, source, &mut part, u64::MAX, go_on)?;
                    Ok::<_, Error>((part, progress))
                };
                std::thread::Builder::new().name("compact".into()).spawn_scoped(scope, help)
            };
            let helpers = others.iter().map(start_helper).collect::<Result<Vec<_>, _>>()?;
            let step = |progress, outputs: &Outputs<'_>| self.step(progress, outputs, pacer);
            match own.merge(source, outputs, STEP_BYTES, step)? {
                Continue(progress) => self.unpaid += progress.work,
                Break(flow) => return Ok(Break(flow)),
            }
            for helper in helpers {
                let (part, progress) = helper.join().expect("a merge's helper panicked")?;
                outputs.append(part)?;
                if let Break(flow) = self.step(progress, outputs, pacer)? {
                    return Ok(Break(flow));
                }
            }
            Ok(Continue(()))
        })
    }

    /// Asks the pacer, and now and then makes way for smaller merges. Breaks as a round does.
    fn step(
        &mut self,
        Progress { work, unread }: Progress,
        outputs: &Outputs<'_>,
        pacer: &mut Pacer<'_>,
    ) -> Result<ControlFlow<ControlFlow<()>>> {
        // Each slice starts a little before the end of the last.
        self.note_progress(unread.min(self.unread), outputs.bytes_written());
        self.steps += 1;
        let began = Instant::now();
        let is_stopped = pacer(work + std::mem::take(&mut self.unpaid)).is_break();
        self.paused += began.elapsed();
        if is_stopped || self.steps.is_multiple_of(STEPS_A_TURN) && self.make_way(pacer)?.is_break()
        {
            return Ok(Break(Break(())));
        }
        Ok(if self.is_wiped() { Break(Continue(())) } else { Continue(()) })
    }

    fn note_progress(&mut self, unread: u64, written: u64) {
        self.tree.unread_bytes.fetch_sub(self.unread - unread, Relaxed);
        self.tree.output_bytes.fetch_add(written - self.written, Relaxed);
        (self.unread, self.written) = (unread, written);
    }

    /// Does what would otherwise wait until this job's thread is free. A disk that is short has room
    /// for one compaction at a time.
    fn make_way(&self, pacer: &mut Pacer<'_>) -> Result<ControlFlow<()>> {
        let most_bytes = if self.is_short { 0 } else { self.unread / PREEMPTION_RATIO };
        while let Some(job) = Self::claim(self.tree, self.is_short, most_bytes) {
            if job.run(pacer)?.is_break() {
                return Ok(Break(()));
            }
        }
        self.tree.reclaim(true, self.is_short).map(Continue)
    }

    fn is_wiped(&self) -> bool {
        self.place_in(&self.tree.partition(self.plan.partition).runs).is_none()
    }

    /// Where the inputs start among the partition's `runs`, unless it has been wiped meanwhile.
    fn place_in(&self, runs: &[Arc<Run>]) -> Option<usize> {
        runs.iter().position(|run| Arc::ptr_eq(run, &self.inputs[0]))
    }

    /// Readers use the outputs at once. The manifest on disk may go on naming the inputs, which hold
    /// the same objects, so their space is free only after it has next been saved.
    fn install(&self, outputs: Vec<Arc<Run>>) {
        let mut state = self.tree.state.lock();
        let mut runs = self.tree.partition(self.plan.partition).runs.clone();
        if let Some(at) = self.place_in(&runs) {
            let is_whole = runs.len() == self.inputs.len();
            let replaced = runs.splice(at..at + self.inputs.len(), outputs);
            state.replaced_bytes += replaced.map(|run| self.tree.space_of(&run)).sum::<u64>();
            let partition = if is_whole { Partition::merged(runs) } else { Partition::new(runs) };
            self.tree.replace_partition(self.plan.partition, partition);
        }
    }
}

impl Drop for Job<'_> {
    fn drop(&mut self) {
        self.inputs.iter().for_each(|run| run.is_compacting.store(false, Relaxed));
        self.tree.unread_bytes.fetch_sub(self.unread, Relaxed);
        self.tree.output_bytes.fetch_sub(self.written, Relaxed);
    }
}
