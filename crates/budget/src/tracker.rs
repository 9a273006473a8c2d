//! The memory of the request that is running on this thread.
//!
//! A request runs from start to end on one thread, and allocates in several crates. So its count
//! is thread-local, as an allocator's would be, rather than an argument of every function.

use std::cell::Cell;
use std::marker::PhantomData;
use std::time::{Duration, Instant};

use crate::{Budget, FREE_BYTES, Holding, OverBudget, to_draw};

struct Tracker {
    /// None between requests.
    budget: Cell<Option<&'static Budget>>,
    /// What the request's account holds, with all that the request has drawn.
    holding: Cell<Holding>,
    limit: Cell<usize>,
    used: Cell<usize>,
    /// It never falls while the request runs, so memory that is freed can be used again for free.
    drawn: Cell<usize>,
    /// How far `used` can go with no more drawn. Zero after a refusal.
    covered: Cell<usize>,
    verdict: Cell<Result<(), OverBudget>>,
}

thread_local! {
    static TRACKER: Tracker = const {
        Tracker {
            budget: Cell::new(None),
            holding: Cell::new(Holding::NOTHING),
            limit: Cell::new(0),
            used: Cell::new(0),
            drawn: Cell::new(0),
            covered: Cell::new(usize::MAX),
            verdict: Cell::new(Ok(())),
        }
    };
}

#[inline]
pub(crate) fn begin(budget: &'static Budget, holding: Holding, limit: usize) {
    TRACKER.with(|tracker| {
        assert!(tracker.budget.replace(Some(budget)).is_none(), "requests do not nest");
        tracker.holding.set(holding);
        tracker.limit.set(limit);
        tracker.used.set(0);
        tracker.covered.set(FREE_BYTES.min(limit));
    });
}

/// Returns the account's holding, with what the request drew.
#[inline]
pub(crate) fn end() -> Holding {
    crate::limit_cpu(None);
    TRACKER.with(|tracker| {
        tracker.budget.set(None);
        tracker.covered.set(usize::MAX);
        tracker.verdict.set(Ok(()));
        tracker.drawn.set(0);
        tracker.holding.get()
    })
}

impl Tracker {
    #[cold]
    fn cover(&self, bytes: usize) -> Result<(), OverBudget> {
        self.verdict.get()?;
        let budget = self.budget.get().expect("everything is covered between requests");
        let (limit, mut holding) = (self.limit.get(), self.holding.get());
        let verdict = if bytes > limit {
            Err(OverBudget::Request)
        } else {
            let drawn = to_draw(bytes);
            budget.draw(&mut holding, drawn - self.drawn.get()).map(|()| self.drawn.set(drawn))
        };
        self.holding.set(holding);
        let covered = (FREE_BYTES + self.drawn.get()).min(limit);
        self.covered.set(if verdict.is_ok() { covered } else { 0 });
        self.verdict.set(verdict);
        verdict
    }
}

/// Refuses the running request, unless it has been refused already.
pub(crate) fn refuse(why: OverBudget) {
    TRACKER.with(|tracker| {
        assert!(tracker.budget.get().is_some(), "only a tracked request has limits");
        tracker.verdict.set(tracker.verdict.get().and(Err(why)));
        tracker.covered.set(0);
    });
}

/// Whether the running request, a read that has `used` this much CPU time, is to be ended.
pub(crate) fn must_give_way(used: Duration, now: Instant) -> bool {
    TRACKER.with(|tracker| {
        let holds_memory = tracker.holding.get().total() > 0;
        tracker.budget.get().is_some_and(|budget| budget.must_give_way(used, holds_memory, now))
    })
}

/// Fails if the running request has been refused any memory, or more time.
#[inline]
pub fn check() -> Result<(), OverBudget> {
    TRACKER.with(|tracker| tracker.verdict.get())
}

/// Asks for `bytes` that will be freed, or [charged](Charge), before the request asks for more.
#[inline]
pub fn admit(bytes: usize) -> Result<(), OverBudget> {
    TRACKER.with(|tracker| {
        let peak = tracker.used.get().saturating_add(bytes);
        if peak <= tracker.covered.get() { Ok(()) } else { tracker.cover(peak) }
    })
}

#[inline]
fn count(change: impl FnOnce(usize) -> usize) {
    TRACKER.with(|tracker| tracker.used.set(change(tracker.used.get())));
}

/// As [`Vec::reserve`], for a vector that outlives the request, such as a reply. Returns by how
/// many bytes the vector grew, and counts those until the request ends.
#[inline]
pub fn reserve<T>(vector: &mut Vec<T>, additional: usize) -> Result<usize, OverBudget> {
    if additional <= vector.capacity() - vector.len() { Ok(0) } else { grow(vector, additional) }
}

#[inline(never)]
fn grow<T>(vector: &mut Vec<T>, additional: usize) -> Result<usize, OverBudget> {
    let old = vector.capacity();
    // Half as much again, beside the old, would leave the rest of the request too little.
    let most =
        TRACKER.with(|tracker| tracker.budget.get()).map_or(usize::MAX, Budget::request_limit);
    let step = if old * size_of::<T>() > most / 6 { old / 8 } else { old / 2 };
    let new = vector.len().saturating_add(additional).max(old + step).max(8);
    // Unless it is remapped, the old allocation is still there while its contents move to the new one.
    let needed = if old * size_of::<T>() >= crate::REMAPPED_BYTES { new - old } else { new };
    admit(needed.saturating_mul(size_of::<T>()))?;
    vector.reserve_exact(new - vector.len());
    let grown = (new - old) * size_of::<T>();
    count(|used| used.wrapping_add(grown));
    Ok(grown)
}

/// Memory that the running request uses for as long as this is kept.
#[derive(Debug, Default)]
pub struct Charge {
    bytes: usize,
    /// It must be dropped on the thread that counted it.
    thread: PhantomData<*const ()>,
}

impl Charge {
    /// Asks for `bytes` more. Call it before allocating them.
    #[inline]
    pub fn add(&mut self, bytes: usize) -> Result<(), OverBudget> {
        admit(bytes)?;
        count(|used| used.wrapping_add(bytes));
        self.bytes += bytes;
        Ok(())
    }

    /// Gives back `bytes` of what was added.
    #[inline]
    pub fn release(&mut self, bytes: usize) {
        self.bytes = self.bytes.checked_sub(bytes).expect("only what was added is released");
        count(|used| used.saturating_sub(bytes));
    }

    /// As [`Vec::reserve`], for a vector that is dropped with this.
    #[inline]
    pub fn reserve<T>(&mut self, vector: &mut Vec<T>, additional: usize) -> Result<(), OverBudget> {
        self.bytes += reserve(vector, additional)?;
        Ok(())
    }

    /// What has been added and not released.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Drop for Charge {
    #[inline]
    fn drop(&mut self) {
        self.release(self.bytes);
    }
}
