//! The thread that reads the committed log for a node's subscribers. It sleeps while there are none.
//!
//! A subscriber misses no message for as long as it is connected. Where one would, it is disconnected,
//! which is how Redis's clients learn of a gap.

use std::sync::Arc;
use std::time::{Duration, Instant};

use abreast_cluster::{LogCursor, LogGap};
use abreast_commands::{Message, Notification};
use abreast_log::Position;

use super::delay::{Delay, MAX_SUBSCRIBER_LAG};
use crate::Server;
use crate::client::registry::Entry;

/// The feed pauses while the node's mailboxes hold more than this. The log keeps the rest meanwhile.
const MAX_BACKLOG_BYTES: usize = 32 << 20;
pub(crate) const BACKLOG_POLL: Duration = Duration::from_millis(2);

pub(crate) fn run(server: &Arc<Server>) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
    runtime.expect("the system has room for a runtime").block_on(async {
        let mut listeners = server.broker.log_listeners.subscribe();
        loop {
            _ = listeners.wait_for(|count| *count > 0).await;
            let follow = async { follow(server, open_cursor(server).await).await };
            tokio::select! {
                biased;
                _ = listeners.wait_for(|count| *count == 0) => {}
                gap = follow => {
                    tracing::warn!("disconnecting subscribers, who would miss messages: {gap}");
                    server.broker.log_subscribers().keys().for_each(|id| _ = server.clients.kill(*id));
                }
            }
        }
    });
}

/// A cursor at the first position that anybody is owed.
async fn open_cursor(server: &Server) -> LogCursor {
    let service = server.service().await;
    let readable = service.store.readable().position;
    let owed = server.broker.collect(|it| it.after.filter(|_| !it.entry.mailbox.is_closed()));
    server.node.log_cursor(&service, owed.into_iter().fold(readable, Position::min))
}

async fn follow(server: &Server, mut cursor: LogCursor) -> LogGap {
    let mut delay = Delay::default();
    loop {
        server.broker.set_delivered(cursor.position());
        let readable = server.node.service().map(|service| service.store.readable().position);
        let batches = tokio::select! {
            batches = cursor.next() => batches,
            () = server.broker.has_misses.notified() => {
                let misses = std::mem::take(&mut *server.broker.misses.lock());
                for miss in misses {
                    Notification::of_miss(&miss).messages(|it| deliver(server, it, Position::MAX, &mut delay));
                    wait_for_room(server, &mut delay).await;
                }
                continue;
            }
        };
        let batches = match batches {
            Ok(batches) => batches,
            Err(gap) => return gap,
        };
        delay.note_read(batches.last().map(|batch| batch.end().position) >= readable);
        for (position, event) in batches.iter().flat_map(|batch| batch.events()) {
            let mut deliver = |message: Message<'_>| deliver(server, message, position, &mut delay);
            Message::decode(event).into_iter().for_each(&mut deliver);
            Notification::decode(event).into_iter().for_each(|it| it.messages(&mut deliver));
            wait_for_room(server, &mut delay).await;
        }
    }
}

fn deliver(server: &Server, message: Message<'_>, position: Position, delay: &mut Delay) {
    server.broker.deliver(message, Some((position, &mut delay.matches)));
    delay.add_matches(server);
}

/// Waits until the mailboxes have room for more, and adds the wait to the `delay`.
async fn wait_for_room(server: &Server, delay: &mut Delay) {
    while disconnect_if_full(server) {
        let began = Instant::now();
        tokio::time::sleep(BACKLOG_POLL).await;
        delay.add_wait(server, began.elapsed());
    }
}

/// Whether the mailboxes have no room for more.
fn is_full(server: &Server) -> bool {
    server.broker.backlog.bytes() > MAX_BACKLOG_BYTES
}

/// Whether they are at least half full.
pub(super) fn is_crowded(server: &Server) -> bool {
    server.broker.backlog.bytes() > MAX_BACKLOG_BYTES / 2
}

/// Says whether the mailboxes were full. If so, it disconnects the clients that are too far behind.
pub(crate) fn disconnect_if_full(server: &Server) -> bool {
    if !is_full(server) {
        return false;
    }
    let lag = |entry: Arc<Entry>| Some((entry.mailbox.waiting_since()?.elapsed(), entry));
    let mut behind = Vec::from_iter(server.clients.entries().into_iter().filter_map(lag));
    behind.retain(|(lag, _)| *lag > MAX_SUBSCRIBER_LAG);
    behind.sort_by_key(|(lag, _)| *lag);
    while is_full(server)
        && let Some((lag, entry)) = behind.pop()
    {
        tracing::warn!(address = %entry.address, ?lag, "disconnecting a slow subscriber");
        server.clients.kill(entry.id);
    }
    true
}
