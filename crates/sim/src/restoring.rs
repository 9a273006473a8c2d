//! Holes in a log, and a driver's search for the records to fill them.

use abreast_log::{Mark, Outline, Position};
use abreast_replication::{Input, LogId, Search, Stamp};
use rand::Rng;

use crate::disk::{Disk, Record};
use crate::world::Event;
use crate::{Fault, World};

fn mark(Stamp { id: LogId { epoch, position }, epoch_id }: Stamp) -> Mark {
    Mark { epoch, epoch_id, position, ..Mark::default() }
}

fn outline(ids: impl Iterator<Item = Stamp>) -> Outline {
    Outline::of(ids.map(mark))
}

impl Disk {
    /// Ends the log at the first of the `holes`, and sets aside what is sound.
    pub(crate) fn punch(&mut self, holes: &[Position]) {
        let mut sound = self.between(self.start.position, self.synced).to_vec();
        sound.retain(|record| !holes.contains(&record.id.position));
        let had = outline(sound.iter().map(|record| record.stamp()).chain([self.start_stamp()]));
        self.loss = Some(had).filter(|_| !self.damaged && self.loss.is_none());
        self.damaged = self.loss.is_none();
        self.aside.extend(sound);
        self.cut(Position(holes.iter().min().expect("there is one").0 - 1));
    }
}

impl World {
    /// See [`Loss::Holes`](crate::Loss::Holes).
    pub(crate) fn make_holes(&mut self, machine: usize, parity: u64, spared: u64) {
        let disk = &mut self.machines[machine].disk;
        let (after, end) = (disk.checkpoint.id.position.max(disk.start.position), disk.synced);
        let open: Vec<u64> =
            (after.0 + 1..=end.0.saturating_sub(spared)).filter(|at| at % 2 == parity).collect();
        if open.is_empty() {
            return;
        }
        let holes = [(); 3].map(|()| Position(open[self.rng.random_range(0..open.len())]));
        disk.punch(&holes);
    }

    /// See [`Loss::Torn`](crate::Loss::Torn).
    pub(crate) fn tear(&mut self, machine: usize, count: u64, parity: u64) {
        let disk = &mut self.machines[machine].disk;
        let kept = disk.checkpoint.id.position.max(disk.start.position);
        let kept = kept.max(Position(disk.synced.0.saturating_sub(count))).min(disk.synced);
        let last = disk.between(kept, disk.synced).to_vec();
        disk.aside.extend(last.into_iter().filter(|record| record.id.position.0 % 2 == parity));
        disk.cut(kept);
        disk.torn = true;
    }

    /// Sets the log aside for an empty one after the checkpoint, if that is still due.
    pub(crate) fn go_back(&mut self, machine: usize) {
        if !self.process(machine).node.should_go_back() {
            return;
        }
        self.inject(Fault::Kill(machine));
        let disk = &mut self.machines[machine].disk;
        let log = disk.between(disk.start.position, disk.synced).to_vec();
        let ends = [disk.checkpoint.stamp(), disk.start_stamp()];
        disk.loss = Some(outline(log.iter().map(|record| record.stamp()).chain(ends)));
        disk.aside.extend(log);
        disk.reset_log();
        self.within(self.settings.transfer, Event::Fault(Fault::Start(machine)));
    }

    pub(crate) fn search(&mut self, machine: usize, search: Search) {
        let (disk, config) = (&self.machines[machine].disk, self.config());
        let torn = disk.torn.then(|| outline([disk.end_stamp()].into_iter()));
        let Some(mut had) = disk.loss.clone().or(torn) else { return };
        if disk.torn && config.loss_since(config.floor.epoch).is_none() {
            had.leave_open(config.floor.epoch);
        }
        if self.now < self.machines[machine].searches_fail_until {
            return search
                .peers
                .iter()
                .for_each(|(_, it)| self.tell(machine, Input::SearchFailed(*it)));
        }
        let mut found = self.machines[machine].disk.aside.clone();
        for (index, peer) in self.machines.iter().enumerate() {
            let is_asked = search.peers.iter().any(|(name, _)| *name == peer.name);
            if is_asked && peer.process.is_some() && self.network.passes(machine, index) {
                let disk = &peer.disk;
                let log = disk.between(disk.start.position, disk.synced);
                had.learn(&outline(
                    log.iter().map(|record| record.stamp()).chain([disk.start_stamp()]),
                ));
                disk.loss.iter().for_each(|theirs| had.learn(theirs));
                found.extend(log.iter().chain(&disk.aside));
            }
        }
        let (last, config) = (had.end(), self.config());
        had.limit(|epoch| config.limit_of(epoch));
        let end = self.machines[machine].disk.end();
        found.retain(|record| had.holds(mark(record.stamp())) && record.id.position > end.position);
        found.sort_by_key(|record| record.id.position);
        found.dedup_by_key(|record| record.id.position);
        let run = found.into_iter().zip(end.position.0 + 1..);
        let run: Vec<Record> =
            run.map_while(|(it, at)| (it.id.position.0 == at).then_some(it)).collect();
        let is_prefix = had.holds(mark(self.machines[machine].disk.end_stamp()));
        let process = self.process(machine);
        if run.is_empty() || !is_prefix || process.node.search().is_none() {
            return search
                .peers
                .iter()
                .for_each(|(_, it)| self.tell(machine, Input::Searched(*it)));
        }

        self.inject(Fault::Kill(machine));
        let disk = &mut self.machines[machine].disk;
        // The start may crash, and leave the rest to the next search.
        let count = if self.rng.random() { run.len() } else { self.rng.random_range(0..run.len()) };
        if disk.end() == end {
            run[..count].iter().for_each(|record| disk.write(*record));
        }
        if (disk.end().epoch, disk.end().position) == last {
            disk.loss = None;
            let end = disk.end().position;
            self.sync(machine, end);
        }
        self.within(self.settings.transfer, Event::Fault(Fault::Start(machine)));
    }
}
