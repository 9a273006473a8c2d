//! The threads that read the keys of the committed log. Each sleeps while nobody has an [`Interest`] in it.
//!
//! A feed is never far behind what its node shows. If it cannot keep up, it takes every key for changed,
//! and skips ahead.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use abreast_cluster::{LogGap, Service};
use abreast_log::{Batch, Position, Record, Write};
use abreast_store::{KeyId, OwnReports, Store, Written};
use abreast_view::{Catalog, HashedKey, is_reserved};
use tokio::sync::watch;

use crate::Server;
use crate::tracking::broadcast;

/// How long after a write has become readable a feed may still be at it.
pub(crate) const MAX_LAG: Duration = Duration::from_secs(1);
/// How exactly that is measured.
const LAG_STEP: Duration = Duration::from_millis(50);

/// There are two, so that only the clients of `BCAST` ever wait for one of them.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Feed {
    /// For the keys that clients have read, or are blocked on.
    Awaited,
    /// For [prefixes](broadcast).
    Broadcast,
}

/// Why a feed has to leave out a part of the log.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Gap {
    #[error(transparent)]
    Log(#[from] LogGap),
    #[error("its invalidations are over a second late")]
    Behind,
}

/// Positions that a feed has yet to pass, each with a time at which it was readable. Oldest first.
#[derive(Default)]
pub(crate) struct Lag(VecDeque<(Position, Instant)>);

impl Lag {
    /// Fails if `batch` has been readable for too long. Call it between all steps of the work.
    pub(crate) fn check(&mut self, store: &Store, batch: &Batch) -> Result<(), Gap> {
        self.check_at(batch.end().position, store.readable().position, Instant::now())
    }

    fn check_at(&mut self, current: Position, readable: Position, now: Instant) -> Result<(), Gap> {
        self.0.retain(|(position, _)| *position >= current);
        if self.0.back().is_none_or(|(_, seen)| now - *seen >= LAG_STEP) {
            self.0.push_back((readable, now));
        }
        if now - self.0[0].1 > MAX_LAG { Err(Gap::Behind) } else { Ok(()) }
    }
}

/// Who needs a feed.
#[derive(Default)]
pub(crate) struct Demand {
    count: usize,
    /// What was readable when the first of them came, unless the node was loading.
    since: Option<Position>,
}

/// While this exists, the feed reads every record that has become readable since it was made.
pub(crate) struct Interest(watch::Sender<Demand>);

impl Interest {
    pub(crate) fn new(server: &Server, feed: Feed) -> Self {
        let demand = &server.key_feeds[feed as usize];
        demand.send_if_modified(|demand| {
            demand.count += 1;
            if demand.count == 1 {
                demand.since = server.node.service().map(|it| it.store.readable().position);
            }
            demand.count == 1
        });
        Self(demand.clone())
    }
}

impl Drop for Interest {
    fn drop(&mut self) {
        self.0.send_if_modified(|demand| {
            demand.count -= 1;
            demand.count == 0
        });
    }
}

pub(crate) fn run(server: &Arc<Server>, feed: Feed) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
    runtime.expect("the system has room for a runtime").block_on(async {
        let mut demand = server.key_feeds[feed as usize].subscribe();
        loop {
            let since = demand.wait_for(|it| it.count > 0).await.ok().and_then(|it| it.since);
            tokio::select! {
                biased;
                _ = demand.wait_for(|it| it.count == 0) => {}
                () = follow_through_gaps(server, feed, since) => {}
            }
        }
    });
}

/// After a gap in the log, any key may have changed.
async fn follow_through_gaps(server: &Server, feed: Feed, since: Option<Position>) {
    let mut service = server.service().await;
    let mut after = since.unwrap_or(service.began_at);
    loop {
        let Err(gap) = follow(server, feed, service, after).await;
        tracing::warn!(?feed, "taking every key for changed: {gap}");
        service = server.service().await;
        after = service.store.readable().position;
        match feed {
            Feed::Awaited => {
                let written = Written { everything: Some(after), ..Written::default() };
                super::act_on(server, &service, written);
            }
            Feed::Broadcast => broadcast::skip_to(server, after),
        }
    }
}

async fn follow(
    server: &Server,
    feed: Feed,
    first: Arc<Service>,
    after: Position,
) -> Result<Infallible, Gap> {
    let (mut cursor, mut lag) = (server.node.log_cursor(&first, after), Lag::default());
    // Keeping a service would keep its store in memory after a rebuild.
    drop(first);
    loop {
        server.keys_passed[feed as usize].send_replace(cursor.position());
        let batches = cursor.next().await?;
        let service = server.service().await;
        for batch in &batches {
            // This primary's own transactions have reported their keys.
            let is_own = service.sequencer.is_some() && batch.header().first() > service.began_at;
            match feed {
                _ if !batch.header().has_writes() => {}
                Feed::Awaited if is_own => {}
                Feed::Awaited => {
                    lag.check(&service.store, batch)?;
                    super::pass_on(server, &service, &mut report(server, &service.store, batch));
                }
                Feed::Broadcast => {
                    broadcast::announce(server, &service.store, batch, &mut lag).await?;
                }
            }
        }
    }
}

fn report(server: &Server, store: &Store, batch: &Batch) -> OwnReports {
    let mut reports = OwnReports::default();
    if store.awaited().is_empty() && !broadcast::has_clients(server) {
        return reports;
    }
    for (position, record) in batch.records() {
        let keys = keys(record).map(|key| KeyId::from(HashedKey::new(store.hash_secret(), key)));
        store.awaited().report(
            (position, record),
            keys,
            changes_everything(store, position, record),
            Some(&mut reports),
        );
    }
    reports
}

/// The stored keys that a record writes. One may come more than once.
fn keys(record: Record<'_>) -> impl Iterator<Item = &[u8]> {
    let (keys, mut last) = (record.writes().filter_map(|write| write.key()), None);
    keys.filter(move |key| !is_reserved(key) && last.replace(*key) != Some(*key))
}

/// Whether a record flushes or swaps databases.
fn changes_everything(store: &Store, position: Position, record: Record<'_>) -> bool {
    record.writes().any(|write| match write {
        Write::Object { key: Catalog::KEY, .. } => {
            store.moves_databases(Position(position.0 - 1), position)
        }
        write => matches!(write, Write::ClearAll),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many tenths of a second a feed gives up, if it passes `rate` of every 10 positions.
    fn gives_up_after(rate: u64) -> Option<u64> {
        let (mut lag, began) = (Lag::default(), Instant::now());
        (1..1000).find(|tenths| {
            let now = began + Duration::from_millis(100 * tenths);
            lag.check_at(Position(rate * tenths), Position(10 * tenths), now).is_err()
        })
    }

    #[test]
    fn a_feed_gives_up_once_it_is_a_second_behind_however_steadily_it_goes() {
        assert_eq!([10, 9, 5, 0].map(gives_up_after), [None, Some(110), Some(22), Some(12)]);
    }
}
