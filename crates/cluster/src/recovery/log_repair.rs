//! Puts a damaged log together again, when no primary can be elected without it.
//!
//! A log has no holes, so a start ends it at the damage and sets the rest aside. If another node has
//! all the writes, that is the end of it. If the cluster stops, the node looks for the records that it
//! had, in what it has set aside and on every other node, and starts again to append them.
//!
//! So replication has no part in this, and sees only a disk that comes back with more of the log that
//! it once had. If that is all of it, the disk has lost nothing, and counts as after any restart.
//!
//! A bad last group is usually a torn write, which nobody was told of. But it may have been confirmed,
//! and damaged in both logs since. So it is looked for too, though the disk does not count as damaged.
//!
//! All nodes are asked at once, and a failed search is repeated, so a sector that becomes readable again is
//! still used. On a full disk the finds are saved in the reserve, if that would hold them twice. If a
//! record is in no log but another node's store is past it, the node takes a copy of that store. If neither
//! node knows where its log ended, an operator must accept a loss, which may lose nothing.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use abreast_log::{Batch, Finds, Mark, Outline, Position, Remnant};
use abreast_replication::{Footing, Incarnation, Input, Name, StoreHealth};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::data_dir::{Loss, Restoration, WayBack};
use crate::link::{Flow, Link};
use crate::peers::reverse_dial;
use crate::recovery::loss::set_aside;
use crate::runtime::shared::Shared;
use crate::wal::GROUP_BYTES;
use crate::{Error, clock};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The least pause before the same nodes are asked again, in case a sector can be read by then.
const PAUSE: Duration = Duration::from_secs(3);
/// How often a search that is awaited may fail before an operator may go on without it.
const TRIES: u32 = 5;
/// For a node's offer, which takes few reads.
const PATIENCE: Duration = Duration::from_secs(120);
/// Before it sends a batch it reads all of its log, and each MiB of bad sectors there takes two
/// minutes. To give up may cost writes, and the link breaks anyway if the node is gone.
const READING_PATIENCE: Duration = Duration::from_secs(3600);
/// After so long without a word from any node, a search may go on with what it has, or says whom it waits for.
const SILENCE: Duration = Duration::from_secs(3);
/// So many fit into a message. With more, the last takes in the rest.
const MAX_GAPS: usize = 4096;

/// A node's first answer to a search.
#[derive(Debug, Serialize, Deserialize)]
struct Offer {
    /// Of its log, and of what that was before any damage.
    outlines: Vec<Outline>,
    /// The end of its log, if it has a sound store to go with that.
    end: Option<Mark>,
}

/// What a node sends besides sound batches, once it has been told the gaps.
#[derive(Debug, Serialize, Deserialize)]
enum Note {
    /// The next frame has the bytes of a [`Remnant`].
    Damaged {
        span: (Position, Position),
        offset: usize,
    },
    End,
}

/// How a search has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Outcome {
    /// A start would now have more of the log.
    Found,
    Nothing,
    /// Nothing was found, but not everything could be looked at.
    Failed,
}

/// Ends the node, which then starts again, once it has found more of its log.
pub(crate) async fn keep_searching(shared: &Arc<Shared>) {
    let (mut rest_until, mut failures, mut is_settled) = (None, 0, true);
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        if let Err(error) = consider_going_back(shared) {
            return shared.fail(error);
        }
        let Some(due) = shared.machine(|it| it.search()) else { continue };
        let began = clock::now();
        if !due.is_awaited && rest_until.is_some_and(|until| began < until) {
            continue;
        }
        // A torn write has no sector that may yet be read.
        if !due.is_awaited && is_settled && shared.folder.has_torn_write().unwrap_or(false) {
            rest_until = Some(began + PAUSE);
            continue;
        }
        let peers: Vec<Name> = due.peers.iter().map(|(name, _)| *name).collect();
        let outcome = search(shared, &peers).await.unwrap_or_else(|error| {
            tracing::warn!("the search for the rest of the log has failed: {error}");
            Outcome::Failed
        });
        is_settled = outcome == Outcome::Nothing;
        match outcome {
            Outcome::Found => return shared.fail(Error::LogIsBack),
            Outcome::Failed if due.is_awaited && failures + 1 < TRIES => {
                failures += u32::from(pause_unless_restarted(shared, &due.peers).await);
                continue;
            }
            Outcome::Failed | Outcome::Nothing => failures = 0,
        }
        let input = if outcome == Outcome::Failed { Input::SearchFailed } else { Input::Searched };
        due.peers.into_iter().for_each(|(_, process)| shared.handle(input(process)));
        rest_until = Some(clock::now() + PAUSE.max(clock::now() - began));
    }
}

