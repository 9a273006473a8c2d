//! Stories of data that its own node cannot use, and that may yet be the last copy of saved writes.

use std::time::Duration;

use abreast_log::Position;
use abreast_replication::{Command, CommandError, Footing, Mutation, Trouble};
use abreast_sim::Fault::*;
use abreast_sim::{Fault, Loss, Promise, Settings, Violation, World, name_of};

type Outcome = Result<(), Violation>;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// Tells the story to twenty clusters of three, each whole and under load, with machine 0 as its
/// primary. With the weakening, each must break one of those promises.
fn story(weakened: Option<(Mutation, &[Promise])>, tell: impl Fn(&mut World) -> Outcome) {
    for seed in 0..20 {
        let run = |weakening| {
            let settings =
                Settings { members: 3, checkpoint_every: 300, weakening, ..Settings::default() };
            let mut world = World::new(seed, settings);
            world.run_until_whole().unwrap();
            // The logs are trimmed at every checkpoint, and have just been.
            world.run_until(|world| (320..330).contains(&committed(world, 0).0)).unwrap();
            assert_eq!(world.primary(), Some(0));
            tell(&mut world)
        };
        run(None).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        if let Some((weakening, promises)) = weakened {
            let broken = run(Some(weakening)).map_err(|violation| violation.promise);
            assert!(broken.is_err_and(|it| promises.contains(&it)), "seed {seed}: {broken:?}");
        }
    }
}

fn committed(world: &World, machine: usize) -> Position {
    let report = world.status(machine).and_then(|status| status.members[machine].report);
    report.map_or(Position::ZERO, |report| report.committed)
}

/// Waits until a loss is offered, and accepts it. Says after which position it was.
fn accept_loss(world: &mut World, machine: usize) -> Result<Position, Violation> {
    accept_by(world, machine, |after| Command::AcceptLoss { after }, Ok(()))
}

/// The same by any `command`, which must have that `outcome`.
fn accept_by(
    world: &mut World,
    machine: usize,
    command: fn(Position) -> Command,
    outcome: Result<(), CommandError>,
) -> Result<Position, Violation> {
    let offer =
        |world: &World| world.status(machine)?.troubles.iter().find_map(Trouble::loss_after);
    world.run_for(ms(3000))?;
    world.run_until(|world| offer(world).is_some())?;
    let after = offer(world).unwrap();
    world.forgive_after(after);
    world.inject(Command(machine, command(after)));
    world.run_until(|world| world.outcome.is_some())?;
    assert_eq!(world.outcome.take(), Some(outcome));
    Ok(after)
}

/// Machine 2 misses the writes of `span`. Then 1 loses its store, and 0 its whole disk.
fn lose_a_store_and_a_disk(world: &mut World, span: Duration) -> Result<Position, Violation> {
    world.inject(Kill(2));
    world.run_for(span)?;
    let saved = committed(world, 0);
    world.inject(LoseDisk(1, Loss::Store));
    world.inject(LoseDisk(0, Loss::Empty));
    (1..3).for_each(|machine| world.inject(Start(machine)));
    Ok(saved)
}

#[test]
fn a_log_that_has_lost_its_store_still_gives_an_election_the_last_writes() {
    story(Some((Mutation::DropLogWithStore, &[Promise::Recovers])), |world| {
        lose_a_store_and_a_disk(world, ms(200))?;
        world.inject(Start(0));
        world.run_until_whole().map(drop)
    });
}

#[test]
fn it_does_so_in_a_forced_election_too_whichever_node_is_asked() {
    for asked in 1..3 {
        story(None, |world| {
            let saved = lose_a_store_and_a_disk(world, ms(200))?;
            assert!(accept_loss(world, asked)? >= saved);
            world.inject(Start(0));
            world.run_until_whole().map(drop)
        });
    }
}

#[test]
fn a_log_that_no_store_reaches_is_a_loss_that_an_operator_can_accept() {
    story(Some((Mutation::CountStrandedLog, &[Promise::Recovers])), |world| {
        lose_a_store_and_a_disk(world, ms(5000))?;
        world.inject(Start(0));
        assert!(accept_loss(world, 1)? >= Position(300));
        world.run_until_whole().map(drop)
    });
}

