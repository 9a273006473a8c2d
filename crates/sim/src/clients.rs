//! Clients. They try every node, whatever they have been told, and the node's driver decides.

use std::time::Duration;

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
        let (clock, primary) = (self.clock(machine), self.has_lease(machine));
        let process = self.process(machine);
        let (state, fresh) = (process.store, process.fresh.filter(|_| !process.has_stepped));
        if primary || fresh.is_some_and(|as_of| clock < as_of + MAX_LAG) {
            let shown = std::mem::replace(&mut self.machines[machine].shown, state.id.position);
            self.checker.read(state, primary, shown, expectation);
            self.counts.reads += 1;
        } else if fresh.is_some() {
            self.counts.stale_refusals += 1;
        }
    }
}
