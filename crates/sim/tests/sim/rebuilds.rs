//! Stories of stores that are replaced while the cluster works.

use std::time::Duration;

use abreast_replication::{Command, Footing, Mutation, Offer, Trouble};
use abreast_sim::Fault::*;
use abreast_sim::{Loss, Promise, Settings, Violation, World};

use crate::waits::waits_for;

type Outcome = Result<(), Violation>;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// Tells the story to twenty clusters, each whole and under load, with machine 0 as its primary.
/// A copy takes seconds to send and to install. None may get through it by leaving the log.
fn story(members: usize, tell: impl Fn(&mut World) -> Outcome) {
    for seed in 0..20 {
        let run = |weakening| {
            let settings =
                Settings { members, transfer: ms(5000), weakening, ..Settings::default() };
            let mut world = World::new(seed, settings);
            world.run_until_whole().and_then(|_| world.run_for(ms(1000 + seed * 7))).unwrap();
            assert_eq!(world.primary(), Some(0));
            tell(&mut world)
        };
        run(None).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        let broken = run(Some(Mutation::LeaveLogForCopy)).map_err(|violation| violation.promise);
        assert_eq!(broken, Err(Promise::Recovers), "seed {seed}");
    }
}

/// Writes are acknowledged in every fifth of a second of `span`.
fn keep_writing(world: &mut World, span: Duration) -> Outcome {
    for _ in 0..span.as_millis() / 200 {
        let writes = world.counts.writes;
        world.run_for(ms(200))?;
        if world.counts.writes == writes {
            return Err(Violation { promise: Promise::Recovers, how: "writes stopped".into() });
        }
    }
    Ok(())
}

fn condemn(world: &mut World, machine: usize) {
    world.inject(Corrupt(machine));
    world.inject(Condemn(machine));
}

#[test]
fn writes_go_on_while_every_backup_is_rebuilt_at_once() {
    for members in 2..5 {
        story(members, |world| {
            // No copy is so quick that a stop would go unnoticed.
            (1..members).for_each(|machine| world.inject(HoldCopies(machine, ms(600))));
            (1..members).for_each(|machine| condemn(world, machine));
            keep_writing(world, ms(12_000))?;
            assert_eq!(world.counts.installs, members as u64 - 1);
            world.run_until_whole().map(drop)
        });
    }
}

#[test]
fn a_backup_that_waits_for_its_copy_stands_in_for_one_that_fails() {
    story(3, |world| {
        world.inject(HoldCopies(1, ms(30_000)));
        condemn(world, 1);
        world.run_for(ms(3000))?;
        world.inject(Kill(2));
        keep_writing(world, ms(25_000))?;
        assert_eq!(world.counts.installs, 0);
        world.inject(Start(2));
        world.run_until_whole().map(drop)
    });
}

/// Waits until the logs have been trimmed, so that machine 1's is of no use without its store.
fn lose_store(world: &mut World) -> Outcome {
    world.run_until(|world| {
        let own = world.status(1).and_then(|status| status.members[1].report);
        own.is_some_and(|own| own.committed.0 > 4 * Settings::default().checkpoint_every)
    })?;
    world.inject(LoseDisk(1, Loss::Store));
    world.inject(Start(1));
    Ok(())
}

#[test]
fn so_does_one_that_has_lost_its_store() {
    story(3, |world| {
        world.inject(HoldCopies(1, ms(60_000)));
        lose_store(world)?;
        world.run_for(ms(3000))?;
        world.inject(Kill(2));
        keep_writing(world, ms(15_000))?;
        assert_eq!(world.counts.installs, 0);
        world.inject(Start(2));
        world.run_for(ms(45_000))?;
        world.run_until_whole().map(drop)
    });
}