/// Machine 2 misses a switchover, and comes back with `loss`. Gives what it held for good.
fn miss_an_epoch(world: &mut World, loss: Loss) -> Result<Position, Violation> {
    let held = committed(world, 2);
    world.inject(Kill(2));
    world.inject(LoseDisk(2, loss));
    world.run_until(|world| world.config().sync_set.len() == 2)?;
    world.inject(Command(0, Command::Switchover { to: Some(name_of(1)) }));
    world.run_until(|world| world.outcome.is_some())?;
    assert_eq!(world.outcome.take(), Some(Ok(())));
    Ok(held)
}

#[test]
fn data_that_cannot_be_judged_is_replaced_and_never_matched() {
    let second_meaning = &[Promise::Saved, Promise::Identical];
    story(Some((Mutation::BelieveUnproven, second_meaning)), |world| {
        miss_an_epoch(world, Loss::Fork)?;
        world.inject(Start(2));
        world.run_until_whole().map(drop)
    });
}

#[test]
fn a_forced_election_takes_such_data_only_if_there_is_no_other() {
    for asked in 1..3 {
        story(None, |world| {
            miss_an_epoch(world, Loss::Fork)?;
            world.inject(LoseDisk(0, Loss::Empty));
            world.inject(Kill(1));
            (1..3).for_each(|machine| world.inject(Start(machine)));
            accept_loss(world, asked)?;
            world.inject(Start(0));
            world.run_until_whole().map(drop)
        });
        story(None, |world| {
            let held = miss_an_epoch(world, Loss::Forgotten)?;
            (0..2).for_each(|machine| world.inject(LoseDisk(machine, Loss::Empty)));
            (1..3).for_each(|machine| world.inject(Start(machine)));
            let refusal = Err(CommandError::Unchecked(name_of(2)));
            accept_by(world, asked, |after| Command::AcceptLoss { after }, refusal)?;
            let by_name = |after: Position| Command::AcceptOffer {
                offer: after.into(),
                unchecked: Some(name_of(2)),
            };
            assert!(accept_by(world, asked, by_name, Ok(()))? >= held);
            world.inject(Start(0));
            world.run_until_whole().map(drop)
        });
    }
}

/// Machine 2 misses the last writes, which span `switchovers`, and both of their holders get holes.
fn damage_both_logs(world: &mut World, switchovers: usize) -> Outcome {
    world.inject(Kill(2));
    world.run_until(|world| world.config().sync_set.len() == 2)?;
    for to in (1..=switchovers).map(|count| Some(name_of(count % 2))) {
        world.run_until(|world| world.primary().is_some())?;
        world.run_for(ms(50))?;
        world.inject(Command(world.primary().unwrap(), Command::Switchover { to }));
        world.run_until(|world| world.outcome.is_some())?;
        assert_eq!(world.outcome.take(), Some(Ok(())));
    }
    world.run_for(ms(100))?;
    (0..2).for_each(|machine| {
        world.inject(LoseDisk(machine, Loss::Holes { parity: machine as u64, spared: 1 }))
    });
    (0..3).for_each(|machine| world.inject(Start(machine)));
    Ok(())
}

#[test]
fn two_logs_with_different_holes_are_restored_with_no_operator() {
    for switchovers in 0..3 {
        story(None, |world| {
            damage_both_logs(world, switchovers)?;
            world.run_until_whole().map(drop)
        });
    }
}

#[test]
fn no_loss_is_accepted_before_they_have_had_their_chance() {
    story(Some((Mutation::ForceBeforeSearch, &[Promise::Saved])), |world| {
        damage_both_logs(world, 0)?;
        let offer = |world: &World| world.status(2)?.troubles.iter().find_map(Trouble::loss_after);
        world.run_until(|world| offer(world).is_some())?;
        world.inject(Command(2, Command::AcceptLoss { after: offer(world).unwrap() }));
        world.run_until_whole().map(drop)
    });
}

/// Machine 2 misses thirty writes, and so does the last copy of the coordinator.
fn save_writes_on_two_disks(world: &mut World) -> Outcome {
    world.inject(Kill(2));
    world.run_for(ms(200))?;
    world.inject(CopyValue);
    let copied = world.watermark();
    world.run_until(|world| committed(world, 0) > copied + 30).map(drop)
}

