//! Slow links, one-way cuts and restarts together, with at most one wrong wall clock.

use rand::seq::IteratorRandom;

use super::*;

const SEEDS: u64 = 300;
/// A key whose deadline is a time of day may end this early.
const MAX_LEAD: Micros = 250 * MILLISECOND;

impl Stamped {
    /// All start at once, and the first takes the role.
    fn with_walls(errors: &[Micros]) -> Self {
        let mut this = Self::new(errors.len());
        (this.is_idle, this.world.log.time) = (true, 0);
        this.world.errors.iter_mut().zip(errors).for_each(|(it, wall)| it.wall = *wall);
        this.leads.clear();
        this.restart_all();
        this
    }

    fn restart(&mut self, node: usize) {
        self.world.restart(node);
        self.inboxes[node].clear();
    }

    fn restart_all(&mut self) {
        self.inboxes.iter_mut().for_each(VecDeque::clear);
        (0..self.inboxes.len()).for_each(|node| self.restart(node));
        self.run(3 * STEP);
        self.world.primary = Some(0);
        self.run(TICK);
    }

    /// Whether some peer has just answered `node`, and in time for a lease.
    fn has_lease(&self, node: usize) -> bool {
        self.world.nodes[node].as_ref().is_some_and(|clock| {
            clock.heard.iter().any(|(name, (_, at))| {
                let age = clock.local.monotonic - at;
                age + clock.max_delay(*name) < MAX_DELAY
            })
        })
    }

    /// How much longer than it was asked to a time to live would last.
    fn surplus(&self) -> Micros {
        let clock = self.world.node(self.world.primary.unwrap());
        clock.count_from().map_or(0, |from| from - clock.time())
    }

    /// How far the primary's clock is ahead of the true time.
    fn lead(&self) -> Micros {
        self.world.node(self.world.primary.unwrap()).time() - self.world.now
    }

    /// Whether some node has just two holdover clocks to go by, and one of them is too far ahead.
    /// It cannot tell which is right, and follows the later.
    fn has_tie(&self) -> bool {
        self.world.nodes.iter().flatten().filter(|clock| clock.heard.len() == 1).any(|clock| {
            let mut holdovers = clock.peers().map(|peer| peer.holdover).chain([clock.holdover]);
            holdovers.any(|it| it.time > self.world.now + MAX_LEAD)
        })
    }

    fn run_exactly(&mut self, duration: Micros) {
        for _ in 0..duration / TICK {
            self.run(TICK);
            assert!(self.sets_deadlines() && self.surplus() == 0);
        }
    }

    fn inject_fault(&mut self, rng: &mut SmallRng) {
        let size = self.inboxes.len();
        let node = rng.random_range(0..size);
        let peer = (node + rng.random_range(1..size)) % size;
        let delay = [200, 350, 450, 1000, 1800, 3000][rng.random_range(0..6)] * MILLISECOND;
        match rng.random_range(0..12) {
            0 | 1 => self.slow_links.extend([((peer, node), delay)]),
            2 => self.slow_links.extend((0..size).map(|to| ((node, to), delay))),
            3 => self.slow_links.extend((0..size).map(|from| ((from, node), delay))),
            4 => self.cut.push((node, peer)),
            5 | 6 => (self.slow_links, self.cut) = Default::default(),
            7 => (0..size).for_each(|node| self.restart(node)),
            8 => self.world.nodes[node] = None,
            9 => self.world.primary = None,
            _ => self.restart(self.world.nodes.iter().position(Option::is_none).unwrap_or(node)),
        }
    }

