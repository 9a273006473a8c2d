//! Draws faults at random.
//!
//! Each seed turns off about half the kinds of fault and weighs the rest unevenly, because a bug
//! that needs three faults of one kind hides in a run that has a little of everything. Faults
//! favour the leader, and some lie in wait for the moments when it has just changed something.
//!
//! One limit is the design's own: two copies survive the loss of one disk at a time, or of one
//! zone. So no disk is lost until the nodes that lost the last are trusted again.

use std::time::Duration;

use abreast_replication::{Command, Config, Report, StoreHealth};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::settings::ms;
use crate::world::{Event, Machine};
use crate::{Defect, Fault, Loss, Violation, World, name_of};

/// With spares for new members and twins.
const MAX_MACHINES: usize = 8;

#[derive(Debug)]
pub(crate) struct Schedule {
    /// Each kind as often as its weight.
    kinds: Vec<Kind>,
    /// The longest time between two faults, and the longest that one lasts.
    gap: Duration,
    span: Duration,
    /// The chance of a fault just as a leader begins, or changes the sync set.
    ambush: f64,
    /// The machines that last lost their disks.
    victims: Vec<usize>,
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    Crash,
    Blackout,
    LoseDisk,
    Twin,
    Corrupt,
    Pause,
    StickDisk,
    FailSync,
    HoldStreams,
    BreakConnections,
    Partition,
    Relocate,
    Outage,
    Switchover,
    ChangeMembers,
    LoseZone,
    CutOffZone,
    ChangeZone,
}

impl World {
    /// From now on, faults are drawn at random and messages are unreliable.
    pub(crate) fn begin_faults(&mut self) {
        use Kind::*;
        let all = [
            Crash,
            Blackout,
            LoseDisk,
            Twin,
            Corrupt,
            Pause,
            StickDisk,
            FailSync,
            HoldStreams,
            BreakConnections,
            Partition,
            Relocate,
            Outage,
            Switchover,
            ChangeMembers,
        ];
        let mut kinds = vec![Crash];
        kinds.extend(std::iter::repeat_n(ChangeMembers, self.settings.readers));
        let zonal = [LoseZone, LoseZone, CutOffZone, ChangeZone];
        let has_zones = !self.settings.zones.is_empty();
        for kind in all.into_iter().chain(zonal.into_iter().filter(|_| has_zones)) {
            kinds.extend(std::iter::repeat_n(kind, self.pick(&[0, 0, 0, 1, 2, 6])));
        }
        let (gap, span) = (self.pick(&[400, 1200, 3000]), self.pick(&[300, 1500, 5000]));
        let ambush = self.pick(&[0.0, 0.1, 0.4]);
        self.schedule =
            Some(Schedule { kinds, gap: ms(gap), span: ms(span), ambush, victims: Vec::new() });
        self.after(Duration::ZERO, Event::DrawFault);
    }

    /// Draws no more faults, and ends those that last.
    pub(crate) fn end_faults(&mut self) {
        self.schedule = None;
        self.inject(Fault::Heal);
        self.inject(Fault::CoordinatorDown(false));
        for machine in 0..self.machines.len() {
            self.inject(Fault::Start(machine));
            self.inject(Fault::Resume(machine));
            self.inject(Fault::Condemn(machine));
        }
    }

    /// Leaves a fault on the primary of a whole cluster, and demands progress from the rest. Then
    /// other faults join it, and at last all are mended, to show that nothing was lost.
    pub(crate) fn outlast_a_defect(&mut self) -> Result<(), Violation> {
        use Fault::*;
        if self.domains() < 3 || !self.rng.random_bool(0.15) {
            return Ok(());
        }
        // Faults that were drawn earlier have yet to end.
        self.run_for(ms(10_000))?;
        self.run_until_whole()?;
        let Some(machine) = self.primary().filter(|_| self.domains() >= 3) else {
            return Ok(());
        };
        if self.rng.random() {
            self.inject(HideCoordinator(1 << machine));
        }
        let defect = self.pick(&[Defect::CannotCall, Defect::HungStore, Defect::FitfulDisk]);
        self.inject(Impair(machine, Some(defect)));
        if defect == Defect::CannotCall {
            self.break_streams(machine);
        }
        self.run_until_steady()?;

        if let Some(next) = self.primary() {
            let defect = self.pick(&[Defect::CannotCall, Defect::HungStore, Defect::FarBehind]);
            self.inject(Impair(next, Some(defect)));
            self.break_streams(next);
        }
        self.begin_faults();
        for _ in 0..4 {
            let is_full = self.rng.random_bool(0.25);
            self.inject(CoordinatorFull(is_full));
            self.run_for(ms(3000))?;
        }
        self.inject(CoordinatorFull(false));
        (0..self.machines.len()).for_each(|machine| self.inject(Impair(machine, None)));
        self.mend()
    }

