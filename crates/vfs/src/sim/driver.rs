//! Crash-consistency testing by exhaustion: one run for each operation at which a fault can strike.

use std::sync::Arc;

use super::{Fault, Restart, SimDisk};
use crate::Vfs;

/// How a workload or a recovery ended. An error is right only after an injected fault. Wrong data
/// is never right, and is reported by a panic.
pub type Outcome = Result<(), Box<dyn std::error::Error>>;

const THREADS: usize = 4;
const RESTARTS: [Restart; 4] = [
    Restart::Kill,
    Restart::PowerLoss { survival: 0.0 },
    Restart::PowerLoss { survival: 0.5 },
    Restart::PowerLoss { survival: 0.9 },
];
const FINAL_POWER_LOSSES: [Restart; 3] = [
    Restart::PowerLoss { survival: 0.0 },
    Restart::PowerLoss { survival: 0.3 },
    Restart::PowerLoss { survival: 0.6 },
];

/// Runs `test` for the first `count` seeds, several at once, and prints the sum of the recoveries
/// that it returns. For a longer search, set `ABREAST_CRASH_SEEDS` to a larger count.
pub fn for_each_seed(count: u64, test: impl Fn(u64) -> u64 + Sync) {
    // Off by default, to keep the tests short. Set it after a change to what is synced: 40 seeds
    // tried 13.5 million recoveries. How many more bugs that finds was not measured. See
    // journal/decisions/crash-tests.md.
    let asked = std::env::var("ABREAST_CRASH_SEEDS").map(|count| count.parse().expect("a number"));
    let (count, test) = (asked.unwrap_or(count), &test);
    let recoveries: u64 = std::thread::scope(|scope| {
        let share = move |first| (first..count).step_by(THREADS).map(test).sum::<u64>();
        let threads: Vec<_> = (0..THREADS as u64).map(|n| scope.spawn(move || share(n))).collect();
        threads.into_iter().map(|thread| thread.join().expect("every seed passes")).sum()
    });
    println!("{recoveries} recoveries with {count} seeds");
}

/// Runs `workload` on an empty disk, once for each [`Fault`] at each of its operations and once to
/// its end, and follows each run with [`crash_during_recovery`]. Returns the number of recoveries.
///
/// The *model* says which states are right after a crash. The workload keeps it up to date: before
/// a step it admits the step's result, and once the step is confirmed it rules out what came before.
/// It should do the same on every run, and return at the first error.
pub fn crash_at_every_operation<M: Clone + Sync>(
    seed: u64,
    model: &M,
    workload: impl Fn(&Arc<dyn Vfs>, &mut M) -> Outcome + Sync,
    recover: impl Fn(&Arc<dyn Vfs>, &mut M) -> Outcome + Sync,
) -> u64 {
    let recoveries_from = |fault| {
        let _context = Context(format!("with seed {seed}"));
        let mut recoveries = 0;
        at_every_operation(
            fault,
            || SimDisk::new(seed),
            model,
            &workload,
            |disk, model| {
                recoveries += crash_during_recovery(disk, model, &recover);
            },
        );
        recoveries
    };
    std::thread::scope(|scope| {
        let faults = [Fault::Crash, Fault::Error, Fault::Full];
        let threads = faults.map(|fault| scope.spawn(move || recoveries_from(fault)));
        let results = threads.into_iter().map(|thread| thread.join());
        results.map(|result| result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))).sum()
    })
}

/// Restarts `disk` after a kill and after several power losses, and crashes `recover` at each of
/// its operations. Then the power fails, and `recover` must succeed. Returns the number of
/// recoveries.
///
/// `recover` asserts that the model admits what it finds. If the program would act on that, it
/// narrows the model to it. It should also do a little work, to show that the program can go on.
pub fn crash_during_recovery<M: Clone>(
    disk: &SimDisk,
    model: &M,
    recover: impl Fn(&Arc<dyn Vfs>, &mut M) -> Outcome,
) -> u64 {
    let mut recoveries = 0;
    for restart in RESTARTS {
        let _context = Context(format!("after {restart:?}"));
        let found = disk.restart(restart);
        let copy = || found.restart(Restart::Kill);
        at_every_operation(Fault::Crash, copy, model, &recover, |disk, model| {
            for power_loss in FINAL_POWER_LOSSES {
                let _context = Context(format!("after {power_loss:?}"));
                let outcome = recover(&disk.restart(power_loss).vfs(), &mut model.clone());
                outcome.expect("recovery succeeds on a disk with no fault");
            }
            recoveries += 1 + FINAL_POWER_LOSSES.len() as u64;
        });
    }
    recoveries
}

/// Runs `work` with `fault` at its first operation, then at its second, and so on until it ends
/// before the fault strikes. `follow_up` gets what each run leaves.
fn at_every_operation<M: Clone>(
    fault: Fault,
    new_disk: impl Fn() -> SimDisk,
    model: &M,
    work: impl Fn(&Arc<dyn Vfs>, &mut M) -> Outcome,
    mut follow_up: impl FnMut(&SimDisk, &M),
) {
    for index in 0.. {
        let _context = Context(format!("with {fault:?} planned for operation {index}"));
        let (disk, mut model) = (new_disk(), model.clone());
        disk.inject(fault, index);
        let outcome = work(&disk.vfs(), &mut model);
        let Some(operation) = disk.struck() else {
            outcome.expect("it succeeds on a disk with no fault");
            return follow_up(&disk, &model);
        };
        let _context = Context(format!("which struck: {operation}"));
        follow_up(&disk, &model);
    }
}

/// A step on the way to a failure. A panic prints those that it unwinds through, the latest first.
struct Context(String);

impl Drop for Context {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("  {}", self.0);
        }
    }
}
