//! Stories of more faults than two copies survive. The cluster must stop and say why, and lose no
//! more than an operator accepts. Random faults keep within that limit, and never get here.

use std::ops::Range;
use std::time::Duration;

use abreast_log::Position;
use abreast_replication::{Command, CommandError, Trouble, Weakening};
use abreast_sim::Fault::*;
use abreast_sim::{Fault, Loss, Promise, Settings, Violation, World};

type Outcome = Result<(), Violation>;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// Tells the story to twenty clusters, each whole and under load, with machine 0 as its primary.
/// With the `weakening`, each must lose a saved write.
fn story(members: usize, weakening: Option<Weakening>, tell: impl Fn(&mut World) -> Outcome) {
    for seed in 0..20 {
        let run = |weakening| {
            let mut world =
                World::new(seed, Settings { members, weakening, ..Settings::default() });
            world.run_until_whole().and_then(|_| world.run_for(ms(1000 + seed * 7))).unwrap();
            assert_eq!(world.primary(), Some(0));
            tell(&mut world)
        };
        run(None).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        if weakening.is_some() {
            let broken = run(weakening).map_err(|violation| violation.promise);
            assert_eq!(broken, Err(Promise::Saved), "seed {seed} with {weakening:?}");
        }
    }
}

fn each(world: &mut World, machines: Range<usize>, fault: impl Fn(usize) -> Fault) {
    machines.for_each(|machine| world.inject(fault(machine)));
}

fn trouble(world: &World, machine: usize) -> Trouble {
    world.status(machine).expect("it runs").troubles.into_iter().next().expect("it has stopped")
}

/// The position that the machine's status names.
fn shown(world: &World, machine: usize) -> Position {
    trouble(world, machine).loss_after().expect("it offers to accept a loss")
}

fn outcome(world: &mut World) -> Result<Result<(), CommandError>, Violation> {
    world.run_until(|world| world.outcome.is_some())?;
    Ok(world.outcome.take().unwrap())
}

/// Accepts the loss that is shown, and holds the cluster to every write before it.
fn accept_loss(world: &mut World, machine: usize) -> Outcome {
    let after = shown(world, machine);
    world.forgive_after(after);
    world.inject(Command(machine, Command::AcceptLoss { after }));
    assert_eq!(outcome(world)?, Ok(()));
    Ok(())
}

/// The last writes reach all but the `laggards`, and then the power fails.
fn black_out_with_laggards(world: &mut World, laggards: Range<usize>) -> Outcome {
    each(world, laggards, |machine| HoldStreams(machine, ms(600)));
    world.run_for(ms(500))?;
    each(world, 0..world.config().members.len(), PowerCut);
    Ok(())
}

#[test]
fn a_forced_election_waits_for_members_that_have_only_just_started() {
    for (members, laggards) in [(4, 0b10), (5, 0b110)] {
        story(members, Some(Weakening::ForceAtOnce), |world| {
            black_out_with_laggards(world, 1..members - 2)?;
            world.inject(Isolate(laggards));
            each(world, 1..members, Start);
            let offers = |trouble: &Trouble| trouble.loss_after().is_some();
            world.run_until(|world| world.status(1).unwrap().troubles.iter().any(offers))?;
            world.inject(Command(1, Command::AcceptLoss { after: shown(world, 1) }));
            world.run_for(ms(2000))?;
            world.inject(Heal);
            assert_eq!(outcome(world)?, Ok(()));
            world.inject(Start(0));
            world.run_until_whole().map(drop)
        });
    }
}

#[test]
fn a_lone_node_that_is_told_to_go_on_takes_the_better_log_of_the_next_to_start() {
    story(3, Some(Weakening::ForceAtOnce), |world| {
        black_out_with_laggards(world, 1..2)?;
        world.inject(Start(1));
        world.run_for(ms(10_000))?;
        world.inject(Command(1, Command::AcceptLoss { after: shown(world, 1) }));
        assert_eq!(outcome(world)?, Err(CommandError::Unfinished));
        world.inject(Start(2));
        world.run_until(|world| world.primary().is_some())?;
        world.inject(Start(0));
        world.run_until_whole().map(drop)
    });
}

#[test]
fn no_greater_loss_is_forced_than_was_shown() {
    // The node with the best log goes before the command, or just after it.
    for delay in [ms(2000), ms(0)] {
        story(4, None, |world| {
            black_out_with_laggards(world, 1..3)?;
            each(world, 1..4, Start);
            world.run_for(ms(1000))?;
            let (after, epoch) = (shown(world, 1), world.config().epoch);
            world.inject(PowerCut(3));
            world.run_for(delay)?;
            world.inject(Command(1, Command::AcceptLoss { after }));
            assert!(matches!(outcome(world)?, Err(CommandError::GreaterLoss(at)) if at < after));
            world.run_for(ms(15_000))?;
            assert_eq!(world.config().epoch, epoch);
            Ok(())
        });
    }
}

#[test]
fn the_loss_that_is_named_begins_where_a_later_primary_did() {
    for restarts in [false, true] {
        story(3, Some(Weakening::NameLogEnd), |world| {
            // The primary logs a tail that never commits, and the others go on without it.
            let saved = world.status(1).unwrap().members[1].report.unwrap().committed;
            world.inject(Isolate(1));
            world.run_for(ms(3000))?;
            each(world, 1..3, |machine| LoseDisk(machine, Loss::Empty));
            if restarts {
                world.inject(Kill(0));
            }
            world.inject(Heal);
            each(world, 0..2, Start);
            world.run_for(ms(3000))?;
            assert!(shown(world, 0) >= saved);
            accept_loss(world, 0)?;
            world.inject(Start(2));
            world.run_until_whole().map(drop)
        });
    }
}

#[test]
fn a_value_that_was_made_anew_loses_nothing_and_outlasts_one_empty_disk() {
    story(3, None, |world| {
        black_out_with_laggards(world, 2..3)?;
        world.inject(RemakeValue);
        world.inject(LoseDisk(0, Loss::Empty));
        each(world, 0..3, Start);
        world.run_until_whole().map(drop)
    });
}

#[test]
fn two_empty_disks_stop_a_cluster_whose_value_was_made_anew() {
    story(3, Some(Weakening::BelieveZeroFloor), |world| {
        black_out_with_laggards(world, 2..3)?;
        world.inject(RemakeValue);
        each(world, 0..2, CopyDisk);
        each(world, 0..2, |machine| LoseDisk(machine, Loss::Empty));
        each(world, 0..3, Start);
        world.run_for(ms(5000))?;
        assert!(matches!(trouble(world, 2), Trouble::DisksLost { .. }));
        each(world, 0..2, |machine| LoseDisk(machine, Loss::Old));
        each(world, 0..2, Start);
        world.run_until_whole().map(drop)
    });
}
