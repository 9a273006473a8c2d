//! A copy of the primary's store, which travels beside the log.
//!
//! A node that needs a new store has a good log, and may be the only backup that can save a write.
//! So it goes on following while the copy comes, or waits for room, and while it is installed. The
//! copy has a stream of its own, which confirms nothing and backs no lease. The receiver asks for it
//! again with each heartbeat, and it ends with the epoch.

use abreast_log::Epoch;

use super::log::Work;
use super::{Node, State};
use crate::message::Message;
use crate::mutation::Mutation;
use crate::{Footing, Name, Output, StoreHealth, StreamId, Time};

/// The receiving end.
#[derive(Debug)]
pub(super) struct Copying {
    pub(super) source: Name,
    pub(super) stream: StreamId,
    /// Of the store that it is to replace. Another verdict ends it.
    health: StoreHealth,
    /// When to ask again.
    due: Time,
    /// When something last came on the stream.
    pub(super) progressed: Time,
}

/// The sending end.
#[derive(Debug, Default)]
pub(super) struct CopyFeed {
    /// The latest stream that the peer has asked for. No earlier one is fed again.
    asked_for: Option<StreamId>,
    /// While that is being sent: when it was last asked for.
    wanted: Option<Time>,
}

impl CopyFeed {
    pub(super) fn carries(&self, stream: StreamId) -> bool {
        self.wanted.is_some() && self.asked_for == Some(stream)
    }
}

impl Node {
    pub(super) fn is_copying(&self, stream: StreamId) -> bool {
        self.copy.as_ref().is_some_and(|copy| copy.stream == stream)
    }

    /// Whether the log goes on while the store is rebuilt. It does with no store to replay it into,
    /// too. The driver then has to keep the log from taking the copy's room.
    pub(super) fn copies_beside_log(&self) -> bool {
        self.footing() != Footing::Unproven && !self.is_weakened(Mutation::LeaveLogForCopy)
    }

    fn may_copy(&self) -> bool {
        matches!(self.state, State::Backup) && !self.awaits_checkpoint() && self.dissent().is_none()
    }

    /// Asks the primary for a copy, unless one is on its way or has just been asked for.
    pub(super) fn begin_copy(&mut self) {
        if self.copy.is_none()
            && self.now >= self.rebuild_at
            && self.copies_beside_log()
            && self.may_copy()
            && self.log.work == Work::Idle
            && self.committed_by_source().is_some()
            && let Some(source) = self.serving_source()
        {
            self.rebuild_at = self.now + self.timing.poll * 2;
            self.numbered += 1;
            let stream = StreamId { receiver: self.incarnation, number: self.numbered };
            self.take_as_copy(source, stream);
        }
    }

    pub(super) fn take_as_copy(&mut self, source: Name, stream: StreamId) {
        let (health, now) = (self.store, self.now);
        self.copy = Some(Copying { source, stream, health, due: now, progressed: now });
    }

    pub(super) fn advance_copies(&mut self) {
        for index in 0..self.peers.len() {
            let wanted = self.peers[index].copy.wanted;
            if wanted.is_some_and(|at| !self.is_within(self.timing.patience, at)) {
                self.stop_copy_feed(index);
            }
        }
        self.copy = self.copy.take().filter(|copy| {
            copy.health == self.store
                && self.may_copy()
                && self.is_within(self.timing.patience, copy.progressed)
        });
        if self.store == StoreHealth::Wrong {
            self.begin_copy();
        }
        if let Some(copy) = self.copy.as_mut().filter(|copy| self.now >= copy.due) {
            copy.due = self.now + self.timing.heartbeat;
            let (source, stream) = (copy.source, copy.stream);
            self.send(source, Message::Copy(stream, self.config.epoch));
        }
    }

    pub(super) fn on_copy(&mut self, index: usize, stream: StreamId, epoch: Epoch) {
        let to = self.peers[index].name;
        if self.peers[index].copy.asked_for < Some(stream) {
            self.stop_copy_feed(index);
            let may_send = self.leader().is_some()
                && epoch == self.config.epoch
                && self.store == StoreHealth::Sound;
            let wanted = may_send.then_some(self.now);
            self.peers[index].copy = CopyFeed { asked_for: Some(stream), wanted };
            // A node that has begun its log [anew](super::anew) keeps the checkpoint that is on its way.
            if may_send && !self.peers[index].release_checkpoint(stream) {
                self.outbox.push_back(Output::SendCheckpoint { to, stream });
            }
        }
        if self.peers[index].copy.carries(stream) {
            self.peers[index].copy.wanted = Some(self.now);
        } else {
            self.send(to, Message::Refuse(stream));
        }
    }

    pub(super) fn stop_copy_feed(&mut self, index: usize) {
        let peer = &mut self.peers[index];
        if let Some(stream) = peer.copy.wanted.take().and(peer.copy.asked_for) {
            self.outbox.push_back(Output::StopShipping { to: peer.name, stream });
        }
    }
}