/// The error ends the node, which then starts again from its store.
fn consider_going_back(shared: &Shared) -> Result<(), Error> {
    let is_due = || shared.is_running() && shared.machine(|it| it.should_go_back());
    if !is_due() {
        return Ok(());
    }
    // No copy is installed meanwhile.
    let _swapping = shared.swapping.lock();
    if is_due() && WayBack::choose(&shared.folder)? { Err(Error::LogIsStranded) } else { Ok(()) }
}

/// A node that has found its own log starts again, and so ends the others' searches. That is no failure of theirs.
/// Says whether it paused in full.
async fn pause_unless_restarted(shared: &Shared, processes: &[(Name, Incarnation)]) -> bool {
    let until = clock::now() + PAUSE;
    let is_same =
        |&(name, process): &(Name, Incarnation)| process_of(shared, name) == Some(process);
    while clock::now() < until && processes.iter().all(is_same) {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    processes.iter().all(is_same)
}

fn process_of(shared: &Shared, name: Name) -> Option<Incarnation> {
    shared.machine(|it| it.config().member(name)?.incarnation)
}

async fn search(shared: &Arc<Shared>, peers: &[Name]) -> io::Result<Outcome> {
    let (folder, end) = (&shared.folder, shared.tail.log.history().end);
    let Some(mut loss) = folder.loss()? else { return Ok(Outcome::Nothing) };
    loss.look_again(folder, end.position)?;

    let mut peers = peers.to_vec();
    if loss.is_torn() {
        // What was confirmed is in the sync set, and needs no search as far as a log there reaches.
        let mut members = shared.machine(|it| it.status()).members;
        members.retain(|member| member.in_sync_set && member.reachable);
        peers.retain(|name| members.iter().any(|member| member.name == *name));
        let ends = members.iter().filter_map(|member| member.report).map(|report| report.durable);
        let best = ends.max().unwrap_or_default();
        if best.epoch > end.epoch {
            return Ok(Outcome::Nothing);
        }
        if best > end.into() {
            let beyond = Round::run(shared, &peers, &mut loss, best.position).await?;
            if !beyond.has_found_more() {
                return Ok(beyond.in_vain());
            }
        }
    }
    let round = Round::run(shared, &peers, &mut loss, end.position).await?;
    let Round { wanted, finds, .. } = &round;
    if !wanted.holds(end) {
        return Ok(round.in_vain());
    }
    let reach = finds.reach(end.position);
    let ends = round.offers.iter().filter_map(|offer| offer.end);
    let ends = ends.filter(|it| wanted.holds(*it) && it.position > reach);
    let start =
        ends.filter(|it| finds.reach(it.position) > it.position).max_by_key(|it| it.position);
    loss.due = match start {
        _ if reach > end.position || loss.is_undone_by(end) => Some(Restoration::Extend),
        Some(start) => Some(Restoration::From(start)),
        None => return Ok(round.in_vain()),
    };
    // A node that has caught up forgets its loss under this lock.
    let _swapping = shared.swapping.lock();
    let is_needed = shared.is_running() && shared.machine(|it| it.search()).is_some();
    if is_needed {
        folder.set_loss(&loss)?;
    }
    Ok(if is_needed { Outcome::Found } else { Outcome::Nothing })
}

/// The records that are wanted, and the gaps among those that have been found.
type Order = (Outline, Vec<(Position, Position)>);

/// What comes from a node that is asked.
enum Answer {
    /// It then waits to be told what to send.
    Offer(Offer, oneshot::Sender<Order>),
    Batch(Batch),
    Remnant(Remnant),
    End(io::Result<()>),
}

/// One look for the records `after` a position. All nodes are asked at once, so none holds up another.
struct Round<'a> {
    shared: &'a Arc<Shared>,
    after: Position,
    wanted: Outline,
    finds: Finds,
    offers: Vec<Offer>,
    /// The nodes that have more to send.
    pending: Vec<Name>,
    /// One that could not be searched.
    failed: Option<Name>,
    /// What has been found and is yet to be set aside, and its size.
    unsaved: (Vec<Batch>, usize),
}

