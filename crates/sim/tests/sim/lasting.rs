//! Every single fault that stays, on every machine, with and without zones: the rest must serve.

use abreast_log::Epoch;
use abreast_replication::{Command, Mutation};
use abreast_sim::Defect::*;
use abreast_sim::Fault::*;
use abreast_sim::{Fault, Promise, World, name_of};

use crate::defects::{Outcome, expect, inject, ms, recovers_within};
use crate::zones::{needs, run, story};

/// Without any one machine, each of these still has two domains.
const LAYOUTS: [&str; 6] = ["---", "----", "123", "1122", "1123", "11223"];

/// All that can stay wrong with one of so many machines, or with its links.
fn faults_of(machine: usize, members: usize) -> Vec<Vec<Fault>> {
    let (own, for_ever) = (1 << machine, ms(600_000));
    let defects = [
        HungStore,
        FitfulDisk,
        FarBehind,
        SlowDisk,
        ThrottledDisk,
        SlowStore,
        NearlyFull,
        CalledBack,
        JumpingClock,
    ];
    let others = [
        Kill(machine),
        PowerCut(machine),
        Pause(machine),
        Corrupt(machine),
        StickDisk(machine, for_ever),
        HoldStreams(machine, for_ever),
        HideCoordinator(own),
        SlowLink(machine, ms(700), ms(0)),
        SlowLink(machine, ms(0), ms(700)),
        Trickle(machine, ms(500)),
    ];
    let single = defects.map(|defect| Impair(machine, Some(defect))).into_iter().chain(others);
    let mut faults: Vec<_> = single.map(|fault| vec![fault]).collect();
    faults.push(vec![Impair(machine, Some(CannotCall)), BreakConnections(machine)]);
    for peers in (1..1 << members).filter(|peers| peers & own == 0) {
        let (out, back) = (CutOneWay(own, peers), CutOneWay(peers, own));
        faults.extend([vec![out.clone()], vec![back.clone()], vec![out, back]]);
    }
    faults
}

/// The cluster must serve with the fault, and again once its machine has been offered the role.
fn outlast(world: &mut World, machine: usize, fault: &[Fault]) -> Outcome {
    inject(world, fault.iter().cloned());
    recovers_within(world, 11_000)?;
    if let Some(primary) = world.primary().filter(|primary| *primary != machine) {
        world.inject(Command(primary, Command::Switchover { to: Some(name_of(machine)) }));
        recovers_within(world, 11_000)?;
    }
    expect(world.config().epoch <= Epoch(5), "the role keeps moving")
}

fn outages(zones: &'static str, weakening: Option<Mutation>) -> impl Iterator<Item = String> {
    let of =
        move |machine| faults_of(machine, zones.len()).into_iter().map(move |it| (machine, it));
    (0..zones.len()).flat_map(of).zip(0..).filter_map(move |((machine, fault), seed)| {
        let why = run(seed, zones, weakening, |world| outlast(world, machine, &fault)).err()?;
        Some(format!("{zones}, seed {seed}, {fault:?}: {why}"))
    })
}

#[test]
fn no_single_fault_that_stays_stops_the_cluster() {
    let outages: Vec<_> = std::thread::scope(|scope| {
        let runs = LAYOUTS.map(|zones| scope.spawn(move || Vec::from_iter(outages(zones, None))));
        runs.into_iter().flat_map(|run| run.join().unwrap()).collect()
    });
    assert!(outages.is_empty(), "{outages:#?}");
}

#[test]
fn one_does_if_a_leader_stays_unless_it_can_name_its_fault() {
    assert!(outages("1122", Some(Mutation::KeepLapsedLeader)).next().is_some());
}

const CUT_FROM_OTHER_ZONES: [Fault; 2] = [CutOneWay(1, !0b11), CutOneWay(!0b11, 1)];

#[test]
fn a_primary_that_reaches_only_its_own_zone_is_replaced_though_its_neighbour_cannot_lead() {
    let more = [Heal, HideCoordinator(0b11), Corrupt(1), Impair(1, Some(JumpingClock)), Kill(3)];
    for fault in more {
        needs(Mutation::KeepLapsedLeader, Promise::Recovers, "1122", |world| {
            world.inject(fault.clone());
            inject(world, CUT_FROM_OTHER_ZONES);
            recovers_within(world, 6000)?;
            expect(world.config().epoch == Epoch(2), "one election is enough")
        });
    }
}