/// Nothing else shows that the last records were saved.
fn restart_with_only_the_logs(world: &mut World) {
    world.inject(RestoreValue);
    for machine in 0..3 {
        world.inject(LoseDisk(machine, Loss::Seen));
        world.inject(Start(machine));
    }
}

/// The log of machine 0 has holes, and that of machine 1 has lost its end unnoticed.
fn damage_one_log_and_tear_the_other(world: &mut World) -> Outcome {
    save_writes_on_two_disks(world)?;
    world.inject(LoseDisk(0, Loss::Holes { parity: 0, spared: 25 }));
    world.inject(LoseDisk(1, Loss::Last(10)));
    restart_with_only_the_logs(world);
    Ok(())
}

#[test]
fn a_last_write_that_passed_for_torn_is_taken_from_behind_the_holes_of_another_log() {
    story(Some((Mutation::ElectBeforeSearch, &[Promise::Saved])), |world| {
        damage_one_log_and_tear_the_other(world)?;
        world.run_until_whole().map(drop)
    });
}

#[test]
fn no_shorter_log_is_elected_while_the_search_fails() {
    story(Some((Mutation::ElectAfterFailedSearch, &[Promise::Saved])), |world| {
        damage_one_log_and_tear_the_other(world)?;
        world.inject(FailSearches(0, ms(8000)));
        world.run_for(ms(8000))?;
        world.run_until_whole().map(drop)
    });
}

/// Machines 0 and 1 cannot reach each other, and machine 2 hears both.
fn cut_between_the_holders(world: &mut World) {
    world.inject(CutOneWay(0b001, 0b010));
    world.inject(CutOneWay(0b010, 0b001));
}

#[test]
fn no_shorter_log_is_elected_while_the_searcher_does_not_hear_its_node() {
    story(Some((Mutation::ElectAfterFailedSearch, &[Promise::Saved])), |world| {
        save_writes_on_two_disks(world)?;
        // Only machine 1 has the record that is missing.
        world.inject(LoseDisk(0, Loss::Hole(Position(committed(world, 0).0 - 15))));
        world.inject(LoseDisk(1, Loss::Last(10)));
        restart_with_only_the_logs(world);
        cut_between_the_holders(world);
        world.run_for(ms(15_000))?;
        world.inject(Heal);
        world.run_until_whole().map(drop)
    });
}

#[test]
fn status_names_the_node_that_only_the_searcher_does_not_hear() {
    story(None, |world| {
        save_writes_on_two_disks(world)?;
        world.inject(LoseDisk(0, Loss::Hole(Position(committed(world, 0).0 - 15))));
        world.inject(LoseDisk(1, Loss::Last(10)));
        restart_with_only_the_logs(world);
        cut_between_the_holders(world);
        world.run_for(ms(15_000))?;
        let troubles = world.status(2).unwrap().troubles;
        assert!(troubles.contains(&Trouble::SearchHeldUp(name_of(1))), "{troubles:?}");
        world.inject(Heal);
        world.run_until_whole().map(drop)
    });
}

#[test]
fn a_loss_can_be_accepted_while_the_search_fails() {
    story(None, |world| {
        damage_one_log_and_tear_the_other(world)?;
        world.inject(FailSearches(0, ms(3_600_000)));
        accept_loss(world, 1)?;
        world.run_until_whole().map(drop)
    });
}

#[test]
fn a_last_write_that_passes_for_torn_in_both_logs_is_put_together() {
    story(Some((Mutation::ElectBeforeSearch, &[Promise::Saved])), |world| {
        save_writes_on_two_disks(world)?;
        (0..2).for_each(|machine| world.inject(LoseDisk(machine, Loss::Torn(20, machine as u64))));
        restart_with_only_the_logs(world);
        world.run_until_whole().map(drop)
    });
}

#[test]
fn a_hole_further_back_does_not_keep_a_bad_last_write_from_being_looked_for() {
    story(Some((Mutation::ElectBeforeSearch, &[Promise::Saved])), |world| {
        save_writes_on_two_disks(world)?;
        // Machine 1 sees no trace of its last write, and is known to have all else that 0 had.
        let hole = Position(committed(world, 0).0 - 25);
        world.inject(LoseDisk(0, Loss::Torn(15, 0)));
        world.inject(LoseDisk(1, Loss::Traceless(15, 1)));
        world.inject(LoseDisk(0, Loss::Hole(hole)));
        restart_with_only_the_logs(world);
        world.run_until_whole().map(drop)
    });
}

