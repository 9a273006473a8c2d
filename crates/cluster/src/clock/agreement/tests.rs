use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

mod jumps;
mod late_messages;
mod simulation;

const STEP: Micros = 50 * MILLISECOND;
const DAY: Micros = 86_400 * SECOND;
const START: Micros = 20_000 * DAY;

/// Nodes that hear each other at every step, and a log that the primary writes its clock to.
struct World {
    now: Micros,
    /// How wrong each node's wall clock and monotonic clock are.
    errors: Vec<LocalClocks>,
    nodes: Vec<Option<Agreement>>,
    primary: Option<usize>,
    log: LogState,
    /// When the log's time was written.
    logged_at: Micros,
    /// How old a reading is when it arrives.
    delay: Micros,
}

impl World {
    /// Starts a node for each wall clock's error, and elects the first.
    fn new(wall_errors: &[Micros]) -> Self {
        let errors = wall_errors.iter().map(|&wall| LocalClocks { monotonic: 0, wall }).collect();
        let nodes = wall_errors.iter().map(|_| None).collect();
        let mut world = Self {
            now: START,
            errors,
            nodes,
            primary: None,
            log: LogState::default(),
            logged_at: 0,
            delay: 0,
        };
        (0..wall_errors.len()).for_each(|node| world.restart(node));
        world.elect(0);
        world
    }

    fn local(&self, node: usize) -> LocalClocks {
        let LocalClocks { monotonic, wall } = self.errors[node];
        LocalClocks { monotonic: self.now + monotonic, wall: self.now + wall }
    }

    fn restart(&mut self, node: usize) {
        self.primary.take_if(|primary| *primary == node);
        self.nodes[node] = Some(Agreement::new(self.local(node), self.log));
    }

    fn elect(&mut self, node: usize) {
        self.primary = None;
        self.run(2 * STEP);
        self.primary = Some(node);
        self.run(STEP);
    }

    fn run(&mut self, duration: Micros) {
        for _ in 0..duration / STEP {
            self.now += STEP;
            (0..self.nodes.len()).for_each(|node| self.tick(node));
            (0..self.nodes.len()).for_each(|node| self.broadcast(node));
            if let Some(primary) = self.primary {
                assert!(self.node(primary).time() >= self.log.time, "the log's time went back");
                (self.log.time, self.logged_at) = (self.node(primary).time(), self.now);
            }
        }
    }

    fn tick(&mut self, node: usize) {
        let (local, is_primary) = (self.local(node), self.primary == Some(node));
        let log = LogState { is_primary, ..self.log };
        self.nodes[node].iter_mut().for_each(|clock| clock.note_log(local, log));
    }

    fn broadcast(&mut self, from: usize) {
        let Some(reading) = self.nodes[from].as_ref().map(Agreement::reading) else { return };
        let reading = reading.after(-self.delay);
        for to in (0..self.nodes.len()).filter(|&to| to != from) {
            let (local, name) = (self.local(to), format!("n{from}").parse().unwrap());
            self.nodes[to].iter_mut().for_each(|clock| clock.hear(local, name, reading));
        }
    }

    fn node(&self, node: usize) -> &Agreement {
        self.nodes[node].as_ref().unwrap()
    }

    fn set_walls(&mut self, error: Micros) {
        self.errors.iter_mut().for_each(|errors| errors.wall = error);
    }

    /// Checks how far each running node's cluster clock is from the true time of day.
    #[track_caller]
    fn assert_error(&self, expected: Micros) {
        for clock in self.nodes.iter().flatten() {
            let error = clock.reading().time_of_day().unwrap() - self.now;
            assert!((error - expected).abs() <= 2 * JITTER, "{error} and not {expected}");
        }
    }
}

