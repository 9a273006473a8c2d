//! What a driver measures for handovers. Here it follows from each machine's [`Defect`].

use std::time::Duration;

use abreast_replication::{BackupReadings, DiskTimes, Input, Probe, Readings};

use crate::driver::Step;
use crate::settings::ms;
use crate::{Defect, World};

impl World {
    fn has(&self, machine: usize, defect: Defect) -> bool {
        self.machines[machine].defect == Some(defect)
    }

    pub(crate) fn extra_sync_time(&self, machine: usize, is_probed: bool) -> Duration {
        let is_throttled =
            self.has(machine, Defect::ThrottledDisk) && (is_probed || self.has_lease(machine));
        if is_throttled || self.has(machine, Defect::SlowDisk) { ms(100) } else { Duration::ZERO }
    }

    fn sync_time(&self, machine: usize, is_probed: bool) -> Duration {
        self.settings.sync / 2 + self.extra_sync_time(machine, is_probed)
    }

    fn disk_times(&self, machine: usize) -> DiskTimes {
        let store = if self.has(machine, Defect::SlowStore) { ms(300) } else { ms(5) };
        DiskTimes { sync: Some(self.sync_time(machine, false)), store: [Some(store); 3] }
    }

    pub(crate) fn give_readings(&mut self, machine: usize) {
        if self.has(machine, Defect::JumpingClock) {
            self.process(machine).has_stepped = true;
        }
        if self.process(machine).lease.is_zero() {
            return;
        }
        let of_backup = |other: usize| {
            let leaves_log = self.now < self.machines[other].leaves_log_until;
            let has_room = !self.has(other, Defect::NearlyFull) && !leaves_log;
            let has_more_room = has_room && self.has(machine, Defect::NearlyFull);
            let (times, is_congested) = (self.disk_times(other), false);
            (
                self.machines[other].name,
                BackupReadings { times, is_congested, has_room, leaves_log, has_more_room },
            )
        };
        let readings = Readings {
            times: self.disk_times(machine),
            is_store_pressed: self.has(machine, Defect::SlowStore),
            are_calls_failing: self.has(machine, Defect::CalledBack),
            backups: (0..self.machines.len()).filter(|it| *it != machine).map(of_backup).collect(),
        };
        self.tell(machine, Input::Readings(readings));
    }

    pub(crate) fn probe(&mut self, machine: usize, probe: Probe) {
        let has_passed = match probe {
            Probe::Calls => self.has(machine, Defect::CalledBack),
            Probe::Disk(name, limit) => {
                let other = self.machines.iter().rposition(|machine| machine.name == name);
                other.is_some_and(|other| self.sync_time(other, true) <= limit)
            }
        };
        let answer = Step::Input(Input::Probed(probe, has_passed));
        self.after(ms(300), self.for_process(machine, answer));
    }
}
