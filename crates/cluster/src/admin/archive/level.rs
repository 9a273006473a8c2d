//! The format level to label an archive with, so that a roll-back can still read it.
//!
//! During an upgrade the log may bring newer formats before the config does, so a backup's own config
//! says too little, and its build too much. But a primary's config is as new as that of any node that
//! has logged a record, and its reports say which version it has. A node that has that version too knows
//! a level for all that the report calls committed. That takes no coordinator.

use std::time::Duration;

use abreast_log::Position;
use abreast_replication::{FormatLevel, Role, SupportedLevels};

use crate::clock;
use crate::runtime::shared::Shared;

/// A primary reports at every heartbeat, so after this long there is none.
const REPORT_WITHIN: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// A level at least as new as all that was logged or stored up to the committed `position`, and no newer than
/// the cluster's. None if no primary vouches for one. It may block for a moment.
pub(super) fn through(shared: &Shared, position: Position) -> Option<FormatLevel> {
    let deadline = clock::now() + REPORT_WITHIN;
    loop {
        let (status, version, level) =
            shared.machine(|it| (it.status(), it.config().version, it.config().level));
        let mut reports = status.members.iter().filter_map(|member| member.report);
        if level == SupportedLevels::THIS_BUILD.newest
            || reports.any(|it| {
                it.role == Role::Primary && it.committed >= position && it.version <= version
            })
        {
            return Some(level);
        }
        if clock::now() > deadline {
            return None;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}
