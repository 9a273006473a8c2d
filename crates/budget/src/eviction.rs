//! Client eviction, like that of Redis's `maxmemory-clients`: who gives way when others wait.
//!
//! Only memory that a client *keeps* is held against it: what the node cannot free until the client
//! acts, such as half a request, a queued block or unread replies. A request that is running, or
//! is waiting for the node, will free its memory in any case.
//!
//! A client is *in the way* if it has the turn at the reserve, or holds some of that while whoever has
//! the turn finds no room. It is then *overdue* after ten seconds, or if it has stalled for three. Any
//! other holder stops nobody, since the queue moves without it, so it is overdue only if it has
//! stalled for ten with more than its share, and the queue stands still all the same: the kernel's
//! buffers can hide a slow reader's progress for that long. After thirty it is overdue in any case,
//! since others would not have to queue without it. While any client has waited for a second, the
//! overdue are evicted one at a time, the largest first. Each client judges itself, so no thread
//! touches another's connection.
//!
//! A client that the node has kept waiting may take as long again to resume: if the kernel dropped
//! its packets meanwhile, TCP has backed off for that long. So that time is *excused*, and is not
//! counted while it is in nobody's way. And one that stalls with the turn, but keeps little or is
//! excused, at first only *loses the turn*, since that may be all that the others need.
//!
//! A deep pipeline can use its turn for any length of time without ever keeping the node waiting.
//! So a turn also ends in eviction if it has held up others for twenty seconds.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use crate::{Account, Budget, FREE_BYTES};

/// How long a client waits for memory before another is evicted.
const PATIENCE: Duration = Duration::from_secs(1);
/// How long a client may stall in others' way. An application with hundreds of busy connections
/// leaves each alone for over a second. Soon after an eviction it gets only [`PATIENCE`], since the
/// queue may be full of its like.
const LONGEST_STALL: Duration = Duration::from_secs(3);
/// How long a holder may be in the way if it is not stalled, or stall if it is not in the way.
const LONGEST_TURN: Duration = Duration::from_secs(10);
/// How long a holder may stall while the queue moves.
const LONGEST_IDLENESS: Duration = Duration::from_secs(30);
/// How long any turn may hold up others. They would be refused soon after.
const LONGEST_HOLDUP: Duration = Duration::from_secs(20);
/// A holder keeps little if the reserve has room for this many like it.
const LITTLE_SHARE: usize = 16;
/// TCP backs off for no longer.
const LONGEST_EXCUSE: Duration = Duration::from_secs(120);
/// A holder is stalled until it has sent or read one part in this many of what it keeps.
const PROGRESS_SHARE: usize = 32;
/// A client that is being held to its fair share hovers around it, so it is allowed this multiple.
const SHARE_MARGIN: usize = 2;
/// The time between evictions, in which those that wait can find that they now have room.
const EVICTION_GAP: Duration = Duration::from_millis(50);
/// How often a holder is reviewed while nobody has waited for long.
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);

/// The holders that may be evicted.
#[derive(Debug)]
pub(crate) struct Overdue {
    /// What each keeps, and a number that tells equals apart.
    holders: BTreeSet<(usize, u64)>,
    last_number: u64,
    /// Or loss of a turn.
    last_eviction: Option<Instant>,
}

impl Overdue {
    pub(crate) const fn new() -> Self {
        Self { holders: BTreeSet::new(), last_number: 0, last_eviction: None }
    }
}

/// What a [review](EvictionTimer::review) has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The client keeps too little to matter.
    Small,
    /// It may stay, and must be reviewed again by this time.
    StayUntil(Instant),
    /// As `StayUntil`, but it must [leave the queue](Account::leave_queue).
    LosesTurn(Instant),
    /// It must free what it keeps. For what it cannot free at once, its time begins again.
    Evicted,
}

/// For how long one client has kept more than its share.
#[derive(Debug)]
pub struct EvictionTimer {
    budget: &'static Budget,
    /// None while the client is within its share.
    excess: Option<Excess>,
    /// Its entry among the [`Overdue`].
    listed: Option<(usize, u64)>,
    /// The last review, if that found it waiting for memory.
    seen_waiting: Option<Instant>,
    /// Until when its silence may be due to those waits.
    excused_until: Option<Instant>,
}

#[derive(Debug)]
struct Excess {
    /// When it was last seen in nobody's way, or else when the excess began.
    since: Instant,
    last_progress: Instant,
    /// The bytes that the client has sent and read since `last_progress`.
    moved: usize,
}

impl EvictionTimer {
    /// For a client that keeps nothing yet.
    pub fn new(budget: &'static Budget) -> Self {
        Self { budget, excess: None, listed: None, seen_waiting: None, excused_until: None }
    }

