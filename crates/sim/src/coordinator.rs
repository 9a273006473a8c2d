//! The coordinator: linearizable, but it may be away, and a swap that timed out may land long after.

use abreast_log::Epoch;
use abreast_replication::{Config, Input, Member};
use rand::Rng;

use crate::World;
use crate::driver::Step;
use crate::settings::ms;
use crate::world::Event;

#[derive(Debug)]
pub(crate) struct Coordinator {
    pub(crate) config: Config,
    pub(crate) down: bool,
}

impl Coordinator {
    pub(crate) fn remake(&mut self) {
        let Config { cluster, epoch, ref members, .. } = self.config;
        let names = || members.iter().map(|member| member.name);
        let members = names().map(|name| Member::new(name, String::new())).collect();
        let (epoch, sync_set) = (Epoch(epoch.0 + 1000), names().collect());
        self.config = Config { epoch, sync_set, ..Config::new(cluster, members) };
    }
}

impl World {
    pub(crate) fn ask_coordinator(&mut self, machine: usize, swap: Option<Config>) {
        if let Some(next) = swap.as_ref().filter(|next| next.sync_set != self.config().sync_set) {
            self.ambush_backups(next);
        }
        let cut_off = self.coordinator.down || self.network.coordinator_hidden & 1 << machine != 0;
        let times_out = self.schedule.is_some() && self.rng.random_bool(self.settings.timeouts);
        if !cut_off && !times_out {
            let waiting = Some((machine, self.machines[machine].run));
            return self.within(self.settings.coordinator, Event::Coordinator { waiting, swap });
        }
        self.within(ms(1000), self.for_process(machine, Step::Input(Input::CoordinatorFailed)));
        if swap.is_some() && self.rng.random() {
            self.within(ms(1500), Event::Coordinator { waiting: None, swap });
        }
    }

    pub(crate) fn reach_coordinator(
        &mut self,
        waiting: Option<(usize, u32)>,
        swap: Option<Config>,
    ) {
        let answer = match swap {
            Some(config) if config.version == self.config().version + 1 => {
                trace!(self, "coordinator: {config:?}");
                let before = std::mem::replace(&mut self.coordinator.config, config);
                self.counts.unknown_swaps += u64::from(waiting.is_none());
                if before.sync_set != self.config().sync_set {
                    self.ambush_leader();
                }
                Input::ConfigSwapped
            }
            _ => Input::ConfigRead(self.config().clone()),
        };
        if let Some((machine, run)) = waiting {
            self.within(self.settings.coordinator, Event::Step(machine, run, Step::Input(answer)));
        }
    }
}
