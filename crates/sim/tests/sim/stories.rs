//! One story for each thing that an operator is told to expect. The promises are checked all along.
//! Times are simulated, so limits on them do not depend on the machine that runs the test.

use std::time::Duration;

use abreast_log::{Epoch, Position};
use abreast_replication::{Command, CommandError, Mutation, Trouble};
use abreast_sim::Fault::*;
use abreast_sim::{Loss, Promise, Settings, Violation, World, name_of};

type Outcome = Result<(), Violation>;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// Tells the story to twenty clusters, each whole and under load, with machine 0 as its primary.
fn story(members: usize, tell: impl Fn(&mut World) -> Outcome) {
    for seed in 0..20 {
        let mut world = World::new(seed, Settings { members, ..Settings::default() });
        world.run_until_whole().and_then(|_| world.run_for(ms(1000 + seed * 7))).unwrap();
        assert_eq!(world.primary(), Some(0));
        tell(&mut world).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

/// How long it takes until a new primary acknowledges a write.
fn failover(world: &mut World) -> Result<Duration, Violation> {
    let primaries = world.counts.primaries;
    let elected = world.run_until(|world| world.counts.primaries > primaries)?;
    let writes = world.counts.writes;
    Ok(elected + world.run_until(|world| world.counts.writes > writes)?)
}

fn command(world: &mut World, machine: usize, command: Command) -> Result<(), CommandError> {
    world.inject(Command(machine, command));
    world.run_until(|world| world.outcome.is_some()).unwrap();
    world.outcome.take().unwrap()
}

fn trouble(world: &World, machine: usize) -> Option<Trouble> {
    world.status(machine)?.troubles.into_iter().next()
}

#[test]
fn writes_resume_within_a_second_of_a_kill_and_no_read_is_refused() {
    story(4, |world| {
        world.inject(Kill(0));
        assert!(failover(world)? < ms(1000));
        world.run_for(ms(3000))?;
        assert_eq!((world.counts.stale_refusals, world.config().epoch), (0, Epoch(2)));
        Ok(())
    });
}

/// A backup that is cut off with the primary would believe it, if it vouched.
#[test]
fn a_machine_whose_clock_missed_a_pause_serves_and_vouches_for_nothing_stale() {
    for (frozen, cut_off) in [(0, 0), (1, 0), (0, 0b11)] {
        story(4, |world| {
            if cut_off != 0 {
                // It leaves the sync set, and comes back while the primary cannot record that.
                world.inject(Kill(1));
                world.run_until(|world| world.config().sync_set.len() == 3)?;
                [HideCoordinator(1), Start(1)].into_iter().for_each(|it| world.inject(it));
                world.run_for(ms(2000))?;
                [HideCoordinator(cut_off), Isolate(cut_off)]
                    .into_iter()
                    .for_each(|it| world.inject(it));
            }
            world.inject(Freeze(frozen));
            world.run_for(ms(6000))?;
            world.inject(Resume(frozen));
            world.run_for(ms(3000))?;
            world.inject(Heal);
            world.run_until_whole().map(drop)
        });
    }
}

#[test]
fn a_step_of_the_time_of_day_costs_a_few_heartbeats_and_no_election() {
    story(4, |world| {
        (0..4).for_each(|machine| world.inject(StepTimeOfDay(machine)));
        assert!(world.run_until_whole()? < ms(250));
        assert_eq!(world.config().epoch, Epoch(1));
        Ok(())
    });
}

#[test]
fn writes_resume_within_one_and_a_half_of_a_freeze_or_a_cut() {
    for fault in [Pause(0), PowerCut(0), Isolate(1), CutOneWay(1, !1), CutOneWay(!1, 1)] {
        story(4, |world| {
            world.inject(fault.clone());
            assert!(failover(world)? < ms(1500));
            world.run_for(ms(200))?;
            assert_eq!(world.counts.stale_refusals, 0);
            [Heal, Resume(0), Start(0)].into_iter().for_each(|end| world.inject(end));
            world.run_until_whole().map(drop)
        });
    }
}

#[test]
fn primaries_die_one_after_another_until_two_nodes_are_left() {
    story(5, |world| {
        for _ in 0..3 {
            world.inject(Kill(world.primary().unwrap()));
            failover(world)?;
        }
        assert_eq!(world.config().sync_set.len(), 2);
        Ok(())
    });
}

#[test]
fn a_whole_cluster_comes_back_from_a_power_cut_once_every_node_has() {
    story(4, |world| {
        (0..4).for_each(|machine| world.inject(PowerCut(machine)));
        (0..3).for_each(|machine| world.inject(Start(machine)));
        world.run_for(ms(3000))?;
        let waits_for_it = |away: &[_]| away == [name_of(3)];
        assert!(
            matches!(trouble(world, 0), Some(Trouble::Waiting { away, .. }) if waits_for_it(&away))
        );
        world.inject(Start(3));
        world.run_until_whole().map(drop)
    });
}

#[test]
fn neither_one_bad_link_nor_a_stall_of_every_node_causes_an_election() {
    story(4, |world| {
        world.inject(CutOneWay(1, 1 << 2));
        world.run_for(ms(5000))?;
        world.inject(Heal);
        world.run_until_whole()?;
        (0..4).for_each(|machine| world.inject(Pause(machine)));
        world.run_for(ms(1500))?;
        (0..4).rev().for_each(|machine| world.inject(Resume(machine)));
        world.run_until_whole()?;
        (0..4).for_each(|machine| world.inject(StickDisk(machine, ms(6000))));
        world.run_for(ms(8000))?;
        world.run_until_whole()?;
        assert_eq!(world.config().epoch, Epoch(1));
        Ok(())
    });
}

#[test]
fn a_backup_behind_a_slow_link_begins_to_serve_though_its_lag_stays_over_a_second() {
    story(3, |world| {
        [Kill(2), SlowLink(2, ms(600), ms(600)), Start(2)]
            .into_iter()
            .for_each(|it| world.inject(it));
        world.run_for(ms(15_000))?;
        let lag = world.status(2).unwrap().members[2].report.unwrap().lag;
        assert!(lag.is_some_and(|lag| ms(1000) < lag && lag < ms(1850)), "{lag:?}");
        Ok(())
    });
}

#[test]
fn a_primary_with_a_stuck_disk_gives_way() {
    story(3, |world| {
        world.inject(StickDisk(0, ms(60_000)));
        assert!(failover(world)? < ms(3500));
        assert_eq!(trouble(world, 1), Some(Trouble::Stalled(name_of(0))));
        Ok(())
    });
}

#[test]
fn without_the_coordinator_writes_go_on_with_three_nodes_and_reads_with_two() {
    story(4, |world| {
        let goes_on = |world: &mut World, fault| {
            world.inject(fault);
            world.run_for(ms(3000))?;
            let before = world.counts;
            world.run_for(ms(100))?;
            assert!(world.counts.reads > before.reads && world.counts.stale_refusals == 0);
            Ok(world.counts.writes > before.writes)
        };
        world.inject(CoordinatorDown(true));
        assert!(goes_on(world, Kill(1))?);
        assert_eq!(trouble(world, 0), Some(Trouble::NoCoordinator));
        assert!(!goes_on(world, Kill(2))?);
        let troubles = world.status(0).unwrap().troubles;
        assert!(
            [Trouble::NoCoordinator, Trouble::NoWitness].iter().all(|it| troubles.contains(it))
        );
        assert!(goes_on(world, CoordinatorDown(false))?);
        Ok(())
    });
}

#[test]
fn a_switchover_is_quick_and_leaves_no_write_uncertain() {
    story(4, |world| {
        world.inject(Command(0, Command::Switchover { to: Some(name_of(2)) }));
        assert!(failover(world)? < ms(200));
        world.run_until(|world| world.outcome.is_some())?;
        assert_eq!((world.primary(), &world.outcome), (Some(2), &Some(Ok(()))));
        assert_eq!((world.counts.uncertain_writes, world.counts.stale_refusals), (0, 0));
        Ok(())
    });
}

#[test]
fn a_switchover_without_the_coordinator_stops_no_writes() {
    story(3, |world| {
        world.inject(CoordinatorDown(true));
        let outcome = command(world, 0, Command::Switchover { to: None });
        assert_eq!((outcome, world.primary()), (Err(CommandError::Unfinished), Some(0)));
        Ok(())
    });
}

#[test]
fn a_switchover_passes_over_a_backup_that_cannot_reach_the_coordinator() {
    for (hidden, other) in [(1, 2), (2, 1)] {
        story(3, |world| {
            world.inject(HideCoordinator(1 << hidden));
            world.run_for(ms(4000))?;
            let outcome = command(world, 0, Command::Switchover { to: None });
            assert_eq!((outcome, world.primary()), (Ok(()), Some(other)));
            Ok(())
        });
    }
}

#[test]
fn a_member_is_replaced_by_a_new_one() {
    story(2, |world| {
        let remove = |machine| Command::RemoveMember { name: name_of(machine) };
        assert_eq!(command(world, 0, remove(0)), Err(CommandError::IsPrimary(name_of(0))));
        assert_eq!(command(world, 0, remove(1)), Err(CommandError::NoBackup));
        let add = Command::AddMember { name: name_of(2), peer_address: String::new() };
        assert_eq!(command(world, 1, add), Ok(()));
        world.add_machine(name_of(2));
        world.run_until_whole()?;
        assert_eq!(command(world, 0, remove(1)), Ok(()));
        assert_eq!(world.config().sync_set, [name_of(0), name_of(2)].into());
        world.run_until_whole().map(drop)
    });
}

#[test]
fn an_empty_disk_takes_one_checkpoint_though_the_log_moves_on() {
    for members in [2, 4] {
        story(members, |world| {
            world.run_for(ms(2000))?;
            world.inject(LoseDisk(1, Loss::Empty));
            world.inject(Start(1));
            world.inject(HoldStreams(1, ms(15_000)));
            world.run_for(ms(100))?;
            world.run_until_whole()?;
            assert_eq!(world.counts.installs, 1);
            Ok(())
        });
    }
}

#[test]
fn a_store_that_differs_serves_nothing_until_it_is_rebuilt() {
    story(3, |world| {
        world.inject(Corrupt(1));
        world.run_for(ms(3000))?;
        assert_eq!(trouble(world, 0), Some(Trouble::Diverged(name_of(1))));
        assert_eq!(world.counts.installs, 0);
        world.inject(Condemn(1));
        world.run_until_whole()?;
        assert_eq!((trouble(world, 0), world.counts.installs), (None, 1));
        Ok(())
    });
}

#[test]
fn a_trial_swap_shows_a_full_coordinator_and_stops_no_writes() {
    story(3, |world| {
        for (is_full, outcome) in [(true, Err(CommandError::Unfinished)), (false, Ok(()))] {
            world.inject(CoordinatorFull(is_full));
            for machine in 0..2 {
                assert_eq!(command(world, machine, Command::TrySwap), outcome);
                assert_eq!((world.counts.primaries, world.primary()), (1, Some(0)));
            }
        }
        world.run_until_whole().map(drop)
    });
}

#[test]
fn a_doubt_is_withdrawn_unless_it_is_being_recorded() {
    story(3, |world| {
        let doubt = || Command(1, Command::Doubt { names: vec![name_of(1)] });
        [CoordinatorDown(true), doubt()].into_iter().for_each(|it| world.inject(it));
        world.run_for(ms(1000))?;
        [WithdrawDoubt(1), CoordinatorDown(false)].into_iter().for_each(|it| world.inject(it));
        world.run_for(ms(3000))?;
        assert_eq!(world.config().members[1].doubt, None);

        world.inject(doubt());
        world.run_until(|world| world.config().members[1].doubt.is_some())?;
        world.inject(WithdrawDoubt(1));
        world.run_until(|world| world.outcome.is_some())?;
        assert_eq!(world.outcome, Some(Ok(())));
        Ok(())
    });
}

#[test]
fn a_store_that_was_away_when_the_others_were_judged_neither_serves_nor_leads() {
    let tell = |world: &mut World| {
        world.inject(Kill(0));
        world.inject(Rot(0));
        assert_eq!(command(world, 1, Command::Doubt { names: vec![name_of(0)] }), Ok(()));
        world.inject(Start(0));
        world.run_for(ms(3000))?;
        assert_eq!(trouble(world, 1), Some(Trouble::Diverged(name_of(0))));
        let primary = world.primary().unwrap();
        world.inject(Kill(primary));
        failover(world)?;
        assert_eq!(world.primary(), Some(3 - primary));

        world.inject(Start(primary));
        world.inject(Condemn(0));
        let doubt = world.config().members[0].doubt.unwrap();
        assert_eq!(command(world, 0, Command::Settle { doubt }), Ok(()));
        world.run_until_whole().map(drop)
    };
    story(3, tell);
    let weakening = Some(Mutation::IgnoreDoubt);
    let mut world = World::new(0, Settings { members: 3, weakening, ..Settings::default() });
    world.run_until_whole().and_then(|_| world.run_for(ms(1000))).unwrap();
    assert_eq!(tell(&mut world).map_err(|violation| violation.promise), Err(Promise::Saved));
}

#[test]
fn of_two_processes_with_one_name_the_earlier_halts() {
    story(3, |world| {
        world.inject(Twin(0));
        failover(world)?;
        world.run_until_whole()?;
        assert!(world.status(0).is_none());
        Ok(())
    });
}

#[test]
fn with_two_nodes_gone_only_an_operator_goes_on_and_they_can_still_rejoin() {
    story(4, |world| {
        let accept_any = Command::AcceptLoss { after: Position::ZERO };
        assert_eq!(command(world, 2, accept_any), Err(CommandError::NotBlocked));
        // Only the first two get the last writes.
        (2..4).for_each(|machine| world.inject(HoldStreams(machine, ms(4000))));
        world.run_for(ms(3000))?;
        (0..2).for_each(|machine| world.inject(PowerCut(machine)));
        (2..4).for_each(|machine| world.inject(BreakConnections(machine)));
        world.run_for(ms(5000))?;
        let Some(Trouble::Waiting { away, after }) = trouble(world, 2) else {
            panic!("it went on")
        };
        assert_eq!((away, world.config().epoch), (vec![name_of(0), name_of(1)], Epoch(1)));

        world.forgive_after(after);
        assert_eq!(command(world, 2, Command::AcceptLoss { after }), Ok(()));
        (0..2).for_each(|machine| world.inject(Start(machine)));
        world.run_until_whole().map(drop)
    });
}

/// The first two machines come back together with `loss`, and only an operator can go on.
fn lose_two_disks(world: &mut World, loss: Loss) -> Outcome {
    (0..2).for_each(|machine| world.inject(LoseDisk(machine, loss)));
    (0..2).for_each(|machine| world.inject(Start(machine)));
    world.run_for(ms(5000))?;
    let Some(Trouble::DisksLost { mut lost, after }) = trouble(world, 2) else {
        panic!("it went on")
    };
    lost.sort();
    assert_eq!(lost, [name_of(0), name_of(1)]);

    world.forgive_after(after);
    assert_eq!(command(world, 0, Command::AcceptLoss { after }), Ok(()));
    world.run_until_whole().map(drop)
}

#[test]
fn two_lost_disks_stop_the_cluster() {
    story(3, |world| lose_two_disks(world, Loss::Empty));
}

/// The copies are of the present epoch, so neither node can tell that anything is missing.
#[test]
fn two_old_disks_stop_the_cluster_if_a_third_node_remembers_what_they_held() {
    story(3, |world| {
        (0..2).for_each(|machine| world.inject(CopyDisk(machine)));
        // Only the first two get the last writes.
        world.inject(HoldStreams(2, ms(3000)));
        world.run_for(ms(500))?;
        lose_two_disks(world, Loss::Old)
    });
}
