//! `SUBSCRIBE` and its relatives. Any channel may be named, but only Sentinel's ever have messages.

use std::collections::BTreeSet;

use abreast_commands::glob_matches;
use abreast_resp::Reply;

use crate::client::MAX_NAME_BYTES;

/// Bounds what a connection can make the node remember.
const MAX_SUBSCRIPTIONS: usize = 64;

/// Something published.
#[derive(Clone, Debug)]
pub(crate) struct Message {
    pub(crate) channel: &'static str,
    pub(crate) text: String,
}

/// What one connection listens to.
#[derive(Debug, Default)]
pub(crate) struct Subscriptions {
    pub(crate) channels: BTreeSet<Vec<u8>>,
    pub(crate) patterns: BTreeSet<Vec<u8>>,
}

impl Subscriptions {
    pub(crate) fn count(&self) -> usize {
        self.channels.len() + self.patterns.len()
    }

    /// `command` is `subscribe` or `psubscribe`.
    pub(crate) fn add(&mut self, command: &str, names: &[&[u8]], reply: &mut Reply<'_>) {
        for name in names {
            if self.count() == MAX_SUBSCRIPTIONS || name.len() > MAX_NAME_BYTES {
                return reply.error("ERR too many channels, or too long a name");
            }
            self.set_for(command).insert(name.to_vec());
            self.confirm(command, Some(name), reply);
        }
    }

    /// `command` is `unsubscribe` or `punsubscribe`. No names means all.
    pub(crate) fn remove(&mut self, command: &str, names: &[&[u8]], reply: &mut Reply<'_>) {
        let names: Vec<Vec<u8>> = match names {
            [] => self.set_for(command).iter().cloned().collect(),
            names => names.iter().map(|name| name.to_vec()).collect(),
        };
        if names.is_empty() {
            self.confirm(command, None, reply);
        }
        for name in names {
            self.set_for(command).remove(&name);
            self.confirm(command, Some(&name), reply);
        }
    }

    /// Passes `message` on, once for each subscription that it matches.
    pub(crate) fn deliver(&self, Message { channel, text }: &Message, reply: &mut Reply<'_>) {
        let mut push = |parts: &[&[u8]]| {
            reply.push(parts.len());
            parts.iter().for_each(|part| reply.bulk(part));
        };
        let (channel, text) = (channel.as_bytes(), text.as_bytes());
        if self.channels.contains(channel) {
            push(&[b"message", channel, text]);
        }
        for pattern in self.patterns.iter().filter(|p| glob_matches(p, channel) == Some(true)) {
            push(&[b"pmessage", pattern, channel, text]);
        }
    }

    fn set_for(&mut self, command: &str) -> &mut BTreeSet<Vec<u8>> {
        if command.starts_with('p') { &mut self.patterns } else { &mut self.channels }
    }

    fn confirm(&self, command: &str, name: Option<&[u8]>, reply: &mut Reply<'_>) {
        reply.push(3);
        reply.bulk(command);
        match name {
            Some(name) => reply.bulk(name),
            None => reply.null(),
        }
        reply.integer(self.count() as i64);
    }
}
