//! Jumps of one node's monotonic clock, the stalls that look like them, and slow links.

use std::collections::VecDeque;

use super::*;

mod checks;
mod schedules;

const TICK: Micros = 10 * MILLISECOND;

/// A [`World`] whose messages carry stamps, and wait for a receiver that is stalled.
struct Stamped {
    world: World,
    /// Each message has the time when it was sent.
    inboxes: Vec<VecDeque<(Micros, usize, Reading, Stamp)>>,
    /// How long messages take to reach each node.
    delays: Vec<Micros>,
    /// A sender, a receiver, and how much longer messages take between those two.
    slow_link: (usize, usize, Micros),
    /// More such links.
    slow_links: HashMap<(usize, usize), Micros>,
    /// Senders and receivers between which messages are lost.
    cut: Vec<(usize, usize)>,
    stalled_until: Vec<Micros>,
    /// Nothing is logged. All nodes share the world's log, which would tell them the time at once.
    is_idle: bool,
    /// Deadlines are set at every step, with no wait for a check, and must all be kept.
    is_judged: bool,
    /// The log's time less the true time, whenever a deadline could be set.
    leads: Vec<(Micros, Micros)>,
}

impl Stamped {
    fn new(size: usize) -> Self {
        let (inboxes, stalled_until) = (vec![VecDeque::new(); size], vec![0; size]);
        let world = World::new(&vec![0; size]);
        let mut this = Self {
            world,
            inboxes,
            delays: vec![0; size],
            slow_link: (0, 0, 0),
            slow_links: HashMap::new(),
            cut: Vec::new(),
            stalled_until,
            is_idle: false,
            is_judged: true,
            leads: Vec::new(),
        };
        this.run(SECOND);
        this
    }

    fn jump(&mut self, node: usize, by: Micros, with_wall: bool) {
        self.world.errors[node].monotonic += by;
        self.world.errors[node].wall += if with_wall { by } else { 0 };
    }

    fn run(&mut self, duration: Micros) {
        for _ in 0..duration / TICK {
            self.world.now += TICK;
            for node in 0..self.inboxes.len() {
                if self.world.nodes[node].is_some() && self.stalled_until[node] <= self.world.now {
                    self.step(node);
                }
            }
        }
    }

    fn step(&mut self, node: usize) {
        let name = |node| format!("n{node}").parse().unwrap();
        self.world.tick(node);
        self.log(node);
        let sent_by = self.world.now - self.delays[node];
        let (slow_from, slow_to, more) = self.slow_link;
        let mut links = self.slow_links.clone();
        *links.entry((slow_from, slow_to)).or_default() += more;
        let more = |from| links.get(&(from, node)).copied().unwrap_or(0);
        while let Some(at) = self.inboxes[node].iter().position(|it| it.0 + more(it.1) <= sent_by) {
            let (_, from, reading, stamp) = self.inboxes[node].remove(at).unwrap();
            let (local, clock) = (self.world.local(node), self.world.nodes[node].as_mut().unwrap());
            clock.hear_stamped(local, name(from), reading, stamp);
            self.log(node);
        }
        if (self.world.now + node as Micros * TICK) % STEP == 0 {
            let clock = self.world.node(node);
            for to in
                (0..self.inboxes.len()).filter(|&to| to != node && !self.cut.contains(&(node, to)))
            {
                self.inboxes[to].push_back((
                    self.world.now,
                    node,
                    clock.reading(),
                    clock.stamp(name(to)),
                ));
            }
        }
    }

    /// Whether the primary would set a deadline, and not wait or refuse.
    fn sets_deadlines(&self) -> bool {
        let clock = self.world.node(self.world.primary.unwrap());
        clock.time() <= clock.excused_limit() && clock.accuracy() >= ClockAccuracy::Durations
    }

    /// The same, and the log's time is not held back either.
    fn needs_no_excuse(&self) -> bool {
        let clock = self.world.node(self.world.primary.unwrap());
        self.sets_deadlines() && clock.time() <= clock.limit()
    }

    /// Checks every time to live so far against the time that the primary logs.
    fn log(&mut self, node: usize) {
        if self.world.primary != Some(node) {
            return;
        }
        let (clock, now) = (self.world.node(node), self.world.now);
        let time = clock.time().min(clock.limit());
        let counts_from = clock.count_from().unwrap_or(clock.time());
        if !self.is_idle {
            self.world.log.time = self.world.log.time.max(time);
        }
        for (set_at, lead) in self.leads.iter().filter(|_| self.is_judged) {
            // What the peers bear out may be 5% more, and slewing as much again.
            let early = time - now - lead - 2 * (now - set_at) / DRIFT_DIVISOR;
            assert!(early <= MAX_UNPROVEN + JITTER, "a key ends {early} early");
        }
        if self.sets_deadlines() {
            self.leads.push((now, counts_from - now));
        }
    }
}

