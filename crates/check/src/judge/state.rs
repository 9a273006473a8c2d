//! Checks that one history of writes explains every reply about an album.
//!
//! Searching for a legal order is exponential in general. Here it is nearly linear, because
//! answered operations come with positions: we sort by those, run the model, and compare replies.
//! Three things have no position, and they are what the rest of this file is for:
//!
//! - A **block** that got no answer. The album's final trail says whether it took effect, and
//!   after which other block, but not which reads came before it.
//! - A **bare write** that got no answer. It may have taken effect anywhere or nowhere. The
//!   workload allows only a few to an album.
//! - A key's **expiry**.
//!
//! So we carry every [`World`] that fits the replies so far. Before each new position we let any
//! of those three happen; each reply then rules out the worlds that would have answered otherwise.
//! When none is left, the store has shown something that no single log could have produced: a lost
//! or undone write, half a transaction, or two states at one position.

use std::collections::HashMap;

use super::model::Album;
use super::{Promise, Violation};
use crate::command::{Command, Verb};
use crate::history::{Micros, Operation, Outcome, Window};

/// Beyond this many worlds an album is reported as undecided, which is not a pass.
const MAX_WORLDS: usize = 20_000;

#[derive(Clone, Default, PartialEq, Eq)]
struct World {
    /// How many of the trail's blocks have taken effect.
    blocks_done: usize,
    /// Which floating bare writes have.
    bare_done: Vec<bool>,
    album: Album,
}

#[derive(Clone)]
struct Search<'a> {
    /// The blocks that took effect, in order.
    trail: Vec<&'a Operation>,
    floating_bare: Vec<&'a Operation>,
    /// Never empty.
    worlds: Vec<World>,
    /// Whether to rule out a world in which a command meets a key long past its deadline.
    punctual: bool,
}

/// Checks all the operations on one album, up to the first violation.
pub(super) fn check(operations: &[&Operation]) -> Result<(), Violation> {
    let mut answered: Vec<_> =
        operations.iter().copied().filter(|op| op.position().is_some()).collect();
    answered.sort_by_key(|op| (op.position(), !op.is_record(), op.done));
    let Some(last) = answered.iter().rposition(|op| op.commands[0] == Command::READ_TRAIL) else {
        return Err(Violation::new(
            Promise::Recovers,
            "an album was never read back",
            &operations[..1],
        ));
    };
    let trail = read_trail(answered[last], operations)?;
    let floating_bare: Vec<_> =
        operations.iter().copied().filter(|op| op.is_floating() && !op.block).collect();
    let start = World { bare_done: vec![false; floating_bare.len()], ..World::default() };
    let lenient = Search { trail, floating_bare, worlds: vec![start], punctual: false };
    // Lateness is judged apart, so that it is not taken for a wrong answer and hides none.
    let punctual = Search { punctual: true, ..lenient.clone() };
    lenient.explain(&answered)?;
    punctual.explain(&answered).map_err(|late| Violation { promise: Promise::Expiry, ..late })
}

/// Finds the blocks that a trail names, and checks the list against what their clients were told.
fn read_trail<'a>(
    read: &Operation,
    operations: &[&'a Operation],
) -> Result<Vec<&'a Operation>, Violation> {
    let blocks = operations.iter().copied().filter(|op| op.block && op.is_write());
    let mut unseen: HashMap<String, &Operation> =
        blocks.map(|op| (op.id.to_string(), op)).collect();
    let mut last_on_connection: HashMap<u64, &Operation> = HashMap::new();
    let mut trail = Vec::new();
    let text = read.replies()[0].trim_start_matches("(nil)");
    for id in text.split_terminator(',') {
        let Some(block) = unseen.remove(id) else {
            let what = format!("write {id} took effect twice, or was never sent");
            return Err(Violation::new(Promise::OnePrefix, what, &[read]));
        };
        if matches!(block.outcome, Outcome::Refused(_)) {
            let what = "a refused write took effect";
            return Err(Violation::new(Promise::Errors, what, &[block, read]));
        }
        let before = last_on_connection.insert(block.connection, block);
        if let Some(before) = before.filter(|before| before.id > block.id) {
            let what = "a connection's writes took effect out of order";
            return Err(Violation::new(Promise::ConnectionOrder, what, &[block, before]));
        }
        trail.push(block);
    }
    let lost = unseen.into_values().filter(|op| op.is_record() || op.outcome == Outcome::Unplaced);
    match lost.min_by_key(|op| op.id) {
        Some(lost) => {
            Err(Violation::new(Promise::Saved, "an acknowledged write is gone", &[lost, read]))
        }
        None => Ok(trail),
    }
}

