//! The controller against a model of three backups, in simulated time.

use abreast_replication::Timing;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

/// Records a second that a sound backup replays.
const SPEED: f64 = 100_000.0;
const TICKS_A_SECOND: usize = 100;
const TICKS_A_REPORT: usize = 5;
const RECORD_BYTES: f64 = 250.0;
const PROMISED_LAG: f64 = 1.95;

struct Model {
    admission: Admission,
    rng: StdRng,
    /// Records a second: what clients offer, the most that the primary can do, and each backup's replay.
    offered: f64,
    primary: f64,
    speeds: [f64; 3],
    /// Each backup's speed is off by up to this share, drawn anew twice a second.
    noise: f64,
    luck: [f64; 3],
    waiting: f64,
    /// The committed position at each tick so far.
    committed: Vec<f64>,
    readable: [f64; 3],
    /// They reach the primary one review late.
    reports: Vec<Backup>,
}

/// What a stretch of time was like.
#[derive(Debug, Default)]
struct Outcome {
    /// Records admitted in each second, as a share of [`SPEED`].
    rates: Vec<f64>,
    closed_ticks: usize,
    worst_lags: [f64; 3],
}

impl Outcome {
    fn rate(&self) -> f64 {
        self.rates.iter().sum::<f64>() / self.rates.len() as f64
    }

    fn refusing(&self) -> [bool; 3] {
        self.worst_lags.map(|lag| lag >= PROMISED_LAG)
    }
}

impl Model {
    /// All rates are shares of [`SPEED`].
    fn new(offered: f64, primary: f64, speeds: [f64; 3]) -> Self {
        Self {
            admission: Admission::default(),
            rng: StdRng::seed_from_u64(1),
            offered,
            primary,
            speeds,
            noise: 0.0,
            luck: [1.0; 3],
            waiting: 0.0,
            committed: vec![0.0],
            readable: [0.0; 3],
            reports: Vec::new(),
        }
    }

    fn end(&self) -> f64 {
        self.committed[self.committed.len() - 1]
    }

    fn lag(&self, backup: usize) -> Duration {
        let replayed = self.committed.partition_point(|end| *end <= self.readable[backup]);
        Timing::TICK * (self.committed.len() - replayed) as u32
    }

    fn report(&self, backup: usize) -> Backup {
        let name = format!("n{backup}").parse().unwrap();
        let readable = Position(self.readable[backup] as u64);
        Backup { name, readable, lag: Some(self.lag(backup)), store_pressure: 0.0 }
    }

    /// Says whether the gate was open.
    fn tick(&mut self) -> bool {
        let (ticks, a_tick) = (self.committed.len(), SPEED / TICKS_A_SECOND as f64);
        let now = Timing::TICK * ticks as u32;
        if ticks % (TICKS_A_SECOND / 2) == 0 {
            self.luck = [(); 3].map(|()| 1.0 + self.noise * self.rng.random_range(-1.0..1.0));
        }
        if ticks % TICKS_A_REPORT == 0 {
            self.admission.review(now, Position(self.end() as u64), &self.reports);
            self.reports = (0..3).map(|backup| self.report(backup)).collect();
        }
        self.admission.tick(now, 0, 0.0);
        self.waiting += self.offered * a_tick;
        let room = self.admission.room(0) as f64 / RECORD_BYTES;
        let admitted = self.waiting.min(self.primary * a_tick).min(room);
        self.admission.note_seal((admitted * RECORD_BYTES) as usize);
        self.admission.note_commit((admitted * RECORD_BYTES) as usize);
        self.waiting -= admitted;
        self.committed.push(self.end() + admitted);
        for backup in 0..3 {
            let replayed = self.speeds[backup] * self.luck[backup] * a_tick;
            self.readable[backup] = self.end().min(self.readable[backup] + replayed);
        }
        room > 0.0
    }