#[test]
fn jumps_end_no_key_early_however_small_and_many() {
    let patterns = [(420, 500), (490, 10), (190, 100), (90, 50), (40, 20), (4, 10), (5000, 300)];
    for (size, with_wall) in (2..=4).flat_map(|size| [(size, false), (size, true)]) {
        // One peer alone cannot take back more than a second at a time.
        for (jump, every) in patterns.into_iter().filter(|it| size > 2 || it.0 < 10 * it.1) {
            let mut nodes = Stamped::new(size);
            for _ in 0..2000 / every {
                nodes.jump(0, jump * MILLISECOND, with_wall);
                nodes.run(every * MILLISECOND);
            }
            nodes.run(4 * STEP);
            // Two nodes cannot tell whose time of day is right.
            assert!(nodes.needs_no_excuse() || size == 2, "{size} nodes, jumps of {jump}");
        }
    }
}

#[test]
fn a_jump_is_taken_back() {
    for size in 2..=4 {
        let mut nodes = Stamped::new(size);
        nodes.jump(0, 420 * MILLISECOND, false);
        nodes.run(6 * STEP);
        assert!(nodes.needs_no_excuse());
        let error = nodes.world.log.time - nodes.world.now;
        assert!(error.abs() <= JITTER, "{size} nodes are off by {error}");
    }
}

#[test]
fn a_backup_does_not_bring_a_jump_to_an_election() {
    for (size, with_wall) in (3..=4).flat_map(|size| [(size, false), (size, true)]) {
        let mut nodes = Stamped::new(size);
        (nodes.world.nodes[0], nodes.world.primary) = (None, None);
        for _ in 0..3 {
            nodes.jump(1, 420 * MILLISECOND, with_wall);
            nodes.run(4 * STEP);
        }
        nodes.world.primary = Some(1);
        nodes.run(2 * SECOND);
        assert!(nodes.needs_no_excuse() || size == 3 && with_wall);
    }
}

#[test]
fn a_backups_wrong_clock_does_not_hold_the_primarys() {
    for (size, by) in
        (3..=4).flat_map(|size| [-DAY, -TICK, -TICK / 2, 4 * STEP].map(|by| (size, by)))
    {
        let mut nodes = Stamped::new(size);
        for _ in 0..300 {
            nodes.jump(1, by, true);
            nodes.run(TICK);
            assert!(nodes.needs_no_excuse(), "{size} nodes, jumps of {by}");
            assert_eq!(nodes.world.log.time, nodes.world.now);
        }
    }
}

#[test]
fn stalls_cost_no_time_and_refuse_nothing() {
    for seed in 0..50 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let size = rng.random_range(2..=4);
        let mut nodes = Stamped::new(size);
        for _ in 0..20 {
            nodes.leads.clear();
            let now = nodes.world.now;
            nodes.stalled_until.fill_with(|| now + rng.random_range(0..MAX_STRIDE - STEP));
            while nodes.stalled_until.iter().any(|until| nodes.world.now < until + STEP) {
                nodes.run(TICK);
                assert_eq!(nodes.world.node(0).accuracy(), ClockAccuracy::TimeOfDay);
            }
            assert!(nodes.needs_no_excuse());
            assert_eq!(nodes.world.log.time, nodes.world.now, "seed {seed}");
        }
    }
}

#[test]
fn a_slow_network_does_not_slow_the_primarys_clock() {
    let mut nodes = Stamped::new(3);
    nodes.delays[0] = 400 * MILLISECOND;
    for _ in 0..10 * SECOND / TICK {
        nodes.run(TICK);
        assert_eq!(nodes.world.node(0).time(), nodes.world.now);
    }
}

