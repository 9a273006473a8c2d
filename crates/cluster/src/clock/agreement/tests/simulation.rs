//! Checks the property on seeded schedules in which one node's clocks step and drift, while nodes
//! are killed, paused, cut off and elected.

use rand::seq::IteratorRandom;

use super::*;

const SEEDS: u64 = 500;

/// A node that the others do not hear.
enum Absent {
    Paused(Agreement),
    CutOff(Agreement),
}

struct Simulation {
    seed: u64,
    world: World,
    absent: Vec<Option<Absent>>,
    faulty: usize,
    /// What the faulty node's clocks gain at each step.
    drift: LocalClocks,
    /// The log's time must lie in this range for every time to live so far to last that long.
    allowed: Option<TimeRange>,
    /// How many steps the primary spent at each accuracy.
    steps_at: [u64; 4],
}

impl Simulation {
    fn new(seed: u64, rng: &mut SmallRng) -> Self {
        let size = rng.random_range(2..=4);
        let (mut errors, faulty) = (vec![0; size], rng.random_range(0..size));
        errors[faulty] = wall_error(rng);
        let mut world = World::new(&errors);
        world.delay = [0, MILLISECOND, 40 * MILLISECOND][rng.random_range(0..3)];
        let absent = errors.iter().map(|_| None).collect();
        let drift = LocalClocks { monotonic: 0, wall: 0 };
        Self { seed, world, absent, faulty, drift, allowed: None, steps_at: [0; 4] }
    }

    fn inject_fault(&mut self, rng: &mut SmallRng) {
        let size = self.absent.len();
        let node = rng.random_range(0..size);
        match rng.random_range(0..12) {
            0 | 1 => self.world.errors[self.faulty].wall = wall_error(rng),
            2 | 3 => {
                let gain = STEP * [-49, -20, 0, 20, 49][rng.random_range(0..5)] / 1000;
                let (monotonic, wall) =
                    [(gain, gain), (gain, gain), (gain, 0), (0, gain)][rng.random_range(0..4)];
                self.drift = LocalClocks { monotonic, wall };
            }
            4 => self.kill(node),
            5 => (0..size).for_each(|node| self.kill(node)),
            6 => {
                let absence = if rng.random() { Absent::Paused } else { Absent::CutOff };
                if let Some(clock) = self.world.nodes[node].take() {
                    self.absent[node] = Some(absence(clock));
                }
            }
            7 => self.world.primary = None,
            8 => (0..size).filter(|other| *other != node).for_each(|node| self.bring_back(node)),
            _ => self.bring_back(node),
        }
    }

    fn kill(&mut self, node: usize) {
        (self.world.nodes[node], self.absent[node]) = (None, None);
    }

    fn bring_back(&mut self, node: usize) {
        match self.absent[node].take() {
            Some(Absent::Paused(clock) | Absent::CutOff(clock)) => {
                self.world.nodes[node] = Some(clock);
            }
            None if self.world.nodes[node].is_none() => self.world.restart(node),
            None => {}
        }
    }

    fn present(&self) -> impl Iterator<Item = usize> {
        (0..self.absent.len()).filter(|&node| self.world.nodes[node].is_some())
    }

    fn run(&mut self, duration: Micros, rng: &mut SmallRng) {
        // A primary needs a backup, and is elected only after it has heard from one.
        let has_quorum = self.present().count() >= 2;
        let primary = self.world.primary.filter(|&node| self.present().any(|other| other == node));
        self.world.primary = primary.filter(|_| has_quorum);
        if self.world.primary.is_none() && has_quorum {
            (0..2 * SECOND / STEP).for_each(|_| self.step());
            self.world.primary = self.present().choose(rng);
            self.allow_for_election();
        }
        self.step();
        let before = self.error().abs();
        (0..duration / STEP).for_each(|_| self.step());
        if self.world.primary.is_some() && self.present().count() > 2 && before < MAX_SLEW {
            let (error, limit) = (self.error(), before.max(MAX_DELAY) + self.slack());
            assert!(error.abs() <= limit, "seed {}: it drifted to {error}", self.seed);
        }
    }

    /// A new primary may take the time from the wall clocks, and so drop the old primary's lead. Two
    /// nodes may miss as much of an outage as clocks may differ by. Neither ends a key early.
    fn allow_for_election(&mut self) {
        if self.world.primary.is_none() {
            return;
        }
        let missed = if self.present().count() == 2 { MAX_SKEW } else { 0 };
        let error = self.error();
        let Some(allowed) = &mut self.allowed else { return };
        allowed.earliest -= error.max(0) + missed;
    }

