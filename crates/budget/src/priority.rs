//! Runs background work on cores that nothing else wants, in Linux's `SCHED_IDLE` class.
//!
//! On a busy machine the kernel stops looking for free cores, and a thread that wakes queues behind
//! whatever is running. Behind a checkpoint that takes milliseconds, whatever its nice value, and a
//! client thread may have a hot key locked meanwhile. A thread in the idle class gives its core up
//! at once, and never takes one from an ordinary thread.
//!
//! Such a thread can starve, with locks in hand. So a *watchdog* returns every thread of the process to
//! the ordinary class ten times a second, and work has to [`lower`] itself at each step. If the watchdog
//! finds a starving thread, nothing is lowered for a while.
//!
//! Leaving the idle class takes `CAP_SYS_NICE`, or an `RLIMIT_NICE` of 20. Without either, this does
//! nothing. journal/decisions/scheduling.md has the measurements.

use std::collections::HashMap;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, Thread};
use std::time::Duration;
use std::{fs, io};

use libc::{SCHED_IDLE, SCHED_OTHER, c_int, pid_t};

/// The longest that a thread stays lowered.
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);
/// A thread is starving if it wants a core, and has had less than this since the last sweep.
const LEAST_CPU: Duration = Duration::from_millis(1);
/// For so long after that, nothing is lowered.
const RESPITE: Duration = Duration::from_secs(1);
const THIS_THREAD: pid_t = 0;

static IS_SUSPENDED: AtomicBool = AtomicBool::new(false);

/// None if this process may not leave the idle class, or was not started in the ordinary one.
static WATCHDOG: LazyLock<Option<Thread>> = LazyLock::new(|| {
    let round_trip = || {
        class_of(THIS_THREAD) == SCHED_OTHER
            && set_class(THIS_THREAD, SCHED_IDLE)
            && set_class(THIS_THREAD, SCHED_OTHER)
    };
    let is_permitted = thread::Builder::new().spawn(round_trip).ok()?.join().ok()?;
    let watchdog =
        is_permitted.then(|| thread::Builder::new().name("priority".into()).spawn(watch));
    Some(watchdog?.ok()?.thread().clone())
});

/// Has this thread give way to all others, for the next step of its work.
pub fn lower() {
    if let Some(watchdog) = WATCHDOG.as_ref().filter(|_| !IS_SUSPENDED.load(Relaxed)) {
        // First, since this thread may not run again until the watchdog has come.
        watchdog.unpark();
        set_class(THIS_THREAD, SCHED_IDLE);
    }
}

/// Does `work` at ordinary priority, even on a thread that has been lowered. It is for work under a
/// lock that clients need.
pub fn without_lowering<T>(work: impl FnOnce() -> T) -> T {
    let was_lowered = class_of(THIS_THREAD) == SCHED_IDLE
        && WATCHDOG.is_some()
        && set_class(THIS_THREAD, SCHED_OTHER);
    let result = work();
    if was_lowered {
        lower();
    }
    result
}

fn watch() {
    let mut cpu_times = HashMap::new();
    loop {
        thread::sleep(SWEEP_INTERVAL);
        if sweep(&mut cpu_times).unwrap_or(true) {
            IS_SUSPENDED.store(true, Relaxed);
            for _ in 0..RESPITE.as_millis() / SWEEP_INTERVAL.as_millis() {
                _ = sweep(&mut cpu_times);
                thread::sleep(SWEEP_INTERVAL);
            }
            IS_SUSPENDED.store(false, Relaxed);
        }
        // The timeout is for a thread that was held up between calling here and lowering itself.
        thread::park_timeout(RESPITE);
    }
}

/// Raises all lowered threads, also those that have inherited their class, and says whether any was
/// starving. `cpu_times` has what each had used at the last sweep.
fn sweep(cpu_times: &mut HashMap<pid_t, Duration>) -> io::Result<bool> {
    let (before, mut is_any_starving) = (std::mem::take(cpu_times), false);
    let tasks = fs::read_dir("/proc/self/task")?;
    let ids = tasks.filter_map(|task| task.ok()?.file_name().to_str()?.parse().ok());
    for id in ids.filter(|id| class_of(*id) == SCHED_IDLE) {
        if let Some(used) = cpu_time_if_runnable(id) {
            is_any_starving |= before.get(&id).is_some_and(|before| used < *before + LEAST_CPU);
            cpu_times.insert(id, used);
        }
        set_class(id, SCHED_OTHER);
    }
    Ok(is_any_starving)
}

fn cpu_time_if_runnable(id: pid_t) -> Option<Duration> {
    let read = |file| fs::read_to_string(format!("/proc/self/task/{id}/{file}")).ok();
    read("stat").filter(|stat| stat.contains(") R "))?;
    read("schedstat")?.split(' ').next()?.parse().ok().map(Duration::from_nanos)
}

#[expect(unsafe_code, reason = "rustix does not have this call")]
fn class_of(thread: pid_t) -> c_int {
    // SAFETY: it has no preconditions.
    unsafe { libc::sched_getscheduler(thread) }
}

/// Says whether it did.
#[expect(unsafe_code, reason = "rustix does not have this call")]
fn set_class(thread: pid_t, class: c_int) -> bool {
    // SAFETY: the parameters are plain integers, and are only read during the call.
    unsafe { libc::sched_setscheduler(thread, class, &std::mem::zeroed()) == 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_lowered() -> bool {
        class_of(THIS_THREAD) == SCHED_IDLE
    }

    /// Says whether this thread was lowered to begin with.
    fn wait_until_raised() -> bool {
        let was_lowered = is_lowered();
        while is_lowered() {
            thread::sleep(Duration::from_millis(1));
        }
        was_lowered
    }

    /// The watchdog may come at any moment, so each state is tried for until it has been seen.
    #[test]
    fn no_thread_stays_lowered_or_is_lowered_under_a_lock() {
        lower();
        if WATCHDOG.is_none() {
            return assert!(!is_lowered(), "it could never come back");
        }
        let scenes: [fn() -> bool; 3] = [
            wait_until_raised,
            || thread::spawn(wait_until_raised).join().unwrap(),
            || {
                assert!(!without_lowering(is_lowered));
                is_lowered()
            },
        ];
        for was_seen in scenes {
            while !was_seen() {
                lower();
            }
        }
    }
}
