//! A fault of the coordinator, or a mistake about it, stops no more than it must.

use abreast_log::Epoch;
use abreast_replication::{Command, Mutation, Trouble};
use abreast_sim::Fault::*;
use abreast_sim::{Fault, Loss, Promise, World, name_of};

use crate::defects::{Outcome, expect, inject, ms, needs, recovers_within, says, story};
use crate::handovers::longest_gap;
use crate::waits::{confirm_in_vain, confirm_recovery, recover_with, waits_for};
use crate::zones::command;

#[test]
fn a_node_that_was_recovered_on_the_wrong_coordinator_stops_nobody_and_comes_back() {
    for mutation in [Mutation::HaltOnHearsay, Mutation::WitnessUnusedRecovery] {
        needs((mutation, Promise::Recovers), 3, |world| {
            for is_wrong in [true, false] {
                inject(world, [Stop(2), Misdirect(2, is_wrong), Start(2)]);
                let gap = longest_gap(world, ms(5000))?;
                expect(gap < ms(250), "writes stopped")?;
            }
            world.run_until_whole().map(drop)
        });
    }
}

#[test]
fn a_member_on_the_wrong_coordinator_is_trouble() {
    story(4, |world| {
        inject(world, [Stop(3), Misdirect(3, true), Start(3)]);
        world.run_for(ms(8000))?;
        assert!(says(world, 0, &Trouble::Away(name_of(3))));
        Ok(())
    });
}

fn pause_backup(world: &mut World) -> Outcome {
    world.inject(Pause(1));
    world.run_for(ms(2500))?;
    world.inject(Resume(1));
    world.run_for(ms(1000))
}

#[test]
fn a_backup_counts_again_if_the_swap_that_was_to_drop_it_was_refused() {
    story(4, |world| {
        world.inject(CoordinatorFull(true));
        pause_backup(world)?;
        // It is one of the two that each write now needs.
        world.inject(Kill(2));
        recovers_within(world, 0)?;
        // And then it backs the lease alone.
        world.inject(Kill(3));
        world.run_for(ms(3000))?;
        assert!(world.primary() == Some(0) && says(world, 0, &Trouble::NoWitness));
        world.inject(CoordinatorFull(false));
        recovers_within(world, 0)
    });
}

#[test]
fn it_does_not_if_an_earlier_swap_may_still_drop_it() {
    let tell = |world: &mut World| {
        inject(world, [DelaySwaps(Some(ms(6000))), Pause(1)]);
        world.run_for(ms(1500))?;
        inject(world, [DelaySwaps(None), CoordinatorFull(true)]);
        pause_backup(world)?;
        let is_told = says(world, 0, &Trouble::Uncounted(name_of(1)));
        // The coordinator is a witness again, and no later swap gets there.
        inject(world, [CoordinatorFull(false), DelaySwaps(Some(ms(600_000))), Isolate(0b100)]);
        world.run_for(ms(1000))?;
        inject(world, [LoseDisk(0, Loss::Empty), PowerCut(1), BreakConnections(2)]);
        world.inject(DelaySwaps(None));
        world.run_for(ms(2000))?;
        inject(world, [Heal, Start(0)]);
        recovers_within(world, 5000)?;
        expect(is_told, "the status did not name the backup")
    };
    needs((Mutation::ForgetEarlierDoubts, Promise::Saved), 3, tell);
    needs((Mutation::CountLeaving, Promise::Saved), 3, tell);
}

#[test]
fn a_backup_that_is_cut_off_leaves_a_restored_value_to_the_primary() {
    needs((Mutation::RecoverAtOnce, Promise::Recovers), 4, |world| {
        inject(world, [CopyValue, Isolate(0b1000)]);
        world.run_for(ms(2000))?;
        inject(world, [HideCoordinator(1), RestoreSnapshot]);
        world.run_for(ms(2000))?;
        inject(world, [Heal, Isolate(0b1000)]);
        recovers_within(world, 0)?;
        expect(world.config().epoch == Epoch(1), "the value was recovered")
    });
}

fn add_members(world: &mut World, machines: [usize; 2]) {
    for name in machines.map(name_of) {
        command(world, 0, Command::AddMember { name, peer_address: String::new() }).unwrap();
    }
}

