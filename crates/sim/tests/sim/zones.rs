//! Whole zones are lost, and members change theirs. The promises are checked all along.

use abreast_log::Epoch;
use abreast_replication::{Command, CommandError, Mutation, Trouble, ZoneRisk};
use abreast_sim::Fault::*;
use abreast_sim::{Defect, Fault, Loss, Promise, Settings, World, name_of};

use crate::defects::{Outcome, expect, inject, ms, recovers_within, says};
use crate::handovers::longest_gap;
use crate::waits::{confirm_in_vain, confirm_recovery};

/// Each digit is the zone of a machine.
const LAYOUTS: [&str; 4] = ["1123", "1223", "11223", "112233"];

pub(crate) fn run(
    seed: u64,
    zones: &'static str,
    weakening: Option<Mutation>,
    tell: impl Fn(&mut World) -> Outcome,
) -> Outcome {
    let settings = Settings { members: zones.len(), zones, weakening, ..Settings::default() };
    let mut world = World::new(seed, settings);
    world.run_until_whole()?;
    world.run_for(ms(1000 + seed * 7))?;
    assert_eq!(world.primary(), Some(0));
    tell(&mut world)
}

/// Tells the story to ten clusters, each whole and under load, with machine 0 as its primary.
pub(crate) fn story(zones: &'static str, tell: impl Fn(&mut World) -> Outcome) {
    for seed in 0..10 {
        run(seed, zones, None, &tell).unwrap_or_else(|why| panic!("{zones}, seed {seed}: {why}"));
    }
}

/// The story ends well, and with the mutation it always breaks the promise.
pub(crate) fn needs(
    mutation: Mutation,
    promise: Promise,
    zones: &'static str,
    tell: impl Fn(&mut World) -> Outcome,
) {
    story(zones, &tell);
    for seed in 0..10 {
        let broken = run(seed, zones, Some(mutation), &tell).map_err(|why| why.promise);
        assert_eq!(broken, Err(promise), "seed {seed} with {mutation:?}");
    }
}

fn each(world: &mut World, machines: &[usize], fault: impl Fn(usize) -> Fault) {
    inject(world, machines.iter().map(|machine| fault(*machine)));
}

fn burn(machine: usize) -> Fault {
    LoseDisk(machine, Loss::Empty)
}

pub(crate) fn command(
    world: &mut World,
    machine: usize,
    command: Command,
) -> Result<(), CommandError> {
    world.inject(Command(machine, command));
    world.run_until(|world| world.outcome.is_some()).unwrap();
    world.outcome.take().unwrap()
}

pub(crate) fn add_member(world: &mut World, through: usize, machine: usize, zone: u8) {
    let name = name_of(machine);
    command(world, through, Command::AddMember { name, peer_address: String::new() }).unwrap();
    assert_eq!(world.add_machine(name), machine);
    world.inject(Place(machine, Some(zone)));
}

fn restart_in(world: &mut World, machine: usize, zone: Option<u8>) {
    inject(world, [Kill(machine), Place(machine, zone), Start(machine)]);
}

pub(crate) fn risk(world: &World, machine: usize) -> Option<ZoneRisk> {
    world.status(machine).unwrap().zone_risk
}

#[test]
fn any_zone_is_lost_with_its_disks_and_writes_resume_with_no_read_refused() {
    for zones in LAYOUTS {
        for (machine, is_silent) in (0..zones.len()).flat_map(|it| [(it, false), (it, true)]) {
            story(zones, |world| {
                assert_eq!(risk(world, 0), None);
                let zone = world.zone_around(machine);
                each(world, &zone, if is_silent { PowerCut } else { Kill });
                each(world, &zone, burn);
                let limit = match zone.contains(&0) {
                    true if is_silent => 1100,
                    true => 1000,
                    false => 200,
                };
                assert!(longest_gap(world, ms(4000))? < ms(limit));
                assert_eq!(world.counts.stale_refusals, 0);
                let primary = world.primary().unwrap();
                assert!(
                    matches!(risk(world, primary), Some(ZoneRisk::Needed(it)) if it.len() == 2)
                );
                each(world, &zone, Start);
                world.run_until_whole().map(drop)
            });
        }
    }
}

#[test]
fn a_zone_that_is_cut_off_before_it_is_lost_takes_no_saved_write_with_it() {
    let tell = |world: &mut World| {
        inject(world, [Isolate(0b11), HideCoordinator(0b11)]);
        world.run_for(ms(5000))?;
        each(world, &[0, 1], burn);
        recovers_within(world, 0)
    };
    for zones in ["1123", "11223", "112233"] {
        needs(Mutation::LeaseFromOwnZone, Promise::OneWriter, zones, tell);
        needs(Mutation::ElectWithoutZones, Promise::Recovers, zones, tell);
    }
}

