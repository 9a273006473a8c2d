//! `AT` and `ONCE`, which go in front of a data command or of `EXEC`. `AT` may go in front of `ONCE`.

use std::time::Duration;

use abreast_commands::{Command, Permission, ServerCommand};
use abreast_log::Position;
use abreast_resp::parse_integer;

use super::dispatch::is_local_setting;
use super::{Handled, Multi, Session};
use crate::client::request::{PREFIX_WORDS, Request};
use crate::errors;
use crate::exec::runner::{Minimum, RequestFlags};
use crate::once::Ticket;

const CHECKED: &str = "its arity was checked";

impl Session {
    /// `AT min timeout-ms command [arg…]`.
    pub(super) fn at(
        &mut self,
        outer: &Request<'_>,
        args: &[&[u8]],
        flags: RequestFlags,
    ) -> Handled {
        let request = outer.inside(ServerCommand::At).expect(CHECKED);
        let target = &outer.innermost();
        let target_args = &args[outer.count() - target.count()..];
        if let Some(refusal) = self.refuse_prefix("AT", target, target_args, flags) {
            return refusal;
        }
        let number = |arg| parse_integer(arg).and_then(|number| u64::try_from(number).ok());
        let Some((position, timeout_ms)) = number(args[1]).map(Position).zip(number(args[2]))
        else {
            return self.fail_prefix(errors::NOT_AN_INTEGER);
        };
        let deadline =
            self.deadline(self.stopwatch.last_reading, Duration::from_millis(timeout_ms));
        self.request.prefixes.minimum = Some(Minimum { position, deadline });
        self.dispatch(&request, &args[PREFIX_WORDS..], flags)
    }

    /// `ONCE client number command [arg…]`.
    pub(super) fn once(
        &mut self,
        outer: &Request<'_>,
        args: &[&[u8]],
        flags: RequestFlags,
    ) -> Handled {
        let request = outer.inside(ServerCommand::Once).expect(CHECKED);
        if let Some(refusal) = self.refuse_prefix("ONCE", &request, &args[PREFIX_WORDS..], flags) {
            return refusal;
        }
        self.request.prefixes.ticket = match self.ticket_of(outer) {
            Ok(ticket) => ticket,
            Err(error) => return self.fail_prefix(error),
        };
        self.dispatch(&request, &args[PREFIX_WORDS..], flags)
    }

    /// The ticket of a `ONCE`. A user who may not write needs none, and must not fill the store with them.
    pub(super) fn ticket_of(&self, once: &Request<'_>) -> Result<Option<Ticket>, &'static str> {
        let ticket = Ticket::of(once, &self.client)?;
        Ok((self.client.permission() >= Permission::Write).then_some(ticket))
    }

    /// Answers with an error, if the prefix `name` cannot go in front of `request`.
    #[inline]
    fn refuse_prefix(
        &mut self,
        name: &str,
        request: &Request<'_>,
        args: &[&[u8]],
        flags: RequestFlags,
    ) -> Option<Handled> {
        let is_exec = request.command.and_then(Command::server) == Some(ServerCommand::Exec);
        let only_for_data = || format!("ERR {name} is only for data commands");
        match request.command {
            _ if self.multi != Multi::No && is_exec => None,
            _ if self.multi != Multi::No => {
                self.multi = Multi::Spoiled;
                Some(self.error(format!("ERR inside MULTI, {name} is only for EXEC")))
            }
            Some(command) if !is_exec && !command.uses_data() => Some(self.error(only_for_data())),
            Some(it) if !is_exec && it.accepts(request.count()) && self.client.may(it) => {
                is_local_setting(it, args).then(|| self.error(only_for_data()))
            }
            // It gets the error that it would get by itself, and at once.
            _ => Some(self.handle(request, args, flags)),
        }
    }

    /// A prefix of `EXEC` ends the block even when it fails.
    fn fail_prefix(&mut self, error: &str) -> Handled {
        if self.multi != Multi::No {
            self.end_block();
        }
        self.error(error)
    }
}
