//! Threads that read while the log is replayed.
//!
//! Two runs on a shared machine differ by more than readers cost. So readers can come and go every
//! few milliseconds, and replay's rate with them is compared with its rate in between.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use abreast_commands::{Args, Command, Context};
use abreast_resp::{Protocol, Reply};
use abreast_store::{IoMode, Store};

use crate::workload::Workload;

const TURN: Duration = Duration::from_millis(10);

pub(super) struct Readers<'a> {
    /// What is read in each turn, round and round.
    turns: Vec<Option<&'a Store>>,
    started: Instant,
    stopped: AtomicBool,
}

impl<'a> Readers<'a> {
    pub(super) fn new(turns: Vec<Option<&'a Store>>) -> Self {
        Self { turns, started: Instant::now(), stopped: false.into() }
    }

    fn turn_at(&self, time: Instant) -> usize {
        (time - self.started).div_duration_f64(TURN) as usize % self.turns.len()
    }

    /// Runs the workload's reads, each on its own snapshot, until it is stopped. Returns how many.
    pub(super) fn read(&self, mut workload: Workload) -> u64 {
        let (mut reads, mut out) = (0, Vec::new());
        while !self.is_stopped() {
            let Some(store) = self.turns[self.turn_at(Instant::now())] else {
                std::thread::sleep(TURN / 50);
                continue;
            };
            let (read, mut snapshot) = (workload.next_read(0), store.snapshot(IoMode::Blocking));
            let mut answered = true;
            read.commands(workload.data(), &mut |args: &[&[u8]]| {
                let command = Command::find(args[0]).expect("the workload's commands exist");
                let reply = &mut Reply::new(&mut out, Protocol::Resp2);
                answered &=
                    command.run(&mut snapshot, &Args::new(args, &Context::PUBLIC), reply).is_ok();
            });
            reads += u64::from(answered);
            out.clear();
        }
        reads
    }

    pub(super) fn stop(&self) {
        self.stopped.store(true, Ordering::Relaxed);
    }

    pub(super) fn is_stopped(&self) -> bool {
        self.stopped.load(Ordering::Relaxed)
    }

    /// Replay's rate in each turn after the first, as a percentage of its rate in the first.
    pub(super) fn rates_kept(&self, readable: &[Instant]) -> Vec<u64> {
        let mut batches = vec![0; self.turns.len()];
        readable.iter().for_each(|time| batches[self.turn_at(*time)] += 1);
        batches[1..].iter().map(|count| count * 100 / batches[0].max(1)).collect()
    }
}
