//! Puts a damaged log together again, when no primary can be elected without it.
//!
//! A log has no holes, so a start ends it at the damage and sets the rest aside. If another node has
//! all the writes, that is the end of it. If the cluster stops, the node looks for the records that it
//! had, in what it has set aside and on every other node, and starts again to append them.
//!
//! So replication has no part in this, and sees only a disk that comes back with more of the log that
//! it once had. If that is all of it, the disk has lost nothing, and counts as after any restart.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use abreast_log::{Batch, DiskError, Finds, Mark, Outline, Position, Writer};
use abreast_replication::{Config, Footing, Input, LogId, Name, StoreHealth};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::callback::{self, Flow};
use crate::folder::Folder;
use crate::link::Link;
use crate::shared::Shared;
use crate::writing::GROUP_BYTES;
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
/// So many fit into a message. With more, the last takes in the rest.
const MAX_GAPS: usize = 4096;

/// What the log had before damage ended it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Loss {
    outline: Outline,
    extent: Extent,
    /// What the next start is to do.
    due: Option<Restoration>,
}

/// Whether the outline has all that the disk has lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Extent {
    All,
    /// The end of the log could not be read. It is among the files that were set aside.
    Unread,
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Restoration {
    /// Append what follows the log.
    Extend,
    /// Begin the log anew here. A record before that is in no log any more, but another node's store
    /// and log reach this one, and can go on with the rest.
    From(Mark),
}

impl Loss {
    /// Reads the log, which is about to be ended at its damage. It is known to have `synced` a record.
    pub(crate) fn survey(
        folder: &Folder,
        checkpoint: Position,
        synced: Option<Mark>,
    ) -> io::Result<Self> {
        let (mut outline, mut is_complete) =
            Outline::read(&**folder.vfs(), &folder.log(), checkpoint)?;
        is_complete &= !synced.is_some_and(|synced| outline.extend_to(synced));
        let extent = if is_complete { Extent::All } else { Extent::Unread };
        let mut loss = Self { outline, extent, due: None };
        if folder.has_loss()? {
            // As in an election, the log with the higher end has all that was committed in the other.
            let earlier = folder.loss()?;
            if !is_complete || earlier.as_ref().is_none_or(|it| it.extent != Extent::All) {
                loss.extent = Extent::Unknown;
            }
            if let Some(earlier) = earlier.filter(|it| it.outline.end() >= loss.outline.end()) {
                loss.outline = earlier.outline;
            }
        }
        Ok(loss)
    }

    /// Adds what the files that were set aside show now.
    fn look_again(&mut self, folder: &Folder, after: Position) -> io::Result<()> {
        if self.extent == Extent::Unread && folder.vfs().exists(&folder.damaged_log())? {
            let (mut outline, is_complete) =
                Outline::read(&**folder.vfs(), &folder.damaged_log(), after)?;
            if outline.end() >= self.outline.end() {
                outline.learn(&self.outline);
                self.outline = outline;
                self.extent = if is_complete { Extent::All } else { Extent::Unread };
            }
        }
        Ok(())
    }

    /// The records to bring back: none of a fork, or in whose place a later primary has written.
    fn wanted(&self, config: &Config) -> Outline {
        let mut outline = self.outline.clone();
        outline.end_before(|epoch, id| config.epoch_ids.get(&epoch).is_some_and(|own| *own != id));
        outline.limit(|epoch| config.limit_of(epoch));
        outline
    }

    /// The last record that the log is known to have had.
    pub(crate) fn end(&self) -> LogId {
        let (epoch, position) = self.outline.end();
        LogId { epoch, position }
    }

    fn is_undone_by(&self, end: Mark) -> bool {
        self.extent == Extent::All && self.outline.holds(end) && self.end() == end.into()
    }

    /// Has the next start append what it can, as a search does once it has found something.
    #[cfg(test)]
    pub(crate) fn due_from(self, start: Option<Mark>) -> Self {
        Self { due: Some(start.map_or(Restoration::Extend, Restoration::From)), ..self }
    }

    pub(crate) fn is_due(&self) -> bool {
        self.due.is_some()
    }

