//! Adding a member.
//!
//! A new member may come to hold one of the two copies of a write, and an old value of the coordinator
//! would not wait for it. So its addition needs three records, as a write does. It is
//! [pending](Member::is_pending) until two nodes have a copy of that value on disk. Either of those then
//! objects to a value that [lacks the change](crate::Config::changed_at).

use super::Node;
use crate::mutation::Mutation;
use crate::{CommandError, LogId, Member, Report};

impl Node {
    /// Whether two nodes that could object to an older value have `version` on disk.
    fn is_noted_twice(&self, version: u64) -> bool {
        let has_noted = |report: &Report| {
            let noted = report.noted.filter(|_| !self.is_weakened(Mutation::AdmitBeforeDisk));
            noted.unwrap_or(report.version) >= version
                && (report.durable != LogId::default() || self.config.is_new())
        };
        let voices = self.live_reports();
        voices.iter().filter(|(name, it)| self.config.takes_part(*name) && has_noted(it)).count()
            >= 2
    }

    /// An operator who accepts a loss has said that the other nodes are gone for good. They cannot
    /// come back to elect without the new member.
    pub(super) fn may_admit_alone(&self) -> bool {
        self.acceptance.is_some_and(|it| it.alone) || self.is_weakened(Mutation::AdmitAtOnce)
    }

    /// Whether a member that is added now could be admitted.
    pub(super) fn could_admit(&self) -> bool {
        self.may_admit_alone() || self.is_noted_twice(0)
    }

    pub(super) fn advance_add(&mut self, member: Member) -> Option<Result<(), CommandError>> {
        match self.config.member(member.name) {
            Some(added) if added.peer_address == member.peer_address => {
                (!added.is_pending).then_some(Ok(()))
            }
            Some(_) => Some(Err(CommandError::AlreadyMember(member.name))),
            None => {
                if self.could_admit() || member.is_reader {
                    let is_pending = !self.may_admit_alone() && !member.is_reader;
                    self.swap(|config| config.members.push(Member { is_pending, ..member }));
                }
                None
            }
        }
    }

    /// Any node finishes an addition, since the one that began it may be gone.
    pub(super) fn advance_admission(&mut self) {
        let changed_at = self.config.changed_at.unwrap_or(self.config.version);
        if self.config.members.iter().any(|member| member.is_pending)
            && (self.may_admit_alone() || self.is_noted_twice(changed_at))
        {
            self.swap(|config| config.members.iter_mut().for_each(|it| it.is_pending = false));
        }
    }
}
