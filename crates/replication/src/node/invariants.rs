//! What holds between any two inputs, whatever has happened outside. The other modules rely on it.

use super::log::Work;
use super::{Node, Phase, State};
use crate::{Footing, Name, StoreHealth};

impl Node {
    /// The simulator calls this after every input. A real node does not, since an assertion that is
    /// wrong would stop every member at once.
    ///
    /// # Panics
    /// If one is broken, and no rule has been weakened.
    pub fn assert_invariants(&self) {
        if self.phase != Phase::Running || !self.weakenings.is_empty() {
            return;
        }
        let (config, log) = (&self.config, &self.log);
        let is_voter = |name: &Name| config.takes_part(*name);
        assert!(config.sync_set.iter().all(is_voter), "the sync set has only voters");
        assert!(!config.leader.is_some_and(|it| config.is_reader(it)), "no reader has an epoch");
        assert_eq!(self.peers.len() + 1, config.members.len(), "every other member is a peer");
        assert!(config.floor.epoch <= config.epoch, "an office is of an epoch that was raised");

        assert!(log.end().epoch <= config.epoch, "the epoch is a promise");
        assert!(log.committed <= log.durable, "a node commits only what it holds");
        assert!(log.durable <= log.end().position, "only what was appended is durable");

        let lacks_store = matches!(self.footing(), Footing::LogOnly(_));
        assert!(!lacks_store || self.store == StoreHealth::Wrong, "a missing store is a wrong one");

        if !matches!(self.state, State::Backup) {
            assert_eq!(config.leader, Some(self.name), "only the epoch's node stands or leads");
            assert_eq!(self.store, StoreHealth::Sound, "only a sound store stands or leads");
        }
        if let Some(leader) = self.leader() {
            assert_eq!(leader.first.epoch, config.epoch, "a leadership ends with its epoch");
            assert!(self.follow.is_none() && self.copy.is_none(), "a leader follows nobody");
            assert!(self.is_in_office() || !self.has_lease(), "a lease needs the office");
            assert!(
                self.is_in_office() || log.committed < leader.first.position,
                "so does a commit"
            );
        } else {
            assert_ne!(log.work, Work::Appending, "only a leader appends");
        }
    }
}