    /// How far the log's last time was ahead of the true time.
    fn error(&self) -> Micros {
        self.world.log.time - self.world.logged_at
    }

    fn slack(&self) -> Micros {
        4 * self.world.delay + 2 * JITTER
    }

    fn step(&mut self) {
        let errors = &mut self.world.errors[self.faulty];
        errors.monotonic += self.drift.monotonic;
        errors.wall += self.drift.wall;
        self.world.run(STEP);
        for (node, absent) in self.absent.iter_mut().enumerate() {
            if let Some(Absent::CutOff(clock)) = absent {
                clock.note_log(self.world.local(node), LogState { is_primary: false, ..clock.log });
            }
        }
        if let Some(allowed) = &mut self.allowed {
            // Slewing is measured by the primary's monotonic clock, so its drift can add to it.
            let drift = if self.world.primary.is_none_or(|primary| primary == self.faulty) {
                self.drift.monotonic
            } else {
                0
            };
            let (least, most) = (STEP + drift.min(0), STEP + drift.max(0));
            allowed.earliest += least - least / DRIFT_DIVISOR;
            allowed.latest += most + most / DRIFT_DIVISOR;
        }
        if let Some(primary) = self.world.primary {
            self.judge(self.world.node(primary).accuracy());
        }
    }

    fn judge(&mut self, accuracy: ClockAccuracy) {
        let (seed, time, slack) = (self.seed, self.world.log.time, self.slack());
        self.steps_at[accuracy as usize] += 1;
        let allowed = self.allowed.unwrap_or(TimeRange { earliest: 0, latest: Micros::MAX });
        assert!(time <= allowed.latest, "seed {seed}: a key ends {} early", time - allowed.latest);
        if accuracy == ClockAccuracy::Unknown {
            assert!(self.present().count() == 2, "seed {seed}: a majority's clocks are right");
            for node in self.present() {
                let short = self.world.now - self.world.node(node).latest();
                assert!(short <= MAX_SKEW + slack, "seed {seed}: expired keys show for {short}");
            }
            return;
        }
        let late = allowed.earliest - time;
        assert!(late <= 0, "seed {seed}: a key ends {late} late");
        if accuracy == ClockAccuracy::Lagging {
            assert!(self.present().count() == 2, "seed {seed}: a majority's clocks are right");
            return;
        }
        self.allowed = Some(TimeRange {
            earliest: allowed.earliest.max(time - slack),
            latest: allowed.latest.min(time + slack),
        });
        if accuracy == ClockAccuracy::TimeOfDay {
            let error = self.error();
            assert!(error.abs() <= MAX_SKEW + slack, "seed {seed}: the time is off by {error}");
        }
    }
}

fn wall_error(rng: &mut SmallRng) -> Micros {
    let limit = [0, 5 * SECOND, 60 * SECOND, DAY][rng.random_range(0..4)];
    rng.random_range(-limit..=limit)
}

#[test]
fn with_one_wrong_clock_every_deadline_is_kept_or_refused() {
    let mut steps_at = [0; 4];
    for seed in 0..SEEDS {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut simulation = Simulation::new(seed, rng);
        for _ in 0..30 {
            let longest = [SECOND, 10 * SECOND, 90 * SECOND][rng.random_range(0..3)];
            simulation.run(rng.random_range(STEP..longest), rng);
            simulation.inject_fault(rng);
        }

        // Once the clock is mended, every deadline is taken again.
        simulation.drift = LocalClocks { monotonic: 0, wall: 0 };
        simulation.world.set_walls(0);
        (0..simulation.absent.len()).for_each(|node| simulation.bring_back(node));
        simulation.run(SECOND, rng);
        let lead = simulation.error();
        simulation.run(20 * lead.abs(), rng);
        let primary = simulation.world.node(simulation.world.primary.unwrap());
        assert_eq!(primary.accuracy(), ClockAccuracy::TimeOfDay, "seed {seed}");
        (0..4).for_each(|level| steps_at[level] += simulation.steps_at[level]);
    }
    let [unknown, lagging, durations, time_of_day] = steps_at;
    assert!(
        unknown > 0
            && lagging > 0
            && durations > 0
            && time_of_day > 4 * (unknown + lagging + durations),
        "{steps_at:?}"
    );
}
