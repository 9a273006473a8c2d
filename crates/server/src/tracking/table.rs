//! Which clients have read which keys. A client is forgotten for a key once it has been told of a write.
//!
//! The table has a share of the node's memory. When that is full, keys are invalidated early, in the order
//! of their hashes. A client that has gone stays in its keys' entries until then, or until they are written.
//!
//! The deletion of an expired key is such a write. But a slow script or an import can put that off, so a key
//! is also invalidated once it is well past the deadline that it had when it was read.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Weak};

use abreast_cluster::Service;
use abreast_commands::stored_expiry;
use abreast_log::Position;
use abreast_store::{IoMode, KeyId, Store, Written};
use abreast_view::Author;
use bytes::Bytes;

use super::reads::{ReadKey, Reads};
use super::{Recipient, SWEEP_MS};
use crate::Server;
use crate::key_changes::newest_position;

/// The table may take one part in this many of `--memory`.
const MEMORY_SHARE: u64 = 32;
/// What an entry takes besides its key's name, in a tree whose nodes may be half empty.
const ENTRY_BYTES: usize = 128;
/// What a deadline adds to that.
const DEADLINE_BYTES: usize = 64;

struct Cached {
    name: Bytes,
    /// Where the client first read it. Only later writes concern the client.
    read_at: Position,
    deadline_ms: Option<u64>,
}

impl Cached {
    fn bytes(&self) -> usize {
        ENTRY_BYTES + self.name.len() + self.deadline_ms.map_or(0, |_| DEADLINE_BYTES)
    }
}

#[derive(Default)]
pub(crate) struct Table {
    /// Every client that has tracking on, in any mode.
    clients: HashMap<Author, Recipient>,
    entries: BTreeMap<(KeyId, Author), Cached>,
    deadlines: BTreeSet<(u64, (KeyId, Author))>,
    bytes: usize,
    /// The entry that was last dropped to make room.
    hand: Option<(KeyId, Author)>,
    /// The store in which each entry's key is awaited.
    store: Weak<Store>,
}

impl Table {
    /// How many clients have tracking on, and how many entries there are.
    pub(crate) fn counts(&self) -> (usize, usize) {
        (self.clients.len(), self.entries.len())
    }

    pub(super) fn add_client(&mut self, client: Author, recipient: Recipient) {
        self.clients.insert(client, recipient);
    }

    pub(super) fn remove_client(&mut self, client: Author) -> Option<Recipient> {
        self.clients.remove(&client)
    }

    /// Drops some entries, if no client is left. Call it many times a second.
    pub(crate) fn tidy(&mut self) {
        for _ in 0..if self.clients.is_empty() { 4096 } else { 0 } {
            let Some((&first, _)) = self.entries.first_key_value() else { return };
            self.remove(first, |_, _| {});
        }
    }

    /// Invalidates the key that expired first, if it should have been deleted by now. Says whether it has.
    pub(super) fn invalidate_overdue(&mut self, server: &Server, service: &Service) -> bool {
        let first = self.deadlines.first().copied();
        let overdue = first.filter(|(ms, _)| ms.saturating_add(SWEEP_MS) <= service.now_ms());
        let Some((_, entry)) = overdue else { return false };
        self.invalidate(server, entry, service.store.readable().position);
        true
    }

    /// Shows `tell` an entry's name and client, while the key is still awaited. So a client's own write
    /// either is reported, or finds that invalidation in the mailbox.
    fn remove(&mut self, entry: (KeyId, Author), tell: impl FnOnce(Bytes, &Recipient)) {
        let Some(cached) = self.entries.remove(&entry) else { return };
        self.bytes -= cached.bytes();
        cached.deadline_ms.inspect(|&ms| _ = self.deadlines.remove(&(ms, entry)));
        self.clients.get(&entry.1).inspect(|recipient| tell(cached.name, recipient));
        self.store.upgrade().inspect(|store| store.awaited().remove(entry.0));
    }

    fn invalidate(&mut self, server: &Server, entry: (KeyId, Author), position: Position) {
        self.remove(entry, |name, recipient| recipient.invalidate(server, vec![name], position));
    }

    /// Tells every client to drop its whole cache. The entries stay, since there may be millions.
    pub(super) fn invalidate_all(&self, server: &Server, position: Position) {
        self.clients.values().for_each(|it| it.invalidate(server, Vec::new(), position));
    }

    /// Invalidates what was `written`. A client that has signed a write is not told of it.
    pub(crate) fn note(&mut self, server: &Server, written: &Written) {
        if let Some(position) = written.everything {
            self.invalidate_all(server, position);
        }
        let mut outdated = Vec::new();
        for &(key, position) in &written.keys {
            let readers = self.entries.range((key, Author::MIN)..=(key, Author::MAX));
            let is_told = |client| !written.authors.contains(&(position, client));
            let readers =
                readers.filter(|(entry, cached)| cached.read_at < position && is_told(entry.1));
            outdated.extend(readers.map(|(entry, _)| *entry));
            outdated.drain(..).for_each(|entry| self.invalidate(server, entry, position));
        }
    }

    fn add(&mut self, server: &Server, service: &Service, entry: (KeyId, Author), cached: Cached) {
        if self.store.as_ptr() != Arc::as_ptr(&service.store) {
            if !self.entries.is_empty() {
                self.invalidate_all(server, Position::ZERO);
            }
            (self.entries, self.deadlines, self.bytes) = Default::default();
            self.store = Arc::downgrade(&service.store);
        }
        self.entries.entry(entry).or_insert_with(|| {
            service.store.awaited().add(entry.0);
            self.bytes += cached.bytes();
            self.deadlines.extend(cached.deadline_ms.map(|ms| (ms, entry)));
            cached
        });
        while self.bytes as u64 > server.memory / MEMORY_SHARE {
            let ahead = self.hand.and_then(|hand| self.entries.range(hand..).next());
            let (&victim, _) = ahead.or(self.entries.first_key_value()).expect("it takes memory");
            self.hand = Some(victim);
            self.invalidate(server, victim, service.store.readable().position);
        }
    }
}

/// Remembers what `client` has just read at `position`, and invalidates what has changed already.
pub(super) fn remember(
    server: &Server,
    service: &Service,
    client: Author,
    reads: Reads,
    position: Position,
) {
    let table = &server.tracking.table;
    if reads.are_too_many() || service.has_ended() {
        table.lock().clients.get(&client).inspect(|it| it.invalidate(server, Vec::new(), position));
        return;
    }
    // With `then_wrote`, the record at `position` may be its own.
    let unchanged_since = Position(position.0.saturating_sub(reads.then_wrote.into()));
    for key in &reads.keys {
        let entry = (key.hashed().into(), client);
        let deadline_ms = deadline_of(key, &reads, &service.store);
        let cached = Cached { name: key.name.clone(), read_at: position, deadline_ms };
        table.lock().add(server, service, entry, cached);
        if service.store.may_have_changed(key.hashed(), unchanged_since) {
            let newest = newest_position(service);
            table.lock().invalidate(server, entry, newest);
        }
    }
}

/// The deadline of one of the keys of `reads`, or an earlier time if its header is not at hand.
fn deadline_of(key: &ReadKey, reads: &Reads, store: &Store) -> Option<u64> {
    if reads.deadline_ms.is_none() || reads.keys.len() == 1 {
        return reads.deadline_ms;
    }
    let expiry = stored_expiry(&mut store.snapshot(IoMode::NonBlocking), key.hashed());
    expiry.map_or(reads.deadline_ms, |expiry| expiry.map(|it| it.deadline_ms))
}
