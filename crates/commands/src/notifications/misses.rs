//! `keymiss` events. A read has no record to put them in, so they are gathered on the thread that runs
//! it, and the server sends them to its own subscribers once the request has its reply.

use std::cell::{Cell, RefCell};

use abreast_view::{Interrupted, View};

use super::rules::has_option;
use super::{Classes, Notification};
use crate::command::{Access, Command};
use crate::events::MAX_CHANNEL_BYTES;
use crate::failure::{Failure, Outcome};
use crate::key_usage::{self, Counting};
use crate::layout::{Head, Key};
use crate::request::Args;

/// One request tells of at most this many.
const MOST_MISSES: usize = 1024;
/// How the errors begin of commands that need their key to exist.
const ABSENT: [&[u8]; 2] = [b"ERR no such key", b"NOGROUP"];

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

/// Whether the key at `place` is one that `command` reads for its value, which is when Redis tells of a miss.
fn is_read(command: &Command, args: &Args, place: usize) -> bool {
    match command.name {
        "object|encoding" | "object|freq" | "object|idletime" | "object|refcount"
        | "memory|usage" => false,
        _ if command.access == Access::Read => true,
        "pfmerge" | "xack" | "xautoclaim" | "xclaim" | "xreadgroup" => true,
        "set" => has_option(args, 3, &["get"]),
        "bitfield" => !has_option(args, 2, &["set", "incrby"]),
        "getdel" | "getex" | "getset" | "copy" | "sort" | "georadius" | "georadiusbymember" => {
            place == 1
        }
        "sdiffstore" | "sinterstore" | "sunionstore" | "zdiffstore" | "zinterstore"
        | "zunionstore" | "zrangestore" | "geosearchstore" => place > 1,
        "bitop" => place > 2,
        _ => false,
    }
}

/// Calls `run`, which runs `command`. If the setting asks for that, it first notes the absent keys among
/// those that the command reads. If it fails, only a key that it fails for counts.
pub(crate) fn noting_misses(
    command: &Command,
    view: &mut dyn View,
    args: &Args,
    run: impl FnOnce(&mut dyn View) -> Outcome,
) -> Outcome {
    if wanted_on(view)?.is_none() {
        return run(view);
    }
    let (earlier, mut outcome) = (MISSES.with_borrow(Vec::len), Ok(()));
    let counting = key_usage::count(Counting::Nothing);
    command.key_names(args, |place, name| {
        if outcome.is_ok() && is_read(command, args, place) {
            let key = Key::new(name, args.context());
            outcome = Head::load(view, key.clone()).and_then(|head| match head.exists() {
                true => Ok(()),
                false => note_miss(view, args, &key),
            });
        }
    });
    key_usage::count(counting);
    let outcome = outcome.map_err(Failure::from).and_then(|()| run(view));
    if let Err(failure) = &outcome {
        let is_absent =
            matches!(failure, Failure::Error(text) if ABSENT.iter().any(|it| text.starts_with(it)));
        MISSES.with_borrow_mut(|misses| misses.truncate(earlier + usize::from(is_absent)));
    }
    outcome
}

/// Notes that a command has found `key` absent, if the setting asks for that.
pub(crate) fn note_miss(
    view: &mut dyn View,
    args: &Args,
    key: &Key<'_>,
) -> Result<(), Interrupted> {
    let Some(channels) = wanted_on(view)? else { return Ok(()) };
    MISSES.with_borrow_mut(|misses| {
        if misses.len() < MOST_MISSES && key.name().len() <= MAX_CHANNEL_BYTES {
            let database = args.context().database.number();
            misses.push(KeyMiss { channels, database, key: key.name().to_vec() });
            HAS_MISSES.set(true);
        }
    });
    Ok(())
}

/// The setting, if it asks for misses.
fn wanted_on(view: &mut dyn View) -> Result<Option<Classes>, Interrupted> {
    let channels = Classes::from_bits_retain(view.catalog()?.notifications);
    Ok((channels.contains(Classes::KEY_MISS) && channels.intersects(Classes::CHANNELS))
        .then_some(channels))
}