    /// Does what is due at a start. A crash leaves some of the records appended, and the rest due.
    pub(crate) fn restore(
        mut self,
        folder: &Folder,
        config: &Config,
        mut writer: Writer,
        open: impl Fn() -> Result<Writer, DiskError>,
    ) -> Result<(), Error> {
        let wanted = self.wanted(config);
        let start = match self.due.take() {
            Some(Restoration::From(start)) if start.position > writer.end().position => start,
            _ => writer.end(),
        };
        // A log that has gone another way since may have records that were confirmed.
        if wanted.holds(start) && wanted.holds(writer.end()) {
            let finds =
                Finds::search(&**folder.vfs(), &folder.old_logs()?, &wanted, start.position)?;
            let reach = finds.reach(start.position);
            if start != writer.end() && reach > start.position {
                drop(writer);
                folder.keep_log()?;
                writer = open()?;
                writer.reset(start)?;
            }
            let (mut group, mut size, mut end) = (Vec::new(), 0, writer.end());
            for batch in finds.read(&wanted, (start.position, reach)) {
                let Some(batch) = Some(batch?).filter(|batch| batch.follows(end)) else { break };
                (size, end) = (size + batch.bytes().len(), batch.end());
                group.push(batch);
                if size >= GROUP_BYTES {
                    writer.append(&std::mem::take(&mut group))?;
                    size = 0;
                }
            }
            writer.append(&group)?;
        }
        let is_undone = self.is_undone_by(writer.end());
        tracing::warn!(end = %writer.end().position, is_whole = is_undone, "the log is restored");
        Ok(if is_undone { folder.forget_loss() } else { folder.set_loss(&self) }?)
    }
}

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
    /// The next frame may be a damaged copy of the batch after this position.
    Damaged(Position),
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
    let (mut rest_until, mut failures) = (None, 0);
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let Some(due) = shared.driver.lock().machine.search() else { continue };
        let began = clock::now();
        if !due.is_awaited && rest_until.is_some_and(|until| began < until) {
            continue;
        }
        let peers: Vec<Name> = due.peers.iter().map(|(name, _)| *name).collect();
        let outcome = search(shared, &peers).await.unwrap_or_else(|error| {
            tracing::warn!("the search for the rest of the log has failed: {error}");
            Outcome::Failed
        });
        match outcome {
            Outcome::Found => return shared.fail(Error::LogIsBack),
            Outcome::Failed if due.is_awaited && failures + 1 < TRIES => {
                failures += 1;
                tokio::time::sleep(PAUSE).await;
                continue;
            }
            Outcome::Failed | Outcome::Nothing => failures = 0,
        }
        let input = if outcome == Outcome::Failed { Input::SearchFailed } else { Input::Searched };
        due.peers.into_iter().for_each(|(_, process)| shared.handle(input(process)));
        rest_until = Some(clock::now() + PAUSE.max(clock::now() - began));
    }
}

async fn search(shared: &Arc<Shared>, peers: &[Name]) -> io::Result<Outcome> {
    let (folder, end) = (&shared.folder, shared.tail.log.history().end);
    let Some(mut loss) = folder.loss()? else { return Ok(Outcome::Nothing) };
    loss.look_again(folder, end.position)?;

    let (mut links, mut offers) = (Vec::new(), Vec::new());
    for name in peers {
        let contact = shared.driver.lock().peers.contact(*name);
        let ask = async {
            let (mut link, loan) = callback::connect(shared, &contact, Flow::Search).await?;
            link.sender.send(&end.position).await?;
            let offer: Offer = timeout(PATIENCE, link.receiver.receive()).await??;
            io::Result::Ok(((link, loan), offer))
        };
        match ask.await {
            Ok((link, offer)) => {
                links.push(link);
                offers.push(offer);
            }
            Err(error) => tracing::warn!(peer = %name, "it cannot be asked for log: {error}"),
        }
    }
    // What one shows may be what links this log to another's.
    let outlines: Vec<_> = offers.iter().flat_map(|offer| &offer.outlines).collect();
    for _ in &outlines {
        outlines.iter().for_each(|outline| loss.outline.learn(outline));
    }

    let wanted = loss.wanted(shared.driver.lock().machine.config());
    let mut in_vain = if offers.len() < peers.len() { Outcome::Failed } else { Outcome::Nothing };
    if !wanted.holds(end) {
        return Ok(in_vain);
    }
    let last = wanted.end().1;
    let look = || match end.position < last {
        true => Finds::search(&**folder.vfs(), &folder.old_logs()?, &wanted, end.position),
        false => Ok(Finds::default()),
    };
    let mut finds = look()?;
    for (link, _loan) in links {
        let gaps = finds.gaps(end.position, last);
        if gaps.is_empty() {
            break;
        }
        match fetch(shared, link, (&wanted, &finds), gaps).await {
            Ok(false) => continue,
            Ok(true) => {}
            Err(error) => {
                tracing::warn!("not all of the missing log has come: {error}");
                in_vain = Outcome::Failed;
            }
        }
        finds = look()?;
    }

    let reach = finds.reach(end.position);
    let ends = offers.iter().filter_map(|offer| offer.end);
    let ends = ends.filter(|it| wanted.holds(*it) && it.position > reach);
    let start =
        ends.filter(|it| finds.reach(it.position) > it.position).max_by_key(|it| it.position);
    loss.due = match start {
        _ if reach > end.position || loss.is_undone_by(end) => Some(Restoration::Extend),
        Some(start) => Some(Restoration::From(start)),
        None => return Ok(in_vain),
    };
    // A node that has caught up forgets its loss under this lock.
    let _swapping = shared.swapping.lock();
    let is_needed = shared.is_running() && shared.driver.lock().machine.search().is_some();
    if is_needed {
        folder.set_loss(&loss)?;
    }
    Ok(if is_needed { Outcome::Found } else { Outcome::Nothing })
}

