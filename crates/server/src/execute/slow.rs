//! Runs a write on a thread of its own, with its shards locked as briefly as can be.
//!
//! It first runs on a snapshot with no locks. Then it locks its keys, and commits if none has been
//! written since: *optimistic concurrency control*. If one has, a long job reserves its keys, which
//! holds back their writers alone, and does the same again. A short job runs again under its locks,
//! unless the change has made it long. So does one that needs every key, or whose reservation did not help.
//!
//! A run is also lost if the log's time passes a deadline that it took to lie ahead. Among thousands
//! of expiring keys every run would be. So a job that has lost two that way *aims*: it judges deadlines
//! by a time at which it will have finished, and waits for that time to commit. Later records
//! give way for a moment. If it misses all the same, the sequencer refuses it.

use std::time::{Duration, Instant};

use abreast_log::Sequencer;
use abreast_resp::Reply;
use abreast_store::{Pace, Store};
use abreast_view::{Interrupted, View};

use super::{Job, Limits, Outcome, commit, wait_until_readable};
use crate::backoff::poll_interval;
use crate::errors;

#[cfg(test)]
mod tests;

const MOST_RUNS: usize = 8;
/// A job that runs for no longer than this may do so under its locks.
const SHORT_RUN: Duration = Duration::from_millis(50);
/// What a short job may read under its locks, besides twice what it did before: milliseconds' worth.
const SHORT_RUN_GROWTH: usize = 4 << 20;
/// How many runs a job loses to deadlines before it aims.
const AIM_AFTER: u32 = 2;
/// What an aim allows for, besides the work that has been measured.
const AIM_SLACK: Duration = Duration::from_millis(10);

/// How a run keeps others' writes from coming between its reads and its record.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Guard {
    Validated,
    Reserved,
    /// Locked, for as long as it has read less than this many bytes.
    LockedBriefly(usize),
    Locked,
}

pub(super) fn transact<J: Job>(
    job: &J,
    store: &Store,
    sequencer: &Sequencer,
    now_ms: impl Fn() -> u64,
    limits: Limits<'_>,
    reply: &mut Reply<'_>,
) -> Result<Outcome<J::Effect>, Interrupted> {
    let (start, pace, scope) = (reply.mark(), Pace::Patient, job.scope(store));
    let keys = |visit: &mut dyn FnMut(&[u8])| job.keys(visit);
    let mut guard = Guard::Validated;
    if scope.is_everything() {
        // A dry run, so that it does not wait for the disk with its locks held.
        job.run(&mut store.rehearse(sequencer, now_ms(), pace)?, reply)?;
        guard = Guard::Locked;
    }
    let (mut reservation, mut met_reservation, mut outdated) = (None, false, 0);
    // How long the last run took, and the last that was locked took from then to its refusal.
    let (mut running, mut committing) = (Duration::ZERO, Duration::ZERO);
    for _ in 0..MOST_RUNS {
        reply.rewind(start);
        if (guard == Guard::Reserved || met_reservation) && reservation.is_none() {
            reservation = Some(poll(sequencer, || store.try_reserve(keys))?);
        }
        if guard == Guard::Reserved {
            // Writers that came before the reservation have their positions once they have unlocked.
            drop(store.begin(sequencer, scope.clone(), 0, pace)?);
            wait_until_readable(store, sequencer, sequencer.assigned());
        }
        let is_locked = matches!(guard, Guard::LockedBriefly(_) | Guard::Locked);
        let mut transaction = match is_locked {
            true => store.begin(sequencer, scope.clone(), now_ms(), pace)?,
            false => store.rehearse(sequencer, now_ms(), pace)?,
        };
        if let Guard::LockedBriefly(bytes) = guard {
            transaction.limit_reading(bytes);
        }
        let allow = |work: Duration| (work + AIM_SLACK) * (outdated + 1) / 2;
        let lead = (outdated >= AIM_AFTER).then(|| allow(running) + allow(committing));
        let (began, aim_ms) = (Instant::now(), lead.map(|it| now_ms() + it.as_millis() as u64));
        if let Some(aim_ms) = aim_ms {
            transaction.postpone(aim_ms);
        }
        // The cluster's clock may run a little slow.
        let give_up = began + lead.unwrap_or_default() * 5 / 4 + AIM_SLACK;
        let wait_for = |early: Duration| {
            let time_ms = aim_ms.map(|ms| ms.saturating_sub(early.as_millis() as u64));
            time_ms.is_none_or(|time_ms| wait_for_clock(&now_ms, time_ms, give_up))
        };
        let effect = match job.run(&mut transaction, reply) {
            Err(Interrupted::SnapshotTooOld) if guard == Guard::Reserved => {
                guard = Guard::Locked;
                continue;
            }
            Err(Interrupted::TooMuchWork) if matches!(guard, Guard::LockedBriefly(_)) => {
                guard = Guard::Reserved;
                continue;
            }
            ran => ran?,
        };
        running = began.elapsed();
        let after_conflict = match running > SHORT_RUN {
            true => Guard::Reserved,
            false => Guard::LockedBriefly(2 * transaction.bytes_read() + SHORT_RUN_GROWTH),
        };
        if !is_locked {
            wait_for(allow(committing));
            let is_outdated = transaction.valid_before_ms().is_some_and(|ms| ms <= now_ms());
            if !transaction.lock_if_unchanged(scope.clone(), keys)? {
                guard = if guard == Guard::Validated { after_conflict } else { Guard::Locked };
                outdated += u32::from(is_outdated);
                continue;
            }
        }
        if reservation.is_none() && transaction.check_reservations().is_err() {
            // It takes its turn after the other, which will have changed these keys.
            met_reservation = true;
            if guard == Guard::Validated {
                guard = after_conflict;
            }
            continue;
        }
        let locked = Instant::now();
        let is_due = || {
            // Validating takes about as long as encoding.
            committing = 2 * locked.elapsed();
            wait_for(Duration::ZERO)
        };
        let held_at_ms = aim_ms.map_or(u64::MAX, |_| transaction.now_ms());
        match sequencer.hold_time(held_at_ms, || commit(job, transaction, effect, limits, is_due)) {
            Err(Interrupted::Retry) => outdated += 1,
            outcome => return outcome,
        }
    }
    Ok(Outcome::Refused(errors::INTERRUPTED))
}

/// Waits for another slow write, which has a limit on its work, with nothing in hand.
fn poll<T>(sequencer: &Sequencer, attempt: impl Fn() -> Option<T>) -> Result<T, Interrupted> {
    let began = Instant::now();
    while !sequencer.is_closed() {
        let tried = Instant::now();
        if let Some(result) = attempt() {
            return Ok(result);
        }
        // What an attempt costs counts towards the request's CPU time.
        std::thread::sleep(poll_interval(began.elapsed()).max(8 * tried.elapsed()));
    }
    Err(Interrupted::Closed)
}

/// Says whether `time_ms` came. The next deadline may be a millisecond later, and other
/// records wait meanwhile, so it wakes early.
fn wait_for_clock(now_ms: impl Fn() -> u64, time_ms: u64, give_up: Instant) -> bool {
    loop {
        match time_ms.saturating_sub(now_ms()) {
            0 => return true,
            _ if Instant::now() > give_up => return false,
            1..=3 => std::hint::spin_loop(),
            _ => std::thread::sleep(Duration::from_millis(1)),
        }
    }
}
