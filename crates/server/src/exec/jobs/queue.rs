//! The commands of a block, kept until `EXEC`.

use std::cell::Cell;
use std::ops::Range;

use abreast_commands::{Access, Command};
use abreast_log::varint;

use crate::client::memory::{KEEP_BYTES, trim};
use crate::client::plan::{Plan, Shape, Step};
use crate::client::request::{ARG_BYTES, Request};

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
        let len: usize =
            request.words().map(|arg| varint::size(arg.len() as u64) + arg.len()).sum();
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
        request.words().for_each(|arg| varint::put_bytes(piece, arg));
        (self.count, self.most_listed) = (self.count + 1, self.listed_with(request));
        self.args += request.count();
    }

    fn try_each<E>(&self, mut visit: impl FnMut(Request<'_>) -> Result<(), E>) -> Result<(), E> {
        let mut plain = Vec::new();
        for piece in &self.pieces {
            let mut rest = piece.read(&mut plain);
            while let Some(count) = varint::take(&mut rest) {
                let bytes = varint::take_bytes(&mut rest).expect("a piece has whole commands");
                let mut words = bytes;
                let command = Command::of(std::iter::from_fn(|| varint::take_bytes(&mut words)));
                visit(Request {
                    command,
                    bytes,
                    places: &[],
                    unlisted: count as usize,
                    hashes: &[],
                })?;
            }
        }
        Ok(())
    }
}

/// Adds `items` to a list that is smaller than [`UNPACKED_BYTES`], and says where they are.
#[inline]
fn append<T: Clone>(list: &mut Vec<T>, items: &[T]) -> Range<u32> {
    list.extend_from_slice(items);
    (list.len() - items.len()) as u32..list.len() as u32
}

/// The commands since `MULTI`, copied out of the input. A block that comes in one piece runs from the
/// input instead, and has only its flags here.
#[derive(Debug, Default)]
pub(crate) struct Queue {
    bytes: Vec<u8>,
    places: Vec<Range<usize>>,
    hashes: Vec<u64>,
    commands: Vec<Step>,
    /// Those that come after `commands`.
    packed: Packed,
    /// A block with a script may find that out only as it runs.
    writes: Cell<bool>,
    has_script: bool,
    /// An attempt has been too large, perhaps for what a command wrote before it could know.
    pub(super) is_frugal: Cell<bool>,
    /// An attempt has run commands ahead of their turn, whose long replies then counted twice.
    pub(super) has_copied_much: Cell<bool>,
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
        *self.writes.get_mut() |= command.access == Access::Write;
        self.has_script |= command.script().is_some();
        if self.packs(request) {
            return self.packed.push(request);
        }
        self.bytes.extend_from_slice(request.bytes);
        self.commands.push(Step {
            command: Some(command),
            shape: Shape::of(Some(command), request.count()),
            len: request.bytes.len() as u32,
            unlisted: 0,
            places: append(&mut self.places, request.places),
            hashes: append(&mut self.hashes, request.hashes),
        });
    }

    /// The memory that it takes.
    pub(crate) fn size(&self) -> usize {
        self.bytes.len()
            + self.places.len() * ARG_BYTES
            + size_of_val(&self.hashes[..])
            + size_of_val(&self.commands[..])
            + self.packed.size()
    }

    pub(crate) fn count(&self) -> usize {
        self.commands.len() + self.packed.count
    }

    /// How many of its commands are packed, and so are not in its [plan](Self::plan).
    #[inline]
    pub(super) fn packed_count(&self) -> usize {
        self.packed.count
    }

    /// Notes that the block writes.
    pub(crate) fn start_writing(&self) {
        self.writes.set(true);
    }

    /// Takes that back, for a block none of whose commands is sure to.
    pub(crate) fn stop_writing(&mut self) {
        self.writes.set(false);
    }

    pub(crate) fn writes(&self) -> bool {
        self.writes.get()
    }

    pub(crate) fn has_script(&self) -> bool {
        self.has_script
    }

    pub(crate) fn may_write(&self) -> bool {
        self.writes() || self.has_script
    }

    #[inline]
    pub(crate) fn clear(&mut self) {
        (self.writes, self.has_script, self.is_frugal, self.has_copied_much) = Default::default();
        if self.count() > 0 {
            self.drop_commands();
        }
    }

    fn drop_commands(&mut self) {
        self.bytes.clear();
        self.places.clear();
        self.hashes.clear();
        self.commands.clear();
        self.packed = Packed::default();
        self.trim(KEEP_BYTES);
    }

    /// Frees the room that earlier blocks needed.
    #[inline]
    pub(crate) fn trim(&mut self, keep_bytes: usize) {
        trim(&mut self.bytes, keep_bytes);
        trim(&mut self.places, keep_bytes / 2);
        trim(&mut self.hashes, keep_bytes / 2);
        trim(&mut self.commands, keep_bytes / 2);
    }

    /// Its first commands, which are all of them unless it is [long](UNPACKED_BYTES).
    #[inline]
    pub(crate) fn plan(&self) -> Plan<'_> {
        let Self { commands, bytes, places, hashes, .. } = self;
        Plan { steps: commands, bytes, places, hashes }
    }

    /// Shows `visit` the commands after those.
    #[cold]
    pub(super) fn try_each_packed<E>(
        &self,
        visit: &mut dyn FnMut(Request<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        self.packed.try_each(visit)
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
            queue.push(
                command,
                &Request { command: Some(command), bytes, places, unlisted: 0, hashes: &[] },
            );
        }
        assert!((COUNT * 8..COUNT * 10).contains(&queue.size()), "{}", queue.size());
        let mut nth = 0;
        let check = &mut |request: Request<'_>| {
            assert_eq!(request.command.unwrap().name, "rpush");
            assert!(request.words().eq([&b"RPUSH"[..], b"album:1:photos", &value(nth)]));
            nth += 1;
            Ok::<_, ()>(())
        };
        queue.plan().try_for_each(&mut *check).unwrap();
        queue.try_each_packed(check).unwrap();
        assert_eq!([nth, queue.count()], [COUNT; 2]);
    }
}
