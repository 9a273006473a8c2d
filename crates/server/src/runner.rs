//! Turns an attempt at a job into a reply, or into the reason why the job has to wait.

use std::time::{Duration, Instant};

use abreast_cluster::Service;
use abreast_log::Position;
use abreast_resp::Protocol;
use abreast_store::Pace;

use crate::admin::Errand;
use crate::errors;
use crate::execute::{Job, Outcome, execute};
use crate::output::Output;
use crate::read_ahead::DiskReads;

/// How long an overloaded primary holds a client's writes back before it refuses them. A bulk load
/// retries nothing, so it has to be slowed down instead.
const OVERLOAD_WAIT: Duration = Duration::from_secs(3);

/// Why the session stopped working through its input.
pub(crate) enum Pause {
    /// It needs more.
    Input,
    /// Its replies have piled up.
    Output,
    /// The next request writes, and the primary is overloaded.
    Overload,
    /// The next request needs a thread of its own.
    Thread,
    /// The next requests need what these bring into memory.
    Disk(DiskReads),
    /// It has had its thread for long enough.
    Turn,
    /// The next request waits for a position to be readable, for a time at most.
    Position(Position, Option<Instant>),
    /// The next request asks who is primary, which is being decided.
    Election,
    /// The last request's reply is the result of this.
    Errand(Errand),
    /// There will be no more requests.
    Close,
}

/// How a request is to be run.
#[derive(Clone, Copy)]
pub(crate) struct Manner {
    /// [`Pace::Patient`] if this thread may block.
    pub(crate) patience: Pace,
    /// It has just been found too slow for [`Pace::Quick`], which is not worth trying again.
    pub(crate) slow: bool,
    /// It has probably waited for longer than its client likes, so it is refused.
    pub(crate) late: bool,
    /// It came inside an `AT`, so its reply goes out with its position.
    pub(crate) wrapped: bool,
}

/// The parts of a session that running a job needs.
pub(crate) struct Runner<'a> {
    pub(crate) service: Option<&'a Service>,
    pub(crate) output: &'a mut Output,
    pub(crate) protocol: Protocol,
    pub(crate) overloaded_since: &'a mut Option<Instant>,
}

impl Runner<'_> {
    /// Runs `job` and replies. Returns the position that it ran at, unless it was refused.
    pub(crate) fn run(
        self,
        job: &mut impl Job,
        large: bool,
        how: Manner,
    ) -> Result<Option<Position>, Pause> {
        let offset = self.output.end();
        let (writes, own_writes) = (job.writes(), self.output.last_held());
        let mut reply = self.output.reply(self.protocol);
        if how.late {
            reply.error(errors::LATE);
            return Ok(None);
        }
        let mut attempt = |pace| match self.service {
            Some(service) => execute(job, service, own_writes.is_some(), pace, &mut reply),
            None => Outcome::Refused(errors::LOADING),
        };
        let mut outcome = if large || how.slow { Outcome::TooSlow } else { attempt(Pace::Quick) };
        // A slow read should take a snapshot and no locks, so it lets the writes before it commit.
        let first_wait_for = own_writes.filter(|_| !writes);
        if matches!(outcome, Outcome::TooSlow)
            && first_wait_for.is_none()
            && how.patience == Pace::Patient
        {
            outcome = attempt(Pace::Patient);
        }
        let (position, tentative) = match (outcome, first_wait_for) {
            (Outcome::Read(position), _) => (position, false),
            (Outcome::Tentative(position), _) => (position, true),
            // Its reply cannot leave before theirs. By then the lease is back, or the role has gone.
            (Outcome::Refused(errors::STALE), Some(last)) => {
                return Err(Pause::Position(last, None));
            }
            (Outcome::Refused(error), _) => {
                reply.error(error);
                return Ok(None);
            }
            (Outcome::Overloaded, _) => {
                if self.overloaded_since.get_or_insert_with(Instant::now).elapsed() < OVERLOAD_WAIT
                {
                    return Err(Pause::Overload);
                }
                reply.error(errors::OVERLOADED);
                return Ok(None);
            }
            (Outcome::TooSlow, Some(last)) => return Err(Pause::Position(last, None)),
            (Outcome::TooSlow, None) => return Err(Pause::Thread),
        };
        if writes {
            *self.overloaded_since = None;
        }
        if how.wrapped {
            self.output.wrap(offset, position);
        }
        if tentative {
            let otherwise = if writes { errors::UNCERTAIN } else { errors::ROLE_CHANGED };
            self.output.hold(offset, position, otherwise);
        }
        Ok(Some(position))
    }
}
