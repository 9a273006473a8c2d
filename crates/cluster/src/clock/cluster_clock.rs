//! The cluster clock of a running node: [`Agreement`] on the real clocks, shared between threads.

use std::collections::HashMap;
use std::sync::atomic::{AtomicI64, AtomicU8, Ordering};
use std::time::{Duration, SystemTime};

use abreast_log::Mark;
use abreast_replication::Name;
use abreast_view::ClockAccuracy;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::agreement::{
    Agreement, LocalClocks, LogState, MAX_SKEW, MAX_STRIDE, MILLISECOND, Micros, Reading,
};
use super::pauses::{Clocks, PauseWatch};
use super::witnesses::Stamp;

const NO_ALLOWANCE: Micros = Micros::MIN;

/// The time that keys expire by. No single node's wall clock can move it or stop it.
#[derive(Debug)]
pub struct ClusterClock {
    /// No other lock is taken while this is held.
    agreement: Mutex<Agreement>,
    /// The time less the monotonic clock, as of the last update. Requests read only the atomics.
    origin: AtomicI64,
    /// The log's time stops here unless there is another update. See [`Agreement::limit`].
    limit: AtomicI64,
    /// See [`Agreement::excused_limit`].
    excused_limit: AtomicI64,
    /// [`Agreement::count_from`] less the monotonic clock, or [`NO_ALLOWANCE`].
    count_origin: AtomicI64,
    /// A [`ClockAccuracy`].
    accuracy: AtomicU8,
    /// The latest that the true time can be before the next update.
    latest: AtomicI64,
    /// See [`Agreement::copy_delay`].
    copy_delay: AtomicI64,
    pauses: PauseWatch,
    /// See [`Agreement::checked_until`].
    checked_until: AtomicI64,
    /// When the latest request came that has waited for a check. It only rises.
    wanted: AtomicI64,
    /// The last question that each peer has answered.
    answered: Mutex<HashMap<Name, Moment>>,
    on_wanted: Notify,
    on_heard: Notify,
}

/// A reading of this node's monotonic clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moment(Micros);

impl Moment {
    /// The present one.
    #[inline]
    pub fn now() -> Self {
        Self(monotonic())
    }

    /// How long ago it was.
    pub fn elapsed(self) -> Duration {
        Duration::from_micros(monotonic().abs_diff(self.0))
    }
}

/// How far the cluster clock can be trusted, at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClockTrust {
    accuracy: ClockAccuracy,
    /// A deadline up to this may have passed though the clock has not reached it. It is 0 unless
    /// the accuracy is unknown, or the clock is held.
    doubtful_until_ms: u64,
    count_from_ms: u64,
    is_held: bool,
    delay_ms: u64,
    /// No peer has checked the clock since the request came, so it may have missed a pause.
    is_unchecked: bool,
}

impl ClockTrust {
    /// For tests: the trust in a clock that may be behind, as far as `doubtful_until_ms`.
    pub fn doubtful_until(doubtful_until_ms: u64) -> Self {
        Self { accuracy: ClockAccuracy::Unknown, doubtful_until_ms, ..Self::default() }
    }

    /// For tests: the trust in a clock that a slow link holds back from `time_ms`.
    pub fn held_back_from(time_ms: u64) -> Self {
        Self { accuracy: ClockAccuracy::TimeOfDay, ..Self::default() }.before(time_ms)
    }

    fn before(self, time_ms: u64) -> Self {
        let doubtful_until_ms = self.doubtful_until_ms.max(time_ms);
        let count_from_ms = self.count_from_ms.max(time_ms);
        Self { doubtful_until_ms, count_from_ms, is_held: true, ..self }
    }

    /// Times to live must count from no earlier than this, which the clock may not have reached.
    #[inline]
    pub fn count_from_ms(self) -> u64 {
        self.count_from_ms
    }

    /// How far a backup's clock may be behind the primary's, for the delay of their link.
    #[inline]
    pub fn delay_ms(self) -> u64 {
        self.delay_ms
    }

    /// Whether the clock only waits for a peer to bear it out, so that it is worth asking again soon.
    pub fn is_held(self) -> bool {
        self.is_held
    }

    /// Whether a command that `required` this has to wait for [`ClusterClock::check`].
    #[inline]
    pub fn needs_check(self, required: ClockAccuracy) -> bool {
        self.is_unchecked && required >= ClockAccuracy::Durations
    }

    /// Whether a command's result can stand, given the accuracy that it `required`, and the earliest
    /// deadline that it took to lie in the future.
    #[inline]
    pub fn permits(self, required: ClockAccuracy, valid_before_ms: Option<u64>) -> bool {
        required <= self.accuracy
            && valid_before_ms.is_none_or(|deadline| deadline > self.doubtful_until_ms)
    }
}

