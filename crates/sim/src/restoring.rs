//! Holes in a log, and a driver's search for the records to fill them.

use abreast_log::{Mark, Outline, Position};
use abreast_replication::{Input, LogId, Search};
use rand::Rng;

use crate::disk::Record;
use crate::world::Event;
use crate::{Fault, World};

fn mark(LogId { epoch, position }: LogId) -> Mark {
    Mark { epoch, position, ..Mark::default() }
}

fn outline(ids: impl Iterator<Item = LogId>) -> Outline {
    Outline::of(ids.map(mark))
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
        let mut sound = disk.between(disk.start.position, end).to_vec();
        sound.retain(|record| !holes.contains(&record.id.position));
        let had = outline(sound.iter().map(|record| record.id).chain([disk.start]));
        disk.loss = Some(had).filter(|_| !disk.damaged && disk.loss.is_none());
        disk.damaged = disk.loss.is_none();
        disk.aside.extend(sound);
        disk.cut(Position(holes.iter().min().expect("there are three").0 - 1));
    }

    pub(crate) fn search(&mut self, machine: usize, search: Search) {
        let Some(mut had) = self.machines[machine].disk.loss.clone() else { return };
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
                had.learn(&outline(log.iter().map(|record| record.id).chain([disk.start])));
                disk.loss.iter().for_each(|theirs| had.learn(theirs));
                found.extend(log.iter().chain(&disk.aside));
            }
        }
        let (last, config) = (had.end(), self.config());
        had.limit(|epoch| config.limit_of(epoch));
        let end = self.machines[machine].disk.end();
        found.retain(|record| had.holds(mark(record.id)) && record.id.position > end.position);
        found.sort_by_key(|record| record.id.position);
        found.dedup_by_key(|record| record.id.position);
        let run = found.into_iter().zip(end.position.0 + 1..);
        let run: Vec<Record> =
            run.map_while(|(it, at)| (it.id.position.0 == at).then_some(it)).collect();
        let process = self.process(machine);
        if run.is_empty() || !had.holds(mark(end)) || process.node.search().is_none() {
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
