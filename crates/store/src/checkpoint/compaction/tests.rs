//! The real engine under the real governor, in simulated time.
//!
//! One thread compacts, and its pacer is the clock: each step takes the governor's delay or the
//! time of the work, whichever is longer. Checkpoints fall due at a steady rate meanwhile. Sizes and
//! times are both about a hundredth of those on a node of 12.5 GiB at 400,000 writes a second.

use std::sync::Arc;

use abreast_engine::{Backend, Key, Lsm, Tuning};
use abreast_vfs::sim::SimDisk;
use rand::prelude::*;

use super::*;
use crate::Bucket;
use crate::governor::Governor;

const MB: u64 = 1_000_000;
const LOG_RATE: u64 = 130 * MB;
/// The log between two checkpoints, and what a checkpoint writes of it.
const CHECKPOINT_BYTES: u64 = 8 * MB;
const WRITTEN_BYTES: u64 = 1_600_000;
const MEMBER_BYTES: usize = 400;
const CHECKPOINTS: u64 = 200;

/// Each partition has one growing collection, and one of them is hot.
#[derive(Clone, Copy, Debug)]
struct Load {
    hot_partition: usize,
    hot_percent: u64,
    /// The bytes a second that compaction can read when nothing holds it back.
    merge_rate: u64,
}

#[derive(Debug, Default)]
struct Outcome {
    most_runs: usize,
    /// The most that was merged while one checkpoint waited, and what was merged in all.
    longest_wait_bytes: u64,
    merged_bytes: u64,
    /// How often a further thread would have been called.
    calls_for_threads: u64,
}

struct Simulation<'a> {
    load: Load,
    engine: &'a dyn Engine,
    rng: StdRng,
    governor: Governor,
    bucket: Bucket,
    demand: Demand,
    now: Duration,
    checkpoints: u64,
    waited_bytes: u64,
    outcome: Outcome,
}

/// So that the governor already knows the log's rate.
const START: Duration = Duration::from_secs(1000);

fn log_bytes(time: Duration) -> u64 {
    (time.as_secs_f64() * LOG_RATE as f64) as u64
}

fn key_hash(key: &[u8]) -> u64 {
    u64::from(key[0]) << 59
}

impl Simulation<'_> {
    fn run(load: Load) -> Outcome {
        let tuning = Tuning {
            extent_bytes: 4096,
            training_bytes: usize::MAX,
            merge_threads: 1,
            ..Tuning::default()
        };
        let backend = Lsm::with_tuning(SimDisk::new(1).vfs(), tuning);
        let engine = backend.open("/store".as_ref(), Arc::new(key_hash)).unwrap();
        let (governor, bucket, demand, checkpoints, waited_bytes, outcome) = Default::default();
        let (engine, rng, now) = (&*engine, StdRng::seed_from_u64(1), START);
        let mut it = Simulation {
            load,
            engine,
            rng,
            governor,
            bucket,
            demand,
            now,
            checkpoints,
            waited_bytes,
            outcome,
        };
        while it.checkpoints < CHECKPOINTS {
            if !engine.compact(false, &mut |bytes| it.step(bytes)).unwrap() {
                assert!(!engine.stats().is_stalled, "checkpoints wait, and no merge is due");
                it.pass(Duration::from_millis(1));
            }
        }
        it.outcome
    }

    fn step(&mut self, bytes: u64) -> ControlFlow<()> {
        let backlog = backlog_of(&self.engine.stats(), CHECKPOINT_BYTES, false);
        let delay = self.governor.delay(self.now, &mut self.bucket, backlog, bytes);
        self.outcome.merged_bytes += bytes;
        self.demand.note_step(bytes, !delay.is_zero());
        self.outcome.calls_for_threads += u64::from(self.demand.take());
        if self.is_checkpoint_due() && self.engine.stats().is_stalled {
            self.waited_bytes += bytes;
            self.outcome.longest_wait_bytes =
                self.outcome.longest_wait_bytes.max(self.waited_bytes);
        }
        self.pass(delay + Duration::from_secs_f64(bytes as f64 / self.load.merge_rate as f64));
        if self.checkpoints < CHECKPOINTS {
            ControlFlow::Continue(())
        } else {
            ControlFlow::Break(())
        }
    }

    fn is_checkpoint_due(&self) -> bool {
        log_bytes(self.now - START) / CHECKPOINT_BYTES > self.checkpoints
    }

    fn pass(&mut self, time: Duration) {
        self.now += time;
        self.governor.note_log(self.now, log_bytes(self.now));
        while self.is_checkpoint_due() && !self.engine.stats().is_stalled {
            self.checkpoint();
            self.outcome.most_runs = self.outcome.most_runs.max(self.engine.stats().most_runs);
            (self.checkpoints, self.waited_bytes) = (self.checkpoints + 1, 0);
        }
    }

    fn checkpoint(&mut self) {
        let Load { hot_partition, hot_percent, .. } = self.load;
        let (ingest, partitions) =
            (self.engine.begin(Vec::new()).unwrap(), self.engine.partitions());
        let hot_bytes = WRITTEN_BYTES * hot_percent / 100;
        for partition in 0..partitions {
            let bytes = (WRITTEN_BYTES - hot_bytes) / partitions as u64
                + if partition == hot_partition { hot_bytes } else { 0 };
            let (name, mut value) = ([partition as u8], [0; MEMBER_BYTES]);
            let key = Key { hash: key_hash(&name), bytes: &name };
            let mut writer = ingest.writer(partition, false).unwrap();
            for member in 0..bytes / MEMBER_BYTES as u64 {
                self.rng.fill(&mut value);
                let field = (member << 32 | self.checkpoints).to_be_bytes();
                writer.put(key, &field, Some(&value)).unwrap();
            }
            writer.finish().unwrap();
        }
        ingest.commit().unwrap();
    }
}