#[test]
fn one_wall_clock_changes_nothing_whatever_it_does_and_whoever_leads() {
    for seed in 0..200 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let size = rng.random_range(2..=5);
        let (mut world, faulty) = (World::new(&vec![0; size]), rng.random_range(0..size));
        for _ in 0..40 {
            let node = rng.random_range(0..size);
            match rng.random_range(0..4) {
                0 => world.errors[faulty].wall = rng.random_range(-DAY..DAY),
                1 => world.errors[faulty].wall = rng.random_range(-5 * SECOND..5 * SECOND),
                2 => world.elect(node),
                _ => {
                    world.restart(node);
                    world.elect(rng.random_range(0..size));
                }
            }
            world.run(rng.random_range(STEP..2 * SECOND));
            world.assert_error(0);
            assert_eq!(world.node(faulty).reading().skew(), Some(world.errors[faulty].wall));
            assert_eq!(world.node(node).excess(), None);
        }
    }
}

#[test]
fn a_first_primary_with_a_wrong_clock_is_outvoted() {
    for errors in [&[DAY, 0, 0][..], &[-DAY, 0, 0], &[DAY, 0], &[DAY, 0, 0, 0]] {
        World::new(errors).assert_error(0);
    }
}

#[test]
fn two_nodes_that_start_in_disagreement_take_the_earlier_time_and_keep_running() {
    let mut world = World::new(&[0, -DAY]);
    world.run(10 * SECOND);
    world.assert_error(-DAY);
    assert_eq!(world.node(0).accuracy(), ClockAccuracy::Unknown);
    world.set_walls(0);
    world.run(2 * STEP);
    world.assert_error(0);
    assert_eq!(world.node(0).accuracy(), ClockAccuracy::TimeOfDay);
}

/// The clock begins with a lag that is too small to count as a disagreement, from a wrong clock or
/// from an outage that it hides. Whenever the lock is granted, a third node and an election follow.
#[test]
fn a_lock_lasts_its_time_though_the_clock_began_by_lagging() {
    let starts =
        [(-1900 * MILLISECOND, DAY), (-300 * MILLISECOND, DAY), (-DAY, 1500 * MILLISECOND)];
    for (error, outage) in starts {
        for (is_third_first, restarts) in
            [(true, false), (false, false), (true, true), (false, true)]
        {
            let mut world = World::new(&[0, 0, 0]);
            (world.now, world.errors[1].wall, world.nodes[2]) = (world.now + outage, error, None);
            (0..2).for_each(|node| world.restart(node));
            world.elect(0);
            assert_eq!(world.node(0).accuracy(), ClockAccuracy::Lagging);
            if is_third_first {
                world.restart(2);
                world.run(STEP);
                assert_eq!(world.node(0).accuracy(), ClockAccuracy::TimeOfDay);
            }
            let began = world.now;
            while world.node(0).accuracy() < ClockAccuracy::Durations {
                assert!(world.now < began + 20 * MAX_SKEW, "it slews until it can set deadlines");
                world.run(STEP);
            }
            let (granted, granted_at) = (world.log.time, world.now);
            (if restarts { 0 } else { 2 }..3).for_each(|node| world.restart(node));
            world.elect(2);
            let early = (world.log.time - granted) - (world.now - granted_at);
            assert!((0..=MAX_LAG).contains(&early), "{error}: it ends {early} early");
        }
    }
}

#[test]
fn a_primary_whose_monotonic_clock_missed_a_pause_catches_up_before_it_sets_a_deadline() {
    for size in 2..=4 {
        let mut world = World::new(&vec![0; size]);
        world.now += 800 * MILLISECOND;
        world.errors[0].monotonic -= 800 * MILLISECOND;
        world.run(STEP);
        assert_eq!(
            (world.log.time, world.node(0).accuracy()),
            (world.now, ClockAccuracy::TimeOfDay)
        );
    }
}

/// It stays in the sync set while the coordinator is down.
#[test]
fn a_fast_node_that_was_cut_off_does_not_bring_its_drift_to_an_election() {
    for size in 3..=4 {
        let mut world = World::new(&vec![0; size]);
        let mut fast = world.nodes[1].take().unwrap();
        for _ in 0..60 * SECOND / STEP {
            world.errors[1].monotonic += STEP * 45 / 1000;
            world.errors[1].wall = world.errors[1].monotonic;
            world.run(STEP);
            fast.update(world.local(1));
        }
        (world.nodes[0], world.nodes[1]) = (None, Some(fast));
        world.elect(1);
        let early = world.log.time - world.now;
        assert!(early <= 2 * JITTER, "keys end {early} early");
    }
}

