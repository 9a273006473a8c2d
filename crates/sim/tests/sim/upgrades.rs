//! Stories of rolling upgrades, in which two builds run in one cluster.

use std::time::Duration;

use abreast_replication::{Command, CommandError, FormatLevel, Mutation, SupportedLevels};
use abreast_sim::Fault::*;
use abreast_sim::{Loss, Settings, World, name_of};

use crate::defects::inject;
use crate::rollbacks::restart_often;
use crate::waits::{confirm_recovery, recover_from};

const OLD: SupportedLevels = SupportedLevels { oldest: FormatLevel(8), newest: FormatLevel(8) };
const NEW: SupportedLevels = SupportedLevels { newest: FormatLevel(9), ..OLD };
const MEMBERS: usize = 4;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

fn restart_as(world: &mut World, machine: usize, build: SupportedLevels) {
    for fault in [Kill(machine), InstallBuild(machine, build), Start(machine)] {
        world.inject(fault);
    }
}

/// A cluster under load whose first `upgraded` machines run the new build.
fn cluster(seed: u64, upgraded: usize, weakening: Option<Mutation>) -> World {
    let mut world =
        World::new(seed, Settings { members: MEMBERS, weakening, ..Settings::default() });
    world.run_until_whole().unwrap();
    for machine in 0..upgraded {
        restart_as(&mut world, machine, NEW);
        world.run_until_whole().unwrap();
    }
    world
}

fn finish_upgrade(world: &mut World, machine: usize) -> Result<(), CommandError> {
    world.outcome = None;
    world.inject(Command(machine, Command::FinishUpgrade));
    world.run_until(|world| world.outcome.is_some()).unwrap();
    world.outcome.clone().unwrap()
}

fn is_member_running(world: &World, machine: usize) -> bool {
    world.status(machine).is_some_and(|status| status.config.is_some())
}

#[test]
fn the_level_rises_only_when_every_member_is_upgraded_and_the_operator_says_so() {
    for seed in 0..10 {
        let mut world = cluster(seed, MEMBERS - 1, None);
        for machine in 0..MEMBERS {
            let refusal = Err(CommandError::NotUpgraded(name_of(3)));
            assert_eq!(finish_upgrade(&mut world, machine), refusal);
        }
        restart_as(&mut world, 3, NEW);
        world.run_until_whole().unwrap();
        assert_eq!(world.config().level, OLD.newest);
        assert_eq!(finish_upgrade(&mut world, 1), Ok(()));
        assert_eq!(world.config().level, NEW.newest);
        assert_eq!(finish_upgrade(&mut world, 2), Ok(()));
    }
}

#[test]
fn a_member_that_is_down_is_not_locked_out() {
    let comes_back = |weakening| {
        let mut world = cluster(1, MEMBERS - 1, weakening);
        world.inject(Kill(3));
        world.run_for(ms(3000)).unwrap();
        let _ = finish_upgrade(&mut world, 0);
        world.inject(Start(3));
        world.run_until_whole().is_ok()
    };
    assert!(comes_back(None));
    assert!(!comes_back(Some(Mutation::UpgradeWithoutAbsent)));
}

/// One node goes back to the old build at about the moment when the upgrade is finished, and that swap
/// may land long after it has timed out. Either may win, but not both.
#[test]
fn the_old_build_never_runs_at_the_new_level() {
    let outcomes = |weakening| {
        let race = |seed: u64| {
            let mut world = cluster(seed, MEMBERS, weakening);
            world.inject(DelaySwaps(seed.is_multiple_of(2).then_some(ms(1500))));
            world.inject(Command(0, Command::FinishUpgrade));
            world.run_for(ms(seed % 5 * 10)).unwrap();
            world.inject(DelaySwaps(None));
            restart_as(&mut world, 3, OLD);
            world.run_for(ms(10_000)).unwrap();
            (world.config().level == NEW.newest, is_member_running(&world, 3))
        };
        std::collections::BTreeSet::from_iter((0..30).map(race))
    };
    assert_eq!(outcomes(None), [(false, true), (true, false)].into());
    assert!(outcomes(Some(Mutation::StartAtAnyLevel)).contains(&(true, true)));
}

/// B256. A restored value has the old level, until a node starts whose copy has the new one.
#[test]
fn the_old_build_stops_when_a_recovery_raises_the_level_under_it() {
    for seed in 0..10 {
        let mut world = cluster(seed, MEMBERS, None);
        [CopyValue, Kill(3)].into_iter().for_each(|fault| world.inject(fault));
        world.run_for(ms(3000)).unwrap();
        assert_eq!(finish_upgrade(&mut world, 0), Ok(()));
        world.run_for(ms(3000)).unwrap();
        (0..3).map(Kill).for_each(|fault| world.inject(fault));
        [RestoreSnapshot, InstallBuild(3, OLD), Start(3)]
            .into_iter()
            .for_each(|it| world.inject(it));
        world.run_until(|world| is_member_running(world, 3)).unwrap();

        (0..3).map(Start).for_each(|fault| world.inject(fault));
        world.run_for(ms(10_000)).unwrap();
        assert_eq!(world.config().level, NEW.newest);
        assert!(!is_member_running(&world, 3));
        restart_as(&mut world, 3, NEW);
        confirm_recovery(&mut world).unwrap();
        world.run_until_whole().unwrap();
    }
}

#[test]
fn a_rollback_does_not_undo_the_upgrade_unnoticed_however_often_the_old_build_has_started() {
    for seed in 0..10 {
        let mut world = cluster(seed, MEMBERS, None);
        world.inject(CopyValue);
        assert_eq!(finish_upgrade(&mut world, 0), Ok(()));
        world.run_for(ms(2000)).unwrap();
        inject(&mut world, (0..MEMBERS).map(PowerCut));
        inject(&mut world, [RestoreValue, LoseDisk(3, Loss::Empty), InstallBuild(3, OLD)]);
        restart_often(&mut world, 3).unwrap();
        // The old build keeps no record of when the value last changed.
        world.inject(StripValue);
        recover_from(&mut world, 0).unwrap();
        world.run_for(ms(3000)).unwrap();
        assert!(world.config().level == NEW.newest && !is_member_running(&world, 3));
        restart_as(&mut world, 3, NEW);
        confirm_recovery(&mut world).unwrap();
        world.run_until_whole().unwrap();
    }
}