impl<'a> Round<'a> {
    /// Sets aside what the `peers` have of the `loss`, or can mend of it.
    async fn run(
        shared: &'a Arc<Shared>,
        peers: &[Name],
        loss: &mut Loss,
        after: Position,
    ) -> io::Result<Self> {
        let folder = &shared.folder;
        let dirs = set_aside(folder, loss.is_torn())?;
        loop {
            let wanted = shared.machine(|it| loss.wanted(it.config()));
            let finds = match after < wanted.end().1 {
                true => Finds::search(&**folder.vfs(), &dirs, &wanted, after)?,
                false => Finds::default(),
            };
            let (pending, (offers, failed, unsaved)) = (peers.to_vec(), Default::default());
            let mut round = Self { shared, after, wanted, finds, offers, pending, failed, unsaved };
            let is_final = round.gather(loss).await?;
            round.save()?;
            if is_final {
                shared.handle(Input::SearchHeldUp(round.failed));
                return Ok(round);
            }
        }
    }

    /// False if an offer has shown that more is wanted. Then all must be asked again.
    async fn gather(&mut self, loss: &mut Loss) -> io::Result<bool> {
        let (mut askers, (sender, mut answers)) = (JoinSet::new(), mpsc::channel(1));
        let is_torn = loss.is_torn();
        for &peer in &self.pending {
            let (shared, sender, after) = (Arc::clone(self.shared), sender.clone(), self.after);
            askers.spawn(async move {
                let outcome = tokio::select! {
                    outcome = ask(&shared, peer, after, is_torn, &sender) => outcome,
                    () = restart_of(&shared, peer) => Err(io::Error::other("it has started again")),
                };
                _ = sender.send((peer, Answer::End(outcome))).await;
            });
        }
        let began = clock::now();
        let (mut reach, mut heard) = (self.after, began);
        while !self.pending.is_empty() {
            reach = self.finds.reach(reach);
            if reach >= self.wanted.end().1 {
                break;
            }
            let Ok(Some((peer, answer))) = timeout(SILENCE, answers.recv()).await else {
                // The next start searches for the rest, if that is still needed. But answers that
                // have been slow to come may go on so, and each would cost a start.
                if self.has_found_more() && clock::now() - heard >= 2 * (heard - began) {
                    break;
                }
                self.note_silence();
                continue;
            };
            heard = clock::now();
            match answer {
                Answer::Offer(offer, order) => {
                    self.offers.push(offer);
                    if self.learn(loss) {
                        return Ok(false);
                    }
                    _ = order.send((self.wanted.clone(), self.gaps()));
                }
                Answer::Batch(batch) => {
                    if self.wanted.holds(batch.end()) && self.finds.note(&batch) {
                        self.keep(batch)?;
                    }
                }
                Answer::Remnant(remnant) => {
                    let joined = self.finds.join(&self.wanted, remnant)?;
                    joined.into_iter().try_for_each(|batch| self.keep(batch))?;
                }
                Answer::End(outcome) => {
                    self.pending.retain(|name| *name != peer);
                    if let Err(error) = outcome {
                        tracing::warn!(%peer, "it could not be searched for log: {error}");
                        self.failed = Some(peer);
                    }
                }
            }
        }
        Ok(true)
    }

    /// Adds what the offers show of the log, and says whether more is wanted now.
    fn learn(&mut self, loss: &mut Loss) -> bool {
        // What one shows may be what links this log to another's.
        let outlines: Vec<_> = self.offers.iter().flat_map(|offer| &offer.outlines).collect();
        for _ in &outlines {
            outlines.iter().for_each(|outline| loss.outline.learn(outline));
        }
        let wanted = self.shared.machine(|it| loss.wanted(it.config()));
        let is_more = wanted.ends().any(|end| end.position > self.after && !self.wanted.holds(end));
        self.wanted = wanted;
        is_more
    }

    /// Waits no longer for nodes that are gone, or for any once the search is needless.
    fn note_silence(&mut self) {
        let due = self.shared.machine(|it| it.search());
        let is_due =
            |peer: &Name| due.iter().flat_map(|it| &it.peers).any(|(name, _)| name == peer);
        self.failed = self.pending.extract_if(.., |peer| !is_due(peer)).last().or(self.failed);
        self.shared.handle(Input::SearchHeldUp(self.pending.first().copied()));
    }