#[test]
fn a_witness_does_not_stand_in_for_a_backup_in_another_zone() {
    for zones in ["1123", "11223", "112233"] {
        needs(Mutation::CommitInOwnZone, Promise::TwoZones, zones, |world| {
            world.inject(Isolate(0b11));
            world.run_for(ms(5000))?;
            each(world, &[0, 1], burn);
            recovers_within(world, 0)
        });
    }
}

#[test]
fn a_zone_that_is_cut_off_but_reaches_the_coordinator_does_not_drop_the_others() {
    // After the longer cut, the others cannot tell whether that zone has gone on alone.
    for (cut_ms, asks) in [(3500, false), (5000, true)] {
        needs(Mutation::ShrinkToOwnZone, Promise::Recovers, "1123", |world| {
            inject(world, [Isolate(0b11), HideCoordinator(0b1100)]);
            world.run_for(ms(cut_ms))?;
            each(world, &[0, 1], burn);
            world.inject(Heal);
            if asks {
                let unheard = vec![name_of(0), name_of(1)];
                crate::waits::stops_for(world, 2, &Trouble::CoordinatorUnproven { unheard })?;
                world.confirm()?;
            }
            recovers_within(world, 2500)
        });
    }
}

#[test]
fn a_new_leader_takes_office_only_with_a_backup_in_another_zone() {
    needs(Mutation::OfficeInOwnZone, Promise::Recovers, "1123", |world| {
        world.idle = true;
        world.run_for(ms(200))?;
        each(world, &[2, 3], |machine| HoldStreams(machine, ms(1000)));
        world.inject(Command(0, Command::Switchover { to: Some(name_of(1)) }));
        world.run_for(ms(500))?;
        each(world, &[0, 1], burn);
        world.idle = false;
        recovers_within(world, 2500)
    });
}

/// Only machine 2 gets the last writes, outside the primary's zone.
fn leave_last_writes_on_machine_2(world: &mut World) -> Outcome {
    inject(world, (3..world.config().members.len()).map(|it| HoldStreams(it, ms(2500))));
    world.run_for(ms(300))
}

fn lose_what_is_in_flight(world: &mut World) {
    inject(world, (3..world.config().members.len()).map(BreakConnections));
}

#[test]
fn an_election_misses_no_more_than_one_zone() {
    needs(Mutation::ElectWithTwoMissing, Promise::Saved, "11223", |world| {
        leave_last_writes_on_machine_2(world)?;
        inject(world, [burn(0), burn(1), Pause(2)]);
        lose_what_is_in_flight(world);
        world.run_for(ms(8000))?;
        expect(world.primary().is_none(), "somebody leads")?;
        world.inject(Resume(2));
        recovers_within(world, 2500)
    });
}

#[test]
fn a_node_that_comes_back_in_the_primarys_zone_is_still_needed_for_what_it_saved_before() {
    for mutation in [Mutation::ElectByNamedZones, Mutation::PlaceEarly] {
        needs(mutation, Promise::Saved, "11223", |world| {
            leave_last_writes_on_machine_2(world)?;
            restart_in(world, 2, Some(1));
            world.run_for(ms(500))?;
            each(world, &[0, 1, 2], PowerCut);
            lose_what_is_in_flight(world);
            world.run_for(ms(8000))?;
            each(world, &[0, 1, 2], Start);
            world.run_until_whole().map(drop)
        });
    }
}

#[test]
fn a_node_that_has_moved_is_lost_with_its_new_zone() {
    story("11223", |world| {
        restart_in(world, 2, Some(1));
        assert!(longest_gap(world, ms(1000))? < ms(200));
        each(world, &[0, 1, 2], burn);
        recovers_within(world, 0)
    });
}

#[test]
fn a_backup_stops_counting_before_the_swap_that_moves_it_into_the_primarys_zone() {
    needs(Mutation::CountWhileMoving, Promise::Saved, "11223", |world| {
        let version = world.config().version;
        // Silently, so that the primary makes no swap to drop it first.
        inject(world, [PowerCut(2), Place(2, Some(1)), Start(2)]);
        while world.config().version == version {
            world.run_for(ms(1) / 1000)?;
        }
        world.inject(DelaySwaps(Some(ms(800))));
        world.run_for(ms(400))?;
        leave_last_writes_on_machine_2(world)?;
        each(world, &[0, 1, 2], burn);
        lose_what_is_in_flight(world);
        world.inject(DelaySwaps(None));
        recovers_within(world, 5000)
    });
}

