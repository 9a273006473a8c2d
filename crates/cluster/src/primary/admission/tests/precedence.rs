//! A bulk load and an application that share one log, in steps of a tenth of a millisecond.

use std::collections::VecDeque;
use std::ops::Range;

use abreast_replication::Timing;

use super::super::*;
use super::model::percentile;

const STEP: Duration = Duration::from_micros(100);
const STEPS_A_TICK: u32 = 100;
const STEPS_A_SEAL: u32 = 10;
/// What the primary can take in, in bytes a second.
const INTAKE: f64 = 400e6;

/// A disk commits all that waits in one sync, which takes `base` and the time for its bytes.
struct Log {
    admission: Admission,
    step: u32,
    base: Duration,
    speed: f64,
    /// The application's share of that speed.
    prompt_share: f64,
    /// For how long the bulk load has been behind, if there is one.
    backlog: Option<Duration>,
    /// Bytes that are waiting for the gate, and that have passed it since the last seal.
    waiting: f64,
    unsealed: f64,
    /// When each uncommitted batch was sealed, and its size. The disk has the first `syncing`.
    batches: VecDeque<(Duration, usize)>,
    syncing: usize,
    synced_at: Duration,
    last_delay: Duration,
}

/// Each commit's delay, and the share of the disk's speed that was used.
struct Outcome {
    delays: Vec<Duration>,
    used: f64,
}

impl Outcome {
    fn ms(&self, percent: usize) -> u128 {
        percentile(self.delays.clone(), percent).as_millis()
    }
}

impl Log {
    fn new(base_ms: u64, speed: f64, prompt_share: f64) -> Self {
        let (admission, step, waiting, unsealed, batches, syncing, synced_at, last_delay) =
            Default::default();
        Self {
            admission,
            step,
            base: Duration::from_millis(base_ms),
            speed,
            prompt_share,
            backlog: Some(Duration::ZERO),
            waiting,
            unsealed,
            batches,
            syncing,
            synced_at,
            last_delay,
        }
    }

    fn queue(&self) -> Queue {
        let mut sizes = self.batches.iter().map(|(_, bytes)| *bytes);
        Queue { first_bytes: sizes.next().unwrap_or(0), later_bytes: sizes.sum() }
    }

    fn is_open_to(&self, lane: Lane) -> bool {
        (self.unsealed as u64) < self.admission.room(lane, self.queue())
    }

    fn admit(&mut self, now: Duration) {
        if self.step.is_multiple_of(STEPS_A_TICK) {
            let oldest = self.batches.front().map_or(Duration::ZERO, |(sealed, _)| now - *sealed);
            let (has_prompt, backlog) = (self.prompt_share > 0.0, self.backlog.unwrap_or_default());
            self.backlog = self.backlog.map(|it| it + Timing::TICK);
            self.admission.tick(Readings {
                queue: self.queue(),
                commit_delay: self.last_delay.max(oldest),
                writers: Writers { has_prompt, backlog, ..Writers::default() },
                ..Readings::default()
            });
        }
        self.waiting += self.prompt_share * self.speed * STEP.as_secs_f64();
        if self.is_open_to(Lane::Prompt) {
            self.unsealed += std::mem::take(&mut self.waiting);
        }
        if self.backlog.is_some() && self.is_open_to(Lane::Backlogged) {
            self.unsealed += INTAKE * STEP.as_secs_f64();
        }
        if self.step.is_multiple_of(STEPS_A_SEAL) && self.unsealed >= 1.0 {
            let bytes = std::mem::take(&mut self.unsealed) as usize;
            self.admission.note_seal(bytes);
            self.batches.push_back((now, bytes));
        }
    }

    fn run(&mut self, seconds: u32) -> Outcome {
        let (mut delays, mut committed) = (Vec::new(), 0);
        for _ in 0..seconds * 10_000 {
            self.step += 1;
            let now = STEP * self.step;
            self.admit(now);
            if now >= self.synced_at {
                for (sealed, bytes) in self.batches.drain(..self.syncing) {
                    self.last_delay = now - sealed;
                    self.admission.note_commit(bytes);
                    committed += bytes;
                    let held = self.waiting / (self.prompt_share * self.speed).max(1.0);
                    delays.push(self.last_delay + Duration::from_secs_f64(held));
                }
                let bytes: usize = self.batches.iter().map(|(_, bytes)| bytes).sum();
                let takes = self.base + Duration::from_secs_f64(bytes as f64 / self.speed);
                self.syncing = self.batches.len();
                self.synced_at = if bytes == 0 { now } else { now + takes };
            }
        }
        Outcome { delays, used: committed as f64 / f64::from(seconds) / self.speed }
    }
}

