//! Random runs at the edge of the fault model: any nodes are down or cut off, and up to two memories
//! forget. A memory is a disk, or the coordinator. The cluster may stop, and must break no other promise.

use abreast_replication::Command;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::Fault::*;
use crate::settings::ms;
use crate::world::Machine;
use crate::{Loss, Settings, Violation, World, name_of};

impl Settings {
    /// Kind surroundings, so that much happens between two faults.
    pub(crate) fn draw_forgetful(rng: &mut impl Rng) -> Self {
        let zones =
            *["--", "---", "---", "----", "1123", "11223"].choose(rng).expect("there is one");
        Self { members: zones.len(), zones, tick: ms(50), clients: ms(300), ..Self::default() }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Memory {
    Disk(usize),
    Coordinator,
}

impl World {
    /// Copies every memory, lets the cluster go on, and then puts some back.
    pub(crate) fn forget(&mut self) -> Result<(), Violation> {
        let out = &mut 0;
        // The copies may be from before the first election.
        if self.rng.random_bool(0.85) {
            self.run_until_whole()?;
            (0..self.rng.random_range(0..2)).try_for_each(|_| self.shuffle(out))?;
        }
        (0..self.machines.len()).map(CopyDisk).chain([CopyValue]).for_each(|it| self.inject(it));
        for _ in 0..self.rng.random_range(1..3) {
            self.shuffle(out)?;
            if self.rng.random_bool(0.2) {
                self.add_a_member()?;
            }
        }
        let (memories, mut is_put_back) = (self.draw_memories(), false);
        for memory in &memories {
            if let Memory::Disk(machine) = *memory {
                let loss = self.pick(&[Loss::Old, Loss::Old, Loss::Empty]);
                is_put_back |= matches!(loss, Loss::Old);
                self.inject(LoseDisk(machine, loss));
            }
        }
        if memories.contains(&Memory::Coordinator) {
            is_put_back |= self.lose_value(*out)?;
        }
        for _ in 0..3 {
            self.shuffle(out)?;
            self.answer(is_put_back)?;
        }
        Ok(())
    }

    /// The coordinator forgets while the machines that are `out` do not hear of it. Says whether it
    /// was put back with no sign of that.
    fn lose_value(&mut self, out: u32) -> Result<bool, Violation> {
        for machine in 0..self.machines.len() {
            if out >> machine & 1 == 0 && self.rng.random_bool(0.7) {
                self.inject(PowerCut(machine));
            }
        }
        // The fault model assumes that this takes it out of service for over 5 s.
        self.inject(CoordinatorDown(true));
        self.run_for(ms(5500))?;
        let fault = self.pick(&[RestoreValue, RestoreValue, RestoreValue, RestoreSnapshot]);
        let is_silent = matches!(fault, RestoreValue);
        self.inject(fault);
        self.inject(CoordinatorDown(false));
        // Starts raise the old value's version.
        let restless = self.rng.random_range(0..self.machines.len());
        for _ in 0..self.pick(&[0, 0, 8]) {
            self.inject(Kill(restless));
            self.inject(Start(restless));
            self.run_for(ms(50))?;
        }
        Ok(is_silent)
    }

    /// An operator does what the status asks, but gives no false word.
    fn answer(&mut self, is_put_back: bool) -> Result<(), Violation> {
        let objects = |it: &Machine| self.config().outdated_by.contains_key(&it.name);
        if let Some(machine) = self.machines.iter().position(objects) {
            self.inject(ForceRecovery(machine));
        } else if !is_put_back && self.asking().is_some() {
            self.confirm()?;
            self.run_for(ms(1500))?;
        }
        Ok(())
    }

    fn draw_memories(&mut self) -> Vec<Memory> {
        let mut memories = Vec::from_iter((0..self.machines.len()).map(Memory::Disk));
        memories.push(Memory::Coordinator);
        memories.shuffle(&mut self.rng);
        if self.rng.random_bool(0.6) {
            memories.sort_by_key(|it| *it != Memory::Coordinator);
        }
        memories.truncate(if self.rng.random_bool(0.25) { 1 } else { 2 });
        memories
    }

    fn add_a_member(&mut self) -> Result<(), Violation> {
        let (name, asked) = (name_of(self.machines.len()), self.config().leader);
        let asked = self.machines.iter().position(|it| Some(it.name) == asked).unwrap_or(0);
        self.inject(Command(asked, Command::AddMember { name, peer_address: String::new() }));
        self.run_for(ms(200))?;
        self.add_machine(name);
        self.run_for(ms(2000))
    }

    /// Each machine is up, down, restarted, paused or cut off for a while. Those that are `out` mostly come
    /// back, and the others often go.
    fn shuffle(&mut self, out: &mut u32) -> Result<(), Violation> {
        let (mut cut_off, was_out, mut sleepers) = (0, std::mem::take(out), Vec::new());
        for machine in 0..self.machines.len() {
            let goes = self.rng.random_bool(if was_out >> machine & 1 == 1 { 0.25 } else { 0.4 });
            *out |= u32::from(goes) << machine;
            if !goes {
                self.inject(Resume(machine));
            }
            match (goes, self.rng.random_range(0..5)) {
                (true, 0 | 1) => self.inject(PowerCut(machine)),
                (true, 2) => {
                    sleepers.push(self.pick(&[Pause(machine), Freeze(machine)]));
                    cut_off |= 1 << machine;
                }
                (true, _) => cut_off |= 1 << machine,
                (false, 0) => {
                    self.inject(Kill(machine));
                    self.inject(Start(machine));
                }
                (false, _) => self.inject(Start(machine)),
            }
        }
        // What is sent to a sleeper before it is cut off lies unread.
        sleepers.into_iter().for_each(|it| self.inject(it));
        self.run_for(ms(60))?;
        let is_down = self.rng.random_bool(0.15);
        for fault in [Heal, Isolate(cut_off), HideCoordinator(cut_off), CoordinatorDown(is_down)] {
            self.inject(fault);
        }
        let span = ms(self.rng.random_range(2000..4500));
        self.run_for(span)
    }
}