/// Machine 0 has a sound store, and a log that only the store of machine 1 reaches.
fn strand_a_store(world: &mut World) -> Outcome {
    world.inject(Kill(2));
    world.run_until(|world| world.config().sync_set.len() == 2)?;
    world.run_until(|world| (100..200).contains(&(committed(world, 0).0 % 300)))?;
    world.inject(Kill(1));
    world.inject(LoseDisk(0, Loss::Stranded(20)));
    Ok(())
}

#[test]
fn no_loss_is_accepted_before_a_stranded_store_is_back_in_use() {
    story(Some((Mutation::ForceBeforeGoingBack, &[Promise::Saved])), |world| {
        strand_a_store(world)?;
        (1..3).for_each(|machine| world.inject(LoseDisk(machine, Loss::Empty)));
        (0..3).for_each(|machine| world.inject(Start(machine)));
        let offer = |world: &World| world.status(1)?.troubles.iter().find_map(Trouble::loss_after);
        world.run_until(|world| {
            let status = world.status(1);
            offer(world).is_some() && status.unwrap().members.iter().all(|it| it.reachable)
        })?;
        // Only what the store lacks may be lost, whatever the operator is shown.
        world.forgive_after(world.status(1).unwrap().members[0].report.unwrap().readable);
        world.inject(Command(1, Command::AcceptLoss { after: offer(world).unwrap() }));
        world.run_until_whole().map(drop)
    });
}

#[test]
fn a_node_that_has_gone_back_to_its_store_costs_nothing_if_the_other_returns() {
    story(None, |world| {
        strand_a_store(world)?;
        [0, 2].into_iter().for_each(|machine| world.inject(Start(machine)));
        world.run_for(ms(15_000))?;
        let report = world.status(0).and_then(|status| status.members[0].report).unwrap();
        assert_eq!(report.footing, Footing::Whole);
        world.inject(Start(1));
        world.run_until_whole().map(drop)
    });
}

#[test]
fn writes_that_were_really_torn_need_no_operator_and_are_called_no_loss() {
    story(None, |world| {
        (0..3).for_each(|machine| world.inject(LoseDisk(machine, Loss::Torn(0, 0))));
        (0..3).for_each(|machine| world.inject(Start(machine)));
        world.run_until(|world| {
            let mut troubles = world.status(0).into_iter().flat_map(|status| status.troubles);
            assert!(!troubles.any(|it| matches!(it, Trouble::DisksLost { .. })));
            world.primary().is_some()
        })?;
        world.run_until_whole().map(drop)
    });
}

#[test]
fn the_search_for_a_torn_write_waits_for_no_member_outside_the_sync_set() {
    story(None, |world| {
        world.inject(Kill(2));
        world.run_until(|world| world.config().sync_set.len() == 2)?;
        (0..2).for_each(|machine| world.inject(LoseDisk(machine, Loss::Torn(0, 0))));
        (0..2).for_each(|machine| world.inject(Start(machine)));
        // It never runs for long enough to be searched, nor is away for long enough to count as gone.
        for round in 0..10 {
            if round == 9 {
                let reason = Trouble::CoordinatorUnproven { unheard: vec![name_of(2)] };
                assert_eq!(world.status(0).unwrap().troubles[0], reason);
                world.inject(Command(0, Command::Resume));
            }
            world.inject(Start(2));
            world.run_for(ms(200))?;
            world.inject(Kill(2));
            world.run_for(ms(2000))?;
        }
        assert!(world.primary().is_some());
        Ok(())
    });
}

#[test]
fn torn_writes_need_no_operator_though_a_node_or_a_link_comes_back_late() {
    let tear_all = |world: &mut World| {
        (0..3).for_each(|machine| world.inject(LoseDisk(machine, Loss::Torn(0, 0))));
        (0..2).for_each(|machine| world.inject(Start(machine)));
    };
    story(None, |world| {
        tear_all(world);
        world.run_for(ms(15_000))?;
        world.inject(Start(2));
        world.run_until_whole().map(drop)
    });
    story(None, |world| {
        tear_all(world);
        world.inject(Start(2));
        cut_between_the_holders(world);
        world.run_for(ms(15_000))?;
        world.inject(Heal);
        world.run_until_whole().map(drop)
    });
}

