//! Which machines share a zone, and what the cluster owes them for it.

use abreast_replication::Zone;

use crate::disk::Record;
use crate::world::Machine;
use crate::{Promise, Settings, World};

impl Settings {
    pub(crate) fn zone_of(&self, machine: usize) -> Option<u8> {
        self.zones.get(machine..=machine)?.parse().ok()
    }
}

impl Machine {
    fn zone(&self) -> Option<u8> {
        *self.zones.last()?
    }

    pub(crate) fn zone_name(&self) -> Option<Zone> {
        self.zone().map(|zone| zone.to_string().parse().expect("a digit is a name"))
    }
}

impl World {
    /// The machine, and all others in its zone.
    pub fn zone_around(&self, machine: usize) -> Vec<usize> {
        let zone = self.machines[machine].zone();
        let is_there = |other: &usize| zone.is_some() && self.machines[*other].zone() == zone;
        (0..self.machines.len()).filter(|other| *other == machine || is_there(other)).collect()
    }

    /// How many failure domains the voters are in.
    pub(crate) fn domains(&self) -> usize {
        self.config().placement.domains(self.config().voters().map(|member| member.name))
    }

    /// Whether the cluster has promised to survive the loss of all these machines' disks.
    pub(crate) fn may_lose_together(&self, zone: &[usize]) -> bool {
        let names = || zone.iter().map(|machine| self.machines[*machine].name);
        let placements = [self.config().placement.clone(), self.config().required_placement()];
        zone.iter().all(|machine| !self.machines[*machine].retired)
            && placements.iter().all(|placement| placement.domains(names()) == 1)
    }

    /// The `primary` acknowledges `record`. Machines that have moved get the benefit of the doubt.
    pub(crate) fn require_two_zones(&mut self, primary: usize, record: Record) {
        if self.config().placement.is_empty() {
            return;
        }
        let (copies, home) = (self.checker.copies[record.write], &self.machines[primary].zones);
        let mut holders = self.machines.iter().enumerate().filter(|(it, _)| copies & 1 << it != 0);
        let is_saved = !matches!(home[..], [Some(_)]) || holders.any(|(_, it)| it.zones != *home);
        let how = || format!("{} is durable only on {copies:#b}", record.id.position);
        self.checker.require(is_saved, Promise::TwoZones, how);
    }
}
