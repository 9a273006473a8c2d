//! `keymiss` events. A read has no record to put them in, so they are [noted](abreast_view::Notes),
//! and the server sends them to its own subscribers once the request has its reply.
//!
//! One is dropped for a command that is refused for its arguments or a key's type, for a key of
//! over 1,024 bytes, after 1,024 misses in one request, and while 8,192 are undelivered.

use abreast_view::{Counting, Interrupted, KeyMiss, View};

use super::rules::has_option;
use super::{Classes, Notification};
use crate::command::{Access, Command};
use crate::events::MAX_CHANNEL_BYTES;
use crate::failure::{Failure, Outcome};
use crate::key_usage;
use crate::layout::{Head, Key};
use crate::request::Args;

/// One request tells of at most this many.
const MOST_MISSES: usize = 1024;
/// How the errors begin of commands that need their key to exist.
const ABSENT: [&[u8]; 2] = [b"ERR no such key", b"NOGROUP"];

impl<'a> Notification<'a> {
    /// What subscribers are told of `miss`.
    pub fn of_miss(miss: &'a KeyMiss) -> Self {
        let channels = Classes::from_bits_retain(miss.setting);
        Self { channels, database: miss.database, event: b"keymiss", key: &miss.key }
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
    let (earlier, mut outcome) = (view.notes().map_or(0, |it| it.misses().len()), Ok(()));
    let counting = key_usage::count(view, Counting::Nothing);
    command.key_names(args, |place, name| {
        if outcome.is_ok() && is_read(command, args, place) {
            let key = Key::new(name, args.context());
            outcome = Head::load(view, key.clone()).and_then(|head| match head.exists() {
                true => Ok(()),
                false => note_miss(view, args, &key),
            });
        }
    });
    key_usage::count(view, counting);
    let outcome = outcome.map_err(Failure::from).and_then(|()| run(view));
    if let (Err(failure), Some(notes)) = (&outcome, view.notes()) {
        let is_absent =
            matches!(failure, Failure::Error(text) if ABSENT.iter().any(|it| text.starts_with(it)));
        notes.misses().truncate(earlier + usize::from(is_absent));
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
    if let Some(misses) = view.notes().map(|notes| notes.misses())
        && misses.len() < MOST_MISSES
        && key.name().len() <= MAX_CHANNEL_BYTES
    {
        let database = args.context().database.number();
        misses.push(KeyMiss { setting: channels.bits(), database, key: key.name().to_vec() });
    }
    Ok(())
}

/// The setting, if it asks for misses.
fn wanted_on(view: &mut dyn View) -> Result<Option<Classes>, Interrupted> {
    let channels = Classes::from_bits_retain(view.catalog()?.notifications);
    Ok((channels.contains(Classes::KEY_MISS) && channels.intersects(Classes::CHANNELS))
        .then_some(channels))
}