#[test]
fn a_running_cluster_is_given_zones_one_node_at_a_time() {
    for order in [[0, 1, 2, 3], [3, 2, 1, 0], [1, 2, 0, 3]] {
        story("----", |world| {
            for machine in order {
                if world.primary() == Some(machine) {
                    command(world, machine, Command::Switchover { to: None }).unwrap();
                    world.run_until_whole()?;
                }
                restart_in(world, machine, Some([1, 1, 2, 3][machine]));
                assert!(longest_gap(world, ms(2000))? < ms(200));
                assert_eq!(risk(world, machine).is_none(), machine == order[3]);
            }
            each(world, &[0, 1], burn);
            recovers_within(world, 0)
        });
    }
}

#[test]
fn the_first_member_in_a_second_zone_stops_no_writes_while_it_is_copied() {
    story("111", |world| {
        assert!(matches!(risk(world, 0), Some(ZoneRisk::OnlyZone(_))));
        for (machine, zone) in [(3, 2), (4, 3)] {
            add_member(world, 0, machine, zone);
            world.inject(HoldStreams(machine, ms(8000)));
        }
        assert!(longest_gap(world, ms(3000))? < ms(200) && risk(world, 0).is_some());
        inject(world, [Kill(0), Start(0)]);
        assert!(longest_gap(world, ms(3000))? < ms(1200));
        world.run_until_whole()?;
        world.run_for(ms(100))?;
        assert_eq!(risk(world, 0), None);
        each(world, &[0, 1, 2], burn);
        recovers_within(world, 0)
    });
}

#[test]
fn members_are_removed_down_to_one_zone_but_not_the_last_that_can_save_a_write() {
    story("1123", |world| {
        let remove = |machine| Command::RemoveMember { name: name_of(machine) };
        world.inject(Kill(3));
        world.run_for(ms(1000))?;
        assert_eq!(command(world, 0, remove(2)), Err(CommandError::NoBackup));
        assert_eq!(command(world, 0, remove(3)), Ok(()));
        assert!(matches!(risk(world, 0), Some(ZoneRisk::Needed(_))));
        world.inject(Command(0, remove(2)));
        assert!(longest_gap(world, ms(2000))? < ms(200) && world.outcome == Some(Ok(())));
        assert!(matches!(risk(world, 0), Some(ZoneRisk::OnlyZone(_))));
        Ok(())
    });
}

#[test]
fn with_two_zones_the_loss_of_either_loses_nothing_and_a_new_member_ends_the_wait() {
    for (lost, left) in [([0, 1], 2), ([2, 3], 0)] {
        story("1122", |world| {
            each(world, &lost, burn);
            world.run_for(ms(5000))?;
            assert!(says(world, left, &Trouble::NoOtherZone));
            assert_eq!((world.primary(), world.config().epoch), (None, Epoch(1)));
            add_member(world, left, 4, 3);
            recovers_within(world, 4000)
        });
    }
}

#[test]
fn a_primary_goes_on_in_its_own_zone_once_a_backup_there_names_none() {
    story("1123", |world| {
        each(world, &[2, 3], burn);
        world.run_for(ms(5000))?;
        restart_in(world, 1, None);
        recovers_within(world, 0)
    });
}

#[test]
fn a_power_cut_that_costs_one_zone_its_disks_needs_no_operator() {
    needs(Mutation::ElectWithoutZones, Promise::Recovers, "1123", |world| {
        inject(world, [burn(0), burn(1), PowerCut(2), PowerCut(3)]);
        each(world, &[0, 1, 2, 3], Start);
        world.run_until_whole().map(drop)
    });
}

#[test]
fn after_more_than_a_zone_an_accepted_loss_waits_for_two_zones() {
    story("112233", |world| {
        leave_last_writes_on_machine_2(world)?;
        inject(world, [burn(0), burn(1), burn(2), PowerCut(3)]);
        lose_what_is_in_flight(world);
        world.run_for(ms(6000))?;
        let after = world.status(4).unwrap().troubles[0].loss_after().unwrap();
        world.forgive_after(after);
        assert_eq!(command(world, 4, Command::AcceptLoss { after }), Err(CommandError::Unfinished));
        assert!(says(world, 4, &Trouble::NoOtherZone) && world.config().epoch == Epoch(1));
        world.inject(Start(0));
        recovers_within(world, 8000)?;
        each(world, &[1, 2, 3], Start);
        world.run_until_whole()?;
        each(world, &world.zone_around(world.primary().unwrap()), burn);
        recovers_within(world, 0)
    });
}

#[test]
fn zones_are_in_force_again_after_a_restore_or_a_recovery() {
    for (fault, is_stopped) in
        [(RestoreSnapshot, false), (RestoreSnapshot, true), (Recover(2), true)]
    {
        story("1123", |world| {
            world.inject(CopyValue);
            world.run_for(ms(500))?;
            each(world, if is_stopped { &[0, 1, 2, 3] } else { &[] }, PowerCut);
            world.inject(fault.clone());
            each(world, &[0, 1, 2, 3], Start);
            world.run_for(ms(3000))?;
            if is_stopped {
                confirm_recovery(world)?;
            }
            world.run_until_whole()?;
            each(world, &[0, 1], burn);
            recovers_within(world, 0)
        });
    }
}

