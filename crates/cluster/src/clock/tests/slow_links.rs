//! Scenes with slow or broken links. The judge sees to it that no key ends early in any.

use abreast_view::ClockUse;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::world::ttl;
use super::*;
use crate::clock::to_ms;

fn sizes_and_delays(
    sizes: std::ops::RangeInclusive<usize>,
    delays_ms: &[Micros],
) -> impl Iterator<Item = (usize, Micros)> {
    sizes.flat_map(|size| delays_ms.iter().map(move |ms| (size, ms * MILLISECOND)))
}

#[test]
fn stalls_cost_no_time_and_refuse_nothing() {
    for seed in 0..50 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut world = World::right(rng.random_range(2..=4));
        for _ in 0..20 {
            for node in &mut world.nodes {
                node.stalled_until = world.now + rng.random_range(0..45) * TICK;
            }
            world.run(world.nodes[0].stalled_until - world.now);
            world.assert_serves(0, 500 * MILLISECOND);
            assert_eq!(world.nodes[0].log.time, world.now, "seed {seed}");
        }
    }
}

#[test]
fn a_key_that_is_due_waits_for_a_peer_to_bear_that_out() {
    let mut world = World::right(3);
    world.slow_way_in(0, 400 * MILLISECOND);
    world.run(SECOND);
    let meets = |deadline| world.trust(0, 0).admit(ClockUse::NONE, Some(to_ms(deadline)));
    assert_eq!(meets(world.now - TICK), Err(ClockDoubt::Brief));
    assert_eq!(meets(world.now + TICK), Ok(()));
}

#[test]
fn with_right_clocks_slow_links_neither_refuse_nor_lengthen_a_time_to_live() {
    for (size, delay) in sizes_and_delays(2..=4, &[120, 200, 350, 450]) {
        for slow_down in [World::slow_way_in, World::slow_way_out] {
            let mut world = World::right(size);
            slow_down(&mut world, 0, delay);
            world.assert_serves(0, 8 * SECOND);
            world.assert_error(0);
            // Its successor takes deadlines at once, with one backup less.
            if size > 2 {
                world.kill(0);
            }
            world.primary = Some(1);
            world.assert_serves(1, 2 * SECOND);
            world.clear_links();
            world.assert_serves(1, SECOND);
        }
    }
}

#[test]
fn a_primary_elected_while_two_of_four_nodes_are_very_late_takes_deadlines() {
    let mut world = World::right(4);
    [0, 3].into_iter().for_each(|node| world.slow_way_out(node, 2500 * MILLISECOND));
    world.run(10 * SECOND);
    world.primary = Some(1);
    world.assert_serves(1, 5 * SECOND);
}

#[test]
fn a_clock_that_has_been_outvoted_stays_so_however_bad_a_link_becomes() {
    let troubles: [fn(&mut World, Micros); 5] = [
        |world, delay| world.links[1][0].delay = delay,
        |world, delay| world.links[0][1].delay = delay,
        |world, delay| world.slow_way_in(1, delay),
        |world, _| world.links.iter_mut().for_each(|links| links[1].is_cut = true),
        |world, _| world.kill(1),
    ];
    for (size, delay) in sizes_and_delays(3..=4, &[300, 1800, 5000]) {
        for (wrong, error) in [(0, -delay), (2, -delay), (0, DAY), (2, DAY), (2, SECOND)] {
            for trouble in troubles {
                let mut errors = vec![0; size];
                errors[wrong] = error;
                let mut world = World::new(&errors);
                trouble(&mut world, delay);
                world.assert_serves(0, 12 * SECOND);
                world.clear_links();
                world.restart_all();
                world.assert_serves(2, SECOND);
            }
        }
    }
}

#[test]
fn a_check_takes_only_the_quickest_peer() {
    for error in [0, -DAY, 300 * MILLISECOND, DAY] {
        let mut world = World::new(&[0, error, 0]);
        world.slow_way_in(2, 5 * SECOND);
        for _ in 0..60 {
            let sent = world.now;
            assert!(world.request(0, ttl(MILLISECOND)).is_ok());
            assert!(world.now - sent <= 2 * HEARTBEAT + TICK, "it waited {}", world.now - sent);
        }
    }
}

#[test]
fn a_quick_peer_that_disagrees_gives_way_to_a_slower_one_that_agrees() {
    let mut world = World::stopped(&[0, SECOND, 0]);
    // It hears only one other, and so is not outvoted.
    world.links[2][1].is_cut = true;
    world.links[2][0].delay = 200 * MILLISECOND;
    world.restart_all();
    world.run(SECOND);
    world.assert_serves(0, 5 * SECOND);
}