#[test]
fn a_primary_behind_a_slow_link_ends_no_key_early_when_it_clears() {
    let delays = [150, 250, 350, 450].map(|delay| delay * MILLISECOND);
    for (size, delay) in (2..=4).flat_map(|size| delays.map(|delay| (size, delay))) {
        for congested_for in [SECOND / 2, 2 * SECOND, 10 * SECOND] {
            let mut nodes = Stamped::new(size);
            (nodes.is_idle, nodes.delays[1]) = (true, delay);
            nodes.run(8 * SECOND);
            nodes.world.primary = Some(1);
            nodes.run(congested_for);
            assert!(nodes.needs_no_excuse() || congested_for < 10 * SECOND, "it slews there");
            nodes.delays[1] = 0;
            nodes.run(SECOND);
            assert!(nodes.needs_no_excuse());
        }
    }
}

#[test]
fn nor_does_it_if_a_wall_clock_is_behind_too() {
    for (size, delay) in (2..=4).flat_map(|size| [250, 350, 450].map(|delay| (size, delay))) {
        for (wrong, behind) in [(0, delay), (1, delay), (1, 1500), (0, DAY / MILLISECOND)] {
            let mut nodes = Stamped::new(size);
            nodes.world.errors[wrong].wall -= behind * MILLISECOND;
            (nodes.is_idle, nodes.delays[1]) = (true, delay * MILLISECOND);
            nodes.run(8 * SECOND);
            nodes.world.primary = Some(1);
            nodes.run(2 * SECOND);
            nodes.delays[1] = 0;
            nodes.run(8 * SECOND);
            assert!(nodes.sets_deadlines());
        }
    }
}

#[test]
fn a_slow_link_does_not_let_a_wrong_wall_clock_end_keys_early() {
    for (size, slow) in (3..=4).flat_map(|size| [(size, 0..1), (size, 1..size)]) {
        let mut nodes = Stamped::new(size);
        nodes.world.errors[0].wall += DAY;
        nodes.delays[slow].fill(400 * MILLISECOND);
        nodes.run(12 * SECOND);
        assert!(nodes.needs_no_excuse());
    }
}

#[test]
fn a_backup_knows_how_far_its_copy_of_the_clock_may_lag() {
    let mut nodes = Stamped::new(3);
    nodes.is_idle = true;
    for delay in [0, 1200 * MILLISECOND, 300 * MILLISECOND, 0] {
        nodes.delays[1] = delay;
        nodes.run(4 * SECOND);
        let backup = nodes.world.node(1);
        let margin = backup.time() + backup.copy_delay() - nodes.world.now;
        assert!((0..=2 * TICK).contains(&margin), "{margin} with a delay of {delay}");
    }
}

#[test]
fn a_way_in_that_slows_holds_deadlines_up_only_for_a_moment() {
    let delays = [120, 200, 350, 450].map(|delay| delay * MILLISECOND);
    for (size, delay) in (2..=4).flat_map(|size| delays.map(|delay| (size, delay))) {
        for slow_for in [SECOND / 2, 2 * SECOND, 8 * SECOND] {
            let mut nodes = Stamped::new(size);
            nodes.delays[0] = delay;
            nodes.run(delay + 5 * STEP);
            for _ in 0..slow_for / TICK {
                nodes.run(TICK);
                assert!(nodes.sets_deadlines(), "{size} nodes, a delay of {delay}");
            }
            nodes.delays[0] = 0;
            nodes.run(SECOND);
            assert!(nodes.sets_deadlines());
        }
    }
}

/// The two give the same stamps.
#[test]
fn a_jump_while_the_way_out_slows_ends_no_key_early() {
    for (size, delay) in (2..=4).flat_map(|size| [200, 450].map(|ms| (size, ms * MILLISECOND))) {
        for slow_for in [SECOND / 5, SECOND, 3 * SECOND] {
            let mut nodes = Stamped::new(size);
            nodes.delays[1..].fill(delay);
            nodes.run(SECOND / 2);
            nodes.jump(0, delay, false);
            nodes.run(slow_for);
            nodes.delays.fill(0);
            nodes.run(2 * SECOND);
            assert!(nodes.sets_deadlines());
        }
    }
}

#[test]
fn a_jump_on_quick_links_is_never_excused() {
    let mut nodes = Stamped::new(3);
    nodes.jump(0, 420 * MILLISECOND, false);
    for _ in 0..100 {
        nodes.run(TICK);
        assert_eq!(nodes.world.node(0).excused_limit(), nodes.world.node(0).limit());
    }
}

