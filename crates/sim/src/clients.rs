//! Clients. They try every node, whatever they have been told, and the node's driver decides.

use std::time::Duration;

use abreast_replication::Time;
use rand::Rng;

use crate::checker::Expectation;
use crate::driver::Step;
use crate::settings::ms;
use crate::world::Event;
use crate::{Defect, World};

/// Two seconds, less a margin for the clock's rate.
const MAX_LAG: Duration = ms(1850);

impl World {
    pub(crate) fn send_requests(&mut self) {
        let expectation = self.checker.expectation(self.now);
        for machine in 0..self.machines.len() {
            let run = self.machines[machine].run;
            self.step(machine, run, Step::Read(expectation));
            for _ in 0..self.rng.random_range(0..3) {
                self.step(machine, run, Step::Write);
            }
        }
        self.within(self.settings.clients, Event::Clients);
    }

    pub(crate) fn serve_write(&mut self, machine: usize) {
        let is_refused = self.machines[machine].defect == Some(Defect::HungStore)
            || self.process(machine).node.refuses_writes();
        if self.has_lease(machine) && !self.idle && !is_refused {
            self.append(machine);
        }
    }

    pub(crate) fn serve_read(&mut self, machine: usize, expectation: Expectation) {
        let primary = self.has_lease(machine);
        if primary || self.is_fresh(machine) {
            self.show(machine, primary, expectation);
            self.counts.reads += 1;
        } else if self.fresh_as_of(machine).is_some() {
            self.counts.stale_refusals += 1;
        }
        if self.settings.has_current_reads && !primary {
            self.begin_current_read(machine, expectation);
        }
    }

    fn fresh_as_of(&mut self, machine: usize) -> Option<Time> {
        let process = self.process(machine);
        process.fresh.filter(|_| !process.has_stepped)
    }

    pub(crate) fn is_fresh(&mut self, machine: usize) -> bool {
        self.fresh_as_of(machine).is_some_and(|as_of| self.clock(machine) < as_of + MAX_LAG)
    }

    /// Answers a read with what the machine's store has.
    pub(crate) fn show(&mut self, machine: usize, is_linearizable: bool, expectation: Expectation) {
        let state = self.process(machine).store;
        let shown = std::mem::replace(&mut self.machines[machine].shown, state.id.position);
        self.checker.read(state, is_linearizable, shown, expectation);
    }
}
