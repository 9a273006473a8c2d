//! The cluster clock of a running node: [`Agreement`] on the real clocks, shared between threads.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, SystemTime};

use abreast_log::Mark;
use abreast_replication::Name;
use crossbeam_utils::atomic::AtomicCell;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::agreement::{Agreement, LocalClocks, LogState};
use super::estimate::{ClockTrust, Estimate};
use super::pauses::{Clocks, PauseWatch};
use super::peer::MAX_ROUND_TRIP;
use super::{MAX_LEAD, MAX_SKEW, MILLISECOND, Micros, Stamp, to_ms};

/// The time that keys expire by. No single node's clocks can move it ahead.
#[derive(Debug)]
pub struct ClusterClock {
    /// No other lock is taken while this is held.
    agreement: Mutex<Agreement>,
    /// A copy of the agreement's, behind a sequence lock: requests read it, and write nothing.
    estimate: AtomicCell<Estimate>,
    /// The last time at which an earlier estimate held the log's time back. It goes with `agreement`.
    held_until: AtomicI64,
    pauses: PauseWatch,
    /// When the latest request came that has waited for a check. It only rises.
    wanted: AtomicI64,
    on_heard: Notify,
}

/// A reading of this node's monotonic clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(Micros);

impl Moment {
    /// The present one.
    #[inline]
    pub fn now() -> Self {
        Self(monotonic())
    }

    /// The end of its microsecond, as a reading of [`super::now`].
    #[inline]
    pub(crate) fn end(self) -> Duration {
        Duration::from_micros(self.0 as u64 + 1)
    }

    /// How long ago it was.
    pub fn elapsed(self) -> Duration {
        Duration::from_micros(monotonic().abs_diff(self.0))
    }
}

/// While this exists, the log's time [stands still](ClusterClock::stop_log).
#[derive(Debug)]
pub struct LogStop<'a> {
    clock: &'a ClusterClock,
    stopped_at: Micros,
    /// A time that has come, and that [`ClusterClock::now_ms`] has not passed.
    pub time_ms: u64,
}

impl Drop for LogStop<'_> {
    fn drop(&mut self) {
        self.clock.change(|agreement, _| agreement.resume_log(self.stopped_at));
    }
}

impl ClusterClock {
    /// For a node whose log ends at `end`.
    pub(crate) fn new(end: Mark) -> Self {
        let agreement = Agreement::new(rand::random(), local_clocks(), log_state(end, false));
        Self {
            estimate: agreement.estimate().into(),
            agreement: agreement.into(),
            held_until: 0.into(),
            pauses: PauseWatch::new(),
            wanted: Micros::MIN.into(),
            on_heard: Notify::new(),
        }
    }

    /// What the log's time should be now, in milliseconds.
    #[inline]
    pub fn now_ms(&self) -> u64 {
        let now = monotonic();
        to_ms(self.estimate.load().log_time(now))
    }

