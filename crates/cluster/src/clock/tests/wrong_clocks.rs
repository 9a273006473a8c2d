//! Scenes with wrong clocks on quick links. The judge sees to it that no key ends early in any.

use abreast_view::ClockUse;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::world::{TIME_OF_DAY, name, ttl};
use super::*;
use crate::clock::to_ms;

#[test]
fn one_wall_clock_changes_nothing_whatever_it_does_and_whoever_leads() {
    for seed in 0..200 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut world = World::right(rng.random_range(2..=5));
        let faulty = rng.random_range(world.all());
        for _ in 0..40 {
            let node = rng.random_range(world.all());
            match rng.random_range(0..4) {
                0 => world.set_wall(faulty, rng.random_range(-DAY..DAY)),
                1 => world.set_wall(faulty, rng.random_range(-5 * SECOND..5 * SECOND)),
                2 => world.primary = Some(node),
                _ => world.reboot(node),
            }
            world.run(rng.random_range(4 * HEARTBEAT..2 * SECOND));
            world.assert_error(0);
            world.assert_serves(node, 0);
            let skew = world.clock(faulty).skew(None).unwrap();
            assert!((skew - world.nodes[faulty].error.wall).abs() <= 2 * JITTER, "seed {seed}");
            assert_eq!(world.estimate(node).excess, None);
        }
    }
}

#[test]
fn a_first_primary_with_a_wrong_clock_is_outvoted() {
    for errors in [&[DAY, 0, 0][..], &[-DAY, 0, 0], &[DAY, 0, 0, 0], &[SECOND, 0, 0]] {
        let mut world = World::new(errors);
        world.assert_error(0);
        world.assert_serves(0, SECOND);
    }
}

#[test]
fn readers_move_no_clock_though_they_are_most_of_the_nodes() {
    for error in [DAY, -DAY] {
        let mut world = World::right(5);
        for clock in world.nodes.iter_mut().flat_map(|node| &mut node.clock) {
            clock.readers = (2..5).map(name).collect();
        }
        (2..5).for_each(|node| world.set_wall(node, error));
        world.run(5 * SECOND);
        world.assert_error(0);
        world.all().for_each(|node| world.assert_serves(node, 0));
    }
}

#[test]
fn two_wrong_clocks_of_five_are_outvoted() {
    for error in [DAY, -DAY] {
        let mut world = World::right(5);
        (0..2).for_each(|node| world.set_wall(node, error));
        world.run(SECOND);
        world.assert_error(0);
        world.assert_serves(0, SECOND);
    }
}

#[test]
fn two_backups_of_five_that_meet_first_do_not_keep_their_wrong_time() {
    let mut world = World::stopped(&[0, 0, 0, DAY, DAY]);
    (3..5).for_each(|node| world.restart(node));
    world.run(SECOND);
    (0..3).for_each(|node| world.restart(node));
    world.run(SECOND);
    world.assert_error(0);
    world.primary = Some(4);
    world.assert_serves(4, SECOND);
}

#[test]
fn two_wrong_clocks_of_four_do_not_move_the_time() {
    let mut world = World::right(4);
    (0..2).for_each(|node| world.set_wall(node, DAY));
    world.assert_serves(0, 2 * SECOND);
    world.assert_error(0);
}

#[test]
fn two_nodes_that_start_in_disagreement_take_the_earlier_time_and_refuse_deadlines() {
    for (errors, earlier) in [([0, -DAY], -DAY), ([DAY, 0], 0)] {
        let mut world = World::new(&errors);
        world.run(10 * SECOND);
        world.assert_error(earlier);
        for node in 0..2 {
            assert_eq!(world.request(node, ttl(DAY)), Err(ClockDoubt::Lasting));
            assert_eq!(world.request(node, TIME_OF_DAY), Err(ClockDoubt::Lasting));
            let meets =
                |deadline| world.trust(node, 0).admit(ClockUse::NONE, Some(to_ms(deadline)));
            assert_eq!(meets(world.now + earlier + DAY - SECOND), Err(ClockDoubt::Lasting));
            assert_eq!(meets(world.now + earlier + DAY + SECOND), Ok(()));
        }
        (0..2).for_each(|node| world.set_wall(node, 0));
        world.run(2 * HEARTBEAT);
        world.assert_error(0);
        world.assert_serves(0, SECOND);
    }
}

