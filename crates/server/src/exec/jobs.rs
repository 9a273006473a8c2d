//! The kinds of [`Job`]: one command, with or without a list of its arguments, a `WATCH`, and a `MULTI`…`EXEC` block.

use std::cell::Cell;
use std::collections::HashMap;
use std::convert::Infallible;
use std::hash::BuildHasher;
use std::ops::Range;

use abreast_commands::{Access, Command, stored_key};
use abreast_log::{Position, varint};
use abreast_resp::Reply;
use abreast_store::{LockSet, Store, Transaction, Versioned};
use abreast_view::{HEADER, Interrupted};

use crate::client::input::{ARG_BYTES, Request};
use crate::client::memory::{KEEP_BYTES, trim};
use crate::client::{Client, Settings, changed};
use crate::commands::sentinel;
use crate::exec::Job;

fn declare(lock_set: &mut LockSet, command: &Command, args: &[&[u8]]) {
    if command.needs_whole_keyspace() {
        lock_set.add_everything();
    }
    command.stored_keys(args, |key| lock_set.add(key));
}

fn wipes(command: &Command) -> bool {
    command.only_deletes && command.needs_whole_keyspace()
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
        self.command.only_deletes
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
        self.command.only_deletes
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

/// What a `WATCH` saw of a key.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Seen {
    pub(crate) position: Position,
    /// Expiry and `FLUSHALL` end a key without writing to it, so this is compared as well.
    pub(crate) life: Life,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Life {
    Absent,
    Alive,
    /// Past its deadline, and not yet deleted.
    Expired,
}

impl Seen {
    fn has_changed(self, view: &mut dyn Versioned, key: &[u8]) -> Result<bool, Interrupted> {
        Ok(match (self.life, life(view, key)?) {
            // Sweeping away what was watched is a write, but no change.
            (Life::Expired, Life::Absent) => view.came_and_went(&stored_key(key), self.position)?,
            (then, now) => now != then || view.changed_since(&stored_key(key), self.position)?,
        })
    }
}

/// How many different refusals of `WATCH` a connection remembers. The budget does not count them.
const MAX_REFUSED_WATCHES: usize = 64;

/// The keys that a connection watches.
#[derive(Debug, Default)]
pub(crate) struct Watched {
    keys: HashMap<Vec<u8>, Seen>,
    size: usize,
    /// For each `WATCH` that was refused and has not succeeded since, the hash of its keys.
    /// There may have been no room for the keys themselves.
    refused: Vec<u64>,
    /// A refusal did not fit in `refused`, so no later success can make up for it.
    has_untold_refusal: bool,
}

impl Watched {
    /// The memory that watching `key` takes, in a table that may be half empty.
    pub(crate) fn size_of(key: &[u8]) -> usize {
        2 * size_of::<(Vec<u8>, Seen)>() + key.len()
    }

    /// Watches a key, unless it is watched already.
    pub(crate) fn add(&mut self, key: &[u8], seen: Seen) {
        self.keys.entry(key.to_vec()).or_insert_with(|| {
            self.size += Self::size_of(key);
            seen
        });
    }

    /// Notes how a `WATCH` of `keys` was answered.
    pub(crate) fn note_answer(&mut self, keys: &[&[u8]], succeeded: bool) {
        if succeeded && self.refused.is_empty() {
            return;
        }
        let hash = self.keys.hasher().hash_one(keys);
        self.refused.retain(|&it| it != hash);
        match succeeded {
            true => {}
            false if self.refused.len() < MAX_REFUSED_WATCHES => self.refused.push(hash),
            false => self.has_untold_refusal = true,
        }
    }

    /// Whether the client asked to watch keys that are not watched.
    pub(crate) fn is_incomplete(&self) -> bool {
        !self.refused.is_empty() || self.has_untold_refusal
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = &[u8]> {
        self.keys.keys().map(Vec::as_slice)
    }

    /// The memory that it takes.
    pub(crate) fn size(&self) -> usize {
        self.size
    }

    pub(crate) fn clear(&mut self) {
        if !self.keys.is_empty() || self.is_incomplete() {
            *self = Self::default();
        }
    }
}

fn life(view: &mut dyn Versioned, key: &[u8]) -> Result<Life, Interrupted> {
    Ok(match abreast_commands::deadline(view, key)? {
        Some(deadline) if view.has_passed(deadline) => Life::Expired,
        None if !view.get(&stored_key(key), HEADER, &mut Vec::new())? => Life::Absent,
        _ => Life::Alive,
    })
}

/// `WATCH`: looks at some keys, at the position that the client's next read will at least see.
pub(crate) struct Watch<'a> {
    pub(crate) keys: &'a [&'a [u8]],
}

