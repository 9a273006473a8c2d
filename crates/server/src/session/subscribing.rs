//! The beginning and the end of subscriptions.

use std::time::{Duration, Instant};

use abreast_commands::{Command, Subscription};
use abreast_store::IoMode;

use super::pushes::needs_thread;
use super::{Handled, QUICK_ARGS, Session};
use crate::commands::sentinel::Port;
use crate::exec::runner::{Pause, wait_or_refuse};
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
}
