//! The slow work of settling whose store is right.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use abreast_replication::{Command, LogId, Name, Status, StoreHealth};

use crate::admin::{requests, trust, verify};
use crate::digests::{Digests, Ruling};
use crate::node::maintenance;
use crate::runtime::shared::Shared;
use crate::{Verification, clock};

const INTERVAL: Duration = Duration::from_millis(100);
/// An audit may use this part of the node's memory.
const MEMORY_SHARE: u64 = 32;
/// A comparison has every node read all its data, so the pause after a vain one doubles, up to this.
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);

/// Audits the checkpoints whose digests are disputed. It reads the log from the disk, whose
/// checksums are checked, and not the batches that are still in memory.
pub(crate) async fn keep_auditing(shared: &Arc<Shared>) {
    while shared.is_running() {
        let Some(audit) = shared.events.digests.lock().next_audit() else {
            tokio::time::sleep(INTERVAL).await;
            continue;
        };
        let span = audit.span();
        tracing::warn!(?span, "the nodes' digests differ: working out the right one from the log");
        let read = |after| shared.tail.log.read(after).ok().filter(|_| shared.is_running());
        let memory = shared.options.memory / MEMORY_SHARE;
        let digest = abreast_store::audit(&shared.hash_secret, span, memory, read);
        if shared.is_running() {
            shared.events.digests.lock().audited(audit, digest);
        }
    }
}

/// If `abreast trust` has passed this node over, has its whole state compared with that of the
/// nodes that serve, and then has it go on or be rebuilt.
pub(crate) async fn keep_clearing_doubts(shared: &Arc<Shared>) {
    // A doubt that the last comparison left open, when that was, and how long to leave it.
    let (mut open, mut tried, mut pause) = (None, clock::now(), Duration::ZERO);
    loop {
        tokio::time::sleep(INTERVAL).await;
        let doubt = shared.machine(|it| it.doubt());
        let Some(doubt) = doubt else {
            if shared.events.digests.lock().is_passed_over(shared.name) {
                _ = requests::command(shared, Command::Doubt { names: vec![shared.name] }).await;
            }
            continue;
        };
        if open.replace(doubt) != Some(doubt) {
            pause = Duration::ZERO;
        }
        if clock::now() < tried + pause || !is_following(shared) {
            continue;
        }
        let ruling = shared.events.digests.lock().last_ruling().clone();
        if let Ok(point) = verify::mark_verify_point(shared).await {
            clear_doubt(shared, doubt, ruling, point).await;
            (tried, pause) = (clock::now(), LONGEST_PAUSE.min(2 * pause + Duration::from_secs(1)));
        }
    }
}

/// Whether it will replay a point that is marked now, and not be given a copy from beyond it.
fn is_following(shared: &Shared) -> bool {
    let status = shared.machine(|it| it.status());
    let own = status.members.iter().find(|it| it.name == shared.name).and_then(|it| it.report);
    status.primary.is_some()
        && own.is_some_and(|own| own.trusted && !own.rebuilding && own.store != StoreHealth::Wrong)
}

async fn clear_doubt(shared: &Arc<Shared>, doubt: u64, ruling: Ruling, point: LogId) {
    tracing::warn!("`abreast trust` passed this node over: comparing its data with the others'");
    let mut verification = verify::gather_digests(shared, point).await;
    let (status, doubt_now) =
        shared.inspect(|driver| (driver.machine.status(), driver.machine.doubt()));
    discard_withdrawn(&mut verification, &shared.events.digests.lock(), shared.name, point);
    let health = judge(&verification, &status, shared.name);
    if let Some(health) = health.filter(|_| doubt_now == Some(doubt)) {
        let record = move |shared: &Arc<Shared>| record(shared, health, ruling, point);
        let outcome = requests::judge(shared, Some(doubt), record).await;
        tracing::warn!(?health, ?outcome, "this node's data has been compared with the others'");
    }
}