    /// Runs a seeded schedule, and calls `check` at every tick at which a primary serves.
    /// Its clock must not lead then, but for what it has gained during ties.
    fn run_schedule(&mut self, rng: &mut SmallRng, mut check: impl FnMut(&Self)) {
        let mut max_lead = MAX_LEAD;
        for _ in 0..20 {
            self.inject_fault(rng);
            for _ in 0..[5, 30, 150, 800][rng.random_range(0..4)] {
                let able = (0..self.inboxes.len()).filter(|&node| self.has_lease(node));
                self.world.primary = match self.world.primary {
                    Some(primary) => Some(primary).filter(|&it| self.has_lease(it)),
                    None => able.choose(rng).filter(|_| rng.random_ratio(1, 10)),
                };
                self.run(TICK);
                // Only the deadline that has least room needs checking.
                let tightest = self.leads.iter().min_by_key(|(at, it)| it - 2 * at / DRIFT_DIVISOR);
                self.leads = tightest.into_iter().copied().collect();
                max_lead += if self.has_tie() { TICK / DRIFT_DIVISOR } else { 0 };
                if self.world.primary.is_some_and(|it| self.has_lease(it)) {
                    assert!(self.lead() <= max_lead, "the clock leads by {}", self.lead());
                    check(self);
                }
            }
        }
    }
}

#[test]
fn no_schedule_with_one_wrong_wall_clock_ends_a_key_early() {
    for seed in 0..SEEDS {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut errors = vec![0; rng.random_range(3..=4)];
        let error = [-5000, -1800, -1000, -450, -300, 0, 450, 5000][rng.random_range(0..8)];
        errors[rng.random_range(0..3)] = error * MILLISECOND;
        println!("seed {seed}: {errors:?}");
        let mut nodes = Stamped::with_walls(&errors);
        nodes.run_schedule(rng, |nodes| assert!(nodes.surplus() <= MAX_DELAY));
    }
}

#[test]
fn nor_does_one_with_as_few_as_two_nodes_and_a_clock_that_steps_a_little() {
    for seed in 0..SEEDS / 3 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let size = rng.random_range(2..=3);
        let (wrong, error) = (rng.random_range(0..size), rng.random_range(-1000..2000));
        println!("seed {seed}: n{wrong} of {size} steps by {error} ms");
        let mut nodes = Stamped::with_walls(&vec![0; size]);
        nodes.world.errors[wrong].wall = error * MILLISECOND;
        nodes.run_schedule(rng, |nodes| assert!(nodes.surplus() <= MAX_DELAY));
    }
}

/// The primary's holdover clock is only as sure as the slower way of the link is quick.
#[test]
fn one_of_two_nodes_that_restarts_with_a_wrong_clock_does_not_move_the_time() {
    for seed in 0..SEEDS / 3 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let [out, back] = [(); 2].map(|()| rng.random_range(0..=20) * TICK);
        let error = rng.random_range(-1000..2000) * MILLISECOND;
        println!("seed {seed}: {out} out, {back} back, off by {error}");
        let mut nodes = Stamped::with_walls(&[0; 2]);
        nodes.delays = vec![back, out];
        nodes.run(rng.random_range(SECOND..6 * SECOND));
        nodes.leads.clear();
        nodes.world.errors[1].wall = error;
        nodes.restart(1);
        for _ in 0..10 {
            nodes.run(SECOND);
            nodes.leads.truncate(1);
            assert!(nodes.lead() <= MAX_LEAD, "the clock leads by {}", nodes.lead());
        }
    }
}

#[test]
fn the_clock_does_not_slew_to_a_time_that_only_may_have_come() {
    let scenes =
        [(&[0, 0, 1500][..], 1..2, 2000), (&[0, 0], 1..2, 950), (&[1500, 0, 0], 1..3, 450)];
    for (errors, slow, delay) in scenes {
        let errors: Vec<_> = errors.iter().map(|ms| ms * MILLISECOND).collect();
        let mut nodes = Stamped::with_walls(&errors);
        nodes.run(SECOND);
        nodes.delays[slow].fill(delay * MILLISECOND);
        nodes.run(12 * SECOND);
        assert!(nodes.lead() <= JITTER, "{errors:?}: the clock leads by {}", nodes.lead());
    }
}