#[test]
fn members_that_never_had_data_have_lost_none_when_the_value_is_recovered() {
    for have_started in [false, true] {
        needs((Mutation::BlameBystanders, Promise::Recovers), 3, |world| {
            add_members(world, [3, 4]);
            if !have_started {
                world.inject(Recover(1));
            }
            for machine in [3, 4] {
                world.add_machine(name_of(machine));
                world.inject(HoldStreams(machine, ms(2500)));
            }
            world.run_for(ms(1000))?;
            if have_started {
                world.inject(Recover(1));
            }
            confirm_recovery(world)?;
            world.run_until(|world| world.config().recovery.is_none())?;
            world.run_until_whole().map(drop)
        });
    }
}

#[test]
fn members_that_have_once_been_in_the_sync_set_may_have() {
    story(4, |world| {
        inject(world, [2, 3].map(|machine| LoseDisk(machine, Loss::Empty)));
        world.run_for(ms(3000))?;
        inject(world, [Kill(0), Kill(1), Recover(1)]);
        inject(world, (0..4).map(Start));
        world.run_for(ms(8000))?;
        expect(world.primary().is_none(), "somebody leads")?;
        confirm_in_vain(world, 1)?;
        assert!(matches!(world.status(1).unwrap().troubles[0], Trouble::DisksLost { .. }));
        Ok(())
    });
}

#[test]
fn so_may_any_if_the_only_disk_that_knew_better_is_lost_too() {
    needs((Mutation::ExcuseAnyBystander, Promise::Saved), 2, |world| {
        add_members(world, [2, 3]);
        world.run_for(ms(200))?;
        world.inject(Kill(1));
        (2..4).for_each(|machine| _ = world.add_machine(name_of(machine)));
        world.run_for(ms(5000))?;
        inject(world, [0, 2, 3].map(|machine| LoseDisk(machine, Loss::Empty)));
        world.inject(Recover(1));
        inject(world, (0..4).map(Start));
        world.run_for(ms(8000))?;
        expect(world.primary().is_none(), "somebody leads")?;
        confirm_in_vain(world, 1)?;
        assert!(matches!(world.status(1).unwrap().troubles[0], Trouble::DisksLost { .. }));
        Ok(())
    });
}

#[test]
fn a_restore_that_does_not_show_and_a_lost_disk_cost_no_write() {
    needs((Mutation::ElectWithoutWitnesses, Promise::Saved), 3, |world| {
        world.inject(Kill(2));
        world.run_for(ms(2000))?;
        inject(world, [CopyValue, Kill(1), Start(2)]);
        world.run_for(ms(4000))?;
        inject(world, [LoseDisk(0, Loss::Empty), PowerCut(2), RestoreValue, Start(0), Start(1)]);
        waits_for(world, 1, &[0, 2])?;
        world.inject(Start(2));
        world.run_for(ms(3000))?;
        expect(world.primary().is_none(), "somebody leads")?;
        world.inject(Recover(2));
        confirm_recovery(world)?;
        world.run_until_whole().map(drop)
    });
}

#[test]
fn a_member_that_knows_no_better_ends_that_wait() {
    story(3, |world| {
        world.inject(Kill(2));
        world.run_for(ms(2000))?;
        inject(world, [LoseDisk(0, Loss::Empty), PowerCut(1)]);
        inject(world, (0..3).map(Start));
        world.run_until_whole().map(drop)
    });
}

/// Machines 0 and 2 go on without 1, which has these `faults`. Then 0 loses its disk, 2 its power, and
/// the coordinator all that it has had since.
pub(crate) fn go_on_and_back(world: &mut World, faults: &[Fault]) -> Outcome {
    go_on_and_back_with(world, faults, Loss::Empty)
}

/// The same, but the disk of machine 0 comes back with that `loss`.
pub(crate) fn go_on_and_back_with(world: &mut World, faults: &[Fault], loss: Loss) -> Outcome {
    world.inject(Kill(2));
    world.run_for(ms(2000))?;
    inject(world, [&[CopyValue], faults, &[Start(2)]].concat());
    world.run_for(ms(6000))?;
    inject(world, [LoseDisk(0, loss), PowerCut(2), RestoreValue]);
    Ok(())
}