    /// The same for one node's link, which becomes slow at once or by degrees. Another node may die
    /// meanwhile, if that leaves two to go on.
    pub(crate) fn outlast_a_slow_link(&mut self) -> Result<(), Violation> {
        if self.domains() < 3 || !self.rng.random_bool(0.1) {
            return Ok(());
        }
        self.run_for(ms(10_000))?;
        self.run_until_whole()?;
        let members = self.members();
        let Some(primary) = self.primary().filter(|_| self.domains() >= 3) else { return Ok(()) };
        let anyone = self.pick(&members);
        let slow = self.pick(&[primary, anyone, anyone]);
        if self.rng.random_bool(0.3) {
            self.inject(Fault::HideCoordinator(1 << slow));
        }
        let delay = ms(200) + self.up_to(ms(1800));
        let (to, from) = self.pick(&[(1, 0), (0, 1), (1, 1)]);
        let (steps, pace) = (self.pick(&[1, 4, 20]), self.pick(&[ms(100), ms(500)]));
        for step in 1..=steps {
            let delay = delay * step / steps;
            self.after(pace * step, Event::Fault(Fault::SlowLink(slow, delay * to, delay * from)));
        }
        let span = self.up_to(pace * steps + ms(4000));
        self.run_for(span)?;
        if self.domains() >= 4 && self.rng.random() {
            self.inject(Fault::Kill(primary));
        }
        self.run_until_steady()?;

        self.begin_faults();
        self.run_for(ms(8000))?;
        self.inject(Fault::SlowLink(slow, Duration::ZERO, Duration::ZERO));
        self.mend()
    }

    /// A backup's disk hangs, and the primary is lost before it can drop that node, which may or may
    /// not have the best log. Other faults join in while the elections go on.
    pub(crate) fn outlast_a_hung_backup(&mut self) -> Result<(), Violation> {
        use Fault::*;
        if self.domains() < 4 || !self.rng.random_bool(0.1) {
            return Ok(());
        }
        self.run_for(ms(10_000))?;
        self.run_until_whole()?;
        let Some(primary) = self.primary() else { return Ok(()) };
        let mut backups = self.members();
        backups.retain(|machine| *machine != primary);
        self.inject(CoordinatorDown(true));
        for &backup in &backups {
            let (delay, span) = (self.up_to(ms(600)), self.up_to(ms(3000)));
            self.after(delay, Event::Fault(HoldStreams(backup, span)));
            self.after(ms(700), Event::Fault(BreakConnections(backup)));
        }
        let (hung, delay, span) = (self.pick(&backups), self.up_to(ms(600)), self.up_to(ms(9000)));
        self.after(delay, Event::Fault(StickDisk(hung, ms(3000) + span)));
        self.run_for(ms(600))?;
        let loss = if self.rng.random() { PowerCut(primary) } else { Isolate(1 << primary) };
        self.inject(loss);
        let (outage, calm) = (self.up_to(ms(4000)), self.up_to(ms(2000)));
        self.run_for(outage)?;
        self.inject(CoordinatorDown(false));
        self.run_for(calm)?;

        self.begin_faults();
        self.run_for(ms(5000))?;
        self.mend()
    }

    /// The machines of the members.
    fn members(&self) -> Vec<usize> {
        let is_member = |&machine: &usize| {
            let Machine { name, retired, .. } = self.machines[machine];
            !retired && self.config().member(name).is_some()
        };
        (0..self.machines.len()).filter(is_member).collect()
    }

