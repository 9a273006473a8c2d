//! A limit on the CPU time of the request that is running on this thread: a statement timeout.
//!
//! A request can name a large key a million times, and so cost the product of its own size and the
//! data's, with little memory. Meanwhile it would keep its locks, or one of the node's few threads.
//! It is CPU time that is limited, so a busy machine or a slow disk gets no request refused.

use std::cell::Cell;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

use crate::crowding::LEAST_ALLOWANCE;
use crate::{OverBudget, tracker};

/// A small request takes fewer steps than this, and so reads no clock.
const STEPS_A_LOOK: u32 = 32;
/// Reading the CPU clock is a system call, so the wall clock says when that is worth doing.
const READING_INTERVAL: Duration = Duration::from_millis(1);
/// Such a limit is for a request that is known to be slow, whose first steps may be long. So it is
/// counted from the start. A shorter one is counted from the second look, to spare small requests.
const LONG_LIMIT: Duration = Duration::from_millis(10);
/// The CPU time between a slow read's looks at who is waiting.
const CROWDING_INTERVAL: Duration = Duration::from_millis(10);

struct Meter {
    limit: Cell<Option<Duration>>,
    steps: Cell<u32>,
    next_reading: Cell<Option<Instant>>,
    first_reading: Cell<Option<Duration>>,
    /// The CPU time at which it next looks whether to give way, if it ever does.
    next_crowding: Cell<Option<Duration>>,
}

thread_local! {
    static METER: Meter = const {
        Meter {
            limit: Cell::new(None),
            steps: Cell::new(0),
            next_reading: Cell::new(None),
            first_reading: Cell::new(None),
            next_crowding: Cell::new(None),
        }
    };
}

/// The CPU time that this thread has used.
pub fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

/// Lets the request that is being [tracked](crate::Account::track) use about this much more CPU
/// time. None is no limit, which is what each request starts with.
#[inline]
pub fn limit_cpu(limit: Option<Duration>) {
    METER.with(|meter| {
        meter.limit.set(limit);
        meter.steps.set(0);
        let first_reading = limit.filter(|limit| *limit >= LONG_LIMIT).map(|_| thread_cpu_time());
        meter.next_reading.set(first_reading.map(|_| Instant::now()));
        meter.first_reading.set(first_reading);
        meter.next_crowding.set(None);
    });
}

/// Does `work` that the node has added to a slow request. It may take as long as the request, and costs that nothing.
pub fn with_own_cpu_limit<T>(work: impl FnOnce() -> T) -> T {
    let began = thread_cpu_time();
    let first = METER.with(|meter| meter.first_reading.replace(Some(began)));
    let result = work();
    METER.with(|meter| meter.first_reading.set(first.map(|it| it + (thread_cpu_time() - began))));
    result
}

/// Lets the running request, which must change nothing, be refused with [`OverBudget::Crowded`].
/// Call it after [`limit_cpu`].
pub fn give_way_if_slow() {
    METER.with(|meter| {
        meter.limit.set(meter.limit.get().or(Some(Duration::MAX)));
        meter.next_crowding.set(Some(LEAST_ALLOWANCE));
    });
}

/// As [`check`](crate::check), and also refuses the request if its CPU time is up. Call it in any
/// loop that may run for long, but never once the request has taken effect.
#[inline]
pub fn step() -> Result<(), OverBudget> {
    METER.with(|meter| {
        meter.steps.set(meter.steps.get() + 1);
        if meter.steps.get() == STEPS_A_LOOK
            && let Err(why) = meter.look()
        {
            tracker::refuse(why);
        }
    });
    tracker::check()
}

/// As [`step`], after work that may have taken long enough for the clock to be worth reading.
pub fn long_step() -> Result<(), OverBudget> {
    METER.with(|meter| meter.steps.set(STEPS_A_LOOK - 1));
    step()
}

impl Meter {
    #[cold]
    fn look(&self) -> Result<(), OverBudget> {
        self.steps.set(0);
        let Some(limit) = self.limit.get() else { return Ok(()) };
        let (now, due) = (Instant::now(), self.next_reading.get());
        if due.is_some_and(|due| now < due) {
            return Ok(());
        }
        self.next_reading.set(Some(now + READING_INTERVAL));
        if due.is_none() {
            return Ok(());
        }
        let reading = thread_cpu_time();
        let first = self.first_reading.get().unwrap_or(reading);
        self.first_reading.set(Some(first));
        let used = reading - first;
        if used > limit {
            return Err(OverBudget::Cpu);
        }
        if self.next_crowding.get().is_some_and(|next| used > next) {
            self.next_crowding.set(Some(used + CROWDING_INTERVAL));
            if tracker::must_give_way(used, now) {
                return Err(OverBudget::Crowded);
            }
        }
        Ok(())
    }
}
