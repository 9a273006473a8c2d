//! A backup's current reads are linearizable, take one round trip, and last through a failover.

use abreast_replication::Mutation;
use abreast_sim::{Counts, Fault, Promise, Settings, World, ZONED_SEEDS, run_seeds_with};

use crate::defects::ms;
use crate::seeds::breaks_with;

fn current(drawn: Settings) -> Settings {
    Settings { has_current_reads: true, ..drawn }
}

#[test]
fn they_are_linearizable_under_random_faults() {
    for seeds in [0..750, ZONED_SEEDS..ZONED_SEEDS + 250] {
        let counts =
            run_seeds_with(seeds, current, 4).unwrap_or_else(|failure| panic!("{failure}"));
        assert!(counts.current_reads > 10_000 && counts.primaries > 500, "{counts:?}");
    }
}

#[test]
fn an_answer_that_was_on_its_way_already_misses_a_write() {
    breaks_with(Mutation::CurrentAsOfAnswer, Promise::Linearizable, 0, current);
}

#[test]
fn an_answer_from_a_primary_without_a_lease_misses_a_write() {
    breaks_with(Mutation::VouchWithoutLease, Promise::Linearizable, 35, current);
}

fn whole_world() -> World {
    let mut world = World::new(1, current(Settings::default()));
    world.run_until_whole().unwrap();
    world.run_for(ms(1000)).unwrap();
    world.counts = Counts::default();
    world
}

#[test]
fn one_waits_for_a_round_trip_and_not_for_a_heartbeat() {
    let mut world = whole_world();
    world.idle = true;
    world.run_for(ms(5000)).unwrap();
    let Counts { current_reads, current_waits, .. } = world.counts;
    // Each way takes half a millisecond on average.
    assert!(current_reads > 2000 && current_waits / current_reads < 1300, "{:?}", world.counts);
}

#[test]
fn none_is_refused_while_a_killed_primary_is_replaced() {
    let mut world = whole_world();
    let primary = world.primary().unwrap();
    world.inject(Fault::Kill(primary));
    world.run_for(ms(3000)).unwrap();
    let Counts { stale_refusals, primaries, current_waits, .. } = world.counts;
    assert_eq!((stale_refusals, primaries), (0, 1));
    // Three backups have each held a hundred reads, for a quarter of a second on average.
    assert!(current_waits > 50_000_000, "{:?}", world.counts);
}
