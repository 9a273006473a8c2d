//! One client: a thread that connects, sends operations, and keeps what became of them.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::exchange::exchange;
use super::{Shared, workload};
use crate::command::Key;
use crate::history::{Operation, Outcome};
use crate::wire::{Connection, Reply};

/// The wait after a failure. It bounds the error in the measured gaps.
const RETRY: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
pub(super) enum Habit {
    /// Writes, one at a time, to this node whatever its role. This is who notices first that a
    /// new primary is up, and who would notice that an old one is still writing.
    Probe(usize),
    /// Reads from this node whatever its role.
    Reader(usize),
    /// Asks a node who is primary, and pipelines writes and reads there, as an application does.
    Follower,
}

pub(super) struct Client<'a> {
    pub(super) shared: &'a Shared,
    pub(super) habit: Habit,
    pub(super) rng: StdRng,
    pub(super) record: Vec<Operation>,
}

impl Client<'_> {
    pub(super) fn run(mut self) -> Vec<Operation> {
        while !self.shared.stopping.load(Relaxed) {
            if self.use_one_connection().is_err() {
                sleep(RETRY);
            }
        }
        self.record
    }

    fn use_one_connection(&mut self) -> io::Result<()> {
        let node = match self.habit {
            Habit::Probe(node) | Habit::Reader(node) => node,
            Habit::Follower => {
                let asked = self.rng.random_range(0..self.shared.nodes.len());
                self.shared.primary_according_to(asked).ok_or(io::ErrorKind::NotFound)?
            }
        };
        // The impatient send new requests to a frozen node; the patient hear what it says on waking.
        let patience = *[400, 1000, 2500, 8000].choose(&mut self.rng).expect("not empty");
        let mut connection =
            Connection::open(self.shared.nodes[node], Duration::from_millis(patience))?;
        let connection_id = self.shared.next_id();
        let is_current = self.shared.has_current_reads && self.rng.random();
        if is_current && connection.call(&["CLIENT", "READS", "CURRENT"])?.error_code().is_some() {
            return Err(io::ErrorKind::Unsupported.into());
        }
        for _ in 0..self.rng.random_range(1..400) {
            if self.shared.stopping.load(Relaxed) {
                break;
            }
            let mut operations = self.next_operations(&mut connection)?;
            for operation in &mut operations {
                (operation.node, operation.connection) = (node, connection_id);
                operation.is_current = is_current;
                let highest = self.shared.highest.load(Relaxed);
                let least = [0, highest, highest + 20].choose(&mut self.rng).copied();
                operation.at = least.filter(|_| self.uses_at(operation));
            }
            let ask_role = self.rng.random_bool(0.5);
            let result = exchange(&mut connection, &mut operations, ask_role, &self.shared.clock);
            operations.iter().for_each(|operation| self.shared.note(operation));
            let refused =
                |op: &Operation| matches!(&op.outcome, Outcome::Refused(why) if why != "WATCH");
            let (refused, count) = (operations.iter().any(refused), operations.len() as u32);
            self.record.append(&mut operations);
            result?;
            if refused && matches!(self.habit, Habit::Follower) {
                return Err(io::ErrorKind::ConnectionRefused.into());
            }
            sleep(if refused { RETRY } else { self.shared.think * count });
        }
        Ok(())
    }

    /// A probe never does, so that its waiting is not taken for a gap in writes.
    fn uses_at(&mut self, operation: &Operation) -> bool {
        let share = if operation.is_write() { 0.03 } else { 0.15 };
        !matches!(self.habit, Habit::Probe(_)) && self.rng.random_bool(share)
    }

    fn next_operations(&mut self, connection: &mut Connection) -> io::Result<Vec<Operation>> {
        let depth = *[1, 1, 2, 4, 12].choose(&mut self.rng).expect("not empty");
        let (depth, writes) = match self.habit {
            Habit::Probe(_) => (1, 1.0),
            Habit::Reader(_) => (depth, 0.0),
            Habit::Follower if self.rng.random_bool(0.1) => return self.watch(connection),
            Habit::Follower => (depth, 0.65),
        };
        let Self { shared, rng, .. } = self;
        let mut album = shared.workload.pick_album(rng);
        let next = |_| {
            // Staying on an album puts reads, and writes that change nothing, behind its writes.
            if rng.random_bool(0.3) {
                album = shared.workload.pick_album(rng);
            }
            if rng.random_bool(writes) {
                shared.workload.write(shared.next_id(), album, rng)
            } else {
                shared.workload.read(shared.next_id(), album, rng)
            }
        };
        Ok((0..depth).map(next).collect())
    }

    /// Watches a trail and reads its length, and makes a block that must not run if that changes.
    fn watch(&mut self, connection: &mut Connection) -> io::Result<Vec<Operation>> {
        let album = self.shared.workload.pick_album(&mut self.rng);
        let trail = Key::Trail.name(album);
        connection.queue(&["WATCH", &trail]);
        connection.queue(&["STRLEN", &trail]);
        connection.flush()?;
        let (Reply::Text(_), Reply::Int(length)) = (connection.receive()?, connection.receive()?)
        else {
            return Err(io::ErrorKind::ConnectionRefused.into());
        };
        let block = workload::writing_block(self.shared.next_id(), album, &mut self.rng);
        Ok(vec![Operation { watched: Some(length), ..block }])
    }
}