impl ClusterClock {
    /// For a node whose log ends at `end`.
    pub(crate) fn new(end: Mark) -> Self {
        let agreement = Agreement::new(local_clocks(), log_state(end, false)).into();
        let (origin, limit, excused_limit, accuracy, latest, copy_delay) = Default::default();
        let clock = Self {
            agreement,
            origin,
            limit,
            excused_limit,
            count_origin: NO_ALLOWANCE.into(),
            accuracy,
            latest,
            copy_delay,
            pauses: PauseWatch::new(),
            checked_until: Micros::MIN.into(),
            wanted: Micros::MIN.into(),
            answered: Mutex::default(),
            on_wanted: Notify::new(),
            on_heard: Notify::new(),
        };
        clock.change(Agreement::update);
        clock
    }

    /// What the log's time should be now, in milliseconds.
    #[inline]
    pub fn now_ms(&self) -> u64 {
        (self.estimate().min(self.limit.load(Ordering::Acquire)).max(0) / MILLISECOND) as u64
    }

    /// The same, whether or not a peer has borne it out. It is for backups, which log nothing by it.
    #[inline]
    pub(crate) fn estimate_ms(&self) -> u64 {
        (self.estimate().min(self.latest.load(Ordering::Acquire)).max(0) / MILLISECOND) as u64
    }

    #[inline]
    fn estimate(&self) -> Micros {
        monotonic() + self.origin.load(Ordering::Acquire)
    }

    /// [`Self::trust`], for a request that had come by `arrival`.
    #[inline]
    pub(crate) fn trust_since(&self, arrival: Moment) -> ClockTrust {
        let is_unchecked = !self.is_checked_since(arrival);
        ClockTrust { is_unchecked, ..self.trust() }
    }

    /// Whether peers have shown that the clock missed no pause before `arrival`, or it has caught up.
    #[inline]
    pub fn is_checked_since(&self, arrival: Moment) -> bool {
        arrival.0 < self.checked_until.load(Ordering::Acquire)
    }

    /// Has the peers asked, and waits until that is so. If none answers, it waits for ever.
    pub async fn check(&self, arrival: Moment) {
        if self.wanted.fetch_max(arrival.0, Ordering::AcqRel) < arrival.0 {
            self.on_wanted.notify_waiters();
        }
        wait_until(&self.on_heard, || self.is_checked_since(arrival)).await;
    }

    /// Waits until `peer` should get another question after the one that was `asked`. It has one at a
    /// time, so that a slow link is not flooded. Heartbeats stand in for any that is lost.
    pub(crate) async fn question_due(&self, peer: Name, asked: Moment) {
        wait_until(&self.on_wanted, || self.wanted.load(Ordering::Acquire) >= asked.0).await;
        let has_answered = || {
            let answered = self.answered.lock().get(&peer).copied();
            answered == Some(asked) || self.agreement.lock().answered(peer) >= asked.0
        };
        wait_until(&self.on_heard, has_answered).await;
    }

    /// What [`Self::now_ms`] is good for. That holds for times that are read afterwards, so ask this
    /// first. While it stands at its limit it may lag, and a deadline set by it would end early.
    #[inline]
    fn trust(&self) -> ClockTrust {
        let (limit, estimate) = (self.limit.load(Ordering::Acquire), self.estimate());
        if estimate <= limit {
            return self.trust_in_estimate();
        }
        if estimate <= self.excused_limit.load(Ordering::Acquire) {
            return self.trust_in_estimate().before((estimate / MILLISECOND) as u64);
        }
        let latest = estimate.max(self.latest.load(Ordering::Acquire));
        ClockTrust { is_held: true, ..ClockTrust::doubtful_until((latest / MILLISECOND) as u64) }
    }

    #[inline]
    pub(crate) fn trust_in_estimate(&self) -> ClockTrust {
        use ClockAccuracy::{Durations, Lagging, TimeOfDay, Unknown};
        let accuracy = [Unknown, Lagging, Durations, TimeOfDay]
            [usize::from(self.accuracy.load(Ordering::Acquire))];
        let latest = if accuracy == Unknown { self.latest.load(Ordering::Acquire) } else { 0 };
        let [doubtful_until_ms, delay_ms] =
            [latest, self.copy_delay.load(Ordering::Acquire)].map(|it| (it / MILLISECOND) as u64);
        let count_from_ms = match self.count_origin.load(Ordering::Acquire) {
            NO_ALLOWANCE => 0,
            origin => ((monotonic() + origin) / MILLISECOND) as u64,
        };
        ClockTrust { accuracy, doubtful_until_ms, count_from_ms, delay_ms, ..Default::default() }
    }