impl Job for Watch<'_> {
    /// What it found of each key.
    type Effect = Vec<Life>;

    fn writes(&self) -> bool {
        false
    }

    fn lock_set(&self, store: &Store) -> LockSet {
        let mut lock_set = store.lock_set();
        self.keys(&mut |key| lock_set.add(key));
        lock_set
    }

    fn keys(&self, visit: &mut dyn FnMut(&[u8])) {
        self.keys.iter().for_each(|key| visit(&stored_key(key)));
    }

    fn run(
        &self,
        view: &mut dyn Versioned,
        reply: &mut Reply<'_>,
    ) -> Result<Self::Effect, Interrupted> {
        // Of a key that it lacks, the table cannot always tell that it has not changed.
        view.read_ahead();
        let lives = self.keys.iter().map(|key| life(view, key)).collect::<Result<_, _>>()?;
        reply.ok();
        Ok(lives)
    }
}

/// Once a block takes this much memory, its further commands are packed.
const UNPACKED_BYTES: usize = 1 << 20;
/// They are kept in pieces of this size, unless one is larger.
const PIECE_BYTES: usize = 64 << 10;
/// After this many commands, such pieces are compressed. Millions of commands repeat their names
/// and keys, as their record does not.
const UNCOMPRESSED_COMMANDS: usize = 1 << 20;
/// Not after this many arguments, though: each costs time before the block runs, and a full record
/// needs no more.
const MOST_COMPRESSED_ARGS: usize = 32 << 20;
/// A piece counts as if it had shrunk no more than this many times, so that a block has an end.
const BEST_RATIO: usize = 16;

#[derive(Debug)]
struct Piece {
    bytes: Vec<u8>,
    /// How many those stand for, if they are compressed.
    plain_len: Option<usize>,
}

impl Piece {
    fn size(&self) -> usize {
        self.bytes.capacity().max(self.plain_len.unwrap_or(0) / BEST_RATIO)
    }

    /// Frees the room that it does not need, now that it is full.
    fn close(&mut self, may_compress: bool) {
        if may_compress && self.bytes.len() <= PIECE_BYTES {
            let mut compressed = Vec::new();
            abreast_log::pack(&self.bytes, &mut compressed);
            if compressed.len() < self.bytes.len() {
                (self.plain_len, self.bytes) = (Some(self.bytes.len()), compressed.to_vec());
            }
        }
        self.bytes.shrink_to_fit();
    }

    fn read<'a>(&'a self, plain: &'a mut Vec<u8>) -> &'a [u8] {
        let Some(len) = self.plain_len else { return &self.bytes };
        plain.resize(len, 0);
        abreast_log::unpack(&self.bytes, plain).expect("it was compressed here");
        plain
    }
}

/// The later commands of a long block, in about the bytes of their arguments. Each is its number of
/// arguments, the length of the rest, and each argument after its length.
#[derive(Debug, Default)]
struct Packed {
    /// The last is not compressed.
    pieces: Vec<Piece>,
    count: usize,
    args: usize,
    /// The size of the pieces.
    bytes: usize,
    /// The most arguments that have to be listed to run one.
    most_listed: usize,
}

impl Packed {
    /// The length of a request's arguments, and that of all its entry.
    fn lengths(request: &Request<'_>) -> (usize, usize) {
        let len: usize = request.args().map(|arg| varint::size(arg.len() as u64) + arg.len()).sum();
        (len, varint::size(request.count() as u64) + varint::size(len as u64) + len)
    }

    /// The capacity of the new piece that an entry needs, or zero.
    fn piece_for(&self, len: usize) -> usize {
        match self.pieces.last() {
            Some(last) if len <= last.bytes.capacity() - last.bytes.len() => 0,
            _ => len.max(PIECE_BYTES),
        }
    }

    fn listed_with(&self, request: &Request<'_>) -> usize {
        self.most_listed.max(if request.is_streamed() { 0 } else { request.count() })
    }

    fn size(&self) -> usize {
        self.bytes + self.most_listed * size_of::<&[u8]>()
    }

    fn growth(&self, request: &Request<'_>) -> usize {
        let more_listed = self.listed_with(request) - self.most_listed;
        self.piece_for(Self::lengths(request).1) + more_listed * size_of::<&[u8]>()
    }

