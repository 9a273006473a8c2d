//! What the driver measures so that a primary can tell whether another node would do better, and
//! the reasons for which it then hands over.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Name;

/// Quicker syncs than this are not worth a handover, however quick the others are.
const SLOW_SYNC: Duration = Duration::from_millis(20);
/// As `SLOW_SYNC`, for a store's writes, which are far larger.
const SLOW_STORE: Duration = Duration::from_millis(50);
/// As `SLOW_SYNC`, for a round trip.
const SLOW_TRIP: Duration = Duration::from_millis(20);
/// How many times as long as a backup's they must take. Disks that share a load are all slow.
const RATIO: u32 = 10;

/// Why a leader hands its role over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Reason {
    /// See [`Reach::Far`](crate::Reach::Far).
    #[error("this node's links are too slow for a lease")]
    SlowLinks,
    /// It was elected, and another node has long been further with its replay.
    #[error("this node's replay is far behind another's")]
    Behind,
    /// It can save no write at all.
    #[error("this node's disk is stuck, or its log reaches nobody")]
    Stopped,
    /// Its log or its store keeps holding it up.
    #[error("this node's disk keeps hanging")]
    Hanging,
    /// See [`Degradation::Packets`](crate::Degradation::Packets).
    #[error("this node loses packets")]
    LostPackets,
    /// Each jump voids its lease.
    #[error("this node's time of day keeps jumping")]
    ClockJumps,
    /// It reaches only the nodes that call it back.
    #[error("this node cannot open connections")]
    CannotCall,
    /// Two backups have room that it lacks.
    #[error("this disk is nearly full")]
    DiskFull,
    /// Every write waits for the primary's sync, but only for the quickest backup's.
    #[error("this disk is far slower than a backup's")]
    SlowLog,
    /// Every node writes the same checkpoints, so the times of those writes can be compared.
    #[error("this store is far slower than a backup's")]
    SlowStore,
    /// Another node has replaced it. See [`Report::lapsed`](crate::Report::lapsed).
    #[error("this node has been unable to serve for seconds")]
    Lapsed,
    /// See [`Command::Switchover`](crate::Command::Switchover).
    #[error("a switchover was asked for")]
    Ordered,
}

/// How long a node's disk has lately taken. None where it has done no such work.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskTimes {
    /// For a sync of the log.
    pub sync: Option<Duration>,
    /// For each kind of call by which the store writes. A primary gives its medians and its
    /// backups' means, so that a stall counts against a handover wherever it is.
    pub store: [Option<Duration>; 3],
}

/// A primary's measurements, and those that its backups have passed on.
#[derive(Clone, Debug, Default)]
pub struct Readings {
    /// Its own.
    pub times: DiskTimes,
    /// Its store has lately held back writes.
    pub is_store_pressed: bool,
    /// Several peers that it cannot call have called it.
    pub are_calls_failing: bool,
    /// Each of the other members.
    pub backups: BTreeMap<Name, BackupReadings>,
}

/// One backup's part of the [`Readings`].
#[derive(Clone, Copy, Debug, Default)]
pub struct BackupReadings {
    /// Its own.
    pub times: DiskTimes,
    /// Its replay waits for its checkpoints.
    pub is_congested: bool,
    /// Its disk has ample room.
    pub has_room: bool,
    /// Its disk is so full that it takes no log.
    pub leaves_log: bool,
    /// The primary is short of room, and would not be on that disk.
    pub has_more_room: bool,
}

/// A test that is too costly to run all the time. It passes if it bears out the [`Reason`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Probe {
    /// The member syncs without a break for a moment, and each sync takes no longer than this. A
    /// slow primary sends few batches, so a backup's disk may seem quick only because it is idle.
    Disk(Name, Duration),
    /// This node tries to call every peer, and reaches none.
    Calls,
}

/// Whether a node at the [distance](crate::Report::distance) `own` would be a far slower primary than one at `other`.
pub(crate) fn is_far_beside(own: Option<Duration>, other: Option<Duration>) -> bool {
    own.zip(other).is_some_and(|(own, other)| own >= SLOW_TRIP.max(other * RATIO))
}

impl DiskTimes {
    pub(crate) fn has_slower_log_than(&self, other: &Self) -> bool {
        self.sync.zip(other.sync).is_some_and(|(own, other)| own >= SLOW_SYNC.max(other * RATIO))
    }

    /// Whether the other store is far quicker at something that is slow here, and clearly so in all.
    pub(crate) fn has_slower_store_than(&self, other: &Self) -> bool {
        let mut pairs = self.store.into_iter().zip(other.store).filter_map(|(a, b)| a.zip(b));
        let total = |times: &Self| times.store.into_iter().flatten().sum::<Duration>();
        pairs.any(|(own, other)| own >= SLOW_STORE.max(other * RATIO))
            && total(other) * 2 <= total(self)
    }
}

impl Readings {
    /// What must pass before the role goes to `successor` for `reason`.
    pub(crate) fn probe(&self, reason: Reason, successor: Name) -> Option<Probe> {
        let sync = self.times.sync.unwrap_or_default();
        match reason {
            Reason::SlowLog => Some(Probe::Disk(successor, sync / RATIO)),
            // Its log must not be much slower than this one.
            Reason::SlowStore => Some(Probe::Disk(successor, SLOW_SYNC.max(sync * 2))),
            Reason::CannotCall => Some(Probe::Calls),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn time(ms: u64) -> Option<Duration> {
        (ms > 0).then(|| Duration::from_millis(ms))
    }

    #[test]
    fn it_takes_a_slow_disk_and_one_that_is_far_quicker() {
        let times = |ms| DiskTimes { sync: time(ms), ..DiskTimes::default() };
        let is_slower = |(own, other)| times(own).has_slower_log_than(&times(other));
        assert!(is_slower((50, 1)));
        assert!(![(50, 40), (50, 6), (50, 0), (15, 1)].into_iter().any(is_slower));
    }

    #[test]
    fn it_takes_a_slow_store_and_one_that_is_far_quicker_and_not_slow_in_another_way() {
        let times = |ms: [u64; 3]| DiskTimes { sync: None, store: ms.map(time) };
        let is_slower = |own, other| times(own).has_slower_store_than(&times(other));
        assert!(is_slower([300, 1, 1], [30, 5, 0]) && is_slower([1, 1, 300], [1, 1, 30]));
        for no_gain in [[31, 1, 1], [0, 1, 1], [1, 1, 300]] {
            assert!(!is_slower([300, 1, 1], no_gain));
        }
        assert!(!is_slower([40, 40, 40], [1, 1, 1]));
    }
}
