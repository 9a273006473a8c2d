//! Stories of stores that are replaced while the cluster works.

use std::time::Duration;

use abreast_replication::Weakening;
use abreast_sim::Fault::*;
use abreast_sim::{Promise, Settings, Violation, World};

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
        let broken = run(Some(Weakening::LeaveLogForCopy)).map_err(|violation| violation.promise);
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