    fn push(&mut self, request: &Request<'_>) {
        let (args_len, len) = Self::lengths(request);
        if let capacity @ 1.. = self.piece_for(len) {
            if let Some(full) = self.pieces.last_mut() {
                self.bytes -= full.size();
                full.close(self.count > UNCOMPRESSED_COMMANDS && self.args <= MOST_COMPRESSED_ARGS);
                self.bytes += full.size();
            }
            self.pieces.push(Piece { bytes: Vec::with_capacity(capacity), plain_len: None });
            self.bytes += capacity;
        }
        let piece = &mut self.pieces.last_mut().expect("one has room").bytes;
        varint::put(piece, request.count() as u64);
        varint::put(piece, args_len as u64);
        request.args().for_each(|arg| varint::put_bytes(piece, arg));
        (self.count, self.most_listed) = (self.count + 1, self.listed_with(request));
        self.args += request.count();
    }

    fn try_each<E>(&self, mut visit: impl FnMut(Request<'_>) -> Result<(), E>) -> Result<(), E> {
        let mut plain = Vec::new();
        for piece in &self.pieces {
            let mut rest = piece.read(&mut plain);
            while let Some(count) = varint::take(&mut rest) {
                let bytes = varint::take_bytes(&mut rest).expect("a piece has whole commands");
                let command = varint::take_bytes(&mut &*bytes).and_then(Command::find);
                visit(Request { command, bytes, places: &[], unlisted: count as usize })?;
            }
        }
        Ok(())
    }
}

/// The commands since `MULTI`, copied out of the input.
#[derive(Debug, Default)]
pub(crate) struct Queue {
    bytes: Vec<u8>,
    places: Vec<Range<usize>>,
    /// Each command, and which of `bytes` and of `places` are its own.
    commands: Vec<(&'static Command, Range<usize>, Range<usize>)>,
    /// Those that come after `commands`.
    packed: Packed,
    writes: bool,
    /// An attempt has been too large, perhaps for what a command wrote before it could know.
    is_frugal: Cell<bool>,
}

impl Queue {
    #[inline]
    fn packs(&self, request: &Request<'_>) -> bool {
        self.packed.count > 0
            || request.unlisted > 0
            || self.size() + request.size() > UNPACKED_BYTES
    }

    /// About what `request` would add to its size.
    #[inline]
    pub(crate) fn growth(&self, request: &Request<'_>) -> usize {
        if self.packs(request) { self.packed.growth(request) } else { request.size() }
    }

    pub(crate) fn push(&mut self, command: &'static Command, request: &Request<'_>) {
        self.writes |= command.access == Access::Write;
        if self.packs(request) {
            return self.packed.push(request);
        }
        let (bytes, places) = (self.bytes.len(), self.places.len());
        self.bytes.extend_from_slice(request.bytes);
        self.places.extend_from_slice(request.places);
        self.commands.push((command, bytes..self.bytes.len(), places..self.places.len()));
    }

    /// The memory that it takes.
    pub(crate) fn size(&self) -> usize {
        self.bytes.len()
            + self.places.len() * ARG_BYTES
            + size_of_val(&self.commands[..])
            + self.packed.size()
    }

    pub(crate) fn count(&self) -> usize {
        self.commands.len() + self.packed.count
    }

    pub(crate) fn writes(&self) -> bool {
        self.writes
    }

    pub(crate) fn clear(&mut self) {
        self.bytes.clear();
        self.places.clear();
        self.commands.clear();
        (self.packed, self.writes, self.is_frugal) = Default::default();
        self.trim(KEEP_BYTES);
    }

    /// Frees the room that earlier blocks needed.
    #[inline]
    pub(crate) fn trim(&mut self, keep_bytes: usize) {
        trim(&mut self.bytes, keep_bytes);
        trim(&mut self.places, keep_bytes / 2);
        trim(&mut self.commands, keep_bytes / 2);
    }

    /// All the requests of a block that is not [long](UNPACKED_BYTES).
    pub(crate) fn requests(&self) -> impl Iterator<Item = Request<'_>> {
        self.unpacked().map(|(_, request)| request)
    }

    fn unpacked(&self) -> impl Iterator<Item = (&'static Command, Request<'_>)> {
        self.commands.iter().map(|(command, bytes, places)| {
            let (bytes, places) = (&self.bytes[bytes.clone()], &self.places[places.clone()]);
            (*command, Request { command: Some(command), bytes, places, unlisted: 0 })
        })
    }

