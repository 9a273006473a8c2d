//! What is left over from before the coordinator went back must not speak for the cluster after it.

use abreast_replication::{Command, Mutation};
use abreast_sim::Fault::*;
use abreast_sim::{Loss, Promise, name_of};

use crate::defects::{expect, inject, ms, needs, story};
use crate::zones::command;

#[test]
fn a_replaced_primary_does_not_take_a_process_for_the_one_whose_incarnation_it_was_given() {
    for sleeps in [false, true] {
        needs((Mutation::BelieveOldReport, Promise::Fresh), 3, |world| {
            world.inject(Kill(1));
            world.run_until(|world| world.config().sync_set.len() == 2)?;
            inject(world, [CopyDisk(1), CopyValue, Start(1)]);
            world.run_until_whole()?;
            world.run_for(ms(2000))?;
            let incarnation = world.config().members[1].incarnation;
            inject(world, [Isolate(1), HideCoordinator(1)]);
            inject(world, sleeps.then_some(Freeze(0)));
            world.run_for(ms(4000))?;
            inject(world, [LoseDisk(1, Loss::Old), PowerCut(2), CoordinatorDown(true)]);
            world.run_for(ms(5500))?;
            inject(world, [RestoreValue, CoordinatorDown(false), Start(1)]);
            world.run_for(ms(50))?;
            assert_eq!(world.config().members[1].incarnation, incarnation);
            inject(world, [Heal, HideCoordinator(1), Resume(0)]);
            world.run_for(ms(8000))?;
            expect(world.primary().is_none(), "somebody leads")
        });
    }
}

/// It also knows what the old disk once held, so either of two rules is enough here.
#[test]
fn a_node_that_reports_a_later_epoch_is_not_just_one_domain_that_is_away() {
    story(3, |world| {
        world.inject(Isolate(0b100));
        world.run_for(ms(2000))?;
        inject(world, [CopyValue, CopyDisk(0), PowerCut(1), Heal]);
        world.run_for(ms(3000))?;
        command(world, 0, Command::Switchover { to: Some(name_of(2)) }).unwrap();
        world.run_for(ms(2000))?;
        inject(world, [HideCoordinator(0b100), LoseDisk(0, Loss::Old), CoordinatorDown(true)]);
        world.run_for(ms(5500))?;
        inject(world, [RestoreValue, CoordinatorDown(false), Start(0), Start(1)]);
        world.run_for(ms(8000))?;
        expect(world.primary().is_none(), "somebody leads")
    });
}