#[test]
fn a_node_that_has_heard_nobody_doubts_every_deadline() {
    let mut world = World::new(&[0, 0]);
    world.restart(1);
    assert_eq!(world.node(1).latest(), Micros::MAX);
}

#[test]
fn a_primary_whose_clocks_drift_together_is_outvoted() {
    for (size, gain) in [(3, 45), (3, -45), (4, 45), (4, -45)] {
        let mut world = World::new(&vec![0; size]);
        for _ in 0..600 * SECOND / STEP {
            world.errors[0].monotonic += STEP * gain / 1000;
            world.errors[0].wall = world.errors[0].monotonic;
            world.run(STEP);
            assert!((world.log.time - world.now).abs() <= MAX_LAG);
            assert_eq!(world.node(0).accuracy(), ClockAccuracy::TimeOfDay);
        }
        world.assert_error(0);
    }
}

#[test]
fn an_outage_of_all_nodes_counts_as_time() {
    let mut world = World::new(&[0, 0, 0]);
    world.now += DAY;
    world.errors[1].wall = 7 * DAY;
    (0..3).for_each(|node| world.restart(node));
    world.elect(1);
    world.assert_error(0);
}

#[test]
fn a_restarted_primary_whose_clock_is_behind_takes_over_its_only_backups() {
    let mut world = World::new(&[0, 0]);
    (world.nodes[0], world.primary, world.errors[0].wall) = (None, None, -DAY);
    world.run(30 * SECOND);
    world.restart(0);
    world.elect(0);
    world.assert_error(0);
}

#[test]
fn a_jump_of_the_primarys_monotonic_clock_is_not_believed() {
    for jump in [DAY, -DAY, MAX_STRIDE + STEP] {
        let mut world = World::new(&[0, 0, 0]);
        world.errors[0] = LocalClocks { monotonic: jump, wall: jump };
        world.run(STEP);
        assert!(world.log.time <= world.now);
        world.run(15 * SECOND);
        world.assert_error(0);
    }
}

/// Has the first node hear of clocks that were right `delay` ago, from each of `peers`.
fn hear_late(world: &mut World, peers: &[&str], delay: Micros) {
    let (local, then) = (world.local(0), world.now - delay);
    let holdover = Holdover::new(then);
    let reading = Reading {
        wall: then,
        holdover,
        cluster: then,
        offset: Some(0),
        is_primary: false,
        age: None,
        utmost: then,
    };
    for peer in peers {
        world.nodes[0].as_mut().unwrap().hear(local, peer.parse().unwrap(), reading);
    }
}

#[test]
fn a_pause_counts_as_soon_as_one_peer_confirms_it() {
    let mut world = World::new(&[0, 0, 0, 0]);
    world.now += 30 * SECOND;
    hear_late(&mut world, &["n1", "n2", "n3"], 30 * SECOND);
    hear_late(&mut world, &["n1"], 0);
    assert_eq!(world.node(0).time(), world.now);
}

#[test]
fn a_small_step_back_of_all_clocks_is_followed_without_stopping() {
    let mut world = World::new(&[0, 0, 0]);
    world.set_walls(-5 * SECOND);
    // At every step it goes back by the 5% that a time to live may be off: no faster and no slower.
    for step in 0..100 * SECOND / STEP {
        world.run(STEP);
        let (error, expected) = (world.log.time - world.now, -step * (STEP / 19));
        assert_eq!(error, expected.max(-5 * SECOND));
        world.assert_error(error);
    }
}

#[test]
fn after_all_clocks_were_far_ahead_it_runs_on_until_the_offset_is_raised() {
    let mut world = World::new(&[DAY, DAY, DAY]);
    world.set_walls(0);
    world.run(10 * SECOND);
    world.assert_error(DAY);
    assert_eq!(world.node(0).accuracy(), ClockAccuracy::Durations);
    world.log.offset += world.node(0).excess().unwrap();
    world.run(STEP);
    world.assert_error(0);
    assert_eq!(world.node(0).excess(), None);

    world.now += 60 * SECOND;
    (0..3).for_each(|node| world.restart(node));
    world.elect(2);
    world.assert_error(0);
    assert_eq!(world.log.time, world.now + DAY);
}