#[test]
fn beside_a_bulk_load_commits_stay_quick_and_the_disk_busy() {
    for (speed, prompt_share) in [(100e6, 0.01), (100e6, 0.4), (200e6, 0.1)] {
        let mut log = Log::new(1, speed, prompt_share);
        log.run(3);
        for _ in 0..10 {
            let outcome = log.run(2);
            let case = format!("{speed}, {prompt_share}: {} ms, {}", outcome.ms(99), outcome.used);
            assert!(outcome.ms(99) < 20 && outcome.used > 0.6, "{case}");
        }
    }
}

#[test]
fn a_bulk_load_that_is_alone_gives_way_to_nobody() {
    let mut log = Log::new(1, 60e6, 0.0);
    log.run(20);
    assert!(log.run(5).used > 0.9 && log.admission.precedence.queue_limit().is_none());
}

/// Neither the delay nor the rate may creep or swing, whatever a sync takes and however that changes.
#[test]
fn the_queue_settles_at_a_few_times_the_base_delay() {
    let mut log = Log::new(1, 100e6, 0.05);
    for base_ms in [5, 50, 2, 20, 100, 1] {
        log.base = Duration::from_millis(base_ms);
        log.run(40);
        let bound: Range<u128> = 0..(8 * u128::from(base_ms)).max(20);
        for _ in 0..6 {
            let outcome = log.run(5);
            let case = format!("{base_ms}: {} ms, {}", outcome.ms(99), outcome.used);
            println!("{case}");
            assert!(bound.contains(&outcome.ms(99)) && outcome.used > 0.3, "{case}");
        }
    }
}

#[test]
fn the_backlog_of_a_hiccup_gives_way_to_nobody() {
    let mut log = Log::new(1, 100e6, 0.5);
    log.backlog = None;
    log.run(10);
    let writers = Writers { has_prompt: true, backlog: LASTING_BACKLOG / 2, ..Writers::default() };
    for _ in 0..50 {
        let (queue, commit_delay) =
            (Queue { first_bytes: 0, later_bytes: 10 << 20 }, writers.backlog);
        log.admission.tick(Readings { queue, commit_delay, writers, ..Readings::default() });
        let room = |lane| log.admission.room(lane, queue);
        assert!(room(Lane::Backlogged) == room(Lane::Prompt) && room(Lane::Prompt) > 10 << 20);
    }
}

#[test]
fn under_pressure_prompt_writers_borrow_what_backlogged_ones_pay_back() {
    let (mut admission, mut taken) = (Admission::default(), 0);
    let writers = Writers { has_prompt: true, backlog: LATE * 2, ..Writers::default() };
    for _ in 0..1000 {
        admission.tick(Readings { store: super::store(0.5), writers, ..Readings::default() });
        assert!(admission.room(Lane::Prompt, Queue::default()) > 0);
        admission.note_seal(15_000);
        let room = admission.room(Lane::Backlogged, Queue::default());
        admission.note_seal(room as usize);
        taken += room;
    }
    // The least rate is 25,000 bytes a tick.
    assert!((9_900..10_100).contains(&(taken / 1000)), "{taken}");
}

#[test]
fn sweeps_give_way_while_commits_are_slow_and_never_stop() {
    let mut admission = Admission::default();
    let mut share_after = |ticks, has_prompt, delay_ms| {
        let writers = Writers { has_prompt, ..Writers::default() };
        let commit_delay = Duration::from_millis(delay_ms);
        (0..ticks).for_each(|_| {
            admission.tick(Readings { commit_delay, writers, ..Readings::default() })
        });
        admission.sweep_share()
    };
    assert_eq!(share_after(100, true, 3), 1.0);
    assert_eq!(share_after(20, true, 30), 1.0 / 32.0);
    assert_eq!(share_after(1000, true, 3), 1.0);
    share_after(20, true, 30);
    assert_eq!(share_after(250, false, 30), 1.0);
}
