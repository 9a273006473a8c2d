//! The sending end.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use abreast_log::Mark;
use abreast_replication::{Input, StreamId};
use abreast_store::{Backlog, Bucket, CopyGuard, Export, ExportedFile, Store};

use super::pace::Pace;
use super::{Part, RETRY_PAUSE, Receipt, difference};
use crate::clock;
use crate::digests::{Case, Lineage};
use crate::link::Flow;
use crate::link::Link;
use crate::peers::reverse_dial;
use crate::peers::table::Contact;
use crate::runtime::shared::Shared;
use crate::runtime::worker::Worker;

const MENDING_PAUSE: Duration = Duration::from_millis(100);
/// A rewrite that has found the disk full for so long has had all that the reserve can lend.
const MENDING_WITHOUT_ROOM: Duration = Duration::from_secs(10);

/// One round of a transfer, which must not take the disk and the network that writes need.
pub(super) struct Round<'a> {
    store: &'a Store,
    mark: Mark,
    unsent_bytes: u64,
    room_for_log: u64,
    bucket: Bucket,
    pace: Pace,
}

impl<'a> Round<'a> {
    pub(super) fn new(
        shared: &Shared,
        store: &'a Store,
        mark: Mark,
        unsent_bytes: u64,
        is_paced: bool,
    ) -> Self {
        let room_for_log = if is_paced { shared.room_for_log() } else { 0 };
        let bucket = Bucket::ignoring_slow_syncs();
        let pace = Pace::new(clock::now(), shared.options.tuning.rebuild_rate);
        Self { store, mark, unsent_bytes, room_for_log, bucket, pace }
    }

    /// Sends a frame of data, when its turn has come.
    pub(super) async fn send(
        &mut self,
        shared: &Shared,
        link: &mut Link,
        data: &[u8],
    ) -> io::Result<()> {
        self.wait_for_turn(shared, data.len() as u64).await;
        match self.pace.is_worth_compressing() {
            true => link.sender.send_data(data).await,
            false => link.sender.send_uncompressed(data).await,
        }
    }

    async fn wait_for_turn(&mut self, shared: &Shared, bytes: u64) {
        let commit_delay = shared.inspect(|driver| driver.commit_delay(shared.name));
        self.pace.note_chunk(clock::now(), bytes, commit_delay.unwrap_or_default());
        // With no lease there are no writes to spare, and they may be waiting for this.
        let pause = commit_delay.map_or(Duration::ZERO, |_| self.delay(shared, bytes));
        // Even a sleep of no time lasts until the timer's next millisecond.
        if !pause.is_zero() {
            tokio::time::sleep(pause).await;
        }
    }

    /// How long to wait before the next `bytes`. If the log behind the checkpoint outgrew its room,
    /// the transfer would need another round. So it should end with half of that room to spare.
    fn delay(&mut self, shared: &Shared, bytes: u64) -> Duration {
        let log_bytes = shared.tail.log.bytes_after(self.mark.position);
        let backlog = Backlog {
            bytes: self.unsent_bytes,
            slack_bytes: (self.room_for_log / 2).saturating_sub(log_bytes),
            patience: Duration::MAX,
            least_rate: self.pace.rate(),
        };
        self.unsent_bytes = self.unsent_bytes.saturating_sub(bytes);
        self.store.delay(&mut self.bucket, backlog, bytes)
    }
}

/// Starts sending the last checkpoint of `store`.
pub(crate) fn start(
    shared: &Arc<Shared>,
    to: Contact,
    stream: StreamId,
    store: &Arc<Store>,
) -> Worker {
    let store = Arc::clone(store);
    let is_outvoted = shared.events.services.is_outvoted();
    let origin = {
        let digests = shared.events.digests.lock();
        (digests.own.lineage.clone(), digests.case_of_copy())
    };
    shared.spawn("transfer", async move |shared| {
        // Its copy would take the place of a store that may be right. The receiver asks again.
        if is_outvoted {
            tokio::time::sleep(RETRY_PAUSE).await;
            return shared.handle(Input::StreamFailed(stream));
        }
        tracing::info!(peer = %to.name, "sending a checkpoint");
        if let Err(error) = send(shared, &to, stream, &store, origin).await {
            tracing::warn!(peer = %to.name, "the checkpoint was not delivered: {error}");
            tokio::time::sleep(RETRY_PAUSE).await;
            shared.handle(Input::StreamFailed(stream));
        }
    })
}

