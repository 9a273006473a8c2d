//! The thread that reads the keys of the committed log. It sleeps while nobody has an [`Interest`].

use std::sync::Arc;

use abreast_cluster::{LogGap, Service};
use abreast_log::{Batch, Position, Record, Write};
use abreast_store::{KeyId, Store, Written};
use abreast_view::{Catalog, HashedKey, is_reserved};
use tokio::sync::watch;

use crate::Server;
use crate::tracking::broadcast;

/// Who needs the feed.
#[derive(Default)]
pub(crate) struct Demand {
    count: usize,
    /// What was readable when the first of them came, unless the node was loading.
    since: Option<Position>,
}

/// While this exists, the feed reads every record that has become readable since it was made.
pub(crate) struct Interest(watch::Sender<Demand>);

impl Interest {
    pub(crate) fn new(server: &Server) -> Self {
        server.key_feed.send_if_modified(|demand| {
            demand.count += 1;
            if demand.count == 1 {
                demand.since = server.node.service().map(|it| it.store.readable().position);
            }
            demand.count == 1
        });
        Self(server.key_feed.clone())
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

pub(crate) fn run(server: &Arc<Server>) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
    runtime.expect("the system has room for a runtime").block_on(async {
        let mut demand = server.key_feed.subscribe();
        loop {
            let since = demand.wait_for(|it| it.count > 0).await.ok().and_then(|it| it.since);
            tokio::select! {
                biased;
                _ = demand.wait_for(|it| it.count == 0) => {}
                () = follow_through_gaps(server, since) => {}
            }
        }
    });
}

/// After a gap in the log, any key may have changed.
async fn follow_through_gaps(server: &Server, since: Option<Position>) {
    let mut service = server.service().await;
    let mut after = since.unwrap_or(service.began_at);
    loop {
        let gap = follow(server, service, after).await;
        tracing::warn!("taking every key for changed: {gap}");
        service = server.service().await;
        after = service.store.readable().position;
        super::act_on(server, &service, Written { everything: Some(after), ..Written::default() });
    }
}

async fn follow(server: &Server, first: Arc<Service>, after: Position) -> LogGap {
    let mut cursor = server.node.log_cursor(&first, after);
    // Keeping a service would keep its store in memory after a rebuild.
    drop(first);
    loop {
        let batches = match cursor.next().await {
            Ok(batches) => batches,
            Err(gap) => return gap,
        };
        server.tracking.wake_waiting();
        let service = server.service().await;
        for batch in batches.iter().filter(|batch| batch.header().has_writes()) {
            // This primary's own transactions have reported their keys.
            if service.sequencer.is_none() || batch.header().first() <= service.began_at {
                report(server, &service.store, batch);
                super::pass_on(server, &service);
            }
            broadcast::announce(server, &service.store, batch).await;
        }
    }
}

fn report(server: &Server, store: &Store, batch: &Batch) {
    if store.awaited().is_empty() && !broadcast::has_clients(server) {
        return;
    }
    for (position, record) in batch.records() {
        let keys = keys(record).map(|key| KeyId::from(HashedKey::new(store.hash_secret(), key)));
        store.awaited().report(
            (position, record),
            keys,
            changes_everything(store, position, record),
        );
    }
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
