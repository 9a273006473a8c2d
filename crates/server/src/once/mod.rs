//! `ONCE client number command`: a write that can be sent again safely.
//!
//! The write's number and reply are [stored](history) as objects in its own record. So they commit
//! or vanish together with it, and the store replicates, checkpoints and evicts them like any data.
//!
//! The transaction locks the client's table or, if it is slow, validates what it has read there. Of two requests with the same ticket, the
//! second therefore sees the first one's record, committed or not. It writes nothing, and its reply is
//! held until what it has read is committed, as that of any write which changes nothing.
//!
//! Every reply that comes from running the command is saved, errors and nils too. Otherwise a delayed
//! copy of the request could take effect after the client was told that it had none. A refusal, such as
//! `TRYAGAIN`, saves nothing and leaves the number unused.
//!
//! No write sets a deadline. The primary [sweeps](sweep) the tables for idle clients.
//!
//! An idle client usually goes within two minutes after its ten have passed, or within twelve of
//! the start of the primary's process.
//!
//! # Special cases
//!
//! - For a user who may not write, `ONCE` has no effect.
//! - If a retry uses the other version of RESP, each value is converted. The nesting stays the
//!   original's, and RESP2's arrays and strings do not become maps or doubles.
//! - The reply counts towards its record's 64 MiB, and takes disk space while its number is
//!   remembered. So does what a pop takes. On a nearly full disk, a transaction that both deletes
//!   and reads is therefore refused if its reply has over 48 bytes.

mod history;
pub(crate) mod sweep;
#[cfg(test)]
mod tests;
mod ticket;

use std::cell::Cell;

use abreast_resp::Reply;
use abreast_store::{IoMode, LockSet, Store, Transaction, Versioned};
use abreast_view::Interrupted;

use self::history::{History, MAX_SHORT_REPLY, Seen};
pub(crate) use self::ticket::Ticket;
use crate::exec::{Attempt, Job};

const TOO_OLD: &str =
    "TOOOLD that number is no longer remembered: only a client's latest 1024 are, at most";

/// Runs `job` unless its ticket has been used. A repeat has only [its effect](Job::effect_of_repeat)
/// on the connection.
pub(crate) struct Once<'a, E> {
    job: &'a dyn Job<Effect = E>,
    ticket: &'a Ticket,
    has_long_reply: Cell<bool>,
}

impl<'a, E: Default> Once<'a, E> {
    pub(crate) fn new(job: &'a dyn Job<Effect = E>, ticket: &'a Ticket) -> Self {
        Self { job, ticket, has_long_reply: false.into() }
    }

    /// Whether the saved reply may be a copy of data that stays. Such a request does not only delete.
    fn adds_data(&self) -> bool {
        self.has_long_reply.get() && self.job.also_reads()
    }

    fn run_if_new<V: Versioned + ?Sized>(
        &self,
        view: &mut V,
        reply: &mut Reply<'_>,
        attempt: &mut Attempt,
        run: impl FnOnce(&mut V, &mut Reply<'_>, &mut Attempt) -> Result<E, Interrupted>,
    ) -> Result<E, Interrupted> {
        let (mut history, start) = (History::new(self.ticket), reply.mark());
        let effect = match history.look_up(view, reply)? {
            Seen::Never => {
                view.defer_no_counts();
                let effect = run(view, reply, attempt)?;
                if self.job.has_answered(&effect) {
                    self.has_long_reply.set(reply.since(start).len() > MAX_SHORT_REPLY);
                    history.save(view, reply.since(start), reply.protocol())?;
                    return Ok(effect);
                }
                effect
            }
            Seen::Before => {
                // A reply that is over the budget is not whole.
                abreast_budget::check()?;
                attempt.inner.is_repeat = true;
                self.job.effect_of_repeat(reply.since(start)).unwrap_or_default()
            }
            Seen::TooOld => {
                reply.error(TOO_OLD);
                E::default()
            }
        };
        history.renew(view);
        Ok(effect)
    }
}

impl<E: Default> Job for Once<'_, E> {
    type Effect = E;

    fn writes(&self) -> bool {
        true
    }

    fn start_writing(&self) {
        self.job.start_writing();
    }

    fn only_deletes(&self) -> bool {
        self.job.only_deletes() && !self.adds_data()
    }

    fn has_answered(&self, effect: &E) -> bool {
        self.job.has_answered(effect)
    }

    fn may_go_on_waiting(&self) -> bool {
        self.job.may_go_on_waiting()
    }

    fn economize(&self) -> bool {
        self.job.economize()
    }

    fn only_wipes(&self) -> bool {
        self.job.only_wipes() && !self.adds_data()
    }

    fn lock_set(&self, store: &Store) -> LockSet {
        let mut lock_set = self.job.lock_set(store);
        lock_set.add_hash(self.ticket.table().hash());
        lock_set
    }

    fn values(&self, visit: &mut dyn FnMut(&[u8])) {
        self.job.values(visit);
    }

    fn keys(&self, visit: &mut dyn FnMut(&[u8])) {
        self.job.keys(visit);
    }

    fn run(
        &self,
        view: &mut dyn Versioned,
        reply: &mut Reply<'_>,
        attempt: &mut Attempt,
    ) -> Result<E, Interrupted> {
        self.run_if_new(view, reply, attempt, |view, reply, it| self.job.run(view, reply, it))
    }

    fn has_stages(&self) -> bool {
        self.job.has_stages()
    }

    fn run_in_stages(
        &self,
        transaction: &mut Transaction<'_>,
        reply: &mut Reply<'_>,
        attempt: &mut Attempt,
    ) -> Result<E, Interrupted> {
        // The table says whether anything is to run, so it comes first even if it is hot.
        while !transaction.has_locked(self.ticket.table().hash()) {
            transaction.lock_more()?;
        }
        let effect = self.run_if_new(transaction, reply, attempt, |transaction, reply, it| {
            self.job.run_in_stages(transaction, reply, it)
        })?;
        transaction.lock_the_rest().map(|()| effect)
    }
}

/// Whether a quick look at the readable prefix shows that `ticket` can no longer run a command.
pub(crate) fn is_used(ticket: &Ticket, store: &Store) -> bool {
    History::new(ticket).is_used(&mut store.snapshot(IoMode::NonBlocking)) == Ok(true)
}
