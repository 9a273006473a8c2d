//! The changes of primary that a node has seen.

use std::collections::VecDeque;

use abreast_log::Epoch;
use abreast_replication::Role;
use serde::{Deserialize, Serialize};

use crate::clock;

const FAILOVERS_REMEMBERED: usize = 16;

/// A change of primary.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failover {
    /// When it was seen, in milliseconds since 1970.
    pub time_ms: u64,
    /// The new primary's epoch.
    pub epoch: Epoch,
    /// The old primary.
    pub from: String,
    /// The new one, which may be the same.
    pub to: String,
}

#[derive(Debug, Default)]
pub(crate) struct Failovers {
    last: Option<(Epoch, String)>,
    pub(crate) recent: VecDeque<Failover>,
}

impl Failovers {
    pub(crate) fn observe(&mut self, status: &abreast_replication::Status) {
        let primary = status.members.iter().find(|member| Some(member.name) == status.primary);
        let Some((name, report)) = primary.and_then(|p| Some((p.name, p.report?))) else { return };
        let epoch = report.epoch;
        if report.role != Role::Primary || self.last.as_ref().is_some_and(|l| l.0 >= epoch) {
            return;
        }
        tracing::info!(%epoch, primary = %name, "the cluster has a primary");
        if let Some((_, from)) = self.last.replace((epoch, name.to_string())) {
            if self.recent.len() == FAILOVERS_REMEMBERED {
                self.recent.pop_front();
            }
            let (time_ms, to) = (clock::wall_ms(), name.to_string());
            self.recent.push_back(Failover { time_ms, epoch, from, to });
        }
    }
}
