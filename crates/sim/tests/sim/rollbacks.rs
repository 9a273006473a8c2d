//! Who counts as a check on a coordinator that may have gone back with no sign of it.

use abreast_log::Epoch;
use abreast_replication::{Command, Halt, Mutation, Trouble};
use abreast_sim::Fault::*;
use abreast_sim::{Fault, Loss, Promise, World, name_of};

use crate::coordinator::go_on_and_back;
use crate::defects::{Outcome, expect, inject, ms, needs, story};
use crate::waits::{recover_with, waits_for};
use crate::zones::command;

fn nobody_leads(world: &mut World) -> Outcome {
    world.run_for(ms(8000))?;
    expect(world.primary().is_none(), "somebody leads")
}

pub(crate) fn add(world: &mut World, machine: usize) {
    let name = name_of(machine);
    command(world, 0, Command::AddMember { name, peer_address: String::new() }).unwrap();
}

pub(crate) fn restart_often(world: &mut World, machine: usize) -> Outcome {
    (0..8).try_for_each(|_| {
        inject(world, [Kill(machine), Start(machine)]);
        world.run_for(ms(200))
    })
}

/// Machine 2 sleeps through a rollback, in an epoch that 1 never knew. Machine 0 comes back with `loss`.
fn sleep_in_a_later_epoch(world: &mut World, loss: Loss) -> Outcome {
    world.inject(Isolate(0b100));
    world.run_for(ms(2000))?;
    inject(world, [CopyValue, CopyDisk(0), Pause(1), Heal, Isolate(0b10)]);
    world.run_for(ms(3000))?;
    command(world, 0, Command::Switchover { to: Some(name_of(2)) }).unwrap();
    world.run_for(ms(2000))?;
    inject(world, [Pause(2), LoseDisk(0, loss), RestoreValue, BreakConnections(1), Heal]);
    restart_often(world, 0)
}

#[test]
fn a_node_that_wakes_with_a_later_value_does_not_end_the_wait() {
    for hidden in [0, 0b100] {
        needs((Mutation::HearNodeAhead, Promise::Saved), 3, |world| {
            sleep_in_a_later_epoch(world, Loss::Empty)?;
            world.inject(Resume(1));
            nobody_leads(world)?;
            inject(world, [HideCoordinator(hidden), Resume(2)]);
            nobody_leads(world)?;
            world.inject(Heal);
            nobody_leads(world)?;
            expect(world.config().outdated_by.contains_key(&name_of(2)), "it has not objected")
        });
    }
}

#[test]
fn nor_does_one_outside_the_sync_set_that_is_on_an_old_copy() {
    needs((Mutation::HearOldCopy, Promise::Saved), 3, |world| {
        world.inject(CopyDisk(2));
        go_on_and_back(world, &[Kill(1)])?;
        world.inject(LoseDisk(2, Loss::Copied));
        inject(world, (0..3).map(Start));
        nobody_leads(world)
    });
}

#[test]
fn nor_does_one_that_was_waiting_for_its_data() {
    story(2, |world| {
        add(world, 2);
        world.add_machine(name_of(2));
        world.inject(HoldStreams(2, ms(4000)));
        world.run_for(ms(3000))?;
        inject(world, [LoseDisk(0, Loss::Empty), PowerCut(1), PowerCut(2)]);
        inject(world, (0..3).map(Start));
        waits_for(world, 1, &[0, 2])?;
        world.confirm()?;
        world.run_until_whole().map(drop)
    });
}

#[test]
fn a_restart_waits_for_a_member_that_is_long_gone_and_then_not_for_a_new_one() {
    for cure in [Start(2), Command(0, Command::Resume)] {
        story(3, |world| {
            world.inject(Kill(2));
            world.run_for(ms(2000))?;
            add(world, 3);
            inject(world, [PowerCut(0), PowerCut(1), Start(0), Start(1)]);
            world.add_machine(name_of(3));
            waits_for(world, 0, &[2, 3])?;
            world.inject(cure.clone());
            world.run_until(|world| world.primary().is_some()).map(drop)
        });
    }
}

#[test]
fn a_running_node_takes_no_other_history_for_its_own() {
    needs((Mutation::AdoptFork, Promise::Recovers), 3, |world| {
        sleep_in_a_later_epoch(world, Loss::Old)?;
        world.inject(Resume(1));
        waits_for(world, 1, &[2])?;
        // Only a mistaken confirmation can begin another history.
        inject(
            world,
            [HoldStreams(0, ms(6000)), HoldStreams(1, ms(6000)), Command(1, Command::Resume)],
        );
        world.run_until(|world| world.config().epoch == Epoch(2))?;
        world.inject(Resume(2));
        world.run_for(ms(1500))?;
        expect(world.halted(2).is_some(), "it runs on")?;
        nobody_leads(world)
    });
}

