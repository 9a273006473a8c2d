//! What is left over from before the coordinator went back must not speak for the cluster after it.

use abreast_replication::{Command, Mutation, Role, Trouble};
use abreast_sim::Fault::*;
use abreast_sim::{Loss, Promise, name_of};

use crate::defects::{expect, inject, ms, needs, recovers_within, story};
use crate::waits::stops_for;
use crate::zones::{self, command};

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

#[test]
fn an_answer_that_has_lain_unread_does_not_bridge_a_rollback() {
    needs((Mutation::DateByReceipt, Promise::Saved), 4, |world| {
        inject(world, [Kill(2), Kill(3)]);
        world.run_for(ms(2000))?;
        // An answer of the primary is on its way when the backup is paused.
        inject(world, [CopyValue, SlowLink(1, ms(100), ms(0))]);
        world.run_for(ms(300))?;
        world.inject(Pause(1));
        world.run_for(ms(100))?;
        inject(world, [Isolate(0b10), HideCoordinator(0b10), SlowLink(1, ms(0), ms(0)), Start(2)]);
        world.run_for(ms(2500))?;
        assert!(world.config().sync_set.contains(&name_of(2)));
        inject(world, [PowerCut(0), PowerCut(2), CoordinatorDown(true)]);
        world.run_for(ms(1900))?;
        world.inject(Resume(1));
        world.run_for(ms(3600))?;
        inject(world, [RestoreValue, CoordinatorDown(false), Heal, Start(3)]);
        world.run_for(ms(8000))?;
        expect(world.primary().is_none(), "somebody leads")
    });
}

#[test]
fn nor_does_a_report_that_was_held_up_on_its_way() {
    needs((Mutation::BelieveLateReport, Promise::Saved), 4, |world| {
        world.inject(Isolate(0b1000));
        world.run_for(ms(2000))?;
        // Machine 3 is outside the sync set, and says for five more seconds that it is in touch.
        inject(world, [CopyValue, CopyDisk(1), SlowLink(3, ms(0), ms(4000))]);
        inject(world, [Heal, Isolate(0b1001), HideCoordinator(0b1001)]);
        world.run_for(ms(1800))?;
        assert!(matches!(world.primary(), Some(1 | 2)));
        inject(world, [LoseDisk(1, Loss::Old), PowerCut(2), CoordinatorDown(true)]);
        world.run_for(ms(5500))?;
        inject(world, [RestoreValue, CoordinatorDown(false), Heal, Start(1)]);
        world.run_for(ms(8000))?;
        expect(world.primary().is_none(), "somebody leads")
    });
}

#[test]
fn a_leader_that_was_cut_off_before_it_took_office_does_not_take_it_after_a_rollback() {
    needs((Mutation::OfficeOutOfTouch, Promise::Saved), 4, |world| {
        // Machine 3 leaves the sync set, and will need no checkpoint to catch up.
        world.idle = true;
        world.run_for(ms(200))?;
        world.inject(Isolate(0b1000));
        world.run_for(ms(2000))?;
        inject(world, [HoldStreams(2, ms(2000)), Isolate(0b1), HideCoordinator(0b101)]);
        world.run_until(|world| {
            world.status(1).unwrap().members[1].report.is_some_and(|it| it.role == Role::Elect)
        })?;
        inject(world, [CopyValue, Heal, Isolate(0b10), Isolate(0b1000), HideCoordinator(0b1010)]);
        world.idle = false;
        world.run_for(ms(6000))?;
        assert!(matches!(world.primary(), Some(0 | 2)));
        inject(world, [PowerCut(0), PowerCut(2), CoordinatorDown(true)]);
        world.run_for(ms(5500))?;
        inject(world, [RestoreValue, CoordinatorDown(false), Heal]);
        world.run_for(ms(8000))?;
        expect(world.primary().is_none(), "somebody leads")
    });
}

#[test]
fn the_loss_of_two_nodes_in_a_long_outage_takes_a_confirmation_and_no_write() {
    zones::story("1123", |world| {
        inject(world, [Kill(0), Kill(1), CoordinatorDown(true)]);
        world.run_for(ms(8000))?;
        world.inject(CoordinatorDown(false));
        let unheard = vec![name_of(0), name_of(1)];
        stops_for(world, 2, &Trouble::CoordinatorUnproven { unheard })?;
        world.confirm()?;
        recovers_within(world, 4000)
    });
}

#[test]
fn two_zones_do_not_go_on_without_one_that_may_have_gone_on_alone() {
    zones::needs(Mutation::MissWholeZone, Promise::Saved, "1123", |world| {
        inject(world, [CopyValue, Isolate(0b1100), HideCoordinator(0b1100)]);
        world.run_for(ms(2000))?;
        zones::add_member(world, 0, 4, 4);
        let writes = world.counts.writes;
        world.run_until(|world| world.counts.writes > writes + 100)?;
        inject(world, [PowerCut(0), PowerCut(1), PowerCut(4), CoordinatorDown(true)]);
        world.run_for(ms(5500))?;
        inject(world, [RestoreValue, CoordinatorDown(false), Heal]);
        world.run_for(ms(8000))?;
        expect(world.primary().is_none(), "somebody leads")
    });
}
