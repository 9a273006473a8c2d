//! What a node knows of the time, in a form that requests can read without a lock.

use std::time::Duration;

use abreast_view::ClockUse;

use super::peer::at_least;
use super::{DRIFT_DIVISOR, JITTER, MAX_SKEW, Micros, TOLERANCE, UNBOUNDED, to_ms};

/// A peer's steady clock, read after a known moment.
#[derive(Clone, Copy, Debug)]
pub(super) struct Check {
    /// It serves requests that came before this, by the monotonic clock.
    pub(super) asked_at: Micros,
    pub(super) reading: Micros,
    /// How far it surely was from this node's steady clock.
    pub(super) gap: Micros,
}

impl Check {
    pub(super) const NONE: Self = Self { asked_at: Micros::MIN, reading: 0, gap: UNBOUNDED };
}

/// What the monotonic clock has counted in steps of over [`TOLERANCE`] between updates. The node may
/// have stalled, or the clock may have jumped. Peers' readings run on by that clock too, so only a
/// check that is asked for afterwards can tell.
#[derive(Clone, Copy, Debug)]
pub(super) struct Leaps {
    length: Micros,
    /// The part of that which the wall clock has not counted, and so was no stall.
    denied: Micros,
    /// When the last one ended, by the monotonic clock.
    ended_at: Micros,
    updated_at: Micros,
}

impl Leaps {
    /// Those that `check` has not ruled on, by `now`.
    #[inline]
    fn until(mut self, now: Micros, check: Check) -> Self {
        if check.asked_at >= self.ended_at || now < self.ended_at {
            (self.length, self.denied) = (0, 0);
        }
        if now - self.updated_at > TOLERANCE {
            (self.length, self.ended_at) = (self.length + now - self.updated_at, now);
        }
        self
    }

    /// For an update at `now`. Since the last, the wall clock has counted `by_wall`.
    pub(super) fn update(&mut self, now: Micros, by_wall: Micros, check: Check) {
        let step = now - self.updated_at;
        *self = Self { updated_at: now, ..self.until(now, check) };
        if step > TOLERANCE {
            self.denied += step - by_wall.clamp(0, step);
        }
    }
}

/// The shortest time to live that may last longer by `error`, which may be the tolerance and 5%.
#[inline]
fn shortest_ttl_ms(error: Micros) -> u64 {
    to_ms((error - TOLERANCE).saturating_mul(DRIFT_DIVISOR + 1))
}

/// The outcome of the last update. Its methods take `now` by the monotonic clock, and run on from it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Estimate {
    /// The steady clock less the monotonic clock.
    pub(super) origin: Micros,
    /// The log's time stops here until there is another update.
    pub(super) limit: Micros,
    /// It also stops here, [for a script](super::ClusterClock::stop_log).
    pub(super) stopped_at: Option<Micros>,
    /// What it may have reached already. It stands still there if the steady clock is put back.
    pub(super) logged: Micros,
    /// The log's time less the time since 1970.
    pub(super) offset: Micros,
    /// How far the steady clock is ahead of the peers', if they do not bear it out. Usually 0.
    pub(super) lead: Micros,
    /// How far it [may be](super::hidden_lead).
    pub(super) hidden_lead: Micros,
    /// How much later than [`Self::best`] the true time can be.
    pub(super) doubt: Micros,
    /// How far the log's time is ahead of most wall clocks, if that is over [`MAX_SKEW`].
    pub(super) excess: Option<Micros>,
    pub(super) check: Check,
    pub(super) leaps: Leaps,
    /// While clocks disagree: when requests stop waiting for that to end, by the monotonic clock.
    pub(super) refuses_from: Option<Micros>,
}

impl Estimate {
    /// For a node that has heard nobody, and whose log has reached `time`.
    pub(super) fn alone(now: Micros, time: Micros, offset: Micros) -> Self {
        Self {
            origin: 0,
            limit: time,
            stopped_at: None,
            logged: time,
            offset,
            lead: 0,
            hidden_lead: UNBOUNDED,
            doubt: UNBOUNDED,
            excess: None,
            check: Check::NONE,
            leaps: Leaps { length: 0, denied: 0, ended_at: now, updated_at: now },
            refuses_from: None,
        }
    }

    /// The time that a primary may log.
    #[inline]
    pub(super) fn log_time(&self, now: Micros) -> Micros {
        self.confirmed(now).min(self.stopped_at.unwrap_or(UNBOUNDED))
    }

    /// The same, if no script had stopped it.
    #[inline]
    pub(super) fn confirmed(&self, now: Micros) -> Micros {
        (now + self.origin).min(self.limit)
    }

    /// The steady clock or, of two that disagree, the earlier. It does not wait for messages.
    #[inline]
    pub(super) fn best(&self, now: Micros) -> Micros {
        now + self.origin - self.lead
    }

    /// [`Self::best`], since 1970.
    pub(super) fn time_of_day(&self, now: Micros) -> Duration {
        Duration::from_micros((self.best(now) - self.offset).max(0) as u64)
    }

