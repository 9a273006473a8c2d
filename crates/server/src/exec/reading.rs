//! Whether what a job has read from a snapshot may be its reply. That depends only on the deadlines that it has met.

use abreast_cluster::ClockTrust;
use abreast_log::Sequencer;
use abreast_store::{Snapshot, Store};

use super::writing::{Limits, Writing};
use super::{Attempt, Job, Lack, Outcome, distrusted};
use crate::refusal::Refusal;

/// A read is refused rather than show a key that expired longer ago than this, by the cluster clock.
const MAX_OVERDUE_MS: u64 = 2000;

/// What a read runs on.
#[derive(Clone, Copy)]
pub(super) struct Reading<'a, N> {
    pub(super) store: &'a Store,
    /// If the node is the primary.
    pub(super) sequencer: Option<&'a Sequencer>,
    pub(super) now_ms: N,
    pub(super) clock: ClockTrust,
}

impl<'a, N: Fn() -> u64 + Copy> Reading<'a, N> {
    pub(super) fn count_from_ms(&self) -> u64 {
        (self.now_ms)().max(self.clock.count_from_ms())
    }

    /// A snapshot judges deadlines by the log's time, which is a commit or more behind the clock. This is the
    /// primary's sequencer if that made a difference by `time_ms`, and so the job has to run again.
    /// One that walks all the keys is not worth stopping every writer for.
    #[inline]
    pub(super) fn must_expire(
        &self,
        job: &impl Job,
        snapshot: &Snapshot<'_>,
        time_ms: u64,
    ) -> Option<&'a Sequencer> {
        self.sequencer.filter(|_| {
            snapshot.valid_before_ms().is_some_and(|ms| ms <= time_ms)
                && !job.lock_set(self.store).is_everything()
        })
    }

    /// For running the job as a transaction, which may delete expired keys even on a full disk.
    pub(super) fn as_write<'b>(&self, sequencer: &'b Sequencer) -> Writing<'b, N>
    where
        'a: 'b,
    {
        let limits = Limits { disks: None, clock: self.clock };
        Writing { store: self.store, sequencer, now_ms: self.now_ms, limits }
    }

    /// The outcome of a run that has read `snapshot` by `time_ms`.
    #[inline]
    pub(super) fn answer<E>(
        &self,
        snapshot: &mut Snapshot<'_>,
        time_ms: u64,
        effect: E,
        attempt: &mut Attempt,
    ) -> Outcome<E> {
        let (clock, valid_before_ms) = (self.clock, snapshot.valid_before_ms());
        if let Err(doubt) = clock.admit(snapshot.required_clock(), valid_before_ms) {
            return distrusted(doubt);
        }
        // The log's time stands still while nothing commits, and a backup may be fresh all the same.
        let overdue_ms = |deadline| (time_ms + clock.delay_ms()).saturating_sub(deadline);
        if valid_before_ms.is_some_and(|deadline| overdue_ms(deadline) > MAX_OVERDUE_MS) {
            return match clock.is_long_stopped() {
                true => Outcome::Lacks(Lack::Clock),
                false => Outcome::Refused(Refusal::Stale),
            };
        }
        attempt.end_run(snapshot, valid_before_ms);
        Outcome::Read(snapshot.end().position, effect)
    }
}
