//! A coordinator that is restored from a snapshot or loses its value, and the recovery from that.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

/// As [`restore_value_from_before`], but the coordinator notices.
fn restore_snapshot_from_before(world: &mut World, successors: &[usize]) -> Outcome {
    restore_value_from_before(world, false, successors)?;
    world.inject(RestoreSnapshot);
    world.inject(BelieveValue(false));
    Ok(())
}

#[test]
fn nodes_that_know_no_better_wait_for_every_member_and_then_for_a_confirmation() {
    // The weakening shows only in nodes that would not wait for unheard members anyway.
    let cases = [&[][..], &[2], &[2, 3, 2]].map(|it| [(it, false), (it, true)]);
    for (successors, believes) in cases.concat() {
        story(4, believes.then_some(Mutation::IgnoreRestore), |world| {
            restore_snapshot_from_before(world, successors)?;
            world.inject(BelieveValue(believes));
            each(world, 0..2, Start);
            world.run_for(ms(8000))?;
            let troubles = world.status(1).unwrap().troubles;
            assert!(matches!(troubles[..], [Trouble::Waiting { .. }, Trouble::Recovering]));
            confirm_in_vain(world, 1)?;
            each(world, 2..4, Start);
            if !believes {
                confirm_recovery(world)?;
            }
            world.run_until_whole().map(drop)
        });
    }
}

#[test]
fn a_member_that_is_gone_for_good_takes_an_accepted_loss() {
    story(4, None, |world| {
        restore_snapshot_from_before(world, &[])?;
        each(world, 0..3, Start);
        world.run_for(ms(6000))?;
        // It says that anything may be lost, but only what machine 2 lacks is.
        world.forgive_after(world.status(2).unwrap().members[2].report.unwrap().durable.position);
        world.inject(Command(1, Command::AcceptLoss { after: shown(world, 1) }));
        assert_eq!(outcome(world)?, Ok(()));
        world.inject(Start(3));
        world.run_until_whole().map(drop)
    });
}

#[test]
fn a_serving_cluster_rides_out_a_restore_though_a_member_is_down() {
    story(4, None, |world| {
        world.inject(CopyValue);
        switch_over(world, 1)?;
        world.inject(Kill(3));
        world.run_for(ms(2000))?;
        let before = world.config().clone();
        world.inject(RestoreSnapshot);
        for _ in 0..300 {
            world.run_for(ms(10))?;
            assert_eq!(world.primary(), Some(1));
        }
        let after = world.config();
        assert_eq!((after.epoch, &after.members), (before.epoch, &before.members));
        world.inject(Kill(1));
        world.run_until(|world| world.primary().is_some()).map(drop)
    });
}

#[test]
fn only_a_primary_vouches_for_a_restored_value() {
    story(4, Some(Mutation::VouchForRestoredValue), |world| {
        // Machine 1 is cut off while it is the only backup, and never hears of its successors.
        each(world, 2..4, Kill);
        world.run_until(|world| world.config().sync_set.len() == 2)?;
        world.run_for(ms(200))?;
        [CopyValue, Isolate(0b10), HideCoordinator(0b10)]
            .into_iter()
            .for_each(|it| world.inject(it));
        each(world, 2..4, Start);
        world.run_for(ms(5000))?;
        [0, 2, 3].into_iter().for_each(|machine| world.inject(PowerCut(machine)));
        [LoseDisk(0, Loss::Empty), RestoreSnapshot, Heal]
            .into_iter()
            .for_each(|it| world.inject(it));
        world.run_for(ms(2000))?;
        world.inject(Start(0));
        world.run_for(ms(8000))?;
        each(world, 2..4, Start);
        confirm_recovery(world)?;
        world.run_until_whole().map(drop)
    });
}

#[test]
fn a_lost_value_is_recovered_under_running_nodes_once_that_is_confirmed() {
    for is_confirmed_at_once in [false, true] {
        story(3, None, |world| {
            world.inject(Recover(2));
            match is_confirmed_at_once {
                true => world.inject(ConfirmRecovery),
                false => confirm_recovery(world)?,
            }
            world.run_until(|world| world.config().recovery.is_none())?;
            world.run_until_whole().map(drop)
        });
    }
}

#[test]
fn a_recovery_from_a_stale_folder_learns_of_a_member_that_was_added_since() {
    story(3, Some(Mutation::IgnoreNewerCopy), |world| {
        world.inject(Kill(2));
        let name = name_of(3);
        world.inject(Command(0, Command::AddMember { name, peer_address: String::new() }));
        assert_eq!(outcome(world)?, Ok(()));
        let added = world.add_machine(name);
        world.run_until(|world| world.config().sync_set.contains(&name))?;
        world.run_for(ms(200))?;
        world.inject(Kill(1));
        world.run_for(ms(3000))?;
        // The last writes are on the new member alone.
        world.inject(PowerCut(added));
        world.inject(LoseDisk(0, Loss::Empty));
        world.inject(Recover(2));
        [2, 0, 1].into_iter().for_each(|machine| world.inject(Start(machine)));
        world.run_for(ms(8000))?;
        confirm_in_vain(world, 2)?;
        assert!(matches!(trouble(world, 2), Trouble::Waiting { away, .. } if away == [name]));
        world.inject(Start(added));
        confirm_recovery(world)?;
        world.run_until_whole().map(drop)
    });
}