/// They count from the later clock and end by the earlier, which may add 0.1 s and 5%.
#[test]
fn two_nodes_a_little_apart_take_only_the_times_to_live_that_they_can_keep() {
    for errors in [[0, 600], [600, 0], [0, -600], [-600, 0]] {
        let mut world = World::new(&errors.map(|ms| ms * MILLISECOND));
        assert_eq!(world.request(0, ttl(9 * SECOND)), Err(ClockDoubt::Lasting));
        assert!(world.request(0, ttl(10 * SECOND).and(TIME_OF_DAY)).is_ok());
    }
    assert!(World::new(&[0, TOLERANCE]).request(0, ttl(MILLISECOND)).is_ok());
}

/// The clock begins with a lag, from a wrong clock or from an outage that it hides. Whenever the lock
/// is granted, a third node and an election follow.
#[test]
fn a_lock_lasts_its_time_though_the_clock_began_by_lagging() {
    let small = [-1900, -300].map(|ms| (ms * MILLISECOND, DAY));
    let hidden = [1000, 1500].map(|ms| (-DAY, ms * MILLISECOND));
    for (error, outage) in small.into_iter().chain(hidden) {
        for (is_third_first, all_restart) in
            [(true, false), (false, false), (true, true), (false, true)]
        {
            let mut world = World::right(3);
            world.now += outage;
            world.set_wall(1, error);
            world.kill(2);
            (0..2).for_each(|node| world.restart(node));
            world.run(SECOND);
            if is_third_first {
                world.restart(2);
                world.run(4 * HEARTBEAT);
                world.assert_serves(0, 0);
            }
            let late = world.request(0, ttl(60 * SECOND)).expect("it is long enough");
            assert!(late.abs() <= 3 * JITTER, "{late}");
            (if all_restart { 0 } else { 2 }..3).for_each(|node| world.restart(node));
            world.primary = Some(2);
            world.run(4 * HEARTBEAT);
            let early = world.nodes[2].log.time - world.now - late;
            assert!((0..=JITTER).contains(&early), "{error}: it ends {early} early");
            world.assert_error(0);
            world.assert_serves(2, SECOND);
        }
    }
}

#[test]
fn a_node_that_has_heard_nobody_doubts_every_deadline() {
    let mut world = World::right(2);
    world.restart(1);
    let deadline_ms = to_ms(world.now + 10_000 * DAY);
    assert!(world.trust(1, 0).admit(ClockUse::NONE, Some(deadline_ms)).is_err());
}

#[test]
fn a_backup_keeps_its_doubt_when_its_only_peer_falls_silent() {
    let mut world = World::new(&[0, -DAY]);
    world.kill(0);
    world.run(MAX_SKEW);
    assert!(world.trust(1, 0).admit(ClockUse::NONE, Some(to_ms(world.now - SECOND))).is_err());
}

#[test]
fn an_outage_of_all_nodes_counts_as_time() {
    let mut world = World::right(3);
    world.now += DAY;
    world.set_wall(1, 7 * DAY);
    world.restart_all();
    world.run(4 * HEARTBEAT);
    world.assert_error(0);
}

#[test]
fn one_of_two_nodes_that_restarts_behind_the_log_takes_the_others_time() {
    let mut world = World::right(2);
    world.kill(0);
    world.run(30 * SECOND);
    world.set_wall(0, -DAY);
    world.reboot(0);
    world.run(4 * HEARTBEAT);
    world.assert_error(0);
    world.assert_serves(0, SECOND);
}

#[test]
fn one_of_two_nodes_does_not_forget_at_a_restart_that_its_wall_clock_is_wrong() {
    for (error, after) in [(DAY, DAY), (800 * MILLISECOND, 800 * MILLISECOND), (DAY, 0)] {
        let mut world = World::right(2);
        world.set_wall(0, error);
        world.run(SECOND);
        world.kill(0);
        world.run(600 * SECOND);
        world.set_wall(0, after);
        world.reboot(0);
        world.run(4 * HEARTBEAT);
        world.assert_error(0);
        (0..2).for_each(|node| world.assert_serves(node, SECOND));
    }
}

