//! `BCAST`: invalidating every key that has one of a client's prefixes, once for each batch of the log.

use std::collections::{BTreeMap, HashMap};

use abreast_commands::name_in_write;
use abreast_log::{Batch, Write};
use abreast_store::Store;
use abreast_view::{Author, Space, author_of, is_reserved};
use bytes::Bytes;

use super::Recipient;
use crate::Server;
use crate::pubsub::feed::make_room;

/// How many keys are matched at a time, under the lock. A push has no more.
const KEYS_A_STEP: usize = 256;

/// The clients of each prefix. The prefixes are grouped by length, so a key takes one lookup for each length.
#[derive(Default)]
pub(super) struct Prefixes(BTreeMap<usize, HashMap<Bytes, HashMap<Author, Recipient>>>);

impl Prefixes {
    pub(super) fn add(&mut self, prefix: Bytes, client: Author, recipient: Recipient) {
        self.0
            .entry(prefix.len())
            .or_default()
            .entry(prefix)
            .or_default()
            .insert(client, recipient);
    }

    pub(super) fn remove(&mut self, prefix: &[u8], client: Author) {
        let Some(of_length) = self.0.get_mut(&prefix.len()) else { return };
        if of_length.get_mut(prefix).is_some_and(|it| it.remove(&client).is_some() && it.is_empty())
        {
            of_length.remove(prefix);
        }
        if of_length.is_empty() {
            self.0.remove(&prefix.len());
        }
    }

    /// For each prefix that any of `keys` has: its clients, and those keys.
    fn matches<'k>(
        &self,
        keys: &[Changed<'k>],
    ) -> Vec<(HashMap<Author, Recipient>, Vec<Changed<'k>>)> {
        let mut found = BTreeMap::new();
        for key in keys {
            for (&length, prefixes) in &self.0 {
                let mut add = |(prefix, clients): (_, &HashMap<_, _>)| {
                    found
                        .entry(prefix)
                        .or_insert_with(|| (clients.clone(), Vec::new()))
                        .1
                        .push(*key);
                };
                match key.name {
                    Some(name) => name
                        .get(..length)
                        .and_then(|it| prefixes.get_key_value(it))
                        .into_iter()
                        .for_each(add),
                    None => prefixes.iter().for_each(&mut add),
                }
            }
        }
        found.into_values().collect()
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Changed<'a> {
    /// None if the log does not have it, as when a very long key is deleted.
    name: Option<&'a [u8]>,
    author: Option<Author>,
}

pub(crate) fn has_clients(server: &Server) -> bool {
    !server.tracking.broadcast.lock().0.is_empty()
}

/// Invalidates the keys of a batch that has become readable.
pub(crate) async fn announce(server: &Server, store: &Store, batch: &Batch) {
    if !has_clients(server) {
        return;
    }
    let (secret, catalog, mut keys) = (store.hash_secret(), store.newest_catalog(), Vec::new());
    for (_, record) in batch.records() {
        let (author, mut writes) = (author_of(record), record.writes().peekable());
        while let Some(first) = writes.next() {
            let Some(stored) = first.key().filter(|key| !is_reserved(key)) else { continue };
            let mut name = name_in_write(secret, first);
            while let Some(write) = writes.next_if(|it: &Write<'_>| it.key() == Some(stored)) {
                name = name.or_else(|| name_in_write(secret, write));
            }
            // A key of no database has been flushed since, which invalidates everything.
            if catalog.database_of(Space::of(secret, stored).0).is_some() {
                keys.push(Changed { name, author });
            }
            if keys.len() == KEYS_A_STEP {
                send(server, &mut keys, batch).await;
            }
        }
    }
    send(server, &mut keys, batch).await;
}

async fn send(server: &Server, keys: &mut Vec<Changed<'_>>, batch: &Batch) {
    keys.sort_unstable();
    keys.dedup();
    let matches = server.tracking.broadcast.lock().matches(keys);
    keys.clear();
    for (clients, keys) in matches {
        let keys =
            Vec::from_iter(keys.iter().map(|it| (it.name.map(Bytes::copy_from_slice), it.author)));
        for (client, recipient) in
            clients.into_iter().filter(|it| it.1.since < batch.end().position)
        {
            let of_others = keys.iter().filter(|(_, author)| *author != Some(client));
            match of_others.map(|(name, _)| name.clone()).collect::<Option<Vec<_>>>() {
                Some(names) if names.is_empty() => continue,
                names => {
                    recipient.invalidate(server, names.unwrap_or_default(), batch.end().position)
                }
            }
            make_room(server).await;
        }
    }
}
