//! The kinds of [`Job`](super::Job): one command, a `WATCH`, and a `MULTI`…`EXEC` block.

mod block;
mod queue;
mod single;
mod watch;

use abreast_commands::{Command, Flags};

pub(crate) use self::block::Block;
pub(crate) use self::queue::Queue;
pub(crate) use self::single::Single;
pub(crate) use self::watch::{Seen, Watch, Watched};

/// Whether a command deletes every key.
fn wipes(command: &Command) -> bool {
    command.has(Flags::ONLY_DELETES) && command.needs_whole_keyspace()
}