/// The two scenes give both nodes the same readings, so no rule could take a deadline in both.
#[test]
fn a_restart_with_a_clock_ahead_cannot_be_told_from_a_pause_of_the_other_node() {
    let [wrong_start, paused_peer] = [false, true].map(|is_paused| {
        let mut world = World::right(2);
        world.kill(0);
        world.run(SECOND);
        if is_paused {
            world.now += DAY;
            world.jump(1, -DAY, -DAY);
        } else {
            world.set_wall(0, DAY);
        }
        world.reboot(0);
        world.run(SECOND);
        assert_eq!(world.request(0, ttl(SECOND)), Err(ClockDoubt::Lasting));
        let readings = [0, 1].map(|node| (world.local(node).monotonic, world.local(node).wall));
        (readings, world.now)
    });
    assert_eq!(wrong_start.0, paused_peer.0);
    assert_eq!(paused_peer.1 - wrong_start.1, DAY);
}

#[test]
fn a_primary_whose_clocks_drift_together_is_outvoted() {
    for (size, rate) in [(3, 45), (3, -45), (4, 45), (4, -45)] {
        let mut world = World::right(size);
        world.set_drift(0, rate, rate);
        world.assert_serves(0, 600 * SECOND);
        world.assert_error(0);
    }
}

#[test]
fn a_fast_node_that_was_cut_off_does_not_bring_its_drift_to_an_election() {
    for size in 3..=4 {
        let mut world = World::right(size);
        world.set_drift(1, 45, 45);
        world.slow_way_in(1, DAY);
        world.slow_way_out(1, DAY);
        world.run(60 * SECOND);
        world.kill(0);
        world.clear_links();
        world.primary = Some(1);
        for _ in 0..5 * SECOND / TICK {
            world.run(TICK);
            let early = world.nodes[1].log.time - world.now;
            assert!(early <= 2 * JITTER, "keys end {early} early");
        }
    }
}

#[test]
fn a_pause_that_only_the_wall_clock_counts_refuses_nothing() {
    for (size, pause) in (2..=5).flat_map(|size| [(size, 800 * MILLISECOND), (size, 30 * SECOND)]) {
        let mut world = World::right(size);
        world.pause(0, pause, true);
        world.run(pause + TICK);
        world.assert_serves(0, SECOND);
    }
}

#[test]
fn nor_does_one_that_neither_clock_counts_if_three_nodes_are_up() {
    for (size, ms) in (3..=5).flat_map(|size| [150, 600, 5000].map(|ms| (size, ms))) {
        let mut world = World::right(size);
        world.pause(0, ms * MILLISECOND, false);
        world.run(ms * MILLISECOND + TICK);
        world.assert_serves(0, SECOND);
    }
}

/// As when the host of all their virtual machines sleeps.
#[test]
fn no_time_to_live_starts_early_after_every_monotonic_clock_has_missed_a_pause() {
    let mut world = World::right(5);
    world.judge = None;
    world.all().for_each(|node| world.pause(node, 10 * SECOND, true));
    world.run(10 * SECOND + TICK);
    (2..5).for_each(|node| world.slow_way_out(node, 300 * MILLISECOND));
    let sent = world.now;
    let late = world.request(0, ttl(DAY)).expect("it is taken");
    assert!(world.now + late >= sent - JITTER, "it starts {} early", sent - world.now - late);
}

/// As for a pipeline, all of which is served by one check.
#[test]
fn a_check_from_before_a_jump_lengthens_no_time_to_live() {
    for (size, with_wall) in [(2, 0), (3, 0), (3, 1)] {
        let mut world = World::right(size);
        let (arrival, jump) = (world.local(0).monotonic, 400 * MILLISECOND);
        world.run(3 * HEARTBEAT);
        world.jump(0, jump, jump * with_wall);
        for tick in 0..SECOND / TICK {
            // What looks like a stall may still put the log's time `MAX_LEAD` ahead.
            let length = if tick == 0 || with_wall == 1 { SECOND } else { TICK };
            let trust = world.trust(0, arrival);
            let logged = world.nodes[0].log.time.max(world.log_time(0));
            let late = logged.max(trust.count_from_ms() as Micros * MILLISECOND) - world.now;
            let is_taken = trust.admit(ttl(length), None).is_ok();
            assert!(!is_taken || late <= TOLERANCE + length / 20, "it starts {late} late");
            world.run(TICK);
        }
        assert_eq!(world.trust(0, arrival).admit(ttl(SECOND), None), Ok(()));
    }
}

