//! What needs no operator, however wary the cluster is of memories that may have gone back.
//! Each mutation here makes it warier still, and must stop it.

use abreast_replication::Mutation;
use abreast_sim::Fault::*;
use abreast_sim::{Fault, Loss, Promise, World};

use crate::defects::{Outcome, expect, inject, ms, recovers_within};
use crate::zones::{needs, story};

const LAYOUTS: [&str; 4] = ["---", "----", "1123", "11223"];

/// The machines that fail with this one.
fn domain(world: &World, zones: &str, machine: usize) -> Vec<usize> {
    if zones.starts_with('-') { vec![machine] } else { world.zone_around(machine) }
}

/// The coordinator goes with it. That lasts longer than any node vouches for its value, but for the
/// primary's zone of several nodes, where it lasts as long as a slow election in etcd.
#[test]
fn any_node_or_zone_is_lost_though_the_coordinator_is_long_in_coming_back() {
    let faults: [fn(usize) -> Fault; 3] = [Kill, Pause, |it| LoseDisk(it, Loss::Empty)];
    for zones in LAYOUTS {
        for lost in 0..zones.len() {
            let tell = |world: &mut World| -> Outcome {
                let fault = faults[world.config().cluster as usize % faults.len()];
                let machines = domain(world, zones, lost);
                let outage =
                    ms(if machines.len() > 1 && machines.contains(&0) { 4000 } else { 8000 });
                inject(world, machines.into_iter().map(fault));
                world.inject(CoordinatorDown(true));
                world.run_for(outage)?;
                world.inject(CoordinatorDown(false));
                recovers_within(world, 4000)
            };
            match lost {
                0 if zones.starts_with('-') => {
                    needs(Mutation::IgnoreTrustedNodes, Promise::Recovers, zones, tell)
                }
                0 => needs(Mutation::IgnoreTouch, Promise::Recovers, zones, tell),
                _ => story(zones, tell),
            }
        }
    }
}

#[test]
fn one_primary_after_another_is_lost_with_its_disk_until_two_nodes_are_left() {
    for zones in ["----", "-----"] {
        needs(Mutation::IgnoreTouch, Promise::Recovers, zones, |world| {
            for _ in 2..zones.len() {
                // It had the coordinator's leader too.
                let loss = LoseDisk(world.primary().unwrap(), Loss::Empty);
                inject(world, [loss, CoordinatorDown(true)]);
                world.run_for(ms(3000))?;
                world.inject(CoordinatorDown(false));
                recovers_within(world, 3000)?;
            }
            expect(world.config().sync_set.len() == 2, "the dead are in the sync set")
        });
    }
}

#[test]
fn a_power_cut_costs_any_node_or_zone_its_disks_and_every_member_returns() {
    for zones in ["--"].into_iter().chain(LAYOUTS) {
        for lost in 0..zones.len() {
            needs(Mutation::DoubtAnyLostDisk, Promise::Recovers, zones, |world| {
                inject(world, (0..zones.len()).map(PowerCut));
                let lost = domain(world, zones, lost);
                inject(world, lost.into_iter().map(|machine| LoseDisk(machine, Loss::Empty)));
                inject(world, (0..zones.len()).map(Start));
                world.run_until_whole().map(drop)
            });
        }
    }
}

/// B710.
#[test]
fn a_failover_comes_between_two_stalls_of_every_backup_though_a_member_is_down() {
    needs(Mutation::DoubtAfterStall, Promise::Recovers, "-----", |world| {
        world.inject(Kill(4));
        world.run_for(ms(3000))?;
        for stall in 0..8 {
            inject(world, [Pause(1), Pause(2), Pause(3), Kill(0)]);
            world.run_for(ms(1000))?;
            inject(world, (1..4).map(Resume));
            let writes = world.counts.writes;
            world.run_for(ms(1300))?;
            expect(world.counts.writes > writes, &format!("no write came after stall {stall}"))?;
        }
        Ok(())
    });
}
