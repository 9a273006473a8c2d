//! One data command, outside a block.

use abreast_commands::{Access, Args, Command, Flags};
use abreast_resp::Reply;
use abreast_store::{LockSet, Store, Versioned};
use abreast_view::Interrupted;

use super::{show_values, wipes};
use crate::exec::{Attempt, Job};

/// One data command.
pub(crate) struct Single<'a> {
    pub(crate) command: &'static Command,
    pub(crate) args: Args<'a>,
}

impl Job for Single<'_> {
    type Effect = ();

    fn writes(&self) -> bool {
        self.command.access == Access::Write
    }

    fn only_deletes(&self) -> bool {
        self.command.has(Flags::ONLY_DELETES)
    }

    fn only_wipes(&self) -> bool {
        wipes(self.command)
    }

    fn lock_set(&self, store: &Store) -> LockSet {
        let mut lock_set = store.lock_set();
        if self.command.locks_whole_keyspace() {
            lock_set.add_everything();
        }
        match self.args.kept_hashes() {
            Some(hashes) => hashes.for_each(|hash| lock_set.add_hash(hash)),
            None => self.command.keys(&self.args, |key| lock_set.add_hash(key.hashed().hash())),
        }
        lock_set
    }

    fn keys(&self, visit: &mut dyn FnMut(&[u8])) {
        self.command.stored_keys(&self.args, visit);
    }

    fn values(&self, visit: &mut dyn FnMut(&[u8])) {
        show_values(self.command, || self.args.words_from(0), visit);
    }

    fn run(
        &self,
        view: &mut dyn Versioned,
        reply: &mut Reply<'_>,
        _: &mut Attempt,
    ) -> Result<(), Interrupted> {
        self.command.run(view, &self.args, reply)
    }
}

#[cfg(test)]
impl<'a> Single<'a> {
    /// The request with these words, for a store that has the public secret.
    pub(crate) fn of(words: &'a [&'a [u8]]) -> Self {
        let args = Args::new(words, &abreast_commands::Context::PUBLIC);
        Self { command: Command::find(words[0]).unwrap(), args }
    }
}
