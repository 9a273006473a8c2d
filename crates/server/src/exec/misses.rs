//! The miss path: a request that needs the disk is parked, and no thread waits for it.
//!
//! A quick view takes from the engine whatever is at hand, so most misses of the cache never come
//! here. One that would block ends its request's attempt, which frees its locks. The session then
//! finds by dry runs what its next commands will miss too, has all of that read as one batch, and
//! runs the request again from the start: permissions, role and freshness are all checked anew.

use abreast_budget::Budget;
use abreast_commands::limits::MAX_KEY_BYTES;
use abreast_commands::{Access, Args, Command, Context, Key};
use abreast_log::Sequencer;
use abreast_resp::{Protocol, Reply};
use abreast_store::{IoMode, Misses, Snapshot, Store, Versioned};
use abreast_view::{HEADER, HashedKey, Interrupted, Objects};
use tokio::sync::oneshot;

use crate::client::memory::allowance_for_misses;

/// A request that still misses after this many batches is a long scan, or its data is evicted as
/// fast as it is read, or the memory budget is short. It is given a thread, on which it is sure to make progress.
pub(crate) const MAX_PARKS: u8 = 8;

/// Reads as many of `misses` into the cache as `budget` can spare the memory for. They are cached on
/// the caller's thread, so that the engine's threads never wait for a shard's lock.
/// If the store has closed, it does nothing. It is false if the cache had no room for them.
pub(crate) async fn read(store: &Store, misses: Misses, budget: &'static Budget) -> bool {
    let (sender, answers) = oneshot::channel();
    store.submit(misses, allowance_for_misses(budget), |answers| _ = sender.send(answers));
    answers.await.ok().is_none_or(|answers| store.fill(answers))
}

/// Gathers what commands will miss, by running each alone, with no locks and no effects. It is only
/// a prediction: what it overlooks costs another batch.
pub(crate) struct DryRuns<'a> {
    pub(crate) store: &'a Store,
    pub(crate) sequencer: Option<&'a Sequencer>,
    pub(crate) now_ms: u64,
    pub(crate) misses: Misses,
}

impl DryRuns<'_> {
    /// Adds the misses of a data command, which must accept `args`.
    pub(crate) fn add_command(&mut self, command: &Command, args: &Args<'_>) {
        let Some(misses) = self.run(command, args) else { return };
        // A run ends at its first miss, but the arguments name the other keys and members.
        let has_member = misses.has_member();
        self.misses.merge(misses);
        let mut probe = Probe::new(self.store);
        command.key_names(args, |_, name| probe.add_key(name, args.context()));
        if has_member {
            let mut key = None;
            command.named_members(args, |field| {
                probe.add(key.get_or_insert_with(|| args.key(1)).hashed(), field)
            });
        }
        self.misses.merge(probe.snapshot.into_misses());
    }

    /// Adds the misses of these keys' headers.
    pub(crate) fn add_keys<'k>(&mut self, keys: impl Iterator<Item = &'k [u8]>, context: &Context) {
        let mut probe = Probe::new(self.store);
        keys.for_each(|key| probe.add_key(key, context));
        self.misses.merge(probe.snapshot.into_misses());
    }

    /// Returns nothing for a write that will be refused.
    fn run(&self, command: &Command, args: &Args<'_>) -> Option<Misses> {
        let mut unused = Vec::new();
        let reply = &mut Reply::new(&mut unused, Protocol::Resp2);
        if command.access == Access::Read {
            let mut snapshot = reading_ahead(self.store);
            _ = command.run(&mut snapshot, args, reply);
            return Some(snapshot.into_misses());
        }
        let mut transaction =
            self.store.dry_run(self.sequencer?, self.now_ms, IoMode::NonBlocking).ok()?;
        _ = command.run(&mut transaction, args, reply);
        Some(transaction.into_misses())
    }
}

fn reading_ahead(store: &Store) -> Snapshot<'_> {
    let mut snapshot = store.snapshot(IoMode::NonBlocking);
    snapshot.read_ahead();
    snapshot
}

/// Reads objects that do not depend on one another, and so can go on past a miss.
struct Probe<'a> {
    snapshot: Snapshot<'a>,
    has_given_up: bool,
}

impl<'a> Probe<'a> {
    fn new(store: &'a Store) -> Self {
        Self { snapshot: reading_ahead(store), has_given_up: false }
    }

    fn add_key(&mut self, name: &[u8], context: &Context) {
        if name.len() <= MAX_KEY_BYTES {
            self.add(Key::new(name, context).hashed(), HEADER);
        }
    }

    fn add(&mut self, key: HashedKey<'_>, field: &[u8]) {
        if !self.has_given_up {
            let found = self.snapshot.read(key, field, &mut |_| {});
            self.has_given_up = found.is_err_and(|why| why != Interrupted::WouldBlock);
        }
    }
}

#[cfg(test)]
mod tests;