    #[inline]
    fn try_each<E>(
        &self,
        mut visit: impl FnMut(&'static Command, Request<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        self.unpacked().try_for_each(|(command, request)| visit(command, request))?;
        self.packed.try_each(|request| {
            visit(request.command.expect("it was found when it was queued"), request)
        })
    }

    #[inline]
    fn each(&self, mut visit: impl FnMut(&'static Command, Request<'_>)) {
        let Ok(()) = self.try_each(|command, request| {
            visit(command, request);
            Ok::<_, Infallible>(())
        });
    }

    fn all(&self, is_so: impl Fn(&Command) -> bool) -> bool {
        self.try_each(|command, _| is_so(command).then_some(()).ok_or(())).is_ok()
    }
}

/// `EXEC`: the whole queue, as one record or on one prefix.
pub(crate) struct Block<'a> {
    pub(crate) queue: &'a Queue,
    pub(crate) watched: &'a Watched,
    pub(crate) client: &'a Client,
    /// Whether it runs on a primary's service.
    pub(crate) on_primary: bool,
}

impl Job for Block<'_> {
    /// The client's new settings, if the block has set any.
    type Effect = Option<Settings>;

    fn writes(&self) -> bool {
        self.queue.writes
    }

    fn only_deletes(&self) -> bool {
        self.queue.all(|command| command.only_deletes || command.access != Access::Write)
    }

    fn economize(&self) -> bool {
        !self.queue.all(|command| !command.may_rewrite()) && !self.queue.is_frugal.replace(true)
    }

    fn only_wipes(&self) -> bool {
        self.queue.all(|command| wipes(command) || command.access != Access::Write)
    }

    fn lock_set(&self, store: &Store) -> LockSet {
        let mut lock_set = store.lock_set();
        self.watched.keys.keys().for_each(|key| lock_set.add(&stored_key(key)));
        self.queue.each(|command, request| {
            if command.needs_whole_keyspace() {
                lock_set.add_everything();
            }
            command.stored_keys_streamed(request.args(), |key| lock_set.add(key));
        });
        lock_set
    }

    fn keys(&self, visit: &mut dyn FnMut(&[u8])) {
        self.watched.keys.keys().for_each(|key| visit(&stored_key(key)));
        self.queue
            .each(|command, request| command.stored_keys_streamed(request.args(), &mut *visit));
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
            if self.watched.keys.is_empty() && self.queue.packed.count == 0 {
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
        early.places.resize(self.queue.commands.len(), None);
        let commands = self.queue.unpacked().zip(&mut early.places);
        for ((command, request), place) in commands.filter(|(_, place)| place.is_none()) {
            let (start, mut locked, mut unlocked) = (reply.mark(), false, false);
            request.with_args(|args| {
                command.stored_keys(args, |key| match transaction.has_locked(key) {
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
            if seen.has_changed(view, key)? {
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
            if request.is_streamed() {
                return command.run_streamed(view, request.args(), reply);
            }
            request.with_args(|args| match command.access {
                Access::Server if command.name == "role" => {
                    let Client { server, port, .. } = self.client;
                    sentinel::role(&server.node.status(), *port, !self.on_primary, reply);
                    Ok(abreast_budget::step()?)
                }
                Access::Server => {
                    self.client.answer_on(&mut draft, command, args, reply);
                    Ok(abreast_budget::step()?)
                }
                Access::Read if command.name == "dbsize" && view.defer_count(reply.mark()) => {
                    reply.blank();
                    Ok(abreast_budget::step()?)
                }
                Access::Read | Access::Write => command.run(view, args, reply),
            })
        })?;
        Ok(changed(draft))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn millions_of_commands_take_little_memory_and_come_back_as_they_were() {
        const COUNT: usize = 3 * UNCOMPRESSED_COMMANDS;
        let command = Command::find(b"RPUSH").unwrap();
        let value = |nth: usize| match nth % 500_000 {
            0 => vec![b'v'; 2 * PIECE_BYTES],
            _ => vec![(nth / 1000) as u8; nth % 3],
        };
        let mut queue = Queue::default();
        for nth in 0..COUNT {
            let bytes = &[b"RPUSHalbum:1:photos", &value(nth)[..]].concat();
            let places = &[0..5, 5..19, 19..bytes.len()];
            queue.push(command, &Request { command: Some(command), bytes, places, unlisted: 0 });
        }
        assert!((COUNT * 8..COUNT * 10).contains(&queue.size()), "{}", queue.size());
        let mut nth = 0;
        queue.each(|found, request| {
            assert_eq!(found.name, "rpush");
            assert!(request.args().eq([&b"RPUSH"[..], b"album:1:photos", &value(nth)]));
            nth += 1;
        });
        assert_eq!([nth, queue.count()], [COUNT; 2]);
    }
}
