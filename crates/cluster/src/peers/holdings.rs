//! How much each backup has, for `WAIT` and `WAITAOF`.
//!
//! The primary hears what is durable with each confirmation, but what is readable only with a heartbeat.
//! So while a client waits, it has the backups [watch](Note::Watch) their replay for a while, and say
//! whenever that moves. A cluster on which nobody waits sends nothing.

use std::future::pending;
use std::time::Duration;

use abreast_log::{FormatLevel, Position};
use abreast_replication::{Name, Role, Time};
use crossbeam_utils::atomic::AtomicCell;
use tokio::sync::watch;

use crate::peers::notes::Note;
use crate::runtime::shared::Shared;
use crate::{Progress, clock};

/// How long one [`Note::Watch`] lasts. It is sent again after half of that.
const WATCH: Duration = Duration::from_millis(100);

/// How much of the cluster's history a backup is known to have.
#[derive(Clone, Copy, Debug)]
pub struct Holding {
    /// On its disk.
    pub durable: Position,
    /// In what its reads see.
    pub readable: Position,
}

impl Holding {
    /// One for each backup that has been heard from lately.
    pub(crate) fn gather(shared: &Shared) -> Vec<Self> {
        shared.inspect(|driver| {
            let seen = driver.machine.status();
            // While the role changes hands, every member may have last said that it is a backup.
            let leader = seen.config.as_ref().and_then(|config| config.leader).unwrap_or(seen.name);
            let members = seen.members.iter().filter(|it| it.reachable && it.name != leader);
            let holdings = members.filter_map(|member| {
                let report =
                    member.report.filter(|it| it.role == Role::Backup && !it.rebuilding)?;
                // The end of the log that it reports may be a tail that is yet to be cut.
                let durable = driver.machine.confirmed(member.name).max(report.committed);
                let told = driver.peers.readable(member.name, WATCH).unwrap_or_default();
                Some(Self { durable, readable: report.readable.max(told) })
            });
            holdings.collect()
        })
    }
}

/// The primary's side: it wakes the clients that wait.
#[derive(Debug, Default)]
pub(crate) struct HoldingNews {
    /// When the backups were last asked to watch.
    asked: AtomicCell<u64>,
    /// It grows with each piece of news, while anybody is interested.
    count: watch::Sender<u64>,
}

impl HoldingNews {
    fn is_within(&self, span: Duration) -> bool {
        clock::now() < Duration::from_nanos(self.asked.load()) + span
    }

    /// Sees to it that the count grows whenever a backup has more, for a while. It grows at once if it has not been kept.
    pub(crate) fn watch(&self, shared: &Shared) {
        if !self.is_within(WATCH / 2) {
            self.asked.store(clock::now().as_nanos() as u64);
            let (level, contacts) =
                shared.inspect(|driver| (driver.machine.config().level, driver.peers.contacts()));
            if level >= FormatLevel::WATCHES {
                contacts.iter().for_each(|to| shared.send_at_once(to.name, Note::Watch));
            }
            self.note();
        }
    }

    pub(crate) fn count(&self) -> u64 {
        *self.count.borrow()
    }

    /// Call it after a backup has been found to have more.
    pub(crate) fn note(&self) {
        if self.is_within(WATCH) {
            self.count.send_modify(|count| *count += 1);
        }
    }

    /// Waits until the count is beyond `seen`.
    pub(crate) async fn after(&self, seen: u64) {
        _ = self.count.subscribe().wait_for(|count| *count > seen).await;
    }
}

/// A backup's side, for one peer: what it watches, and until when.
#[derive(Default)]
pub(super) struct Watched(Option<(watch::Receiver<Progress>, Time)>);

impl Watched {
    pub(super) fn renew(&mut self, shared: &Shared) {
        self.0 = shared.events.services.current.load().as_ref().map(|service| {
            let mut progress = service.progress();
            progress.mark_changed();
            (progress, clock::now() + WATCH)
        });
    }

    /// Tells `peer` of each move. It never ends, and loses nothing if it is cancelled.
    pub(super) async fn keep_telling<T>(&mut self, shared: &Shared, peer: Name) -> T {
        while let Some((progress, until)) = &mut self.0
            && progress.changed().await.is_ok()
            && clock::now() < *until
        {
            let readable = progress.borrow_and_update().readable;
            shared.send_at_once(peer, Note::Readable(readable));
        }
        self.0 = None;
        pending().await
    }
}
