//! Stories of more faults than two copies survive. The cluster must stop and say why, and lose no
//! more than an operator accepts. Random faults keep within that limit, and never get here.

mod clones;
mod copies;
mod offers;
mod recovery;
mod stale_nodes;
mod witnesses;

use std::ops::Range;
use std::time::Duration;

use abreast_log::{Epoch, FormatLevel, Position};
use abreast_replication::{Command, CommandError, Mutation, Trouble};
use abreast_sim::Fault::*;
use abreast_sim::{Fault, Loss, Promise, Settings, Violation, World, name_of};

use crate::waits::{confirm_in_vain, confirm_recovery, waits_for};

type Outcome = Result<(), Violation>;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// Tells the story to a cluster that is whole and under load, with machine 0 as its primary.
fn run(
    seed: u64,
    members: usize,
    weakening: Option<Mutation>,
    tell: impl Fn(&mut World) -> Outcome,
) -> Outcome {
    run_with(seed, Settings { members, weakening, ..Settings::default() }, tell)
}

fn run_with(seed: u64, settings: Settings, tell: impl Fn(&mut World) -> Outcome) -> Outcome {
    let mut world = World::new(seed, settings);
    world.run_until_whole().and_then(|_| world.run_for(ms(1000 + seed * 7))).unwrap();
    assert_eq!(world.primary(), Some(0));
    tell(&mut world)
}