/// Asks the primary to remove machine 2.
fn remove_the_third(world: &mut World) -> Result<Result<(), CommandError>, Violation> {
    world.inject(Command(0, Command::RemoveMember { name: name_of(2) }));
    world.run_until(|world| world.outcome.is_some())?;
    Ok(world.outcome.take().unwrap())
}

#[test]
fn no_member_is_removed_until_a_backup_with_a_sound_store_stays() {
    let mishaps: [&[Fault]; 3] =
        [&[LoseDisk(1, Loss::Store), Start(1)], &[Corrupt(1)], &[Corrupt(1), Condemn(1)]];
    for (mishap, is_stopped) in mishaps.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        story(None, |world| {
            world.inject(HoldCopies(1, ms(6000)));
            mishap.iter().for_each(|fault| world.inject(fault.clone()));
            world.run_for(ms(2000))?;
            if is_stopped {
                world.inject(Kill(2));
            }
            world.run_for(ms(2000))?;
            assert_eq!(world.config().sync_set.contains(&name_of(2)), !is_stopped);
            assert!(world.config().sync_set.contains(&name_of(1)));
            assert_eq!(remove_the_third(world)?, Err(CommandError::NoBackup));

            world.inject(Condemn(1));
            world.run_for(ms(10_000))?;
            assert_eq!(remove_the_third(world)?, Ok(()));
            world.inject(LoseDisk(0, Loss::Empty));
            world.inject(Start(0));
            world.run_until_whole().map(drop)
        });
    }
}

#[test]
fn a_removal_is_given_up_if_the_store_that_stays_goes_wrong_meanwhile() {
    story(None, |world| {
        world.inject(CoordinatorFull(true));
        world.inject(Command(0, Command::RemoveMember { name: name_of(2) }));
        world.inject(Corrupt(1));
        world.run_for(ms(500))?;
        world.inject(CoordinatorFull(false));
        world.run_until(|world| world.outcome.is_some())?;
        assert_eq!(world.outcome.take(), Some(Err(CommandError::Unfinished)));
        world.run_until(|world| world.config().sync_set.len() == 3).map(drop)
    });
}

#[test]
fn a_member_that_has_never_started_is_removed_whatever_stays() {
    story(None, |world| {
        (1..3).for_each(|machine| world.inject(Corrupt(machine)));
        let name = name_of(3);
        let add = Command::AddMember { name, peer_address: String::new() };
        for command in [add, Command::RemoveMember { name }] {
            world.run_for(ms(500))?;
            world.inject(Command(0, command));
            world.run_until(|world| world.outcome.is_some())?;
            assert_eq!(world.outcome.take(), Some(Ok(())));
        }
        Ok(())
    });
}

#[test]
fn a_forced_election_goes_to_the_store_that_reaches_a_suspect_nodes_log() {
    for (asked, loss) in (0..3).flat_map(|asked| [(asked, Loss::Empty), (asked, Loss::Old)]) {
        story(None, |world| {
            world.inject(CopyDisk(0));
            world.run_until(|world| (620..630).contains(&committed(world, 0).0))?;
            world.inject(LoseDisk(2, Loss::Damaged));
            world.inject(Corrupt(1));
            world.run_for(ms(100))?;
            let saved = committed(world, 0);
            world.inject(LoseDisk(0, loss));
            world.inject(Kill(1));
            (0..3).for_each(|machine| world.inject(Start(machine)));
            assert!(accept_loss(world, asked)? >= saved);
            assert_eq!(world.config().leader, Some(name_of(2)));
            world.inject(Condemn(1));
            world.run_until_whole().map(drop)
        });
    }
}

#[test]
fn it_goes_to_an_empty_node_only_if_the_one_with_data_could_not_take_office() {
    for (hidden, leader) in [(0, 2), (0b100, 0)] {
        story(None, |world| {
            (0..2).for_each(|machine| world.inject(LoseDisk(machine, Loss::Empty)));
            world.inject(HideCoordinator(hidden));
            (0..2).for_each(|machine| world.inject(Start(machine)));
            world.run_for(ms(5000))?;
            assert!(accept_loss(world, 0)? >= Position(300));
            assert_eq!(world.config().leader, Some(name_of(leader)));
            world.run_until_whole().map(drop)
        });
    }
}