#[test]
fn a_new_leader_that_never_gets_a_lease_is_replaced() {
    let tell = |world: &mut World| {
        world.inject(Kill(0));
        while world.config().epoch == Epoch(1) {
            world.run_for(ms(1))?;
        }
        let leader = (1..4).find(|it| world.config().leader == Some(name_of(*it))).unwrap();
        world.inject(Impair(leader, Some(JumpingClock)));
        recovers_within(world, 6000)
    };
    for members in [3, 4] {
        crate::defects::story(members, tell);
        crate::defects::needs((Mutation::KeepLapsedLeader, Promise::Recovers), members, |world| {
            believe_the_value(world).and_then(|()| tell(world))
        });
    }
}

/// A node whose clock keeps jumping can never rule out a rollback, which by itself keeps it from leading.
/// The backups restart without that rule, so that a weakening of another shows.
fn believe_the_value(world: &mut World) -> Outcome {
    world.inject(BelieveValue(true));
    (1..world.config().members.len()).try_for_each(|machine| {
        inject(world, [Kill(machine), Start(machine)]);
        world.run_for(ms(1000))?;
        world.run_until_whole().map(drop)
    })
}

/// Leaves the logs alike, so that machines rank by their names.
fn kill_when_idle(world: &mut World, machine: usize) -> Outcome {
    world.idle = true;
    world.run_for(ms(1000))?;
    world.inject(Kill(machine));
    world.idle = false;
    Ok(())
}

#[test]
fn a_node_whose_clock_keeps_jumping_is_not_elected() {
    let tell = |world: &mut World| {
        world.inject(Impair(1, Some(JumpingClock)));
        kill_when_idle(world, 0)?;
        recovers_within(world, 0)
    };
    story("----", tell);
    needs(Mutation::ElectShaky, Promise::Recovers, "----", |world| {
        believe_the_value(world).and_then(|()| tell(world))
    });
}

#[test]
fn a_leader_that_was_replaced_is_not_the_next_to_be_elected() {
    needs(Mutation::ElectShaky, Promise::Recovers, "1122", |world| {
        inject(world, CUT_FROM_OTHER_ZONES);
        recovers_within(world, 6000)?;
        world.inject(Heal);
        world.run_until_whole()?;
        kill_when_idle(world, world.primary().unwrap())?;
        recovers_within(world, 0)?;
        expect(world.primary() != Some(0), "it leads again")
    });
}

#[test]
fn a_primary_keeps_its_role_if_its_backups_were_only_away() {
    for zones in ["--", "---", "1122"] {
        story(zones, |world| {
            inject(world, (1..zones.len()).map(Pause));
            world.run_for(ms(8000))?;
            inject(world, (1..zones.len()).map(Resume));
            recovers_within(world, 0)?;
            expect(world.config().epoch == Epoch(1), "the role has moved")
        });
    }
}

/// With two nodes, and with zones 112, the primary has no lease while that backup is away.
#[test]
fn a_backup_that_comes_and_goes_unseats_no_primary() {
    for zones in ["--", "---", "112", "1122"] {
        for (away, back) in [(300, 300), (3000, 100), (3000, 700), (5000, 2500)] {
            story(zones, |world| {
                for _ in 0..6 {
                    world.inject(Isolate(1 << (zones.len() - 1)));
                    world.run_for(ms(away))?;
                    world.inject(Heal);
                    world.run_for(ms(back))?;
                }
                expect(world.config().epoch == Epoch(1), "the role has moved")
            });
        }
    }
}

#[test]
fn the_role_stays_if_every_clock_steps_too_often_for_a_lease_to_last() {
    for period in [200, 400, 550] {
        story("---", |world| {
            world.idle = true;
            for _ in 0..12_000 / period {
                inject(world, (0..3).map(StepTimeOfDay));
                world.run_for(ms(period))?;
            }
            expect(world.config().epoch == Epoch(1), "the role has moved")
        });
    }
}
