//! Writes never wait for a backup that is far behind, while another could save them.

use abreast_replication::{Command, CommandError, Mutation};
use abreast_sim::Fault::*;
use abreast_sim::{Defect, Fault, Promise, World, name_of};

use crate::defects::{Outcome, expect, inject, ms};
use crate::handovers::longest_gap;
use crate::zones::{add_member, command, needs, risk};

/// Adds a member that joins the sync set while it is seconds behind, and only falls further back.
fn add_laggard(world: &mut World, zone: u8) -> Outcome {
    let machine = world.config().members.len();
    add_member(world, 0, machine, zone);
    world.inject(Trickle(machine, ms(50)));
    world.inject(HoldCopies(machine, ms(1000)));
    world.run_until(|world| world.config().sync_set.contains(&name_of(machine))).map(drop)
}

fn writes_go_on(world: &mut World) -> Outcome {
    let gap = longest_gap(world, ms(5000))?;
    expect(gap < ms(250), &format!("writes stopped for {gap:?}"))
}

fn remove(machine: usize) -> Command {
    Command::RemoveMember { name: name_of(machine) }
}

#[test]
fn a_second_zone_comes_into_force_only_once_its_member_is_close_behind() {
    needs(Mutation::RelyOnLaggard, Promise::Recovers, "111", |world| {
        add_laggard(world, 2)?;
        writes_go_on(world)?;
        assert!(world.config().placement.is_empty());
        world.inject(Trickle(3, ms(0)));
        writes_go_on(world)?;
        expect(!world.config().placement.is_empty(), "the zones are not in force")
    });
}

#[test]
fn a_backup_is_not_removed_while_the_one_that_would_be_left_is_far_behind() {
    for zones in ["112", "--"] {
        needs(Mutation::RelyOnLaggard, Promise::Recovers, zones, |world| {
            add_laggard(world, 2)?;
            let outcome = command(world, 0, remove(zones.len() - 1));
            expect(outcome == Err(CommandError::NoBackup), "it was not refused")?;
            world.inject(Trickle(zones.len(), ms(0)));
            writes_go_on(world)?;
            expect(command(world, 0, remove(zones.len() - 1)).is_ok(), "it was refused")
        });
    }
}

#[test]
fn nor_is_it_while_that_one_is_level_but_has_no_room_for_more() {
    crate::zones::story("---", |world| {
        world.idle = true;
        world.run_for(ms(100))?;
        world.inject(LeaveLog(1, ms(1000)));
        world.run_for(ms(100))?;
        expect(command(world, 0, remove(2)) == Err(CommandError::NoBackup), "it was not refused")?;
        world.run_for(ms(1000))?;
        expect(command(world, 0, remove(2)).is_ok(), "it was refused")
    });
}

#[test]
fn a_zone_whose_member_is_far_behind_does_not_end_the_warning() {
    crate::zones::story("12", |world| {
        add_laggard(world, 3)?;
        for _ in 0..300 {
            assert!((0..3).all(|machine| risk(world, machine).is_some()));
            world.run_for(ms(10))?;
        }
        world.inject(Trickle(2, ms(0)));
        world.run_until(|world| (0..3).all(|machine| risk(world, machine).is_none())).map(drop)
    });
}

#[test]
fn the_last_member_of_a_zone_is_removed_though_the_backup_that_stays_is_slower() {
    for fault in [Impair(1, Some(Defect::SlowDisk)), SlowLink(1, ms(60), ms(60))] {
        needs(Mutation::OutrunNextBackup, Promise::Recovers, "112", |world| {
            world.inject(fault.clone());
            world.run_for(ms(1000))?;
            world.inject(Command(0, remove(2)));
            writes_go_on(world)?;
            expect(world.outcome == Some(Ok(())), "it is still a member")
        });
    }
}

#[test]
fn the_last_member_of_a_zone_saves_no_write_once_the_swap_that_drops_it_is_sent() {
    let tell = |world: &mut World, fault: Fault| {
        inject(world, [HoldStreams(1, ms(1000)), Command(0, remove(2))]);
        world.run_for(ms(100))?;
        if world.outcome != Some(Ok(())) {
            return Ok(());
        }
        inject(world, [LoseDisk(0, abreast_sim::Loss::Empty), fault, Start(0), Start(1)]);
        world.run_until_whole().map(drop)
    };
    let failures = |weakening, fault: Fault| {
        let tell = |world: &mut World| tell(world, fault.clone());
        (0..300).filter(|seed| crate::zones::run(*seed, "112", weakening, tell).is_err()).count()
    };
    assert_eq!([BreakConnections(1), PowerCut(1)].map(|fault| failures(None, fault)), [0, 0]);
    // The watermark then names a record that the sync set has on one disk.
    assert!(failures(Some(Mutation::CountUntilTick), PowerCut(1)) > 0);
}

#[test]
fn a_backup_that_is_a_steady_half_second_behind_is_close_all_the_time() {
    crate::zones::story("123", |world| {
        for _ in 0..10 {
            world.inject(StickDisk(2, ms(400)));
            for _ in 0..39 {
                world.run_for(ms(10))?;
                expect(risk(world, 0).is_none(), "its zone is said to be of no use")?;
            }
        }
        Ok(())
    });
}

#[test]
fn a_switchover_passes_over_a_nominee_that_is_ready_but_far_behind() {
    crate::zones::story("---", |world| {
        // It is nominated while level, and falls behind before it reaches the coordinator.
        world.idle = true;
        world.run_for(ms(200))?;
        inject(world, [HideCoordinator(0b110), Command(0, Command::Switchover { to: None })]);
        world.idle = false;
        world.inject(Trickle(1, ms(50)));
        world.run_for(ms(2000))?;
        inject(world, [Heal, HideCoordinator(0b100)]);
        world.run_for(ms(3000))?;
        world.inject(Heal);
        world.run_until(|world| world.outcome.is_some())?;
        expect(world.primary() == Some(2), "the switchover failed")
    });
}

#[test]
fn the_lag_of_a_backup_that_is_far_behind_falls_as_it_catches_up() {
    crate::zones::story("---", |world| {
        let lag = |world: &World| world.status(2).unwrap().members[2].report.unwrap().lag;
        world.inject(Trickle(2, ms(500)));
        world.run_for(ms(20_000))?;
        world.inject(Trickle(2, ms(2)));
        world.inject(BreakConnections(2));
        let before = lag(world);
        world.run_until(|world| lag(world) < before)?;
        expect(lag(world) > Some(ms(10_000)), "it fell only once the backup had nearly caught up")
    });
}