    pub(crate) fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.rng).expect("there is a choice").clone()
    }

    /// The machine that was last given an epoch.
    fn leader(&self) -> Option<usize> {
        self.machines.iter().rposition(|machine| Some(machine.name) == self.config().leader)
    }

    pub(crate) fn ambush_leader(&mut self) {
        let Some(Schedule { ambush, span, .. }) = self.schedule else { return };
        if let Some(leader) = self.leader().filter(|_| self.rng.random_bool(ambush)) {
            let soon = self.pick(&[ms(1), ms(30), ms(300)]);
            let (delay, span) = (self.up_to(soon), self.up_to(span));
            self.after(delay, Event::Fault(Fault::PowerCut(leader)));
            self.after(delay + span, Event::Fault(Fault::Start(leader)));
        }
    }

    /// Holds up the log on its way to the sync set that is about to be.
    pub(crate) fn ambush_backups(&mut self, next: &Config) {
        let Some(Schedule { ambush, span, .. }) = self.schedule else { return };
        if self.rng.random_bool(ambush) {
            for machine in 0..self.machines.len() {
                if next.sync_set.contains(&self.machines[machine].name) {
                    self.inject(Fault::HoldStreams(machine, span));
                }
            }
        }
    }

    pub(crate) fn draw_fault(&mut self) {
        let Some(Schedule { ref kinds, gap, span, .. }) = self.schedule else { return };
        let kind = *kinds.choose(&mut self.rng).expect("there are always crashes");
        let anyone = self.rng.random_range(0..self.machines.len());
        let machine = self.leader().filter(|_| self.rng.random_bool(0.3)).unwrap_or(anyone);
        let span = self.up_to(span);
        self.strike(kind, machine, span);
        // Beside some others, without a draw that would change the rest of the seed's faults.
        if matches!(kind, Kind::Corrupt) && span.as_micros().is_multiple_of(2) {
            let next = (machine + 1) % self.machines.len();
            self.for_a_while(Fault::OfferCopy(next), span, Fault::OfferCopy(next));
        }
        if self.rng.random_bool(0.5) {
            let copied = self.rng.random_range(0..self.machines.len());
            self.inject(Fault::CopyDisk(copied));
        }
        self.within(gap, Event::DrawFault);
    }

    fn for_a_while(&mut self, fault: Fault, span: Duration, end: Fault) {
        self.inject(fault);
        self.after(span, Event::Fault(end));
    }

    fn strike(&mut self, kind: Kind, machine: usize, span: Duration) {
        let start = Fault::Start(machine);
        match kind {
            Kind::Crash if self.rng.random() => self.for_a_while(Fault::Kill(machine), span, start),
            Kind::Crash => self.for_a_while(Fault::PowerCut(machine), span, start),
            Kind::Blackout => {
                for machine in 0..self.machines.len() {
                    let span = self.up_to(span);
                    self.for_a_while(Fault::PowerCut(machine), span, Fault::Start(machine));
                }
            }
            Kind::LoseDisk | Kind::Twin | Kind::Corrupt => self.strike_disk(kind, machine, span),
            // Half of them, chosen without a draw that would change the rest of the seed's faults.
            Kind::Pause if span.as_micros().is_multiple_of(2) => {
                self.for_a_while(Fault::Freeze(machine), span, Fault::Resume(machine));
            }
            Kind::Pause => self.for_a_while(Fault::Pause(machine), span, Fault::Resume(machine)),
            Kind::StickDisk => self.inject(Fault::StickDisk(machine, span * 2)),
            Kind::FailSync => self.inject(Fault::FailSync(machine)),
            Kind::HoldStreams if span.as_micros().is_multiple_of(2) => {
                self.inject(Fault::LeaveLog(machine, span));
            }
            Kind::HoldStreams => self.inject(Fault::HoldStreams(machine, span)),
            Kind::BreakConnections => self.inject(Fault::BreakConnections(machine)),
            Kind::Partition => self.partition(machine, span),
            Kind::Relocate => self.relocate(machine, span),
            Kind::Outage => {
                self.for_a_while(Fault::CoordinatorDown(true), span, Fault::CoordinatorDown(false));
            }
            Kind::Switchover => {
                let to = self.rng.random::<bool>().then_some(self.machines[machine].name);
                self.command_leader(Command::Switchover { to });
            }
            Kind::ChangeMembers => self.change_members(machine),
            Kind::LoseZone => self.lose_zone(machine, span),
            Kind::CutOffZone => {
                let side = self.zone_around(machine).iter().map(|machine| 1 << machine).sum();
                if self.rng.random() {
                    self.inject(Fault::HideCoordinator(side));
                }
                self.for_a_while(Fault::Isolate(side), span * 2, Fault::Heal);
            }
            Kind::ChangeZone if self.are_victims_mended() => {
                self.draw_zone(machine);
                self.for_a_while(Fault::Kill(machine), span, start);
            }
            Kind::ChangeZone => {}
        }
    }

    fn draw_zone(&mut self, machine: usize) {
        let zone = self.pick(&[None, Some(1), Some(1), Some(2), Some(2), Some(3)]);
        self.inject(Fault::Place(machine, zone));
    }

    fn lose_zone(&mut self, machine: usize, span: Duration) {
        let zone = self.zone_around(machine);
        let may_lose_disks = self.are_victims_mended() && self.may_lose_together(&zone);
        let loss =
            self.pick(&[None, Some(Loss::Empty), Some(Loss::Old)]).filter(|_| may_lose_disks);
        let is_silent = self.rng.random();
        for &machine in &zone {
            let fault = match loss {
                Some(loss) => Fault::LoseDisk(machine, loss),
                None if is_silent => Fault::PowerCut(machine),
                None => Fault::Kill(machine),
            };
            let span = span + self.up_to(span);
            self.for_a_while(fault, span, Fault::Start(machine));
        }
        if let Some(schedule) = self.schedule.as_mut().filter(|_| loss.is_some()) {
            schedule.victims = zone;
        }
    }

    fn report_of(&self, machine: usize) -> Option<Report> {
        let status = self.status(machine)?;
        status.members.iter().find(|member| member.name == status.name)?.report
    }

    fn are_victims_mended(&self) -> bool {
        let is_mended = |report: Report| report.trusted && report.store == StoreHealth::Sound;
        let mut victims = self.schedule.iter().flat_map(|schedule| &schedule.victims);
        victims.all(|victim| self.report_of(*victim).is_some_and(is_mended))
    }

    fn strike_disk(&mut self, kind: Kind, machine: usize, span: Duration) {
        if self.machines[machine].retired || !self.are_victims_mended() {
            return;
        }
        // A twin of a process that has yet to announce itself might turn out to be the earlier.
        let can_twin = self.report_of(machine).is_some() && self.machines.len() < MAX_MACHINES;
        let mut victim = machine;
        match kind {
            Kind::Twin if can_twin => {
                victim = self.machines.len();
                self.inject(Fault::Twin(machine));
            }
            Kind::Corrupt => {
                self.for_a_while(Fault::Corrupt(machine), span, Fault::Condemn(machine))
            }
            _ => {
                let loss = self.pick(&[Loss::Empty, Loss::Old, Loss::Old, Loss::Damaged]);
                // Drawn from the span, so that a seed's other faults stay as they were.
                let loss = match (loss, span.as_micros() % 3) {
                    (Loss::Empty | Loss::Damaged, 0) => Loss::Store,
                    (Loss::Damaged, _) if self.has_holes => {
                        Loss::Holes { parity: span.as_micros() as u64 % 2, spared: 1 }
                    }
                    (Loss::Old, 0) if span.as_micros().is_multiple_of(2) => Loss::Forgotten,
                    _ => loss,
                };
                self.has_damaged_a_log |= matches!(loss, Loss::Damaged);
                self.for_a_while(Fault::LoseDisk(machine, loss), span, Fault::Start(machine));
            }
        }
        if let Some(schedule) = &mut self.schedule {
            schedule.victims = vec![victim];
        }
    }

    fn partition(&mut self, machine: usize, span: Duration) {
        let others = if self.rng.random() { self.rng.random() } else { 0 };
        let side = 1 << machine | others;
        let fault = match self.rng.random_range(0..6) {
            0 => Fault::CutOneWay(side, !side),
            1 => Fault::CutOneWay(!side, side),
            2 => Fault::CutOneWay(1 << machine, self.rng.random()),
            _ => Fault::Isolate(side),
        };
        if self.rng.random() {
            self.inject(Fault::HideCoordinator(side));
        }
        self.for_a_while(fault, span, Fault::Heal);
    }

    /// The machine restarts on the far side of the partition that there is, or of a new one.
    fn relocate(&mut self, machine: usize, span: Duration) {
        let side = self.network.coordinator_hidden ^ 1 << machine;
        if side != 1 << machine {
            let soon = self.up_to(ms(100));
            self.for_a_while(Fault::PowerCut(machine), soon, Fault::Start(machine));
        }
        self.inject(Fault::Heal);
        self.inject(Fault::HideCoordinator(side));
        self.for_a_while(Fault::Isolate(side), span * 2, Fault::Heal);
    }

    fn command_leader(&mut self, command: Command) {
        if let Some(leader) = self.leader() {
            self.inject(Fault::Command(leader, command));
        }
    }

    pub(crate) fn change_role(&mut self, machine: usize) {
        let name = self.machines[machine].name;
        self.command_leader(match self.config().is_reader(name) {
            true => Command::MakeVoter { name },
            false => Command::MakeReader { name },
        });
    }

    fn change_members(&mut self, machine: usize) {
        let mut name = self.machines[machine].name;
        if self.settings.readers > 0 && self.rng.random_bool(0.7) {
            return self.change_role(machine);
        }
        if self.config().member(name).is_some() {
            if self.rng.random_bool(0.6) || self.machines.len() == MAX_MACHINES {
                return self.command_leader(Command::RemoveMember { name });
            }
            name = name_of(self.machines.len());
            let added = self.add_machine(name);
            if !self.settings.zones.is_empty() {
                self.draw_zone(added);
            }
        }
        self.command_leader(Command::AddMember { name, peer_address: String::new() });
    }
}
