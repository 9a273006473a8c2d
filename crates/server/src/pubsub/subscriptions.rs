//! One connection's subscriptions: `SUBSCRIBE`, `UNSUBSCRIBE` and their relatives.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use abreast_cluster::Service;
use abreast_commands::{MAX_CHANNEL_BYTES, Subscription, is_sentinel_channel};
use abreast_resp::Reply;
use bytes::Bytes;

use super::{Listener, push_word};
use crate::client::Client;
use crate::client::mailbox::{Place, Push, PushKind};
use crate::commands::sentinel::Port;

const KINDS: [Subscription; 3] =
    [Subscription::Channels, Subscription::Patterns, Subscription::Shards];
/// Of each kind, for one connection. Every message is tried on every pattern, so those are fewer.
const MAX_CHANNELS: usize = 1 << 16;
const MAX_PATTERNS: usize = 1 << 10;

/// The names that one connection listens to. The broker has a listener for each.
#[derive(Debug, Default)]
pub(crate) struct Subscriptions {
    /// Each with [the count of pushes](crate::client::mailbox::Mailbox::others_put) when it began.
    names: [BTreeMap<Bytes, u64>; 3],
    bytes: usize,
}

/// The memory of one subscription, here and in the broker. A compiled pattern is larger than its text.
pub(crate) fn subscription_bytes(kind: Subscription, name: &[u8]) -> usize {
    384 + name.len() * if kind == Subscription::Patterns { 32 } else { 2 }
}

impl Subscriptions {
    pub(crate) fn count(&self, kind: Subscription) -> usize {
        self.names[kind as usize].len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    /// The memory that they take.
    #[inline]
    pub(crate) fn size(&self) -> usize {
        self.bytes
    }

    /// Whether `push`, which lies at `place`, is still wanted. A message belongs to the subscription that
    /// it was queued for. It may neither follow that one's end, nor pass for a later one's of the same name.
    pub(crate) fn wants(&self, push: &Push, place: Place) -> bool {
        let Place::FirstOfOthers(number) = place else { return true };
        let is_of = |kind: &_| push.kind == PushKind::Message && push_word(*kind) == push.words[0];
        let kind = KINDS.into_iter().find(is_of);
        let began = |kind: Subscription| self.names[kind as usize].get(&push.words[1]);
        kind.is_none_or(|kind| began(kind).is_some_and(|began| *began <= number))
    }

    /// Why `names` cannot be added, if they cannot.
    pub(crate) fn refusal(&self, kind: Subscription, names: &[&[u8]]) -> Option<String> {
        let most = if kind == Subscription::Patterns { MAX_PATTERNS } else { MAX_CHANNELS };
        let is_new = |name: &&&[u8]| !self.names[kind as usize].contains_key(**name);
        if names.len() > most || self.count(kind) + names.iter().filter(is_new).count() > most {
            Some(format!("ERR a connection can have at most {most} subscriptions of this kind"))
        } else if names.iter().any(|name| name.len() > MAX_CHANNEL_BYTES) {
            Some(format!("ERR a channel or pattern can have at most {MAX_CHANNEL_BYTES} bytes"))
        } else {
            None
        }
    }

    fn confirm(&self, kind: Subscription, word: &str, name: Option<&[u8]>, reply: &mut Reply<'_>) {
        reply.push(3);
        reply.bulk(word);
        match name {
            Some(name) => reply.bulk(name),
            None => reply.null(),
        }
        let count = match kind {
            Subscription::Shards => self.count(kind),
            _ => self.count(Subscription::Channels) + self.count(Subscription::Patterns),
        };
        reply.integer(count as i64);
    }
}

impl Client {
    /// Whether its subscription to `name` gets messages from the log, and not only Sentinel's news.
    pub(crate) fn reads_log_for(&self, name: &[u8]) -> bool {
        self.port != Port::Sentinel && !is_sentinel_channel(name)
    }

    /// Whether any of its subscriptions does.
    pub(crate) fn reads_log(&self) -> bool {
        self.subscriptions
            .names
            .iter()
            .flat_map(BTreeMap::keys)
            .any(|name| self.reads_log_for(name))
    }

    /// Adds `names`, which are not [refused](Subscriptions::refusal), and confirms each with `word`.
    /// If any [reads the log](Self::reads_log_for), the node must have a `service`.
    pub(crate) fn subscribe(
        &mut self,
        (kind, word): (Subscription, &str),
        names: &[&[u8]],
        service: Option<&Service>,
        reply: &mut Reply<'_>,
    ) {
        for name in names.iter().map(|name| Bytes::copy_from_slice(name)) {
            if let Entry::Vacant(new) = self.subscriptions.names[kind as usize].entry(name.clone())
            {
                // The broker queues under its lock, so all that an earlier subscription got is counted.
                new.insert(self.entry.mailbox.others_put());
                self.subscriptions.bytes += subscription_bytes(kind, &name);
                let service = service.filter(|_| self.reads_log_for(&name));
                self.server.broker.add(kind, name.clone(), || Listener {
                    entry: self.entry.clone(),
                    after: service.map(|it| it.store.readable().position),
                });
            }
            self.subscriptions.confirm(kind, word, Some(&name), reply);
        }
    }

    /// Undoes [`Self::subscribe`]. No names means all of that kind.
    pub(crate) fn unsubscribe(
        &mut self,
        (kind, word): (Subscription, &str),
        names: &[&[u8]],
        reply: &mut Reply<'_>,
    ) {
        let subscribed = self.subscriptions.names[kind as usize].keys();
        let all = if names.is_empty() { subscribed.cloned().collect() } else { Vec::new() };
        if names.is_empty() && all.is_empty() {
            self.subscriptions.confirm(kind, word, None, reply);
        }
        for name in names.iter().copied().chain(all.iter().map(|name| &name[..])) {
            if self.subscriptions.names[kind as usize].remove(name).is_some() {
                self.subscriptions.bytes -= subscription_bytes(kind, name);
                self.server.broker.remove(kind, name, self.entry.id);
            }
            self.subscriptions.confirm(kind, word, Some(name), reply);
        }
    }

    /// Ends every subscription, with no confirmation.
    pub(crate) fn unsubscribe_all(&mut self) {
        let names = std::mem::take(&mut self.subscriptions).names;
        for (kind, names) in KINDS.into_iter().zip(names) {
            names.keys().for_each(|name| self.server.broker.remove(kind, name, self.entry.id));
        }
    }
}