#[test]
fn jumps_of_the_primarys_clocks_are_taken_back_however_small_and_many() {
    let patterns = [(420, 500), (490, 10), (190, 100), (40, 20), (4, 10), (5000, 300), (-900, 500)];
    for (size, with_wall) in [(2, 0), (3, 0), (3, 1), (4, 0), (4, 1)] {
        for (jump, every) in patterns.map(|(jump, every)| (jump * MILLISECOND, every)) {
            let mut world = World::right(size);
            for _ in 0..2000 / every {
                world.jump(0, jump, jump * with_wall);
                world.run(every * MILLISECOND);
            }
            world.run(4 * HEARTBEAT);
            world.assert_error(0);
            world.assert_serves(0, SECOND);
        }
    }
}

#[test]
fn a_backups_jumping_clocks_do_not_hold_the_primarys() {
    for (size, by) in (3..=4).flat_map(|size| [-DAY, -TICK, DAY, SECOND].map(|by| (size, by))) {
        let mut world = World::right(size);
        for _ in 0..300 {
            world.jump(1, by, by);
            world.run(TICK);
            assert_eq!(world.nodes[0].log.time, world.now, "{size} nodes, jumps of {by}");
        }
    }
}

#[test]
fn a_small_step_back_of_all_clocks_is_followed_without_stopping() {
    let mut world = World::right(3);
    (world.judge, world.is_idle) = (None, true);
    world.run(60 * SECOND);
    (0..3).for_each(|node| world.set_wall(node, -5 * SECOND));
    world.run(SECOND);
    assert_eq!(world.request(0, TIME_OF_DAY), Err(ClockDoubt::Lasting));
    for _ in 0..90 {
        let before = (world.log_time(0), world.now);
        assert!(world.request(0, ttl(MILLISECOND)).is_ok());
        world.run(SECOND);
        let (logged, passed) = (world.log_time(0) - before.0, world.now - before.1);
        assert!((logged - passed * 19 / 20).abs() <= JITTER, "{logged} in {passed}");
        if world.error(0) < -4500 * MILLISECOND {
            break;
        }
    }
    world.run(10 * SECOND);
    world.assert_error(-5 * SECOND);
    assert!(world.request(0, TIME_OF_DAY).is_ok());
}

#[test]
fn after_all_clocks_were_far_ahead_it_runs_on_until_the_offset_is_raised() {
    let mut world = World::new(&[DAY; 3]);
    (0..3).for_each(|node| world.set_wall(node, 0));
    // A node that restarts finds the time in its peers, though the log has long been idle.
    world.is_idle = true;
    for node in 0..3 {
        world.run(10 * SECOND);
        world.restart(node);
    }
    world.is_idle = false;
    world.run(SECOND);
    assert!((0..3).all(|node| (world.error(node) - DAY).abs() <= 5 * JITTER));
    assert!(world.request(0, ttl(MILLISECOND)).is_ok());
    assert_eq!(world.request(0, TIME_OF_DAY), Err(ClockDoubt::Lasting));

    world.nodes[0].log.offset += world.estimate(0).excess.unwrap();
    world.run(TICK);
    world.assert_serves(0, SECOND);
    world.assert_error(0);
    world.now += 60 * SECOND;
    world.restart_all();
    world.assert_serves(2, SECOND);
    world.assert_error(0);
}

/// Times to live count from no earlier than the log's time.
#[test]
fn no_jump_puts_the_log_ahead_by_more_than_a_time_to_live_may_gain() {
    for (size, with_wall, phase) in (0..20).map(|it| (2 + it % 2, it / 2 % 2, it / 4)) {
        let mut world = World::right(size as usize);
        world.run(phase * TICK);
        world.jump(0, 400 * MILLISECOND, 400 * MILLISECOND * with_wall);
        for _ in 0..SECOND / TICK {
            let lead = world.log_time(0) - world.now;
            assert!(lead <= TOLERANCE, "it leads by {lead}");
            world.run(TICK);
        }
    }
}