    /// Stops [`Self::now_ms`], as a slow link would. Writes go on, and so does the time of day. But
    /// no key expires, so a request that meets one which is due has to wait.
    pub fn stop_log(&self) -> LogStop<'_> {
        let mut stopped_at = 0;
        self.change(|agreement, local| stopped_at = agreement.stop_log(local.monotonic));
        // Others may have read a later time before they could see the stop.
        let time_ms = to_ms(self.estimate.load().confirmed(monotonic()).max(stopped_at));
        LogStop { clock: self, stopped_at, time_ms }
    }

    /// Whether it [is stopped](Self::stop_log).
    pub fn is_log_stopped(&self) -> bool {
        self.estimate.load().stopped_at.is_some()
    }

    /// As [`Self::now_ms`], even if no peer has confirmed it. It is for backups, which log nothing
    /// by it.
    #[inline]
    pub(crate) fn estimate_ms(&self) -> u64 {
        to_ms(self.estimate.load().best(monotonic()))
    }

    /// The earliest and the latest time that a batch can truly have if it is closed now. The earliest is the
    /// last at which [`Self::now_ms`] was behind [`Self::estimate_ms`], and the latest is the present.
    /// With them comes what the log's time would be, if it were not stopped.
    pub(crate) fn true_times_ms(&self) -> (RangeInclusive<u64>, u64) {
        let agreement = self.agreement.lock();
        let (estimate, now) = (agreement.estimate(), monotonic());
        self.note_hold(estimate, now);
        let present = estimate.best(now);
        // The clock may have been corrected since.
        let earliest = self.held_until.load(Ordering::Relaxed).min(present);
        (to_ms(earliest)..=to_ms(present), to_ms(estimate.confirmed(now)))
    }

    fn note_hold(&self, estimate: Estimate, now: Micros) {
        if estimate.log_time(now) < estimate.best(now) {
            self.held_until.store(estimate.best(now), Ordering::Relaxed);
        }
    }

    /// The time since 1970.
    pub fn time_of_day(&self) -> Duration {
        self.estimate.load().time_of_day(monotonic())
    }

    /// The same, unless it is more than 2 s past all that peers have borne out.
    pub fn confirmed_time_of_day(&self) -> Option<Duration> {
        let (estimate, now) = (self.estimate.load(), monotonic());
        (estimate.best(now) <= estimate.limit - MAX_LEAD + MAX_SKEW)
            .then(|| estimate.time_of_day(now))
    }

    /// What the clock is good for, to a request that had come by `arrival`.
    #[inline]
    pub(crate) fn trust(&self, arrival: Moment, is_primary: bool) -> ClockTrust {
        self.estimate.load().trust(monotonic(), arrival.0, is_primary)
    }

    /// Whether a peer has sent a reading of its clock that it took after `arrival`.
    #[inline]
    pub fn is_checked_since(&self, arrival: Moment) -> bool {
        arrival.0 < self.estimate.load().check.asked_at
    }

    /// Waits until that is so.
    pub(crate) async fn checked_since(&self, arrival: Moment) {
        loop {
            let next = self.on_heard.notified();
            if self.is_checked_since(arrival) {
                return;
            }
            next.await;
        }
    }

    /// Whether [`Self::excess_ms`] may still go by what a peer's clock read before `arrival`.
    pub(crate) fn has_readings_before(&self, arrival: Moment) -> bool {
        monotonic().abs_diff(arrival.0) < MAX_ROUND_TRIP as u64
            && !self.agreement.lock().have_all_answered(arrival.0)
    }

    /// Notes that a request which had come by `arrival` waits for a check, and says whether it is the latest.
    pub(crate) fn want_check(&self, arrival: Moment) -> bool {
        self.wanted.fetch_max(arrival.0, Ordering::SeqCst) < arrival.0
    }

    /// Whether `peer` should get another question after the one that was `asked`. It has one at a
    /// time, so that a slow link is not flooded. Heartbeats stand in for any that is lost.
    pub(crate) fn is_question_due(&self, peer: Name, asked: Moment) -> bool {
        self.wanted.load(Ordering::SeqCst) >= asked.0
            && self.agreement.lock().has_answered(peer, asked.0)
    }

    /// Whether the machine may have been paused since the last [`Self::watch_for_pauses`].
    #[inline]
    pub(crate) fn may_have_paused(&self) -> bool {
        self.pauses.is_pending(&Machine)
    }

    /// Calls `void` if the machine may have been paused. Call it often, under the driver's lock.
    pub(crate) fn watch_for_pauses(&self, void: impl FnOnce()) {
        self.pauses.update(&Machine, void);
    }

    /// What goes with a message `to` a peer.
    pub(crate) fn stamp(&self, to: Name) -> Stamp {
        let agreement = self.agreement.lock();
        agreement.stamp(local_clocks(), to)
    }

    pub(crate) fn hear(&self, from: Name, stamp: Stamp) {
        self.change(|agreement, local| agreement.hear(local, from, stamp));
        self.on_heard.notify_waiters();
    }

    /// Says which members' clocks have no vote.
    pub(crate) fn set_readers(&self, readers: Vec<Name>) {
        self.agreement.lock().readers = readers;
    }

    /// Call it at every tick, and when the log's clock offset changes.
    pub(crate) fn note_log(&self, end: Mark, is_primary: bool) {
        self.change(|agreement, local| agreement.note_log(local, log_state(end, is_primary)));
    }

    /// How many milliseconds the wall clock of `peer`, or else of this node, is ahead of this clock.
    pub(crate) fn skew_ms(&self, peer: Option<Name>) -> Option<i64> {
        Some(self.agreement.lock().skew(peer)? / MILLISECOND)
    }

    /// How many milliseconds this clock is ahead of most wall clocks, unless that is only a little.
    pub(crate) fn excess_ms(&self) -> Option<u64> {
        self.estimate.load().excess.map(to_ms)
    }

    /// The clocks are read under the lock, so that the agreement gets their readings in order.
    fn change(&self, change: impl FnOnce(&mut Agreement, LocalClocks)) {
        let mut agreement = self.agreement.lock();
        change(&mut agreement, local_clocks());
        self.note_hold(self.estimate.swap(agreement.estimate()), monotonic());
    }
}

fn log_state(end: Mark, is_primary: bool) -> LogState {
    let [time, offset] = [end.time_ms, end.clock_offset_ms].map(|ms| ms as Micros * MILLISECOND);
    LogState { time, offset, is_primary }
}

#[inline]
fn monotonic() -> Micros {
    super::now().as_micros() as Micros
}

#[inline]
fn wall() -> Micros {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as Micros
}

/// It reads them again if the thread was stopped in between, since that would look like a step.
fn local_clocks() -> LocalClocks {
    loop {
        let (before, wall, after) = (monotonic(), wall(), monotonic());
        if after - before < MILLISECOND {
            return LocalClocks { monotonic: after, wall };
        }
    }
}

struct Machine;

impl Clocks for Machine {
    #[inline]
    fn monotonic(&self) -> Micros {
        monotonic()
    }

    #[inline]
    fn wall(&self) -> Micros {
        wall()
    }
}
