//! Subscriptions, and the pushes that they bring, within the connection's memory budget.

use std::time::{Duration, Instant};

use abreast_budget::FREE_BYTES;
use abreast_commands::{Command, Subscription};
use abreast_log::Position;
use abreast_store::IoMode;

use super::{Handled, Multi, QUICK_ARGS, Session};
use crate::client::mailbox::PushKind;
use crate::client::memory;
use crate::commands::sentinel::Port;
use crate::exec::runner::{Pause, wait_or_refuse};
use crate::key_changes::feed::Interest;
use crate::key_changes::newest_position;
use crate::pubsub::subscriptions::{Subscriptions, subscription_bytes};
use crate::pubsub::{MAX_SUBSCRIBER_LAG, feed};

/// How often a request that waits for earlier messages looks for them.
const FEED_POLL: Duration = Duration::from_millis(1);

impl Session {
    pub(super) fn subscribe(
        &mut self,
        (kind, command): (Subscription, &Command),
        names: &[&[u8]],
        io_mode: IoMode,
    ) -> Handled {
        needs_thread(names.len() > QUICK_ARGS / 8, io_mode)?;
        if let Some(error) = self.client.subscriptions.refusal(kind, names) {
            return self.error(error);
        }
        // That is more than the subscriptions and their confirmations take together.
        let bytes = names.iter().map(|name| 2 * subscription_bytes(kind, name)).sum();
        if let Err(why) = self.grow_block(bytes) {
            return self.error(wait_or_refuse(&self.account, why)?);
        }
        let reply = &mut self.output.reply(self.client.protocol);
        self.client.subscribe((kind, command.name), names, reply);
        Ok(())
    }

    pub(super) fn unsubscribe(
        &mut self,
        (kind, command): (Subscription, &Command),
        names: &[&[u8]],
        io_mode: IoMode,
    ) -> Handled {
        self.take_earlier_messages(io_mode)?;
        let count =
            if names.is_empty() { self.client.subscriptions.count(kind) } else { names.len() };
        needs_thread(count > QUICK_ARGS, io_mode)?;
        // With no names, the confirmations take less than the subscriptions give back.
        if let Err(why) = self.grow_block(names.iter().map(|name| 2 * (name.len() + 64)).sum()) {
            return self.error(wait_or_refuse(&self.account, why)?);
        }
        let reply = &mut self.output.reply(self.client.protocol);
        self.client.unsubscribe((kind, command.name), names, reply);
        Ok(())
    }

    /// On the primary, sends a subscriber the messages whose `PUBLISH` has been acknowledged, or was sent
    /// on this connection. Otherwise its `UNSUBSCRIBE` would drop them, and its `PING` overtake them.
    ///
    /// It gives up if the feed or the client is far behind, since `UNSUBSCRIBE` is how a flood is ended.
    pub(super) fn take_earlier_messages(&mut self, io_mode: IoMode) -> Handled {
        let reads_log = self.client.subscriptions.reads_log() && self.client.port != Port::Sentinel;
        let Some(service) = self.service.as_ref().filter(|_| reads_log && self.is_on_primary())
        else {
            return Ok(());
        };
        if let Some(own_write) = self.output.last_held() {
            return Err(Pause::Position(own_write, None));
        }
        let (delivered, now) = (self.client.server.broker.delivered(), Instant::now());
        let Subscriptions { awaited, awaited_until, .. } = &mut self.client.subscriptions;
        // If an earlier request has given up, later ones do not wait until the feed has got that far.
        if self.deadline.is_none() && delivered >= *awaited {
            (*awaited, *awaited_until) = (service.store.readable().position, None);
            self.deadline = Some(now + MAX_SUBSCRIBER_LAG);
        }
        if delivered < *awaited && self.deadline.is_some_and(|deadline| now < deadline) {
            return Err(Pause::Blocked(Some(now + FEED_POLL)));
        }
        let until = *awaited_until.get_or_insert(now);
        match self.take_mail(io_mode) {
            Err(Pause::Output) if self.can_await_mail(until, now) => {
                Err(Pause::Blocked(Some(now + FEED_POLL)))
            }
            Err(Pause::Output) => Ok(()),
            handled => handled,
        }
    }

    /// Whether the mailbox still has a push from before `until`, and its client is not far behind.
    fn can_await_mail(&self, until: Instant, now: Instant) -> bool {
        let oldest = self.client.entry.mailbox.waiting_since();
        oldest.is_some_and(|made| made <= until && now - made < MAX_SUBSCRIBER_LAG)
            && !feed::is_full(&self.client.server)
    }

    /// Moves pushes from the mailbox to the output. They wait as requests do: for the client to take
    /// what it has been sent, and for memory.
    #[inline]
    pub(super) fn take_mail(&mut self, io_mode: IoMode) -> Handled {
        if self.client.entry.mailbox.has_mail() { self.take_pushes(io_mode) } else { Ok(()) }
    }

    fn take_pushes(&mut self, io_mode: IoMode) -> Handled {
        while let Some(push) = self.client.entry.mailbox.peek() {
            if let PushKind::Invalidation { position, .. } = push.kind
                && self.must_wait_for(position)
            {
                return Ok(());
            }
            let has_ended = push.kind == PushKind::MonitorLines && self.client.monitor.is_none();
            if self.client.subscriptions.wants(&push) && !has_ended {
                // Waiting in the mailbox costs less, since all subscribers share that copy.
                if self.output.backlog() > memory::KEEP_BYTES {
                    return Err(Pause::Output);
                }
                let bytes = push.encoded_bytes();
                needs_thread(bytes > memory::QUICK_LIMIT, io_mode)?;
                if bytes > FREE_BYTES {
                    self.reserve(bytes + memory::KEEP_BYTES).map_err(|_| Pause::Memory)?;
                    self.account.end_wait();
                }
                let is_subscribed = self.client.is_subscribed();
                push.encode(&mut self.reply(), is_subscribed);
            }
            self.client.entry.mailbox.pop();
        }
        self.feed = None;
        Ok(())
    }

    /// Whether a push that was added to the output now could be sent before `position` is readable.
    /// If so, the connection is woken when that may have changed.
    fn must_wait_for(&mut self, position: Position) -> bool {
        let (Some(service), server) = (&self.service, &self.client.server) else { return false };
        // A position beyond the newest is one that an earlier primary has lost.
        let is_ahead =
            || position > service.store.readable().position && position <= newest_position(service);
        if self.output.last_held() >= Some(position) || service.has_ended() || !is_ahead() {
            return false;
        }
        self.feed.get_or_insert_with(|| Interest::new(server));
        server.tracking.wake_at_next_batch(&self.client.entry);
        is_ahead()
    }

    /// Tracks the keys of the request that has just been answered, and sends the invalidations that it has caused.
    #[cold]
    pub(super) fn end_tracked_request(&mut self, io_mode: IoMode) {
        let command = self.last_command.filter(|_| self.multi == Multi::No);
        self.client.end_tracked_request(self.service.as_deref(), command);
        if self.take_mail(io_mode).is_err() {
            self.client.entry.mailbox.wake();
        }
    }
}

fn needs_thread(is_large: bool, io_mode: IoMode) -> Handled {
    if is_large && io_mode == IoMode::NonBlocking { Err(Pause::Thread) } else { Ok(()) }
}