/// The prompt backup keeps the lease, so this delay has no bound.
#[test]
fn one_slow_backup_and_a_late_wall_clock_end_no_key_early() {
    for (size, delay) in (3..=4).flat_map(|size| [300, 1000, 1800, 5000].map(|ms| (size, ms))) {
        for (wrong, leads_first) in [(0, 0), (2, 0), (0, 1), (2, 1)] {
            let mut nodes = Stamped::new(size);
            (nodes.is_idle, nodes.world.primary) = (true, Some(leads_first));
            nodes.world.errors[wrong].wall -= delay * MILLISECOND;
            (0..size).for_each(|node| nodes.world.restart(node));
            nodes.slow_link = (1, 0, delay * MILLISECOND);
            nodes.run(SECOND);
            nodes.world.primary = Some(leads_first);
            nodes.run(8 * SECOND);
            nodes.world.primary = Some(0);
            nodes.run(20 * delay.min(1800) * MILLISECOND);
            nodes.slow_link.2 = 0;
            nodes.run(12 * SECOND);
            assert!(nodes.sets_deadlines());
        }
    }
}

#[test]
fn a_successor_does_not_step_over_the_lag_that_its_predecessor_could_not_see() {
    for (size, delay) in (2..=4).flat_map(|size| [250, 350, 450].map(|delay| (size, delay))) {
        for (wrong, election) in [(1, 0), (1, SECOND / 2), (1, 2 * SECOND), (0, SECOND / 2)] {
            let mut nodes = Stamped::new(size);
            nodes.world.errors[wrong].wall -= delay * MILLISECOND;
            (nodes.is_idle, nodes.delays[1]) = (true, delay * MILLISECOND);
            nodes.run(8 * SECOND);
            nodes.world.primary = Some(1);
            nodes.run(2 * SECOND);
            (nodes.delays[1], nodes.world.primary) = (0, None);
            nodes.run(election);
            nodes.world.primary = Some(0);
            nodes.run(9 * SECOND);
            assert!(nodes.sets_deadlines());
        }
    }
}

#[test]
fn one_slow_link_refuses_no_deadline_while_the_clocks_are_right_or_one_is_far_ahead() {
    for (size, ahead) in (3..=4).flat_map(|size| [(size, 0), (size, DAY)]) {
        for (from, to) in [(1, 0), (0, 1)] {
            let mut nodes = Stamped::new(size);
            nodes.world.errors[2].wall += ahead;
            for delay in (0..3 * SECOND).step_by(TICK as usize / 2).chain([0]) {
                nodes.slow_link = (from, to, delay);
                nodes.run(TICK);
                assert!(nodes.world.node(0).accuracy() >= ClockAccuracy::Durations);
            }
            nodes.world.primary = Some(2);
            nodes.run(2 * STEP);
            assert!(nodes.sets_deadlines());
        }
    }
}

#[test]
fn a_slow_backup_that_does_not_hear_the_primary_does_not_count_as_prompt() {
    for (size, delay) in (3..=4).flat_map(|size| [400, 1000, 1800, 5000].map(|ms| (size, ms))) {
        for (wrong, behind) in [(0, delay), (2, delay), (2, 0)] {
            let mut nodes = Stamped::new(size);
            nodes.world.errors[wrong].wall -= behind * MILLISECOND;
            (nodes.is_idle, nodes.slow_link) = (true, (1, 0, delay * MILLISECOND));
            nodes.cut = vec![(0, 1)];
            nodes.run(40 * SECOND);
            assert!(nodes.sets_deadlines() || behind > 0);
            (nodes.slow_link.2, nodes.cut) = (0, Vec::new());
            nodes.run(12 * SECOND);
            assert!(nodes.sets_deadlines());
        }
    }
}

#[test]
fn a_former_primary_that_was_cut_off_does_not_vouch_for_its_successors_deadlines() {
    for (successor, election) in [(2, SECOND / 2), (2, 2 * SECOND), (0, SECOND / 2)] {
        let mut nodes = Stamped::new(3);
        (nodes.is_idle, nodes.world.primary) = (true, None);
        nodes.cut = vec![(0, 1), (0, 2), (1, 0), (2, 0)];
        nodes.run(2 * SECOND);
        nodes.world.errors[1].wall -= 400 * MILLISECOND;
        (nodes.world.primary, nodes.slow_link) = (Some(1), (2, 1, 400 * MILLISECOND));
        nodes.run(12 * SECOND);
        (nodes.world.nodes[1], nodes.world.primary, nodes.cut) = (None, None, Vec::new());
        nodes.run(election);
        nodes.world.primary = Some(successor);
        nodes.run(9 * SECOND);
        assert!(nodes.sets_deadlines());
    }
}
