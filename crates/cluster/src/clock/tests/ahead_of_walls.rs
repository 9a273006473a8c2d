//! Scenes in which the log's time is ahead of every wall clock, since those have been set back.

use abreast_view::ClockUse;

use super::world::ttl;
use super::*;
use crate::clock::agreement::Mutation;
use crate::clock::to_ms;

/// A cluster whose wall clocks were all ahead by `excess`, and are now right.
fn set_back(size: usize, excess: Micros) -> World {
    let mut world = World::new(&vec![excess; size]);
    world.all().for_each(|node| world.set_wall(node, 0));
    world.run(SECOND);
    world
}

#[test]
fn one_nodes_jump_is_outvoted() {
    for (size, excess) in (3..=5).flat_map(|size| [(size, DAY), (size, 50 * SECOND)]) {
        for (node, by) in (0..2).flat_map(|node| [(node, DAY), (node, 3 * SECOND), (node, -DAY)]) {
            let [control, jumped] = [0, by].map(|by| {
                let mut world = set_back(size, excess);
                world.jump(node, by, 0);
                world.run(5 * SECOND);
                let lead = world.nodes[0].log.time - world.now;
                assert!(world.all().all(|node| world.request(node, ttl(MILLISECOND)).is_ok()));
                lead
            });
            let early = jumped - control;
            assert!(early.abs() < SECOND / 2, "{early} on {size} nodes, after n{node} jumped {by}");
        }
    }
}

#[test]
fn no_time_is_lost_when_half_of_the_nodes_restart() {
    for size in [2, 4] {
        let mut world = set_back(size, DAY);
        (0..size / 2).for_each(|node| world.kill(node));
        world.run(60 * SECOND);
        (0..size / 2).for_each(|node| world.restart(node));
        world.run(SECOND);
        assert!(world.all().all(|node| (world.error(node) - DAY).abs() <= TOLERANCE));
    }
}

/// What became of two nodes, five seconds after the clocks of one went wrong.
struct Aftermath {
    /// The most that the log's time was ahead.
    early: Micros,
    shows_late_key: bool,
    takes_deadlines: bool,
}

fn upset_one_of_two(fault: impl Fn(&mut World), mutation: Option<Mutation>) -> Aftermath {
    let mut world = World::stopped(&[DAY; 2]);
    world.mutation = mutation;
    world.restart_all();
    world.run(SECOND);
    world.all().for_each(|node| world.set_wall(node, 0));
    world.run(SECOND);
    fault(&mut world);
    let mut early = 0;
    for _ in 0..5 * SECOND / TICK {
        world.run(TICK);
        early = early.max(world.nodes[0].log.time - world.now - DAY);
    }
    let overdue = Some(to_ms(world.now + DAY - MAX_SKEW - TOLERANCE));
    let shows_late_key = overdue > Some(to_ms(world.nodes[0].log.time))
        && world.trust(0, 0).admit(ClockUse::NONE, overdue).is_ok();
    Aftermath { early, shows_late_key, takes_deadlines: world.request(0, ttl(MILLISECOND)).is_ok() }
}

#[test]
fn one_of_two_nodes_that_jumps_ends_no_key_early_and_shows_none_late() {
    let lengths = [400 * MILLISECOND, 3 * SECOND, 3600 * SECOND, DAY, 3 * DAY];
    for by in lengths.into_iter().flat_map(|length| [length, -length]) {
        for (node, (monotonic, wall)) in
            (0..2).flat_map(|it| [(by, 0), (0, by), (by, by)].map(|by| (it, by)))
        {
            let after = upset_one_of_two(|world| world.jump(node, monotonic, wall), None);
            let scene = format!("n{node} jumped by {monotonic} and {wall}");
            assert!(after.early <= MAX_LEAD + JITTER, "{} early after {scene}", after.early);
            assert!(!after.shows_late_key, "{scene}");
            // If both of its clocks have jumped, nothing tells which node is right.
            assert!(after.takes_deadlines || monotonic == wall, "{scene}");
        }
    }
}

