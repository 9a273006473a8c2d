//! Format levels, by which adjacent releases run in one cluster.
//!
//! A level names every format at once: peer messages, log entries, value layouts and files. The
//! cluster decides on one level, in its [`Config`], and the primary passes that on to the log. Every
//! node writes and sends only what the log's level defines, whatever else its build knows.
//!
//! Two rules keep the level readable by all. A start records the newest level that its build
//! supports, and is refused unless the build supports the cluster's. An operator may raise the level
//! only as far as every member has recorded. Both are swaps of the one config, so they cannot cross.

use abreast_log::FormatLevel;

use crate::{Config, Member};

/// The levels that a build can write. It reads stored data of earlier ones too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SupportedLevels {
    /// The newest of the release before, so that the two can run together.
    pub oldest: FormatLevel,
    /// What a new cluster gets.
    pub newest: FormatLevel,
}

/// Why a build cannot run in a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LevelError {
    /// The upgrade to a later release has been finished.
    #[error(
        "the cluster uses format level {0}, which is too new for this version of Abreast: \
        install the version that the other members run"
    )]
    TooNew(FormatLevel),
    /// A release was skipped, or the upgrade to it was never finished.
    #[error(
        "the cluster uses format level {0}, which is too old for this version of Abreast: \
        upgrade one release at a time, and run `abreast finish-upgrade` after each"
    )]
    TooOld(FormatLevel),
}

impl SupportedLevels {
    /// Those of this build.
    pub const THIS_BUILD: Self = Self { oldest: FormatLevel::FIRST, newest: FormatLevel::NEWEST };

    /// Whether the build can run in a cluster at `level`.
    pub fn check(self, level: FormatLevel) -> Result<(), LevelError> {
        if level > self.newest {
            Err(LevelError::TooNew(level))
        } else if level < self.oldest {
            Err(LevelError::TooOld(level))
        } else {
            Ok(())
        }
    }
}

impl Config {
    /// The members that have started at some time. Any other has no data, and is checked when it starts.
    pub(crate) fn started_members(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| member.incarnation.is_some())
    }
}