#[test]
fn the_old_floor_still_shows_two_disks_from_before_the_last_election() {
    story(2, Some(Mutation::ForgetOldFloor), |world| {
        // So the watermark of the snapshot is within the old disks.
        world.idle = true;
        world.run_for(ms(200))?;
        each(world, 0..2, CopyDisk);
        switch_over(world, 1)?;
        world.inject(CopyValue);
        world.idle = false;
        world.run_for(ms(500))?;
        each(world, 0..2, |machine| LoseDisk(machine, Loss::Old));
        world.inject(RestoreSnapshot);
        each(world, 0..2, Start);
        world.run_for(ms(5000))?;
        confirm_in_vain(world, 0)?;
        assert!(matches!(trouble(world, 0), Trouble::DisksOld { .. }));
        Ok(())
    });
}

#[test]
fn a_recovery_chooses_neither_of_two_histories_whichever_folder_it_is_run_on() {
    for machine in [1, 2] {
        story(4, Some(Mutation::ElectAmongHistories), |world| {
            let shared = fork(world, &[2], 2)?;
            each(world, 0..2, PowerCut);
            world.inject(Recover(machine));
            each(world, 0..4, Start);
            world.run_for(ms(3000))?;
            require(world.config().leader.is_none(), "one history was chosen without a word")?;
            assert!(matches!(trouble(world, 0), Trouble::Forked { after, .. } if after <= shared));
            world.inject(Command(0, Command::AcceptLoss { after: shown(world, 0) }));
            assert_eq!(outcome(world)?, Ok(()));
            world.run_until_whole().map(drop)
        });
    }
}

#[test]
fn a_recovered_value_knows_which_members_have_started() {
    story(3, None, |world| {
        each(world, 0..3, Kill);
        world.inject(Recover(0));
        assert!(world.config().members.iter().all(|member| member.incarnation.is_some()));
        Ok(())
    });
}

/// The state is the same as after a rollback of the coordinator that nobody can notice.
#[test]
fn a_power_cut_and_a_lost_disk_need_an_operator_but_lose_nothing_if_a_member_is_long_gone() {
    story(3, None, |world| {
        world.inject(Kill(2));
        world.run_for(ms(3000))?;
        world.inject(PowerCut(1));
        world.inject(LoseDisk(0, Loss::Empty));
        each(world, 0..2, Start);
        world.run_for(ms(6000))?;
        assert!(matches!(trouble(world, 1), Trouble::CoordinatorUnproven { .. }));
        world.inject(Command(1, Command::AcceptLoss { after: shown(world, 1) }));
        assert_eq!(outcome(world)?, Ok(()));
        world.inject(Start(2));
        world.run_until_whole().map(drop)
    });
}

#[test]
fn a_power_cut_alone_waits_for_that_member_or_for_a_confirmation() {
    for members in 3..=4 {
        for cure in [Start(members - 1), Command(0, Command::Resume)] {
            let tell = |world: &mut World| {
                world.inject(Kill(members - 1));
                world.run_for(ms(3000))?;
                each(world, 0..members - 1, PowerCut);
                each(world, 0..members - 1, Start);
                waits_for(world, 0, &[members - 1])?;
                world.inject(cure.clone());
                world.run_until(|world| world.primary().is_some()).map(drop)
            };
            story(members, None, tell);
            assert!(run(0, members, Some(Mutation::SkipRollCall), tell).is_err());
        }
    }
}

#[test]
fn restores_and_recoveries_among_random_faults_lose_nothing() {
    let (mut recoveries, mut stops) = (0, 0);
    for seed in 0..300 {
        let (mut rng, members) = (SmallRng::seed_from_u64(seed), 2 + seed as usize % 4);
        let mut epochs = Vec::new();
        let mut world = World::new(seed, Settings { members, ..Settings::default() });
        let mut tell = |world: &mut World| {
            world.run_until_whole()?;
            for _ in 0..25 {
                let machine = rng.random_range(0..members);
                world.inject(match rng.random_range(0..16) {
                    0 => Kill(machine),
                    1 => PowerCut(machine),
                    2 => Pause(machine),
                    3 => Isolate(1 << machine),
                    4 => HideCoordinator(1 << machine),
                    5 => Command(machine, Command::Switchover { to: None }),
                    6 => CopyValue,
                    7 | 8 => RestoreSnapshot,
                    9 => Recover(machine),
                    10 => Heal,
                    11 | 12 => Resume(machine),
                    _ => Start(machine),
                });
                world.run_for(ms(rng.random_range(0..1500)))?;
                epochs.push(world.config().epoch);
            }
            world.inject(Heal);
            each(world, 0..members, Resume);
            each(world, 0..members, Start);
            world.run_for(ms(15_000))?;
            // A tail that never committed may look like a second history. The best log has all.
            if let Some(Trouble::Forked { after, .. }) = world.status(0).unwrap().troubles.first() {
                stops += 1;
                world.inject(Command(0, Command::AcceptLoss { after: *after }));
            } else if world.asking().is_some() {
                confirm_recovery(world)?;
            }
            world.run_until_whole().map(drop)
        };
        tell(&mut world).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        recoveries += usize::from(epochs.iter().any(|epoch| epoch.0 > 1000));
    }
    println!("{recoveries} runs had a recovery, and {stops} needed an accepted loss");
    assert!(recoveries > 200 && stops < 15);
}
