//! Runs a block's commands as one.

use std::ops::Range;

use abreast_commands::{Access, Context, Flags, Key, ServerCommand, stored_key};
use abreast_resp::Reply;
use abreast_store::{LockSet, Store, Transaction, Versioned};
use abreast_view::Interrupted;

use super::{Queue, Watched, declare, wipes};
use crate::client::{Client, Settings, changed};
use crate::commands::sentinel;
use crate::exec::Job;
use crate::scripting::{NodeState, ScriptRequest};

/// `EXEC`: the whole queue, as one record or on one prefix.
pub(crate) struct Block<'a> {
    pub(crate) queue: &'a Queue,
    pub(crate) watched: &'a Watched,
    pub(crate) client: &'a Client,
    pub(crate) context: &'a Context,
    pub(crate) node_state: NodeState,
}

impl Job for Block<'_> {
    /// The client's new settings, if the block has set any.
    type Effect = Option<Settings>;

    fn writes(&self) -> bool {
        self.queue.writes()
    }

    fn start_writing(&self) {
        self.queue.writes.set(true);
    }

    fn only_deletes(&self) -> bool {
        self.queue.all(|command| command.has(Flags::ONLY_DELETES) || !command.may_write())
    }

    fn economize(&self) -> bool {
        !self.queue.all(|command| !command.has(Flags::MAY_REWRITE))
            && !self.queue.is_frugal.replace(true)
    }

    fn only_wipes(&self) -> bool {
        self.queue.all(|command| wipes(command) || !command.may_write())
    }

    fn lock_set(&self, store: &Store) -> LockSet {
        let mut lock_set = store.lock_set();
        self.watched.keys.keys().for_each(|key| lock_set.add(&stored_key(key, self.context)));
        self.queue.each(|command, request| {
            request.in_context(self.context, |args| declare(&mut lock_set, command, args));
        });
        lock_set
    }

    fn keys(&self, visit: &mut dyn FnMut(&[u8])) {
        self.watched.keys.keys().for_each(|key| visit(&stored_key(key, self.context)));
        self.queue.each(|command, request| {
            request.in_context(self.context, |args| command.stored_keys(args, &mut *visit))
        });
    }

    fn run(
        &self,
        view: &mut dyn Versioned,
        reply: &mut Reply<'_>,
    ) -> Result<Self::Effect, Interrupted> {
        if self.queue.is_frugal.get() {
            view.be_frugal();
        }
        self.run_the_rest(view, &Early::default(), reply)
    }

    fn run_in_stages(
        &self,
        transaction: &mut Transaction<'_>,
        reply: &mut Reply<'_>,
    ) -> Result<Self::Effect, Interrupted> {
        if self.queue.is_frugal.get() {
            transaction.be_frugal();
        }
        let mut early = Early::default();
        while !transaction.has_locked_all() {
            // The watched keys say whether anything is to run.
            if self.watched.keys.is_empty() && !self.queue.is_long() {
                self.run_early(transaction, &mut early)?;
            }
            transaction.lock_more()?;
        }
        self.run_the_rest(transaction, &early, reply)
    }
}

/// The replies of the commands of a block that have been run ahead of their turn.
#[derive(Default)]
struct Early {
    bytes: Vec<u8>,
    /// For each command, where its reply lies if it has one.
    places: Vec<Option<Range<usize>>>,
}

impl Block<'_> {
    /// Runs commands whose keys are locked. Commands affect each other only through their keys, so
    /// these may pass those that have none of those keys, and no others.
    fn run_early(
        &self,
        transaction: &mut Transaction<'_>,
        early: &mut Early,
    ) -> Result<(), Interrupted> {
        let mut reply = Reply::new(&mut early.bytes, self.client.protocol);
        early.places.resize(self.queue.count(), None);
        let commands = self.queue.unpacked().zip(&mut early.places);
        for ((command, request), place) in commands.filter(|(_, place)| place.is_none()) {
            // These may touch any key, so they pass nothing, and nothing passes them.
            if command.script().is_some() || command.has(Flags::FINDS_KEYS) {
                break;
            }
            let (start, mut locked, mut unlocked) = (reply.mark(), false, false);
            request.in_context(self.context, |args| {
                command.keys(args, |key| match transaction.has_locked(key.hashed()) {
                    true => locked = true,
                    false => unlocked = true,
                });
                if locked && !unlocked {
                    command.run(transaction, args, &mut reply)
                } else {
                    Ok(())
                }
            })?;
            if locked == unlocked {
                break;
            }
            *place = locked.then(|| start..reply.mark());
        }
        Ok(())
    }

    fn run_the_rest(
        &self,
        view: &mut dyn Versioned,
        early: &Early,
        reply: &mut Reply<'_>,
    ) -> Result<Option<Settings>, Interrupted> {
        for (key, seen) in &self.watched.keys {
            if seen.has_changed(view, &Key::new(key, self.context))? {
                reply.null_array();
                return Ok(None);
            }
        }
        reply.array(self.queue.count());
        let (mut draft, mut places) = (self.client.draft(), early.places.iter());
        self.queue.try_each(|command, request| {
            if let Some(Some(place)) = places.next() {
                reply.encoded(&early.bytes[place.clone()]);
                return Ok(());
            }
            request.in_context(self.context, |args| match command.access {
                Access::Server if command.script().is_some() => {
                    let script = ScriptRequest::new(command, *args, self.client, self.node_state);
                    script.in_block(self.writes()).run(view, reply)
                }
                Access::Server if command.server() == Some(ServerCommand::Role) => {
                    let Client { server, port, .. } = self.client;
                    sentinel::role(server, *port, !self.node_state.is_primary, reply);
                    Ok(abreast_budget::step()?)
                }
                Access::Server => {
                    self.client.answer_on(&mut draft, command, args, reply);
                    Ok(abreast_budget::step()?)
                }
                Access::Read
                    if command.has(Flags::COUNTS_KEYS) && view.defer_count(reply.mark()) =>
                {
                    reply.blank();
                    Ok(abreast_budget::step()?)
                }
                Access::Read | Access::Write => command.run(view, args, reply),
            })
        })?;
        Ok(changed(draft))
    }
}
