//! Client tracking: telling clients that keys which they may have cached have changed.
//!
//! By default the node remembers which keys each client has [read](reads), in a bounded [`table`], and
//! hears of their writes through [`key_changes`](crate::key_changes). With `BCAST` it remembers only
//! prefixes, and [matches](broadcast) them against the committed log. Both work on any node.
//!
//! An invalidation goes to the client's mailbox, and leaves it once its write is readable. So a client
//! that reads the key again finds the new value. Where the node cannot tell what has changed, it
//! invalidates everything. It may tell a client too much, and never too little.
//!
//! It is off until a connection sends `CLIENT TRACKING ON`, since each tracked read takes the table's
//! lock. A client with a cache turns it on, and saves a round trip for each read that hits.
//! See journal/decisions/client-tracking.md.

pub(crate) mod broadcast;
pub(crate) mod commands;
pub(crate) mod reads;
mod table;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use abreast_cluster::{Service, Unavailable};
use abreast_log::Position;
use bytes::Bytes;
use parking_lot::Mutex;

use self::table::Table;
use crate::Server;
use crate::client::mailbox::{Push, PushKind};
use crate::client::registry::Entry;

/// Where one client's invalidations go.
#[derive(Clone)]
struct Recipient {
    entry: Arc<Entry>,
    /// The id of the connection that gets them instead.
    redirect: Option<u64>,
    /// What was readable when the client switched tracking on. The feed may still have been behind that.
    since: Position,
}

impl Recipient {
    /// Invalidates `keys`, once `position` is readable. No keys means all.
    fn invalidate(&self, server: &Server, keys: Vec<Bytes>, position: Position) {
        let push = |kind, keys| Push::of_kind(kind, keys, 1, &server.broker.backlog);
        let kind = PushKind::Invalidation { position, is_redirected: self.redirect.is_some() };
        let find = |id| server.clients.get(id).filter(|it| !it.details.lock().has_quit).ok_or(id);
        match self.redirect.map(find) {
            None => self.entry.mailbox.put(push(kind, keys)),
            Some(Ok(entry)) => entry.mailbox.put(push(kind, keys)),
            Some(Err(id)) => self.entry.mailbox.put(push(PushKind::BrokenRedirect(id), Vec::new())),
        }
    }
}

/// What a node knows of its clients' caches.
#[derive(Default)]
pub(crate) struct Tracking {
    pub(crate) table: Mutex<Table>,
    broadcast: Mutex<broadcast::Prefixes>,
    /// The connections, by id, whose next push waits for its position.
    waiting: Mutex<HashMap<u64, Arc<Entry>>>,
    /// Whether a tracked client may have read anything since the node was last found stale.
    may_be_cached: AtomicBool,
}

impl Tracking {
    /// Invalidates everything if the node can no longer show that it is fresh. It would not hear of writes,
    /// and its clients' caches must not outlast its own right to answer. Call it several times a second.
    pub(crate) fn invalidate_if_stale(&self, server: &Server, service: Option<&Service>) {
        if service.is_none_or(|it| it.may_read() == Err(Unavailable::Stale))
            && self.may_be_cached.swap(false, Relaxed)
        {
            self.table.lock().invalidate_all(server, Position::ZERO);
        }
    }

    /// A tracked client's data command has been answered.
    pub(crate) fn note_answer(&self) {
        if !self.may_be_cached.load(Relaxed) {
            self.may_be_cached.store(true, Relaxed);
        }
    }

    /// Has a connection woken when more of the log is readable.
    pub(crate) fn wake_at_next_batch(&self, entry: &Arc<Entry>) {
        self.waiting.lock().insert(entry.id, Arc::clone(entry));
    }

    /// More of the log is readable.
    pub(crate) fn wake_waiting(&self) {
        let waiting = std::mem::take(&mut *self.waiting.lock());
        waiting.values().for_each(|entry| entry.mailbox.wake());
    }
}