/// Sets aside what the peer has of the `gaps`, or can mend of our `own`, and says whether there was any.
async fn fetch(
    shared: &Shared,
    mut link: Link,
    (wanted, own): (&Outline, &Finds),
    mut gaps: Vec<(Position, Position)>,
) -> io::Result<bool> {
    let last = gaps[gaps.len() - 1].1;
    gaps.truncate(MAX_GAPS);
    gaps.last_mut().expect("there is a gap").1 = last;
    link.sender.send(&(wanted, gaps)).await?;
    let (mut batches, mut size, mut has_any) = (Vec::new(), 0, false);
    loop {
        let frame = timeout(READING_PATIENCE, link.receiver.receive_frame()).await??;
        let note = frame.message()?;
        let is_last = matches!(note, Some(Note::End));
        let batch = match note {
            None => Some(Batch::decode(frame.data()?).map_err(io::Error::other)?),
            Some(Note::Damaged(before)) => {
                let copy = timeout(READING_PATIENCE, link.receiver.receive_frame()).await??;
                own.join(wanted, before, &copy.data()?)?
            }
            Some(Note::End) => None,
        };
        if let Some(batch) = batch {
            (size, has_any) = (size + batch.bytes().len(), true);
            batches.push(batch);
        }
        if size >= 8 * GROUP_BYTES || (is_last && size > 0) {
            let _swapping = shared.swapping.lock();
            shared.folder.add_to_damaged_log(&shared.options.storage.vfs, &batches)?;
            (batches, size) = (Vec::new(), 0);
        }
        if is_last {
            return Ok(has_any);
        }
    }
}

/// Answers another node's search, from the log and from all that was ever set aside of it.
pub(crate) async fn answer(shared: &Arc<Shared>, mut link: Link) -> io::Result<()> {
    let (folder, log) = (&shared.folder, &shared.tail.log);
    let after = link.receiver.receive().await?;
    let outlines = [Some(log.outline(after)), folder.loss()?.map(|loss| loss.outline)];
    let is_whole = shared.driver.lock().machine.footing() == Footing::Whole;
    let is_sound = is_whole && folder.health().is_ok_and(|it| it == StoreHealth::Sound);
    let end = is_sound.then(|| log.history().end);
    link.sender.send(&Offer { outlines: outlines.into_iter().flatten().collect(), end }).await?;

    let (wanted, gaps): (Outline, Vec<(Position, Position)>) = link.receiver.receive().await?;
    let (Some(first), Some(last)) = (gaps.first(), gaps.last()) else { return Ok(()) };
    let mut within = wanted.clone();
    within.limit(|_| last.1);
    let dirs = [vec![folder.log()], folder.old_logs()?].concat();
    let finds = Finds::search(&**folder.vfs(), &dirs, &within, first.0)?;
    for batch in gaps.iter().flat_map(|gap| finds.read(&wanted, *gap)) {
        link.sender.put_batches(&[batch?]);
        link.sender.flush().await?;
    }
    for copy in gaps.iter().flat_map(|gap| finds.read_damaged(*gap)) {
        let (before, bytes) = copy?;
        link.sender.send(&Note::Damaged(before)).await?;
        link.sender.send_data(&bytes).await?;
    }
    link.sender.send(&Note::End).await
}
