//! Admission control: the backpressure that keeps a primary to the pace of most of its backups.
//!
//! Every queue behind a write has a *pressure*: 0 while it is as short as usual, and then rising to 1
//! at the length that it should never pass. The queues are the primary's uncommitted log, each store's
//! checkpoints and eviction, and each backup's [replay](replay_lag). A proportional controller takes
//! the worst of the primary's own pressure and the median backup's, and closes the gate for that
//! share of its ticks, evenly spread. A write that finds the gate closed waits for it to open.
//!
//! For example, clients offer twice what two backups of three can replay. Their lag grows until its
//! pressure is a half. The gate is then open for every other 10 ms, and the lag stays where it is.
//! With no pressure the gate never closes, so a load that the cluster can take pays nothing.
//!
//! A primary may take in 10 ms what a slow disk writes in a second, and then no share of ticks is small
//! enough. So under pressure an open tick also has a *quota* of bytes, which follows the [commit rate](commit_rate).
//!
//! The median ignores one backup of three that is slow, stopped or being rebuilt. One that is only a
//! little slower than the others is a [straggler], and gets a little help.
//!
//! The controller has no clock and does no I/O, so its tests run in simulated time.

mod commit_rate;
mod replay_lag;
mod straggler;
#[cfg(test)]
mod tests;

use std::time::Duration;

use abreast_log::Position;
use abreast_replication::{Name, Time};

use self::commit_rate::CommitRate;
use self::replay_lag::ReplayHistory;
use self::straggler::Allowance;

/// Replay's pressure rises between these lags, which leave room below the 2 s that are promised.
const EASY_LAG: Duration = Duration::from_millis(300);
const MAX_LAG: Duration = Duration::from_millis(800);

/// What the primary knows of a backup that is in touch, and has a store to replay into.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Backup {
    pub(crate) name: Name,
    pub(crate) readable: Position,
    /// Its lag by its own last word, unless it is still loading.
    pub(crate) lag: Option<Duration>,
    /// See [`Store::pressure`](abreast_store::Store::pressure).
    pub(crate) store_pressure: f64,
}

/// Why writes are held back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Cause {
    #[default]
    Log,
    OwnStore,
    Replay,
    BackupsStores,
}

impl Cause {
    pub(crate) fn advice(self) -> &'static str {
        match self {
            Self::Log => {
                "the log's disks or the network are not keeping up: check them, or write less"
            }
            Self::OwnStore => {
                "checkpoints are not keeping up: give the primary more memory or a faster disk"
            }
            Self::Replay => {
                "the backups' replay is behind: give them more replay threads, or check their links"
            }
            Self::BackupsStores => {
                "the backups' checkpoints are not keeping up: give them more memory or faster disks"
            }
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Pressure {
    /// From 0 to 1.
    level: f64,
    cause: Cause,
}

impl Pressure {
    /// 0 up to `easy`, and 1 from `limit` on.
    fn between(value: f64, easy: f64, limit: f64, cause: Cause) -> Self {
        Self { level: ((value - easy) / (limit - easy)).clamp(0.0, 1.0), cause }
    }

    fn of_lag(lag: Duration) -> Self {
        let [lag, easy, limit] = [lag, EASY_LAG, MAX_LAG].map(|time| time.as_secs_f64());
        Self::between(lag, easy, limit, Cause::Replay)
    }

    fn max(self, other: Self) -> Self {
        if other.level > self.level { other } else { self }
    }
}

/// The controller of one primary's epoch.
#[derive(Debug, Default)]
pub(crate) struct Admission {
    rate: CommitRate,
    history: ReplayHistory,
    /// As of the last review: the median backup's, and the worst among those that serve reads.
    majority: Pressure,
    straggler: Pressure,
    allowance: Allowance,
    /// What the last tick went by.
    pressure: Pressure,
    /// The part of a closed tick that is carried over, below 1.
    owed: f64,
    /// The bytes that this tick admits. There is no quota without pressure.
    quota: Option<f64>,
    /// The bytes sealed against it. Writers overshoot by up to a batch, which later ticks pay for.
    spent: f64,
}

impl Admission {
    /// Takes in the backups' reports, about as often as they come.
    pub(crate) fn review(&mut self, now: Time, committed: Position, backups: &[Backup]) {
        self.history.record(now, committed, backups);
        let lags: Vec<_> = backups.iter().map(|backup| self.history.lag_of(backup)).collect();
        let mut pressures = Vec::new();
        self.straggler = Pressure::default();
        for (backup, lag) in backups.iter().zip(&lags).filter(|(_, lag)| !lag.is_stopped()) {
            let mut pressure = Pressure::of_lag(lag.expected);
            // A backup that is catching up has its store at the limit, whatever is admitted.
            if lag.serves_reads() {
                let store = Pressure { level: backup.store_pressure, cause: Cause::BackupsStores };
                pressure = pressure.max(store);
                self.straggler = self.straggler.max(pressure);
            }
            pressures.push(pressure);
        }
        pressures.sort_by(|a, b| a.level.total_cmp(&b.level));
        let median = pressures.get(pressures.len().saturating_sub(1) / 2).copied();
        // Some backup must be close behind in any case, or a failover would take long. This begins
        // only where the median's pressure ends, since going by the present lag makes the rate swing.
        let least_lag = lags.iter().map(|lag| lag.present).min().unwrap_or_default();
        self.majority = median
            .unwrap_or_default()
            .max(Pressure::of_lag(least_lag.saturating_sub(MAX_LAG - EASY_LAG)));
    }

    pub(crate) fn note_seal(&mut self, bytes: usize) {
        self.spent += bytes as f64;
    }

    pub(crate) fn note_commit(&mut self, bytes: usize) {
        self.rate.note_commit(bytes);
    }

    /// Opens or closes the gate until the next [tick](abreast_replication::Timing::TICK).
    /// `queued_bytes` of log are waiting for their commit.
    pub(crate) fn tick(&mut self, now: Time, queued_bytes: usize, store_pressure: f64) {
        let window = self.rate.window_bytes();
        let needed = Pressure::between(queued_bytes as f64, window * 2.0 / 3.0, window, Cause::Log)
            .max(Pressure { level: store_pressure, cause: Cause::OwnStore })
            .max(self.majority);
        let level = self.straggler.level.min(self.allowance.tick(now, needed.level));
        self.pressure = needed.max(Pressure { level, ..self.straggler });
        // What is given up for a straggler must not lower the rate, or its share would compound.
        self.rate.tick(level > needed.level);
        self.owed += self.pressure.level;
        let is_closed = self.owed >= 1.0;
        self.owed -= f64::from(is_closed);
        self.spent = self.quota.map_or(0.0, |quota| (self.spent - quota).clamp(0.0, window));
        let quota = if is_closed { 0.0 } else { self.rate.quota_bytes(self.pressure.level) };
        self.quota = (self.pressure.level > 0.0).then_some(quota);
    }

    /// How many more bytes of log to admit in this tick. With none, the gate is closed.
    pub(crate) fn room(&self, queued_bytes: usize) -> u64 {
        let in_window = self.rate.window_bytes() - queued_bytes as f64;
        self.quota.map_or(in_window, |quota| in_window.min(quota - self.spent)).max(0.0) as u64
    }

    /// Why some writes are held back at present, if they are.
    pub(crate) fn cause(&self) -> Option<Cause> {
        (self.pressure.level > 0.0).then_some(self.pressure.cause)
    }
}