/// Discards each digest that its member no longer gives. That member's store may have been replaced during
/// the wait for the others, and the new one's good health must not vouch for the old one's data.
fn discard_withdrawn(verification: &mut Verification, digests: &Digests, me: Name, point: LogId) {
    for member in &mut verification.members {
        let current = member.name.parse().ok().and_then(|it| digests.of(it, me)?.whole_at(point));
        if member.digest.as_ref().is_ok_and(|given| Some(*given) != current) {
            member.digest = Err("it has withdrawn its digest".into());
        }
    }
}

/// Records what the comparison at `point` has found, unless it is out of date. It may have taken
/// hours, in which the store may have been replaced, or have gone wrong.
fn record(
    shared: &Arc<Shared>,
    health: StoreHealth,
    ruling: Ruling,
    point: LogId,
) -> io::Result<bool> {
    if shared.events.digests.lock().own.whole_at(point).is_none() {
        return Ok(false);
    }
    shared.events.digests.lock().abide_by(ruling);
    let own =
        trust::healths(&shared.machine(|it| it.status()).members).find(|it| it.0 == shared.name);
    if health == StoreHealth::Wrong {
        requests::overrule(shared, health, None)?;
    } else if own.is_some_and(|(_, health)| health != StoreHealth::Wrong) {
        shared.events.digests.lock().vindicate(point.position);
        maintenance::set_health(shared, StoreHealth::Suspect)?;
    }
    Ok(true)
}

/// None unless the sound members that gave a digest are all with `me`, or all against. Nor is it
/// condemned while a member that a comparison has stopped is with it, or one that is down may be:
/// `trust` may have named that one, and failed before it told the others.
fn judge(verification: &Verification, status: &Status, me: Name) -> Option<StoreHealth> {
    let digest_of = |name: Name| {
        let member = verification.members.iter().find(|it| it.name == name.as_str())?;
        member.digest.clone().ok()
    };
    let own = digest_of(me)?;
    let sound = trust::healths(&status.members).filter(|(_, it)| *it == StoreHealth::Sound);
    let mut agreements = sound.filter_map(|(name, _)| Some(digest_of(name)? == own));
    let first = agreements.next()?;
    let is_doubted = |name| status.config.as_ref().and_then(|it| it.member(name)?.doubt).is_some();
    let stopped = trust::healths(&status.members).filter(|(_, it)| *it == StoreHealth::Suspect);
    let down = status.members.iter().filter(|it| !it.reachable).map(|it| it.name);
    let has_ally = (stopped.map(|(name, _)| name).chain(down))
        .any(|name| !is_doubted(name) && digest_of(name).is_none_or(|it| it == own));
    let health = if first { StoreHealth::Sound } else { StoreHealth::Wrong };
    (agreements.all(|it| it == first) && (first || !has_ally)).then_some(health)
}

#[cfg(test)]
mod tests {
    use abreast_log::Position;
    use abreast_store::Digest;

    use super::*;
    use crate::admin::verify::MemberDigest;
    use crate::digests::{Case, Coverage, Lineage};

    #[test]
    fn a_member_that_is_rebuilt_during_a_comparison_does_not_vouch_for_its_old_digest() {
        let [me, rebuilt, kept]: [Name; 3] = ["a", "b", "c"].map(|it| it.parse().unwrap());
        let point = LogId { position: Position(7), ..LogId::default() };
        let [mut own, mut other] = [Digests::default(), Digests::default()];
        own.verified(point, Digest(1));
        other.verified(point, Digest(2));
        own.heard(rebuilt, other.announcement(), me);
        own.heard(kept, other.announcement(), me);
        let members = [(me, 1), (rebuilt, 2), (kept, 2)]
            .map(|(name, it)| MemberDigest { name: name.to_string(), digest: Ok(Digest(it)) });
        let gathered = Verification { position: point.position, members: members.into() };
        let counted = |digests: &Digests| {
            let mut verification = gathered.clone();
            discard_withdrawn(&mut verification, digests, me, point);
            Vec::from_iter(verification.members.iter().map(|it| it.digest.is_ok()))
        };
        assert_eq!(counted(&own), [true; 3]);

        // It opens a copy from beyond the point, while the comparison waits for a fourth member.
        other.begin(Lineage::root(me), Coverage::default(), Case::default(), Position(9), &[]);
        own.heard(rebuilt, other.announcement(), me);
        assert_eq!(counted(&own), [true, false, true]);
    }
}
