//! Runs `CHANGES`, and has it wait. [`crate::change_feed`] makes the reply.

use std::time::{Duration, Instant};

use abreast_cluster::{Service, Unavailable};
use abreast_log::Position;
use abreast_store::IoMode;

use super::{Handled, Session};
use crate::change_feed::{Failure, Page, Query, gap_error};
use crate::client::memory;
use crate::commands::sentinel::Port;
use crate::errors;
use crate::exec::runner::{Pause, RequestFlags, limit_work, wait_or_refuse};

/// How often a request that waits checks that the node is still fresh. On a node that is cut off it
/// must fail, so that its consumer goes to another.
const FRESHNESS_POLL: Duration = Duration::from_millis(500);
/// A request that has read records and found none to list rests before it reads on, for longer the
/// longer it has waited. Otherwise every commit would wake every consumer with a narrow pattern.
const MIN_REST: Duration = Duration::from_millis(10);
const MAX_REST: Duration = Duration::from_millis(100);
/// A page that outlasted its client's timeout would be asked for again and again.
const PAGE_TIME: Duration = Duration::from_millis(100);

/// A `CHANGES` that has paused.
#[derive(Clone, Copy)]
pub(super) struct Waiting {
    /// The log has nothing for it to list up to here.
    read_to: Position,
    since: Instant,
    rests_until: Instant,
}

impl Session {
    pub(super) fn changes(&mut self, words: &[&[u8]], flags: RequestFlags) -> Handled {
        let handled = match Query::parse(words) {
            _ if self.client.port == Port::Sentinel => self.error(errors::SENTINEL_ONLY),
            Ok(query) => self.run_changes(&query, flags),
            Err(error) => self.error(error),
        };
        self.changes.take_if(|_| handled.is_ok());
        handled
    }

    fn run_changes(&mut self, query: &Query<'_>, flags: RequestFlags) -> Handled {
        self.client.server.node.note_log_consumer();
        if let Some(own_write) = self.output.last_held() {
            return Err(Pause::Position(own_write, None));
        }
        let Some(service) = self.service.clone() else { return self.error(errors::LOADING) };
        let verdict = if flags.misplaced { Err(Unavailable::Ended) } else { service.may_read() };
        if service.has_ended() && flags.outlasts_service {
            return Err(Pause::NextService);
        }
        // As after a data command, the connection closes if it came for a primary that this node no longer is.
        self.note_answer(None);
        match verdict {
            Ok(()) => {}
            Err(why) if service.is_worth_awaiting(why, flags.arrival) => {
                return Err(Pause::Overload);
            }
            Err(why) => return self.error(errors::unavailable(why, false)),
        }
        let (now, readable) = (Instant::now(), service.store.readable().position);
        let deadline = *self.deadline.get_or_insert(now + query.block.min(self.max_wait));
        let fresh =
            Waiting { read_to: query.after.unwrap_or(readable), since: now, rests_until: now };
        let Waiting { read_to: after, since, rests_until } = *self.changes.get_or_insert(fresh);
        if now < rests_until.min(deadline) {
            return Err(Pause::Blocked(Some(rests_until.min(deadline))));
        }
        let start = self.reply().mark();
        let page = match after < readable {
            true => self.read_changes(query, (&service, after), flags.patience)?,
            false => Some(Page::write_empty(after, &mut self.reply())),
        };
        match page {
            Some(Page { last, records: 0 }) if now < deadline => {
                self.reply().rewind(start);
                if last > after {
                    let rests_until = now + ((now - since) / 4).clamp(MIN_REST, MAX_REST);
                    self.changes = Some(Waiting { read_to: last, since, rests_until });
                }
                Err(Pause::Position(last.next(), Some(deadline.min(now + FRESHNESS_POLL))))
            }
            _ => Ok(()),
        }
    }

    /// Replies with the records after a position, or else with an error and returns none.
    fn read_changes(
        &mut self,
        query: &Query<'_>,
        (service, after): (&Service, Position),
        patience: IoMode,
    ) -> Result<Option<Page>, Pause> {
        if self.account.must_wait() {
            return Err(Pause::Memory);
        }
        if memory::must_drain_first(&self.account, &self.output) {
            return Err(Pause::Output);
        }
        if patience == IoMode::NonBlocking {
            return Err(Pause::Thread);
        }
        let (server, context) = (&self.client.server, self.client.context());
        let mut reply = self.output.reply(self.client.protocol);
        let (start, limit) = (reply.mark(), self.account.budget().request_limit());
        let page = self.account.track(limit, || {
            limit_work(server.max_cpu, patience, false);
            let enough_time = server.max_cpu.map_or(PAGE_TIME, |limit| PAGE_TIME.min(limit / 3));
            query.answer(server.node.log_cursor(service, after), enough_time, &context, &mut reply)
        });
        let Err(failure) = page else { return Ok(page.ok()) };
        reply.rewind(start);
        match failure {
            Failure::Gap(gap) => reply.error(gap_error(&gap)),
            Failure::OverBudget(why) => reply.error(wait_or_refuse(&self.account, why)?),
        }
        Ok(None)
    }
}
