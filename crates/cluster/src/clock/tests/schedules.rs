//! Seeded schedules: two to five nodes, one arbitrary clock, arbitrary delays, pauses and restarts.

use std::collections::BTreeSet;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::judge::Property;
use super::world::{TIME_OF_DAY, ttl};
use super::*;
use crate::clock::agreement::Mutation;

/// `CLOCK_SEEDS` asks for more.
fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("CLOCK_SEEDS").map_or(300, |count| count.parse().expect("a number"))
}

struct Schedule {
    rng: SmallRng,
    world: World,
    /// The node whose clocks may do anything.
    faulty: Option<usize>,
}

impl Schedule {
    fn new(seed: u64, has_wrong_clock: bool, mutation: Option<Mutation>) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut world = World::stopped(&vec![0; rng.random_range(2..=5)]);
        let faulty = has_wrong_clock.then(|| rng.random_range(world.all()));
        let right: Vec<_> = world.all().filter(|node| Some(*node) != faulty).collect();
        for &node in &right {
            world.set_drift(node, *[0, 0, 0, -45, 45].choose(&mut rng).unwrap(), 0);
        }
        let judge = world.judge.as_mut().unwrap();
        (judge.right, judge.broken) = (right, mutation.map(|_| BTreeSet::new()));
        (world.mutation, world.is_idle) = (mutation, seed % 2 == 1);
        let mut this = Self { rng, world, faulty };
        if this.rng.random() {
            this.upset_clock();
        }
        this.world.restart_all();
        this
    }

    /// Anything from a few milliseconds to a day.
    fn length(&mut self) -> Micros {
        let most = [300 * MILLISECOND, SECOND, 5 * SECOND, DAY].choose(&mut self.rng).unwrap();
        self.rng.random_range(0..*most)
    }

    fn upset_clock(&mut self) {
        let Some(node) = self.faulty else { return };
        let (length, sign) = (self.length(), *[-1, 1].choose(&mut self.rng).unwrap());
        let rate = *[0, 0, -45, 45, -500, 500].choose(&mut self.rng).unwrap();
        let pause = length.min(5 * SECOND) / TICK * TICK;
        match self.rng.random_range(0..10) {
            0 | 1 => self.world.jump(node, 0, sign * length),
            2 => self.world.jump(node, sign * length, 0),
            3 => self.world.jump(node, sign * length, sign * length),
            4 => self.world.pause(node, pause, self.rng.random()),
            5 => self.world.set_wall(node, 0),
            6 => {
                let (monotonic, wall) = [(1, 1), (1, 0), (0, 1)][self.rng.random_range(0..3)];
                self.world.set_drift(node, monotonic * rate, wall * rate);
            }
            7 => {
                self.world.set_wall(node, sign * length);
                self.world.reboot(node);
            }
            _ => self.world.pause(node, pause, false),
        }
    }

    fn inject_fault(&mut self) {
        let stall = self.length().min(5 * SECOND);
        let Self { rng, world, .. } = self;
        let (node, peer) = (rng.random_range(world.all()), rng.random_range(world.all()));
        let delay = [30, 200, 350, 450, 1000, 2500, 99_000].choose(rng).unwrap() * MILLISECOND;
        match rng.random_range(0..20) {
            0 | 1 => world.links[node][peer].delay = delay,
            2 => world.slow_way_in(node, delay),
            3 => world.slow_way_out(node, delay),
            4 => world.links[node][peer].is_cut = true,
            5..=7 => world.clear_links(),
            8 => world.kill(node),
            9 => world.reboot(node),
            10 => world.restart_all(),
            11 | 12 => {
                let stopped = world.nodes.iter().position(|it| it.clock.is_none());
                world.restart(stopped.unwrap_or(node));
            }
            13 => {
                let node = &mut world.nodes[node];
                node.stalled_until = node.stalled_until.max(world.now + stall);
            }
            14 => world.primary = rng.random::<bool>().then_some(node),
            _ => self.upset_clock(),
        }
    }

    /// Calls `check` after every tick.
    fn run(&mut self, mut check: impl FnMut(&World)) {
        for _ in 0..30 {
            self.inject_fault();
            for _ in 0..*[1, 5, 30, 150, 400].choose(&mut self.rng).unwrap() {
                self.world.run(TICK);
                check(&self.world);
            }
        }
    }

    /// Every node is up, and every link quick.
    fn heal(&mut self) {
        let world = &mut self.world;
        world.clear_links();
        for node in world.all() {
            world.set_drift(node, 0, 0);
            if world.nodes[node].clock.is_none() {
                world.restart(node);
            }
        }
        world.run(6 * SECOND);
    }
}

#[test]
fn with_one_arbitrary_clock_no_key_ends_early_or_is_shown_late() {
    let (mut taken, mut greatest_lead) = (0, 0);
    for seed in seeds() {
        println!("seed {seed}");
        let mut schedule = Schedule::new(seed, true, None);
        schedule.run(|_| {});
        let judge = schedule.world.judge.as_ref().unwrap();
        (taken, greatest_lead) = (taken + judge.taken, greatest_lead.max(judge.greatest_lead));

        // Three nodes outvote the wrong clock. Two need it to be set right.
        if let (Some(faulty), 2) = (schedule.faulty, schedule.world.nodes.len()) {
            schedule.world.set_wall(faulty, 0);
        }
        schedule.heal();
        for node in schedule.world.all() {
            let late = schedule.world.request(node, ttl(MILLISECOND).and(TIME_OF_DAY));
            assert!(late.is_ok_and(|late| late.abs() <= 3 * JITTER), "n{node}: {late:?}");
        }
    }
    println!("{taken} times to live were set, and the log's time led by {greatest_lead} µs");
    assert!(taken > 300 * seeds().end, "only {taken} times to live were set");
}

#[test]
fn with_right_clocks_a_node_that_has_a_lease_refuses_nothing() {
    let mut served = 0;
    for seed in seeds() {
        println!("seed {seed}");
        Schedule::new(seed, false, None).run(|world| {
            for node in world.all().filter(|&it| world.is_running(it) && world.has_lease(it)) {
                let checked = world.trust(node, world.local(node).monotonic - SECOND);
                let verdict = checked.admit(ttl(MILLISECOND).and(TIME_OF_DAY), None);
                assert_eq!(verdict, Ok(()), "{}", world.describe(node));
                served += 1;
            }
        });
    }
    assert!(served > 1000 * seeds().end, "{served}");
}

#[test]
fn every_mutation_of_the_rules_is_noticed() {
    let expected = [
        (Mutation::OneVote, Property::RightClockStays),
        (Mutation::NoDelay, Property::RightClockStays),
        (Mutation::AdoptPeer, Property::RightClockStays),
        (Mutation::FollowLog, Property::RightClockStays),
        (Mutation::AgedLimit, Property::LogNeverLeads),
        (Mutation::NoRoundTrip, Property::TtlNeverStartsEarly),
        (Mutation::OwnClockOnly, Property::TtlNeverStartsEarly),
        (Mutation::IgnoreGap, Property::TtlStartsInTime),
        (Mutation::IgnoreLatest, Property::NoKeyShownLate),
    ];
    for (mutation, property) in expected {
        let breaks = |seed: &u64| {
            let mut schedule = Schedule::new(*seed, true, Some(mutation));
            schedule.run(|_| {});
            schedule.world.judge.unwrap().broken.unwrap().contains(&property)
        };
        let seed = seeds().find(breaks);
        println!("{mutation:?} breaks {property:?} at seed {seed:?}");
        assert!(seed.is_some(), "no schedule notices {mutation:?}");
    }
}
