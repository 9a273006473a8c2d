//! One snapshot for the reads that follow each other in a pipeline.
//!
//! All of them had arrived when the lease was checked, so one position is right for them all.

use abreast_cluster::{ClockTrust, Service};
use abreast_log::Position;
use abreast_resp::Reply;
use abreast_store::{IoMode, Snapshot};

use super::admission::Admission;
use super::reading::Reading;
use super::{Attempt, Job, Outcome};

pub(crate) struct SharedSnapshot<'a> {
    snapshot: Snapshot<'a>,
    service: &'a Service,
    clock: ClockTrust,
    now_ms: u64,
}

impl<'a> SharedSnapshot<'a> {
    /// None unless `admission` has let a read in, and still would.
    #[inline]
    pub(crate) fn take(service: &'a Service, admission: &Admission) -> Option<Self> {
        let (clock, now_ms) = (admission.still_admits(service, false)?, admission.now_ms(service));
        let mut snapshot = service.store.snapshot(IoMode::NonBlocking);
        snapshot.count_from(now_ms.max(clock.count_from_ms()));
        Some(Self { snapshot, service, clock, now_ms })
    }

    /// Runs a job that only reads, and returns its position. If anything at all is in its way it leaves no
    /// trace, and the [runner](super::runner) has to deal with it.
    #[inline]
    pub(crate) fn read(
        &mut self,
        job: &impl Job,
        reply: &mut Reply<'_>,
        attempt: &mut Attempt,
    ) -> Option<Position> {
        let Self { ref mut snapshot, service, clock, now_ms } = *self;
        let (store, sequencer) = (&*service.store, service.sequencer.as_deref());
        let (reading, start) =
            (Reading { store, sequencer, now_ms: || now_ms, clock }, reply.mark());
        snapshot.begin_request();
        attempt.begin_run();
        if job.run(snapshot, reply, attempt).is_ok()
            && abreast_budget::check().is_ok()
            && reading.must_expire(job, snapshot, now_ms).is_none()
            && let Outcome::Read(position, ()) = reading.answer(snapshot, now_ms, (), attempt)
        {
            attempt.keep(false);
            return Some(position);
        }
        reply.rewind(start);
        None
    }
}
