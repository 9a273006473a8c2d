//! Checks the property on seeded schedules in which every clock is right, but messages are held and
//! arrive late, even after their sender's death, while nodes are killed, restarted and elected.

use std::collections::VecDeque;

use rand::seq::IteratorRandom;

use super::*;

const SEEDS: u64 = 1000;

/// One direction between two nodes. Like TCP, it keeps messages in order.
#[derive(Default)]
struct Link {
    from: usize,
    to: usize,
    is_held: bool,
    in_flight: VecDeque<Reading>,
}

fn inject_fault(world: &mut World, links: &mut [Link], rng: &mut SmallRng) {
    let node = rng.random_range(0..world.nodes.len());
    match rng.random_range(0..80) {
        0 => world.nodes[node] = None,
        1 => world.primary.iter().for_each(|&primary| world.nodes[primary] = None),
        2 => world.restart(node),
        3..=12 if world.nodes[node].is_none() => world.restart(node),
        13 | 14 => links.iter_mut().for_each(|link| link.is_held |= link.to == node),
        15 => links.iter_mut().for_each(|link| link.is_held |= link.from == node),
        16 | 17 => links.iter_mut().for_each(|link| link.is_held = false),
        18 | 19 => links.iter_mut().for_each(|link| link.is_held &= link.from != node),
        _ => {}
    }
}

/// Sends a reading and delivers some. Returns whether the new one arrived, as a lease requires.
fn exchange(world: &mut World, link: &mut Link, rng: &mut SmallRng) -> bool {
    let (local, name) = (world.local(link.to), format!("n{}", link.from).parse().unwrap());
    let sent = world.nodes[link.from].as_ref().map(Agreement::reading);
    let Some(receiver) = &mut world.nodes[link.to] else {
        link.in_flight.clear();
        return false;
    };
    link.in_flight.extend(sent);
    let count = if link.is_held { 0 } else { rng.random_range(1..40).min(link.in_flight.len()) };
    link.in_flight.drain(..count).for_each(|reading| receiver.hear(local, name, reading));
    sent.is_some() && link.in_flight.is_empty()
}

#[test]
fn a_primary_takes_deadlines_only_at_the_true_time() {
    let (mut served, mut refused) = (0, 0);
    for seed in 0..SEEDS {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let size = rng.random_range(2..=5);
        let mut world = World::new(&vec![0; size]);
        let mut links: Vec<Link> = (0..size * size)
            .map(|pair| Link { from: pair / size, to: pair % size, ..Link::default() })
            .filter(|link| link.from != link.to)
            .collect();
        for _ in 0..30 * SECOND / STEP {
            inject_fault(&mut world, &mut links, rng);
            world.now += STEP;
            (0..size).for_each(|node| world.tick(node));
            let leasable: Vec<usize> = (links.iter_mut())
                .filter_map(|link| exchange(&mut world, link, rng).then_some(link.to))
                .collect();
            world.primary = match world.primary {
                Some(primary) => leasable.contains(&primary).then_some(primary),
                None => leasable.into_iter().choose(rng),
            };
            let Some(primary) = world.primary else { continue };
            world.tick(primary);
            world.log.time = world.node(primary).time();
            served += 1;
            if world.node(primary).accuracy() < ClockAccuracy::Durations {
                refused += 1;
                continue;
            }
            let error = world.log.time - world.now;
            assert!(error.abs() <= 2 * JITTER, "seed {seed}: the time is off by {error}");
        }
    }
    assert!(refused * 100 < served, "{refused} of {served}");
}
