//! `SUBSCRIBE` and its relatives. Any channel may be named, but only Sentinel's ever have messages.

use std::collections::BTreeMap;

use abreast_commands::{Glob, Subscription};
use abreast_resp::Reply;
use tokio::sync::broadcast::Receiver;
use tokio::sync::broadcast::error::RecvError;

use crate::client::MAX_NAME_BYTES;

/// Bounds what a connection can make the node remember.
const MAX_SUBSCRIPTIONS: usize = 64;

/// Something published.
#[derive(Clone, Debug)]
pub(crate) struct Message {
    /// How many were published before it.
    pub(crate) number: u64,
    pub(crate) channel: &'static str,
    pub(crate) text: String,
}

/// Waits for the next message. A receiver that has fallen behind goes on with those that are kept.
pub(crate) async fn next_message(receiver: &mut Receiver<Message>) -> Message {
    loop {
        match receiver.recv().await {
            Ok(message) => return message,
            Err(RecvError::Lagged(_)) => {}
            Err(RecvError::Closed) => return std::future::pending().await,
        }
    }
}

/// Names or patterns, each with the number of the first message that it is for.
type Names = BTreeMap<Vec<u8>, u64>;

/// What one connection listens to.
#[derive(Debug, Default)]
pub(crate) struct Subscriptions {
    pub(crate) channels: Names,
    pub(crate) patterns: Names,
}

impl Subscriptions {
    pub(crate) fn count(&self) -> usize {
        self.channels.len() + self.patterns.len()
    }

    /// Confirms each name under the name of its `command`. The messages `published` so far are not for these.
    pub(crate) fn add(
        &mut self,
        (kind, command): (Subscription, &str),
        names: &[&[u8]],
        published: u64,
        reply: &mut Reply<'_>,
    ) {
        for name in names {
            if self.count() == MAX_SUBSCRIPTIONS || name.len() > MAX_NAME_BYTES {
                return reply.error("ERR too many channels, or too long a name");
            }
            self.set_for(kind).entry(name.to_vec()).or_insert(published);
            self.confirm(command, Some(name), reply);
        }
    }

    /// Undoes [`Self::add`]. No names means all.
    pub(crate) fn remove(
        &mut self,
        (kind, command): (Subscription, &str),
        names: &[&[u8]],
        reply: &mut Reply<'_>,
    ) {
        let all: Vec<Vec<u8>> = match names {
            [] => self.set_for(kind).keys().cloned().collect(),
            _ => Vec::new(),
        };
        if names.is_empty() && all.is_empty() {
            self.confirm(command, None, reply);
        }
        for name in names.iter().copied().chain(all.iter().map(Vec::as_slice)) {
            self.set_for(kind).remove(name);
            self.confirm(command, Some(name), reply);
        }
    }

    /// Passes `message` on, once for each subscription that it matches.
    pub(crate) fn deliver(
        &self,
        Message { number, channel, text }: &Message,
        reply: &mut Reply<'_>,
    ) {
        let mut push = |parts: &[&[u8]]| {
            reply.push(parts.len());
            parts.iter().for_each(|part| reply.bulk(part));
        };
        let (channel, text) = (channel.as_bytes(), text.as_bytes());
        if self.channels.get(channel).is_some_and(|first| first <= number) {
            push(&[b"message", channel, text]);
        }
        for (pattern, first) in &self.patterns {
            if first <= number && Glob::new(pattern).and_then(|it| it.matches(channel)) == Ok(true)
            {
                push(&[b"pmessage", pattern, channel, text]);
            }
        }
    }

    fn set_for(&mut self, kind: Subscription) -> &mut Names {
        match kind {
            Subscription::Channels => &mut self.channels,
            Subscription::Patterns => &mut self.patterns,
        }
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

#[cfg(test)]
mod tests {
    use std::task::{Context, Poll, Waker};

    use super::*;

    #[test]
    fn a_receiver_that_has_fallen_behind_still_hears() {
        let (sender, mut receiver) = tokio::sync::broadcast::channel(2);
        for number in 0..5 {
            sender.send(Message { number, channel: "news", text: String::new() }).unwrap();
        }
        let next = std::pin::pin!(next_message(&mut receiver));
        let next = next.poll(&mut Context::from_waker(Waker::noop()));
        assert_eq!(next.map(|message| message.number), Poll::Ready(3));
    }
}
