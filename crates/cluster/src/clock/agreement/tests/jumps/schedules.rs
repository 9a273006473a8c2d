//! Slow links, one-way cuts and restarts together, with at most one wrong wall clock.

use rand::seq::IteratorRandom;

use super::*;

const SEEDS: u64 = 300;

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
    fn run_schedule(&mut self, rng: &mut SmallRng, mut check: impl FnMut(&Self)) {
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
                if self.world.primary.is_some_and(|it| self.has_lease(it)) {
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

/// A primary that was elected behind slow ways in still slews to its own wall clock first. So does
/// one that copied a clock over [`MAX_SKEW`] late, but these seeds elect none, as no real cluster would.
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
