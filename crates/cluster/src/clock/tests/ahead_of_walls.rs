//! Scenes in which the log's time is ahead of every wall clock, since those have been set back.

use super::world::ttl;
use super::*;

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
