//! The check that a request waits for before it sets a deadline.

use super::*;

/// A heartbeat each way.
const LONGEST_WAIT: Micros = 2 * STEP + 2 * TICK;

impl Stamped {
    /// The primary stands still, and neither of its clocks counts that.
    fn pause_unseen(&mut self, pause: Micros) {
        // Only what `request` sets is judged from here on.
        (self.stalled_until[0], self.is_judged) = (self.world.now + pause + TICK, false);
        self.run(pause);
        self.jump(0, -pause, true);
    }

    /// A request comes now. Returns how long it waits for the check, and by how much the time that
    /// it then counts from is before its arrival, unless it is refused.
    fn request(&mut self) -> (Micros, Option<Micros>) {
        let (sent, arrival) = (self.world.now, self.world.local(0).monotonic);
        while self.world.node(0).checked_until() <= arrival {
            assert!(self.world.now < sent + 3 * SECOND, "it is never checked");
            self.run(TICK);
        }
        let clock = self.world.node(0);
        let counts_from = clock.count_from().unwrap_or(clock.time());
        (self.world.now - sent, self.sets_deadlines().then_some(sent - counts_from))
    }
}

#[test]
fn after_a_pause_that_no_clock_counts_no_time_to_live_is_short() {
    let mut set = 0;
    for seed in 0..1000 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let size = rng.random_range(2..=5);
        let mut nodes = Stamped::new(size);
        let slow_down = |nodes: &mut Stamped, rng: &mut SmallRng| {
            for peer in 1..size {
                for link in [(0, peer), (peer, 0)] {
                    let delay = [0, 0, 30, 200, 700][rng.random_range(0..5)] * MILLISECOND;
                    nodes.slow_links.insert(link, delay);
                }
            }
        };
        nodes.is_judged = false;
        if rng.random() {
            slow_down(&mut nodes, rng);
            nodes.run(rng.random_range(0..2 * SECOND));
        }
        nodes.pause_unseen([150, 300, 600, 900, 5000][rng.random_range(0..5)] * MILLISECOND);
        slow_down(&mut nodes, rng);
        nodes.run(rng.random_range(0..3) * STEP);
        let Some(short) = nodes.request().1 else { continue };
        assert!(short <= MAX_LAG + JITTER, "seed {seed}: it is {short} short");
        set += 1;
    }
    assert!(set > 400, "{set}");
}

#[test]
fn one_peer_is_enough_though_its_wall_clock_is_wrong_and_another_is_slow_deaf_or_dead() {
    for error in [0, -DAY, 300 * MILLISECOND, DAY] {
        for trouble in 0..3 {
            let mut nodes = Stamped::new(3);
            nodes.world.errors[1].wall = error;
            nodes.run(SECOND);
            match trouble {
                0 => _ = nodes.slow_links.insert((0, 2), 5 * SECOND),
                1 => nodes.cut.push((0, 2)),
                _ => nodes.world.nodes[2] = None,
            }
            for _ in 0..30 {
                let waited = nodes.request().0;
                assert!(waited <= LONGEST_WAIT, "{error}, {trouble}: it waited {waited}");
            }
        }
    }
}

#[test]
fn an_answer_is_a_check_only_if_it_shows_no_lag() {
    for pause in [0, 600 * MILLISECOND] {
        let mut nodes = Stamped::new(3);
        nodes.pause_unseen(pause);
        let asked = nodes.world.local(0).monotonic;
        let (reading, _) = nodes.world.node(1).glance(nodes.world.local(1), "n0".parse().unwrap());
        let clock = nodes.world.nodes[0].as_mut().unwrap();
        assert!(clock.checked_until() < asked);
        clock.hear_answer(asked, reading);
        assert_eq!(clock.checked_until() == asked, pause == 0);
    }
}
