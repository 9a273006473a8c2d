//! `keymiss` events. A read has no record to put them in, so they are gathered on the thread that runs
//! it, and the server sends them to its own subscribers once the request has its reply.

use std::cell::{Cell, RefCell};

use abreast_view::View;

use super::{Classes, Notification};
use crate::command::Command;
use crate::events::MAX_CHANNEL_BYTES;
use crate::failure::Outcome;
use crate::key_usage::{self, Counting};
use crate::layout::Head;
use crate::request::Args;

/// One request tells of at most this many.
const MOST_MISSES: usize = 1024;

thread_local! {
    static MISSES: RefCell<Vec<KeyMiss>> = const { RefCell::new(Vec::new()) };
    /// Every request asks, and this costs less to ask than the list does.
    static HAS_MISSES: Cell<bool> = const { Cell::new(false) };
}

/// A read of a key that does not exist.
#[derive(Debug)]
pub struct KeyMiss {
    channels: Classes,
    database: u8,
    key: Vec<u8>,
}

impl KeyMiss {
    /// Those of the commands that this thread has run since the last call.
    #[inline]
    pub fn take_all() -> Option<Vec<Self>> {
        HAS_MISSES.replace(false).then(|| MISSES.take())
    }

    /// What subscribers are told.
    pub fn notification(&self) -> Notification<'_> {
        let Self { channels, database, ref key } = *self;
        Notification { channels, database, event: b"keymiss", key }
    }
}

/// Notes the absent keys among those that a read has named, if the setting asks for that.
pub(crate) fn note_misses(command: &Command, view: &mut dyn View, args: &Args) -> Outcome {
    let channels = Classes::from_bits_retain(view.catalog()?.notifications);
    if !channels.contains(Classes::KEY_MISS) || !channels.intersects(Classes::CHANNELS) {
        return Ok(());
    }
    key_usage::count(Counting::Nothing);
    let (database, mut outcome) = (args.context().database.number(), Ok(()));
    MISSES.with_borrow_mut(|misses| {
        command.keys(args, |key| {
            if outcome.is_ok()
                && misses.len() < MOST_MISSES
                && key.name().len() <= MAX_CHANNEL_BYTES
            {
                outcome = Head::load(view, key.clone()).map(|head| {
                    let miss = || KeyMiss { channels, database, key: key.name().to_vec() };
                    misses.extend(head.kind().is_none().then(miss));
                });
            }
        });
        HAS_MISSES.set(!misses.is_empty());
    });
    Ok(outcome?)
}