    fn run(&mut self, seconds: usize) -> Outcome {
        let mut outcome = Outcome::default();
        for _ in 0..seconds {
            let before = self.end();
            for _ in 0..TICKS_A_SECOND {
                outcome.closed_ticks += usize::from(!self.tick());
                for (backup, worst) in outcome.worst_lags.iter_mut().enumerate() {
                    *worst = worst.max(self.lag(backup).as_secs_f64());
                }
            }
            outcome.rates.push((self.end() - before) / SPEED);
        }
        outcome
    }
}

#[test]
fn below_the_ceiling_the_gate_never_closes_whatever_one_backup_does() {
    for third in [1.0, 0.7, 0.3, 0.0] {
        let mut model = Model { noise: 0.2, ..Model::new(0.8, 3.0, [1.0, 1.0, third]) };
        assert_eq!(model.run(300).closed_ticks, 0, "{third}");
    }
}

#[test]
fn an_overload_is_admitted_evenly_at_the_backups_pace() {
    for overload in [1.1, 2.0, 4.0] {
        let mut model = Model::new(overload, overload, [1.0; 3]);
        assert_eq!(model.run(10).refusing(), [false; 3], "{overload}");
        let steady = model.run(100);
        assert!(steady.rates.iter().all(|rate| (0.9..1.1).contains(rate)), "{steady:?}");
        assert_eq!(steady.refusing(), [false; 3]);
    }
}

#[test]
fn none_of_three_backups_that_are_nearly_equal_refuses_a_read() {
    for (speeds, noise) in [([1.0; 3], 0.3), ([1.0, 1.0, 0.96], 0.0), ([1.02, 1.0, 0.98], 0.2)] {
        let outcome = Model { noise, ..Model::new(2.0, 2.0, speeds) }.run(1000);
        assert_eq!(outcome.refusing(), [false; 3], "{speeds:?}: {:?}", outcome.worst_lags);
        assert!(outcome.rate() > 0.95, "{speeds:?}: {}", outcome.rate());
    }
}

#[test]
fn one_slow_backup_falls_behind_alone() {
    for third in [0.8, 0.3, 0.0] {
        let mut model = Model::new(2.0, 2.0, [1.0; 3]);
        model.run(10);
        model.speeds[2] = third;
        let outcome = model.run(100);
        assert_eq!(outcome.refusing(), [false, false, true]);
        assert!(
            outcome.rate() > 0.98 && outcome.rates.iter().all(|rate| *rate > 0.8),
            "{outcome:?}"
        );
    }
}

#[test]
fn two_stopped_backups_hold_writes_back_only_until_they_refuse_reads() {
    let mut model = Model::new(0.5, 2.0, [1.0, 0.0, 0.0]);
    model.run(5);
    assert_eq!(model.run(60).closed_ticks, 0);
}

#[test]
fn writes_go_on_while_two_backups_catch_up_from_far_behind() {
    let mut model = Model::new(2.0, 2.0, [3.0, 0.0, 0.0]);
    model.run(15);
    model.speeds = [3.0, 1.0, 1.0];
    let catching_up = model.run(60);
    assert!(catching_up.rates.chunks(3).all(|rates| rates.iter().sum::<f64>() > 0.5));
    assert_eq!(model.run(10).refusing(), [false; 3]);
}

#[test]
fn nothing_is_admitted_while_no_backup_replays() {
    let mut model = Model::new(0.5, 2.0, [0.0; 3]);
    model.run(2);
    assert_eq!(model.run(60).rate(), 0.0);
    assert_eq!(model.admission.cause(), Some(Cause::Replay));
}