/// Tells it to twenty. With the `weakening`, each must lose a saved write.
/// Their positions repeat after a loss, which is the harder case. Four more leap instead.
fn story(members: usize, weakening: Option<Mutation>, tell: impl Fn(&mut World) -> Outcome) {
    for seed in 0..4 {
        run_with(
            seed,
            Settings { members, level: FormatLevel::LEAPS, ..Settings::default() },
            &tell,
        )
        .unwrap_or_else(|violation| panic!("seed {seed}, with leaps: {violation}"));
    }
    for seed in 0..20 {
        run(seed, members, None, &tell)
            .unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        if weakening.is_some() {
            let broken =
                run(seed, members, weakening, &tell).map_err(|violation| violation.promise);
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
        story(members, Some(Mutation::ForceAtOnce), |world| {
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
fn a_forced_election_waits_for_a_member_that_is_opening_its_data() {
    story(4, Some(Mutation::IgnoreOpening), |world| {
        black_out_with_laggards(world, 1..3)?;
        each(world, 1..3, Start);
        for tick in 0..130 {
            if tick == 80 {
                world.inject(Command(1, Command::AcceptLoss { after: shown(world, 1) }));
            }
            world.inject(Open(3));
            world.run_for(ms(50))?;
        }
        world.inject(Start(3));
        assert_eq!(outcome(world)?, Ok(()));
        world.inject(Start(0));
        world.run_until_whole().map(drop)
    });
}

#[test]
fn a_lone_node_that_is_told_to_go_on_takes_the_better_log_of_the_next_to_start() {
    story(3, Some(Mutation::ForceAtOnce), |world| {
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
        story(3, Some(Mutation::NameLogEnd), |world| {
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
fn a_second_loss_is_named_by_the_log_that_is_kept_though_a_longer_one_is_back() {
    story(5, None, |world| {
        black_out_with_laggards(world, 1..4)?;
        each(world, 1..3, Start);
        world.run_for(ms(6000))?;
        // The forced leader saves its first record, and never takes office.
        world.inject(HoldStreams(2, ms(1000)));
        world.inject(Command(1, Command::AcceptLoss { after: shown(world, 1) }));
        world.run_for(ms(500))?;
        each(world, 1..3, Kill);
        [1, 2, 4].into_iter().for_each(|machine| world.inject(Start(machine)));
        world.run_for(ms(6000))?;
        world.outcome = None;
        accept_loss(world, 4)?;
        each(world, 0..5, Start);
        world.run_until_whole().map(drop)
    });
}

#[test]
fn a_loss_is_named_where_two_histories_part_however_often_the_cluster_has_changed_sides() {
    story(4, Some(Mutation::ForgetLosses), |world| {
        each(world, 2..4, PowerCut);
        world.run_until(|world| world.config().sync_set.len() == 2)?;
        let mut shared = None;
        for (gone, back) in [(0, 2), (2, 0), (0, 2), (2, 0), (0, 2)] {
            world.run_for(ms(2000))?;
            each(world, gone..gone + 2, PowerCut);
            each(world, back..back + 2, Start);
            world.run_for(ms(6000))?;
            let after = shown(world, back);
            match shared {
                None => world.forgive_after(after),
                Some(_) => world.unforgive(),
            }
            require(after == *shared.get_or_insert(after), "another place is named")?;
            world.inject(Command(back, Command::AcceptLoss { after }));
            assert_eq!(outcome(world)?, Ok(()));
        }
        each(world, 0..2, Start);
        world.run_until_whole().map(drop)
    });
}

#[test]
fn the_loss_that_is_named_covers_an_earlier_one_that_the_value_does_not_know() {
    for is_remade in [false, true] {
        story(4, Some(Mutation::ForgetLosses), |world| {
            each(world, 2..4, PowerCut);
            world.run_until(|world| world.config().sync_set.len() == 2)?;
            world.run_for(ms(2000))?;
            each(world, 0..2, CopyDisk);
            each(world, 0..2, |machine| LoseDisk(machine, Loss::Empty));
            each(world, 2..4, Start);
            world.run_for(ms(6000))?;
            let shared = shown(world, 2);
            accept_loss(world, 2)?;
            each(world, 0..2, Start);
            world.run_until_whole()?;
            switch_over(world, 0)?;
            each(world, 0..4, PowerCut);
            world.inject(if is_remade { RemakeValue } else { StripValue });
            each(world, 0..4, Start);
            if is_remade {
                confirm_recovery(world)?;
            }
            world.run_until_whole()?;

            each(world, 0..4, PowerCut);
            each(world, 0..2, |machine| LoseDisk(machine, Loss::Old));
            each(world, 0..2, Start);
            world.run_for(ms(6000))?;
            require(shown(world, 0) <= shared, "the loss begins earlier than is said")
        });
    }
}

#[test]
fn an_upgrade_does_not_change_the_loss_that_is_named_for_a_log_of_the_same_history() {
    let tell = |world: &mut World| {
        world.run_for(ms(2000))?;
        let saved = world.status(3).unwrap().members[3].report.unwrap().committed;
        world.inject(Isolate(0b1000));
        world.run_for(ms(2000))?;
        [1, 2, 0].into_iter().try_for_each(|to| switch_over(world, to))?;
        each(world, 0..3, PowerCut);
        world.inject(StripValue);
        each(world, 0..3, Start);
        waits_for(world, 0, &[3])?;
        world.confirm()?;
        world.run_until(|world| world.primary().is_some())?;
        each(world, 0..3, PowerCut);
        world.inject(Heal);
        world.run_for(ms(6000))?;
        assert!(Position::ZERO < saved && saved <= shown(world, 3));
        world.inject(LoseDisk(0, Loss::Empty));
        world.inject(Start(0));
        world.run_for(ms(1000))?;
        accept_loss(world, 3)?;
        each(world, 1..3, Start);
        world.run_until_whole().map(drop)
    };
    (0..10).try_for_each(|seed| run_untrimmed(seed, None, tell)).unwrap();
}

#[test]
fn a_value_that_was_made_anew_loses_nothing_and_outlasts_one_empty_disk() {
    story(3, None, |world| {
        black_out_with_laggards(world, 2..3)?;
        world.inject(RemakeValue);
        world.inject(LoseDisk(0, Loss::Empty));
        each(world, 0..3, Start);
        confirm_recovery(world)?;
        world.run_until_whole().map(drop)
    });
}

#[test]
fn two_empty_disks_stop_a_cluster_whose_value_was_made_anew() {
    story(3, Some(Mutation::BelieveZeroFloor), |world| {
        black_out_with_laggards(world, 2..3)?;
        world.inject(RemakeValue);
        // So only the floor can show it.
        world.inject(LoseDisk(2, Loss::Seen));
        each(world, 0..2, CopyDisk);
        each(world, 0..2, |machine| LoseDisk(machine, Loss::Empty));
        each(world, 0..3, Start);
        world.run_for(ms(5000))?;
        confirm_in_vain(world, 2)?;
        assert!(matches!(trouble(world, 2), Trouble::DisksLost { .. }));
        each(world, 0..2, |machine| LoseDisk(machine, Loss::Old));
        each(world, 0..2, Start);
        confirm_recovery(world)?;
        world.run_until_whole().map(drop)
    });
}

/// The first `count` machines go on alone for `span`, and then come back as they were before it.
fn put_back_disks(
    world: &mut World,
    count: usize,
    span: Duration,
    restarted: Range<usize>,
) -> Outcome {
    world.inject(Isolate((1 << count) - 1));
    world.run_for(ms(200))?;
    each(world, 0..count, CopyDisk);
    world.run_for(span)?;
    each(world, restarted.clone(), PowerCut);
    each(world, 0..count, |machine| LoseDisk(machine, Loss::Old));
    world.inject(Heal);
    each(world, restarted, Start);
    world.run_for(ms(5000))
}

#[test]
fn two_old_disks_stop_the_cluster_though_no_other_node_saw_their_writes() {
    for restarted in [0..2, 0..4] {
        story(4, Some(Mutation::IgnoreWatermark), |world| {
            put_back_disks(world, 2, ms(3000), restarted.clone())?;
            for machine in 0..4 {
                assert!(matches!(trouble(world, machine), Trouble::DisksOld { .. }));
            }
            accept_loss(world, 2)?;
            world.run_until_whole()?;
            // The old watermark does not stand in the way of the next start.
            each(world, 0..4, PowerCut);
            each(world, 0..4, Start);
            world.run_until_whole().map(drop)
        });
    }
}

#[test]
fn a_third_disk_shows_two_old_ones_after_a_power_cut_though_it_reaches_the_watermark() {
    for is_remade in [false, true] {
        story(3, Some(Mutation::ForgetHoldings), |world| {
            each(world, 0..2, CopyDisk);
            world.run_for(ms(3000))?;
            // The coordinator witnesses the last writes, and then forgets them.
            world.inject(CopyValue);
            world.inject(HoldStreams(2, ms(600)));
            world.run_for(ms(500))?;
            black_out_with_laggards(world, 2..3)?;
            world.inject(if is_remade { RemakeValue } else { RestoreValue });
            each(world, 0..2, |machine| LoseDisk(machine, Loss::Old));
            each(world, 0..3, Start);
            world.run_for(ms(5000))?;
            confirm_in_vain(world, 2)?;
            assert!(matches!(trouble(world, 2), Trouble::DisksLost { .. }));
            accept_loss(world, 2)?;
            world.run_until_whole().map(drop)
        });
    }
}

#[test]
fn a_backup_raises_the_watermark_if_the_primary_cannot() {
    story(4, Some(Mutation::IgnoreWatermark), |world| {
        world.inject(HideCoordinator(1));
        // So the third record of each write is on a disk that goes back too.
        put_back_disks(world, 3, ms(5000), 0..4)?;
        assert!(matches!(trouble(world, 0), Trouble::DisksOld { .. }));
        Ok(())
    });
}

#[test]
fn what_a_primary_has_called_committed_counts_against_its_disk() {
    let tell = |world: &mut World| {
        // Machine 2 hears of commits, and of little else before the first two are put back.
        world.inject(HoldStreams(2, ms(3000)));
        world.run_for(ms(20))?;
        each(world, 0..2, CopyDisk);
        world.inject(CopyValue);
        let durable = |machine: usize| world.status(machine)?.members[machine].report;
        let copied = (0..2).map(|machine| durable(machine).unwrap().durable.position).max();
        let has_committed_more = |world: &World| {
            let committed = world.status(0).unwrap().members[0].report.unwrap().committed;
            Some(committed) > copied.map(|copied| Position(copied.0 + 2))
        };
        world.run_until(has_committed_more)?;
        world.run_for(ms(2))?;
        each(world, 0..2, |machine| LoseDisk(machine, Loss::Old));
        world.inject(RestoreValue);
        each(world, 0..2, Start);
        world.run_for(ms(5000))
    };
    story(3, None, tell);
    // A report may come in time to do the same, so not every cluster goes wrong.
    let is_broken = |seed| run(seed, 3, Some(Mutation::IgnoreCommits), tell).is_err();
    assert!((0..20).any(is_broken));
}

#[test]
fn the_watermark_rises_once_a_second_and_rests_with_the_log() {
    story(4, None, |world| {
        let before = world.counts.watermarks;
        world.run_for(ms(10_000))?;
        assert!((9..=11).contains(&(world.counts.watermarks - before)));
        world.idle = true;
        world.run_for(ms(1200))?;
        let committed = world.status(0).unwrap().members[0].report.unwrap().committed;
        assert_eq!(world.watermark(), committed);
        let before = world.counts.watermarks;
        world.run_for(ms(20_000))?;
        assert_eq!((world.counts.watermarks, world.status(0).unwrap().troubles), (before, vec![]));
        Ok(())
    });
}

/// The coordinator goes back to when machines 0 and 1 were the sync set. Then 1 left, 2 and 3 saved
/// writes, and 0 has lost its disk. Only if machine 1 `knows` did it see the later values.
fn restore_old_value(world: &mut World, knows: bool) -> Outcome {
    restore_value_from_before(world, knows, &[])
}

/// The same, but the role has also gone to each of the `successors` since.
fn restore_value_from_before(world: &mut World, knows: bool, successors: &[usize]) -> Outcome {
    let sync_set_has = |size| move |world: &World| world.config().sync_set.len() == size;
    each(world, 2..4, Kill);
    world.run_until(sync_set_has(2))?;
    world.inject(CopyValue);
    if !knows {
        world.inject(Kill(1));
    }
    each(world, 2..4, Start);
    world.run_until(|world| world.config().sync_set.contains(&name_of(3)))?;
    world.run_for(ms(100))?;
    world.inject(Kill(1));
    world.run_for(ms(3000))?;
    for successor in successors {
        let to = Some(name_of(*successor));
        world.inject(Command(world.primary().unwrap(), Command::Switchover { to }));
        assert_eq!(outcome(world)?, Ok(()));
        world.run_for(ms(1000))?;
    }
    each(world, 0..4, PowerCut);
    world.inject(LoseDisk(0, Loss::Empty));
    world.inject(RestoreValue);
    // Or there could be no second history.
    world.inject(BelieveValue(true));
    Ok(())
}

fn remake_value_and_recover(world: &mut World) -> Outcome {
    each(world, 0..4, Kill);
    world.inject(RemakeValue);
    world.inject(BelieveValue(false));
    each(world, 0..4, Start);
    confirm_recovery(world)?;
    world.run_until_whole().map(drop)
}

#[test]
fn a_node_that_has_seen_a_later_value_halts_and_the_others_say_why() {
    // The witness is of the old sync set, or has come and gone before those nodes start.
    for (knows, witness) in [(true, 1), (false, 2)] {
        story(4, Some(Mutation::CompareOnlyEpochs), |world| {
            restore_old_value(world, knows)?;
            world.inject(Start(witness));
            world.run_for(ms(500))?;
            world.inject(Kill(witness));
            // However often the version rises.
            for _ in 0..10 {
                world.inject(Kill(0));
                world.inject(Start(0));
                world.run_for(ms(100))?;
            }
            world.inject(Start(1));
            world.run_for(ms(5000))?;
            let witnesses = vec![name_of(witness)];
            assert_eq!(
                trouble(world, 0),
                Trouble::CoordinatorOld { witnesses, after: Some(shown(world, 0)) }
            );
            remake_value_and_recover(world)
        });
    }
}

#[test]
fn nodes_that_come_back_to_a_fork_keep_their_writes_and_stop_it() {
    let tell = |world: &mut World| {
        restore_old_value(world, false)?;
        each(world, 0..2, Start);
        world.run_for(ms(100))?;
        // Nothing can tell these two that they lack anything.
        world.forgive_after(world.status(1).unwrap().members[1].report.unwrap().durable.position);
        world.run_until(|world| world.primary().is_some())?;
        let forked = world.config().floor.position;
        world.run_for(ms(2000))?;
        each(world, 2..4, Start);
        world.run_for(ms(5000))?;
        for machine in 2..4 {
            let kept = world.status(machine).unwrap().members[machine].report.unwrap().durable;
            if kept.epoch != Epoch(1) || kept.position < forked {
                let how = format!("machine {machine} has given up its log");
                return Err(Violation { promise: Promise::Saved, how });
            }
        }
        assert!(matches!(trouble(world, 0), Trouble::Forked { holders, .. } if holders.len() == 2));
        assert_eq!((world.primary(), shown(world, 0).next()), (None, forked));
        world.inject(Command(3, Command::AcceptLoss { after: shown(world, 3) }));
        assert_eq!(outcome(world)?, Ok(()));
        world.run_until_whole().map(drop)
    };
    story(4, Some(Mutation::YieldCommitted), tell);
}

#[test]
fn the_earlier_history_of_a_fork_is_kept_if_the_other_folders_are_emptied() {
    story(4, None, |world| {
        restore_old_value(world, false)?;
        each(world, 0..2, Start);
        world.run_for(ms(100))?;
        let shared = world.status(1).unwrap().members[1].report.unwrap().durable.position;
        world.forgive_after(shared);
        world.run_for(ms(3000))?;
        each(world, 2..4, Start);
        world.run_for(ms(3000))?;
        each(world, 0..2, |machine| LoseDisk(machine, Loss::Empty));
        each(world, 0..2, Start);
        world.run_for(ms(3000))?;
        world.unforgive();
        world.inject(Command(0, Command::AcceptLoss { after: shown(world, 0) }));
        assert_eq!(outcome(world)?, Ok(()));
        world.run_until_whole().map(drop)
    });
}

#[test]
fn a_node_of_an_epoch_that_the_value_never_knew_stops_those_that_have_gone_on() {
    let tell = |world: &mut World| {
        restore_value_from_before(world, false, &[2, 3, 2])?;
        each(world, 0..2, Start);
        world.run_for(ms(100))?;
        world.forgive_after(world.status(1).unwrap().members[1].report.unwrap().durable.position);
        world.run_for(ms(3000))?;
        assert!(world.primary().is_some());
        each(world, 2..4, Start);
        world.run_for(ms(5000))?;
        if world.primary().is_some() {
            let how = "the cluster goes on without the writes of machines 2 and 3".into();
            return Err(Violation { promise: Promise::Saved, how });
        }
        assert!(matches!(trouble(world, 0), Trouble::CoordinatorOld { after: Some(_), .. }));
        each(world, 0..2, |machine| LoseDisk(machine, Loss::Empty));
        world.unforgive();
        each(world, 2..4, Kill);
        world.inject(RemakeValue);
        each(world, 0..4, Start);
        world.run_for(ms(3000))?;
        world.inject(Command(0, Command::AcceptLoss { after: shown(world, 0) }));
        assert_eq!(outcome(world)?, Ok(()));
        world.run_until_whole().map(drop)
    };
    story(4, Some(Mutation::ServeOnOldValue), tell);
}

fn switch_over(world: &mut World, to: usize) -> Outcome {
    let to = Some(name_of(to));
    world.inject(Command(world.primary().unwrap(), Command::Switchover { to }));
    assert_eq!(outcome(world)?, Ok(()));
    world.run_for(ms(1000))
}

/// Machines 2 and 3 are down with one history, in which the role went to each of the `successors`.
/// Machines 0 and 1 serve another, and have had so many `elections`. Gives where the two part.
fn fork(world: &mut World, successors: &[usize], elections: usize) -> Result<Position, Violation> {
    restore_value_from_before(world, false, successors)?;
    each(world, 0..2, Start);
    world.run_for(ms(100))?;
    let shared = world.status(1).unwrap().members[1].report.unwrap().durable.position;
    world.forgive_after(shared);
    world.run_for(ms(4000))?;
    (1..elections).try_for_each(|_| switch_over(world, 1 - world.primary().unwrap()))?;
    Ok(shared)
}

fn require(holds: bool, how: &str) -> Outcome {
    holds.then_some(()).ok_or_else(|| Violation { promise: Promise::Saved, how: how.into() })
}

/// Makes the value anew over such a fork. The cluster must stop, and name no later position.
fn remake_value_over_fork(world: &mut World, shared: Position) -> Outcome {
    each(world, 0..2, PowerCut);
    world.inject(RemakeValue);
    each(world, 0..4, Start);
    for _ in 0..3000 {
        world.run_for(ms(1))?;
        require(world.config().leader.is_none(), "one history was chosen without a word")?;
    }
    assert!((0..4).all(|machine| matches!(trouble(world, machine), Trouble::Forked { .. })));
    require(shown(world, 0) <= shared, "the loss begins earlier than is said")
}

#[test]
fn two_histories_stop_a_cluster_whose_value_was_made_anew_until_a_loss_is_accepted() {
    for (successors, elections) in
        [(&[][..], 1), (&[], 2), (&[2], 2), (&[2, 3], 1), (&[2, 3, 2], 2)]
    {
        story(4, Some(Mutation::ElectAmongHistories), |world| {
            let shared = fork(world, successors, elections)?;
            remake_value_over_fork(world, shared)?;
            if successors.len() > elections {
                world.unforgive();
            }
            let Trouble::Forked { holders, after } = trouble(world, 0) else { unreachable!() };
            assert_eq!(holders.contains(&name_of(0)), successors.len() > elections);
            // The node that is asked may be of either history.
            world.inject(Command(elections, Command::AcceptLoss { after }));
            assert_eq!(outcome(world)?, Ok(()));
            world.run_until_whole().map(drop)
        });
    }
}

/// With no checkpoints, which would show what is committed, and have logs replaced by copies.
fn run_untrimmed(
    seed: u64,
    weakening: Option<Mutation>,
    tell: impl Fn(&mut World) -> Outcome,
) -> Outcome {
    let settings = Settings { checkpoint_every: u64::MAX, weakening, ..Settings::default() };
    let mut world = World::new(seed, settings);
    world.run_until_whole().and_then(|_| tell(&mut world))
}

#[test]
fn they_stop_it_though_no_disk_has_noted_what_was_committed() {
    // Either two disks have the writes, or one has a primary's first record and more.
    for (successors, emptied) in [(&[][..], 0..0), (&[2], 3..4)] {
        let tell = |world: &mut World| {
            let shared = fork(world, successors, 2)?;
            each(world, 0..4, |machine| LoseDisk(machine, Loss::Seen));
            each(world, emptied.clone(), |machine| LoseDisk(machine, Loss::Empty));
            remake_value_over_fork(world, shared)
        };
        (0..10).try_for_each(|seed| run_untrimmed(seed, None, tell)).unwrap();
    }
}

#[test]
fn logs_of_two_histories_are_not_joined_in_an_epoch_that_both_have() {
    let tell = |world: &mut World| {
        fork(world, &[2], 2)?;
        each(world, 0..2, PowerCut);
        world.inject(RemakeValue);
        each(world, 0..2, Start);
        world.run_for(ms(3000))?;
        // The others come when the loss has been accepted, and nobody has taken office.
        each(world, 0..2, |machine| HoldStreams(machine, ms(6000)));
        world.forgive_after(shown(world, 0));
        world.inject(Command(0, Command::AcceptLoss { after: shown(world, 0) }));
        world.run_until(|world| world.config().accepted_loss.is_some())?;
        each(world, 2..4, Start);
        world.run_until_whole().map(drop)
    };
    for seed in 0..10 {
        run_untrimmed(seed, None, tell).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
        let broken = run_untrimmed(seed, Some(Mutation::MatchByNumbers), tell);
        let broken = broken.map_err(|violation| violation.promise);
        assert!(matches!(broken, Err(Promise::Saved | Promise::Identical)), "{seed}: {broken:?}");
    }
}

#[test]
fn the_other_history_of_such_a_cluster_is_kept_if_the_best_logs_are_emptied() {
    story(4, None, |world| {
        let shared = fork(world, &[2], 2)?;
        remake_value_over_fork(world, shared)?;
        each(world, 0..2, |machine| LoseDisk(machine, Loss::Empty));
        each(world, 0..2, Start);
        world.run_for(ms(3000))?;
        world.unforgive();
        world.inject(Command(0, Command::AcceptLoss { after: shown(world, 0) }));
        assert_eq!(outcome(world)?, Ok(()));
        world.run_until_whole().map(drop)
    });
}

#[test]
fn a_node_that_is_epochs_behind_the_trimmed_logs_does_not_stop_a_value_that_was_made_anew() {
    story(4, Some(Mutation::ForgetFloors), |world| {
        world.inject(Kill(3));
        world.run_until(|world| world.config().sync_set.len() == 3)?;
        [1, 2, 0].into_iter().try_for_each(|to| switch_over(world, to))?;
        world.run_for(ms(15_000))?;
        each(world, 0..3, PowerCut);
        world.inject(RemakeValue);
        // What the disks have of the old value outlasts a start on the new one.
        each(world, 0..3, Start);
        world.run_for(ms(2000))?;
        each(world, 0..3, PowerCut);
        each(world, 0..4, Start);
        world.run_for(ms(5000))?;
        require(world.asking().is_some(), "the cluster has stopped")?;
        confirm_recovery(world)?;
        world.run_until_whole().map(drop)
    });
}

#[test]
fn the_loss_that_is_named_covers_a_history_that_is_out_of_sight() {
    for is_remade in [false, true] {
        story(4, Some(Mutation::NameVisibleLoss), |world| {
            let shared = fork(world, &[2], 1)?;
            if is_remade {
                each(world, 0..2, PowerCut);
                world.inject(RemakeValue);
            }
            each(world, if is_remade { 0..2 } else { 2..4 }, Start);
            world.run_for(ms(5000))?;
            require(shown(world, 0) <= shared, "the loss begins earlier than is said")
        });
    }
}

#[test]
fn a_loss_is_not_forced_once_a_member_has_shown_that_it_is_greater() {
    story(4, Some(Mutation::ForceGreaterLoss), |world| {
        fork(world, &[2], 1)?;
        each(world, 0..2, PowerCut);
        world.inject(Start(0));
        world.run_for(ms(3000))?;
        world.inject(Command(0, Command::AcceptLoss { after: shown(world, 0) }));
        assert_eq!(outcome(world)?, Err(CommandError::Unfinished));
        world.inject(Start(2));
        world.run_for(ms(500))?;
        world.inject(LoseDisk(1, Loss::Empty));
        world.inject(Start(1));
        world.run_for(ms(15_000))?;
        require(world.config().accepted_loss.is_none(), "more was given up than was accepted")
    });
}

#[test]
fn they_stop_it_though_one_backup_is_all_that_is_left_of_a_short_history() {
    let tell = |world: &mut World| {
        let shared = fork(world, &[], 1)?;
        each(world, 2..4, |machine| LoseDisk(machine, Loss::Seen));
        world.inject(LoseDisk(3, Loss::Empty));
        remake_value_over_fork(world, shared)
    };
    for seed in 0..10 {
        run_untrimmed(seed, None, tell).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
        let broken = run_untrimmed(seed, Some(Mutation::CutReceived), tell);
        assert_eq!(broken.map_err(|it| it.promise), Err(Promise::Saved), "seed {seed}");
    }
}

#[test]
fn they_stop_it_though_that_backups_log_is_damaged_before_they_part() {
    let tell = |world: &mut World| {
        let shared = fork(world, &[], 1)?;
        each(world, 2..4, |machine| LoseDisk(machine, Loss::Seen));
        world.inject(LoseDisk(3, Loss::Empty));
        world.inject(Start(3));
        world.run_for(ms(4000))?;
        world.inject(PowerCut(3));
        world.inject(LoseDisk(2, Loss::Hole(shared)));
        // The other nodes have that record.
        world.inject(FailSearches(2, ms(5000)));
        remake_value_over_fork(world, shared)
    };
    for seed in 0..10 {
        run_untrimmed(seed, None, tell).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
        let broken = run_untrimmed(seed, Some(Mutation::ForgetDamagedEnd), tell);
        assert_eq!(broken.map_err(|it| it.promise), Err(Promise::Saved), "seed {seed}");
    }
}

#[test]
fn the_tail_of_a_primary_that_was_cut_off_does_not_stop_a_value_that_was_made_anew() {
    story(4, None, |world| {
        switch_over(world, 1)?;
        world.inject(Isolate(0b10));
        world.run_for(ms(200))?;
        world.inject(PowerCut(1));
        world.run_for(ms(4000))?;
        world.inject(Heal);
        remake_value_and_recover(world)
    });
}

#[test]
fn the_loss_that_is_named_covers_a_history_whose_disks_are_lost() {
    story(4, Some(Mutation::NameVisibleLoss), |world| {
        let shared = fork(world, &[], 1)?;
        each(world, 0..2, PowerCut);
        each(world, 2..4, |machine| LoseDisk(machine, Loss::Empty));
        world.inject(RemakeValue);
        each(world, 0..4, Start);
        world.run_for(ms(3000))?;
        require(shown(world, 0) <= shared, "the loss begins earlier than is said")
    });
}
