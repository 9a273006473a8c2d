//! One data command, outside a block.

use abreast_commands::{Access, Command, Flags};
use abreast_resp::Reply;
use abreast_store::{LockSet, Store, Versioned};
use abreast_view::Interrupted;

use super::wipes;
use crate::client::input::Request;
use crate::exec::Job;

fn declare(lock_set: &mut LockSet, command: &Command, args: &[&[u8]]) {
    if command.needs_whole_keyspace() {
        lock_set.add_everything();
    }
    command.stored_keys(args, |key| lock_set.add(key));
}

/// One data command.
pub(crate) struct Single<'a> {
    pub(crate) command: &'static Command,
    pub(crate) args: &'a [&'a [u8]],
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
        declare(&mut lock_set, self.command, self.args);
        lock_set
    }

    fn keys(&self, visit: &mut dyn FnMut(&[u8])) {
        self.command.stored_keys(self.args, visit);
    }

    fn run(&self, view: &mut dyn Versioned, reply: &mut Reply<'_>) -> Result<(), Interrupted> {
        self.command.run(view, self.args, reply)
    }
}

/// One write that [is streamed](Request::is_streamed).
pub(crate) struct Streamed<'a> {
    pub(crate) command: &'static Command,
    pub(crate) request: Request<'a>,
}

impl Job for Streamed<'_> {
    type Effect = ();

    fn writes(&self) -> bool {
        true
    }

    fn only_deletes(&self) -> bool {
        self.command.has(Flags::ONLY_DELETES)
    }

    fn lock_set(&self, store: &Store) -> LockSet {
        let mut lock_set = store.lock_set();
        self.keys(&mut |key| lock_set.add(key));
        lock_set
    }

    fn keys(&self, visit: &mut dyn FnMut(&[u8])) {
        self.command.stored_keys_streamed(self.request.args(), visit);
    }

    fn run(&self, view: &mut dyn Versioned, reply: &mut Reply<'_>) -> Result<(), Interrupted> {
        self.command.run_streamed(view, self.request.args(), reply)
    }
}