impl Search<'_> {
    /// `answered` is sorted by position, with each record before the reads that share its position.
    fn explain(mut self, answered: &[&Operation]) -> Result<(), Violation> {
        let mut previous: Option<&Operation> = None;
        for &operation in answered {
            match previous.filter(|previous| previous.position() == operation.position()) {
                None => self.branch(operation, true)?,
                // A record's own replies may predate the time that its position carries.
                Some(previous) if previous.is_record() => self.branch(operation, false)?,
                Some(_) => {}
            }
            self.observe(operation, previous)?;
            previous = Some(operation);
        }
        Ok(())
    }

    /// Adds every world that can come about unseen before `next` is answered.
    fn branch(&mut self, next: &Operation, with_writes: bool) -> Result<(), Violation> {
        let mut index = 0;
        while let Some(world) = self.worlds.get(index) {
            let mut found = after_an_expiry(world, next.time_of_day.latest);
            if with_writes {
                found.extend(self.after_a_floating_write(world, next.done));
            }
            for world in found {
                if !self.worlds.contains(&world) {
                    self.worlds.push(world);
                }
            }
            if self.worlds.len() > MAX_WORLDS {
                let what = "undecided: too many orders are possible";
                return Err(Violation::new(Promise::OnePrefix, what, &[next]));
            }
            index += 1;
        }
        Ok(())
    }

    fn after_a_floating_write(&self, world: &World, now: Micros) -> Vec<World> {
        let after = |write: &Operation| {
            let mut world = world.clone();
            let when = Window { latest: Micros::MAX, ..write.time_of_day };
            for &command in write.commands.iter().filter(|command| command.1.is_write()) {
                world.album.run(command, when);
            }
            world
        };
        let mut found = Vec::new();
        let next_block = self.trail.get(world.blocks_done);
        if let Some(block) = next_block.filter(|block| block.is_floating() && block.sent <= now) {
            found.push(World { blocks_done: world.blocks_done + 1, ..after(block) });
        }
        for (index, write) in self.floating_bare.iter().enumerate() {
            if !world.bare_done[index] && write.sent <= now {
                let mut changed = after(write);
                // If it changed nothing, the world in which it is still to come covers this one.
                if changed.album != world.album {
                    changed.bare_done[index] = true;
                    found.push(changed);
                }
            }
        }
        found
    }

    /// Keeps the worlds that give the replies that `operation` got.
    fn observe(
        &mut self,
        operation: &Operation,
        previous: Option<&Operation>,
    ) -> Result<(), Violation> {
        let mut objections = Vec::new();
        for mut world in std::mem::take(&mut self.worlds) {
            match world.answer(operation, self.punctual) {
                Ok(()) if self.worlds.contains(&world) => {}
                Ok(()) => self.worlds.push(world),
                Err(objection) => objections.push(objection),
            }
        }
        // The objection that came latest is from the world that was closest.
        match objections.into_iter().max() {
            Some((_, what)) if self.worlds.is_empty() => {
                let evidence: Vec<_> = previous.into_iter().chain([operation]).collect();
                Err(Violation::new(Promise::OnePrefix, what, &evidence))
            }
            _ => Ok(()),
        }
    }
}

fn after_an_expiry(world: &World, now: Micros) -> Vec<World> {
    let due = world.album.deadlines.iter().filter(|(_, deadline)| deadline.earliest <= now);
    let expire = |(&key, _)| {
        let mut world = world.clone();
        world.album.remove(key);
        world
    };
    due.map(expire).collect()
}

impl World {
    /// Runs `operation`. An error has how many replies were right, and what was wrong.
    fn answer(&mut self, operation: &Operation, punctual: bool) -> Result<(), (usize, String)> {
        let when = operation.time_of_day;
        for (index, (&command, got)) in
            operation.commands.iter().zip(operation.replies()).enumerate()
        {
            let deadline = self.album.deadlines.get(&command.0);
            if punctual && deadline.is_some_and(|due| due.latest < when.earliest) {
                return Err((index, format!("{:?} outlived its deadline", command.0)));
            }
            let expected = command.summarize(self.album.run(command, when));
            if expected != *got {
                let what =
                    format!("{command:?} gave {got:.200}, where the log has {expected:.200}");
                return Err((index, what));
            }
            self.blocks_done += usize::from(matches!(command.1, Verb::Append(_)));
        }
        Ok(())
    }
}