    /// For a request that had come by `arrival`. A primary goes by [`Self::log_time`], and a backup
    /// by [`Self::best`].
    #[inline]
    pub(super) fn trust(&self, now: Micros, arrival: Micros, is_primary: bool) -> ClockTrust {
        let (steady, Check { asked_at, reading, gap }) = (now + self.origin, self.check);
        let time = if is_primary { self.log_time(now) } else { self.best(now) };
        let latest = self.best(now) + self.doubt;
        let knows_time = self.doubt <= MAX_SKEW;
        let leaps = self.leaps.until(now, self.check);
        let shortest_sure_ttl_ms = shortest_ttl_ms(leaps.denied.max(self.logged - steady));
        // Rule 3 takes any reading since the request came, so what may be an error can be left out.
        let waited = (now - arrival).max(0);
        let waited = waited.min(leaps.length) + at_least((waited - leaps.length).max(0));
        let without = |error: Micros| steady - error.min(waited);
        let hidden = (self.hidden_lead - (gap + JITTER).max(TOLERANCE)).max(0);
        let own = without(leaps.length.max(hidden));
        // Times to live count from the later clock and end by the earlier, so they last longer by the gap.
        let gain = if knows_time { gap } else { self.doubt };
        let (count_from, shortest_ttl_ms) = match gap <= MAX_SKEW {
            true => (own.max(reading - JITTER), shortest_ttl_ms(gain)),
            false => (0, u64::MAX),
        };
        let awaited = without(hidden).min(latest);
        ClockTrust {
            knows_time,
            knows_time_of_day: self.excess.is_none(),
            is_long_stopped: self.stopped_at.is_some() && latest - time > MAX_SKEW,
            is_checked: arrival < asked_at && asked_at <= now,
            is_patient: self.refuses_from.is_none_or(|moment| now < moment),
            shortest_ttl_ms,
            shortest_sure_ttl_ms,
            doubtful_until_ms: if knows_time { 0 } else { to_ms(latest) },
            awaited_ms: if is_primary && awaited > time { to_ms(awaited) } else { 0 },
            count_from_ms: to_ms(count_from),
            delay_ms: if knows_time { to_ms(latest - time) } else { 0 },
        }
    }
}

/// Why a request's result cannot stand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClockDoubt {
    /// It sets a time to live, and has to wait for [`Node::check_clock`](crate::Node::check_clock).
    Unchecked,
    /// The next messages from peers may end the doubt, so it is worth running again soon.
    Brief,
    /// The nodes' clocks disagree.
    Lasting,
}

/// How far the cluster clock can be trusted, for one request. By default nothing is known.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClockTrust {
    /// The log's time is known to within [`MAX_SKEW`].
    knows_time: bool,
    /// It is not far ahead of the wall clocks.
    knows_time_of_day: bool,
    /// A script has kept it more than [`MAX_SKEW`] behind.
    is_long_stopped: bool,
    /// A peer's clock has been read since the request came.
    is_checked: bool,
    /// No disagreement has lasted for long.
    is_patient: bool,
    shortest_ttl_ms: u64,
    /// A shorter one has to wait until a [jump](Leaps::denied) has been checked, and the clock has caught up with the log.
    shortest_sure_ttl_ms: u64,
    /// While the time is not known: a deadline up to this may have passed.
    doubtful_until_ms: u64,
    /// A deadline up to this has passed by the primary's clock, but no peer has borne that out yet.
    awaited_ms: u64,
    count_from_ms: u64,
    delay_ms: u64,
}

impl ClockTrust {
    /// For tests: the trust in a clock that may be behind, as far as `doubtful_until_ms`.
    pub fn doubtful_until(doubtful_until_ms: u64) -> Self {
        Self { doubtful_until_ms, ..Self::default() }
    }

    /// For tests: the trust in a clock that a slow link holds back from `time_ms`.
    pub fn held_back_from(time_ms: u64) -> Self {
        Self {
            knows_time: true,
            knows_time_of_day: true,
            is_checked: true,
            awaited_ms: time_ms,
            count_from_ms: time_ms,
            ..Self::default()
        }
    }

    /// Times to live must count from no earlier than this, which the log may not have reached.
    #[inline]
    pub fn count_from_ms(self) -> u64 {
        self.count_from_ms
    }

    /// Whether the [delay](Self::delay_ms) is over 2 s because a script has stopped the log.
    pub fn is_long_stopped(self) -> bool {
        self.is_long_stopped
    }

    /// How much later the true time can be than the time that requests run at.
    #[inline]
    pub fn delay_ms(self) -> u64 {
        self.delay_ms
    }

    /// Whether a request's result can stand, given how it `used` the clock, and the earliest
    /// deadline that it took to lie in the future.
    #[inline]
    pub fn admit(self, used: ClockUse, valid_before_ms: Option<u64>) -> Result<(), ClockDoubt> {
        let disagreement = if self.is_patient { ClockDoubt::Brief } else { ClockDoubt::Lasting };
        let relies_on = |time_ms| valid_before_ms.is_some_and(|deadline| deadline <= time_ms);
        let is_too_short = used.shortest_ttl_ms.is_some_and(|ms| ms.get() < self.shortest_ttl_ms);
        let needs_time = used.reads_time || used.sets_time_of_day || is_too_short;
        if !self.knows_time && (needs_time || relies_on(self.doubtful_until_ms)) {
            return Err(disagreement);
        }
        if used.sets_time_of_day && !self.knows_time_of_day {
            return Err(ClockDoubt::Lasting);
        }
        match used.shortest_ttl_ms {
            Some(_) if !self.is_checked => Err(ClockDoubt::Unchecked),
            Some(_) if is_too_short => Err(disagreement),
            Some(ttl_ms) if ttl_ms.get() < self.shortest_sure_ttl_ms => Err(ClockDoubt::Brief),
            _ if relies_on(self.awaited_ms) => Err(ClockDoubt::Brief),
            _ if used.reads_time && self.is_long_stopped => Err(ClockDoubt::Brief),
            _ => Ok(()),
        }
    }
}
