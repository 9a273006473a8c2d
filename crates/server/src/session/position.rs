//! What speaks of earlier commands: the reply to `POSITION`, `WAIT` and `WAITAOF`.

use std::time::{Duration, Instant};

use super::{Answer, Handled, Session};
use crate::commands::wait::Question;
use crate::errors;
use crate::pause::{Pause, Reason, SHORTEST_PAUSE, WakesOn, poll_interval};

/// For so long a `WAIT` hears of each step of the backups. After that one of them is in trouble, and it only polls.
const EAGER: Duration = Duration::from_millis(100);

impl Session {
    /// Holds the reply at `offset` with that of the last data command, of which it speaks.
    pub(super) fn share_last_fate(&mut self, offset: usize) {
        if let Some(position) = self.output.last_held() {
            self.output.hold(offset, position, errors::UNCERTAIN);
        }
    }

    /// `WAIT` or `WAITAOF`.
    pub(super) fn wait(&mut self, words: &[&[u8]]) -> Handled {
        let question = match Question::parse(words) {
            Err(error) => return self.error(error),
            Ok(_) if self.client.position.is_none() => return self.error(errors::UNCERTAIN),
            Ok(question) => question,
        };
        // A reply that is held leaves only once a backup has the writes.
        let mut count = usize::from(self.output.last_held().is_some());
        if count == 0 || question.backups > count {
            let (now, server) = (Instant::now(), &self.client.server);
            let began = *self.request.waiting_since.get_or_insert(now);
            let since = began.max(now - SHORTEST_PAUSE);
            let news = (now < began + EAGER).then(|| server.node.holdings_seen());
            let after = (since, news.unwrap_or(0));
            let holders =
                server.holdings.count(&server.node, after, &question, self.client.written);
            count = count.max(holders);
            let deadline = self.deadline(now, question.timeout);
            let leads =
                self.is_on_primary() && !self.service.as_ref().is_some_and(|it| it.has_ended());
            if count < question.backups && now < deadline && leads {
                let wakes_on = news.map_or(WakesOn::Mailbox, WakesOn::Holdings);
                let next_look = deadline.min(now + poll_interval(now - began));
                return Err(Pause::wait(Reason::Backups, wakes_on, Some(next_look)));
            }
        }
        let offset = self.output.end();
        question.answer(count, &mut self.reply());
        self.share_last_fate(offset);
        Ok(Answer::Replied)
    }
}
