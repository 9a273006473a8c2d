//! Commits a job's transaction, once it has run and has its locks.

use abreast_cluster::{ClockTrust, Service};
use abreast_log::{Position, Sequencer};
use abreast_store::{Store, Transaction};
use abreast_view::Interrupted;

use super::{Attempt, Job, Outcome, Tried, distrusted, full_disk};
use crate::refusal::Refusal;

/// What a transaction runs on.
#[derive(Clone, Copy)]
pub(super) struct Writing<'a, N> {
    pub(super) store: &'a Store,
    pub(super) sequencer: &'a Sequencer,
    pub(super) now_ms: N,
    pub(super) limits: Limits<'a>,
}

/// What a transaction is checked against, once it has run and before it commits.
#[derive(Clone, Copy, Default)]
pub(crate) struct Limits<'a> {
    /// For a write: its service, whose disks must have room for the record. They may fill while the job runs.
    pub(super) disks: Option<&'a Service>,
    /// Which deadlines it may set, and which it may rely on.
    pub(super) clock: ClockTrust,
}

/// What the log says to a record.
pub(super) type Logged = Result<Position, abreast_log::Refusal>;

impl Limits<'_> {
    /// Commits `transaction` if it keeps to them, and `is_due` agrees at the last moment.
    #[inline]
    pub(super) fn commit<J: Job>(
        self,
        job: &J,
        transaction: &mut Transaction<'_>,
        effect: J::Effect,
        attempt: &mut Attempt,
        is_due: impl FnOnce() -> bool,
    ) -> Tried<J::Effect> {
        let valid_before_ms = transaction.valid_before_ms();
        if let Err(doubt) = self.clock.admit(transaction.required_clock(), valid_before_ms) {
            return Ok(distrusted(doubt));
        }
        attempt.end_run(transaction, valid_before_ms);
        let disks = self.disks.filter(|_| !job.may_go_on_waiting() || job.has_answered(&effect));
        let room = match disks.map_or(Ok(None), |it| full_disk::take_room(job, it, transaction)) {
            Ok(room) => room,
            Err(refusal) => return Ok(Outcome::Refused(refusal)),
        };
        let logged = transaction.commit_when(is_due, Some(&mut attempt.reports));
        if let Some(refusal) = room.and_then(|room| room.settle(&logged)) {
            return Ok(Outcome::Refused(refusal));
        }
        match logged {
            Ok(position) => Ok(Outcome::Tentative(position, effect)),
            Err(abreast_log::Refusal::Closed) => Ok(closed(job)),
            Err(abreast_log::Refusal::TooLarge) => Ok(Outcome::Refused(Refusal::TooLarge)),
            Err(abreast_log::Refusal::Outdated) => Err(Interrupted::Retry),
        }
    }
}

/// For a job that has found the sequencer closed.
pub(super) fn closed<J: Job>(job: &J) -> Outcome<J::Effect> {
    Outcome::Refused(if job.writes() { Refusal::ReadOnly } else { Refusal::RoleChanged })
}