    /// The time since 1970: by this clock or, until a peer has been heard, by the wall clock.
    pub fn time_of_day(&self) -> Duration {
        let time = self.reading().time_of_day().unwrap_or_else(|| local_clocks().wall);
        Duration::from_micros(time.max(0) as u64)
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

    fn reading(&self) -> Reading {
        self.change(|agreement, local| {
            agreement.update(local);
            agreement.reading()
        })
    }

    /// What goes with a message `to` a peer.
    pub(crate) fn tell(&self, to: Name) -> (Reading, Stamp) {
        self.change(|agreement, local| {
            agreement.update(local);
            (agreement.reading(), agreement.stamp(to))
        })
    }

    pub(crate) fn hear(&self, from: Name, (reading, stamp): (Reading, Stamp)) {
        self.change(|agreement, local| agreement.hear_stamped(local, from, reading, stamp));
        self.on_heard.notify_waiters();
    }

    /// See [`Agreement::glance`].
    pub(crate) fn glance(&self, to: Name) -> (Reading, Stamp) {
        let agreement = self.agreement.lock();
        agreement.glance(local_clocks(), to)
    }

    /// See [`Agreement::hear_answer`].
    pub(crate) fn hear_answer(&self, from: Name, asked: Moment, reading: Reading) {
        self.answered.lock().insert(from, asked);
        // A later one is of the clock before a reboot.
        if asked <= Moment::now() {
            let mut agreement = self.agreement.lock();
            agreement.hear_answer(asked.0, reading);
            self.checked_until.store(agreement.checked_until(), Ordering::Release);
        }
        self.on_heard.notify_waiters();
    }

    /// Call it at every tick, and when the node's role or the log's clock offset changes.
    pub(crate) fn note_log(&self, end: Mark, is_primary: bool) {
        self.change(|agreement, local| agreement.note_log(local, log_state(end, is_primary)));
    }

    /// How many milliseconds the wall clock of `peer`, or else of this node, is ahead of this clock.
    pub(crate) fn skew_ms(&self, peer: Option<Name>) -> Option<i64> {
        let agreement = self.agreement.lock();
        let reading = peer.map_or(Some(agreement.reading()), |peer| agreement.reading_of(peer));
        Some(reading?.skew()? / MILLISECOND)
    }

    /// How many milliseconds this clock is ahead of most wall clocks, unless that is only a little.
    pub(crate) fn excess_ms(&self) -> Option<u64> {
        self.agreement.lock().excess().map(|excess| (excess / MILLISECOND) as u64)
    }

    /// The clocks are read under the lock, so that the agreement gets their readings in order.
    fn change<T>(&self, change: impl FnOnce(&mut Agreement, LocalClocks) -> T) -> T {
        let mut agreement = self.agreement.lock();
        let local = local_clocks();
        let outcome = change(&mut agreement, local);
        self.origin.store(agreement.time() - local.monotonic, Ordering::Release);
        self.limit.store(agreement.limit(), Ordering::Release);
        self.excused_limit.store(agreement.excused_limit(), Ordering::Release);
        let count_origin = agreement.count_from().map_or(NO_ALLOWANCE, |it| it - local.monotonic);
        self.count_origin.store(count_origin, Ordering::Release);
        self.latest.store(agreement.latest().saturating_add(MAX_STRIDE), Ordering::Release);
        self.copy_delay.store(agreement.copy_delay(), Ordering::Release);
        self.accuracy.store(agreement.accuracy() as u8, Ordering::Release);
        // This comes last, so that whoever sees it sees the step that it rests on.
        self.checked_until.store(agreement.checked_until(), Ordering::Release);
        outcome
    }
}

async fn wait_until(news: &Notify, is_so: impl Fn() -> bool) {
    loop {
        let next = news.notified();
        if is_so() {
            return;
        }
        next.await;
    }
}

/// What to tell an operator, given each member's skew in milliseconds.
pub(crate) fn troubles(skews: &[(&str, i64)]) -> Vec<String> {
    let max_ms = MAX_SKEW / MILLISECOND;
    let behind = skews.iter().filter(|(_, skew)| *skew < -max_ms).count();
    let lead = (behind >= 2 && behind > skews.len() / 2).then(|| {
        "the cluster's clock is ahead of most nodes' clocks, so deadlines given as times of day \
         are refused: if the nodes' clocks are right, run `abreast reset-clock`"
            .to_owned()
    });
    let skewed = skews.iter().filter(|(_, skew)| skew.abs() > max_ms).map(|(name, skew)| {
        let (seconds, side) = (skew.abs() / 1000, if *skew > 0 { "ahead of" } else { "behind" });
        format!("the clock of {name} is {seconds} s {side} the cluster's: check every node's clock")
    });
    lead.into_iter().chain(skewed).collect()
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

/// The wall clock is read first, so that a pause between the two makes it seem behind, not ahead.
fn local_clocks() -> LocalClocks {
    LocalClocks { wall: wall(), monotonic: monotonic() }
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