async fn send(
    shared: &Shared,
    to: &Contact,
    stream: StreamId,
    store: &Arc<Store>,
    (lineage, case): (Lineage, Case),
) -> io::Result<()> {
    wait_until_mended(store).await?;
    let (mut link, _loan) = reverse_dial::connect(shared, to, Flow::Checkpoint).await?;
    link.sender.send(&(stream, lineage, case)).await?;
    if let Receipt::WantsObjects = link.receiver.receive().await? {
        difference::send(shared, &mut link, store).await?;
        return link.receiver.receive::<Receipt>().await.map(drop);
    }
    let (mut held, mut is_paced) = (BTreeMap::new(), true);
    loop {
        let mark = send_round(shared, &mut link, store, &mut held, is_paced).await?;
        match link.receiver.receive().await? {
            Receipt::Done => {}
            Receipt::WantsObjects => return Err(io::Error::other("it asks for objects too late")),
            Receipt::Damaged => {
                store.look_for_damage().map_err(|error| report(shared, error))?;
                return Err(io::Error::other("the receiver found it damaged"));
            }
            Receipt::Outdated => {
                // The pace goes by this node's room for log, and the receiver may have less.
                is_paced = false;
                while store.checkpointed() == mark {
                    link.sender.send(&Part::Wait).await?;
                    tokio::time::sleep(MENDING_PAUSE).await;
                }
                continue;
            }
        }
        // The log has to last until the receiver has caught up with it. One that saves the log
        // meanwhile needs none that it has confirmed, and has just said that its own reaches the copy.
        let log = &shared.tail.log;
        let needed_after = mark.position.max(shared.machine(|it| it.confirmed(to.name)));
        let lasts = log.history().start.position <= needed_after
            && log.bytes_after(mark.position) <= shared.room_for_log() / 4 * 3;
        if lasts || store.checkpointed() == mark {
            break;
        }
        tracing::info!(peer = %to.name, "the log is outrunning the copy; sending what is new");
    }
    link.sender.send(&Part::Install).await?;
    // Until the receiver has taken it, a broken link must still be reported from this end.
    link.receiver.receive::<Receipt>().await.map(drop)
}

/// Waits while the store rewrites files that it has found damaged, of which no copy is wanted.
pub(crate) async fn wait_until_mended(store: &Store) -> io::Result<()> {
    let mut full_for = Duration::ZERO;
    while store.export().map_err(io::Error::other)?.has_damage() {
        tokio::time::sleep(MENDING_PAUSE).await;
        full_for += MENDING_PAUSE * store.is_out_of_space().into();
        if full_for > MENDING_WITHOUT_ROOM {
            return Err(io::Error::other(
                "this node has no room to rewrite a damaged file: make room, or use another",
            ));
        }
    }
    Ok(())
}

/// Turns the files that the receiver has `held` so far into the last checkpoint of `store`.
async fn send_round(
    shared: &Shared,
    link: &mut Link,
    store: &Store,
    held: &mut BTreeMap<(String, u64), CopyGuard>,
    is_paced: bool,
) -> io::Result<Mark> {
    let Export { mark, files, .. } = store.export().map_err(io::Error::other)?;
    let version = |file: &ExportedFile| (file.name.clone(), file.size);
    let guards = files.iter().map(|file| (version(file), file.guard_copy()));
    let had: BTreeSet<_> = std::mem::replace(held, guards.collect()).into_keys().collect();
    let (unchanged, new): (Vec<_>, Vec<_>) =
        files.into_iter().partition(|file| file.is_immutable && had.contains(&version(file)));
    let unchanged: BTreeSet<_> = unchanged.into_iter().map(|file| version(&file)).collect();
    for (name, _) in had.difference(&unchanged) {
        link.sender.send(&Part::Obsolete(name.clone())).await?;
    }
    let total = new.iter().map(|file| file.size).sum();
    tracing::info!(position = %mark.position, bytes = total, "a round of the copy begins");
    link.sender.send(&Part::Begin(total)).await?;
    link.receiver.receive::<Receipt>().await?;
    let mut round = Round::new(shared, store, mark, total, is_paced);
    for file in new {
        send_file(shared, link, file, &mut round).await?;
    }
    link.sender.send(&Part::End(mark)).await?;
    Ok(mark)
}

/// Once `file` is dropped, it takes no room if the store has compacted it away.
async fn send_file(
    shared: &Shared,
    link: &mut Link,
    file: ExportedFile,
    round: &mut Round<'_>,
) -> io::Result<()> {
    link.sender.send(&Part::File { name: file.name.clone(), size: file.size }).await?;
    let mut offset = 0;
    while offset < file.size {
        let chunk = file.read(offset, round.pace.chunk_size()).map_err(abreast_store::Error::from);
        if chunk.as_ref().is_err_and(abreast_store::Error::is_damage) {
            // No object may depend on a bad sector, and then the run is only rewritten.
            round.store.look_for_damage().map_err(|error| report(shared, error))?;
        }
        let chunk = chunk.map_err(io::Error::other)?;
        round.send(shared, link, &chunk).await?;
        offset += chunk.len() as u64;
    }
    Ok(())
}

/// If this node's own store is damaged, every further copy would be too. So the node gives it up.
pub(super) fn report(shared: &Shared, error: abreast_store::Error) -> io::Error {
    let reason = io::Error::other(error.to_string());
    if error.is_damage() {
        shared.fail(error.into());
    }
    reason
}
