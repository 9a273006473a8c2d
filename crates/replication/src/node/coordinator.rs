//! Reading, swapping and adopting the config.
//!
//! Every swap builds on the version that the node knows. So once it sees any later version, by
//! whatever way, none of its swaps is in doubt any more: one of them made the next version, or none
//! ever will.
//!
//! A start is a swap too. It gives the process its [`Incarnation`], which voids whatever was said
//! under its name before, and the current epoch as its promise, whatever its disk says.

use super::{Node, Phase, State};
use crate::mutation::Mutation;
use crate::{Config, Halt, Incarnation, Output, Time};

#[derive(Debug, Default)]
pub(super) struct Coordinator {
    request: Option<Request>,
    /// The last request failed. No swap is tried until a read succeeds, because each that fails
    /// leaves a doubt.
    pub(super) failing: bool,
    /// When a request last failed.
    pub(super) failed_at: Option<Time>,
    /// Since when every request has.
    pub(super) failing_since: Option<Time>,
    /// How many swaps have failed since the config last changed, and when the last did.
    refused: (u32, Time),
    /// The version that this process's last swap made.
    pub(super) swapped: u64,
    read_at: Time,
}

#[derive(Debug)]
enum Request {
    /// A read, begun when this version was known.
    Read(u64),
    Swap(Box<Config>),
}

impl Coordinator {
    #[cfg(feature = "weakenings")]
    pub(super) fn resting_until(read_at: Time) -> Self {
        Self { read_at, ..Self::default() }
    }

    pub(super) fn can_swap(&self) -> bool {
        self.request.is_none() && !self.failing
    }

    pub(super) fn is_swapping(&self) -> bool {
        matches!(self.request, Some(Request::Swap(_)))
    }
}

impl Node {
    /// Reads the coordinator, unless a request is under way.
    pub(super) fn read_config(&mut self) {
        if self.coordinator.request.is_none() {
            self.coordinator.request = Some(Request::Read(self.config.version));
            self.outbox.push_back(Output::ReadConfig);
        }
    }

    /// Peers pass on every change. This is for the node that hears from none of them.
    pub(super) fn poll_coordinator(&mut self) {
        if self.now >= self.coordinator.read_at {
            self.read_config();
        }
    }

    /// Tries to apply `change` to the config, and says whether the attempt could be made now.
    pub(super) fn swap(&mut self, change: impl FnOnce(&mut Config)) -> bool {
        let possible = self.coordinator.can_swap();
        if possible {
            let mut config = self.config.clone();
            change(&mut config);
            self.request_swap(config);
        }
        possible
    }

    fn request_swap(&mut self, mut config: Config) {
        config.version += 1;
        self.coordinator.request = Some(Request::Swap(Box::new(config.clone())));
        self.outbox.push_back(Output::SwapConfig(config));
    }

    fn take_request(&mut self, failed: bool) -> Request {
        let pause = if failed { self.timing.heartbeat * 2 } else { self.timing.poll };
        self.coordinator.failing = failed;
        self.coordinator.failing_since =
            failed.then(|| self.coordinator.failing_since.unwrap_or(self.now));
        self.coordinator.read_at = self.now + pause;
        self.coordinator.request.take().expect("each request gets one answer")
    }

    pub(super) fn on_coordinator_failed(&mut self) {
        self.coordinator.failed_at = Some(self.now);
        if let Request::Swap(_) = self.take_request(true) {
            self.coordinator.refused = (self.coordinator.refused.0 + 1, self.now);
        }
    }

    /// A swap is tried again only after a read has succeeded, so several failures show this.
    pub(super) fn are_swaps_refused(&self) -> bool {
        let (count, last) = self.coordinator.refused;
        count >= 3 && self.is_within(self.timing.patience, last)
    }

    pub(super) fn on_config_read(&mut self, config: Config) {
        let known = match self.take_request(false) {
            Request::Read(version) => version,
            Request::Swap(attempt) => attempt.version - 1,
        };
        if self.phase == Phase::Starting {
            self.announce_start(config);
        } else if config.cluster != self.config.cluster || config.version < known {
            self.halt(Halt::WrongCluster);
        } else {
            self.adopt(config);
        }
    }

    pub(super) fn on_config_swapped(&mut self) {
        let Request::Swap(config) = self.take_request(false) else { panic!("that was a read") };
        (self.coordinator.swapped, self.coordinator.refused.0) = (config.version, 0);
        if self.phase != Phase::Starting {
            self.adopt(*config);
        } else if config.outdated_by.contains_key(&self.name) {
            self.halt(Halt::WrongCluster);
        } else {
            self.run(*config);
        }
    }

    fn announce_start(&mut self, mut config: Config) {
        if let Err(error) = self.levels.check(config.level)
            && !self.is_weakened(Mutation::StartAtAnyLevel)
        {
            return self.halt(Halt::Level(error));
        }
        let later = self.later_edition_than(&config);
        let Some(member) = config.members.iter_mut().find(|member| member.name == self.name) else {
            return self.halt(Halt::NotMember);
        };
        // The coordinator has gone back. It would give out used epochs, and name an old sync set.
        // The nodes of that set may know no better, so this one leaves word for them.
        if let Some(later) = later {
            return match config.outdated_by.insert(self.name, later) {
                Some(said) if said == later => self.halt(Halt::WrongCluster),
                _ => self.request_swap(config),
            };
        }
        config.outdated_by.remove(&self.name);
        member.incarnation = Some(Incarnation(config.version + 1));
        member.newest_level = self.levels.newest;
        member.start_id = Some(self.epoch_id);
        member.client_address = Some(self.client_address.clone());
        // The epoch was given to an earlier process, whose records this disk may have forgotten.
        config.leader.take_if(|leader| *leader == self.name);
        self.request_swap(config);
    }

    /// Joins the cluster as the process that `config` names.
    pub(super) fn run(&mut self, config: Config) {
        let incarnation = config.member(self.name).and_then(|member| member.incarnation);
        self.incarnation = incarnation.expect("the start has been announced");
        self.phase = Phase::Running;
        self.config = config;
        self.lost |= self.config.sync_set.contains(&self.name) && self.log.end() < self.floor();
        self.recall_holdings();
        self.watch.heard = self.now;
        // An earlier process may have confirmed a heartbeat a moment ago.
        self.bind();
        self.outbox.push_back(Output::Configured(self.config.clone()));
        self.update_peers();
    }

    /// Moves on to `config`, if it is newer. This is the fence: see [`Node::step_down`].
    pub(super) fn adopt(&mut self, config: Config) {
        if config.version <= self.config.version {
            return;
        }
        match config.member(self.name) {
            None => return self.halt(Halt::NotMember),
            Some(member) if member.incarnation != Some(self.incarnation) => {
                return self.halt(Halt::Superseded);
            }
            Some(_) => {}
        }
        let raised = config.epoch > self.config.epoch;
        if raised {
            self.leave_epoch();
            self.step_down();
            self.watch.failures += u32::from(self.config.leader.is_some());
        }
        if config.floor.epoch >= self.config.epoch {
            self.watch.failures = 0;
        }
        self.coordinator.refused.0 = 0;
        self.config = config;
        self.update_peers();
        self.outbox.push_back(Output::Configured(self.config.clone()));
        if raised {
            self.enter_epoch();
        } else if let State::Leader(leader) = &mut self.state {
            leader.doubted.clear();
        }
    }
}