    /// Notes that the client has sent or read `bytes`.
    #[inline]
    pub fn note_traffic(&mut self, bytes: usize) {
        if let Some(excess) = &mut self.excess {
            excess.moved += bytes;
        }
    }

    /// Judges a client that now keeps `kept` bytes of what `account` holds.
    #[inline]
    pub fn review(
        &mut self,
        account: &Account,
        kept: usize,
        now: impl FnOnce() -> Instant,
    ) -> Verdict {
        if kept <= FREE_BYTES && !account.is_queued() && self.seen_waiting.is_none() {
            self.clear();
            return Verdict::Small;
        }
        let now = now();
        self.excuse_waits(account, now);
        let verdict = if account.has_held_up_for(now) >= LONGEST_HOLDUP {
            Verdict::Evicted
        } else if kept <= FREE_BYTES {
            Verdict::Small
        } else {
            self.review_large(account, kept, now)
        };
        if matches!(verdict, Verdict::Small | Verdict::Evicted) {
            self.clear();
        }
        verdict
    }

    /// Waits add up, since the kernel's buffer may hold several requests and stay full throughout.
    fn excuse_waits(&mut self, account: &Account, now: Instant) {
        if let Some(since) = self.seen_waiting {
            let until = self.excused_until.unwrap_or(since).max(since) + 2 * (now - since);
            self.excused_until = Some(until.min(now + LONGEST_EXCUSE));
        }
        self.seen_waiting = account.waits_in_order().then_some(now);
    }

    fn review_large(&mut self, account: &Account, kept: usize, now: Instant) -> Verdict {
        let stay = Verdict::StayUntil(now + REVIEW_INTERVAL);
        let occupies_reserve = account.occupies_reserve();
        if kept <= SHARE_MARGIN * self.budget.fair_share() && !occupies_reserve {
            self.clear();
            return stay;
        }
        let excess = self.excess.get_or_insert(Excess { since: now, last_progress: now, moved: 0 });
        if excess.moved >= kept / PROGRESS_SHARE {
            (excess.last_progress, excess.moved) = (now, 0);
        }
        let stalled_for = now - excess.last_progress;
        let follows_eviction = || {
            self.budget.overdue.lock().last_eviction.is_some_and(|last| now < last + LONGEST_TURN)
        };
        let has_stalled =
            stalled_for >= LONGEST_STALL || stalled_for >= PATIENCE && follows_eviction();
        let is_in_the_way = occupies_reserve && account.stops_the_queue();
        let is_overdue = if is_in_the_way {
            has_stalled || now >= excess.since + LONGEST_TURN
        } else {
            excess.since = now;
            let queue_stands = || self.budget.queue.lock().stands_for(now) >= PATIENCE;
            let idle_for = self.excused_until.map_or(stalled_for, |end| stalled_for.min(now - end));
            idle_for >= LONGEST_IDLENESS || idle_for >= LONGEST_TURN && queue_stands()
        };
        let is_no_hog = kept <= self.budget.request_limit() / LITTLE_SHARE
            || self.excused_until.is_some_and(|end| excess.last_progress < end);
        if !is_overdue {
            self.unlist();
            return stay;
        }
        let short_since = self.budget.queue.lock().short_since();
        let mut overdue = self.budget.overdue.lock();
        overdue.last_number += 1;
        let entry = (kept, self.listed.map_or(overdue.last_number, |(_, number)| number));
        if let Some(old) = self.listed.replace(entry) {
            overdue.holders.remove(&old);
        }
        overdue.holders.insert(entry);
        if short_since.is_none_or(|since| now < since + PATIENCE) {
            return stay;
        }
        let is_too_soon = overdue.last_eviction.is_some_and(|last| now < last + EVICTION_GAP);
        if is_too_soon || overdue.holders.last() != Some(&entry) {
            return Verdict::StayUntil(now + EVICTION_GAP);
        }
        overdue.last_eviction = Some(now);
        drop(overdue);
        if is_in_the_way && has_stalled && is_no_hog && account.keeps_turn() {
            return Verdict::LosesTurn(now + EVICTION_GAP);
        }
        Verdict::Evicted
    }

    #[inline]
    fn clear(&mut self) {
        if self.excess.take().is_some() {
            self.unlist();
        }
    }

    fn unlist(&mut self) {
        if let Some(entry) = self.listed.take() {
            self.budget.overdue.lock().holders.remove(&entry);
        }
    }
}

impl Drop for EvictionTimer {
    fn drop(&mut self) {
        self.unlist();
    }
}
