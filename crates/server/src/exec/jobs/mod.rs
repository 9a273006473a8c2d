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

/// Shows `visit` those of a request's `words` that may be texts which it stores. They follow its first argument.
#[inline]
pub(crate) fn show_values<'a, W: Iterator<Item = &'a [u8]>>(
    command: &Command,
    words: impl FnOnce() -> W,
    visit: &mut dyn FnMut(&[u8]),
) {
    /// The store takes only a few texts ahead.
    const MOST_WORDS: usize = 64;
    if command.has(Flags::STORES_VALUES) {
        let values = words().take(MOST_WORDS).skip(2);
        values.filter(|it| it.len() >= abreast_view::LEAST_TEXT_BYTES).for_each(visit);
    }
}