/// Machine 1, which has no store, alone saves the writes. Then the primary's disk is lost for good.
#[test]
fn writes_that_a_backup_with_no_store_confirms_outlive_the_primarys_disk() {
    for seed in 0..100 {
        let settings = Settings { members: 3, transfer: ms(1000), ..Settings::default() };
        let mut world = World::new(seed, settings);
        let mut tell = || {
            world.run_until_whole()?;
            lose_store(&mut world)?;
            let is_trusted = |world: &World| Some(world.status(1)?.members.get(1)?.report?.trusted);
            world.run_until(|world| is_trusted(world) == Some(true))?;
            world.inject(Kill(2));
            world.run_for(ms(seed * 10))?;
            world.inject(LoseDisk(0, Loss::Empty));
            [0, 2].into_iter().for_each(|machine| world.inject(Start(machine)));
            world.run_until_whole().map(drop)
        };
        tell().unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn a_sound_backup_that_takes_no_log_is_given_a_copy_when_it_asks() {
    for seed in 0..20 {
        let mut world = World::new(seed, Settings::default());
        world.run_until_whole().and_then(|_| world.run_for(ms(1000))).unwrap();
        world.inject(StickDisk(1, ms(3000)));
        world.run_for(ms(2000)).unwrap();
        world.inject(OfferCopy(1));
        world.run_until(|world| world.counts.installs == 1).unwrap();
        world.run_until_whole().unwrap();
    }
}

/// Machine 1 alone saves the primary's writes while its copy travels and is installed. The faults
/// come at every stage of that, and the world checks that no acknowledged write is lost.
#[test]
fn writes_that_a_backup_confirms_during_its_rebuild_outlive_the_primary() {
    let mut in_install = 0;
    for seed in 0..400 {
        let settings = Settings { members: 3, transfer: ms(1000), ..Settings::default() };
        let mut world = World::new(seed, settings);
        world.run_until_whole().and_then(|_| world.run_for(ms(1000))).unwrap();
        world.inject(HoldStreams(2, ms(4000)));
        match seed % 2 {
            0 => condemn(&mut world, 1),
            _ => world.inject(OfferCopy(1)),
        }
        let mut tell = || {
            world.run_for(ms(seed * 5))?;
            let own = world.status(1).unwrap().members[1].report.unwrap();
            in_install += u32::from(own.rebuilding);
            world.inject(PowerCut(0));
            if seed % 3 > 0 {
                world.run_for(ms(seed % 7 * 100))?;
                world.inject(if seed % 3 == 1 { PowerCut(1) } else { Kill(1) });
                world.inject(Start(1));
            }
            world.run_for(ms(8000))?;
            world.inject(Start(0));
            world.run_until_whole().map(drop)
        };
        tell().unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
    assert!(in_install > 40, "{in_install}");
}

/// Machine 1 is stopped, and the others trim their logs past its own. Or else its disk is emptied.
fn fall_out_of_reach(world: &mut World, is_emptied: bool) -> Outcome {
    if !is_emptied {
        world.inject(Kill(1));
    }
    world.run_for(ms(15_000))?;
    if is_emptied {
        world.inject(LoseDisk(1, Loss::Empty));
    }
    world.inject(HoldCopies(1, ms(40_000)));
    world.inject(Start(1));
    world.run_for(ms(1000))
}

#[test]
fn so_does_one_that_the_log_no_longer_reaches() {
    for (members, is_emptied) in [(2, true), (3, true), (3, false)] {
        story(members, |world| {
            fall_out_of_reach(world, is_emptied)?;
            assert_eq!(world.counts.logs_begun_anew, 0);
            (2..members).for_each(|machine| world.inject(Kill(machine)));
            world.run_for(ms(4000))?;
            keep_writing(world, ms(15_000))?;
            assert_eq!(world.counts.installs, 0);
            (2..members).for_each(|machine| world.inject(Start(machine)));
            world.run_for(ms(30_000))?;
            world.run_until_whole().map(drop)
        });
    }
}

/// Machine 1 has lost writes that only it had confirmed. The primary fails at every stage of its new log.
#[test]
fn a_log_that_is_begun_anew_stands_for_nothing_until_it_has_caught_up() {
    let run = |seed: u64, weakening| {
        let settings =
            Settings { members: 3, checkpoint_every: 1000, weakening, ..Settings::default() };
        let world = &mut World::new(seed, settings);
        world.run_until_whole()?;
        world.run_for(ms(25_000))?;
        // The coordinator is a witness, and never drops machine 2.
        world.inject(DelaySwaps(Some(ms(600_000))));
        world.inject(HoldStreams(2, ms(20_000)));
        world.inject(Pause(2));
        world.run_for(ms(1500))?;
        world.inject(HideCoordinator(1));
        world.inject(DelaySwaps(None));
        world.inject(LoseDisk(1, Loss::Empty));
        world.inject(if seed.is_multiple_of(2) {
            HoldStreams(1, ms(5000))
        } else {
            HoldCopies(1, ms(9000))
        });
        world.inject(Start(1));
        world.run_until(|world| world.counts.logs_begun_anew > 0)?;
        world.run_for(ms(seed * 10))?;
        world.inject(PowerCut(0));
        world.inject(Resume(2));
        world.run_for(ms(15_000))?;
        world.inject(Heal);
        world.inject(Start(0));
        world.run_until_whole().map(drop)
    };
    for seed in 0..40 {
        run(seed, None).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
    let loses = |seed| {
        run(seed, Some(Mutation::TrustLogBegunAnew)).is_err_and(|it| it.promise == Promise::Saved)
    };
    assert!((0..40).any(loses));
}

/// Machines 1 and 3 are left behind, and 2 fails. Machine 1 begins its log anew and confirms writes. Then
/// the primary fails, and machine 1 hears only 3 for a long time.
fn strand_a_new_log(seed: u64, weakening: Option<Mutation>) -> Result<World, Violation> {
    let mut world = World::new(seed, Settings { members: 4, weakening, ..Settings::default() });
    world.run_until_whole()?;
    world.inject(Kill(3));
    world.run_for(ms(5000))?;
    fall_out_of_reach(&mut world, false)?;
    world.inject(Kill(2));
    world.run_for(ms(4000))?;
    keep_writing(&mut world, ms(2000))?;
    assert_eq!((world.counts.logs_begun_anew, world.counts.installs), (1, 0));
    world.inject(PowerCut(0));
    if seed.is_multiple_of(2) {
        world.inject(PowerCut(1));
        world.inject(Start(1));
    }
    world.inject(Start(3));
    world.run_for(ms(15_000))?;
    Ok(world)
}

#[test]
fn a_new_log_that_has_confirmed_writes_waits_for_the_primary_to_return() {
    let run = |seed: u64, weakening: Option<Mutation>| {
        let mut world = strand_a_new_log(seed, weakening).unwrap();
        let report = world.status(1).and_then(|it| it.members[1].report);
        world.inject(Start(0));
        if seed.is_multiple_of(2) {
            // No node has run all along, so every member must be heard.
            if weakening.is_none() {
                waits_for(&mut world, 0, &[2]).unwrap();
            }
            world.inject(Start(2));
        }
        report.is_some_and(|it| !it.lost) && world.run_until(|it| it.primary() == Some(0)).is_ok()
    };
    for seed in 0..20 {
        assert!(run(seed, None) && !run(seed, Some(Mutation::GoBackUnasked)), "seed {seed}");
    }
}

#[test]
fn a_loss_that_any_node_accepts_keeps_the_store_behind_a_new_log_as_was_shown() {
    let run = |seed: u64| {
        let mut world = strand_a_new_log(seed, None)?;
        let asked = if seed % 4 < 2 { 1 } else { 3 };
        let status = world.status(asked).unwrap();
        let after = status.troubles.iter().find_map(Trouble::loss_after).unwrap();
        let [own, other] = [1, 3].map(|machine| status.members[machine].report.unwrap());
        assert!(own.footing != Footing::Whole && after > other.durable.position, "seed {seed}");
        world.forgive_after(after);
        let offer = Offer { after, outlook: Some(status.outlook) };
        // The command may not outlast the restart, so `abreast accept-loss` repeats it.
        for _ in 0..2 {
            world.inject(Command(asked, Command::AcceptOffer { offer, unchecked: None }));
            world.run_for(ms(15_000))?;
        }
        world.run_until(|world| world.primary().is_some())
    };
    for seed in 0..20 {
        run(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}
