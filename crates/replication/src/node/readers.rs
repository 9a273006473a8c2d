//! A node's part in the rules for [readers and regions](crate::region).

use super::Node;
use super::elect::Voice;
use crate::mutation::Mutation;
use crate::{CommandError, Config, Contact, FormatLevel, Halt, Name, Trouble};

impl Node {
    pub(super) fn check_level_for_readers(&self) -> Result<(), CommandError> {
        (self.config.level >= FormatLevel::READERS)
            .then_some(())
            .ok_or(CommandError::UpgradeUnfinished)
    }

    /// It is [pending](crate::Member::is_pending) meanwhile, as a new member is.
    pub(super) fn advance_making_voter(&mut self, name: Name) -> Option<Result<(), CommandError>> {
        match self.config.member(name) {
            None => return Some(Err(CommandError::NotMember(name))),
            Some(member) if member.takes_part() => return Some(Ok(())),
            Some(member) if member.is_reader && self.could_admit() => {
                let is_pending = !self.may_admit_alone();
                self.swap(|config| {
                    for member in config.members.iter_mut().filter(|it| it.name == name) {
                        (member.is_reader, member.is_pending) = (false, is_pending);
                    }
                });
            }
            Some(_) => {}
        }
        None
    }

    /// Says what is awaited, unless no standby region can have been promoted. An operator's word counts only if it
    /// was given to a running node, since a recovery's is given without this having been asked.
    pub(super) fn rule_out_promotion(&self) -> Result<(), Trouble> {
        if self.config.members.iter().all(|member| !member.is_reader)
            || self.config.is_being_promoted()
            || self.is_weakened(Mutation::IgnoreStandby)
        {
            return Ok(());
        }
        let voices = self.live_reports();
        if self.is_vouched_for_by(&voices) || self.is_resumed_by(&voices) {
            return Ok(());
        }
        let has_noted =
            |it: &Voice| self.touch.changed_to.is_some_and(|version| it.1.noted >= Some(version));
        let is_heard =
            |name| voices.iter().any(|it| it.0 == name && self.agrees(it) && has_noted(it));
        let unheard = self.config.unheard_standby(is_heard);
        unheard.map_or(Ok(()), |unheard| Err(Trouble::StandbyUnheard { unheard }))
    }

    /// Changes the value, if the standby regions have to note that this node is back.
    pub(super) fn advance_standby(&mut self) {
        let is_held_up = self.is_leaderless() || self.leader().is_some() && !self.has_lease();
        if is_held_up
            && self.touch.changed_to.is_none()
            && self.config.takes_part(self.name)
            && !self.may_serve_again()
        {
            self.swap(|_| {});
        }
    }

    /// Whether this leader may take up a lease that it lacks. If its whole region was frozen, its backups would
    /// give it one, and know no better.
    pub(super) fn may_serve_again(&self) -> bool {
        self.contact() == Contact::Kept || self.rule_out_promotion().is_ok()
    }

    /// Says what is awaited, if this region has just been promoted and a former voter may be running.
    pub(super) fn rule_out_old_region(&self) -> Result<(), Trouble> {
        let Some(promotion) =
            self.config.promotion.as_ref().filter(|_| self.config.is_being_promoted())
        else {
            return Ok(());
        };
        let quiet = self.timing.silence * 2;
        let former = self.peers.iter().filter(|peer| promotion.former.contains(&peer.name));
        let running =
            Vec::from_iter(former.filter(|it| self.is_within(quiet, it.heard)).map(|it| it.name));
        if !running.is_empty() {
            Err(Trouble::OldRegionRuns { running })
        } else if self.is_within(quiet, self.stirred) {
            Err(Trouble::Electing)
        } else {
            Ok(())
        }
    }

    /// Stops this node if a promotion has replaced its cluster, as the `config` of a `sender` shows. That
    /// must not be a copy of a reader that still runs here, such as one that was made for a drill.
    pub(super) fn heed_promotion(&mut self, sender: Name, config: &Config) -> bool {
        let is_replaced = config.promoted_in() > self.config.promoted_in()
            && !config.is_blank()
            && self.peer(sender).is_some_and(|peer| {
                self.live_report(peer).is_none()
                    && !self.is_within(self.timing.silence, self.stirred)
            });
        if is_replaced {
            self.halt(Halt::Promoted);
        }
        is_replaced
    }
}