#[test]
fn news_of_an_election_that_has_lain_unread_proves_nothing() {
    needs((Mutation::BelieveOldNews, Promise::Saved), 4, |world| {
        inject(world, [Kill(2), Pause(3), SlowLink(3, ms(15_000), ms(0))]);
        world.run_for(ms(2000))?;
        for (from, to) in [(0, 1), (1, 0)] {
            command(world, from, Command::Switchover { to: Some(name_of(to)) }).unwrap();
            world.run_for(ms(1000))?;
        }
        go_on_and_back(world, &[Kill(1), Isolate(0b1000)])?;
        inject(world, [Heal, HideCoordinator(0b1000), Resume(3), Start(0), Start(1)]);
        world.run_for(ms(7500))?;
        inject(world, [SlowLink(3, ms(0), ms(0)), Heal]);
        nobody_leads(world)
    });
}

#[test]
fn a_node_whose_start_the_coordinator_has_forgotten_starts_again() {
    needs((Mutation::AdoptFork, Promise::Recovers), 4, |world| {
        inject(world, [Kill(2), Kill(3), Isolate(0b100)]);
        world.run_for(ms(2000))?;
        inject(world, [CopyValue, HideCoordinator(0b11), Start(2)]);
        world.run_for(ms(500))?;
        inject(world, [Pause(2), RestoreValue]);
        restart_often(world, 3)?;
        inject(world, [Heal, Resume(2)]);
        world.run_until_whole()?;
        expect(world.halted(2) == Some(Halt::WentBack), "it blames another process")
    });
}

#[test]
fn a_node_that_sleeps_through_its_removal_and_addition_blames_no_other_process() {
    story(3, |world| {
        inject(world, [Isolate(0b100), Pause(2)]);
        command(world, 0, Command::RemoveMember { name: name_of(2) }).unwrap();
        add(world, 2);
        world.inject(Resume(2));
        world.run_until(|world| world.halted(2).is_some())?;
        assert_eq!(world.halted(2), Some(Halt::AddedAgain));
        Ok(())
    });
}

pub(crate) const CUT_OFF: [Fault; 2] = [Isolate(0b1010), HideCoordinator(0b1010)];

#[test]
fn two_nodes_that_were_cut_off_do_not_overrule_two_lost_disks() {
    needs((Mutation::GuessAfterOutage, Promise::Saved), 4, |world| {
        go_on_and_back(world, &CUT_OFF)?;
        inject(world, [BreakConnections(1), BreakConnections(3), LoseDisk(2, Loss::Empty)]);
        inject(world, [Heal, HideCoordinator(0b1010), Start(0), Start(2)]);
        world.run_for(ms(3000))?;
        world.inject(Heal);
        waits_for(world, 1, &[0, 2])
    });
}

#[test]
fn nor_a_node_that_reports_a_later_epoch() {
    needs((Mutation::GuessAfterOutage, Promise::Saved), 4, |world| {
        inject(world, [Isolate(0b100)]);
        world.run_for(ms(2000))?;
        inject(world, [CopyValue, Heal].into_iter().chain(CUT_OFF));
        world.run_for(ms(4000))?;
        command(world, 0, Command::Switchover { to: Some(name_of(2)) }).unwrap();
        world.run_for(ms(2000))?;
        inject(world, [HideCoordinator(0b100), LoseDisk(0, Loss::Empty), RestoreValue]);
        restart_often(world, 0)?;
        inject(world, [BreakConnections(1), BreakConnections(3), Heal, HideCoordinator(0b1110)]);
        world.run_for(ms(2000))?;
        inject(world, [Heal, HideCoordinator(0b100)]);
        nobody_leads(world)?;
        // They object themselves, if they have had the later value from that node.
        match &world.status(0).unwrap().troubles[0] {
            Trouble::CoordinatorUnproven { unheard } => assert_eq!(*unheard, [0, 2].map(name_of)),
            other => assert!(matches!(other, Trouble::CoordinatorOld { .. }), "{other:?}"),
        }
        inject(world, [Heal, Kill(2)]);
        recover_with(world, 2)
    });
}

#[test]
fn nor_two_lost_disks_that_they_hear_a_second_after_the_coordinator() {
    needs((Mutation::GuessAfterOutage, Promise::Saved), 4, |world| {
        go_on_and_back(world, &CUT_OFF)?;
        inject(world, [BreakConnections(1), BreakConnections(3), LoseDisk(2, Loss::Empty)]);
        inject(world, [Start(0), Start(2)]);
        world.run_for(ms(3000))?;
        inject(world, [Heal, Isolate(0b1010)]);
        world.run_for(ms(1100))?;
        world.inject(Heal);
        waits_for(world, 1, &[0, 2])
    });
}