#[test]
fn a_node_that_was_out_of_touch_does_not_vouch_for_the_value() {
    let cut = [Isolate(0b10), HideCoordinator(0b10)];
    for faults in [&cut[..], &[Isolate(0b10), Pause(1)], &[Isolate(0b10), Freeze(1)]] {
        needs((Mutation::BelieveSleeper, Promise::Saved), 3, |world| {
            go_on_and_back(world, faults)?;
            inject(world, [BreakConnections(1), Heal, Resume(1), Start(0)]);
            world.run_for(ms(8000))?;
            let unheard = vec![name_of(0), name_of(2)];
            expect(says(world, 1, &Trouble::CoordinatorUnproven { unheard }), "it does not say why")
        });
    }
}

#[test]
fn a_member_that_has_not_noted_the_later_value_still_gives_its_writes_back() {
    needs((Mutation::IgnoreOutsidersLog, Promise::Recovers), 3, |world| {
        go_on_and_back(world, &[CopyDisk(2), Kill(1)])?;
        world.inject(LoseDisk(2, Loss::Notes));
        inject(world, (0..3).map(Start));
        world.run_until_whole().map(drop)
    });
}

#[test]
fn one_that_has_only_its_copy_of_that_value_objects() {
    story(3, |world| {
        go_on_and_back(world, &[Kill(1)])?;
        inject(world, [LoseDisk(2, Loss::Seen), Start(0), Start(1)]);
        recover_with(world, 2)
    });
}

#[test]
fn a_failover_rides_out_an_election_in_the_coordinator_though_a_member_is_long_gone() {
    story(4, |world| {
        world.inject(Kill(3));
        world.run_for(ms(20_000))?;
        inject(world, [CoordinatorDown(true), PowerCut(0)]);
        world.run_for(ms(3000))?;
        world.inject(CoordinatorDown(false));
        recovers_within(world, 3000)
    });
}

#[test]
fn after_a_long_outage_it_waits_for_both_or_for_an_operator() {
    for faults in long_outages() {
        for cure in [&[Start(0), Start(3)][..], &[Command(1, Command::Resume)]] {
            needs((Mutation::GuessAfterOutage, Promise::Recovers), 4, |world| {
                world.inject(Kill(3));
                world.run_for(ms(3000))?;
                lose_the_primary_in_an_outage(world, &faults)?;
                waits_for(world, 1, &[0, 3])?;
                inject(world, cure.to_vec());
                recovers_within(world, 4000)
            });
        }
    }
}

#[test]
fn with_no_member_gone_it_rides_out_an_outage_of_any_length() {
    for faults in long_outages() {
        needs((Mutation::IgnoreTrustedNodes, Promise::Recovers), 3, |world| {
            lose_the_primary_in_an_outage(world, &faults)?;
            recovers_within(world, 4000)
        });
    }
}

/// Of the coordinator, of the network, and of the coordinator and a backup.
fn long_outages() -> [Vec<Fault>; 3] {
    let no_network = vec![Isolate(0b10), Isolate(0b100), HideCoordinator(0b111)];
    [vec![CoordinatorDown(true)], no_network, vec![CoordinatorDown(true), Pause(1)]]
}

fn lose_the_primary_in_an_outage(world: &mut World, faults: &[Fault]) -> Outcome {
    inject(world, [faults, &[PowerCut(0)]].concat());
    world.run_for(ms(60_000))?;
    inject(world, [CoordinatorDown(false), Heal, Resume(1)]);
    Ok(())
}

#[test]
fn a_failover_rides_out_a_stall_of_both_backups_though_a_member_is_long_gone() {
    needs((Mutation::DoubtAfterStall, Promise::Recovers), 4, |world| {
        world.inject(Kill(3));
        world.run_for(ms(3000))?;
        inject(world, [Pause(1), Pause(2), Kill(0)]);
        world.run_for(ms(4000))?;
        inject(world, [Resume(1), Resume(2)]);
        recovers_within(world, 3000)
    });
}

#[test]
fn two_nodes_that_have_slept_for_long_do_not_vouch_for_the_value_either() {
    for sleep in [Pause, Freeze] {
        needs((Mutation::BelieveSleeper, Promise::Saved), 4, |world| {
            go_on_and_back(world, &[Isolate(0b1010), sleep(1), sleep(3)])?;
            inject(world, [BreakConnections(1), BreakConnections(3), Heal, Resume(1), Resume(3)]);
            world.run_for(ms(8000))?;
            expect(world.primary().is_none(), "somebody leads")
        });
    }
}