/// A partition that is a little larger than the others once had the dearest merge, and never got its turn.
#[test]
fn merges_yield_only_to_checkpoints_that_hold_writers_back_and_only_while_they_have_time() {
    let yields = |slack_checkpoints, level, bottleneck| {
        let stats = Stats { slack_checkpoints, ..Stats::default() };
        let backpressure =
            Backpressure { level, bottleneck: Some(bottleneck), slows_replay: false };
        should_yield(backlog_of(&stats, CHECKPOINT_BYTES, false), backpressure)
    };
    assert!(yields(4, 0.6, Bottleneck::Checkpoints));
    assert!(!yields(0, 0.6, Bottleneck::Checkpoints));
    assert!(!yields(4, 0.4, Bottleneck::Checkpoints));
    assert!(!yields(4, 1.0, Bottleneck::Compaction) && !yields(4, 1.0, Bottleneck::DiskFull));
}

#[test]
fn no_partition_is_passed_over_while_the_governor_keeps_merges_waiting() {
    for (hot_partition, hot_percent) in [(31, 2), (0, 95)] {
        let outcome = Simulation::run(Load { hot_partition, hot_percent, merge_rate: 1000 * MB });
        assert!(outcome.most_runs <= 36 && outcome.longest_wait_bytes == 0, "{outcome:?}");
        assert_eq!(outcome.calls_for_threads, 0);
        assert!(outcome.merged_bytes < 2 * CHECKPOINTS * WRITTEN_BYTES, "{outcome:?}");
    }
}

/// Compaction has about half the speed that it needs, and nothing holds the writers back.
#[test]
fn in_overload_checkpoints_wait_a_little_each_and_none_for_a_long_merge() {
    for (hot_partition, hot_percent) in [(0, 20), (0, 95)] {
        let outcome = Simulation::run(Load { hot_partition, hot_percent, merge_rate: 25 * MB });
        assert!(outcome.most_runs < 60 && outcome.calls_for_threads > 20, "{outcome:?}");
        assert!((1..10 * WRITTEN_BYTES).contains(&outcome.longest_wait_bytes), "{outcome:?}");
        assert!(outcome.merged_bytes < 2 * CHECKPOINTS * WRITTEN_BYTES, "{outcome:?}");
    }
}
