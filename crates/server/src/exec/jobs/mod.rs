//! The kinds of [`Job`](super::Job): one command, a `WATCH`, and a `MULTI`…`EXEC` block.

mod block;
mod queue;
mod single;
mod watch;

use abreast_commands::{Args, Command, Flags};
use abreast_store::LockSet;

pub(crate) use self::block::Block;
pub(crate) use self::queue::Queue;
pub(crate) use self::single::Single;
pub(crate) use self::watch::{Seen, Watch, Watched};

/// Whether a command deletes every key.
fn wipes(command: &Command) -> bool {
    command.has(Flags::ONLY_DELETES) && command.needs_whole_keyspace()
}

/// Adds the keys that a command may touch.
#[inline]
fn declare(lock_set: &mut LockSet, command: &Command, args: &Args<'_>) {
    if command.needs_whole_keyspace() {
        lock_set.add_everything();
    }
    command.keys(args, |key| lock_set.add_hashed(key.hashed()));
}