#[test]
fn weaker_rules_for_two_nodes_are_noticed() {
    let jump = |world: &mut World| world.jump(1, DAY, 0);
    assert!(upset_one_of_two(jump, Some(Mutation::FollowLaterClock)).early > DAY / 2);
    let pause = |world: &mut World| world.pause(0, 4 * SECOND, false);
    assert!(!upset_one_of_two(pause, None).shows_late_key);
    assert!(upset_one_of_two(pause, Some(Mutation::TrustWallsBehind)).shows_late_key);
}

#[test]
fn a_jump_while_the_other_node_is_down_is_not_passed_on() {
    let mut world = set_back(2, DAY);
    world.kill(0);
    world.run(5 * SECOND);
    world.jump(1, DAY, 0);
    world.run(5 * SECOND);
    world.restart(0);
    world.run(SECOND);
    assert!((world.nodes[0].log.time - world.now - DAY).abs() <= TOLERANCE);
}

#[test]
fn a_node_that_took_its_time_over_a_slow_link_catches_up_and_follows_no_jump() {
    for jump in [0, 3600 * SECOND] {
        let mut world = set_back(2, DAY);
        world.slow_way_in(0, 400 * MILLISECOND);
        world.kill(0);
        world.run(5 * SECOND);
        world.restart(0);
        world.run(2 * SECOND);
        world.jump(1, jump, jump);
        world.run(SECOND);
        world.clear_links();
        world.run(SECOND);
        assert!(world.nodes[0].log.time - world.now - DAY <= MAX_LEAD);
        assert_eq!(world.request(0, ttl(MILLISECOND)).is_ok(), jump == 0);
    }
}

#[test]
fn a_step_back_during_a_stall_loses_no_time() {
    for (node, stall) in (0..2).flat_map(|it| [(it, 600 * MILLISECOND), (it, 3 * SECOND)]) {
        for step in [stall / 2, stall, 10 * SECOND] {
            let mut world = set_back(2, DAY);
            world.nodes[node].stalled_until = world.now + stall;
            world.jump(node, 0, -step);
            world.run(stall + SECOND);
            assert!(world.all().all(|node| (world.error(node) - DAY).abs() <= TOLERANCE));
            assert!(world.request(0, ttl(MILLISECOND)).is_ok(), "n{node}: {step} in {stall}");
        }
    }
}

#[test]
fn a_lone_nodes_stall_is_counted_and_a_jump_of_both_its_clocks_is_not() {
    let lengths = [3 * SECOND, 3600 * SECOND, DAY, 3 * DAY];
    for (size, lone) in [(2, 0), (2, 1), (3, 1)] {
        for (by, is_stall) in lengths.into_iter().flat_map(|by| [(by, false), (by, true)]) {
            let mut world = set_back(size, 2 * DAY);
            world.all().filter(|node| *node != lone).for_each(|node| world.kill(node));
            world.run(5 * SECOND);
            match is_stall {
                true => world.now += by.min(DAY),
                false => world.jump(lone, by, by),
            }
            world.run(5 * SECOND);
            world.restart(1 - lone);
            world.run(2 * SECOND);
            let early = world.nodes[0].log.time - world.now - 2 * DAY;
            assert!(early.abs() <= TOLERANCE, "{early} after {by} on n{lone}, stall: {is_stall}");
            assert!(world.request(0, ttl(MILLISECOND)).is_ok());
        }
    }
}

#[test]
fn a_restart_of_the_right_node_of_two_does_not_make_it_follow_the_others_jump() {
    let mut world = set_back(2, DAY);
    world.jump(1, 3600 * SECOND, 3600 * SECOND);
    world.run(5 * SECOND);
    world.restart(0);
    world.run(2 * SECOND);
    assert!((world.nodes[0].log.time - world.now - DAY).abs() <= TOLERANCE);
}