    fn gaps(&self) -> Vec<(Position, Position)> {
        let mut gaps = self.finds.gaps(self.after, self.wanted.end().1);
        if let Some(&(_, end)) = gaps.last() {
            gaps.truncate(MAX_GAPS);
            gaps.last_mut().expect("there is a gap").1 = end;
        }
        gaps
    }

    fn has_found_more(&self) -> bool {
        self.finds.reach(self.after) > self.after
    }

    fn in_vain(&self) -> Outcome {
        if self.failed.is_some() { Outcome::Failed } else { Outcome::Nothing }
    }

    fn keep(&mut self, batch: Batch) -> io::Result<()> {
        self.unsaved.1 += batch.bytes().len();
        self.unsaved.0.push(batch);
        if self.unsaved.1 >= 8 * GROUP_BYTES { self.save() } else { Ok(()) }
    }

    fn save(&mut self) -> io::Result<()> {
        let (Shared { folder, options, ballast, swapping, .. }, (batches, size)) =
            (&**self.shared, std::mem::take(&mut self.unsaved));
        if batches.is_empty() {
            return Ok(());
        }
        // The next start needs as much again, to append them.
        let may_draw = 2 * size as u64 <= ballast.held();
        let vfs = if may_draw { &ballast.drawing_vfs() } else { &options.storage.vfs };
        let _swapping = swapping.lock();
        folder.add_to_damaged_log(vfs, &batches)
    }
}

async fn restart_of(shared: &Shared, peer: Name) {
    let process = process_of(shared, peer);
    while process_of(shared, peer) == process {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Passes on what `peer` has of the records `after` a position.
async fn ask(
    shared: &Shared,
    peer: Name,
    after: Position,
    is_torn: bool,
    answers: &mpsc::Sender<(Name, Answer)>,
) -> io::Result<()> {
    let contact = shared.with_peers(|it| it.contact(peer));
    let (mut link, _loan) = reverse_dial::connect(shared, &contact, Flow::Search).await?;
    link.sender.send(&(after, is_torn)).await?;
    let offer = timeout(PATIENCE, link.receiver.receive_note()).await??;
    let (reply, order) = oneshot::channel();
    _ = answers.send((peer, Answer::Offer(offer, reply))).await;
    link.sender.send(&order.await.map_err(io::Error::other)?).await?;
    loop {
        let frame = timeout(READING_PATIENCE, link.receiver.receive_frame()).await??;
        let answer = match frame.message()? {
            None => Answer::Batch(Batch::decode(frame.data()?).map_err(io::Error::other)?),
            Some(Note::Damaged { span, offset }) => {
                let frame = timeout(READING_PATIENCE, link.receiver.receive_frame()).await??;
                Answer::Remnant(Remnant { span, offset, bytes: frame.data()? })
            }
            Some(Note::End) => return Ok(()),
        };
        _ = answers.send((peer, answer)).await;
    }
}

/// Answers another node's search, from the log and from what was set aside of it.
pub(crate) async fn answer(shared: &Arc<Shared>, mut link: Link) -> io::Result<()> {
    let (folder, log) = (&shared.folder, &shared.tail.log);
    let (after, is_torn) = link.receiver.receive().await?;
    let outlines = [Some(log.outline(after)), folder.loss()?.map(|loss| loss.outline)];
    let is_whole = shared.machine(|it| it.footing()) == Footing::Whole;
    let is_sound = is_whole && folder.health().is_ok_and(|it| it == StoreHealth::Sound);
    let end = is_sound.then(|| log.history().end);
    link.sender.send(&Offer { outlines: outlines.into_iter().flatten().collect(), end }).await?;

    let (wanted, gaps): Order = link.receiver.receive_note().await?;
    let (Some(first), Some(last)) = (gaps.first(), gaps.last()) else { return Ok(()) };
    let mut within = wanted.clone();
    within.limit(|_| last.1);
    let dirs = [vec![folder.log()], set_aside(folder, is_torn)?].concat();
    let finds = Finds::search(&**folder.vfs(), &dirs, &within, first.0)?;
    for batch in gaps.iter().flat_map(|gap| finds.read(&wanted, *gap)) {
        link.sender.put_batches(&[batch?]);
        link.sender.flush().await?;
    }
    for remnant in finds.read_damaged(&gaps) {
        let Remnant { span, offset, bytes } = remnant?;
        link.sender.send(&Note::Damaged { span, offset }).await?;
        link.sender.send_data(&bytes).await?;
    }
    link.sender.send(&Note::End).await
}
