//! Current reads, which wait on a backup as a real driver has them wait.

use std::time::Duration;

use abreast_log::Position;
use abreast_replication::{Input, Time};

use crate::World;
use crate::checker::Expectation;
use crate::driver::Step;

#[derive(Debug, Default)]
pub(crate) struct CurrentReads {
    /// When each came, by the node's clock and in truth, and what it must see.
    waiting: Vec<(Time, Duration, Expectation)>,
    /// Each [`Vouched`](abreast_replication::Output::Vouched) that is not readable yet.
    answers: Vec<(Time, Position)>,
    /// When the latest of any was asked for.
    answered: Time,
}

impl CurrentReads {
    pub(crate) fn vouch(&mut self, as_of: Time, position: Position) {
        self.answered = self.answered.max(as_of);
        self.answers.push((as_of, position));
    }

    fn unanswered(&self) -> Option<Time> {
        self.waiting.last().map(|(arrival, ..)| *arrival).filter(|it| *it >= self.answered)
    }
}

impl World {
    pub(crate) fn begin_current_read(&mut self, machine: usize, expectation: Expectation) {
        let (clock, now) = (self.clock(machine), self.now);
        let reads = &mut self.process(machine).current_reads;
        let is_first = reads.unanswered().is_none();
        reads.waiting.push((clock, now, expectation));
        if is_first {
            self.after(Duration::from_micros(1), self.for_process(machine, Step::Ask));
        }
    }

    pub(crate) fn ask_for_reads(&mut self, machine: usize) {
        if let Some(arrival) = self.process(machine).current_reads.unanswered() {
            self.tell(machine, Input::ReadWaits(arrival));
        }
    }

    /// Serves those that are current by now, or refuses all if the node is stale.
    pub(crate) fn serve_current_reads(&mut self, machine: usize) {
        if !self.settings.has_current_reads || self.machines[machine].process.is_none() {
            return;
        }
        let (is_primary, is_fresh) = (self.has_lease(machine), self.is_fresh(machine));
        let process = self.process(machine);
        let (state, reads) = (process.store, &mut process.current_reads);
        let reached = reads.answers.extract_if(.., |(_, position)| *position <= state.id.position);
        let as_of = reached.map(|(as_of, _)| as_of).max().unwrap_or_default();
        if !is_primary && !is_fresh {
            return reads.waiting.clear();
        }
        let due = reads.waiting.extract_if(.., |(arrival, ..)| is_primary || *arrival < as_of);
        for (_, came, expectation) in Vec::from_iter(due) {
            self.show(machine, true, expectation);
            self.counts.current_reads += 1;
            self.counts.current_waits += (self.now - came).as_micros() as u64;
        }
    }
}
