//! What an operator asks for. Any node takes a request, and passes it to the one that must do it.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use abreast_log::{Point, Position};
use abreast_replication::{
    Command, CommandError, Footing, LogId, MemberStatus, Name, Report, Status, StoreHealth, Trouble,
};
use abreast_store::Digest;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::digests::{DigestReport, Ruling, Verdict};
use crate::link::{Link, Purpose};
use crate::node::maintenance;
use crate::primary::group_commit::Turn;
use crate::runtime::shared::Shared;
use crate::wal::probe::probe_disk;
use crate::{DigestCheck, RequestError, Service, clock};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Replay or a digest may rightly wait this long, for a huge record or for checkpoints to catch up.
const MAX_STANDSTILL: Duration = Duration::from_secs(60);
/// A member that is busy with a large digest may miss a few heartbeats, and still deliver.
const MAX_SILENCE: Duration = Duration::from_secs(3);
/// How long a member may be past the position without saying that it is digesting there.
const MAX_UNANNOUNCED: Duration = Duration::from_secs(10);
/// How long `trust` waits for digests that may be on their way, before it does without.
const DIGEST_GRACE: Duration = Duration::from_secs(1);
/// How long `trust` waits for the trusted member to finish another command, before it refuses.
const BUSY_GRACE: Duration = Duration::from_secs(2);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    Command(Command),
    /// To the primary: mark a point at which all digest their whole state.
    Verify,
    /// What an operator says of this node's store. Without a verdict, any primary may rebuild it.
    Judge(StoreHealth, Option<Verdict>, Ruling),
    /// Try out this node's disk. It is unfinished if the syncs take longer than this.
    ProbeDisk(Duration),
    /// To the primary: raise the log's clock offset by the cluster clock's lead.
    ResetClock,
    /// Remember this ruling, which changes nothing about this node's store.
    Abide(Ruling),
}

/// With the record, if the request logged one. It has committed.
type Reply = Result<Option<LogId>, CommandError>;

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

/// Has the primary do `request`.
pub(crate) async fn ask_primary(
    shared: &Arc<Shared>,
    request: Request,
) -> Result<Option<LogId>, RequestError> {
    ask(shared, primary(shared).await?, request).await
}