/// A primary that copied a clock over [`MAX_SKEW`] late does refuse, which is B224. These seeds
/// elect none.
#[test]
fn right_clocks_refuse_nothing_while_one_way_in_is_quick() {
    for seed in 0..SEEDS {
        let rng = &mut SmallRng::seed_from_u64(seed);
        println!("seed {seed}");
        let mut nodes = Stamped::with_walls(&vec![0; rng.random_range(2..=4)]);
        nodes.run_schedule(rng, |nodes| {
            let clock = nodes.world.node(nodes.world.primary.unwrap());
            if clock.peers().any(|peer| peer.wall >= nodes.world.now - 2 * TICK) {
                assert_eq!(clock.accuracy(), ClockAccuracy::TimeOfDay);
            }
        });
    }
}

#[test]
fn restarts_and_stalls_on_quick_links_neither_refuse_nor_move_a_deadline() {
    for error in [0, -DAY, DAY, SECOND] {
        let mut nodes = Stamped::with_walls(&[0, 0, error]);
        nodes.run_exactly(SECOND);
        nodes.restart(1);
        nodes.run_exactly(2 * SECOND);
        nodes.restart_all();
        nodes.run_exactly(SECOND);
        nodes.stalled_until[1..].fill(nodes.world.now + 400 * MILLISECOND);
        for _ in 0..SECOND / TICK {
            nodes.run(TICK);
            assert_eq!(nodes.surplus(), 0);
        }
    }
}

#[test]
fn a_restart_of_all_nodes_does_not_step_over_the_hidden_lag() {
    for (wrong, delay) in [(0, 300), (0, 500), (2, 500), (0, 1800), (2, 1800)] {
        let mut nodes = Stamped::with_walls(&[0; 3]);
        nodes.world.errors[wrong].wall -= delay * MILLISECOND;
        nodes.slow_link = (1, 0, delay * MILLISECOND);
        nodes.run(13 * SECOND);
        nodes.slow_link.2 = 0;
        nodes.restart_all();
        nodes.run_exactly(SECOND);
    }
}

#[test]
fn the_first_readings_of_a_node_do_not_count_as_prompt() {
    for (wrong, delay) in [(0, 1000), (2, 1000), (0, 1800), (2, 1800), (2, 5000)] {
        let mut nodes = Stamped::with_walls(&[0; 3]);
        nodes.world.errors[wrong].wall -= delay * MILLISECOND;
        nodes.world.nodes[1] = None;
        nodes.run(2 * SECOND);
        [0, 2].into_iter().for_each(|node| nodes.restart(node));
        nodes.run(3 * STEP);
        (nodes.world.primary, nodes.slow_link) = (Some(0), (1, 0, delay * MILLISECOND));
        nodes.restart(1);
        nodes.run(delay * MILLISECOND + SECOND / 2);
        nodes.slow_link.2 = 0;
        nodes.run(SECOND);
        assert!(nodes.sets_deadlines());
    }
}

#[test]
fn the_successor_of_a_distant_primary_takes_deadlines_at_once() {
    for size in 3..=4 {
        let mut nodes = Stamped::with_walls(&vec![0; size]);
        nodes.delays[1..].fill(350 * MILLISECOND);
        nodes.run(4 * SECOND);
        (nodes.world.nodes[0], nodes.world.primary) = (None, None);
        nodes.inboxes.iter_mut().for_each(VecDeque::clear);
        nodes.delays.fill(0);
        nodes.run(SECOND / 2);
        nodes.world.primary = Some(1);
        nodes.run_exactly(SECOND);
    }
}

#[test]
fn a_backup_that_does_not_hear_the_primary_still_outvotes_a_clock_that_is_ahead() {
    for (wrong, ahead) in [0, 2].into_iter().flat_map(|it| [SECOND, DAY].map(|by| (it, by))) {
        let mut errors = [0; 3];
        errors[wrong] = ahead;
        let mut nodes = Stamped::with_walls(&errors);
        nodes.cut = vec![(0, 1)];
        nodes.run_exactly(30 * SECOND);
    }
}