/// The share of ticks that are closed in the next `seconds`, with backups that have replayed everything.
fn closed_share(
    admission: &mut Admission,
    seconds: std::ops::Range<u32>,
    own: f64,
    stores: [f64; 3],
) -> f64 {
    let model = Model::new(0.0, 0.0, [0.0; 3]);
    let backups = [0, 1, 2].map(|n| Backup { store_pressure: stores[n], ..model.report(n) });
    let ticks = seconds.start * TICKS_A_SECOND as u32..seconds.end * TICKS_A_SECOND as u32;
    let closed = ticks.clone().map(|tick| Timing::TICK * tick).filter(|now| {
        admission.review(*now, Position::ZERO, &backups);
        admission.tick(*now, 0, own);
        admission.room(0) == 0
    });
    closed.count() as f64 / ticks.len() as f64
}

#[test]
fn the_gate_follows_the_worse_of_its_own_store_and_the_median_backups() {
    let share = |own, stores| closed_share(&mut Admission::default(), 0..1, own, stores);
    assert_eq!(share(0.0, [0.0, 0.0, 1.0]), 0.0);
    assert_eq!(share(0.25, [0.0, 0.5, 1.0]), 0.5);
    assert_eq!(share(0.75, [0.0, 0.5, 1.0]), 0.75);
}

#[test]
fn a_straggler_that_never_recovers_does_not_prolong_an_overload_for_ever() {
    let (mut admission, stores) = (Admission::default(), [0.0, 0.0, 1.0]);
    let overloaded = closed_share(&mut admission, 0..30, 0.5, stores);
    assert!((0.5..0.575).contains(&overloaded), "{overloaded}");
    let end = 30 + straggler::GRANT_LASTS.as_secs() as u32;
    closed_share(&mut admission, 30..end, 0.0, stores);
    assert_eq!(closed_share(&mut admission, end..end + 10, 0.0, stores), 0.0);
}

#[test]
fn a_straggler_is_carried_by_a_primary_that_could_do_four_times_as_much() {
    let outcome = Model::new(4.0, 4.0, [1.0, 1.0, 0.96]).run(300);
    assert_eq!(outcome.refusing(), [false; 3], "{:?}", outcome.worst_lags);
    assert!(outcome.rate() > 0.95, "{}", outcome.rate());
}

/// Floods a log whose disk commits all that waits in one sync, at `speed` bytes a second. Returns the
/// longest sync, and the share of that speed which it used in the second half of a minute.
fn flood_the_log(speed: f64) -> (Duration, f64) {
    let (mut admission, mut longest, mut committed) = (Admission::default(), Duration::ZERO, 0);
    let (mut queued, mut syncing, mut synced_at) = (0, 0, Duration::ZERO);
    for now in (0..60 * TICKS_A_SECOND as u32).map(|tick| Timing::TICK * tick) {
        admission.tick(now, queued, 0.0);
        let admitted = admission.room(queued) as usize;
        admission.note_seal(admitted);
        queued += admitted;
        if now >= synced_at {
            admission.note_commit(syncing);
            committed += if now.as_secs() >= 30 { syncing } else { 0 };
            queued -= syncing;
            syncing = queued;
            let takes = Duration::from_secs_f64(syncing as f64 / speed);
            (synced_at, longest) = (now + takes, longest.max(takes));
        }
    }
    (longest, committed as f64 / 30.0 / speed)
}

#[test]
fn a_disk_of_any_speed_is_kept_busy_and_no_sync_takes_a_second() {
    for speed in [3e6, 30e6, 300e6] {
        let (longest, used) = flood_the_log(speed);
        assert!(longest < Duration::from_secs(1) && used > 0.9, "{speed}: {longest:?}, {used}");
    }
}

#[test]
fn a_moment_of_pressure_does_not_let_a_slow_backup_hold_back_a_load_that_rises_later() {
    let mut model = Model::new(0.1, 3.0, [1.0, 1.0, 0.3]);
    (0..3).for_each(|_| model.admission.tick(Duration::ZERO, 0, 0.5));
    model.run(5);
    model.offered = 0.8;
    let outcome = model.run(10);
    assert!(outcome.rates.iter().all(|rate| *rate > 0.75), "{outcome:?}");
}
