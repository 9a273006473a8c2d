//! A node must not come back with an old log, as a primary would that was replaced while it was cut off.

use super::*;
use crate::defects::{inject, needs};

/// Machine 0 logs a long tail by itself, and its successor saves a few writes. Gives that successor.
fn replace_cut_off_primary(world: &mut World) -> Result<usize, Violation> {
    inject(world, [Isolate(1), HideCoordinator(1)]);
    world.run_until(|world| world.primary().is_some_and(|it| it != 0))?;
    let writes = world.counts.writes;
    world.run_until(|world| world.counts.writes > writes + 3)?;
    Ok(world.primary().unwrap())
}

#[test]
fn its_log_is_no_better_for_being_longer() {
    story(4, Some(Mutation::ElectLongest), |world| {
        // A backup that has the successor's writes would not give them up.
        world.inject(Kill(3));
        world.run_until(|world| world.config().sync_set.len() == 3)?;
        world.run_for(ms(100))?;
        let successor = replace_cut_off_primary(world)?;
        // Only machine 0 can stand.
        inject(world, [PowerCut(successor), Heal, HideCoordinator(0b111), Start(3)]);
        world.run_for(ms(700))?;
        inject(world, [Heal, HideCoordinator(0b1110)]);
        world.run_until(|world| world.primary() == Some(0))?;
        inject(world, [Heal, Start(successor)]);
        world.run_until_whole().map(drop)
    });
}

#[test]
fn a_backup_whose_disk_has_forgotten_its_promise_confirms_nothing_for_it() {
    let tell = |world: &mut World| {
        world.inject(CopyDisk(1));
        replace_cut_off_primary(world)?;
        inject(world, [PowerCut(2), LoseDisk(1, Loss::Old)]);
        world.run_for(ms(600))?;
        inject(world, [Heal, HideCoordinator(0b11), Start(1)]);
        world.run_for(ms(3000))?;
        inject(world, [Heal, Start(2)]);
        world.run_until_whole().map(drop)
    };
    story(3, None, tell);
    for seed in 0..20 {
        // A read may miss the successor's writes before a write takes their place.
        let broken = run(seed, 3, Some(Mutation::PromiseFromDisk), tell).map_err(|it| it.promise);
        assert!(
            matches!(broken, Err(Promise::Saved | Promise::Linearizable)),
            "{seed}: {broken:?}"
        );
    }
}

/// A leader that has restarted does not know yet how much of its log is committed.
#[test]
fn a_backup_on_an_old_disk_is_trusted_only_with_all_of_a_new_leaders_log() {
    needs((Mutation::TrustAtCommitted, Promise::Saved), 2, |world| {
        world.inject(CopyDisk(1));
        world.run_for(ms(200))?;
        inject(world, [PowerCut(0), LoseDisk(1, Loss::Old), Trickle(1, ms(200))]);
        each(world, 0..2, Start);
        world.run_until(|world| world.config().epoch == Epoch(2))?;
        world.run_for(ms(1000))?;
        inject(world, [LoseDisk(0, Loss::Seen), BreakConnections(1), Trickle(1, ms(0)), Start(0)]);
        world.run_for(ms(100))?;
        // Only machine 1 can stand.
        world.inject(HideCoordinator(1));
        world.run_until_whole().map(drop)
    });
}
