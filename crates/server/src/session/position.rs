//! The commands that wait for the log: `AT`, `WAIT` and `WAITAOF`.

use std::time::{Duration, Instant};

use abreast_commands::{Access, Command, ServerCommand};
use abreast_log::Position;
use abreast_resp::parse_integer;

use super::{Handled, Multi, Session};
use crate::client::request::Request;
use crate::commands::wait::Question;
use crate::errors;
use crate::exec::backoff::{SHORTEST_PAUSE, poll_interval};
use crate::exec::runner::{Pause, RequestFlags};

impl Session {
    /// `AT min timeout-ms command [arg…]`.
    pub(super) fn at(
        &mut self,
        outer: &Request<'_>,
        args: &[&[u8]],
        flags: RequestFlags,
    ) -> Handled {
        let (inner, request) = (&args[3..], outer.inside_at().expect("its arity was checked"));
        let is_exec = request.command.and_then(Command::server) == Some(ServerCommand::Exec);
        let ends_block = self.multi != Multi::No && is_exec;
        let writes = match request.command {
            _ if ends_block => self.queue.writes(),
            _ if self.multi != Multi::No => {
                self.multi = Multi::Spoiled;
                return self.error("ERR inside MULTI, AT is only for EXEC");
            }
            _ if is_exec => return self.handle(&request, inner, flags),
            None => return self.handle(&request, inner, flags),
            Some(command) if !command.uses_data() => {
                return self.error("ERR AT is only for data commands");
            }
            // It is refused at once, rather than after the wait.
            Some(command) if !command.accepts(request.count()) || !self.client.may(command) => {
                return self.handle(&request, inner, flags);
            }
            Some(command) => command.access == Access::Write,
        };
        let number = |arg| parse_integer(arg).and_then(|number| u64::try_from(number).ok());
        let error = match (number(args[1]).map(Position), number(args[2])) {
            (Some(min), Some(timeout_ms)) if self.is_short_of(min, writes) => {
                let timeout = Duration::from_millis(timeout_ms).min(self.max_wait);
                let deadline = *self.deadline.get_or_insert_with(|| Instant::now() + timeout);
                if Instant::now() < deadline {
                    return Err(Pause::Position(min, Some(deadline)));
                }
                errors::NOT_REACHED
            }
            (Some(_), Some(_)) => {
                return self.handle(&request, inner, RequestFlags { wrapped: true, ..flags });
            }
            _ => errors::NOT_AN_INTEGER,
        };
        if ends_block {
            self.end_block();
        }
        self.error(error)
    }

    /// Whether a command has to wait for `min`. One that will be refused anyway does not.
    fn is_short_of(&self, min: Position, writes: bool) -> bool {
        self.service.as_ref().is_some_and(|service| {
            let refused = service.has_ended() || writes && service.sequencer.is_none();
            !refused && service.store.readable().position < min
        })
    }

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
            let began = *self.waiting_since.get_or_insert(now);
            let since = began.max(now - SHORTEST_PAUSE);
            let holders =
                server.holdings.count(&server.node, since, &question, self.client.written);
            count = count.max(holders);
            let deadline = *self.deadline.get_or_insert(now + question.timeout.min(self.max_wait));
            let leads =
                self.is_on_primary() && !self.service.as_ref().is_some_and(|it| it.has_ended());
            if count < question.backups && now < deadline && leads {
                return Err(Pause::Backups(deadline.min(now + poll_interval(now - began))));
            }
        }
        let offset = self.output.end();
        question.answer(count, &mut self.reply());
        self.share_last_fate(offset);
        Ok(())
    }

    /// Cuts short the wait of every `AT` or `WAIT` from now on, and of one that is waiting.
    pub(crate) fn wait_at_most(&mut self, limit: Duration) {
        self.max_wait = limit;
        self.deadline = self.deadline.map(|deadline| deadline.min(Instant::now() + limit));
    }
}
