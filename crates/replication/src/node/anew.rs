//! Beginning the log anew, so that writes need not wait for a copy.
//!
//! A node that the leader's log no longer reaches saves nothing until its checkpoint has come. If no
//! other backup can stand in, it sets its log aside, and begins an empty one at a committed record of the
//! leader's. It is then just like a node that has installed a checkpoint there and lost its store: it is
//! trusted once it has caught up, and its log counts in an election only beside a store that reaches it.
//! The checkpoint that is on its way goes on as a [copy](super::copy) beside the log.

use super::log::Work;
use super::{Node, State};
use crate::mutation::Mutation;
use crate::{Footing, LogId, Stamp, StoreHealth, Time};

impl Node {
    /// Whether this node waits for a checkpoint, and its leader has for some time had nobody to save a write.
    ///
    /// A cluster that has never had a primary waits for a second store. No disk of it has failed, so it
    /// must take no write that the loss of one would cost.
    pub fn should_log_anew(&self) -> bool {
        matches!(self.state, State::Backup)
            && self.awaits_checkpoint()
            && !self.config.is_reader(self.name)
            && (self.log.work, self.log.durable) == (Work::Idle, self.log.end().position)
            && self.footing() != Footing::Unproven
            && (self.footing() != Footing::Whole || self.log.readable >= self.log.committed)
            && !self.is_leaderless()
            && self.has_source_lacked_lease_for(self.timing.disk)
            && self.config.floor != LogId::default()
            && !self.is_weakened(Mutation::LeaveLogForCopy)
    }

    /// Whether to begin the log anew after `start`, which must be a committed record of the leader's.
    /// If so, set the log aside, and give [`CutDone`](crate::Input::CutDone) once the new one is durable.
    #[must_use]
    pub fn log_anew(&mut self, now: Time, start: Stamp) -> bool {
        self.set_time(now);
        let end = self.log.end();
        if !self.should_log_anew() || start.id <= end || start.id.position <= end.position {
            return false;
        }
        self.custody.begin_anew(start.id, end, self.log.readable > LogId::default().position);
        if self.is_weakened(Mutation::TrustLogBegunAnew) {
            self.custody.assume_trust();
        }
        self.log.begin_anew(self.now, start);
        (self.store, self.is_only_doubted) = (StoreHealth::Wrong, false);
        self.stop_serving();
        let follow = self.follow.take().expect("it awaits a checkpoint");
        self.take_as_copy(follow.source, follow.stream);
        // The leader must hear of this before it is asked for the log, which would end the transfer.
        self.advance_copies();
        true
    }
}