/// In the snapshot, machines 0 and 1 share a zone. Then they part, and save the last writes alone.
fn outdate_the_zones_of_a_snapshot(world: &mut World, others: impl Fn(usize) -> Fault) -> Outcome {
    world.inject(CopyValue);
    each(world, &[2, 3], others);
    restart_in(world, 1, Some(4));
    world.run_for(ms(4000))?;
    expect(world.config().sync_set.len() == 2, "the others are still in the sync set")
}

#[test]
fn a_stale_pair_does_not_elect_by_the_zones_of_a_restored_value() {
    needs(Mutation::VouchForRestoredValue, Promise::Saved, "1123", |world| {
        world.inject(Isolate(0b1100));
        outdate_the_zones_of_a_snapshot(world, |machine| HideCoordinator(1 << machine))?;
        inject(world, [PowerCut(0), PowerCut(1), BreakConnections(2), BreakConnections(3)]);
        inject(world, [RestoreSnapshot, Heal]);
        world.run_for(ms(8000))?;
        each(world, &[0, 1], Start);
        confirm_recovery(world)?;
        world.run_until_whole().map(drop)
    });
}

#[test]
fn a_recovered_value_does_not_take_two_lost_disks_for_one_zone() {
    needs(Mutation::ElectByRecoveredZones, Promise::Saved, "1123", |world| {
        outdate_the_zones_of_a_snapshot(world, Kill)?;
        inject(world, [burn(0), burn(1), RestoreSnapshot]);
        each(world, &[0, 1, 2, 3], Start);
        world.run_for(ms(8000))?;
        confirm_in_vain(world, 2)?;
        assert!(matches!(world.status(2).unwrap().troubles[0], Trouble::DisksLost { .. }));
        Ok(())
    });
}

#[test]
fn a_primary_that_gets_nowhere_gives_way_though_its_neighbour_is_well() {
    for defect in [Defect::HungStore, Defect::FitfulDisk, Defect::NearlyFull] {
        story("1123", |world| {
            world.inject(Impair(0, Some(defect)));
            recovers_within(world, 11_000)?;
            expect(world.config().epoch == Epoch(2), "one election is enough")
        });
    }
}

#[test]
fn zones_stay_in_force_though_a_build_that_knows_none_writes_the_value() {
    for (starts, is_stopped) in [(1, false), (3, false), (1, true)] {
        needs(Mutation::ForgetZones, Promise::Recovers, "1123", |world| {
            each(world, if is_stopped { &[0, 1, 2, 3] } else { &[3] }, Kill);
            world.run_for(ms(1000))?;
            (0..starts).for_each(|_| world.inject(EraseZones(3)));
            each(world, &[0, 1, 2, 3], Start);
            each(world, &[2, 3], |machine| HoldStreams(machine, ms(3000)));
            world.run_for(ms(2000))?;
            expect(!world.config().placement.is_empty(), "the zones are not in force")?;
            world.run_until_whole()?;
            world.run_until(|world| risk(world, 0).is_none()).map(drop)
        });
    }
}

#[test]
fn a_zone_whose_disks_all_hang_costs_one_election() {
    needs(Mutation::GiveWayInOwnZone, Promise::Recovers, "1123", |world| {
        // A write that hangs is not shipped, so the neighbour has nothing to find its own fault with.
        world.idle = true;
        world.run_for(ms(500))?;
        each(world, &[0, 1], |machine| StickDisk(machine, ms(600_000)));
        each(world, &[1, 2, 3], |machine| HoldStreams(machine, ms(3200)));
        world.idle = false;
        recovers_within(world, 4500)?;
        expect(world.config().epoch == Epoch(2), "one election is enough")
    });
}

#[test]
fn removing_the_dead_last_member_of_the_other_zone_lets_writes_resume() {
    story("112", |world| {
        world.inject(PowerCut(2));
        world.run_for(ms(8000))?;
        assert_eq!(command(world, 0, Command::RemoveMember { name: name_of(2) }), Ok(()));
        recovers_within(world, 1000)
    });
}

#[test]
fn a_backup_with_no_store_is_no_cover_for_the_loss_of_a_zone() {
    story("123", |world| {
        inject(world, [LoseDisk(2, Loss::Store), HoldCopies(2, ms(6000)), Start(2)]);
        world.run_for(ms(4000))?;
        assert!(says(world, 0, &Trouble::NoStore(name_of(2))));
        assert!(world.config().sync_set.contains(&name_of(2)));
        expect(matches!(risk(world, 0), Some(ZoneRisk::Needed(_))), "it gives the all-clear")?;
        world.run_until(|world| risk(world, 0).is_none()).map(drop)
    });
}
