//! `abreast verify`: every member digests its whole state at one position.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use abreast_log::Position;
use abreast_replication::{CommandError, LogId, MemberStatus, Name};
use abreast_store::Digest;
use serde::{Deserialize, Serialize};

use super::requests::{POLL_INTERVAL, Request, ask_primary};
use crate::RequestError;
use crate::digests::DigestReport;
use crate::runtime::shared::Shared;

/// Replay or a digest may rightly wait this long, for a huge record or for checkpoints to catch up.
const MAX_STANDSTILL: Duration = Duration::from_secs(60);
/// A member that is busy with a large digest may miss a few heartbeats, and still deliver.
const MAX_SILENCE: Duration = Duration::from_secs(3);
/// How long a member may be past the position without saying that it is digesting there.
const MAX_UNANNOUNCED: Duration = Duration::from_secs(10);

/// Every member's digest of its whole state at one position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verification {
    /// The position.
    pub position: Position,
    /// Every member.
    pub members: Vec<MemberDigest>,
}

/// One member's part in a [`Verification`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberDigest {
    /// The member.
    pub name: String,
    /// Its digest, or why there is none.
    pub digest: Result<Digest, String>,
}

impl Verification {
    /// Whether every member answered, and all agree.
    pub fn passed(&self) -> bool {
        self.members.iter().all(|m| m.digest.is_ok() && m.digest == self.members[0].digest)
    }
}

/// Compares what the members have on their disks. A digest of bytes that only memory has does not count.
pub(crate) async fn verify(shared: &Arc<Shared>) -> Result<Verification, RequestError> {
    const ROT: &str = "its files are damaged on the disk, and are being rewritten from memory: \
        check that disk, and verify again";
    let point = mark_verify_point(shared).await?;
    let mut verification = gather_digests(shared, point).await;
    let rot_found_at = |name: Name| {
        shared.inspect(|driver| match name == shared.name {
            true => driver.store.rot_found_at(),
            false => driver.peers.gossip(name).rot_found_at,
        })
    };
    for member in verification.members.iter_mut().filter(|member| member.digest.is_ok()) {
        if member.name.parse().is_ok_and(|name| rot_found_at(name) >= point.position) {
            member.digest = Err(ROT.to_owned());
        }
    }
    Ok(verification)
}

/// A committed record that comes after every write acknowledged before the call.
pub(crate) async fn mark_verify_point(shared: &Arc<Shared>) -> Result<LogId, RequestError> {
    Ok(ask_primary(shared, Request::Verify).await?.ok_or(CommandError::Unfinished)?)
}

/// Waits for each member's digest for as long as that advances, or its replay towards it does.
pub(crate) async fn gather_digests(shared: &Shared, point: LogId) -> Verification {
    let mut waits: Vec<_> = members(shared).iter().map(|m| (Wait::new(m.name), None)).collect();
    while shared.is_running() && waits.iter().any(|(_, outcome)| outcome.is_none()) {
        tokio::time::sleep(POLL_INTERVAL).await;
        let members = members(shared);
        for (wait, outcome) in waits.iter_mut().filter(|(_, outcome)| outcome.is_none()) {
            let member = members.iter().find(|m| m.name == wait.name && m.reachable);
            let bulletin =
                shared.events.digests.lock().of(wait.name, shared.name).map(DigestReport::latest);
            let report = (member.and_then(|member| member.report)).map(|it| Replayed {
                readable: it.readable,
                rebuilding: it.rebuilding || it.copying,
            });
            let steps = steps_towards(shared, wait.name, point.position);
            *outcome = wait.look(point, report, &bulletin.unwrap_or_default(), steps);
        }
    }
    let members = waits.into_iter().map(|(wait, outcome)| {
        let digest = outcome.unwrap_or(Err("the node that was asked is stopping"));
        MemberDigest { name: wait.name.to_string(), digest: digest.map_err(str::to_owned) }
    });
    Verification { position: point.position, members: members.collect() }
}

/// A count that grows as the member's digest at `position` advances, if it is at work on that.
fn steps_towards(shared: &Shared, name: Name, position: Position) -> Option<u64> {
    digests_underway(shared, name).get(&position).copied()
}

pub(super) fn digests_underway(shared: &Shared, name: Name) -> BTreeMap<Position, u64> {
    shared.inspect(|driver| match name == shared.name {
        true => driver.store.digests_underway(),
        false => driver.peers.gossip(name).digests_underway,
    })
}

pub(super) fn members(shared: &Shared) -> Vec<MemberStatus> {
    shared.machine(|it| it.status()).members
}

/// What a member's report says of its way to a point.
#[derive(Clone, Copy)]
struct Replayed {
    readable: Position,
    rebuilding: bool,
}

/// The wait for one member's digest. It counts looks instead of reading the clock, so that a stall
/// of this process is not held against the member.
struct Wait {
    name: Name,
    reached: Position,
    steps: Option<u64>,
    idle: Duration,
    silent: Duration,
}

impl Wait {
    fn new(name: Name) -> Self {
        Self {
            name,
            reached: Position::ZERO,
            steps: None,
            idle: Duration::ZERO,
            silent: Duration::ZERO,
        }
    }

    /// Call it every [`POLL_INTERVAL`], with the member's report if it can be reached, and its
    /// [`steps_towards`] the digest.
    fn look(
        &mut self,
        point: LogId,
        report: Option<Replayed>,
        bulletin: &DigestReport,
        steps: Option<u64>,
    ) -> Option<Result<Digest, &'static str>> {
        let position = point.position;
        if let Some(digest) = bulletin.whole_at(point) {
            return Some(match bulletin.has_wrong_cache {
                true => Err("its cache differs from its files: check its memory, and restart it"),
                false => Ok(digest),
            });
        }
        let Some(report) = report else {
            self.silent += POLL_INTERVAL;
            return (self.silent > MAX_SILENCE).then_some(Err("it cannot be reached"));
        };
        let reached = report.readable.min(position);
        let moves = reached > self.reached || steps != self.steps;
        self.idle = if moves { Duration::ZERO } else { self.idle + POLL_INTERVAL };
        (self.reached, self.steps, self.silent) = (reached, steps, Duration::ZERO);
        if report.rebuilding {
            Some(Err("it is being rebuilt"))
        } else if steps.is_some() {
            (self.idle > MAX_STANDSTILL).then_some(Err("its digest stands still: check its disk"))
        } else if reached == position && self.idle > MAX_UNANNOUNCED {
            Some(Err("it passed that position without a digest, by a restart or a rebuild"))
        } else {
            (self.idle > MAX_STANDSTILL)
                .then_some(Err("its replay stands still before that position"))
        }
    }
}

#[cfg(test)]
mod tests {
    use abreast_log::Epoch;

    use super::*;

    #[test]
    fn a_digest_is_waited_for_however_long_it_advances_and_no_longer() {
        let point = LogId { epoch: Epoch(1), position: Position(7) };
        let (mut wait, bulletin) = (Wait::new("a".parse().unwrap()), DigestReport::default());
        let report = Some(Replayed { readable: Position(9), rebuilding: false });
        let mut look = |steps| wait.look(point, report, &bulletin, Some(steps));
        let patience = MAX_STANDSTILL.div_duration_f64(POLL_INTERVAL).round() as usize;
        for steps in 0..100 {
            assert!((0..patience).all(|_| look(steps).is_none()));
        }
        let outcome = (0..3).find_map(|_| look(99));
        assert_eq!(outcome, Some(Err("its digest stands still: check its disk")));
    }
}