#[test]
fn a_node_that_starts_behind_is_set_right_by_a_peer_that_the_primary_hears_late() {
    for delay in [1000, 1800, 5000].map(|ms| ms * MILLISECOND) {
        let mut world = World::stopped(&[0, 0, -delay]);
        world.links[1][0].delay = delay;
        world.restart_all();
        world.run(delay + SECOND);
        world.assert_serves(0, 5 * SECOND);
    }
}

#[test]
fn a_fast_primary_with_a_distant_backup_keeps_the_log_within_the_lead() {
    let mut world = World::right(3);
    world.set_drift(0, 45, 45);
    world.slow_way_in(1, 500 * MILLISECOND);
    world.run(30 * SECOND);
    assert!((0..=MAX_LEAD).contains(&(world.nodes[0].log.time - world.now)));
}

/// A jump looks just like a way in that slows.
#[test]
fn a_jump_while_the_way_out_is_slow_is_taken_back_when_it_clears() {
    for (size, delay) in sizes_and_delays(2..=4, &[200, 450]) {
        let mut world = World::right(size);
        world.slow_way_out(0, delay);
        world.run(SECOND / 2);
        world.jump(0, delay, 0);
        world.run(3 * SECOND);
        world.clear_links();
        world.run(4 * HEARTBEAT);
        world.assert_serves(0, SECOND);
    }
}

#[test]
fn one_of_two_nodes_that_restarts_with_a_wrong_clock_does_not_move_the_time() {
    for (seed, most_ms) in (0..100).flat_map(|seed| [(seed, 1000), (seed, 2000)]) {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut world = World::right(2);
        world.links[0][1].delay = rng.random_range(0..=45) * TICK;
        world.links[1][0].delay = rng.random_range(0..=45) * TICK;
        world.run(SECOND);
        let error = rng.random_range(-1000..most_ms) * MILLISECOND;
        world.set_wall(1, error);
        world.reboot(1);
        world.run(10 * SECOND);
        assert!(world.nodes[0].log.time <= world.now, "seed {seed}");
        assert!(world.request(0, ttl(60 * SECOND)).is_ok(), "seed {seed}");
    }
}

#[test]
fn a_distant_backup_knows_the_time() {
    let mut world = World::right(3);
    for delay in [1200 * MILLISECOND, 300 * MILLISECOND, 0] {
        world.slow_way_in(1, delay);
        world.run(4 * SECOND);
        world.assert_error(0);
        // It allows for 5% of drift in timing the round trip.
        assert!(world.estimate(1).doubt <= delay / 19 + 2 * JITTER);
    }
}

#[test]
fn a_stopped_log_holds_only_what_needs_its_time() {
    let mut world = World::right(3);
    let (began, monotonic) = (world.now, world.local(0).monotonic);
    let stop = world.clock_mut(0).stop_log(monotonic);
    world.assert_serves(0, SECOND);
    let meets = |deadline| world.trust(0, monotonic).admit(ClockUse::NONE, Some(to_ms(deadline)));
    assert_eq!([began + TICK, world.now + TICK].map(meets), [Err(ClockDoubt::Brief), Ok(())]);
    assert!(world.request(0, ClockUse::READS_TIME).is_ok());
    world.assert_serves(0, MAX_SKEW);
    assert_eq!(world.request(0, ClockUse::READS_TIME), Err(ClockDoubt::Brief));
    assert_eq!(world.nodes[0].log.time, began);
    world.clock_mut(0).resume_log(stop);
    assert_eq!(world.log_time(0), world.now);
}

#[test]
fn a_lead_that_a_slow_way_out_hides_lengthens_no_time_to_live() {
    let faults: [fn(&mut World, Micros); 4] = [
        |world, lead| {
            world.set_wall(0, lead);
            world.restart_all();
        },
        |world, lead| world.jump(0, lead, lead),
        |world, lead| world.jump(0, lead, 0),
        |world, _| world.set_drift(0, 45, 45),
    ];
    for (size, delay) in sizes_and_delays(2..=4, &[200, 350, 450]) {
        for (number, fault) in faults.into_iter().enumerate() {
            let mut world = World::right(size);
            world.slow_way_out(0, delay);
            world.run(SECOND);
            fault(&mut world, delay);
            let end = world.now + 20 * delay;
            while world.now < end {
                let late = world.request(0, ttl(SECOND)).expect("it is taken");
                let late = late.max(world.log_time(0) - world.now);
                assert!(late <= TOLERANCE + JITTER, "{late} after fault {number}, of {delay}");
            }
        }
    }
}