/// Waits out an election. A backup also hears of a new primary a little after its clients do.
pub(crate) async fn primary(shared: &Shared) -> Result<Name, RequestError> {
    let deadline = clock::now() + 2 * shared.options.tuning.timing.silence;
    loop {
        let primary = shared.machine(|it| it.primary());
        if primary.is_some() || clock::now() > deadline {
            return primary.ok_or(RequestError::NoPrimary);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Has the member `name` do `request`.
pub(crate) async fn ask(
    shared: &Arc<Shared>,
    name: Name,
    request: Request,
) -> Result<Option<LogId>, RequestError> {
    if name == shared.name {
        return Ok(perform(shared, request).await?);
    }
    let contact = shared.with_peers(|it| it.contact(name));
    let exchange = async {
        let mut link = contact.call(shared, Purpose::Request).await?;
        link.sender.send(&request).await?;
        // The other node gives up on a command first, unless it is frozen.
        let patience = 2 * shared.options.tuning.timing.patience;
        tokio::time::timeout(patience, link.receiver.receive::<Reply>()).await?
    };
    let unreachable = |error: io::Error| RequestError::Unreachable {
        name: name.to_string(),
        reason: error.to_string(),
    };
    Ok(exchange.await.map_err(unreachable)??)
}

pub(crate) async fn answer(shared: &Arc<Shared>, mut link: Link) -> io::Result<()> {
    let reply = perform(shared, link.receiver.receive().await?).await;
    link.sender.send(&reply).await
}

async fn perform(shared: &Arc<Shared>, request: Request) -> Reply {
    if !shared.is_running() {
        return Err(CommandError::NotRunning);
    }
    match request {
        Request::Command(order) => command(shared, order).await.map(|()| None),
        Request::Verify => mark_point(shared).await,
        Request::ResetClock => reset_clock(shared).await,
        Request::Judge(health, verdict, ruling) => {
            // A doubt that it has raised against itself would otherwise land after the judgement.
            let withdraw = |shared: &Arc<Shared>| shared.drive(|it| it.machine.withdraw_doubt());
            while shared.is_running() && !withdraw(shared) {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            let doubt = shared.machine(|it| it.doubt());
            let record = move |shared: &Arc<Shared>| {
                shared.events.digests.lock().abide_by(ruling);
                // Until now it was passed over, and may have raised another.
                withdraw(shared);
                overrule(shared, health, verdict.as_ref()).map(|()| true)
            };
            judge(shared, doubt, record).await.map(|()| None)
        }
        Request::Abide(ruling) => {
            let record = move |shared: &Arc<Shared>| {
                shared.events.digests.lock().abide_by(ruling);
                maintenance::save_case(shared, shared.folder.vfs(), true).map(|()| true)
            };
            judge(shared, None, record).await.map(|()| None)
        }
        Request::ProbeDisk(limit) => match probe_disk(shared) {
            Ok(latency) if latency <= limit => Ok(None),
            _ => Err(CommandError::Unfinished),
        },
    }
}

pub(crate) async fn command(shared: &Arc<Shared>, command: Command) -> Result<(), CommandError> {
    let (commander, finished) = oneshot::channel();
    shared.drive(|driver| {
        driver.machine.command(clock::now(), command).map(|()| driver.commander = Some(commander))
    })?;
    finished.await.unwrap_or(Err(CommandError::Unfinished))
}

/// Sets the `health` of this node's store, whatever its digests have said.
pub(crate) fn overrule(
    shared: &Arc<Shared>,
    health: StoreHealth,
    verdict: Option<&Verdict>,
) -> io::Result<()> {
    shared.events.digests.lock().overrule();
    shared.folder.set_verdict(verdict)?;
    maintenance::set_health(shared, health)
}

/// Has `record` judge this node's store, and then settles that `doubt` of it, if it says that it did.
pub(crate) async fn judge(
    shared: &Arc<Shared>,
    doubt: Option<u64>,
    record: impl FnOnce(&Arc<Shared>) -> io::Result<bool> + Send + 'static,
) -> Result<(), CommandError> {
    let record = {
        let shared = Arc::clone(shared);
        move || {
            let _swapping = shared.swapping.lock();
            record(&shared).map_err(|error| shared.fail(error.into()))
        }
    };
    match (tokio::task::spawn_blocking(record).await, doubt) {
        (Ok(Ok(true)), Some(doubt)) => command(shared, Command::Settle { doubt }).await,
        (Ok(Ok(true)), None) => Ok(()),
        _ => Err(CommandError::Unfinished),
    }
}

/// Only a commit shows that no other primary had acknowledged anything when the point was marked.
async fn mark_point(shared: &Arc<Shared>) -> Reply {
    let (service, point) = with_turn(shared, |shared, turn| {
        let service = shared.drive(|driver| driver.leadership.as_mut()?.ask_to_verify())?;
        let batches = turn.seal();
        let point = batches.last().filter(|last| last.header().point == Point::Verify);
        let point = point.map(|last| last.end().into());
        turn.log(batches);
        Some((service, point?))
    })
    .await?;
    await_commit(shared, &service, point).await
}

async fn reset_clock(shared: &Arc<Shared>) -> Reply {
    let (service, record) = with_turn(shared, |shared, turn| {
        let (service, draft) = shared.drive(|driver| driver.plan_clock_reset(shared))?;
        let Some(draft) = draft else { return Some((service, None)) };
        let sequencer = service.sequencer.as_ref()?;
        let (epoch, position) = (sequencer.end().epoch, sequencer.append(draft).ok()?.position);
        turn.log(turn.seal());
        Some((service, Some(LogId { epoch, position })))
    })
    .await?;
    let Some(record) = record else { return Ok(None) };
    await_commit(shared, &service, record).await
}

/// Does `work` that seals, on a thread that may wait. It gives None if this node is not the primary.
async fn with_turn<T: Send + 'static>(
    shared: &Arc<Shared>,
    work: impl FnOnce(&Arc<Shared>, Turn<'_>) -> Option<T> + Send + 'static,
) -> Result<T, CommandError> {
    let shared = Arc::clone(shared);
    let outcome = tokio::task::spawn_blocking(move || work(&shared, Turn::take(&shared))).await;
    outcome.map_err(|_| CommandError::Unfinished)?.ok_or(CommandError::NotPrimary)
}

/// Answers once `service` has committed its `record`, since until then a failover could undo it.
async fn await_commit(shared: &Shared, service: &Service, record: LogId) -> Reply {
    let (mut progress, position) = (service.progress(), record.position);
    let settled = progress.wait_for(|progress| progress.readable >= position || progress.ended);
    match tokio::time::timeout(shared.options.tuning.timing.patience, settled).await {
        Ok(Ok(progress)) if progress.readable >= position => Ok(Some(record)),
        _ => Err(CommandError::Unfinished),
    }
}

/// Marks a member's store as wrong. The primary's can be only while every backup is suspect and a
/// `verify` has shown them alike, and that is then the same as trusting them.
pub(crate) async fn rebuild(shared: &Arc<Shared>, name: Name) -> Result<(), RequestError> {
    let status = shared.machine(|it| it.status());
    status.members.iter().find(|m| m.name == name).ok_or(CommandError::NotMember(name))?;
    let another = |wanted| {
        healths(&status.members).find(|(other, health)| *other != name && *health == wanted)
    };
    let leads = status.config.as_ref().is_some_and(|config| config.leader == Some(name));
    match (leads, another(StoreHealth::Sound), another(StoreHealth::Suspect)) {
        (false, Some(_), _) => {
            ask(shared, name, Request::Judge(StoreHealth::Wrong, None, Ruling::default()))
                .await
                .map(drop)
        }
        (true, Some(_), _) => Err(CommandError::IsPrimary(name).into()),
        (true, None, Some((suspect, _))) => {
            let backups =
                Vec::from_iter(status.members.iter().map(|m| m.name).filter(|it| *it != name));
            if !shared.events.digests.lock().are_alike_against(&backups, name, shared.name) {
                return Err(RequestError::BackupsMayDiffer(name.to_string()));
            }
            trust(shared, suspect).await.map(drop)
        }
        (_, None, _) => Err(CommandError::NoBackup.into()),
    }
}

/// Settles a disagreement in favour of the store of `trusted`, and marks the members on another side
/// as wrong. Returns the names of those. **No other store is cleared unless it is sound, and has shown
/// that it is alike.** Any that may be on its side, or cannot be reached, is put in doubt, and compared
/// before it serves.
/// If it fails halfway, the [`Verdict`] keeps wrong data from spreading until it is run again.
pub(crate) async fn trust(shared: &Arc<Shared>, trusted: Name) -> Result<Vec<Name>, RequestError> {
    let (status, uncompared) = await_comparison(shared, trusted).await;
    let member = status.members.iter().find(|m| m.name == trusted);
    if member.ok_or(CommandError::NotMember(trusted))?.report.is_some_and(|it| !has_store(&it)) {
        return Err(CommandError::NoStore(trusted).into());
    }
    let unheard = |name: Name| {
        let reason = "it has not been heard from lately".to_owned();
        RequestError::Unreachable { name: name.to_string(), reason }
    };
    let standing = healths(&status.members).find(|(name, _)| *name == trusted);
    let (_, standing) = standing.ok_or_else(|| unheard(trusted))?;
    // The others would be stopped or condemned for a store that could get its data only from them.
    if is_yet_to_be_filled(&status, trusted) {
        return Err(CommandError::NoStore(trusted).into());
    }
    // It is suspect, but on no other side, and would be left with nobody to serve.
    if shared.events.digests.lock().of(trusted, shared.name).is_some_and(|it| it.has_wrong_cache) {
        return Err(RequestError::WrongCache(trusted.to_string()));
    }
    // A member that only this node does not hear would go on serving the other side's data. One that
    // is really gone soon leaves the sync set, unless nobody leads.
    let mut reports = status.members.iter().filter(|m| m.reachable).filter_map(|m| m.report);
    if reports.any(|report| !report.leaderless)
        && let Some(missing) = status.members.iter().find(|m| m.in_sync_set && !m.reachable)
    {
        return Err(unheard(missing.name));
    }
    // A member that is down may be the wrong one, and has to be passed over whatever that costs.
    if status.primary.is_some_and(|primary| uncompared.contains(&primary))
        && status.members.iter().all(|member| member.reachable)
        && !can_take_over(shared, &status, trusted).await
    {
        return Err(RequestError::CannotTakeOver(trusted.to_string()));
    }
    // One that is in doubt already is suspect for that, which puts it on neither side.
    let is_doubted = |name| is_doubted(shared, &status, name);
    let differs = |name| differs(shared, name, trusted);
    // Two stores that were both stopped may have been for different faults, and the digests that
    // showed those may be forgotten by now.
    let has_lost = standing == StoreHealth::Suspect && !is_doubted(trusted);
    let is_open = |name| is_doubted(name) || has_lost && !differs(name);
    let mut judged: Vec<_> = healths(&status.members).collect();
    judged.retain(|&(name, health)| {
        name == trusted || health != StoreHealth::Suspect || !is_open(name)
    });
    judged.retain(|(name, _)| !uncompared.contains(name));
    let (present, names): (Vec<_>, Vec<_>) = (status.members.iter().map(|member| member.name))
        .partition(|name| judged.iter().any(|(other, _)| other == name));
    let has_absentees = !names.is_empty();
    let is_on_its_side = |&(name, health): &(Name, StoreHealth)| {
        name == trusted || [health, standing] == [StoreHealth::Sound; 2] && !differs(name)
    };
    let (right, mut wrong): (Vec<_>, Vec<_>) = judged.into_iter().partition(is_on_its_side);
    let verdict = {
        let digests = shared.events.digests.lock();
        let lineage = |name| Some(&digests.of(name, shared.name)?.lineage);
        let lineages = right.iter().map(|&(name, _)| lineage(name).ok_or_else(|| unheard(name)));
        Verdict::trusting(lineages.collect::<Result<Vec<_>, _>>()?)
    };
    let ruling = shared.events.digests.lock().last_ruling().next(present, clock::wall_ms());
    // Without the coordinator, the absentees learn of the ruling from those that are told it.
    let has_coordinator = !status.troubles.contains(&Trouble::NoCoordinator);
    if has_absentees && has_coordinator {
        _ = command(shared, Command::Doubt { names }).await;
    }
    // These are serving, and would otherwise learn of it only after `trust` has answered.
    for &name in uncompared.iter().filter(|_| has_coordinator) {
        _ = ask(shared, name, Request::Command(Command::Doubt { names: vec![name] })).await;
    }
    // The primary goes last, so that no other wrong store takes over from it.
    wrong.sort_by_key(|(name, _)| Some(*name) == status.primary);
    for (name, _) in &wrong {
        ask(
            shared,
            *name,
            Request::Judge(StoreHealth::Wrong, Some(verdict.clone()), ruling.clone()),
        )
        .await?;
    }
    // Even a sound one must forget its digests, if others dispute them or may come back to.
    // If not, it still keeps the ruling, for a store that is no member now.
    let is_undisputed = wrong.is_empty() && !has_absentees;
    for (name, health) in right {
        let request = match health == StoreHealth::Sound && is_undisputed {
            true => Request::Abide(ruling.clone()),
            false => Request::Judge(StoreHealth::Sound, None, ruling.clone()),
        };
        ask(shared, name, request).await?;
    }
    await_stop(shared, uncompared).await;
    Ok(wrong.into_iter().map(|(name, _)| name).collect())
}

/// Waits until each of the members has stopped, or the grace is over. Without the coordinator they
/// learn that they were passed over only with the others' next digests.
async fn await_stop(shared: &Shared, mut serving: Vec<Name>) {
    let deadline = clock::now() + DIGEST_GRACE;
    loop {
        let members = members(shared);
        serving.retain(|name| healths(&members).any(|it| it == (*name, StoreHealth::Sound)));
        if serving.is_empty() || clock::now() >= deadline {
            return;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// A quiet cluster makes no swaps, so only a trial shows that the coordinator is full. The member
/// makes it itself, as it will have to make the swap that elects it.
async fn can_take_over(shared: &Arc<Shared>, status: &Status, name: Name) -> bool {
    let bars_elections =
        |it: &Trouble| matches!(it, Trouble::NoCoordinator | Trouble::CoordinatorRefuses);
    let is_in_sync_set = status.members.iter().any(|it| it.name == name && it.in_sync_set);
    if !is_in_sync_set || status.troubles.iter().any(bars_elections) {
        return false;
    }
    let deadline = clock::now() + BUSY_GRACE;
    loop {
        match ask(shared, name, Request::Command(Command::TrySwap)).await {
            Err(RequestError::Refused(CommandError::Busy)) if clock::now() < deadline => {}
            outcome => return outcome.is_ok(),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Whether the member is empty though another is not, or is waiting for a copy for no fault of its store.
fn is_yet_to_be_filled(status: &Status, name: Name) -> bool {
    let mut reports = status.members.iter().filter_map(|it| it.report);
    let is_empty = |report: Report| report.durable.position == Position::ZERO;
    let own = status.members.iter().find(|it| it.name == name).and_then(|it| it.report);
    own.is_some_and(|own| {
        is_empty(own) && !reports.all(is_empty)
            || own.rebuilding && own.store == StoreHealth::Sound && status.primary.is_some()
    })
}

fn is_doubted(shared: &Shared, status: &Status, name: Name) -> bool {
    status.config.as_ref().and_then(|it| it.member(name)?.doubt).is_some()
        || shared.events.digests.lock().is_passed_over(name)
}

fn differs(shared: &Shared, name: Name, trusted: Name) -> bool {
    let check = shared.events.digests.lock().check(name, trusted, shared.name);
    matches!(check, DigestCheck::Differs(_))
}

/// The status, and who is [`uncompared`] in it, once nobody is or the grace is over.
async fn await_comparison(shared: &Shared, trusted: Name) -> (Status, Vec<Name>) {
    let deadline = clock::now() + DIGEST_GRACE;
    // It is taken once, or a running scrub would outrun every member.
    let point = last_digest(shared);
    loop {
        let status = shared.machine(|it| it.status());
        let uncompared = uncompared(shared, &status, trusted, point);
        if uncompared.is_empty() || clock::now() >= deadline {
            return (status, uncompared);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// The position of the last state digest that any sound member has given.
fn last_digest(shared: &Shared) -> Position {
    let members = members(shared);
    let digests = shared.events.digests.lock();
    let sound = healths(&members).filter(|it| it.1 == StoreHealth::Sound);
    let bulletins = sound.filter_map(|(name, _)| digests.of(name, shared.name));
    bulletins.map(DigestReport::last_state).max().unwrap_or(Position::ZERO)
}

/// The members that are sound, as `trusted` is, and have shown neither that they are like it up to
/// `point` nor that they are not.
fn uncompared(shared: &Shared, status: &Status, trusted: Name, point: Position) -> Vec<Name> {
    let with = |wanted| healths(&status.members).filter(move |it| it.1 == wanted).map(|it| it.0);
    let sound: Vec<_> = with(StoreHealth::Sound).collect();
    if !sound.contains(&trusted) {
        return Vec::new();
    }
    let stopped: Vec<_> =
        with(StoreHealth::Suspect).filter(|it| !is_doubted(shared, status, *it)).collect();
    let report_of = |name| status.members.iter().find(|it| it.name == name)?.report;
    let digests = || shared.events.digests.lock();
    // One that has been passed over reports that a little later.
    let is_undisputed = |name| {
        sound.contains(&name)
            && !is_doubted(shared, status, name)
            && !differs(shared, name, trusted)
            && digests().is_shown_alike(name, trusted, &stopped, shared.name)
    };
    let has_kept_up = |name| {
        report_of(name).is_some_and(|it| it.readable >= point)
            && digests_underway(shared, name).keys().all(|at| *at > point)
            && digests().has_matched_until(point, name, trusted, shared.name)
    };
    // Even if all are sound, since the store that showed a fault may have been replaced.
    let is_alike = |name| name == trusted || is_undisputed(name) && has_kept_up(name);
    // Its digests say nothing of the store that it is about to have.
    let may_copy_wrong_store = |name| {
        report_of(name).is_some_and(|it| it.rebuilding || it.copying)
            && !status.primary.is_some_and(is_alike)
    };
    let others =
        sound.iter().copied().filter(|it| *it != trusted && !differs(shared, *it, trusted));
    others.filter(|name| !is_alike(*name) || may_copy_wrong_store(*name)).collect()
}

fn has_store(report: &Report) -> bool {
    report.footing == Footing::Whole
}

/// The members that can be reached and have a store to be judged, and what each says of it.
pub(crate) fn healths(members: &[MemberStatus]) -> impl Iterator<Item = (Name, StoreHealth)> {
    members
        .iter()
        .filter(|m| m.reachable)
        .filter_map(|m| Some((m.name, m.report.filter(has_store)?.store)))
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

fn digests_underway(shared: &Shared, name: Name) -> BTreeMap<Position, u64> {
    shared.inspect(|driver| match name == shared.name {
        true => driver.store.digests_underway(),
        false => driver.peers.gossip(name).digests_underway,
    })
}

fn members(shared: &Shared) -> Vec<MemberStatus> {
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
